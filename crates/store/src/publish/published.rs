//! Reading a published version back, in order to derive something from it.

use std::{
    io::{Cursor, Read, Take},
    sync::Arc,
};

use chainload_model::{Chunk, Manifest, ModelRef};
use object_store::PutPayload;

use crate::{
    Store, StoreError, VersionRecord,
    backend::{Backend, modes::Access},
    blocking, is_source,
    layout::parse_path,
    retry::{Job, retrying},
};

/// Anything shorter is read at once, which bounds the open files.
const LEAST_STREAMED_BYTES: u32 = 1 << 20;

pub struct Published<'a> {
    pub store: &'a Store,
    pub record: VersionRecord,
    pub manifest: Arc<Manifest>,
}

impl<'a> Published<'a> {
    pub async fn open(store: &'a Store, model: &ModelRef) -> Result<Self, StoreError> {
        let record = retrying(|| store.record(model)).await?;
        let manifest = Job::of(record.bytes).run(retrying(|| store.manifest(model))).await?.into();
        Ok(Self { store, record, manifest })
    }

    /// Neighbouring chunks of one file, from the first place whose bytes `take` accepts. That may block.
    pub async fn read<T: Send + 'static>(
        &self,
        span: &[Chunk],
        take: impl FnOnce(Vec<u8>) -> Option<T> + Clone + Send + 'static,
    ) -> Result<T, StoreError> {
        let (file, len) = (&self.manifest.files()[span[0].file].path, span.iter().map(|it| it.len).sum());
        let mut first_error = None;
        for path in self.record.places().map(|place| place.path_of(file)) {
            let taken = async {
                let bytes = retrying(|| self.store.read(&path, span[0].offset, len)).await?;
                let take = take.clone();
                blocking(move || take(bytes)).await.ok_or_else(|| StoreError::Changed(path.clone()))
            };
            match taken.await {
                Ok(taken) => return Ok(taken),
                Err(error) => _ = first_error.get_or_insert(error),
            }
        }
        Err(first_error.expect("a record names a place"))
    }

    /// Unverified bytes, by a file's number, an offset and a length, from the first place that has the file. One attempt.
    /// Reading them may block.
    pub async fn stream(
        &self,
        (file, offset, len): (usize, u64, u32),
    ) -> Result<Take<Box<dyn Read + Send>>, StoreError> {
        let mut errors = Vec::new();
        for place in self.record.places() {
            match self.stream_at(&place.path_of(&self.manifest.files()[file].path), offset, len).await {
                Ok(bytes) => return Ok(bytes.take(len.into())),
                Err(error) => errors.push(error),
            }
        }
        Err(errors.into_iter().min_by_key(StoreError::is_permanent).expect("a record names a place"))
    }

    async fn stream_at(&self, path: &str, offset: u64, len: u32) -> Result<Box<dyn Read + Send>, StoreError> {
        if let Backend::Directory(it) = &*self.store.backend
            && len >= LEAST_STREAMED_BYTES
            && !is_source(path)
        {
            return Ok(Box::new(it.open(&parse_path(path)?, offset).await?));
        }
        Ok(Box::new(Cursor::new(self.store.read(path, offset, len).await?)))
    }

    pub async fn write(&self, path: &str, payload: PutPayload, access: Access) -> Result<(), StoreError> {
        retrying(|| async {
            match &*self.store.backend {
                Backend::Directory(it) => it.write_with(&parse_path(path)?, payload.clone(), access).await,
                Backend::Remote(_) => self.store.write_once(path, payload.clone(), path).await,
            }
        })
        .await
    }

    /// In a directory, what is derived is no more open than the most private of the files, in any of their places.
    pub async fn access(&self) -> Access {
        let Backend::Directory(directory) = &*self.store.backend else { return Access::PUBLIC };
        let places = |file: &str| Vec::from_iter(self.record.places().map(|place| place.path_of(file)));
        let files = Vec::from_iter(self.manifest.files().iter().map(|file| places(&file.path)));
        let root = directory.root().to_owned();
        let at_sources = self.access_at_sources().await;
        let access = blocking(move || {
            let at = |path: &String| {
                if is_source(path) { Some(at_sources) } else { Access::below(&root, path).ok() }
            };
            let each = files
                .iter()
                .map(|places| places.iter().filter_map(at).reduce(Access::and).unwrap_or(Access::PRIVATE));
            each.fold(Access::PUBLIC, Access::and)
        });
        self.store.access_to_derived(access.await)
    }

    /// A gated repository shows its card to anyone, so it is the largest file that tells.
    async fn access_at_sources(&self) -> Access {
        let largest = self.manifest.files().iter().max_by_key(|file| file.size);
        for path in self.record.places().filter_map(|place| Some(place.path_of(&largest?.path))) {
            if is_source(&path) && !self.store.sources.is_public(&path).await.unwrap_or(false) {
                return Access::PRIVATE;
            }
        }
        Access::PUBLIC
    }
}
