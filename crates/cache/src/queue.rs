//! Whose turn it is for space: readers before prefetches, and otherwise in order of arrival.

use std::collections::BTreeMap;

use chainload_model::Digest;

use crate::{Placement, Priority, Request, WaitingFor};

#[derive(Default)]
pub(crate) struct Queue {
    next_number: u64,
    waiters: BTreeMap<Place, Waiter>,
}

pub(crate) type Place = (Priority, u64);

/// Why a load waits, and what that means for those behind it.
pub(crate) type Delay = (WaitingFor, Standing);

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Standing {
    /// It will be in shortly.
    Moving,
    /// It needs a lease or a load to end.
    Blocked,
    /// It needs something else, such as an `unpin`, and others may pass.
    Aside,
}

struct Waiter {
    version: Digest,
    placement: Placement,
    standing: Standing,
}

impl Queue {
    pub fn join(&mut self, request: &Request) -> Place {
        self.next_number += 1;
        let place = (request.priority, self.next_number);
        let (version, placement) = (request.manifest.digest(), request.placement);
        self.waiters.insert(place, Waiter { version, placement, standing: Standing::Moving });
        place
    }

    pub fn leave(&mut self, place: Place) {
        self.waiters.remove(&place);
    }

    pub fn wants(&self, version: Digest) -> bool {
        self.waiters.values().any(|waiter| waiter.version == version)
    }

    pub fn handle_delay(&mut self, place: Place, (_, standing): &Delay) {
        self.waiters.get_mut(&place).expect("a ticket has its place").standing = *standing;
    }

    /// For a load that needs new space.
    pub fn check_turn(&self, place: Place) -> Result<(), Delay> {
        let for_disk = self.waiters[&place].placement.is_disk();
        let earlier = self.waiters.range(..place).map(|(_, waiter)| waiter);
        let mut ahead = earlier
            .filter(|waiter| waiter.placement.is_disk() == for_disk && waiter.standing != Standing::Aside);
        let Some(first) = ahead.next() else { return Ok(()) };
        Err((WaitingFor::Turn { ahead: 1 + ahead.count() }, first.standing))
    }
}
