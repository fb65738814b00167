//! Links and partitions.
//!
//! Each link is a first-come queue. Bytes join the queue of every link on their path at once, and
//! arrive when the last has passed them on. Senders keep only a few chunks queued, as TCP does,
//! which is what shares a link between them.

use crate::{
    Cut, Fleet, HostId, Sites, Time,
    link::{BUFFER_BYTES, Link, Turn},
};

/// Headers of a control packet and of its acknowledgement.
const PACKET_BYTES: usize = 132;
/// Where small messages go first, those up to this size do not wait behind chunks.
const SMALL_BYTES: usize = 190;

pub struct Network {
    pub rack_of: Vec<usize>,
    small_first: bool,
    links: Vec<Link>,
    nodes: Vec<Duplex>,
    /// What each host does with a peer's chunk besides moving it, and whether that is slow enough to count.
    work: Vec<(Duplex, bool)>,
    capped_hosts: usize,
    storage_is_apart: bool,
    /// From one host to another.
    slow_paths: Vec<([HostId; 2], LinkId)>,
    uplinks: Vec<Duplex>,
    sites: Sites,
    site_links: Vec<Duplex>,
    latency: Time,
    far_hosts: Vec<Time>,
    storage: LinkId,
    storage_per_node: Vec<LinkId>,
    /// Each with the number of its strike, and which hosts are inside it.
    pub cuts: Vec<(usize, Cut, Vec<bool>)>,
}

type LinkId = usize;

#[derive(Clone, Copy)]
struct Duplex {
    out: LinkId,
    inward: LinkId,
}

#[derive(Clone, Copy)]
pub enum Payload {
    Chunk(usize),
    /// A control message or a manifest, which waits only for what a buffer holds.
    Message(usize),
}

/// A payload's place on each link of its path.
pub struct Passage {
    payload: Payload,
    start: Time,
    /// What the request for a chunk lost in the queues of the way back.
    lag: Time,
    turns: Vec<(LinkId, Turn)>,
}

impl Network {
    pub fn new(fleet: &Fleet) -> Self {
        let mut links = Vec::new();
        let mut link = |rate| {
            let mut link = Link::new(rate, fleet.queue);
            link.buffer_bytes = fleet.buffer_bytes;
            links.push(link);
            links.len() - 1
        };
        let both_ways = |&([a, b], share): &([HostId; 2], f64)| [([a, b], share), ([b, a], share)];
        let slow_paths = fleet.slow_paths.iter().flat_map(both_ways);
        let slow_paths = slow_paths.map(|(ends, share)| (ends, link(fleet.link * share))).collect();
        let work = (0..fleet.hosts()).map(|host| {
            let (rate, cap) = (fleet.link_of(host), fleet.send_caps.get(host).map(|&cap| cap as f64));
            (Duplex { out: link(cap.map_or(rate, |cap| cap.min(rate))), inward: link(rate) }, false)
        });
        let work = work.collect();
        let mut duplex = |rate| Duplex { out: link(rate), inward: link(rate) };
        Self {
            rack_of: fleet.racks.iter().enumerate().flat_map(|(rack, &size)| vec![rack; size]).collect(),
            nodes: (0..fleet.hosts()).map(|host| duplex(fleet.link_of(host))).collect(),
            work,
            capped_hosts: fleet.send_caps.len(),
            slow_paths,
            uplinks: (0..fleet.racks.len()).map(|rack| duplex(fleet.uplink_of(rack))).collect(),
            site_links: (0..fleet.sites.count()).map(|_| duplex(fleet.sites.link)).collect(),
            sites: fleet.sites.clone(),
            latency: fleet.latency,
            far_hosts: fleet.far_hosts.clone(),
            storage: link(fleet.storage),
            storage_per_node: (0..fleet.hosts()).map(|host| link(fleet.storage_of(host))).collect(),
            storage_is_apart: fleet.storage_is_apart,
            small_first: fleet.small_first,
            links,
            cuts: Vec::new(),
        }
    }

