//! An agent's one way to storage, with what its reads have shown.

use std::sync::Arc;

use chainload_cache::{Buffers, Cache};
use chainload_model::ModelRef;
use chainload_store::{Store, StoreError};
use chainload_traffic::NodeTraffic;
use chainload_transport::{Caller, Codings};

use crate::{
    lending::{precheck, stalled::StalledLenders},
    retired::Retired,
    trouble::Troubles,
    verified_names::VerifiedNames,
};

pub struct Storage {
    pub store: Store,
    pub troubles: Troubles,
    pub retired: Retired,
    pub names: VerifiedNames,
    /// For lenders, and for peers that have a manifest.
    pub caller: Arc<Caller>,
    pub(crate) traffic: Arc<NodeTraffic>,
    pub(crate) codings: Arc<Codings>,
    pub(crate) buffers: Buffers,
    pub(crate) stalled_lenders: StalledLenders,
}

impl Storage {
    pub fn new(
        store: Store,
        cache: Cache,
        caller: Arc<Caller>,
        traffic: Arc<NodeTraffic>,
        codings: Arc<Codings>,
    ) -> Self {
        Self {
            troubles: Troubles::new(store.to_string(), traffic.counters.clone()),
            store: store.with_open_patience(precheck::PATIENCE),
            retired: Retired::default(),
            stalled_lenders: StalledLenders::default(),
            buffers: cache.buffers().clone(),
            names: VerifiedNames::new(cache),
            caller,
            traffic,
            codings,
        }
    }

    /// One attempt, which reads storage only for a name that is new here.
    pub async fn look_up_name(&self, model: &ModelRef) -> Result<(), StoreError> {
        if !self.names.contains(model) {
            self.store.record(model).await?;
            self.names.insert(model.clone());
        }
        Ok(())
    }
}
