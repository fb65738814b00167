//! Whether a chunk is read from its version's pack, or from its file.
//!
//! The record says whether there is a pack, so a version without one costs no request. Reads wait only a moment for the
//! index. A pack that fails is rested for many times what that cost, so the worst one wastes little. But one that
//! nearly always works is forgiven, since any bucket has a late read now and then, and its files would have them too.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use chainload_model::{ChunkId, ChunkSet, Digest, Manifest};
use chainload_store::{PackIndex, Store, StoreError, Stretch, retrying};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep_until, timeout, timeout_at},
};

/// Over twice a slow bucket's wait for the first byte.
const INDEX_PATIENCE: Duration = Duration::from_millis(500);
const REST_FACTOR: u32 = 20;
/// One failure is forgiven for each so many reads that have ended well.
const READS_A_PARDON: u32 = 20;
/// As many as a part of a pack has chunks of the default size.
const MAX_PARDONS: u32 = 8;
const LEAST_REST: Duration = Duration::from_secs(1);
/// A store that has kept a read this long in vain may be out, and gets as long again to show that it is not.
const LONG_FAILURE: Duration = Duration::from_secs(1);

pub struct Pack {
    version: Digest,
    index: watch::Receiver<Option<PackIndex>>,
    wait_until: Instant,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Their last read did not end well, so the next is of the file.
    tried: ChunkSet,
    rests_until: Option<Instant>,
    /// Less those that have paid for a pardon.
    good_reads: u32,
    last_good_read: Option<Instant>,
}

/// The packs that a lender reads, each for as long as a connection uses it.
#[derive(Default)]
pub struct LentPacks(Mutex<HashMap<Digest, Weak<Pack>>>);

impl Pack {
    pub fn open(store: Store, manifest: Arc<Manifest>) -> Self {
        Self::with_index(manifest.digest(), async move { retrying(|| store.pack_index(&manifest)).await })
    }

    fn with_index(
        version: Digest,
        read: impl Future<Output = Result<PackIndex, StoreError>> + Send + 'static,
    ) -> Self {
        let (found, index) = watch::channel(None);
        tokio::spawn(async move {
            tokio::select! {
                read = read => drop(found.send(read.inspect_err(|error| warn(version, error)).ok())),
                () = found.closed() => {}
            }
        });
        Self { version, index, wait_until: Instant::now() + INDEX_PATIENCE, state: Mutex::default() }
    }

    /// Keeps it until its rest is over, for a user that forgets all it knows when a read fails.
    pub fn linger(self: Arc<Self>) {
        let Some(until) = self.state.lock().rests_until else { return };
        tokio::spawn(async move {
            sleep_until(until).await;
            drop(self);
        });
    }

    /// `None` if the chunk is to be read from its file.
    pub async fn begin(&self, chunk: ChunkId) -> Option<PackedRead<'_>> {
        let mut index = self.index.clone();
        let found = timeout_at(self.wait_until, index.wait_for(Option::is_some)).await;
        let stretch = found.ok()?.ok()?.as_ref()?.find(chunk)?;
        let (mut state, began) = (self.state.lock(), Instant::now());
        let is_worth_trying =
            state.rests_until.is_none_or(|until| until <= began) && state.tried.insert(chunk);
        is_worth_trying.then_some(PackedRead { stretch, pack: self, chunk, began })
    }
}

pub struct PackedRead<'a> {
    pub stretch: Stretch,
    pack: &'a Pack,
    chunk: ChunkId,
    began: Instant,
}

