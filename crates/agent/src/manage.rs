//! `ls`, `pin`, `unpin` and `evict` on this node.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use chainload_cache::{Cache, ManageError, PinLasts, VersionStatus};
use chainload_client::{
    CachedVersion, Holder, ModelRef, Refusal, RefusalKind,
    command::{Action, Outcome},
    status::Member,
};
use chainload_model::Digest;
use tokio::{
    sync::{Mutex, Semaphore},
    time::sleep,
};

use crate::{
    blocking,
    loads::{LoadState, LoadTable},
    refusal,
    rollout::Rollouts,
};

/// Each takes a thread, and may wait for the disk.
const COMMANDS_AT_ONCE: usize = 16;
/// For a load whose readers have gone to notice that, and let go. It looks at least twice a second.
const PAUSES_FOR_ABANDONED_LOADS: [Duration; 8] = [Duration::from_millis(250); 8];

#[derive(Clone)]
pub struct Manager {
    me: Member,
    cache: Cache,
    loads: LoadTable,
    rollouts: Arc<Rollouts>,
    last_list: Arc<Mutex<Option<TimedList>>>,
    turns: Arc<Semaphore>,
}

/// With when it was begun. Those who ask meanwhile share the next, so that lists never take all the threads.
type TimedList = (Instant, Vec<CachedVersion>);

impl Manager {
    pub fn new(me: Member, cache: Cache, loads: LoadTable, rollouts: Arc<Rollouts>) -> Self {
        Self {
            me,
            cache,
            loads,
            rollouts,
            last_list: Arc::default(),
            turns: Arc::new(Semaphore::new(COMMANDS_AT_ONCE)),
        }
    }

    pub async fn list(&self) -> Vec<CachedVersion> {
        let (cache, asked) = (self.cache.clone(), Instant::now());
        let mut last = self.last_list.clone().lock_owned().await;
        if let Some((_, versions)) = last.as_ref().filter(|(began, _)| *began > asked) {
            return versions.clone();
        }
        let list = move || (Instant::now(), cache.manage().list().into_iter().map(describe).collect());
        blocking(move || last.insert(list()).1.clone()).await
    }

    pub async fn manage(&self, action: Action, model: &ModelRef) -> Result<Outcome, Refusal> {
        self.act(action, model).await.map_err(|error| {
            let kind = match error {
                ManageError::NotCached => RefusalKind::NotCached,
                ManageError::Leased(_) | ManageError::Loading | ManageError::Pinned => RefusalKind::InUse,
                ManageError::DiskHangs
                | ManageError::DiskFails(_)
                | ManageError::StateFails(..)
                | ManageError::StillOnDisk
                | ManageError::Io(_) => RefusalKind::Failed,
            };
            refusal(&self.me, kind, model, error)
        })
    }

    pub async fn act(&self, action: Action, model: &ModelRef) -> Result<Outcome, ManageError> {
        let is_wanted = |load: &LoadState| load.model.digest == model.digest && !load.ends_with_leases;
        for pause in PAUSES_FOR_ABANDONED_LOADS {
            match self.act_once(action, model).await {
                Err(ManageError::Loading) if !self.loads.states().iter().any(is_wanted) => sleep(pause).await,
                outcome => return outcome,
            }
        }
        self.act_once(action, model).await
    }

    async fn act_once(&self, action: Action, model: &ModelRef) -> Result<Outcome, ManageError> {
        let turn = self.turns.clone().acquire_owned().await.expect("it is never closed");
        let (cache, digest) = (self.cache.clone(), model.digest);
        let (loads, rollouts) = (self.loads.clone(), self.rollouts.clone());
        if matches!(action, Action::Pin) {
            cache.note_name(model);
        }
        let is_wanted = move || loads.states().iter().any(|load| load.model.digest == digest);
        let done = |what| move |()| (what, Outcome::Done);
        let act = move || match action {
            Action::Pin => cache.manage().pin(digest).map(|lasts| match lasts {
                PinLasts::ForEver => ("pinned", Outcome::Done),
                PinLasts::UntilReboot => ("pinned until a reboot", Outcome::DoneUntilReboot),
            }),
            Action::Unpin => cache.manage().unpin(digest).map(done("unpinned")),
            Action::EvictDryRun => check_evictable(&cache, digest, is_wanted).map(done("found evictable")),
            Action::Evict => match check_evictable(&cache, digest, is_wanted) {
                // The disk may have kept it at an earlier try.
                Ok(()) | Err(ManageError::NotCached) => {
                    rollouts.note_eviction(digest);
                    cache.manage().evict(digest).map(done("evicted"))
                }
                Err(refusal) => Err(refusal),
            },
        };
        let (what, outcome) = chainload_cache::apart(move || (act(), turn).0).await??;
        tracing::info!(model = %model.short(), "{what} on request");
        Ok(outcome)
    }
}

/// A load that is still queued has nothing in the cache, but would bring the version straight back.
/// It is looked for after the listing, which may wait for a search.
fn check_evictable(cache: &Cache, digest: Digest, is_wanted: impl Fn() -> bool) -> Result<(), ManageError> {
    match cache.manage().list().into_iter().find(|version| version.model.digest == digest) {
        Some(version) if version.leased => Err(ManageError::Leased(version.holders)),
        Some(version) if version.pinned => Err(ManageError::Pinned),
        _ if is_wanted() => Err(ManageError::Loading),
        Some(_) => Ok(()),
        None => Err(ManageError::NotCached),
    }
}

pub fn describe(version: VersionStatus) -> CachedVersion {
    CachedVersion {
        model: version.model,
        total_bytes: version.total_bytes,
        tiers: version.tiers.into_iter().collect(),
        ready: version.ready,
        pinned: version.pinned,
        leased: version.leased,
        holders: version.holders.into_iter().map(|it| Holder { pid: it.pid, command: it.command }).collect(),
    }
}
