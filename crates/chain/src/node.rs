//! One agent's part in one version: always a member, and a planner when others choose it.

use std::{mem, sync::Arc};

use chainload_model::{ChunkSet, Digest};

use crate::{
    Action, Addr, Config, ConnId, Directory, Event, Level, Message, Meter, Outcome, Request, Source, Status,
    Time, Traffic,
    health::Queue,
    member::{Lone, Member},
    plan::{DomainPlanner, FleetPlanner, Roster},
    talk::{Ballast, Follower, Lines, Proxy, Role, Standing},
    timing::{self, ANSWER, BEAT, FARTHEST, IDLE_BEAT, PENALTY, PROOF},
};

/// A node's parts talk to each other with no time passing, so whatever sets them going in circles would stop the agent.
/// The longest honest exchange, a lone node's start, takes about twenty rounds. Any more wait for the next event.
const MAX_ROUNDS: u32 = 100;
const PROMPT_VERSIONS: usize = 32;
/// In domains. Most agents know only the council, in which a few chairs may be vacant.
const LARGE_FLEET: usize = crate::council::SIZE - 3;

pub struct Node {
    config: Config,
    lines: Lines,
    /// Until the registry has spoken, we answer others but choose nothing.
    directory: Option<Arc<Directory>>,
    member: Member,
    domain: Option<DomainPlanner>,
    fleet: Option<FleetPlanner>,
    proxy: Proxy,
    due: Due,
    /// Since the last event.
    rounds: u32,
    /// After a pause we stand aside, or a node that keeps stopping would be elected whenever it woke.
    aside_until: Time,
    /// Who plans for our domain while we stand aside after a pause or on a swamped link, if there are other domains to tell.
    deputy: Option<Addr>,
    /// When we last began a read for another node.
    lent_at: Option<Time>,
    /// The index may have a demand from our fleet planner.
    has_demand: bool,
}

/// Which parts have had an event since they last acted.
#[derive(Default)]
struct Due {
    member: bool,
    planners: bool,
    tick: bool,
}

impl Node {
    /// See [`Outcome::Failed`](crate::Outcome::Failed).
    pub const STALL: Time = timing::STALL;
    /// The longest that a planner may take to answer a call.
    pub const BUSY: Time = timing::BUSY;
    /// Less silence than this is no reason to read a chunk again.
    pub const PROOF: Time = timing::PROOF;
    /// How many lenders are told our name for a version at once. Some may have begun to load it since they lent.
    pub const NAME_CALLS: usize = crate::plan::NAME_CALLS;
    /// Only timers wait for a tick; chunks move on events.
    pub const TICK: Time = timing::TICK;
    /// An agent that has read nothing for us in this long cannot help. A hopeless load still fails within a minute.
    pub const INQUIRY: Time = timing::INQUIRY;

    pub fn new(config: Config, now: Time) -> Self {
        let lines = Lines::new(config.me, now);
        let member = Member::new(config.spent.clone());
        Self {
            config,
            lines,
            directory: None,
            member,
            domain: None,
            fleet: None,
            proxy: Proxy::default(),
            due: Due::default(),
            rounds: 0,
            aside_until: Time::ZERO,
            deputy: None,
            lent_at: None,
            has_demand: false,
        }
    }

    /// Names a connection that a peer has opened.
    pub fn accept(&mut self, now: Time) -> ConnId {
        self.advance(now);
        self.lines.add(Role::New)
    }

    pub fn handle(&mut self, now: Time, event: Event) {
        self.advance(now);
        self.rounds = 0;
        self.dispatch(event);
    }

    /// Call until it returns `None` after each event, or after each batch of them.
    pub fn poll_action(&mut self) -> Option<Action> {
        while self.lines.actions.is_empty() && self.rounds < MAX_ROUNDS {
            while let Some(event) = self.lines.inbox.pop_front() {
                self.dispatch(event);
            }
            if !(self.due.member || self.due.planners) {
                break;
            }
            self.rounds += 1;
            self.act();
        }
        self.lines.actions.pop_front()
    }

