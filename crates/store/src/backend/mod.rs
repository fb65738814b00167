//! The two kinds of store: a directory, and one behind a URL.

mod acl;
pub mod bucket;
pub mod credentials;
pub mod directory;
pub mod folder;
pub mod fresh;
pub mod inside;
pub mod listed;
pub mod modes;
pub mod mount;
mod multipart;
pub mod remote;
pub mod replace;
mod requests;
pub mod stall;

use self::{directory::Directory, remote::Remote};

pub enum Backend {
    Directory(Directory),
    Remote(Remote),
}
