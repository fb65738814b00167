//! The tie of a reader that has ended counts as a lease until a search has found no daemon of that reader's.
//!
//! So whoever needs an exact answer comes here first, without the ledger's lock.

use std::{borrow::Borrow, sync::Arc};

use super::mark;
use crate::{disk::apart, shared::SharedLedger, tiers::replica::Replica};

/// Blocks for the search, if one is due.
pub(crate) fn settle(replicas: &[impl Borrow<Replica>]) {
    untie_the_dead(replicas);
    let marks = mark::in_doubt();
    if !marks.is_empty() && mark::search(&marks).is_ok() {
        untie_the_dead(replicas);
    }
}

/// The same, with a thread for the search.
pub(crate) async fn settle_apart(replicas: Vec<Arc<Replica>>) {
    untie_the_dead(&replicas);
    if !mark::in_doubt().is_empty() {
        _ = apart(move || settle(&replicas)).await;
    }
}

pub(crate) fn replicas_of(ledger: &SharedLedger) -> Vec<Arc<Replica>> {
    ledger.lock().entries().map(|(_, entry)| entry.replica.clone()).collect()
}

fn untie_the_dead(replicas: &[impl Borrow<Replica>]) {
    replicas
        .iter()
        .filter_map(|replica| replica.borrow().leases())
        .for_each(|leases| leases.untie_the_dead());
}
