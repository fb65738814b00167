//! Deleting one file. A look and a deletion are two steps, so where a store allows it, the deletion itself checks that the
//! file is still the one that was seen.

use std::{
    collections::BTreeMap,
    fs::{self, Metadata},
    io,
    os::unix::fs::MetadataExt,
    path::{self, PathBuf},
};

use object_store::{Error, HeaderValue, ObjectStoreExt, path::Path};

use super::{remote::Remote, requests::ONLY_IF};
use crate::{DRAFT_PREFIX, StoreError};

const FUSE: rustix::fs::FsWord = 0x6573_5546;
/// A draft's name has twice as many.
const HASH_DIGITS: usize = 16;

impl Remote {
    /// One attempt. If S3 finds another ETag than `only_if`, this gives [`StoreError::Changed`].
    pub async fn delete(&self, path: &Path, only_if: Option<&str>) -> Result<(), StoreError> {
        let (objects, only_if) = (self.objects()?, only_if.filter(|it| can_match(it)));
        let outcome = match self.delete_if(path, only_if).await {
            Some(outcome) => outcome,
            None => match objects.delete(path).await {
                Err(error) if StoreError::is_unsupported(&error) => match self.single_deletes() {
                    Some(single) => single.delete(path).await,
                    None => Err(error),
                },
                outcome => outcome,
            },
        };
        match outcome {
            Ok(()) | Err(Error::NotFound { .. }) => Ok(()),
            Err(Error::Precondition { .. })
                if only_if.is_some()
                    && objects.head(path).await.is_ok_and(|it| it.e_tag.as_deref() != only_if) =>
            {
                Err(StoreError::Changed(path.to_string()))
            }
            Err(error) => Err(StoreError::from_objects(path, error)),
        }
    }

    /// `None` if the bucket knows no such request.
    async fn delete_if(&self, path: &Path, tag: Option<&str>) -> Option<Result<(), Error>> {
        let (tag, single) = (tag?, self.single_deletes()?);
        let with = |tag| Some(ONLY_IF.scope(HeaderValue::from_str(tag).ok()?, single.delete(path)));
        match with(tag)?.await {
            Err(error) if StoreError::is_unsupported(&error) => None,
            // Some buckets match an ETag only without its quotes.
            Err(Error::Precondition { .. })
                if single.head(path).await.is_ok_and(|it| it.e_tag.as_deref() == Some(tag)) =>
            {
                Some(with(tag.trim_matches('"'))?.await)
            }
            outcome => Some(outcome),
        }
    }
}

/// A weak ETag, as a proxy that compresses gives, meets no `If-Match`.
pub fn can_match(e_tag: &str) -> bool {
    !e_tag.starts_with("W/")
}

/// Changes when the file is saved, but not when it is renamed.
pub fn content(file: &Metadata) -> String {
    format!("{} {} {}.{}", file.ino(), file.len(), file.mtime(), file.mtime_nsec())
}

/// A file that has left its path, and can still return there. It does so unless it is deleted.
pub struct Aside {
    place: PathBuf,
    moved: PathBuf,
}

pub enum Removal {
    Done,
    Begun(Aside),
    /// It is not the file that was meant, and stays.
    Refused,
}

impl Aside {
    /// Blocks.
    pub fn delete(self) -> io::Result<()> {
        fs::remove_file(&self.moved)
    }
}

impl Drop for Aside {
    fn drop(&mut self) {
        if let Err(error) = put_back(&self.place, &self.moved) {
            tracing::warn!("cannot move {} back to {}: {error}", self.moved.display(), self.place.display());
        }
    }
}

/// Moves the file aside, where nobody saves, and leaves it there only if its [`content`] is the one `meant`. Blocks.
pub fn remove_if(place: &path::Path, meant: &str) -> io::Result<Removal> {
    // A bucket's mount would copy the file.
    if rustix::fs::statfs(place)?.f_type == FUSE {
        return fs::remove_file(place).map(|()| Removal::Done);
    }
    let moved = aside(place, meant);
    match fs::rename(place, &moved) {
        Err(error) if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => {
            return fs::remove_file(place).map(|()| Removal::Done);
        }
        outcome => outcome?,
    }
    let file = Aside { place: place.into(), moved };
    Ok(if content(&file.moved.symlink_metadata()?) == meant {
        Removal::Begun(file)
    } else {
        Removal::Refused
    })
}

/// Ends each [`remove_if`] of these files that was killed. Blocks.
pub fn finish_removals(places: &[PathBuf]) -> io::Result<()> {
    for_each_aside(places, settle)
}

/// The same, for files that are needed after all.
pub fn undo_removals(places: &[PathBuf]) -> io::Result<()> {
    for_each_aside(places, put_back)
}

/// Those of these files that such a removal has left aside. Blocks.
pub fn left_aside(places: &[PathBuf]) -> io::Result<Vec<PathBuf>> {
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

/// Deletes the file that was `moved` if its name says that it was meant, or else puts it back.
fn settle(place: &path::Path, moved: &path::Path) -> io::Result<()> {
    let is_meant = moved == aside(place, &content(&moved.symlink_metadata()?));
    if is_meant { fs::remove_file(moved) } else { put_back(place, moved) }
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

/// Named as a draft, which `publish` leaves out. Its name tells the next run where it was, and which file was meant.
fn aside(place: &path::Path, meant: &str) -> PathBuf {
    place.with_file_name(stem(place) + &blake3::hash(meant.as_bytes()).to_hex()[..HASH_DIGITS])
}

fn stem(place: &path::Path) -> String {
    let hash = blake3::hash(place.file_name().unwrap_or_default().as_encoded_bytes());
    format!("{DRAFT_PREFIX}{}", &hash.to_hex()[..HASH_DIGITS])
}

#[test]
fn a_file_that_is_not_the_one_meant_stays_even_if_the_deletion_is_killed() {
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let places @ [place] = &[folder.path().join("w")];
    let left = || Vec::from_iter(folder.path().read_dir().unwrap().map(|it| it.unwrap().path()));
    let now = || content(&place.metadata().unwrap());
    let kill = |meant: &str| fs::rename(place, aside(place, meant)).unwrap();
    fs::write(place, "new").unwrap();
    assert!(matches!(remove_if(place, "another"), Ok(Removal::Refused)) && left() == places);
    kill("another");
    assert!(finish_removals(places).is_ok() && left() == places);
    kill(&now());
    fs::write(place, "newer").and(finish_removals(places)).unwrap();
    assert!(fs::read(place).unwrap() == b"newer" && left() == places);
    drop(remove_if(place, &now()));
    assert_eq!(left(), places);
    let Ok(Removal::Begun(file)) = remove_if(place, &now()) else { panic!("it was meant") };
    assert!(file.delete().is_ok() && left().is_empty());

    fs::write(place, "an old shard").unwrap();
    kill(&now());
    assert!(finish_removals(places).is_ok() && left().is_empty(), "the one that was meant came back");
}
