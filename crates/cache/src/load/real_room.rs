//! Keeps the memory tiers within the room that their file systems really have, by the disk's [rule](crate::disk):
//! a load that would pass it evicts idle copies if that is enough, and otherwise fails.

use crate::{
    Fill, Placement, Tier,
    admission::ticket::POLL_INTERVAL,
    ledger::{
        backend::{StoredReplica, TierBackend},
        need::Asker,
    },
    shared::Ledger,
    space::Space,
};

/// Due once a load has been admitted, and before it writes.
pub(super) async fn make_real_room(fill: &Fill, asker: Asker<'_>) {
    let ledger = &fill.copier.ledger;
    let is_freeing = |ledger: &mut Ledger| {
        ledger.refresh();
        Tier::MEMORY.iter().any(|&tier| ledger.imminent()[tier] > 0)
            && !has_room(ledger, fill)(Space::default())
    };
    // A copy may give back less than it was charged, so one round may not be enough.
    while !fill.is_complete() && evict_for(&mut ledger.lock(), fill, asker) {
        while is_freeing(&mut ledger.lock()) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

/// Returns whether it has evicted any.
fn evict_for(ledger: &mut Ledger, fill: &Fill, asker: Asker) -> bool {
    let (imminent, has_room) = (ledger.imminent(), has_room(ledger, fill));
    if has_room(imminent) {
        return false;
    }
    // The load may copy from its version's other copies.
    let is_another = |id| ledger.find(id).is_some_and(|it| it.0.model.digest != fill.manifest().digest());
    let mut plan = ledger.plan(Placement::Memory, asker).among(|it| is_another(it.id));
    // All are asked for open files before any goes, since the rest may not be enough.
    let victims = loop {
        let victims = plan.idle_victims(|freed| has_room(imminent + freed)).unwrap_or_default();
        let stays = |&&id: &&_| !ledger.find(id).is_some_and(|it| ledger.may_take(it, asker, |_| true));
        let Some(&open) = victims.iter().find(stays) else { break victims };
        plan = plan.among(|it| it.id != open);
    };
    victims.into_iter().filter(|&id| ledger.evict(id, asker)).count() > 0
}

/// Whether the load's file systems can take all that is reserved on them, once so much has been freed.
fn has_room(ledger: &Ledger, fill: &Fill) -> impl Fn(Space) -> bool + use<> {
    let filling = || ledger.entries().filter(|(_, it)| it.is_being_filled() && !it.replica.has_run_out());
    let look = |is_measured| {
        let unwritten: Space = filling().map(|(_, it)| it.unwritten(is_measured)).sum();
        let mut ours = ledger.tiers.file_systems();
        ours.retain(|it| it.share_of(fill.replica().layout.space) > 0);
        move |freed| ours.iter().all(|it| it.has_room(unwritten, freed))
    };
    Some(look(false)).filter(|has_room| has_room(Space::default())).unwrap_or_else(|| look(true))
}
