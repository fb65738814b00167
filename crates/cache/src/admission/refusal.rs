//! Which loads no wait would help, and what a load that is refused or must wait is told. No I/O.

use std::time::Duration;

use crate::{
    AdmitError, Obstacle, Priority, Tier, WaitingFor,
    admission::demand::Demand,
    ledger::{
        Ledger,
        backend::{PendingRemoval, StoredReplica, TierBackend},
        packing::{pack, rules_out},
        plan::{Hold, Need, RoomPlan},
    },
    space::Space,
};

/// How long a reader waits for `chainload gate` to clear a flag. A restart is quicker, and one that is masked never comes.
const GATE_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) fn never_fits(demand: &Demand, tiers: &impl TierBackend) -> AdmitError {
    let (caps, sizes) = (tiers.caps(), Vec::from_iter(demand.items.iter().map(|it| &it.sizes)));
    let needed_bytes = demand.whole_bytes(demand.items.iter());
    if !tiers.can_spread() && pack(&sizes, demand.placement, caps, true).is_some() {
        return AdmitError::NeedsGate {
            needed_bytes,
            accel_bytes: caps[Tier::Accel],
            ram_bytes: caps[Tier::Ram],
        };
    }
    if tiers.can_spread() && !rules_out(&sizes, demand.placement, caps) {
        return AdmitError::TooTight { needed_bytes, largest_file_bytes: largest_file_bytes(demand) };
    }
    too_large(demand, needed_bytes, caps, None)
}

/// Refuses a load that has no room now, and would have none beside just its own pins and its own reader's leases.
pub(super) fn check_own_room<M: TierBackend>(
    demand: &Demand,
    ledger: &Ledger<M>,
    plan: &RoomPlan,
    needs: &[Need],
) -> Option<AdmitError> {
    let is_pinned = demand.items.iter().any(|it| it.is_pinned(ledger));
    let own = if is_pinned { Obstacle::Pinned } else { Obstacle::Leased };
    (is_pinned || demand.has_lease).then(|| plan.wait_for(needs, demand.placement))??;
    let (kept, rest): (Vec<_>, Vec<_>) = demand
        .items
        .iter()
        .map(|it| {
            it.beside_its_own(ledger, |entry, part| demand.has_lease && it.must_be_own(ledger, entry, part))
        })
        .unzip();
    let kept: Space = kept.into_iter().sum();
    let alone = RoomPlan { caps: plan.caps - kept, ..plan.among(|_| false) };
    let more = rest.iter().map(|it| it.held.map_or(it.sizes.whole(Tier::Ram), |(_, growth)| growth));
    let needed = kept + more.sum();
    (!alone.could_ever_fit(&rest, demand.placement))
        .then(|| too_large(demand, needed.0.iter().sum(), plan.caps, Some(own)))
}

/// Refuses a load that cannot fit beside the copies that this agent will never be able to remove.
pub(super) fn check_lost_room<M: TierBackend>(
    demand: &Demand,
    ledger: &Ledger<M>,
    plan: &RoomPlan,
    needs: &[Need],
    lacks_gate_for: Duration,
) -> Option<AdmitError> {
    let is_overdue = demand.priority == Priority::Reader && lacks_gate_for >= GATE_TIMEOUT;
    let lost = Vec::from_iter(ledger.entries().filter(|(_, it)| {
        it.replica.is_immutable_for_good() || is_overdue && it.replica.is_immutable() && !it.is_leased()
    }));
    let evicted =
        || ledger.removals.iter().filter(|it| it.is_immutable_for_good() || is_overdue && it.is_immutable());
    let model = lost.first().map(|(version, _)| version.model.short().to_string());
    let model = model.or_else(|| evicted().next().map(|_| "an evicted version".into()))?;
    let space = lost.iter().map(|(_, it)| it.charge).chain(evicted().map(PendingRemoval::space)).sum();
    // The load may use one of them, whose space must not count twice.
    let rest = RoomPlan {
        caps: plan.caps - space,
        ..plan.after(lost.iter().map(|(_, it)| (it.replica.id, it.charge)))
    };
    let cause = format!(
        "{model} has the room, and is immutable, which this agent cannot undo; start `chainload gate` and give \
         the agent its --gate-socket, or run `chattr -Rf -i` on the tier"
    );
    (!rest.could_ever_fit(needs, demand.placement)).then(|| AdmitError::Io(std::io::Error::other(cause)))
}

pub(super) fn explain<M: TierBackend>(demand: &Demand, ledger: &Ledger<M>, plan: &RoomPlan) -> WaitingFor {
    let tiers = demand.placement.tiers();
    let in_the_way =
        plan.candidates.iter().filter(|candidate| tiers.iter().any(|&tier| candidate.space[tier] > 0));
    let held_by = in_the_way.filter_map(|candidate| {
        let obstacle = match candidate.hold {
            Hold::Free => return None,
            Hold::Prefetch => Obstacle::Loading,
            Hold::Kept(obstacle) => obstacle,
        };
        let (version, _) = ledger.find(candidate.id)?;
        let is_guessed =
            obstacle == Obstacle::Pinned && !version.pinned && ledger.pins_unknown.contains(&true);
        Some((version.model.clone(), if is_guessed { Obstacle::PinsUnknown } else { obstacle }))
    });
    let needed_bytes = demand.whole_bytes(demand.items.iter().filter(|it| it.reserved(ledger).is_none()));
    WaitingFor::Space { needed_bytes, held_by: held_by.collect() }
}

fn too_large(demand: &Demand, needed_bytes: u64, caps: Space, own: Option<Obstacle>) -> AdmitError {
    AdmitError::NeverFits {
        own,
        needed_bytes,
        largest_file_bytes: largest_file_bytes(demand),
        caps: demand.placement.tiers().into_iter().map(|tier| (tier, caps[tier])).collect(),
    }
}

fn largest_file_bytes(demand: &Demand) -> u64 {
    let sizes = demand.items.iter().map(|it| &it.sizes);
    sizes.flat_map(|it| it.part.files().iter().map(|&file| it.manifest.files()[file].size)).max().unwrap_or(0)
}
