//! A node's connections, its clock, and the actions it has queued.
//!
//! The clock counts only time spent awake, and silence is judged with an allowance for our own
//! recent delays: a node that was paused or starved of CPU accuses nobody.

mod calls;
mod queues;

use std::collections::{BTreeMap, VecDeque};

pub use self::calls::{LATE_CALL, OneWay};
use super::{ConnId, Message, Standing, Ticket};
use crate::{
    Action, Addr, Cause, Event, Level, Note, Proof, Request, Sample, Time,
    health::{BUFFER_BYTES, FALLEN, Liveness},
    timing::{BEAT, BUSY, FARTHEST, IDLE_BEAT, PENALTY, PROOF, TICK},
};

/// Which part of the node a connection belongs to.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    /// Accepted, and its conversation is not yet known.
    New,
    Downloader,
    Uploader,
    Follower(Level),
    Planner(Level),
    /// From one who would follow us, or has.
    Candidate(Level),
    Border,
    /// For a test of our link.
    Probe,
    /// Either half of a conversation that we only [pass on](super::Proxy).
    Proxy,
}

/// The witness to what a peer or its kernel has said, and to its silence.
pub struct Hearing(());

pub struct Lines {
    pub me: Addr,
    /// Our link is full and gets next to nothing through, so our round trips may be all of our own making.
    pub is_choked: bool,
    /// And it is not for want of a source, since bytes keep coming.
    pub is_clogged: bool,
    /// It was lately jammed, so what others say may be held up in our own queue.
    pub is_jammed: bool,
    /// There are so many domains that to be late means overload, more often than failure, and haste would add to it.
    pub is_large_fleet: bool,
    pub has_many_versions: bool,
    /// The most bytes a second that it has carried.
    pub peak: u64,
    /// What the index's lines show.
    shared: Vec<Sample>,
    /// Until then, what others say may be waiting behind our chunks.
    clogged_until: Time,
    swamped_until: Time,
    /// What we last told those who might follow us.
    standing: Standing,
    is_incumbent: bool,
    pub now: Time,
    outer_now: Time,
    /// Our worst recent lateness, fading.
    lag: Time,
    /// The median over our connections, so that one bad link does not slow our judgement of the rest.
    round_trip: Time,
    /// When each was last proven to have failed: by its kernel's word, by its own, or by its silence.
    failed: BTreeMap<Addr, (Time, Proof)>,
    /// When each planner, follower and candidate last spoke, and its round trip.
    heard: BTreeMap<Addr, (Time, Time)>,
    /// When each last spoke on any line. Only silence on all of them is a failure.
    spoke: BTreeMap<Addr, Time>,
    /// The most bytes a second that each says its link has carried.
    peaks: BTreeMap<Addr, u64>,
    /// The best round trip to each, on any line.
    distances: BTreeMap<Addr, Time>,
    calls: calls::Calls,
    next_id: u64,
    conns: BTreeMap<ConnId, Conn>,
    pub actions: VecDeque<Action>,
    /// What this node says to itself.
    pub inbox: VecDeque<Event>,
}

struct Conn {
    role: Role,
    peer: Option<Addr>,
    /// The other end, when that is in this node too.
    twin: Option<ConnId>,
    /// Its peer speaks through so many other agents.
    proxies: u8,
    /// We called.
    is_ours: bool,
    liveness: Liveness,
}

impl Conn {
    fn is_remote(&self) -> bool {
        self.twin.is_none() && self.role != Role::Proxy
    }

    /// Only a word on such a line shows that a node could join us. One that has seceded still trades chunks.
    fn is_for_planning(&self) -> bool {
        self.twin.is_none() && matches!(self.role, Role::Planner(_) | Role::Candidate(_) | Role::Follower(_))
    }
}

impl Lines {
    pub fn new(me: Addr, outer_now: Time) -> Self {
        let (conns, actions, inbox, lag, round_trip, failed, heard, standing, now, next_id) =
            Default::default();
        Self {
            me,
            standing,
            is_incumbent: false,
            is_jammed: false,
            is_large_fleet: false,
            has_many_versions: false,
            is_choked: false,
            is_clogged: false,
            peak: 0,
            shared: Vec::new(),
            clogged_until: Time::ZERO,
            swamped_until: Time::ZERO,
            peaks: BTreeMap::new(),
            now,
            outer_now,
            lag,
            round_trip,
            failed,
            heard,
            spoke: BTreeMap::new(),
            distances: BTreeMap::new(),
            calls: Default::default(),
            next_id,
            conns,
            actions,
            inbox,
        }
    }

