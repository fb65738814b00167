//! Who feeds whom, for nodes in a domain and for domains in the fleet alike.
//!
//! The loaders of a slice form a ring, roughly in order of arrival. A chunk may enter anywhere and travels until it
//! meets one who has it, so each point of entry heads a chain of its own, and every link is busy.
//!
//! That leaves no slack, which suits equal links. Where many are slow, each node takes from several before it at
//! once, and TCP finds the shares. Such a mesh costs equal links about a tenth, so it is used only where needed.

use std::collections::BTreeMap;

use crate::{
    Addr, Part,
    health::Health,
    lot,
    plan::roster::entry::{Entry, Reach},
};

/// The healthy standbys of a place in a ring. The planner names more if it finds any slow.
const STANDBYS: usize = 2;
/// And in a mesh: enough that upload which one node leaves idle is found by another.
pub const MESH_WIDTH: usize = 6;
/// For each place in a ring. A link of 400 Gb/s is about a dozen times as fast as a disk.
const MAX_DISKS: usize = 16;
/// For one place in a ring, where there are seeds to spare.
const MAX_SEEDS: usize = 4;
/// A ring is meshed once more than one in this many of its nodes is slow.
const MESH_FROM: u64 = 5;
/// Those who arrive within this many milliseconds are shuffled. Each arrival stalls the place after
/// it for a moment, and in strict order that would be the first place every time.
const SHUFFLE_MS: u64 = 8000;
/// A ring of domains gets shortcuts from this length on. They cost full links a seventh, which at 150 is more than they
/// gain: see journal/two-thousand.md.
pub const LONG: usize = 200;
/// Among fewer domains, each reads too much of the version for that to go ahead of the rest: see journal/the-way-round.md.
const MANY_DOMAINS: usize = 16;
/// A hop takes about three chunks' time. With more chunks than this for each, the way round is a twentieth of the load.
const CHUNKS_A_HOP: u64 = 64;

#[derive(Debug, Default, PartialEq)]
pub struct Upstreams {
    pub primaries: Vec<Addr>,
    /// Nearest first.
    pub standbys: Vec<Addr>,
}

impl Upstreams {
    pub fn ranked(self) -> impl Iterator<Item = (u8, Addr)> {
        self.primaries.into_iter().map(|from| (0, from)).chain((1..).zip(self.standbys))
    }
}

pub struct Ring<'a> {
    /// Loaders, and those that finished, which keep their places so that finishing changes nothing.
    pub places: Vec<&'a Entry>,
    /// Outside the ring, with every chunk.
    pub seeds: Vec<&'a Entry>,
    /// Outside the ring, with some, or slow to send them. Disks are among these, so that many feed a ring together.
    pub partial: Vec<&'a Entry>,
    /// Loaders of only some of the slice. They are fed from the ring, and are among the partial holders.
    leaves: Vec<&'a Entry>,
    pub slice: &'a Part,
    /// So many nodes are slow that each takes from all its upstreams at once.
    pub is_meshed: bool,
    /// And not of domains.
    pub is_of_nodes: bool,
}

impl<'a> Ring<'a> {
    pub fn new(entries: impl Iterator<Item = &'a Entry>, slice: &'a Part) -> Self {
        let (places, seeds, partial, leaves) = Default::default();
        let mut ring = Self { places, seeds, partial, leaves, slice, is_meshed: false, is_of_nodes: false };
        for entry in entries.filter(|entry| entry.health != Health::Silent) {
            if entry.loads(slice) || (entry.holds(slice) && entry.state.since.is_some() && !entry.is_seed) {
                ring.places.push(entry);
            } else if entry.holds(slice) && entry.can_feed() {
                ring.seeds.push(entry);
            } else if entry.is_loading() && entry.state.part.meets(slice) {
                ring.leaves.push(entry);
                ring.partial.extend((entry.health != Health::Quarantined).then_some(entry));
            } else if slice.count(&entry.have) + slice.count(&entry.state.trapped) > 0
                && entry.health != Health::Quarantined
            {
                ring.partial.push(entry);
            }
        }
        // Disks with the same chunks add nothing once they fill the links.
        let mut room = MAX_DISKS * ring.places.len().max(1);
        ring.partial.retain(|entry| {
            let is_spare = entry.state.is_on_disk && entry.is_able() && entry.holds(slice);
            !is_spare || room.checked_sub(1).map(|left| room = left).is_some()
        });
        // A chain that starts at a seed has a tail, where an arrival stalls nobody.
        // It keeps that order if the seed is judged slow, which may only be because its taker has hoped for too much.
        let was_seed = |it: &&Entry| it.holds(slice) && !it.state.is_on_disk;
        let has_tail = !ring.seeds.is_empty() || ring.partial.iter().any(was_seed);
        let shuffle = |entry: &Entry| if has_tail { 0 } else { entry.lot() % SHUFFLE_MS };
        let turn = |entry: &Entry| entry.state.since.map(|since| since.saturating_add(shuffle(entry)));
        // Each class keeps together, so that most nodes get all their slices on one link.
        ring.places.sort_by_cached_key(|entry| (entry.state.part.key(), turn(entry), entry.addr));
        ring.part_rift();
        ring.is_meshed = ring.has_many_slow();
        ring
    }

