//! The sender decides who may use its upload.
//!
//! Our successor in the ring comes first, then the importers of our lane, and then the standbys, nearest first.
//! Each is allowed what those before it leave: everything behind a frozen node, and nothing behind a healthy one.
//! Because only spare upload is given away, one bypass does not cause the next.

use serde::{Deserialize, Serialize};

use crate::{Addr, Traffic, health::FALLEN, talk::Feed};

/// Rates are measured to about this share. Others are left that much more than they use, so that they can speed up.
const NOISE: f64 = 0.05;

/// What one downstream may take, in bytes a second.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Allowance {
    /// `None` if it may take all that it can.
    pub limit: Option<u64>,
    /// What we could send in all.
    pub capacity: u64,
    /// The part of that which others leave.
    pub spare: u64,
    /// The most that our link has ever carried.
    pub peak: u64,
    /// Others may be taking chunks from us too, or our link is at work the other way.
    pub is_shared: bool,
    /// Our disk sets the pace, and not our link.
    #[serde(skip)]
    pub is_on_disk: bool,
}

/// One downstream's use of our upload.
pub struct Claim {
    pub by: Addr,
    pub feed: Feed,
    /// Bytes a second.
    pub rate: f64,
}

impl Allowance {
    pub const NONE: Self =
        Self { limit: Some(0), capacity: 0, spare: 0, peak: 0, is_shared: false, is_on_disk: false };
    pub const ALL: Self = Self { limit: None, ..Self::NONE };

    /// What one claim is allowed, while the upload is used like this.
    pub fn of(claim: &Claim, all: &[Claim], traffic: &Traffic) -> Self {
        let Traffic { capacity, sending, .. } = *traffic;
        let precedence = |claim: &Claim| (claim.feed.rank, claim.feed.distance);
        // An importer is due its lane, and a little more to catch up. The rest of what it takes comes last.
        let due = |claim: &Claim| capacity * claim.feed.lane.share() * (1.0 + NOISE * 2.0);
        let claimed = |other: &Claim| match other.feed {
            _ if other.by == claim.by => 0.0,
            Feed { rank: 0, distance: 1.., .. } => other.rate.min(due(other)),
            _ if claim.feed.is_primary() || precedence(other) <= precedence(claim) => other.rate,
            _ => 0.0,
        };
        let other_versions = sending - traffic.served.iter().map(|(_, rate)| rate).sum::<f64>();
        let spare = capacity - (other_versions + all.iter().map(claimed).sum::<f64>()) * (1.0 + NOISE);
        let earlier_standbys =
            all.iter().filter(|other| other.feed.is_standby() && precedence(other) < precedence(claim));
        let limit = match claim.feed {
            Feed { is_meshed: true, .. } | Feed { rank: 0, distance: 0, .. } => None,
            Feed { rank: 0, .. } => {
                Some(spare.max(due(claim))).filter(|&limit| limit < capacity * (1.0 - NOISE))
            }
            // TCP shares a link equally, so a standby that has company cannot show that it would take it all.
            _ if earlier_standbys.map(|other| other.rate).sum::<f64>() > capacity * NOISE * 3.0 => Some(0.0),
            // Many importers may stand by at once, and each needs only its lane.
            _ => Some(spare.min(due(claim)).max(0.0)),
        };
        Self {
            limit: limit.map(|limit| limit as u64),
            capacity: capacity as u64,
            spare: spare as u64,
            peak: traffic.peaks.link,
            is_on_disk: false,
            is_shared: (traffic.may_be_sending && traffic.sole_taker != Some(claim.by))
                || traffic.inflow.is_some_and(|rate| rate > traffic.peaks.link as f64 * FALLEN),
        }
    }

    pub fn is_zero(self) -> bool {
        self.limit == Some(0)
    }

    /// Whether the change is more than noise.
    pub fn differs_from(self, old: Self) -> bool {
        let has_moved = |new: u64, old: u64| new.abs_diff(old) as f64 > new.max(old) as f64 * NOISE * 2.0;
        match (self.limit, old.limit) {
            (Some(0), Some(0)) => false,
            _ if self.is_shared != old.is_shared => true,
            (Some(new), Some(old)) if has_moved(new, old) => true,
            (new, before) => new.is_some() != before.is_some() || has_moved(self.capacity, old.capacity),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::lanes::Lane;

    /// The limits of a successor, an importer of a quarter, and two standbys, when they take these rates of 1,000.
    fn limits(rates: [f64; 4], other_versions: f64) -> Vec<Option<u64>> {
        let quarter = Lane::split(4)[0];
        let feeds = [(0, 0, Lane::ALL), (0, 1, quarter), (1, 0, Lane::ALL), (2, 0, Lane::ALL)];
        let claim = |(n, (rank, distance, lane)): (usize, (u8, u8, Lane))| {
            let by = ([10, 0, 0, 1], n as u16).into();
            Claim { by, feed: Feed { lane, distance, ..Feed::in_ring(by, rank) }, rate: rates[n] }
        };
        let claims: Vec<_> = feeds.into_iter().enumerate().map(claim).collect();
        let served = claims.iter().map(|claim| (claim.by, claim.rate)).collect();
        let sending = other_versions + rates.iter().sum::<f64>();
        let traffic = Traffic { capacity: 1000.0, sending, served, ..Traffic::default() };
        claims.iter().map(|claim| Allowance::of(claim, &claims, &traffic).limit).collect()
    }

    #[test]
    fn nothing_is_spare_in_a_healthy_ring() {
        assert_eq!(limits([750.0, 250.0, 0.0, 0.0], 0.0), [None, Some(275), Some(0), Some(0)]);
    }

    #[test]
    fn what_a_slow_successor_leaves_goes_to_the_nearest_who_wants_it() {
        assert_eq!(limits([150.0, 250.0, 0.0, 0.0], 0.0)[2..], [Some(580), Some(580)]);
        assert_eq!(limits([150.0, 250.0, 580.0, 0.0], 0.0)[2..], [Some(580), Some(0)]);
        assert_eq!(limits([150.0, 250.0, 290.0, 290.0], 0.0)[2..], [Some(580), Some(0)]);
    }

    #[test]
    fn even_a_little_to_spare_is_given_away() {
        assert_eq!(limits([550.0, 250.0, 0.0, 0.0], 0.0)[2], Some(160));
    }

    #[test]
    fn other_versions_come_before_standbys() {
        assert_eq!(limits([150.0, 250.0, 0.0, 0.0], 600.0), [None, Some(275), Some(0), Some(0)]);
    }
}
