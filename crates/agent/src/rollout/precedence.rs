//! Where two rollouts do not both fit, the later one wins, also if the earlier one begins last, as after a restart.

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
            if it.number > rollout.number
                && it.model.digest != rollout.model.digest
                && !matches!(how, Staging::Failed(_))
            {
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
