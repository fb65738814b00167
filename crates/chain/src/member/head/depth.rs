//! How many reads of storage to have in flight, going by the recent ones.
//!
//! A bucket's answers take anything from 25 ms to seconds, so its quickest says little, and its mean includes whatever
//! queue our own reads have made. The store's own delay is therefore the least mean of any round of reads. Half as much
//! again is kept in flight: the depth then grows until reads queue, and the queue stays at half of that delay.

use std::collections::BTreeMap;

use chainload_model::ChunkId;

use crate::{Time, ms, timing::BEAT};

/// What is kept in flight, in delays: until reads first queue, and from then on.
const OPENING_GAIN: f64 = 4.0;
const GAIN: f64 = 1.5;
/// The most queue that either may add, beyond the jitter. Words to and from the planner may wait in it.
const MAX_QUEUE: Time = BEAT;
/// A store that answers sooner needs no more in flight than a peer does.
const PROMPT: Time = ms(15);
/// If it answers in order, a peer's window opens in a few rounds up to this.
const EVENLY_PROMPT: Time = ms(100);
/// A round has this many reads, or as many as were in flight.
const ROUND_READS: f64 = 16.0;
/// So few make no queue to speak of. The first round has no more.
const FEW_READS: f64 = 6.0;
/// The speed goes by this many, or half of those in flight.
const RECENT_READS: f64 = 4.0;
/// A read that takes this many times the usual is a straggler. It takes no room, and says nothing of the others.
const STRAGGLING: f64 = 3.0;

#[derive(Default)]
pub struct Depth {
    /// Stragglers are left out of both.
    in_flight: BTreeMap<ChunkId, Read>,
    bytes: u64,
    /// Only reads of over half this length are timed.
    longest: u32,
    recent: Sums,
    round: Round,
    /// Reads in flight during the last round.
    last_depth: f64,
    base: Option<Base>,
    /// One read has overtaken another.
    is_jittery: bool,
    has_queued: bool,
    /// When the latest read to have landed was asked for, and behind how much.
    newest_landed: (Time, u64),
    landed_at: Time,
    landed_bytes: u64,
}

struct Read {
    len: u32,
    asked: Time,
    /// The bytes in flight then, with its own.
    behind: u64,
    landed_before: u64,
    is_in_round: bool,
}

#[derive(Clone, Copy, Default)]
struct Sums {
    reads: f64,
    seconds: f64,
    /// What landed while each was in flight.
    bytes: f64,
}

/// Reads that were asked for one after another. Those that land one after another would be the quick ones.
#[derive(Clone, Copy, Default)]
struct Round {
    is_full: bool,
    awaited: u32,
    sums: Sums,
    quickest: Option<f64>,
    /// The most bytes in flight.
    deepest: u64,
    is_shuffled: bool,
}

/// The seconds that reads take with no queue of our making.
#[derive(Clone, Copy)]
struct Delay {
    quickest: f64,
    mean: f64,
}

/// What the rounds have shown, since the store last slowed down.
#[derive(Clone, Copy)]
struct Base {
    first: Delay,
    /// The least mean of those after it.
    least: Option<f64>,
    /// The most bytes in flight that are known to make no queue.
    bytes: f64,
}

impl Depth {
    pub fn has_room(&self) -> bool {
        ((self.bytes + u64::from(self.longest)) as f64) < self.target_bytes()
    }

    pub fn target_bytes(&self) -> f64 {
        let Some(delay) = self.store_delay() else { return 0.0 };
        let gain = if self.has_queued { GAIN } else { OPENING_GAIN };
        self.recent.speed() * (delay.mean * gain).min(delay.mean + delay.jitter() + MAX_QUEUE.as_secs_f64())
    }

    /// The bytes in flight that sustain this speed.
    pub fn bytes_for(&self, speed: f64) -> f64 {
        self.store_delay().map_or(0.0, |delay| speed * delay.mean)
    }

