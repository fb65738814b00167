//! Fetching chunks from one peer. One stream on the agent's own thread carries a slow link, or several if others flood it.
//! As more is kept in flight, streams with threads of their own are added. Those that one stream could do without
//! are left idle, since streams that share a full link overflow its queue and crowd out other sources.

use std::{
    io,
    net::SocketAddr,
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use chainload_chain::{Outcome, WINDOW_SLACK};
use chainload_model::Digest;
use tokio::{
    io::AsyncWriteExt,
    sync::{mpsc, oneshot},
};

use crate::{
    Count, Shared,
    coding::{self, Decoder},
    peers::{
        alarm::Alarm,
        allowance::Use,
        congestion,
        protocol::{Hello, Request},
    },
    session::job::Job,
    threads,
};

/// With this much queued on every stream, the link is fast enough to need another core.
const STREAM_BYTES: u64 = 8 << 20;
/// Once it has needed this many, half as much will do. A window is 30 ms of whatever the streams deliver,
/// so streams that are slow, on memory that is slow to come by, would otherwise never earn any help.
const PROVEN_STREAMS: usize = 2;
/// A stream decodes and verifies about 0.9 GB/s, and passing that on takes most of another core.
const STREAMS_A_CORE: f64 = 0.625;
/// Where the network limits each connection, even a few cores can use ten. Forty should fill 200 Gb/s.
const MAX_STREAMS: RangeInclusive<usize> = 10..=40;
/// A connection that begins in a full queue loses its first packets, and takes minutes to get its share.
const CONTESTED_STREAMS: usize = 8;
/// The most that a chunk's buffer counts for, so that huge chunks still come side by side.
const MAX_BUFFER_BYTES: u32 = 16 << 20;
/// Its socket, and its thread's runtime.
const BULK_DESCRIPTORS: u32 = 4;
const IDLE: Duration = Duration::from_secs(5);

/// Dropping it aborts its fetches.
pub struct Pipe {
    peer: SocketAddr,
    version: Digest,
    streams: Vec<Stream>,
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

#[derive(Default)]
struct Queue {
    bytes: AtomicU64,
    /// How much the stream has shown that it can take with no help from another.
    room: AtomicU64,
}

impl Queue {
    fn has_room(&self) -> bool {
        self.bytes.load(Relaxed) < self.room.load(Relaxed)
    }

    /// `best_speed` is in bytes a second. Room for only half a window at that speed means that another stream is
    /// always tried, in case the network limits each connection.
    fn set_room(&self, best_speed: f64, is_waiting: bool) {
        let room = if is_waiting { best_speed * (WINDOW_SLACK / 2).as_secs_f64() } else { 0.0 };
        self.room.store(room as u64, Relaxed);
    }
}

impl Pipe {
    pub fn new(peer: SocketAddr, version: Digest) -> Self {
        Self { peer, version, streams: Vec::new() }
    }

    pub fn is_closed(&self) -> bool {
        self.streams.iter().all(|stream| stream.jobs.is_closed())
    }

    pub fn fetch(&mut self, job: Job, is_contested: bool, shared: &Arc<Shared>) {
        self.streams.retain(|stream| !stream.jobs.is_closed());
        let is_bulk = self.streams.iter().any(|stream| stream.is_bulk)
            || self.streams.iter().map(Stream::queued).sum::<u64>() >= STREAM_BYTES;
        let chosen = if is_bulk { self.choose(threads::cores()) } else { self.choose_light(is_contested) };
        let place = chosen.unwrap_or_else(|| {
            self.streams.push(self.open(is_bulk, shared.clone()));
            self.streams.len() - 1
        });
        self.streams[place].queue.bytes.fetch_add(job.chunk.len.into(), Relaxed);
        _ = self.streams[place].jobs.send(job);
    }

    /// The stream on the agent's own thread for the next chunk, or `None` if it should have a new one.
    fn choose_light(&self, is_contested: bool) -> Option<usize> {
        let (place, least_busy) =
            self.streams.iter().enumerate().min_by_key(|(_, stream)| stream.queued())?;
        (!is_contested || least_busy.queued() == 0 || self.streams.len() >= CONTESTED_STREAMS)
            .then_some(place)
    }

    /// The bulk stream for the next chunk, or `None` if it should have a new one.
    fn choose(&self, cores: usize) -> Option<usize> {
        // Once there are bulk streams, the agent's own thread is left to plan.
        let bulk = self.streams.iter().filter(|stream| stream.is_bulk).count();
        let most = ((cores as f64 * STREAMS_A_CORE) as usize).clamp(*MAX_STREAMS.start(), *MAX_STREAMS.end());
        let in_use = self.streams.iter().enumerate().filter(|(_, stream)| stream.is_bulk).take(most);
        let full_bytes = if bulk < PROVEN_STREAMS { STREAM_BYTES } else { STREAM_BYTES / 2 };
        let least_busy = in_use.clone().min_by_key(|(_, stream)| stream.queued());
        let chosen = in_use.clone().find(|(_, stream)| stream.queue.has_room());
        let chosen = chosen.or(least_busy.filter(|(_, stream)| stream.queued() < full_bytes || bulk >= most));
        chosen.map(|(place, _)| place)
    }

    fn open(&self, is_bulk: bool, shared: Arc<Shared>) -> Stream {
        let (jobs, taken) = mpsc::unbounded_channel();
        let (_open, aborted) = oneshot::channel();
        let queue = Arc::<Queue>::default();
        let (peer, version, queued) = (self.peer, self.version, queue.clone());
        let taken = (taken, jobs.downgrade());
        // Without room its fetches fail, as they do when a call does.
        let Ok(room) = shared.room_for_stream(if is_bulk { BULK_DESCRIPTORS } else { 1 }) else {
            return Stream { jobs, queue, is_bulk, _open };
        };
        let run = move || async move {
            let _room = room;
            tokio::select! {
                Err(error) = stream(peer, (version, is_bulk), taken, &queued, &shared) => tracing::debug!(%peer, "stream ended: {error}"),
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

async fn stream(
    peer: SocketAddr,
    (version, is_bulk): (Digest, bool),
    (mut jobs, again): (mpsc::UnboundedReceiver<Job>, mpsc::WeakUnboundedSender<Job>),
    queue: &Queue,
    shared: &Shared,
) -> io::Result<()> {
    let connection = shared.call(peer, &Hello::Chunks { version, by: shared.me, is_bulk }).await?;
    if is_bulk {
        congestion::recover_quickly(&connection);
    }
    let mut decoder = Decoder::new(Alarm::new(&connection)?);
    let (mut reader, mut writer) = tokio::io::split(connection);
    let (asked, mut awaited) = mpsc::unbounded_channel();
    let ask = async {
        let mut batch = Vec::new();
        let most = || if shared.background.fetch_limit(version).is_some() { 1 } else { 256 };
        while jobs.recv_many(&mut batch, most()).await > 0 {
            for job in &mut batch {
                shared.background.pace_fetch(version, job.chunk.len).await;
            }
            let urgency = shared.background.urgency(version);
            let takes_coding = shared.config.coding
                && coding::may_decode(batch.iter().map(|job| job.chunk.len as usize).sum());
            let request = |job: &Job| Request { chunk: job.id, takes_coding, urgency }.to_bytes();
            let requests: Vec<u8> = batch.iter().flat_map(request).collect();
            batch.drain(..).for_each(|job| _ = asked.send((job, takes_coding, Instant::now())));
            writer.write_all(&requests).await?;
            writer.flush().await?;
        }
        Ok(())
    };
    let receive = async {
        let (mut best_speed, buffers) = (0.0f64, shared.allowances.at(shared.me.ip(), Use::OwnBufferBytes));
        loop {
            let (mut job, takes_coding, asked_at) = match tokio::time::timeout(IDLE, awaited.recv()).await {
                Ok(Some(next)) => next,
                Ok(None) => return Ok(()),
                // A fetch is waiting for its turn.
                Err(_) if queue.bytes.load(Relaxed) > 0 => continue,
                Err(idle) => return Err(idle.into()),
            };
            let _buffer = match job.needs_buffer() {
                true => Some(buffers.take(job.chunk.len.min(MAX_BUFFER_BYTES)).await),
                false => None,
            };
            decoder.expect(job.chunk.len, takes_coding);
            let received = job.receive_patiently(Instant::now(), &mut reader, &mut decoder).await;
            shared.counters.add(Count::WireReceivedBytes, decoder.take_wire_bytes());
            if received.is_ok() && job.wants_second_try() {
                tracing::warn!(%peer, chunk = job.id, "a chunk was spoilt at a peer, on its way or in its tier, so it is asked for again");
                shared.counters.add(Count::CorruptChunks, 1);
                if let Some(again) = again.upgrade() {
                    _ = again.send(job);
                }
                continue;
            }
            queue.bytes.fetch_sub(job.chunk.len.into(), Relaxed);
            if job.outcome == Outcome::Corrupt {
                tracing::warn!(%peer, chunk = job.id, "a peer sent a chunk that fails its checksum");
                shared.counters.add(Count::CorruptChunks, 1);
            }
            received?;
            if is_bulk {
                best_speed = best_speed.max(f64::from(job.chunk.len) / asked_at.elapsed().as_secs_f64());
                queue.set_room(best_speed, coding::is_waiting());
                // A stream that always has bytes to read would not ask for more until it had run dry.
                tokio::task::yield_now().await;
            }
        }
    };
    tokio::select! {
        result = ask => result,
        result = receive => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The choice among bulk streams with so many MB queued, which have each carried so many MB/s at best.
    fn chosen(queued: &[u64], best_speed: f64, is_waiting: bool) -> Option<usize> {
        chosen_with(8, queued, best_speed, is_waiting)
    }

    fn chosen_with(cores: usize, queued: &[u64], best_speed: f64, is_waiting: bool) -> Option<usize> {
        pipe(queued, best_speed, is_waiting).choose(cores)
    }

    fn pipe(queued: &[u64], best_speed: f64, is_waiting: bool) -> Pipe {
        let stream = |&megabytes: &u64| {
            let queue = Queue { bytes: (megabytes * 1_000_000).into(), ..Queue::default() };
            queue.set_room(best_speed * 1e6, is_waiting);
            let (jobs, _open) = (mpsc::unbounded_channel().0, oneshot::channel().0);
            Stream { jobs, queue: queue.into(), is_bulk: true, _open }
        };
        let mut pipe = Pipe::new(([127, 0, 0, 1], 1).into(), Digest::of(b""));
        pipe.streams = queued.iter().map(stream).collect();
        pipe
    }

    #[test]
    fn a_slow_link_gets_more_streams_only_while_it_is_contested_and_all_are_busy() {
        let chosen = |queued: &[u64], is_contested| pipe(queued, 0.0, false).choose_light(is_contested);
        assert_eq!([false, true].map(|is_contested| chosen(&[1], is_contested)), [Some(0), None]);
        assert_eq!([chosen(&[1, 0], true), chosen(&[1; CONTESTED_STREAMS], true)], [Some(1), Some(0)]);
    }

    #[test]
    fn a_quick_stream_that_waits_for_the_link_is_filled_before_the_next() {
        assert_eq!(chosen(&[12, 0, 0], 1000.0, true), Some(0));
        assert_eq!(chosen(&[16, 12, 0], 1000.0, true), Some(1));
    }

    #[test]
    fn busy_streams_get_as_much_help_as_there_are_cores_for() {
        for (cores, most) in [(2, 10), (32, 20), (192, 40)] {
            assert_eq!(chosen_with(cores, &vec![5; most - 1], 1000.0, false), None);
            assert_eq!(chosen_with(cores, &vec![5; most], 1000.0, false), Some(0));
        }
    }

    #[test]
    fn a_stream_gets_help_if_its_core_or_its_path_holds_it_back() {
        for (best_speed, is_waiting) in [(1000.0, false), (50.0, true)] {
            assert_eq!(chosen(&[12, 0], best_speed, is_waiting), Some(1));
            assert_eq!(chosen(&[12, 12], best_speed, is_waiting), None);
        }
    }
}
