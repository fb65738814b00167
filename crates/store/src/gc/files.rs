//! A checkpoint's own files. They may be the only copy, so a file goes only if no version that stays has it, and if
//! it and the others of its folder are, byte for byte, still those that were published.
//!
//! What a link leads to is only borrowed: it may belong to a checkpoint that was never published.

use std::collections::{BTreeMap, BTreeSet};

use chainload_model::{Manifest, ModelRef};
use futures::{StreamExt, TryStreamExt, stream};

use super::{Fate, Verdict};
use crate::{
    Location, PublishedVersion, Store, StoreError,
    backend::{Backend, ListedFile},
    is_source,
    retry::retrying,
    sweep::Sweep,
};

const FILES_AT_ONCE: usize = 16;

/// For each version, the folders that were as published.
pub(super) struct Checked(BTreeMap<ModelRef, Result<Vec<Folder>, StoreError>>);

struct Folder {
    path: String,
    /// As they were when they were hashed, the largest last. No other folder has them.
    files: Vec<ListedFile>,
}

impl Store {
    /// The paths in the store that those `going` have, and those `staying` do not.
    pub(super) async fn files_of_only(
        &self,
        going: &[&PublishedVersion],
        staying: &[&PublishedVersion],
    ) -> Result<BTreeSet<String>, StoreError> {
        let mut paths = BTreeSet::new();
        for version in going {
            if let Some(manifest) = self.manifest_unless_lost(version).await? {
                let files = version.record.places().flat_map(|place| own_paths_at(place, &manifest));
                paths.extend(files.map(|(_, path)| path));
            }
        }
        for version in staying {
            if paths.is_empty() {
                break;
            }
            let manifest = self.manifest_unless_lost(version).await?;
            for place in self.all_places(version).await? {
                let Some(manifest) = &manifest else {
                    paths.retain(|it| !it.starts_with(&place.folder));
                    place.targets.values().for_each(|it| _ = paths.remove(it));
                    continue;
                };
                for path in paths_at(&place, manifest) {
                    self.behind_links(&path).inspect(|it| _ = paths.remove(it));
                    paths.remove(&path);
                }
            }
        }
        Ok(paths)
    }

    /// Hashes the files that are to be freed, and are among `allowed`.
    pub(super) async fn check_folders(&self, verdicts: &[Verdict], allowed: &BTreeSet<String>) -> Checked {
        let (mut checked, mut taken) = (BTreeMap::new(), BTreeSet::new());
        for Verdict { version, .. } in verdicts.iter().filter(|it| it.fate == Fate::Free) {
            checked.insert(version.model.clone(), self.folders_of(version, allowed, &mut taken).await);
        }
        Checked(checked)
    }

    /// Those of the version's files that are still `allowed`, unless their folder has changed. Gives their bytes.
    pub(super) async fn delete_files(
        &self,
        model: &ModelRef,
        checked: &mut Checked,
        allowed: &BTreeSet<String>,
        sweep: &Sweep<'_>,
    ) -> Result<u64, StoreError> {
        let mut bytes = 0;
        for Folder { path, mut files } in checked.0.remove(model).transpose()?.unwrap_or_default() {
            files.retain(|it| allowed.contains(&it.path));
            if self.look_at(&Vec::from_iter(files.iter().map(|it| it.path.clone()).enumerate())).await?.1
                != files
            {
                warn_of_change(&path, model);
                continue;
            }
            let Some((largest, others)) = files.split_last() else { continue };
            let delete = async |file: &ListedFile| {
                sweep.check()?;
                self.delete(&file.path).await
            };
            let sizes: Vec<_> =
                stream::iter(others).map(delete).buffered(FILES_AT_ONCE).try_collect().await?;
            bytes += sizes.iter().sum::<u64>() + delete(largest).await?;
            files.iter().for_each(|file| self.delete_empty_folders(&file.path, &path));
        }
        Ok(bytes)
    }

