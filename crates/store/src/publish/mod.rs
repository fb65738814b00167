//! Indexes a checkpoint where it lies. Nothing is written until every byte has been hashed.

mod difference;
mod download;
mod enter;
mod hashing;
mod headers;
mod narrowing;
mod pack;
mod patcher;
mod privacy;
mod published;
mod twin;
mod upload;

use std::time::Duration;

use chainload_model::{FileEntry, MAX_CHUNKS, Manifest, ModelRef, check_name};
use object_store::path::Path;

use self::{enter::Beside, upload::Upload};
use crate::{
    Location, Selection, Store, StoreError,
    backend::{Backend, listed::ListedFile, modes::Access},
    blocking, is_source,
    layout::OWN_FOLDER,
    origins::Naming,
    retry::{Job, retrying},
    sweep::Lookout,
};

/// Two ticks of the slowest clock that Linux stamps files with.
const CLOCK_TICK: Duration = Duration::from_millis(20);

const CHECK_THE_CHOICE: &str = "check that name, and any --include or --exclude";

impl Store {
    /// Publishes the folder (or the one file) at `path` as a version of `name`. `path` may also be
    /// an `hf://` or `oci://` URL.
    /// `progress` is told the bytes hashed so far, and the bytes in all.
    pub async fn publish(
        &self,
        path: &str,
        name: &str,
        selection: &Selection,
        chunk_bytes: u32,
        progress: impl FnMut(u64, u64),
    ) -> Result<ModelRef, StoreError> {
        self.index(path, name, selection, chunk_bytes, progress, None).await
    }

