//! Checks memory again when there is a reason to suspect it, and keeps new readers waiting meanwhile.
//!
//! One suspect chunk costs one hash, so a peer with a bad link cannot keep a node busy. If that chunk
//! really is rotten, the whole replica is checked. Rotten chunks are forgotten, which makes the replica an
//! unfinished load again: the next load fetches just those, and writes them in place once they are verified.

use std::{
    fs,
    io::{self, BufReader, Read, Seek, SeekFrom},
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
    time::Duration,
};

use chainload_model::{ChunkId, ChunkSet, Digest};

use crate::{
    shared::{Claim, SharedLedger},
    tiers::{
        files::{is_shortage, open_for_reading, open_for_writing, own_file},
        replica::{REVERIFYING, Replica},
        tracking::Doubt,
    },
};

/// As many as copy between tiers.
const CHECK_THREADS: usize = 8;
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
            let (verifier, claim) = (self.clone(), claim.clone());
            let spawned =
                thread::Builder::new().name("cache-check".into()).spawn(move || verifier.ready_files(&claim));
            if let Err(error) = spawned {
                tracing::warn!(%error, "early readers must wait for a file until all are there");
                unready.clear();
            }
        }
    }

    /// Blocks. Readies a replica in memory for readers, unless it turns out to lack chunks.
    pub fn seal(&self, replica: &Replica) -> io::Result<()> {
        self.reverify(replica)?;
        let _turn = replica.checking.lock();
        if !replica.is_complete() {
            return Ok(());
        }
        let failed = |error: &io::Error| replica.handle_write_error(error);
        replica.model_dir.open_folders().inspect_err(failed)?;
        self.verify_files(replica)?;
        if replica.is_complete() {
            replica.model_dir.close_folders().inspect_err(failed)?;
            replica.is_forbidden.store(false, Relaxed);
        }
        Ok(())
    }

    /// Blocks. The same for a reader that takes files as they land.
    pub fn open_early(&self, replica: &Replica) -> io::Result<()> {
        self.reverify(replica)?;
        let _turn = replica.checking.lock();
        replica.folders.renew_roots()?;
        self.verify_files(replica)?;
        replica.open_early()
    }

    /// Blocks. Due before a load builds on chunks that an earlier one left.
    pub fn verify_untracked(&self, replica: &Replica) -> io::Result<()> {
        let _turn = replica.checking.lock();
        if replica.is_on_disk() { Ok(()) } else { self.verify_files(replica) }
    }

    fn verify_files(&self, replica: &Replica) -> io::Result<()> {
        let mut begun = (0..replica.layout.files.len()).filter(|&file| replica.has_begun(file));
        begun
            .try_for_each(|file| self.verify_file(replica, file))
            .inspect_err(|error| replica.handle_write_error(error))
    }

    /// Hashes the file if someone else may have changed it, and finishes it if it is whole and sound.
    fn verify_file(&self, replica: &Replica, file: usize) -> io::Result<()> {
        let is_whole = replica.holds_file(file);
        let observe = || {
            let Err(doubt) = replica.model_dir.check(file) else { return Ok(None) };
            if let Doubt::Changed(sign) = doubt {
                let path = replica.model_dir.place(file);
                tracing::warn!(?path, sign, "a model's file may have been changed, so it is hashed again");
            }
            replica.model_dir.observe_afresh(file).map(Some)
        };
        let changed =
            if is_whole { observe() } else { replica.unless_writing(file, observe).unwrap_or(Ok(None)) };
        if let Some(observed) = changed? {
            let held = replica.held().common(&replica.manifest.chunks_of_file(file).collect());
            let rotten = find_rotten(replica, &held)?;
            self.forget(replica, &rotten);
            observed.into_iter().for_each(|observed| replica.model_dir.tracker.begin(file, observed));
        }
        if is_whole && replica.holds_file(file) {
            replica.model_dir.finish(file)?;
            replica.update_gate(file)?;
        }
        Ok(())
    }

    fn ready_files(&self, claim: &Arc<Claim>) {
        let replica = &claim.0;
        let mut next = replica.unready.lock().front().copied();
        while let Some(file) = next {
            let turn = replica.checking.lock();
            let outcome = self.verify_file(replica, file);
            drop(turn);
            match outcome {
                Err(error) if is_shortage(&error) && Arc::strong_count(claim) > 1 => {
                    thread::sleep(SHORTAGE_PAUSE);
                    continue;
                }
                Err(error) => {
                    let path = replica.model_dir.place(file);
                    tracing::warn!(?path, %error, "early readers must wait for this file until all are there");
                }
                Ok(()) => {}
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
        // Its files may only have been evicted under our feet.
        if rotten.is_empty() || self.ledger.lock().find(replica.id).is_none() {
            return;
        }
        rotten.iter().for_each(|id| _ = replica.forget(id));
        let readers = replica.leases().map(|leases| leases.holders()).unwrap_or_default();
        tracing::error!(
            model = %replica.model().short(), tier = %replica.layout.home, chunks = rotten.len(),
            readers = ?Vec::from_iter(readers.iter().map(|reader| reader.pid)),
            "bytes in memory have changed; the next load fetches them again, but restart the readers that have them"
        );
        let mut ledger = self.ledger.lock();
        ledger.counters.rotten_chunks += rotten.len();
        let _ = ledger.losses.send(replica.manifest.digest());
    }
}

/// An error says nothing about the chunk.
pub fn is_sound(replica: &Replica, id: ChunkId) -> io::Result<bool> {
    let chunk = replica.manifest.chunk(id);
    // By its path, since the file that is open for peers may have been replaced.
    let path = replica.model_dir.place(chunk.file);
    if own_file(&path).is_none() {
        return Ok(false);
    }
    let mut file = open_for_reading(&path)?;
    file.seek(SeekFrom::Start(chunk.offset))?;
    let mut hasher = blake3::Hasher::new();
    let read = io::copy(&mut BufReader::with_capacity(PIECE_BYTES, file.take(chunk.len.into())), &mut hasher);
    Ok(read.is_ok() && Digest::from(hasher.finalize()) == chunk.hash)
}

fn find_rotten(replica: &Replica, chunks: &ChunkSet) -> io::Result<ChunkSet> {
    let ids = Vec::from_iter(chunks.iter());
    let mut shares = ids.chunks(ids.len().div_ceil(CHECK_THREADS).max(CHUNKS_PER_THREAD));
    let check = |share: &[ChunkId]| -> io::Result<ChunkSet> {
        share
            .iter()
            .filter_map(|&id| is_sound(replica, id).map(|sound| (!sound).then_some(id)).transpose())
            .collect()
    };
    thread::scope(|scope| {
        let own = shares.next().unwrap_or_default();
        let spawn = |share| {
            thread::Builder::new().name("cache-check".into()).spawn_scoped(scope, move || check(share))
        };
        let others = shares.map(spawn).collect::<io::Result<Vec<_>>>()?;
        let mut rotten = check(own)?;
        for other in others {
            rotten.add_all(&other.join().expect("hashing does not panic")?);
        }
        Ok(rotten)
    })
}
