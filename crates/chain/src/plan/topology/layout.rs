//! A domain's plan, as a pure function of its members and its route.
//!
//! Each member imports one lane from the domain before, and exports the same lane to the domain
//! after. It need not pass its successor's lane around the ring, which frees just the upload that
//! exporting takes. So every link carries one copy, and crossing a domain costs one hop.
//! Each slice is laid out like that by itself, among the members that want it.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    border::Border,
    ring::{Ring, Upstreams},
};
use crate::{
    Addr, Part, Want,
    health::Health,
    lanes::Lane,
    lot,
    part::MAX_SLICES,
    plan::{
        grants::permits,
        roster::{Roster, entry::Entry},
    },
    talk::{Exit, Feed, MAX_ADDRS, MAX_FEW, Plan, Route, Way},
    transfer::FAR_BEHIND,
};

/// Bounds the connections into a small domain from a large one.
const MAX_LANES: usize = 32;
/// In all plans together. Each names all who have fallen, in a domain of up to 512.
const MAX_FALLEN: usize = 512 * 512;

#[derive(Default)]
pub struct Layout {
    pub plans: BTreeMap<Addr, Plan>,
    pub imports: Vec<Exit>,
    pub exits: Vec<Exit>,
}

impl Layout {
    pub fn new(roster: &Roster, route: &Route, border: &Border) -> Self {
        let mut layout = Self::default();
        let mut lanes = Vec::new();
        roster.slices.iter().for_each(|slice| layout.add_slice(slice, &mut lanes, roster, route));
        for (feed, part) in ways_in(roster, route, border) {
            for ours in &lanes {
                let Some(lane) = feed.lane.overlap(ours.lane) else { continue };
                let Some(part) = part.overlap(&ours.part) else { continue };
                let plan = layout.plans.entry(ours.addr).or_default();
                if add(&mut plan.feeds, Feed { lane, ..feed }) && part != Part::WHOLE {
                    Exit { addr: feed.from, lane, part }.add_to(&mut plan.imports);
                }
            }
        }
        let loaders = roster.present().filter(|entry| entry.is_loading()).collect();
        let mut permits = permits::deal(&route.permit, loaders, roster);
        let has_fallen = |entry: &&Entry| entry.health == Health::Failed;
        let fallen = roster.entries.values().filter(has_fallen).map(|entry| entry.addr);
        let fallen: Vec<_> = fallen.take(MAX_FALLEN / layout.plans.len().max(1)).collect();
        for (addr, plan) in &mut layout.plans {
            plan.feeds.retain(|feed| feed.from != *addr);
            (plan.fallen, plan.permit) = (fallen.clone(), permits.remove(addr).unwrap_or_default());
            plan.outpaced = roster.read_rates.outpaced.iter().copied().take(MAX_FEW).collect();
        }
        layout
    }

    /// A lender that has left a head's permit may still be reading for it.
    pub fn note_lender_peaks(&mut self, old: &Self, roster: &Roster) {
        for (addr, plan) in &mut self.plans {
            let former = old.plans.get(addr).into_iter().flat_map(|it| &it.lender_peaks).map(|it| it.0);
            let lenders = BTreeSet::from_iter(former.chain(plan.permit.lenders.iter().copied()));
            let peak = |it: &Entry| (it.state.want == Want::Nothing).then_some(it.stats.peaks.link);
            plan.lender_peaks =
                lenders.into_iter().filter_map(|it| Some((it, peak(roster.entries.get(&it)?)))).collect();
        }
    }

    /// Each of them once.
    pub fn importers(&self) -> impl Iterator<Item = Addr> {
        let mut seen = BTreeSet::new();
        self.imports.iter().map(|import| import.addr).filter(move |&addr| seen.insert(addr))
    }

    pub fn imports_of(&self, importer: Addr) -> impl Iterator<Item = &Exit> {
        self.imports.iter().filter(move |import| import.addr == importer)
    }

