//! Every load on this node, and how far it has come.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Instant,
};

use chainload_cache::{Fill, Priority};
use chainload_client::{ModelRef, Progress, Speedometer, Stage};
use chainload_model::{Digest, Part};
use chainload_relay::TransferStatus;
use parking_lot::Mutex;
use tokio::sync::watch;

/// By the number that each load drew when it began.
#[derive(Clone, Default)]
pub struct LoadTable(watch::Sender<BTreeMap<u64, LoadState>>);

#[derive(Clone)]
pub struct LoadState {
    pub model: ModelRef,
    pub priority: Priority,
    /// It only waits for files of a version that some reader has already.
    pub is_follower: bool,
    /// It stops soon after the version's last lease.
    pub ends_with_leases: bool,
    pub(super) step: Step,
    pub(super) speed: Arc<Mutex<Speedometer>>,
}

#[derive(Clone)]
pub(super) enum Step {
    /// Nothing says yet that it needs the network.
    Asked,
    Manifest,
    Name {
        waiting_for: String,
    },
    Queued {
        total_bytes: u64,
        waiting_for: String,
    },
    Filling(Weak<Fill>),
    /// All of it is in memory. After a restart, hashing that may take a minute.
    Checking {
        total_bytes: u64,
    },
}

impl LoadTable {
    /// Oldest first.
    pub fn states(&self) -> Vec<LoadState> {
        self.0.borrow().values().cloned().collect()
    }

    pub(super) fn has(&self, version: Digest) -> bool {
        self.0.borrow().values().any(|load| load.model.digest == version)
    }

    pub(super) fn watch(&self) -> watch::Receiver<BTreeMap<u64, LoadState>> {
        self.0.subscribe()
    }

    /// Ends once no reader waits for chunks of the part.
    pub(super) async fn no_reader_fills(&self, version: Digest, part: &Part) {
        let fills = |load: &LoadState| {
            let is_readers = load.priority == Priority::Reader && load.model.digest == version;
            is_readers
                && matches!(&load.step, Step::Filling(fill) if fill.upgrade().is_some_and(|it| **it.asked() == *part))
        };
        _ = self.watch().wait_for(|all| !all.values().any(fills)).await;
    }

    pub(super) fn state(&self, id: u64) -> LoadState {
        self.0.borrow()[&id].clone()
    }

    pub(super) fn add(&self, state: LoadState) -> u64 {
        let id = self.0.borrow().last_key_value().map_or(0, |(last, _)| last + 1);
        self.0.send_modify(|all| drop(all.insert(id, state)));
        id
    }

    pub(super) fn change(&self, id: u64, change: impl FnOnce(&mut LoadState)) {
        self.0.send_modify(|all| change(all.get_mut(&id).expect("a load is listed until it is dropped")));
    }

    pub(super) fn remove(&self, id: u64) {
        self.0.send_modify(|all| drop(all.remove(&id)));
    }
}

impl LoadState {
    /// Until then, the version is only somebody's word.
    pub fn has_manifest(&self) -> bool {
        !matches!(self.step, Step::Asked | Step::Manifest | Step::Name { .. })
    }

    pub fn progress(&self, transfers: &[TransferStatus]) -> Progress {
        let transfer = transfers.iter().find(|transfer| transfer.version == self.model.digest);
        let waiting_for = transfer.and_then(|transfer| transfer.chain.waiting_for.clone());
        let bytes_per_second = self.speed.lock().bytes_per_second(Instant::now());
        match (&self.step, transfer.filter(|transfer| transfer.loading)) {
            (Step::Asked | Step::Manifest, _) => Progress { waiting_for, ..Progress::default() },
            (Step::Name { waiting_for }, _) => {
                Progress { waiting_for: Some(waiting_for.clone()), ..Progress::default() }
            }
            (Step::Queued { total_bytes, waiting_for }, _) => Progress {
                stage: Stage::Queued,
                total_bytes: *total_bytes,
                waiting_for: Some(waiting_for.clone()),
                ..Progress::default()
            },
            (&Step::Checking { total_bytes }, _) => Progress {
                stage: Stage::Restoring,
                held_bytes: total_bytes,
                total_bytes,
                bytes_per_second: 0,
                waiting_for: Some("its files to be verified".into()),
            },
            (Step::Filling(fill), transfer) => {
                fill.upgrade().map_or_else(Progress::default, |fill| Progress {
                    stage: if transfer.is_some() { Stage::Fetching } else { Stage::Restoring },
                    held_bytes: fill.held_bytes(),
                    total_bytes: fill.total_bytes(),
                    bytes_per_second,
                    waiting_for: transfer.and(waiting_for),
                })
            }
        }
    }
}
