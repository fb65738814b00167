//! Closing what describes a version in a directory, if it is open to people who can read the files in none of its places.
//! Releases before 0.4.0 left it so, and so does closing the files after they were published.

use std::io::ErrorKind;

use chainload_model::{Digest, Manifest, ModelRef};
use object_store::PutPayload;

use crate::{
    Location, Store, StoreError,
    backend::{
        Backend,
        directory::Directory,
        modes::{Access, admit_readers, plain_mode},
        replace::narrow,
    },
    blocking, is_source,
    layout::{
        OWN_FOLDER, attributes_path, manifest_path, parse_path, receipt_path, record_path, stamps_path,
    },
    retrying,
};

pub struct Excess {
    /// The files in each place that the version has.
    places: Vec<Vec<String>>,
    /// What tells of those, besides the manifest.
    entries: Vec<String>,
}

impl Store {
    /// `access` is that of the `place` that is being published. Readers must not be locked out, so this is `None` too if that
    /// place is new to the version, if another cannot be judged, or if the operator has vouched for the manifest. 0.4.0 left
    /// no trace of that, so the same goes if it may have published the version under another name.
    pub(super) async fn find_excess(
        &self,
        model: &ModelRef,
        manifest: &Manifest,
        place: &Location,
        access: Access,
    ) -> Result<Option<Excess>, StoreError> {
        let Backend::Directory(directory) = &*self.backend else { return Ok(None) };
        let (root, digest) = (directory.root().to_owned(), model.digest);
        let modes = [manifest_path(digest), attributes_path(digest), record_path(model)];
        let mode = modes.iter().filter_map(|it| plain_mode(&root.join(it))).fold(0, |all, it| all | it);
        let is_known =
            async || retrying(|| self.record(model)).await.is_ok_and(|it| it.places().any(|it| it == place));
        if !access.is_narrower_than(mode) || !is_known().await || directory.shows(&word_path(digest)).await {
            return Ok(None);
        }
        let mut names = match self.entries("versions").await {
            Err(StoreError::Denied { .. }) => return Ok(None),
            names => names?,
        };
        names.retain(|it| it.contains(&format!("@{digest}")));
        let largest = manifest.files().iter().max_by_key(|it| it.size).expect("a version has a file");
        let (mut places, mut entries) = (Vec::new(), vec![attributes_path(digest), stamps_path(digest)]);
        for named in names.iter().filter_map(|it| it.parse::<ModelRef>().ok()) {
            let record = match retrying(|| self.record(&named)).await {
                Err(StoreError::UnknownVersion(_)) => continue,
                Ok(other) if named != *model && !other.is_unguarded => return Ok(None),
                Err(error) if error.is_permanent() => return Ok(None),
                record => record?,
            };
            for place in record.places() {
                if !is_source(&place.folder) {
                    entries.push(receipt_path(digest, &place.folder));
                    places.push(Vec::from_iter(manifest.files().iter().map(|it| place.path_of(&it.path))));
                } else if self.sources.is_public(&place.path_of(&largest.path)).await.unwrap_or(true) {
                    return Ok(None);
                }
            }
        }
        entries.extend(names.iter().map(|it| format!("{OWN_FOLDER}/versions/{it}")));
        Ok(blocking(move || {
            let access_to = |file: &String| match Access::below(&root, file) {
                Err(error) if error.kind() == ErrorKind::NotFound => Some(Access::PRIVATE),
                found => found.ok(),
            };
            for files in &places {
                let access =
                    files.iter().try_fold(Access::PUBLIC, |all, it| Some(all.and(access_to(it)?)))?;
                access.is_narrower_than(mode).then_some(())?;
            }
            Some(Excess { places, entries })
        })
        .await)
    }
}

impl Excess {
    pub async fn narrow_manifest(
        &self,
        directory: &Directory,
        path: &str,
        bytes: PutPayload,
        access: Access,
    ) -> Result<(), StoreError> {
        tracing::warn!(
            "this version's manifest was more open than its files, and is now as private; if agents need it as it was, \
             publish again with --manifests-guarded"
        );
        let parsed = parse_path(path)?;
        retrying(|| directory.write_with(&parsed, bytes.clone(), access)).await?;
        let (root, places, path) = (directory.root().to_owned(), self.places.clone(), path.to_owned());
        // A place that is gone has no readers.
        blocking(move || places.iter().for_each(|files| _ = admit_readers(&root, files, &path))).await;
        Ok(())
    }

    /// Due once the `manifest` has all its readers.
    pub async fn narrow_the_rest(self, directory: &Directory, manifest: &str) {
        for entry in self.entries {
            let [path, manifest] = [&entry, manifest].map(|it| directory.root().join(it));
            if let Err(error) = blocking(move || narrow(&path, &manifest)).await {
                tracing::warn!(
                    "{entry} is more open than the model's files; have its owner publish again: {error}"
                );
            }
        }
    }
}

/// Says that `--manifests-guarded` was given for the version.
pub fn word_path(version: Digest) -> String {
    format!("{}.guarded", attributes_path(version))
}
