//! A tier's folder is stamped with an empty file, `folder.ID.TIME.HAS_PINS`. It takes no room, and cannot be half
//! written. All of this blocks, on a disk for ever.

use std::{fs::File, io, path::Path};

use chainload_model::Tier;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxAttributes, StatxFlags, openat, statx, unlinkat};

use super::{
    import,
    list::{Folder, Seen, Time},
};
use crate::tiers::{record::BOOT, root::TierPath};

const PREFIX: &str = "folder.";

/// `names` are those in the folder.
pub(super) fn read(tier: Tier, root: &TierPath, names: &[String]) -> Seen {
    let (path, mount) = (root.shown_root().display().to_string(), mount_of(root.shown_root()));
    let (heard, id, has_pins) = latest(names).unwrap_or((0, fastrand::u64(..), false));
    Seen { id, folder: Folder { tier, path, mount, boot: BOOT.clone() }, heard, has_pins }
}

/// It replaces 0.2.0's pins, which the list has by now. A thread that comes late takes no stamp back.
pub(super) fn write(root: &TierPath, id: u64, heard: Time, has_pins: bool) -> io::Result<()> {
    let names = root.names()?;
    if latest(&names) >= Some((heard, id, has_pins)) {
        return Ok(());
    }
    // Through a handle of its own, or a disk that is mounted just now would get this folder's id.
    let folder = File::open(root)?;
    root.require_fresh()?;
    import::clear(root, &names);
    let flags = OFlags::CREATE | OFlags::CLOEXEC | root.open_flags();
    openat(&folder, format!("{PREFIX}{id}.{heard}.{has_pins}"), flags, Mode::RUSR)?;
    for name in names.iter().filter(|it| it.starts_with(PREFIX)) {
        unlinkat(&folder, name, AtFlags::empty())?;
    }
    root.sync_root()
}

fn latest(names: &[String]) -> Option<(Time, u64, bool)> {
    names.iter().filter_map(|name| parse(name)).max()
}

fn parse(name: &str) -> Option<(Time, u64, bool)> {
    let [id, heard, has_pins] = Vec::from_iter(name.strip_prefix(PREFIX)?.split('.')).try_into().ok()?;
    Some((heard.parse().ok()?, id.parse().ok()?, has_pins.parse().ok()?))
}

/// The mount point that a path lies under, or would. Before Linux 5.8 that is always `/`.
fn mount_of(path: &Path) -> String {
    let is_mount = |level: &&Path| {
        let found = statx(CWD, *level, AtFlags::empty(), StatxFlags::empty());
        found.is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
    };
    let nearest = path.ancestors().find_map(|level| level.canonicalize().ok()).unwrap_or_default();
    nearest.ancestors().find(is_mount).unwrap_or("/".as_ref()).display().to_string()
}
