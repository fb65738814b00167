//! A version's record: the places where its files lie. Publishing adds a place, and forgets none.
//!
//! Beside the record, each place has a note of its own, which no publisher overwrites with another. The record is all
//! that an agent needs as a rule. The notes mend a record that has lost a place.

use std::collections::{BTreeMap, BTreeSet};

use chainload_model::{DifferenceName, Digest, FileEntry, Manifest, ModelRef};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::{
    Confirmation, Store, StoreError,
    backend::{Backend, OWN_FOLDER, parse_path},
    catalog::unknown,
    gc::Mark,
    is_source, retrying,
};

/// About 200 bytes for each link, and for each file of an OCI artifact.
const MAX_RECORD_BYTES: usize = 4 << 20;
const MAX_FOLDER_BYTES: usize = 4096;
/// A chunk that is bad everywhere is read from each.
const MAX_FALLBACKS: usize = 31;
/// Of those that the record lacks.
const MAX_NOTES: usize = 32;
const NOTE_DIGITS: usize = 16;
const FILES_AT_ONCE: usize = 8;
/// Somebody waits for these.
const CONFIRMATIONS_AT_ONCE: usize = 32;

/// Writing this is what publishes a version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRecord {
    #[serde(flatten)]
    pub location: Location,
    /// For when `location` fails, in the order in which they are tried.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub fallbacks: Vec<Location>,
    pub files: usize,
    pub bytes: u64,
    /// The latest time.
    pub published_unix_seconds: u64,
    /// If that was an earlier one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_published_unix_seconds: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retired_unix_seconds: Option<u64>,
    /// Those that its writer knew of. `None` if that was an earlier build.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub confirmations: Option<BTreeSet<Confirmation>>,
    /// The codings in which the store also kept the version, when this was written.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub packs: BTreeSet<String>,
}

/// Where a version's files lie.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// A folder of the store, empty for its root; or one commit or digest at a source.
    pub folder: String,
    /// The files that are not at `{folder}/{file}`, because a registry knows them by digest.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub elsewhere: BTreeMap<String, String>,
    /// Where in the store the folder's links led when it was published.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub targets: BTreeMap<String, String>,
}

fn is_loss(error: &StoreError) -> bool {
    matches!(error, StoreError::Missing(_) | StoreError::Shrunk(_))
}

impl Store {
    /// The place to read first. One attempt, like [`Self::read`].
    pub async fn locate(&self, model: &ModelRef) -> Result<Location, StoreError> {
        Ok(self.record(model).await?.location)
    }

    /// Fails if a file is gone, or cut short, in every place of the version. A place that is in doubt counts as sound.
    pub async fn check_files(&self, model: &ModelRef, manifest: &Manifest) -> Result<(), StoreError> {
        let record = self.record(model).await?;
        let check = |file: FileEntry| {
            let paths = Vec::from_iter(record.places().map(|place| place.path_of(&file.path)));
            async move {
                let mut losses = Vec::new();
                for path in paths {
                    match self.look_for(&path, file.size).await {
                        Err(loss) if is_loss(&loss) => losses.push(loss),
                        _ => return Ok(()),
                    }
                }
                Err(losses.remove(0))
            }
        };
        let files = manifest.files().iter().filter(|file| file.size > 0).cloned();
        stream::iter(Vec::from_iter(files)).map(check).buffer_unordered(FILES_AT_ONCE).try_collect().await
    }

    /// Like [`Self::check_files`], but it also fails if a file is in doubt. It calls `on_file` for each that it confirms.
    pub async fn confirm_files(
        &self,
        model: &ModelRef,
        manifest: &Manifest,
        on_file: impl Fn(),
    ) -> Result<(), StoreError> {
        let record = retrying(|| self.record(model)).await?;
        let confirm = |file: FileEntry| {
            let paths = Vec::from_iter(record.places().map(|place| place.path_of(&file.path)));
            async move {
                let mut errors = Vec::new();
                for path in paths {
                    match self.confirm_file(&path, file.size).await {
                        Ok(()) => return Ok(()),
                        Err(error) => errors.push(error),
                    }
                }
                // It is lost only if no place is in doubt.
                errors.into_iter().min_by_key(is_loss).map_or(Ok(()), Err)
            }
        };
        let files = Vec::from_iter(manifest.files().iter().filter(|file| file.size > 0).cloned());
        stream::iter(files)
            .map(confirm)
            .buffer_unordered(CONFIRMATIONS_AT_ONCE)
            .inspect(|_| on_file())
            .try_collect()
            .await
    }

