//! Ending rollouts that the registry would keep. An agent alone has no leases, and etcd starts every lease afresh
//! when it restarts or elects a leader. So the agent that started a rollout counts its time, and so does the council.

use std::{collections::HashSet, sync::Arc, time::Duration};

use serde_json::Value;
use tokio::time::sleep;

use crate::{Registry, Service, deadline};

/// Between tries to end a rollout, and between a councillor's looks for new ones.
const PAUSE: Duration = Duration::from_secs(5);
/// A rollout's lease is shortened about this often in its life, and every agent hears of it.
const LEASE_STEPS: u32 = 16;
const LEAST_LEASE_STEP: Duration = Duration::from_secs(15);
/// Of a crowd that wants a rollout ended, twice as many ask in each step as in the one before.
const CROWD_STEP: Duration = Duration::from_millis(500);
/// So the first step has about one agent of 16,000.
const CROWD_STEPS: u32 = 14;

impl Registry {
    /// In the background, within seconds. A whole fleet may call this at once: the first to ask spares the rest.
    pub fn end_rollouts_soon(&self, ids: &[String]) {
        let wait = CROWD_STEP.mul_f64(f64::from(fastrand::u32(1..=1 << CROWD_STEPS)).log2());
        for value in ids.iter().filter_map(|id| self.watch_rollouts().borrow().as_ref()?.get(id).cloned()) {
            self.end_after(sleep(wait), value);
        }
    }

    /// Takes up counting for the rollouts that an earlier agent on this node started.
    pub(crate) fn resume_deadlines(&self) {
        let (inner, mut changes) = (Arc::downgrade(&self.0), self.watch_rollouts());
        tokio::spawn(async move {
            let rollouts = changes.wait_for(Option::is_some).await.ok()?.clone()?;
            let registry = Self(inner.upgrade()?);
            // A copy of a running machine has its boot's id, and another time since boot.
            for rollout in rollouts.into_values().filter(|it| deadline::is_by(it, &registry.0.me.node)) {
                if let Some(left) = deadline::time_left(&rollout) {
                    registry.end_after(sleep(left), rollout);
                }
            }
            Some(())
        });
    }

    /// While on a council, asks etcd once how long each rollout has left, and holds it to that.
    pub(crate) fn follow_leases(&self) {
        let Service::Etcd(etcd) = &self.0.service else { return };
        let (inner, etcd) = (Arc::downgrade(&self.0), etcd.clone());
        tokio::spawn(async move {
            let mut counted = HashSet::new();
            loop {
                sleep(PAUSE).await;
                let Some(unknown) = inner.upgrade().map(|it| Self(it).uncounted(&mut counted)) else {
                    return;
                };
                for (id, value) in unknown {
                    let Ok(left) = etcd.time_left(&id).await else { break };
                    counted.insert(id.clone());
                    if let Some((left, inner)) = left.zip(inner.upgrade()) {
                        let registry = Self(inner);
                        registry.end_after(deadline::sleep_at_least(left), value);
                        registry.keep_lease_short(id, left);
                    }
                }
            }
        });
    }

    /// Writes our count down now and then, as the length of the lease. That is all that outlasts a power cut.
    fn keep_lease_short(&self, id: String, mut left: Duration) {
        let (inner, step) = (Arc::downgrade(&self.0), (left / LEASE_STEPS).max(LEAST_LEASE_STEP));
        tokio::spawn(async move {
            while left > step {
                // Councillors come at different times, and the first spares the rest.
                let wait = step.mul_f64(0.5 + fastrand::f64() / 2.0);
                deadline::sleep_at_least(wait).await;
                left -= wait;
                let registry = Self(inner.upgrade()?);
                registry.watch_rollouts().borrow().as_ref()?.get(&id)?;
                if let Service::Etcd(etcd) = &registry.0.service
                    && registry.is_connected()
                {
                    let (etcd, id) = (etcd.clone(), id.clone());
                    tokio::spawn(async move { etcd.shorten(&id, left, step / 2).await });
                }
            }
            Some(())
        });
    }

    /// The rollouts whose time this agent has yet to ask for. Forgets those that have ended.
    fn uncounted(&self, counted: &mut HashSet<String>) -> Vec<(String, Value)> {
        let is_councillor = self.0.view.borrow().as_ref().is_some_and(|view| view.seats.contains(&self.0.me));
        if !is_councillor || !self.is_connected() {
            return Vec::new();
        }
        let rollouts = self.watch_rollouts().borrow().clone().unwrap_or_default();
        counted.retain(|id| rollouts.contains_key(id));
        rollouts.into_iter().filter(|(id, _)| !counted.contains(id)).collect()
    }

    pub(crate) fn end_after(&self, wait: impl Future<Output = ()> + Send + 'static, value: Value) {
        let (inner, changes) = (Arc::downgrade(&self.0), self.watch_rollouts());
        tokio::spawn(async move {
            wait.await;
            while changes.borrow().iter().flatten().any(|(_, other)| *other == value)
                && let Some(registry) = inner.upgrade().map(Self)
                && !(registry.is_connected()
                    && registry.cancel_rollouts(&|other| *other == value).await.is_ok())
            {
                drop(registry);
                sleep(PAUSE).await;
            }
        });
    }
}
