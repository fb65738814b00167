//! Where two rollouts do not both fit, the later one wins, also if the earlier one begins last, as after a restart.
//!
//! While a rollout is being staged, it is [to blame](super::fallback) for the loss of any later one's copy:
//! of those that were here when it began, and of its own model's that have come since.

use std::collections::HashMap;

use chainload_client::{
    CachedVersion, Refusal, RefusalKind, Tier,
    status::{Rollout, Staging},
};

use super::{Rollouts, fulfils};
use crate::{loads::Load, manage::describe, refusal};

/// A later rollout of another version, whose copy is here.
pub struct Later {
    pub id: String,
    tier: Option<Tier>,
    copy: CachedVersion,
}

impl Rollouts {
    /// Those that staging `rollout` could evict. There is at most one for each version and tier.
    pub(super) fn later_than(&self, rollout: &Rollout) -> Vec<Later> {
        let mut later = HashMap::new();
        for (it, how) in self.staging.lock().values() {
            if is_before(rollout, it) && !matches!(how, Staging::Failed(_)) {
                later.insert((it.model.digest, it.tier.map(|tier| tier as u8)), it.id.clone());
            }
        }
        let versions = if later.is_empty() { Vec::new() } else { self.cache.manage().versions() };
        let versions: HashMap<_, _> =
            versions.into_iter().map(|it| (it.model.digest, describe(it))).collect();
        if versions.get(&rollout.model.digest).is_some_and(|copy| fulfils(copy, rollout)) {
            return Vec::new();
        }
        let staging = self.staging.lock();
        let with_copy = later.into_iter().filter_map(|((digest, _), id)| {
            let (copy, (it, _)) = (versions.get(&digest)?, staging.get(&id)?);
            fulfils(copy, it).then(|| Later { id, tier: it.tier, copy: copy.clone() })
        });
        with_copy.collect()
    }

    /// Its copy has just come, and those that are still being staged may evict it.
    /// So may a reader while they wait, which only an earlier version of the same model should pay for.
    pub(super) fn blame_earlier_than(&self, rollout: &Rollout) {
        let staging = self.staging.lock();
        let is_earlier = |it: &Rollout| is_before(it, rollout) && it.model.name == rollout.model.name;
        let earlier = staging.values().filter(|(it, how)| matches!(how, Staging::Running) && is_earlier(it));
        let earlier = Vec::from_iter(earlier.map(|(it, _)| it.clone()));
        drop(staging);
        earlier.iter().for_each(|it| self.take_blame(it, std::slice::from_ref(&rollout.id)));
    }

    /// Refuses a rollout that fits only in their place.
    pub(super) async fn check_fits_beside(
        &self,
        later: &[Later],
        rollout: &Rollout,
        load: &Load,
    ) -> Result<(), Refusal> {
        // What may lie in either memory tier can move down out of the accelerator's way.
        let is_in_the_way = |it: &&Later| match rollout.tier {
            Some(Tier::Disk | Tier::Accel) => it.tier == rollout.tier,
            Some(Tier::Ram) | None => it.tier != Some(Tier::Disk),
        };
        let copies: HashMap<_, _> =
            later.iter().filter(is_in_the_way).map(|it| (it.copy.model.digest, &it.copy)).collect();
        let Some(example) = copies.values().next() else { return Ok(()) };
        let bytes = load.manifest().await?.total_bytes();
        let (mut cap_bytes, mut kept_bytes) = (0u64, 0);
        for usage in self.cache.manage().usage() {
            if rollout.tier.map_or(usage.tier != Tier::Disk, |tier| tier == usage.tier) {
                cap_bytes = cap_bytes.saturating_add(usage.cap_bytes);
                // Coded copies take less than their size.
                kept_bytes += copies
                    .values()
                    .filter_map(|it| it.tiers.get(&usage.tier))
                    .sum::<u64>()
                    .min(usage.used_bytes);
            }
        }
        if bytes <= cap_bytes && bytes > cap_bytes.saturating_sub(kept_bytes) {
            let later = example.model.short();
            let cause = format!(
                "it does not fit beside {later}, whose rollout is later; cancel this one, or prefetch it again"
            );
            return Err(refusal(&self.me, RefusalKind::Failed, &rollout.model, cause));
        }
        Ok(())
    }
}

/// One that an earlier build started has no number, so nobody knows its place. Those of one version share a copy.
fn is_before(a: &Rollout, b: &Rollout) -> bool {
    a.number != 0 && a.number < b.number && a.model.digest != b.model.digest
}