    /// How long after one tick the next is due, on an agent that is at work on so many `versions`. With many, those that
    /// it does not load tick less often, so that their upkeep stays the same.
    pub fn tick_interval(is_loading: bool, versions: usize) -> Time {
        Self::TICK * if is_loading { 1 } else { versions.div_ceil(PROMPT_VERSIONS).clamp(1, 4) as u32 }
    }

    /// Whether the last event set off more work than any honest one does.
    pub fn is_spinning(&self) -> bool {
        self.rounds == MAX_ROUNDS
    }

    /// Nothing is going on, and the node may be dropped.
    pub fn is_idle(&self) -> bool {
        !self.member.is_active() && self.lines.is_empty()
    }

    /// Whether it has done more than answer knocks. From then on, the agent's [`Index`](crate::Index) must list the version.
    pub fn is_involved(&self) -> bool {
        self.member.is_active() || !self.spent().is_empty() || self.rosters().next().is_some()
    }

    /// Whether our fetches from this peer compete with other people's traffic, and so need several connections.
    pub fn is_contested(&self, peer: Addr) -> bool {
        self.member.is_contested(peer, self.lines.now)
    }

    /// What this agent has read from storage. Promise 5 outlasts a node, so the next one must be told.
    pub fn spent(&self) -> &ChunkSet {
        self.member.spent()
    }

    /// Tells the agent's meter what only a node can see, and returns the reading that [`Event::Traffic`] is due.
    pub fn consult(&self, meter: &mut Meter, version: Digest, now: Time) -> Traffic {
        meter.peaks.burst = meter.peaks.burst.max(self.member.best_speed(self.lines.now) as u64);
        if self.lent_at.is_some_and(|at| self.lines.now < at + Self::TICK * 2) {
            meter.note_lent(now);
        }
        let (sees_jam, sees_fall) = (self.sees_jam(), self.sees_fall());
        if sees_jam || sees_fall || self.is_too_slow_to_plan() {
            meter.note_jam(sees_fall, now);
        }
        let absent = self.rosters().flat_map(|roster| roster.roll_call.absent());
        let heard = meter.pool_heard(version, self.lines.silences(absent), now);
        let traffic = meter.read(version, now);
        // A link can heal unseen. So what another load saw of it is a reason for care, but no evidence in this one.
        let last = Some(self.member.traffic()).filter(|_| self.member.is_active());
        let has_seen_jam = sees_jam || sees_fall || last.is_some_and(|it| it.has_seen_jam);
        let has_seen_fall = sees_fall || last.is_some_and(|it| it.has_fallen);
        Traffic {
            heard,
            has_seen_jam: traffic.is_jammed && has_seen_jam,
            has_fallen: traffic.has_fallen && has_seen_fall,
            ..traffic
        }
    }

    /// Whether our own queue is holding up messages.
    fn sees_jam(&self) -> bool {
        let has_lent = self.lent_at.is_some_and(|at| self.lines.now < at + PROOF);
        (self.lines.is_choked && self.lines.are_peers_late(BEAT))
            || (has_lent && self.lines.are_peers_late(IDLE_BEAT))
    }

    /// Whether our link is choked, and as a planner we have judged it slow, or cannot call the domain before ours.
    /// Pings may still pass its queue, but plans and handshakes do not. That is a jam, though it proves nothing.
    fn is_too_slow_to_plan(&self) -> bool {
        let mut uncalled = self.domain.iter().flat_map(|planner| planner.border.unreachable(&self.lines));
        (self.lines.is_choked && self.rosters().any(|roster| roster.is_straggler(self.config.me)))
            || (self.lines.is_clogged && uncalled.next().is_some())
    }

    fn sees_fall(&self) -> bool {
        let (lines, traffic) = (&self.lines, self.member.traffic());
        let queue = if traffic.may_be_sending { Queue::default() } else { lines.own_queue() };
        (lines.is_choked && lines.are_peers_late(FARTHEST) && self.member.is_crawling(lines))
            || self.member.crawl(lines).is_some_and(|it| it.shows_fall(it.inflow, traffic.peaks.link, queue))
            || self.member.has_fallen(lines)
    }

