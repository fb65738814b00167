//! Which volumes give way to which, when they cannot all have room.
//!
//! The agent admits each volume by itself, but a pod starts only with all of its own. So a pod that has some room and
//! waits for more goes first, and of two such pods the older. After a reboot, those that had room go before all others.
//!
//! Giving way need not help, as when a pin keeps the first pod out. So it lasts only for a *round*, in which all give way at
//! once. One begins whenever another volume is blocked, and then ever less often.

use std::{
    collections::HashMap,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use super::Record;

/// A load that is queued for less may only be waiting for an eviction.
const BRIEF: Duration = Duration::from_secs(2);
/// A volume whose storage is away must not keep all others from the node.
const FOR_A_RETURN: Duration = Duration::from_secs(60);
/// Twice the time for which the agent lets a victim reach its disk.
const ROUND: Duration = Duration::from_secs(10);
/// The time between rounds doubles between these, since each may leave two more mounts on a target.
const ROUNDS_APART_SECONDS: [u64; 2] = [32, 512];

#[derive(Clone, Copy, PartialEq)]
pub enum Room {
    Unasked,
    /// It had room under an earlier plug-in, and has yet to find out whether it still has.
    Returning,
    Queued,
    Held,
}

#[derive(Clone, Default)]
pub struct Turns(Arc<Mutex<HashMap<PathBuf, Entry>>>);

/// One volume's.
#[derive(Clone)]
pub struct Turn {
    turns: Turns,
    target: PathBuf,
}

struct Entry {
    pod: String,
    joined: Instant,
    room: Room,
    since: Instant,
}

impl Turns {
    pub fn join(&self, record: &Record) -> Turn {
        let (target, now) = (record.request.target.clone(), Instant::now());
        let room = if record.lease.is_some() { Room::Returning } else { Room::Unasked };
        let entry = Entry { pod: record.request.pod.uid.clone(), joined: now, room, since: now };
        self.0.lock().insert(target.clone(), entry);
        Turn { turns: self.clone(), target }
    }
}

impl Turn {
    pub fn set(&self, room: Room) {
        if let Some(entry) = self.turns.0.lock().get_mut(&self.target).filter(|it| it.room != room) {
            (entry.room, entry.since) = (room, Instant::now());
        }
    }

    /// The time for a return does not run while there is no agent.
    pub fn handle_no_agent(&self) {
        if let Some(entry) = self.turns.0.lock().get_mut(&self.target).filter(|it| it.room == Room::Returning)
        {
            entry.since = Instant::now();
        }
    }

    pub fn leave(&self) {
        self.turns.0.lock().remove(&self.target);
    }

    pub fn is_returning(&self) -> bool {
        self.turns.0.lock().get(&self.target).is_some_and(|it| it.room == Room::Returning)
    }

    pub fn is_blocked(&self) -> bool {
        self.turns.0.lock().get(&self.target).is_some_and(Entry::is_blocked)
    }

    /// Whether it must neither ask for room now, nor keep any that no container uses.
    pub fn must_give_way(&self) -> bool {
        let all = self.turns.0.lock();
        let Some(ours) = all.get(&self.target) else { return false };
        let rank = |pod: &str| {
            let volumes = || all.values().filter(|it| it.pod == pod);
            let has_room = volumes().any(|it| it.room == Room::Held);
            volumes().any(Entry::is_blocked).then(|| (!has_room, volumes().map(|it| it.joined).min()))
        };
        let latest_block =
            all.values().filter(|it| it.is_blocked()).map(|it| it.since.elapsed() - BRIEF).min();
        match ours.room {
            Room::Returning => false,
            Room::Unasked => {
                all.values().any(|it| it.room == Room::Returning && it.since.elapsed() < FOR_A_RETURN)
            }
            Room::Queued | Room::Held if !latest_block.is_some_and(is_in_a_round) => false,
            Room::Queued | Room::Held => rank(&ours.pod).is_some_and(|ours| {
                all.values().filter_map(|it| rank(&it.pod)).any(|theirs| !theirs.0 && theirs < ours)
            }),
        }
    }
}

fn is_in_a_round(since_latest_block: Duration) -> bool {
    let (seconds, [least, most]) = (since_latest_block.as_secs(), ROUNDS_APART_SECONDS);
    seconds % (1 << seconds.clamp(least, most).ilog2()) < ROUND.as_secs()
}

impl Entry {
    fn is_blocked(&self) -> bool {
        self.room == Room::Queued && self.since.elapsed() >= BRIEF
    }
}

#[test]
fn rounds_end_and_never_cease_to_come() {
    let is_on = |second| is_in_a_round(Duration::from_secs(second));
    let starts = Vec::from_iter((1..2100).filter(|&it| is_on(it) && !is_on(it - 1)));
    assert_eq!(starts, [32, 64, 128, 256, 512, 1024, 1536, 2048]);
    assert!(is_on(0) && starts.iter().all(|it| !is_on(it + ROUND.as_secs())));
}
