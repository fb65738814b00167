//! Shared storage: where versions are published, and where their bytes first come from.
//!
//! A model's files stay where they lie. All that Chainload adds to a store is:
//!
//! ```text
//! .chainload/manifests/DIGEST            the manifest
//! .chainload/versions/NAME@DIGEST        the record: which folders hold the files
//! .chainload/versions/NAME@DIGEST.HASH   a note of one such folder
//! .chainload/versions/NAME@DIGEST.KIND-* a confirmation: when it was published or restored
//! .chainload/versions/NAME@DIGEST.MARK-* one of `gc`'s marks: it has closed or freed the version
//! .chainload/trails/NAME@DIGEST.tDIGITS  markers that lead to the notes without a listing
//! .chainload/tags/NAME@TAG@moves@...     a tag's numbered moves
//! .chainload/tags/NAME@TAG               the tag as releases before 0.4.0 kept it
//! .chainload/attributes/DIGEST           the times of the version's files
//! .chainload/attributes/DIGEST.upload-*  a receipt: we have copied those files to one folder
//! .chainload/origins/HASH                what was published from a hub's or a registry's URL, in numbered moves too
//! .chainload/commits/DIGEST@HASH         the commit at the hub from which a copy was made
//! .chainload/commits/DIGEST@COMMIT.names all the files of that commit
//! .chainload/claims/HASH@N               who is copying a URL for `publish --once`
//! .chainload/sweeps/                     what `gc` is changing, or lately has
//! .chainload/packs/DIGEST/CODING/        a coded copy, or a difference from another version, if one was asked for
//! ```
//!
//! Nothing here is trusted: manifests are checked against their digest, and chunks by the caller.

mod attributes;
mod backend;
mod buffer;
mod catalog;
mod checkpoint;
mod confirmation;
mod delete;
mod difference;
mod error;
mod gc;
mod inventory;
mod layout;
mod locate;
mod location;
mod lookup;
mod mounted;
mod moves;
mod origins;
mod pack;
mod publish;
mod receipt;
mod record;
mod retirement;
mod retry;
mod run;
mod selection;
mod sink;
mod source;
mod sweep;
mod tags;
mod threads;
mod trail;
mod turn;