    pub fn status(&self) -> Status {
        Status {
            fleet_planner: self.domain.as_ref().and_then(|planner| planner.follower.planner()),
            slow: self.rosters().flat_map(|roster| roster.suspects()).collect(),
            ..self.member.status(self.lines.now)
        }
    }

    fn advance(&mut self, now: Time) {
        let step = self.lines.advance(now);
        // Others may have found us silent, and after twice as long may have written us off.
        if step > ANSWER {
            self.member.handle_stop(step, self.lines.now);
        }
        if step > IDLE_BEAT {
            self.aside_until = self.lines.now + PENALTY;
            self.announce_standing();
        }
        if step > ANSWER * 2 {
            self.member.handle_pause();
            // Our followers have moved on, and what we knew of them is stale. Start afresh.
            self.resign_if(|node, level| step > PROOF || !node.lines.may_be_busy(level));
        }
    }

    fn announce_standing(&mut self) {
        let Traffic { is_jammed, has_fallen, is_unwell, .. } = *self.member.traffic();
        let stays_aside = self.lines.now < self.aside_until || self.lines.was_lately_swamped();
        self.lines.set_standing(match () {
            _ if has_fallen => Standing::Fallen,
            _ if !is_jammed && !stays_aside => Standing::Ready,
            _ if !is_unwell && self.lines.may_be_busy(Level::Fleet) => Standing::Busy,
            _ => Standing::Aside,
        });
        let is_fit = !has_fallen && !is_jammed && !self.lines.was_lately_swamped();
        self.lines.set_incumbent(is_fit && self.has_taken_over());
        let has_other_domains = self.directory.as_ref().is_some_and(|it| it.seats.len() > 1);
        let is_needed = has_other_domains && stays_aside;
        let deputy = self.member.follower.planner().filter(|&it| is_needed && it != self.config.me);
        if mem::replace(&mut self.deputy, deputy) != deputy
            && let Some(referral) = self.referral()
        {
            let may_follow =
                |role| matches!(role, Role::Planner(Level::Fleet) | Role::Candidate(Level::Fleet));
            self.lines.send_all(may_follow, &referral);
        }
    }

    /// Whether we plan for most of our domain in the place of a senior, and have not paused since.
    fn has_taken_over(&self) -> bool {
        let Some((planner, all)) = self.domain.as_ref().zip(self.directory.as_ref()) else { return false };
        let (followers, roll_call) = (planner.roster.present().count(), &planner.roster.roll_call);
        // A pair has only one junior. If others answer it at once, it was the senior's link that made that one late.
        // One that is only far away is soon back, and the two would pass the duty to and fro.
        let is_sound_half = || matches!(all.members[..], [senior, _] if self.lines.has_prompt_peer_besides(senior) && !self.lines.was_always_far(senior));
        all.members.first() != Some(&self.config.me)
            && self.aside_until <= planner.born + PENALTY
            && (followers > roll_call.absent().count().max(1) || is_sound_half())
            && !roll_call.is_shunned(&self.lines)
    }

    fn referral(&self) -> Option<Message> {
        self.deputy.map(|planner| Message::Summon { level: Level::Fleet, planner, is_senior: false })
    }

    /// A planner with no follower but its own node has nothing to give up.
    fn resign_if(&mut self, should: impl Fn(&Self, Level) -> bool) {
        for level in [Level::Fleet, Level::Domain] {
            if should(self, level) && self.plans_for_others(level) {
                self.resign(level);
            }
        }
    }

    fn resign(&mut self, level: Level) {
        self.lines.close_all(Role::Planner(level));
        if level == Level::Fleet {
            self.fleet = None;
            self.withdraw_demand();
        } else {
            self.domain = None;
            self.lines.close_all(Role::Follower(Level::Fleet));
            self.lines.close_all(Role::Border);
        }
    }

    fn withdraw_demand(&mut self) {
        if mem::take(&mut self.has_demand) {
            self.lines.act(Action::Request(Request::Budget(None)));
        }
    }

    /// One who has seceded plans for nobody else, or it would get the same useless plan again.
    fn is_alone(&self, level: Level) -> bool {
        self.follower(level).is_some_and(Follower::is_alone)
    }

