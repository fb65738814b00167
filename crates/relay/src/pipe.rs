//! Fetching chunks from one peer. One stream on the agent's own thread carries a slow link; as more
//! is kept in flight, streams with threads of their own are added.

use std::{
    collections::VecDeque,
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use chainload_chain::Outcome;
use chainload_model::{Digest, switch};
use tokio::{
    io::AsyncWriteExt,
    sync::{mpsc, oneshot},
};

use crate::{
    Shared,
    alarm::Alarm,
    job::Job,
    protocol::{Hello, step},
    threads,
};

/// With this much queued on every stream, the link is fast enough to need another core.
const STREAM_BYTES: u64 = 8 << 20;
/// A stream receives and verifies 1 to 2 GB/s, so these fill a 100 Gb/s link.
const MAX_STREAMS: usize = 12;
const IDLE: Duration = Duration::from_secs(5);

/// Dropping it aborts its fetches.
pub struct Pipe {
    peer: SocketAddr,
    version: Digest,
    streams: Vec<Stream>,
    /// For whichever stream first has room.
    waiting: VecDeque<Job>,
}

struct Stream {
    jobs: mpsc::UnboundedSender<Job>,
    queued_bytes: Arc<AtomicU64>,
    is_bulk: bool,
    _open: oneshot::Sender<()>,
}

impl Pipe {
    pub fn new(peer: SocketAddr, version: Digest) -> Self {
        Self { peer, version, streams: Vec::new(), waiting: VecDeque::new() }
    }

    pub fn is_closed(&self) -> bool {
        self.streams.iter().all(|stream| stream.jobs.is_closed())
    }

    pub fn fetch(&mut self, job: Job, shared: &Arc<Shared>) {
        self.waiting.push_back(job);
        self.deal(shared);
    }

    /// What waits behind a fetch that failed would fail too.
    pub fn handle_fetched(&mut self, outcome: &Outcome, shared: &Arc<Shared>) {
        if *outcome == Outcome::Failed {
            self.waiting.clear();
        }
        self.deal(shared);
    }

    fn deal(&mut self, shared: &Arc<Shared>) {
        self.streams.retain(|stream| !stream.jobs.is_closed());
        while let Some(len) = self.waiting.front().map(|job| u64::from(job.chunk.len))
            && let Some(place) = self.place(len, shared)
            && let Some(job) = self.waiting.pop_front()
        {
            self.streams[place].queued_bytes.fetch_add(len, Relaxed);
            _ = self.streams[place].jobs.send(job);
        }
    }

    fn place(&mut self, len: u64, shared: &Arc<Shared>) -> Option<usize> {
        let queued = |stream: &Stream| stream.queued_bytes.load(Relaxed);
        // Once there are bulk streams, the agent's own thread is left to plan.
        let bulk = self.streams.iter().filter(|stream| stream.is_bulk).count();
        let full = if bulk >= 2 { (switch!("Q", 8) as u64) << 20 } else { STREAM_BYTES };
        let in_use = self.streams.iter().enumerate().filter(|(_, stream)| stream.is_bulk == (bulk > 0));
        match in_use.min_by_key(|(_, stream)| queued(stream)) {
            Some((place, stream)) if queued(stream) < full => Some(place),
            Some((place, stream)) if bulk >= switch!("N", MAX_STREAMS) => {
                (queued(stream) < ((switch!("CAP", 1 << 20) as u64) << 20).max(2 * len)).then_some(place)
            }
            least_busy => {
                let stream = self.open(least_busy.is_some(), shared.clone());
                self.streams.push(stream);
                Some(self.streams.len() - 1)
            }
        }
    }

    fn open(&self, is_bulk: bool, shared: Arc<Shared>) -> Stream {
        let (jobs, queue) = mpsc::unbounded_channel();
        let (_open, aborted) = oneshot::channel();
        let queued_bytes = Arc::new(AtomicU64::new(0));
        let (peer, hello, queued) =
            (self.peer, Hello::Chunks { version: self.version, is_bulk }, queued_bytes.clone());
        let run = move || async move {
            tokio::select! {
                Err(error) = stream(peer, hello, queue, &queued, &shared) => tracing::debug!(%peer, "stream ended: {error}"),
                _ = aborted => {}
            }
        };
        if is_bulk {
            threads::spawn("receive", run);
        } else {
            tokio::spawn(run());
        }
        Stream { jobs, queued_bytes, is_bulk, _open }
    }
}

async fn stream(
    peer: SocketAddr,
    hello: Hello,
    mut jobs: mpsc::UnboundedReceiver<Job>,
    queued_bytes: &AtomicU64,
    shared: &Shared,
) -> io::Result<()> {
    let connection = step(shared.call(peer, &hello)).await?;
    let mut alarm = Alarm::new(&connection)?;
    let (mut reader, mut writer) = tokio::io::split(connection);
    let (asked, mut awaited) = mpsc::unbounded_channel();
    let ask = async {
        let mut batch = Vec::new();
        while jobs.recv_many(&mut batch, 256).await > 0 {
            let numbers: Vec<u8> = batch.iter().flat_map(|job| job.id.to_le_bytes()).collect();
            batch.drain(..).for_each(|job| _ = asked.send(job));
            writer.write_all(&numbers).await?;
            writer.flush().await?;
        }
        Ok(())
    };
    let receive = async {
        while let Some(mut job) = tokio::time::timeout(IDLE, awaited.recv()).await? {
            job.receive(&mut reader, &mut alarm).await?;
            queued_bytes.fetch_sub(job.chunk.len.into(), Relaxed);
            if job.outcome == Outcome::Corrupt {
                tracing::warn!(%peer, chunk = job.id, "a peer sent a chunk that fails its checksum");
                shared.counters.add("corrupt_chunks", "", 1);
            }
        }
        Ok(())
    };
    tokio::select! {
        result = ask => result,
        result = receive => result,
    }
}
