//! The file that holds the list. It is replaced whole, so a crash leaves the old one or the new. All of this blocks.
//!
//! Its first line is the checksum of the second, which is the list in JSON.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use chainload_model::Digest;

use super::{Trouble, list::List};
use crate::tiers::root::{require_own, sync_with_those_above};

/// 0.4.0 kept this note in a file of its own, beside the list.
const OBEYED: &str = "obeyed";

/// One that is missing is blank, and one that is damaged is `InvalidData`.
pub(super) fn read(path: &Path) -> io::Result<List> {
    read_bytes(path)?.map_or(Ok(List::default()), |bytes| decode(path, &bytes))
}

pub(super) fn read_bytes(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match require_own(folder_of(path)).and_then(|()| fs::read(path)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        bytes => bytes.map(Some),
    }
}

pub(super) fn decode(path: &Path, bytes: &[u8]) -> io::Result<List> {
    let json = bytes.splitn(2, |&it| it == b'\n').nth(1).filter(|json| with_checksum(json) == bytes);
    let damaged = || io::Error::new(ErrorKind::InvalidData, "it is damaged");
    let mut list: List = json.and_then(|json| serde_json::from_slice(json).ok()).ok_or_else(damaged)?;
    if list.number == 0 {
        list.notes.extend(fs::read_to_string(path.with_file_name(OBEYED)).map(|it| (OBEYED.into(), it)));
    }
    Ok(list)
}

pub(super) fn encode(list: &List) -> Vec<u8> {
    with_checksum(&serde_json::to_vec(list).expect("it is plain data"))
}

pub(super) fn write(path: &Path, bytes: &[u8]) -> Result<(), Trouble> {
    let folder = chainload_paths::make_dirs(folder_of(path))?;
    require_own(&folder)?;
    let mut file = open_draft(path)?;
    file.write_all(bytes).and_then(|()| file.set_len(bytes.len() as u64))?;
    file.sync_all()?;
    let synced = fs::rename(path.with_added_extension("next"), path)
        .and_then(|()| sync_with_those_above(&File::open(&folder)?, &folder));
    synced.map_err(|error| Trouble::Unsure(error.to_string()))
}

/// For the next write, since `unpin` may be the only way to free a full disk.
pub(super) fn keep_room(path: &Path, bytes: usize) {
    _ = open_draft(path).and_then(|mut next| next.write_all(&vec![b' '; bytes]));
}

fn open_draft(path: &Path) -> io::Result<File> {
    File::options()
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600)
        .open(path.with_added_extension("next"))
}

/// The folder need not exist yet. Nothing tells what an overlay lies on: it may be memory, or go with its container.
pub fn is_lost_in_a_reboot(dir: &Path) -> bool {
    const OVERLAY: u32 = 0x794c_7630;
    is_emptied_at_boot(dir) || kind_of(dir) == Some(OVERLAY)
}

/// `/run` and `/tmp` are, even where they are on a disk.
pub fn is_emptied_at_boot(dir: &Path) -> bool {
    let dir = std::path::absolute(dir).unwrap_or_else(|_| dir.into());
    let real = dir.ancestors().find_map(|it| it.canonicalize().ok()).unwrap_or_default();
    is_in_memory(&dir)
        || ["/run", "/var/run", "/tmp"].iter().any(|it| dir.starts_with(it) || real.starts_with(it))
}

pub fn is_in_memory(dir: &Path) -> bool {
    const TMPFS: u32 = 0x0102_1994;
    const RAMFS: u32 = 0x8584_58f6;
    matches!(kind_of(dir), Some(TMPFS | RAMFS))
}

fn kind_of(dir: &Path) -> Option<u32> {
    std::path::absolute(dir)
        .ok()?
        .ancestors()
        .find_map(|it| rustix::fs::statfs(it).ok())
        .map(|it| it.f_type as u32)
}

fn with_checksum(json: &[u8]) -> Vec<u8> {
    [format!("\"{}\"\n", Digest::of(json)).as_bytes(), json].concat()
}

pub(super) fn folder_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}
