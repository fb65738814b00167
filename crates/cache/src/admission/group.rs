//! Lets several versions in for one reader.
//!
//! They share one place in the queue, and wait there holding nothing until all of them fit at once. Then each
//! enters without waiting; if one cannot after all, the others let go. So groups cannot deadlock either.

use std::time::Duration;

use crate::{
    AdmitError, Obstacle, Request, WaitingFor,
    admission::ticket::{Ticket, own},
    ledger::{
        Ledger,
        backend::TierBackend,
        contents::ReplicaId,
        plan::{Hold, Step},
    },
    queue::{Delay, Standing},
    space::Space,
};

pub(crate) struct Group {
    /// None of them waits.
    pub tickets: Vec<Ticket>,
    no_wait: bool,
}

impl Group {
    pub fn take<M: TierBackend>(ledger: &mut Ledger<M>, requests: Vec<Request>) -> Result<Self, AdmitError> {
        let mut group = Self { tickets: Vec::new(), no_wait: requests.iter().any(|request| request.no_wait) };
        for request in requests {
            let mut ticket = Ticket::take(ledger, Request { no_wait: true, ..request });
            match (&mut ticket, group.tickets.first()) {
                (Ok(ticket), Some(first)) => {
                    ledger.queue.leave(std::mem::replace(&mut ticket.place, first.place))
                }
                (Err(_), Some(first)) => first.leave(ledger),
                (_, None) => {}
            }
            group.tickets.push(ticket?);
        }
        Ok(group)
    }

    /// Gives the order in which the tickets should now enter, or else what they wait for.
    pub fn poll<M: TierBackend>(
        &self,
        ledger: &mut Ledger<M>,
        now: Duration,
    ) -> Result<Result<Vec<usize>, WaitingFor>, AdmitError> {
        ledger.refresh();
        let present: Vec<_> = self.tickets.iter().map(|ticket| in_place(ledger, &ticket.request)).collect();
        // Those in place go first, or the others might evict them. Then the largest, which packs best.
        let mut order = Vec::from_iter(0..self.tickets.len());
        order.sort_by_key(|&at| {
            let manifest = &self.tickets[at].request.manifest;
            (present[at].is_none(), std::cmp::Reverse(manifest.total_bytes()), manifest.digest())
        });
        let mut absent: Vec<_> =
            order.iter().filter(|&&at| present[at].is_none()).map(|&at| &self.tickets[at]).collect();
        absent.dedup_by_key(|ticket| ticket.request.manifest.digest());
        let Some(delay) = self.check_room(ledger, &absent, &present)? else { return Ok(Ok(order)) };
        ledger.queue.handle_delay(self.tickets[0].place, &delay, now);
        match delay {
            (reason, Standing::Moving) => Ok(Err(reason)),
            (reason, _) => self.hold_back(reason).map(Err),
        }
    }

    /// A refusal, unless the reader would wait.
    pub fn hold_back(&self, reason: WaitingFor) -> Result<WaitingFor, AdmitError> {
        if self.no_wait { Err(AdmitError::WouldWait(reason)) } else { Ok(reason) }
    }

    fn check_room<M: TierBackend>(
        &self,
        ledger: &Ledger<M>,
        absent: &[&Ticket],
        present: &[Option<ReplicaId>],
    ) -> Result<Option<Delay>, AdmitError> {
        let Some(largest) = absent.first() else { return Ok(None) };
        let fits = |room: Space| {
            let place = |room, it: &&Ticket| Some(room - it.sizes.place(it.request.placement, room)?.space);
            absent.iter().try_fold(room, place).is_some()
        };
        let (mut plan, mut ours) = (ledger.plan(false, true), Space::default());
        let waiting_for = largest.explain(ledger, &plan);
        for candidate in plan.candidates.iter_mut().filter(|candidate| present.contains(&Some(candidate.id)))
        {
            (candidate.hold, ours) = (Hold::Kept(Obstacle::Loading), ours + candidate.space);
        }
        if !fits(plan.caps - ours) {
            let requests: Vec<_> = self.tickets.iter().map(|ticket| &ticket.request).collect();
            return Err(AdmitError::never_fit_together(&requests, plan.caps));
        }
        Ok(ledger.queue.check_turn(largest.place).err().or_else(|| match plan.make_room(fits) {
            Some(Step::Wait { on_pins: true }) => Some((waiting_for, Standing::Aside)),
            Some(Step::Wait { on_pins: false }) => Some((waiting_for, Standing::Blocked)),
            _ => None,
        }))
    }
}

/// A replica that would do, and that has all the space it needs.
fn in_place<M: TierBackend>(ledger: &Ledger<M>, request: &Request) -> Option<ReplicaId> {
    let suitable = own(ledger, request).filter(|entry| entry.replica.layout.satisfies(request.placement));
    let reserved = suitable.filter(|it| it.replica.is_complete() || it.is_loading() || it.is_awaited());
    reserved.min_by_key(|entry| entry.replica.layout.home).map(|entry| entry.replica.id)
}
