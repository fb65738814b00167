//! A `run` that has ended has its lease until a search, its keeper's or ours, has found no daemon of its command's.
//!
//! So whoever needs an exact answer comes here first, without the ledger's lock. A look at the leases puts marks
//! in doubt, and a search takes them out of it.

use std::time::Instant;

use tokio::sync::Mutex;

use super::{closing, mark};
use crate::{disk::apart, shared::SharedLedger};

/// The first search may have begun before we came, and leases that it ends may have hidden inherited ones.
const ROUNDS: usize = 3;

/// Blocks for the searches, if any is due.
pub(crate) fn settle(look: impl Fn()) {
    for _ in 0..ROUNDS {
        look();
        let asked = Instant::now();
        while closing::are_pending(asked) {
            std::thread::sleep(closing::BETWEEN_TRIES);
        }
        if mark::in_doubt().is_empty() || mark::search().is_err() {
            break;
        }
    }
}

/// For a process other than the agent, and only while no agent is at work in the replica's folder. Blocks.
pub fn is_leased(folder: &std::path::Path) -> bool {
    settle(|| _ = super::Leases(folder).are_held());
    super::Leases(folder).are_held()
}

pub(crate) async fn settle_apart(look: impl Fn()) {
    for _ in 0..ROUNDS {
        look();
        if !search_apart().await {
            break;
        }
    }
}

/// Returns whether one was due. However many wait, they take one thread.
pub(crate) async fn search_apart() -> bool {
    static TURN: Mutex<()> = Mutex::const_new(());
    let (asked, mut has_waited) = (Instant::now(), false);
    while closing::are_pending(asked) {
        tokio::time::sleep(closing::BETWEEN_TRIES).await;
        has_waited = true;
    }
    let doubts = mark::in_doubt();
    if doubts.is_empty() {
        return has_waited;
    }
    let turn = TURN.lock().await;
    if doubts.iter().any(|mark| mark.is_in_doubt()) {
        _ = apart(move || (mark::search(), turn).0).await;
    }
    true
}

/// At the leases that decide what is in use. It stops at each replica's first sure one.
pub(crate) fn look(ledger: &SharedLedger) {
    let mut ledger = ledger.lock();
    ledger.refresh();
    ledger.entries().for_each(|(_, entry)| _ = entry.is_leased());
}
