//! Fetches again the files that a copy from the hub has lost, as to a purge of scratch space. Only for one user's own store.

use std::{fs, io, path::Path};

use chainload_model::ModelRef;
use tokio::sync::mpsc;

use super::{
    Claimed,
    download::{Content, Download},
    hub::Revision,
};
use crate::{
    DEFAULT_CHUNK_BYTES, Job, Selection, Store, StoreError, backend::Backend, blocking, layout::is_upload,
    retry::retrying,
};

/// Requests under way for a file.
const WIDTH: usize = 16;
/// Beside its file. It is overwritten by the next try, and is never cut, so two writers cannot harm each other.
const DRAFT_ENDING: &str = "chainload-draft";

impl Store {
    /// `commit` is the URL that `model` was copied from, if the caller knows it. Of several who ask together, one fetches.
    pub async fn refetch(
        &self,
        commit: Option<String>,
        model: &ModelRef,
        on_wait: impl FnMut(),
    ) -> Result<(), StoreError> {
        let urls = match commit {
            Some(commit) => vec![commit],
            None => self.urls().await?.remove(model).unwrap_or_default(),
        };
        let is_commit = |url: &&String| url.parse::<Revision>().is_ok_and(|it| it.is_commit());
        let Some(commit) = urls.iter().find(is_commit) else { return Ok(()) };
        // Nothing is ever published under this name, so its claim only gives turns.
        let Claimed::Ours(claim) = self.claim_url(&format!("{commit}:lost"), &model.name, on_wait).await?
        else {
            return Ok(());
        };
        let mut outcome = Ok(());
        claim.keep_during(self, async { outcome = self.fetch_what_is_lost(commit, model).await }).await;
        outcome
    }

    async fn fetch_what_is_lost(&self, commit: &str, model: &ModelRef) -> Result<(), StoreError> {
        let record = retrying(|| self.record(model)).await?;
        let copy = record.places().find(|it| is_upload(&it.folder));
        let (Backend::Directory(directory), Some(copy)) = (&*self.backend, copy) else { return Ok(()) };
        let place = |name: &str| directory.root().join(copy.path_of(name));
        let is_lost = |name: &str, size| {
            place(name)
                .metadata()
                .map_or_else(|it| it.kind() == io::ErrorKind::NotFound, |it| it.len() < size)
        };
        let manifest = match self.manifest(model).await {
            Err(StoreError::UnknownVersion(_) | StoreError::Damaged { .. }) => None,
            manifest => Some(manifest?),
        };
        let is_whole = match &manifest {
            Some(manifest) => !manifest.files().iter().any(|it| is_lost(&it.path, it.size)),
            None => {
                let files = self.files_at(&format!("{}/", copy.folder)).await?;
                (files.len(), files.values().map(|it| it.size).sum()) == (record.files, record.bytes)
            }
        };
        // All the rest of the version waits for them, however small they are.
        let (job, all) = (Job::of(record.bytes), &Selection::default());
        let blobs = if is_whole { Vec::new() } else { job.run(self.sources.downloads(commit, all)).await?.1 };
        if !is_whole && manifest.is_none() && blobs.len() != record.files {
            return Err(StoreError::NotAtSource(format!(
                "the copy of {commit} has lost files, and the list of those that were chosen; run `chainload publish \
                 hf://{0} --upload --name {0} --store {self}`",
                model.name
            )));
        }
        for blob in blobs {
            if let Content::File(name) = &blob.content
                && manifest.as_ref().is_none_or(|it| it.files().iter().any(|it| it.path == *name))
                && is_lost(name, blob.size)
            {
                tracing::info!("fetching {name} again, since the copy in the store has lost it");
                job.run(self.fetch_to(&place(name), blob)).await?;
            }
        }
        if manifest.is_none() {
            Box::pin(self.publish(&copy.folder, &model.name, all, DEFAULT_CHUNK_BYTES, |_, _| {})).await?;
        }
        Ok(())
    }

    async fn fetch_to(&self, place: &Path, blob: Download) -> Result<(), StoreError> {
        let failed = |cause| StoreError::from_io(place.display(), cause);
        let (blob, draft) = (std::sync::Arc::new(blob), place.with_added_extension(DRAFT_ENDING));
        place.parent().map_or(Ok(()), fs::create_dir_all).map_err(failed)?;
        let mut file =
            fs::File::options().write(true).create(true).truncate(false).open(&draft).map_err(failed)?;
        let (same, (pieces, arriving)) = (blob.clone(), mpsc::channel(2));
        let writing = blocking(move || {
            same.unpack(arriving, &Selection::default(), &mut |_, _, bytes| {
                io::copy(bytes, &mut file).and_then(|_| file.sync_all())
            })
        });
        let (fetched, written) = tokio::join!(self.sources.fetch(&blob, WIDTH, pieces), writing);
        fetched.and(written).and_then(|_| fs::rename(&draft, place).map_err(failed))
    }
}
