//! The upper end of the conversation with followers: what each holds, and how far it is counted on.

mod census;
mod collapse;
pub mod entry;
mod manifest_scheduler;
mod one_way;
mod roll_call;
mod suppliers;
mod verdicts;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use chainload_model::{ChunkSet, MAX_CHUNKS};

pub use self::{census::Census, roll_call::Lapse, verdicts::Verdict};
use self::{
    entry::{Entry, Reach},
    manifest_scheduler::ManifestScheduler,
    roll_call::RollCall,
};
use crate::{
    Addr, Level, Note, Part, Proof, Source, Time, Want,
    health::{Grade, Health, SLOW},
    lot,
    plan::grants::{read_rates::ReadRates, table::GrantTable},
    talk::{Command, ConnId, FollowerState, Lines, LinkStats, Message, Report, Role},
};

/// A plan costs as much as there are followers, and in a mass start each of them has news. So a
/// planner answers at once until it has planned for this many, and then waits for the next tick.
const PLANS_PER_TICK: usize = 160;
/// A follower counts once for each slice. A plan for more than this many takes up the next ticks too.
const PLACES_PER_TICK: usize = 4096;
/// In a large fleet a domain counts for so many, so that 200 get a new plan twice a second.
const SHARED_COST: usize = 200;

#[derive(Default)]
pub struct Roster {
    pub level: Level,
    pub entries: BTreeMap<Addr, Entry>,
    by_conn: BTreeMap<ConnId, Addr>,
    /// The different parts that followers relay, and the slices that those make, as of the last plan.
    pub classes: Vec<Part>,
    pub slices: Vec<Part>,
    /// What the loaders then wanted between them, or the whole if there were none.
    pub wanted: Part,
    /// See [`Route::unread`](crate::talk::Route::unread).
    pub unread: Part,
    /// What those we count on hold between them.
    pub held: ChunkSet,
    /// What has dropped out of `held` or out of a grant, until the planner takes it.
    pub lost: ChunkSet,
    /// What slow and suspect followers hold, or may be reading. It is in `held` only if another has it too.
    trapped: ChunkSet,
    /// Chunks under a census that someone has yet to answer.
    queried: ChunkSet,
    /// When a member last dropped chunks.
    dropped_at: Option<Time>,
    /// What each follower that has failed held or was granted, and nobody has had since.
    written_off: BTreeMap<Addr, (Proof, ChunkSet)>,
    /// Why we plan for our own node alone.
    pub why_alone: Option<Proof>,
    /// From this node's own manifest, which no follower's word can outweigh.
    pub true_count: Option<u32>,
    pub grants: GrantTable,
    pub read_rates: ReadRates,
    /// Reads that followers have called late, until the planner takes them.
    pub late: Vec<(Addr, ChunkSet)>,
    pub roll_call: RollCall,
    /// See [`suppliers`].
    pub is_anyone_spared: bool,
    /// Since when some follower has always needed a supplier.
    needy_since: Option<Time>,
    manifest_scheduler: ManifestScheduler,
    /// Something that plans depend on has changed.
    pub is_dirty: bool,
    /// The most bytes a second that any loader has received, since there were none.
    pub(super) peak: f64,
    pub(super) plans_this_tick: usize,
    /// The thread may have many versions as large to plan.
    is_shared: bool,
    pub(super) must_recount: bool,
}

impl Roster {
    pub fn new(level: Level) -> Self {
        Self { level, roll_call: RollCall::new(level), is_dirty: true, ..Self::default() }
    }

    /// Those who have not gone quiet.
    pub fn present(&self) -> impl Iterator<Item = &Entry> + Clone {
        self.entries.values().filter(|entry| entry.health != Health::Silent)
    }

    /// Those whose parts are not yet all read from storage.
    pub fn in_need(&self) -> impl Iterator<Item = &Entry> {
        self.present().filter(|entry| self.is_in_need(entry))
    }