    /// Moves the clock, and returns the time since it last moved.
    pub fn advance(&mut self, outer_now: Time) -> Time {
        let step = outer_now.saturating_sub(self.outer_now);
        self.outer_now += step;
        self.now += step.min(BEAT);
        let faded = self.lag.saturating_sub(step.min(BEAT) / 8);
        self.lag = faded.max(step.saturating_sub(TICK).min(BEAT * 2));
        step
    }

    /// Passes over a time with no lines, which is no lateness of ours.
    pub fn skip_to(&mut self, outer_now: Time) {
        (self.outer_now, self.lag) = (outer_now, Time::ZERO);
    }

    pub fn call_roll(&mut self, level: Level) -> Ticket {
        self.next_id += 1;
        let ticket = Ticket { level, number: self.next_id };
        self.act(Action::Request(Request::Roll(ticket)));
        ticket
    }

    /// How long someone has kept us waiting since `then`, less the allowance.
    pub fn waited(&self, then: Time) -> Time {
        self.now.saturating_sub(then).saturating_sub(self.lag * 4)
    }

    /// How late the other end's next word is.
    pub fn overdue(&self, id: ConnId) -> Time {
        self.conns.get(&id).map_or(Time::MAX, |conn| self.waited(conn.liveness.due()))
    }

    /// The same for an answer on a new connection, which takes about four round trips.
    pub fn waited_for_answer(&self, then: Time) -> Time {
        self.waited(then).saturating_sub(self.round_trip() * 4)
    }

    /// What to expect of a peer that we have not measured.
    pub fn round_trip(&self) -> Time {
        if self.is_jammed { FARTHEST } else { self.round_trip }
    }

    /// The same, as measured.
    pub fn typical_round_trip(&self) -> Time {
        self.round_trip
    }

    /// The worst of late on this connection.
    pub fn round_trip_of(&self, id: ConnId) -> Time {
        self.conns.get(&id).and_then(|conn| conn.liveness.round_trip()).unwrap_or_default()
    }

    /// When the other end last spoke.
    pub fn heard(&self, id: ConnId) -> Option<Time> {
        self.conns.get(&id).map(|conn| conn.liveness.heard())
    }

    /// Whether the other end's kernel has answered, if not its agent.
    pub fn is_reached(&self, id: ConnId) -> bool {
        self.conns
            .get(&id)
            .is_some_and(|conn| conn.liveness.has_heard() || conn.liveness.round_trip().is_some())
    }

    /// Pings now, unless a pong is due. Returns when the last to be answered was sent, and how long that took.
    pub fn ping(&mut self, id: ConnId) -> Option<(Time, Time)> {
        let liveness = &mut self.conns.get_mut(&id)?.liveness;
        let (last, ping) = (liveness.last_ping(), liveness.ping(self.now));
        ping.into_iter().for_each(|ping| self.send(id, ping));
        last
    }

    pub fn handle_reached(&mut self, id: ConnId) {
        self.conns.entry(id).and_modify(|conn| conn.liveness.handle_reached(self.now));
    }

    /// Its kernel has said so.
    pub fn handle_stopped(&mut self, addr: Addr) {
        self.note_failure(addr, Proof::new(Hearing(()), Cause::Stopped(addr)));
    }

    pub fn note_failure(&mut self, addr: Addr, proof: Proof) {
        self.failed.insert(addr, (self.now, proof));
    }

    pub fn known_failure(&self, addr: Addr, since: Time) -> Option<Proof> {
        self.failed.get(&addr).filter(|&&(at, _)| at >= since).map(|&(_, proof)| proof)
    }

    /// The latest, of anyone.
    pub fn any_failure(&self) -> Option<Proof> {
        self.failed.values().max_by_key(|(at, _)| at).map(|&(_, proof)| proof)
    }

    /// Of one that we have been calling since then. One that is merely far, or behind a queue, has had time to hear us
    /// and answer.
    pub fn failure(&self, addr: Addr, since: Time, round_trip: Time) -> Option<Proof> {
        let heard = self.spoke.get(&addr).copied().unwrap_or_default();
        let is_silent = || self.waited(since.max(heard)) > PROOF + self.allowance(addr, round_trip);
        self.known_failure(addr, since).or_else(|| self.silence(addr).filter(|_| is_silent()))
    }

    /// How long a call may take to get through.
    pub fn allowance(&self, addr: Addr, round_trip: Time) -> Time {
        let (_, known) = self.heard.get(&addr).copied().unwrap_or_default();
        round_trip.max(known).max(self.round_trip()) * 8
    }

