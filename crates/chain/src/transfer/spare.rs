//! The sender decides who may use its upload. This one rule is all there is to going around a slow node.
//!
//! Our successor in the ring comes first, then the importers of our lane, and then the standbys, nearest first.
//! Each is allowed what those before it leave: everything behind a frozen node, half behind one at half speed, and
//! nothing behind a healthy one. Because only spare upload is given away, one bypass does not cause the next.

use serde::{Deserialize, Serialize};

use crate::{Addr, Traffic, talk::Feed, tune};

/// We keep back this much more than others are using. If they were slow only for want of it, they speed up,
/// and more is kept back.
pub fn headroom() -> f64 { tune!("HEADROOM", 1.05) }
/// Less than this share of our upload is noise in the measurement.
fn noise() -> f64 { tune!("NOISE", 0.05) }

/// What one downstream may take, in bytes a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Allowance {
    /// `None` if it may take all that it can.
    pub limit: Option<u64>,
    /// What we could send in all.
    pub capacity: u64,
}

/// One downstream, as its claim on our upload.
pub struct Claim {
    pub by: Addr,
    pub feed: Feed,
    /// Bytes a second that it is taking.
    pub rate: f64,
}

impl Allowance {
    pub fn of(claim: &Claim, all: &[Claim], was: Self, traffic: &Traffic) -> Self {
        let Traffic { capacity, sending, .. } = *traffic;
        let precedence = |claim: &Claim| (claim.feed.rank, claim.feed.distance);
        let other_versions = sending - traffic.served.iter().map(|(_, rate)| rate).sum::<f64>();
        let due = |claim: &Claim| capacity * claim.feed.lane.share() * tune!("OVERDRAFT", 1.1);
        let claimed = |other: &Claim| match other.feed {
            _ if other.by == claim.by => 0.0,
            // What an importer takes beyond its due comes after everything else.
            Feed { rank: 0, distance: 1.., .. } => other.rate.min(due(other)),
            _ if claim.feed.is_primary() || precedence(other) <= precedence(claim) => other.rate,
            _ => 0.0,
        };
        let taken = other_versions + all.iter().map(claimed).sum::<f64>();
        let spare = capacity - taken * headroom();
        let limit = if claim.feed.is_primary() {
            // A lane is its importer's due, whoever else is waiting.
            Some((capacity - taken * headroom()).max(due(claim)))
                .filter(|&limit| claim.feed.distance > 0 && limit < capacity * (1.0 - noise()))
        } else {
            Some(if spare > capacity * if was.is_zero() { tune!("OPEN", 0.3) } else { tune!("CLOSE", 0.02) } { spare } else { 0.0 })
        };
        let limit = limit.filter(|_| !claim.feed.is_meshed);
        Self { limit: limit.map(|limit| limit as u64), capacity: capacity as u64 }
    }

    pub fn is_zero(self) -> bool {
        self.limit == Some(0)
    }

    /// Whether the change is more than noise.
    pub fn differs_from(self, old: Self) -> bool {
        let moved = |new: u64, old: u64| new.abs_diff(old) as f64 > new.max(old) as f64 * noise() * 2.0;
        moved(self.capacity, old.capacity) || match (self.limit, old.limit) {
            (Some(new), Some(old)) => moved(new, old),
            (new, old) => new != old,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::lanes::Lane;

    /// The limits of a successor, an importer of a quarter, and two standbys, when they take these rates of 1,000.
    fn limits(rates: [f64; 4], other_versions: f64) -> Vec<Option<u64>> {
        let quarter = Lane::split(&[1, 3])[0];
        let feeds = [(0, 0, Lane::ALL), (0, 1, quarter), (1, 0, Lane::ALL), (2, 0, Lane::ALL)];
        let claim = |(n, (rank, distance, lane)): (usize, (u8, u8, Lane))| {
            let by = ([10, 0, 0, 1], n as u16).into();
            Claim { by, feed: Feed { is_meshed: false, from: by, lane, distance, rank }, rate: rates[n] }
        };
        let claims: Vec<_> = feeds.into_iter().enumerate().map(claim).collect();
        let served = claims.iter().map(|claim| (claim.by, claim.rate)).collect();
        let sending = other_versions + rates.iter().sum::<f64>();
        let traffic = Traffic { capacity: 1000.0, sending, served, ..Traffic::default() };
        claims.iter().map(|claim| Allowance::of(claim, &claims, Allowance::default(), &traffic).limit).collect()
    }

    #[test]
    fn nothing_is_spare_in_a_healthy_ring() {
        assert_eq!(limits([750.0, 250.0, 0.0, 0.0], 0.0), [None, Some(275), Some(0), Some(0)]);
    }

    #[test]
    fn what_a_slow_successor_leaves_goes_to_the_nearest_who_wants_it() {
        assert_eq!(limits([150.0, 250.0, 0.0, 0.0], 0.0)[2..], [Some(580), Some(580)]);
        assert_eq!(limits([150.0, 250.0, 580.0, 0.0], 0.0)[2..], [Some(580), Some(0)]);
    }

    #[test]
    fn other_versions_come_before_standbys() {
        assert_eq!(limits([150.0, 250.0, 0.0, 0.0], 600.0), [None, Some(275), Some(0), Some(0)]);
    }
}
