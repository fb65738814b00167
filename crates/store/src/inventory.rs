//! Every version and tag of a store. `gc` deletes by this, so what cannot be read is damage, and never absence.
//!
//! A listing may pass over a file that is replaced meanwhile. So tags are also found by their moves, and records by the
//! files beside them.

use std::collections::{BTreeMap, BTreeSet};

use chainload_model::ModelRef;
use futures::{StreamExt, TryFutureExt, stream};
use serde::Serialize;

use crate::{
    Store, StoreError, Tag, VersionRecord,
    backend::Backend,
    confirmation::Confirmation,
    gc::{Clock, Mark},
    layout::{OWN_FOLDER, record_path},
    location::is_note,
    moves::announced::Announced,
    retry::retrying,
    sweep::LIFE_SECONDS,
};

const RECORDS_IN_FLIGHT: usize = 16;

#[derive(Clone, Debug, Serialize)]
pub struct PublishedVersion {
    pub model: ModelRef,
    pub tags: Vec<String>,
    #[serde(flatten)]
    pub record: VersionRecord,
}

/// What `versions` found.
#[derive(Debug)]
pub struct Catalog {
    pub versions: Vec<PublishedVersion>,
    /// Why each tag or record that is not in the list could not be read.
    pub damage: Vec<StoreError>,
}

/// What lies under `versions/` for one version.
#[derive(Default)]
pub struct Entries {
    /// As it is stored. `None` if a publisher has yet to write it, or it is freed.
    pub record: Option<VersionRecord>,
    /// Their paths.
    pub notes: BTreeSet<String>,
    pub confirmations: BTreeSet<Confirmation>,
    /// Their paths, with those of earlier retirements.
    pub marks: BTreeSet<String>,
    /// Whether the stored record has [`Mark::Closed`].
    pub is_closed: bool,
    /// A tag whose unfinished move may yet name it.
    pub awaited_by: Option<Tag>,
    /// Why its record, in a directory, is not ours to read. That is no damage, since users may share a store.
    pub denial: Option<StoreError>,
    /// The stored record, if it has [`Mark::Freed`].
    freed: Option<VersionRecord>,
    pub clock: Clock,
}

impl Entries {
    /// The record of a freed version of which `gc` may have more to delete.
    pub fn unfinished(&self) -> Option<&VersionRecord> {
        self.freed.as_ref().filter(|_| self.is_closed && self.contested().is_none())
    }

    /// The record of a freed version that somebody may yet write anew, having looked just before the mark landed.
    /// Such a one has left a confirmation first, and is waited for as long as a sweep is.
    pub fn contested(&self) -> Option<&VersionRecord> {
        let is_recent =
            |it: &&Confirmation| self.clock.earliest().saturating_sub(it.unix_seconds()) < LIFE_SECONDS;
        let mut recent = self.confirmations.iter().filter(is_recent);
        self.freed.as_ref().filter(|stored| recent.any(|it| it.overrules(stored)))
    }

    /// The paths of the notes and confirmations that tell nothing new to a retired record. Any other is a later publisher's.
    pub fn known_to(&self, model: &ModelRef, stored: &VersionRecord) -> Vec<String> {
        let notes = stored.places().map(|it| it.note(model).0).filter(|it| self.notes.contains(it));
        let known = self.confirmations.iter().filter(|it| !it.overrules(stored));
        notes.chain(known.map(|it| it.path(model))).collect()
    }

    /// Such versions pile up, so their records are not read. A publisher would have left a note and a confirmation.
    fn is_cleared(&self) -> bool {
        let is_final = |path: &String| path.rsplit('.').next().and_then(Mark::parse) == Some(Mark::Freed);
        let is_bare = self.notes.is_empty() && self.confirmations.is_empty();
        is_bare && !self.marks.is_empty() && self.marks.iter().all(is_final)
    }
}

impl Store {
    /// Every published version, or those of one name: by name, and newest first.
    pub async fn versions(&self, name: Option<&str>) -> Result<Catalog, StoreError> {
        let (catalog, entries) = self.inventory(name, name).await?;
        warn_of_private(&entries);
        Ok(catalog)
    }