    pub fn carry(&mut self, from: HostId, to: HostId, payload: Payload, now: Time) -> Passage {
        let mut path = self.path(from, to);
        if matches!(payload, Payload::Chunk(_)) {
            let ((sender, is_sender_slow), (taker, is_taker_slow)) = (self.work[from], self.work[to]);
            path.extend(
                (is_sender_slow || from < self.capped_hosts)
                    .then_some(sender.out)
                    .into_iter()
                    .chain(is_taker_slow.then_some(taker.inward)),
            );
        }
        let mut passage = self.queue(path, payload, now);
        if matches!(payload, Payload::Chunk(_)) {
            passage.lag = self.wait(to, from, now);
        }
        passage
    }

    /// How long a small packet would wait in queues.
    pub fn wait(&self, from: HostId, to: HostId, now: Time) -> Time {
        if self.small_first {
            return Time::ZERO;
        }
        self.path(from, to).into_iter().map(|link| self.links[link].wait(now)).max().unwrap_or_default()
    }

    pub fn carry_from_storage(&mut self, to: HostId, payload: Payload, now: Time) -> Passage {
        let (uplink, node) = (self.uplinks[self.rack_of[to]].inward, self.nodes[to].inward);
        let mut path = vec![self.storage, self.storage_per_node[to], uplink, node];
        path.extend(self.sites.around(self.rack_of[to]).iter().map(|&site| self.site_links[site].inward));
        path.truncate(if self.storage_is_apart { 2 } else { path.len() });
        self.queue(path, payload, now)
    }

    pub fn set_distance(&mut self, host: HostId, distance: Time) {
        self.far_hosts.resize(self.rack_of.len(), Time::ZERO);
        self.far_hosts[host] = distance;
    }

    /// One way, with empty queues.
    pub fn latency(&self, from: HostId, to: HostId) -> Time {
        let outermost = |host: HostId| self.sites.around(self.rack_of[host]).first();
        let far = |host| self.far_hosts.get(host).copied().unwrap_or_default();
        self.latency
            + far(from).max(far(to))
            + if outermost(from) == outermost(to) { Time::ZERO } else { self.sites.latency }
    }

    /// When the last byte is through, as the links stand. New shares and refunds move it.
    pub fn due(&self, passage: &Passage) -> Time {
        if self.small_first && matches!(passage.payload, Payload::Message(..=SMALL_BYTES)) {
            return passage.start;
        }
        let turns = passage.turns.iter();
        turns.map(|(link, turn)| self.links[*link].due(turn)).fold(passage.start, Time::max) + passage.lag
    }

    /// The bytes that have yet to get through its tightest link.
    pub fn unsent(&self, passage: &Passage, now: Time) -> usize {
        passage.turns.iter().map(|(link, turn)| self.links[*link].unsent_bytes(turn, now)).max().unwrap_or(0)
    }

    /// Takes back the bytes that will never be sent, because their connection was closed, and counts them.
    /// A payload that has begun to arrive has a buffer's worth more on its way.
    pub fn refund(&mut self, passage: Passage, now: Time) -> usize {
        if self.due(&passage) <= now {
            return 0;
        }
        let (Payload::Chunk(bytes) | Payload::Message(bytes)) = passage.payload;
        let turns = passage.turns.iter();
        let unsent = self.unsent(&passage, now);
        let saved = if unsent < bytes { unsent.saturating_sub(BUFFER_BYTES) } else { bytes };
        turns.for_each(|(link, turn)| self.links[*link].refund(turn, saved, now));
        saved
    }

    /// Sets the shares of their rates that the host's link, its rack's uplink and its way to storage have, for what is queued too.
    pub fn set_shares(&mut self, host: HostId, [node, uplink, storage]: [f64; 3], now: Time) {
        self.links[self.storage_per_node[host]].set_share(storage, now);
        for (duplex, share) in [(self.nodes[host], node), (self.uplinks[self.rack_of[host]], uplink)] {
            self.links[duplex.out].set_share(share, now);
            self.links[duplex.inward].set_share(share, now);
        }
    }

