//! Deleting from either kind of store. What is gone already is no error, and no link is followed at a path's end.

use std::{fs, io, os::unix::fs::MetadataExt};

use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStoreExt, path::Path};

use crate::{
    Store, StoreError,
    backend::{Backend, ListedFile, parse_path},
    blocking,
    retry::retrying,
};

const FILES_AT_ONCE: usize = 32;

impl Store {
    /// Gives the bytes that it had.
    pub(crate) async fn delete(&self, path: &str) -> Result<u64, StoreError> {
        let (Some(file), path) = (retrying(|| self.stat(path)).await?, parse_path(path)?) else {
            return Ok(0);
        };
        retrying(|| self.delete_once(&path)).await.map(|()| file.size)
    }

    pub(crate) async fn delete_folder(&self, folder: &str) -> Result<u64, StoreError> {
        if let Backend::Directory(directory) = &*self.backend {
            let place = directory.root().join(folder);
            let deleted = blocking(move || {
                let files = walkdir::WalkDir::new(&place).into_iter().flatten().flat_map(|it| it.metadata());
                let bytes = files.filter(fs::Metadata::is_file).map(|it| it.len()).sum();
                fs::remove_dir_all(place).map(|()| bytes)
            });
            return Ok(unless_gone(folder, deleted.await)?.unwrap_or(0));
        }
        let (objects, folder) = (self.objects()?, parse_path(folder)?);
        let list =
            || objects.list(Some(&folder)).map_err(|it| StoreError::from_objects(&folder, it)).try_collect();
        let files: Vec<_> = retrying(list).await?;
        let deletions = stream::iter(&files).map(|file| retrying(|| self.delete_once(&file.location)));
        deletions.buffer_unordered(FILES_AT_ONCE).try_collect::<()>().await?;
        Ok(files.iter().map(|it| it.size).sum())
    }

    /// One attempt. `None` unless a file is there.
    pub(crate) async fn stat(&self, path: &str) -> Result<Option<ListedFile>, StoreError> {
        let found = if let Backend::Directory(directory) = &*self.backend {
            let place = directory.root().join(path);
            let found = unless_gone(path, blocking(move || place.symlink_metadata()).await)?;
            let stamp = |it: &fs::Metadata| format!("{} {}.{}", it.ino(), it.ctime(), it.ctime_nsec());
            found.filter(|it| !it.is_dir()).map(|it| (it.len(), stamp(&it)))
        } else {
            match self.objects()?.head(&parse_path(path)?).await {
                Ok(it) => Some((it.size, format!("{:?} {}", it.e_tag, it.last_modified))),
                Err(object_store::Error::NotFound { .. }) => None,
                Err(error) => return Err(StoreError::from_objects(path, error)),
            }
        };
        Ok(found.map(|(size, stamp)| ListedFile { path: path.into(), target: None, size, stamp }))
    }

    async fn delete_once(&self, path: &Path) -> Result<(), StoreError> {
        if let Backend::Directory(directory) = &*self.backend {
            let place = directory.root().join(path.as_ref());
            return unless_gone(path.as_ref(), blocking(move || fs::remove_file(place)).await).map(drop);
        }
        match self.objects()?.delete(path).await {
            Ok(()) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(StoreError::from_objects(path, error)),
        }
    }
}

fn unless_gone<T>(path: &str, outcome: io::Result<T>) -> Result<Option<T>, StoreError> {
    match outcome.map_err(|error| StoreError::from_io(path, error)) {
        Err(StoreError::Missing(_)) => Ok(None),
        outcome => outcome.map(Some),
    }
}