    /// A private record is damage only if it is of the name that was `asked` about.
    pub(crate) async fn inventory(
        &self,
        name: Option<&str>,
        asked: Option<&str>,
    ) -> Result<(Catalog, BTreeMap<ModelRef, Entries>), StoreError> {
        let (mut versions, mut damage) = (Vec::new(), Vec::new());
        let is_wanted = |other: &str| name.is_none_or(|name| name == other);
        let tag_files = self.entries("tags").await?;
        let announced = Announced::among(&tag_files);
        let mut labels = self.labels(&tag_files, is_wanted, &mut damage).await?;
        let mut all = BTreeMap::from_iter(labels.keys().map(|it| (it.clone(), Entries::default())));
        for entry in self.entries("versions").await? {
            let Some((name, rest)) = entry.split_once('@').filter(|it| is_wanted(it.0)) else { continue };
            let (digest, ending) = rest.split_once('.').unwrap_or((rest, ""));
            let Ok(model) = format!("{name}@{digest}").parse() else { continue };
            let entries = all.entry(model).or_default();
            entries.notes.extend(is_note(ending).then(|| format!("{OWN_FOLDER}/versions/{entry}")));
            entries.marks.extend(Mark::parse(ending).map(|_| format!("{OWN_FOLDER}/versions/{entry}")));
            entries.confirmations.extend(Confirmation::parse(ending));
        }
        all.retain(|model, entries| labels.contains_key(model) || !entries.is_cleared());
        // A folder that denies every look is damage, and says nothing of who owns its entries.
        let has_modes = async |model: &ModelRef| match &*self.backend {
            Backend::Directory(directory) => directory.shows(&record_path(model)).await,
            _ => false,
        };
        let read = async |model: &ModelRef| match self
            .unless_absent(&record_path(model), || retrying(|| self.record_unless(&[], model)))
            .await
        {
            Err(denial @ StoreError::Denied { .. })
                if asked != Some(&model.name) && has_modes(model).await =>
            {
                Ok(Found::Private(denial))
            }
            outcome => outcome.map(Found::from),
        };
        let records = sort_out(all.keys().map(read), &mut damage).await?;
        for ((model, entries), record) in all.iter_mut().zip(records) {
            let tags = labels.remove(model).unwrap_or_default();
            entries.awaited_by = announced.tag_of(model).cloned();
            let has = |mark: Mark, stored: &_| {
                mark.path(model, stored).is_some_and(|it| entries.marks.contains(&it))
            };
            entries.is_closed = matches!(&record, Found::Sound(stored) if has(Mark::Closed, stored));
            let record = match record {
                Found::Sound(stored) if has(Mark::Freed, &stored) => {
                    entries.freed = Some(stored);
                    Found::Absent
                }
                other => other,
            };
            match record {
                Found::Sound(stored) => {
                    let record = entries.record.insert(stored).clone().in_view_of(&entries.confirmations);
                    versions.push(PublishedVersion { model: model.clone(), tags, record });
                }
                Found::Absent => damage.extend(tags.iter().map(|label| {
                    StoreError::Invalid(format!(
                        "the tag {}:{label} names {model}, which is not published; \
                         set it with `chainload tag`, or remove it with `chainload untag`",
                        model.name
                    ))
                })),
                Found::Private(denial) => entries.denial = Some(denial),
                Found::Damaged => {}
            }
        }
        versions.sort_by_key(|version| {
            (version.model.name.clone(), std::cmp::Reverse(version.record.published_unix_seconds))
        });
        Ok((Catalog { versions, damage }, all))
    }

    async fn labels(
        &self,
        entries: &[String],
        is_wanted: impl Fn(&str) -> bool,
        damage: &mut Vec<StoreError>,
    ) -> Result<BTreeMap<ModelRef, Vec<String>>, StoreError> {
        let mut heads = BTreeMap::new();
        for entry in entries {
            let [name, label, ..] = Vec::from_iter(entry.split('@'))[..] else { continue };
            let tag = format!("{name}:{label}").parse::<Tag>().ok().filter(|_| is_wanted(name));
            let Some(tag) = tag else { continue };
            let has_moves = format!("{OWN_FOLDER}/tags/{entry}").starts_with(&tag.moves_path());
            let head = if has_moves { tag.moves_path() } else { tag.path() };
            let known = heads.entry(tag.path()).or_insert((head.clone(), tag));
            known.0 = head.max(known.0.clone());
        }
        let tags = BTreeMap::from_iter(heads.into_values());
        let reads = tags
            .iter()
            .map(|(path, tag)| self.unless_absent(path, move || self.resolve(tag)).map_ok(Found::from));
        let mut labels = BTreeMap::<_, Vec<_>>::new();
        for (tag, found) in tags.values().zip(sort_out(reads, damage).await?) {
            if let Found::Sound(model) = found {
                labels.entry(model).or_default().push(tag.label.clone());
            }
        }
        Ok(labels)
    }

    /// What `read` makes of the file at `path`. A mount may deny having a file that it lists, which is then damage.
    pub(crate) async fn unless_absent<T, F: Future<Output = Result<T, StoreError>>>(
        &self,
        path: &str,
        read: impl Fn() -> F,
    ) -> Result<Option<T>, StoreError> {
        let found = |outcome: Result<T, StoreError>| match outcome {
            Err(error) if error.is_not_found() => Ok(None),
            outcome => outcome.map(Some),
        };
        if let sound @ Some(_) = found(read().await)? {
            return Ok(sound);
        }
        let (folder, name) = path.rsplit_once('/').expect("it is in our folder");
        let is_missing =
            || async { retrying(|| self.read(path, 0, 1)).await.is_err_and(|it| it.is_not_found()) };
        if is_missing().await
            && retrying(|| self.names_in(folder)).await?.iter().any(|it| it == name)
            && is_missing().await
        {
            return Err(StoreError::Invalid(format!(
                "{path} is listed, but cannot be read; check the store"
            )));
        }
        found(read().await)
    }
}

enum Found<T> {
    Sound(T),
    Absent,
    Damaged,
    Private(StoreError),
}

impl<T> From<Option<T>> for Found<T> {
    fn from(found: Option<T>) -> Self {
        found.map_or(Self::Absent, Self::Sound)
    }
}

pub fn warn_of_private(entries: &BTreeMap<ModelRef, Entries>) {
    let mut private = entries.iter().filter(|it| it.1.denial.is_some());
    if let Some((first, _)) = private.next() {
        let count = 1 + private.count();
        tracing::warn!("leaving out {count} version(s) that you may not read, such as {first}");
    }
}

/// One bad or private entry does not hide the rest.
async fn sort_out<T>(
    reads: impl Iterator<Item = impl Future<Output = Result<Found<T>, StoreError>>>,
    damage: &mut Vec<StoreError>,
) -> Result<Vec<Found<T>>, StoreError> {
    let (mut reads, mut all) = (stream::iter(reads).buffered(RECORDS_IN_FLIGHT), Vec::new());
    while let Some(read) = reads.next().await {
        all.push(match read {
            Err(
                error @ (StoreError::Damaged { .. } | StoreError::Invalid(_) | StoreError::Denied { .. }),
            ) => {
                damage.push(error);
                Found::Damaged
            }
            read => read?,
        });
    }
    Ok(all)
}
