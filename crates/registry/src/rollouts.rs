//! Rollouts, as every backend keeps them: a value under a key, for at least its lifetime.
//!
//! Only an operator's start or cancellation writes one. Those take turns, so each sees all that came before it.

use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::{sync::watch, time::sleep};

use crate::{Registry, RegistryError, Service, check_label};

/// Wanted rollouts by key.
pub type Rollouts = BTreeMap<String, Value>;

/// Every agent lists them all as it registers. This is about 20,000 named nodes, or 3,000 plain rollouts.
pub(crate) const MAX_BYTES: usize = 1 << 20;

/// Picks out some rollouts.
pub type Choice<'a> = &'a (dyn Fn(&Value) -> bool + Sync);

pub struct NewRollout<'a> {
    pub key: &'a str,
    pub lifetime: Duration,
    /// Makes the value from the rollouts that are there at the moment of writing. With `None`, nothing is written.
    pub value: &'a (dyn Fn(&Rollouts) -> Option<Value> + Sync),
    /// Those under other keys that end with this start. 0.2.0 gave each start a key of its own.
    pub replaces: Choice<'a>,
}

impl Registry {
    /// `None` until the registry has answered. The last value stands while it is down.
    pub fn watch_rollouts(&self) -> watch::Receiver<Option<Rollouts>> {
        self.0.reporter.rollouts().subscribe()
    }

    /// Returns the value that was written, if any was.
    pub async fn start_rollout(&self, new: NewRollout<'_>) -> Result<Option<Value>, RegistryError> {
        check_label("a rollout's key", new.key)?;
        match &self.0.service {
            Service::Etcd(etcd) => etcd.start_rollout(&new).await,
            Service::Directory(directory) => directory.start_rollout(&new).await,
            Service::Alone => self.start_alone(&new),
        }
    }

    /// Returns how many there were. Those of the `version` that etcd has lost end too, uncounted.
    pub async fn cancel_rollouts(
        &self,
        chosen: Choice<'_>,
        version: Option<&Value>,
    ) -> Result<usize, RegistryError> {
        match &self.0.service {
            Service::Etcd(etcd) => etcd.cancel_rollouts(chosen, version).await,
            Service::Directory(directory) => directory.cancel_rollouts(chosen).await,
            Service::Alone => {
                let mut count = 0;
                let cancel = |live: &mut Rollouts| count = live.extract_if(.., |_, it| chosen(it)).count();
                self.0.reporter.rollouts().send_modify(|live| live.iter_mut().for_each(cancel));
                Ok(count)
            }
        }
    }

    fn start_alone(&self, new: &NewRollout) -> Result<Option<Value>, RegistryError> {
        let (rollouts, mut outcome) = (self.0.reporter.rollouts().clone(), Ok(None));
        rollouts.send_modify(|live| {
            let live = live.get_or_insert_default();
            outcome = new.beside(live).map(|change| {
                let (value, replaced) = change?;
                live.retain(|key, _| !replaced.contains(key));
                live.insert(new.key.to_owned(), value.clone());
                Some(value)
            });
        });
        if let Ok(Some(value)) = &outcome {
            let (value, end) = (value.clone(), sleep(new.lifetime));
            tokio::spawn(async move {
                end.await;
                rollouts.send_modify(|live| live.get_or_insert_default().retain(|_, it| *it != value));
            });
        }
        outcome
    }
}

impl NewRollout<'_> {
    /// The value to put and the other keys to delete, if there is room for it beside the rest.
    pub(crate) fn beside(&self, live: &Rollouts) -> Result<Option<(Value, Vec<String>)>, RegistryError> {
        let Some(value) = (self.value)(live) else { return Ok(None) };
        let others = live.iter().filter(|(key, _)| *key != self.key);
        let (replaced, kept): (Vec<_>, Vec<_>) = others.partition(|(_, old)| (self.replaces)(old));
        let values = kept.iter().map(|(_, old)| *old).chain([&value]);
        if values.map(|it| it.to_string().len()).sum::<usize>() > MAX_BYTES {
            return Err(RegistryError::Invalid(format!(
                "it has no room beside {} others; cancel some, or name domains instead of nodes",
                kept.len()
            )));
        }
        Ok(Some((value, replaced.into_iter().map(|(key, _)| key.clone()).collect())))
    }
}

/// A lifetime by the time since boot, which nobody can set. A directory has no leases, and keeps this instead.
#[derive(Serialize, Deserialize)]
struct Uptime {
    at_start: Duration,
    lifetime: Duration,
}

pub(crate) fn with_uptime(mut rollout: Value, lifetime: Duration) -> Value {
    if rollout.get("expires_unix_seconds").is_some() {
        rollout["uptime"] = json!(Uptime { at_start: since_boot(), lifetime });
    }
    rollout
}

/// For a rollout that has no lease. It is over only once both clocks say so, so a wrong date cannot end it early.
pub(crate) fn has_expired(rollout: &Value) -> bool {
    let (date, up) = (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(), since_boot());
    // At least this much has passed, whether or not the machine has rebooted.
    let has_time_left = |it: Uptime| up.checked_sub(it.at_start).unwrap_or(up) < it.lifetime;
    rollout["expires_unix_seconds"].as_u64().is_some_and(|expiry| expiry <= date.as_secs())
        && !Uptime::deserialize(&rollout["uptime"]).is_ok_and(has_time_left)
}

fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}
