//! What the delays on our lines show: whether a peer is far or behind a queue, and whether that queue is our own.

use std::collections::BTreeSet;

use super::{Conn, ConnId, Lines, Role};
use crate::{
    Addr, Level, Sample, Time, Traffic,
    health::{Liveness, Queue},
    timing::{BEAT, DEAD, FAR, IDLE_BEAT, PENALTY, PROOF, QUEUE},
};

/// More would tell little more about our own link, and every node goes through them.
const MAX_SHARED: usize = 16;
/// The same for each version, on a thread that has many.
const MAX_WATCHED_OF_MANY: usize = 4;
/// More than the planner of a rack has.
const MANY_LINES: usize = 48;

impl Lines {
    /// Of the lines that have reached their peers. One from a caller, who has no name, can only show that we are far away.
    pub fn share_samples(&self) -> Vec<Sample> {
        let all = self.conns.values().map(|conn| self.sample(conn));
        let is_of_use =
            |it: &Sample| it.round_trip.is_some_and(|took| it.peer.is_some() || (took > FAR && !it.is_near));
        all.filter(is_of_use).take(MAX_SHARED).collect()
    }

    /// A line of our own is pinged more often, so the index's to the same peer would only be older news.
    pub fn set_shared(&mut self, samples: &[Sample]) {
        let measured =
            || self.conns.values().filter(|conn| conn.twin.is_none() && conn.liveness.least().is_some());
        let is_news = |it: &&Sample| !measured().any(|conn| it.peer.is_none() || conn.peer == it.peer);
        self.shared = samples.iter().filter(is_news).copied().collect();
    }

    fn sample(&self, Conn { peer, liveness, .. }: &Conn) -> Sample {
        let is_near = liveness.is_near() == Some(true);
        let queue = Queue {
            delay: self.waited(self.now - liveness.standing_delay(self.now)),
            age: liveness.queue_age(self.now),
        };
        Sample {
            peer: *peer,
            is_near,
            was_pinged: liveness.last_ping().is_some(),
            delay: liveness.delay(self.now),
            queue: if is_near { queue } else { Queue::default() },
            round_trip: liveness.round_trip(),
            silence: self.waited(liveness.heard()),
        }
    }

    pub(super) fn samples(&self) -> impl Iterator<Item = Sample> {
        let remote = self.conns.values().filter(|conn| conn.is_remote());
        let fresh = remote.take(if self.is_choked { self.most_watched() } else { usize::MAX });
        fresh.map(|conn| self.sample(conn)).chain(self.shared.iter().copied())
    }

    /// While our link is choked, so many lines are pinged every beat to show whose queue it is. A thread that is late
    /// looks choked too, so this must not grow with the fleet.
    pub(super) fn most_watched(&self) -> usize {
        match () {
            _ if self.may_be_busy(Level::Fleet) => MAX_WATCHED_OF_MANY,
            _ if self.conns.len() > MANY_LINES => MAX_SHARED,
            _ => MANY_LINES,
        }
    }

    /// A cut makes every peer late, as a jam does. But a queue lets something through: a word, or the bytes of a chunk.
    pub fn is_cut_off(&self) -> bool {
        !self.is_clogged
            && self.spoke.iter().all(|(&addr, &at)| addr == self.me || self.waited(at) > DEAD)
            && self.shared.iter().all(|it| it.silence > DEAD)
    }

    pub fn note_backlog(&mut self, traffic: &Traffic) {
        if traffic.backlog() > PROOF / 2 {
            self.clogged_until = self.now + IDLE_BEAT * 2;
        }
        if traffic.is_overbooked()
            && !self.has_prompt_peer_besides(self.me)
            && self.samples().any(|it| it.is_near && it.delay > QUEUE)
        {
            // The queue goes for a moment whenever TCP waits for a lost packet.
            self.swamped_until = self.now + DEAD;
        }
    }

    /// Whether our own link is slow and full: even its best rate needs seconds for what is coming, and nobody answers promptly.
    /// Another fetch would then only take from those, and none would be quicker from another source.
    pub fn is_swamped(&self) -> bool {
        self.now < self.swamped_until
    }

