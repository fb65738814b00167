//! What an agent has learnt of its link, which all its nodes share and which outlives each of them.

use std::collections::VecDeque;

use crate::{Node, Record, Time, Traffic, ms, talk::TRICKLE};

/// Long enough for a chunk's landing to have passed through a sample of the link's rate.
const SAMPLED: Time = ms(1200);

#[derive(Default)]
pub struct Logbook {
    pub record: Record,
    /// Chunks that may still be crossing: length, and when it began. Each is smaller than the one before.
    lumps: VecDeque<(u32, Time)>,
    /// When a node last found the link choked, and the bytes moved by then.
    choked: Option<(Time, u64)>,
}

impl Logbook {
    /// For every chunk, sent or fetched.
    pub fn begin_chunk(&mut self, len: u32, now: Time) {
        while self.lumps.pop_back_if(|(other, _)| *other <= len).is_some() {}
        self.lumps.push_back((len, now));
    }

    pub fn fall_idle(&mut self) {
        self.lumps.clear();
    }

    /// Notes what the node has learnt, and returns what to tell it. The counts are the agent's bytes of chunks.
    pub fn consult(&mut self, node: &mut Node, (sent, received): (u64, u64), now: Time) -> Traffic {
        self.record = self.record.best(node.record());
        if node.take_choked() {
            self.choked = Some((now, sent + received));
        }
        self.forget(sent + received, now);
        Traffic {
            sent,
            received,
            record: self.record,
            largest_chunk: self.largest_chunk(),
            choked_ago: self.choked.map(|(at, _)| now - at),
            ..Traffic::default()
        }
    }

    fn largest_chunk(&self) -> u32 {
        self.lumps.front().map_or(0, |&(len, _)| len)
    }

    /// Forgets chunks that anything but a trickle would have carried, and a choke that more than one has passed.
    fn forget(&mut self, moved: u64, now: Time) {
        let rate = self.record.link as f64 * TRICKLE;
        let trickle = |time: Time| (time.as_secs_f64() * rate) as u64;
        let has_crossed =
            |&mut (len, began): &mut (u32, Time)| trickle(now.saturating_sub(began + SAMPLED)) > len.into();
        while self.lumps.pop_front_if(has_crossed).is_some() {}
        let in_flight = 8 * u64::from(self.largest_chunk());
        self.choked.take_if(|(at, before)| moved - *before > trickle(now - *at).max(in_flight));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn logbook() -> Logbook {
        Logbook { record: Record { link: 1_000_000, uplink: 0 }, ..Logbook::default() }
    }

    #[test]
    fn a_large_chunk_is_remembered_until_a_trickle_would_have_carried_it() {
        let mut logbook = logbook();
        logbook.begin_chunk(600_000, ms(0));
        logbook.begin_chunk(30_000, ms(5000));
        logbook.forget(0, ms(5100));
        assert_eq!(logbook.largest_chunk(), 600_000);
        logbook.forget(0, ms(5300));
        assert_eq!(logbook.largest_chunk(), 30_000);
    }

    #[test]
    fn a_choke_is_remembered_until_more_than_a_trickle_has_passed() {
        let mut logbook = Logbook { choked: Some((ms(0), 1_000_000)), ..logbook() };
        logbook.forget(1_250_000, ms(2000));
        assert!(logbook.choked.is_some());
        logbook.forget(1_350_000, ms(2000));
        assert!(logbook.choked.is_none());
    }
}
