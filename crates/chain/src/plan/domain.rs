//! The domain planner. It grants only chunks that no member holds or may be reading, whatever the
//! fleet planner says, so promise 5 is kept here.

use std::mem;

use chainload_model::{ChunkId, ChunkSet};

use super::{
    grants::{
        permits,
        purse::{self, Purse},
        read_rates::{ReadRates, Scope},
        recruiting::Recruiting,
    },
    roster::Roster,
    topology::{border::Border, layout::Layout},
};
use crate::{
    Addr, Directory, Level, Part, Proof, Source, Time, Want,
    health::Crawl,
    lot,
    talk::{Command, ConnId, Exit, Follower, FollowerState, Lines, Message, Role, Route},
    timing::{BEAT, DEAD, IDLE_BEAT, PENALTY, STALL, STUCK},
};

#[derive(Default)]
pub struct DomainPlanner {
    pub roster: Roster,
    pub follower: Follower,
    pub border: Border,
    stealing: bool,
    pub born: Time,
    pub(super) route: Route,
    pub(super) layout: Layout,
    /// Chunks that healthy members hold, as the importers were last told.
    covered: ChunkSet,
    /// How many all members held between them, when last no loader was healthy.
    gathered: u64,
    /// What the fleet planner believes that we may read, and that we hold.
    fleet_grant: ChunkSet,
    fleet_credit: ChunkSet,
    /// What members had been granted before they joined us. It hears when one lands, and decides anew on one that is returned.
    brought: ChunkSet,
    /// How many of the fleet planner's we have yet to answer, and about what.
    censuses: (u32, ChunkSet),
    /// Chunks that a thief in another domain is waiting for, and until when.
    owed: Option<(u32, Time)>,
    /// What the fleet planner wants back. Heads return it to our pool.
    withdrawn: ChunkSet,
    /// Where to get the manifest, and how many members to send there.
    manifest_from: (Source, usize),
    pub(super) grew: Time,
    /// When a member last waited seconds for a chunk from outside. Calls that failed meanwhile may have been behind it.
    crawled: Option<Time>,
    /// Since when we have accused a domain that feeds us.
    walled: Option<Time>,
    /// Since the last tick. The fleet planner must hear why before we ask it for more.
    has_declined: bool,
    /// A load is about to fail for want of this chunk, so a slow lender or holder is better than none.
    pub(super) checked: Option<ChunkId>,
    /// The fleet needs more readers than its loaders, or once did.
    pub(super) is_recruited: bool,
    recruiting: Recruiting,
    /// The fleet planner has asked for the lengths of the chunks.
    owes_sizes: bool,
    is_sought: bool,
    is_dismissed: bool,
}

impl DomainPlanner {
    pub fn new(stealing: bool, now: Time) -> Self {
        Self {
            roster: Roster::new(Level::Domain),
            follower: Follower::new(Level::Fleet),
            stealing,
            born: now,
            grew: now,
            ..Self::default()
        }
    }

    pub fn handle_member(&mut self, conn: ConnId, message: Message, lines: &mut Lines) {
        if let Message::Sizes(_) = message {
            return if mem::take(&mut self.owes_sizes) {
                self.follower.send(message, lines)
            };
        }
        if let Message::Unpaid(_) = message {
            return self.follower.send(message, lines);
        }
        if let Message::Overdue(chunks, count) = &message {
            return self.grant_overdue(conn, chunks, *count, lines);
        }
        let (mut has_returned, mut broken_off) = (false, ChunkSet::default());
        if let Message::Report(report) = &message {
            has_returned = !report.returned.is_empty();
            broken_off = report.returned.common(&report.spent);
            // The fleet planner holds a census only of what it takes us to have had. Another domain may have fetched
            // these from us since it answered the last one.
            self.credit(report.lost.clone());
            if !report.errands.is_empty() {
                let granted = self.grant_errands(&report.errands, lines);
                let refused = report.errands.without(&granted);
                lines.send(conn, Message::Command(Command::Lend(granted, refused)));
            }
        }
        if let Some(joined) = self.roster.handle_message(conn, message, lines) {
            self.layout.plans.remove(&joined);
            self.credit(self.roster.entries[&joined].have.without(&self.fleet_credit));
            self.brought.add_all(&self.roster.grants.granted_to(joined));
        }
        self.roster.late.drain(..).for_each(|(_, late)| self.follower.news.late.add_all(&late));
        if has_returned && self.storage_failures() > 0 {
            // None of us could read them, and another domain may.
            self.roster.grants.pool.clear();
            self.follower.news.spent.add_all(&broken_off);
        }
    }

