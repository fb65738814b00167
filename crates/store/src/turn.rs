//! Reading one of our files and writing it back, so that what another publisher wrote between is not lost.
//!
//! Publishers of a directory take turns, and those of a bucket write with a condition. NFS and some buckets honour neither.

use std::fs::File;

use object_store::{
    Error::{AlreadyExists, NotFound, Precondition},
    ObjectStore, ObjectStoreExt, PutMode, PutPayload, UpdateVersion,
    path::Path,
};

use crate::{Store, StoreError, backend::Backend, layout::parse_path};

pub struct Turn<'a> {
    store: &'a Store,
    path: Path,
    mode: PutMode,
    _lock: Option<File>,
}

impl<'a> Turn<'a> {
    /// Due before the file is read.
    pub async fn take(store: &'a Store, path: &str) -> Result<Self, StoreError> {
        let (objects, path) = (store.objects()?, parse_path(path)?);
        let (_lock, mode) = match &*store.backend {
            Backend::Directory(directory) => (directory.lock().await, PutMode::Overwrite),
            Backend::Remote(_) => match objects.head(&path).await {
                Ok(it) if !it.e_tag.as_deref().is_some_and(can_match) => (None, PutMode::Overwrite),
                Ok(it) => (None, PutMode::Update(UpdateVersion { e_tag: it.e_tag, version: it.version })),
                Err(NotFound { .. }) => (None, PutMode::Create),
                Err(error) if StoreError::is_unsupported(&error) => (None, PutMode::Overwrite),
                Err(error) => return Err(StoreError::from_objects(&path, error)),
            },
        };
        Ok(Self { store, path, mode, _lock })
    }

    /// Whether a bucket would refuse our write after another's. It is tried with a false condition on `spare`, a file that
    /// may hold `text`.
    pub async fn is_guarded(&self, spare: &str, text: &'static str) -> Result<bool, StoreError> {
        let (objects, spare) = (self.store.objects()?, parse_path(spare)?);
        let never = PutMode::Update(UpdateVersion { e_tag: Some("\"0\"".into()), version: Some("1".into()) });
        match objects.put_opts(&spare, text.into(), never.into()).await {
            Err(Precondition { .. } | NotFound { .. }) => Ok(self.mode != PutMode::Overwrite),
            Err(error) if !StoreError::is_unsupported(&error) => Err(StoreError::from_objects(&spare, error)),
            _ => Ok(false),
        }
    }

    /// One attempt. If another has written first, it calls `on_overtaken`, and fails as in an outage.
    pub async fn write(&self, bytes: Vec<u8>, on_overtaken: impl FnOnce()) -> Result<(), StoreError> {
        let (path, payload) = (&self.path, PutPayload::from(bytes));
        if let Backend::Directory(directory) = &*self.store.backend {
            directory.write(path, payload, path).await?;
            return directory.sync(&[path.as_ref()]).await;
        }
        let objects = self.store.objects()?;
        let outcome = match objects.put_opts(path, payload.clone(), self.mode.clone().into()).await {
            Err(error) if StoreError::is_unsupported(&error) => objects.put(path, payload).await,
            Err(error @ Precondition { .. }) => match self.bare_condition(&*objects).await {
                Some(bare) => objects.put_opts(path, payload, bare.into()).await.or(Err(error)),
                None => Err(error),
            },
            outcome => outcome,
        };
        if let Err(AlreadyExists { .. } | Precondition { .. }) = outcome {
            on_overtaken();
        }
        outcome.map(drop).map_err(|error| StoreError::from_objects(path, error))
    }

    /// Some buckets match an ETag only without its quotes. `None` if the file has really changed.
    async fn bare_condition(&self, objects: &dyn ObjectStore) -> Option<PutMode> {
        let PutMode::Update(old) = &self.mode else { return None };
        let now = objects.head(&self.path).await.ok()?.e_tag.filter(|it| Some(it) == old.e_tag.as_ref())?;
        Some(PutMode::Update(UpdateVersion { e_tag: Some(now.trim_matches('"').into()), ..old.clone() }))
    }
}

/// A weak ETag, as a proxy that compresses gives, meets no `If-Match`.
fn can_match(e_tag: &str) -> bool {
    !e_tag.starts_with("W/")
}
