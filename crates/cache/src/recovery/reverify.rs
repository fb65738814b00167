//! Checks memory again when there is a reason to suspect it, and keeps new readers waiting meanwhile.
//!
//! One suspect chunk costs one hash, so a peer with a bad link cannot keep a node busy. If that chunk
//! really is rotten, the whole replica is checked. Rotten chunks are forgotten, which makes the replica an
//! unfinished load again: the next load fetches just those, and writes them in place once they are verified.

use std::{
    fs,
    io::{self, BufReader, Read, Seek, SeekFrom},
    sync::{Arc, LazyLock, Weak, atomic::Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use chainload_model::{ChunkId, ChunkSet, Digest, Part};
use parking_lot::Mutex;

use crate::{
    disk::in_parallel,
    ledger::backend::StoredReplica,
    shared::{Claim, SharedLedger},
    tiers::{
        files::{is_shortage, open_for_reading, open_for_writing, own_file},
        part_folder::PartFolder,
        replica::{REVERIFYING, Replica},
        tracking::Doubt,
    },
};

/// Readers are waiting, so every core.
static CHECK_THREADS: LazyLock<usize> =
    LazyLock::new(|| thread::available_parallelism().map_or(8, Into::into));
/// Hashed together. Each takes a watch of its own meanwhile.
const FILES_AT_ONCE: usize = 256;
/// Looks at a version, each of which finds a new change, before its reader is refused.
const MOST_LOOKS: u32 = 16;
/// Times the number of looks so far, so that a `chmod -R` can end: 3 s in all.
const BETWEEN_LOOKS: Duration = Duration::from_millis(25);
/// Fewer than this are not worth another thread.
const CHUNKS_PER_THREAD: usize = 16;
const PIECE_BYTES: usize = 256 << 10;
/// Before trying again, when descriptors or memory have run out.
const SHORTAGE_PAUSE: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub(crate) struct Verifier {
    pub ledger: SharedLedger,
}

impl Verifier {
    /// Has the chunk verified again, on another thread.
    pub fn suspect(&self, replica: &Arc<Replica>, id: ChunkId) {
        let mut suspects = replica.suspects.lock();
        if suspects.insert(id) && suspects.len() == 1 {
            let (verifier, replica) = (self.clone(), replica.clone());
            // If this fails, the next reader or scrub verifies it.
            _ = thread::Builder::new().name("cache-check".into()).spawn(move || verifier.reverify(&replica));
        }
    }

    /// Has a file that has just become whole hashed if need be, and shown to early readers, on another thread.
    pub fn ready_soon(&self, claim: &Arc<Claim>, file: usize) {
        let mut unready = claim.0.unready.lock();
        unready.push_back(file);
        if unready.len() == 1 {
            // It holds no claim, which would make the version look as if it were still loading.
            let (verifier, replica, wanted) = (self.clone(), claim.0.clone(), Arc::downgrade(claim));
            let ready = move || verifier.ready_files(&replica, &wanted);
            let spawned = thread::Builder::new().name("cache-check".into()).spawn(ready);
            if let Err(error) = spawned {
                tracing::warn!(%error, "early readers must wait for a file until all are there");
                unready.clear();
            }
        }
    }

    /// Hashes what an earlier agent left in memory with no proof, on another thread, so that readers wait as little as they can.
    pub fn verify_adopted(&self) {
        let ledger = self.ledger.lock();
        let mut replicas: Vec<_> = ledger.entries().map(|(_, it)| it.replica.clone()).collect();
        replicas.retain(|replica| !replica.is_on_disk());
        replicas.sort_by_cached_key(|replica| (!replica.is_leased(), std::cmp::Reverse(replica.id)));
        drop(ledger);
        if replicas.is_empty() {
            return;
        }
        replicas.iter().for_each(|replica| replica.is_newly_adopted.store(true, Relaxed));
        let verifier = self.clone();
        // If this fails, each is verified for its next reader.
        _ = thread::Builder::new().name("cache-check".into()).spawn(move || {
            for replica in replicas {
                let began = Instant::now();
                if verifier.verify_within_reach(&replica).is_ok() {
                    let (model, seconds) = (replica.model().short(), began.elapsed().as_secs_f64());
                    tracing::info!(%model, seconds, "verified what an earlier agent left in memory");
                }
                replica.is_newly_adopted.store(false, Relaxed);
            }
        });
    }

    /// Blocks. Readies a part in memory for readers, unless it turns out to lack chunks.
    pub fn seal(&self, replica: &Replica, PartFolder { part, links, .. }: &PartFolder) -> io::Result<()> {
        self.reverify(replica)?;
        let (_turn, tree) = (replica.checking.lock(), &replica.model_dir.tree);
        if !replica.holds_part(part) {
            return Ok(());
        }
        let sealed = until_settled(|_| {
            // A whole copy is first sealed whole, so that its folders can be made immutable.
            let (is_complete, is_closed) = (replica.is_complete(), tree.is_closed());
            if !is_closed && (is_complete || replica.immutable.may_be_on_folders()) {
                _ = replica.allow_changes(&[]);
            }
            tree.open()?;
            self.verify_part(replica, if is_complete && !is_closed { &replica.whole } else { part })?;
            let has_seen_all = !is_closed || part.is_whole();
            let close = || if has_seen_all { tree.close() } else { Ok(tree.is_closed()) };
            Ok((!(is_complete && replica.is_complete()) || close()?)
                && links.as_ref().map_or(Ok(true), |it| it.close(replica))?)
        });
        sealed.inspect_err(|error| replica.handle_write_error(error))?;
        replica.migrate_times();
        if replica.holds_part(part) {
            replica.handle_seal();
        }
        Ok(())
    }

    /// Blocks. The same for a reader that takes files as they land.
    pub fn open_early(&self, replica: &Replica, folder: &PartFolder) -> io::Result<()> {
        self.reverify(replica)?;
        let _turn = replica.checking.lock();
        let _visit = replica.open_files.visit()?;
        replica.folders.renew_roots()?;
        self.verify_files(replica, &folder.part)?;
        folder.links.iter().try_for_each(|links| until_settled(|_| links.close(replica)))?;
        replica.open_early(folder)
    }

    /// Blocks. Due before a load builds on chunks that an earlier one left. After a restart it fetches while
    /// those are hashed, and its seal finds what else it needs.
    pub fn verify_untracked(&self, replica: &Replica, part: &Part) -> io::Result<()> {
        if replica.is_on_disk() || replica.is_newly_adopted.load(Relaxed) {
            return Ok(());
        }
        let _turn = replica.checking.lock();
        self.verify_files(replica, part)
    }

    /// Other files are left to the next load, since nobody would fetch them again now.
    fn verify_within_reach(&self, replica: &Replica) -> io::Result<()> {
        self.reverify(replica)?;
        let (_turn, files) = (replica.checking.lock(), replica.layout.files());
        self.settle(replica, &Vec::from_iter(files.filter(|&file| replica.model_dir.is_within_reach(file))))
            .inspect(|()| replica.migrate_times())
    }

    fn verify_files(&self, replica: &Replica, part: &Part) -> io::Result<()> {
        self.settle(replica, &files_used(replica, part))
            .inspect_err(|error| replica.handle_write_error(error))
    }

    /// Of a file that stays unfinished, the part's chunks are hashed unless nobody else can have written to it.
    fn verify_part(&self, replica: &Replica, part: &Part) -> io::Result<()> {
        let files = files_used(replica, part);
        let unfinished =
            || files.iter().copied().filter(|&file| !replica.model_dir.tracker.is_finished(file));
        unfinished().for_each(|file| replica.close_if_idle(file));
        self.settle(replica, &files)?;
        let is_in_doubt =
            |&file: &usize| replica.unless_writing(file, || replica.model_dir.check(file)) != Some(Ok(()));
        let doubted: ChunkSet =
            unfinished().filter(is_in_doubt).flat_map(|it| replica.manifest.chunks_of_file(it)).collect();
        self.forget(replica, &find_rotten(replica, &doubted.common(part.chunks()).common(&replica.held()))?);
        Ok(())
    }

    /// Tells the readers of parts if their links have changed, or their ranges in these files. `checking` is held.
    pub fn look_after_parts(&self, replica: &Replica, files: impl Iterator<Item = usize> + Clone) {
        for folder in replica.part_folders().skip(1).filter(|folder| folder.is_leased()) {
            folder.links.iter().for_each(|links| links.tell_readers_of_a_change());
            let has_ranges = |&file: &usize| {
                folder.part.place_of(file).is_none() && folder.part.uses(&replica.manifest, file)
            };
            _ = self.settle(
                replica,
                &Vec::from_iter(files.clone().filter(has_ranges).filter(|&it| !replica.holds_file(it))),
            );
        }
    }

    /// Hashing takes long, so after any it looks at all the files again.
    fn settle(&self, replica: &Replica, files: &[usize]) -> io::Result<()> {
        let _visit = replica.open_files.visit()?;
        until_settled(|is_first| {
            files
                .chunks(FILES_AT_ONCE)
                .try_fold(true, |settled, some| Ok(self.verify_some(replica, some, is_first)? && settled))
        })
    }

    /// Hashes the files that someone else may have changed, and finishes those that are whole and sound. Returns
    /// whether it found nothing to do.
    fn verify_some(&self, replica: &Replica, files: &[usize], is_first_look: bool) -> io::Result<bool> {
        let (mut whole, mut observed, mut doubted) = (Vec::new(), Vec::new(), ChunkSet::default());
        let mut is_settled = true;
        for &file in files.iter().filter(|&&file| replica.has_begun(file)) {
            let observe = || {
                match replica.model_dir.check(file) {
                    Ok(()) => return Ok(None),
                    Err(Doubt::Unwatchable) if !is_first_look => return Ok(None),
                    Err(Doubt::Unwatchable | Doubt::Untracked) => {}
                    Err(Doubt::Changed(sign)) => {
                        replica.allow_mending(file);
                        let path = replica.model_dir.place(file);
                        tracing::warn!(
                            ?path,
                            sign,
                            "a model's file may have been changed, so it is hashed again"
                        );
                    }
                }
                match replica.observe_afresh(file) {
                    // Its mode was changed before an earlier agent made it immutable.
                    Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                        replica.allow_mending(file);
                        replica.observe_afresh(file).map(Some)
                    }
                    observed => observed.map(Some),
                }
            };
            // One that is not whole is looked at again when its last chunk lands.
            let is_whole = replica.holds_file(file);
            let changed = match is_whole {
                true => observe(),
                false if is_first_look => replica.unless_writing(file, observe).unwrap_or(Ok(None)),
                false => Ok(None),
            };
            if let Some(found) = changed? {
                // Only now that it is watched.
                if !replica.has_proof(file) {
                    doubted.add_all(&replica.manifest.chunks_of_file(file).collect());
                }
                observed.extend(found.map(|found| (file, found)));
                is_settled = false;
            }
            whole.extend(is_whole.then_some(file));
        }
        let rotten = find_rotten(replica, &doubted.common(&replica.held()))?;
        self.forget(replica, &rotten);
        observed.retain(|&(file, _)| rotten.range(replica.manifest.chunks_of_file(file)).next().is_none());
        replica.model_dir.tracker.watcher.catch_up();
        observed.into_iter().for_each(|(file, found)| replica.model_dir.tracker.begin(file, found));
        for file in whole.into_iter().filter(|&file| replica.holds_file(file)) {
            is_settled &= replica.model_dir.finish(file)?;
            replica.announce(file);
        }
        Ok(is_settled)
    }

    fn ready_files(&self, replica: &Replica, wanted: &Weak<Claim>) {
        let mut next = replica.unready.lock().front().copied();
        while let Some(file) = next {
            let turn = replica.checking.lock();
            let outcome = self.settle(replica, &[file]);
            drop(turn);
            match outcome {
                Err(error) if is_shortage(&error) && wanted.strong_count() > 0 => {
                    thread::sleep(SHORTAGE_PAUSE);
                    continue;
                }
                Err(error) if wanted.strong_count() > 0 => {
                    let path = replica.model_dir.place(file);
                    tracing::warn!(?path, %error, "early readers must wait for this file until all are there");
                }
                _ => {}
            }
            let mut unready = replica.unready.lock();
            unready.pop_front();
            next = unready.front().copied();
        }
    }

    /// Blocks.
    pub fn reverify(&self, replica: &Replica) -> io::Result<()> {
        let _turn = replica.checking.lock();
        let note = replica.home().join(REVERIFYING);
        loop {
            let suspects = replica.suspects.lock().clone();
            if suspects.is_empty() {
                return Ok(());
            }
            let _visit = replica.open_files.visit()?;
            let rotten = find_rotten(replica, &suspects.common(&replica.held()))?;
            if !rotten.is_empty() || note.exists() {
                // So that the rest is not trusted if this fails, or the agent restarts meanwhile.
                let _ = open_for_writing(&note);
                self.forget(replica, &rotten);
                self.forget(replica, &find_rotten(replica, &replica.held().without(&suspects))?);
            }
            let _ = fs::remove_file(&note);
            replica.suspects.lock().remove_all(&suspects);
        }
    }

    fn forget(&self, replica: &Replica, rotten: &ChunkSet) {
        if rotten.is_empty() {
            return;
        }
        // First, since a gate that has been stopped takes seconds to give up on.
        rotten.iter().for_each(|id| replica.tell_readers_of_rot(id));
        super::gates::shield_readers(&self.ledger, replica, rotten);
        rotten.iter().for_each(|id| _ = replica.forget(id));
        let readers = replica.holders();
        tracing::error!(
            model = %replica.model().short(), tier = %replica.layout.home, chunks = rotten.len(),
            readers = ?Vec::from_iter(readers.iter().map(|reader| reader.pid)),
            "bytes in memory have changed; the next load fetches them again"
        );
        let mut ledger = self.ledger.lock();
        ledger.counters.rotten_chunks += rotten.len();
        let _ = ledger.losses.send(replica.manifest.digest());
    }
}

fn files_used(replica: &Replica, part: &Part) -> Vec<usize> {
    replica.layout.files().filter(|&file| part.uses(&replica.manifest, file)).collect()
}

/// Calls `look` until that finds nothing to do. It is told whether it is the first.
fn until_settled(mut look: impl FnMut(bool) -> io::Result<bool>) -> io::Result<()> {
    for looks in 0..MOST_LOOKS {
        if look(looks == 0)? {
            return Ok(());
        }
        thread::sleep(BETWEEN_LOOKS * looks);
    }
    Err(io::Error::other("another process keeps changing the version's files"))
}

/// An error says nothing about the chunk.
pub fn is_sound(replica: &Replica, id: ChunkId) -> io::Result<bool> {
    let (chunk, _visit) = (replica.manifest.chunk(id), replica.open_files.visit()?);
    // By its path, since the file that is open for peers may have been replaced.
    let open = |path, _| own_file(&path).map(|_| open_for_reading(&path)).transpose();
    let Some(mut file) = replica.folders.while_in_place(chunk.file, open)? else { return Ok(false) };
    file.seek(SeekFrom::Start(chunk.offset))?;
    let mut hasher = blake3::Hasher::new();
    let read = io::copy(&mut BufReader::with_capacity(PIECE_BYTES, file.take(chunk.len.into())), &mut hasher);
    Ok(read.is_ok() && Digest::from(hasher.finalize()) == chunk.hash)
}

/// On as many threads as can be had.
fn find_rotten(replica: &Replica, chunks: &ChunkSet) -> io::Result<ChunkSet> {
    let (ids, rotten) = (Vec::from_iter(chunks.iter()), Mutex::new(ChunkSet::default()));
    let threads = CHECK_THREADS.min(ids.len() / CHUNKS_PER_THREAD);
    in_parallel(&ids, threads, |&id, _| {
        if !is_sound(replica, id)? {
            rotten.lock().insert(id);
        }
        Ok(())
    })?;
    Ok(rotten.into_inner())
}
