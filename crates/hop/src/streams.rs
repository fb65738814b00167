//! How many fast streams one source gets, and which of them takes the next chunk.
//!
//! Those that one stream could do without are left idle, since streams that share a full link overflow its queue
//! and crowd out other sources.

use std::{
    sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

/// With this much queued on every stream, the link is fast enough to need another core.
pub const STREAM_BYTES: u64 = 8 << 20;
/// Once it has needed this many, half as much will do. A window is 30 ms of whatever the streams deliver,
/// so streams that are slow, on memory that is slow to come by, would otherwise never earn any help.
const PROVEN_STREAMS: usize = 2;
/// Passing on what a stream takes in needs a third of another core, or more.
const STREAMS_A_CORE: f64 = 0.75;
/// Any machine may have this many. But more busy ones than cores only push each other's bytes out of the cores' caches.
const FEW_STREAMS: usize = 10;
/// Each has a thread, and about 1 MiB. Where the network gives each 5 Gb/s, as a cloud does, 400 Gb/s needs eighty.
pub(crate) const MAX_STREAMS: usize = 128;
/// Those are added only while each has this much queued, which is the window of 3 Gb/s.
/// So they stop once the link is full, since each new one then takes from the others.
const CAPPED_STREAM_BYTES: u64 = 12 << 20;

/// What has been asked of one stream.
#[derive(Default)]
pub struct Queue {
    pub bytes: AtomicU64,
    pub chunks: AtomicUsize,
    /// How much the stream has shown that it can take with no help from another. Nothing, while its thread is busy.
    room: AtomicU64,
}

impl Queue {
    pub fn handle_asked(&self, len: u32) {
        self.bytes.fetch_add(len.into(), Relaxed);
        self.chunks.fetch_add(1, Relaxed);
    }

    pub fn handle_ended(&self, len: u32) {
        self.bytes.fetch_sub(len.into(), Relaxed);
        self.chunks.fetch_sub(1, Relaxed);
    }

    /// `best_speed` is in bytes a second. Room for only half a window at that speed means that another stream is
    /// always tried, in case the network limits each connection.
    pub fn set_room(&self, best_speed: f64, window: Duration, is_waiting: bool) {
        let room = if is_waiting { best_speed * (window / 2).as_secs_f64() } else { 0.0 };
        self.room.store(room as u64, Relaxed);
    }
}

/// The stream for the next chunk, or `None` if it should have a new one.
pub fn choose<'a, T>(streams: impl Iterator<Item = (T, &'a Queue)>, cores: usize) -> Option<T> {
    let (mut count, mut waiting, mut least_busy) = (0, 0, None);
    for (stream, queue) in streams {
        let (queued, room) = (queue.bytes.load(Relaxed), queue.room.load(Relaxed));
        if queued < room {
            return Some(stream);
        }
        (count, waiting) = (count + 1, waiting + usize::from(room > 0));
        least_busy = least_busy.filter(|&(_, least)| least <= queued).or(Some((stream, queued)));
    }
    let for_cores = (cores as f64 * STREAMS_A_CORE) as usize;
    let few = if 2 * waiting > count { FEW_STREAMS } else { FEW_STREAMS.min(cores) };
    let full_bytes = match count {
        ..PROVEN_STREAMS => STREAM_BYTES,
        _ if count < for_cores.clamp(few, MAX_STREAMS) => STREAM_BYTES / 2,
        // A new stream counts as busy, so their number grows by half at a time.
        ..MAX_STREAMS if 3 * waiting > 2 * count => CAPPED_STREAM_BYTES,
        _ => u64::MAX,
    };
    least_busy.filter(|&(_, queued)| queued < full_bytes).map(|(stream, _)| stream)
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: Duration = Duration::from_millis(30);

    /// The choice among streams with so many MB queued, which have each carried so many MB/s at best.
    fn chosen(cores: usize, queued: &[u64], best_speed: f64, is_waiting: bool) -> Option<usize> {
        let queues = Vec::from_iter(queued.iter().map(|megabytes| {
            let queue = Queue { bytes: (megabytes * 1_000_000).into(), ..Queue::default() };
            queue.set_room(best_speed * 1e6, WINDOW, is_waiting);
            queue
        }));
        choose(queues.iter().enumerate(), cores)
    }

    #[test]
    fn a_quick_stream_that_waits_for_the_link_is_filled_before_the_next() {
        assert_eq!(chosen(8, &[12, 0, 0], 1000.0, true), Some(0));
        assert_eq!(chosen(8, &[16, 12, 0], 1000.0, true), Some(1));
    }

    #[test]
    fn busy_streams_get_as_much_help_as_there_are_cores_for() {
        for (cores, most) in [(4, 4), (8, 8), (12, 10), (32, 24), (96, 72), (192, 128)] {
            assert_eq!(chosen(cores, &vec![5; most - 1], 1000.0, false), None);
            assert_eq!(chosen(cores, &vec![50; most], 1000.0, false), Some(0));
        }
    }

    #[test]
    fn a_stream_gets_help_if_its_core_or_its_path_holds_it_back() {
        for (best_speed, is_waiting) in [(1000.0, false), (50.0, true)] {
            assert_eq!(chosen(8, &[12, 0], best_speed, is_waiting), Some(1));
            assert_eq!(chosen(8, &[12, 12], best_speed, is_waiting), None);
        }
    }

    #[test]
    fn flows_of_five_gigabits_are_added_until_their_link_is_full_and_not_much_longer() {
        for link_mb in [12_500, 25_000, 50_000] {
            let queued = |count: u64| {
                vec![625.min(link_mb / count) * WINDOW.as_millis() as u64 / 1000; count as usize]
            };
            let count = (1..).find(|&count| chosen(32, &queued(count), 625.0, true).is_some()).unwrap();
            assert!((link_mb..=link_mb * 3 / 2).contains(&(count * 625)), "{count} for {link_mb} MB/s");
        }
    }
}
