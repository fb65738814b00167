//! Fetching chunks from one peer. One stream on the agent's own thread carries a slow link; as more
//! is kept in flight, streams with threads of their own are added.

use std::{
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use chainload_chain::Outcome;
use chainload_model::Digest;
use tokio::{
    io::AsyncWriteExt,
    sync::{mpsc, oneshot},
};

use crate::{
    Count, Shared,
    alarm::Alarm,
    coding::Decoder,
    job::Job,
    protocol::{Hello, Request, step},
    threads,
};

/// With this much queued on every stream, the link is fast enough to need another core.
const STREAM_BYTES: u64 = 8 << 20;
/// Once it has needed this many, half as much will do. A window is 30 ms of whatever the streams deliver,
/// so streams that are slow, on memory that is slow to come by, would otherwise never earn any help.
const PROVEN_STREAMS: usize = 2;
/// A stream receives and verifies about 1.3 GB/s, so these fill a 100 Gb/s link with bare chunks.
const USUAL_STREAMS: usize = 10;
/// Coded, that link brings 18.7 GB/s. These are used only while cores are idle, or they would just take turns.
const MAX_STREAMS: usize = 20;
const IDLE: Duration = Duration::from_secs(5);

/// Dropping it aborts its fetches.
pub struct Pipe {
    peer: SocketAddr,
    version: Digest,
    streams: Vec<Stream>,
}

struct Stream {
    jobs: mpsc::UnboundedSender<Job>,
    queued_bytes: Arc<AtomicU64>,
    is_bulk: bool,
    _open: oneshot::Sender<()>,
}

impl Pipe {
    pub fn new(peer: SocketAddr, version: Digest) -> Self {
        Self { peer, version, streams: Vec::new() }
    }

    pub fn is_closed(&self) -> bool {
        self.streams.iter().all(|stream| stream.jobs.is_closed())
    }

    pub fn fetch(&mut self, job: Job, shared: &Arc<Shared>) {
        self.streams.retain(|stream| !stream.jobs.is_closed());
        let queued = |stream: &Stream| stream.queued_bytes.load(Relaxed);
        // Once there are bulk streams, the agent's own thread is left to plan.
        let bulk = self.streams.iter().filter(|stream| stream.is_bulk).count();
        let most =
            if bulk >= USUAL_STREAMS && threads::has_idle_core() { MAX_STREAMS } else { USUAL_STREAMS };
        let in_use =
            self.streams.iter().enumerate().filter(|(_, stream)| stream.is_bulk == (bulk > 0)).take(most);
        let full_bytes = match bulk {
            ..PROVEN_STREAMS => STREAM_BYTES,
            PROVEN_STREAMS..USUAL_STREAMS => STREAM_BYTES / 2,
            // Streams that each carry under 0.5 GB/s are held up by a lock or the link, and more would not help.
            _ => STREAM_BYTES * 2,
        };
        let place = match in_use.min_by_key(|(_, stream)| queued(stream)) {
            Some((place, stream)) if queued(stream) < full_bytes || bulk >= most => place,
            least_busy => {
                let stream = self.open(least_busy.is_some(), shared.clone());
                self.streams.push(stream);
                self.streams.len() - 1
            }
        };
        self.streams[place].queued_bytes.fetch_add(job.chunk.len.into(), Relaxed);
        _ = self.streams[place].jobs.send(job);
    }

    fn open(&self, is_bulk: bool, shared: Arc<Shared>) -> Stream {
        let (jobs, queue) = mpsc::unbounded_channel();
        let (_open, aborted) = oneshot::channel();
        let queued_bytes = Arc::new(AtomicU64::new(0));
        let (peer, version, queued) = (self.peer, self.version, queued_bytes.clone());
        let run = move || async move {
            tokio::select! {
                Err(error) = stream(peer, (version, is_bulk), queue, &queued, &shared) => tracing::debug!(%peer, "stream ended: {error}"),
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
    (version, is_bulk): (Digest, bool),
    mut jobs: mpsc::UnboundedReceiver<Job>,
    queued_bytes: &AtomicU64,
    shared: &Shared,
) -> io::Result<()> {
    let connection = step(shared.call(peer, &Hello::Chunks { version, by: shared.me, is_bulk })).await?;
    let mut decoder = Decoder::new(Alarm::new(&connection)?);
    let (mut reader, mut writer) = tokio::io::split(connection);
    let (asked, mut awaited) = mpsc::unbounded_channel();
    let ask = async {
        let mut batch = Vec::new();
        let most = || if shared.fetch_limit(version).is_some() { 1 } else { 256 };
        while jobs.recv_many(&mut batch, most()).await > 0 {
            for job in &mut batch {
                shared.pace_fetch(version, job.chunk.len).await;
            }
            let is_background = shared.is_background(version);
            let takes_coding = shared.may_code(batch.iter().map(|job| job.chunk.len as usize).sum());
            let request = |job: &Job| Request { chunk: job.id, takes_coding, is_background }.to_bytes();
            let requests: Vec<u8> = batch.iter().flat_map(request).collect();
            batch.drain(..).for_each(|job| _ = asked.send((job, takes_coding)));
            writer.write_all(&requests).await?;
            writer.flush().await?;
        }
        Ok(())
    };
    let receive = async {
        while let Some((mut job, takes_coding)) = tokio::time::timeout(IDLE, awaited.recv()).await? {
            decoder.expect(job.chunk.len, takes_coding);
            let received = job.receive(&mut reader, &mut decoder).await;
            shared.counters.add(Count::WireReceivedBytes, decoder.take_wire_bytes());
            queued_bytes.fetch_sub(job.chunk.len.into(), Relaxed);
            if job.outcome == Outcome::Corrupt {
                tracing::warn!(%peer, chunk = job.id, "a peer sent a chunk that fails its checksum");
                shared.counters.add(Count::CorruptChunks, 1);
            }
            received?;
        }
        Ok(())
    };
    tokio::select! {
        result = ask => result,
        result = receive => result,
    }
}
