//! What is wrong with this node's storage, for whoever has to mend it.
//! Nothing is decided from this, but whether a failure is older than a load, and whether a mount could end it.

use std::{
    net::SocketAddr,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use chainload_model::{Digest, ModelRef};
use chainload_store::StoreError;
use chainload_traffic::{Count, Counters};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::recheck::Recheck;

/// Trouble that nothing has shown to be over is forgotten after this long.
const STORAGE_MEMORY: Duration = Duration::from_secs(900);
/// Twice this is under the two minutes after which the alert fires.
const RECHECK_AFTER: Duration = Duration::from_secs(30);
/// One is shown at a time. The others are there for when it ends.
const MAX_STORAGE_TROUBLES: usize = 16;
/// Every retry would repeat the line.
const WARNING_GAP: Duration = Duration::from_secs(10);

pub struct Troubles {
    /// As messages name it.
    store: String,
    counters: Arc<Counters>,
    /// One for each version and fault, the latest last. So a passing one hides none that lasts.
    storage: Arc<Mutex<Vec<StorageTrouble>>>,
    lacking_lender: Mutex<Option<(String, Instant)>>,
}

/// A failure of this node to read storage.
#[derive(Clone, Debug)]
pub struct StorageTrouble {
    pub fault: StorageFault,
    pub cause: String,
    /// `None` if it was looking for the version that a short digest means.
    version: Option<Digest>,
    /// Until then, the fault may be a mistyped digest.
    is_version_real: bool,
    /// A stale mirror gets most chunks right, so a good read shows little unless a new load made it.
    ends_with_good_read: bool,
    pub seen: Instant,
    /// When a lender last said that its store has no sound copy of the version either.
    pub shared: Option<Instant>,
    logged: Instant,
    recheck: Option<Recheck>,
}

impl StorageTrouble {
    fn is_shown(&self) -> bool {
        self.is_version_real && self.seen.elapsed() < STORAGE_MEMORY
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum StorageFault {
    Unreachable,
    Denied,
    Missing,
    WrongBytes,
}

impl StorageFault {
    pub fn of(error: &StoreError) -> Self {
        match error {
            StoreError::Denied { .. } => Self::Denied,
            _ if error.is_not_found() => Self::Missing,
            _ if error.is_permanent() => Self::WrongBytes,
            _ => Self::Unreachable,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Unreachable => "unreachable",
            Self::Denied => "denied",
            Self::Missing => "missing files",
            Self::WrongBytes => "wrong contents",
        }
    }
}

impl Troubles {
    pub fn new(store: String, counters: Arc<Counters>) -> Self {
        let storage = Arc::default();
        tokio::spawn(drop_the_mended(Arc::downgrade(&storage)));
        Self { store, counters, storage, lacking_lender: Mutex::default() }
    }

    /// The latest.
    pub fn storage(&self) -> Option<StorageTrouble> {
        self.storage.lock().iter().rfind(|it| it.is_shown()).cloned()
    }

    pub fn storage_for(&self, version: Digest) -> Option<StorageTrouble> {
        self.storage.lock().iter().rfind(|it| it.is_shown() && it.version == Some(version)).cloned()
    }

    /// An agent whose store lacks a version that ours has. It cannot report that itself, since it has only our word.
    pub fn lacking_lender(&self) -> Option<String> {
        self.lacking_lender.lock().clone().filter(|(_, seen)| seen.elapsed() < STORAGE_MEMORY).map(|it| it.0)
    }

    pub fn note_lacking_lender(&self, lender: SocketAddr, model: &ModelRef) {
        let what =
            format!("the store of the agent at {lender} lacks {}; check its mirror or mount", model.short());
        tracing::warn!("{what}");
        *self.lacking_lender.lock() = Some((what, Instant::now()));
    }

    pub fn note_bad_elsewhere(&self, version: Digest) {
        let now = Some(Instant::now());
        self.storage
            .lock()
            .iter_mut()
            .filter(|it| it.version == Some(version))
            .for_each(|it| it.shared = now);
    }

    /// Somebody has the version's manifest.
    pub fn confirm(&self, version: Digest) {
        self.storage.lock().iter_mut().for_each(|it| it.is_version_real |= it.version == Some(version));
    }

    pub fn handle_new_load(&self, version: Digest) {
        self.storage.lock().iter_mut().for_each(|it| it.ends_with_good_read |= it.version == Some(version));
    }

    pub fn handle_good_read(&self) {
        self.storage.lock().retain(|trouble| !trouble.ends_with_good_read);
    }

    pub fn handle_good_listing(&self) {
        self.storage.lock().retain(|trouble| trouble.version.is_some());
    }

    #[cfg(test)]
    fn note_storage_fault(&self, version: Option<Digest>, fault: StorageFault, cause: &str) {
        self.note(version, fault, cause, None);
    }

    pub fn note_failed_read(&self, recheck: Recheck, fault: StorageFault, cause: &str) {
        self.note(recheck.version(), fault, cause, Some(recheck));
    }

    fn note(&self, version: Option<Digest>, fault: StorageFault, cause: &str, recheck: Option<Recheck>) {
        self.counters.add(Count::StorageErrors(fault.name()), 1);
        let (mut all, now) = (self.storage.lock(), Instant::now());
        let shared = all.iter().filter(|it| it.version == version).filter_map(|it| it.shared).max();
        let same = all.iter().position(|it| (it.version, it.fault) == (version, fault));
        let same = same.map(|at| all.remove(at));
        let logged = same.as_ref().map(|it| it.logged).filter(|&at| now < at + WARNING_GAP);
        let logged = logged.unwrap_or_else(|| {
            let version = version.map(tracing::field::debug);
            tracing::warn!(version, store = %self.store, fault = fault.name(), "cannot read storage: {cause}");
            now
        });
        if all.len() == MAX_STORAGE_TROUBLES {
            let least = all.iter().position(|it| !it.is_shown() || it.ends_with_good_read);
            all.remove(least.unwrap_or(0));
        }
        all.push(StorageTrouble {
            fault,
            cause: format!("{}: {cause}", self.store),
            version,
            is_version_real: fault != StorageFault::Missing || same.is_some_and(|same| same.is_version_real),
            ends_with_good_read: fault == StorageFault::Unreachable,
            seen: now,
            shared,
            logged,
            recheck,
        });
    }

    /// Adds what we know of the reason to what a load is waiting for.
    pub fn explain_wait(&self, version: Digest, waiting_for: String) -> String {
        match self.storage_for(version) {
            Some(StorageTrouble { fault: StorageFault::Unreachable, cause, .. }) => {
                format!("storage, which cannot be read ({cause})")
            }
            Some(trouble) => format!("{waiting_for} ({})", trouble.cause),
            None => waiting_for,
        }
    }
}

/// A load that still needs storage asks it sooner, so this is only for what has not failed lately.
async fn drop_the_mended(troubles: Weak<Mutex<Vec<StorageTrouble>>>) {
    loop {
        sleep(RECHECK_AFTER).await;
        let Some(troubles) = troubles.upgrade() else { return };
        let all = troubles.lock().clone();
        for trouble in all.iter().filter(|it| it.is_shown() && it.seen.elapsed() >= RECHECK_AFTER / 2) {
            let Some(recheck) = &trouble.recheck else { continue };
            if timeout(RECHECK_AFTER, recheck.is_mended(trouble.fault)).await == Ok(true) {
                troubles.lock().retain(|it| {
                    (it.version, it.fault, it.seen) != (trouble.version, trouble.fault, trouble.seen)
                });
            }
        }
    }
}

#[tokio::test]
async fn a_lasting_trouble_outlasts_any_number_of_typos_and_hiccups() {
    let troubles = Troubles::new("store".into(), Arc::default());
    troubles.note_storage_fault(Some(Digest::of(b"real")), StorageFault::WrongBytes, "stale");
    for version in (0..100).map(|it| Some(Digest::of(&[it]))) {
        troubles.note_storage_fault(version, StorageFault::Missing, "a typo");
        troubles.note_storage_fault(version, StorageFault::Unreachable, "a hiccup");
    }
    troubles.handle_good_read();
    assert_eq!(troubles.storage().map(|it| it.fault), Some(StorageFault::WrongBytes));
}