    pub fn is_in_need(&self, entry: &Entry) -> bool {
        entry.state.part.meets(&self.unread)
    }

    /// Loaders, and those that have finished, so that finishing changes no slice.
    pub fn relays(&self) -> impl Iterator<Item = &Entry> {
        self.present().filter(|it| it.is_loading() || (it.state.since.is_some() && it.is_complete()))
    }

    /// How many wanted chunks nobody holds.
    pub fn lacking(&self) -> u32 {
        self.wanted.lacking(&self.held, self.chunk_count().unwrap_or(0))
    }

    /// Those who want the version, and might still get it from their own storage.
    pub fn unblamed(&self) -> impl Iterator<Item = &FollowerState> {
        let states = self.in_need().map(|entry| &entry.state);
        states.filter(|state| state.want != Want::Nothing && !state.blame.by_all)
    }

    pub fn chunk_count(&self) -> Option<u32> {
        let claimed = || self.entries.values().find_map(|entry| entry.state.chunk_count);
        self.true_count.or_else(claimed).map(|count| count.min(MAX_CHUNKS))
    }

    /// When the first of them began to load.
    pub fn since(&self) -> Option<u64> {
        self.present().filter_map(|entry| entry.state.since).min()
    }

    /// Whether we know what everyone holds. One who comes after the roll call may bring anything.
    pub fn is_whole(&self, lines: &Lines) -> bool {
        self.roll_call.is_complete()
            && !self.is_anyone_spared
            && self.roll_call.missing(lines).all(|addr| self.entries.contains_key(&addr))
    }

    pub fn is_deserted(&self) -> bool {
        self.by_conn.is_empty()
    }

    /// Returns who has joined, if that is what the message was.
    pub fn handle_message(&mut self, conn: ConnId, message: Message, lines: &mut Lines) -> Option<Addr> {
        match message {
            Message::Join { follower: addr, state, have, permit, spent, .. }
                if !self.by_conn.contains_key(&conn) && lines.peer(conn).is_none_or(|peer| peer == addr) =>
            {
                // What has landed meanwhile is never reported as a gain.
                self.grants.update(addr, &have, &ChunkSet::default(), 0);
                // Lines overtake each other, so this may be older than what it replaces, and know nothing of a later grant.
                if self.entries.get(&addr).is_some_and(|old| !old.is_closed) {
                    self.grants.account.handle_used(&self.grants.granted_to(addr).without(&permit));
                }
                let quarantine = self.remove(addr, lines).and_then(|old| old.quarantine);
                self.roll_call.handle_joined(addr, conn);
                if self.level == Level::Domain && addr != lines.me && !state.deposed.is_empty() {
                    self.roll_call.ask_again();
                }
                self.grants.adopt(addr, permit);
                self.grants.forgo(addr, &state.forgone);
                self.by_conn.insert(conn, addr);
                self.grants.account.handle_joined(&spent);
                self.grants.first.add_all(&state.first);
                let entry = Entry {
                    tested_speed: 0,
                    pace: None,
                    addr,
                    conn,
                    reach: match () {
                        _ if lines.is_local(conn) => Reach::Home,
                        _ if lines.proxies(conn) > 0 => Reach::Proxied,
                        _ => Reach::Direct,
                    },
                    is_closed: false,
                    heard: lines.now,
                    state: *state,
                    have,
                    stats: LinkStats::default(),
                    grade: Grade::default(),
                    is_suspect: false,
                    outrun_until: Default::default(),
                    one_way_since: None,
                    health: Health::Good,
                    is_seed: false,
                    quarantine,
                    quarantines: quarantine.is_some().into(),
                    accuser: None,
                    failure: quarantine.map(|(_, proof)| proof),
                    trapped: ChunkSet::default(),
                    declined: ChunkSet::default(),
                    unanswered_censuses: 0,
                    had_turn: Time::ZERO,
                };
                self.entries.insert(addr, entry);
                (self.is_dirty, self.must_recount) = (true, true);
                return Some(addr);
            }
            Message::Report(report) => self.handle_report(conn, *report, lines),
            Message::Present(_) => self.roll_call.handle_answer(conn, true),
            Message::Leave => {
                self.handle_closed(conn);
                lines.set_role(conn, Role::Candidate(self.level));
                lines.send(conn, Message::Leave);
            }
            _ => {}
        }
        None
    }