    pub fn handle_fleet(&mut self, conn: ConnId, message: Message, lines: &mut Lines) {
        if let Some(Message::Command(command)) = self.follower.handle_message(conn, message) {
            self.obey(command, lines);
        }
    }

    /// Returns false once there is nothing left to plan.
    pub fn poll(
        &mut self,
        is_tick: bool,
        members: &[Addr],
        directory: &Directory,
        lines: &mut Lines,
    ) -> bool {
        if is_tick {
            self.roster.tick(lines);
            self.review_read_rates(lines);
            self.has_declined = false;
            self.follower.set_stats(self.stats());
            self.follower.pace = self.pace();
            self.border.watch(&self.route, lines);
        }
        // Bystanders who come after a dismissal must not start it all again.
        self.is_sought |= self.roster.present().any(|entry| !entry.state.is_bystander);
        self.is_dismissed |= !self.is_sought && lines.waited_for_answer(self.born) > DEAD;
        let roll_call = &self.roster.roll_call;
        // Even an idle domain calls those who register late, since a census takes its word for what they hold.
        if self.is_sought
            && (!(roll_call.is_over() && roll_call.is_complete()) || is_tick || self.roster.is_dirty)
        {
            let recruits = self.recruiting.count(self.need(), lines.is_large_fleet, lines.now);
            self.roster.call_roll(members, recruits, lines);
        }
        self.roster.recount();
        // One who wants the version may still be on its way to us.
        let is_settled = !self.is_sought || self.roster.roll_call.is_complete();
        if self.roster.is_deserted()
            || (is_settled && mem::take(&mut self.is_dismissed) && self.want() == Want::Nothing)
        {
            self.roster.dismiss(lines);
            self.follower.leave(lines);
            lines.close_all(Role::Border);
            return false;
        }
        // We join the fleet planner when our roll call is over, or after a while: longer for the slow than for the silent.
        let patience = if self.roster.roll_call.expects_more() { IDLE_BEAT } else { BEAT };
        let is_ready = self.roster.roll_call.is_over() || lines.waited(self.born) > patience;
        if is_ready && self.is_sought && self.follower.poll_election(directory, lines) {
            (self.fleet_grant, self.fleet_credit) = (self.outstanding(), self.roster.held.clone());
            self.censuses = Default::default();
            // A domain of one leaves no successor. Its exits may be fewer than its members, so ours count too.
            let has_several = |&it: &Addr| self.border.exits_of(it).len().max(self.roster.entries.len()) > 1;
            let fed_by = self.route.primaries().find(has_several);
            let was_fed = self.roster.present().any(|entry| entry.state.was_fed);
            self.follower.join(
                FollowerState { fed_by, was_fed, ..self.state(directory, lines) },
                [self.fleet_credit.clone(), self.fleet_grant.clone(), ChunkSet::default()],
                lines,
            );
        }
        let is_dirty = self.roster.take_dirty();
        if is_dirty {
            self.replan(lines);
        } else if is_tick && !self.roster.is_dirty {
            self.announce_covered(lines);
        }
        if is_dirty {
            let plans = &self.layout.plans;
            self.roster.cancel_fallen(|addr| plans.get(&addr).is_some_and(|plan| plan.permit.heads > 0));
        }
        self.poll_census(lines);
        if !self.roster.is_dirty {
            self.grant(lines);
        }
        if is_dirty || is_tick || self.roster.is_dirty {
            self.roster.spread_manifest(self.manifest_from, lines);
            let state = self.state(directory, lines);
            self.secede_if_stuck(&state.accused, lines);
            // What was trapped and is held again would otherwise look lost for good.
            let freed = self.follower.state().trapped.without(&state.trapped).common(&self.roster.held);
            self.credit(freed.without(&self.fleet_credit));
            self.follower.set_state(state);
        }
        self.settle_with_fleet();
        self.follower.poll_report(lines);
        true
    }

