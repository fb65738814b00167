//! Looks after the replicas that have readers, once a second: it makes them [immutable](crate::tiers::immutable)
//! where it can, and tells the readers of a file that has changed all the same. A file that is written is withdrawn
//! even if it has no reader, since a pinned version's path needs no lease.
//!
//! A write that is heard ends its readers even if it is undone. After any lesser sign the file is hashed, so `touch`
//! and `chmod` end nobody. What is known here is
//! only in memory, since the next agent hashes all that may have changed.

use std::{
    collections::{BTreeSet, HashMap},
    sync::{Arc, Once, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use chainload_model::Digest;

use crate::{
    admission::ticket::POLL_INTERVAL,
    ledger::{backend::StoredReplica, contents::ReplicaId},
    recovery::reverify::Verifier,
    shared::SharedLedger,
    tiers::{
        files::{is_own, open_for_reading, stat},
        part_folder::PartFolder,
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
        let has_old_times = |it: &Replica| it.model_dir.tracker.has_old_times.load(Relaxed);
        self.replicas()
            .iter()
            .any(|it| !it.immutable.is_clear() || it.is_leased() || is_touched(it) || has_old_times(it))
    }

    /// Blocks.
    pub fn round(&mut self) {
        let mut earlier = std::mem::take(&mut self.notes);
        for replica in self.replicas() {
            let mut notes = earlier.remove(&replica.id).unwrap_or_default();
            // Whoever is checking it tells the readers too.
            if let (Some(_turn), Ok(_visit)) = (replica.checking.try_lock(), replica.open_files.visit()) {
                let is_leased = replica.is_leased();
                if !is_leased || !is_loading(&self.verifier.ledger, &replica) {
                    note_refusal(replica.set_immutable(is_leased));
                }
                replica.migrate_times();
                if is_leased || is_touched(&replica) {
                    self.look_for_writes(&replica, &mut notes, FILES_PER_ROUND);
                }
            }
            self.notes.insert(replica.id, notes);
        }
    }

    /// Ends once the version's readers have been told of every change that was made before. Those who ask together
    /// share one look.
    pub async fn look_at(&self, version: Digest) {
        let asked = Instant::now();
        for replica in
            self.replicas().into_iter().filter(|it| it.manifest.digest() == version && it.is_leased())
        {
            let mut latest = replica.last_look.clone().lock_owned().await;
            while replica.is_newly_adopted.load(Relaxed) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            if latest.is_some_and(|began| began > asked) {
                continue;
            }
            let sentinel = Self::new(self.verifier.clone());
            let look = move || {
                let (_turn, began) = (replica.checking.lock(), Instant::now());
                if let Ok(_visit) = replica.open_files.visit() {
                    sentinel.look_for_writes(&replica, &mut Notes::default(), replica.layout.files().len());
                }
                *latest = Some(began);
            };
            _ = tokio::task::spawn_blocking(look).await;
        }
    }

    /// Blocks. For an agent that stops: only what has readers stays immutable.
    pub fn stand_down(self) {
        for replica in self.replicas().iter().filter(|replica| !replica.is_leased()) {
            // It does not wait for `checking`, which a hash holds for long: no reader comes after this.
            note_refusal(replica.set_immutable(false));
        }
    }

    fn replicas(&self) -> Vec<Arc<Replica>> {
        let ledger = self.verifier.ledger.lock();
        ledger.entries().map(|(_, entry)| entry.replica.clone()).filter(|it| !it.is_on_disk()).collect()
    }

    fn look_for_writes(&self, replica: &Arc<Replica>, notes: &mut Notes, most_files: usize) {
        let count = replica.layout.files().len();
        let mut files = BTreeSet::from_iter(replica.model_dir.tracker.touched());
        files.extend((notes.next_file..).take(most_files.min(count)).map(|file| file % count));
        notes.next_file += most_files;
        self.verifier.look_after_parts(replica, files.iter().copied());
        for (file, flaw) in files.into_iter().filter_map(|file| Some((file, notes.examine(replica, file)?))) {
            replica.tell_readers(file, flaw);
            replica.allow_mending(file);
            _ = replica.model_dir.discard_if_given_away(file);
            let last = replica.manifest.chunks_of_file(file).next_back();
            let chunk = if let Flaw::Changed(id) = flaw { Some(id) } else { last };
            chunk.inspect(|&id| self.verifier.suspect(replica, id));
        }
    }
}

impl Notes {
    fn examine(&mut self, replica: &Replica, file: usize) -> Option<Flaw> {
        replica.tell_readers_of_a_write(file);
        let (place, finished) = (replica.folders.in_model(file), replica.model_dir.tracker.finished(file));
        let (writes, found) = (finished.as_ref().map_or(0, |(_, watch)| watch.writes()), stat(&place).ok());
        let is_given_away = found.is_some_and(|found| !is_own(&found));
        // Readers do not have it, or else it is about to be hashed.
        if finished.is_none() && !is_given_away {
            return None;
        }
        let has_writer = !is_given_away
            && open_for_reading(&place).is_ok_and(|opened| may_have_writer(&opened, Duration::ZERO));
        let is_as_left = found.zip(finished).is_some_and(|(it, (inode, _))| {
            it.st_ino == inode && replica.model_dir.tracker.is_our_time(it.st_mtime)
        });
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

/// What its readers had has the flag already, and the rest is behind a read-only gate.
fn is_loading(ledger: &SharedLedger, replica: &Replica) -> bool {
    !replica.is_complete() && ledger.lock().find(replica.id).is_none_or(|(_, it)| it.is_loading())
}

/// Blocks. Due before a reader is given a replica. Returns whether it gets all of it, immutable and as it was verified.
pub(crate) fn protect(replica: &Replica, folder: &PartFolder) -> bool {
    let _turn = replica.checking.lock();
    let Ok(_visit) = replica.open_files.visit() else { return false };
    note_refusal(replica.protect(folder));
    folder.part.is_whole() && replica.is_complete() && replica.immutable.prove(&replica.model_dir)
}

fn note_refusal(flagging: std::io::Result<()>) {
    if let Err(error) = flagging {
        static SAID: Once = Once::new();
        SAID.call_once(|| {
            tracing::info!(%error, "cannot use the immutable flag, so a write by root would end a model's readers")
        });
    }
}
