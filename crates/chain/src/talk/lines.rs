//! A node's connections, its clock, and the actions it has queued.
//!
//! The clock counts only time spent awake, and silence is judged with an allowance for our own
//! recent delays: a node that was paused or starved of CPU accuses nobody.

use std::collections::{BTreeMap, VecDeque};

use super::{Level, Message};
use crate::{Action, Addr, Event, Node, Note, Time, ms};

/// The most that one step adds to the clock.
const LONGEST_STEP: Time = ms(250);

const DEFAULT_BEAT: Time = ms(1000);
/// After a partition, a new connection is quicker than waiting out TCP's backoff.
const HANG_UP: Time = ms(4000);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnId(pub u64);

/// Which part of the node a connection belongs to.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    /// Accepted, and its conversation is not yet known.
    New,
    Intake,
    Outlet,
    Follower(Level),
    Planner(Level),
    Border,
    /// To a lender that is late.
    Probe,
}

pub struct Lines {
    pub me: Addr,
    pub now: Time,
    outer_now: Time,
    /// Our worst recent lateness, fading.
    lag: Time,
    next_id: u64,
    conns: BTreeMap<ConnId, Conn>,
    pub actions: VecDeque<Action>,
    /// What this node says to itself.
    pub inbox: VecDeque<Event>,
}

struct Conn {
    role: Role,
    /// The other end, when that is in this node too.
    twin: Option<ConnId>,
    heard: Time,
    spoke: Time,
    our_beat: Time,
    their_beat: Time,
}

impl Lines {
    pub fn new(me: Addr, outer_now: Time) -> Self {
        let (conns, actions, inbox) = Default::default();
        Self { me, now: Time::ZERO, outer_now, lag: Time::ZERO, next_id: 0, conns, actions, inbox }
    }

    /// Moves the clock, and returns the time since it last moved.
    pub fn advance(&mut self, outer_now: Time) -> Time {
        let step = outer_now.saturating_sub(self.outer_now);
        self.outer_now += step;
        self.now += step.min(LONGEST_STEP);
        let faded = self.lag.saturating_sub(step.min(LONGEST_STEP) / 8);
        self.lag = faded.max(step.saturating_sub(Node::TICK).min(ms(500)));
        step
    }

    /// How long someone has kept us waiting since `then`, less the allowance.
    pub fn waited(&self, then: Time) -> Time {
        self.now.saturating_sub(then).saturating_sub(self.lag * 4)
    }

    pub fn lag(&self) -> Time {
        self.lag
    }

    /// How late the other end's next word is.
    pub fn overdue(&self, id: ConnId) -> Time {
        self.conns.get(&id).map_or(Time::MAX, |conn| self.waited(conn.heard + conn.their_beat))
    }

    pub fn add(&mut self, role: Role) -> ConnId {
        self.next_id += 1;
        let (now, beat) = (self.now, DEFAULT_BEAT);
        let conn = Conn { role, twin: None, heard: now, spoke: now, our_beat: beat, their_beat: beat };
        self.conns.insert(ConnId(self.next_id), conn);
        ConnId(self.next_id)
    }

    pub fn open(&mut self, role: Role, addr: Addr, first: Message) -> ConnId {
        let id = self.add(role);
        if addr == self.me {
            let twin = self.add(Role::New);
            self.conns.entry(id).and_modify(|conn| conn.twin = Some(twin));
            self.conns.entry(twin).and_modify(|conn| conn.twin = Some(id));
        } else {
            self.act(Action::Open(id, addr));
        }
        self.send(id, first);
        id
    }

    pub fn send(&mut self, id: ConnId, message: Message) {
        let Some(conn) = self.conns.get_mut(&id) else { return };
        conn.spoke = self.now;
        match conn.twin {
            Some(twin) => self.inbox.push_back(Event::Message(twin, message)),
            None => self.actions.push_back(Action::Send(id, message)),
        }
    }

    pub fn close(&mut self, id: ConnId) {
        match self.conns.remove(&id).map(|conn| conn.twin) {
            Some(Some(twin)) => self.inbox.push_back(Event::Closed(twin)),
            Some(None) => self.act(Action::Close(id)),
            None => {}
        }
    }

    pub fn close_all(&mut self, role: Role) {
        let ids: Vec<_> =
            self.conns.iter().filter(|(_, conn)| conn.role == role).map(|(&id, _)| id).collect();
        ids.into_iter().for_each(|id| self.close(id));
    }

    /// The connections to other nodes that have such a role.
    pub fn remote(&self, is_it: impl Fn(Role) -> bool) -> Vec<ConnId> {
        self.conns
            .iter()
            .filter(|(_, conn)| conn.twin.is_none() && is_it(conn.role))
            .map(|(&id, _)| id)
            .collect()
    }

    pub fn set_role(&mut self, id: ConnId, role: Role) {
        self.conns.entry(id).and_modify(|conn| conn.role = role);
    }

    /// Whether the other end is in this node too.
    pub fn is_local(&self, id: ConnId) -> bool {
        self.conns.get(&id).is_some_and(|conn| conn.twin.is_some())
    }

    pub fn role(&self, id: ConnId) -> Option<Role> {
        self.conns.get(&id).map(|conn| conn.role)
    }

    pub fn handle_message(&mut self, id: ConnId, message: &Message) {
        let Some(conn) = self.conns.get_mut(&id) else { return };
        conn.heard = self.now;
        if let Message::Beat { every_ms } = *message {
            conn.their_beat = ms(every_ms.into());
        }
    }

    pub fn their_beat(&self, id: ConnId) -> Time {
        self.conns.get(&id).map_or(DEFAULT_BEAT, |conn| conn.their_beat)
    }

    pub fn set_beat(&mut self, id: ConnId, every: Time) {
        if let Some(conn) = self.conns.get_mut(&id)
            && conn.our_beat != every
        {
            conn.our_beat = every;
            self.beat(id, every);
        }
    }

    /// Beats where we have been quiet, and hangs up where they have.
    pub fn tick(&mut self) {
        let is_due = |conn: &Conn| conn.spoke + conn.our_beat <= self.now;
        let due: Vec<_> =
            self.conns.iter().filter(|(_, c)| is_due(c)).map(|(&id, c)| (id, c.our_beat)).collect();
        for (id, every) in due {
            self.beat(id, every);
        }
        let dead: Vec<_> = self.conns.keys().copied().filter(|&id| self.overdue(id) > HANG_UP).collect();
        self.inbox.extend(dead.into_iter().map(Event::Closed));
    }

    pub fn is_empty(&self) -> bool {
        self.conns.is_empty()
    }

    pub fn act(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    pub fn note(&mut self, note: Note) {
        self.act(Action::Note(note));
    }

    fn beat(&mut self, id: ConnId, every: Time) {
        self.send(id, Message::Beat { every_ms: every.as_millis().try_into().unwrap_or(u16::MAX) });
    }
}