    fn obey(&mut self, command: Command, lines: &mut Lines) {
        match command {
            Command::Route(route) => {
                if route.permit.turn != self.route.permit.turn || route.permit.heads == 0 {
                    let permits = self.layout.plans.iter().map(|(addr, plan)| (addr, &plan.permit));
                    permits::end_turn(permits, &mut self.roster, lines.now);
                }
                self.set_route(route);
                self.border.watch(&self.route, lines);
            }
            Command::ManifestFrom(source) => {
                (self.manifest_from, self.roster.is_dirty) = ((source, 1), true);
                // Each member may know the version by another name.
                if let Source::Lender(_) = source {
                    self.roster.tell_all(&Message::Command(command), lines);
                }
            }
            Command::Grant(chunks) => self.accept(&chunks, None),
            Command::Regrant(chunks, proof) => self.accept(&chunks, Some(proof)),
            Command::Revoke(count) => {
                let short = count - self.roster.grants.give_up(count);
                if let Some((head, command)) = self.roster.grants.reclaim(short, lines.now) {
                    self.roster.command(head, command, lines);
                    let most = self.roster.grants.granted().len() as u32;
                    self.owed = Some((short.min(most), lines.now + BEAT));
                }
            }
            Command::Withdraw(chunks) => {
                self.withdrawn.add_all(&chunks);
                for (head, command) in self.roster.grants.withdraw(&chunks) {
                    self.roster.command(head, command, lines);
                }
            }
            Command::Census(chunks) => {
                self.roster.lost.add_all(&chunks);
                self.censuses.0 = self.censuses.0.saturating_add(1);
                self.censuses.1.add_all(&chunks);
            }
            Command::Dismiss => {
                self.follower.leave(lines);
                self.is_dismissed = true;
            }
            Command::Check(chunk) => {
                // A chunk that was read for a check was never granted, so the fleet planner would not hear of it.
                self.credit(self.roster.held.common(&[chunk].into_iter().collect()));
                self.checked = Some(chunk);
                self.roster.tell_all(&Message::Command(command), lines)
            }
            Command::GiveUp | Command::Wait => self.roster.tell_all(&Message::Command(command), lines),
            Command::TellSizes => {
                self.owes_sizes = purse::ask_for_sizes(&self.roster, !self.owes_sizes, lines)
            }
            Command::Recruit => (self.is_recruited, self.roster.is_dirty) = (true, true),
            Command::Plan(_) | Command::Covered { .. } | Command::Lend(..) => {}
        }
    }

    fn review_read_rates(&mut self, lines: &mut Lines) {
        let Route { permit, ways, .. } = &self.route;
        let has_sole_permit = permit.heads == 1 && permit.lenders.is_empty() && ways.is_empty();
        let scope = Scope { may_cancel: self.stealing, has_sole_permit };
        for addr in ReadRates::review(&mut self.roster, scope) {
            self.roster.note_outpaced(addr, lines);
        }
        let heads = self.layout.plans.iter().filter(|(_, plan)| plan.permit.heads > 0);
        self.follower
            .set_read_rate(self.roster.read_rates.of_domain(heads.map(|(&addr, _)| addr), &self.roster));
    }

    fn set_route(&mut self, route: Route) {
        (self.roster.unread, self.route, self.roster.is_dirty) = (route.unread.clone(), route, true);
    }

    fn accept(&mut self, chunks: &ChunkSet, proof: Option<Proof>) {
        self.roster.recount();
        self.follower.has_asked = false;
        self.fleet_grant.add_all(chunks);
        self.withdrawn.remove_all(chunks);
        let grants = &mut self.roster.grants;
        grants.account.handle_granted(chunks, proof);
        grants.pool.add_all(&chunks.without(&self.roster.held).without(&grants.granted()));
    }

    fn replan(&mut self, lines: &mut Lines) {
        let old = mem::replace(&mut self.layout, Layout::new(&self.roster, &self.route, &self.border));
        self.layout.note_lender_peaks(&old, &self.roster);
        let covered = self.count_covered();
        let has_shrunk = !self.covered.is_subset(&covered);
        for addr in self.layout.importers() {
            if has_shrunk
                || old.imports_of(addr).ne(self.layout.imports_of(addr))
                || !old.plans.contains_key(&addr)
            {
                let chunks = self.would_import(addr, &covered);
                self.roster.command(addr, Command::Covered { chunks, replace: true }, lines);
            }
        }
        self.announce_covered(lines);
        for (&addr, plan) in self.layout.plans.iter().filter(|(addr, plan)| old.plans.get(addr) != Some(plan))
        {
            self.roster.command(addr, Command::Plan(plan.clone()), lines);
        }
        self.border.publish(self.layout.exits.clone(), lines);
    }