    pub fn handle_closed(&mut self, conn: ConnId) {
        self.roll_call.handle_answer(conn, false);
        if let Some(entry) = self.by_conn.remove(&conn).and_then(|addr| self.entries.get_mut(&addr)) {
            (entry.is_closed, entry.health, self.is_dirty) = (true, Health::Silent, true);
        }
    }

    /// Whether to plan again now.
    pub fn take_dirty(&mut self) -> bool {
        let should = self.plans_this_tick < PLANS_PER_TICK && mem::take(&mut self.is_dirty);
        if should {
            self.cut();
            self.plans_this_tick +=
                self.entries.len() * self.slices.len().max(if self.is_shared { SHARED_COST } else { 0 });
        }
        should
    }

    fn cut(&mut self) {
        let count = self.chunk_count().unwrap_or(0);
        let loaders = self.present().filter(|entry| entry.is_loading());
        self.wanted = Part::union(loaders.map(|entry| &entry.state.part)).or_whole();
        self.classes = Part::classes(self.relays().map(|it| &it.state.part));
        // What a domain relays promptly takes another way than the rest of its part.
        let prompt = Vec::from_iter(self.relays().map(|it| Part::union(&it.state.classes).or_whole()));
        self.slices = Part::slices(&Part::classes(self.classes.iter().chain(&prompt)), count);
        let of_nodes = Part::classes(self.relays().flat_map(|it| &it.state.classes).chain(&self.classes));
        self.grants.slices = Part::slices(&of_nodes, count);
        let mut first = ChunkSet::default();
        self.entries.values().for_each(|entry| first.add_all(&entry.state.first));
        self.grants.first = first;
    }

    /// Summons those who have anything to do with the version, and so many `recruits` who have not.
    pub fn call_roll(&mut self, known: &[Addr], recruits: usize, lines: &mut Lines) {
        // Each load begins at another place, or the same few would lend to all.
        let loader = self.present().find(|entry| entry.is_loading());
        let first =
            loader.map_or(0, |it| lot(it.addr, it.state.since.unwrap_or(0)) as usize % known.len().max(1));
        let others = known[first..].iter().chain(&known[..first]).copied();
        self.roll_call
            .recruit(recruits, others.filter(|&addr| addr != lines.me && !self.entries.contains_key(&addr)));
        // A domain answers for those who used to plan for it, even for one that is too jammed to have noticed.
        let deposed: Vec<_> = self
            .present()
            .filter(|_| self.level == Level::Fleet)
            .flat_map(|entry| entry.state.deposed.clone())
            .collect();
        for &addr in &deposed {
            if self.entries.get(&addr).is_some_and(|entry| entry.is_closed || entry.is_suspect) {
                self.remove(addr, lines);
            }
        }
        let deposed = BTreeSet::from_iter(deposed);
        let is_absent = |addr: &&Addr| {
            self.entries.get(addr).is_none_or(|entry| entry.health == Health::Silent)
                && !deposed.contains(*addr)
        };
        let expected = self.roll_call.poll_expected(known, lines);
        let absent = expected.iter().chain(self.entries.keys()).filter(is_absent);
        let mut absent = absent.map(|addr| (*addr, self.entries.contains_key(addr))).collect();
        self.is_anyone_spared =
            self.level == Level::Fleet && lines.is_large_fleet && self.spare(&mut absent, lines);
        let detour = self.present().find_map(|entry| entry.state.detour);
        // Few know every seat. But a domain that follows us, though we have none, goes by an old list.
        let is_stale =
            |&addr: &Addr| !known.contains(if self.level == Level::Domain { &addr } else { &lines.me });
        let unregistered =
            self.by_conn.values().filter(|&&addr| addr != lines.me).find(|addr| is_stale(addr));
        self.roll_call.explain_split(detour, unregistered.copied(), lines);
        self.roll_call.poll(&absent, known, lines);
    }

