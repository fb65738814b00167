//! A domain's plan, as a pure function of its members and its route.
//!
//! Each member imports one lane from the domain before, and exports the same lane to the domain
//! after. It need not pass its successor's lane around the ring, which frees just the upload that
//! exporting takes. So every link carries one copy, and crossing a domain costs one hop.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    border::Border,
    ring::{Ring, Upstreams},
};
use crate::{
    Addr,
    health::Health,
    lanes::Lane,
    plan::{
        grants::permits,
        roster::{Roster, entry::Entry},
    },
    talk::{Exit, Feed, MAX_ADDRS, Plan, Route},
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
        let mut ring = Ring::new(roster.entries.values());
        ring.is_meshed |= route.is_meshed;
        let mut permits = permits::deal(&route.permit, ring.loaders(), roster);
        let upstreams = ring.upstreams();
        // With no storage to fall back on, even those who have failed as importers must keep trying.
        let must_retry =
            ring.loaders().iter().all(|entry| entry.state.cut_off.is_some() && entry.state.blame.by_any);
        let importers =
            ring.loaders().into_iter().filter(|entry| must_retry || entry.state.cut_off.is_none());
        let imports = deal_lanes(importers.collect());

        let exits = choose_exits(&ring, &upstreams);

        // Otherwise each member that finishes would send the rest to new exits, for nothing.
        let has_all = roster.entries.values().any(|e| e.is_complete() && e.is_able());
        // Lanes change hands, and each new importer would have to find a bad exit out for itself.
        let accused: BTreeSet<_> = roster.present().flat_map(|entry| &entry.state.accused).copied().collect();
        let has_fallen = |entry: &&Entry| entry.health == Health::Failed;
        let fallen = roster.entries.values().filter(has_fallen).map(|entry| entry.addr);
        let fallen: Vec<_> = fallen.take(MAX_FALLEN / upstreams.len().max(1)).collect();
        let mut plans = BTreeMap::new();
        for (addr, up) in upstreams {
            let ranked = up.primaries.into_iter().map(|from| (0, from)).chain((1..).zip(up.standbys));
            let mut feeds = Vec::new();
            ranked.for_each(|(rank, from)| add(&mut feeds, Feed::in_ring(from, rank)));
            if let Some(import) = imports.iter().find(|import| import.addr == addr && !has_all) {
                add_imports(&mut feeds, import.lane, &accused, route, border);
            }
            feeds.retain(|feed| feed.from != addr);
            for feed in &mut feeds {
                // A mesh across a site's link would take a chunk in twice.
                feed.is_meshed =
                    if feed.distance == 0 { ring.is_meshed } else { route.is_meshed && feed.distance == 1 };
            }
            plans.insert(
                addr,
                Plan { feeds, fallen: fallen.clone(), permit: permits.remove(&addr).unwrap_or_default() },
            );
        }
        Self { plans, imports, exits }
    }
}

/// Exports go to those with upload to spare, and while all are level, to all.
fn choose_exits(ring: &Ring, upstreams: &[(Addr, Upstreams)]) -> Vec<Exit> {
    if ring.places.is_empty() && ring.seeds.is_empty() {
        return ring.partial.iter().map(|entry| Exit { addr: entry.addr, lane: Lane::ALL }).collect();
    }
    let all = || ring.places.iter().chain(&ring.seeds).copied();
    let whole = all().filter(|e| e.is_complete() && e.is_able()).map(|e| e.have.len()).max();
    let is_level = |entry: &&Entry| whole.is_none_or(|whole| entry.have.len() >= whole - whole / 8);
    // Chains that start at one who has everything leave their tails with nothing to send.
    let feeders: BTreeSet<_> = upstreams.iter().flat_map(|(_, up)| &up.primaries).collect();
    let is_free = |entry: &&Entry| !feeders.contains(&entry.addr);
    let spare_seeds: Vec<_> = ring.seeds.iter().copied().filter(is_free).collect();
    let tails = || ring.places.iter().copied().filter(|e| is_free(e) && e.health == Health::Good);
    let has_latecomers = ring.places.iter().any(|entry| entry.is_able() && !is_level(entry));
    deal_lanes(match () {
        _ if !spare_seeds.is_empty() => spare_seeds,
        _ if (has_latecomers || !ring.seeds.is_empty()) && tails().next().is_some() => tails().collect(),
        _ => all().collect(),
    })
}

/// Lanes go to the healthiest, since a lane is only as fast as the node that it passes through.
fn deal_lanes(mut entries: Vec<&Entry>) -> Vec<Exit> {
    let best = entries.iter().map(|entry| entry.health).min();
    entries.retain(|entry| Some(entry.health) == best);
    entries.truncate(MAX_LANES);
    entries
        .iter()
        .zip(Lane::split(entries.len()))
        .map(|(entry, lane)| Exit { addr: entry.addr, lane })
        .collect()
}

fn add_imports(feeds: &mut Vec<Feed>, ours: Lane, accused: &BTreeSet<Addr>, route: &Route, border: &Border) {
    let mut add_exit = |rank, domain: Addr, from, lane: Lane| {
        let distance = route.crossings.get(&domain).map_or(1, |sites| sites.saturating_add(1));
        if let Some(lane) = lane.overlap(ours) {
            add(feeds, Feed { lane, distance, ..Feed::in_ring(from, rank) });
        }
    };
    let ranked = route.primaries.iter().map(|domain| (0, domain)).chain((1..).zip(&route.standbys));
    for (rank, &domain) in ranked {
        border.exits_of(domain).iter().for_each(|exit| add_exit(rank, domain, exit.addr, exit.lane));
    }
    // Where no other domain has a lane, the next node in its exit's ring has it too.
    for &domain in &route.primaries {
        let exits = border.exits_of(domain);
        for (exit, next) in exits.iter().zip(exits.iter().cycle().skip(1)) {
            // If that is a primary already, it cannot stand by as well, so it takes over.
            add_exit(if accused.contains(&exit.addr) { 0 } else { 2 }, domain, next.addr, exit.lane);
        }
    }
}

/// There is one link to each peer: the first named, widened by any others of its rank.
fn add(feeds: &mut Vec<Feed>, feed: Feed) {
    if feeds.len() == MAX_ADDRS {
        return;
    }
    match feeds.iter_mut().find(|known| known.from == feed.from) {
        Some(known) if known.rank == feed.rank => known.lane = known.lane.span(feed.lane),
        Some(_) => {}
        None => feeds.push(feed),
    }
}