    fn would_import(&self, importer: Addr, chunks: &ChunkSet) -> ChunkSet {
        Exit::select(self.layout.imports_of(importer), &chunks.without(&self.roster.entries[&importer].have))
    }

    fn count_covered(&self) -> ChunkSet {
        let mut covered = ChunkSet::default();
        for entry in self.roster.entries.values().filter(|entry| entry.can_feed()) {
            covered.add_all(&entry.have);
        }
        covered
    }

    /// Tells importers of chunks in their lanes that came in some other way.
    fn announce_covered(&mut self, lines: &mut Lines) {
        let covered = self.count_covered();
        let new = covered.without(&mem::replace(&mut self.covered, covered.clone()));
        if new.is_empty() {
            return;
        }
        self.grew = lines.now;
        for addr in self.layout.importers().filter(|_| self.route.primaries().next().is_some()) {
            let chunks = self.would_import(addr, &new);
            if !chunks.is_empty() {
                self.roster.command(addr, Command::Covered { chunks, replace: false }, lines);
            }
        }
    }

    /// Behind a slow uplink every loader may be judged slow. Nothing is covered then, but the domain is not stuck.
    fn note_slow_gains(&mut self, now: Time) {
        if self.roster.present().any(|entry| entry.is_loading() && entry.is_able()) {
            return;
        }
        let mut all = ChunkSet::default();
        self.roster.entries.values().for_each(|entry| all.add_all(&entry.have));
        if mem::replace(&mut self.gathered, all.len()) < all.len() {
            self.grew = now;
        }
    }

    /// Asks the members about what we or the fleet planner have lost track of, and then answers it.
    fn poll_census(&mut self, lines: &mut Lines) {
        if let Some(lost) = self.roster.take_census(lines) {
            // Another domain may have fetched these before they went, so the fleet needs a census too.
            let unreported = lost.common(&self.fleet_grant).without(&self.outstanding());
            self.fleet_grant.remove_all(&unreported);
            self.credit(unreported);
        } else if self.censuses.0 > 0 && !self.roster.awaits_census() && self.roster.roll_call.is_over() {
            let (count, chunks) = mem::take(&mut self.censuses);
            self.credit(chunks.common(&self.roster.held));
            self.follower.news.answers = self.follower.news.answers.saturating_add(count);
        }
    }

    fn grant(&mut self, lines: &mut Lines) {
        let awaits_census = self.roster.awaits_census();
        self.roster.grants.pool.remove_all(&self.withdrawn);
        self.roster.grants.pool.remove_all(&self.brought.without(&self.fleet_grant));
        let grants = &self.roster.grants;
        let ours = self.roster.prove_lost(&grants.account.read(&grants.pool), lines);
        let proofs = grants.account.confirm(&ours, self.has_lately_crawled(lines.now));
        let grants = &mut self.roster.grants;
        let mut declined = grants.account.barred(&grants.pool, &proofs);
        declined.add_all(&grants.pool.common(&grants.forgone()));
        self.follower.news.spent.add_all(&declined);
        grants.pool.remove_all(&declined);
        self.has_declined |= !declined.is_empty();
        self.owed.take_if(|(count, until)| {
            *count -= grants.give_up(*count);
            *count == 0 || *until < lines.now
        });
        let is_head = |addr: Addr| self.layout.plans.get(&addr).is_some_and(|plan| plan.permit.heads > 0);
        let heads = self.roster.entries.values().filter(|entry| is_head(entry.addr));
        let readable = Part::union(heads.map(|entry| &entry.state.part));
        grants.pool = readable.select(mem::take(&mut grants.pool));
        if readable.is_empty() || !self.roster.roll_call.is_complete() {
            grants.pool.clear();
        } else if !awaits_census {
            let held_back =
                permits::held_back(self.roster.entries.values(), is_head, (grants, &self.roster.read_rates));
            let may_read = |addr| is_head(addr) && !held_back.contains(&addr);
            let held_by = |addr| {
                self.roster.entries.get(&addr).filter(|_| may_read(addr)).map(|entry| entry.have.clone())
            };
            let commands = grants.poll_commands(held_by, &mut Purse::default(), self.stealing, lines.now);
            // Asking for a head that is held back would never be satisfied, and would drain the fleet's pool.
            let (demand, part) = grants.demand(may_read);
            self.follower.ask(if self.has_declined { 0 } else { demand.saturating_mul(2) }, &part);
            for (head, command) in commands {
                if let Command::Grant(chunks) = &command {
                    self.roster.grants.account.spend(chunks, &proofs, lines);
                }
                self.roster.command(head, command, lines);
            }
        }
    }

