//! What a target does so that a replacement which fails leaves it with the earlier version, even if only one of them fits.
//!
//! A replacement that begins takes the blame if a copy that it replaces goes. If it ends unstaged, that copy is staged once more,
//! when its rollout is due. Until then nothing is forgotten, so it does not matter how repeats overlap.
//! Any rollout takes the blame in the same way for the copies of [later ones](super::precedence), however it ends.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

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
    /// By rollout, those that may have evicted its copy. No set is empty.
    blamed: HashMap<String, HashSet<String>>,
}

impl Rollouts {
    /// An operator's eviction stands.
    pub fn note_eviction(&self, version: Digest) {
        let staging = self.staging.lock();
        let staged =
            staging.values().filter(|(it, how)| it.model.digest == version && matches!(how, Staging::Staged));
        let ids = Vec::from_iter(staged.map(|(it, _)| it.id.clone()));
        drop(staging);
        self.give_up(&ids);
    }

    pub(super) fn give_up(&self, ids: &[String]) {
        let blamed = &mut self.fallback.lock().blamed;
        ids.iter().for_each(|id| drop(blamed.remove(id)));
    }

    /// Before `new` can have evicted anything. A copy that has gone already, with nobody to blame, stays away.
    pub(super) fn take_blame(&self, new: &Rollout, ids: &[String]) {
        let lost = self.lost(ids);
        let blamed = &mut self.fallback.lock().blamed;
        for id in ids {
            if !lost.contains(id) || blamed.contains_key(id) {
                blamed.entry(id.clone()).or_default().insert(new.id.clone());
            }
        }
    }

    pub(super) fn is_blamed(&self, rollout: &Rollout) -> bool {
        self.fallback.lock().blamed.values().any(|by| by.contains(&rollout.id))
    }

    /// Forgets that a rollout was staged, if it is `due` and one that has ended is to blame for its loss.
    pub(super) fn settle_blame(&self, due: &HashSet<&String>) {
        let runs = |id: &String| {
            due.contains(id) && matches!(self.staging.lock().get(id), Some((_, Staging::Running)))
        };
        let blamed = &mut self.fallback.lock().blamed;
        let ended = blamed.iter().filter(|(_, by)| !by.iter().all(runs));
        let lost = self.lost(&Vec::from_iter(ended.map(|(id, _)| id.clone())));
        blamed.retain(|id, by| {
            if lost.contains(id) {
                if !due.contains(id) {
                    return true;
                }
                self.staging.lock().remove(id);
            }
            by.retain(runs);
            !by.is_empty()
        });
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
    fn lost(&self, ids: &[String]) -> HashSet<String> {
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
