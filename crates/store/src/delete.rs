//! Deleting from either kind of store. What is gone already is no error, and no link is followed at a path's end.

use std::{collections::BTreeMap, fs, io, os::unix::fs::MetadataExt};

use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectMeta, ObjectStoreExt};

use crate::{Store, StoreError, backend::Backend, blocking, layout::parse_path, retry::retrying};

const FILES_AT_ONCE: usize = 32;

pub struct FoundFile {
    pub size: u64,
    pub written_unix_seconds: u64,
}

impl Store {
    pub(crate) async fn delete_folder(&self, folder: &str) -> Result<(), StoreError> {
        let folder = format!("{folder}/");
        let files = self.files_at(&folder).await?;
        let deletions = stream::iter(files.keys()).map(|file| retrying(|| self.delete_once(file)));
        deletions.buffer_unordered(FILES_AT_ONCE).try_collect::<()>().await?;
        self.delete_empty_tree(&folder);
        Ok(())
    }

    pub(crate) async fn delete_once(&self, path: &str) -> Result<(), StoreError> {
        let parsed = parse_path(path)?;
        match &*self.backend {
            Backend::Directory(directory) => {
                let place = directory.root().join(parsed.as_ref());
                unless_gone(path, blocking(move || fs::remove_file(place)).await).map(drop)
            }
            Backend::Remote(remote) => remote.delete(&parsed).await,
        }
    }

    /// The file at `path`, or all those under it if it ends in a slash.
    pub(crate) async fn files_at(&self, path: &str) -> Result<BTreeMap<String, FoundFile>, StoreError> {
        let parsed = parse_path(path)?;
        if let Backend::Directory(directory) = &*self.backend {
            let root = directory.root().to_owned();
            let files = blocking(move || {
                let mut files = BTreeMap::new();
                for entry in walkdir::WalkDir::new(root.join(parsed.as_ref())).follow_root_links(false) {
                    let found = entry.and_then(|it| Ok((it.metadata()?, it.into_path()))).map_err(Into::into);
                    if let Some((meta, place)) =
                        unless_gone(parsed.as_ref(), found)?.filter(|it| !it.0.is_dir())
                    {
                        let found =
                            FoundFile { size: meta.len(), written_unix_seconds: meta.mtime().max(0) as u64 };
                        files.extend(place.strip_prefix(&root).map(|it| (it.display().to_string(), found)));
                    }
                }
                Ok(files)
            });
            return files.await;
        }
        let found = |it: &ObjectMeta| FoundFile {
            size: it.size,
            written_unix_seconds: it.last_modified.timestamp().max(0) as u64,
        };
        if !path.ends_with('/') {
            return Ok(retrying(|| self.head(path))
                .await?
                .map(|it| (path.into(), found(&it)))
                .into_iter()
                .collect());
        }
        let objects = self.objects()?;
        let list = || objects.list(Some(&parsed)).map_err(|it| StoreError::from_objects(path, it));
        retrying(|| list().map_ok(|it| (it.location.to_string(), found(&it))).try_collect()).await
    }

    /// One attempt. For a file in a bucket.
    pub(crate) async fn head(&self, path: &str) -> Result<Option<ObjectMeta>, StoreError> {
        match self.objects()?.head(&parse_path(path)?).await {
            Ok(it) => Ok(Some(it)),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(StoreError::from_objects(path, error)),
        }
    }

    /// Does nothing unless `top` ends in a slash.
    pub(crate) fn delete_empty_tree(&self, top: &str) {
        if let (Backend::Directory(directory), Some(top)) = (&*self.backend, top.strip_suffix('/')) {
            let tree = walkdir::WalkDir::new(directory.root().join(top)).follow_root_links(false);
            tree.contents_first(true).into_iter().flatten().for_each(|it| _ = fs::remove_dir(it.path()));
        }
    }
}

pub fn unless_gone<T>(path: &str, outcome: io::Result<T>) -> Result<Option<T>, StoreError> {
    match outcome.map_err(|error| StoreError::from_io(path, error)) {
        Err(StoreError::Missing(_)) => Ok(None),
        outcome => outcome.map(Some),
    }
}
