//! Judging followers: who is slow, silent or cast out, and whose chunks are still counted on.

use std::{collections::BTreeMap, mem};

use super::{Roster, entry::Entry};
use crate::{
    Addr, Note, Time, Want,
    health::{Health, Jury},
    talk::{Gauge, Level, Lines},
    timing::{ANSWER, BEAT, DEAD, IDLE_BEAT, PENALTY},
};

/// Beats slow down with each so many followers, so that a planner hears about 100 a second at most.
const FOLLOWERS_PER_BEAT: usize = 25;

impl Roster {
    /// Judges everyone afresh, and writes off those long gone.
    pub fn tick(&mut self, lines: &mut Lines) {
        self.plans_this_tick = 0;
        self.cast_out(lines.now);
        let present = self.entries.values().filter(|entry| entry.health != Health::Silent);
        let jury =
            Jury::new(present.map(|entry| (entry.addr, &entry.gauge, entry.is_loading())), &mut self.peak);
        let beat = BEAT * self.entries.len().div_ceil(FOLLOWERS_PER_BEAT) as u32;
        let mut changed = Vec::new();
        for entry in self.entries.values_mut() {
            let late = entry.closed_at.map_or_else(|| lines.overdue(entry.conn), |at| lines.waited(at));
            // Once storage helps, less is asked of a slow holder. What counts is what it managed alone.
            let is_relieved = entry.grade == Health::Slow && !entry.is_loading();
            entry.managed = entry.gauge.speed.max(if is_relieved { entry.managed } else { 0 });
            let grade = jury.grade(
                entry.addr,
                &Gauge { speed: entry.managed, ..entry.gauge },
                entry.is_loading(),
                entry.grade,
            );
            // A node that a bypass has squeezed recovers within this time.
            entry.regraded = (grade != entry.grade).then(|| entry.regraded.unwrap_or(lines.now));
            if entry.regraded.is_some_and(|since| lines.waited(since) >= BEAT * 2) {
                entry.grade = grade;
            }
            let health = match () {
                _ if late > DEAD => Health::Dead,
                _ if late > ANSWER - BEAT || entry.closed_at.is_some() => Health::Silent,
                _ if entry.outcast_until.is_some() => Health::Outcast,
                _ => entry.grade,
            };
            if mem::replace(&mut entry.health, health) != health {
                lines.note(Note::Judged { level: self.level, peer: entry.addr, verdict: health });
                changed.push(entry.addr);
            }
            let is_bystander = entry.standing.want == Want::Nothing && entry.have.is_empty();
            lines.set_beat(entry.conn, if is_bystander { beat.max(IDLE_BEAT) } else { beat });
        }
        changed.into_iter().for_each(|addr| self.pass_sentence(addr, lines));
    }

    /// Stops counting on what a follower cannot deliver, or counts on it again.
    fn pass_sentence(&mut self, addr: Addr, lines: &mut Lines) {
        self.is_dirty = true;
        let Some(entry) = self.entries.get_mut(&addr) else { return };
        let was = (entry.is_counted, mem::take(&mut entry.trapped));
        match entry.health {
            Health::Dead => return drop(self.remove(addr, lines)),
            Health::Silent => entry.trapped = was.1.clone(),
            Health::Failed | Health::Outcast => {
                entry.is_counted = false;
                self.lost.add_all(&self.ledger.cancel(addr));
            }
            // A slow member has read little that is not on its way round. Its domain could not read that again anyway.
            Health::Slow if self.level == Level::Fleet || !entry.is_loading() => {
                let forgone = self.ledger.forgo(addr);
                self.lost.add_all(&forgone);
                (entry.is_counted, entry.trapped) = (true, forgone);
                entry.trapped.add_all(&entry.have);
            }
            _ => entry.is_counted = true,
        }
        self.must_recount |= (entry.is_counted, &entry.trapped) != (was.0, &was.1);
    }

    /// One accuser may be the faulty one itself, so it takes two. One alone secedes instead.
    fn cast_out(&mut self, now: Time) {
        // How many accuse each, and whether any of them is well enough to be believed.
        let mut accusers = BTreeMap::<Addr, (usize, bool)>::new();
        let is_witness = |entry: &&Entry| entry.is_loading() && entry.health != Health::Outcast;
        for witness in self.present().filter(is_witness) {
            for addr in &witness.standing.accused {
                let (count, is_credible) = accusers.entry(*addr).or_default();
                (*count, *is_credible) = (*count + 1, *is_credible || witness.is_able());
            }
        }
        let mut loaders = self.present().filter(is_witness).filter(|entry| entry.is_able()).count();
        for entry in self.entries.values_mut() {
            let is_needed = loaders == 0 && entry.is_loading();
            entry.outcast_until.take_if(|until| *until < now || is_needed);
            let others = loaders.saturating_sub(entry.is_loading().into());
            let is_accused = accusers
                .get(&entry.addr)
                .is_some_and(|&(count, is_credible)| others > 0 && count > 1 && is_credible);
            if is_accused && entry.outcast_until.is_none() && entry.health != Health::Silent {
                (entry.outcast_until, loaders) = (Some(now + PENALTY), others);
            }
        }
    }
}
