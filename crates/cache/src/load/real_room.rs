//! Keeps the memory tiers within the room that their file systems really have, by the disk's [rule](crate::disk):
//! a load that would pass it evicts idle copies if that is enough. Otherwise it queues behind the loads that have
//! found room. With none of those left it goes on, since the sums are only estimates, and fails when it runs out.

use std::{os::unix::fs::MetadataExt, sync::atomic::Ordering::Relaxed};

use crate::{
    AdmitError, Fill, Obstacle, Placement, Tier, WaitingFor,
    admission::ticket::POLL_INTERVAL,
    ledger::{backend::StoredReplica, entry::Purpose, need::Asker},
    shared::{Entry, Ledger},
    space::Space,
};

/// Due once loads have been admitted together, and before any of them writes.
pub(super) async fn make_real_room(
    fills: &[Fill],
    asker: Asker<'_>,
    no_wait: bool,
    mut on_wait: impl FnMut(WaitingFor),
) -> Result<(), AdmitError> {
    let mut has_evicted = false;
    loop {
        let fills = Vec::from_iter(fills.iter().filter(|it| !it.is_for_disk() && !it.is_complete()));
        let Some(first) = fills.first() else { return Ok(()) };
        let reason = look(&mut first.copier.ledger.lock(), &fills, asker, &mut has_evicted);
        let pause = match reason {
            None => return Ok(()),
            Some(WaitingFor::Eviction) => POLL_INTERVAL,
            Some(reason) if no_wait => return Err(AdmitError::WouldWait(reason)),
            Some(reason) => {
                on_wait(reason);
                10 * POLL_INTERVAL
            }
        };
        // A prefetch comes alone. Its caller then drops it, before it has written.
        if tokio::time::timeout(pause, first.preempted()).await.is_ok() {
            return Ok(());
        }
    }
}

/// Evicts what will help, and says what there is still to wait for.
fn look(ledger: &mut Ledger, fills: &[&Fill], asker: Asker, has_evicted: &mut bool) -> Option<WaitingFor> {
    if *has_evicted {
        ledger.refresh();
    }
    let is_own = |it: &Entry| fills.iter().any(|fill| fill.replica().id == it.replica.id);
    // A prefetch yields to a reader, so it is never ahead of one.
    let is_ahead = |it: &Entry| {
        it.replica.has_real_room.load(Relaxed)
            && (it.is_claimed_for(Purpose::Reader) || !fills[0].is_for_a_reader())
    };
    let counts = |it: &Entry| is_own(it) || is_ahead(it);
    *has_evicted |= evict_for(ledger, fills, asker, |_| true) || evict_for(ledger, fills, asker, counts);
    let (imminent, fits) = (ledger.imminent(), has_room(ledger, fills, counts));
    if *has_evicted && Tier::MEMORY.iter().any(|&tier| imminent[tier] > 0) && !fits(Space::default()) {
        return Some(WaitingFor::Eviction);
    }
    if fits(imminent) {
        fills.iter().for_each(|it| it.replica().has_real_room.store(true, Relaxed));
        return None;
    }
    // Others wait for one that has found room, so it must not wait for them.
    if fills.iter().all(|it| it.replica().has_real_room.load(Relaxed)) {
        return None;
    }
    let ahead = ledger.entries().filter(|(_, it)| is_writing(it) && is_ahead(it) && !is_own(it));
    let held_by = Vec::from_iter(ahead.map(|(version, _)| (version.model.clone(), Obstacle::Loading)));
    let needed_bytes = fills.iter().map(|it| it.total_bytes()).sum();
    (!held_by.is_empty()).then_some(WaitingFor::Space { needed_bytes, held_by })
}

/// Returns whether it has evicted any.
fn evict_for(ledger: &mut Ledger, fills: &[&Fill], asker: Asker, counts: impl Fn(&Entry) -> bool) -> bool {
    let (imminent, has_room) = (ledger.imminent(), has_room(ledger, fills, counts));
    if has_room(imminent) {
        return false;
    }
    // A load may copy from its version's other copies.
    let is_another = |id| {
        ledger
            .find(id)
            .is_some_and(|it| fills.iter().all(|fill| it.0.model.digest != fill.manifest().digest()))
    };
    let plan = ledger.plan(Placement::Memory, asker).among(|it| is_another(it.id));
    let victims = plan.idle_victims(|freed| has_room(imminent + freed)).unwrap_or_default();
    victims.into_iter().filter(|&id| ledger.evict(id, asker)).count() > 0
}

fn is_writing(entry: &Entry) -> bool {
    entry.is_being_filled() && !entry.replica.has_run_out()
}

/// Whether the loads' file systems can take all that is reserved for the copies that count, once so much has been freed.
fn has_room<F: Fn(&Entry) -> bool>(
    ledger: &Ledger,
    fills: &[&Fill],
    counts: F,
) -> impl Fn(Space) -> bool + use<F> {
    let filling = ledger.entries().filter(|(_, it)| is_writing(it) && counts(it));
    let unwritten: Space = filling.map(|(_, it)| it.charge - it.replica.chunks.lock().bytes).sum();
    let device = |tier| Some(ledger.tiers.root(tier)?.metadata().ok()?.dev());
    let room_beside = |tier| {
        // A file system with no limit has no size.
        let found = rustix::fs::statvfs(&**ledger.tiers.root(tier)?).ok().filter(|it| it.f_blocks > 0)?;
        let sharers = Vec::from_iter(Tier::MEMORY.into_iter().filter(|&it| device(it) == device(tier)));
        Some((sharers, found.f_bavail.saturating_mul(found.f_frsize)))
    };
    let is_used = |tier: &Tier| fills.iter().any(|fill| fill.tiers().contains(tier));
    let rooms = Vec::from_iter(Tier::MEMORY.into_iter().filter(is_used).filter_map(room_beside));
    move |freed| {
        rooms.iter().all(|(sharers, available)| {
            let sum = |space: Space| sharers.iter().map(|&tier| space[tier]).sum::<u64>();
            sum(unwritten).saturating_sub(sum(freed)) <= *available
        })
    }
}
