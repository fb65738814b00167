//! Judging followers: who is slow, silent or quarantined, and whose chunks are still counted on.

use std::{collections::BTreeMap, mem};

use chainload_model::{ChunkSet, MAX_CHUNKS};

use super::{Roster, entry::Entry};
use crate::{
    Addr, Note, Time, Want,
    health::{Health, OutlierDetector},
    talk::{Level, Lines, LinkStats},
    timing::{ANSWER, BEAT, IDLE_BEAT, PENALTY, PROOF},
};

/// Heartbeats slow down with each so many followers, so that a planner hears about 100 a second at most.
const FOLLOWERS_PER_BEAT: usize = 25;

impl Roster {
    /// Judges everyone afresh, and writes off those long gone.
    pub fn tick(&mut self, lines: &mut Lines) {
        self.plans_this_tick = 0;
        self.quarantine(lines.now);
        let present = self.entries.values().filter(|entry| entry.health != Health::Silent);
        let detector = OutlierDetector::new(
            present.map(|entry| (entry.addr, &entry.stats, entry.is_loading())),
            &mut self.peak,
        );
        let beat = BEAT * self.entries.len().div_ceil(FOLLOWERS_PER_BEAT) as u32;
        let (collapsed, outrun, mut changed) = (self.collapsed(lines), self.outrun(), Vec::new());
        for entry in self.entries.values_mut() {
            entry.heard = lines.heard(entry.conn).filter(|_| !entry.is_closed).unwrap_or(entry.heard);
            // A link that nobody waits for shows what is asked of it, and not what it can do.
            if entry.is_loading() || detector.is_awaited(entry.addr) {
                entry.tested_speed = entry.stats.speed;
            }
            let has_fallen = entry.stats.has_fallen || collapsed.contains(&entry.addr);
            let stats =
                LinkStats { speed: entry.stats.speed.max(entry.tested_speed), has_fallen, ..entry.stats };
            let finding = detector.grade(entry.addr, &stats, entry.is_loading(), entry.grade.health());
            entry.grade.update(finding, lines);
            let is_silent = entry.is_closed || lines.overdue(entry.conn) > ANSWER - BEAT;
            let delay = if is_silent { lines.now - entry.heard } else { lines.queueing(entry.conn) };
            let late = lines.waited_for_answer(lines.now - delay);
            // A link that trickles answers late again as soon as it has work, unless messages have priority on it.
            let is_behind = entry.is_loading() && entry.grade.health() == Health::Slow;
            if outrun.contains(&entry.addr) {
                entry.outrun_until = lines.now + PROOF;
            }
            let is_suspect = late > IDLE_BEAT
                || lines.now < entry.outrun_until
                || (entry.stats.is_trickling && (entry.is_suspect || late > BEAT || is_behind));
            let health = match () {
                _ if is_silent
                    && late > IDLE_BEAT
                    && self.roll_call.has_failed(entry.addr, entry.heard, lines) =>
                {
                    Health::Dead
                }
                _ if is_silent && (entry.is_closed || entry.grade.health() != Health::Failed) => {
                    Health::Silent
                }
                _ if entry.quarantined_until.is_some() => Health::Quarantined,
                _ if is_suspect => entry.grade.health().max(Health::Slow),
                _ => entry.grade.health(),
            };
            if health != entry.health {
                lines.note(Note::Judged { level: self.level, peer: entry.addr, verdict: health });
            }
            if (health, is_suspect) != (entry.health, entry.is_suspect) {
                (entry.health, entry.is_suspect) = (health, is_suspect);
                changed.push(entry.addr);
            }
            let is_bystander = entry.state.want == Want::Nothing && entry.have.is_empty();
            lines.set_beat(
                entry.conn,
                if is_bystander || entry.is_closed { beat.max(IDLE_BEAT) } else { beat },
            );
        }
        changed.into_iter().for_each(|addr| self.pass_sentence(addr, lines));
    }

    /// One whose link has fallen is granted chunks only while nobody else can read them. They are not waited for after that.
    pub fn cancel_fallen(&mut self, is_head: impl Fn(Addr) -> bool) {
        for entry in
            self.entries.values().filter(|entry| entry.health == Health::Failed && !is_head(entry.addr))
        {
            self.lost.add_all(&self.grants.cancel(entry.addr));
        }
    }

    /// Stops counting on what a follower cannot deliver, or counts on it again.
    fn pass_sentence(&mut self, addr: Addr, lines: &mut Lines) {
        self.is_dirty = true;
        let Some(entry) = self.entries.get_mut(&addr) else { return };
        let was = (entry.is_counted, mem::take(&mut entry.trapped));
        // A slow member has read little that is not on its way round.
        let is_trap = entry.health == Health::Slow && (self.level == Level::Fleet || !entry.is_loading());
        match entry.health {
            Health::Dead => {
                lines.note_failure(addr);
                return drop(self.remove(addr, lines));
            }
            Health::Failed | Health::Quarantined => {
                entry.is_counted = false;
                self.lost.add_all(&self.grants.cancel(addr));
            }
            Health::Silent if !entry.is_suspect || !entry.is_counted => entry.trapped = was.1.clone(),
            _ if is_trap || entry.is_suspect => {
                (entry.is_counted, entry.trapped) =
                    (true, self.grants.forgo(addr, &ChunkSet::all(MAX_CHUNKS)));
                self.lost.add_all(&entry.trapped);
                entry.trapped.add_all(&entry.have);
            }
            _ => {
                entry.is_counted = true;
                self.grants.forgo(addr, &entry.state.forgone);
            }
        }
        self.must_recount |= (entry.is_counted, &entry.trapped) != (was.0, &was.1);
    }

    /// One accuser may be the faulty one itself, so it takes two. One alone secedes instead.
    fn quarantine(&mut self, now: Time) {
        // How many accuse each, and whether any of them is well enough to be believed.
        let mut accusers = BTreeMap::<Addr, (usize, bool)>::new();
        let is_witness = |entry: &&Entry| entry.is_loading() && entry.health != Health::Quarantined;
        for witness in self.present().filter(is_witness) {
            for addr in &witness.state.accused {
                let (count, is_credible) = accusers.entry(*addr).or_default();
                (*count, *is_credible) = (*count + 1, *is_credible || witness.is_able());
            }
        }
        let mut loaders = self.present().filter(is_witness).filter(|entry| entry.is_able()).count();
        for entry in self.entries.values_mut() {
            let is_needed = loaders == 0 && entry.is_loading();
            entry.quarantined_until.take_if(|until| *until < now || is_needed);
            let others = loaders.saturating_sub(entry.is_loading().into());
            let is_accused = accusers
                .get(&entry.addr)
                .is_some_and(|&(count, is_credible)| others > 0 && count > 1 && is_credible);
            if is_accused && entry.quarantined_until.is_none() && entry.health != Health::Silent {
                (entry.quarantined_until, loaders) = (Some(now + PENALTY), others);
            }
        }
    }
}
