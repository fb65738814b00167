//! A checkpoint's own files. They may be the only copy, so one goes only if nobody else needs it, and if it and the
//! others of its folder are, byte for byte, still those that were published.

use std::cell::Cell;

use chainload_model::{Manifest, ModelRef};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};

use super::{claims::own_path, sight::Stamp, survey::Surveyor};
use crate::{
    Location, PublishedVersion, Store, StoreError,
    backend::{Backend, ListedFile, deletion::Aside},
    blocking,
    delete::unless_gone,
    retry::retrying,
    sweep::Sweep,
};

const FILES_AT_ONCE: usize = 16;
const MOST_LOOKS: usize = 3;

/// One that was as published.
pub struct Folder {
    path: String,
    /// As they were when they were hashed, the largest last.
    files: Vec<(String, Stamp)>,
}

impl Folder {
    /// Those of the version's folders that have something to delete.
    pub async fn hash_all(
        store: &Store,
        version: &PublishedVersion,
        surveyor: &Surveyor<'_>,
    ) -> Result<Vec<Self>, StoreError> {
        let (PublishedVersion { model, record, .. }, mut folders) = (version, Vec::<Self>::new());
        if !surveyor.has_needless_files() {
            return Ok(folders);
        }
        let Some(manifest) = store.manifest_unless_lost(model).await? else { return Ok(folders) };
        for place in record.places() {
            if !place.targets.is_empty() {
                tracing::warn!(
                    "leaving what the links in {}/ lead to, since others may use it too",
                    place.folder
                );
            }
            if folders.iter().all(|it| it.path != place.folder) {
                folders.extend(Self::hash(store, model, &manifest, place, surveyor).await?);
            }
        }
        Ok(folders)
    }

    async fn hash(
        store: &Store,
        model: &ModelRef,
        manifest: &Manifest,
        place: &Location,
        surveyor: &Surveyor<'_>,
    ) -> Result<Option<Self>, StoreError> {
        let own = manifest.files().iter().enumerate();
        let mut own =
            Vec::from_iter(own.filter_map(|(at, it)| Some((it.size, at, own_path(place, &it.path)?))));
        own.sort();
        let Some((.., largest)) = own.iter().rfind(|it| surveyor.is_needless(&it.2)) else { return Ok(None) };
        store.finish_deletions(&place.folder, own.iter().map(|it| &it.2)).await?;
        let (mut files, mut listed, mut hashes, mut is_as_published) = (vec![], vec![], vec![], true);
        for ((size, at, path), stamp) in own.iter().zip(stamps(store, own.iter().map(|it| &it.2)).await?) {
            let Some(stamp) = stamp else {
                // The largest goes last. So if that is missing, no run of ours took it, and the rest may be another's.
                is_as_published &= path != largest && surveyor.is_needless(path);
                continue;
            };
            is_as_published &= stamp.is_plain && stamp.size == *size;
            hashes.extend(manifest.chunks_of_file(*at).map(|id| manifest.chunk(id).hash));
            listed.push(ListedFile {
                path: path.clone(),
                target: None,
                size: *size,
                stamp: String::new(),
                inode: 0,
            });
            files.push((path.clone(), stamp));
        }
        // A link such as `latest` may lead to another checkpoint by now.
        if !files.iter().any(|(path, stamp)| stamp.is_plain && surveyor.is_needless(path)) {
            return Ok(None);
        }
        tracing::info!("checking {} file(s) of {} in {}/", files.len(), model.short(), place.folder);
        let folder = Self { path: place.folder.clone(), files };
        if is_as_published && hashes == store.hash_files(&listed, manifest.chunk_bytes(), |_, _| {}).await? {
            return Ok(Some(folder));
        }
        folder.warn_of_change(model);
        Ok(None)
    }

