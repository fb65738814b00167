//! How many who have nothing to do with a version are summoned all the same, so that they can lend to it.
//!
//! While storage works, that is only for a load that lasts: in its own domains first, and then in others. While it fails, more
//! and more are tried, so that one bad read calls few. Before a load is given up, everyone is.

use crate::{
    Time,
    timing::{BEAT, PENALTY},
};

/// Enough to fill a link, when each lends a sixteenth of one.
pub const MAX_LENDERS: usize = 16;
/// A head may have this many reads in flight, and be done before any lender has come.
const FEW_CHUNKS: u64 = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Need {
    #[default]
    Nobody,
    /// Heads are reading, and so many more could be of use.
    Speed(u64),
    /// No loader's reads succeed. So many are tried first.
    Access(usize),
    Everyone,
}

#[derive(Default)]
pub struct Recruiting {
    need: Need,
    since: Time,
}

impl Recruiting {
    pub fn count(&mut self, need: Need, is_large_fleet: bool, now: Time) -> usize {
        if std::mem::discriminant(&need) != std::mem::discriminant(&self.need) {
            (self.need, self.since) = (need, now);
        }
        let lasted = now - self.since;
        let doubling = if is_large_fleet { PENALTY } else { BEAT * 2 };
        match need {
            Need::Speed(chunks) if chunks > FEW_CHUNKS || lasted >= BEAT => MAX_LENDERS.min(chunks as usize),
            Need::Nobody | Need::Speed(_) => 0,
            Need::Access(first) => first << (lasted.div_duration_f32(doubling) as u32).min(16),
            Need::Everyone => usize::MAX,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ms;

    fn counts(need: Need) -> [usize; 3] {
        let mut recruiting = Recruiting::default();
        [5000, 5300, 7000].map(|at| recruiting.count(need, false, ms(at)))
    }

    #[test]
    fn a_small_load_recruits_only_if_it_lasts_and_no_more_than_it_has_chunks_for() {
        assert_eq!([0, 3, 1000].map(|chunks| counts(Need::Speed(chunks))), [[0; 3], [0, 3, 3], [16; 3]]);
    }

    #[test]
    fn one_bad_read_calls_few_and_a_lasting_outage_many() {
        assert_eq!(counts(Need::Access(2)), [2, 2, 32]);
    }
}
