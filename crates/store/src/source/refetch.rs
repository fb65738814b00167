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
    Job, Selection, Store, StoreError, backend::Backend, blocking, layout::is_upload, retry::retrying,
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
        let (record, manifest) = (retrying(|| self.record(model)).await?, self.manifest(model).await?);
        let copy = record.places().find(|it| is_upload(&it.folder));
        let (Backend::Directory(directory), Some(copy)) = (&*self.backend, copy) else { return Ok(()) };
        let place = |name: &str| directory.root().join(copy.path_of(name));
        let is_lost = |name: &str, size| {
            place(name)
                .metadata()
                .map_or_else(|it| it.kind() == io::ErrorKind::NotFound, |it| it.len() < size)
        };
        let lost = Vec::from_iter(manifest.files().iter().filter(|it| is_lost(&it.path, it.size)));
        if lost.is_empty() {
            return Ok(());
        }
        // All the rest of the version waits for them, however small they are.
        let job = Job::of(manifest.total_bytes());
        for blob in job.run(self.sources.downloads(commit, &Selection::default())).await?.1 {
            if let Content::File(name) = &blob.content
                && lost.iter().any(|it| it.path == *name)
            {
                tracing::info!("fetching {name} again, since the copy in the store has lost it");
                job.run(self.fetch_to(&place(name), blob)).await?;
            }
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