    /// Gives the bytes. It stops at the first sign that the folder has changed, or that the version is needed.
    pub async fn delete(
        &self,
        store: &Store,
        model: &ModelRef,
        surveyor: &mut Surveyor<'_>,
        sweep: &Sweep<'_>,
    ) -> Result<u64, StoreError> {
        // A pause can come between a look and its deletion, so in a directory only one is ever under way.
        let width = if matches!(&*store.backend, Backend::Directory(_)) { 1 } else { FILES_AT_ONCE };
        let left = Vec::from_iter(self.files.iter().filter(|it| !sweep.has_deleted(&it.0)));
        let (going, shared): (Vec<_>, Vec<_>) = left.into_iter().partition(|it| sweep.has(&it.0));
        let (mut bytes, mut rest) = (0, &going[..]);
        // Another run may be deleting them too.
        let may_be_gone = |path: &String| sweep.has(path) && going.last().is_some_and(|it| it.0 != *path);
        let are_unchanged = async |files: &[&(String, Stamp)]| {
            let mut all = files.iter().zip(stamps(store, files.iter().map(|it| &it.0)).await?);
            Ok::<_, StoreError>(
                all.all(|((path, old), now)| now.map_or(may_be_gone(path), |it| it.is_still(old))),
            )
        };
        surveyor.ask_about(model);
        while !rest.is_empty() && surveyor.is_going(model) {
            // The largest goes alone.
            let (next, later) = rest.split_at((rest.len() - 1).clamp(1, width));
            // The first look is at the whole folder, as is one that follows a wait. A look may itself outlast a survey.
            let mut is_whole = surveyor.keep_fresh().await? || rest.len() == going.len();
            for look in 1..=MOST_LOOKS {
                let files = if is_whole { &[&shared, later, next].concat() } else { next };
                if !are_unchanged(files).await? {
                    self.warn_of_change(model);
                    return Ok(bytes);
                }
                if !surveyor.keep_fresh().await? {
                    break;
                }
                is_whole = look == 1 && !is_whole;
            }
            let next = next.iter().filter(|it| surveyor.is_going(model) && surveyor.is_needless(&it.0));
            let mut failure = None;
            for ((path, stamp), outcome) in
                join_all(next.map(async |&it| (it, delete(store, it, sweep).await))).await
            {
                match outcome {
                    Ok(None) => {}
                    Ok(Some(aside)) => {
                        // The version has only now stopped loading, so every use that began while it was whole shows by now.
                        if bytes == 0 {
                            surveyor.ask_about(model);
                        }
                        // However long we were paused before the move, nobody can have published the file since.
                        surveyor.keep_fresh().await?;
                        sweep.check()?;
                        if !surveyor.is_going(model) || !surveyor.is_needless(path) {
                            return Ok(bytes);
                        }
                        unless_gone(path, blocking(move || aside.delete()).await)?;
                    }
                    Err(error) => {
                        failure.get_or_insert(error);
                        continue;
                    }
                }
                sweep.handle_deleted(path);
                bytes += stamp.size;
            }
            match failure {
                Some(StoreError::Changed(_)) => {
                    self.warn_of_change(model);
                    return Ok(bytes);
                }
                Some(error) => return Err(error),
                None => {}
            }
            rest = later;
        }
        for (file, _) in going.iter().filter(|it| rest.is_empty() && sweep.has_deleted(&it.0)) {
            store.delete_empty_folders(file, &self.path);
        }
        Ok(bytes)
    }

    fn warn_of_change(&self, model: &ModelRef) {
        tracing::warn!("leaving {}/, since its files are no longer those of {}", self.path, model.short());
    }
}

/// The file has just been looked at, which will not do for a second attempt.
async fn delete(
    store: &Store,
    (path, hashed): &(String, Stamp),
    sweep: &Sweep<'_>,
) -> Result<Option<Aside>, StoreError> {
    let is_repeat = Cell::new(false);
    retrying(|| async {
        if is_repeat.replace(true) {
            let Some(now) = store.stamp(path).await? else { return Ok(None) };
            if !now.has_content_of(hashed) {
                return Err(StoreError::Changed(path.clone()));
            }
        }
        sweep.delete(path, store.delete_if_still(path, hashed)).await
    })
    .await
}

async fn stamps(
    store: &Store,
    paths: impl Iterator<Item = &String>,
) -> Result<Vec<Option<Stamp>>, StoreError> {
    stream::iter(paths).map(|path| retrying(|| store.stamp(path))).buffered(FILES_AT_ONCE).try_collect().await
}
