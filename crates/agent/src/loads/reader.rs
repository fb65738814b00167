//! One reader's versions, from its request until each is on offer.

use std::{path::PathBuf, sync::Arc};

use chainload_cache::{Fill, Offer, Placement, Priority, View};
use chainload_client::{ModelRef, Progress, Refusal, Selection, protocol};
use futures::future::try_join_all;

use super::{
    Load, Loader, descriptors,
    early::{EarlyLoad, EarlyLoads},
    table::Step,
};

pub struct Reader {
    /// Never empty.
    loads: Vec<Arc<Load>>,
    /// If the agent can see it.
    pid: Option<u32>,
}

/// Until the client has its lock, only this keeps the version in place.
pub struct Offered {
    is_immutable: bool,
    pub fill: Arc<Fill>,
    offer: Offer,
    path: PathBuf,
}

impl Reader {
    pub fn begin(
        loader: &Arc<Loader>,
        model: ModelRef,
        mut part: Option<Selection>,
        with: Vec<ModelRef>,
        pid: Option<u32>,
        has_lease: bool,
    ) -> Self {
        let begin = |model| {
            let mut load = Load::begin(loader, model, Priority::Reader).of_part(part.take());
            load.has_lease = has_lease;
            Arc::new(load.recorded())
        };
        Self { loads: [model].into_iter().chain(with).map(begin).collect(), pid }
    }

    /// With `early`, the weights need not have arrived, and are left to that to finish.
    pub async fn serve(
        &self,
        placement: Placement,
        no_wait: bool,
        early: Option<&EarlyLoads>,
    ) -> Result<Vec<Offered>, Refusal> {
        let loads = Vec::from_iter(self.loads.iter().map(Arc::as_ref));
        let manifests = Load::manifests(&loads, no_wait).await?;
        let attempt = || async {
            let fills = Load::admit_together(&loads, manifests.clone(), placement, no_wait).await?;
            let offered = self.offer_all(fills, placement, no_wait, early).await;
            if offered.is_err() {
                // Whoever hears this may try a smaller version at once.
                self.loads[0].loader.cache.given_back().await;
            }
            offered
        };
        loop {
            match attempt().await {
                Err(refusal) if !no_wait && descriptors::have_run_out(&refusal) => {
                    descriptors::pause(loads[0]).await
                }
                offered => return offered,
            }
        }
    }

    /// What is handed over was looked at last. Root may spoil one version while another loads, or an early
    /// reader's first file while its last does, so then all are readied again, until a look finds nothing new.
    async fn offer_all(
        &self,
        fills: Vec<Arc<Fill>>,
        placement: Placement,
        no_wait: bool,
        early: Option<&EarlyLoads>,
    ) -> Result<Vec<Offered>, Refusal> {
        let view = if early.is_some() { View::Early } else { View::Whole };
        let offer_each = || {
            try_join_all(self.loads.iter().zip(&fills).map(|(load, fill)| async move {
                descriptors::await_turn(load, fill, no_wait).await?;
                let mut offered = make_offer(load, fill.clone(), early, self.pid).await?;
                // The path may move up to another copy while this one waits, or is checked.
                while offered.fill.is_overtaken() {
                    let above = load.admit(fill.manifest().clone(), placement, false).await?;
                    offered = match make_offer(load, above, None, self.pid).await {
                        Err(_) if !fill.is_overtaken() => {
                            make_offer(load, fill.clone(), early, self.pid).await?
                        }
                        offered => offered?,
                    };
                }
                Ok::<_, Refusal>(offered)
            }))
        };
        let mut offered = offer_each().await?;
        let mut is_settled = view == View::Whole && fills.len() == 1 && offered[0].fill.is_complete();
        while !is_settled {
            offered = offer_each().await?;
            let fills = Vec::from_iter(offered.iter().map(|it| it.fill.clone()));
            is_settled = Fill::are_unchanged(&fills, view).await;
        }
        for one in &mut offered {
            one.is_immutable = one.fill.protect().await;
        }
        Ok(offered)
    }

    /// The file that an early start waits for.
    pub fn awaited_file(&self) -> Option<String> {
        self.loads.iter().find_map(|load| {
            let Step::Filling(fill) = load.loader.table.state(load.id).step else { return None };
            let fill = fill.upgrade()?;
            Some(fill.manifest().first_besides_weights(&fill.missing())?.path.clone())
        })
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

impl Offered {
    pub fn offer(&self) -> protocol::Offer {
        let showing = self.fill.gated().map(|it| protocol::Showing {
            arriving: it.is_arriving,
            spread: it.is_spread,
            no_gate: it.gate.as_ref().err().cloned(),
            gate: it.gate.ok(),
            ..Default::default()
        });
        protocol::Offer {
            path: self.path.clone(),
            lease: self.offer.path.clone(),
            showing: showing
                .unwrap_or(protocol::Showing { immutable: self.is_immutable, ..Default::default() }),
        }
    }
}

async fn make_offer(
    load: &Arc<Load>,
    fill: Arc<Fill>,
    early: Option<&EarlyLoads>,
    pid: Option<u32>,
) -> Result<Offered, Refusal> {
    let mut arrival = None;
    if early.is_some() {
        let files = fill.asked().files().iter().copied();
        let needed = files.filter(|&file| !fill.manifest().files()[file].is_weights()).collect();
        let arrival = arrival.insert(EarlyLoad::begin(load.clone(), fill.clone()).await?);
        arrival.until(|arrived| arrived.is_superset(&needed)).await?;
    } else {
        load.show_whole(&fill).await?;
    }
    // With no await since the stable path was set, so that it cannot move on without inheriting this lease.
    let offer = fill.offer_lease(pid).map_err(|error| load.tier_failed(&error))?;
    let path = fill.named_path(&load.model).map_err(|error| load.tier_failed(&error))?;
    if let Some((arrival, early_loads)) = arrival.zip(early) {
        arrival.carry_on(early_loads);
    }
    Ok(Offered { is_immutable: false, fill, offer, path })
}
