//! Opening the cache.

use std::{sync::Arc, time::SystemTime};

use parking_lot::Mutex;

use crate::{
    Cache, Config, Device, OpenError, SharedMemory,
    cache::Ledger,
    policy::{Policy, ReuseGap},
    recovery::restart::probe_disk,
    tiers::Tiers,
};

/// The parts that can be swapped.
pub struct Parts {
    pub accel: Arc<dyn Device>,
    pub policy: Box<dyn Policy>,
}

impl Default for Parts {
    fn default() -> Self {
        Self { accel: Arc::new(SharedMemory), policy: Box::new(ReuseGap::default()) }
    }
}

impl Cache {
    /// Locks the tiers against other agents, and takes up what they hold. Blocks.
    pub fn open(config: Config) -> Result<Self, OpenError> {
        Self::open_with(config, Parts::default())
    }

    pub fn open_with(mut config: Config, parts: Parts) -> Result<Self, OpenError> {
        let watchdog = Arc::default();
        if let Some(disk) =
            config.disk.take_if(|disk| disk.cap_bytes > 0 && probe_disk(&disk.dir, &watchdog).is_err())
        {
            tracing::warn!(dir = %disk.dir.display(), "the disk tier hangs, and is off until the agent restarts");
        }
        // From the clock, so that a path given out by an earlier agent never names a new replica.
        let first_id = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let tiers = Tiers::open(config, parts.accel, watchdog.clone())?;
        let mut ledger = Ledger::new(tiers, parts.policy, first_id);
        ledger.recover().map_err(OpenError::Unreadable)?;
        let digests: Vec<_> = ledger.versions.keys().copied().collect();
        let cache = Self { ledger: Arc::new(Mutex::new(ledger)), watchdog };
        digests.into_iter().for_each(|digest| cache.back_up(&mut cache.ledger(), digest));
        Ok(cache)
    }
}