    /// The same by the rate that it has now, so that it also holds for a link that has fallen.
    pub fn is_full(&self) -> bool {
        self.is_swamped() || (self.is_jammed && self.now < self.clogged_until)
    }

    /// Such a link's jam ends with each chunk that lands, since that is its full rate, and begins again with the next.
    pub fn was_lately_swamped(&self) -> bool {
        !self.swamped_until.is_zero() && self.now < self.swamped_until + PENALTY
    }

    /// Whether a queue lies between us and a peer that is still heard. It may drop so many packets that calls and fetches time out.
    pub fn is_congested(&self, addr: Addr) -> bool {
        // A queue that has only just formed shows in the ping that it is holding up, and in no round trip yet.
        let is_queued = |Conn { liveness, .. }: &Conn| {
            (liveness.is_near() == Some(true) && liveness.round_trip() > Some(BEAT))
                || (liveness.has_heard() && liveness.queueing(self.now) > BEAT)
        };
        let is_theirs = || self.conns.values().any(|conn| conn.peer == Some(addr) && is_queued(conn));
        self.silence(addr).is_none() && (self.is_full() || is_theirs())
    }

    pub fn is_far(&self, id: ConnId) -> bool {
        self.conns.get(&id).is_some_and(|conn| conn.liveness.is_near() == Some(false))
    }

    /// Of those whose distance we know.
    pub fn are_all_far(&self) -> bool {
        let others = self.conns.values().filter(|conn| conn.twin.is_none());
        others.filter_map(|conn| conn.liveness.least()).min() > Some(FAR)
    }

    pub fn was_always_far(&self, addr: Addr) -> bool {
        let lines = self.conns.values().filter(|conn| conn.peer == Some(addr));
        let known = self.distances.get(&addr).copied().filter(|&it| it != Time::MAX);
        lines.filter_map(|conn| conn.liveness.least()).chain(known).min() > Some(FAR)
    }

    /// Whether we trade chunks with a peer that is [`FAR`].
    pub fn has_far_peer(&self) -> bool {
        let trades =
            self.conns.values().filter(|conn| matches!(conn.role, Role::Downloader | Role::Uploader));
        // A line that was opened through our own queue looks far too.
        let is_queued = |it: &Liveness| it.is_near() == Some(true) && it.round_trip() > Some(FAR);
        trades.filter_map(|conn| conn.liveness.least()).any(|least| least > FAR)
            && !self.conns.values().any(|conn| is_queued(&conn.liveness))
    }

    /// The best round trip, which is distance and no queue.
    pub fn distance(&self, id: ConnId) -> Time {
        self.conns.get(&id).and_then(|conn| conn.liveness.least()).unwrap_or_default()
    }

    pub fn queueing(&self, id: ConnId) -> Time {
        self.conns.get(&id).map_or(Time::ZERO, |conn| conn.liveness.queueing(self.now))
    }

    /// The same, as far as it has lasted, on a line that was once near.
    pub fn standing_queue(&self, id: ConnId) -> Queue {
        self.conns.get(&id).map_or_else(Queue::default, |conn| self.sample(conn).queue)
    }

    /// The standing queue that all our near peers are behind, if there are several.
    pub fn own_queue(&self) -> Queue {
        let least = || self.samples().map(|it| it.queue).filter(|queue| !queue.delay.is_zero()).min();
        self.are_peers_late(QUEUE).then(least).flatten().unwrap_or_default()
    }

    pub fn delay(&self, id: ConnId) -> Time {
        self.conns.get(&id).map_or(Time::ZERO, |conn| conn.liveness.delay(self.now))
    }

    /// Whether peers that were near are now late by this much: most of them, and at least two.
    /// The queue is then at our own end.
    pub fn are_peers_late(&self, by: Time) -> bool {
        let near = || self.samples().filter(|it| it.is_near);
        let peers = |by| {
            let late = near().filter(|it| it.delay.saturating_sub(self.lag * 4) >= by);
            // A caller that has not said who it is may be one that we have counted.
            late.filter_map(|it| it.peer).collect::<BTreeSet<_>>().len()
        };
        // Our own queue would spare nobody. If one gets through, the others are cut off.
        let is_prompt = |it: Sample| it.was_pinged && it.delay < BEAT / 2;
        !near().any(is_prompt) && peers(by) > (peers(Time::ZERO) / 2).max(1)
    }

