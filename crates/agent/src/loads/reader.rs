//! One reader's versions, from its request until each is on offer.

use std::sync::Arc;

use chainload_cache::{Fill, Offer, Placement, Priority};
use chainload_client::{ModelRef, Progress, Refusal, protocol};
use futures::future::try_join_all;

use crate::{Agent, early::Arrival, load::Load};

pub struct Reader {
    /// Never empty.
    loads: Vec<Arc<Load>>,
}

/// Until the client has its lock, only this keeps the version in place.
pub struct Grant {
    pub fill: Arc<Fill>,
    offer: Offer,
}

impl Reader {
    pub fn begin(agent: &Arc<Agent>, model: ModelRef, with: Vec<ModelRef>) -> Self {
        let begin = |model| Arc::new(Load::begin(agent, model, Priority::Reader));
        Self { loads: [model].into_iter().chain(with).map(begin).collect() }
    }

    pub async fn serve(
        &self,
        placement: Placement,
        no_wait: bool,
        early: bool,
    ) -> Result<Vec<Grant>, Refusal> {
        let manifests = try_join_all(self.loads.iter().map(|load| load.manifest())).await?;
        let loads = Vec::from_iter(self.loads.iter().map(Arc::as_ref));
        let fills = Load::admit_together(&loads, manifests, placement, no_wait).await?;
        let grants =
            try_join_all(self.loads.iter().zip(fills).map(|(load, fill)| grant(load, fill, early))).await;
        if grants.is_err() {
            // Whoever hears this may try a smaller version at once.
            self.loads[0].agent.cache.given_back().await;
        }
        grants
    }

    /// All the versions' bytes, and the stage of the one that has come furthest.
    pub fn progress(&self) -> Progress {
        let add = |one: Progress, other: Progress| Progress {
            held_bytes: one.held_bytes + other.held_bytes,
            total_bytes: one.total_bytes + other.total_bytes,
            bytes_per_second: one.bytes_per_second + other.bytes_per_second,
            ..if other.stage > one.stage { other } else { one }
        };
        self.loads.iter().map(|load| load.progress()).reduce(add).unwrap_or_default()
    }
}

impl Grant {
    pub fn offer(&self) -> protocol::Offer {
        protocol::Offer { path: self.fill.stable_path(), lease: self.offer.path.clone() }
    }
}

async fn grant(load: &Arc<Load>, fill: Arc<Fill>, early: bool) -> Result<Grant, Refusal> {
    let mut arrival = None;
    if early {
        let files = fill.manifest().files().iter().enumerate();
        let needed = files.filter(|(_, entry)| !entry.is_weights()).map(|(file, _)| file).collect();
        let arrival = arrival.insert(Arrival::begin(load.clone(), fill.clone()).await?);
        arrival.until(|arrived| arrived.is_superset(&needed)).await?;
    } else {
        load.show_whole(&fill).await?;
    }
    // With no await since the stable path was set, so that it cannot move on without inheriting this lease.
    let offer = fill.offer_lease().map_err(|error| load.tier_failed(&error))?;
    arrival.into_iter().for_each(Arrival::carry_on);
    Ok(Grant { fill, offer })
}
