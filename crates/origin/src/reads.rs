//! Reading a version from where it was published.
//! Each read is one attempt; the state machine decides when to try again, and who.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use chainload_cache::Borrower;
use chainload_chain::{Failure, Outcome, Source};
use chainload_hop::{Kept, threads};
use chainload_model::{Chunk, ChunkId, ChunkSet, Manifest, ModelRef};
use chainload_store::{Location, Run, Store, StoreError, Stretch};
use chainload_traffic::Count;
use chainload_transport::{Job, allowance::Use};
use parking_lot::Mutex;
use tokio::{
    sync::{OnceCell, mpsc, watch},
    task::JoinSet,
};

use crate::{
    attempt::Attempt,
    crew::Crew,
    filling::{fill, fill_along},
    lending::borrower::Lenders,
    pack::Pack,
    storage::Storage,
    whereabouts::Whereabouts,
};

/// A reader with this much in flight is busy. The agent's own thread never takes on as much.
const READER_BYTES: u64 = 4 << 20;
/// Nor so many chunks, however small.
const TRICKLE_CHUNKS: usize = 64;
const IDLE: Duration = Duration::from_secs(5);

/// One load's way to storage. A trickle is read on the agent's own thread, and more on threads of
/// its own. Reads in flight outlive it.
pub struct Origin {
    own: Arc<Reader>,
    threads: Vec<Thread>,
    aborts: BTreeMap<ChunkId, (Source, watch::Sender<()>)>,
}

/// What all of a load's readers share.
struct Load {
    model: ModelRef,
    manifest: Arc<Manifest>,
    found: OnceCell<(Whereabouts, Option<Pack>)>,
    failed_lookups: AtomicU64,
    /// Storage has given this load wrong bytes, and will probably give more.
    has_erred: AtomicBool,
    /// The next load has begun. The source may have been mended for that one, so our reads must not fail it.
    is_over: AtomicBool,
    setbacks: Mutex<Setbacks>,
    crew: Crew,
    borrower: Borrower,
}

/// How our own storage has failed a load.
#[derive(Default)]
struct Setbacks {
    is_unknown: bool,
    /// For a cause that would come again.
    refused: ChunkSet,
}

impl Setbacks {
    fn note(&mut self, chunk: ChunkId, failure: Option<&Failure>) {
        self.is_unknown |= matches!(failure, Some(Failure::UnknownVersion(_)));
        if failure.is_some() {
            self.refused.insert(chunk);
        }
    }
}

/// Belongs to one runtime, as its connections do.
struct Reader {
    load: Arc<Load>,
    store: Store,
    lenders: Lenders,
    /// For a pack's codings. A trickle is not worth their buffers.
    kept: Option<Arc<Kept>>,
    queued_bytes: Arc<AtomicU64>,
    storage: Arc<Storage>,
}

struct Thread {
    reads: mpsc::UnboundedSender<Vec<Read>>,
    queued_bytes: Arc<AtomicU64>,
}

struct Read {
    source: Source,
    file: String,
    job: Job,
    abort: watch::Receiver<()>,
}

impl Origin {
    /// It can abort the reads that the `earlier` one has left in flight.
    pub fn new(
        model: ModelRef,
        manifest: Arc<Manifest>,
        storage: Arc<Storage>,
        earlier: Option<Self>,
    ) -> Self {
        earlier.iter().for_each(|it| it.own.load.is_over.store(true, Relaxed));
        let (found, failed_lookups, has_erred, is_over, lenders, queued_bytes) = Default::default();
        let load = Load {
            model,
            manifest,
            found,
            failed_lookups,
            has_erred,
            is_over,
            setbacks: Mutex::default(),
            borrower: Borrower::default(),
            crew: Crew::new(threads::cores()),
        }
        .into();
        let own = Reader { load, store: storage.store.clone(), lenders, kept: None, queued_bytes, storage };
        Self { own: own.into(), threads: Vec::new(), aborts: earlier.map(|it| it.aborts).unwrap_or_default() }
    }

    pub fn has_refused(&self, chunk: ChunkId) -> bool {
        let setbacks = self.own.load.setbacks.lock();
        setbacks.is_unknown || setbacks.refused.contains(chunk)
    }

    pub fn abort(&self, source: Source) {
        self.aborts.values().filter(|(of, _)| *of == source).for_each(|(_, abort)| abort.send_replace(()));
    }

    pub fn abort_read(&self, chunk: ChunkId) {
        if let Some((_, abort)) = self.aborts.get(&chunk) {
            abort.send_replace(());
        }
    }

    pub fn read(&mut self, source: Source, file: String, job: Job) {
        self.read_together(source, vec![(file, job)]);
    }