use std::{
    fmt,
    path::PathBuf,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

pub use buffer::ManifestBuffer;
pub use confirmation::Confirmation;
pub use difference::Difference;
pub use error::StoreError;
pub use gc::{Fate, Policy, Reason, Unneeded, Verdict};
pub use inventory::{Catalog, PublishedVersion};
pub use layout::{DEFAULT_CHUNK_BYTES, is_source};
pub use location::Location;
pub use mounted::UNMOUNTED;
use object_store::ObjectStore;
pub use origins::Naming;
pub use pack::{PackIndex, Unpacker, pack_chunk};
pub use record::VersionRecord;
pub use retry::{Job, retrying};
pub use run::Run;
pub use selection::{DRAFT_PREFIX, Selection, is_draft};
pub use sink::{Sink, Stretch};
pub use source::{Claimed, is_hub_offline, path_in_variable};
pub use tags::{Tag, TagMove};

use crate::{
    backend::{Backend, credentials::Credential, directory::Directory, remote::Remote},
    layout::parse_path,
    source::Sources,
    threads::blocking,
};

#[derive(Clone)]
pub struct Store {
    backend: Arc<Backend>,
    sources: Sources,
    /// See [`Self::chunk_bytes_read`].
    bytes_read: Arc<AtomicU64>,
    allows_incomplete: bool,
    guarded: Guarded,
}

/// The folders whose readers may all read the model, by the operator's word.
#[derive(Clone, Copy, Default)]
pub struct Guarded {
    pub manifests: bool,
    pub packs: bool,
    pub uploads: bool,
}

impl Store {
    /// `location` is a directory, or a `file`, `http`, `https`, `s3`, `gs` or `az` URL. The store is
    /// not contacted, and need not be up.
    pub fn open(location: &str) -> Result<Self, StoreError> {
        let invalid = |cause: String| StoreError::Invalid(format!("cannot use the store: {cause}"));
        let backend = if is_source(location) {
            return Err(invalid(
                "a hub or a registry is given to `publish`, beside a store of your own".into(),
            ));
        } else if location.contains("://") {
            let url = url::Url::parse(location).map_err(|cause| invalid(format!("bad URL: {cause}")))?;
            if url.scheme() == "file" {
                let root = url.to_file_path().map_err(|()| invalid(format!("{url} is not on this host")))?;
                Backend::Directory(Directory::new(root))
            } else {
                Backend::Remote(
                    Remote::open(url).map_err(|error| {
                        error.downcast().map_or_else(|it| invalid(it.to_string()), |it| *it)
                    })?,
                )
            }
        } else if location.is_empty() {
            return Err(invalid("its location is empty; give a directory or a URL".to_owned()));
        } else {
            Backend::Directory(Directory::new(PathBuf::from(location)))
        };
        if matches!(backend, Backend::Directory(_)) {
            Credential::find(None).map_err(invalid)?;
        }
        Ok(Self {
            backend: backend.into(),
            sources: Sources::default(),
            bytes_read: Arc::default(),
            allows_incomplete: false,
            guarded: Guarded::default(),
        })
    }

    /// For an agent, which goes wherever a record sends it. It reads only under these prefixes, such as `hf://our-org`.
    /// With no list it reads anywhere, but uses no login.
    pub fn with_only_sources(self, prefixes: Option<&[String]>) -> Self {
        Self { sources: self.sources.only(prefixes), ..self }
    }

    /// Whether to publish and tag a checkpoint though it is plainly unfinished, or its files are gone.
    pub fn with_incomplete_allowed(self, allows_incomplete: bool) -> Self {
        Self { allows_incomplete, ..self }
    }

    /// For a caller that tries again, or has others to turn to. If a directory stays silent for this long while a file
    /// is being opened, the read fails before it has begun. Patience grows to fit a slow directory.
    pub fn with_open_patience(self, patience: Duration) -> Self {
        let Backend::Directory(directory) = &*self.backend else { return self };
        Self { backend: Backend::Directory(directory.with_open_patience(patience)).into(), ..self }
    }

    /// Whom it logs in as, in words that hold no secret.
    pub fn identity(&self) -> Option<&str> {
        match &*self.backend {
            Backend::Directory(_) => None,
            Backend::Remote(remote) => remote.identity(),
        }
    }

    /// Exactly `len` bytes of a file, in one attempt: the caller decides when to try again.
    pub async fn read(&self, path: &str, offset: u64, len: u32) -> Result<Vec<u8>, StoreError> {
        if is_source(path) {
            return self.sources.read_to_vec(path, offset, len).await;
        }
        let path = parse_path(path)?;
        match &*self.backend {
            Backend::Directory(directory) => directory.read(&path, offset, len).await,
            Backend::Remote(remote) => {
                // `len` may be a peer's word.
                let mut bytes = Vec::with_capacity(len.min(DEFAULT_CHUNK_BYTES) as usize);
                remote.read(&path, offset, len, |piece| bytes.extend_from_slice(piece)).await?;
                Ok(bytes)
            }
        }
    }

    /// The same store, with connections of its own. A connection is driven by the runtime that made
    /// it, so each runtime should have its own handle.
    pub fn reopen(&self) -> Result<Self, StoreError> {
        let backend = match &*self.backend {
            Backend::Directory(_) => self.backend.clone(),
            Backend::Remote(remote) => Backend::Remote(remote.reopen().map_err(StoreError::Invalid)?).into(),
        };
        Ok(Self { backend, sources: self.sources.reopen(), bytes_read: self.bytes_read.clone(), ..*self })
    }

    async fn read_whole(&self, path: &str, max_bytes: usize) -> Result<ManifestBuffer, StoreError> {
        let path = parse_path(path)?;
        let bytes = match &*self.backend {
            Backend::Directory(directory) => directory.read_start(&path, max_bytes + 1).await?,
            Backend::Remote(remote) => remote.read_start(&path, max_bytes + 1).await?,
        };
        if bytes.len() > max_bytes {
            return Err(StoreError::damaged(&path, format!("it is larger than {max_bytes} bytes")));
        }
        Ok(bytes)
    }

    /// One of our own files. An answer with no length looks whole though it was cut short, so before a web server's is
    /// called damaged, it is asked for the next byte.
    async fn read_decoded<T>(
        &self,
        path: &str,
        max_bytes: usize,
        decode: impl FnOnce(&[u8]) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let bytes = self.read_whole(path, max_bytes).await?;
        let damage = match decode(&bytes) {
            Err(damage) if matches!(&*self.backend, Backend::Remote(it) if it.objects().is_err()) => damage,
            decoded => return decoded,
        };
        match self.read(path, bytes.len() as u64, 1).await {
            Ok(_) => {
                Err(StoreError::Unavailable { path: path.into(), cause: "the answer ended early".into() })
            }
            Err(error) => Err(if error.is_permanent() { damage } else { error }),
        }
    }

    /// For listing and for atomic, durable writes, which agents never need.
    fn objects(&self) -> Result<Arc<dyn ObjectStore>, StoreError> {
        match &*self.backend {
            Backend::Directory(directory) => directory.objects(),
            Backend::Remote(remote) => remote.objects(),
        }
    }
}

fn random<const LEN: usize>() -> [u8; LEN] {
    let mut bytes = [0; LEN];
    aws_lc_rs::rand::fill(&mut bytes).expect("the kernel gives random bytes");
    bytes
}

/// Never shows credentials.
impl fmt::Display for Store {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &*self.backend {
            Backend::Directory(directory) => directory.root().display().fmt(f),
            Backend::Remote(remote) => remote.name().fmt(f),
        }
    }
}
