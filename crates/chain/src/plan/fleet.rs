//! The fleet planner orders domains into a ring, and shares one read of storage among them. It
//! talks only to domain planners, and hears of chunks only in batches, as they leave storage.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    mem,
};

use chainload_model::{ChunkSet, MAX_CHUNKS};

use super::{
    grants::{
        handover::Handover,
        hedges::{Hedges, Taker},
        inquiry::{Hope, Inquiry, Missing},
        permits,
        read_rates::{ReadRates, Scope},
        recruiting::{Need, Recruiting},
        share::Share,
        turns::Turns,
    },
    roster::{Roster, entry::Entry},
    topology::{ring::Ring, sites},
};
use crate::{
    Addr, Budget, Level, Note, Part, Source, Time, Want,
    health::Health,
    ms,
    talk::{Command, ConnId, Lines, Message, Permit, Route, Way},
    timing::{BEAT, FAR, IDLE_BEAT, PENALTY, SUCCESSION},
};

/// Everyone stays in touch this long after the last load, in case another follows.
const LINGER: Time = ms(2000);
/// Each costs a connection between planners, and one for each lane.
const MAX_STANDBYS: usize = 4;
/// Where parts outnumber heads, all have their turns in about the second of these. A turn lasts at least the first.
const TURN: (Time, Time) = (ms(2000), ms(20_000));
/// Idle domains that are summoned as soon as no loader can read storage.
const FIRST_RECRUITS: usize = 2;
/// Of the usual 32, which is a sixteenth of what is read.
const FEW_HEADS: u32 = 2;

/// How many lenders are told our name for a version at once. Some may have begun to load it since they lent.
pub const NAME_CALLS: usize = 4;

#[derive(Default)]
pub struct FleetPlanner {
    pub roster: Roster,
    pub share: Share,
    stealing: bool,
    routes: BTreeMap<Addr, Route>,
    /// Those who were last dealt out to read chunks.
    dealt: Vec<Addr>,
    turns: Turns,
    handover: Handover,
    hedges: Hedges,
    recruiting: Recruiting,
    /// Domains have been told to recruit, and so is each that joins.
    has_recruited: bool,
    /// Chunks that a census has asked about. A domain that joins later may have imported them.
    missed: ChunkSet,
    inquiry: Inquiry,
    /// When those who blame their storage were last told to wait.
    reassured: Time,
    /// Since when storage has failed every loader, and refused none.
    outage_began: Time,
    /// See [`Permit::turn`].
    turn: u16,
    /// When it began, and how many chunks had landed by then.
    turn_began: (Time, u64),
    born: Time,
    last_wanted: Time,
}

impl FleetPlanner {
    pub fn new(stealing: bool, budget: Budget, now: Time) -> Self {
        Self {
            roster: Roster::new(Level::Fleet),
            share: Share::new(budget),
            stealing,
            turn_began: (now, 0),
            born: now,
            last_wanted: now,
            outage_began: now,
            ..Self::default()
        }
    }

    /// Someone wants the version, whether or not we hear of it.
    pub fn note_wanted(&mut self, now: Time) {
        self.last_wanted = now;
    }

    /// Whether this version is drawing on the storage budget.
    fn is_reading(&self) -> bool {
        !self.routes.is_empty() && self.roster.lacking() > 0
    }

    /// Whether nothing is being read, and only for want of a turn or of the cap.
    fn awaits_share(&self, now: Time) -> bool {
        let is_unpaid = || self.share.purse.is_waiting(now) && self.roster.grants.granted().is_empty();
        (self.share.readers == 0 || is_unpaid()) && self.is_reading()
    }

    pub fn handle_domain(&mut self, conn: ConnId, message: Message, lines: &mut Lines) {
        match message {
            Message::Sizes(sizes) => return self.share.purse.handle_sizes(sizes),
            Message::Unpaid(bytes) => return self.share.purse.handle_unpaid(bytes),
            Message::Report(ref report) => self.share.purse.forfeit(&report.spent),
            _ => {}
        }
        if let Some(joined) = self.roster.handle_message(conn, message, lines) {
            self.routes.remove(&joined);
            self.roster.lost.add_all(&self.missed.common(&self.roster.grants.pool));
            if self.has_recruited {
                self.roster.command(joined, Command::Recruit, lines);
            }
        }
        for (domain, late) in self.roster.late.drain(..) {
            self.hedges.handle_late(domain, &late, lines.now);
        }
    }

