//! What a target does so that a replacement which fails leaves it with the earlier version, even if only one of them fits.

use std::{collections::HashSet, time::Duration};

use chainload_client::{
    Refusal, RefusalKind, Stage,
    status::{Rollout, Staging},
};
use chainload_model::Digest;
use tokio::time::sleep;

use super::{Rollouts, fulfils};
use crate::{loads::Load, manage::describe, refusal};

/// Three times what a chunk takes on a very slow link. Counted in steps, so that a pause of our own is one step.
const STALL_SECONDS: u32 = 30;

/// Ids of rollouts.
#[derive(Default)]
pub struct Fallback {
    /// The replacements that some target has found spoilt.
    pub suspects: HashSet<String>,
    /// Their copies went for another cause than a replacement, so they are not staged again.
    pub given_up: HashSet<String>,
}

impl Rollouts {
    /// An operator's eviction stands.
    pub fn note_eviction(&self, version: Digest) {
        let staging = self.staging.lock();
        let staged =
            staging.values().filter(|(it, how)| it.model.digest == version && matches!(how, Staging::Staged));
        let ids = Vec::from_iter(staged.map(|(it, _)| it.id.clone()));
        drop(staging);
        self.fallback.lock().given_up.extend(ids);
    }

    /// Before `new` can have evicted anything.
    pub(super) fn note_earlier_losses(&self, new: &Rollout) {
        let lost = self.lost(&new.replaces);
        self.fallback.lock().given_up.extend(lost);
    }

    /// Has what `failed` evicted staged once more, if that is taken up again.
    pub(super) fn forget_evicted_by(&self, failed: &Rollout) {
        let mut lost = self.lost(&failed.replaces);
        lost.retain(|id| !self.fallback.lock().given_up.contains(id));
        lost.iter().for_each(|id| drop(self.staging.lock().remove(id)));
    }

    /// The same for those that are no longer `due`, and are about to be stopped half-way.
    pub(super) fn forget_evicted_by_stopped(&self, due: &HashSet<&String>) {
        let staging = self.staging.lock();
        let stopped =
            staging.values().filter(|(it, how)| matches!(how, Staging::Running) && !due.contains(&it.id));
        let stopped = Vec::from_iter(stopped.map(|(it, _)| it.clone()));
        drop(staging);
        stopped.iter().for_each(|it| self.forget_evicted_by(it));
    }

    /// Ends if a suspect has its room and gets nothing. It would keep the earlier version out for as long as that lasts.
    pub(super) async fn stall_of_suspect(&self, rollout: &Rollout, load: &Load) -> Refusal {
        let (mut held_bytes, mut idle_seconds) = (0, 0);
        while idle_seconds < STALL_SECONDS {
            sleep(Duration::from_secs(1)).await;
            let is_suspect = self.fallback.lock().suspects.contains(&rollout.id);
            match is_suspect.then(|| load.progress()) {
                Some(now) if now.held_bytes != held_bytes => (held_bytes, idle_seconds) = (now.held_bytes, 0),
                Some(now) if !matches!(now.stage, Stage::Queued | Stage::Restoring) => idle_seconds += 1,
                _ => idle_seconds = 0,
            }
        }
        let cause = format!(
            "it was found spoilt, and nothing of it has come for {STALL_SECONDS} s; once it is mended, prefetch it again"
        );
        refusal(&self.me, RefusalKind::Failed, &rollout.model, cause)
    }

    /// Those that were staged here, and whose copies have gone.
    fn lost(&self, ids: &[String]) -> Vec<String> {
        let staged = |id| match self.staging.lock().get(id) {
            Some((rollout, Staging::Staged)) => Some(rollout.clone()),
            _ => None,
        };
        let staged = Vec::from_iter(ids.iter().filter_map(staged));
        let versions = if staged.is_empty() { Vec::new() } else { self.cache.manage().versions() };
        let versions = Vec::from_iter(versions.into_iter().map(describe));
        staged
            .into_iter()
            .filter(|it| !versions.iter().any(|copy| fulfils(copy, it)))
            .map(|it| it.id)
            .collect()
    }
}
