//! The planner is the most senior candidate that answers and does not stand aside.
//!
//! Seniority comes from the registry and is remembered, so the rule works the same with etcd up, down or out of
//! reach: nodes that can reach each other pick the same planner. An election never ends. We stay on the line to every
//! candidate that we have passed over, so one that was only late is followed as soon as it is heard, and is never
//! taken for dead.
//!
//! But a domain stays with an *incumbent*: a junior whom most of it follows, or the sound one of a pair. A senior who answers late is seldom fit
//! to plan, and each election stops the reads and lays the ring again. The incumbent summons that senior, who joins it too.
//!
//! Domains know each other only by their seats. So if no seat is ready, the deputies that they name come next.

use std::collections::{BTreeMap, BTreeSet};

use super::{ConnId, Lines, Message, Role, Standing};
use crate::{
    Addr, Cause, Level, Proof, Time,
    timing::{ANSWER, DEAD, IDLE_BEAT, PENALTY, PROOF, RETRY},
};

/// If this many stand aside, the trouble is everyone's, and the first of them plans after all.
const MAX_ASIDE: usize = 4;
/// A planner that restarts or resigns hangs up once or twice. One that does so this often in a row will not have us.
const MAX_HANG_UPS: u32 = 8;

#[derive(Default)]
pub struct Election {
    level: Level,
    knocks: BTreeMap<Addr, Knock>,
    /// A planner that knows us for its junior, though we do not know it.
    stranger: Option<Addr>,
    /// In the order of the seats that have named them.
    deputies: Vec<Addr>,
    /// A senior who does not answer us, and one who has offered to be our [proxy](super::Proxy) to it.
    proxy: Option<(Addr, Addr)>,
    /// Everyone makes that offer, and the planner may refuse each.
    takes_offers_from: Time,
    widened: Time,
    /// How often each has answered and soon hung up, with no command in between, and when we last knocked.
    hang_ups: BTreeMap<Addr, (u32, Time)>,
}

#[derive(Default)]
struct Knock {
    conn: Option<ConnId>,
    at: Time,
    /// When the first was made, if that went unanswered. This one is then not waited for.
    first_at: Option<Time>,
    answer: Option<Standing>,
    is_incumbent: bool,
    /// It has called us, and its standing follows.
    is_summons: bool,
    /// Who plans for its domain while it stands aside.
    deputy: Option<Addr>,
    /// A grant may still be on its way, which must not be taken for an answer to our joining again.
    is_leaving: bool,
}

impl Election {
    pub fn new(level: Level) -> Self {
        Self { level, ..Self::default() }
    }

    pub fn handle_message(&mut self, conn: ConnId, message: &Message) {
        let Some((addr, knock)) = self.knocks.iter_mut().find(|(_, knock)| knock.conn == Some(conn)) else {
            return;
        };
        match *message {
            Message::Present(standing) => knock.answer = Some(standing),
            Message::Incumbent(is_it) => knock.is_incumbent = is_it && self.level == Level::Domain,
            Message::Summon { level: Level::Fleet, planner, .. } if self.level == Level::Fleet => {
                knock.deputy = Some(planner)
            }
            Message::Command(_) => _ = self.hang_ups.remove(addr),
            Message::Leave => knock.is_leaving = false,
            _ => {}
        }
    }

    pub fn handle_offer(&mut self, conn: ConnId, senior: Addr, lines: &Lines) {
        let is_unheard = self.knocks.get(&senior).is_some_and(|knock| knock.live(lines).is_none());
        if let Some(by) = lines.peer(conn).filter(|_| is_unheard && self.takes_offers_from <= lines.now) {
            (self.proxy, self.takes_offers_from) = (Some((senior, by)), lines.now + PENALTY);
        }
    }

    /// It follows us now.
    pub fn forget_proxy(&mut self, addr: Addr) {
        self.proxy.take_if(|(_, proxy)| *proxy == addr);
    }

    /// Whether someone senior to our planner may have been too far away to answer yet.
    pub fn expects_answer(&self) -> bool {
        self.knocks
            .values()
            .any(|knock| knock.conn.is_some() && knock.answer.is_none() && knock.first_at.is_none())
    }

    /// The failure of a senior whom we have passed over.
    pub fn detour(&self, lines: &Lines) -> Option<Proof> {
        let mut unanswered = self.knocks.iter().filter(|(_, knock)| knock.answer.is_none());
        unanswered.find_map(|(&addr, knock)| lines.failure(addr, knock.first_at?, Time::ZERO))
    }

