//! What every backend knows of rollouts: how long one lives, and how many may.

use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

use serde_json::Value;

use crate::{RegistryError, deadline};

/// Wanted rollouts by id.
pub type Rollouts = BTreeMap<String, Value>;

/// Every agent lists them all as it registers. This is about 20,000 named nodes, or 3,000 plain rollouts.
pub(crate) const MAX_BYTES: usize = 1 << 20;

/// Picks out some rollouts.
pub type Choice<'a> = &'a (dyn Fn(&Value) -> bool + Sync);

pub struct NewRollout<'a> {
    pub id: &'a str,
    pub value: &'a Value,
    pub lifetime: Duration,
    pub replaces: Choice<'a>,
    /// If one of these is there, nothing is written, and the start is [overtaken](RegistryError::Overtaken).
    pub unless: Choice<'a>,
}

/// The ids of those that the new ones replace, if there is room for them beside the rest.
pub(crate) fn make_room(new: &[NewRollout], live: &Rollouts) -> Result<Vec<String>, RegistryError> {
    let others = live.iter().filter(|(id, _)| new.iter().all(|it| it.id != *id));
    if others.clone().any(|(_, value)| new.iter().any(|it| (it.unless)(value))) {
        return Err(RegistryError::Overtaken);
    }
    let (replaced, kept): (Vec<_>, Vec<_>) =
        others.partition(|(_, value)| new.iter().any(|it| (it.replaces)(value)));
    let values = kept.iter().map(|(_, value)| *value).chain(new.iter().map(|it| it.value));
    if values.map(|value| value.to_string().len()).sum::<usize>() > MAX_BYTES {
        return Err(RegistryError::Invalid(format!(
            "it has no room beside {} others; cancel some, or name domains instead of nodes",
            kept.len()
        )));
    }
    Ok(replaced.into_iter().map(|(id, _)| id.clone()).collect())
}

/// By this machine's clocks, so only for a rollout that has no lease: one in a directory, or from before leases.
pub fn has_expired(rollout: &Value) -> bool {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    match deadline::time_left(rollout) {
        Some(left) => left.is_zero(),
        None => rollout["expires_unix_seconds"].as_u64().is_some_and(|expiry| expiry <= now),
    }
}