    /// A read for another domain is this domain's one read of that chunk, so it comes out of the same account.
    fn grant_errands(&mut self, asked: &ChunkSet, lines: &Lines) -> ChunkSet {
        let free = self.never_read(asked, lines);
        self.roster.grants.account.handle_used(&free);
        free
    }

    /// Chunks are drawn by lot, so that domains which wait together read different ones.
    fn grant_overdue(&mut self, conn: ConnId, asked: &ChunkSet, count: u32, lines: &mut Lines) {
        let Some(member) = self.roster.present().find(|it| it.conn == conn).map(|it| it.addr) else { return };
        let mut free = self.never_read(asked, lines).without(&self.roster.held);
        if let Some(first) = free.select((lot(member, free.len()) % free.len().max(1)) as u32) {
            free.remove_range(0..first);
            let chunks = free.take_first(count as usize);
            self.roster.grants.give(member, &chunks);
            self.roster.command(member, Command::Grant(chunks), lines);
        }
    }

    /// Those of `chunks` that the domain is known neither to have read nor to be reading.
    fn never_read(&self, chunks: &ChunkSet, lines: &Lines) -> ChunkSet {
        if !self.roster.is_whole(lines) {
            return ChunkSet::default();
        }
        let grants = &self.roster.grants;
        chunks.without(&grants.account.read(chunks)).without(&grants.granted()).without(&grants.forgone())
    }

    /// The fleet planner hears only of chunks that it granted us, and of our having a whole part.
    fn settle_with_fleet(&mut self) {
        let held = &self.roster.held;
        let mut lost = self.fleet_credit.without(held);
        if !lost.is_empty() {
            // A member may still be about to read these, perhaps through a lender in the domain that would get them next.
            lost.remove_all(&self.outstanding());
        }
        let is_held =
            |part: &&Part| self.roster.chunk_count().is_some_and(|count| part.lacking(held, count) == 0);
        let mut gained = self.fleet_grant.common(held);
        gained.add_all(&self.brought.common(held));
        self.brought.remove_all(held);
        for part in self.roster.classes.iter().chain([&Part::WHOLE]).filter(is_held) {
            gained.add_all(&part.select(held.without(&self.fleet_credit)));
        }
        self.fleet_grant.remove_all(held);
        self.fleet_credit.remove_all(&lost);
        self.follower.news.lost.add_all(&lost);
        self.credit(gained);
        if !self.fleet_grant.is_empty() {
            let returned = self.fleet_grant.without(&self.outstanding());
            // Asking again at once would get us the same chunks, round and round.
            if !returned.is_empty() && self.follower.news.ask > 0 {
                (self.follower.news.ask, self.follower.has_asked, self.has_declined) = (0, false, true);
            }
            self.fleet_grant.remove_all(&returned);
            self.follower.news.returned.add_all(&returned);
        }
    }

    fn credit(&mut self, chunks: ChunkSet) {
        self.fleet_credit.add_all(&chunks);
        self.follower.news.gained.add_all(&chunks);
        self.follower.news.lost.remove_all(&chunks);
    }

    fn outstanding(&self) -> ChunkSet {
        let mut outstanding = self.roster.grants.granted();
        outstanding.add_all(&self.roster.grants.pool);
        outstanding.add_all(&self.roster.grants.forgone());
        outstanding
    }

    fn has_lately_crawled(&self, now: Time) -> bool {
        self.crawled.is_some_and(|at| now <= at + PENALTY)
    }

