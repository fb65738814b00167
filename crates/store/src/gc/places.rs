//! Which folders of a freed version hold no file of a version that stays. This goes by paths alone, and reads no file.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use chainload_model::ModelRef;

use crate::{
    Location, Store, StoreError, VersionRecord, backend::Backend, inventory::Entries, is_source,
    layout::is_upload, retry::retrying,
};

#[derive(Default)]
pub struct Claims {
    /// Of a directory, with its links resolved.
    root: Option<PathBuf>,
    /// The folders and linked files of the versions that stay, both as recorded and as they resolve now.
    paths: BTreeSet<PathBuf>,
}

impl Claims {
    pub async fn of(
        store: &Store,
        staying: impl Iterator<Item = (&ModelRef, &Entries)>,
    ) -> Result<Self, StoreError> {
        let mut claims = Self::default();
        if let Backend::Directory(directory) = &*store.backend {
            claims.root = Some(directory.root().canonicalize().map_err(|it| StoreError::from_io(store, it))?);
        }
        for (model, entries) in staying {
            let record = entries.record.as_ref().or(entries.contested());
            let mut places = Vec::from_iter(record.into_iter().flat_map(VersionRecord::places).cloned());
            // It may lie anywhere.
            claims.paths.extend(entries.denial.as_ref().map(|_| PathBuf::new()));
            let freed = entries.unfinished().into_iter().flat_map(VersionRecord::places);
            let named = BTreeSet::from_iter(places.iter().chain(freed).map(|it| it.note(model).0));
            for note in entries.notes.difference(&named) {
                match retrying(|| store.read_note(note)).await? {
                    None if entries.record.as_ref().is_some_and(|it| it.retired_unix_seconds.is_none()) => {
                        return Err(StoreError::Invalid(format!(
                            "cannot tell which files {model} needs, since {note} cannot be read; publish that version again"
                        )));
                    }
                    place => places.extend(place),
                }
            }
            for place in places.iter().filter(|it| !is_source(&it.folder)) {
                let mut paths = vec![place.folder.clone()];
                // Or a single file at the top would claim the whole store.
                if place.folder.is_empty()
                    && let Some(manifest) = store.manifest_unless_lost(model).await?
                {
                    paths = manifest.files().iter().map(|it| it.path.clone()).collect();
                }
                for path in paths.iter().chain(place.targets.values()) {
                    claims.paths.extend(claims.resolve(path).into_iter().chain([path.into()]));
                }
            }
        }
        Ok(claims)
    }

    pub fn unneeded_uploads<'a>(&self, record: &'a VersionRecord) -> impl Iterator<Item = &'a Location> {
        self.unneeded(record).filter(|it| is_upload(&it.folder))
    }

    /// Leaves out the store's root, and any path with a link, which may lead to another checkpoint by now.
    pub fn unneeded<'a>(&self, record: &'a VersionRecord) -> impl Iterator<Item = &'a Location> {
        record.places().filter(|Location { folder, .. }| {
            let path = Path::new(folder);
            !folder.is_empty()
                && !is_source(folder)
                && !path.ancestors().any(|it| self.paths.contains(it))
                && !self.paths.range(path.to_owned()..).next().is_some_and(|it| it.starts_with(path))
                && self.is_direct(folder)
        })
    }

    pub fn is_direct(&self, path: &str) -> bool {
        self.resolve(path).is_some_and(|it| it == Path::new(path))
    }

    /// `None` if it is gone, or leads out of the store.
    fn resolve(&self, path: &str) -> Option<PathBuf> {
        let Some(root) = &self.root else { return Some(path.into()) };
        Some(root.join(path).canonicalize().ok()?.strip_prefix(root).ok()?.into())
    }
}
