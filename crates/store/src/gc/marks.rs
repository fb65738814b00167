//! The marks by which `gc` frees a version: empty files beside its record, named `NAME@DIGEST.KIND-RETIREMENT`.
//!
//! A mark names one retirement, and to publish or restore the version ends that. So it does no harm however late it
//! lands. For the same reason the record and the manifest are never deleted: a later publisher uses their paths again.

use std::fs::{self, File};

use chainload_model::{Digest, ModelRef};

use crate::{
    Store, StoreError, VersionRecord, backend::Backend, blocking, layout::record_path, retry::retrying,
};

#[derive(Clone, Copy, PartialEq)]
pub enum Mark {
    /// `gc` has begun to free the version, which still loads. It is deleted once all else has been, and the paths are listed.
    Closed,
    /// Readers find no such version. Nothing is deleted before it, and it can be undone until a sweep names the version.
    Freed,
}

impl Mark {
    fn start(self) -> &'static str {
        match self {
            Self::Closed => "closed-",
            Self::Freed => "freed-",
        }
    }

    /// `ending` follows a record's name and a dot.
    pub fn parse(ending: &str) -> Option<Self> {
        let is_it = |mark: &Self| {
            ending.strip_prefix(mark.start()).is_some_and(|it| u64::from_str_radix(it, 16).is_ok())
        };
        [Self::Closed, Self::Freed].into_iter().find(is_it)
    }

    /// `None` unless the record, as it is `stored`, is retired.
    pub fn path(self, model: &ModelRef, stored: &VersionRecord) -> Option<String> {
        let retirement = (stored.retired_unix_seconds?, stored.published_unix_seconds, &stored.confirmations);
        let hash = Digest::of(&serde_json::to_vec(&retirement).expect("it is plain data")).to_string();
        Some(format!("{}.{}{}", record_path(model), self.start(), &hash[..16]))
    }
}

impl Store {
    /// One attempt, for which `GET` is enough. It takes no request unless the record is retired.
    pub(crate) async fn has_mark(
        &self,
        mark: Mark,
        model: &ModelRef,
        stored: &VersionRecord,
    ) -> Result<bool, StoreError> {
        let Some(path) = mark.path(model, stored) else { return Ok(false) };
        match self.read_whole(&path, 1).await {
            Ok(_) | Err(StoreError::Shrunk(_)) => Ok(true),
            Err(StoreError::Denied { .. }) if matches!(&*self.backend, Backend::Directory(_)) => Ok(true),
            // An agent need not be able to list, and then cannot tell.
            Err(StoreError::Denied { .. }) if self.objects().is_ok() => self
                .lists(&path)
                .await
                .or_else(|error| if error.is_permanent() { Ok(false) } else { Err(error) }),
            // For what it lacks, a server may also give 403, or a page.
            Err(error) if error.is_permanent() => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// `names` are those in its record's folder. One attempt, and in doubt it has not.
    pub(crate) async fn has_been_freed(&self, model: &ModelRef, names: &[String]) -> bool {
        let start = format!("@{}.{}", model.digest, Mark::Freed.start());
        names.iter().any(|it| it.contains(&start))
            && self.record(model).await.is_err_and(|it| it.is_not_found())
    }

    /// In a directory that has no room, it takes the inode of one of the `spares`, which only repeat what the record says.
    pub(super) async fn write_mark(
        &self,
        model: &ModelRef,
        path: &str,
        spares: Vec<String>,
    ) -> Result<(), StoreError> {
        let record = record_path(model);
        let Backend::Directory(directory) = &*self.backend else {
            return retrying(|| self.write_once(path, "\n".into(), &record)).await;
        };
        let attempt = || async {
            let Err(error) = self.write_once(path, "".into(), &record).await else { return Ok(()) };
            let spares = Vec::from_iter(spares.iter().map(|it| directory.root().join(it)));
            let place = directory.root().join(path);
            let take = move |spare| {
                let emptied = File::options().write(true).truncate(true).open(&spare);
                emptied.and_then(|_| fs::rename(&spare, &place)).is_ok()
            };
            let is_taken = !error.is_permanent() && blocking(move || spares.into_iter().any(take)).await;
            if is_taken { Ok(()) } else { Err(error) }
        };
        retrying(attempt).await?;
        self.sync(path).await
    }
}