impl PackedRead<'_> {
    /// Takes the verified outcome. `Ok(None)` means that the file is to be read now. The chunk is left to another node
    /// only if the store is out, since that node would wait for the same pack.
    pub async fn end<T>(
        self,
        outcome: Result<T, StoreError>,
        store: &Store,
    ) -> Result<Option<T>, StoreError> {
        let version = self.pack.version;
        match self.note(outcome) {
            Err(_) if matches!(timeout(LONG_FAILURE, store.has_pack(version)).await, Ok(Ok(_))) => Ok(None),
            outcome => outcome,
        }
    }

    fn note<T>(self, outcome: Result<T, StoreError>) -> Result<Option<T>, StoreError> {
        let (mut state, cost) = (self.pack.state.lock(), self.began.elapsed());
        let Err(error) = outcome else {
            state.tried.remove(self.chunk);
            state.good_reads = (state.good_reads + 1).min(MAX_PARDONS * READS_A_PARDON);
            state.last_good_read = Some(Instant::now());
            return outcome.map(Some);
        };
        if state.rests_until.is_none() {
            warn(self.pack.version, &error);
        }
        let still_works = state.last_good_read.is_some_and(|last| last + LONG_FAILURE >= self.began);
        let left = state.good_reads.checked_sub(READS_A_PARDON).filter(|_| still_works);
        let rest = if left.is_some() { Duration::ZERO } else { LEAST_REST.max(cost * REST_FACTOR) };
        state.good_reads = left.unwrap_or(0);
        state.rests_until = state.rests_until.max(Some(Instant::now() + rest));
        if error.is_permanent() || cost < LONG_FAILURE { Ok(None) } else { Err(error) }
    }
}

impl LentPacks {
    pub fn get(&self, store: &Store, manifest: &Arc<Manifest>) -> Arc<Pack> {
        let mut packs = self.0.lock();
        packs.retain(|_, pack| pack.strong_count() > 0);
        let known = packs.get(&manifest.digest()).and_then(Weak::upgrade);
        let pack = known.unwrap_or_else(|| Pack::open(store.clone(), manifest.clone()).into());
        packs.insert(manifest.digest(), Arc::downgrade(&pack));
        pack
    }
}

fn warn(version: Digest, error: &StoreError) {
    tracing::warn!(
        ?version,
        "its pack fails, so its files are read instead; `publish --pack` mends a pack: {error}"
    );
}

#[cfg(test)]
mod tests {
    use chainload_model::FileEntry;
    use tokio::time::sleep;

    use super::*;

    fn pack(index_delay: Duration) -> Pack {
        let file = FileEntry { path: "w".into(), size: 100 };
        let manifest = Manifest::new(10, vec![file], vec![Digest::of(b""); 10]).unwrap();
        Pack::with_index(manifest.digest(), async move {
            sleep(index_delay).await;
            Ok(PackIndex::decode(&PackIndex::encode([5; 10]), &manifest).unwrap())
        })
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_index_holds_up_reads_once_and_is_used_when_it_comes() {
        let (pack, began) = (pack(INDEX_PATIENCE * 10), Instant::now());
        assert!(pack.begin(0).await.is_none() && pack.begin(1).await.is_none());
        assert_eq!(began.elapsed(), INDEX_PATIENCE);
        sleep(INDEX_PATIENCE * 10).await;
        assert!(pack.begin(2).await.is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_rare_late_read_rests_no_pack_but_one_that_stops_working_is_rested() {
        let pack = pack(Duration::ZERO);
        let hang = async |chunk| {
            let read = pack.begin(chunk).await.expect("it is not resting");
            sleep(LONG_FAILURE * 8).await;
            _ = read.note::<()>(Err(StoreError::Unavailable { path: "0".into(), cause: "silent".into() }));
        };
        for chunk in 1..5 {
            for _ in 0..100 {
                pack.begin(0).await.expect("it is not resting").note(Ok(())).unwrap();
            }
            hang(chunk).await;
        }
        hang(5).await;
        assert!(pack.begin(0).await.is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn a_pack_rests_in_proportion_to_what_it_has_wasted_and_fails_no_chunk_twice() {
        let (pack, stall) = (pack(Duration::ZERO), LONG_FAILURE * 8);
        let read = pack.begin(0).await.unwrap();
        sleep(stall).await;
        assert!(
            read.note::<()>(Err(StoreError::Unavailable { path: "0".into(), cause: "silent".into() }))
                .is_err()
        );
        sleep(stall * (REST_FACTOR - 1)).await;
        assert!(pack.begin(1).await.is_none());
        sleep(stall).await;
        assert!(pack.begin(1).await.is_some() && pack.begin(0).await.is_none());
    }
}
