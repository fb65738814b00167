//! What a store says about itself: manifests, version records and tags.

use std::{collections::BTreeMap, fmt, str::FromStr, time::SystemTime};

use chainload_model::{Digest, Manifest, ModelRef, ShortRef, check_name};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use serde::{Deserialize, Serialize};

use crate::{
    Store, StoreError,
    backend::{Backend, OWN_FOLDER, parse_path},
    is_source,
    retry::retrying,
};

/// About 200 bytes for each file of an OCI artifact.
const MAX_RECORD_BYTES: usize = 4 << 20;
const MAX_FOLDER_BYTES: usize = 4096;
const RECORDS_IN_FLIGHT: usize = 16;

/// Writing this is what publishes a version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRecord {
    #[serde(flatten)]
    pub location: Location,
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
}

#[derive(Clone, Debug, Serialize)]
pub struct PublishedVersion {
    pub model: ModelRef,
    pub tags: Vec<String>,
    #[serde(flatten)]
    pub record: VersionRecord,
}

/// `NAME:TAG`: a movable pointer to one version of that name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tag {
    name: String,
    label: String,
}

impl Store {
    /// One attempt, like [`Self::read`].
    pub async fn manifest(&self, model: &ModelRef) -> Result<Manifest, StoreError> {
        let path = manifest_path(model.digest);
        let bytes = self.read_whole(&path, Manifest::MAX_ENCODED_BYTES).await.map_err(unknown(model))?;
        Manifest::decode(&bytes, model.digest).map_err(|cause| StoreError::damaged(path, cause))
    }

    /// One attempt, like [`Self::read`].
    pub async fn locate(&self, model: &ModelRef) -> Result<Location, StoreError> {
        Ok(self.record(model).await?.location)
    }

    async fn record(&self, model: &ModelRef) -> Result<VersionRecord, StoreError> {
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
        let record = VersionRecord {
            location,
            files: manifest.files().len(),
            bytes: manifest.total_bytes(),
            published_unix_seconds: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(),
        };
        let record = serde_json::to_vec(&record).expect("a record is plain data");
        if record.len() > MAX_RECORD_BYTES {
            return Err(StoreError::Invalid(
                "the artifact has too many files; publish a part with --include".into(),
            ));
        }
        self.write(&manifest_path(model.digest), manifest.encode()).await?;
        self.write(&record_path(&model), record).await?;
        Ok(model)
    }

    /// The published versions that `short` could mean. One attempt, and it takes a store that can be listed.
    pub async fn candidates(&self, short: &ShortRef) -> Result<Vec<ModelRef>, StoreError> {
        let parent = short.name().rfind('/').map_or("", |at| &short.name()[..=at]);
        let folder = parse_path(&format!("{OWN_FOLDER}/versions/{parent}"))?;
        let names = match &*self.backend {
            Backend::Directory(directory) => directory.names_in(&folder).await?,
            Backend::Remote(remote) => remote.names_in(&folder).await?,
        };
        let models = names.into_iter().filter_map(|name| format!("{parent}{name}").parse().ok());
        Ok(models.filter(|model| short.matches(model)).collect())
    }

    /// Every published version, or those of one name: by name, and newest first.
    pub async fn versions(&self, name: Option<&str>) -> Result<Vec<PublishedVersion>, StoreError> {
        let wanted = |other: &str| name.is_none_or(|name| name == other);
        let tags = self.entries("tags").await?.into_iter();
        let tags = tags.filter_map(|entry| entry.replace('@', ":").parse::<Tag>().ok());
        let mut resolved = stream::iter(tags.filter(|tag| wanted(&tag.name)))
            .map(|tag| async move { self.resolve(&tag).await.map(|model| (model, tag.label)) })
            .buffered(RECORDS_IN_FLIGHT);
        let mut labels = BTreeMap::<ModelRef, Vec<String>>::new();
        while let Some((model, label)) = resolved.try_next().await? {
            labels.entry(model).or_default().push(label);
        }

        let models = self.entries("versions").await?.into_iter();
        let models = models.filter_map(|entry| entry.parse::<ModelRef>().ok());
        let describe = |model: ModelRef| {
            let tags = labels.remove(&model).unwrap_or_default();
            async move { Ok(PublishedVersion { record: retrying(|| self.record(&model)).await?, model, tags }) }
        };
        let versions = stream::iter(models.filter(|model| wanted(&model.name))).map(describe);
        let mut versions: Vec<_> = versions.buffered(RECORDS_IN_FLIGHT).try_collect().await?;
        versions.sort_by_key(|version| {
            (version.model.name.clone(), std::cmp::Reverse(version.record.published_unix_seconds))
        });
        Ok(versions)
    }

