//! What a store says about itself: manifests, versions and tags.

use std::{collections::BTreeMap, fmt, str::FromStr};

use chainload_model::{Digest, Manifest, ManifestError, ModelRef, ShortRef, check_name};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStoreExt, PutMode, PutPayload, UpdateVersion};
use serde::Serialize;

use crate::{
    Store, StoreError, VersionRecord,
    backend::{Backend, OWN_FOLDER, parse_path},
    record::record_path,
    retry::retrying,
};

const MAX_TAG_BYTES: usize = 4096;
/// Each try at setting a tag in a bucket is lost only to another that succeeded.
const MAX_RIVALS: usize = 100;
const RECORDS_IN_FLIGHT: usize = 16;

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
        let decode = |bytes: &[u8]| {
            Manifest::decode(bytes, model.digest).map_err(|cause| match cause {
                // An earlier build may have published it, and the same files would be refused again.
                ManifestError::Folders => {
                    StoreError::Invalid(format!("the version cannot be loaded: {cause}"))
                }
                _ => StoreError::damaged(&path, cause),
            })
        };
        self.read_decoded(&path, Manifest::MAX_ENCODED_BYTES, decode).await.map_err(unknown(model))
    }

    /// Whether it is published here under any name. In doubt, it is not.
    pub async fn has_version(&self, version: Digest) -> bool {
        self.read(&manifest_path(version), 0, 1).await.is_ok()
    }

    /// Due before saying that something is not published: a mount point with nothing on it lacks everything.
    pub async fn check_is_mounted(&self) -> Result<(), StoreError> {
        match &*self.backend {
            Backend::Directory(directory) if directory.is_empty().await => Err(StoreError::Unavailable {
                path: self.to_string(),
                cause: "it is empty; check --store, and the mount".into(),
            }),
            _ => Ok(()),
        }
    }

    /// The published versions that `short` could mean. One attempt, and it takes a store that can be listed.
    pub async fn candidates(&self, short: &ShortRef) -> Result<Vec<ModelRef>, StoreError> {
        let parent = short.name().rfind('/').map_or("", |at| &short.name()[..=at]);
        let names = self.names_in(&format!("{OWN_FOLDER}/versions/{parent}")).await?;
        if names.is_empty() {
            self.check_is_mounted().await?;
        }
        let models = names.into_iter().filter_map(|name| format!("{parent}{name}").parse().ok());
        Ok(models.filter(|model| short.matches(model)).collect())
    }

    /// Every published version, or those of one name: by name, and newest first.
    pub async fn versions(&self, name: Option<&str>) -> Result<Vec<PublishedVersion>, StoreError> {
        let wanted = |other: &str| name.is_none_or(|name| name == other);
        let tags = self.entries("tags").await?.into_iter();
        let tags = tags.filter_map(|entry| entry.replace('@', ":").parse::<Tag>().ok());
        let mut resolved = stream::iter(tags.filter(|tag| wanted(&tag.name)))
            .map(
                |tag| async move { unless_damaged(self.resolve(&tag).await.map(|model| (model, tag.label))) },
            )
            .buffered(RECORDS_IN_FLIGHT);
        let mut labels = BTreeMap::<ModelRef, Vec<String>>::new();
        while let Some(found) = resolved.try_next().await? {
            found.into_iter().for_each(|(model, label)| labels.entry(model).or_default().push(label));
        }

        let models = self.entries("versions").await?.into_iter();
        let models = models.filter_map(|entry| entry.parse::<ModelRef>().ok());
        let describe = |model: ModelRef| {
            let tags = labels.remove(&model).unwrap_or_default();
            async move {
                let record = retrying(|| self.record(&model)).await;
                unless_damaged(record.map(|record| PublishedVersion { record, model, tags }))
            }
        };
        let versions = stream::iter(models.filter(|model| wanted(&model.name))).map(describe);
        let versions: Vec<_> = versions.buffered(RECORDS_IN_FLIGHT).try_collect().await?;
        let mut versions = Vec::from_iter(versions.into_iter().flatten());
        versions.sort_by_key(|version| {
            (version.model.name.clone(), std::cmp::Reverse(version.record.published_unix_seconds))
        });
        Ok(versions)
    }

    /// Points `NAME:label` at a published version, atomically.
    pub async fn tag(&self, model: &ModelRef, label: &str) -> Result<Tag, StoreError> {
        let tag: Tag = format!("{}:{label}", model.name).parse()?;
        match retrying(|| self.record(model)).await {
            Err(error) if error.is_not_found() => return self.check_is_mounted().await.and(Err(error)),
            other => other?,
        };
        self.sync(&record_path(model)).await?;
        if let Backend::Directory(_) = &*self.backend {
            return self.write(&tag.path(), format!("{}\n", model.digest).into_bytes()).await.map(|()| tag);
        }
        let mut refused = None;
        for _ in 0..MAX_RIVALS {
            refused = retrying(|| self.replace_tag(&tag, model.digest, refused.as_ref())).await?;
            if refused.is_none() {
                return Ok(tag);
            }
        }
        Err(StoreError::Unavailable { path: tag.path(), cause: "it keeps changing while we set it".into() })
    }

    pub async fn resolve(&self, tag: &Tag) -> Result<ModelRef, StoreError> {
        let path = tag.path();
        let decode = |bytes: &[u8]| {
            String::from_utf8_lossy(bytes).trim().parse().map_err(|cause| {
                StoreError::Invalid(format!(
                    "the tag {tag} is damaged ({cause}); set it with `chainload tag`"
                ))
            })
        };
        match retrying(|| self.read_decoded(&path, MAX_TAG_BYTES, decode)).await {
            Err(StoreError::Missing(_)) => {
                self.check_is_mounted().await.and(Err(StoreError::UnknownTag(tag.to_string())))
            }
            digest => Ok(ModelRef { name: tag.name.clone(), digest: digest? }),
        }
    }

    /// A request that we have given up may land after a later one, so each replaces only the tag that it saw. A
    /// bucket may know an object by its bytes, so each is a space longer than the last. Returns the
    /// condition, if that was refused.
    async fn replace_tag(
        &self,
        tag: &Tag,
        digest: Digest,
        refused: Option<&PutMode>,
    ) -> Result<Option<PutMode>, StoreError> {
        use object_store::Error::{AlreadyExists, NotFound, PermissionDenied, Precondition};
        let (objects, path) = (self.objects()?, parse_path(&tag.path())?);
        let (size, mode) = match objects.head(&path).await {
            Ok(it) if it.e_tag.is_none() => (it.size, PutMode::Overwrite),
            Ok(it) => (it.size, PutMode::Update(UpdateVersion { e_tag: it.e_tag, version: it.version })),
            Err(NotFound { .. }) => (0, PutMode::Create),
            // S3 tells a login that may not list no more than this of a tag that is new.
            Err(PermissionDenied { .. }) => (0, PutMode::Overwrite),
            Err(error) => return Err(StoreError::from_objects(&path, error)),
        };
        // Nobody has moved it, so the bucket cannot judge that condition.
        let mode = if refused == Some(&mode) { PutMode::Overwrite } else { mode };
        let payload = PutPayload::from(format!("{:1$}\n", digest.to_string(), size as usize % MAX_TAG_BYTES));
        let outcome = match objects.put_opts(&path, payload.clone(), mode.clone().into()).await {
            Err(AlreadyExists { .. } | Precondition { .. }) => return Ok(Some(mode)),
            Err(error) if StoreError::is_unsupported(&error) => objects.put(&path, payload).await,
            outcome => outcome,
        };
        outcome.map(|_| None).map_err(|error| StoreError::from_objects(&path, error))
    }

    pub(crate) async fn write(&self, path: &str, bytes: Vec<u8>) -> Result<(), StoreError> {
        let (objects, path) = (self.objects()?, parse_path(path)?);
        let payload = PutPayload::from(bytes);
        let put = || async {
            if let Backend::Directory(directory) = &*self.backend {
                return directory.write(&path, payload.clone()).await;
            }
            let outcome = objects.put(&path, payload.clone()).await;
            outcome.map(drop).map_err(|error| StoreError::from_objects(&path, error))
        };
        retrying(put).await?;
        self.sync(path.as_ref()).await
    }

    /// A file, or a folder above it, may be the work of a command that was killed before it could sync.
    pub(crate) async fn sync(&self, path: &str) -> Result<(), StoreError> {
        match &*self.backend {
            Backend::Directory(directory) => directory.sync(&[path]).await,
            Backend::Remote(_) => Ok(()),
        }
    }

    pub(crate) async fn names_in(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        match &*self.backend {
            Backend::Directory(directory) => directory.names_in(&parse_path(folder)?).await,
            Backend::Remote(remote) => remote.names_in(&parse_path(folder)?).await,
        }
    }

    /// The sorted paths under one of our folders, relative to it.
    async fn entries(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        let (objects, folder) = (self.objects()?, parse_path(&format!("{OWN_FOLDER}/{folder}"))?);
        let list = || async {
            if let Backend::Directory(directory) = &*self.backend {
                return directory.files_under(&folder).await;
            }
            let found = objects.list(Some(&folder)).try_collect::<Vec<_>>().await;
            let (found, prefix) =
                (found.map_err(|it| StoreError::from_objects(&folder, it))?, format!("{folder}/"));
            let entries = found.iter().filter_map(|object| object.location.as_ref().strip_prefix(&prefix));
            Ok(entries.map(str::to_owned).collect())
        };
        let mut entries = retrying(list).await?;
        entries.sort();
        Ok(entries)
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

/// One bad entry does not hide the rest.
fn unless_damaged<T>(entry: Result<T, StoreError>) -> Result<Option<T>, StoreError> {
    match entry {
        Err(error @ (StoreError::Damaged { .. } | StoreError::Invalid(_))) => {
            tracing::warn!("this listing is not whole: {error}");
            Ok(None)
        }
        // It has just been withdrawn.
        Err(error) if error.is_not_found() => Ok(None),
        entry => entry.map(Some),
    }
}

pub fn manifest_path(digest: Digest) -> String {
    format!("{OWN_FOLDER}/manifests/{digest}")
}

pub fn unknown(model: &ModelRef) -> impl Fn(StoreError) -> StoreError {
    |error| if error.is_not_found() { StoreError::UnknownVersion(model.clone()) } else { error }
}
