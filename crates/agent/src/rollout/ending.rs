//! A rollout on hold may have longer to live than the one that replaced it, and must not return when that expires.
//! So an *ending* lies beside them in the registry, and outlives both. Whoever finds the new version spoilt deletes it.
//! Every replacement has one, so the lack of it tells that the version was found spoilt, when no target is there to say so.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use chainload_client::{
    ModelRef,
    status::{NodeStatus, Rollout},
};
use chainload_registry::{Registry, Rollouts};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::time::{sleep, timeout};

use super::Findings;

/// An ending lives this much longer than it should need to.
pub const MARGIN: Duration = Duration::from_secs(3600);
/// Longer than a target takes to delete an ending, so one that finds the version spoilt at the last moment is heard.
const BETWEEN_SWEEPS: Duration = Duration::from_secs(15);
const SETTLE_TIMEOUT: Duration = Duration::from_secs(5);

/// Earlier builds pass it over.
#[derive(Serialize, Deserialize)]
pub struct Ending {
    pub id: String,
    /// The ids of rollouts that are over, once no rollout of `with` holds them.
    pub ends: Vec<String>,
    pub with: ModelRef,
    pub expires_unix_seconds: u64,
}

/// The ids that some rollouts replace, by the version that replaces them. Both lists may be long, so neither is searched.
pub struct Replaced<'a>(HashMap<&'a ModelRef, HashSet<&'a String>>);

impl<'a> Replaced<'a> {
    pub fn by(rollouts: impl IntoIterator<Item = &'a Rollout>) -> Self {
        let mut replaced = HashMap::<_, HashSet<_>>::new();
        rollouts.into_iter().for_each(|it| replaced.entry(&it.model).or_default().extend(&it.replaces));
        Self(replaced)
    }
}

impl Ending {
    pub fn id_of(rollout: &Rollout) -> String {
        format!("{}-ending", rollout.id)
    }

    /// Their own. A repeat's ending may lie beside the rollout that it repeats, and what was found of that does not count for it.
    pub fn ids_of<'a>(rollouts: impl Iterator<Item = &'a Rollout>) -> HashSet<String> {
        rollouts.map(Self::id_of).collect()
    }

    /// Whether it belongs to one of those rollouts.
    pub fn is_with(&self, replaced: &Replaced) -> bool {
        replaced.0.get(&self.with).is_some_and(|ids| self.ends.iter().any(|id| ids.contains(id)))
    }
}

/// The ids of the replacements that have no ending, since some target has found them spoilt.
pub fn lacking(rollouts: &[Rollout], endings: &[Ending]) -> HashSet<String> {
    let ended: HashSet<_> = endings.iter().flat_map(|it| it.ends.iter().map(|id| (&it.with, id))).collect();
    let ids: HashSet<_> = rollouts.iter().map(|it| &it.id).collect();
    let lacks = |it: &&Rollout| {
        it.replaces.iter().any(|id| ids.contains(id))
            && !it.replaces.iter().any(|id| ended.contains(&(&it.model, id)))
    };
    rollouts.iter().filter(lacks).map(|it| it.id.clone()).collect()
}

pub fn all(entries: &Rollouts) -> impl Iterator<Item = Ending> {
    entries.values().filter_map(|value| Ending::deserialize(value).ok())
}

/// Over or not. Leaves out what it cannot read, which a later release may have written.
pub fn recorded(entries: &Rollouts) -> Vec<Rollout> {
    entries.values().filter_map(|value| Rollout::deserialize(value).ok()).collect()
}

/// The rollouts that are not over.
pub fn decode(entries: &Rollouts) -> Vec<Rollout> {
    let mut rollouts = recorded(entries);
    let over: HashSet<_> = over(entries, &rollouts).collect();
    rollouts.retain(|rollout| !over.contains(&rollout.id));
    rollouts
}

fn over(entries: &Rollouts, rollouts: &[Rollout]) -> impl Iterator<Item = String> {
    let replaced = Replaced::by(rollouts);
    all(entries).filter(move |ending| !ending.is_with(&replaced)).flat_map(|ending| ending.ends)
}

/// Deletes the endings of what these nodes have found spoilt, and the rollouts replaced by what they have staged.
/// They would too, but may die first.
pub async fn settle(
    registry: &Registry,
    mut endings: Vec<Ending>,
    rollouts: &[Rollout],
    nodes: &[NodeStatus],
) -> Result<(), String> {
    let found = Findings::of(nodes);
    let spoilt = Ending::ids_of(rollouts.iter().filter(|it| found.is_spoilt(it)));
    endings.retain(|ending| spoilt.contains(&ending.id));
    let recorded: HashSet<_> = rollouts.iter().map(|it| &it.id).collect();
    let staged = rollouts.iter().filter(|it| found.is_staged(it));
    let replaced = staged.flat_map(|new| &new.replaces).filter(|old| recorded.contains(old));
    let doomed: HashSet<_> =
        endings.iter().map(|ending| &ending.id).chain(replaced).map(String::as_str).collect();
    if doomed.is_empty() {
        return Ok(());
    }
    let is_meant = |value: &Value| value["id"].as_str().is_some_and(|id| doomed.contains(id));
    match timeout(SETTLE_TIMEOUT, registry.cancel_rollouts(&is_meant)).await {
        Ok(outcome) => outcome.map(drop).map_err(|error| error.to_string()),
        Err(_) => Err("the registry does not answer".into()),
    }
}

/// Deletes the rollouts that are over, and only then their endings. Never returns.
pub async fn sweep(registry: &Registry) {
    let mut seen = HashSet::new();
    loop {
        sleep(BETWEEN_SWEEPS).await;
        let spent = match &*registry.watch_rollouts().borrow() {
            Some(entries) if registry.is_connected() => spent(entries),
            _ => HashSet::new(),
        };
        registry.end_rollouts_soon(&Vec::from_iter(spent.intersection(&seen).cloned()));
        // A deletion that is under way is not asked for again at once.
        seen = &spent - &seen;
    }
}

fn spent(entries: &Rollouts) -> HashSet<String> {
    let (idle, busy): (Vec<_>, Vec<_>) =
        all(entries).partition(|ending| !ending.ends.iter().any(|id| entries.contains_key(id)));
    let mut spent = HashSet::from_iter(idle.into_iter().map(|ending| ending.id));
    if !busy.is_empty() {
        let live: HashSet<_> = decode(entries).into_iter().map(|rollout| rollout.id).collect();
        spent.extend(busy.into_iter().flat_map(|ending| ending.ends).filter(|id| !live.contains(id)));
    }
    spent
}
