//! What a load does next to get its room, once it is its turn. No I/O.

use std::sync::Arc;

use chainload_model::Part;

use crate::{
    AdmitError, Priority,
    admission::{
        demand::Demand,
        refusal::explain,
        reserve::reserve,
        room::{Cut, Room},
    },
    ledger::{
        Ledger,
        backend::{StoredReplica, TierBackend},
        contents::ReplicaId,
        need::Asker,
        plan::{Hold, Need, RoomPlan, Step},
        ranking::LOWEST,
    },
    queue::{Delay, MAKING_ROOM, WaitKind},
};

pub(super) enum Move {
    /// A replica for each item.
    Claim(Vec<ReplicaId>),
    Refuse(AdmitError),
    Demote(ReplicaId),
    Rise(ReplicaId, Arc<Part>),
    Return([ReplicaId; 2], Arc<Part>),
    Evict(Vec<ReplicaId>),
    Trim(ReplicaId, Vec<usize>),
}

/// A plain reader takes the accelerator from a rollout only if it has no other room.
pub(super) fn next_step<M: TierBackend>(
    demand: &Demand,
    ledger: &Ledger<M>,
    plan: &RoomPlan,
    needs: &[Need],
) -> Step {
    let is_staged = |id| ledger.find(id).is_some_and(|it| ledger.is_staged_in_accel(it));
    if demand.is_plain_reader() && ledger.entries().any(|it| ledger.is_staged_in_accel(it)) {
        let sparing = RoomPlan { may_spread: false, ..plan.among(|it| !is_staged(it.id)) };
        let step = sparing.admit(needs, demand.placement);
        if !matches!(step, Step::Wait { .. }) {
            return step;
        }
    }
    plan.admit(needs, demand.placement)
}

/// `rises` are the copies whose files it has already tried to move.
pub(super) fn take_step<M: TierBackend>(
    demand: &Demand,
    ledger: &mut Ledger<M>,
    plan: &RoomPlan,
    needs: &[Need],
    step: Step,
    rises: &[ReplicaId],
) -> Result<Move, Delay> {
    let room = Room { ledger, plan, needs, placement: demand.placement, asker: demand.asker(ledger) };
    let wait = |on_pins| {
        // A prefetch starts no drain, so its wait may be as long as a pin.
        let is_open_ended = on_pins || demand.priority == Priority::Prefetch;
        (explain(demand, ledger, plan), if is_open_ended { WaitKind::Aside } else { WaitKind::Blocked })
    };
    let cut = match step {
        Step::Place(spots) => Cut::None(spots),
        Step::Demote(id) => Cut::Demote(id),
        Step::Preempt(victims) => Cut::Preempt(victims),
        Step::Evict(victims)
            if let Some((ids, part)) = room.find_return(&victims)
                && !rises.contains(&ids[0]) =>
        {
            return Ok(Move::Return(ids, part));
        }
        Step::Evict(victims) => trim_around_rollouts(demand, ledger, &victims)
            .or_else(|| room.cut_victims(&victims))
            .ok_or_else(|| wait(true))?,
        Step::Wait { on_pins } => room.cut_into_kept().ok_or_else(|| wait(on_pins))?,
    };
    let victims = match &cut {
        Cut::Evict(victims) => &victims[..],
        Cut::Demote(id) | Cut::Trim(id, _) => std::slice::from_ref(id),
        _ => &[],
    };
    // All are asked before any goes, since the next plan may have to do without one.
    let mut victims = victims.iter().filter_map(|&id| ledger.find(id)).map(|it| &it.1.replica);
    if victims.any(|it| it.opened(false).is_none() && it.opened(true).is_some())
        || ledger.make_way(demand.items.iter().map(|it| &it.sizes), demand.placement)
    {
        return Err(MAKING_ROOM);
    }
    match cut {
        Cut::None(spots) => reserve(demand, ledger, spots),
        Cut::Demote(id) => Ok(Move::Demote(id)),
        Cut::Rise(id, part) => Ok(Move::Rise(id, part)),
        Cut::Evict(victims) => Ok(Move::Evict(victims)),
        Cut::Trim(id, files) => Ok(Move::Trim(id, files)),
        Cut::Preempt(victims) => {
            for (version, _) in victims.into_iter().filter_map(|id| ledger.find(id)) {
                version.preempt.send_replace(());
            }
            Err(MAKING_ROOM)
        }
    }
}

/// A rollout takes an earlier one's part only if the idle files beside that are not enough.
fn trim_around_rollouts<M: TierBackend>(
    demand: &Demand,
    ledger: &Ledger<M>,
    victims: &[ReplicaId],
) -> Option<Cut> {
    let (placement, asker) = (demand.placement, Asker::Prefetch(LOWEST));
    let is_staged = |&id: &ReplicaId| ledger.find(id).is_some_and(|it| ledger.hold(it, asker) != Hold::Free);
    (matches!(demand.asker(ledger), Asker::Prefetch(_)) && victims.iter().any(is_staged)).then_some(())?;
    let plan = &RoomPlan { may_spread: false, ..demand.plan(ledger, asker) };
    let needs = &demand.needs(ledger, plan);
    Room { ledger, plan, needs, placement, asker }.cut_into_kept()
}
