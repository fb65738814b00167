//! A file that holds the list. It is replaced whole, so a crash leaves the old one or the new. All of this blocks.
//!
//! Its first line is the checksum of the second, which is the list in JSON.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use chainload_model::Digest;

use super::list::List;
use crate::tiers::root::{require_own, sync_with_those_above};

pub(super) const DAMAGED: &str = "it is damaged";

/// One that is missing is blank.
pub(super) fn read(path: &Path) -> io::Result<List> {
    let bytes = match require_own(folder_of(path)).and_then(|()| fs::read(path)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(List::default()),
        bytes => bytes?,
    };
    let json = bytes.splitn(2, |&it| it == b'\n').nth(1).filter(|json| with_checksum(json) == bytes);
    json.and_then(|json| serde_json::from_slice(json).ok()).ok_or_else(|| io::Error::other(DAMAGED))
}

/// Writes a draft, and returns the step that puts it in place. So neither of two files changes if one has no room.
pub(super) fn draft<'a>(
    path: &'a Path,
    list: &List,
) -> io::Result<impl FnOnce() -> io::Result<()> + use<'a>> {
    let (bytes, draft) = (with_checksum(&serde_json::to_vec(list)?), path.with_added_extension("next"));
    let folder = chainload_paths::make_dirs(folder_of(path))?;
    require_own(&folder)?;
    let open =
        |draft: &Path| File::options().write(true).create(true).truncate(false).mode(0o600).open(draft);
    let mut file = open(&draft)?;
    file.write_all(&bytes).and_then(|()| file.set_len(bytes.len() as u64))?;
    file.sync_all()?;
    Ok(move || {
        fs::rename(&draft, path)?;
        sync_with_those_above(&File::open(&folder)?, &folder)?;
        // Keeps room for the next one, since `unpin` may be the only way to free a full disk.
        _ = open(&draft).and_then(|mut next| next.write_all(&vec![b' '; bytes.len()]));
        Ok(())
    })
}

fn with_checksum(json: &[u8]) -> Vec<u8> {
    [format!("\"{}\"\n", Digest::of(json)).as_bytes(), json].concat()
}

pub(super) fn folder_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}