    fn follower(&self, level: Level) -> Option<&Follower> {
        match level {
            Level::Domain => Some(&self.member.follower),
            Level::Fleet => self.domain.as_ref().map(|domain| &domain.follower),
        }
    }

    fn roster(&self, level: Level) -> Option<&Roster> {
        match level {
            Level::Domain => self.domain.as_ref().map(|planner| &planner.roster),
            Level::Fleet => self.fleet.as_ref().map(|planner| &planner.roster),
        }
    }

    fn rosters(&self) -> impl Iterator<Item = &Roster> {
        [Level::Domain, Level::Fleet].into_iter().filter_map(|level| self.roster(level))
    }

    fn plans_for_others(&self, level: Level) -> bool {
        self.roster(level).is_some_and(|roster| roster.entries.keys().any(|&addr| addr != self.config.me))
    }

    fn has_left_itself(&self, level: Level) -> bool {
        let own = self.roster(level).and_then(|roster| roster.entries.get(&self.config.me));
        own.is_some_and(|own| own.is_closed)
            && self
                .follower(level)
                .and_then(Follower::planner)
                .is_some_and(|planner| planner != self.config.me)
    }

    /// The planner to whom we would pass on this follower's line.
    fn proxy_target(&self, follower: Addr, conn: ConnId) -> Option<Addr> {
        let planner = self.proxy.target(self.follower(Level::Fleet)?.line(), &self.lines)?;
        (follower != planner && !self.lines.is_local(conn) && self.lines.proxies(conn) < Proxy::MAX_IN_A_ROW)
            .then_some(planner)
    }

    /// Whether those who follow us for the fleet came before we knew of a better planner.
    fn should_proxy(&self) -> bool {
        let followers = || self.fleet.iter().flat_map(|it| it.roster.present());
        followers().next().is_some() && followers().all(|it| self.proxy_target(it.addr, it.conn).is_some())
    }

    fn act(&mut self) {
        let flapping = self.member.flapping(&self.lines);
        // A node that keeps stopping would only leave the others again.
        let may_appeal = flapping.is_none() && self.member.has_lately_gained(self.lines.now);
        for follower in
            self.domain.iter_mut().map(|domain| &mut domain.follower).chain([&mut self.member.follower])
        {
            follower.may_appeal = may_appeal;
            if let Some(proof) = flapping.filter(|_| !follower.is_alone()) {
                follower.secede(proof, &mut self.lines);
            }
        }
        // Once our own node has left us, another planner can complete its roll call.
        self.resign_if(|node, level| node.is_alone(level) || node.has_left_itself(level));
        self.resign_if(|node, level| level == Level::Fleet && node.should_proxy());
        self.proxy.follow(self.follower(Level::Fleet).and_then(Follower::planner), &mut self.lines);
        let alone = [Level::Domain, Level::Fleet].map(|level| self.follower(level)?.why_alone());
        let (directory, is_chosen) = (self.directory.as_deref(), self.plans_for_others(Level::Fleet));
        let (due, lines) = (mem::take(&mut self.due), &mut self.lines);
        if due.member {
            self.member.poll(directory, lines);
        }
        if let Some(directory) = directory.filter(|_| due.planners) {
            let members = if alone[0].is_some() { &[] } else { &directory.members[..] };
            let seats = match &directory.seats[..] {
                _ if alone[1].is_some() => &[],
                [] if is_chosen => &directory.unsought_seats[..],
                seats => seats,
            };
            let rosters = self.domain.iter_mut().map(|p| &mut p.roster);
            for roster in rosters.chain(self.fleet.iter_mut().map(|p| &mut p.roster)) {
                roster.true_count = self.member.chunk_count();
                roster.grants.start = Lone::start(directory, lines.me, roster.true_count.unwrap_or(0));
                roster.why_alone = alone[roster.level as usize];
            }
            self.domain.take_if(|planner| !planner.poll(due.tick, members, directory, lines));
            self.fleet.take_if(|planner| !planner.poll(due.tick, seats, lines));
            if self.fleet.is_none() {
                self.withdraw_demand();
            }
        }
    }