    /// How long a read of this length is likely to take. Going by shorter ones, it errs on the long side.
    pub fn usual(&self, len: u32) -> Option<Time> {
        let scale = (f64::from(len) / f64::from(self.longest)).max(1.0);
        Time::try_from_secs_f64(self.recent.mean() * scale).ok()
    }

    /// Since when a read has had no excuse. While earlier ones keep landing, it may only be waiting its turn.
    pub fn due_since(&self, asked: Time) -> Time {
        if asked + BEAT < self.newest_landed.0 { asked } else { asked.max(self.landed_at) }
    }

    /// Of a read that has begun.
    pub fn is_straggler(&self, chunk: ChunkId) -> bool {
        !self.in_flight.contains_key(&chunk)
    }

    pub fn start(&mut self, chunk: ChunkId, len: u32, now: Time) {
        if len / 2 >= self.longest {
            (self.recent, self.round, self.base, self.has_queued, self.is_jittery) = Default::default();
            self.in_flight.values_mut().for_each(|read| read.is_in_round = false);
        }
        self.longest = self.longest.max(len);
        self.bytes += u64::from(len);
        let (behind, round) = (self.bytes, &mut self.round);
        let is_in_round = !round.is_full && len > self.longest / 2;
        round.awaited += u32::from(is_in_round);
        let size = if self.last_depth == 0.0 { FEW_READS } else { ROUND_READS.max(self.last_depth) };
        round.is_full |= round.sums.reads + f64::from(round.awaited) >= size;
        self.in_flight
            .insert(chunk, Read { len, asked: now, behind, landed_before: self.landed_bytes, is_in_round });
    }

    pub fn end(&mut self, chunk: ChunkId, has_landed: bool, now: Time) {
        let Some(read) = self.forget(chunk) else { return };
        self.landed_bytes += u64::from(read.len) * u64::from(has_landed);
        if !has_landed {
            // A store that is overloaded says so with errors.
            self.recent.bytes /= 2.0;
            self.has_queued = true;
        } else if read.len > self.longest / 2 {
            // The last reads of all have none to pass them, and may be stragglers too.
            let (took, longest) = ((now - read.asked).as_secs_f64(), self.recent.mean() * STRAGGLING);
            let is_odd = took > longest && self.delay().is_some_and(|delay| delay.jitter() > 0.0);
            self.landed_at = if is_odd { self.landed_at } else { now };
            self.time(&read, if is_odd { longest } else { took });
            self.forget_stragglers();
            self.revise_base();
        }
    }

    fn forget(&mut self, chunk: ChunkId) -> Option<Read> {
        let read = self.in_flight.remove(&chunk)?;
        self.bytes -= u64::from(read.len);
        self.round.awaited -= u32::from(read.is_in_round);
        Some(read)
    }

    fn time(&mut self, read: &Read, seconds: f64) {
        let depth = read.behind as f64 / f64::from(self.longest);
        let landed = self.landed_bytes - read.landed_before;
        self.recent.add(seconds, landed, 1.0 - 1.0 / (depth / 2.0).max(RECENT_READS));
        let is_overtaken = (read.asked, read.behind) < self.newest_landed;
        self.is_jittery |= is_overtaken;
        match &mut self.base {
            // The first round was behind another's queue, which has gone.
            Some(base) if !self.is_jittery && seconds < base.delay().mean => {
                (base.first, base.least) = (Delay { quickest: seconds, mean: seconds }, None);
            }
            // It was lucky, and the depth has yet to open.
            Some(base) if self.is_jittery && !self.has_queued && depth <= FEW_READS => {
                (base.first.mean, base.least) = (base.first.mean.max(self.recent.mean()), None);
            }
            _ => {}
        }
        if read.is_in_round {
            let round = &mut self.round;
            round.sums.add(seconds, landed, 1.0);
            round.quickest = Some(round.quickest.map_or(seconds, |it| it.min(seconds)));
            round.deepest = round.deepest.max(read.behind);
            round.is_shuffled |= is_overtaken;
        }
        self.newest_landed = self.newest_landed.max((read.asked, read.behind));
    }

