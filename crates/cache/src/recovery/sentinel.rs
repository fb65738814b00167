//! Looks after the replicas that have readers, once a second: it makes them [immutable](crate::tiers::immutable)
//! where it can, and tells the readers of a file that has changed all the same. A file that is written is withdrawn
//! even if it has no reader, since a pinned version's path needs no lease.
//!
//! A file is hashed only if it shows a sign of a write, so `touch` and `chmod` end nobody. What is known here is
//! only in memory, since the next agent hashes everything.

use std::{
    collections::{BTreeSet, HashMap},
    sync::{Arc, Once},
    time::{Duration, Instant},
};

use crate::{
    ledger::{backend::StoredReplica, contents::ReplicaId},
    recovery::reverify::Verifier,
    shared::SharedLedger,
    tiers::{
        files::{is_own, is_stamped, open_for_reading, stat},
        immutable,
        readers_view::{Flaw, find_flaw},
        replica::Replica,
        watcher::may_have_writer,
    },
};

/// The kernel reports no write through a mapping. So in each round, this many of a replica's files are asked
/// whether anybody has them open for writing, which takes some 20 µs each.
const FILES_PER_ROUND: usize = 64;
/// While a file has a writer it is hashed again and again, but for only a tenth of the time.
const RESTS_PER_HASH: u32 = 9;

pub struct Sentinel {
    verifier: Verifier,
    notes: HashMap<ReplicaId, Notes>,
}

#[derive(Default)]
struct Notes {
    leases: Vec<u64>,
    next_file: usize,
    /// Files that had their right bytes with these signs, and when one with a writer is next due.
    sound: HashMap<usize, (Signs, Instant)>,
}

/// All that a write could change: the inode, its size and its time, and the count of writes that were heard.
type Signs = Option<(u64, i64, [i64; 2], u32)>;

impl Sentinel {
    pub(crate) fn new(verifier: Verifier) -> Self {
        Self { verifier, notes: HashMap::new() }
    }

    pub fn has_work(&self) -> bool {
        self.replicas().iter().any(|it| !it.immutable.is(false) || it.is_leased() || is_touched(it))
    }

    /// Blocks.
    pub fn round(&mut self) {
        let mut earlier = std::mem::take(&mut self.notes);
        for replica in self.replicas() {
            let mut notes = earlier.remove(&replica.id).unwrap_or_default();
            // Whoever is checking it tells the readers too.
            if let (Some(_turn), Ok(_visit)) = (replica.checking.try_lock(), replica.open_files.visit()) {
                let leases = replica.lease_ids();
                immutable::is_wanted(&leases, &notes.leases)
                    .filter(|&on| !on || is_unprotected(&self.verifier.ledger, &replica))
                    .inspect(|&on| make_immutable(&replica, on));
                notes.leases = leases;
                if !notes.leases.is_empty() || is_touched(&replica) {
                    self.look_for_writes(&replica, &mut notes);
                }
            }
            self.notes.insert(replica.id, notes);
        }
    }

    /// Blocks. For an agent that stops: only what has readers stays immutable.
    pub fn stand_down(self) {
        for replica in self.replicas().iter().filter(|replica| !replica.is_leased()) {
            replica.checking.try_lock().inspect(|_| make_immutable(replica, false));
        }
    }

    fn replicas(&self) -> Vec<Arc<Replica>> {
        let ledger = self.verifier.ledger.lock();
        ledger.entries().map(|(_, entry)| entry.replica.clone()).filter(|it| !it.is_on_disk()).collect()
    }

    fn look_for_writes(&self, replica: &Arc<Replica>, notes: &mut Notes) {
        let count = replica.layout.files().len();
        let mut files = BTreeSet::from_iter(replica.model_dir.tracker.touched());
        files.extend((notes.next_file..).take(FILES_PER_ROUND.min(count)).map(|file| file % count));
        notes.next_file += FILES_PER_ROUND;
        self.verifier.look_after_parts(replica, files.iter().copied());
        for (file, flaw) in files.into_iter().filter_map(|file| Some((file, notes.examine(replica, file)?))) {
            replica.tell_readers(file, flaw);
            replica.allow_changes();
            _ = replica.model_dir.discard_if_given_away(file);
            let last = replica.manifest.chunks_of_file(file).next_back();
            let chunk = if let Flaw::Changed(id) = flaw { Some(id) } else { last };
            chunk.inspect(|&id| self.verifier.suspect(replica, id));
        }
    }
}

impl Notes {
    fn examine(&mut self, replica: &Replica, file: usize) -> Option<Flaw> {
        let (place, finished) = (replica.folders.in_model(file), replica.model_dir.tracker.finished(file));
        let (writes, found) = (finished.as_ref().map_or(0, |(_, watch)| watch.writes()), stat(&place).ok());
        let is_given_away = found.is_some_and(|found| !is_own(&found));
        // Readers do not have it, or else it is about to be hashed.
        if finished.is_none() && !is_given_away {
            return None;
        }
        let has_writer = !is_given_away
            && open_for_reading(&place).is_ok_and(|opened| may_have_writer(&opened, Duration::ZERO));
        let is_as_left =
            found.zip(finished).is_some_and(|(it, (inode, _))| it.st_ino == inode && is_stamped(&it));
        if is_as_left && writes == 0 && !has_writer {
            self.sound.remove(&file);
            return None;
        }
        let signs = found.map(|it| (it.st_ino, it.st_size, [it.st_mtime, it.st_mtime_nsec as i64], writes));
        let began = Instant::now();
        if self.sound.get(&file).is_some_and(|&(known, due)| known == signs && (!has_writer || began < due)) {
            return None;
        }
        let flaw = find_flaw(&replica.manifest, file, &place).ok()?;
        if flaw.is_none() {
            self.sound.insert(file, (signs, Instant::now() + RESTS_PER_HASH * began.elapsed()));
        }
        flaw
    }
}

fn is_touched(replica: &Replica) -> bool {
    !replica.model_dir.tracker.touched().is_empty()
}

/// Not while it is loading, since the next file to be begun would undo that.
pub(crate) fn is_unprotected(ledger: &SharedLedger, replica: &Replica) -> bool {
    !replica.immutable.is(true)
        && (replica.is_complete() || ledger.lock().find(replica.id).is_some_and(|(_, it)| !it.is_loading()))
}

/// Blocks. Due before a reader is given a replica that has another, since either might write to it at once.
pub(crate) fn protect(replica: &Replica) {
    let _turn = replica.checking.lock();
    if let Ok(_visit) = replica.open_files.visit() {
        make_immutable(replica, true);
    }
}

fn make_immutable(replica: &Replica, on: bool) {
    let turn = || replica.immutable.turn(&replica.model_dir, on);
    let outcome = match replica.is_complete() {
        _ if replica.immutable.is(on) => None,
        _ if !on => Some(turn()),
        true => replica.folders.are_all_in_model().then(turn),
        false => replica.unless_filling(|| (!replica.is_complete()).then(turn)).flatten(),
    };
    if let Some(Err(error)) = outcome {
        static SAID: Once = Once::new();
        SAID.call_once(|| {
            tracing::info!(%error, "cannot use the immutable flag, so a write by root would end a model's readers")
        });
    }
}