    pub fn set_work_share(&mut self, host: HostId, share: f64, now: Time) {
        let (Duplex { out, inward }, _) = self.work[host];
        [out, inward].into_iter().for_each(|link| self.links[link].set_share(share, now));
        self.work[host].1 = share < 1.0;
    }

    /// Whether a packet gets through, on a connection that `dialler` opened.
    pub fn passes(&self, from: HostId, to: HostId, dialler: HostId) -> bool {
        self.passes_all_but(None, from, to, dialler)
    }

    fn passes_all_but(&self, but: Option<Cut>, from: HostId, to: HostId, dialler: HostId) -> bool {
        self.cuts.iter().filter(|(_, cut, inside)| inside[from] != inside[to] && Some(*cut) != but).all(
            |(_, cut, inside)| match *cut {
                Cut::Both => false,
                Cut::Mute => inside[to],
                Cut::Deaf => inside[from],
                Cut::NoInbound | Cut::Unanswered => inside[dialler],
                Cut::NoOutbound => !inside[dialler],
                Cut::From(other) => other != if inside[from] { to } else { from },
            },
        )
    }

    pub fn connects(&self, dialler: HostId, to: HostId) -> bool {
        self.passes(dialler, to, dialler) && self.passes(to, dialler, dialler)
    }

    /// Whether some kernel takes the call. It may be a proxy's.
    pub fn takes_call(&self, dialler: HostId, to: HostId) -> bool {
        let passes = |from, to| self.passes_all_but(Some(Cut::Unanswered), from, to, dialler);
        passes(dialler, to) && passes(to, dialler)
    }

    fn path(&self, from: HostId, to: HostId) -> Vec<LinkId> {
        let mut path = vec![self.nodes[from].out, self.nodes[to].inward];
        path.extend(self.slow_paths.iter().filter(|(ends, _)| *ends == [from, to]).map(|&(_, link)| link));
        let (from, to) = (self.rack_of[from], self.rack_of[to]);
        if from != to {
            path.extend([self.uplinks[from].out, self.uplinks[to].inward]);
            path.extend(self.sites.entered(Some(to), from).map(|site| self.site_links[site].out));
            path.extend(self.sites.entered(Some(from), to).map(|site| self.site_links[site].inward));
        }
        path
    }