    /// Returns false once there is nothing left to plan.
    pub fn poll(&mut self, is_tick: bool, seats: &[Addr], lines: &mut Lines) -> bool {
        if is_tick {
            self.roster.tick(lines);
            let scope = Scope { may_cancel: false, has_sole_permit: self.share.readers == 1 };
            ReadRates::review(&mut self.roster, scope);
        }
        let is_wanted = self.roster.entries.values().any(|entry| entry.state.want != Want::Nothing);
        let was_calling = !self.roster.roll_call.is_over() || !self.roster.roll_call.is_complete();
        if is_wanted {
            self.last_wanted = lines.now;
            if is_tick || was_calling || self.roster.is_dirty {
                self.call_roll(seats, lines);
            }
        }
        // While seniority changes, domains come and go one by one. A new planner for each would summon everyone again.
        let is_deserted = self.roster.is_deserted() && self.born + BEAT < lines.now;
        if is_deserted || self.last_wanted + LINGER < lines.now {
            self.roster.dismiss(lines);
            return false;
        }
        self.roster.recount();
        let lost = self.roster.take_census(lines).unwrap_or_default();
        self.missed.add_all(&lost);
        self.share.purse.forfeit(&lost);
        self.share.purse.settle(&self.roster, lines);
        if !self.roster.roll_call.is_over() {
            // In mid-load, a domain that has changed its planner too imports nothing until it has a route.
            let is_unfed = |it: &Entry| it.is_loading() && it.state.was_fed && it.state.fed_by.is_none();
            if self.born + BEAT <= lines.now
                && self.roster.present().any(is_unfed)
                && self.roster.take_dirty()
            {
                self.reroute(lines);
            }
            return true;
        }
        if is_tick || self.roster.is_dirty {
            self.roster.refuse_stranded(lines);
        }
        if self.roster.is_dirty && !self.share.has_asked() {
            self.share.ask(&self.roster, &self.handover, lines);
        }
        if self.share.is_awaited(lines) {
            return true;
        }
        self.roster.is_dirty |= self.share.settle() | self.handover.poll(self.share.slots(), &self.roster);
        let is_dirty = self.roster.take_dirty();
        let has_moved_on = (is_dirty || (is_tick && !self.roster.is_dirty)) && self.review_slices(lines);
        if is_dirty || has_moved_on {
            self.reroute(lines);
        }
        if is_dirty || is_tick {
            self.roster.spread_manifest(self.manifest_source(lines), lines);
            self.refill_pool();
            self.take_turns(lines);
            self.inquire(lines);
        }
        // One far domain may only be behind a queue, so reads that have begun are not stopped for it.
        let may_wait = || lines.typical_round_trip() > FAR || self.roster.grants.granted().is_empty();
        let was_hasty = self.roster.roll_call.was_hasty(lines) && may_wait();
        let reading = self.handover.reading(&self.roster);
        if !was_hasty && !self.roster.is_anyone_spared && !self.misses_a_domain(lines) {
            self.grant(lines);
        }
        // The schedule must hear at once of a slot that is taken, or it might deal it again.
        if is_tick || is_dirty || reading < self.handover.reading(&self.roster) {
            self.share.ask(&self.roster, &self.handover, lines);
        }
        if is_tick {
            self.withdraw_needless(lines);
        }
        if is_tick && self.stealing && !self.hedges.is_idle() && !self.roster.is_overloaded() {
            self.hedge(lines);
        }
        self.share.order(&self.roster, lines);
        true
    }

