//! Keeps a gate for each replica that needs one, and for no other.

use crate::{
    Tier,
    disk::apart,
    shared::SharedLedger,
    tiers::{
        gate::{clear_away, left_behind},
        replica::Replica,
    },
};

/// Ends the gates that nobody needs, and replaces or clears away those that have died.
pub(crate) async fn tend(ledger: &SharedLedger) {
    let (gate, repairs, gone) = {
        let ledger = ledger.lock();
        let folders =
            ledger.entries().flat_map(|it| it.1.replica.part_folders().map(move |folder| (it, folder)));
        let repairs = folders.filter_map(|((version, entry), folder)| {
            let is_in_use = || entry.is_claimed() || folder.is_leased();
            folder.gate.bypass_if_at_rest(!entry.is_claimed());
            Some((folder.gate.review(is_in_use, version.is_pinned_to(&entry.replica))?, folder))
        });
        let gone = Tier::MEMORY.into_iter().filter_map(|tier| ledger.tiers.root(tier)).flat_map(left_behind);
        (ledger.tiers.gate.clone(), Vec::from_iter(repairs), Vec::from_iter(gone))
    };
    gate.reap();
    call_the_service(ledger).await;
    if !repairs.is_empty() || !gone.is_empty() {
        _ = apart(move || {
            repairs.into_iter().for_each(|(repair, folder)| folder.gate.repair(repair));
            gone.iter().for_each(|replica| clear_away(&gate, replica));
        })
        .await;
    }
}

/// Brings the ledger's verdict on `chainload gate` up to date.
pub(crate) async fn call_the_service(ledger: &SharedLedger) {
    let gate = ledger.lock().tiers.gate.clone();
    if gate.is_a_service() {
        let answers = tokio::task::spawn_blocking(move || gate.trouble().is_none()).await;
        ledger.lock().tiers.gate_answers = answers.unwrap_or(false);
    }
}

/// Blocks. Due before a file is withdrawn, so that a reader who asks for it waits until it is back.
pub(crate) fn shield_readers(ledger: &SharedLedger, replica: &Replica, rotten: &chainload_model::ChunkSet) {
    for folder in replica.part_folders() {
        let has_readers = || {
            let ledger = ledger.lock();
            (ledger.tiers.gate.is_available()
                && folder.stable_path().leads_here()
                && folder.leases().are_held())
            .then_some(ledger)
        };
        if folder.part.chunks().meets(rotten)
            && has_readers().is_some()
            && folder.gate.open().is_ok()
            && !folder.gate.is_dead_gate_in_the_way()
            && let Some(_ledger) = has_readers()
        {
            _ = folder.stable_path().lead_here(true);
        }
    }
}
