//! A file that holds the list. It is replaced whole, so a crash leaves the old one or the new. All of this blocks.
//!
//! Its first line is the checksum of the second, which is the list in JSON.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::MetadataExt,
    path::Path,
};

use chainload_model::Digest;

use super::list::List;
use crate::tiers::root::sync_with_those_above;

/// It is `InvalidData` if it is damaged.
pub(super) fn read(path: &Path) -> io::Result<Option<List>> {
    let bytes = match require_own(folder_of(path)).and_then(|()| fs::read(path)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    let json = bytes.splitn(2, |&it| it == b'\n').nth(1).filter(|json| with_checksum(json) == bytes);
    let list = json.and_then(|json| serde_json::from_slice(json).ok());
    list.ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "it is damaged"))
}

/// The sound lists in the same folder. Each is named for an agent's socket, which may have changed since.
pub(super) fn neighbours(path: &Path) -> impl Iterator<Item = List> {
    let paths = fs::read_dir(folder_of(path)).into_iter().flatten().flatten().map(|it| it.path());
    paths.filter(|it| it.extension() == path.extension()).filter_map(|it| read(&it).ok()?)
}

/// Writes a draft, and returns the step that puts it in place. So neither of two files changes if one has no room.
pub(super) fn draft<'a>(
    path: &'a Path,
    list: &List,
) -> io::Result<impl FnOnce() -> io::Result<()> + use<'a>> {
    let (bytes, draft) = (with_checksum(&serde_json::to_vec(list)?), path.with_added_extension("next"));
    let folder = chainload_paths::make_dirs(folder_of(path))?;
    require_own(&folder)?;
    let mut file = File::options().write(true).create(true).truncate(false).open(&draft)?;
    file.write_all(&bytes).and_then(|()| file.set_len(bytes.len() as u64))?;
    file.sync_all()?;
    Ok(move || {
        fs::rename(&draft, path)?;
        sync_with_those_above(&File::open(&folder)?, &folder)?;
        // Keeps room for the next one, since `unpin` may be the only way to free a full disk.
        _ = fs::write(draft, vec![b' '; bytes.len()]);
        Ok(())
    })
}

fn with_checksum(json: &[u8]) -> Vec<u8> {
    [format!("\"{}\"\n", Digest::of(json)).as_bytes(), json].concat()
}

fn folder_of(path: &Path) -> &Path {
    path.parent().expect("a file is in a folder")
}

/// Or another user could undo pins.
pub(super) fn require_own(dir: &Path) -> io::Result<()> {
    let found = chainload_paths::resolve(dir)?.metadata()?;
    let is_own = found.uid() == rustix::process::geteuid().as_raw() && !chainload_paths::is_shared(&found);
    if is_own { Ok(()) } else { Err(io::Error::other("other users can write there")) }
}
