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

use chainload_chain::{Failure, Outcome, Source};
use chainload_model::{Chunk, ChunkId, Digest, ModelRef};
use chainload_store::{Store, StoreError};
use tokio::{
    sync::{OnceCell, mpsc, watch},
    task::JoinSet,
};

use crate::{
    Shared, StorageFault,
    origin::{lending::Lenders, whereabouts::Whereabouts},
    session::job::Job,
    threads,
};

/// A reader with this much in flight is busy. The agent's own thread never takes on as much.
const READER_BYTES: u64 = 4 << 20;
/// Each reads and verifies about 1.5 GB/s, and storage seldom gives one node more than 2.
const MAX_THREADS: usize = 4;
const IDLE: Duration = Duration::from_secs(5);

/// One load's way to storage. A trickle is read on the agent's own thread, and more on threads of
/// its own. Reads in flight outlive it.
pub struct Origin {
    own: Arc<Reader>,
    threads: Vec<Thread>,
    aborts: BTreeMap<Source, watch::Sender<()>>,
}

/// Belongs to one runtime, as its connections do.
struct Reader {
    model: ModelRef,
    folder: Arc<OnceCell<Whereabouts>>,
    /// Storage has given this load wrong bytes, and will probably give more.
    has_erred: Arc<AtomicBool>,
    store: Store,
    lenders: Lenders,
    queued_bytes: Arc<AtomicU64>,
    shared: Arc<Shared>,
}

struct Thread {
    reads: mpsc::UnboundedSender<Read>,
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
    pub fn new(model: ModelRef, shared: Arc<Shared>, earlier: Option<Self>) -> Self {
        let (folder, has_erred, lenders, queued_bytes) = Default::default();
        let own =
            Reader { model, folder, has_erred, store: shared.store.clone(), lenders, queued_bytes, shared };
        Self { own: own.into(), threads: Vec::new(), aborts: earlier.map(|it| it.aborts).unwrap_or_default() }
    }

    pub fn abort(&self, source: Source) {
        if let Some(abort) = self.aborts.get(&source) {
            abort.send_replace(());
        }
    }

    pub fn read(&mut self, source: Source, file: String, job: Job) {
        self.aborts.retain(|_, abort| !abort.is_closed());
        let abort = self.aborts.entry(source).or_default().subscribe();
        let (len, read) = (job.chunk.len.into(), Read { source, file, job, abort });
        self.threads.retain(|thread| !thread.reads.is_closed());
        if self.threads.is_empty() && self.own.queued_bytes.load(Relaxed) + len < READER_BYTES {
            self.own.queued_bytes.fetch_add(len, Relaxed);
            tokio::spawn(self.own.clone().carry_out(read));
            return;
        }
        let queued = |thread: &Thread| thread.queued_bytes.load(Relaxed);
        if self.threads.len() < MAX_THREADS
            && self.threads.iter().all(|thread| queued(thread) >= READER_BYTES)
        {
            self.threads.push(Thread::start(self.own.clone()));
        }
        if let Some(thread) = self.threads.iter().min_by_key(|thread| queued(thread)) {
            thread.queued_bytes.fetch_add(len, Relaxed);
            _ = thread.reads.send(read);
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
            let (model, folder, shared) = (like.model.clone(), like.folder.clone(), like.shared.clone());
            let (has_erred, lenders) = (like.has_erred.clone(), Lenders::default());
            let reader = Arc::new(Reader { model, folder, has_erred, store, lenders, queued_bytes, shared });
            let mut running = JoinSet::new();
            loop {
                tokio::select! {
                    read = queue.recv() => match read {
                        Some(read) => _ = running.spawn(reader.clone().carry_out(read)),
                        None => break,
                    },
                    Some(_) = running.join_next() => {}
                    () = tokio::time::sleep(IDLE), if running.is_empty() => queue.close(),
                }
            }
            running.join_all().await;
        });
        thread
    }
}

