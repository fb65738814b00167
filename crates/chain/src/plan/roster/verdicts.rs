//! Judging followers: who is slow, silent or quarantined, and whose chunks are still counted on.

use std::{collections::BTreeMap, mem};

use chainload_model::{ChunkSet, MAX_CHUNKS};

use super::{Roster, entry::Entry};
use crate::{
    Addr, Cause, Level, Note, Part, Proof, Time, Want,
    health::{Health, OutlierDetector, SLOW},
    talk::{Lines, LinkStats},
    timing::{ANSWER, BEAT, DEAD, FAR, IDLE_BEAT, PENALTY, PROOF, SUCCESSION},
};

/// Heartbeats slow down with each so many followers, so that a planner hears about 100 a second at most.
const FOLLOWERS_PER_BEAT: usize = 25;
/// Failures that are told apart. A peer may join under any number of names.
const MAX_WRITTEN_OFF: usize = 64;
/// So many loaders that get on show that a slow one is not just waiting for its source, whose last report may be stale.
const YARDSTICKS: usize = 3;

/// The witness to what followers report of their links, and of each other.
pub struct Verdict(pub(super) ());

impl Roster {
    /// Judges everyone afresh, and writes off those long gone.
    pub fn tick(&mut self, lines: &mut Lines) {
        self.plans_this_tick = self.plans_this_tick.saturating_sub(super::PLACES_PER_TICK);
        self.find_one_way(lines);
        self.quarantine(lines.now);
        self.written_off.values_mut().for_each(|(_, chunks)| chunks.remove_all(&self.held));
        self.written_off.retain(|_, (_, chunks)| !chunks.is_empty());
        let present = self.entries.values().filter(|entry| entry.health != Health::Silent);
        let mut detector = OutlierDetector::new(
            present.map(|entry| (entry.addr, &entry.stats, entry.is_loading())),
            &mut self.peak,
        );
        detector.is_overloaded = self.is_overloaded();
        detector.await_together(self.present().filter(|it| it.state.is_on_disk).map(|it| it.addr));
        let beat = BEAT * self.entries.len().div_ceil(FOLLOWERS_PER_BEAT) as u32;
        let (collapsed, outrun, mut changed) = (self.collapsed(lines), self.outrun(), Vec::new());
        // A slow peer's queue looks like distance. But our lines to members were measured before any chunk flowed.
        let may_be_far = self.level == Level::Fleet || self.present().any(|it| lines.distance(it.conn) > FAR);
        // Its word may be waiting for our thread.
        let grace = if lines.may_be_busy(self.level) { DEAD } else { ANSWER - BEAT };
        self.is_shared = lines.may_be_busy(self.level);
        // Hundreds of small versions would otherwise add up to tens of thousands of beats a second.
        let beat = if self.is_shared { beat.max(IDLE_BEAT) } else { beat };
        // That one has all the lanes, which leave it no upload to show whether the others have healed.
        let has_sole_exporter = self.level == Level::Domain
            && self.present().filter(|it| it.is_loading() && it.health == Health::Good).count() == 1;
        let mut departed = Vec::new();
        for entry in self.entries.values_mut() {
            entry.heard = lines.heard(entry.conn).filter(|_| !entry.is_closed).unwrap_or(entry.heard);
            // A link that nobody waits for shows what is asked of it, and not what it can do.
            if entry.is_loading() || detector.is_awaited(entry.addr) {
                entry.tested_speed = entry.stats.speed;
            }
            let has_fallen = entry.stats.has_fallen || collapsed.contains(&entry.addr);
            let (speed, is_far) =
                (entry.stats.speed.max(entry.tested_speed), may_be_far && entry.stats.is_far);
            let stats = LinkStats { speed, has_fallen, is_far, ..entry.stats };
            let finding = detector.grade(entry.addr, &stats, entry.is_loading(), entry.grade.health());
            // Holders of parts share a loader's link, so none of them is asked for all that it can give.
            let is_excused = (entry.grade.health(), finding.0) == (Health::Good, Health::Slow)
                && !(entry.is_loading()
                    || entry.holds(&Part::WHOLE)
                    || detector.starves_a_loader(entry.addr));
            let was_slow = entry.grade.is_slow();
            entry.grade.update(if is_excused { (Health::Good, Time::ZERO) } else { finding }, lines);
            let is_in_doubt = has_sole_exporter && entry.is_loading() && detector.may_be_crowded_out(&stats);
            entry.grade.doubt(is_in_doubt, lines.now);
            // Fetches from a slow link stall. If more than that was wrong with it, it is soon accused again.
            entry.quarantine.take_if(|_| was_slow && !entry.grade.is_slow());
            let is_silent = entry.is_closed || lines.overdue(entry.conn) > grace;
            let delay = if is_silent { lines.now - entry.heard } else { lines.queueing(entry.conn) };
            let late = lines.waited_for_answer(lines.now - delay);
            // A link that trickles answers late again as soon as it has work, unless messages have priority on it.
            let is_behind = entry.is_loading() && entry.grade.health() == Health::Slow;
            if outrun.contains(&entry.addr) {
                entry.outrun_until = lines.now + PROOF;
            }
            let is_crawling = lines.now < entry.outrun_until
                || (entry.stats.is_trickling && (entry.is_suspect || late > BEAT || is_behind));
            let may_be_succeeded = self.level == Level::Fleet && entry.is_closed && entry.state.loaders > 1;
            let is_overdue = late > if may_be_succeeded { SUCCESSION } else { IDLE_BEAT };
            let is_suspect = is_overdue || (is_crawling && !is_far) || entry.one_way_since.is_some();
            let is_gone = is_silent && is_overdue;
            let death = is_gone.then(|| self.roll_call.failure(entry.addr, entry.heard, lines)).flatten();
            // With no proof it is only forgotten. The roll call then misses it, so nothing is read again.
            if is_gone && death.is_none() && self.roll_call.keeps_away(entry.addr, entry.heard, lines) {
                departed.push(entry.addr);
            }
            let health = match () {
                _ if death.is_some() => Health::Dead,
                _ if is_silent && (entry.is_closed || entry.grade.health() != Health::Failed) => {
                    Health::Silent
                }
                _ if entry.quarantine.is_some() => Health::Quarantined,
                _ if is_suspect => entry.grade.health().max(Health::Slow),
                _ => entry.grade.health(),
            };
            if health != entry.health {
                lines.note(Note::Judged { level: self.level, peer: entry.addr, verdict: health });
            }
            if (health, is_suspect) != (entry.health, entry.is_suspect) {
                (entry.health, entry.is_suspect) = (health, is_suspect);
                let proof = match health {
                    Health::Failed => Some(Proof::new(Verdict(()), Cause::Fallen(entry.addr))),
                    Health::Quarantined => entry.quarantine.map(|(_, proof)| proof),
                    _ => death,
                };
                changed.push((entry.addr, proof));
            }
            let is_bystander = entry.state.want == Want::Nothing && entry.have.is_empty();
            // Beats that wait seconds in a queue tell nothing, and can take half of a link that crawls.
            let is_queued = lines.round_trip_of(entry.conn) > DEAD;
            lines.set_beat(
                entry.conn,
                if is_bystander || entry.is_closed || is_queued { beat.max(IDLE_BEAT) } else { beat },
            );
        }
        // The last able loader was probably held up by the one that has just been judged.
        let mut able =
            self.entries.values_mut().filter(|it| !changed.is_empty() && it.is_loading() && it.is_able());
        if let (Some(last), None) = (able.next(), able.next()) {
            last.grade.start_afresh();
        }
        changed.into_iter().for_each(|(addr, proof)| self.pass_sentence(addr, proof, lines));
        for addr in departed {
            self.grants.account.handle_used(&self.grants.granted_to(addr));
            self.remove(addr, lines);
        }
    }

