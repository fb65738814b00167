//! The ledger's types for real files, and the one lock that guards them.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;

use crate::{
    Tier, ledger,
    tiers::{open::Tiers, replica::Replica},
};

pub(crate) type SharedLedger = Arc<Mutex<Ledger>>;
pub(crate) type Ledger = ledger::Ledger<Tiers>;
pub(crate) type Version = ledger::version::Version<Replica>;
pub(crate) type Entry = ledger::entry::Entry<Replica>;
pub(crate) type Claim = ledger::entry::Claim<Replica>;
pub(crate) type Demotion = ledger::Demotion<Replica>;

/// The locks that keep other agents out of the tiers. They go with the cache's last handle, but a thread that is
/// stuck on the disk has one, and keeps the process's descriptors open even after it has exited.
pub struct TierLocks(pub(crate) Weak<Mutex<Ledger>>);

impl TierLocks {
    /// The last thing that a process does. The ledger stays locked, so that its other threads begin nothing more.
    pub fn release(self) {
        let Some(ledger) = self.0.upgrade() else { return };
        let ledger = ledger.lock();
        if let Some(root) = ledger.tiers.root(Tier::Disk).cloned() {
            chainload_watchdog::within(Duration::from_secs(1), move || root.unlock_root());
        }
        Tier::MEMORY
            .into_iter()
            .filter_map(|tier| ledger.tiers.root(tier))
            .for_each(|root| root.unlock_root());
        std::mem::forget(ledger);
    }
}

/// At those that decide what is in use. It stops at each replica's first sure one.
pub(crate) fn look_at_leases(ledger: &SharedLedger) {
    let mut ledger = ledger.lock();
    ledger.refresh();
    ledger.entries().for_each(|(_, entry)| _ = entry.is_leased());
}
