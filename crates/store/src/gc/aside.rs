//! 0.3.0's `gc` renamed a file before deleting it, so a run that was killed may have left one under another name.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{self, PathBuf},
};

use chainload_model::{Digest, ModelRef};

use crate::{
    DRAFT_PREFIX, Store, VersionRecord, backend::Backend, blocking, is_source, layout::parse_path,
    retry::retrying,
};

const HASH_DIGITS: usize = 16;

impl Store {
    /// Puts back what such a run had moved aside. Due before a retired version's files are checked, which shows a failure.
    /// A folder that no longer has the version's other files may hold another checkpoint, and is left as it is.
    pub(crate) async fn undo_deletions(&self, model: &ModelRef, record: &VersionRecord) {
        if let Backend::Directory(directory) = &*self.backend
            && record.retired_unix_seconds.is_some()
            && let Ok(manifest) = retrying(|| self.manifest(model)).await
        {
            'places: for place in record.places() {
                let own = manifest.files().iter().enumerate().filter_map(|(at, file)| {
                    let path = Some(place.path_of(&file.path))
                        .filter(|it| !is_source(it) && parse_path(it).is_ok())?;
                    Some((directory.root().join(&path), path, manifest.chunks_of_file(at).next_back()))
                });
                let own = Vec::from_iter(own);
                let places = Vec::from_iter(own.iter().map(|it| it.0.clone()));
                let aside = blocking(move || left_aside(&places)).await.unwrap_or_default();
                if aside.is_empty() {
                    continue;
                }
                for (place, path, last) in &own {
                    let Some(last) = last.filter(|_| !aside.contains(place)).map(|id| manifest.chunk(id))
                    else {
                        continue;
                    };
                    let bytes = retrying(|| self.read(path, last.offset, last.len)).await;
                    if !bytes.is_ok_and(|it| Digest::of(&it) == last.hash) {
                        continue 'places;
                    }
                }
                _ = blocking(move || for_each_aside(&aside, put_back)).await;
            }
        }
    }
}

/// Those of these files that such a removal has left aside. Blocks.
fn left_aside(places: &[PathBuf]) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for_each_aside(places, |place, _| {
        found.push(place.into());
        Ok(())
    })?;
    Ok(found)
}

fn for_each_aside(
    places: &[PathBuf],
    mut end: impl FnMut(&path::Path, &path::Path) -> io::Result<()>,
) -> io::Result<()> {
    let is_gone =
        |it: &io::Error| matches!(it.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory);
    let mut folders = BTreeMap::<_, BTreeMap<_, _>>::new();
    for place in places {
        folders.entry(place.parent().expect("it is in the store")).or_default().insert(stem(place), place);
    }
    for (folder, places) in folders {
        let entries = match fs::read_dir(folder) {
            Err(error) if is_gone(&error) => continue,
            entries => entries?.collect::<io::Result<Vec<_>>>()?,
        };
        for entry in entries {
            let name = entry.file_name();
            let place = name.to_str().and_then(|it| places.get(it.get(..DRAFT_PREFIX.len() + HASH_DIGITS)?));
            if let Some(Err(error)) = place.map(|it| end(it, &entry.path()))
                && !is_gone(&error)
            {
                return Err(error);
            }
        }
    }
    Ok(())
}

/// A file that has been saved since stays.
fn put_back(place: &path::Path, moved: &path::Path) -> io::Result<()> {
    use io::ErrorKind::{AlreadyExists, NotADirectory, NotFound};
    // NFS has no rename that spares its target, and some file systems have no links.
    let outcome = match moved.symlink_metadata().and_then(|_| fs::hard_link(moved, place)) {
        Err(error) if error.kind() == AlreadyExists => fs::remove_file(moved),
        Err(_) if place.symlink_metadata().is_err_and(|it| it.kind() == NotFound) => fs::rename(moved, place),
        outcome => outcome.and_then(|()| fs::remove_file(moved)),
    };
    outcome
        .or_else(|error| if matches!(error.kind(), NotFound | NotADirectory) { Ok(()) } else { Err(error) })
}

fn stem(place: &path::Path) -> String {
    let hash = blake3::hash(place.file_name().unwrap_or_default().as_encoded_bytes());
    format!("{DRAFT_PREFIX}{}", &hash.to_hex()[..HASH_DIGITS])
}
