//! Keeps a gate for each replica that needs one, and for no other.

use crate::{
    Tier,
    disk::apart,
    ledger::backend::StoredReplica,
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
        let repairs = ledger.entries().filter_map(|(version, entry)| {
            let (replica, is_in_use) = (&entry.replica, || entry.is_claimed() || entry.is_leased());
            Some((replica.gate.review(is_in_use, version.is_pinned_to(replica))?, replica.clone()))
        });
        let gone = Tier::MEMORY.into_iter().filter_map(|tier| ledger.tiers.root(tier)).flat_map(left_behind);
        (ledger.tiers.gate.clone(), Vec::from_iter(repairs), Vec::from_iter(gone))
    };
    gate.reap();
    if !repairs.is_empty() || !gone.is_empty() {
        _ = apart(move || {
            repairs.into_iter().for_each(|(repair, replica)| replica.gate.repair(repair));
            gone.iter().for_each(|replica| clear_away(&gate, replica));
        })
        .await;
    }
}

/// Blocks. Due before a file is withdrawn, so that a reader who asks for it waits until it is back.
pub(crate) fn shield_readers(ledger: &SharedLedger, replica: &Replica) {
    let has_readers = || {
        let ledger = ledger.lock();
        (ledger.tiers.gate.is_available() && replica.has_the_path() && replica.is_leased()).then_some(ledger)
    };
    if has_readers().is_some()
        && replica.gate.open().is_ok()
        && let Some(_ledger) = has_readers()
    {
        _ = replica.stable_path().lead_here(true);
    }
}
