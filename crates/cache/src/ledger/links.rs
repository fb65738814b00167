//! The two links by which an early reader reaches a file, and what they are charged.

use std::path::PathBuf;

pub(crate) const MODEL: &str = "model";
pub(crate) const ARRIVED: &str = "arrived";
/// A tmpfs keeps a shorter link in its inode, and charges a page for any other.
const LONG_LINK_BYTES: usize = 128;

/// The pages that a file's two links may take.
pub(crate) fn link_pages(file: usize, path: &str) -> u64 {
    let is_long = |target: &PathBuf| target.as_os_str().len() >= LONG_LINK_BYTES;
    [to_gate(file, path), to_file(path)].into_iter().filter(is_long).count() as u64
}

pub(crate) fn to_gate(file: usize, path: &str) -> PathBuf {
    format!("{}{ARRIVED}/{file}", "../".repeat(path.split('/').count())).into()
}

pub(crate) fn to_file(path: &str) -> PathBuf {
    format!("../{MODEL}/{path}").into()
}