    /// Chunks go round a rift only through a domain on each side of the ring. With fewer, each side had better plan for itself.
    pub fn refuse_stranded(&mut self, lines: &mut Lines) {
        let of = |reach| self.present().filter(move |entry| entry.reach == reach);
        let is_wanting = |entry: &Entry| entry.state.want != Want::Nothing;
        let is_version_stranded = of(Reach::Home).any(|it| is_wanting(it) || !it.have.is_empty())
            && of(Reach::Direct).filter(|it| is_wanting(it)).nth(1).is_none()
            && !of(Reach::Direct).any(Entry::is_complete);
        // Each slice has its own ring, and a domain relays only those that it loads.
        let is_stranded = |slice: &Part| {
            let takes_part = |it: &Entry| it.loads(slice) || slice.count(&it.have) > 0;
            let is_served = |it: &Entry| !it.loads(slice) || of(it.reach).any(|near| near.holds(slice));
            *slice != Part::WHOLE
                && [Reach::Proxied, Reach::Home].into_iter().all(|side| of(side).any(takes_part))
                && !of(Reach::Proxied).chain(of(Reach::Home)).all(is_served)
                && of(Reach::Direct).filter(|it| it.loads(slice)).nth(1).is_none()
                && !of(Reach::Direct).any(|it| it.holds(slice))
        };
        if is_version_stranded || self.slices.iter().any(is_stranded) {
            for conn in Vec::from_iter(of(Reach::Proxied).map(|entry| entry.conn)) {
                lines.close(conn);
                self.handle_closed(conn);
            }
        }
    }

    /// Brings `held` up to date. Call it before granting anything.
    pub fn recount(&mut self) {
        // A reader drops chunks that do not exist, and would at once be granted more of them.
        let count = self.chunk_count().unwrap_or(MAX_CHUNKS);
        self.grants.pool.remove_range(count..);
        if mem::take(&mut self.must_recount) {
            // What was held needs a census even if it is granted too, since the grant may be given back.
            self.lost.remove_all(&self.grants.granted());
            self.lost.add_all(&mem::take(&mut self.held));
            self.trapped.clear();
            for entry in self.entries.values().filter(|entry| entry.failure.is_none()) {
                self.trapped.add_all(&entry.trapped);
                self.trapped.add_all(&entry.state.trapped);
                entry.count(&entry.have, &mut self.held);
                entry.count(&entry.state.restoring, &mut self.held);
            }
            self.lost.remove_all(&self.held);
            self.grants.pool.remove_all(&self.held);
        }
    }

    pub fn spread_manifest(&mut self, outside: (Source, usize), lines: &mut Lines) {
        let is_seeking = |state: &FollowerState| state.want == Want::Manifest && state.manifest_at.is_none();
        let mut fetchers: Vec<_> = self.present().filter(|entry| is_seeking(&entry.state)).collect();
        fetchers.sort_by_key(|entry| (entry.state.blame.by_all, entry.state.storage_failures));
        let is_split = fetchers.iter().any(|entry| entry.reach == Reach::Proxied);
        let fetchers: Vec<_> = fetchers.iter().map(|entry| (entry.addr, entry.state.blame.by_all)).collect();
        let holders_up_to = |worst| {
            let is_of_use = |it: &&Entry| it.health <= worst && !(is_split && it.reach == Reach::Home);
            Vec::from_iter(self.present().filter(is_of_use).filter_map(|it| it.state.manifest_at))
        };
        let mut holders = holders_up_to(Health::Halved);
        // A slow holder is better than none.
        if holders.is_empty() && outside.0 == Source::Storage && fetchers.iter().all(|&(_, blames)| blames) {
            holders = holders_up_to(Health::Failed);
        }
        for (fetcher, source) in self.manifest_scheduler.poll(&fetchers, &holders, outside, lines.now) {
            self.command(fetcher, Command::ManifestFrom(source), lines);
        }
    }

