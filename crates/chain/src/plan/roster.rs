//! The upper end of the conversation with followers: what each holds, and how far it is counted on.

use std::{collections::BTreeMap, mem};

use chainload_model::{ChunkSet, MAX_CHUNKS};

use super::{herald::Herald, ledger::Ledger, roll_call::RollCall};
use crate::{
    Addr, Note, Source, Time, Want, ms,
    talk::{ConnId, Level, Lines, Message, Order, Report, Role, Speed, Standing},
};

/// Chains close around a follower this late. A mistake costs a reconnection.
const SILENT: Time = ms(450);
/// Its chunks and its grant are given up for lost. A mistake costs a second storage read.
const WRITTEN_OFF: Time = ms(2000);
const OUTCAST: Time = ms(20_000);
const BEAT: Time = ms(250);
/// Beats slow down as followers grow, so that a planner hears about 100 a second at most.
const BEAT_PER_FOLLOWER: Time = ms(10);
/// A plan costs as much as there are followers, and in a mass start each of them has news. So a
/// planner answers at once until it has planned for this many, and then waits for the next tick.
const PLANS_PER_TICK: usize = 160;

pub struct Roster {
    level: Level,
    pub entries: BTreeMap<Addr, Entry>,
    by_conn: BTreeMap<ConnId, Addr>,
    /// What those we count on hold between them.
    pub held: ChunkSet,
    /// What has dropped out of `held` or out of a grant, until the planner takes it.
    pub lost: ChunkSet,
    pub ledger: Ledger,
    pub roll_call: RollCall,
    herald: Herald,
    /// Something that plans depend on has changed.
    pub is_dirty: bool,
    plans_this_tick: usize,
    must_recount: bool,
}

pub struct Entry {
    pub addr: Addr,
    conn: ConnId,
    closed_at: Option<Time>,
    pub standing: Standing,
    pub have: ChunkSet,
    pub speed: Speed,
    /// The speed that it was found slow against, which others may no longer show for want of its chunks.
    yardstick: f64,
    pub health: Health,
    pub is_seed: bool,
    outcast_until: Option<Time>,
    counted: Counted,
    unanswered_censuses: u32,
    /// What others were let read again, when it was slow.
    pub forgone: ChunkSet,
}

/// Which of a follower's chunks are within reach of the others.
#[derive(Clone, Copy, PartialEq)]
enum Counted {
    All,
    UnlessForgone,
    Nothing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Good,
    /// Gets a narrower lane.
    Halved,
    /// Stays in the ring, with no other duty.
    Slow,
    /// Others cannot fetch from it. It is fed, and feeds nobody.
    Outcast,
    Silent,
}

impl Health {
    pub fn name(self) -> &'static str {
        match self {
            Self::Good => "healthy",
            Self::Halved => "at half speed",
            Self::Slow => "slow",
            Self::Outcast => "unreachable or corrupt",
            Self::Silent => "silent",
        }
    }
}

impl Entry {
    pub fn is_loading(&self) -> bool {
        self.standing.want == Want::Chunks
    }

    pub fn is_complete(&self) -> bool {
        self.standing.chunk_count.is_some_and(|count| self.have.len() >= count.into())
    }

    /// At no less than about half speed, and within reach.
    pub fn is_able(&self) -> bool {
        self.health <= Health::Halved
    }

    fn count(&self, chunks: &ChunkSet, held: &mut ChunkSet) {
        match self.counted {
            Counted::All => held.add_all(chunks),
            Counted::UnlessForgone => held.add_all(&chunks.without(&self.forgone)),
            Counted::Nothing => {}
        }
    }
}

impl Roster {
    pub fn new(level: Level) -> Self {
        Self {
            level,
            entries: BTreeMap::new(),
            by_conn: BTreeMap::new(),
            held: ChunkSet::default(),
            lost: ChunkSet::default(),
            ledger: Ledger::default(),
            roll_call: RollCall::new(level),
            herald: Herald::default(),
            is_dirty: true,
            plans_this_tick: 0,
            must_recount: false,
        }
    }