    /// Points `NAME:label` at a published version, atomically.
    pub async fn tag(&self, model: &ModelRef, label: &str) -> Result<Tag, StoreError> {
        let tag: Tag = format!("{}:{label}", model.name).parse()?;
        retrying(|| self.record(model)).await?;
        self.write(&tag.path(), format!("{}\n", model.digest).into_bytes()).await?;
        Ok(tag)
    }

    pub async fn resolve(&self, tag: &Tag) -> Result<ModelRef, StoreError> {
        let path = tag.path();
        let bytes = match retrying(|| self.read_whole(&path, MAX_RECORD_BYTES)).await {
            Err(StoreError::Missing(_)) => return Err(StoreError::UnknownTag(tag.to_string())),
            other => other?,
        };
        let digest = String::from_utf8_lossy(&bytes).trim().parse().map_err(|cause| {
            StoreError::Invalid(format!("the tag {tag} is damaged ({cause}); set it with `chainload tag`"))
        })?;
        Ok(ModelRef { name: tag.name.clone(), digest })
    }

    async fn write(&self, path: &str, bytes: Vec<u8>) -> Result<(), StoreError> {
        let (objects, path) = (self.objects()?, parse_path(path)?);
        let payload = object_store::PutPayload::from(bytes);
        let put = || async {
            objects.put(&path, payload.clone()).await.map_err(|error| StoreError::from_objects(&path, error))
        };
        retrying(put).await.map(drop)
    }

    /// The sorted paths under one of our folders, relative to it.
    async fn entries(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        let (objects, folder) = (self.objects()?, parse_path(&format!("{OWN_FOLDER}/{folder}"))?);
        let list = || async {
            let found = objects.list(Some(&folder)).try_collect::<Vec<_>>().await;
            found.map_err(|error| StoreError::from_objects(&folder, error))
        };
        let (found, prefix) = (retrying(list).await?, format!("{folder}/"));
        let entries = found.iter().filter_map(|object| object.location.as_ref().strip_prefix(&prefix));
        let mut entries: Vec<_> = entries.map(str::to_owned).collect();
        entries.sort();
        Ok(entries)
    }
}

impl VersionRecord {
    pub fn decode(bytes: &[u8]) -> Result<Self, String> {
        let record: Self = serde_json::from_slice(bytes).map_err(|error| error.to_string())?;
        let Location { folder, elsewhere } = &record.location;
        if folder.len() > MAX_FOLDER_BYTES {
            return Err("its folder's name is too long".to_owned());
        }
        let is_inside = parse_path(folder).is_ok_and(|parsed| parsed.as_ref() == folder);
        let is_at_source = |place: &String| is_source(place) && !place.split('/').any(|part| part == "..");
        if !(is_inside || is_at_source(folder)) || !elsewhere.values().all(is_at_source) {
            return Err(format!("its folder {folder:?} is not inside the store"));
        }
        Ok(record)
    }
}

impl Location {
    /// What to give [`Store::read`] for a file of the manifest.
    pub fn path_of(&self, file: &str) -> String {
        match self.elsewhere.get(file) {
            Some(place) => place.clone(),
            None if self.folder.is_empty() => file.to_owned(),
            None => format!("{}/{file}", self.folder),
        }
    }
}

impl Tag {
    fn path(&self) -> String {
        format!("{OWN_FOLDER}/tags/{}@{}", self.name, self.label)
    }
}

impl FromStr for Tag {
    type Err = StoreError;

    fn from_str(text: &str) -> Result<Self, StoreError> {
        let is_label = |label: &str| check_name(label).is_ok() && label.len() <= 64 && !label.contains('/');
        match text.split_once(':') {
            Some((name, label)) if check_name(name).is_ok() && is_label(label) => {
                Ok(Self { name: name.to_owned(), label: label.to_owned() })
            }
            _ => Err(StoreError::Invalid(format!(
                "`{text}` is not a tag; use NAME:TAG, where TAG is up to 64 letters, digits and `._-`"
            ))),
        }
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.name, self.label)
    }
}

fn manifest_path(digest: Digest) -> String {
    format!("{OWN_FOLDER}/manifests/{digest}")
}

fn record_path(model: &ModelRef) -> String {
    format!("{OWN_FOLDER}/versions/{model}")
}

fn unknown(model: &ModelRef) -> impl Fn(StoreError) -> StoreError {
    |error| if error.is_not_found() { StoreError::UnknownVersion(model.clone()) } else { error }
}
