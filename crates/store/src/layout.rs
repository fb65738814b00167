//! Paths in a store: where our own files lie, and what a path leads to. No I/O.

use std::sync::LazyLock;

use chainload_model::{Digest, ModelRef};
use object_store::path::Path;

use crate::StoreError;

/// A third of a millisecond on a 100 Gbit/s link, and a manifest of 5 MB for 640 GB.
pub const DEFAULT_CHUNK_BYTES: u32 = 4 << 20;

pub const OWN_FOLDER: &str = ".chainload";
pub const UPLOADS: &str = "chainload-uploads";
/// Ends the name of each upload's folder that this process makes. Containers share process ids.
pub static UPLOADER: LazyLock<u64> = LazyLock::new(|| u64::from_le_bytes(crate::random()));
/// Of any time since 2001. People's own folders have shorter numbers, as in `2025-06`.
const NANOS_DIGITS: usize = 19;
const SCHEMES: [&str; 3] = ["hf://", "oci://", "oci+http://"];

/// Refuses `..`, so that no record can send an agent outside the store.
pub fn parse_path(path: &str) -> Result<Path, StoreError> {
    Path::parse(path).map_err(|_| {
        StoreError::Invalid(format!(
            "{path:?} cannot be a path in a store: it has `.`, `..`, `//` or a control character"
        ))
    })
}

pub fn is_source(path: &str) -> bool {
    SCHEMES.iter().any(|scheme| path.starts_with(scheme))
}

pub fn manifest_path(digest: Digest) -> String {
    format!("{OWN_FOLDER}/manifests/{digest}")
}

pub fn record_path(model: &ModelRef) -> String {
    format!("{OWN_FOLDER}/versions/{model}")
}

pub fn attributes_path(version: Digest) -> String {
    format!("{OWN_FOLDER}/attributes/{version}")
}

pub fn stamps_path(version: Digest) -> String {
    format!("{}.stamps", attributes_path(version))
}

pub fn receipt_path(version: Digest, folder: &str) -> String {
    format!("{}.upload-{}", attributes_path(version), &Digest::of(folder.as_bytes()).to_string()[..32])
}

/// The manifest of the version whose folders or files the entry at `path` names.
pub fn manifest_behind(path: &str) -> Option<String> {
    let digest = match path.strip_prefix(OWN_FOLDER)?.strip_prefix('/')?.split_once('/')? {
        ("attributes", name) => name,
        ("versions", name) => name.split_once('@')?.1,
        _ => return None,
    };
    digest.split('.').next()?.parse().ok().map(manifest_path)
}

pub fn describes_files(path: &str) -> bool {
    path.starts_with(&format!("{OWN_FOLDER}/manifests/")) || manifest_behind(path).is_some()
}

/// Whether this path of the store is, or lies in, a folder that we made.
pub fn is_upload(path: &str) -> bool {
    upload_began(path).is_some()
}

/// In Unix seconds.
pub fn upload_began(path: &str) -> Option<u64> {
    let time = |part: &str| {
        let (nanos, pid) = part.split_once('-').filter(|it| it.0.len() >= NANOS_DIGITS)?;
        pid.parse::<u128>().and(nanos.parse::<u128>()).ok()
    };
    let nanos = path.strip_prefix(UPLOADS)?.strip_prefix('/')?.split('/').skip(1).find_map(time)?;
    Some((nanos / 1_000_000_000) as u64)
}