    /// Returns whether heads must be dealt again, since a slice has been read or lost, or a turn is over.
    fn review_slices(&mut self, lines: &Lines) -> bool {
        let Roster { grants, wanted, held, .. } = &self.roster;
        let is_unread = |slice: &&Part| slice.listed().is_some_and(|it| wanted.count(&it.without(held)) > 0);
        let unread = Part::union(grants.slices.iter().filter(is_unread)).or_whole();
        let parts = grants.slices.iter().filter(is_unread).count().max(1) as u32;
        let heads = self.routes.values().map(|it| it.permit.heads).sum::<u32>();
        // Under a tight cap, a short turn would end before each head has had a chunk.
        let has_read = grants.landed - self.turn_began.1 >= heads.into();
        let length = if has_read { (TURN.1 * heads / parts).clamp(TURN.0, TURN.1) } else { TURN.1 };
        let is_over = self.has_parts() && heads > 0 && self.turn_began.0 + length <= lines.now;
        if is_over {
            (self.turn, self.turn_began) = (self.turn.wrapping_add(heads as u16), (lines.now, grants.landed));
            let permits = self.routes.iter().map(|(addr, route)| (addr, &route.permit));
            permits::end_turn(permits, &mut self.roster, lines.now);
        }
        is_over | (mem::replace(&mut self.roster.unread, unread) != self.roster.unread)
    }

    fn has_parts(&self) -> bool {
        self.roster.grants.slices.len() > 1
    }

    fn call_roll(&mut self, seats: &[Addr], lines: &mut Lines) {
        let domains = || self.roster.present().map(|entry| &entry.state);
        let need = match () {
            _ if domains().all(|it| it.want == Want::Nothing) => Need::Nobody,
            // Most domains have at least two idle agents, if they have any.
            _ if self.can_anyone_read() => match self.share.lacking_readers(lines.now) {
                0 => Need::Nobody,
                readers => Need::Speed(readers.div_ceil(2).into()),
            },
            _ if domains().any(|it| it.blame.by_any) => Need::Everyone,
            _ => Need::Access(FIRST_RECRUITS),
        };
        if need != Need::Nobody && !mem::replace(&mut self.has_recruited, true) {
            self.roster.tell_all(&Message::Command(Command::Recruit), lines);
        }
        self.roster.call_roll(seats, self.recruiting.count(need, lines.is_large_fleet, lines.now), lines);
    }

    fn is_complete(&self, lines: &Lines) -> bool {
        self.roster.is_whole(lines) && !self.roster.present().any(|entry| entry.state.is_incomplete)
    }

    /// Whether we have taken over in mid-load, and a domain that was feeding another has yet to find a planner.
    /// Its seat may be vacant, so no roll call would miss it. Reads under earlier grants go on meanwhile.
    fn misses_a_domain(&self, lines: &Lines) -> bool {
        let domains = || self.roster.present().map(|entry| &entry.state);
        let has_come =
            |addr| self.roster.entries.contains_key(&addr) || domains().any(|it| it.deposed.contains(&addr));
        let is_alone = || domains().nth(1).is_none() && domains().any(|it| it.was_fed);
        lines.waited(self.born) < SUCCESSION
            && (is_alone() || !domains().filter_map(|it| it.fed_by).all(has_come))
    }

    /// What may exist somewhere goes only to a domain that has never read it.
    fn grant(&mut self, lines: &mut Lines) {
        let is_complete = self.is_complete(lines);
        let mut known = self.roster.trapped();
        known.add_all(&self.roster.grants.forgone());
        let trapped = if is_complete { known } else { ChunkSet::all(self.roster.chunk_count().unwrap_or(0)) };
        let under_census =
            if self.roster.awaits_census() { self.roster.queried().clone() } else { ChunkSet::default() };
        let Roster { entries, grants, .. } = &mut self.roster;
        let barred = |addr| {
            let entry = entries
                .get(&addr)
                .filter(|_| self.routes.get(&addr).is_some_and(|route| route.permit.heads > 0))?;
            let mut barred = entry.declined.common(&trapped);
            barred.add_all(&entry.have);
            barred.add_all(&under_census);
            barred.add_all(&entry.state.forgone);
            Some(barred)
        };
        for (domain, command) in grants.poll_commands(barred, &mut self.share.purse, self.stealing, lines.now)
        {
            let Command::Grant(mut chunks) = command else {
                self.roster.command(domain, command, lines);
                continue;
            };
            for (proof, lost) in self.roster.prove_lost(&chunks, lines) {
                chunks.remove_all(&lost);
                self.roster.command(domain, Command::Regrant(lost, proof), lines);
            }
            if !chunks.is_empty() {
                self.roster.command(domain, Command::Grant(chunks), lines);
            }
        }
    }