    /// If an earlier upload of that name has the same files, that one is published again, and this one is deleted.
    pub async fn publish_upload(
        &self,
        upload: &Upload,
        name: &str,
        selection: &Selection,
        mut progress: impl FnMut(u64, u64),
    ) -> Result<ModelRef, StoreError> {
        let (job, chunk_bytes) = (Job::of(upload.manifest.total_bytes()), upload.manifest.chunk_bytes());
        let mut index = async |path: &str| {
            job.run(self.index(path, name, selection, chunk_bytes, &mut progress, Some(upload))).await
        };
        let model = 'published: {
            for twin in job.run(self.twins_of(upload, name)).await {
                match index(&twin).await {
                    Ok(model) => {
                        self.discard(&upload.path).await;
                        break 'published model;
                    }
                    Err(error) => tracing::warn!("keeping a new copy, since {twin} will not do: {error}"),
                }
            }
            index(&upload.path).await?
        };
        let Some((naming, exact, hub_names)) = &upload.origin else { return Ok(model) };
        job.run(self.note_origins(naming, exact, hub_names, &model))
            .await
            .map_err(|it| it.after_publishing(&model))
    }

    /// The URL that servers go by comes last, so that no failure follows its move.
    async fn note_origins(
        &self,
        naming: &Naming,
        exact: &str,
        hub_names: &[String],
        model: &ModelRef,
    ) -> Result<ModelRef, StoreError> {
        self.keep_names(exact, hub_names, model).await?;
        let of_exact = Naming::incidental(exact)?;
        if of_exact.url() != naming.url() {
            self.note_origin(&of_exact, exact, model).await?;
        }
        self.note_origin(naming, exact, model).await
    }

    /// `original` has been vouched for, and its copy must equal it.
    async fn index(
        &self,
        path: &str,
        name: &str,
        selection: &Selection,
        chunk_bytes: u32,
        progress: impl FnMut(u64, u64),
        original: Option<&Upload>,
    ) -> Result<ModelRef, StoreError> {
        check_name(name).map_err(|cause| StoreError::Invalid(cause.to_string()))?;
        if chainload_model::DifferenceName::parse(name).is_some() {
            return Err(StoreError::Invalid("names of that form are ours; choose another".into()));
        }
        // Fail now, not after the hashing, if the store cannot be written at all.
        self.objects()?;
        if is_source(path) {
            return self.publish_from_source(path, name, selection, chunk_bytes, progress).await;
        }
        let start = match &*self.backend {
            _ if path.is_empty() => return Err(StoreError::Invalid("the path to publish is empty".into())),
            Backend::Directory(directory) => directory.find(path)?,
            Backend::Remote(remote) => remote.find(path)?,
        };
        let listed = self.list(&start, selection).await?;
        upload::refuse_foreign_uploads(&listed)?;
        let folder = match &listed[..] {
            [] => {
                return Err(StoreError::Invalid(format!(
                    "there are no files under {path} in {self} to take; {CHECK_THE_CHOICE}"
                )));
            }
            [only] if only.path == start.as_ref() => {
                only.path.rsplit_once('/').map_or("", |(folder, _)| folder)
            }
            _ => start.as_ref(),
        };
        let entry = |file: &ListedFile| FileEntry {
            path: file.path[folder.len()..].trim_start_matches('/').to_owned(),
            size: file.size,
        };
        let files: Vec<_> = listed.iter().map(entry).collect();
        check(&files, selection, chunk_bytes)?;

        let targets = listed.iter().filter_map(|file| Some((entry(file).path, file.target.clone()?)));
        let location =
            Location { folder: folder.to_owned(), targets: targets.collect(), ..Location::default() };
        tracing::info!(
            "taking {} file(s) from {}/{start}",
            files.len(),
            self.to_string().trim_end_matches('/')
        );

        let mut needs_second_look = false;
        if let Backend::Directory(directory) = &*self.backend {
            let paths = listed.iter().flat_map(|file| file.target.iter().chain([&file.path]));
            directory.sync(&Vec::from_iter(paths.map(String::as_str))).await?;
            // A write in the same tick as the last one would leave the times as they are.
            tokio::time::sleep(CLOCK_TICK).await;
            needs_second_look = directory.is_in_memory(folder);
        }
        let job = job_for(&files);
        if original.is_none() {
            job.run(self.check_can_describe(path, Some(&listed))).await?;
            job.run(self.vouch_for_files(&files, &location, selection)).await?;
            self.try_a_write(&job).await?;
        }
        let hashes = job.run(self.hash_files(&listed, chunk_bytes, progress)).await?;
        let lookout = job.run(Lookout::post(self)).await?;
        let after = job.run(self.list(&start, selection)).await?;
        check_unchanged(&listed, &after)?;
        // Only its bytes can tell a file that was numbered anew from one that replaced it within a tick of the clock.
        needs_second_look |= listed != after;
        if needs_second_look && hashes != job.run(self.hash_files(&listed, chunk_bytes, |_, _| {})).await? {
            return Err(changed(path));
        }

        let manifest = Manifest::new(chunk_bytes, files, hashes)
            .map_err(|cause| StoreError::Invalid(format!("cannot index {path}: {cause}")))?;
        if original.is_some_and(|original| original.manifest.digest() != manifest.digest()) {
            let cause = "it does not read back as it was written, so nothing was published; try again".into();
            return Err(StoreError::Unavailable { path: path.into(), cause });
        }
        // The links serve as fallbacks, in case it is their targets that move.
        let mut by_links = vec![folder.to_owned()];
        if let Backend::Directory(directory) = &*self.backend {
            by_links.extend(directory.as_given(path, folder));
        }
        let by_links = by_links.into_iter().map(|folder| Location { folder, ..Location::default() });
        let manifest = job.run(self.add_headers(manifest, &location)).await?;
        let attributes = match (original, &*self.backend) {
            (Some(original), _) => original.attributes.clone(),
            (None, Backend::Directory(directory)) => {
                let (folder, files) = (directory.root().join(folder), manifest.files().to_vec());
                blocking(move || crate::attributes::of(&folder, &files)).await
            }
            (None, Backend::Remote(_)) => Default::default(),
        };
        let beside = Beside {
            source: Access::PUBLIC,
            listed: &listed,
            attributes: &attributes,
            copied_from: original.map(|it| it.source),
        };
        job.run(self.enter(&lookout, name, &manifest, location, by_links.collect(), beside)).await
    }

    async fn publish_from_source(
        &self,
        url: &str,
        name: &str,
        selection: &Selection,
        chunk_bytes: u32,
        progress: impl FnMut(u64, u64),
    ) -> Result<ModelRef, StoreError> {
        let naming = self.begin_naming(url, false).await?;
        let listing = self.sources.list(url, selection).await?;
        let (files, location) = (listing.files(), listing.location());
        if files.is_empty() {
            return Err(StoreError::Invalid(format!(
                "there are no files to take in {url}; {CHECK_THE_CHOICE}"
            )));
        }
        check(&files, selection, chunk_bytes)?;
        let job = job_for(&files);
        job.run(self.vouch_for_files(&files, &location, selection)).await?;
        let source = match listing.blobs.iter().max_by_key(|blob| blob.size) {
            Some(largest) if largest.size > 0 => job.run(self.access_to_entries(url, &largest.path)).await?,
            _ => Access::PUBLIC,
        };
        self.try_a_write(&job).await?;
        let hashes = job.run(self.sources.hash(&listing, chunk_bytes, progress)).await?;
        let manifest = Manifest::new(chunk_bytes, files, hashes)
            .map_err(|cause| StoreError::Invalid(format!("cannot index {url}: {cause}")))?;
        let manifest = job.run(self.add_headers(manifest, &location)).await?;
        let lookout = job.run(Lookout::post(self)).await?;
        let beside = Beside { source, listed: &[], attributes: &Default::default(), copied_from: None };
        let model = job.run(self.enter(&lookout, name, &manifest, location, Vec::new(), beside)).await?;
        job.run(self.note_origins(&naming, &listing.folder, &listing.hub_names, &model))
            .await
            .map_err(|it| it.after_publishing(&model))
    }

    /// Due before a long job, whose work is lost if the store then takes no write.
    async fn try_a_write(&self, job: &Job) -> Result<(), StoreError> {
        if !job.is_long() {
            return Ok(());
        }
        let (path, mut new_folders) = (format!("{OWN_FOLDER}/manifests/trial"), Vec::new());
        if let Backend::Directory(directory) = &*self.backend {
            let place = directory.root().join(&path);
            new_folders
                .extend(place.ancestors().skip(1).take_while(|it| !it.exists()).map(ToOwned::to_owned));
        }
        retrying(|| self.write_once(&path, "\n".into(), &path)).await?;
        // A publisher need not be allowed to delete.
        _ = self.delete_once(&path).await;
        new_folders.into_iter().for_each(|folder| _ = std::fs::remove_dir(folder));
        Ok(())
    }

    async fn list(&self, start: &Path, selection: &Selection) -> Result<Vec<ListedFile>, StoreError> {
        let mut files = match &*self.backend {
            Backend::Directory(directory) => directory.list(start, selection).await?,
            Backend::Remote(remote) => retrying(|| remote.list(start)).await?,
        };
        files.retain(|file| match file.path[start.as_ref().len()..].trim_start_matches('/') {
            "" => true,
            below => selection.takes(below),
        });
        files.retain(|file| file.path.split('/').all(|part| part != OWN_FOLDER));
        files.sort();
        Ok(files)
    }
}