    /// Lays its ring, and adds to `lanes` those that have anything to import.
    fn add_slice(&mut self, slice: &Part, lanes: &mut Vec<Exit>, roster: &Roster, route: &Route) {
        let mut ring = Ring::new(roster.entries.values(), slice);
        ring.is_meshed |= route.is_meshed;
        ring.is_of_nodes = true;
        let (upstreams, count) = (ring.upstreams(), roster.chunk_count().unwrap_or(0));
        choose_exits(&ring, &upstreams, count).into_iter().for_each(|exit| exit.add_to(&mut self.exits));

        // With no storage to fall back on, even those who have failed as importers must keep trying.
        let mut importers = ring.loaders();
        let must_retry =
            importers.iter().all(|entry| entry.state.cut_off.is_some() && entry.state.blame.by_any);
        importers.retain(|entry| must_retry || entry.state.cut_off.is_none());
        // Otherwise each member that finishes would send the rest to new exits, for nothing.
        let has_all = roster.entries.values().any(|entry| entry.can_feed() && entry.holds(slice));
        for import in deal_lanes(importers, slice, count) {
            if !has_all {
                import.clone().add_to(lanes);
            }
            import.add_to(&mut self.imports);
        }

        for (addr, mut up) in upstreams {
            let feeds = &mut self.plans.entry(addr).or_default().feeds;
            // A link has one lane for all slices.
            if roster.slices.len() == 1 {
                *feeds = share_feeding(&roster.entries[&addr], &ring, &up.standbys);
                let is_replaced =
                    |from: &Addr| !feeds.is_empty() && ring.places.iter().any(|it| it.addr == *from);
                up.primaries.retain(|from| !is_replaced(from));
            }
            for (rank, from) in up.ranked() {
                // A mate that feeds us one slice cannot stand by for another, so it feeds us both.
                feeds.retain(|known| known.from != from || known.rank <= rank);
                add(feeds, Feed { is_meshed: ring.is_meshed, ..Feed::in_ring(from, rank) });
            }
        }
    }
}

/// Exports go to those with upload to spare, and while all are level, to all.
fn choose_exits(ring: &Ring, upstreams: &[(Addr, Upstreams)], count: u32) -> Vec<Exit> {
    if ring.places.is_empty() && ring.seeds.is_empty() {
        let exit = |entry: &&Entry| Exit { addr: entry.addr, lane: Lane::ALL, part: ring.slice.clone() };
        return ring.partial.iter().map(exit).collect();
    }
    let all = || ring.places.iter().chain(&ring.seeds).copied();
    let held = |entry: &Entry| ring.slice.count(&entry.have);
    let whole = all().filter(|e| e.holds(ring.slice) && e.is_able()).map(held).max();
    let is_level = |entry: &&Entry| whole.is_none_or(|whole| held(entry) >= whole - whole / 8);
    // Chains that start at one who has everything leave their tails with nothing to send.
    let feeders: BTreeSet<_> = upstreams.iter().flat_map(|(_, up)| &up.primaries).collect();
    let is_free = |entry: &&Entry| !feeders.contains(&entry.addr);
    let spare_seeds: Vec<_> = ring.seeds.iter().copied().filter(is_free).collect();
    let tails = || ring.places.iter().copied().filter(|e| is_free(e) && e.health == Health::Good);
    let has_latecomers = ring.places.iter().any(|entry| entry.is_able() && !is_level(entry));
    let exits = match () {
        _ if !spare_seeds.is_empty() => spare_seeds,
        _ if (has_latecomers || !ring.seeds.is_empty()) && tails().next().is_some() => tails().collect(),
        _ => all().collect(),
    };
    deal_lanes(exits, ring.slice, count)
}

/// Lanes go to the healthiest and least busy, since a lane is only as fast as the node that it passes through.
fn deal_lanes(mut entries: Vec<&Entry>, slice: &Part, count: u32) -> Vec<Exit> {
    let best = entries.iter().map(|entry| entry.health).min();
    entries.retain(|entry| Some(entry.health) == best);
    let narrowest = entries.iter().map(|entry| entry.breadth(slice)).min().unwrap_or(0);
    entries.retain(|entry| !entry.is_broader(narrowest, slice));
    keep_level(&mut entries, slice, count);
    // Each lane costs a link, and all must fit one message. So a small slice gets few, and each picks others to carry them.
    let share = |lanes: usize, of: u64| (lanes as u64 * u64::from(slice.len(count))).checked_div(of);
    let most = share(MAX_LANES * 2, narrowest).min(share((MAX_ADDRS - MAX_SLICES) / 2, count.into()));
    let most = most.map_or(MAX_LANES, |most| (most as usize).clamp(1, MAX_LANES));
    if entries.len() > most {
        let first = slice
            .listed()
            .and_then(|chunks| chunks.min())
            .map_or(0, |chunk| lot(entries[0].addr, chunk.into()));
        entries = entries.iter().cycle().skip(first as usize % entries.len()).take(most).copied().collect();
    }
    let lanes = entries.iter().zip(Lane::split(entries.len()));
    lanes.map(|(entry, lane)| Exit { addr: entry.addr, lane, part: slice.clone() }).collect()
}