    pub fn loaders(&self) -> Vec<&'a Entry> {
        self.places.iter().copied().filter(|entry| entry.loads(self.slice)).collect()
    }

    /// The upstreams of each loader.
    pub fn upstreams(&self) -> Vec<(Addr, Upstreams)> {
        let loaders: Vec<_> =
            (0..self.places.len()).filter(|&place| self.places[place].loads(self.slice)).collect();
        let mut all: Vec<_> =
            loaders.iter().map(|&place| (self.places[place].addr, self.before(place))).collect();
        let relays: Vec<_> =
            (0..all.len()).filter(|&n| self.places[loaders[n]].health != Health::Quarantined).collect();
        all.extend(self.leaves.iter().map(|leaf| (leaf.addr, self.beside(leaf))));
        if relays.is_empty() {
            return all;
        }
        let relays_from = |first: usize, holder: &'a Entry| {
            let in_turn = relays[first..].iter().chain(&relays[..first]).copied();
            in_turn.filter(|&relay| self.places[loaders[relay]].reaches(holder))
        };
        // Each seed heads a stretch of the ring, and so sends one copy, however many are loading.
        let seeds = &self.seeds[..self.seeds.len().min(relays.len())];
        let has_slow_holder = self.partial.iter().any(|it| !it.is_able() && it.holds(self.slice));
        for (number, seed) in seeds.iter().enumerate() {
            let Some(relay) = relays_from(number * relays.len() / seeds.len(), seed).next() else { continue };
            let upstreams = &mut all[relay].1;
            let next_seed = self.seeds[(number + seeds.len()) % self.seeds.len()].addr;
            let displaced = std::mem::replace(&mut upstreams.primaries, vec![seed.addr]);
            upstreams
                .standbys
                .splice(..0, Some(next_seed).filter(|&next| next != seed.addr).into_iter().chain(displaced));
            upstreams.standbys.truncate(self.width() + 1);
            // Where one holder is busy, others may be too. To find them out in turn would cost a verdict for each.
            let taker = self.places[loaders[relay]];
            if taker.health == Health::Good && (has_slow_holder || !taker.state.trapped.is_empty()) {
                let spare = self.seeds.iter().skip(number).step_by(seeds.len()).take(MAX_SEEDS);
                upstreams.primaries = spare.map(|seed| seed.addr).collect();
                upstreams.standbys.retain(|from| !upstreams.primaries.contains(from));
            }
        }
        for (number, holder) in self.partial.iter().enumerate().filter(|_| seeds.is_empty()) {
            // One accuser cannot cast a holder out, so get a second opinion.
            let mut takers = relays_from(number % relays.len(), holder);
            let Some(first) = takers.next() else { continue };
            all[first].1.primaries.push(holder.addr);
            match takers.next() {
                Some(second) if self.places[loaders[first]].state.accused.contains(&holder.addr) => {
                    all[second].1.primaries.push(holder.addr)
                }
                // It may be slow only on the path to the first.
                Some(second)
                    if self.is_of_nodes && holder.health == Health::Slow && holder.holds(self.slice) =>
                {
                    all[second].1.standbys.push(holder.addr)
                }
                _ => {}
            }
        }
        all
    }

    /// A second primary for each loader of a long ring, along which every delay would add to the next.
    ///
    /// It is the one before in another ring, in an order drawn by lot. So nobody feeds more than one shortcut, an arrival
    /// changes only two of them, and any place is about a dozen hops from any other.
    pub fn shortcuts(&self) -> BTreeMap<Addr, Addr> {
        if self.places.len() < LONG || *self.slice != Part::WHOLE {
            return BTreeMap::new();
        }
        let mut order = Vec::from_iter(self.places.iter().filter(|entry| entry.keeps_pace()));
        order.sort_by_cached_key(|entry| lot(entry.addr, 1));
        let links = order.iter().zip(order.iter().cycle().skip(1));
        let useful =
            links.filter(|(from, to)| from.addr != to.addr && to.loads(self.slice) && from.reaches(to));
        useful.map(|(from, to)| (to.addr, from.addr)).collect()
    }

    /// Whether a chunk's way is worth shortening in a load of so many: to its domain's exit, round this ring of domains,
    /// and round the last of them.
    pub fn is_long_for(&self, chunks: u32) -> bool {
        let largest = self.places.iter().map(|entry| entry.state.loaders).max().unwrap_or(0);
        let hops = self.places.len() as u64 + u64::from(largest) * 2;
        self.places.len() >= MANY_DOMAINS && hops * CHUNKS_A_HOP > chunks.into()
    }

    /// Moves those who cannot reach the planner's domain to the far side of the ring from it.
    fn part_rift(&mut self) {
        let proxied = Vec::from_iter(self.places.extract_if(.., |entry| entry.reach == Reach::Proxied));
        let home = self.places.iter().position(|entry| entry.reach == Reach::Home).unwrap_or(0);
        let far = (home + self.places.len().div_ceil(2)) % self.places.len().max(1);
        self.places.splice(far..far, proxied);
    }

    fn width(&self) -> usize {
        if self.is_meshed { MESH_WIDTH } else { STANDBYS }
    }

    fn has_many_slow(&self) -> bool {
        let (mut slow, mut all) = (0, 0);
        for entry in self.loaders() {
            let nodes = entry.state.loaders.max(1);
            slow += u64::from(if entry.health > Health::Good { nodes } else { entry.state.slow });
            all += u64::from(nodes);
        }
        slow * MESH_FROM > all
    }

    fn beside(&self, leaf: &Entry) -> Upstreams {
        let slow_holders = self.partial.iter().filter(|entry| entry.holds(self.slice));
        let sources = self.places.iter().chain(&self.seeds).chain(slow_holders);
        let best =
            sources.min_by_key(|entry| (!entry.reaches(leaf), entry.health, lot(entry.addr, leaf.lot())));
        Upstreams { primaries: best.map(|entry| entry.addr).into_iter().collect(), standbys: Vec::new() }
    }

    fn before(&self, place: usize) -> Upstreams {
        let (after, before) = (&self.places[place + 1..], &self.places[..place]);
        let mut back = after.iter().chain(before).rev().filter(|entry| entry.health != Health::Quarantined);
        let (last, breadth) = (back.next(), self.places[place].breadth(self.slice));
        // One that wants much more than we do relays only some of this slice in time, so the rest goes around it.
        // So does a slow one. Standbys would see to that, but among parts each has too many to serve.
        // And each of a domain's many exits loses too little of its upload to it to let any standby in.
        let has_many_exits =
            || back.clone().find(|it| it.keeps_pace()).is_some_and(|it| it.state.loaders > 1);
        let avoids_slow = *self.slice != Part::WHOLE || (self.places[place].is_able() && has_many_exits());
        // Half speed counts only among places that are all at full speed.
        let mut others = back.clone().take(STANDBYS).chain([&self.places[place]]);
        let stands_out = others.all(|it| it.health == Health::Good);
        let is_slow = |it: &Entry| !it.keeps_pace() || (stands_out && it.is_halved());
        let lags = |it: &&Entry| it.is_broader(breadth, self.slice) || (avoids_slow && is_slow(it));
        let around = last.filter(|last| lags(last)).and_then(|_| back.clone().position(|it| !lags(it)));
        let primaries = last.into_iter().chain(around.and_then(|skipped| back.nth(skipped)));
        let primaries = primaries.map(|entry| entry.addr).collect();
        // A slow node's link is thinned out by each stream, so it gets few, and serves only its neighbours.
        let is_slow = |entry: &Entry| entry.health > Health::Good;
        // But a mesh is shared out by the stream, so a node that was misjudged needs enough to earn a better verdict.
        let mut wanted = match self.places[place].health {
            Health::Good => self.width(),
            Health::Halved if self.is_meshed => MESH_WIDTH,
            Health::Slow if self.is_meshed => MESH_WIDTH / 2,
            _ => 1,
        };
        let mut standbys = Vec::new();
        for (distance, entry) in back.chain(&self.seeds).take(MESH_WIDTH * 2).enumerate() {
            if wanted > 0 && entry.reaches(self.places[place]) && (!is_slow(entry) || distance <= STANDBYS) {
                standbys.push(entry.addr);
                wanted -= usize::from(!is_slow(entry));
            }
        }
        standbys.dedup();
        Upstreams { primaries, standbys }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Want, plan::roster::Roster};

    #[test]
    fn a_chain_keeps_its_order_when_its_seed_is_judged_slow() {
        let order = |health| {
            let (mut roster, _) = Roster::of_early_loaders(&[1000, 0, 0, 0, 0, 0, 0]);
            let seed = roster.entries.values_mut().next().unwrap();
            (seed.state.want, seed.state.since, seed.health) = (Want::Nothing, None, health);
            let ring = Ring::new(roster.entries.values(), &Part::WHOLE);
            (ring.seeds.len(), Vec::from_iter(ring.places.iter().map(|entry| entry.addr.port())))
        };
        assert_eq!([Health::Good, Health::Slow].map(order), [1, 0].map(|seeds| (seeds, (1..7).collect())));
    }
}
