//! What the delays on our lines show: whether a peer is far or behind a queue, and whether that queue is our own.

use std::collections::BTreeSet;

use super::{Conn, ConnId, Lines, Role};
use crate::{
    Addr, Time, Traffic,
    health::{Liveness, Queue},
    timing::{BEAT, DEAD, FAR, IDLE_BEAT, PROOF, QUEUE},
};

impl Lines {
    /// A cut makes every peer late, as a jam does. But a queue lets something through: a word, or the bytes of a chunk.
    pub fn is_cut_off(&self) -> bool {
        !self.is_clogged && self.spoke.iter().all(|(&addr, &at)| addr == self.me || self.waited(at) > DEAD)
    }

    pub fn note_backlog(&mut self, traffic: &Traffic) {
        if traffic.backlog() > PROOF / 2 {
            self.clogged_until = self.now + IDLE_BEAT * 2;
        }
        let is_late = |conn: &Conn| {
            conn.twin.is_none()
                && conn.liveness.is_near() == Some(true)
                && conn.liveness.delay(self.now) > QUEUE
        };
        if traffic.is_overbooked()
            && !self.has_prompt_peer_besides(self.me)
            && self.conns.values().any(is_late)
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

    /// Whether a queue lies between us and a peer that is still heard. It may drop so many packets that calls and fetches time out.
    pub fn is_congested(&self, addr: Addr) -> bool {
        let is_queued =
            |conn: &Conn| conn.liveness.is_near() == Some(true) && conn.liveness.round_trip() > Some(BEAT);
        let is_theirs = || self.conns.values().any(|conn| conn.peer == Some(addr) && is_queued(conn));
        self.silence(addr).is_none() && (self.is_swamped() || is_theirs())
    }

    pub fn is_far(&self, id: ConnId) -> bool {
        self.conns.get(&id).is_some_and(|conn| conn.liveness.is_near() == Some(false))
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
        let near = self.conns.get(&id).filter(|conn| conn.liveness.is_near() == Some(true));
        near.map_or_else(Queue::default, |conn| Queue {
            delay: self.waited(self.now - conn.liveness.standing_delay(self.now)),
            age: conn.liveness.queue_age(self.now),
        })
    }

    /// The standing queue that all our near peers are behind, if there are several.
    pub fn own_queue(&self) -> Queue {
        let near = self
            .conns
            .iter()
            .filter(|(_, conn)| conn.twin.is_none() && conn.liveness.is_near() == Some(true));
        let least =
            || near.map(|(&id, _)| self.standing_queue(id)).filter(|queue| !queue.delay.is_zero()).min();
        self.are_peers_late(QUEUE).then(least).flatten().unwrap_or_default()
    }

    pub fn delay(&self, id: ConnId) -> Time {
        self.conns.get(&id).map_or(Time::ZERO, |conn| conn.liveness.delay(self.now))
    }

    /// Whether peers that were near are now late by this much: most of them, and at least two.
    /// The queue is then at our own end.
    pub fn are_peers_late(&self, by: Time) -> bool {
        let near = || {
            self.conns.values().filter(|conn| conn.twin.is_none() && conn.liveness.is_near() == Some(true))
        };
        let delays = || near().map(|conn| (conn.peer, conn.liveness.delay(self.now)));
        let peers = |by| {
            let late = delays().filter(|&(_, delay)| self.waited(self.now - delay) >= by);
            late.map(|(peer, _)| peer).collect::<BTreeSet<_>>().len()
        };
        // Our own queue would spare nobody. If one gets through, the others are cut off.
        let is_prompt =
            |conn: &Conn| conn.liveness.last_ping().is_some() && conn.liveness.delay(self.now) < BEAT / 2;
        !near().any(is_prompt) && peers(by) > (peers(Time::ZERO) / 2).max(1)
    }

    /// Whether anyone else answers at once, so that no queue is at our own end.
    pub fn has_prompt_peer_besides(&self, peer: Addr) -> bool {
        self.prompt_peers().any(|other| other != Some(peer))
    }

    /// `None` is one that has not said who it is.
    pub fn prompt_peers(&self) -> impl Iterator<Item = Option<Addr>> {
        let pinged = self.conns.values().filter(|it| it.twin.is_none() && it.liveness.last_ping().is_some());
        pinged.filter(|conn| conn.liveness.delay(self.now) < BEAT / 8).map(|conn| conn.peer)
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
