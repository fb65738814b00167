//! The two kinds of store: a directory, and one behind a URL.

mod acl;
pub mod bucket;
pub mod credentials;
pub mod deletion;
pub mod directory;
pub mod folder;
mod fresh;
pub mod inside;
pub mod modes;
pub mod mount;
mod multipart;
pub mod remote;
pub mod replace;
mod requests;
pub mod stall;

use object_store::path::Path;

use self::{directory::Directory, remote::Remote};
use crate::StoreError;

pub const OWN_FOLDER: &str = ".chainload";
/// The attribute that holds a file's POSIX ACL.
pub const ACL: &str = "system.posix_acl_access";
const NFS4_ACL: &str = "system.nfs4_acl";

pub enum Backend {
    Directory(Directory),
    Remote(Remote),
}

/// A file that `publish` found. `stamp` changes when the file does.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ListedFile {
    pub path: String,
    /// Where it really lies, if `path` leads through a link.
    pub target: Option<String>,
    pub size: u64,
    pub stamp: String,
    /// Some mounts number a file anew once the kernel has forgotten it.
    pub inode: u64,
}

impl ListedFile {
    pub fn real_path(&self) -> &str {
        self.target.as_ref().unwrap_or(&self.path)
    }
}

/// Refuses `..`, so that no record can send an agent outside the store.
pub fn parse_path(path: &str) -> Result<Path, StoreError> {
    Path::parse(path).map_err(|_| {
        StoreError::Invalid(format!(
            "{path:?} cannot be a path in a store: it has `.`, `..`, `//` or a control character"
        ))
    })
}