/// One that has been away fetches what passed meanwhile last, and every early reader beyond would wait for that.
/// At most a quarter are left out, since a leader with all the lanes would have no upload left to feed its mates.
fn keep_level(entries: &mut Vec<&Entry>, slice: &Part, count: u32) {
    let mut held = Vec::from_iter(entries.iter().map(|entry| slice.count(&entry.have)));
    held.sort_unstable();
    let Some(&usual) = held.get(held.len() / 4) else { return };
    // A ring spreads its members over about a chunk for each place.
    let slack = u64::from(slice.len(count) / FAR_BEHIND).max(held.len() as u64);
    entries.retain(|entry| slice.count(&entry.have) + slack >= usual || entry.state.first.is_empty());
}

/// A quarantined member relays nothing, so one feeder would have only half its upload left for the ring. It takes a
/// lane from each mate instead, unless its link is too slow for so many streams, or to take much.
fn share_feeding(entry: &Entry, ring: &Ring, standbys: &[Addr]) -> Vec<Feed> {
    if entry.health != Health::Quarantined || entry.grade.is_slow() {
        return Vec::new();
    }
    let is_free = |addr| !entry.state.accused.contains(addr) && !standbys.contains(addr);
    let mates = ring.places.iter().filter(|mate| mate.is_able() && is_free(&mate.addr));
    let mates = Vec::from_iter(mates.take(MAX_LANES));
    let lanes = mates.iter().zip(Lane::split(mates.len()));
    lanes.map(|(mate, lane)| Feed { lane, ..Feed::in_ring(mate.addr, 0) }).collect()
}

/// Every exit that the route leads to, with the slices that may be taken from it.
fn ways_in(roster: &Roster, route: &Route, border: &Border) -> Vec<(Feed, Part)> {
    // Lanes change hands, and each new importer would have to find a bad exit out for itself.
    let accused: BTreeSet<_> = roster.present().flat_map(|entry| &entry.state.accused).copied().collect();
    let mut all = Vec::new();
    let mut add_exit = |rank, way: &Way, from, lane, part: &Part| {
        // A mesh across a site's link would take a chunk in twice.
        let (distance, is_meshed) = (way.crossings.saturating_add(1), route.is_meshed && way.crossings == 0);
        all.extend(way.part.overlap(part).map(|part| (Feed { from, lane, distance, rank, is_meshed }, part)));
    };
    for way in &route.ways {
        border.exits_of(way.domain).iter().for_each(|it| add_exit(way.rank, way, it.addr, it.lane, &it.part));
    }
    // Where no other domain has a lane, the next node in its exit's ring has it too.
    for way in route.ways.iter().filter(|way| way.rank == 0) {
        let exits = border.exits_of(way.domain);
        for (place, exit) in exits.iter().enumerate() {
            let mut after = exits[place + 1..].iter().chain(&exits[..=place]).take(MAX_LANES);
            if let Some((next, part)) = after.find_map(|next| Some((next, next.part.overlap(&exit.part)?))) {
                // If that is a primary already, it cannot stand by as well, so it takes over.
                add_exit(if accused.contains(&exit.addr) { 0 } else { 2 }, way, next.addr, exit.lane, &part);
            }
        }
    }
    all
}

/// There is one link to each peer: the first named, widened by any others of its rank. Returns whether this one counts.
fn add(feeds: &mut Vec<Feed>, feed: Feed) -> bool {
    if feeds.len() == MAX_ADDRS {
        return false;
    }
    match feeds.iter_mut().find(|known| known.from == feed.from) {
        Some(known) if known.rank == feed.rank => {
            known.lane = known.lane.span(feed.lane);
            // A slow node may be one of few in its class, though one of many in the ring that all share.
            known.is_meshed |= feed.is_meshed;
        }
        Some(_) => return false,
        None => feeds.push(feed),
    }
    true
}

#[test]
fn one_that_has_been_away_gets_no_lane_and_one_that_leads_does_not_get_them_all() {
    let exits = |held: &[u32]| {
        let layout = Layout::new(&Roster::of_early_loaders(held).0, &Route::default(), &Border::default());
        BTreeSet::from_iter(layout.exits.iter().map(|exit| exit.addr.port()))
    };
    assert_eq!(exits(&[500, 360, 480, 510]), [0, 2, 3].into());
    assert_eq!(exits(&[500, 800, 480, 510]).len(), 4);
}