    /// Those who have not gone quiet.
    pub fn present(&self) -> impl Iterator<Item = &Entry> + Clone {
        self.entries.values().filter(|entry| entry.health != Health::Silent)
    }

    pub fn chunk_count(&self) -> Option<u32> {
        self.entries.values().find_map(|entry| entry.standing.chunk_count).map(|count| count.min(MAX_CHUNKS))
    }

    /// When the first of them began to load.
    pub fn since(&self) -> Option<u64> {
        self.present().filter_map(|entry| entry.standing.since).min()
    }

    pub fn is_deserted(&self) -> bool {
        self.by_conn.is_empty()
    }

    /// Returns who has joined, if that is what the message was.
    pub fn handle_message(&mut self, conn: ConnId, message: Message, lines: &mut Lines) -> Option<Addr> {
        match message {
            Message::Join { follower: addr, standing, have, permit, .. }
                if !self.by_conn.contains_key(&conn) =>
            {
                let outcast_until = self.remove(addr, lines).and_then(|old| old.outcast_until);
                self.ledger.adopt(addr, permit);
                self.by_conn.insert(conn, addr);
                let (standing, speed, health) = (*standing, Speed::default(), Health::Good);
                let entry = Entry {
                    addr,
                    conn,
                    closed_at: None,
                    standing,
                    have,
                    speed,
                    yardstick: 0.0,
                    is_seed: false,
                    health,
                    outcast_until,
                    counted: if outcast_until.is_none() { Counted::All } else { Counted::Nothing },
                    unanswered_censuses: 0,
                    forgone: ChunkSet::default(),
                };
                self.entries.insert(addr, entry);
                (self.is_dirty, self.must_recount) = (true, true);
                return Some(addr);
            }
            Message::Report(report) => self.handle_report(conn, *report, lines),
            Message::Present => self.roll_call.handle_answer(conn, true, lines),
            _ => {}
        }
        None
    }

    pub fn handle_closed(&mut self, conn: ConnId, lines: &mut Lines) {
        self.roll_call.handle_answer(conn, false, lines);
        if let Some(entry) = self.by_conn.remove(&conn).and_then(|addr| self.entries.get_mut(&addr)) {
            (entry.closed_at, entry.health, self.is_dirty) = (Some(lines.now), Health::Silent, true);
        }
    }

    /// Judges everyone afresh, and writes off those long gone.
    pub fn tick(&mut self, lines: &mut Lines) {
        self.plans_this_tick = 0;
        self.cast_out(lines.now);
        let loaders = self.present().filter(|entry| entry.is_loading());
        let fastest = loaders.map(|entry| entry.speed.bytes_per_second).max().unwrap_or(0).max(1) as f64;
        let beat = BEAT.max(BEAT_PER_FOLLOWER * (self.entries.len() as u32).next_multiple_of(25));
        let has_healthy_loader = self.present().any(|entry| entry.is_loading() && entry.is_able());
        let mut gone = Vec::new();
        for entry in self.entries.values_mut() {
            let late = entry.closed_at.map_or_else(|| lines.overdue(entry.conn), |at| lines.waited(at));
            let is_limited = entry.speed.is_limit && entry.is_loading();
            // A verdict is easier to earn than to shed, so that it does not flap.
            entry.yardstick =
                if entry.health == Health::Slow { entry.yardstick.max(fastest) } else { fastest };
            let share = entry.speed.bytes_per_second as f64 / entry.yardstick;
            let is_under =
                |limit, verdict| is_limited && share < limit + f64::from(entry.health == verdict) * 0.1;
            let health = match () {
                _ if late > SILENT || entry.closed_at.is_some() => Health::Silent,
                _ if entry.outcast_until.is_some() => Health::Outcast,
                _ if is_under(0.25, Health::Slow) => Health::Slow,
                _ if self.level == Level::Domain && is_under(0.68, Health::Halved) => Health::Halved,
                _ => Health::Good,
            };
            if mem::replace(&mut entry.health, health) != health {
                lines.note(Note::Judged { level: self.level, peer: entry.addr, verdict: health.name() });
                self.is_dirty = true;
            }
            let is_bystander = entry.standing.want == Want::Nothing && entry.have.is_empty();
            lines.set_beat(entry.conn, if is_bystander { beat.max(ms(1000)) } else { beat });
            let counted = match health {
                _ if entry.outcast_until.is_some() => Counted::Nothing,
                // A slow domain's chunks are quicker read again, by another, than waited for.
                Health::Slow if self.level == Level::Fleet && has_healthy_loader => Counted::UnlessForgone,
                Health::Silent => entry.counted,
                _ => Counted::All,
            };
            if mem::replace(&mut entry.counted, counted) != counted {
                self.must_recount = true;
                let given_up = match counted {
                    Counted::All => ChunkSet::default(),
                    Counted::UnlessForgone => self.ledger.forgo(entry.addr),
                    Counted::Nothing => self.ledger.cancel(entry.addr),
                };
                entry.forgone.add_all(&given_up);
                self.lost.add_all(&given_up);
            }
            gone.extend((late > WRITTEN_OFF).then_some(entry.addr));
        }
        for peer in gone {
            lines.note(Note::Judged { level: self.level, peer, verdict: "written off" });
            self.remove(peer, lines);
        }
    }

