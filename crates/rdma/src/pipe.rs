//! Deals one peer's fetches to streams, each with a thread and a queue pair, or else to TCP.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Instant,
};

use chainload_hop::threads;
use chainload_model::Digest;
use chainload_transport::{Job, Transport};
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::{mpsc, oneshot},
};

use crate::{Rdma, fetcher::Fetcher, pins::DEPTH};

/// A core hashes about 4 GB/s, so these fill 400 Gb/s.
const MAX_STREAMS: usize = 16;
/// Its socket, its card's events, and its thread's runtime.
const DESCRIPTORS: u32 = 5;

pub struct Pipe {
    rdma: Arc<Rdma>,
    peer: SocketAddr,
    version: Digest,
    streams: Vec<Stream>,
    /// Each stream's thread shares it until it ends.
    tcp: Arc<Fallback>,
}

struct Stream {
    card: usize,
    jobs: mpsc::UnboundedSender<Job>,
    queued: Arc<AtomicUsize>,
    _open: oneshot::Sender<()>,
}

/// The way by TCP, until the pipe is dropped. Its tasks belong to the load's runtime, which outlives a stream's.
pub struct Fallback(Mutex<Option<Box<dyn Transport>>>, Handle);

impl Fallback {
    pub fn fetch(&self, job: Job, is_contested: bool) {
        let _context = self.1.enter();
        if let Some(tcp) = &mut *self.0.lock() {
            tcp.fetch(job, is_contested);
        }
    }
}

pub fn max_streams(cards: usize) -> usize {
    threads::cores().min(MAX_STREAMS).max(cards)
}

impl Transport for Pipe {
    fn fetch(&mut self, job: Job, is_contested: bool) {
        // Only TCP paces a prefetch, and bounds the buffers of chunks that are gathered outside the tiers.
        let suits = !job.needs_buffer() && self.rdma.traffic.background.fetch_limit(self.version).is_none();
        let left = match suits.then(|| self.choose()).flatten().map(|place| &self.streams[place]) {
            Some(stream) => {
                stream.queued.fetch_add(1, Relaxed);
                stream.jobs.send(job).err().map(|refused| refused.0)
            }
            None => Some(job),
        };
        left.into_iter().for_each(|job| self.tcp.fetch(job, is_contested));
    }

    fn is_closed(&self) -> bool {
        Arc::strong_count(&self.tcp) == 1 && self.tcp.0.lock().as_ref().is_none_or(|it| it.is_closed())
    }
}

impl Drop for Pipe {
    fn drop(&mut self) {
        self.tcp.0.lock().take();
    }
}

impl Pipe {
    pub fn new(rdma: Arc<Rdma>, peer: SocketAddr, version: Digest, tcp: Box<dyn Transport>) -> Self {
        let tcp = Arc::new(Fallback(Some(tcp).into(), Handle::current()));
        Self { rdma, peer, version, streams: Vec::new(), tcp }
    }

    /// The least busy stream. A new one is opened for each card, and then whenever all are full.
    fn choose(&mut self) -> Option<usize> {
        self.streams.retain(|it| !it.jobs.is_closed());
        let least = self.streams.iter().map(|it| it.queued.load(Relaxed)).zip(0..).min();
        let (cards, now) = (self.rdma.cards.len(), Instant::now());
        let sound = (0..cards).filter(|&card| !self.rdma.failures.lock().bars((self.peer, card), now));
        let emptiest =
            sound.map(|card| (self.streams.iter().filter(|it| it.card == card).count(), card)).min();
        if let Some((streams, card)) = emptiest
            && least.is_none_or(|(queued, _)| queued >= if streams == 0 { 1 } else { DEPTH })
            && self.streams.len() < max_streams(cards)
            && let Some(stream) = self.open(card)
        {
            self.streams.push(stream);
            return Some(self.streams.len() - 1);
        }
        least.map(|(_, place)| place)
    }

    fn open(&self, card: usize) -> Option<Stream> {
        let room = self.rdma.caller.room_for_stream(DESCRIPTORS).ok()?;
        let ((jobs, taken), (_open, aborted)) = (mpsc::unbounded_channel(), oneshot::channel());
        let queued = Arc::<AtomicUsize>::default();
        let fetcher = Fetcher {
            rdma: self.rdma.clone(),
            path: (self.peer, card),
            version: self.version,
            jobs: taken,
            asked: Default::default(),
            queued: queued.clone(),
            tcp: self.tcp.clone(),
        };
        threads::spawn("rdma-fetch", move || async move {
            let _room = room;
            tokio::select! {
                () = fetcher.run() => {}
                _ = aborted => {}
            }
        });
        Some(Stream { card, jobs, queued, _open })
    }
}
