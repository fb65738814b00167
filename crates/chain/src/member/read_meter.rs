//! How fast this node reads storage, for itself and for others. It counts bytes, so it need not wait for a whole chunk.

use std::{collections::VecDeque, mem};

use crate::{
    Time, ms,
    talk::{AtMost, ReadRate},
    timing::{BEAT, DEAD, PENALTY, PROOF},
};

/// Promise 5 lets a read be cancelled after this long.
pub const SPAN: Time = DEAD;
/// A rate stands for this long after the last read. The others are often done before a slow read has run for a span.
const FRESH: Time = ms(10_000);
/// Bytes that flow, however slowly, leave no longer gaps.
const PAUSE: Time = ms(750);
/// A directory's bytes are counted in pieces of this size, so that much may have come unseen.
const PIECE_BYTES: u64 = 1 << 20;

/// The reads that are in flight.
pub struct Reads {
    pub bytes: u64,
    /// Of the oldest.
    pub age: Time,
    /// Other fetches share our link, or it is jammed. If it has fallen, these reads are about to prove that.
    pub is_crowded: bool,
}

#[derive(Default)]
pub struct ReadMeter {
    /// The length of each tick in which we were reading, and the bytes that it brought. They make up a span.
    ticks: VecDeque<(Time, u64)>,
    /// When the last tick was, and the total then.
    last: Option<(Time, u64)>,
    /// A read has begun or ended since then.
    pub has_read: bool,
    read_at: Time,
    /// When bytes last came or were first waited for, and when none had last come for a pause.
    came_at: Time,
    paused_at: Time,
    last_byte_at: Time,
    /// See [`ReadRate::at_most`], and when that was.
    at_most: Option<(AtMost, Time)>,
}

impl ReadMeter {
    /// `total` is [`Traffic::read_bytes`](crate::Traffic::read_bytes). Returns nothing until we have read.
    pub fn tick(&mut self, total: u64, reads: Option<Reads>, now: Time) -> Option<ReadRate> {
        let (before, earlier) = self.last.replace((now, total))?;
        let new = total.saturating_sub(earlier);
        if self.came_at + PAUSE < now {
            self.paused_at = now;
        }
        if new > 0 {
            self.last_byte_at = now;
        }
        if new > 0 || reads.is_none() {
            self.came_at = now;
        }
        if mem::take(&mut self.has_read) || reads.is_some() {
            self.ticks.push_back((now - before, new));
            self.read_at = now;
        }
        let (mut span, mut bytes) =
            self.ticks.iter().fold((Time::ZERO, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        while let Some((length, count)) = self.ticks.pop_front_if(|it| span - it.0 >= SPAN) {
            (span, bytes) = (span - length, bytes - count);
        }
        let per_second = |bytes: u64, time: Time| (bytes as f64 / time.as_secs_f64()) as u64;
        // A shaper passes a small file in a flash.
        let rate = per_second(bytes, span.max(BEAT));
        self.at_most.take_if(|(most, at)| rate > most.rate * 2 || *at + PENALTY < now);
        // A late first byte, or a turn in a queue, gets as long as any other transfer does.
        let has_paused = now < self.paused_at + SPAN;
        let patience = |it: &Reads| if it.is_crowded || has_paused { PROOF } else { SPAN };
        // Reads that have brought nothing are left to fail, so that the node learns that its storage hangs.
        let is_slow = |it: &Reads| it.age >= patience(it) && now + BEAT < self.last_byte_at + it.age;
        if let Some(reads) = reads.filter(is_slow) {
            let most = match self.ticks.iter().rev().find(|it| it.1 > 0) {
                Some((_, piece)) => per_second(bytes + piece, span),
                None => per_second(reads.bytes.min(PIECE_BYTES), now - self.came_at),
            };
            // The first piece after a pause may be a scrap of a burst.
            let unseen = if has_paused { per_second(reads.bytes.min(PIECE_BYTES), reads.age) } else { 0 };
            self.at_most = Some((AtMost { rate: most.max(unseen), has_paused }, now));
        }
        let (at_most, is_fresh) = (self.at_most.map(|(most, _)| most), now < self.read_at + FRESH);
        (!self.ticks.is_empty()).then_some(ReadRate { rate, at_most, is_timed: span >= SPAN, is_fresh })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timing::TICK;

    #[test]
    fn the_true_rate_lies_between_the_bounds_however_coarsely_bytes_are_counted() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..1000 {
            let (rate, piece) = (1 << rng.u32(10..24), 1 << rng.u32(8..=20));
            let mut meter = ReadMeter::default();
            for tick in 0..200 {
                let age = TICK * tick;
                let total = (rate as f64 * age.as_secs_f64()) as u64 / piece * piece;
                let reads = Reads { bytes: 1 << 30, age, is_crowded: false };
                let Some(told) = meter.tick(total, Some(reads), age) else { continue };
                assert!(told.rate <= rate + piece / 2, "{told:?} for {rate}");
                assert!(
                    told.at_most.is_none_or(|most| age >= SPAN && most.rate >= rate * 9 / 10),
                    "{told:?} for {rate}"
                );
                assert!(age < PROOF || total <= rate / 2 || told.at_most.is_some());
            }
        }
    }
}