    /// Whether half of those who take part are short of CPU. To move work between them would then only add to it.
    pub fn is_overloaded(&self) -> bool {
        let all = self.present().filter(|entry| entry.is_loading() || !entry.have.is_empty());
        let short = all.clone().filter(|entry| entry.stats.is_short_of_cpu).count();
        short > 0 && short * 2 >= all.count()
    }

    /// Whether it is judged slow while several other loaders get on.
    pub fn is_straggler(&self, addr: Addr) -> bool {
        let gets_on = |it: &Entry| {
            it.is_loading()
                && it.is_able()
                && it.stats.receiving as f64 > it.stats.peaks.link as f64 * SLOW / 2.0
        };
        self.entries.get(&addr).is_some_and(|it| it.is_loading() && it.grade.is_slow())
            && self.present().filter(|it| gets_on(it)).count() >= YARDSTICKS
    }

    /// One whose link has fallen is granted chunks only while nobody else can read them. They are not waited for after that.
    pub fn cancel_fallen(&mut self, is_head: impl Fn(Addr) -> bool) {
        let fallen = self.entries.values().filter(|it| it.health == Health::Failed && !is_head(it.addr));
        let granted = fallen.filter(|entry| !self.grants.granted_to(entry.addr).is_empty());
        for (addr, proof) in Vec::from_iter(granted.filter_map(|entry| Some((entry.addr, entry.failure?)))) {
            self.write_off(addr, proof);
        }
    }