    /// Only a read that later ones have passed is a straggler. If the link or the whole store stalls, no more is asked of it.
    fn forget_stragglers(&mut self) {
        let lead = Time::from_secs_f64(self.recent.mean() * (STRAGGLING - 1.0)).max(BEAT);
        let passed = self.in_flight.iter().filter(|(_, read)| read.asked + lead < self.newest_landed.0);
        for chunk in Vec::from_iter(passed.map(|(&chunk, _)| chunk)) {
            self.forget(chunk);
            self.is_jittery = true;
        }
    }

    fn revise_base(&mut self) {
        self.has_queued |= self.in_flight.len() as f64 > FEW_READS
            && self.base.is_some_and(|base| self.recent.mean() > base.first.mean * 2.0);
        if !self.round.is_full || self.round.awaited > 0 {
            return;
        }
        let round = std::mem::take(&mut self.round);
        let Some(delay) = round.delay() else { return };
        let bytes = round.deepest as f64;
        self.last_depth = bytes / f64::from(self.longest);
        // With so much less in flight than made no queue before, it is the store that has slowed down.
        self.base.take_if(|base| {
            let is_shallow = bytes < base.bytes * 0.85 || (round.is_shuffled && self.last_depth < FEW_READS);
            is_shallow && round.sums.mean() > base.delay().mean * 1.25
        });
        if let Some(Base { first, least, .. }) = &mut self.base {
            // The first round is short, and may have missed the jitter that this one shows.
            let unqueued =
                first.mean.max(first.quickest + delay.jitter().min(first.quickest / 2.0)).min(delay.mean);
            *least = Some(least.map_or(unqueued, |it| it.min(unqueued)));
        }
        let base = self.base.get_or_insert(Base { first: delay, least: None, bytes: 0.0 });
        base.bytes = base.bytes.max(round.sums.speed() * base.delay().mean.min(base.first.mean));
    }

    /// If there is one to make up for. Reads that land in order, and no faster side by side, take only the link's time.
    fn store_delay(&self) -> Option<Delay> {
        let delay = self.delay()?;
        let overlap = self.recent.speed() * delay.mean / f64::from(self.longest);
        let is_over = |prompt: Time| delay.mean > prompt.as_secs_f64();
        (if self.is_jittery { is_over(PROMPT) } else { is_over(EVENLY_PROMPT) && overlap > 1.3 })
            .then_some(delay)
    }

    fn delay(&self) -> Option<Delay> {
        self.base.map(Base::delay).or_else(|| self.round.delay())
    }
}

impl Base {
    fn delay(self) -> Delay {
        Delay { mean: self.least.unwrap_or(self.first.mean), ..self.first }
    }
}

impl Delay {
    fn jitter(self) -> f64 {
        (self.mean - self.quickest).max(0.0)
    }
}

impl Round {
    fn delay(&self) -> Option<Delay> {
        let (quickest, mean) = (self.quickest?, self.sums.mean());
        let luck = (mean - quickest) * 2.0 / self.sums.reads.sqrt();
        // A queue keeps its order. So if none has overtaken another, all but the quickest may have waited in one.
        Some(Delay { quickest, mean: if self.is_shuffled { mean + luck } else { quickest } })
    }
}

impl Sums {
    fn add(&mut self, seconds: f64, bytes: u64, fade: f64) {
        self.reads = self.reads * fade + 1.0;
        self.seconds = self.seconds * fade + seconds;
        self.bytes = self.bytes * fade + bytes as f64;
    }

    fn mean(&self) -> f64 {
        self.seconds / self.reads
    }

    fn speed(&self) -> f64 {
        self.bytes / self.seconds.max(f64::EPSILON)
    }
}

#[cfg(test)]
mod tests {
    use std::{cmp::Reverse, collections::BinaryHeap};

