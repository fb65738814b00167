//! A tier's folder says that a list knows it by an empty file `folder.ID`, and that this list has pins by another,
//! `has-pins`. They take no room, and cannot be half written. All of this blocks, on a disk for ever.

use std::{fs::File, io, path::Path};

use chainload_model::Tier;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxAttributes, StatxFlags, openat, statx, unlinkat};

use super::{
    import,
    list::{Folder, Seen},
};
use crate::tiers::{record::BOOT, root::TierPath};

const PREFIX: &str = "folder.";
const HAS_PINS: &str = "has-pins";

/// `names` are those in the folder. One with no stamp is to have `new_id`.
pub(super) fn read(tier: Tier, root: &TierPath, names: &[String], new_id: u64) -> Seen {
    let id = names.iter().filter_map(|name| name.strip_prefix(PREFIX)?.parse().ok()).min();
    let (path, mount) = (root.shown_root().display().to_string(), mount_of(root.shown_root()));
    Seen {
        folder: Folder { id: id.unwrap_or(new_id), tier, path, mount, boot: BOOT.clone() },
        is_stamped: id.is_some(),
        has_pins: names.iter().any(|name| name == HAS_PINS),
        is_in_use: false,
        old_pins: Default::default(),
    }
}

pub(super) fn write(root: &TierPath, id: u64, has_pins: bool) -> io::Result<()> {
    let wanted =
        Vec::from_iter([format!("{PREFIX}{id}")].into_iter().chain(has_pins.then(|| HAS_PINS.into())));
    let names = root.names()?;
    let mut found =
        Vec::from_iter(names.iter().filter(|&it| it.starts_with(PREFIX) || it == HAS_PINS).cloned());
    found.sort();
    if found == wanted {
        return Ok(());
    }
    // Through a handle of its own, or a disk that is mounted just now would get this folder's id.
    let folder = File::open(root)?;
    root.require_fresh()?;
    if found.is_empty() {
        // Beside a stamp, they would pass for pins that were made after a rollback.
        import::clear(root, &names);
    }
    for name in &wanted {
        openat(&folder, name, OFlags::CREATE | OFlags::CLOEXEC | root.open_flags(), Mode::RUSR)?;
    }
    found
        .iter()
        .filter(|it| !wanted.contains(it))
        .try_for_each(|it| unlinkat(&folder, it, AtFlags::empty()))?;
    root.sync_root()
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