    pub fn leave(&mut self, conn: ConnId, lines: &mut Lines) {
        lines.send(conn, Message::Leave);
        self.knocks.values_mut().for_each(|knock| knock.is_leaving |= knock.conn == Some(conn));
    }

    /// One that had answered gets a fresh chance, but only so many.
    pub fn handle_closed(&mut self, conn: ConnId) {
        let had_answered = |_: &Addr, knock: &mut Knock| {
            knock.conn.take_if(|line| *line == conn).is_some() && knock.answer.is_some()
        };
        for (addr, knock) in self.knocks.extract_if(.., had_answered) {
            self.proxy.take_if(|(_, proxy)| *proxy == addr);
            self.hang_ups.retain(|_, (_, at)| knock.at < *at + PENALTY);
            let (count, at) = self.hang_ups.entry(addr).or_default();
            (*count, *at) = (if knock.at < *at + DEAD { *count + 1 } else { 1 }, knock.at);
        }
        self.stranger.take_if(|stranger| !self.knocks.contains_key(stranger));
    }

    /// A summons is as good as an answer, so we keep its line unless we have a live one.
    pub fn handle_summon(&mut self, conn: ConnId, by: Addr, is_stranger: bool, lines: &mut Lines) {
        let has_line = self.knocks.get(&by).is_some_and(|knock| knock.live(lines).is_some());
        if has_line
            || by == lines.me
            || self.shuns(by, lines)
            || (is_stranger && *self.stranger.get_or_insert(by) != by)
        {
            return lines.close(conn);
        }
        lines.set_role(conn, Role::Follower(self.level));
        let knock = Knock {
            conn: Some(conn),
            at: lines.now,
            is_summons: self.level == Level::Domain,
            ..Knock::default()
        };
        self.knocks.insert(by, knock).and_then(|old| old.conn).into_iter().for_each(|old| lines.close(old));
    }

    /// The winner and an open line to it, unless someone more senior may yet answer.
    pub fn poll_winner(&mut self, seniors: &[Addr], lines: &mut Lines) -> Option<(Addr, ConnId)> {
        let (me, level, mut may_be_busy) = (lines.me, self.level, lines.may_be_busy(self.level));
        self.note_deputies(seniors, lines);
        let last_resort = self.deputies.clone().into_iter().chain([me]).filter(|it| !seniors.contains(it));
        let stranger = self.stranger.filter(|stranger| !seniors.contains(stranger));
        let proxy = self.proxy;
        let with_proxy =
            |&it: &Addr| [it].into_iter().chain(proxy.filter(|&(to, _)| to == it).map(|(_, by)| by));
        let candidates = stranger.into_iter().chain(seniors.iter().flat_map(with_proxy)).chain(last_resort);
        let (mut aside, mut winner, mut is_open, mut considered) = (Vec::new(), None, false, BTreeSet::new());
        // While nobody answers, knock on twice as many doors each time.
        let (mut doors, may_widen) = (self.knocks.len() + 1, lines.waited(self.widened) >= RETRY);
        for addr in candidates {
            if self.shuns(addr, lines) || !considered.insert(addr) {
                continue;
            }
            if !self.knocks.contains_key(&addr) {
                if doors == 0 || (is_open && !may_widen && self.widened != lines.now) {
                    return None;
                }
                (doors, self.widened) = (if is_open { doors - 1 } else { 0 }, lines.now);
            }
            let knock = self.knock(addr, lines);
            match knock.live(lines) {
                Some((conn, Standing::Ready)) => winner = Some((addr, conn)),
                Some((conn, Standing::Busy)) if level == Level::Fleet => winner = Some((addr, conn)),
                Some((conn, _)) => aside.push((addr, conn)),
                None if knock.answer.is_some() || knock.conn.is_none() || knock.first_at.is_some() => {}
                None if may_be_busy && !knock.is_beyond_busy(addr, lines) => return None,
                None => is_open |= lines.waited_for_answer(knock.at) <= ANSWER,
            }
            // We wait that long only once, since all the rest may be out of reach too.
            may_be_busy &= knock.answer.is_some() || lines.now < knock.first_at.unwrap_or(knock.at) + DEAD;
            if winner.is_some() || aside.len() == MAX_ASIDE {
                break;
            }
        }
        // An incumbent would not summon a senior whom it does not know.
        let incumbent = self.incumbent(seniors, lines).filter(|_| stranger.is_none());
        let winner = incumbent.or(winner.or(aside.first().copied()).filter(|_| !is_open))?;
        let callers = self.knocks.iter().filter(|(_, knock)| knock.is_summons && knock.answer.is_none());
        considered.extend(callers.map(|(&addr, _)| addr).chain([winner.0]));
        self.hang_up(|addr| !considered.contains(&addr), lines);
        Some(winner)
    }

