//! What a store says about itself: manifests, versions and tags.

use std::{cell::RefCell, collections::BTreeMap};

use chainload_model::{DifferenceName, Digest, Manifest, ManifestError, ModelRef, ShortRef};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStoreExt, PutPayload};
use serde::Serialize;

use crate::{
    Store, StoreError, Tag, VersionRecord,
    backend::{Backend, OWN_FOLDER, parse_path},
    retry::retrying,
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

impl Store {
    /// One attempt, like [`Self::read`].
    pub async fn manifest(&self, model: &ModelRef) -> Result<Manifest, StoreError> {
        let path = DifferenceName::parse(&model.name)
            .map_or_else(|| manifest_path(model.digest), crate::difference::manifest_path);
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
    pub async fn versions(&self, name: Option<&str>) -> Result<Catalog, StoreError> {
        let damage = &RefCell::default();
        let wanted = |other: &str| name.is_none_or(|name| name == other);
        let tags = self.entries("tags").await?.into_iter();
        let tags = tags.filter_map(|entry| entry.replace('@', ":").parse::<Tag>().ok());
        let mut resolved = stream::iter(tags.filter(|tag| wanted(&tag.name)))
            .map(|tag| async move {
                unless_damaged(self.resolve(&tag).await.map(|model| (model, tag.label)), damage)
            })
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
                unless_damaged(record.map(|record| PublishedVersion { record, model, tags }), damage)
            }
        };
        let versions = stream::iter(models.filter(|model| wanted(&model.name))).map(describe);
        let versions: Vec<_> = versions.buffered(RECORDS_IN_FLIGHT).try_collect().await?;
        let mut versions = Vec::from_iter(versions.into_iter().flatten());
        versions.sort_by_key(|version| {
            (version.model.name.clone(), std::cmp::Reverse(version.record.published_unix_seconds))
        });
        Ok(Catalog { versions, damage: damage.take() })
    }

    pub(crate) async fn write(&self, path: &str, bytes: Vec<u8>) -> Result<(), StoreError> {
        let payload = PutPayload::from(bytes);
        retrying(|| self.write_once(path, payload.clone(), path)).await?;
        self.sync(path).await
    }

    /// One request. In a directory, the file gets the readers of `forerunner` too.
    pub(crate) async fn write_once(
        &self,
        path: &str,
        payload: PutPayload,
        forerunner: &str,
    ) -> Result<(), StoreError> {
        let (objects, path) = (self.objects()?, parse_path(path)?);
        if let Backend::Directory(directory) = &*self.backend {
            return directory.write(&path, payload, &parse_path(forerunner)?).await;
        }
        objects.put(&path, payload).await.map(drop).map_err(|error| StoreError::from_objects(&path, error))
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
    pub(crate) async fn entries(&self, folder: &str) -> Result<Vec<String>, StoreError> {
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

/// One bad entry does not hide the rest.
fn unless_damaged<T>(
    entry: Result<T, StoreError>,
    damage: &RefCell<Vec<StoreError>>,
) -> Result<Option<T>, StoreError> {
    match entry {
        Err(error @ (StoreError::Damaged { .. } | StoreError::Invalid(_))) => {
            damage.borrow_mut().push(error);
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
