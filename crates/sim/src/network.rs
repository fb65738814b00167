//! Links and partitions.
//!
//! Each link is a first-come queue. Bytes join the queue of every link on their path at once, and
//! arrive when the last has passed them on. Senders keep only a few chunks queued, as TCP does,
//! which is what shares a link between them.

use crate::{Cut, Fleet, HostId, Time};

/// Headers and acknowledgements, for each byte of a chunk, with 9,000-byte packets.
const OVERHEAD: f64 = 1.012;
/// Headers of a control packet and of its acknowledgement.
const PACKET_BYTES: usize = 132;
/// Control messages up to this size do not wait behind chunks.
const SMALL_BYTES: usize = 190;
/// A link's buffer holds this much, or this long, whichever is more.
const BUFFER_BYTES: usize = 512 << 10;
const BUFFER: Time = Time::from_millis(100);
/// Flows among which a jammed link is taken to be shared.
const SHARERS: u32 = 64;

pub struct Network {
    pub rack_of: Vec<usize>,
    pub nodes: Vec<Duplex>,
    pub uplinks: Vec<Duplex>,
    storage: Link,
    storage_per_node: Vec<Link>,
    /// Each with the number of its strike, and which hosts are inside it.
    pub cuts: Vec<(usize, Cut, Vec<bool>)>,
}

#[derive(Clone)]
pub struct Duplex {
    out: Link,
    inward: Link,
}

#[derive(Clone)]
struct Link {
    rate: f64,
    share: f64,
    free_at: Time,
}

impl Network {
    pub fn new(fleet: &Fleet) -> Self {
        let link = |rate| Link { rate, share: 1.0, free_at: Time::ZERO };
        let duplex = |rate| Duplex { out: link(rate), inward: link(rate) };
        Self {
            rack_of: fleet.racks.iter().enumerate().flat_map(|(rack, &size)| vec![rack; size]).collect(),
            nodes: vec![duplex(fleet.link); fleet.hosts()],
            uplinks: vec![duplex(fleet.uplink); fleet.racks.len()],
            storage: link(fleet.storage),
            storage_per_node: vec![link(fleet.storage_per_node); fleet.hosts()],
            cuts: Vec::new(),
        }
    }

    /// Returns when the last byte is through.
    pub fn carry(&mut self, from: HostId, to: HostId, bytes: usize, start: Time) -> Time {
        let mut end = start;
        self.for_path(from, to, |link| end = end.max(link.queue(bytes, start)));
        end
    }

    /// Takes back bytes that were never sent, because their connection was closed.
    pub fn refund(&mut self, from: HostId, to: HostId, bytes: usize) {
        self.for_path(from, to, |link| link.free_at = link.free_at.saturating_sub(link.time_for(bytes)));
    }

    /// A message or a manifest waits only for what a buffer holds, not for all that others have yet to send.
    pub fn carry_message(&mut self, from: HostId, to: HostId, bytes: usize, start: Time) -> Time {
        let mut end = start;
        self.for_path(from, to, |link| {
            let most = link.time_for(BUFFER_BYTES).max(BUFFER) + link.time_for(bytes) * SHARERS;
            end = end.max(link.queue(bytes + PACKET_BYTES, start).min(start + most));
        });
        if bytes <= SMALL_BYTES { start } else { end }
    }

    pub fn carry_from_storage(&mut self, to: HostId, bytes: usize, start: Time) -> Time {
        let (node, uplink) = (&mut self.nodes[to].inward, &mut self.uplinks[self.rack_of[to]].inward);
        let path = [&mut self.storage, &mut self.storage_per_node[to], uplink, node];
        path.into_iter().fold(start, |end, link| end.max(link.queue(bytes, start)))
    }

    /// Whether a packet gets through, on a connection that `dialler` opened.
    pub fn passes(&self, from: HostId, to: HostId, dialler: HostId) -> bool {
        self.cuts.iter().filter(|(_, _, inside)| inside[from] != inside[to]).all(
            |(_, cut, inside)| match *cut {
                Cut::Both => false,
                Cut::Mute => inside[to],
                Cut::Deaf => inside[from],
                Cut::NoInbound => inside[dialler],
                Cut::NoOutbound => !inside[dialler],
                Cut::From(other) => other != if inside[from] { to } else { from },
            },
        )
    }

    pub fn connects(&self, dialler: HostId, to: HostId) -> bool {
        self.passes(dialler, to, dialler) && self.passes(to, dialler, dialler)
    }

    fn for_path(&mut self, from: HostId, to: HostId, mut each: impl FnMut(&mut Link)) {
        each(&mut self.nodes[from].out);
        each(&mut self.nodes[to].inward);
        if self.rack_of[from] != self.rack_of[to] {
            each(&mut self.uplinks[self.rack_of[from]].out);
            each(&mut self.uplinks[self.rack_of[to]].inward);
        }
    }
}

impl Duplex {
    /// What is queued already speeds up or slows down too, for those who come after it.
    pub fn set_share(&mut self, share: f64, now: Time) {
        for link in [&mut self.out, &mut self.inward] {
            link.free_at = now + link.free_at.saturating_sub(now).mul_f64(link.share / share);
            link.share = share;
        }
    }
}

impl Link {
    fn queue(&mut self, bytes: usize, start: Time) -> Time {
        self.free_at = self.free_at.max(start) + self.time_for(bytes);
        self.free_at
    }

    fn time_for(&self, bytes: usize) -> Time {
        Time::from_nanos((bytes as f64 * OVERHEAD * 1e9 / (self.rate * self.share)) as u64)
    }
}