    /// A domain that was absent, late or slow may turn out to hold, or to be reading, what has since been granted to another.
    fn withdraw_needless(&mut self, lines: &mut Lines) {
        let mut needless = self.roster.grants.granted_twice();
        needless.add_all(&self.roster.held);
        for (domain, command) in self.roster.grants.withdraw(&needless.without(&self.hedges.granted)) {
            self.roster.command(domain, command, lines);
        }
    }

    fn hedge(&mut self, lines: &mut Lines) {
        let count = self.roster.chunk_count().unwrap_or(0);
        let Roster { entries, grants, held, read_rates, .. } = &mut self.roster;
        let most = |it: &Entry| {
            Some((it.addr, read_rates.at_most(it.addr)? as f64 / f64::from(it.state.chunk_bytes.max(1))))
        };
        self.hedges.slow = entries.values().filter_map(most).collect();
        let readers = self.routes.iter().filter(|(_, route)| route.permit.heads > 0);
        let takers: Vec<_> = readers
            .filter_map(|(addr, _)| entries.get(addr))
            .filter(|it| it.is_able() && it.state.storage_failures == 0)
            .filter_map(|it| Some(Taker { addr: it.addr, pace: it.pace?, declined: &it.declined }))
            .collect();
        for (domain, chunks) in
            self.hedges.poll(&takers, (count, held), grants, &mut self.share.purse, lines.now)
        {
            lines.note(Note::Hedge { domain, chunks: chunks.len() });
            self.roster.command(domain, Command::Grant(chunks), lines);
        }
    }

    /// Whether any node that wants the version can read its own storage, as far as we know.
    fn can_anyone_read(&self) -> bool {
        self.roster.unblamed().any(|domain| domain.storage_failures == 0)
    }

    /// Where fetchers get a manifest that no node has, and how many may go there at once.
    fn manifest_source(&self, lines: &Lines) -> (Source, usize) {
        // A whole domain may be cut off from storage, so the next turn goes to another.
        let domains = self.roster.present().map(|entry| &entry.state);
        let lenders = domains.flat_map(|domain| {
            let wasted: u32 = domain.lenders.iter().map(|&lender| self.turns.rank(lender)).sum();
            domain.lenders.iter().map(move |&it| (it, (self.turns.rank(it), wasted, domain.blame.by_any)))
        });
        match lenders.min_by_key(|&(_, rank)| rank) {
            Some((lender, _)) if !self.can_anyone_read() => (Source::Lender(lender), 1),
            _ => (
                Source::Storage,
                self.share.whole.readers.div_ceil(if lines.has_many_versions { 16 } else { 2 }) as usize,
            ),
        }
    }

    fn take_turns(&mut self, lines: &Lines) {
        let now = lines.now;
        let domains = || self.roster.present().map(|entry| &entry.state);
        let named = match self.manifest_source(lines).0 {
            Source::Lender(_) if self.awaits_share(now) => Vec::new(),
            Source::Lender(_) if self.is_reading() => self.dealt.clone(),
            Source::Lender(lender) if domains().any(|it| it.want == Want::Manifest) => vec![lender],
            _ => Vec::new(),
        };
        self.turns.watch(named, self.roster.held.len(), now);
        if !domains().any(|domain| domain.blame.is_reading)
            && let Some(was_first) = self.turns.poll(now)
        {
            self.roster.is_dirty = true;
            if was_first {
                self.inquiry.put_off();
            }
        }
    }

