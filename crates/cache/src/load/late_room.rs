//! Lets a load outlast a memory tier whose file system is full for a moment, below its cap.
//!
//! The ledger counts an evicted file as free once it has no name and the agent has closed it. The kernel keeps its
//! pages until every other process has let go too, such as a reader that is still exiting. Only the file system knows.

use std::{io, sync::atomic::Ordering::Relaxed, time::Duration};

use chainload_watchdog::Patience;

use crate::{
    Fill,
    admission::{real_room::FileSystem, ticket::POLL_INTERVAL},
    ledger::backend::{StoredReplica, TierBackend},
    space::Space,
};

/// With no page coming back for this long, the file system is simply full.
const PATIENCE: Duration = Duration::from_secs(10);
/// Each may fetch again the chunks that were in flight.
const MOST_TRIES: u32 = 4;

/// Of one piece of work on a fill, from before its first try.
pub struct LateRoom<'a> {
    fill: &'a Fill,
    times_full: u32,
    tries: u32,
}

impl<'a> LateRoom<'a> {
    pub fn of(fill: &'a Fill) -> Self {
        Self { fill, times_full: fill.replica().times_full.load(Relaxed), tries: 0 }
    }

    /// Fails if the load is sure to run out, so that it takes no page from any other.
    pub(super) fn check_size(&self) -> io::Result<()> {
        let needed = Space([self.fill.total_bytes() - self.fill.held_bytes(); 3]);
        let has_room =
            |it: &FileSystem| it.has_room(needed.least(self.fill.replica().layout.space), Space::default());
        let file_systems = self.fill.copier.ledger.lock().tiers.file_systems();
        if file_systems.iter().all(has_room) {
            return Ok(());
        }
        self.lacking_bytes().err().filter(|it| it.kind() == io::ErrorKind::StorageFull).map_or(Ok(()), Err)
    }

    /// Due after a try has failed. Returns whether that found the file system full, and it now has room.
    pub async fn has_come(&mut self) -> bool {
        let replica = self.fill.replica();
        self.tries += 1;
        if replica.times_full.load(Relaxed) == self.times_full || self.tries == MOST_TRIES {
            return false;
        }
        let Ok(mut least_bytes) = self.lacking_bytes() else { return false };
        tracing::warn!(model = %replica.model().short(), "a tier is full below its cap; waiting for memory to come back");
        let patience = || Patience::in_steps(PATIENCE, 10 * POLL_INTERVAL);
        let mut pauses = patience();
        while let Some(pause) = pauses.next() {
            tokio::time::sleep(pause).await;
            match self.lacking_bytes() {
                Ok(0) => {
                    self.times_full = replica.times_full.load(Relaxed);
                    replica.forget_running_out();
                    return true;
                }
                Ok(bytes) if bytes < least_bytes => (least_bytes, pauses) = (bytes, patience()),
                _ => {}
            }
        }
        false
    }

    /// The least that must still come free. Fails if the file system is too small for the load beside what is cached.
    fn lacking_bytes(&self) -> io::Result<u64> {
        let replica = self.fill.replica();
        let ([mut all, mut needed], held, written) =
            ([Space::default(); 2], replica.held(), replica.written());
        for id in self.fill.part().iter() {
            let chunk = replica.manifest.chunk(id);
            let space = Space::only(replica.layout.tier_of(chunk.file), chunk.len.into());
            all = all + space;
            // One that has been begun may have all its pages but one.
            let begun = space.least(Space([u64::from(!held.contains(id)); 3]));
            needed = needed + if written.contains(id) { begun } else { space };
        }
        let all = all + self.cached_beside();
        // A part that is all there still needs its folder.
        let home = Space::only(replica.layout.home, 1);
        let needed = needed + (home - needed);
        let lacking_in = |tier| {
            let found = rustix::fs::statvfs(&*replica.folders.of(tier).root())?;
            match found.f_blocks * found.f_frsize {
                0 => Ok(0), // It has no limit.
                size if size < all[tier] => Err(rustix::io::Errno::NOSPC.into()),
                _ => Ok(needed[tier].saturating_sub(found.f_bavail * found.f_frsize)),
            }
        };
        replica.layout.tiers().map(lacking_in).sum()
    }

    /// No wait brings this back, since idle copies have gone already if that was enough. What other loads have written may yet go.
    fn cached_beside(&self) -> Space {
        let (ledger, mut copies) = (self.fill.copier.ledger.lock(), Vec::new());
        for (version, entry) in ledger.entries().filter(|(_, it)| !it.replica.is_on_disk()) {
            let mut chunks = entry.replica.held();
            if entry.is_being_filled() || entry.replica.has_run_out() {
                chunks = chunks.common(&entry.held_before);
            }
            if entry.replica.id == self.fill.replica().id {
                chunks.remove_all(self.fill.part());
            }
            copies.extend((!version.is_superseded(entry)).then(|| (entry.replica.clone(), chunks)));
        }
        drop(ledger);
        let mut space = Space::default();
        for (replica, chunks) in copies {
            for chunk in chunks.iter().map(|id| replica.manifest.chunk(id)) {
                space = space + Space::only(replica.layout.tier_of(chunk.file), chunk.len.into());
            }
        }
        space
    }
}
