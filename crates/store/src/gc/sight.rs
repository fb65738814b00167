//! Two questions about a file: whether it is still the one that was hashed, and whether it is one with another.

use std::{
    fs::Metadata,
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use chainload_model::{Digest, ModelRef};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use super::claims::own_path;
use crate::{
    Store, StoreError, VersionRecord,
    backend::{
        Backend,
        deletion::{self, Aside, Removal},
        parse_path,
    },
    blocking,
    delete::unless_gone,
    is_source,
    retry::retrying,
};

/// What was at a path.
#[derive(Default)]
pub struct Stamp {
    pub size: u64,
    /// It is a regular file, with no link on the way.
    pub is_plain: bool,
    content: String,
    e_tag: Option<String>,
    changed: (i64, i64),
    names: u64,
}

pub enum Identity {
    Absent,
    /// A link on the way cannot be followed here, or leads out of the store.
    Unknown,
    /// In a bucket or at a source, where a file has one path. It has what changes when the file is saved.
    Remote(String),
    Local(Box<Local>),
}

pub struct Local {
    real: PathBuf,
    file: Metadata,
    folder: Metadata,
}

impl Store {
    /// One attempt.
    pub(super) async fn stamp(&self, path: &str) -> Result<Option<Stamp>, StoreError> {
        let Backend::Directory(directory) = &*self.backend else {
            let stamp = |it: object_store::ObjectMeta| Stamp {
                size: it.size,
                is_plain: true,
                content: it.last_modified.to_string(),
                e_tag: it.e_tag,
                ..Stamp::default()
            };
            return Ok(self.head(path).await?.map(stamp));
        };
        let (root, inside) = (directory.root().to_owned(), path.to_owned());
        let stamp = blocking(move || {
            let place = root.canonicalize()?.join(inside);
            let is_direct = place.canonicalize().is_ok_and(|real| real == place);
            // NFS would answer from its cache, for up to a minute.
            _ = statx(CWD, &place, AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS);
            place.symlink_metadata().map(|it| Stamp {
                size: it.len(),
                is_plain: is_direct && it.is_file(),
                content: deletion::content(&it),
                e_tag: None,
                changed: (it.ctime(), it.ctime_nsec()),
                names: it.nlink(),
            })
        });
        unless_gone(path, stamp.await)
    }

    /// One attempt. Where the store can tell that the file has changed, this gives [`StoreError::Changed`].
    /// Where it can, it only moves the file aside.
    pub(super) async fn delete_if_still(&self, path: &str, old: &Stamp) -> Result<Option<Aside>, StoreError> {
        let parsed = parse_path(path)?;
        match &*self.backend {
            Backend::Remote(remote) => remote.delete(&parsed, old.e_tag.as_deref()).await.map(|()| None),
            Backend::Directory(directory) => {
                let (place, old) = (directory.root().join(parsed.as_ref()), old.content.clone());
                match unless_gone(path, blocking(move || deletion::remove_if(&place, &old)).await)? {
                    Some(Removal::Refused) => Err(StoreError::Changed(path.into())),
                    Some(Removal::Begun(file)) => Ok(Some(file)),
                    Some(Removal::Done) | None => Ok(None),
                }
            }
        }
    }

    /// A run that was killed may have left one of this folder's files under another name.
    pub(super) async fn finish_deletions(
        &self,
        folder: &str,
        paths: impl Iterator<Item = &String>,
    ) -> Result<(), StoreError> {
        let Backend::Directory(directory) = &*self.backend else { return Ok(()) };
        let places = Vec::from_iter(paths.map(|it| directory.root().join(it)));
        blocking(move || deletion::finish_removals(&places))
            .await
            .map_err(|it| StoreError::from_io(folder, it))
    }

    /// Puts back what such a run had moved aside. Due before a retired version's files are checked, which shows a failure.
    /// A folder that no longer has the version's other files may hold another checkpoint, and is left as it is.
    pub(crate) async fn undo_deletions(&self, model: &ModelRef, record: &VersionRecord) {
        if let Backend::Directory(directory) = &*self.backend
            && record.retired_unix_seconds.is_some()
            && let Ok(manifest) = retrying(|| self.manifest(model)).await
        {
            'places: for place in record.places() {
                let own = manifest.files().iter().enumerate().filter_map(|(at, file)| {
                    let path = own_path(place, &file.path).filter(|it| parse_path(it).is_ok())?;
                    Some((directory.root().join(&path), path, manifest.chunks_of_file(at).next_back()))
                });
                let own = Vec::from_iter(own);
                let places = Vec::from_iter(own.iter().map(|it| it.0.clone()));
                let aside = blocking(move || deletion::left_aside(&places)).await.unwrap_or_default();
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
                _ = blocking(move || deletion::undo_removals(&aside)).await;
            }
        }
    }

    pub(super) async fn identify(&self, path: &str) -> Result<Identity, StoreError> {
        match &*self.backend {
            _ if is_source(path) => Ok(Identity::Remote(String::new())),
            Backend::Remote(_) => Ok(retrying(|| self.head(path)).await?.map_or(Identity::Absent, |it| {
                Identity::Remote(format!("{} {} {:?}", it.size, it.last_modified, it.e_tag))
            })),
            Backend::Directory(directory) => {
                let (root, path) = (directory.root().to_owned(), PathBuf::from(path));
                Ok(blocking(move || identify(&root, &path).unwrap_or(Identity::Unknown)).await)
            }
        }
    }
}