    /// Whether to plan again now.
    pub fn take_dirty(&mut self) -> bool {
        let should = self.plans_this_tick < PLANS_PER_TICK && mem::take(&mut self.is_dirty);
        self.plans_this_tick += usize::from(should) * self.entries.len();
        should
    }

    pub fn call_roll(&mut self, known: &[Addr], lines: &mut Lines) {
        let has_joined = |addr: &Addr| self.entries.get(addr).is_some_and(|entry| entry.closed_at.is_none());
        let absent: Vec<_> = known.iter().copied().filter(|addr| !has_joined(addr)).collect();
        self.roll_call.poll(&absent, known, lines);
    }

    /// Brings `held` up to date. Call it before granting anything.
    pub fn recount(&mut self) {
        // A reader drops chunks that do not exist, and would at once be granted more of them.
        let count = self.chunk_count().unwrap_or(MAX_CHUNKS);
        self.ledger.pool.remove_range(count..);
        if mem::take(&mut self.must_recount) {
            self.lost.add_all(&mem::take(&mut self.held));
            self.entries.values().for_each(|entry| entry.count(&entry.have, &mut self.held));
            self.lost.remove_all(&self.held);
            self.lost.remove_all(&self.ledger.granted());
            self.ledger.pool.remove_all(&self.held);
        }
    }

    /// Gains are reported late or not at all, so ask before calling a chunk lost. Returns what it asked about.
    pub fn take_census(&mut self, lines: &mut Lines) -> Option<ChunkSet> {
        let lost = Some(mem::take(&mut self.lost).without(&self.held)).filter(|lost| !lost.is_empty())?;
        self.tell_all(&Message::Order(Order::Census(lost.clone())), lines);
        self.entries.values_mut().for_each(|entry| entry.unanswered_censuses += 1);
        Some(lost)
    }

    pub fn awaits_census(&self) -> bool {
        self.present().any(|entry| entry.unanswered_censuses > 0)
    }

    pub fn spread_manifest(&mut self, outside: (Source, usize), lines: &mut Lines) {
        let is_seeking =
            |standing: &Standing| standing.want == Want::Manifest && standing.manifest_at.is_none();
        let seekers: Vec<_> = self.present().filter(|e| is_seeking(&e.standing)).map(|e| e.addr).collect();
        let able = self.present().filter(|entry| entry.is_able());
        let holders: Vec<_> = able.filter_map(|entry| entry.standing.manifest_at).collect();
        for (seeker, source) in self.herald.poll(&seekers, &holders, outside, lines.now) {
            self.order(seeker, Order::ManifestFrom(source), lines);
        }
    }

