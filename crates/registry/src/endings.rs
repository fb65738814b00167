//! Ending rollouts that the registry would keep. An agent alone has no leases, and etcd starts every lease afresh
//! when it restarts or elects a leader. So the agent that started a rollout counts its time, and so does the council.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use serde_json::Value;
use tokio::{sync::Semaphore, task::JoinSet, time::sleep};

use crate::{Registry, Rollouts, Service, deadline};

/// Between tries to end a rollout, and between a councillor's looks for new ones.
const PAUSE: Duration = Duration::from_secs(5);
/// A rollout's lease is shortened about this often in its life, and every agent hears of it.
const LEASE_STEPS: u32 = 16;
const LEAST_LEASE_STEP: Duration = Duration::from_secs(15);
/// Of a crowd that wants a rollout ended, twice as many ask in each step as in the one before.
const CROWD_STEP: Duration = Duration::from_millis(500);
/// So the first step has about one agent of 16,000.
const CROWD_STEPS: u32 = 14;
/// Each lists all the rollouts.
const MAX_CANCELS_AT_ONCE: usize = 4;

pub(crate) struct Endings {
    /// The ids of those that are to end soon, however often that is asked for.
    soon: Mutex<HashSet<String>>,
    turns: Semaphore,
}

impl Default for Endings {
    fn default() -> Self {
        Self { soon: Mutex::default(), turns: Semaphore::new(MAX_CANCELS_AT_ONCE) }
    }
}

impl Registry {
    /// In the background, within seconds. A whole fleet may call this at once: the first to ask spares the rest.
    pub fn end_rollouts_soon(&self, ids: &[String]) {
        let wait = CROWD_STEP.mul_f64(f64::from(fastrand::u32(1..=1 << CROWD_STEPS)).log2());
        let (endings, changes) = (self.0.endings.clone(), self.watch_rollouts());
        let claim = |id: &String| {
            let live = changes.borrow();
            let value = live.as_ref()?.get(id)?;
            endings.soon.lock().insert(id.clone()).then(|| (id.clone(), value.clone()))
        };
        let doomed: Rollouts = ids.iter().filter_map(claim).collect();
        if doomed.is_empty() {
            return;
        }
        let (ids, end) = (Vec::from_iter(doomed.keys().cloned()), self.end_after(sleep(wait), doomed));
        tokio::spawn(async move {
            end.await;
            ids.iter().for_each(|id| _ = endings.soon.lock().remove(id));
        });
    }

    /// Takes up counting for the rollouts that an earlier agent on this node started.
    pub(crate) fn resume_deadlines(&self) {
        let (inner, mut changes) = (Arc::downgrade(&self.0), self.watch_rollouts());
        tokio::spawn(async move {
            let rollouts = changes.wait_for(Option::is_some).await.ok()?.clone()?;
            let registry = Self(inner.upgrade()?);
            // A copy of a running machine has its boot's id, and another time since boot.
            for (id, rollout) in
                rollouts.into_iter().filter(|(_, it)| deadline::is_by(it, &registry.0.me.node))
            {
                if let Some(left) = deadline::time_left(&rollout) {
                    tokio::spawn(registry.end_after(sleep(left), [(id, rollout)].into()));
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
            let mut counted = HashMap::new();
            loop {
                sleep(PAUSE).await;
                let Some(unknown) = inner.upgrade().map(|it| Self(it).uncounted(&mut counted)) else {
                    return;
                };
                for (id, value) in unknown {
                    let Ok(left) = etcd.time_left(&id).await else { break };
                    let tasks = counted.entry(id.clone()).or_default();
                    if let Some((left, inner)) = left.zip(inner.upgrade()) {
                        let registry = Self(inner);
                        tasks.spawn(
                            registry.end_after(deadline::sleep_at_least(left), [(id.clone(), value)].into()),
                        );
                        registry.keep_lease_short(id, left, tasks);
                    }
                }
            }
        });
    }

    /// Writes our count down now and then, as the length of the lease. That is all that outlasts a power cut.
    fn keep_lease_short(&self, id: String, mut left: Duration, tasks: &mut JoinSet<()>) {
        let (inner, step) = (Arc::downgrade(&self.0), (left / LEASE_STEPS).max(LEAST_LEASE_STEP));
        let keep = async move {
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
        };
        tasks.spawn(async { _ = keep.await });
    }

    /// The rollouts whose time this agent has yet to ask for. Stops counting for those that have ended.
    fn uncounted(&self, counted: &mut HashMap<String, JoinSet<()>>) -> Vec<(String, Value)> {
        let is_councillor = self.0.view.borrow().as_ref().is_some_and(|view| view.seats.contains(&self.0.me));
        if !is_councillor || !self.is_connected() {
            return Vec::new();
        }
        let rollouts = self.watch_rollouts().borrow().clone().unwrap_or_default();
        counted.retain(|id, _| rollouts.contains_key(id));
        rollouts.into_iter().filter(|(id, _)| !counted.contains_key(id)).collect()
    }

    pub(crate) fn end_after<W: Future<Output = ()>>(
        &self,
        wait: W,
        doomed: Rollouts,
    ) -> impl Future<Output = ()> + use<W> {
        let (inner, endings, changes) =
            (Arc::downgrade(&self.0), self.0.endings.clone(), self.watch_rollouts());
        async move {
            wait.await;
            let values: HashSet<_> = doomed.values().collect();
            let is_left = async || {
                // With our turn, so that thousands of these do not run in a row.
                tokio::task::yield_now().await;
                changes.borrow().iter().flatten().any(|(_, other)| values.contains(other))
            };
            while let Ok(turn) = endings.turns.acquire().await
                && is_left().await
                && let Some(registry) = inner.upgrade().map(Self)
                && !(registry.is_connected()
                    && registry.cancel_rollouts(&|other| values.contains(other)).await.is_ok())
            {
                // With the turn, or a crowd of these would ask without a pause.
                drop(registry);
                sleep(PAUSE).await;
                drop(turn);
            }
        }
    }
}