    /// Whether anyone else answers at once, so that no queue is at our own end.
    pub fn has_prompt_peer_besides(&self, peer: Addr) -> bool {
        self.prompt_peers().any(|other| other != Some(peer))
    }

    /// `None` is one that has not said who it is.
    pub fn prompt_peers(&self) -> impl Iterator<Item = Option<Addr>> {
        self.samples().filter(|it| it.was_pinged && it.delay < BEAT / 8).map(|it| it.peer)
    }
}

#[cfg(test)]
mod tests {
    use super::{super::tests::summon, *};
    use crate::{Message, Node};

    fn is_jammed_after_silence(hang_up: bool) -> bool {
        let mut lines = Lines::new(([10, 0, 0, 1], 1).into(), Time::ZERO);
        let ids = [2, 3].map(|port| summon(&mut lines, port));
        for conn in lines.conns.values_mut() {
            conn.liveness.handle_reached(Time::ZERO);
            conn.liveness.handle_heard(&Message::Pong, Time::ZERO);
            conn.liveness.note_distance();
        }
        (1..=100).any(|ticks| {
            let now = Node::TICK * ticks;
            lines.advance(now);
            let pings = lines.conns.values_mut().filter_map(|conn| conn.liveness.poll(false, now));
            if pings.filter(|message| matches!(message, Message::Ping)).count() > 0 && hang_up {
                ids.into_iter().for_each(|id| lines.close(id));
            }
            lines.are_peers_late(BEAT)
        })
    }

    /// Whether lines to these ports show a jam once they fall silent, after a first answer that took so long, or none.
    fn is_jam(ports: [u16; 2], round_trip: Option<Time>) -> bool {
        let mut lines = Lines::new(([10, 0, 0, 1], 1).into(), Time::ZERO);
        let ids = ports.map(|port| summon(&mut lines, port));
        lines.advance(round_trip.unwrap_or_default());
        for id in ids.into_iter().filter(|_| round_trip.is_some()) {
            lines.handle_reached(id);
            lines.handle_message(id, &Message::Pong);
            lines.ping(id);
        }
        lines.tick();
        (10..200).for_each(|ticks| _ = lines.advance(Node::TICK * ticks));
        lines.are_peers_late(BEAT)
    }

    #[test]
    fn a_jam_takes_two_peers_that_were_known_to_be_near() {
        assert!(is_jam([2, 3], Some(Time::ZERO)));
        assert!(!is_jam([2, 3], None), "they may be down");
        assert!(!is_jam([2, 3], Some(BEAT)), "they are far");
        assert!(!is_jam([2, 2], Some(Time::ZERO)), "the queue may be at its end");
    }

    #[test]
    fn one_prompt_peer_shows_that_the_queue_is_not_ours() {
        let mut lines = Lines::new(([10, 0, 0, 1], 1).into(), Time::ZERO);
        let ids = [2, 3, 4, 5].map(|port| summon(&mut lines, port));
        for conn in lines.conns.values_mut() {
            conn.liveness.handle_reached(Time::ZERO);
            conn.liveness.handle_heard(&Message::Pong, Time::ZERO);
            conn.liveness.note_distance();
            conn.liveness.ping(Time::ZERO);
        }
        (1..=200).for_each(|ticks| _ = lines.advance(Node::TICK * ticks));
        assert!(lines.are_peers_late(BEAT));
        let (near, now) = (&mut lines.conns.get_mut(&ids[0]).unwrap().liveness, lines.now);
        near.handle_heard(&Message::Pong, now);
        near.ping(now);
        near.handle_heard(&Message::Pong, now);
        assert!(!lines.are_peers_late(BEAT));
    }

    #[test]
    fn silence_is_a_jam_only_on_connections_that_are_still_open() {
        assert!(is_jammed_after_silence(false));
        assert!(!is_jammed_after_silence(true));
    }
}