    fn incumbent(&self, seniors: &[Addr], lines: &Lines) -> Option<(Addr, ConnId)> {
        let claims = self.knocks.iter().filter(|(_, knock)| knock.is_incumbent);
        let ranked = claims.filter_map(|(addr, knock)| {
            Some((seniors.iter().position(|it| it == addr)?, (*addr, knock.live(lines)?.0)))
        });
        ranked.min().map(|(_, incumbent)| incumbent)
    }

    pub fn hang_up(&mut self, on: impl Fn(Addr) -> bool, lines: &mut Lines) {
        let gone = self.knocks.extract_if(.., |&addr, _| on(addr));
        gone.filter_map(|(_, knock)| knock.conn).for_each(|conn| lines.close(conn));
        self.stranger.take_if(|stranger| on(*stranger));
    }

    /// Hangs up on those who are no longer named, since a seat may name any number in turn.
    fn note_deputies(&mut self, seniors: &[Addr], lines: &mut Lines) {
        let named = seniors.iter().map_while(|addr| self.knocks.get(addr)).filter_map(|knock| knock.deputy);
        let mut former = std::mem::replace(&mut self.deputies, named.collect());
        former.retain(|addr| *addr != lines.me && !self.deputies.contains(addr) && !seniors.contains(addr));
        self.hang_up(|addr| former.contains(&addr), lines);
    }

    fn shuns(&self, addr: Addr, lines: &Lines) -> bool {
        let is_lately = |&(count, at): &(u32, Time)| count >= MAX_HANG_UPS && lines.now < at + PENALTY;
        addr != lines.me && self.hang_ups.get(&addr).is_some_and(is_lately)
    }

    /// Knocks unless we are on the line, or have just been refused.
    fn knock(&mut self, addr: Addr, lines: &mut Lines) -> &Knock {
        let last = self.knocks.get(&addr);
        // Each knock costs a handshake, and a crawling link at either end would carry little else.
        let gap = |knock: &Knock| {
            ((knock.at - knock.first_at.unwrap_or(knock.at)) / 4).clamp(ANSWER * 2, PENALTY * 2)
        };
        if last.is_none_or(|knock| knock.conn.is_none() && knock.at + gap(knock) < lines.now) {
            let conn = Some(lines.open(Role::Follower(self.level), addr, Message::Knock(self.level)));
            let first_at = last.map(|last| last.first_at.unwrap_or(last.at));
            self.knocks.insert(addr, Knock { conn, at: lines.now, first_at, ..Knock::default() });
        }
        &self.knocks[&addr]
    }
}

impl Knock {
    /// However busy a planner is, its kernel takes the call. And one that has not run for this long resigns on waking.
    /// One that has said on another line that its link has fallen would only say so again, seconds later.
    fn is_beyond_busy(&self, addr: Addr, lines: &Lines) -> bool {
        let is_reached = self.conn.is_some_and(|conn| lines.is_reached(conn));
        let failure = lines.known_failure(addr, self.at).map(Proof::cause);
        let waited = lines.waited_for_answer(self.at);
        (!is_reached && waited > DEAD)
            || (failure.is_some() && waited > PROOF)
            || failure == Some(Cause::Fallen(addr))
    }

    /// Chains keep running without a planner, so there is no hurry to replace one. Its words may be in our own
    /// queue, and it must go on hearing us to find that out.
    fn live(&self, lines: &Lines) -> Option<(ConnId, Standing)> {
        let may_be_ours =
            |conn| lines.is_clogged && lines.peer(conn).is_some_and(|it| !lines.has_prompt_peer_besides(it));
        let may_be_busy =
            |conn| matches!(lines.role(conn), Some(Role::Follower(it)) if lines.may_be_busy(it));
        self.conn
            .filter(|&conn| {
                lines.overdue(conn) <= if may_be_ours(conn) || may_be_busy(conn) { PROOF } else { IDLE_BEAT }
                    && !self.is_leaving
            })
            .zip(self.answer)
    }
}
