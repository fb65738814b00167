//! Which files a source has, and where in its blobs they lie.

use aws_lc_rs::digest::{Context, SHA1_FOR_LEGACY_USE_ONLY, SHA256};
use chainload_model::{Digest, FileEntry};

use crate::{Location, StoreError};

/// What one commit or digest holds.
pub struct Listing {
    pub folder: String,
    pub blobs: Vec<Blob>,
    /// Every file of a hub's commit, whether it is chosen or not. A registry gives none.
    pub hub_names: Vec<String>,
}

/// What a source has one checksum for: a file, or an archive of them.
pub struct Blob {
    pub path: String,
    pub size: u64,
    pub checksum: Checksum,
    pub files: Vec<BlobFile>,
    pub glimpses: Vec<Glimpse>,
    pub is_archive: bool,
}

/// Bytes of a blob that were read to learn what is in it, before its checksum could vouch for them.
pub struct Glimpse {
    pub range: std::ops::Range<u64>,
    pub hash: Digest,
}

pub struct BlobFile {
    pub name: String,
    pub start: u64,
    pub size: u64,
}

/// In hexadecimal.
pub enum Checksum {
    Sha256(String),
    /// The SHA-1 of a Git object, which is all that the hub has for a small file.
    Git(String),
}

impl Listing {
    /// Sorted, as a manifest wants them.
    pub fn files(&self) -> Vec<FileEntry> {
        let members = self.blobs.iter().flat_map(|blob| &blob.files);
        let mut files: Vec<_> =
            members.map(|it| FileEntry { path: it.name.clone(), size: it.size }).collect();
        files.sort_by(|a, b| a.path.cmp(&b.path));
        files
    }

    pub fn location(&self) -> Location {
        let places = self.blobs.iter().flat_map(|blob| {
            blob.files.iter().map(|file| match file.start {
                0 => (file.name.clone(), blob.path.clone()),
                start => (file.name.clone(), format!("{}+{start}", blob.path)),
            })
        });
        let elsewhere = places.filter(|(name, place)| *place != format!("{}/{name}", self.folder));
        Location { folder: self.folder.clone(), elsewhere: elsewhere.collect(), ..Location::default() }
    }
}

impl Checksum {
    /// To be given all of a blob's bytes, in order.
    pub fn begin(&self, size: u64) -> Context {
        match self {
            Self::Sha256(_) => Context::new(&SHA256),
            Self::Git(_) => {
                let mut whole = Context::new(&SHA1_FOR_LEGACY_USE_ONLY);
                whole.update(format!("blob {size}\0").as_bytes());
                whole
            }
        }
    }

    pub fn verify(&self, path: &str, whole: Context) -> Result<(), StoreError> {
        let (Self::Sha256(expected) | Self::Git(expected)) = self;
        match super::spelling::hex(whole.finish().as_ref()) == *expected {
            true => Ok(()),
            false => Err(StoreError::damaged(path, "its bytes do not match the source's own checksum")),
        }
    }
}

impl Blob {
    pub fn of_one_file(path: String, name: String, size: u64, checksum: Checksum) -> Self {
        Self {
            path,
            size,
            checksum,
            files: vec![BlobFile { name, start: 0, size }],
            glimpses: Vec::new(),
            is_archive: false,
        }
    }
}

impl Glimpse {
    pub fn of(start: u64, bytes: &[u8]) -> Self {
        Self { range: start..start + bytes.len() as u64, hash: Digest::of(bytes) }
    }
}
