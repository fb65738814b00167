//! Reading a version's record and notes, and finding its files by them.

use std::collections::BTreeSet;

use chainload_model::{DifferenceName, Digest, FileEntry, Manifest, ModelRef};
use futures::{Stream, StreamExt, TryStreamExt, stream};

use crate::{
    Location, Store, StoreError, VersionRecord,
    backend::Backend,
    catalog::unknown,
    gc::Mark,
    is_source,
    layout::{parse_path, record_path},
    location::is_note,
    record::MAX_RECORD_BYTES,
    retrying,
};

const FILES_AT_ONCE: usize = 8;
/// Somebody waits for these.
const CONFIRMATIONS_AT_ONCE: usize = 32;

impl Store {
    /// The place to read first. One attempt, like [`Self::read`].
    pub async fn locate(&self, model: &ModelRef) -> Result<Location, StoreError> {
        Ok(self.record(model).await?.location)
    }

    /// Fails if a file is gone, or cut short, in every place of the version. A place that is in doubt counts as sound.
    pub async fn check_files(&self, model: &ModelRef, manifest: &Manifest) -> Result<(), StoreError> {
        self.check_places(&self.record(model).await?, manifest).await
    }

    pub(crate) async fn check_places(
        &self,
        record: &VersionRecord,
        manifest: &Manifest,
    ) -> Result<(), StoreError> {
        let look = |path: String, size| async move {
            self.look_for(&path, size)
                .await
                .or_else(|error| if is_loss(&error) { Err(error) } else { Ok(()) })
        };
        find_each(record, manifest, look).buffer_unordered(FILES_AT_ONCE).try_collect().await
    }

    /// Like [`Self::check_files`], but it also fails if a file is in doubt. It calls `on_file` for each that it confirms.
    pub async fn confirm_files(
        &self,
        model: &ModelRef,
        manifest: &Manifest,
        on_file: impl Fn(),
    ) -> Result<(), StoreError> {
        self.confirm_places(&retrying(|| self.record(model)).await?, manifest, on_file).await
    }

    pub(crate) async fn confirm_places(
        &self,
        record: &VersionRecord,
        manifest: &Manifest,
        on_file: impl Fn(),
    ) -> Result<(), StoreError> {
        let look = |path: String, size| async move { self.confirm_file(&path, size).await };
        let found = find_each(record, manifest, look).buffer_unordered(CONFIRMATIONS_AT_ONCE);
        found.inspect(|_| on_file()).try_collect().await
    }

    async fn confirm_file(&self, path: &str, size: u64) -> Result<(), StoreError> {
        match self.look_for(path, size).await {
            // A server may answer a look oddly, and still serve reads.
            Err(error) if !is_loss(&error) => retrying(|| self.read(path, size - 1, 1)).await.map(drop),
            outcome => outcome,
        }
    }

    /// A server is asked for no bytes, since a domain is to read each only once.
    async fn look_for(&self, path: &str, size: u64) -> Result<(), StoreError> {
        match &*self.backend {
            _ if is_source(path) => Ok(()),
            Backend::Directory(_) => self.read(path, size - 1, 1).await.map(drop),
            Backend::Remote(remote) => remote.look_for(&parse_path(path)?, size).await,
        }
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
        let record = match self.record(model).await {
            Err(error) if error.is_permanent() => return Ok(None),
            record => record?,
        };
        let (failed, mut outcome) = (failed.path_of(file), Ok(None));
        let mut try_at = async |place: Location| {
            let path = Some(place.path_of(file)).filter(|path| *path != failed)?;
            match self.read(&path, offset, len).await {
                Ok(bytes) if Digest::of(&bytes) == hash => return Some((place, bytes)),
                Err(error) if !error.is_permanent() => outcome = Err(error),
                _ => {}
            }
            None
        };
        for place in record.places() {
            if let found @ Some(_) = try_at(place.clone()).await {
                return Ok(found);
            }
        }
        // An agent's store need not offer listings, and may refuse them in any way.
        let notes = match self.notes(model).await {
            Ok(notes) => notes,
            Err(_) => self.follow_trails(model).await?,
        };
        for note in record.lacks(model, &notes) {
            let Some(place) = self.read_note(note).await? else { continue };
            if let found @ Some(_) = try_at(place).await {
                return Ok(found);
            }
        }
        outcome.map_err(|error| StoreError::Unavailable {
            path: failed,
            cause: format!(
                "it is gone or has changed, and another location of the version fails too: {error}"
            ),
        })
    }

