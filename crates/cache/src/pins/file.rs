//! The file that holds the list. It is replaced whole, so a crash leaves the old one or the new. All of this blocks.
//!
//! Its first line is the checksum of the second, which is the list in JSON.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use chainload_model::Digest;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, Mode, OFlags, openat, renameat, statat};

use super::{
    Trouble,
    list::{List, OBEYED},
};
use crate::tiers::root::{require_own, sync_with_those_above};

/// Before the checksum. 0.4.0 takes such a file for damaged, and so changes no pin, where it would obey old orders again.
const FORMAT: &[u8] = b"2 ";
const BLOCK_BYTES: usize = 4096;

/// The folder of each file whose last write was synced, all the way from the root. On a busy disk each sync is slow.
static ANCHORED: Mutex<BTreeMap<PathBuf, (u64, u64)>> = Mutex::new(BTreeMap::new());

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
    let bytes = bytes.strip_prefix(FORMAT).unwrap_or(bytes);
    let json = bytes.splitn(2, |&it| it == b'\n').nth(1).filter(|json| with_checksum(json) == bytes);
    let damaged = || io::Error::new(ErrorKind::InvalidData, "it is damaged");
    let mut list: List = json.and_then(|json| serde_json::from_slice(json).ok()).ok_or_else(damaged)?;
    if !list.notes.contains_key(OBEYED) {
        list.old_obeyed = fs::read_to_string(path.with_file_name(OBEYED)).ok();
    }
    Ok(list)
}

pub(super) fn encode(list: &List) -> Vec<u8> {
    [FORMAT, &with_checksum(&serde_json::to_vec(list).expect("it is plain data"))].concat()
}

/// Tells a folder from one that is mounted over it.
pub(super) type FolderId = Option<(u64, u64)>;

pub(super) fn folder_id(path: &Path) -> FolderId {
    fs::metadata(folder_of(path)).ok().map(|it| (it.dev(), it.ino()))
}

/// Only in the folder that was `read`, since one that has been mounted meanwhile may have a newer list.
/// With `keeps_room` the next write needs none, since `unpin` may be the only way to free a full disk.
pub(super) fn write(path: &Path, read: FolderId, bytes: &[u8], keeps_room: bool) -> Result<(), Trouble> {
    let place = chainload_paths::make_dirs(folder_of(path))?;
    require_own(&place)?;
    let (folder, name) = (File::open(&place)?, Path::new(path.file_name().unwrap_or_default()));
    let id = folder.metadata().map(|it| (it.dev(), it.ino()))?;
    let old_bytes = statat(&folder, name, AtFlags::empty()).ok().map(|it| it.st_size as usize);
    let is_there = old_bytes.is_some();
    if read.map_or(is_there, |it| it != id) {
        return Err(io::Error::other("its folder has just been replaced").into());
    }
    let (draft, flags) =
        (name.with_added_extension("next"), OFlags::WRONLY | OFlags::CREATE | OFlags::CLOEXEC);
    let open = || io::Result::Ok(File::from(openat(&folder, &draft, flags, Mode::RUSR | Mode::WUSR)?));
    let mut file = open()?;
    // The next write gets the old file's room, so a list that outgrows that must first find the rest.
    let [new, old] = [bytes.len(), old_bytes.unwrap_or(0)].map(|it| it.next_multiple_of(BLOCK_BYTES));
    let rest = vec![b' '; if keeps_room && new > old { 2 * new - old - bytes.len() } else { 0 }];
    file.write_all(&[bytes, &rest].concat()).and_then(|()| file.set_len(bytes.len() as u64))?;
    file.sync_all()?;
    // A new folder may have an old one's id, but not its file.
    let is_anchored = ANCHORED.lock().remove(path) == Some(id) && is_there;
    let renamed = renameat(&folder, &draft, &folder, name).map_err(io::Error::from);
    renamed
        .and_then(|()| if is_anchored { folder.sync_all() } else { sync_with_those_above(&folder, &place) })
        .map_err(|it| Trouble::Unsure(it.to_string()))?;
    ANCHORED.lock().insert(path.into(), id);
    if keeps_room {
        _ = open().and_then(|mut next| next.write_all(&vec![b' '; bytes.len()]));
    }
    Ok(())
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

#[test]
fn a_folder_that_has_come_since_the_list_was_read_is_not_written_over() -> io::Result<()> {
    let root = tempfile::tempdir()?;
    let (list, late) = (root.path().join("state/list"), root.path().join("late/list"));
    for (path, text) in [(&list, b"blank"), (&late, b"true!")] {
        assert!(write(path, None, text, true).is_ok());
    }
    let read = folder_id(&list);
    fs::rename(folder_of(&list), root.path().join("beneath"))?;
    fs::rename(folder_of(&late), folder_of(&list))?;
    assert!([read, None].iter().all(|&it| write(&list, it, b"blank", true).is_err()));
    assert_eq!(fs::read(list)?, b"true!");
    Ok(())
}