    /// What is `taken` goes with an earlier version, and so counts as gone.
    async fn folders_of(
        &self,
        version: &PublishedVersion,
        allowed: &BTreeSet<String>,
        taken: &mut BTreeSet<String>,
    ) -> Result<Vec<Folder>, StoreError> {
        let mut folders = Vec::new();
        let Some(manifest) = self.manifest_unless_lost(version).await? else { return Ok(folders) };
        for place in version.record.places() {
            let (model, folder) = (version.model.short(), &place.folder);
            if !place.targets.is_empty() {
                tracing::warn!("leaving what the links in {folder}/ lead to, since others may use it too");
            }
            let mut paths =
                Vec::from_iter(own_paths_at(place, &manifest).filter(|it| allowed.contains(&it.1)));
            // The largest goes last. So if that is missing, no run of ours took it, and the rest may be another's.
            let largest = paths.iter().map(|it| it.0).max_by_key(|&at| manifest.files()[at].size);
            paths.retain(|(_, path)| !taken.contains(path));
            let (numbers, mut files) = self.look_at(&paths).await?;
            if files.is_empty() {
                continue;
            }
            tracing::info!("checking {} file(s) of {model} in {folder}/", files.len());
            let largest = numbers.iter().position(|&it| Some(it) == largest);
            let chunks = numbers.iter().flat_map(|&file| manifest.chunks_of_file(file));
            let is_as_published = largest.is_some()
                && numbers.iter().zip(&files).all(|(&at, it)| it.size == manifest.files()[at].size)
                && chunks
                    .map(|id| manifest.chunk(id).hash)
                    .eq(self.hash_files(&files, manifest.chunk_bytes(), |_, _| {}).await?)
                && self.look_at(&paths).await?.1 == files;
            let Some(largest) = largest.filter(|_| is_as_published).map(|at| files.remove(at)) else {
                warn_of_change(folder, &version.model);
                continue;
            };
            files.push(largest);
            taken.extend(files.iter().map(|it| it.path.clone()));
            folders.push(Folder { path: folder.clone(), files });
        }
        Ok(folders)
    }

    /// Those that are there, and their numbers.
    async fn look_at(&self, paths: &[(usize, String)]) -> Result<(Vec<usize>, Vec<ListedFile>), StoreError> {
        // A link such as `latest` may lead to another checkpoint by now.
        let paths =
            Vec::from_iter(paths.iter().filter(|(_, path)| self.behind_links(path).as_ref() == Some(path)));
        let found = stream::iter(&paths).map(|(_, path)| retrying(|| self.stat(path)));
        let found: Vec<_> = found.buffered(FILES_AT_ONCE).try_collect().await?;
        Ok(paths.iter().zip(found).filter_map(|((number, _), file)| Some((*number, file?))).unzip())
    }

    /// With those that only a note names.
    async fn all_places(&self, version: &PublishedVersion) -> Result<Vec<Location>, StoreError> {
        let PublishedVersion { model, record, .. } = version;
        let mut places = Vec::from_iter(record.places().cloned());
        for note in record.lacks(model, &retrying(|| self.notes(model)).await?) {
            places.extend(retrying(|| self.read_note(note)).await?);
        }
        Ok(places)
    }

    async fn manifest_unless_lost(&self, version: &PublishedVersion) -> Result<Option<Manifest>, StoreError> {
        match retrying(|| self.manifest(&version.model)).await {
            Err(StoreError::UnknownVersion(_) | StoreError::Damaged { .. }) => Ok(None),
            manifest => manifest.map(Some),
        }
    }

    /// `None` if it leads nowhere in the store.
    fn behind_links(&self, path: &str) -> Option<String> {
        let Backend::Directory(directory) = &*self.backend else { return Some(path.into()) };
        let root = directory.root().canonicalize().ok()?;
        Some(root.join(path).canonicalize().ok()?.strip_prefix(root).ok()?.to_str()?.to_owned())
    }

    /// From a file's own up to `top`, but never the store's root.
    fn delete_empty_folders(&self, file: &str, top: &str) {
        if let Backend::Directory(directory) = &*self.backend {
            let mut folders = file.rmatch_indices('/').take_while(|&(at, _)| at >= top.len());
            _ = folders.try_for_each(|(at, _)| std::fs::remove_dir(directory.root().join(&file[..at])));
        }
    }
}

fn warn_of_change(folder: &str, model: &ModelRef) {
    tracing::warn!("leaving {folder}/, since its files are no longer those of {}", model.short());
}

fn paths_at(place: &Location, manifest: &Manifest) -> impl Iterator<Item = String> {
    manifest.files().iter().map(|file| place.path_of(&file.path))
}

/// With their numbers.
fn own_paths_at(place: &Location, manifest: &Manifest) -> impl Iterator<Item = (usize, String)> {
    let is_linked = |at: usize| place.targets.contains_key(&manifest.files()[at].path);
    paths_at(place, manifest).enumerate().filter(move |(at, path)| !is_linked(*at) && !is_source(path))
}
