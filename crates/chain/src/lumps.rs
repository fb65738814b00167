//! The largest chunk that may still be crossing an agent's link, unseen by its counters.

use std::collections::VecDeque;

use crate::{Record, Time, ms, talk::TRICKLE};

/// Long enough for a chunk's landing to have passed through a sample of the link's rate.
const SAMPLED: Time = ms(1200);

/// Each chunk's length and when it began. Later ones are smaller, or they would have replaced the earlier.
#[derive(Default)]
pub struct Lumps(VecDeque<(u32, Time)>);

impl Lumps {
    pub fn begin(&mut self, len: u32, now: Time) {
        while self.0.pop_back_if(|(other, _)| *other <= len).is_some() {}
        self.0.push_back((len, now));
    }

    /// A chunk is forgotten once anything but a trickle would have carried it.
    pub fn largest(&mut self, record: Record, now: Time) -> u32 {
        let is_over = |&mut (len, began): &mut (u32, Time)| {
            now.saturating_sub(began + SAMPLED).as_secs_f64() * record.link as f64 * TRICKLE > f64::from(len)
        };
        while self.0.pop_front_if(is_over).is_some() {}
        self.0.front().map_or(0, |&(len, _)| len)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_chunk_is_remembered_until_a_trickle_would_have_carried_it() {
        let (mut lumps, record) = (Lumps::default(), Record { link: 1_000_000, uplink: 0 });
        lumps.begin(600_000, ms(0));
        lumps.begin(30_000, ms(5000));
        assert_eq!(lumps.largest(record, ms(5100)), 600_000);
        assert_eq!(lumps.largest(record, ms(5300)), 30_000);
    }
}