    fn secede_if_stuck(&mut self, accused: &[Addr], lines: &mut Lines) {
        self.note_slow_gains(lines.now);
        let waited = lines.waited(self.grew);
        let wall = self.route.primaries().find_map(|domain| self.roster.wall(accused, domain, lines));
        // Ours may be the second word against it, so the fleet planner gets a moment to act on that.
        self.walled = wall.map(|_| self.walled.unwrap_or(lines.now));
        let wall = wall.filter(|_| self.walled.is_some_and(|since| since + IDLE_BEAT < lines.now));
        // Its members have each waited already, before they gave up importing.
        let has_no_importer = self.layout.imports.is_empty() && self.route.primaries().next().is_some();
        let cut_off = self.roster.present().find_map(|entry| entry.state.cut_off).filter(|_| has_no_importer);
        // A chunk that is slow but still coming may be what fills our uplink, so that no call gets through it in time.
        let is_slow = |crawl: Crawl| IDLE_BEAT * crawl.seconds.into() > STALL;
        let is_mate = |addr| self.roster.present().any(|entry| entry.addr == addr);
        let is_crawling = self.roster.present().any(|entry| {
            let is_from_outside = |it: &Crawl| it.is_lent || it.through == entry.addr || !is_mate(it.through);
            entry.stats.crawl.filter(is_from_outside).is_some_and(is_slow)
        });
        self.crawled = is_crawling.then_some(lines.now).or(self.crawled);
        let [cut_off, wall] = [cut_off, wall].map(|it| it.filter(|_| !self.has_lately_crawled(lines.now)));
        if self.layout.plans.is_empty() || is_crawling {
            self.grew = lines.now;
        } else if let Some(proof) =
            wall.filter(|_| waited > STUCK + DEAD).or(cut_off.filter(|_| waited > IDLE_BEAT))
        {
            self.follower.secede(proof, lines);
            self.set_route(Route::default());
            self.grew = lines.now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Node, health::Health, talk::Report};

    #[test]
    fn the_fleet_hears_of_a_loss_only_once_no_member_may_be_reading_the_chunk() {
        let (mut planner, head) = (DomainPlanner::new(true, Time::ZERO), ([10, 0, 0, 1], 1).into());
        planner.roster.grants.adopt(head, (0..3).collect());
        planner.fleet_credit = (0..10).collect();
        planner.settle_with_fleet();
        assert_eq!(planner.follower.news.lost, (3..10).collect());

        planner.roster.grants.forget(head);
        planner.settle_with_fleet();
        assert_eq!(planner.follower.news.lost, (0..10).collect());
    }

    /// Whether a domain whose only loader is slow, and finds its upstream faulty, goes alone within 12 s.
    fn goes_alone(is_gaining: bool) -> bool {
        let [me, upstream] = [1, 2].map(|host| Addr::from(([10, 0, 0, host], 1)));
        let (mut planner, mut lines) = (DomainPlanner::new(true, Time::ZERO), Lines::new(me, Time::ZERO));
        let conn = lines.add(Role::New);
        let (want, chunk_count) = (Want::Chunks, Some(100));
        let state = FollowerState { want, chunk_count, since: Some(0), loaders: 1, ..Default::default() };
        let (have, permit, spent) = Default::default();
        let join =
            Message::Join { level: Level::Domain, follower: me, state: state.into(), have, permit, spent };
        planner.handle_member(conn, join, &mut lines);
        planner.route = Route::through(upstream);
        for tick in 0..240 {
            lines.advance(Node::TICK * tick);
            let gained = (0..tick / 20).filter(|_| is_gaining).collect();
            planner.handle_member(
                conn,
                Message::Report(Report { gained, ..Report::default() }.into()),
                &mut lines,
            );
            planner.roster.entries.get_mut(&me).unwrap().health = Health::Slow;
            planner.roster.take_dirty();
            planner.replan(&mut lines);
            planner.secede_if_stuck(&[upstream], &mut lines);
        }
        planner.follower.is_alone()
    }

    #[test]
    fn a_domain_of_slow_loaders_goes_alone_only_if_they_gain_nothing() {
        assert!(goes_alone(false));
        assert!(!goes_alone(true));
    }
}