    pub fn command(&self, addr: Addr, command: Command, lines: &mut Lines) {
        if let Some(entry) = self.entries.get(&addr).filter(|entry| !entry.is_closed) {
            lines.send(entry.conn, Message::Command(command));
        }
    }

    pub fn tell_all(&self, message: &Message, lines: &mut Lines) {
        self.by_conn.keys().for_each(|&conn| lines.send(conn, message.clone()));
    }

    pub fn dismiss(&self, lines: &mut Lines) {
        // One that we have summoned may be joining on that line just now.
        lines.send_all(|role| role == Role::Planner(self.level), &Message::Command(Command::Dismiss));
        lines.close_all(Role::Planner(self.level));
    }

    pub fn suspects(&self) -> impl Iterator<Item = (Addr, String)> {
        // A holder is first gone around on a guess. It is named only once some loader has received far more than it sends.
        let is_shown = |it: &&Entry| {
            let is_outdone =
                |by: &Entry| by.is_loading() && by.stats.peaks.link as f64 * SLOW > it.tested_speed as f64;
            it.health != Health::Slow || it.is_loading() || it.is_suspect || self.present().any(is_outdone)
        };
        let unwell = self.entries.values().filter(|entry| entry.health != Health::Good).filter(is_shown);
        unwell.map(|entry| (entry.addr, entry.health.name().to_owned()))
    }

    fn handle_report(&mut self, conn: ConnId, report: Report, lines: &mut Lines) {
        let Some(entry) = self.by_conn.get(&conn).and_then(|addr| self.entries.get_mut(addr)) else { return };
        // A cancelled load's first chunk may land after it has left the ring.
        let kind = |entry: &Entry| (entry.is_complete(), entry.is_loading() || !entry.have.is_empty());
        let was = kind(entry);
        if entry.failure.is_some() {
            // Only news counts: a loss starts a census, which a quarantined follower answers with what it has.
            let news = report.gained.without(&entry.have).without(&self.held);
            // Both ends of a failed link are judged so. A census for each chunk that crosses it would never end.
            let is_failed = entry.health == Health::Failed;
            self.lost.add_all(&if is_failed { news.common(&self.grants.granted()) } else { news });
        }
        entry.have.add_all(&report.gained);
        entry.have.remove_all(&report.lost);
        entry.unanswered_censuses = entry.unanswered_censuses.saturating_sub(report.answers);
        // Another may have fetched these since the last census.
        self.lost.add_all(&entry.trapped.common(&report.lost));
        entry.trapped.remove_all(&report.lost);
        if !entry.trapped.is_disjoint(&report.returned) {
            entry.trapped.remove_all(&report.returned.without(&entry.have));
            (self.must_recount, self.is_dirty) = (true, true);
        }
        if self.level == Level::Fleet {
            entry.declined.add_all(&report.spent);
        } else {
            self.grants.account.handle_report(&report, lines);
            self.dropped_at = (!report.lost.is_empty()).then_some(lines.now).or(self.dropped_at);
        }
        entry.pace = report.pace_ms.map(|it| crate::ms(it.into()));
        if !report.late.is_empty() {
            self.late.push((entry.addr, report.late.common(&self.grants.granted_to(entry.addr))));
        }
        let had_peak = entry.stats.peaks.link > 0;
        entry.stats = report.stats.unwrap_or(entry.stats);
        // A plan tells a head its lenders' peak rates.
        let is_lender = self.level == Level::Domain && !entry.state.lenders.is_empty();
        self.is_dirty |= is_lender && !had_peak && entry.stats.peaks.link > 0;
        report.read_rate.inspect(|&rate| self.read_rates.handle_rate(entry.addr, rate));
        self.must_recount |= !report.lost.is_empty();
        self.is_dirty |= report.state.is_some() || !report.lost.is_empty() || was != kind(entry);
        let was_loading = entry.is_loading();
        if let Some(state) = report.state {
            self.grants.first.add_all(&state.first);
            self.must_recount |=
                (&state.restoring, &state.trapped) != (&entry.state.restoring, &entry.state.trapped);
            if state.forgone != entry.state.forgone && entry.trapped.is_empty() {
                self.lost.add_all(&self.grants.forgo(entry.addr, &state.forgone));
            }
            entry.state = state;
        }
        if report.ask > 0 {
            self.grants.confine(entry.addr, report.ask_of);
        }
        // These may be its first of a slice whose ring it has left.
        let relayed = if entry.is_loading() { entry.state.part.count(&report.gained) } else { 0 };
        self.is_dirty |= self.slices.len() > 1 && relayed < report.gained.len();
        let has_begun = entry.is_loading() && !was_loading;
        let chunks = self.grants.update(entry.addr, &report.gained, &report.returned, report.ask);
        if chunks > 0 {
            lines.note(Note::Steal { level: self.level, victim: entry.addr, chunks });
        }
        entry.count(&report.gained, &mut self.held);
        self.grants.pool.remove_all(&self.held);
        if has_begun {
            self.retire_finished();
        }
    }

