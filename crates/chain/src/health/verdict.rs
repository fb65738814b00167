//! How a planner grades its followers' links, from the stats that they report.
//!
//! A link is judged only while it has more work than it gets through. A loader is compared with the fastest loader,
//! and a holder with what the loaders could take. Being slow is no failure, and never lets a domain read a chunk twice.
//! Only a link that has fallen to a sliver of what it once carried does.

use std::collections::{BTreeMap, BTreeSet};

use super::{FALLEN, Health, SLOW};
use crate::{
    Addr, Time, ms,
    talk::{Lines, LinkStats},
    timing::{BEAT, IDLE_BEAT},
};

/// Where CPU is short, a link must be so many times slower to earn a verdict. One at a twentieth is still slow.
const OVERLOAD_MARGIN: f64 = 4.0;

/// A loader that shares its only upstream with two importers gets more than this share of its link.
const CROWDED_OUT: f64 = 0.25;
/// Its first trial comes after so long, and lasts as long: speeds need most of that to show the change.
const TRIAL: Time = ms(2000);

/// What one follower's stats have earned it.
#[derive(Clone, Copy, Default)]
pub struct Grade {
    health: Health,
    /// Since when they have earned it another.
    differs_since: Option<Time>,
    /// Since when it has been in [doubt](Self::doubt), how many trials it has had, and when the last ends.
    doubted_since: Option<Time>,
    trials: u32,
    on_trial_until: Time,
}

impl Grade {
    pub fn health(self) -> Health {
        self.health
    }

    pub fn is_slow(self) -> bool {
        self.health >= Health::Slow
    }

    pub fn start_afresh(&mut self) {
        self.differs_since = None;
    }

    /// Due every tick. A grade that may be its own cause is lifted on trial, half as often each time.
    pub fn doubt(&mut self, is_in_doubt: bool, now: Time) {
        let is_in_doubt = is_in_doubt && matches!(self.health, Health::Halved | Health::Slow);
        self.doubted_since = is_in_doubt.then(|| self.doubted_since.unwrap_or(now));
        if self.doubted_since.is_some_and(|since| since + TRIAL * (1 << self.trials.min(5)) < now) {
            *self = Self { trials: self.trials + 1, on_trial_until: now + TRIAL, ..Self::default() };
        }
    }

    /// The grade changes once it has differed for as long as the finding asks.
    pub fn update(&mut self, (health, after): (Health, Time), lines: &Lines) {
        self.differs_since = (health != self.health).then(|| self.differs_since.unwrap_or(lines.now));
        let may_change = self.on_trial_until <= lines.now || health == Health::Failed;
        if self.differs_since.take_if(|since| may_change && lines.waited(*since) >= after).is_some() {
            self.health = health;
        }
    }
}

/// What all the stats say, taken together.
#[derive(Default)]
pub struct OutlierDetector {
    /// Bytes a second: the most that any loader has received, and that any could.
    fastest: f64,
    potential: f64,
    /// That of the fastest loader, who has most to lose. A slow one's own is longer.
    patience: Time,
    /// Speeds then swing with each follower's luck in getting a core.
    pub is_overloaded: bool,
    trickling: BTreeMap<Addr, bool>,
    /// Those that a loader waits on in vain, and whether that loader is stalled.
    awaited: BTreeMap<Addr, bool>,
    /// Those of them whose loader is short of chunks from all its sources together.
    starving: BTreeSet<Addr>,
}