    /// One attempt, like [`Self::read`].
    pub async fn record(&self, model: &ModelRef) -> Result<VersionRecord, StoreError> {
        self.record_unless(&[Mark::Freed], model).await
    }

    /// With any of the `marks`, the version is unknown.
    pub(crate) async fn record_unless(
        &self,
        marks: &[Mark],
        model: &ModelRef,
    ) -> Result<VersionRecord, StoreError> {
        if let Some(name) = DifferenceName::parse(&model.name) {
            return Ok(crate::difference::record(name));
        }
        let path = record_path(model);
        let decode = |bytes: &[u8]| VersionRecord::decode(bytes).map_err(|it| StoreError::damaged(&path, it));
        let stored = self.read_decoded(&path, MAX_RECORD_BYTES, decode).await.map_err(unknown(model))?;
        for &mark in marks {
            if Box::pin(self.has_mark(mark, model, &stored)).await? {
                return Err(StoreError::UnknownVersion(model.clone()));
            }
        }
        Ok(stored)
    }

    /// The paths of the version's notes.
    pub(crate) async fn notes(&self, model: &ModelRef) -> Result<BTreeSet<String>, StoreError> {
        let endings = self.beside_record(model).await?.into_iter().filter(|it| is_note(it));
        Ok(endings.map(|ending| format!("{}.{ending}", record_path(model))).collect())
    }

    /// What follows the record's name, and a dot, in the names of other files.
    pub(crate) async fn beside_record(&self, model: &ModelRef) -> Result<Vec<String>, StoreError> {
        let start = record_path(model) + ".";
        let (folder, start) = start.rsplit_once('/').expect("it is in our folder");
        let names = self.names_in(folder).await?;
        Ok(names.iter().filter_map(|it| it.strip_prefix(start)).map(Into::into).collect())
    }

    /// `None` if the note is gone or damaged.
    pub(crate) async fn read_note(&self, path: &str) -> Result<Option<Location>, StoreError> {
        let decode = |bytes: &[u8]| serde_json::from_slice(bytes).map_err(|it| StoreError::damaged(path, it));
        match self.read_decoded(path, MAX_RECORD_BYTES, decode).await {
            Err(error) if error.is_permanent() => Ok(None),
            place => Ok(Some(place?).filter(|place: &Location| place.check().is_ok())),
        }
    }
}

/// For each file that has bytes, the work of trying its places until `look` accepts one.
fn find_each<F: Future<Output = Result<(), StoreError>>>(
    record: &VersionRecord,
    manifest: &Manifest,
    look: impl Fn(String, u64) -> F + Copy,
) -> impl Stream<Item = impl Future<Output = Result<(), StoreError>>> {
    let paths = |file: &FileEntry| Vec::from_iter(record.places().map(|place| place.path_of(&file.path)));
    let files = manifest.files().iter().filter(|file| file.size > 0).map(|file| (paths(file), file.size));
    stream::iter(Vec::from_iter(files)).map(move |(paths, size)| async move {
        let mut errors = Vec::new();
        for path in paths {
            match look(path, size).await {
                Ok(()) => return Ok(()),
                Err(error) => errors.push(error),
            }
        }
        // It is lost only if no place is in doubt.
        errors.into_iter().min_by_key(is_loss).map_or(Ok(()), Err)
    })
}

pub fn is_loss(error: &StoreError) -> bool {
    matches!(error, StoreError::Missing(_) | StoreError::Shrunk(_))
}
