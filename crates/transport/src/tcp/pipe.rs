//! Fetching chunks from one peer. One stream on the agent's own thread carries a slow link, or several if others flood it.
//! As more is kept in flight, streams with threads of their own are added.

use std::{
    io,
    net::SocketAddr,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use chainload_cache::BufferFor;
use chainload_chain::{Outcome, WINDOW_SLACK};
use chainload_hop::{
    Decoder, Effort, Headroom, congestion,
    streams::{self, Queue, STREAM_BYTES},
    threads,
};
use chainload_model::Digest;
use chainload_traffic::Count;
use chainload_wire::Pair;
use parking_lot::Mutex;
use tokio::{
    io::AsyncWriteExt,
    sync::{mpsc, oneshot},
};

use crate::{
    job::Job,
    links::numa,
    protocol::{Hello, PARCEL_BYTES, RECEIPT, Request},
    tcp::Tcp,
    transport::Transport,
};

/// A connection that begins in a full queue loses its first packets, and takes minutes to get its share.
const CONTESTED_STREAMS: usize = 8;
/// Its socket, and its thread's runtime.
const BULK_DESCRIPTORS: u32 = 4;
/// With a window of 30 ms, so many in flight are 2,000 a second. However small, each costs a relay some 30 µs.
const LIGHT_CHUNKS: usize = 64;
const IDLE: Duration = Duration::from_secs(5);

/// Dropping it aborts its fetches.
pub struct Pipe {
    peer: SocketAddr,
    version: Digest,
    /// The cards that it keeps to, if it is one of several links.
    pair: Option<Pair>,
    streams: Vec<Stream>,
    tcp: Arc<Tcp>,
}

struct Stream {
    jobs: mpsc::UnboundedSender<Job>,
    queue: Arc<Queue>,
    is_bulk: bool,
    _open: oneshot::Sender<()>,
}

impl Stream {
    fn queued(&self) -> u64 {
        self.queue.bytes.load(Relaxed)
    }
}

impl Transport for Pipe {
    fn is_closed(&self) -> bool {
        self.streams.iter().all(|stream| stream.jobs.is_closed())
    }

    fn fetch(&mut self, job: Job, is_contested: bool) {
        self.streams.retain(|stream| !stream.jobs.is_closed());
        let is_bulk = self.pair.is_some()
            || self.streams.iter().any(|stream| stream.is_bulk)
            || self.streams.iter().map(Stream::queued).sum::<u64>() >= STREAM_BYTES
            || self.streams.iter().map(|it| it.queue.chunks.load(Relaxed)).sum::<usize>() >= LIGHT_CHUNKS;
        let chosen = if is_bulk { self.choose_bulk() } else { choose_light(&self.streams, is_contested) };
        let place = chosen.unwrap_or_else(|| {
            self.streams.push(self.open(is_bulk));
            self.streams.len() - 1
        });
        self.streams[place].queue.handle_asked(job.chunk.len);
        _ = self.streams[place].jobs.send(job);
    }
}

impl Pipe {
    pub fn new(peer: SocketAddr, version: Digest, tcp: Arc<Tcp>) -> Self {
        Self { peer, version, pair: None, streams: Vec::new(), tcp }
    }

    pub(crate) fn by(self, pair: Option<Pair>) -> Self {
        Self { pair, ..self }
    }

    /// One that has a bulk stream from the start.
    pub fn bulk(peer: SocketAddr, version: Digest, tcp: Arc<Tcp>) -> Self {
        let pipe = Self::new(peer, version, tcp);
        Self { streams: vec![pipe.open(true)], ..pipe }
    }

    /// The bulk stream for the next chunk, or `None` if it should have a new one.
    fn choose_bulk(&self) -> Option<usize> {
        // Once there are bulk streams, the agent's own thread is left to plan.
        let bulk = self.streams.iter().enumerate().filter(|(_, stream)| stream.is_bulk);
        let links = self.pair.map_or(1, |_| self.tcp.caller.dialer.cards().own().len());
        streams::choose(bulk.map(|(place, stream)| (place, &*stream.queue)), threads::cores().div_ceil(links))
    }

    fn open(&self, is_bulk: bool) -> Stream {
        let tcp = self.tcp.clone();
        let (jobs, taken) = mpsc::unbounded_channel();
        let (_open, aborted) = oneshot::channel();
        let queue = Arc::<Queue>::default();
        let (peer, pair, version, queued) = (self.peer, self.pair, self.version, queue.clone());
        let taken = (taken, jobs.downgrade());
        // Without room its fetches fail, as they do when a call does.
        let Ok(room) = tcp.caller.room_for_stream(if is_bulk { BULK_DESCRIPTORS } else { 1 }) else {
            return Stream { jobs, queue, is_bulk, _open };
        };
        let run = move || async move {
            let _room = room;
            pair.inspect(|pair| numa::move_beside(&tcp.caller.dialer.cards().own()[pair.ours]));
            tokio::select! {
                Err(error) = stream((peer, pair), (version, is_bulk), taken, &queued, &tcp) => tracing::debug!(%peer, "stream ended: {error}"),
                _ = aborted => {}
            }
        };
        if is_bulk {
            threads::spawn("receive", run);
        } else {
            tokio::spawn(run());
        }
        Stream { jobs, queue, is_bulk, _open }
    }
}

/// The stream on the agent's own thread for the next chunk, or `None` if it should have a new one.
fn choose_light(streams: &[Stream], is_contested: bool) -> Option<usize> {
    let (place, least_busy) = streams.iter().enumerate().min_by_key(|(_, stream)| stream.queued())?;
    (!is_contested || least_busy.queued() == 0 || streams.len() >= CONTESTED_STREAMS).then_some(place)
}

async fn stream(
    (peer, pair): (SocketAddr, Option<Pair>),
    (version, is_bulk): (Digest, bool),
    (mut jobs, again): (mpsc::UnboundedReceiver<Job>, mpsc::WeakUnboundedSender<Job>),
    queue: &Queue,
    tcp: &Tcp,
) -> io::Result<()> {
    let hello = Hello::Chunks { version, by: tcp.caller.me, is_bulk };
    let mut connection = match pair {
        Some(pair) => tcp.caller.call_by(pair, peer, &hello).await?,
        None => tcp.caller.call(peer, &hello).await?,
    };
    if is_bulk {
        congestion::recover_quickly(&connection);
        connection.lengthen_stride();
    }
    let headroom = is_bulk.then(|| Mutex::new(Headroom::new(connection.is_encrypted())));
    let (mut decoder, kept) = (Decoder::default(), is_bulk.then(|| tcp.codings.keep()));
    let (mut reader, mut writer) = connection.split();
    let (words, mut unsent) = mpsc::unbounded_channel::<Vec<u8>>();
    let write = async {
        while let Some(words) = unsent.recv().await {
            writer.write_all(&words).await?;
            writer.flush().await?;
        }
        Ok(())
    };
    let (asked, mut awaited) = mpsc::unbounded_channel();
    let ask = async {
        let mut batch = Vec::new();
        let most = || if tcp.traffic.background.fetch_limit(version).is_some() { 1 } else { 256 };
        while jobs.recv_many(&mut batch, most()).await > 0 {
            for job in &mut batch {
                tcp.traffic.background.pace_fetch(version, job.chunk.len).await;
            }
            let urgency = tcp.traffic.background.urgency(version);
            let coding = headroom.as_ref().map_or(Some(Effort::Full), |it| it.lock().coding());
            let coding = coding.filter(|_| tcp.codings.is_on);
            let request = |job: &Job| Request { chunk: job.id, coding, urgency }.to_bytes();
            let requests: Vec<u8> = batch.iter().flat_map(request).collect();
            batch.drain(..).for_each(|job| _ = asked.send((job, coding, Instant::now())));
            _ = words.send(requests);
        }
        Ok(())
    };
    let receive = async {
        let mut best_speed = 0.0f64;
        loop {
            let (mut job, coding, asked_at) = match tokio::time::timeout(IDLE, awaited.recv()).await {
                Ok(Some(next)) => next,
                Ok(None) => return Ok(()),
                // A fetch is waiting for its turn.
                Err(_) if queue.bytes.load(Relaxed) > 0 => continue,
                Err(idle) => return Err(idle.into()),
            };
            let _buffer = match job.needs_buffer() {
                true => Some(tcp.cache.buffers().take(BufferFor::Peer, job.chunk.len).await),
                false => None,
            };
            decoder.expect(job.chunk.len, coding.is_some());
            let is_large = job.chunk.len >= PARCEL_BYTES;
            let kept = kept.as_ref().filter(|_| is_large);
            kept.iter().try_for_each(|kept| decoder.begin_keeping(&mut reader, kept, coding))?;
            let mut received = job.receive_patiently(Instant::now(), &mut reader, &mut decoder).await;
            tcp.traffic.counters.add(Count::WireReceivedBytes, decoder.take_wire_bytes());
            if let Some(kept) = kept.filter(|_| received.is_ok()) {
                received = decoder.end_keeping(&mut reader).map(|coding| {
                    if job.outcome == Outcome::Landed {
                        kept.handle_verified((version, job.id), coding);
                    }
                });
                if reader.is_encrypted() {
                    _ = words.send(RECEIPT.into());
                }
            }
            if received.is_ok() && job.wants_second_try() {
                tracing::warn!(%peer, chunk = job.id, "a chunk was spoilt at a peer, on its way or in its tier, so it is asked for again");
                tcp.traffic.counters.add(Count::CorruptChunks, 1);
                if let Some(again) = again.upgrade() {
                    _ = again.send(job);
                }
                continue;
            }
            queue.handle_ended(job.chunk.len);
            if job.outcome == Outcome::Corrupt {
                tracing::warn!(%peer, chunk = job.id, "a peer sent a chunk that fails its checksum");
                tcp.traffic.counters.add(Count::CorruptChunks, 1);
            }
            received?;
            if let Some(headroom) = &headroom {
                headroom.lock().handle_chunk();
                best_speed = best_speed.max(f64::from(job.chunk.len) / asked_at.elapsed().as_secs_f64());
                queue.set_room(best_speed, WINDOW_SLACK, headroom.lock().is_waiting());
                drop(job);
                // A stream that always has bytes to read would not ask for more until it had run dry.
                // Small chunks use up the task's turn by their number.
                if is_large {
                    tokio::task::yield_now().await;
                }
            }
        }
    };
    tokio::select! {
        result = ask => result,
        result = write => result,
        result = receive => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With so many MB queued on each stream.
    fn streams(queued: &[u64]) -> Vec<Stream> {
        let stream = |&megabytes: &u64| {
            let queue = Arc::<Queue>::default();
            queue.bytes.store(megabytes * 1_000_000, Relaxed);
            let (jobs, _open) = (mpsc::unbounded_channel().0, oneshot::channel().0);
            Stream { jobs, queue, is_bulk: false, _open }
        };
        queued.iter().map(stream).collect()
    }

    #[test]
    fn a_slow_link_gets_more_streams_only_while_it_is_contested_and_all_are_busy() {
        let chosen = |queued: &[u64], is_contested| choose_light(&streams(queued), is_contested);
        assert_eq!([false, true].map(|is_contested| chosen(&[1], is_contested)), [Some(0), None]);
        assert_eq!([chosen(&[1, 0], true), chosen(&[1; CONTESTED_STREAMS], true)], [Some(1), Some(0)]);
    }
}