impl OutlierDetector {
    /// Each follower comes with whether it is loading. `peak` carries the fastest rate from one detector to the next.
    pub fn new<'a>(
        followers: impl Iterator<Item = (Addr, &'a LinkStats, bool)> + Clone,
        peak: &mut f64,
    ) -> Self {
        // Storage may feed a head far faster, but that is no yardstick for those whom a peer feeds.
        let cap = LinkStats::highest_cap(followers.clone().map(|it| it.1)).map_or(f64::MAX, |cap| cap as f64);
        let (mut detector, mut has_loaders) = (Self::default(), false);
        for (addr, stats, is_loading) in followers {
            // One that knows itself to have fallen clears the other end.
            detector.trickling.insert(addr, stats.is_trickling && !stats.has_fallen);
            if is_loading {
                let rate = stats.speed.min(stats.receiving) as f64;
                if rate >= detector.fastest {
                    // A cap of its own, which others do not share, is no reason to be patient with it.
                    let is_usual = stats.send_cap.is_some_and(|own| own as f64 >= cap);
                    let most = if is_usual { Time::MAX } else { BEAT + IDLE_BEAT };
                    (detector.fastest, detector.patience) = (rate, ms(stats.patience_ms.into()).min(most));
                }
                has_loaders = true;
                detector.potential = detector.potential.max(stats.potential as f64);
                if let Some(upstream) = stats.waiting_on {
                    *detector.awaited.entry(upstream).or_default() |= stats.is_stalled && !stats.has_fallen;
                    detector.starving.extend((rate < stats.potential as f64 * SLOW).then_some(upstream));
                }
            }
        }
        // A loader that waits for a slow one's chunks shows no rate, just when it is most needed as a yardstick.
        *peak = if has_loaders { peak.max(detector.fastest) } else { 0.0 };
        (detector.fastest, detector.potential) = (peak.min(cap), detector.potential.min(cap));
        detector
    }

    pub fn starves_a_loader(&self, addr: Addr) -> bool {
        self.starving.contains(&addr)
    }

    /// These feed the loaders together, so if one is not enough, none is.
    pub fn await_together(&mut self, group: impl Iterator<Item = Addr> + Clone) {
        if group.clone().any(|addr| self.is_awaited(addr)) {
            group.for_each(|addr| _ = self.awaited.entry(addr).or_default());
        }
    }

    /// Whether this loader's link has kept up before, and it gets about what the importers would leave it of a mate's upload.
    pub fn may_be_crowded_out(&self, stats: &LinkStats) -> bool {
        stats.peaks.link as f64 > self.fastest * SLOW && stats.speed as f64 > self.fastest * CROWDED_OUT
    }

    pub fn is_awaited(&self, addr: Addr) -> bool {
        self.awaited.contains_key(&addr)
    }

    /// The health that these stats earn, and for how long they must do so. The less is missing, the longer: a verdict
    /// is passed once the link has cost the loaders their patience.
    pub fn grade(&self, addr: Addr, stats: &LinkStats, is_loading: bool, was: Health) -> (Health, Time) {
        let yardstick = if is_loading { self.fastest } else { self.potential };
        let may_be_cpu = self.is_overloaded && was < Health::Slow && stats.crawl.is_none();
        let share = stats.speed as f64 / yardstick * if may_be_cpu { OVERLOAD_MARGIN } else { 1.0 };
        let health = match () {
            _ if stats.has_fallen => return (Health::Failed, Time::ZERO),
            _ if self.has_failed(addr, stats, was) => return (Health::Failed, BEAT),
            _ if stats.is_far => Health::Good,
            _ if is_loading => self.grade_loader(addr, stats, share, was),
            _ => self.grade_holder(addr, stats, share, was),
        };
        (health, if health > was { self.patience.div_f64(1.0 - share) } else { BEAT * 2 })
    }

    /// With work waiting between two idle links, one of them has failed, and it need not be known which. Nor can a
    /// stalled loader blame an upstream that is known to be quicker. The verdict lasts for as long as the trickle.
    fn has_failed(&self, addr: Addr, stats: &LinkStats, was: Health) -> bool {
        let is_upstream_idle = stats.waiting_on.is_some_and(|to| self.trickling.get(&to) == Some(&true));
        let is_proven = (stats.is_stalled && (is_upstream_idle || stats.has_backlog))
            || self.awaited.get(&addr) == Some(&true);
        // Being asked for a chunk raises its speed at once, though nothing has got through.
        let inflow = stats.crawl.and_then(|crawl| crawl.inflow);
        let is_crawling = inflow.is_some_and(|rate| (rate as f64) < stats.peaks.link as f64 * FALLEN);
        let is_trickling = stats.is_trickling && (stats.speed as f64) < self.potential * SLOW;
        (is_trickling && is_proven) || (was == Health::Failed && (is_trickling || is_crawling))
    }

