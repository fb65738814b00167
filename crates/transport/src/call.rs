//! Calling another agent, and what its kernel gives away meanwhile.
//!
//! Silence may be a queue or a long way. But a kernel that refuses a call has no agent behind it, and one that answers
//! two calls a second apart, while its agent answers neither, has one that is not running.

use std::{future::pending, io, net::SocketAddr, sync::Arc, time::Duration};

use chainload_chain::Node;
use chainload_model::{ChunkId, Digest};
use chainload_traffic::Counters;
use chainload_wire::{Connection, Dialer, Pair, WireError, frame};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::{
    net::TcpStream,
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};

use crate::{
    allowance::{Allowances, Share, Use},
    mismatches::Mismatches,
    protocol::{Hello, step},
};

/// Promise 5 calls a process failed once it has not run for this long.
const STOPPED: Duration = Duration::from_secs(1);
/// A first packet is late when it is lost, which seldom happens three times in a row.
const REDIALS: u32 = 2;
/// Between the tries of one call. Where one link in eight is dead, four tries in ten hear nothing, and all of these once in a thousand.
const GAPS_MS: [u64; 7] = [100, 100, 100, 200, 200, 400, 800];

/// When a call first tries another pair of cards, and how soon it tries each further one.
const DETOUR: (Duration, Duration) = (Duration::from_millis(50), Duration::from_millis(10));
const MAX_DETOURS: usize = 8;

/// A peer that cannot be told in this many finds the rot by scrubbing.
const TRIES_TO_TELL: u32 = 5;

/// For all calls together. Without it, calls to a rack that is down would take eight times their descriptors.
static FURTHER_TRIES: Semaphore = Semaphore::const_new(128);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sign {
    Reached,
    Stopped,
}

/// This agent, as its peers' caller, with what each of them may hold of it.
pub struct Caller {
    /// Where peers reach us.
    pub me: SocketAddr,
    pub dialer: Dialer,
    pub allowances: Allowances,
    pub mismatches: Mismatches,
}

impl Caller {
    pub fn new(me: SocketAddr, dialer: Dialer, counters: Arc<Counters>) -> Self {
        Self { me, dialer, allowances: Allowances::default(), mismatches: Mismatches::new(counters) }
    }

    /// Room for a connection of ours that is no control line. A planner says whom to call, and may name any number in turn.
    pub fn room_for_stream(&self, descriptors: u32) -> io::Result<Share> {
        self.allowances.at(self.me.ip(), Use::OwnStreams).try_take(descriptors)
    }

    /// Gives up on a peer that stalls, with an allowance for how far it is.
    pub async fn call(&self, peer: SocketAddr, hello: &Hello) -> io::Result<Connection> {
        self.call_and_watch(peer, hello, |_| {}).await
    }

    pub async fn call_and_watch(
        &self,
        peer: SocketAddr,
        hello: &Hello,
        tell: impl Fn(Sign),
    ) -> io::Result<Connection> {
        let is_line = matches!(hello, Hello::Control(_) | Hello::Index | Hello::Trunk);
        let patience = if is_line { Node::BUSY } else { Node::STALL };
        let mut connection = self.connect(peer, patience, tell).await?;
        frame::write(&mut connection, hello).await?;
        Ok(connection)
    }

    /// Keeps to one pair of cards. Its failure says nothing of the peer.
    pub async fn call_by(&self, pair: Pair, peer: SocketAddr, hello: &Hello) -> io::Result<Connection> {
        let mut connection = step(async { Ok(self.dialer.dial_by(pair, peer).await?) }).await?;
        frame::write(&mut connection, hello).await?;
        Ok(connection)
    }

    /// All of a call but its [`Hello`].
    pub async fn connect(
        &self,
        peer: SocketAddr,
        patience: Duration,
        tell: impl Fn(Sign),
    ) -> io::Result<Connection> {
        let began = Instant::now();
        let reached = step(self.reach(peer)).await.inspect_err(|error| {
            if error.kind() == io::ErrorKind::ConnectionRefused {
                tell(Sign::Stopped);
            }
        })?;
        tell(Sign::Reached);
        // A handshake takes two round trips with TLS, and a lost packet as many again.
        let allowance = began.elapsed() * 4;
        let watch = async {
            run_for(STOPPED + allowance).await;
            if let Ok(_room) = self.room_for_stream(1)
                && self.dialer.connect(peer).await.is_ok()
            {
                run_for(Node::TICK).await;
                tell(Sign::Stopped);
            }
            pending().await
        };
        let introduced = tokio::select! {
            biased;
            introduced = timeout(patience + allowance, self.introduce(reached, peer)) => introduced?,
            never = watch => never,
        };
        let connection = introduced.map_err(|error| match error {
            WireError::Io(error) => error,
            refusal => {
                self.mismatches.note_refusal(peer, &refusal);
                tell(Sign::Stopped);
                io::Error::other(refusal)
            }
        })?;
        self.mismatches.handle_good_call(peer);
        Ok(connection)
    }

