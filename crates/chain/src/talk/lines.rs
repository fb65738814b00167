//! A node's connections, its clock, and the actions it has queued.
//!
//! The clock counts only time spent awake, and silence is judged with an allowance for our own
//! recent delays: a node that was paused or starved of CPU accuses nobody.

use std::collections::{BTreeMap, VecDeque};

use super::{Level, Message};
use crate::{
    Action, Addr, Event, Node, Note, Time,
    health::Liveness,
    timing::{BEAT, DEAD, IDLE_BEAT},
};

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
    /// The longest round trip that our agent has lately seen, and that it or any peer has. The second fades.
    agents: Time,
    reported: Time,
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
    liveness: Liveness,
}

impl Lines {
    pub fn new(me: Addr, outer_now: Time) -> Self {
        let (conns, actions, inbox, lag, agents, reported) = Default::default();
        Self { me, now: Time::ZERO, outer_now, lag, agents, reported, next_id: 0, conns, actions, inbox }
    }

    /// Moves the clock, and returns the time since it last moved.
    pub fn advance(&mut self, outer_now: Time) -> Time {
        let step = outer_now.saturating_sub(self.outer_now);
        self.outer_now += step;
        self.now += step.min(BEAT);
        self.reported = self.reported.saturating_sub(step.min(BEAT) / 8);
        let faded = self.lag.saturating_sub(step.min(BEAT) / 8);
        self.lag = faded.max(step.saturating_sub(Node::TICK).min(BEAT * 2));
        step
    }

    /// How long someone has kept us waiting since `then`, less the allowance.
    pub fn waited(&self, then: Time) -> Time {
        self.now.saturating_sub(then).saturating_sub(self.lag * 4)
    }

    /// How late the other end's next word is.
    pub fn overdue(&self, id: ConnId) -> Time {
        self.conns.get(&id).map_or(Time::MAX, |conn| self.waited(conn.liveness.due()))
    }

    /// The same for an answer on a new connection, which takes about four round trips. The queue may be at the far
    /// end, where we have yet to measure it, so this goes by the longest that we or our peers have seen anywhere.
    pub fn waited_for_answer(&self, then: Time) -> Time {
        self.waited(then).saturating_sub(self.round_trip().max(self.reported) * 4)
    }

    /// The longest recent round trip to any peer.
    pub fn round_trip(&self) -> Time {
        self.conns.values().map(|conn| conn.liveness.round_trip()).max().unwrap_or_default()
    }

    /// How long an answer on this connection takes at present.
    pub fn delay(&self, id: ConnId) -> Time {
        self.conns.get(&id).map_or(Time::ZERO, |conn| conn.liveness.delay(self.now))
    }

    /// Of the agent as a whole.
    pub fn set_round_trip(&mut self, round_trip: Time) {
        self.agents = round_trip;
        self.reported = self.reported.max(round_trip);
    }

    pub fn answer(&mut self, id: ConnId) {
        let round_trip_ms = self.agents.as_millis().try_into().unwrap_or(u16::MAX);
        self.send(id, Message::Present { round_trip_ms });
    }

    /// Whether most of our planners and followers, and at least two, are slow to answer. The queue is then at our own end.
    pub fn is_jammed(&self) -> bool {
        let is_witness =
            |conn: &&Conn| conn.twin.is_none() && matches!(conn.role, Role::Planner(_) | Role::Follower(_));
        let witnesses = || self.conns.values().filter(is_witness);
        let late = witnesses().filter(|conn| self.waited(self.now - conn.liveness.delay(self.now)) > BEAT);
        late.count() > (witnesses().count() / 2).max(1)
    }

    pub fn add(&mut self, role: Role) -> ConnId {
        self.next_id += 1;
        let conn = Conn { role, twin: None, liveness: Liveness::new(self.now) };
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
        conn.liveness.handle_spoke(self.now);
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
        if let Message::Present { round_trip_ms } = *message {
            self.reported = self.reported.max(Time::from_millis(round_trip_ms.into()).min(DEAD));
        }
        self.conns.entry(id).and_modify(|conn| conn.liveness.handle_heard(message, self.now));
    }

    pub fn their_beat(&self, id: ConnId) -> Time {
        self.conns.get(&id).map_or(IDLE_BEAT, |conn| conn.liveness.their_beat())
    }

    pub fn set_beat(&mut self, id: ConnId, every: Time) {
        if let Some(beat) = self.conns.get_mut(&id).and_then(|conn| conn.liveness.set_beat(every)) {
            self.send(id, beat);
        }
    }

    /// Beats where we have been quiet, and hangs up where they have: after a partition, a new connection is quicker
    /// than waiting out TCP's backoff.
    pub fn tick(&mut self) {
        let due = self.conns.iter_mut().filter_map(|(&id, conn)| Some((id, conn.liveness.poll(self.now)?)));
        for (id, message) in Vec::from_iter(due) {
            self.send(id, message);
        }
        let dead: Vec<_> = self.conns.keys().copied().filter(|&id| self.overdue(id) > DEAD * 2).collect();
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
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_jammed_after_silence(hang_up: bool) -> bool {
        let mut lines = Lines::new(([10, 0, 0, 1], 1).into(), Time::ZERO);
        let ids = [Role::Planner(Level::Domain); 2].map(|role| lines.add(role));
        (1..=100).any(|ticks| {
            let now = Node::TICK * ticks;
            lines.advance(now);
            let pings = lines.conns.values_mut().filter_map(|conn| conn.liveness.poll(now));
            if pings.filter(|message| matches!(message, Message::Ping(_))).count() > 0 && hang_up {
                ids.into_iter().for_each(|id| lines.close(id));
            }
            lines.is_jammed()
        })
    }

    #[test]
    fn silence_is_a_jam_only_on_connections_that_are_still_open() {
        assert!(is_jammed_after_silence(false));
        assert!(!is_jammed_after_silence(true));
    }
}
