//! Nothing in the Kubernetes API expires, so one agent at a time deletes the members whose heartbeats have stopped.
//!
//! Whoever last wrote the pulse sweeps. Two that sweep at once do no harm, and one that is swept out registers again.

use std::{collections::HashMap, convert::Infallible, time::Duration};

use futures::future::try_join_all;
use k8s_openapi::api::core::v1::ConfigMap;
use kube::{
    Api, ResourceExt,
    api::{DeleteParams, Preconditions},
};
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use super::{
    EVERYONE, Kubernetes, PATIENCE, Result, ask,
    entry::{self, Entry},
    stored_in, unavailable,
};
use crate::driver::LATELY;

pub const PULSE: &str = "pulse";
/// How late a heartbeat may be.
pub const SLACK: Duration = Duration::from_secs(10);
const EVERY: Duration = Duration::from_secs(3);
/// Others wait for a pulse from once to twice this long, so that the first of them spares the rest.
const SILENCE: Duration = Duration::from_secs(6);
/// Of each kind, so that the next pulse is not late.
const MOST_IN_A_SWEEP: usize = 64;

#[derive(Clone, Default)]
pub struct Pulse {
    revision: String,
    members: u64,
}

impl Pulse {
    pub fn of(map: &ConfigMap) -> Self {
        let stored = stored_in(map);
        let members = stored.text.split(' ').next().and_then(|it| it.parse().ok()).unwrap_or(0);
        Self { revision: stored.revision, members }
    }

    /// Up to 210 agents send 14 heartbeats a second between them. More send fewer each than a kubelet does.
    pub fn period(&self) -> Duration {
        Duration::from_secs(self.members.div_ceil(14).clamp(3, 15))
    }
}

/// What it has seen ends with the session, so that time in which the server was down counts against nobody.
pub async fn run(api: &Kubernetes, mut pulses: watch::Receiver<Pulse>) -> Result<Infallible> {
    let (mut seen, mut counted) = (HashMap::new(), None);
    _ = pulses.changed().await;
    loop {
        let Pulse { revision, members } = pulses.borrow_and_update().clone();
        let wait = match counted {
            Some(_) => EVERY,
            None if revision.is_empty() => EVERY.mul_f64(fastrand::f64()),
            None => SILENCE.mul_f64(1.0 + fastrand::f64()),
        };
        let count = counted.take().unwrap_or(members);
        if timeout(wait, pulses.changed()).await.is_ok() {
            continue;
        }
        // The server ignores a write that changes nothing.
        let text = format!("{count} members after revision {revision}");
        let is_ours = api.put(&api.map(&api.name(PULSE), EVERYONE, &revision, text)).await?;
        // Ours or another's is on its way.
        _ = timeout(PATIENCE, pulses.changed()).await.map_err(|_| unavailable("its watch is silent"))?;
        if is_ours {
            counted = Some(sweep(api, &mut seen).await?);
        }
    }
}

/// Takes each agent's last heartbeat, and when we first saw that. Returns how many members there are.
async fn sweep(api: &Kubernetes, seen: &mut HashMap<String, (Option<String>, Instant)>) -> Result<u64> {
    let began = Instant::now();
    let (mut maps, leases) = api.list_fleet().await?;
    maps.retain(|it| Entry::of(it).is_some());
    let beats = HashMap::<_, _>::from_iter(leases.iter().map(|it| (it.name_any(), it)));
    let (before, now) = (std::mem::take(seen), Instant::now());
    for name in maps.iter().map(|it| it.name_any()).chain(beats.keys().cloned()) {
        let beat = beats.get(&name).and_then(|it| it.resource_version());
        let since = before.get(&name).filter(|it| it.0 == beat).map_or(now, |it| it.1);
        seen.insert(name, (beat, since));
    }
    let is_older = |name: &str, life| began.saturating_duration_since(seen[name].1) > life;
    let life = |name: &str| beats.get(name).and_then(|it| entry::life_of(it)).unwrap_or(SLACK);
    delete(&api.maps, maps.iter().filter(|it| is_older(&it.name_any(), life(&it.name_any())))).await?;
    delete(&api.leases, leases.iter().filter(|it| is_older(&it.name_any(), LATELY))).await?;
    Ok(maps.len() as u64)
}

/// Those that are still as they were listed.
async fn delete<'a, K>(api: &Api<K>, objects: impl Iterator<Item = &'a K>) -> Result<()>
where
    K: kube::Resource + Clone + serde::de::DeserializeOwned + std::fmt::Debug + 'a,
{
    let delete = |it: &K| {
        let preconditions = Preconditions { resource_version: it.resource_version(), uid: it.uid() };
        let (name, params) = (it.name_any(), DeleteParams::default().preconditions(preconditions));
        ask(async move {
            match api.delete_opt(&name, &params).await {
                Err(kube::Error::Api(status)) if status.is_conflict() => Ok(()),
                outcome => outcome.map(drop),
            }
        })
    };
    try_join_all(Vec::from_iter(objects.take(MOST_IN_A_SWEEP).map(delete))).await.map(drop)
}