    /// If one that we have been listening for has said nothing on any line, for as long as promise 5 calls a failure.
    pub fn silence(&self, addr: Addr) -> Option<Proof> {
        let is_silent = self
            .spoke
            .get(&addr)
            .is_none_or(|&at| self.waited(at) > PROOF && self.waited(at) > self.muffling(addr));
        is_silent.then(|| Proof::new(Hearing(()), Cause::Silent(addr)))
    }

    /// How long our own chunks could keep it unheard, if a link between us slowed down but did not fall. That is more
    /// than a moment only on a slow link that had a queue already, or on our own while chunks come slowly and nobody is prompt.
    fn muffling(&self, addr: Addr) -> Time {
        let (_, round_trip) = self.heard.get(&addr).copied().unwrap_or_default();
        let peaks = self.peaks.get(&addr).into_iter().chain([&self.peak]);
        let drain = peaks.filter(|&&peak| peak > 0).min().map_or(0.0, |&peak| BUFFER_BYTES / peak as f64);
        let slowed = round_trip.min(Time::from_secs_f64(drain)).div_f64(FALLEN);
        let is_ours = self.now < self.clogged_until && !self.has_prompt_peer_besides(addr);
        if is_ours { Time::MAX } else { slowed }.min(PENALTY * 3 / 2)
    }

    /// Whether it says that it has carried more than a fallen link of ours would. If not, it may be why little comes.
    pub fn could_fill(&self, addr: Addr) -> bool {
        self.peak_of(addr) as f64 > self.peak as f64 * FALLEN
    }

    /// The most bytes a second that it says its link has carried, if it has told us.
    pub fn peak_of(&self, addr: Addr) -> u64 {
        self.peaks.get(&addr).copied().unwrap_or_default()
    }

    /// It was heard so long ago, other than on our lines: by its chunks, or about another version.
    pub fn handle_word(&mut self, addr: Addr, ago: Time) {
        let at = self.spoke.entry(addr).or_default();
        *at = self.now.saturating_sub(ago).max(*at);
    }

    /// How long ago each that we have a line to was heard, and each of `others`, if it ever was.
    pub fn silences(
        &self,
        others: impl IntoIterator<Item = Addr>,
    ) -> impl Iterator<Item = (Addr, Option<Time>)> {
        let peers = self.conns.values().filter_map(|conn| conn.peer).chain(others);
        peers.map(|peer| (peer, self.spoke.get(&peer).map(|&at| self.now - at)))
    }

    pub fn standing(&self) -> Standing {
        self.standing
    }

    pub fn set_standing(&mut self, standing: Standing) {
        if std::mem::replace(&mut self.standing, standing) != standing {
            self.send_all(
                |role| matches!(role, Role::Planner(_) | Role::Candidate(_)),
                &Message::Present(standing),
            );
        }
    }

    pub fn set_incumbent(&mut self, is_it: bool) {
        if std::mem::replace(&mut self.is_incumbent, is_it) != is_it {
            let may_follow =
                |role| matches!(role, Role::Planner(Level::Domain) | Role::Candidate(Level::Domain));
            self.send_all(may_follow, &Message::Incumbent(is_it));
        }
    }

    /// Tells one who might follow us how we stand.
    pub fn present(&mut self, id: ConnId, level: Level) {
        if self.is_incumbent && level == Level::Domain {
            self.send(id, Message::Incumbent(true));
        }
        self.send(id, Message::Present(self.standing));
    }

    /// Whether we have lately been short of CPU.
    pub fn is_lagging(&self) -> bool {
        self.lag > TICK
    }

    pub fn add(&mut self, role: Role) -> ConnId {
        self.next_id += 1;
        let conn = Conn {
            role,
            peer: None,
            twin: None,
            proxies: 0,
            is_ours: false,
            liveness: Liveness::new(self.now),
        };
        self.conns.insert(ConnId(self.next_id), conn);
        ConnId(self.next_id)
    }

