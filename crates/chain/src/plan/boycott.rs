//! Doing without a follower that holds everyone to a trickle.
//!
//! Verdicts compare followers with each other, which shows nothing when all are paced by one. Here
//! they are compared with what they are known to manage. That cannot tell a slow sender from a slow
//! receiver, so it is settled by trial: the sender is cast out, and stays out while that helps.

use std::collections::BTreeMap;

use super::{entry::Entry, roster::Roster};
use crate::{
    Addr, Note, Time, ms,
    talk::{Gauge, Level, Lines},
};

/// Under this share of their links, something has failed, and promise 5 no longer binds.
const TRICKLE: f64 = 0.15;
const SUSPICION: Time = ms(1000);
/// Time for storage to show that it is quicker. It doubles with each acquittal, as does the respite.
const TRIAL: Time = ms(3000);
const RESPITE: Time = ms(20_000);
const GAIN: f64 = 1.5;

#[derive(Default)]
pub struct Boycott {
    case: Option<Case>,
    /// How often each was acquitted, and until when it is left alone.
    acquitted: BTreeMap<Addr, (u32, Time)>,
}

struct Case {
    suspect: Addr,
    /// The most that anyone moved while waiting for it, in bytes a second.
    trickle: u64,
    is_cast_out: bool,
    /// When the suspicion began, or the boycott last did any good.
    since: Time,
}

impl Roster {
    /// Everyone's gauges as one: the busiest link, and what the loaders could receive.
    pub fn gauge(&self) -> Gauge {
        let most = |of: fn(&Gauge) -> u64, loaders_only: bool| {
            let entries = self.present().filter(|entry| entry.is_loading() || !loaders_only);
            entries.map(|entry| of(&entry.gauge)).max().unwrap_or(0)
        };
        let is_loading = self.present().any(Entry::is_loading);
        // A shaped link passes one chunk in a flash, and a holder's link may be wider than ours.
        let transit = most(|gauge| gauge.transit, true);
        let inferred = transit.min(most(|gauge| gauge.known, false));
        let known = most(|gauge| gauge.known, is_loading).max(inferred);
        let (sending, receiving) = (most(|gauge| gauge.sending, false), most(|gauge| gauge.receiving, false));
        Gauge { sending, receiving, known, transit, waiting_on: None }
    }

    pub(super) fn poll_boycott(&mut self, lines: &mut Lines) {
        let involved = |suspect| {
            let receiving =
                self.present().filter(|entry| entry.is_loading()).map(|entry| entry.gauge.receiving);
            receiving.fold(self.entries[&suspect].gauge.sending, u64::max)
        };
        let (now, known) = (lines.now, self.gauge().known);
        self.boycott.case = match &self.boycott.case {
            Some(case) if case.is_cast_out => {
                let others = self.present().filter(|entry| entry.is_loading() && entry.addr != case.suspect);
                let traffic = others.map(|entry| entry.gauge.receiving).max();
                let has_helped = traffic.is_some_and(|rate| rate as f64 > case.trickle as f64 * GAIN);
                let (times, until) = self.boycott.acquitted.entry(case.suspect).or_default();
                let doubling = 1 << (*times).min(8);
                let has_failed = !has_helped && lines.waited(case.since) > TRIAL * doubling;
                if has_failed {
                    (*times, *until) = (*times + 1, now + RESPITE * doubling);
                }
                let since = if has_helped { now } else { case.since };
                (traffic.is_some() && !has_failed).then_some(Case { since, ..*case })
            }
            old => self
                .suspect(now)
                .filter(|&suspect| (involved(suspect) as f64) < known as f64 * TRICKLE)
                .map(|suspect| {
                    let old = old.as_ref().filter(|case| case.suspect == suspect);
                    let (trickle, since) = old.map_or((0, now), |case| (case.trickle, case.since));
                    let is_cast_out = lines.waited(since) > SUSPICION;
                    if is_cast_out {
                        lines.note(Note::Judged {
                            level: self.level,
                            peer: suspect,
                            verdict: "too slow to wait for",
                        });
                    }
                    let since = if is_cast_out { now } else { since };
                    Case { suspect, trickle: trickle.max(involved(suspect)), is_cast_out, since }
                }),
        };
        if let Some(case) = self.boycott.case.as_ref().filter(|case| case.is_cast_out)
            && let Some(entry) = self.entries.get_mut(&case.suspect)
        {
            entry.outcast_until = entry.outcast_until.max(Some(now));
        }
    }

    /// Of those that loaders are waiting for, the one that has shown the least.
    fn suspect(&self, now: Time) -> Option<Addr> {
        let waiters = self.present().filter(|entry| entry.outcast_until.is_none());
        let named = waiters.filter_map(|entry| self.entries.get(&entry.gauge.waiting_on?));
        let is_spared = |addr| self.boycott.acquitted.get(&addr).is_some_and(|&(_, until)| now < until);
        // Between loading domains a trickle may be all that the uplinks were built for.
        let suspects = named.filter(|entry| self.level == Level::Domain || !entry.is_loading());
        suspects
            .filter(|entry| entry.outcast_until.is_none() && !is_spared(entry.addr))
            .min_by_key(|entry| (entry.gauge.transit, entry.addr))
            .map(|entry| entry.addr)
    }
}