    fn dispatch(&mut self, event: Event) {
        let lines = &mut self.lines;
        match event {
            Event::Message(conn, message) => return self.route(conn, Some(message)),
            Event::Closed(conn) => return self.route(conn, None),
            Event::Tick => {
                self.member.tick(self.directory.as_deref(), self.config.budget, lines);
                lines.tick();
                // Other domains must be able to call a planner, and it them.
                if self.domain.as_ref().is_some_and(|it| it.roster.is_one_way(self.config.me)) {
                    self.aside_until = lines.now + PENALTY;
                }
                self.announce_standing();
                // A read that we lend may keep its borrower unheard, and only our lines can show that our link has fallen.
                if self.lent_at.is_some() && self.member.traffic().lending.is_some() {
                    self.fleet.iter_mut().for_each(|planner| planner.note_wanted(self.lines.now));
                }
                (self.due.planners, self.due.tick) = (true, true);
            }
            Event::Directory(directory) => {
                // Whoever took our word that we were its senior would follow us for good.
                let is_seat = |directory: &Directory| directory.seats.contains(&self.config.me);
                if self.directory.as_deref().is_some_and(is_seat) && !is_seat(&directory) {
                    self.resign(Level::Fleet);
                }
                self.lines.is_large_fleet = directory.seats.len() >= LARGE_FLEET;
                (self.directory, self.due.planners) = (Some(directory), true);
            }
            Event::Paid(bytes) => {
                self.fleet.iter_mut().for_each(|planner| planner.share.purse.handle_paid(bytes, lines.now));
                self.due.planners = true;
                return;
            }
            Event::Readers(readers) => {
                self.fleet.iter_mut().for_each(|planner| planner.share.handle_readers(readers));
                self.due.planners = true;
                return;
            }
            Event::Roll(roll) => {
                let roster = match roll.ticket.level {
                    Level::Domain => self.domain.as_mut().map(|planner| &mut planner.roster),
                    Level::Fleet => self.fleet.as_mut().map(|planner| &mut planner.roster),
                };
                self.due.planners = true;
                return roster.map_or((), |roster| roster.roll_call.handle_roll(roll));
            }
            Event::Reached(conn) => return lines.handle_reached(conn),
            Event::Stopped(addr) => return lines.handle_stopped(addr),
            Event::Traffic(traffic) => {
                lines.is_choked = traffic.is_choked;
                lines.has_many_versions = traffic.has_many_versions;
                lines.is_clogged = traffic.is_choked && traffic.inflow.is_some_and(|rate| rate > 0.0);
                lines.peak = traffic.peaks.link;
                lines.set_shared(&traffic.samples);
                lines.note_backlog(&traffic);
                traffic.heard.iter().for_each(|&(peer, ago)| lines.handle_word(peer, ago));
                lines.is_jammed = traffic.is_jammed && !lines.is_cut_off();
                let aside_until = lines.now + traffic.aside_for;
                let is_news = self.aside_until <= lines.now && lines.now < aside_until;
                self.member.handle_traffic(traffic, lines.now);
                // Or we would plan new versions while another plans the rest, each with the whole budget.
                if is_news {
                    self.aside_until = aside_until;
                    self.announce_standing();
                }
                return;
            }
            Event::Inventory(inventory) => self.member.handle_inventory(inventory, lines),
            Event::Fetched(source, chunk, outcome) => {
                if let (Source::Peer(peer) | Source::Lender(peer), Outcome::Landed) = (source, &outcome) {
                    lines.handle_word(peer, Time::ZERO);
                }
                self.member.handle_fetched(source, chunk, outcome, lines)
            }
            Event::BrokenOff(chunk) => _ = self.member.broken_off.insert(chunk),
            Event::Errand(chunk) => self.member.handle_errand(chunk, lines),
            Event::Lent(chunk) => {
                self.lent_at = Some(lines.now);
                self.member.spend(chunk, lines)
            }
            Event::NotLent(chunk) => self.member.handle_refused(chunk),
            Event::Restored(chunk) => self.member.handle_restored(chunk, lines),
            Event::ManifestFailed(source, failure) => {
                self.member.handle_manifest_failed(source, failure, lines)
            }
            Event::Inquired(by, chunk, can_read) => {
                self.member.canvass.handle_answer(by, chunk, can_read, lines.now)
            }
            Event::FormerMates(former) => {
                self.member.former_mates = former;
                return;
            }
            Event::Abandon => self.member.abandon(lines),
            Event::NewName => self.member.handle_new_name(),
            Event::LendingFailed(failure) => self.member.handle_lending_failed(failure, lines),
        }
        self.due.member = true;
    }

