//! Deleting one file. A look and a deletion are two steps, so where a store allows it, the deletion itself checks that the
//! file is still the one that was seen.

use std::{
    fs::{self, Metadata},
    io,
    path::{self, PathBuf},
};

use object_store::{Error, HeaderValue, ObjectStoreExt, path::Path};

use super::{remote::Remote, requests::ONLY_IF};
use crate::{DRAFT_PREFIX, StoreError};

const FUSE: rustix::fs::FsWord = 0x6573_5546;

impl Remote {
    /// One attempt. If S3 finds another ETag than `only_if`, this fails as in an outage.
    pub async fn delete(&self, path: &Path, only_if: Option<&str>) -> Result<(), StoreError> {
        let objects = self.objects()?;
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

/// Moves the file aside, where nobody saves, and deletes it there only if it `is_meant`. Blocks.
pub fn remove_if(place: &path::Path, is_meant: impl FnOnce(&Metadata) -> bool) -> io::Result<()> {
    // A bucket's mount would copy the file.
    if rustix::fs::statfs(place)?.f_type == FUSE {
        return fs::remove_file(place);
    }
    match fs::rename(place, aside(place)) {
        Err(error) if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => {
            return fs::remove_file(place);
        }
        outcome => outcome?,
    }
    if !aside(place).symlink_metadata().is_ok_and(|it| is_meant(&it)) {
        return put_back(place).and(Err(io::Error::other("it has changed since it was last looked at")));
    }
    fs::remove_file(aside(place)).inspect_err(|_| _ = put_back(place))
}

/// Undoes a [`remove_if`] that did not end. A file that has been saved since then stays. Blocks.
pub fn put_back(place: &path::Path) -> io::Result<()> {
    use io::ErrorKind::{AlreadyExists, NotADirectory, NotFound};
    // NFS has no rename that spares its target, and some file systems have no links.
    let outcome = match aside(place).symlink_metadata().and_then(|_| fs::hard_link(aside(place), place)) {
        Err(error) if error.kind() == AlreadyExists => fs::remove_file(aside(place)),
        Err(_) if place.symlink_metadata().is_err_and(|it| it.kind() == NotFound) => {
            fs::rename(aside(place), place)
        }
        outcome => outcome.and_then(|()| fs::remove_file(aside(place))),
    };
    outcome
        .or_else(|error| if matches!(error.kind(), NotFound | NotADirectory) { Ok(()) } else { Err(error) })
}

/// Named as a draft, which `publish` leaves out.
fn aside(place: &path::Path) -> PathBuf {
    let hash = blake3::hash(place.file_name().unwrap_or_default().as_encoded_bytes());
    place.with_file_name(format!("{DRAFT_PREFIX}{}", &hash.to_hex()[..32]))
}

#[test]
fn a_file_that_is_not_the_one_meant_stays_even_if_the_deletion_is_killed() {
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let place = &folder.path().join("w");
    let left = || Vec::from_iter(folder.path().read_dir().unwrap().map(|it| it.unwrap().path()));
    fs::write(place, "new").unwrap();
    assert!(remove_if(place, |_| false).is_err() && left() == [place.clone()]);
    std::panic::catch_unwind(|| remove_if(place, |_| panic!("killed"))).unwrap_err();
    assert!(put_back(place).is_ok() && left() == [place.clone()]);
    remove_if(place, |_| fs::write(place, "newer").is_ok()).unwrap();
    assert!(fs::read(place).unwrap() == b"newer" && left() == [place.clone()]);
    assert!(remove_if(place, |_| true).is_ok() && left().is_empty());
}