impl Reader {
    async fn carry_out(self: Arc<Self>, Read { source, file, mut job, mut abort }: Read) {
        tokio::select! {
            () = self.read(source, file, &mut job) => {}
            Ok(()) = abort.changed() => {}
        }
        self.queued_bytes.fetch_sub(job.chunk.len.into(), Relaxed);
    }

    async fn read(&self, source: Source, file: String, job: &mut Job) {
        self.shared.background.pace_fetch(self.model.digest, job.chunk.len).await;
        // Reporting a failure would only bring the next attempt.
        let Some(_reading) = self.shared.departure.begin_read() else { return std::future::pending().await };
        if let Source::Lender(lender) = source {
            if let Err(error) = self.lenders.borrow(lender, &self.model, job, &self.shared).await {
                tracing::debug!(%lender, "a lender failed: {error}");
            }
        } else if let Err(failure) = self.read_own(&file, job).await {
            job.outcome = failure.map_or(Outcome::Failed, Outcome::BadSource);
        }
        if job.outcome == Outcome::Landed {
            self.shared.departure.note_read(self.model.digest, job.id);
        }
    }

    async fn read_own(&self, file: &str, job: &mut Job) -> Result<(), Option<Failure>> {
        let attempt = Attempt { version: self.model.digest, chunk: job.id, shared: &self.shared };
        let locate = async || self.store.places(&self.model).await.map(Whereabouts::new);
        let whereabouts =
            self.folder.get_or_try_init(locate).await.map_err(|error| attempt.failed(&error))?;
        let (place, Chunk { offset, len, hash, .. }) = (whereabouts.of(job.id), job.chunk);
        let path = place.path_of(file);
        let mut read = job.read(&self.store, &path, self.has_erred.load(Relaxed)).await;
        if read.is_ok() && job.wants_second_try() {
            read = job.read(&self.store, &path, true).await;
            if job.outcome == Outcome::Landed {
                tracing::warn!(
                    "a chunk of {path} was spoilt on its way or in its tier, so it was read again"
                );
            }
        }
        let is_down = read.as_ref().is_err_and(|error| !error.is_permanent());
        if whereabouts.handle_read(is_down) || job.outcome == Outcome::Corrupt || (read.is_err() && !is_down)
        {
            let found = self.store.read_elsewhere(&self.model, &place, file, (offset, len, hash)).await;
            if is_down && found.is_err() {
                whereabouts.handle_no_answer();
            }
            let found = if is_down { found.or(Ok(None)) } else { found };
            let Some((place, bytes)) = found.map_err(|error| attempt.failed(&error))? else {
                read.map_err(|error| attempt.failed(&error))?;
                self.has_erred.store(true, Relaxed);
                return Err(Some(attempt.wrong_bytes(&path, offset)));
            };
            let good = place.path_of(file);
            if whereabouts.handle_found(job.id, place) {
                tracing::warn!("{path} is gone, has changed or is down, so {good} is read instead");
            }
            job.supply(&bytes).await;
        } else {
            read.map_err(|error| attempt.failed(&error))?;
        }
        self.shared.troubles.handle_good_read();
        Ok(())
    }
}

/// A read of one chunk from this node's own storage. Whatever goes wrong with it is noted for the operator.
pub struct Attempt<'a> {
    pub version: Digest,
    pub chunk: ChunkId,
    pub shared: &'a Shared,
}

impl Attempt<'_> {
    /// `None` is worth another try.
    pub fn failed(&self, error: &StoreError) -> Option<Failure> {
        let cause = error.to_string();
        self.shared.troubles.note_storage_fault(Some(self.version), StorageFault::of(error), &cause);
        self.shared.troubles.confirm(self.version);
        match error {
            StoreError::UnknownVersion(_) => Some(Failure::UnknownVersion(cause)),
            _ => error.is_permanent().then_some(Failure::BadSource(self.chunk, cause)),
        }
    }

    pub fn wrong_bytes(&self, path: &str, offset: u64) -> Failure {
        let cause = format!("{path} has changed since it was published (in the chunk at byte {offset})");
        self.shared.troubles.note_storage_fault(Some(self.version), StorageFault::WrongBytes, &cause);
        Failure::BadSource(self.chunk, cause)
    }
}
