//! A version's record: the places where its files lie. Publishing adds a place, and forgets none.

use std::{collections::BTreeMap, time::SystemTime};

use chainload_model::{Digest, Manifest, ModelRef};
use object_store::{ObjectStoreExt, PutMode, UpdateVersion};
use serde::{Deserialize, Serialize};

use crate::{
    Store, StoreError,
    backend::{Backend, OWN_FOLDER, parse_path},
    catalog::{manifest_path, unknown},
    is_source,
    retry::retrying,
};

/// About 200 bytes for each link, and for each file of an OCI artifact.
const MAX_RECORD_BYTES: usize = 4 << 20;
const MAX_FOLDER_BYTES: usize = 4096;
/// A chunk that is bad everywhere is read from each.
const MAX_FALLBACKS: usize = 31;

/// Writing this is what publishes a version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRecord {
    #[serde(flatten)]
    pub location: Location,
    /// For when `location` fails, in the order in which they are tried.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub fallbacks: Vec<Location>,
    pub files: usize,
    pub bytes: u64,
    pub published_unix_seconds: u64,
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

impl Store {
    /// The place to read first. One attempt, like [`Self::read`].
    pub async fn locate(&self, model: &ModelRef) -> Result<Location, StoreError> {
        Ok(self.record(model).await?.location)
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
        let places = match self.record(model).await {
            Err(error) if error.is_permanent() => return Ok(None),
            record => record?.places(),
        };
        let (failed, mut outcome) = (failed.path_of(file), Ok(None));
        for place in places.filter(|place| place.path_of(file) != failed) {
            match self.read(&place.path_of(file), offset, len).await {
                Ok(bytes) if Digest::of(&bytes) == hash => return Ok(Some((place, bytes))),
                Err(error) if !error.is_permanent() => outcome = Err(error),
                _ => {}
            }
        }
        outcome
    }

    pub(crate) async fn record(&self, model: &ModelRef) -> Result<VersionRecord, StoreError> {
        let path = record_path(model);
        let bytes = self.read_whole(&path, MAX_RECORD_BYTES).await.map_err(unknown(model))?;
        VersionRecord::decode(&bytes).map_err(|cause| StoreError::damaged(path, cause))
    }

    /// The manifest goes first, so an interruption leaves at most a manifest that no record names.
    pub(crate) async fn enter(
        &self,
        name: &str,
        manifest: &Manifest,
        location: Location,
    ) -> Result<ModelRef, StoreError> {
        let model = ModelRef { name: name.to_owned(), digest: manifest.digest() };
        // The links serve as a fallback, in case it is their targets that move.
        let by_links = Location { targets: BTreeMap::new(), ..location.clone() };
        let record = VersionRecord {
            fallbacks: Vec::from_iter((by_links != location).then_some(by_links)),
            location,
            files: manifest.files().len(),
            bytes: manifest.total_bytes(),
            published_unix_seconds: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(),
        };
        record.encode()?;
        self.write(&manifest_path(model.digest), manifest.encode()).await?;
        retrying(|| self.add_to_record(&model, record.clone())).await?;
        self.sync(&record_path(&model)).await?;
        Ok(model)
    }

    /// Publishers of a directory take turns. In a bucket, the write fails if another came between, and is tried again.
    async fn add_to_record(&self, model: &ModelRef, new: VersionRecord) -> Result<(), StoreError> {
        use object_store::Error::{AlreadyExists, NotFound, Precondition};
        let (objects, path) = (self.objects()?, parse_path(&record_path(model))?);
        let failed = |error| StoreError::from_objects(&path, error);
        let (_turn, mode) = match &*self.backend {
            Backend::Directory(directory) => (directory.lock().await, PutMode::Overwrite),
            Backend::Remote(_) => match objects.head(&path).await {
                Ok(it) => (None, PutMode::Update(UpdateVersion { e_tag: it.e_tag, version: it.version })),
                Err(NotFound { .. }) => (None, PutMode::Create),
                Err(error) => return Err(failed(error)),
            },
        };
        let record = match self.record(model).await {
            Ok(old) => new.with_places_of(old),
            Err(StoreError::UnknownVersion(_)) => new,
            Err(StoreError::Damaged { cause, .. }) => {
                tracing::warn!("replacing {path}, which is damaged: {cause}");
                new
            }
            Err(error) => return Err(error),
        };
        let payload = object_store::PutPayload::from(record.encode()?);
        match objects.put_opts(&path, payload.clone(), mode.into()).await {
            Err(error @ (AlreadyExists { .. } | Precondition { .. })) => Err(failed(error)),
            Err(error) if StoreError::is_unsupported(&error) => {
                objects.put(&path, payload).await.map(drop).map_err(failed)
            }
            outcome => outcome.map(drop).map_err(failed),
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

    fn encode(&self) -> Result<Vec<u8>, StoreError> {
        let bytes = serde_json::to_vec(self).expect("a record is plain data");
        let advice = "there are too many links, or files in an artifact; publish a part with --include";
        if bytes.len() > MAX_RECORD_BYTES { Err(StoreError::Invalid(advice.into())) } else { Ok(bytes) }
    }

    fn places(self) -> impl Iterator<Item = Location> {
        [self.location].into_iter().chain(self.fallbacks)
    }

    /// The newest place comes first, but any in the store before any at a source.
    fn with_places_of(mut self, old: Self) -> Self {
        let mut places = Vec::from_iter(self.clone().places());
        for place in old.places() {
            if !places.contains(&place) {
                places.push(place);
            }
        }
        places.sort_by_key(|place| is_source(&place.folder));
        (self.location, self.fallbacks) = (places.remove(0), places);
        // The first places are the likeliest to last, so one from the middle makes room.
        while self.fallbacks.len() > MAX_FALLBACKS || (self.encode().is_err() && !self.fallbacks.is_empty()) {
            let forgotten = self.fallbacks.remove((self.fallbacks.len() - 1) / 2).folder;
            tracing::warn!(
                "the version lies in too many places, so loads will no longer look in {forgotten}"
            );
        }
        self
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

pub fn record_path(model: &ModelRef) -> String {
    format!("{OWN_FOLDER}/versions/{model}")
}