    /// Hands a message, or `None` for the end of its connection, to the part that owns it.
    fn route(&mut self, conn: ConnId, message: Option<Message>) {
        if let (Some(Role::New | Role::Candidate(_)), Some(first)) = (self.lines.role(conn), &message) {
            self.greet(conn, first);
        }
        let lines = &mut self.lines;
        let Some(role) = lines.role(conn) else { return };
        match &message {
            Some(message) => lines.handle_message(conn, message),
            None => lines.close(conn),
        }
        if role == Role::Proxy {
            return self.proxy.handle_message(conn, message, lines);
        }
        if let Some(Message::Ping) = message {
            lines.send(conn, Message::Pong);
        }
        // A border needs to hear any word, and no other part does.
        if matches!(message, Some(Message::Ping | Message::Pong)) && role != Role::Border {
            return;
        }
        match role {
            Role::Downloader | Role::Uploader | Role::Follower(Level::Domain) => self.due.member = true,
            _ => self.due.planners |= !matches!(message, Some(Message::Heartbeat { .. })),
        }
        match (role, message, &mut self.domain, &mut self.fleet) {
            (Role::Downloader, message, ..) => self.member.handle_upstream(conn, message, lines),
            (Role::Probe, Some(Message::Present(_)), ..) => self.member.handle_probe_answer(conn, lines),
            (Role::Probe, Some(Message::Ballast(_)), ..) => self.member.handle_ballast(conn, lines.now),
            (Role::Uploader, message, ..) => self.member.handle_downstream(conn, message, lines),
            (Role::Follower(Level::Domain), Some(m), ..) => self.member.handle_planner(conn, m, lines),
            (Role::Follower(Level::Domain), None, ..) => self.member.handle_planner_closed(conn, lines),
            (Role::Planner(Level::Domain), Some(m), Some(domain), _) => domain.handle_member(conn, m, lines),
            (Role::Planner(Level::Domain), None, Some(domain), _) => domain.roster.handle_closed(conn),
            (Role::Follower(Level::Fleet), Some(m), Some(domain), _) => domain.handle_fleet(conn, m, lines),
            (Role::Follower(Level::Fleet), None, Some(domain), _) => {
                domain.follower.handle_closed(conn, lines.now)
            }
            (Role::Border, Some(m), Some(domain), _) => {
                domain.roster.is_dirty |= domain.border.handle_message(conn, m, lines);
            }
            (Role::Border, None, Some(domain), _) => domain.border.handle_closed(conn),
            (Role::Planner(Level::Fleet), Some(Message::Reaches(planner)), Some(domain), _) => {
                domain.follower.election.handle_offer(conn, planner, lines)
            }
            (Role::Planner(Level::Fleet), Some(m), _, Some(fleet)) => fleet.handle_domain(conn, m, lines),
            (Role::Planner(Level::Fleet), None, _, Some(fleet)) => fleet.roster.handle_closed(conn),
            _ => {}
        }
    }