    /// Neighbours in our own storage share a request, and so land one after another.
    pub fn read_together(&mut self, source: Source, jobs: Vec<(String, Job)>) {
        self.aborts.retain(|_, (_, abort)| !abort.is_closed());
        let len = jobs.iter().map(|(_, job)| u64::from(job.chunk.len)).sum::<u64>();
        let reads = Vec::from_iter(jobs.into_iter().map(|(file, job)| {
            let (sender, abort) = watch::channel(());
            self.aborts.insert(job.id, (source, sender));
            Read { source, file, job, abort }
        }));
        self.threads.retain(|thread| !thread.reads.is_closed());
        if self.threads.is_empty()
            && self.aborts.len() < TRICKLE_CHUNKS
            && self.own.queued_bytes.load(Relaxed) + len < READER_BYTES
        {
            self.own.queued_bytes.fetch_add(len, Relaxed);
            self.own.begin(reads).for_each(|read| _ = tokio::spawn(read));
            return;
        }
        let queued = |thread: &Thread| thread.queued_bytes.load(Relaxed);
        if self.threads.len() < self.own.load.crew.size()
            && self.threads.iter().all(|thread| queued(thread) >= READER_BYTES)
        {
            self.threads.push(Thread::start(self.own.clone()));
        }
        if let Some(thread) = self.threads.iter().min_by_key(|thread| queued(thread)) {
            thread.queued_bytes.fetch_add(len, Relaxed);
            _ = thread.reads.send(reads);
        }
    }
}

impl Thread {
    fn start(like: Arc<Reader>) -> Self {
        let (reads, mut queue) = mpsc::unbounded_channel();
        let thread = Self { reads, queued_bytes: Arc::default() };
        let queued_bytes = thread.queued_bytes.clone();
        threads::spawn("read", move || async move {
            let Ok(store) = like.store.reopen().inspect_err(|error| tracing::warn!("{error}")) else {
                return;
            };
            let (load, storage) = (like.load.clone(), like.storage.clone());
            let (lenders, kept) = (Lenders::default(), Some(storage.codings.keep()));
            let reader = Arc::new(Reader { load, store, lenders, kept, queued_bytes, storage });
            reader.load.crew.clock_in();
            let mut running = JoinSet::new();
            loop {
                tokio::select! {
                    reads = queue.recv() => match reads {
                        Some(reads) => reader.begin(reads).for_each(|read| _ = running.spawn(read)),
                        None => break,
                    },
                    Some(_) = running.join_next() => reader.load.crew.clock_in(),
                    () = tokio::time::sleep(IDLE), if running.is_empty() => queue.close(),
                }
            }
            running.join_all().await;
        });
        thread
    }
}

impl Reader {
    fn begin(self: &Arc<Self>, reads: Vec<Read>) -> impl Iterator<Item = impl Future<Output = ()> + use<>> {
        let run = (reads.len() > 1).then(|| self.store.begin_run());
        reads.into_iter().map(move |read| self.clone().carry_out(read, run.clone()))
    }

    async fn carry_out(self: Arc<Self>, Read { source, file, mut job, mut abort }: Read, run: Option<Run>) {
        tokio::select! {
            () = self.read(source, file, &mut job, run) => {}
            Ok(()) = abort.changed() => {}
        }
        self.queued_bytes.fetch_sub(job.chunk.len.into(), Relaxed);
    }

    async fn read(&self, source: Source, file: String, job: &mut Job, run: Option<Run>) {
        self.storage.traffic.background.pace_fetch(self.load.model.digest, job.chunk.len).await;
        let _buffer = match job.needs_buffer() {
            true => Some(self.load.borrower.take(&self.storage.buffers, job.chunk.len).await),
            false => None,
        };
        // Reporting a failure would only bring the next attempt.
        let Some(_reading) = self.storage.traffic.departure.begin_read() else {
            return std::future::pending().await;
        };
        if let Source::Lender(lender) = source {
            if let Err(error) = self.lenders.borrow(lender, &self.load.model, job, &self.storage).await {
                tracing::debug!(%lender, "a lender failed: {error}");
            }
        } else if let Err(failure) = self.read_own(&file, job, run).await {
            self.load.setbacks.lock().note(job.id, failure.as_ref());
            let failure = failure.filter(|_| !self.load.is_over.load(Relaxed));
            job.outcome = failure.map_or(Outcome::Failed, Outcome::BadSource);
        }
        if job.outcome == Outcome::Landed {
            self.storage.traffic.departure.note_read(self.load.model.digest, job.id);
        }
    }

    async fn read_own(&self, file: &str, job: &mut Job, mut run: Option<Run>) -> Result<(), Option<Failure>> {
        let _room =
            self.storage.caller.allowances.at(self.storage.caller.me.ip(), Use::OwnReads).take(1).await;
        let attempt = Attempt {
            model: &self.load.model,
            chunk: job.id,
            stretch: Some((file, job.chunk)),
            storage: &self.storage,
        };
        let (whereabouts, pack) = self.find(&attempt).await?;
        let packed =
            self.read_packed(pack.as_ref(), job, &mut run).await.map_err(|error| attempt.failed(&error))?;
        if packed.is_none() {
            self.read_file(file, whereabouts, (job, run), attempt).await?;
        }
        if job.outcome == Outcome::Landed {
            self.storage
                .traffic
                .counters
                .add(Count::WireReceivedBytes, packed.unwrap_or(job.chunk.len).into());
        }
        self.storage.troubles.handle_good_read();
        Ok(())
    }