    fn queue(&mut self, path: Vec<LinkId>, payload: Payload, now: Time) -> Passage {
        let queue = |link: LinkId| match payload {
            Payload::Chunk(bytes) => (link, self.links[link].queue(bytes, now)),
            Payload::Message(bytes) => (link, self.links[link].cut_in(bytes, PACKET_BYTES, now)),
        };
        Passage { payload, start: now, lag: Time::ZERO, turns: path.into_iter().map(queue).collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ms;

    /// Takes any link one second.
    const BYTES: usize = 10_000_000;
    const CHUNK: Payload = Payload::Chunk(BYTES);

    fn network() -> Network {
        Network::new(&fleet())
    }

    fn fleet() -> Fleet {
        let rate = BYTES as f64 * 1.012;
        let fleet = Fleet::larkspur(vec![2, 2], 1.0);
        Fleet { link: rate, uplink: rate, storage: rate, storage_per_node: rate, ..fleet }
    }

    fn due_ms(network: &Network, passage: &Passage) -> f64 {
        (network.due(passage).as_secs_f64() * 1e3).round()
    }

    #[test]
    fn queued_chunks_speed_up_when_their_link_recovers() {
        let mut network = network();
        network.set_shares(0, [1.0, 0.05, 1.0], ms(0));
        let reads = [0, 1].map(|host| network.carry_from_storage(host, CHUNK, ms(0)));
        assert_eq!(reads.each_ref().map(|read| due_ms(&network, read)), [20_000.0, 40_000.0]);
        network.set_shares(0, [1.0, 1.0, 1.0], ms(10_000));
        assert_eq!(reads.each_ref().map(|read| due_ms(&network, read)), [10_500.0, 11_500.0]);
    }

    #[test]
    fn queued_chunks_slow_down_with_their_link() {
        let mut network = network();
        let first = network.carry(0, 2, CHUNK, ms(0));
        network.set_shares(2, [0.05, 1.0, 1.0], ms(500));
        let second = network.carry(3, 2, CHUNK, ms(500));
        assert_eq!([due_ms(&network, &first), due_ms(&network, &second)], [10_500.0, 30_500.0]);
    }

    #[test]
    fn a_chunk_that_had_not_begun_costs_nothing_and_only_those_behind_move_up() {
        let mut network = network();
        let [first, second, third, fourth] = [0; 4].map(|to| network.carry_from_storage(to, CHUNK, ms(0)));
        assert_eq!([second, third].map(|read| network.refund(read, ms(500))), [BYTES; 2]);
        let next = network.carry(1, 0, CHUNK, ms(500));
        assert_eq!([first, fourth, next].map(|it| due_ms(&network, &it)), [1000.0, 2000.0, 3000.0]);
    }

    #[test]
    fn a_chunk_that_had_begun_costs_what_was_sent_and_a_buffer() {
        let mut network = network();
        let [first, second, third] = [0; 3].map(|from| network.carry(from, 2, CHUNK, ms(0)));
        assert_eq!(network.refund(first, ms(1500)), 0);
        assert!(network.refund(second, ms(1500)).abs_diff(BYTES / 2 - BUFFER_BYTES) <= 1);
        assert_eq!(due_ms(&network, &third), 2552.0);
    }

    #[test]
    fn a_chunk_takes_as_long_as_the_slowest_link_on_its_way() {
        let fleet = Fleet { node_speeds: vec![1.0, 0.5], uplink_speeds: vec![1.0, 0.25], ..fleet() };
        for (to, expected_ms) in [(1, 2000.0), (2, 4000.0)] {
            let mut network = Network::new(&fleet);
            let chunk = network.carry(0, to, CHUNK, ms(0));
            assert_eq!(due_ms(&network, &chunk), expected_ms);
        }
    }

    #[test]
    fn only_what_leaves_a_site_waits_for_its_link_and_its_distance() {
        let sites = Sites::new(&[&[2, 1]], fleet().link / 4.0, ms(40));
        let fleet = Fleet { racks: vec![1; 3], sites, latency: ms(1), ..fleet() };
        for (to, expected_ms, latency) in [(1, 1000.0, ms(1)), (2, 4000.0, ms(41))] {
            let mut network = Network::new(&fleet);
            let chunk = network.carry(0, to, CHUNK, ms(0));
            assert_eq!((due_ms(&network, &chunk), network.latency(0, to)), (expected_ms, latency));
        }
    }

    #[test]
    fn in_a_plain_queue_small_messages_and_requests_wait_for_the_buffer() {
        for (small_first, wait_ms) in [(true, 0.0), (false, 250.0)] {
            let mut network = Network::new(&Fleet { small_first, queue: ms(250), ..fleet() });
            network.carry(0, 1, CHUNK, ms(0));
            let message = network.carry(0, 2, Payload::Message(20), ms(0));
            let asked_for = network.carry(3, 0, CHUNK, ms(0));
            assert_eq!([message, asked_for].map(|it| due_ms(&network, &it)), [wait_ms, 1000.0 + wait_ms]);
        }
    }

    #[test]
    fn a_manifest_from_storage_waits_for_a_buffer_but_not_for_every_chunk() {
        let mut network = network();
        network.carry_from_storage(0, Payload::Chunk(60 * BYTES), ms(0));
        let manifest = network.carry_from_storage(1, Payload::Message(10_000), ms(0));
        assert_eq!(due_ms(&network, &manifest), 164.0);
    }
}