    /// What it gives up is read again for this reason. A lender's reads are in its borrower's grant.
    pub fn note_outpaced(&mut self, addr: Addr, lines: &mut Lines) {
        let proof = Proof::new(Verdict(()), Cause::Outpaced(addr));
        lines.note(Note::Proven { proof, chunks: None });
        let is_loading = self.entries[&addr].is_loading();
        if self.written_off.len() < MAX_WRITTEN_OFF {
            let granted = if is_loading { self.grants.granted_to(addr) } else { self.grants.granted() };
            self.written_off.entry(addr).or_insert((proof, ChunkSet::default())).1.add_all(&granted);
        }
    }

    /// If members have found every way out of that domain faulty, or its planner silent.
    pub fn wall(&self, accused: &[Addr], domain: Addr, lines: &Lines) -> Option<Proof> {
        let faulty = Proof::new(Verdict(()), Cause::Faulty(domain));
        accused.contains(&domain).then(|| lines.silence(domain).unwrap_or(faulty))
    }

    /// Stops counting on what a follower holds, and takes its grant as read.
    fn write_off(&mut self, addr: Addr, proof: Proof) {
        let Some(entry) = self.entries.get_mut(&addr) else { return };
        let granted = self.grants.cancel(addr);
        self.grants.account.handle_used(&granted);
        self.lost.add_all(&granted);
        // Once there are many, this failure is named for the chunks of an earlier one too.
        let is_full = self.written_off.len() >= MAX_WRITTEN_OFF && !self.written_off.contains_key(&addr);
        let name = self.written_off.keys().next().copied().filter(|_| is_full).unwrap_or(addr);
        let (why, chunks) = self.written_off.entry(name).or_insert((proof, ChunkSet::default()));
        chunks.add_all(&granted);
        chunks.add_all(&entry.have);
        self.must_recount |= entry.failure.is_none();
        (*why, entry.failure) = (proof, Some(proof));
    }

    /// Stops counting on what a follower cannot deliver, or counts on it again.
    fn pass_sentence(&mut self, addr: Addr, proof: Option<Proof>, lines: &mut Lines) {
        self.is_dirty = true;
        let Some(entry) = self.entries.get_mut(&addr) else { return };
        let was = (entry.failure, mem::take(&mut entry.trapped));
        // A slow member has read little that is not on its way round.
        let is_trap = entry.health == Health::Slow && (self.level == Level::Fleet || !entry.is_loading());
        match (entry.health, proof) {
            (Health::Dead, Some(proof)) => {
                lines.note_failure(addr, proof);
                self.write_off(addr, proof);
                return drop(self.remove(addr, lines));
            }
            (_, Some(proof)) => return self.write_off(addr, proof),
            (Health::Silent, _) if !entry.is_suspect || entry.failure.is_some() => {
                entry.trapped = was.1.clone()
            }
            _ if is_trap || entry.is_suspect => {
                (entry.failure, entry.trapped) = (None, self.grants.forgo(addr, &ChunkSet::all(MAX_CHUNKS)));
                self.lost.add_all(&entry.trapped);
                entry.trapped.add_all(&entry.have);
            }
            _ => {
                entry.failure = None;
                self.grants.forgo(addr, &entry.state.forgone);
            }
        }
        self.must_recount |= (entry.failure, &entry.trapped) != (was.0, &was.1);
    }

