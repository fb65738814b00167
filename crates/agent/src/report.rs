//! What this node says of itself, to `status` and to Prometheus.

use std::{collections::BTreeMap, sync::Arc};

use chainload_cache::{Cache, Capacity, Priority};
use chainload_client::{
    Stage,
    status::{Build, LoadStatus, Member, NodeStatus, Placing, Sources, StorageTrouble, TierUsage, Upstream},
};
use chainload_relay::{Count, Relay, Supplier, TransferStatus};
use chainload_wire::{Cards, Security};
use serde::{Deserialize, Serialize};

use crate::{
    loads::{LoadState, Loader},
    manage::describe,
    rollout::Rollouts,
    servers::Servers,
};

#[derive(Clone)]
pub struct Reporter {
    pub me: Member,
    pub security: Security,
    pub cache: Cache,
    pub relay: Relay,
    pub loader: Arc<Loader>,
    pub rollouts: Arc<Rollouts>,
    pub servers: Servers,
    /// The names that were given, and what came of them.
    pub cards: (Arc<[String]>, Arc<Cards>),
}

/// What a status is to be about.
#[derive(Clone, Serialize, Deserialize)]
pub enum Detail {
    Loads,
    Versions,
    /// Past loads, perhaps of only the model with this name. With a period in seconds, all of that period.
    History(Option<String>, Option<f64>),
    /// Which of these versions were asked for, each within so many seconds.
    Uses(Vec<(chainload_model::Digest, f64)>),
}

impl Reporter {
    pub fn status(&self) -> NodeStatus {
        let received = |supplier| self.relay.count(Count::ReceivedBytes(supplier));
        let tiers = self.cache.manage().usage().into_iter();
        let Capacity { granules, can_spread, .. } = self.cache.manage().capacity();
        NodeStatus {
            member: self.me.clone(),
            build: Build {
                version: env!("CARGO_PKG_VERSION").to_owned(),
                protocol: chainload_wire::PROTOCOL_VERSION,
                secrets: self.security.secret_count(),
            },
            tiers: tiers
                .map(|it| TierUsage { tier: it.tier, used_bytes: it.used_bytes, cap_bytes: it.cap_bytes })
                .collect(),
            placing: Some(Placing { granule_bytes: granules, can_spread }),
            loads: by_version(self.loader.table.states(), &self.relay.transfers()),
            versions: Vec::new(),
            history: None,
            servers: self.servers.list(),
            links: crate::interfaces::status(&self.cards.0, &self.cards.1),
            retired: self.relay.retired(),
            missing: Vec::new(),
            received: Sources {
                tier: self.cache.manage().counters().restored_bytes,
                domain: received(Supplier::Domain),
                fleet: received(Supplier::Fleet),
                storage: received(Supplier::Storage),
            },
            wire_bytes: self.relay.count(Count::WireReceivedBytes),
            staging: self.rollouts.staging(),
            storage_trouble: self
                .relay
                .storage_trouble()
                .map(|it| StorageTrouble { fault: it.fault.name().into(), cause: it.cause }),
            refusals: self.relay.refusals(),
            advice: self
                .disk_advice()
                .or_else(|| self.rollouts.advice())
                .or_else(|| self.relay.lacking_lender())
                .or_else(|| self.relay.rdma_trouble())
                .or_else(|| self.loader.slow_disk.advice()),
            cannot_vouch: self.cache.manage().cannot_vouch(),
            lacks_only_memory: self.cache.manage().lacks_only_memory(),
        }
    }

    fn disk_advice(&self) -> Option<String> {
        if let Some(cause) = self.cache.manage().disk_trouble() {
            return Some(format!("its disk tier is off ({cause}); it is used again once it is repaired"));
        }
        if let Some(trouble) = self.cache.manage().pins_trouble() {
            return Some(trouble.to_string());
        }
        let missing = self.cache.manage().not_on_disk();
        let (first, more) = (missing.first()?.short(), missing.len() - 1);
        let more = if more > 0 { format!(" and {more} more") } else { String::new() };
        Some(format!(
            "a reboot would lose {first}{more}, since its disk tier is full or failing; see its log"
        ))
    }

    pub async fn status_with(&self, detail: &Detail) -> NodeStatus {
        let past = |history| NodeStatus {
            loads: Vec::new(),
            staging: Vec::new(),
            history: Some(history),
            ..self.status()
        };
        match detail {
            Detail::Loads => self.status(),
            Detail::Versions => self.status_with_versions().await,
            Detail::History(name, seconds) => past(self.loader.recorder.tell(name.as_deref(), *seconds)),
            Detail::Uses(versions) => past(self.loader.recorder.tell_uses(versions)),
        }
    }

    /// Without its loads, which are most of a busy node's status.
    async fn status_with_versions(&self) -> NodeStatus {
        self.cache.settle_leases().await;
        // In this order, or a list of pins that came back in between would be vouched for and not shown.
        let status = self.status();
        NodeStatus { loads: Vec::new(), versions: describe(self.cache.manage().versions()), ..status }
    }
}

/// Loads of one version appear as one, with the progress of the furthest.
fn by_version(states: Vec<LoadState>, transfers: &[TransferStatus]) -> Vec<LoadStatus> {
    let mut loads = BTreeMap::new();
    for state in states {
        let (progress, digest) = (state.progress(transfers), state.model.digest);
        let load = loads.entry(digest).or_insert_with(|| {
            let transfer = transfers.iter().find(|transfer| transfer.version == digest);
            // Idle standbys would be half of a status.
            let upstreams = transfer.iter().flat_map(|transfer| &transfer.chain.upstreams);
            let upstreams = upstreams.filter(|it| !it.standby || it.rate > 0 || it.bypassed.is_some());
            let upstreams = upstreams.map(|it| Upstream {
                addr: it.addr,
                standby: it.standby,
                bytes_per_second: it.rate,
                bypassed: it.bypassed.clone(),
            });
            LoadStatus {
                model: state.model.clone(),
                readers: 0,
                progress: progress.clone(),
                received: transfer.map_or_else(Sources::default, |transfer| Sources {
                    tier: 0,
                    domain: transfer.bytes_from_domain,
                    fleet: transfer.bytes_from_fleet,
                    storage: transfer.bytes_from_storage,
                }),
                upstreams: upstreams.collect(),
                slow: transfer.map(|transfer| transfer.chain.slow.clone()).unwrap_or_default(),
                domain_planner: transfer.and_then(|transfer| transfer.chain.domain_planner),
                fleet_planner: transfer.and_then(|transfer| transfer.chain.fleet_planner),
            }
        });
        load.readers += u32::from(state.priority == Priority::Reader && !state.is_follower);
        if matches!(progress.stage, Stage::Restoring | Stage::Fetching) {
            load.progress = progress;
        }
    }
    loads.into_values().collect()
}
