//! What becomes of each version. No I/O.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use chainload_model::{Digest, ModelRef};
use serde::Serialize;

use crate::{PublishedVersion, VersionRecord};

#[derive(Clone, Debug, Default)]
pub struct Policy {
    /// Only this model's versions are judged.
    pub name: Option<String>,
    /// Of each name.
    pub keep_newest: usize,
    /// What the fleet wants, leases or pins, under any name.
    pub in_use: BTreeSet<Digest>,
    /// How long a version stays retired. `None` if `in_use` may lack something, and then nothing is retired or freed.
    pub grace: Option<Duration>,
    /// `in_use` does not reach back a whole grace, so nothing is freed.
    pub is_too_soon: bool,
    pub deletes_files: bool,
    /// Some nodes were excused from answering, so no upload is deleted.
    pub is_partial: bool,
    /// Whether a version is in use if an agent of any fleet objects to its freeing.
    pub heeds_objections: bool,
}

/// What `gc` does with one version.
#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    #[serde(flatten)]
    pub version: PublishedVersion,
    /// Those that stand for it, as `untag` takes them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub urls: Vec<String>,
    #[serde(flatten)]
    pub fate: Fate,
    pub freed_bytes: u64,
    #[serde(flatten)]
    pub unneeded: Unneeded,
    /// Why that could not be done. The next run tries again.
    pub error: Option<String>,
    /// Why it stays retired, though it is due.
    #[serde(skip)]
    pub hold: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Unneeded {
    #[serde(rename = "unneeded_folders", skip_serializing_if = "BTreeSet::is_empty")]
    pub folders: BTreeSet<String>,
    /// Those that lie among others.
    #[serde(rename = "unneeded_files", skip_serializing_if = "BTreeSet::is_empty")]
    pub files: BTreeSet<String>,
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
    /// A published URL stands for it.
    Url,
    InUse,
    Newest,
    /// It may be in use.
    Doubt,
}

impl Verdict {
    pub(super) fn new(version: PublishedVersion, urls: Vec<String>, fate: Fate) -> Self {
        Self { version, urls, fate, freed_bytes: 0, unneeded: Unneeded::default(), error: None, hold: None }
    }

    pub(super) fn of_freed(model: &ModelRef, record: &VersionRecord) -> Self {
        let version = PublishedVersion { model: model.clone(), tags: Vec::new(), record: record.clone() };
        Self::new(version, Vec::new(), Fate::Free)
    }
}

impl Unneeded {
    pub fn is_empty(&self) -> bool {
        self.folders.is_empty() && self.files.is_empty()
    }
}

impl Fate {
    pub fn is_kept(self) -> bool {
        matches!(self, Self::Keep(_) | Self::Restore(_))
    }
}

/// Leaves out the versions of other models.
///
/// The newest are kept both by when they were first published and by when they were last. So to publish a version again
/// protects it, and displaces none that came after it. Those of one second cannot be ordered, so they are kept together.
pub fn judge(
    versions: &[PublishedVersion],
    urls: &BTreeMap<ModelRef, Vec<String>>,
    policy: &Policy,
    now: u64,
) -> Vec<Verdict> {
    let dates =
        |it: &VersionRecord| [it.first_published(), it.published_unix_seconds].into_iter().enumerate();
    let mut times = BTreeMap::<_, Vec<_>>::new();
    for PublishedVersion { model, record, .. } in versions {
        dates(record).for_each(|(kind, time)| times.entry((&model.name, kind)).or_default().push(time));
    }
    times.values_mut().for_each(|it| it.sort_by(|a, b| b.cmp(a)));
    // On a mount that ignores letter case, `llama:prod` leads to the record of `Llama`.
    let caseless = |it: &ModelRef| (it.name.to_lowercase(), it.digest);
    let tagged =
        BTreeSet::from_iter(versions.iter().filter(|it| !it.tags.is_empty()).map(|it| caseless(&it.model)));
    let with_url = BTreeSet::from_iter(urls.keys().map(caseless));
    let fate = |PublishedVersion { model, record, .. }: &PublishedVersion| {
        let is_new =
            |(kind, time)| times[&(&model.name, kind)].partition_point(|&it| it > time) < policy.keep_newest;
        let reason = tagged.contains(&caseless(model)).then_some(Reason::Tagged);
        let reason = reason.or(with_url.contains(&caseless(model)).then_some(Reason::Url));
        let reason = reason.or(policy.in_use.contains(&model.digest).then_some(Reason::InUse));
        let reason = reason.or(dates(record).any(is_new).then_some(Reason::Newest));
        match (reason, record.retired_unix_seconds, policy.grace) {
            (Some(reason), None, _) => Fate::Keep(reason),
            (Some(reason), Some(_), _) => Fate::Restore(reason),
            (None, None, None) => Fate::Keep(Reason::Doubt),
            (None, None, Some(_)) => Fate::Retire,
            // Only its record leads to a copy that we made, so the two go together.
            (None, Some(_), _) if record.has_upload() && (!policy.deletes_files || policy.is_partial) => {
                Fate::Wait
            }
            (None, Some(_), _) if policy.is_too_soon => Fate::Wait,
            (None, Some(since), Some(grace)) if since.saturating_add(grace.as_secs()) <= now => Fate::Free,
            (None, Some(_), _) => Fate::Wait,
        }
    };
    let verdict = |it: &PublishedVersion| {
        Verdict::new(it.clone(), urls.get(&it.model).cloned().unwrap_or_default(), fate(it))
    };
    let is_judged = |it: &&PublishedVersion| policy.name.as_ref().is_none_or(|only| *only == it.model.name);
    versions.iter().filter(is_judged).map(verdict).collect()
}