    /// One accuser may be the faulty one itself, so it takes two. One alone secedes instead, often before
    /// the next has called, so its word stands for a while after it has gone.
    fn quarantine(&mut self, now: Time) {
        // How many accuse each, and one of them who is well enough to be believed.
        let mut accusers = BTreeMap::<Addr, (usize, Option<Addr>)>::new();
        let is_witness = |entry: &&Entry| entry.is_loading() && entry.health != Health::Quarantined;
        let has_just_left = self.entries.values().filter(|entry| entry.is_closed);
        for witness in self.present().chain(has_just_left).filter(is_witness) {
            let is_credible =
                witness.is_able() || (witness.is_closed && witness.grade.health() <= Health::Halved);
            for addr in &witness.state.accused {
                let (count, credible) = accusers.entry(*addr).or_default();
                (*count, *credible) = (*count + 1, credible.or(is_credible.then_some(witness.addr)));
            }
        }
        let earlier = self.entries.values().filter_map(|entry| Some((entry.addr, entry.accuser?)));
        for (addr, (by, at)) in earlier {
            if now < at + PENALTY && !self.entries.contains_key(&by) {
                accusers.entry(addr).and_modify(|(count, _)| *count += 1);
            }
        }
        let mut loaders = self.present().filter(is_witness).filter(|entry| entry.is_able()).count();
        for entry in self.entries.values_mut() {
            let is_needed = loaders == 0 && entry.is_loading();
            entry.quarantine.take_if(|(until, _)| *until < now || is_needed);
            let others = loaders.saturating_sub(entry.is_loading().into());
            let (count, credible) = accusers.get(&entry.addr).copied().unwrap_or_default();
            entry.accuser = credible.map(|by| (by, now)).or(entry.accuser);
            let is_accused = others > 0 && count > 1 && credible.is_some();
            if is_accused && entry.quarantine.is_none() && entry.health != Health::Silent {
                let proof = Proof::new(Verdict(()), Cause::Faulty(entry.addr));
                (entry.quarantine, loaders) = (Some((now + PENALTY, proof)), others);
                entry.quarantines = entry.quarantines.saturating_add(1);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::talk::{Message, Role};

    #[test]
    fn a_quarantine_ends_early_only_if_a_slow_link_has_healed() {
        let lasts = |was| {
            let (mut roster, mut lines) = Roster::of_early_loaders(&[0; 3]);
            let entry = roster.entries.values_mut().next().unwrap();
            entry.quarantine = Some((PENALTY, Proof::new(Verdict(()), Cause::Faulty(entry.addr))));
            entry.grade.update((was, Time::ZERO), &lines);
            for beat in 1..8 {
                lines.advance(BEAT * beat);
                for entry in roster.entries.values_mut() {
                    entry.stats = LinkStats { speed: 1000, receiving: 1000, ..LinkStats::default() };
                    lines.handle_message(entry.conn, &Message::Pong);
                }
                roster.tick(&mut lines);
            }
            roster.present().any(|entry| entry.health == Health::Quarantined)
        };
        assert_eq!([Health::Good, Health::Slow].map(lasts), [true, false]);
    }

    #[test]
    fn followers_that_come_and_die_without_end_leave_few_records_and_every_chunk_accounted_for() {
        let (mut roster, mut lines) =
            (Roster::new(Level::Domain), Lines::new(([10, 0, 0, 1], 1).into(), Time::ZERO));
        for port in 0..2000 {
            let (follower, have) = (([10, 0, 0, 2], port).into(), ChunkSet::from_iter([port.into()]));
            let (state, permit, spent) = Default::default();
            let join = Message::Join { level: Level::Domain, follower, state, have, permit, spent };
            roster.handle_message(lines.add(Role::New), join, &mut lines);
            roster.entries.get_mut(&follower).unwrap().health = Health::Dead;
            roster.pass_sentence(
                follower,
                Some(Proof::new(Verdict(()), Cause::Faulty(follower))),
                &mut lines,
            );
        }
        assert!(roster.written_off.len() <= 64, "{} records", roster.written_off.len());
        assert_eq!(roster.written_off.values().map(|(_, chunks)| chunks.len()).sum::<u64>(), 2000);
    }
}
