//! Finding an earlier upload of the same files, so that repeating one stores no second copy.

use std::path::Path;

use chainload_model::{Digest, FileEntry, Manifest, ModelRef};

use super::upload::Upload;
use crate::{
    Location, Store, StoreError,
    backend::{Backend, directory::Directory, modes::have_same_readers},
    blocking, retrying,
};

impl Store {
    /// The folders of this version's other uploads that have the same readers. Their bytes are yet to be checked. To miss
    /// one costs only room.
    pub(super) async fn twins_of(&self, upload: &Upload, name: &str) -> Vec<String> {
        let own = Location { folder: upload.path.clone(), ..Location::default() };
        let (bare, mut twins) = (&upload.manifest, Vec::new());
        let hashes = (0..bare.chunk_count()).map(|id| bare.chunk(id).hash).collect();
        let bare = Manifest::new(bare.chunk_bytes(), bare.files().to_vec(), hashes)
            .expect("it is a manifest's parts");
        let Ok(manifest) = self.add_headers(bare, &own).await else { return twins };
        let model = ModelRef { name: name.into(), digest: manifest.digest() };
        let Ok(record) = retrying(|| self.record(&model)).await else { return twins };
        let uploads = record.places().filter(|it| it.may_be_upload() && it.targets.is_empty() && **it != own);
        for place in uploads {
            let folder = &place.folder;
            if let Backend::Directory(directory) = &*self.backend {
                let root = directory.root();
                // A link leads to files that are somebody's to delete.
                let has_link = |file: &FileEntry| {
                    let path = place.path_of(&file.path);
                    let mut steps = Path::new(&path).ancestors().take_while(|it| it.starts_with(folder));
                    steps.any(|it| root.join(it).is_symlink())
                };
                if manifest.files().iter().any(has_link) {
                    continue;
                }
                if let Err(error) = self.close_like_source(directory, model.digest, folder, upload).await {
                    tracing::warn!("{folder} cannot be made as private as its source: {error}");
                }
                let mut pairs =
                    manifest.files().iter().map(|file| [place, &own].map(|it| it.path_of(&file.path)));
                if !pairs.all(|it| have_same_readers(root, it)) {
                    tracing::warn!("an earlier upload of these files has other readers, and stays: {folder}");
                    continue;
                }
            }
            twins.extend(self.receipt(model.digest, folder).await.map(|_| folder.clone()));
        }
        twins
    }

    /// A copy follows the last of its sources to change. So one that was vouched for, or was opened by hand, or has a
    /// public source elsewhere, keeps its readers.
    async fn close_like_source(
        &self,
        directory: &Directory,
        version: Digest,
        folder: &str,
        upload: &Upload,
    ) -> Result<(), StoreError> {
        let _turn = directory.lock().await;
        let mut receipt = self.receipt(version, folder).await.unwrap_or_default();
        if !receipt.drop_if_changed(upload.source) {
            return Ok(());
        }
        if receipt.has_source() {
            return self.keep_receipt(version, folder, &receipt).await;
        }
        let (top, private) = (directory.root().join(folder), upload.private.clone());
        let close =
            move || private.iter().try_fold(false, |any, it| Ok(it.1.impose(&top.join(&it.0))? || any));
        if blocking(close).await.map_err(|it| StoreError::from_io(folder, it))? {
            tracing::warn!(
                "{folder} was more open than its source, and is now as private; if agents need it as it was, upload \
                 again with --uploads-guarded"
            );
        }
        self.keep_receipt(version, folder, &receipt.with(upload.source)).await
    }
}
