//! Which commit of the hub a version is, so that the hub's own client can be led to our copy.
//!
//! A version that is read at the hub has its commit in its record. For a copy in the store, it is in
//! `.chainload/commits/DIGEST@HASH`, where the hash is of the URL with its branch.
//!
//! `DIGEST@COMMIT.names` lists that commit's files as JSON, since the version may have only some of them.

use chainload_model::ModelRef;

use super::{canonical::key, hub::Revision};
use crate::{
    Store, StoreError,
    layout::{OWN_FOLDER, record_path},
    moves::Moves,
    origins::Naming,
    retry::retrying,
};

const MAX_NOTE_BYTES: usize = 1024;
/// The hub advises against more than 100,000 files.
const MAX_NAMES_BYTES: usize = 16 << 20;

impl Store {
    /// The URL of the commit that an `hf://` URL leads to now.
    pub async fn url_of_commit(&self, url: &str) -> Result<String, StoreError> {
        Ok(url.parse::<Revision>()?.commit(&self.sources.web).await?.0.to_string())
    }

    /// Makes a URL stand for a version that was published from [`Self::url_of_commit`]. Gives the version to go on with.
    pub async fn name_by_branch(
        &self,
        naming: &Naming,
        commit: &str,
        model: &ModelRef,
    ) -> Result<ModelRef, StoreError> {
        let name = async {
            self.commits(model).write(key(naming.url())?, commit.to_owned()).await?;
            self.note_origin(naming, commit, model).await
        };
        name.await.map_err(|it| it.after_publishing(model))
    }

    /// The commit from which `model` was published under this `hf://` URL, if the store says.
    pub async fn commit_of(&self, url: &str, model: &ModelRef) -> Result<Option<String>, StoreError> {
        let asked = url.parse::<Revision>()?;
        let commit_in = |text: &str| text.parse::<Revision>().ok()?.into_commit_of(&asked);
        if let commit @ Some(_) = commit_in(url) {
            return Ok(commit);
        }
        let path = self.commits(model).path(key(url)?);
        match retrying(|| self.read_whole(&path, MAX_NOTE_BYTES)).await {
            Ok(note) => Ok(commit_in(&String::from_utf8_lossy(&note))),
            // The record's word is as true.
            Err(StoreError::Missing(_) | StoreError::Denied { .. }) => {
                Ok(retrying(|| self.record(model)).await?.places().find_map(|it| commit_in(&it.folder)))
            }
            Err(error) => Err(error),
        }
    }

    /// `exact` is the URL that `model` has been published from.
    pub(crate) async fn keep_names(
        &self,
        exact: &str,
        names: &[String],
        model: &ModelRef,
    ) -> Result<(), StoreError> {
        let Some((_, commit)) = exact.rsplit_once('@').filter(|_| !names.is_empty()) else { return Ok(()) };
        let text = serde_json::to_string(names).expect("they are text");
        match self.commits(model).write(names_of(commit), text).await {
            // Another publisher may have made the folder, or the same list.
            Err(error @ StoreError::Denied { .. }) => {
                tracing::warn!(
                    "the commit's list of files, which only loading by name needs, is not kept: {error}"
                );
                Ok(())
            }
            outcome => outcome,
        }
    }

    /// All the files of a commit that `model` was published from. Releases before 0.5.0 kept no list.
    pub async fn files_of_commit(
        &self,
        commit: &str,
        model: &ModelRef,
    ) -> Result<Option<Vec<String>>, StoreError> {
        let path = self.commits(model).path(names_of(commit));
        match retrying(|| self.read_whole(&path, MAX_NAMES_BYTES)).await {
            Ok(text) => Ok(serde_json::from_slice(&text).ok()),
            Err(error) if error.is_permanent() => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// They are as private as the record.
    fn commits(&self, model: &ModelRef) -> Moves<'_> {
        let head = format!("{OWN_FOLDER}/commits/{}", model.digest);
        Moves { store: self, head, forerunner: record_path(model) }
    }
}

fn names_of(commit: &str) -> String {
    format!("{commit}.names")
}
