//! Domains that do not feed each other have no common planner, but they share `--max-storage-rate`.
//!
//! While one has something to read, its planner keeps a connection to the fleet's three seniors, which tell it how many do.
//! Nothing is stored, and no load waits for it: a domain that gets no answer from any for a while takes the whole cap.

use std::{io, sync::Arc, time::Duration};

use chainload_transport::{
    Caller,
    allowance::Use,
    protocol::{Hello, step},
};
use chainload_wire::{Connection, frame};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::membership::Membership;

/// So many count, each by itself. The highest count goes, since some domains may not reach them all.
const SENIORS: usize = 3;
const BETWEEN_COUNTS: Duration = Duration::from_millis(250);
const BETWEEN_CALLS: Duration = Duration::from_secs(1);
/// Outlasts a dead senior's registration.
const COUNT_LASTS: Duration = Duration::from_secs(15);
/// Half of the time for which a frozen node may hold a load up.
const GUESS_LASTS: Duration = Duration::from_secs(5);
const MAX_FRAME_BYTES: usize = 16;

/// The caller counts until it hangs up or falls silent.
pub async fn serve(connection: &mut Connection, caller: &Caller) -> io::Result<()> {
    let (all, me) = (&caller.allowances, caller.me.ip());
    let _counted = all.at(me, Use::ReadingDomains).try_one()?;
    loop {
        step(frame::write(connection, &(all.used(me, Use::ReadingDomains) as u16))).await?;
        step(frame::read::<bool>(connection, MAX_FRAME_BYTES)).await?;
    }
}

/// For as long as our domain `reads`, keeps `domains` at the number that do.
pub async fn count(
    caller: Arc<Caller>,
    membership: Arc<Membership>,
    mut reads: watch::Receiver<bool>,
    domains: watch::Sender<u16>,
) {
    let tell = |count: u16| _ = domains.send_if_modified(|it| std::mem::replace(it, count) != count);
    while reads.wait_for(|&reads| reads).await.is_ok() {
        let counts = Mutex::new([None::<(u16, Instant)>; SENIORS]);
        let highest =
            || counts.lock().iter().flatten().filter(|it| it.1.elapsed() < COUNT_LASTS).map(|it| it.0).max();
        let guess = async {
            // Until a senior has answered, all may be reading.
            let known = membership.view.borrow().as_ref().map_or(1, |view| view.seats.len());
            tell(known.clamp(1, u16::MAX.into()) as u16);
            sleep(GUESS_LASTS).await;
            loop {
                tell(highest().unwrap_or(1));
                sleep(BETWEEN_CALLS).await;
            }
        };
        let keep_count = async |rank: usize| {
            loop {
                let hear = |count| {
                    counts.lock()[rank] = Some((count, Instant::now()));
                    tell(highest().unwrap_or(count))
                };
                _ = follow_senior(&caller, &membership, rank, hear).await;
                sleep(BETWEEN_CALLS).await;
            }
        };
        tokio::select! {
            _ = async { tokio::join!(guess, join_all((0..SENIORS).map(&keep_count))) } => {}
            _ = async { reads.wait_for(|&reads| !reads).await.is_ok() } => tell(1),
        }
    }
}

async fn follow_senior(
    caller: &Caller,
    membership: &Membership,
    rank: usize,
    mut hear: impl FnMut(u16),
) -> io::Result<()> {
    let senior = || Some(membership.view.borrow().as_ref()?.seats.get(rank)?.addr);
    let peer = senior().ok_or(io::ErrorKind::NotFound)?;
    let mut connection = caller.call(peer, &Hello::Reading).await?;
    while senior() == Some(peer) {
        hear(step(frame::read::<u16>(&mut connection, MAX_FRAME_BYTES)).await?.max(1));
        sleep(BETWEEN_COUNTS).await;
        step(frame::write(&mut connection, &true)).await?;
    }
    Ok(())
}
