//! How much to have in flight from one source, found without being told any link's speed.

use std::collections::BTreeMap;

use chainload_model::ChunkId;

use crate::{
    Time, Traffic,
    health::{LATE, Rate, Speed, TRICKLE},
    ms,
    plan::MESH_WIDTH,
    timing::{BEAT, FARTHEST, PENALTY, PROOF},
};

/// Queue that we keep beyond the path's own delay, to ride out a late wake-up at either end.
pub const SLACK: Time = ms(30);
/// Our own fetches add to the queues that they make up for, so that is held to this many chunks.
pub const MAX_QUEUEING_CHUNKS: f64 = 5.0;
/// A contested window holds at most this share of what a free link would carry in one delay,
const CONTESTED_SHARE: f64 = 0.3;
/// and at most what it has been getting through in this many.
const CONTESTED_ROUNDS: u32 = 8;

#[derive(Default)]
pub struct Window {
    /// Each chunk in flight, with its length and when we asked for it.
    in_flight: BTreeMap<ChunkId, (u32, Time)>,
    speed: Speed,
    rate: Rate,
    /// How far back the rate looks: a few fetches, since those that run side by side land together.
    memory: Time,
    landed_bytes: u64,
    /// How long small messages wait in queues, as our requests then do too.
    queueing: Time,
    /// What keeps a link from trickling at that round trip.
    least_bytes: f64,
    /// One of many that share our link, and so it keeps only a fraction of the usual queue.
    is_one_of_many: bool,
    contest: Option<Contest>,
    /// The quickest that a whole chunk has come.
    fastest: Option<Time>,
    /// How long the last fetch took, whether or not it landed.
    latest: Option<Time>,
}

/// A [delay that is none of our making](Traffic::foreign_delay), and how far a window may go to make up for it.
#[derive(Clone, Copy)]
pub struct Contest {
    delay: Time,
    peak: f64,
    most_time: Time,
    least_chunks: f64,
}

impl Contest {
    /// Any one connection may lose its first packets and take ten seconds to recover, so several begin at once.
    pub fn for_peer(traffic: &Traffic) -> Option<Self> {
        let (delay, peak) = (traffic.foreign_delay, traffic.peaks.link as f64);
        (!delay.is_zero()).then_some(Self { delay, peak, most_time: PENALTY / 2, least_chunks: 8.0 })
    }

    /// A read of storage cannot be taken back, and other nodes wait for it.
    pub fn for_storage(traffic: &Traffic) -> Option<Self> {
        Self::for_peer(traffic).map(|it| Self { most_time: PROOF, least_chunks: 0.0, ..it })
    }
}

impl Window {
    /// Whether to ask for another chunk. The window holds what the path does, and `spare_chunks` more.
    /// It at most doubles with each round, as TCP's does.
    pub fn has_room(&self, spare_chunks: f64, now: Time) -> bool {
        let (chunk, path) = (
            self.speed.chunk_bytes(),
            self.bytes_for(self.speed(now).min(self.rate(self.memory, now) * 2.0)),
        );
        self.is_empty()
            || self.bytes() + chunk / 2.0 < spare_chunks * chunk + path.min(self.landed_bytes as f64)
            || self.bytes() + chunk <= self.contested_bytes(now)
    }

    /// Behind someone else's queue, a source gives us about as much in each round trip as we have asked of it, and lost packets
    /// make most fetches take several. So the quickest is no guide, and the window grows for as long as that pays.
    pub fn contested_bytes(&self, now: Time) -> f64 {
        let Some(Contest { delay, peak, most_time, least_chunks }) = self.contest else { return 0.0 };
        // The delay may have been another source's.
        let delay = delay.min(self.latest.unwrap_or_default());
        if delay < BEAT || self.landed_bytes == 0 {
            return 0.0;
        }
        let paying = self.speed(now) * (delay * CONTESTED_ROUNDS).min(most_time).as_secs_f64();
        paying.max(self.speed.chunk_bytes() * least_chunks).min(peak * CONTESTED_SHARE * delay.as_secs_f64())
    }

    pub fn set_contest(&mut self, contest: Option<Contest>) {
        self.contest = contest;
    }

    /// Whether the last fetch took so long that its first byte may have been late.
    pub fn is_sluggish(&self) -> bool {
        self.latest.is_some_and(|took| took > LATE * 3 / 2)
    }