    /// A lookup that fails takes with it all the reads that waited for it. If each made its own in turn, they would
    /// keep their chunks from other nodes for a timeout each.
    async fn find(&self, attempt: &Attempt<'_>) -> Result<&(Whereabouts, Option<Pack>), Option<Failure>> {
        let Load { found, failed_lookups, .. } = &*self.load;
        let failed_before = failed_lookups.load(Relaxed);
        let look_up = || async {
            if failed_lookups.load(Relaxed) > failed_before {
                return Err(None);
            }
            self.look_up().await.map_err(|error| {
                failed_lookups.fetch_add((!error.is_permanent()).into(), Relaxed);
                attempt.failed(&error)
            })
        };
        found.get_or_try_init(look_up).await
    }

    async fn look_up(&self) -> Result<(Whereabouts, Option<Pack>), StoreError> {
        let mut record = self.store.record(&self.load.model).await;
        for other in self.other_names() {
            if record.as_ref().is_err_and(StoreError::is_permanent) {
                match self.store.record(&other).await {
                    Err(error) if error.is_permanent() => {}
                    better => record = better,
                }
            }
        }
        let record = record?;
        self.storage.retired.handle_record(&self.load.model, &record);
        let pack = record.is_packed().then(|| Pack::open(self.store.clone(), self.load.manifest.clone()));
        Ok((Whereabouts::new(record.places().cloned().collect()), pack))
    }

    /// A store keeps a record for each name, and a version's places are those of all its records.
    fn other_names(&self) -> Vec<ModelRef> {
        let mut names = self.storage.names.of(self.load.model.digest);
        names.retain(|it| *it != self.load.model);
        names
    }

    async fn read_elsewhere(
        &self,
        bad: &Location,
        file: &str,
        Chunk { offset, len, hash, .. }: Chunk,
    ) -> Result<Option<(Location, Vec<u8>)>, StoreError> {
        let mut found = self.store.read_elsewhere(&self.load.model, bad, file, (offset, len, hash)).await;
        for other in self.other_names() {
            if !matches!(found, Ok(Some(_))) {
                match self.store.read_elsewhere(&other, bad, file, (offset, len, hash)).await {
                    Ok(None) => {}
                    Err(error) if error.is_permanent() => {}
                    better => found = better,
                }
            }
        }
        found
    }

    /// Gives the chunk's packed length, or `None` if it is to be read from its file.
    async fn read_packed(
        &self,
        pack: Option<&Pack>,
        job: &mut Job,
        run: &mut Option<Run>,
    ) -> Result<Option<u32>, StoreError> {
        let Some(pack) = pack else { return Ok(None) };
        let Some(read) = pack.begin(job.id).await else { return Ok(None) };
        job.coding = self.kept.as_ref().and_then(|kept| kept.room_for(job.chunk.len));
        let outcome =
            fill_along(job, (&self.store, run.take()), &read.stretch, false).await.map(|()| read.stretch.len);
        if let Some(kept) = self.kept.as_ref().filter(|_| job.outcome == Outcome::Landed) {
            kept.handle_verified((self.load.model.digest, job.id), job.coding.take());
        }
        read.end(outcome, &self.store).await
    }

    async fn read_file(
        &self,
        file: &str,
        whereabouts: &Whereabouts,
        (job, run): (&mut Job, Option<Run>),
        attempt: Attempt<'_>,
    ) -> Result<(), Option<Failure>> {
        let (place, Chunk { offset, len, .. }) = (whereabouts.of(job.id), job.chunk);
        let stretch @ Stretch { path, .. } = &Stretch::raw(place.path_of(file), offset, len);
        let mut read = fill_along(job, (&self.store, run), stretch, self.load.has_erred.load(Relaxed)).await;
        if read.is_ok() && job.wants_second_try() {
            read = fill(job, &self.store, stretch, true).await;
            if job.outcome == Outcome::Landed {
                tracing::warn!(
                    "a chunk of {path} was spoilt on its way or in its tier, so it was read again"
                );
            }
        }
        let is_down = read.as_ref().is_err_and(|error| !error.is_permanent());
        if whereabouts.handle_read(is_down) || job.outcome == Outcome::Corrupt || (read.is_err() && !is_down)
        {
            let found = self.read_elsewhere(&place, file, job.chunk).await;
            if is_down && found.is_err() {
                whereabouts.handle_no_answer();
            }
            let found = if is_down { found.or(Ok(None)) } else { found };
            let Some((place, bytes)) = found.map_err(|error| attempt.failed(&error))? else {
                read.map_err(|error| attempt.failed(&error))?;
                self.load.has_erred.store(true, Relaxed);
                return Err(Some(attempt.wrong_bytes(path, offset)));
            };
            let good = place.path_of(file);
            if whereabouts.handle_found(job.id, place) {
                tracing::warn!("{path} is gone, has changed or is down, so {good} is read instead");
            }
            job.supply(&bytes).await;
        } else {
            read.map_err(|error| attempt.failed(&error))?;
        }
        Ok(())
    }
}