    fn inquire(&mut self, lines: &mut Lines) {
        let blames = || self.roster.present().map(|entry| entry.state.blame);
        let is_reading = blames().any(|blame| blame.is_reading);
        let awaits_share = self.awaits_share(lines.now);
        // A part may have no head, or no lender, until the others have been read.
        let is_taking_turns =
            self.has_parts() && self.can_anyone_read() && !self.roster.grants.granted().is_empty();
        // Everyone has tried storage, and has a further turn as others fail. Starving loads would all read the moment it is back.
        if self.can_anyone_read() || blames().any(|blame| blame.by_any) || !self.is_reading() {
            self.outage_began = lines.now;
        }
        let is_outage = self.outage_began + PENALTY < lines.now;
        let must_wait = is_outage || is_taking_turns || awaits_share || is_reading;
        if must_wait && self.reassured + IDLE_BEAT <= lines.now {
            self.reassured = lines.now;
            self.roster.tell_all(&Message::Command(Command::Wait), lines);
        }
        if is_reading || awaits_share {
            self.inquiry.put_off();
        }
        self.inquiry.note_held(&self.roster.held);
        // A census holds the inquiry up, and does not begin it again.
        if self.roster.awaits_census() {
            return;
        }
        let lender = self.roster.present().find_map(|entry| entry.state.lenders.first());
        let hope = match (self.roster.unblamed().next(), lender) {
            _ if is_reading || self.can_anyone_read() => Hope::Readers,
            (Some(_), _) => Hope::Loaders,
            (None, Some(_)) => Hope::Lenders,
            (None, None) => Hope::Nobody,
        };
        // A seat that has failed is no excuse here, since its mates may be well.
        let is_anyone_absent = !self.is_complete(lines) || self.roster.roll_call.is_anyone_absent();
        let missing = self.missing();
        if matches!(missing, Some(Missing::Chunk(chunk)) if !self.share.purse.buy_check(chunk)) {
            return self.inquiry.put_off();
        }
        let Some(command) = self.inquiry.poll(missing, hope, is_anyone_absent, lines.now) else {
            return;
        };
        // The lenders may have stood down over one borrower's wrong name, so some of them hear everyone's.
        if matches!((&command, hope), (Command::Check(_), Hope::Nobody)) {
            // A manifest is borrowed from one at a time.
            let most = if self.inquiry.chunk().is_some() { NAME_CALLS } else { 1 };
            for lender in self.turns.recall(most) {
                for domain in self.roster.present().filter(|entry| entry.state.blame.by_any) {
                    self.roster.command(domain.addr, Command::ManifestFrom(Source::Lender(lender)), lines);
                }
            }
        }
        self.roster.tell_all(&Message::Command(command), lines);
    }

    /// What those who blame their storage are stuck on.
    fn missing(&self) -> Option<Missing> {
        let domains = || self.roster.present().map(|entry| &entry.state);
        if !domains().any(|domain| domain.blame.by_any) {
            return None;
        }
        let Some(count) = domains().find_map(|domain| domain.chunk_count) else {
            return Some(Missing::Manifest);
        };
        let mut lacking = self.roster.wanted.select(ChunkSet::all(count.min(MAX_CHUNKS)));
        // One that others cannot fetch from, even after a second chance, is no reason to go on waiting.
        let holders = self.roster.present().filter(|it| it.quarantine.is_none() || it.quarantines < 2);
        for entry in holders {
            lacking.remove_all(&entry.have);
            // A member that is only slow still delivers these.
            lacking.remove_all(&entry.state.trapped.without(&entry.state.forgone));
        }
        let is_lacking = |chunk: &u32| lacking.contains(*chunk);
        let blamed = domains().filter_map(|domain| domain.blame.chunk).filter(is_lacking).min();
        // Loads that come and go blame different chunks, and one inquiry must see its end.
        let blamed = self.inquiry.chunk().filter(is_lacking).or(blamed);
        blamed.or(lacking.min().filter(|_| !self.can_anyone_read())).map(Missing::Chunk)
    }

    fn refill_pool(&mut self) {
        let mut pool = ChunkSet::all(self.roster.chunk_count().unwrap_or(0)).without(&self.roster.held);
        pool.remove_all(&self.roster.grants.granted());
        self.roster.grants.pool = self.roster.wanted.select(pool);
    }

