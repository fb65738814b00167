//! The short links by which a reader reaches a file, early or from the other tier, and what they are charged.

use std::path::PathBuf;

pub(crate) const MODEL: &str = "model";
pub(crate) const ARRIVED: &str = "arrived";
/// Away from home, a link to home's [`MODEL`].
pub(crate) const REST: &str = "rest";
/// A tmpfs keeps a shorter link in its inode, and charges a page for any other.
const LONG_LINK_BYTES: usize = 128;

/// The pages that a file's two early links may take.
pub(crate) fn link_pages(file: usize, path: &str) -> u64 {
    let is_long = |target: &PathBuf| target.as_os_str().len() >= LONG_LINK_BYTES;
    [to_gate(file, path), to_file(path)].into_iter().filter(is_long).count() as u64
}

/// Nothing is charged for a link to home, so one that would take a page is left out.
pub(crate) fn has_link_to_home(path: &str) -> bool {
    to_home(path).as_os_str().len() < LONG_LINK_BYTES
}

pub(crate) fn to_home(path: &str) -> PathBuf {
    format!("{}{REST}/{path}", "../".repeat(path.split('/').count())).into()
}

pub(crate) fn to_gate(file: usize, path: &str) -> PathBuf {
    format!("{}{ARRIVED}/{file}", "../".repeat(path.split('/').count())).into()
}

pub(crate) fn to_file(path: &str) -> PathBuf {
    format!("../{MODEL}/{path}").into()
}
