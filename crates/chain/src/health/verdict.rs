//! How a planner grades its followers' links, from the gauges that they report.
//!
//! A link is judged only while it has more work than it gets through. A loader is compared with the fastest loader,
//! and a holder with what the loaders could take. Being slow is no failure, and never lets a domain read a chunk twice.
//! Only a link that has fallen to a sliver of what it once carried does.

use std::collections::BTreeMap;

use crate::{Addr, talk::Gauge};

/// Under this share of the yardstick a link is slow, and under half of that it cannot pull its weight.
pub const SLOW: f64 = 0.7;
/// Promise 5 calls a twentieth a failure, and a tenth is just an older link. This lies between them.
pub const FALLEN: f64 = 1.0 / 14.0;
/// A verdict is shed only at this much more than earned it, so that it does not flap.
const HYSTERESIS: f64 = 1.15;

/// From best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    #[default]
    Good,
    /// A loader at about half speed. It gets no lane, if a faster one can take it.
    Halved,
    /// It relays what it can, and has no other duty. Domains that never read its chunks may read them from storage.
    Slow,
    /// The same, but any domain may.
    Failed,
    /// Others cannot fetch from it. It is fed, and feeds nobody.
    Outcast,
    Silent,
    /// Silent for so long that its chunks and its grant are given up.
    Dead,
}

impl Health {
    pub fn name(self) -> &'static str {
        match self {
            Self::Good => "healthy",
            Self::Halved => "at half speed",
            Self::Slow => "slow",
            Self::Failed => "all but stopped",
            Self::Outcast => "unreachable or corrupt",
            Self::Silent => "silent",
            Self::Dead => "written off",
        }
    }
}

/// What all the gauges say, taken together.
#[derive(Default)]
pub struct Jury {
    /// Bytes a second: the most that any loader is receiving, and that any could.
    fastest: f64,
    potential: f64,
    trickling: BTreeMap<Addr, bool>,
    /// Those that a loader waits on in vain, and whether that loader trickles.
    awaited: BTreeMap<Addr, bool>,
}