    fn reroute(&mut self, lines: &mut Lines) {
        let budget = self.share.readers;
        // A ring in which every loader has a place.
        let shared = if self.has_parts() { Part::union([]) } else { Part::WHOLE };
        let ring = Ring::new(self.roster.in_need(), &shared);
        let loaders = ring.loaders();
        let is_meshed = ring.is_meshed;
        let is_long = ring.is_long_for(self.roster.chunk_count().unwrap_or(u32::MAX));
        let heads = loaders.iter().fold(0u32, |sum, e| sum.saturating_add(e.state.loaders)).min(budget);
        let can_anyone_read = self.can_anyone_read();
        // What a lender of another site reads would cross that site's link twice.
        let sites = BTreeSet::from_iter(loaders.iter().map(|it| &it.state.site));
        let may_lend = |entry: &&Entry| match can_anyone_read {
            true if self.has_recruited => entry.health == Health::Good && sites.contains(&entry.state.site),
            true => entry.health == Health::Good && entry.is_loading() && self.roster.is_in_need(entry),
            false => entry.health < Health::Quarantined,
        };
        let mut lending: Vec<_> = self.roster.present().filter(may_lend).collect();
        lending.sort_by_cached_key(|entry| {
            let nearest = loaders.iter().take(budget as usize).map(|to| sites::closeness(entry, to)).max();
            (entry.state.blame.by_any, !entry.is_loading(), Reverse(nearest))
        });
        // Heads whose reads all fail take nothing from it.
        let count = if can_anyone_read { budget - heads } else { budget.div_ceil(2) } as usize;
        let mut lenders: Vec<_> = lending.iter().flat_map(|entry| &entry.state.lenders).copied().collect();
        // Recruits come one by one, and one that was replaced would still be reading.
        lenders.sort_by_cached_key(|lender| (self.turns.rank(*lender), !self.dealt.contains(lender)));
        lenders.truncate(count);
        self.dealt.clone_from(&lenders);
        self.turns.note(&lenders);
        // If every loader blames its storage, one of them still has to borrow.
        let whole =
            Permit { heads: heads.max(1).min(budget), turn: self.turn, lenders, has_far_to_go: false };
        let mut dealt = permits::deal(&whole, loaders, &self.roster);
        // What goes ahead of the rest must be little, in this domain too.
        dealt.values_mut().for_each(|it| it.has_far_to_go = is_long && it.heads <= FEW_HEADS);
        let mut permits = self.handover.settle(dealt, self.share.slots(), &self.roster);

        let old = mem::take(&mut self.routes);
        let is_reader = |addr| permits.contains_key(&addr);
        let (entries, mut all) = (&self.roster.entries, BTreeMap::<Addr, Vec<Way>>::new());
        for slice in &self.roster.slices {
            for (addr, mut upstreams) in sites::upstreams(entries.values(), slice, is_reader) {
                upstreams.standbys.truncate(MAX_STANDBYS);
                let ways = all.entry(addr).or_default();
                for (rank, domain) in upstreams.ranked() {
                    let crossings = sites::crossings(&entries[&domain], &entries[&addr]);
                    match ways.iter_mut().find(|way| (way.rank, way.domain) == (rank, domain)) {
                        Some(way) => way.part.add(slice),
                        None => ways.push(Way { domain, part: slice.clone(), rank, crossings }),
                    }
                }
            }
        }
        for (addr, mut ways) in all {
            ways.sort_by_key(|way| way.rank);
            let permit = permits.remove(&addr).unwrap_or_default();
            let route = Route { ways, is_meshed, unread: self.roster.unread.clone(), permit };
            if old.get(&addr) != Some(&route) {
                self.roster.command(addr, Command::Route(route.clone()), lines);
            }
            self.routes.insert(addr, route);
        }
        for &addr in old.keys().filter(|addr| !self.routes.contains_key(addr)) {
            self.roster.command(addr, Command::Route(Route::default()), lines);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::talk::{Blame, FollowerState, Role};

    /// Of a domain whose loaders all blame their storage, and whose slow member has these of ten chunks.
    fn is_anything_missing(trapped: ChunkSet) -> bool {
        let follower = Addr::from(([10, 0, 0, 1], 1));
        let (mut planner, mut lines) =
            (FleetPlanner::new(true, Budget::default(), Time::ZERO), Lines::new(follower, Time::ZERO));
        let blame = Blame { by_any: true, by_all: true, ..Blame::default() };
        let state =
            FollowerState { want: Want::Chunks, chunk_count: Some(10), blame, trapped, ..Default::default() };
        let (have, permit, spent) = Default::default();
        let join = Message::Join { level: Level::Fleet, follower, state: state.into(), have, permit, spent };
        planner.handle_domain(lines.add(Role::New), join, &mut lines);
        planner.roster.take_dirty();
        planner.missing().is_some()
    }

    #[test]
    fn no_load_is_given_up_for_chunks_that_a_slow_member_holds() {
        assert!(!is_anything_missing(ChunkSet::all(10)));
        assert!(is_anything_missing(ChunkSet::all(9)));
    }
}
