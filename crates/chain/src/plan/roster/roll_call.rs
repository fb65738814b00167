//! Before a planner grants any read, it hears from everyone who might already hold the chunk or be
//! reading it. That is how promise 5 survives staggered arrivals and a change of planner. It goes
//! on summoning the absent, which is how groups merge when a partition heals, and how kernels get to speak.
//!
//! The agent's index says who that is. Those whom it has yet to hear are waited for, and not summoned.
//!
//! Planning begins once the call is *over*, which is a guess. A second read needs it to be *complete*: everyone has
//! joined, or a proof of failure explains why not.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
};

use crate::{
    Addr, Cause, Level, Note, Proof, Roll, Ticket, Time,
    talk::{Answer, ConnId, Lines, Message, Reply, Role},
    timing::{ANSWER, BEAT, DEAD, FAR, IDLE_BEAT, PENALTY, PROOF, RETRY, TICK},
};

/// Of the absent, for a failure that explains why another keeps away. Thousands may do that at once.
const MAX_SEARCHED: usize = 128;
/// Outlasts any standing aside, and leaves a load time to get its first chunk within a minute.
const SCHISM: Time = crate::ms(30_000);

/// The witness to a follower's absence from the registry.
pub struct Lapse(());

#[derive(Default)]
pub struct RollCall {
    level: Level,
    began: Option<Time>,
    is_over: bool,
    is_complete: bool,
    question: Question,
    /// The last roll from the index.
    replies: BTreeMap<Addr, Reply>,
    /// Those who have nothing to do with the version, and are summoned to lend.
    recruits: BTreeSet<Addr>,
    absent: BTreeMap<Addr, Call>,
    /// Whom each of those calls is to. Thousands may end at once.
    by_conn: BTreeMap<ConnId, Addr>,
    /// A failure that has brought a follower to us, instead of to the planner of the rest.
    split: Option<Proof>,
    /// A follower whom the registry does not list, and since when.
    unregistered: Option<(Addr, Time)>,
}

/// Ours to the index.
#[derive(Clone, Copy, Default, PartialEq)]
enum Question {
    #[default]
    Unasked,
    Asked(Ticket),
    Answered(Ticket),
}

#[derive(Clone, Copy)]
struct Call {
    /// `None` while only the index is calling it.
    conn: Option<ConnId>,
    first_at: Time,
    at: Time,
    is_present: Option<bool>,
    round_trip: Time,
}

impl RollCall {
    pub fn new(level: Level) -> Self {
        Self { level, ..Self::default() }
    }

    pub fn is_over(&self) -> bool {
        self.is_over
    }