    async fn confirm_file(&self, path: &str, size: u64) -> Result<(), StoreError> {
        match self.look_for(path, size).await {
            // A server may answer a look oddly, and still serve reads.
            Err(error) if !is_loss(&error) => retrying(|| self.read(path, size - 1, 1)).await.map(drop),
            outcome => outcome,
        }
    }

    /// A server is asked for no bytes, since a domain is to read each only once.
    async fn look_for(&self, path: &str, size: u64) -> Result<(), StoreError> {
        match &*self.backend {
            _ if is_source(path) => Ok(()),
            Backend::Directory(_) => self.read(path, size - 1, 1).await.map(drop),
            Backend::Remote(remote) => remote.look_for(&parse_path(path)?, size).await,
        }
    }

    /// For a chunk that is missing or changed at `failed`: looks the version up again, and tries its other places.
    /// Gives the first that has the right bytes, and those. An error is worth another try.
    pub async fn read_elsewhere(
        &self,
        model: &ModelRef,
        failed: &Location,
        file: &str,
        (offset, len, hash): (u64, u32, Digest),
    ) -> Result<Option<(Location, Vec<u8>)>, StoreError> {
        let record = match self.record(model).await {
            Err(error) if error.is_permanent() => return Ok(None),
            record => record?,
        };
        let (failed, mut outcome) = (failed.path_of(file), Ok(None));
        let mut try_at = async |place: Location| {
            let path = Some(place.path_of(file)).filter(|path| *path != failed)?;
            match self.read(&path, offset, len).await {
                Ok(bytes) if Digest::of(&bytes) == hash => return Some((place, bytes)),
                Err(error) if !error.is_permanent() => outcome = Err(error),
                _ => {}
            }
            None
        };
        for place in record.places() {
            if let found @ Some(_) = try_at(place.clone()).await {
                return Ok(found);
            }
        }
        // An agent's store need not offer listings, and may refuse them in any way.
        let notes = match self.notes(model).await {
            Ok(notes) => notes,
            Err(_) => self.follow_trails(model).await?,
        };
        for note in record.lacks(model, &notes) {
            let Some(place) = self.read_note(note).await? else { continue };
            if let found @ Some(_) = try_at(place).await {
                return Ok(found);
            }
        }
        outcome.map_err(|error| StoreError::Unavailable {
            path: failed,
            cause: format!("it is gone or has changed, and another place of the version fails too: {error}"),
        })
    }

    /// One attempt, like [`Self::read`].
    pub async fn record(&self, model: &ModelRef) -> Result<VersionRecord, StoreError> {
        self.record_unless(Mark::BOTH, model).await
    }

    /// With any of the `marks`, the version is unknown.
    pub(crate) async fn record_unless(
        &self,
        marks: &[Mark],
        model: &ModelRef,
    ) -> Result<VersionRecord, StoreError> {
        if let Some(name) = DifferenceName::parse(&model.name) {
            return Ok(crate::difference::record(name));
        }
        let path = record_path(model);
        let decode = |bytes: &[u8]| VersionRecord::decode(bytes).map_err(|it| StoreError::damaged(&path, it));
        let stored = self.read_decoded(&path, MAX_RECORD_BYTES, decode).await.map_err(unknown(model))?;
        for &mark in marks {
            if Box::pin(self.has_mark(mark, model, &stored)).await? {
                return Err(StoreError::UnknownVersion(model.clone()));
            }
        }
        Ok(stored)
    }

    /// The paths of the version's notes.
    pub(crate) async fn notes(&self, model: &ModelRef) -> Result<BTreeSet<String>, StoreError> {
        let endings = self.beside_record(model).await?.into_iter().filter(|it| is_note(it));
        Ok(endings.map(|ending| format!("{}.{ending}", record_path(model))).collect())
    }

    /// What follows the record's name, and a dot, in the names of other files.
    pub(crate) async fn beside_record(&self, model: &ModelRef) -> Result<Vec<String>, StoreError> {
        let start = record_path(model) + ".";
        let (folder, start) = start.rsplit_once('/').expect("it is in our folder");
        let names = self.names_in(folder).await?;
        Ok(names.iter().filter_map(|it| it.strip_prefix(start)).map(Into::into).collect())
    }

    /// `None` if the note is gone or damaged.
    pub(crate) async fn read_note(&self, path: &str) -> Result<Option<Location>, StoreError> {
        let decode = |bytes: &[u8]| serde_json::from_slice(bytes).map_err(|it| StoreError::damaged(path, it));
        match self.read_decoded(path, MAX_RECORD_BYTES, decode).await {
            Err(error) if error.is_permanent() => Ok(None),
            place => Ok(Some(place?).filter(|place: &Location| place.check().is_ok())),
        }
    }
}

