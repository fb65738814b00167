//! What becomes of each version. No I/O.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use chainload_model::Digest;
use serde::Serialize;

use crate::PublishedVersion;

#[derive(Clone, Debug, Default)]
pub struct Policy {
    /// Only this model's versions are judged.
    pub name: Option<String>,
    /// Of each name.
    pub keep_newest: usize,
    /// What the fleet wants, leases or pins, under any name.
    pub in_use: BTreeSet<Digest>,
    /// How long a version stays retired. With `None`, nothing is freed.
    pub grace: Option<Duration>,
    pub deletes_files: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case", tag = "fate", content = "reason")]
pub enum Fate {
    Keep(Reason),
    /// It was retired, and is needed again.
    Restore(Reason),
    Retire,
    /// It stays retired.
    Wait,
    Free,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    Tagged,
    InUse,
    Newest,
}

impl Fate {
    pub fn is_kept(self) -> bool {
        matches!(self, Self::Keep(_) | Self::Restore(_))
    }
}

/// `None` for a version of another model. Those of one second cannot be ordered, so they are kept together.
pub fn fates(versions: &[PublishedVersion], policy: &Policy, now: u64) -> Vec<Option<Fate>> {
    let mut times = BTreeMap::<_, Vec<_>>::new();
    for version in versions {
        times.entry(&version.model.name).or_default().push(version.record.published_unix_seconds);
    }
    times.values_mut().for_each(|it| it.sort_by(|a, b| b.cmp(a)));
    let fate = |PublishedVersion { model, tags, record }: &PublishedVersion| {
        let newer = times[&model.name].partition_point(|&it| it > record.published_unix_seconds);
        let reason = (!tags.is_empty()).then_some(Reason::Tagged);
        let reason = reason.or(policy.in_use.contains(&model.digest).then_some(Reason::InUse));
        let reason = reason.or((newer < policy.keep_newest).then_some(Reason::Newest));
        let is_due = |since: u64| policy.grace.is_some_and(|it| since.saturating_add(it.as_secs()) <= now);
        match (reason, record.retired_unix_seconds) {
            (Some(reason), None) => Fate::Keep(reason),
            (Some(reason), Some(_)) => Fate::Restore(reason),
            (None, None) => Fate::Retire,
            (None, Some(since)) if is_due(since) => Fate::Free,
            (None, Some(_)) => Fate::Wait,
        }
    };
    let is_judged = |name: &String| policy.name.as_ref().is_none_or(|only| only == name);
    versions.iter().map(|it| is_judged(&it.model.name).then(|| fate(it))).collect()
}
