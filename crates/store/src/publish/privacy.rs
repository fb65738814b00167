//! Who may read a copy of a model's bytes: an upload, a pack, a difference or a manifest.
//!
//! A copy has another path than its original, and we see neither a bucket's policy nor a web server's rules. So it is
//! private unless it is shown to be public, or the operator vouches for its folder. What cannot be made private is refused.

use std::io::ErrorKind;

use chainload_model::{Manifest, ModelRef};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::PutPayload;

use super::narrowing::word_path;
use crate::{
    Guarded, Location, Store, StoreError,
    backend::{
        Backend,
        listed::ListedFile,
        modes::{Access, admit_readers},
        remote::Remote,
    },
    blocking, is_source,
    layout::{OWN_FOLDER, manifest_path, parse_path},
    retrying,
};

const PROBES_IN_FLIGHT: usize = 16;
const MAX_WORD_BYTES: usize = 4096;

impl Store {
    pub fn with_guarded(self, guarded: Guarded) -> Self {
        Self { guarded, ..self }
    }

    /// Due before any work that is to end in a pack or a difference.
    pub fn check_can_keep_packs(&self) -> Result<(), StoreError> {
        let refusal = "--pack and --base put weights in .chainload/packs/, which a bucket's or a web server's rules for \
            the files do not cover; once whoever may read that folder may read this model, say so with --packs-guarded";
        if self.guarded.packs { Ok(()) } else { Err(StoreError::Invalid(refusal.into())) }
    }

    /// Due before `original`, which not everyone may read, is copied.
    pub(super) async fn check_can_upload_private(&self, original: &str) -> Result<(), StoreError> {
        if matches!(&*self.backend, Backend::Remote(_)) && !self.guarded.uploads {
            return Err(StoreError::Invalid(format!(
                "not everyone may read {original}, and a bucket cannot keep its copy as private; once whoever may read \
                 chainload-uploads/ may read this model, say so with --uploads-guarded"
            )));
        }
        self.check_can_describe(original, None).await
    }

    /// Due before a bucket gets the manifest of files that lie in it, or else of a private model's copy. The operator's
    /// word is kept there, with the store's name, since a copy of the store has another policy.
    pub(super) async fn check_can_describe(
        &self,
        subject: &str,
        files: Option<&[ListedFile]>,
    ) -> Result<(), StoreError> {
        let Backend::Remote(remote) = &*self.backend else { return Ok(()) };
        let (path, word) =
            (format!("{OWN_FOLDER}/guarded"), format!("{}\n", remote.name().trim_end_matches('/')));
        if !remote.logs_in() {
            return Ok(());
        }
        match retrying(|| self.read_whole(&path, MAX_WORD_BYTES)).await {
            Ok(found) if *found == *word.as_bytes() => return Ok(()),
            Err(error) if !error.is_permanent() => return Err(error),
            _ => {}
        }
        if self.guarded.manifests {
            if let Err(error) = self.write(&path, word.into()).await {
                tracing::warn!("the next publish will need --manifests-guarded too: {error}");
            }
            return Ok(());
        }
        if let (Some(files), Some(stranger)) = (files, remote.as_a_stranger()) {
            let look = async |remote: &Remote, file: &ListedFile| {
                let path = parse_path(&file.path)?;
                match file.size {
                    0 => retrying(|| remote.read_start(&path, 0)).await.map(drop),
                    _ => retrying(|| remote.read(&path, 0, 1, |_| {})).await,
                }
            };
            let looks = stream::iter(files).map(|file| look(&stranger, file).map_err(move |_| file));
            let Err(file) = looks.buffer_unordered(PROBES_IN_FLIGHT).try_collect::<()>().await else {
                return Ok(());
            };
            // A login is not what it lacks if we cannot read it either.
            look(remote, file).await?;
        }
        Err(StoreError::Invalid(format!(
            "{subject} needs a login, and the bucket's rules for it may not cover .chainload/, which shows file names, \
             hashes and headers; once whoever may read that folder may see those of every model in this store, say so \
             with --manifests-guarded. Once is enough"
        )))
    }

    /// For the copy of `url`. A gated repository shows its card to anyone, so it is the `largest` blob that tells.
    pub(super) async fn access_to_download(&self, url: &str, largest: &str) -> Result<Access, StoreError> {
        let has_modes = matches!(&*self.backend, Backend::Directory(_));
        let needs_more = matches!(&*self.backend, Backend::Remote(it) if it.logs_in());
        if self.guarded.uploads && !needs_more || self.sources.is_public(largest).await? {
            return Ok(Access::PUBLIC);
        }
        self.check_can_upload_private(url).await?;
        if has_modes {
            tracing::warn!(
                "{url} could not be read without credentials, so only you can read its copy; if agents run as another user, give --uploads-guarded"
            );
        }
        Ok(Access::PRIVATE)
    }