fn job_for(files: &[FileEntry]) -> Job {
    Job::of(files.iter().map(|file| file.size).sum())
}

/// Both listings are sorted.
fn check_unchanged(before: &[ListedFile], after: &[ListedFile]) -> Result<(), StoreError> {
    fn key(file: &ListedFile) -> impl Ord {
        (&file.path, &file.target, file.size, &file.stamp)
    }
    let lacks =
        |files: &[ListedFile], file: &ListedFile| files.binary_search_by_key(&key(file), key).is_err();
    let differs = before.iter().find(|it| lacks(after, it)).or(after.iter().find(|it| lacks(before, it)));
    differs.map_or(Ok(()), |file| Err(changed(&file.path)))
}

fn changed(path: &str) -> StoreError {
    StoreError::Invalid(format!(
        "{path} changed while it was being indexed; publish again once it is complete"
    ))
}

fn check(files: &[FileEntry], selection: &Selection, chunk_bytes: u32) -> Result<(), StoreError> {
    selection.check(files.iter().map(|file| file.path.as_str()))?;
    if !(1..=Manifest::MAX_CHUNK_BYTES).contains(&chunk_bytes) {
        return Err(StoreError::Invalid("the chunk size must be between 1 byte and 256 MiB".to_owned()));
    }
    let chunks: u64 = files.iter().map(|file| file.size.div_ceil(chunk_bytes.into())).sum();
    if chunks > MAX_CHUNKS.into() {
        return Err(StoreError::Invalid(format!(
            "that makes {chunks} chunks, and a version holds {MAX_CHUNKS}; use a larger --chunk-size"
        )));
    }
    Ok(())
}