impl Stamp {
    /// Deleting another name of a file changes its ctime too.
    pub fn is_still(&self, old: &Self) -> bool {
        self.has_content_of(old) && (self.changed == old.changed || self.names < old.names)
    }

    /// Leaves out the ctime, which a deletion that failed may have changed.
    pub fn has_content_of(&self, old: &Self) -> bool {
        (self.size, self.is_plain, &self.content, &self.e_tag)
            == (old.size, old.is_plain, &old.content, &old.e_tag)
    }
}

impl Identity {
    pub fn is_found(&self) -> bool {
        matches!(self, Self::Remote(_) | Self::Local(_))
    }

    /// Changes when the file is saved.
    pub fn content(&self) -> Option<String> {
        match self {
            Self::Remote(content) => Some(content.clone()),
            Self::Local(it) => Some(deletion::content(&it.file)),
            Self::Absent | Self::Unknown => None,
        }
    }

    /// Whether deleting `other` might take this too.
    pub fn may_be(&self, other: &Self) -> bool {
        let (Self::Local(a), Self::Local(b)) = (self, other) else { return matches!(other, Self::Unknown) };
        let times = |it: &Metadata| (it.mtime(), it.mtime_nsec(), it.ctime(), it.ctime_nsec());
        // Two mounts of one share number its files as they like.
        if a.file.dev() != b.file.dev() {
            return times(&a.file) == times(&b.file);
        }
        let entry = |it: &Local| (it.folder.ino(), it.real.file_name().map(|name| name.to_ascii_lowercase()));
        let are_hard_links = a.file.nlink() > 1 && entry(a) != entry(b);
        a.file.ino() == b.file.ino() && !are_hard_links
    }
}

fn identify(root: &Path, path: &Path) -> io::Result<Identity> {
    let root = root.canonicalize()?;
    let has_link = || path.ancestors().any(|above| root.join(above).is_symlink());
    let is_gone =
        |it: &io::Error| matches!(it.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory);
    let real = match root.join(path).canonicalize() {
        Err(error) if is_gone(&error) && !has_link() => return Ok(Identity::Absent),
        real => real?,
    };
    let Some(folder) = real.parent().filter(|it| it.starts_with(&root)) else { return Ok(Identity::Unknown) };
    Ok(Identity::Local(Local { file: real.metadata()?, folder: folder.metadata()?, real }.into()))
}