    /// For the manifest of a model that stays at `url`.
    pub(super) async fn access_to_entries(&self, url: &str, largest: &str) -> Result<Access, StoreError> {
        if self.guarded.manifests || self.sources.is_public(largest).await? {
            return Ok(Access::PUBLIC);
        }
        let Backend::Directory(_) = &*self.backend else {
            return Err(StoreError::Invalid(format!(
                "{url} needs credentials, and a bucket cannot keep its files' names, hashes and headers as private; once \
                 whoever may read .chainload/ may see those, say so with --manifests-guarded"
            )));
        };
        tracing::warn!(
            "{url} needs credentials, so only you can read its manifest; if agents run as another user, give --manifests-guarded"
        );
        Ok(Access::PRIVATE)
    }

    /// A manifest has headers, and hashes of small files. So in a directory it is for those who can read the files at
    /// `place`. One that is there already keeps the readers of its other places.
    pub(super) async fn write_manifest(
        &self,
        model: &ModelRef,
        manifest: &Manifest,
        place: &Location,
        source: Access,
    ) -> Result<(), StoreError> {
        let path = manifest_path(model.digest);
        let Backend::Directory(directory) = &*self.backend else {
            return self.write(&path, manifest.encode()).await;
        };
        if self.guarded.manifests {
            self.write(&path, manifest.encode()).await?;
            return match self.write(&word_path(model.digest), Vec::new()).await {
                // Another publisher may have made the folder.
                Err(StoreError::Denied { .. }) => Ok(()),
                outcome => outcome,
            };
        }
        let files = Vec::from_iter(manifest.files().iter().map(|it| place.path_of(&it.path)));
        let root = directory.root().to_owned();
        let (access, root, files) = blocking(move || {
            let files = Vec::from_iter(files.into_iter().filter(|it| !is_source(it)));
            let each = files.iter().map(|it| Access::below(&root, it).unwrap_or(Access::PRIVATE));
            let access = each.fold(source, Access::and);
            // Then a mount that keeps no modes does no harm.
            let is_shielded = Access::below(&root, OWN_FOLDER).is_ok_and(|it| !it.is_public());
            (if is_shielded { access.or_at_most(Access::PUBLIC) } else { access }, root, files)
        })
        .await;
        if access.is_public() {
            return self.write(&path, manifest.encode()).await;
        }
        let (parsed, bytes) = (parse_path(&path)?, PutPayload::from(manifest.encode()));
        let write = || retrying(|| directory.share(&parsed, bytes.clone(), access));
        let admit = || {
            let (root, files, copy) = (root.clone(), files.clone(), path.clone());
            blocking(move || admit_readers(&root, &files, &copy))
        };
        // Or of two publishers, one might drop the other's readers.
        let _turn = directory.lock().await;
        match retrying(|| self.manifest(model)).await {
            Err(StoreError::UnknownVersion(_) | StoreError::Damaged { .. } | StoreError::Denied { .. }) => {
                write().await?;
            }
            found => _ = found?,
        }
        let excess = Box::pin(self.find_excess(model, manifest, place, access)).await?;
        if let Some(excess) = &excess {
            excess.narrow_manifest(directory, &path, bytes.clone(), access).await?;
        }
        let mut outcome = admit().await;
        // Only its owner may change an ACL.
        if outcome.as_ref().is_err_and(|it| it.kind() == ErrorKind::PermissionDenied) && write().await.is_ok()
        {
            outcome = admit().await;
        }
        let unnamed = |error| Some(format!("whoever would need an ACL ({error})"));
        if let Some(who) = outcome.unwrap_or_else(unnamed) {
            tracing::warn!(
                "{who} may read the files but not their manifest, and so cannot load this version; if your agents are \
                 such, give the folders and the files one group, or give --manifests-guarded, and publish again"
            );
        }
        if let Some(excess) = excess {
            excess.narrow_the_rest(directory, &path).await;
        }
        self.sync(&path).await
    }

    /// For the copy of a local file.
    pub(super) fn access_to_upload(&self, original: Access) -> Access {
        if self.guarded.uploads { original.or_at_most(Access::PUBLIC) } else { original }
    }

    /// For a pack or a difference in a directory, of files that have this access.
    pub(super) fn access_to_derived(&self, of_files: Access) -> Access {
        if !of_files.is_public() {
            tracing::warn!(
                "not everyone may read the files, so what is derived from them is as private; check that agents can read it"
            );
        }
        of_files.or_at_most(Access::PUBLIC)
    }
}