    /// The peer may be giving the same bytes to its own readers.
    pub fn tell_of_rot(self: &Arc<Self>, peer: SocketAddr, version: Digest, chunk: ChunkId) {
        let (caller, Ok(room)) = (self.clone(), self.room_for_stream(1)) else { return };
        tokio::spawn(async move {
            let _room = room;
            for _ in 0..TRIES_TO_TELL {
                if caller.call(peer, &Hello::Rotten(version, chunk)).await.is_ok() {
                    return;
                }
                tokio::time::sleep(Node::STALL).await;
            }
        });
    }

    /// The card with either node's own address may be dead, so the others follow, one by one. Only their success counts,
    /// and that takes a handshake: a nearer machine may have the same address as a card of the peer's.
    async fn reach(&self, peer: SocketAddr) -> io::Result<Reached> {
        let find_room = || FURTHER_TRIES.try_acquire().ok().zip(self.room_for_stream(1).ok());
        let pairs = self.dialer.cards().pairs(peer).into_iter().take(MAX_DETOURS);
        let detours = FuturesUnordered::from_iter(pairs.zip(0..).map(|(pair, turn)| async move {
            sleep(DETOUR.0 + DETOUR.1 * turn).await;
            let _room = find_room()?;
            self.dialer.dial_by(pair, peer).await.ok().map(Reached::Agent)
        }));
        let mut detours = detours.filter_map(std::future::ready);
        tokio::select! {
            biased;
            direct = race(|| self.dialer.connect(peer), find_room) => match direct {
                Err(error) if error.kind() != io::ErrorKind::ConnectionRefused => detours.next().await.ok_or(error),
                answer => answer.map(Reached::Kernel),
            },
            Some(reached) = detours.next() => Ok(reached),
        }
    }

    /// Until our first packet comes, a listener cannot tell us from a flood, and may drop us. That says nothing of its health.
    async fn introduce(&self, mut reached: Reached, peer: SocketAddr) -> Result<Connection, WireError> {
        let mut redials = 0..REDIALS;
        loop {
            let outcome = match reached {
                Reached::Kernel(tcp) => self.dialer.introduce_to(tcp, peer).await,
                Reached::Agent(connection) => Ok(connection),
            };
            match outcome {
                Err(WireError::Io(_)) if redials.next().is_some() => reached = self.reach(peer).await?,
                outcome => return outcome,
            }
        }
    }
}

/// What has answered a call so far.
enum Reached {
    Kernel(TcpStream),
    Agent(Connection),
}

/// A network spreads connections over its links by their ports, so where one try hears nothing, the next may get through.
/// The first to end decides. The rest are dropped before their handshakes are over, so the peer's agent seldom sees them.
async fn race<F: Future, R>(connect: impl Fn() -> F, find_room: impl Fn() -> Option<R>) -> F::Output {
    let (mut tries, mut rooms) = (FuturesUnordered::from_iter([connect()]), Vec::new());
    for gap in GAPS_MS.map(Duration::from_millis) {
        if let Ok(Some(outcome)) = timeout(gap, tries.next()).await {
            return outcome;
        }
        rooms.extend(find_room().inspect(|_| tries.push(connect())));
    }
    tries.next().await.expect("none has ended")
}

/// Sleeps in steps, so that a stall of our own, or of a machine that we share, counts for little.
async fn run_for(time: Duration) {
    for _ in 0..time.div_duration_f32(Node::TICK).ceil() as u32 {
        sleep(Node::TICK).await;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Each try is answered after so many milliseconds. Returns the winner, the number of tries, and when it ended.
    async fn play(answers: &[u64], has_room: bool) -> (usize, usize, u128) {
        let (tries, began) = (Cell::new(0), Instant::now());
        let connect = || {
            let number = tries.replace(tries.get() + 1);
            async move {
                sleep(Duration::from_millis(answers[number.min(answers.len() - 1)])).await;
                number
            }
        };
        (race(connect, || has_room.then_some(())).await, tries.get(), began.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_is_tried_from_other_ports_only_while_it_hears_nothing_and_has_room() {
        assert_eq!(play(&[80], true).await, (0, 1, 80));
        assert_eq!(play(&[9000, 9000, 1], true).await, (2, 3, 201));
        assert_eq!(play(&[2500], true).await, (0, 8, 2500));
        assert_eq!(play(&[9000, 1], false).await, (0, 1, 9000));
    }
}