    pub fn open(&mut self, role: Role, addr: Addr, first: Message) -> ConnId {
        let id = self.add(role);
        self.conns.entry(id).and_modify(|conn| conn.peer = Some(addr));
        if addr == self.me {
            let twin = self.add(Role::New);
            self.conns.entry(id).and_modify(|conn| conn.twin = Some(twin));
            self.conns.entry(twin).and_modify(|conn| conn.twin = Some(id));
        } else {
            self.conns.entry(id).and_modify(|conn| conn.is_ours = true);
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

    pub fn send_all(&mut self, to: impl Fn(Role) -> bool, message: &Message) {
        self.with_role(to).into_iter().for_each(|id| self.send(id, message.clone()));
    }

    pub fn close(&mut self, id: ConnId) {
        match self.conns.remove(&id).map(|conn| conn.twin) {
            Some(Some(twin)) => self.inbox.push_back(Event::Closed(twin)),
            Some(None) => self.act(Action::Close(id)),
            None => {}
        }
    }

    pub fn close_all(&mut self, role: Role) {
        self.with_role(|other| other == role).into_iter().for_each(|id| self.close(id));
    }

    fn with_role(&self, is_it: impl Fn(Role) -> bool) -> Vec<ConnId> {
        self.conns.iter().filter(|(_, conn)| is_it(conn.role)).map(|(&id, _)| id).collect()
    }

    pub fn set_role(&mut self, id: ConnId, role: Role) {
        self.conns.entry(id).and_modify(|conn| conn.role = role);
    }

    /// Whether the other end is in this node too.
    pub fn is_local(&self, id: ConnId) -> bool {
        self.conns.get(&id).is_some_and(|conn| conn.twin.is_some())
    }

    pub fn proxies(&self, id: ConnId) -> u8 {
        self.conns.get(&id).map_or(0, |conn| conn.proxies)
    }

    /// Whom we called, or who the caller first said that it was.
    pub fn peer(&self, id: ConnId) -> Option<Addr> {
        self.conns.get(&id)?.peer
    }

    pub fn role(&self, id: ConnId) -> Option<Role> {
        self.conns.get(&id).map(|conn| conn.role)
    }

    pub fn handle_message(&mut self, id: ConnId, message: &Message) {
        let Some(conn) = self.conns.get_mut(&id) else { return };
        conn.liveness.handle_heard(message, self.now);
        self.calls.handle_heard(conn, self.now);
        if let Message::Proxied(count) = *message {
            conn.proxies = count;
        }
        if conn.role == Role::Proxy {
            return;
        }
        if let Message::Join { follower: peer, .. }
        | Message::Summon { planner: peer, .. }
        | Message::Subscribe { by: peer, .. } = *message
        {
            conn.peer.get_or_insert(peer);
        }
        // A line that is opened through a full queue would look far.
        if let Some(peer) = conn.peer {
            conn.liveness.share_distance(self.distances.entry(peer).or_insert(Time::MAX));
        }
        self.spoke.extend(conn.peer.map(|peer| (peer, self.now)));
        match (conn.peer, message) {
            (Some(peer), Message::Alone(proof)) => _ = self.failed.insert(peer, (self.now, *proof)),
            (Some(peer), Message::Offer(offer)) => _ = self.peaks.insert(peer, offer.allowance.peak),
            (Some(peer), Message::Report(it)) => self.peaks.extend(it.stats.map(|it| (peer, it.peaks.link))),
            _ => {}
        }
        if let Some(peer) = conn.peer.filter(|_| conn.is_for_planning() || conn.twin.is_some()) {
            let (heard, round_trip) = self.heard.entry(peer).or_default();
            *heard = self.now;
            *round_trip = conn.liveness.round_trip().unwrap_or(*round_trip);
            if let Message::Present(Standing::Fallen) = message {
                self.failed.insert(peer, (self.now, Proof::new(Hearing(()), Cause::Fallen(peer))));
            }
        }
        // Distance is best measured before any chunks flow.
        let is_summons = matches!(*message, Message::Summon { planner, .. } if conn.peer == Some(planner));
        if is_summons || matches!(message, Message::Join { .. }) {
            self.ping(id);
        }
    }

    pub fn their_beat(&self, id: ConnId) -> Time {
        self.conns.get(&id).map_or(IDLE_BEAT, |conn| conn.liveness.their_beat())
    }

    pub fn set_beat(&mut self, id: ConnId, every: Time) {
        if let Some(beat) = self.conns.get_mut(&id).and_then(|conn| conn.liveness.set_beat(every)) {
            self.send(id, beat);
        }
    }

    /// Sends heartbeats where we have been quiet, and hangs up where they have: after a partition, a new connection
    /// is quicker than waiting out TCP's backoff.
    pub fn tick(&mut self) {
        self.note_calls_in_vain();
        if !self.is_choked {
            self.conns.values_mut().for_each(|conn| conn.liveness.note_distance());
        }
        let mut watched = 0..if self.is_choked { self.most_watched() } else { 0 };
        let due =
            self.conns.iter_mut().filter(|(_, conn)| conn.role != Role::Proxy).filter_map(|(&id, conn)| {
                let is_watched = conn.is_remote() && watched.next().is_some();
                Some((id, conn.liveness.poll(is_watched, self.now)?))
            });
        for (id, message) in Vec::from_iter(due) {
            self.send(id, message);
        }
        let mut all: Vec<_> = self.samples().filter_map(|it| it.round_trip).collect();
        if let Some(last) = all.len().checked_sub(1) {
            self.round_trip = *all.select_nth_unstable(last / 2).1;
        }
        self.heard.retain(|_, (at, _)| self.now < *at + PENALTY * 2);
        self.spoke.retain(|_, at| self.now < *at + PENALTY * 2);
        self.distances.retain(|addr, _| self.spoke.contains_key(addr));
        self.peaks.retain(|addr, _| self.spoke.contains_key(addr));
        self.failed.retain(|_, (at, _)| self.now < *at + PENALTY * 2);
        let dead: Vec<_> = self
            .conns
            .keys()
            .copied()
            .filter(|&id| self.overdue(id) + self.their_beat(id).min(IDLE_BEAT) > self.patience(id))
            .collect();
        // We have listened on such a line all along, so its silence needs no allowance for a call to get through.
        for conn in dead
            .iter()
            .map(|id| &self.conns[id])
            .filter(|conn| conn.is_for_planning() && conn.liveness.is_near() == Some(true))
        {
            let peer = conn.peer.filter(|peer| !self.is_jammed && self.heard.contains_key(peer));
            self.failed.extend(peer.and_then(|peer| Some((peer, (self.now, self.silence(peer)?)))));
        }
        self.inbox.extend(dead.into_iter().map(Event::Closed));
    }

    /// A new call to one who is heard on other lines is only held up in queues, and the next would be too.
    fn patience(&self, id: ConnId) -> Time {
        let conn = &self.conns[&id];
        let is_held_up =
            !conn.liveness.has_heard() && conn.peer.is_some_and(|peer| self.silence(peer).is_none());
        match conn.role {
            Role::Follower(level) if self.may_be_busy(level) => BUSY,
            _ if is_held_up => PROOF * 2,
            _ => PROOF,
        }
    }

    /// Whether the planner at this level has the many versions of a large fleet on its one thread.
    pub fn may_be_busy(&self, level: Level) -> bool {
        self.is_large_fleet && self.has_many_versions && level == Level::Fleet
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

    pub fn summon(lines: &mut Lines, port: u16) -> ConnId {
        lines.open(Role::Planner(Level::Domain), ([10, 0, 0, 1], port).into(), Message::Pong)
    }

    #[test]
    fn a_peer_that_is_heard_about_another_version_is_not_silent() {
        let (me, peer) = (([10, 0, 0, 1], 1).into(), ([10, 0, 0, 1], 2).into());
        let (mut meter, mut nodes) = (crate::Meter::default(), [0; 2].map(|_| Lines::new(me, Time::ZERO)));
        let ids = nodes.each_mut().map(|lines| summon(lines, 2));
        let is_silent_at = |tick: &u32| {
            let now = TICK * *tick;
            if now <= PENALTY {
                nodes[0].handle_message(ids[0], &Message::Pong);
            }
            for (version, lines) in (0..).zip(&mut nodes) {
                lines.advance(now);
                let heard =
                    meter.pool_heard(chainload_model::Digest::of(&[version]), lines.silences([]), now);
                heard.into_iter().for_each(|(peer, ago)| lines.handle_word(peer, ago));
            }
            nodes[1].failure(peer, Time::ZERO, Time::ZERO).is_some()
        };
        let silent_at = TICK * (1..1000).find(is_silent_at).unwrap();
        assert!(silent_at.abs_diff(PENALTY + PROOF) <= BEAT * 2, "{silent_at:?}");
    }

    #[test]
    fn the_slow_beat_of_a_planner_with_many_followers_is_no_silence() {
        let mut lines = Lines::new(([10, 0, 0, 1], 1).into(), Time::ZERO);
        let id = summon(&mut lines, 2);
        lines.handle_message(id, &Message::Heartbeat { every_ms: 6000 });
        let hung_up = (1..400).find(|&ticks| {
            lines.advance(TICK * ticks);
            lines.tick();
            !lines.inbox.is_empty()
        });
        assert_eq!(hung_up.map(|ticks| (TICK * ticks).as_secs()), Some(10));
    }
}
