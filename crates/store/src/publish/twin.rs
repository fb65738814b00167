//! Finding an earlier upload of the same files, so that repeating one stores no second copy.

use std::path::Path;

use chainload_model::{FileEntry, Manifest, ModelRef};

use super::upload::Upload;
use crate::{
    Location, Store,
    backend::{Backend, modes::have_same_readers},
    retrying,
};

impl Store {
    /// The folders of this version's other uploads that have the same readers. Their bytes are yet to be checked. To miss
    /// one costs only room.
    pub(super) async fn twins_of(&self, upload: &Upload, name: &str) -> Vec<String> {
        let own = Location { folder: upload.path.clone(), ..Location::default() };
        let bare = &upload.manifest;
        let hashes = (0..bare.chunk_count()).map(|id| bare.chunk(id).hash).collect();
        let bare = Manifest::new(bare.chunk_bytes(), bare.files().to_vec(), hashes)
            .expect("it is a manifest's parts");
        let Ok(manifest) = self.add_headers(bare, &own).await else { return Vec::new() };
        let model = ModelRef { name: name.into(), digest: manifest.digest() };
        let Ok(record) = retrying(|| self.record(&model)).await else { return Vec::new() };
        let has_same_readers = |place: &Location| {
            let Backend::Directory(directory) = &*self.backend else { return true };
            // A link leads to files that are somebody's to delete.
            let has_link = |file: &FileEntry| {
                let path = place.path_of(&file.path);
                let mut steps = Path::new(&path).ancestors().take_while(|it| it.starts_with(&place.folder));
                steps.any(|it| directory.root().join(it).is_symlink())
            };
            if manifest.files().iter().any(has_link) {
                return false;
            }
            let mut pairs =
                manifest.files().iter().map(|file| [place, &own].map(|it| it.path_of(&file.path)));
            let is_same = pairs.all(|it| have_same_readers(directory.root(), it));
            if !is_same {
                tracing::warn!(
                    "an earlier upload of these files has other readers, and stays: {}",
                    place.folder
                );
            }
            is_same
        };
        let uploads = record.places().filter(|it| it.is_upload() && it.targets.is_empty() && **it != own);
        uploads.filter(|it| has_same_readers(it)).map(|it| it.folder.clone()).collect()
    }
}
