//! Sharing out the storage budget: to loaders first, and to idle lenders only if some is left.

use std::{cmp::Reverse, collections::BTreeMap};

use super::{read_rates::ReadRates, table::GrantTable};
use crate::{
    Addr, Part, Time,
    health::Health,
    plan::{
        roster::{Roster, entry::Entry},
        topology::sites::closeness,
    },
    talk::Permit,
};

/// After this many failed reads in a row, even a slow node is the better reader.
const UNABLE: u32 = 3;

/// Deals `whole` among `loaders`, one reader at a time.
pub fn deal(whole: &Permit, mut loaders: Vec<&Entry>, roster: &Roster) -> BTreeMap<Addr, Permit> {
    loaders.retain(|entry| roster.is_in_need(entry));
    // One that blames its storage can still read through lenders, which is worth it only if all do.
    let has_unblamed = loaders.iter().any(|entry| entry.state.loaders > 0);
    let readers = |entry: &Entry| if has_unblamed { entry.state.loaders } else { 1 };
    loaders.retain(|entry| readers(entry) > 0);
    let able = loaders.iter().filter(|entry| entry.state.storage_failures < UNABLE);
    let best = able.map(|entry| entry.health.max(Health::Halved)).min();
    loaders.retain(|entry| best.is_none_or(|best| entry.health <= best));
    // A domain grants nothing while it waits for a member who may be off, which takes 5 s to tell.
    if loaders.iter().any(|entry| entry.state.may_grant && entry.state.storage_failures < UNABLE) {
        loaders.retain(|entry| entry.state.may_grant);
    }
    let is_quick = |entry: &Entry| !roster.read_rates.goes_last(entry.addr);
    let quick = loaders.iter().filter(|entry| is_quick(entry) && entry.state.storage_failures == 0);
    let covered = Part::union(quick.map(|entry| &entry.state.part));
    loaders.retain(|entry| is_quick(entry) || !covered.covers(&entry.state.part));
    // Those whose reads fail go last, so that anyone who can reach storage gets a turn. The rest
    // are in a scattered but stable order, so that an arrival moves at most one reader.
    loaders.sort_by_cached_key(|entry| (entry.state.storage_failures, entry.lot()));
    // A head reads only what it wants, so each class gets one before any has two, and first the one that has waited longest.
    let classes = Part::classes(loaders.iter().map(|entry| &entry.state.part));
    let (mut rounds, mut had_turn) = (vec![0; classes.len()], vec![Time::ZERO; classes.len()]);
    let mut places = Vec::from_iter(loaders.into_iter().map(|entry| {
        let class = classes.iter().position(|class| *class == entry.state.part).unwrap_or(0);
        (rounds[class], had_turn[class]) = (rounds[class] + 1, had_turn[class].max(entry.had_turn));
        (entry, class, rounds[class])
    }));
    places.sort_by_key(|&(entry, class, round)| {
        let is_passed = class < usize::from(whole.turn) % classes.len();
        (entry.state.storage_failures, round, had_turn[class], is_passed, class)
    });
    let loaders = Vec::from_iter(places.into_iter().map(|(entry, ..)| entry));

    let mut permits = vec![Permit { has_far_to_go: whole.has_far_to_go, ..Permit::default() }; loaders.len()];
    let most = loaders.iter().map(|entry| readers(entry)).max().unwrap_or(0).min(whole.heads);
    let turns = (0..most).flat_map(|round| {
        loaders.iter().enumerate().filter(move |(_, entry)| readers(entry) > round).map(|(n, _)| n)
    });
    turns.take(whole.heads as usize).for_each(|n| permits[n].heads += 1);
    // Each domain goes on with the class after the last one's.
    let mut turn = whole.turn;
    for (permit, _) in permits.iter_mut().zip(&loaders).filter(|(_, entry)| !entry.state.classes.is_empty()) {
        (permit.turn, turn) = (turn, turn.wrapping_add(permit.heads as u16));
    }

    let with_heads = permits.iter().take_while(|permit| permit.heads > 0).count();
    // Each lender goes to the nearest head, so that what it reads crosses no link for nothing.
    for lender in &whole.lenders {
        let home = roster.entries.values().find(|entry| entry.state.lenders.contains(lender));
        let distance = |to: &Entry| Reverse(home.map(|home| (home.addr == to.addr, closeness(home, to))));
        if let Some(n) = (0..with_heads).min_by_key(|&n| (distance(loaders[n]), permits[n].lenders.len())) {
            permits[n].lenders.push(*lender);
        }
    }
    loaders.iter().map(|entry| entry.addr).zip(permits).take(with_heads).collect()
}

/// Those who have these `permits` go last in the next turn.
pub fn end_turn<'a>(permits: impl Iterator<Item = (&'a Addr, &'a Permit)>, roster: &mut Roster, now: Time) {
    for (addr, _) in permits.filter(|(_, permit)| permit.heads > 0) {
        roster.entries.entry(*addr).and_modify(|entry| entry.had_turn = now);
    }
}

/// New heads that must wait, one for each former head whose reads are still in flight. Permits move
/// with every arrival, and a mass start would otherwise have several times the budget reading.
///
/// One whose read crawls is not waited for, since only another's rate can show that it should be cancelled.
pub fn held_back<'a>(
    entries: impl Iterator<Item = &'a Entry> + Clone,
    is_head: impl Fn(Addr) -> bool,
    (grants, rates): (&GrantTable, &ReadRates),
) -> Vec<Addr> {
    let leaving = entries.clone().filter(|e| e.is_able() && !is_head(e.addr) && grants.is_reading(e.addr));
    let has_trial = leaving.clone().any(|entry| rates.is_on_trial(entry.addr));
    let new = entries.map(|entry| entry.addr).filter(|&addr| is_head(addr) && !grants.is_reading(addr));
    new.take(leaving.count() - usize::from(has_trial)).collect()
}