    use fastrand::Rng;

    use super::*;

    const LEN: u32 = 4 << 20;

    /// Each read waits for its first byte, and then for its turn on a link that carries `rate` chunks a second.
    /// Returns, for each second, the share of the link that was used and the longest wait for it.
    fn play(rate: f64, seconds: usize, mut first_byte: impl FnMut(Time) -> Time) -> Vec<(f64, Time)> {
        let (mut depth, mut due, mut record) =
            (Depth::default(), BinaryHeap::new(), vec![(0.0, Time::ZERO); seconds]);
        let (mut now, mut free, mut chunks) = (Time::ZERO, Time::ZERO, 0..);
        loop {
            // A head's window always has room for three, once a read has landed.
            while depth.has_room() || due.len() < 3 {
                let chunk = chunks.next().unwrap();
                depth.start(chunk, LEN, now);
                due.push(Reverse((now + first_byte(now), chunk, false)));
            }
            let Reverse((at, chunk, has_landed)) = due.pop().unwrap();
            now = at;
            let Some((used, queue)) = record.get_mut(now.as_secs() as usize) else { return record };
            if has_landed {
                depth.end(chunk, true, now);
                *used += 1.0 / rate;
            } else {
                *queue = free.saturating_sub(now).max(*queue);
                free = free.max(now) + Time::from_secs_f64(1.0 / rate);
                due.push(Reverse((free, chunk, true)));
            }
        }
    }

    fn used(record: &[(f64, Time)]) -> f64 {
        record.iter().map(|&(used, _)| used).sum::<f64>() / record.len() as f64
    }

    #[test]
    fn any_bucket_soon_fills_any_link_and_the_queue_stays_short() {
        for seed in 0..100 {
            let mut rng = Rng::with_seed(seed);
            let (rate, least) = (f64::from(rng.u32(50..2500)), rng.u64(20..150));
            let (most, late) = (least + rng.u64(..200), [0.0, 0.01, 0.03][rng.usize(..3)]);
            let record = play(rate, 30, |_| {
                ms(if rng.f64() < late { rng.u64(5000..30_000) } else { rng.u64(least..=most) })
            });
            let case =
                format!("seed {seed}: {rate} a second, {least} to {most} ms, {late} late: {record:.2?}");
            assert!(used(&record[2..4]) > 0.9 && used(&record[4..]) > 0.97, "{case}");
            assert!(record.iter().all(|&(_, queue)| queue < ms(1000)), "{case}");
            let short = ms(most) * 2 + Time::from_secs_f64(6.0 / rate);
            assert!(record[5..].iter().all(|&(_, queue)| queue < short), "{case}");
        }
    }

    #[test]
    fn a_store_that_slows_down_is_followed() {
        for (seed, factor) in (0..60).zip([2, 4, 10].into_iter().cycle()) {
            let mut rng = Rng::with_seed(seed);
            let record = play(300.0, 30, |now| ms(rng.u64(10..40)) * if now < ms(5000) { 1 } else { factor });
            assert!(used(&record[15..]) > 0.8, "seed {seed}: {record:.2?}");
        }
    }

    #[test]
    fn reads_that_all_stall_make_no_room() {
        let mut depth = Depth::default();
        depth.start(0, LEN, Time::ZERO);
        depth.end(0, true, ms(100));
        (1..5).for_each(|chunk| depth.start(chunk, LEN, ms(100)));
        depth.end(4, true, ms(9000));
        assert!(!depth.has_room());
    }

    #[test]
    fn small_files_say_nothing_of_large_chunks() {
        let mut depth = Depth::default();
        depth.start(0, LEN / 64, Time::ZERO);
        depth.end(0, true, ms(125));
        assert_eq!(depth.usual(LEN), Some(ms(8000)));
        depth.start(1, LEN, ms(125));
        assert!(!depth.has_room() && depth.usual(LEN).is_none());
    }
}
