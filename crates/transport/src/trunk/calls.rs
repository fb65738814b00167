//! Finding a trunk for a new line.
//!
//! A node learns from a call as it would from a connection of its own. A line is opened only on a trunk that has
//! answered since the call began, which shows the round trip. If ours is slow to, a new one is raced against it. That
//! goes round a dead path or TCP's backoff, and has the peer's kernel say whether its agent has stopped.

use std::{
    collections::HashMap,
    future::pending,
    io,
    net::SocketAddr,
    sync::{Arc, Weak},
    time::Duration,
};

use chainload_model::Digest;
use futures::{
    FutureExt,
    future::{BoxFuture, WeakShared},
};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep_until, timeout},
};

use super::{End, Frame, Strand, Trunk};
use crate::{
    allowance::Allowance,
    call::{Caller, Sign},
    debts::Debts,
    protocol::Hello,
};

/// How long a trunk has to answer before it is raced: four times as long as it last took, within these bounds.
/// So a peer that is late gets fewer handshakes.
const GRACE: (Duration, Duration) = (Duration::from_millis(100), Duration::from_millis(500));
/// Calls share a handshake only while it is this young, since it may be stuck too.
const FRESH: Duration = Duration::from_secs(1);

pub struct Trunks {
    pub(super) caller: Arc<Caller>,
    /// A trunk's frames are paid for as its lines' messages are.
    pub(super) debts: Arc<Debts>,
    /// Those that we have made, or are making.
    latest: Mutex<HashMap<SocketAddr, Latest>>,
}

#[derive(Default)]
struct Latest {
    /// An earlier one keeps the lines that it has.
    trunk: Weak<Trunk>,
    answered_in: Duration,
    dial: Option<Dial>,
}

type Dialing = BoxFuture<'static, Result<Arc<Trunk>, io::ErrorKind>>;

struct Dial {
    began: Instant,
    /// It is given up when no call waits for it.
    outcome: WeakShared<Dialing>,
    signs: watch::Receiver<Signs>,
}

#[derive(Clone, Copy, Default)]
struct Signs {
    reached_in: Option<Duration>,
    has_stopped: bool,
}

impl Trunks {
    pub fn new(caller: Arc<Caller>, debts: Arc<Debts>) -> Self {
        Self { caller, debts, latest: Mutex::default() }
    }

    /// As [`Caller::call_and_watch`]. A new trunk counts against `room`.
    pub async fn call(
        self: &Arc<Self>,
        peer: SocketAddr,
        version: Digest,
        room: Allowance,
        tell: impl Fn(Sign),
    ) -> io::Result<Strand> {
        let known = self.with(peer, |it| Some((it.trunk.upgrade()?, it.answered_in)));
        let reached = std::sync::Once::new();
        let tell = |sign| if sign == Sign::Reached { reached.call_once(|| tell(sign)) } else { tell(sign) };
        let old = async {
            let Some((trunk, _)) = &known else { return pending().await };
            let (began, number) = (Instant::now(), trunk.next_number());
            trunk.say(Frame::Check(number));
            _ = trunk.checked.subscribe().wait_for(|&checked| checked >= number).await;
            self.with(peer, |it| it.answered_in = began.elapsed());
            tell(Sign::Reached);
            trunk.clone()
        };
        let new = async {
            if let Some((trunk, answered_in)) = &known {
                _ = timeout((*answered_in * 4).clamp(GRACE.0, GRACE.1), trunk.outbox.closed()).await;
            }
            self.join_dial(peer, room, &tell).await
        };
        let trunk = tokio::select! {
            biased;
            trunk = old => trunk,
            trunk = new => trunk?,
        };
        let number = trunk.next_number();
        trunk.say(Frame::Open(number, version));
        Ok(Strand::new(trunk, number))
    }

    async fn join_dial(
        self: &Arc<Self>,
        peer: SocketAddr,
        room: Allowance,
        tell: impl Fn(Sign),
    ) -> io::Result<Arc<Trunk>> {
        let began = Instant::now();
        let (outcome, mut signs) = self.with(peer, |latest| {
            let fresh = latest.dial.as_ref().filter(|dial| began < dial.began + FRESH);
            let running = fresh.filter(|dial| dial.signs.has_changed().is_ok());
            running.and_then(|dial| Some((dial.outcome.upgrade()?, dial.signs.clone()))).unwrap_or_else(
                || {
                    let (seen, signs) = watch::channel(Signs::default());
                    let outcome = self.clone().dial_trunk(peer, room, seen).boxed().shared();
                    latest.dial =
                        outcome.downgrade().map(|outcome| Dial { began, outcome, signs: signs.clone() });
                    (outcome, signs)
                },
            )
        });
        let pass_on = async {
            let reached_in = signs.wait_for(|it| it.reached_in.is_some()).await.map(|it| it.reached_in);
            if let Ok(Some(round_trip)) = reached_in {
                // A call that joined late must not take the peer for nearer than it is.
                sleep_until(began + round_trip).await;
                tell(Sign::Reached);
            }
            if signs.wait_for(|it| it.has_stopped).await.is_ok() {
                tell(Sign::Stopped);
            }
        };
        Ok(tokio::join!(outcome, pass_on).0?)
    }

    async fn dial_trunk(
        self: Arc<Self>,
        peer: SocketAddr,
        room: Allowance,
        seen: watch::Sender<Signs>,
    ) -> Result<Arc<Trunk>, io::ErrorKind> {
        let (began, share) = (Instant::now(), room.try_one().map_err(|error| error.kind())?);
        let note = |sign| {
            seen.send_modify(|signs| match sign {
                Sign::Reached => signs.reached_in = Some(began.elapsed()),
                Sign::Stopped => signs.has_stopped = true,
            })
        };
        let connection =
            self.caller.call_and_watch(peer, &Hello::Trunk, note).await.map_err(|error| error.kind())?;
        let (trunk, queued) = Trunk::new();
        self.with(peer, |it| (it.trunk, it.answered_in) = (Arc::downgrade(&trunk), began.elapsed()));
        let carried = trunk.clone();
        tokio::spawn(async move {
            let _share = share;
            carried.carry(connection, queued, End::Caller, &self).await
        });
        Ok(trunk)
    }

    fn with<T>(&self, peer: SocketAddr, work: impl FnOnce(&mut Latest) -> T) -> T {
        let mut all = self.latest.lock();
        if all.len() == all.capacity() && !all.contains_key(&peer) {
            let is_fresh = |dial: &Dial| dial.began.elapsed() < FRESH;
            all.retain(|_, it| it.trunk.strong_count() > 0 || it.dial.as_ref().is_some_and(is_fresh));
        }
        work(all.entry(peer).or_default())
    }
}