    /// The first message on a connection says what it is for.
    fn greet(&mut self, conn: ConnId, first: &Message) {
        if let Message::Knock(level) | Message::Summon { level, .. } | Message::Join { level, .. } = *first
            && let Some(proof) = self.follower(level).and_then(Follower::why_alone)
            && !self.lines.is_local(conn)
        {
            self.lines.send(conn, Message::Alone(proof));
            return self.lines.close(conn);
        }
        match *first {
            Message::Join { level: Level::Fleet, follower, .. } => {
                if let Some(planner) = self.proxy_target(follower, conn) {
                    return self.proxy.begin(conn, planner, &mut self.lines);
                }
                self.domain.iter_mut().for_each(|domain| domain.follower.election.forget_proxy(follower));
            }
            Message::Summon { level: Level::Fleet, planner: by, .. } => {
                // Or it may only be the first to have noticed a failure.
                let heard = self.follower(Level::Fleet).and_then(|it| self.lines.heard(it.line()?.1));
                if let Some(planner) = self.proxy_target(by, conn)
                    && heard.is_some_and(|at| self.lines.now < at + ANSWER)
                {
                    self.lines.send(conn, Message::Reaches(planner));
                }
            }
            _ => {}
        }
        let (lines, stealing) = (&mut self.lines, self.config.stealing);
        match *first {
            Message::Heartbeat { .. } | Message::Ping | Message::Pong | Message::Proxied(_) => {}
            Message::WantBallast(bytes) => lines.send(conn, Message::Ballast(Ballast(bytes))),
            Message::Test(peak) if self.member.can_take_test(peak) => {}
            Message::Test(_) | Message::Ballast(_) => lines.send(conn, Message::Present(lines.standing())),
            Message::Knock(level) => {
                lines.set_role(conn, Role::Candidate(level));
                lines.present(conn, level);
                if let Some(referral) = self.referral().filter(|_| level == Level::Fleet) {
                    self.lines.send(conn, referral);
                }
            }
            Message::Summon { level, planner, is_senior } => {
                lines.send(conn, Message::Present(lines.standing()));
                let follower = match level {
                    Level::Domain => Some(&mut self.member.follower),
                    Level::Fleet => self.domain.as_mut().map(|domain| &mut domain.follower),
                };
                match follower.zip(self.directory.as_ref()) {
                    Some((follower, all)) => {
                        follower.handle_summon(conn, planner, is_senior, all, lines);
                        // A junior that cannot find us needs us to plan, and to summon it.
                        self.member.is_sought |= !is_senior && self.member.follower.is_hidden(all, lines.me);
                    }
                    None => lines.close(conn),
                }
                self.member.is_sought |= level == Level::Fleet;
                // It may go by an old list of seats. Our domain then answers for us, or its roll call would never end.
                let is_junior =
                    self.directory.as_ref().is_some_and(|it| it.members.first() != Some(&lines.me));
                self.member.has_planned |= level == Level::Fleet && is_junior;
                (self.member.is_enlisted, self.due.member) = (true, true);
            }
            Message::Join { level, .. } => {
                match level {
                    Level::Domain => {
                        _ = self.domain.get_or_insert_with(|| DomainPlanner::new(stealing, lines.now))
                    }
                    Level::Fleet => {
                        let budget = self.config.budget;
                        self.fleet.get_or_insert_with(|| FleetPlanner::new(stealing, budget, lines.now));
                        self.has_demand = true;
                    }
                }
                self.member.has_planned |= level == Level::Domain;
                lines.set_role(conn, Role::Planner(level));
            }
            Message::WatchExits if self.domain.is_some() => lines.set_role(conn, Role::Border),
            Message::WatchExits => {
                lines.send(conn, Message::Present(lines.standing()));
                lines.close(conn);
            }
            Message::Subscribe { .. } => lines.set_role(conn, Role::Uploader),
            _ => lines.close(conn),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Budget;

    #[test]
    fn a_candidate_that_is_pinged_stays_on_the_line() {
        let budget = Budget { readers: 1, bytes_per_second: None };
        let mut node = Node::new(
            Config { me: ([10, 0, 0, 1], 1).into(), stealing: true, budget, spent: ChunkSet::default() },
            Time::ZERO,
        );
        let conn = node.accept(Time::ZERO);
        for message in [Message::Knock(Level::Fleet), Message::Ping] {
            node.handle(Time::ZERO, Event::Message(conn, message));
        }
        let actions: Vec<_> = std::iter::from_fn(|| node.poll_action()).collect();
        assert!(
            matches!(actions[..], [Action::Send(_, Message::Present(_)), Action::Send(_, Message::Pong)]),
            "{actions:?}"
        );
    }
}
