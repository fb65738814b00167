//! Doing without a follower that holds everyone to a trickle.
//!
//! Verdicts compare followers with each other, which shows nothing when all are paced by one. Here
//! they are compared with what they are known to manage. That cannot tell a slow sender from a slow
//! receiver, so it is settled by trial: the likelier is cast out, and stays out while that helps.

use std::collections::BTreeMap;

use super::{entry::Entry, roster::Roster};
use crate::{
    Addr, Note, Time, ms,
    talk::{Gauge, Level, Lines, TRICKLE},
};

const SUSPICION: Time = ms(1000);
/// Time for storage to show that it is quicker, by at least `GAIN`. Each acquittal doubles it.
const TRIAL: Time = ms(3000);
const GAIN: f64 = 1.5;
/// Each acquittal makes it four times as long.
const RESPITE: Time = ms(20_000);

#[derive(Default)]
pub struct Boycott {
    /// Since when everyone has had a trickle, and the most that it was, in bytes a second.
    trickle: Option<(Time, u64)>,
    trial: Option<Trial>,
    /// How often each was acquitted, and until when it is left alone.
    acquitted: BTreeMap<Addr, (u32, Time)>,
}

struct Trial {
    target: Addr,
    began: Time,
    /// What the others received, summed over this many ticks.
    sum: f64,
    ticks: f64,
}

impl Trial {
    fn new(target: Addr, began: Time) -> Self {
        Self { target, began, sum: 0.0, ticks: 0.0 }
    }
}

impl Roster {
    /// Everyone's gauges as one: the busiest links, and what the loaders could receive.
    pub fn gauge(&self) -> Gauge {
        let most = |of: fn(&Gauge) -> u64, loaders_only: bool| {
            let entries = self.entries.values().filter(|entry| entry.is_loading() || !loaders_only);
            entries.map(|entry| of(&entry.gauge)).max().unwrap_or(0)
        };
        let involved = self.entries.values().filter(|entry| entry.is_loading() || !entry.have.is_empty());
        // Neither is proof alone: a shaped link passes one chunk in a flash, and a holder's may be wider than ours.
        let transit = most(|gauge| gauge.transit, true);
        // But if its words alone come late, the queue is at its end, whatever the loaders have yet shown.
        let mut late = self.entries.values().filter(|entry| entry.late_at.is_some());
        let jammed = late.next().filter(|entry| {
            late.next().is_none()
                && self.level == Level::Domain
                && !entry.is_loading()
                && !entry.have.is_empty()
        });
        let inferred =
            transit.min(most(|gauge| gauge.record, false)).max(jammed.map_or(0, |entry| entry.gauge.record));
        Gauge {
            sending: most(|gauge| gauge.sending, false),
            receiving: most(|gauge| gauge.receiving, false),
            unseen: involved.map(|entry| entry.gauge.unseen).max().unwrap_or(0),
            uplink_record: most(|gauge| gauge.uplink_record, false),
            mean: most(|gauge| gauge.mean, true),
            record: most(|gauge| gauge.record, self.entries.values().any(Entry::is_loading)).max(inferred),
            transit,
            waiting_on: None,
        }
    }

    pub(super) fn poll_boycott(&mut self, lines: &mut Lines) {
        match self.boycott.trial.take() {
            Some(trial) => self.boycott.trial = self.review(trial, lines),
            None => self.watch_for_trickle(lines),
        }
        if let Some(entry) = self.boycott.trial.as_ref().and_then(|trial| self.entries.get_mut(&trial.target))
        {
            entry.outcast_until = entry.outcast_until.max(Some(lines.now));
        }
    }

    fn watch_for_trickle(&mut self, lines: &mut Lines) {
        let suspect = self.suspect(lines.now);
        let loaders = self.entries.values().filter(|entry| entry.is_loading()).map(|entry| entry.gauge);
        let rates = loaders.map(|gauge| gauge.receiving.max(gauge.unseen));
        let rate = rates
            .chain(suspect.map(|entry| entry.gauge.sending.max(entry.gauge.unseen)))
            .max()
            .unwrap_or(u64::MAX);
        let (suspect, Gauge { mean, record, .. }) = (suspect.map(|entry| entry.addr), self.gauge());
        let limit = (record as f64 * TRICKLE) as u64;
        // Chunks that land in bunches can leave a whole second empty.
        let usual = mean.min(limit / 2);
        // A choked suspect seems silent now and then, so only the trickle has to be unbroken.
        let began = self.boycott.trickle.or(suspect.map(|_| (lines.now, usual))).filter(|_| rate < limit);
        self.boycott.trickle = began.map(|(since, most)| (since, most.max(rate)));
        if let Some(peer) =
            suspect.filter(|_| began.is_some_and(|(since, _)| lines.waited(since) > SUSPICION))
        {
            lines.note(Note::Judged { level: self.level, peer, verdict: "too slow to wait for" });
            self.boycott.trial = Some(Trial::new(peer, lines.now));
        }
    }

    /// A trial that has helped is followed by another.
    fn review(&mut self, mut trial: Trial, lines: &Lines) -> Option<Trial> {
        let others = self.entries.values().filter(|entry| entry.is_loading() && entry.addr != trial.target);
        let (trickle, rate) =
            (self.boycott.trickle.take()?, others.map(|entry| entry.gauge.receiving).max()?);
        (trial.sum, trial.ticks) = (trial.sum + rate as f64, trial.ticks + 1.0);
        let (times, until) = self.boycott.acquitted.entry(trial.target).or_default();
        let doubling = 1 << (*times).min(6);
        let is_over = lines.waited(trial.began) > TRIAL * doubling;
        if is_over && trial.sum / trial.ticks <= trickle.1 as f64 * GAIN {
            (*times, *until) = (*times + 1, lines.now + RESPITE * doubling * doubling);
            return None;
        }
        self.boycott.trickle = Some(trickle);
        Some(if is_over { Trial::new(trial.target, lines.now) } else { trial })
    }

    /// Of both ends of every link that is backed up, the one that has loaded the most slowly.
    fn suspect(&self, now: Time) -> Option<&Entry> {
        let Gauge { mean, record, .. } = self.gauge();
        let waiters = self.entries.values().filter(|entry| entry.outcast_until.is_none());
        let links = waiters.filter_map(|entry| Some((entry, self.entries.get(&entry.gauge.waiting_on?)?)));
        let ends = links.flat_map(|(waiter, sender)| {
            // Between loading domains, a trickle may be all that the uplinks were built for.
            let may_be_sender = self.level == Level::Domain || !sender.is_loading();
            [(waiter, false), (sender, may_be_sender)]
        });
        let is_spared = |addr| self.boycott.acquitted.get(&addr).is_some_and(|&(_, until)| now < until);
        ends.filter(|(entry, is_likely)| *is_likely || entry.gauge.mean < mean / 4)
            .map(|(entry, _)| entry)
            .filter(|entry| entry.outcast_until.is_none() && !is_spared(entry.addr))
            // A holder that was never much quicker has not failed.
            .filter(|entry| {
                entry.is_loading() || (entry.gauge.sending as f64) < entry.gauge.record as f64 * TRICKLE
            })
            // Loaders that have never come near its speed are the slow ones themselves.
            .filter(|entry| record as f64 > entry.gauge.record as f64 * TRICKLE)
            .min_by_key(|entry| (entry.gauge.mean, entry.addr))
    }
}