impl VersionRecord {
    pub fn decode(bytes: &[u8]) -> Result<Self, String> {
        let record: Self = serde_json::from_slice(bytes).map_err(|error| error.to_string())?;
        if record.fallbacks.len() > MAX_FALLBACKS {
            return Err("it names too many places".to_owned());
        }
        record.fallbacks.iter().chain([&record.location]).try_for_each(Location::check)?;
        Ok(record)
    }

    pub(crate) fn encode(&self) -> Result<Vec<u8>, StoreError> {
        let bytes = serde_json::to_vec(self).expect("a record is plain data");
        let advice = "there are too many links, or files in an artifact; publish a part with --include";
        if bytes.len() > MAX_RECORD_BYTES { Err(StoreError::Invalid(advice.into())) } else { Ok(bytes) }
    }

    pub fn places(&self) -> impl Iterator<Item = &Location> {
        [&self.location].into_iter().chain(&self.fallbacks)
    }

    pub fn has_upload(&self) -> bool {
        self.places().any(|place| crate::publish::is_upload(&place.folder))
    }

    pub(crate) fn first_published(&self) -> u64 {
        self.first_published_unix_seconds.unwrap_or(self.published_unix_seconds)
    }

    pub(crate) fn add_publishing(&mut self, unix_seconds: u64) {
        let first = self.first_published().min(unix_seconds);
        self.published_unix_seconds = self.published_unix_seconds.max(unix_seconds);
        self.first_published_unix_seconds = (first < self.published_unix_seconds).then_some(first);
    }

    /// Whether both tell of one retirement, of the same places.
    pub(crate) fn is_retired_as(&self, other: &Self) -> bool {
        self.retired_unix_seconds == other.retired_unix_seconds && self.places().eq(other.places())
    }

    pub(crate) fn is_full(&self) -> bool {
        self.fallbacks.len() == MAX_FALLBACKS
    }

    /// Those of `notes` whose places it does not name.
    pub(crate) fn lacks<'a>(&self, model: &ModelRef, notes: &'a BTreeSet<String>) -> Vec<&'a String> {
        let named: BTreeSet<_> = self.places().map(|place| place.note(model).0).collect();
        notes.iter().filter(|&note| !named.contains(note)).take(MAX_NOTES).collect()
    }

    /// Its own places stay in front, but any in the store come before any at a source. Returns those that found no room.
    pub(crate) fn add(&mut self, others: impl IntoIterator<Item = Location>) -> Vec<Location> {
        let mut places = Vec::from_iter(self.places().cloned());
        for place in others {
            if !places.contains(&place) {
                places.push(place);
            }
        }
        places.sort_by_key(|place| is_source(&place.folder));
        (self.location, self.fallbacks) = (places.remove(0), places);
        let mut forgotten = Vec::new();
        // The newest and the oldest are the likeliest to last, so one from the middle makes room.
        while self.fallbacks.len() > MAX_FALLBACKS || (self.encode().is_err() && !self.fallbacks.is_empty()) {
            forgotten.push(self.fallbacks.remove((self.fallbacks.len() - 1) / 2));
        }
        forgotten
    }
}

impl Location {
    /// What to give [`Store::read`] for a file of the manifest.
    pub fn path_of(&self, file: &str) -> String {
        match self.elsewhere.get(file).or(self.targets.get(file)) {
            Some(place) => place.clone(),
            None if self.folder.is_empty() => file.to_owned(),
            None => format!("{}/{file}", self.folder),
        }
    }

    /// The path and the bytes of its note. The one follows from the other.
    pub(crate) fn note(&self, model: &ModelRef) -> (String, Vec<u8>) {
        let bytes = serde_json::to_vec(self).expect("a place is plain data");
        (format!("{}.{}", record_path(model), &Digest::of(&bytes).to_string()[..NOTE_DIGITS]), bytes)
    }

    fn check(&self) -> Result<(), String> {
        let Self { folder, elsewhere, targets } = self;
        if folder.len() > MAX_FOLDER_BYTES {
            return Err("its folder's name is too long".to_owned());
        }
        let is_inside = |place: &String| parse_path(place).is_ok_and(|parsed| parsed.as_ref() == place);
        let is_at_source = |place: &String| is_source(place) && !place.split('/').any(|part| part == "..");
        let are_files_sound = elsewhere.values().all(is_at_source) && targets.values().all(is_inside);
        if !(is_inside(folder) || is_at_source(folder)) || !are_files_sound {
            return Err(format!("its folder {folder:?} is not inside the store"));
        }
        Ok(())
    }
}

pub fn is_note(ending: &str) -> bool {
    ending.len() == NOTE_DIGITS
}

pub fn record_path(model: &ModelRef) -> String {
    format!("{OWN_FOLDER}/versions/{model}")
}