    /// The bytes in flight that sustain this speed.
    pub fn bytes_for(&self, speed: f64) -> f64 {
        let slack = speed * SLACK.as_secs_f64()
            + (speed * (self.queueing * 2).as_secs_f64())
                .min(self.least_bytes.max(self.speed.chunk_bytes() * MAX_QUEUEING_CHUNKS));
        let share = if self.is_one_of_many { MESH_WIDTH as f64 } else { 1.0 };
        speed * self.fastest.unwrap_or_default().as_secs_f64() + slack / share
    }

    pub fn set_conditions(&mut self, queueing: Time, peak: f64, is_one_of_many: bool) {
        self.least_bytes =
            if queueing < FARTHEST { peak * TRICKLE * 1.5 * queueing.as_secs_f64() } else { 0.0 };
        (self.queueing, self.is_one_of_many) = (queueing, is_one_of_many);
    }

    pub fn start(&mut self, chunk: ChunkId, len: u32, now: Time) {
        assert!(self.in_flight.insert(chunk, (len, now)).is_none(), "a chunk is in flight once");
        self.speed.begin(len, now);
    }

    /// Returns false if the chunk was not in flight.
    pub fn end(&mut self, chunk: ChunkId, has_landed: bool, memory: Time, now: Time) -> bool {
        let Some((len, asked)) = self.in_flight.remove(&chunk) else { return false };
        self.memory = memory.max(self.fastest.unwrap_or_default() * 4);
        let memory = self.memory;
        let took = *self.latest.insert(now - asked);
        if has_landed {
            if f64::from(len) * 2.0 > self.speed.chunk_bytes() {
                self.fastest = Some(self.fastest.map_or(took, |fastest| fastest.min(took)));
            }
            self.rate.add(len, memory, now);
            self.landed_bytes += u64::from(len);
        }
        self.speed.end(len, has_landed, now);
        true
    }

    /// Bytes a second that it delivers while it has something to.
    pub fn speed(&self, now: Time) -> f64 {
        self.speed.get(now)
    }

    /// Bytes a second that it is delivering.
    pub fn rate(&self, memory: Time, now: Time) -> f64 {
        self.rate.get(memory.max(self.memory).max(SLACK), now)
    }

    pub fn fastest(&self) -> Option<Time> {
        self.fastest
    }

    /// How long the last fetch took.
    pub fn latest(&self) -> Option<Time> {
        self.latest
    }

    /// The same, or how long the oldest has taken so far.
    pub fn lateness(&self, now: Time) -> Time {
        self.oldest().map(|(_, asked)| now - asked).max(self.latest).unwrap_or_default()
    }

    /// The chunk that has been in flight longest, and since when.
    pub fn oldest(&self) -> Option<(ChunkId, Time)> {
        self.chunks().min_by_key(|&(_, asked)| asked)
    }

    /// Each chunk in flight, and when we asked for it.
    pub fn chunks(&self) -> impl Iterator<Item = (ChunkId, Time)> {
        self.in_flight.iter().map(|(&chunk, &(_, asked))| (chunk, asked))
    }

    pub fn bytes(&self) -> f64 {
        self.speed.in_flight() as f64
    }

    pub fn len(&self) -> usize {
        self.in_flight.len()
    }

    pub fn is_empty(&self) -> bool {
        self.in_flight.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The chunks in flight at the end, on a path that takes so long for each chunk and for the round trip.
    fn settled(per_chunk: Time, round_trip: Time) -> usize {
        let (mut window, mut now, mut free, mut next) = (Window::default(), Time::ZERO, Time::ZERO, 0);
        let mut due = std::collections::VecDeque::new();
        for _ in 0..5000 {
            while window.has_room(2.0, now) {
                free = free.max(now + round_trip) + per_chunk;
                due.push_back((next, free));
                window.start(next, 1000, now);
                next += 1;
            }
            let (chunk, at) = due.pop_front().unwrap();
            now = at;
            window.end(chunk, true, ms(150), now);
        }
        window.len() + 1
    }

    #[test]
    fn a_first_chunk_that_took_ages_does_not_open_the_window() {
        let (mut window, now) = (Window::default(), ms(10_000));
        window.start(0, 1000, Time::ZERO);
        window.end(0, true, ms(150), now);
        window.start(1, 1000, now);
        // The path counts for the one chunk that has landed. A second is only the caller's spare.
        assert!(!window.has_room(0.0, now));
        window.start(2, 1000, now);
        assert!(!window.has_room(1.0, now));
    }

    #[test]
    fn a_window_fills_its_path_and_little_more_at_any_speed() {
        assert_eq!(settled(ms(10_000), ms(1)), 3);
        assert!((110..=116).contains(&settled(ms(1), ms(80))));
        assert!((90..=100).contains(&settled(Time::from_micros(333), Time::from_micros(100))));
    }
}
