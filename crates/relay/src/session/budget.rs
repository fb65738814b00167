//! One version's share of the fleet's caps on storage.

use chainload_chain::Budget;

use crate::RelayConfig;

/// `versions` are being read at once, in a fleet of so many `domains`.
pub fn share(config: &RelayConfig, versions: usize, domains: usize, chunk_bytes: Option<u32>) -> Budget {
    // Domains that do not feed each other each have a planner, which cannot know whether the others are reading.
    let planners = if config.cross_domain { 1 } else { domains.max(1) };
    let versions = versions.max(1);
    let bytes_per_second = config.max_storage_rate.map(|rate| rate / (versions * planners) as u64);
    // A reader pays for a chunk after it has begun it. So all their first chunks must fit in a second of the cap.
    let chunk_bytes = chunk_bytes.unwrap_or(chainload_store::DEFAULT_CHUNK_BYTES);
    let most = bytes_per_second.map_or(u64::MAX, |rate| rate / u64::from(chunk_bytes));
    let readers = (u64::from(config.storage_readers) / versions as u64).min(most).max(1) as u32;
    Budget { readers, bytes_per_second }
}
