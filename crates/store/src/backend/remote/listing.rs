//! Finding a bucket's files.

use std::collections::HashSet;

use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, list::PaginatedListOptions, path::Path};

use super::Remote;
use crate::{StoreError, backend::listed::ListedFile, layout::parse_path};

const HEADS_IN_FLIGHT: usize = 16;

impl Remote {
    pub async fn names_in(&self, folder: &Path) -> Result<Vec<String>, StoreError> {
        let found = self.objects()?.list_with_delimiter(Some(folder)).await;
        let found = found.map_err(|error| StoreError::from_objects(folder, error))?.objects;
        Ok(found.iter().filter_map(|object| object.location.filename().map(str::to_owned)).collect())
    }

    /// One request for the paths that begin with `start`, less that. Also gives the token of the next page.
    pub async fn page(
        &self,
        start: &str,
        page_token: Option<String>,
    ) -> Result<(Vec<String>, Option<String>), StoreError> {
        self.objects()?;
        let (bucket, folder) = self.client.pages.as_ref().expect("a store that can be listed is a bucket");
        let prefix = if folder.as_ref().is_empty() { start.to_owned() } else { format!("{folder}/{start}") };
        let page =
            bucket.list_paginated(Some(&prefix), PaginatedListOptions { page_token, ..Default::default() });
        let page = page.await.map_err(|error| match StoreError::is_unsupported(&error) {
            true => StoreError::Invalid(format!("{} gives no listings: {error}", self.name)),
            false => StoreError::from_objects(start, error),
        })?;
        let rests = page.result.objects.iter().filter_map(|it| it.location.as_ref().strip_prefix(&prefix));
        Ok((rests.map(str::to_owned).collect(), page.page_token.filter(|it| !it.is_empty())))
    }

    /// Where `given` lies in the bucket. It is relative to the store, or begins with the store's URL.
    pub fn find(&self, given: &str) -> Result<Path, StoreError> {
        let name = self.name.trim_end_matches('/');
        match given.strip_prefix(name).filter(|rest| rest.is_empty() || rest.starts_with('/')) {
            Some(rest) => parse_path(rest),
            None if given.contains("://") => {
                Err(StoreError::Invalid(format!("that URL is outside the store {name}")))
            }
            None if matches!(given.split('/').next(), Some("" | "." | "..")) => {
                Err(StoreError::Invalid(format!(
                    "{given} is a local path, and the store is {name}; name a folder in the store, or add --upload"
                )))
            }
            None => parse_path(given),
        }
    }

    /// With bytes in it. A login for only the folder of that name cannot tell, and is told no.
    async fn is_file(&self, path: &Path) -> Result<bool, StoreError> {
        let failed = |error| StoreError::from_objects(format!("{}/{path}", self.name), error);
        let found = match self.client.objects.head(path).await.map_err(failed) {
            // Some servers always fail so for a folder.
            Err(error) if !error.is_permanent() => {
                let beside =
                    self.client.objects.list_with_delimiter(path.parent().as_ref()).await.map_err(failed);
                beside.map(|beside| beside.objects.iter().any(|it| it.location == *path && it.size > 0))
            }
            head => head.map(|object| object.size > 0),
        };
        found.or_else(|error| if error.is_permanent() { Ok(false) } else { Err(error) })
    }

    /// Every file under `start`, or `start` itself if it is a file.
    pub async fn list(&self, start: &Path) -> Result<Vec<ListedFile>, StoreError> {
        let objects = self.objects()?;
        let failed = |error| StoreError::from_objects(format!("{}/{start}", self.name), error);
        let mut found: Vec<_> = objects.list(Some(start)).try_collect().await.map_err(failed)?;
        if found.is_empty() && !start.is_root() {
            found.push(objects.head(start).await.map_err(failed)?);
        } else if !start.is_root() && self.is_file(start).await? {
            return Err(StoreError::Invalid(format!(
                "{start} is both a file and a folder in {}; rename one",
                self.name
            )));
        }
        let paths = found.iter().map(|object| object.location.as_ref());
        let folders: HashSet<_> =
            paths.flat_map(|path| path.match_indices('/').map(|(at, _)| path[..at].to_owned())).collect();
        // Consoles mark a folder with an empty object, `NAME/`. The listing has lost its slash, so it is not found by that name.
        let unless_marker = async |object: ObjectMeta| match object.size {
            0 if folders.contains(object.location.as_ref()) => Ok(None),
            0 => match objects.head(&object.location).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                head => head.map(|_| Some(object)).map_err(failed),
            },
            _ => Ok(Some(object)),
        };
        let files = stream::iter(found).map(unless_marker).buffered(HEADS_IN_FLIGHT);
        let describe = |object: ObjectMeta| ListedFile {
            path: object.location.into(),
            target: None,
            size: object.size,
            // In the form on which a listing and a `HEAD` agree.
            stamp: format!(
                "{} {:?}",
                object.last_modified.timestamp(),
                object.e_tag.as_deref().map(|it| it.trim_matches('"'))
            ),
            inode: 0,
        };
        files.try_filter_map(|object| future::ok(object.map(describe))).try_collect().await
    }
}