    /// Whether everyone has joined us or has failed, so that no other planner can be granting.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    pub fn handle_roll(&mut self, roll: Roll) {
        if [Question::Asked(roll.ticket), Question::Answered(roll.ticket)].contains(&self.question) {
            (self.question, self.replies) = (Question::Answered(roll.ticket), roll.replies);
            // One that has been heard begins any later silence afresh.
            let is_unheard = |addr| self.replies.get(&addr).is_some_and(|reply| !reply.is_heard());
            self.absent.retain(|&addr, call| call.conn.is_some() || is_unheard(addr));
        }
    }

    /// One who has planned has joined. It may have granted reads to those who had nothing when we asked.
    pub fn ask_again(&mut self) {
        if !self.is_complete {
            self.question = Question::Unasked;
        }
    }

    /// Makes up the number of recruits from those who are `free`.
    pub fn recruit(&mut self, count: usize, free: impl Iterator<Item = Addr>) {
        let is_involved = |addr: &Addr| self.replies.get(addr).is_some_and(|reply| reply.is_involved);
        let free = free.filter(|addr| !self.recruits.contains(addr) && !is_involved(addr));
        self.recruits.extend(Vec::from_iter(free.take(count.saturating_sub(self.recruits.len()))));
    }

    /// Those of the `known` who must join or be excused.
    pub fn poll_expected(&mut self, known: &[Addr], lines: &mut Lines) -> BTreeSet<Addr> {
        let me = known.iter().filter(|&&addr| addr == lines.me).take(1).copied().collect();
        if known.iter().all(|&addr| addr == lines.me) {
            (self.question, self.replies, self.recruits) = Default::default();
            return me;
        }
        if self.question == Question::Unasked {
            self.question = Question::Asked(lines.call_roll(self.level));
        }
        self.recruits.retain(|addr| {
            !self.absent.contains_key(addr) || self.replies.contains_key(addr) || known.contains(addr)
        });
        self.replies.keys().chain(&self.recruits).copied().chain(me).collect()
    }

    /// Whether it has listed the version, and nothing else calls for a summons.
    pub fn is_uncalled(&self, addr: Addr) -> bool {
        self.replies.get(&addr).is_some_and(|reply| reply.is_involved)
            && !self.recruits.contains(&addr)
            && self.absent.get(&addr).is_none_or(|call| call.conn.is_none())
    }

    pub fn is_prompt(&self, addr: Addr) -> bool {
        self.replies.get(&addr).is_some_and(|reply| reply.answer == Answer::Prompt)
    }

    /// Whether it may still join in good time, if it has been summoned.
    pub fn is_coming(&self, addr: Addr, lines: &Lines) -> Option<bool> {
        let call = self.absent.get(&addr).filter(|call| call.conn.is_some())?;
        Some(call.is_present != Some(false) && lines.waited_for_answer(call.first_at) <= ANSWER)
    }

    pub fn absent(&self) -> impl Iterator<Item = Addr> {
        self.absent.keys().copied()
    }

    /// With an excuse or without.
    pub fn is_anyone_absent(&self) -> bool {
        !self.absent.is_empty()
    }

    /// What explains an absence since then. One that is heard, and yet keeps away for long, may follow a planner that
    /// we cannot reach. But that takes a failure too.
    pub fn failure(&self, addr: Addr, since: Time, lines: &Lines) -> Option<Proof> {
        let round_trip = self.absent.get(&addr).map_or(Time::ZERO, |call| call.round_trip);
        lines.failure(addr, since, round_trip).or_else(|| {
            self.keeps_away(addr, since, lines).then_some(())?;
            let mut others = self.absent.iter().take(MAX_SEARCHED);
            let other = others.find_map(|(&addr, call)| lines.failure(addr, call.first_at, call.round_trip));
            // It may be heard on lines that it has opened for other versions, while no call of ours reaches even its kernel.
            let is_unreached = self
                .replies
                .get(&addr)
                .is_some_and(|it| it.answer == Answer::Silent && it.round_trip.is_zero());
            let cut = ((is_unreached || self.goes_by_another_order(addr, lines))
                && !lines.is_congested(addr))
            .then(|| Proof::new(Lapse(()), Cause::Silent(addr)));
            other.or_else(|| lines.any_failure()).or(self.split).or(cut)
        })
    }

    /// Mates that hear each other and have one list soon have one planner. So if this one answers promptly and never joins,
    /// someone has been silent, to a mate or to the registry. After that was emptied, lists can differ in their order alone.
    fn goes_by_another_order(&self, addr: Addr, lines: &Lines) -> bool {
        let declines = |call: &Call| {
            (call.is_present == Some(true) || addr == lines.me)
                && call.round_trip < ANSWER
                && lines.waited(call.first_at) > SCHISM
        };
        self.level == Level::Domain && self.absent.get(&addr).is_some_and(declines)
    }

    /// We may hear everyone, and see no failure ourselves. But a follower may have found a senior silent. Or it has been
    /// silent to the registry, and goes by an old order of seniority.
    pub fn explain_split(&mut self, detour: Option<Proof>, unregistered: Option<Addr>, lines: &Lines) {
        let before = self.unregistered.filter(|&(addr, _)| Some(addr) == unregistered);
        self.unregistered = before.or(unregistered.map(|addr| (addr, lines.now)));
        let lapsed = before.filter(|&(_, since)| lines.waited(since) > PROOF);
        let lapse = lapsed.map(|(addr, _)| Proof::new(Lapse(()), Cause::Silent(addr)));
        self.split = self.split.or(detour).or(lapse);
    }

    pub fn keeps_away(&self, addr: Addr, since: Time, lines: &Lines) -> bool {
        let round_trip = self.absent.get(&addr).map_or(Time::ZERO, |call| call.round_trip);
        lines.waited(since) > PENALTY * 3 / 4 + lines.allowance(addr, round_trip)
    }

    /// Those who are absent, and have not failed.
    pub fn missing(&self, lines: &Lines) -> impl Iterator<Item = Addr> {
        self.absent.keys().copied().filter(move |&addr| self.excuse_of(addr, lines).is_none())
    }

    /// Whether one of them has had time to join, and so probably cannot.
    pub fn is_shunned(&self, lines: &Lines) -> bool {
        self.missing(lines).any(|addr| {
            let Call { first_at, round_trip, .. } = self.absent[&addr];
            lines.waited(first_at)
                > PROOF * 2
                    + if lines.was_always_far(addr) { lines.allowance(addr, round_trip) } else { Time::ZERO }
        })
    }

    /// Why one of the absent is not waited for.
    pub fn excuse(&self, lines: &Lines) -> Option<Proof> {
        self.absent.keys().find_map(|&addr| self.excuse_of(addr, lines))
    }

    /// One that has lately stopped may do so again.
    fn excuse_of(&self, addr: Addr, lines: &Lines) -> Option<Proof> {
        let lately = lines.known_failure(addr, lines.now.saturating_sub(PENALTY));
        lately.or_else(|| self.failure(addr, self.absent[&addr].first_at, lines))
    }

    /// Whether the call was over too soon for one who has turned out to be far, and is still on its way.
    pub fn was_hasty(&self, lines: &Lines) -> bool {
        let is_coming = |call: &Call| {
            // One that has yet to be reached is probably as far as all the others.
            let round_trip = if call.round_trip.is_zero() && lines.are_all_far() {
                lines.typical_round_trip()
            } else {
                call.round_trip
            };
            round_trip > FAR
                && call.is_present != Some(false)
                && lines.waited(call.first_at) < DEAD + round_trip * 8
        };
        // With no round trip measured yet, everyone may be far.
        let is_unmeasured = |call: &Call| {
            call.round_trip.is_zero() && call.is_present.is_none() && lines.waited(call.first_at) < DEAD
        };
        let may_all_be_far = lines.typical_round_trip().is_zero() && self.absent.values().all(is_unmeasured);
        !self.is_complete && (may_all_be_far || self.absent.values().any(is_coming))
    }

    /// Whether anyone has answered, and is yet to join.
    pub fn expects_more(&self) -> bool {
        self.absent.values().any(|call| call.is_present == Some(true))
    }

    /// A line that ends with no answer is a refusal.
    pub fn handle_answer(&mut self, conn: ConnId, is_present: bool) {
        if let Some(call) = self.by_conn.get(&conn).and_then(|addr| self.absent.get_mut(addr)) {
            call.is_present = Some(is_present || call.is_present == Some(true));
        }
    }

    /// It may have joined on the line that summoned it.
    pub fn handle_joined(&mut self, addr: Addr, conn: ConnId) {
        if self.by_conn.get(&conn) == Some(&addr) {
            self.by_conn.remove(&conn);
            self.absent.remove(&addr);
        }
    }

    /// Each of the absent comes with whether it has been our follower.
    pub fn poll(&mut self, absent: &BTreeMap<Addr, bool>, by_seniority: &[Addr], lines: &mut Lines) {
        let began = *self.began.get_or_insert(lines.now);
        self.absent.retain(|addr, call| {
            let is_current = absent.contains_key(addr);
            let Some(conn) = call.conn else { return is_current };
            if !is_current {
                lines.close(conn);
                self.by_conn.remove(&conn);
            }
            call.round_trip = call.round_trip.max(lines.round_trip_of(conn));
            is_current
        });
        let me = lines.me;
        let seniors = LazyCell::new(|| {
            let place = by_seniority.iter().position(|&other| other == me)?;
            Some(BTreeSet::from_iter(&by_seniority[..place]))
        });
        for (&addr, &has_followed) in absent {
            let (reply, at) = (self.replies.get(&addr), lines.now);
            let (is_present, round_trip) =
                reply.map(|it| (it.is_present(), it.round_trip)).unwrap_or_default();
            let mut first = Call { conn: None, first_at: at, at, is_present, round_trip };
            if let Some(call) = self.absent.get(&addr).filter(|_| reply.is_some_and(|it| !it.is_heard())) {
                first.first_at = call.first_at;
            }
            let last = self.absent.get(&addr).filter(|call| call.conn.is_some());
            let is_needed = has_followed || last.is_some() || self.recruits.contains(&addr);
            if let Some(reply) = reply.filter(|reply| !reply.is_involved && !is_needed) {
                if reply.answer == Answer::Stopped {
                    lines.handle_stopped(addr);
                }
                self.absent.insert(addr, first);
                continue;
            }
            let gap = |call: &Call| match call.is_present {
                // It may have had a late dismissal from its last planner.
                Some(true) if !self.is_complete => BEAT * 2,
                // A frozen node wakes to every call at once.
                _ => ((call.at - call.first_at) / 16).clamp(ANSWER * 2, PENALTY / 2),
            };
            if last.is_some_and(|call| {
                call.conn.and_then(|it| lines.role(it)).is_some() || lines.now < call.at + gap(call)
            }) {
                continue;
            }
            // Only this call's own round trip can excuse a member's silence.
            first.round_trip = if self.level == Level::Domain { Time::ZERO } else { first.round_trip };
            let is_senior =
                !absent.contains_key(&me) && seniors.as_ref().is_some_and(|it| !it.contains(&addr));
            let summon = Message::Summon { level: self.level, planner: lines.me, is_senior };
            let conn = lines.open(Role::Planner(self.level), addr, summon);
            lines.present(conn, self.level);
            last.and_then(|last| self.by_conn.remove(&last.conn?));
            self.by_conn.insert(conn, addr);
            self.absent.insert(addr, Call { conn: Some(conn), at, ..*last.unwrap_or(&first) });
        }
        if let Question::Asked(_) = self.question {
            return;
        }
        if !self.is_complete && self.missing(lines).next().is_none() {
            self.is_complete = true;
            if let Some(proof) = self.excuse(lines).filter(|_| self.level == Level::Domain) {
                lines.note(Note::Proven { proof, chunks: None });
            }
        }
        // Missing a domain only costs a second copy, so the fleet planner is less patient.
        // A domain whose planner refuses us has lost it, and its deputy is about to call.
        let (for_silent, for_present, for_refusing) = match self.level {
            Level::Domain => (IDLE_BEAT, PROOF, Time::ZERO),
            Level::Fleet => (ANSWER / 2 + TICK, DEAD, RETRY),
        };
        let waited = lines.waited_for_answer(began);
        // We may have no line of our own that shows how far it is.
        let has_had_time = |call: &Call| match call.conn {
            Some(_) => lines.waited(call.first_at) > RETRY * 2,
            None => lines.waited(began) > for_silent + call.round_trip * 4,
        };
        self.is_over |= self.absent.values().all(|call| match call.is_present {
            None => waited > for_silent && has_had_time(call),
            Some(true) => waited > for_present,
            Some(false) => waited >= for_refusing,
        });
    }
}