    /// Those who had everything before a loader began are of more use to it as seeds than in the ring.
    fn retire_finished(&mut self) {
        self.entries.values_mut().for_each(|entry| entry.is_seed = entry.is_complete());
    }

    pub(super) fn remove(&mut self, addr: Addr, lines: &mut Lines) -> Option<Entry> {
        let entry = self.entries.remove(&addr)?;
        if self.by_conn.get(&entry.conn) == Some(&addr) {
            self.by_conn.remove(&entry.conn);
            lines.close(entry.conn);
        }
        self.read_rates.forget(addr);
        self.lost.add_all(&self.grants.forget(addr));
        (self.is_dirty, self.must_recount) = (true, true);
        Some(entry)
    }
}

#[cfg(test)]
impl Roster {
    /// Each holds so many chunks of 1,000, and has its place for a port.
    pub fn of_early_loaders(held: &[u32]) -> (Self, Lines) {
        let addr = |port| Addr::from(([10, 0, 0, 1], port));
        let (mut roster, mut lines) = (Self::new(Level::Domain), Lines::new(addr(999), Time::ZERO));
        for (port, &held) in (0..).zip(held) {
            let (want, chunk_count, first) = (Want::Chunks, Some(1000), ChunkSet::all(1));
            let state =
                FollowerState { want, chunk_count, first, since: Some(0), loaders: 1, ..Default::default() }
                    .into();
            let (have, (permit, spent)) = (ChunkSet::all(held), Default::default());
            let join =
                Message::Join { level: Level::Domain, follower: addr(port), state, have, permit, spent };
            roster.handle_message(lines.add(Role::New), join, &mut lines);
        }
        roster.take_dirty();
        (roster, lines)
    }
}

#[test]
fn a_chunk_goes_first_only_while_some_follower_says_so() {
    let (mut roster, mut lines) = Roster::of_early_loaders(&[0]);
    let entry = roster.entries.values().next().unwrap();
    let (conn, first) = (entry.conn, ChunkSet::from_iter([7]));
    let state = Some(FollowerState { first: first.clone(), ..entry.state.clone() });
    roster.handle_report(conn, Report { state, ..Report::default() }, &mut lines);
    roster.take_dirty();
    assert_eq!(roster.grants.first, first);
}
