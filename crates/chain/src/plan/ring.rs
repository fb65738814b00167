//! Who feeds whom, for nodes in a domain and for domains in the fleet alike.
//!
//! Loaders form a ring, roughly in order of arrival. A chunk may enter anywhere and travels until it
//! meets one who has it, so each point of entry heads a chain of its own, and every link is busy.

use super::entry::Entry;
use crate::{Addr, health::Health};

/// This many slow nodes in a row can be gone around.
const STANDBYS: usize = 3;
/// Those who arrive within this many milliseconds are shuffled. Each arrival stalls the place after
/// it for a moment, and in strict order that would be the first place every time.
const SHUFFLE_MS: u64 = 8000;

#[derive(Debug, Default, PartialEq)]
pub struct Upstreams {
    pub primaries: Vec<Addr>,
    /// Nearest first.
    pub standbys: Vec<Addr>,
}

pub struct Ring<'a> {
    /// Loaders, and those that finished, which keep their places so that finishing changes nothing.
    pub places: Vec<&'a Entry>,
    /// Outside the ring, with every chunk.
    pub seeds: Vec<&'a Entry>,
    /// Outside the ring, with some, or slow to send them.
    pub partial: Vec<&'a Entry>,
    pub is_uneven: bool,
}

impl<'a> Ring<'a> {
    pub fn new(entries: impl Iterator<Item = &'a Entry>) -> Self {
        let mut ring = Self { places: Vec::new(), seeds: Vec::new(), partial: Vec::new(), is_uneven: false };
        for entry in entries.filter(|entry| entry.health != Health::Silent) {
            if entry.is_loading() || (entry.is_complete() && entry.standing.since.is_some() && !entry.is_seed)
            {
                ring.places.push(entry);
            } else if entry.is_complete() && entry.is_able() {
                ring.seeds.push(entry);
            } else if !entry.have.is_empty() && entry.health != Health::Outcast {
                ring.partial.push(entry);
            }
        }
        // A chain that starts at a seed has a tail, where an arrival stalls nobody.
        let shuffle = |entry: &Entry| if ring.seeds.is_empty() { entry.lot() % SHUFFLE_MS } else { 0 };
        let turn = |entry: &Entry| entry.standing.since.map(|since| since.saturating_add(shuffle(entry)));
        ring.places.sort_by_cached_key(|entry| (turn(entry), entry.addr));
        if crate::tune!("SPREAD", 0.0) > 0.0 {
 ring.spread_slow_nodes();
}
        ring
    }

    /// A slow node between two fast ones takes only upload that it pays back. Several in a row would share one
    /// fast node's, so each moves on to the nearest gap that has the fewest.
    fn spread_slow_nodes(&mut self) {
        let is_slow = |entry: &Entry| entry.is_loading() && entry.health > Health::Good;
        let (mut gaps, mut slow) = (Vec::<Vec<&Entry>>::new(), Vec::new());
        for &entry in &self.places {
            if is_slow(entry) { slow.push((gaps.len(), entry)) } else { gaps.push(vec![entry]) }
        }
        let count = gaps.len();
        for (next, entry) in slow {
            let onwards = (next + count.saturating_sub(1)..).take(count).map(|gap| gap % count);
            let Some(gap) = onwards.min_by_key(|&gap| gaps[gap].len()) else { return };
            gaps[gap].push(entry);
        }
        gaps.iter_mut().for_each(|gap| gap[1..].sort_by_key(|entry| entry.health));
        self.places = gaps.concat();
    }

    pub fn has_many_slow(&self) -> bool {
        let loaders = self.loaders().into_iter();
        let count = |entry: &Entry| entry.standing.loaders.max(1);
        let (slow, all) = loaders.fold((0u64, 0u64), |(slow, all), entry| (slow + u64::from(if entry.health > Health::Good { count(entry) } else { entry.standing.slow }), all + u64::from(count(entry))));
        slow * 10 > all || crate::tune!("FORCE", 0.0) > 0.0
    }

    pub fn loaders(&self) -> Vec<&'a Entry> {
        self.places.iter().copied().filter(|entry| entry.is_loading()).collect()
    }

    /// The upstreams of each loader.
    pub fn upstreams(&self) -> Vec<(Addr, Upstreams)> {
        let loaders: Vec<_> =
            (0..self.places.len()).filter(|&place| self.places[place].is_loading()).collect();
        let mut all: Vec<_> =
            loaders.iter().map(|&place| (self.places[place].addr, self.before(place))).collect();
        let relays: Vec<_> =
            (0..all.len()).filter(|&n| self.places[loaders[n]].health != Health::Outcast).collect();
        if relays.is_empty() {
            return all;
        }
        // Each seed heads a stretch of the ring, and so sends one copy, however many are loading.
        let seeds = &self.seeds[..self.seeds.len().min(relays.len())];
        for (number, seed) in seeds.iter().enumerate() {
            let upstreams = &mut all[relays[number * relays.len() / seeds.len()]].1;
            let next_seed = self.seeds[(number + seeds.len()) % self.seeds.len()].addr;
            let displaced = std::mem::replace(&mut upstreams.primaries, vec![seed.addr]);
            upstreams
                .standbys
                .splice(..0, Some(next_seed).filter(|&next| next != seed.addr).into_iter().chain(displaced));
            upstreams.standbys.truncate(STANDBYS);
        }
        for (number, holder) in self.partial.iter().enumerate().filter(|_| seeds.is_empty()) {
            // One accuser cannot cast a holder out, so get a second opinion.
            for &relay in relays.iter().cycle().skip(number % relays.len()).take(relays.len().min(2)) {
                all[relay].1.primaries.push(holder.addr);
                if !self.places[loaders[relay]].standing.accused.contains(&holder.addr) {
                    break;
                }
            }
        }
        all
    }

    fn before(&self, place: usize) -> Upstreams {
        let (after, before) = (&self.places[place + 1..], &self.places[..place]);
        let mut back = after.iter().chain(before).rev().filter(|entry| entry.health != Health::Outcast);
        let primaries = back.next().map(|entry| entry.addr).into_iter().collect();
        // A slow node is no way around another, so it does not count.
        let (mut good, further) = (0, back.chain(&self.seeds).take(STANDBYS * 4));
        let further = further.take_while(|entry| {
            let is_needed = good < if self.is_uneven { crate::tune!("NS", 6.0) as usize } else { 2 };
            good += usize::from(entry.health == Health::Good);
            is_needed
        });
        let is_slow = self.places[place].health > Health::Good;
        let further = further.enumerate().filter(|(n, entry)| entry.health == Health::Good || *n < crate::tune!("SN", 3.0) as usize).map(|(_, entry)| entry);
        let further = further.take(if is_slow && self.is_uneven { crate::tune!("SS", 1.0) as usize } else { usize::MAX });
        let mut standbys: Vec<_> = further.map(|entry| entry.addr).collect();
        standbys.dedup();
        Upstreams { primaries, standbys }
    }
}