    pub fn order(&self, addr: Addr, order: Order, lines: &mut Lines) {
        if let Some(entry) = self.entries.get(&addr) {
            lines.send(entry.conn, Message::Order(order));
        }
    }

    pub fn tell_all(&self, message: &Message, lines: &mut Lines) {
        self.by_conn.keys().for_each(|&conn| lines.send(conn, message.clone()));
    }

    pub fn dismiss(&self, lines: &mut Lines) {
        self.tell_all(&Message::Order(Order::Dismiss), lines);
        lines.close_all(Role::Planner(self.level));
    }

    pub fn suspects(&self) -> impl Iterator<Item = (Addr, String)> {
        let unwell = self.entries.values().filter(|entry| entry.health != Health::Good);
        unwell.map(|entry| (entry.addr, entry.health.name().to_owned()))
    }

    fn handle_report(&mut self, conn: ConnId, report: Report, lines: &mut Lines) {
        let Some(entry) = self.by_conn.get(&conn).and_then(|addr| self.entries.get_mut(addr)) else { return };
        // A cancelled load's first chunk may land after it has left the ring.
        let kind = |entry: &Entry| (entry.is_complete(), entry.is_loading() || !entry.have.is_empty());
        let was = kind(entry);
        if entry.outcast_until.is_some() {
            // Only news counts: a loss starts a census, which an outcast answers with what it has.
            self.lost.add_all(&report.gained.without(&entry.have).without(&self.held));
        }
        entry.have.add_all(&report.gained);
        entry.have.remove_all(&report.lost);
        entry.unanswered_censuses = entry.unanswered_censuses.saturating_sub(report.answers);
        entry.speed = report.speed.unwrap_or(entry.speed);
        self.must_recount |= !report.lost.is_empty();
        self.is_dirty |= report.standing.is_some() || !report.lost.is_empty() || was != kind(entry);
        let was_loading = entry.is_loading();
        if let Some(standing) = report.standing {
            entry.standing = standing;
        }
        let has_begun = entry.is_loading() && !was_loading;
        let chunks = self.ledger.update(entry.addr, &report.gained, &report.returned, report.ask);
        if chunks > 0 {
            lines.note(Note::Steal { level: self.level, victim: entry.addr, chunks });
        }
        entry.count(&report.gained, &mut self.held);
        self.ledger.pool.remove_all(&self.held);
        if has_begun {
            self.retire_finished();
        }
    }

    /// Those who had everything before a loader began are of more use to it as seeds than in the ring.
    fn retire_finished(&mut self) {
        self.entries.values_mut().for_each(|entry| entry.is_seed = entry.is_complete());
    }

    /// One accuser may be the faulty one itself, so it takes two. One alone secedes instead.
    fn cast_out(&mut self, now: Time) {
        let mut accusers = BTreeMap::<Addr, usize>::new();
        let trusted = || self.present().filter(|entry| entry.is_loading() && entry.is_able());
        for addr in trusted().flat_map(|entry| &entry.standing.accused) {
            *accusers.entry(*addr).or_default() += 1;
        }
        let mut loaders = trusted().count();
        for entry in self.entries.values_mut() {
            let is_needed = loaders == 0 && entry.is_loading();
            entry.outcast_until.take_if(|until| *until < now || is_needed);
            let others = loaders.saturating_sub(entry.is_loading().into());
            let is_accused = accusers.get(&entry.addr).is_some_and(|&count| others > 0 && count >= 2);
            if is_accused && entry.outcast_until.is_none() && entry.health != Health::Silent {
                (entry.outcast_until, loaders) = (Some(now + OUTCAST), others);
            }
        }
    }

    fn remove(&mut self, addr: Addr, lines: &mut Lines) -> Option<Entry> {
        let entry = self.entries.remove(&addr)?;
        self.by_conn.remove(&entry.conn);
        lines.close(entry.conn);
        self.lost.add_all(&self.ledger.forget(addr));
        (self.is_dirty, self.must_recount) = (true, true);
        Some(entry)
    }
}
