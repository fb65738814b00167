//! Whose turn it is for space: readers before prefetches, and otherwise in order of arrival.
//! A load may still [pass](crate::admission::passing) those that are stuck.

mod drain;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use chainload_model::Digest;

use crate::{
    Priority, WaitingFor, admission::demand::Demand, ledger::contents::PartOfCopy, queue::drain::Drains,
    space::Space,
};

#[derive(Default)]
pub(crate) struct Queue {
    next_number: u64,
    waiters: BTreeMap<Place, Waiter>,
}

pub(crate) type Place = (Priority, u64);

/// Why a load waits, and what that means for those behind it.
pub(crate) type Delay = (WaitingFor, WaitKind);

pub(crate) const MAKING_ROOM: Delay = (WaitingFor::Eviction, WaitKind::Moving);
pub(crate) const COPYING: Delay = (WaitingFor::Eviction, WaitKind::Copying);

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum WaitKind {
    /// It will be in shortly.
    Moving,
    /// It needs a demotion or a rise to end, which may take long.
    Copying,
    /// It needs a lease or a load to end.
    Blocked,
    /// It needs something that may never come, such as an `unpin`, and others may pass.
    Aside,
}

impl WaitKind {
    /// Even a load that will not wait for others waits for this.
    pub fn ends_by_itself(self) -> bool {
        matches!(self, Self::Moving | Self::Copying)
    }

    /// Those behind may pass it, into room that is of no use to it.
    pub fn is_stuck(self) -> bool {
        matches!(self, Self::Blocked | Self::Copying)
    }
}

struct Waiter {
    demand: Arc<Demand>,
    kind: WaitKind,
    /// From when it is a reader that is first in line, and blocked.
    drains: Option<Drains>,
}

/// What those ahead of a load mean for it, leaving out how many they are.
#[derive(PartialEq)]
pub(crate) struct Ahead {
    first: Option<(Place, WaitKind)>,
    /// They are all stuck.
    may_pass: bool,
}

impl Queue {
    pub fn join(&mut self, demand: Arc<Demand>) -> Place {
        self.next_number += 1;
        let place = (demand.priority, self.next_number);
        self.waiters.insert(place, Waiter { demand, kind: WaitKind::Moving, drains: None });
        place
    }

    pub fn leave(&mut self, place: Place) {
        self.waiters.remove(&place);
    }

    pub fn length(&self) -> usize {
        self.waiters.len()
    }

    pub fn wants(&self, version: Digest) -> bool {
        self.waiters.values().any(|it| it.demand.wants(version))
    }

    /// What comes free on disk just now is meant for a load.
    pub fn is_making_room_on_disk(&self) -> bool {
        self.waiters.values().any(|it| it.demand.placement.is_disk() && it.kind.ends_by_itself())
    }

    pub fn handle_delay(&mut self, place: Place, delay: &Delay, now: Duration) {
        let waiter = self.waiters.get_mut(&place).expect("a ticket has its place");
        waiter.kind = delay.1;
        if matches!(delay, (WaitingFor::Space { .. }, WaitKind::Blocked)) {
            waiter.drains.get_or_insert(Drains::new(now));
        }
    }

    pub fn drains(&mut self, place: Place) -> Option<&mut Drains> {
        self.waiters.get_mut(&place)?.drains.as_mut()
    }

    /// It waits for something that may never come, and so holds up nobody.
    pub fn is_aside(&self, place: Place) -> bool {
        self.waiters[&place].kind == WaitKind::Aside
    }

    pub fn look_ahead(&self, place: Place) -> Ahead {
        let first = self.ahead_of(place).next().map(|(&place, it)| (place, it.kind));
        Ahead {
            first,
            may_pass: first.is_some_and(|it| it.1.is_stuck()) && self.check_passing(place).is_ok(),
        }
    }

    /// For a load that needs new space.
    pub fn check_turn(&self, place: Place) -> Result<(), Delay> {
        let mut ahead = self.ahead_of(place).map(|(_, waiter)| waiter);
        let Some(first) = ahead.next() else { return Ok(()) };
        Err((WaitingFor::Turn { ahead: 1 + ahead.count(), first: first.demand.model().clone() }, first.kind))
    }

    /// In their order.
    pub fn stuck_ahead_of(&self, place: Place) -> impl Iterator<Item = &Demand> {
        self.ahead_of(place).filter(|(_, it)| it.kind.is_stuck()).map(|(_, it)| &*it.demand)
    }

    /// For a load that may pass those who are stuck. It still waits for the others, who will be in shortly.
    pub fn check_passing(&self, place: Place) -> Result<(), Delay> {
        match self.ahead_of(place).any(|(_, it)| it.kind == WaitKind::Moving) {
            true => self.check_turn(place).map_err(|(reason, _)| (reason, WaitKind::Moving)),
            false => Ok(()),
        }
    }

    /// For a prefetch to disk, which has a line of its own. Or it would come straight back after it has yielded.
    pub fn check_readers_of(&self, version: Digest) -> Result<(), Delay> {
        let mut readers = self.waiters.iter().filter(|((priority, _), _)| *priority == Priority::Reader);
        let is_entering = |it: &Waiter| it.kind.ends_by_itself() && it.demand.wants(version);
        if readers.any(|(_, reader)| is_entering(reader)) {
            Err((WaitingFor::OtherLoad, WaitKind::Aside))
        } else {
            Ok(())
        }
    }

    /// For a reader of cached parts, each with its replica's space, that could be evicted but for leases.
    pub fn check_drain(
        &mut self,
        place: Place,
        cached: &[(PartOfCopy, Space)],
        now: Duration,
    ) -> Result<(), Delay> {
        let first = self.ahead_of(place).next().map(|(&place, _)| place);
        let Some(first) = first.and_then(|place| self.waiters.get_mut(&place)) else { return Ok(()) };
        let tiers = first.demand.placement.tiers();
        let in_its_way = cached.iter().filter(|(_, space)| tiers.iter().any(|&tier| space[tier] > 0));
        let in_its_way = Vec::from_iter(in_its_way.map(|(it, _)| it.clone()));
        let length = first.drains.as_mut().and_then(|drains| drains.handle_reader(&in_its_way, now));
        let Some(length) = length else { return Ok(()) };
        Err((
            WaitingFor::Drain { seconds: length.as_secs(), first: first.demand.model().clone() },
            WaitKind::Blocked,
        ))
    }

    fn ahead_of(&self, place: Place) -> impl Iterator<Item = (&Place, &Waiter)> {
        let for_disk = self.waiters[&place].demand.placement.is_disk();
        let is_rival = move |waiter: &Waiter| {
            waiter.demand.placement.is_disk() == for_disk && waiter.kind != WaitKind::Aside
        };
        self.waiters.range(..place).filter(move |(_, waiter)| is_rival(waiter))
    }
}