    fn grade_loader(&self, addr: Addr, stats: &LinkStats, share: f64, was: Health) -> Health {
        // It knows that its own link is the limit. If it went ungraded, the mate who waits for it would take the blame.
        let is_in_the_way = stats.has_any_backlog && stats.waiting_on.is_none() && self.is_awaited(addr);
        match () {
            _ if !stats.has_backlog && !is_in_the_way && was == Health::Good => Health::Good,
            _ if share < SLOW / 2.0 => Health::Slow,
            _ if share < SLOW => Health::Halved,
            _ => Health::Good,
        }
    }

    fn grade_holder(&self, addr: Addr, stats: &LinkStats, share: f64, was: Health) -> Health {
        // An uplink that has never done better is as likely to hold back storage as the holder.
        let is_usual = stats.peaks.link.max(stats.peaks.burst) as f64 >= self.potential * SLOW
            && stats.peaks.uplink > 0
            && stats.speed as f64 >= stats.peaks.uplink as f64 * SLOW;
        let is_wanted = was >= Health::Slow || self.is_awaited(addr);
        if is_wanted && share < SLOW && !is_usual { Health::Slow } else { Health::Good }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PeakRates;

    fn addr(number: usize) -> Addr {
        ([10, 0, 0, 1], number as u16).into()
    }

    /// Loaders are those with a potential.
    fn findings(stats: &[LinkStats], was: Health) -> Vec<(Health, Time)> {
        let all = || stats.iter().enumerate().map(|(n, stats)| (addr(n), stats, stats.potential > 0));
        let detector = OutlierDetector::new(all(), &mut 0.0);
        all().map(|(addr, stats, is_loading)| detector.grade(addr, stats, is_loading, was)).collect()
    }

    fn grades(stats: &[LinkStats]) -> Vec<Health> {
        findings(stats, Health::Good).into_iter().map(|(health, _)| health).collect()
    }

    fn loader(speed: u64) -> LinkStats {
        LinkStats {
            speed,
            receiving: speed,
            potential: 1000,
            patience_ms: 600,
            has_backlog: true,
            ..LinkStats::default()
        }
    }

    fn waiter(speed: u64) -> LinkStats {
        LinkStats { waiting_on: Some(addr(0)), has_backlog: false, ..loader(speed) }
    }

    fn holder(speed: u64) -> LinkStats {
        LinkStats { speed, ..LinkStats::default() }
    }

    fn trickling(stats: LinkStats) -> LinkStats {
        LinkStats { is_trickling: true, ..stats }
    }

    fn stalled(stats: LinkStats) -> LinkStats {
        LinkStats { is_stalled: true, ..trickling(stats) }
    }

    #[test]
    fn where_cpu_is_short_only_a_link_that_is_far_slower_is_judged() {
        let stats = [1000, 250, 50].map(loader);
        let all = stats.iter().enumerate().map(|(n, stats)| (addr(n), stats, true));
        let detector = OutlierDetector { is_overloaded: true, ..OutlierDetector::new(all, &mut 0.0) };
        let grade = |n: usize| detector.grade(addr(n), &stats[n], true, Health::Good).0;
        assert_eq!([1, 2].map(grade), [Health::Good, Health::Slow]);
        assert_eq!(grades(&stats)[1], Health::Slow);
    }

    #[test]
    fn loaders_are_graded_against_the_fastest_unless_they_are_short_of_work() {
        let starved = LinkStats { has_backlog: false, ..loader(100) };
        let expected = [Health::Good, Health::Good, Health::Halved, Health::Slow, Health::Good];
        assert_eq!(grades(&[loader(1000), loader(800), loader(500), loader(10), starved]), expected);
    }

    #[test]
    fn a_holder_is_slow_only_if_a_loader_waits_and_could_go_faster() {
        assert_eq!(grades(&[holder(500), waiter(500)])[0], Health::Slow);
        assert_eq!(grades(&[holder(500), loader(500)])[0], Health::Good);
        assert_eq!(grades(&[holder(500), LinkStats { potential: 500, ..waiter(500) }])[0], Health::Good);
    }

    #[test]
    fn an_uplink_that_was_always_narrow_is_not_slow() {
        let behind = |uplink| LinkStats { peaks: PeakRates { link: 1000, uplink, burst: 0 }, ..holder(100) };
        assert_eq!(grades(&[behind(100), waiter(100)])[0], Health::Good);
        assert_eq!(grades(&[behind(1000), waiter(100)])[0], Health::Slow);
    }

    #[test]
    fn a_link_has_failed_only_if_both_its_ends_trickle_and_the_path_is_short() {
        assert_eq!(grades(&[trickling(holder(50)), stalled(waiter(50))]), [Health::Failed; 2]);
        assert_eq!(grades(&[trickling(holder(50)), trickling(waiter(50))]), [Health::Slow, Health::Good]);
        assert_eq!(grades(&[trickling(holder(50)), waiter(50)])[0], Health::Slow);
        assert_eq!(grades(&[holder(1000), stalled(waiter(50))]), [Health::Good; 2]);
    }

    #[test]
    fn every_change_of_a_loaders_grade_and_how_many_milliseconds_it_takes() {
        use Health::{Failed, Good, Halved, Slow};
        let starved = |speed| LinkStats { has_backlog: false, ..loader(speed) };
        for (was, stats, expected) in [
            (Good, loader(500), (Halved, 1200)),
            (Good, loader(250), (Slow, 800)),
            (Good, stalled(loader(50)), (Failed, 250)),
            (Good, LinkStats { has_fallen: true, ..loader(1000) }, (Failed, 0)),
            (Halved, loader(0), (Slow, 600)),
            (Halved, loader(800), (Good, 500)),
            (Halved, starved(500), (Halved, 500)),
            (Slow, trickling(loader(50)), (Slow, 500)),
            (Slow, loader(500), (Halved, 500)),
            (Failed, trickling(starved(50)), (Failed, 250)),
            (Failed, loader(100), (Slow, 500)),
            (Failed, loader(1000), (Good, 500)),
        ] {
            let (health, after) = findings(&[loader(1000), stats], was)[1];
            assert_eq!((health, (after.as_secs_f64() * 1e3).round() as u64), expected, "{was:?} {stats:?}");
        }
    }

    #[test]
    fn a_slow_loader_is_not_waited_for_by_its_own_long_patience() {
        let slow = LinkStats { patience_ms: 1250, ..loader(0) };
        assert_eq!(findings(&[loader(1000), slow], Health::Good)[1], (Health::Slow, ms(600)));
    }

    #[test]
    fn a_cap_on_sending_earns_patience_only_if_all_have_it() {
        let capped = LinkStats { send_cap: Some(1000), patience_ms: 60_000, ..loader(1000) };
        let idle = LinkStats { peaks: PeakRates { link: 1000, ..PeakRates::default() }, ..loader(0) };
        let after = |send_cap| findings(&[capped, LinkStats { send_cap, ..idle }], Health::Good)[1].1;
        assert_eq!([Some(1000), Some(9000), None].map(after), [60_000, 1250, 1250].map(ms));
    }

    #[test]
    fn a_grade_changes_only_if_the_finding_lasts() {
        let (mut grade, mut lines) = (Grade::default(), Lines::new(addr(0), Time::ZERO));
        for at in (0..=1100).step_by(50) {
            assert_eq!(grade.health(), Health::Good);
            lines.advance(ms(at));
            grade.update(
                (if (400..600).contains(&at) { Health::Good } else { Health::Slow }, ms(500)),
                &lines,
            );
        }
        assert_eq!(grade.health(), Health::Slow);
    }
}
