//! Whether reads of storage cross the link that peers use.
//!
//! They may come from the page cache, or over a network of their own, and then their rate says nothing of that link. So it
//! counts only as far as the kernel has seen the link's card receive as much.

use super::{Rate, Speed};
use crate::{Time, ms};

/// Under the span of a peak rate, so that whatever sets one shows here in full.
const SPAN: Time = ms(100);

#[derive(Default)]
pub struct Card {
    /// The last reading of its counter, and when that was.
    counted: Option<(u64, Time)>,
    /// The most bytes a second that it has received.
    peak: f64,
    /// The rates of link and uplink that fetches have reached since that reading, on the wire.
    claimed: [f64; 2],
    /// What peers send needs no counter, which would miss RDMA and other cards.
    from_peers: (Speed, Rate),
}

impl Card {
    pub fn begin_from_peer(&mut self, bytes: u32, now: Time) {
        self.from_peers.0.begin(bytes, now);
    }

    /// Returns the rate that peers alone have sustained.
    pub fn end_from_peer(&mut self, bytes: u32, has_landed: bool, memory: Time, now: Time) -> f64 {
        let (speed, rate) = &mut self.from_peers;
        speed.end(bytes, has_landed, now);
        rate.add(if has_landed { bytes } else { 0 }, memory, now);
        speed.get(now).min(rate.get(memory, now))
    }

    pub fn claim(&mut self, rates: [f64; 2]) {
        self.claimed = [0, 1].map(|at| self.claimed[at].max(rates[at]));
    }

    /// Reads the counter, if that is due, and returns the claimed rates if it bears them out.
    pub fn confirm(&mut self, total: impl FnOnce() -> Option<u64>, now: Time) -> [f64; 2] {
        if self.counted.is_some_and(|(_, at)| now < at + SPAN) {
            return [0.0; 2];
        }
        // With no counter, nothing is borne out.
        let total = total().or(self.counted.map(|(total, _)| total)).unwrap_or(0);
        if let Some((before, at)) = self.counted.replace((total, now)) {
            self.peak = self.peak.max(total.saturating_sub(before) as f64 / (now - at).as_secs_f64());
        }
        // A card that has carried only messages must not pass their rate off as its peak.
        let is_ours = self.peak * 2.0 >= self.claimed[0];
        std::mem::take(&mut self.claimed).map(|rate| if is_ours { rate.min(self.peak) } else { 0.0 })
    }

    pub fn has_claim(&self) -> bool {
        self.claimed[0] > 0.0
    }
}
