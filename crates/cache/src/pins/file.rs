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

/// One that is missing is blank, and one that is damaged is `InvalidData`.
pub(super) fn read(path: &Path) -> io::Result<List> {
    let bytes = match require_own(folder_of(path)).and_then(|()| fs::read(path)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(List::default()),
        bytes => bytes?,
    };
    let json = bytes.splitn(2, |&it| it == b'\n').nth(1).filter(|json| with_checksum(json) == bytes);
    let damaged = || io::Error::new(ErrorKind::InvalidData, "it is damaged");
    json.and_then(|json| serde_json::from_slice(json).ok()).ok_or_else(damaged)
}

pub(super) fn write(path: &Path, list: &List) -> Result<(), Trouble> {
    let (bytes, draft) = (
        with_checksum(&serde_json::to_vec(list).map_err(io::Error::from)?),
        path.with_added_extension("next"),
    );
    let folder = chainload_paths::make_dirs(folder_of(path))?;
    require_own(&folder)?;
    let open =
        |draft: &Path| File::options().write(true).create(true).truncate(false).mode(0o600).open(draft);
    let mut file = open(&draft)?;
    file.write_all(&bytes).and_then(|()| file.set_len(bytes.len() as u64))?;
    file.sync_all()?;
    let synced =
        fs::rename(&draft, path).and_then(|()| sync_with_those_above(&File::open(&folder)?, &folder));
    synced.map_err(|error| Trouble::Unsure(error.to_string()))?;
    // Keeps room for the next one, since `unpin` may be the only way to free a full disk.
    _ = open(&draft).and_then(|mut next| next.write_all(&vec![b' '; bytes.len()]));
    Ok(())
}

/// The folder need not exist yet. `/run` and `/tmp` are emptied at boot even where they are on a disk.
pub fn is_lost_in_a_reboot(dir: &Path) -> bool {
    const TMPFS: u32 = 0x0102_1994;
    const RAMFS: u32 = 0x8584_58f6;
    let dir = std::path::absolute(dir).unwrap_or_else(|_| dir.into());
    let kind = dir.ancestors().find_map(|it| rustix::fs::statfs(it).ok()).map(|it| it.f_type as u32);
    matches!(kind, Some(TMPFS | RAMFS)) || ["/run", "/var/run", "/tmp"].iter().any(|it| dir.starts_with(it))
}

fn with_checksum(json: &[u8]) -> Vec<u8> {
    [format!("\"{}\"\n", Digest::of(json)).as_bytes(), json].concat()
}

pub(super) fn folder_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}