impl Jury {
    /// Each follower comes with whether it is loading. `peak` carries the fastest rate from one jury to the next.
    pub fn new<'a>(followers: impl Iterator<Item = (Addr, &'a Gauge, bool)>, peak: &mut f64) -> Self {
        let (mut jury, mut has_loaders, mut is_anyone_starved) = (Self::default(), false, false);
        for (addr, gauge, is_loading) in followers {
            jury.trickling.insert(addr, gauge.is_trickling);
            if is_loading {
                jury.fastest = jury.fastest.max(gauge.speed.min(gauge.receiving) as f64);
                (has_loaders, is_anyone_starved) = (true, is_anyone_starved || !gauge.has_backlog);
                jury.potential = jury.potential.max(gauge.potential as f64);
                if let Some(upstream) = gauge.waiting_on {
                    *jury.awaited.entry(upstream).or_default() |= gauge.is_trickling;
                }
            }
        }
        // A loader that waits for a slow one's chunks shows no rate, just when it is most needed as a yardstick.
        *peak = if has_loaders { peak.max(jury.fastest) } else { 0.0 };
        if is_anyone_starved {
            jury.fastest = *peak;
        }
        jury
    }

    pub fn grade(&self, addr: Addr, gauge: &Gauge, is_loading: bool, was: Health) -> Health {
        let is_under = |yardstick: f64, verdict: Health| {
            let stays = was >= verdict && was <= Health::Failed;
            (gauge.speed as f64) < yardstick * SLOW * if stays { HYSTERESIS } else { 1.0 }
        };
        // With work waiting between two idle links, one of them has failed. It need not be known which.
        let is_upstream_idle = gauge.waiting_on.is_some_and(|to| self.trickling.get(&to) == Some(&true));
        let has_failed = gauge.is_trickling && (is_upstream_idle || self.awaited.get(&addr) == Some(&true));
        let was_slow = matches!(was, Health::Slow | Health::Failed);
        // It knows that its own link is the limit. If it went ungraded, the mate who waits for it would take the blame.
        let is_in_the_way =
            gauge.has_any_backlog && gauge.waiting_on.is_none() && self.awaited.contains_key(&addr);
        let is_backlogged = gauge.has_backlog || is_in_the_way;
        // Nobody waits on a loader for what it is still reading from storage, so its own backlog has to show that.
        let has_collapsed = was_slow
            && is_loading
            && gauge.has_backlog
            && (gauge.speed as f64) < gauge.record.link as f64 * FALLEN;

        if (has_failed || has_collapsed || was == Health::Failed)
            && gauge.is_trickling
            && is_under(self.potential, Health::Failed)
        {
            Health::Failed
        } else if !is_loading {
            // An uplink that has never done better is as likely to hold back storage as the holder.
            let is_usual = gauge.record.link.max(gauge.record.burst) as f64 >= self.potential * SLOW
                && gauge.record.uplink > 0
                && !is_under(gauge.record.uplink as f64, Health::Slow);
            let is_wanted = was_slow || self.awaited.contains_key(&addr);
            if is_wanted && is_under(self.potential, Health::Slow) && !is_usual {
                Health::Slow
            } else {
                Health::Good
            }
        } else if !is_backlogged && was == Health::Good {
            Health::Good
        } else if is_under(self.fastest / 2.0, Health::Slow) {
            Health::Slow
        } else if is_under(self.fastest, Health::Halved) {
            Health::Halved
        } else {
            Health::Good
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Record;

    fn addr(number: usize) -> Addr {
        ([10, 0, 0, 1], number as u16).into()
    }

    /// Loaders are those with a potential.
    fn grades(gauges: &[Gauge]) -> Vec<Health> {
        let all = || gauges.iter().enumerate().map(|(n, gauge)| (addr(n), gauge, gauge.potential > 0));
        let jury = Jury::new(all(), &mut 0.0);
        all().map(|(addr, gauge, is_loading)| jury.grade(addr, gauge, is_loading, Health::Good)).collect()
    }

    fn loader(speed: u64) -> Gauge {
        Gauge { speed, receiving: speed, potential: 1000, has_backlog: true, ..Gauge::default() }
    }

    fn waiter(speed: u64) -> Gauge {
        Gauge { waiting_on: Some(addr(0)), ..loader(speed) }
    }

    fn holder(speed: u64) -> Gauge {
        Gauge { speed, ..Gauge::default() }
    }

    #[test]
    fn loaders_are_graded_against_the_fastest_unless_they_are_short_of_work() {
        let starved = Gauge { has_backlog: false, ..loader(100) };
        let expected = [Health::Good, Health::Good, Health::Halved, Health::Slow, Health::Good];
        assert_eq!(grades(&[loader(1000), loader(800), loader(500), loader(10), starved]), expected);
    }

    #[test]
    fn a_holder_is_slow_only_if_a_loader_waits_and_could_go_faster() {
        assert_eq!(grades(&[holder(500), waiter(500)])[0], Health::Slow);
        assert_eq!(grades(&[holder(500), loader(500)])[0], Health::Good);
        assert_eq!(grades(&[holder(500), Gauge { potential: 500, ..waiter(500) }])[0], Health::Good);
    }

    #[test]
    fn an_uplink_that_was_always_narrow_is_not_slow() {
        let behind = |uplink| Gauge { record: Record { link: 1000, uplink, burst: 0 }, ..holder(100) };
        assert_eq!(grades(&[behind(100), waiter(100)])[0], Health::Good);
        assert_eq!(grades(&[behind(1000), waiter(100)])[0], Health::Slow);
    }

    #[test]
    fn a_link_has_failed_only_if_both_its_ends_trickle() {
        let trickling = |gauge| Gauge { is_trickling: true, ..gauge };
        assert_eq!(grades(&[trickling(holder(50)), trickling(waiter(50))])[0], Health::Failed);
        assert_eq!(grades(&[trickling(holder(50)), waiter(50)])[0], Health::Slow);
        assert_eq!(grades(&[holder(1000), trickling(waiter(50))]), [Health::Good; 2]);
    }
}
