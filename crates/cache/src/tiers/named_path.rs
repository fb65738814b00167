//! `names/NAME/DIGEST`, a link to a version's [stable path](super::stable_path). Engines choose a draft's method, a chat
//! template or a format by words in their model's path. It lasts as long as the stable path does.

use std::{collections::HashSet, ffi::OsString, fs, io, path::Path};

use chainload_paths::NAMES;
use parking_lot::Mutex;

use super::{
    files::{clear_away_any_folder, is_beneath_own_folders, make_link},
    root::TierPath,
};

/// Any local user may ask for a cached version under a name of their own.
const MOST_NAMES: usize = 64;

/// Versions of one name share a folder, which must not go while a link is being made in it.
static CHANGING: Mutex<()> = Mutex::new(());

/// A version with too many names gets the stable path itself.
pub(crate) fn make(stable: &TierPath, name: &str, has_others: bool) -> io::Result<TierPath> {
    let (_changing, links, digest) =
        (CHANGING.lock(), &stable.root(), stable.file_name().expect("a link has a name"));
    let link = links.join(NAMES).join(name.replace('/', "+")).join(digest);
    let others = || folders(links).filter(|folder| folder.join(digest).is_symlink()).count();
    if has_others && !link.is_symlink() && others() >= MOST_NAMES {
        return Ok(stable.clone());
    }
    if is_beneath_own_folders(&link) {
        clear_away_any_folder(&link)?;
    }
    make_link(&Path::new("../..").join(digest), &link).map(|()| link)
}

/// Keeps those of the versions whose stable paths have these names.
pub(super) fn remove_all_but(links: &Path, kept: &HashSet<&OsString>) {
    let _changing = CHANGING.lock();
    for folder in folders(links) {
        let entries = fs::read_dir(&folder).into_iter().flatten().flatten();
        entries.filter(|it| !kept.contains(&it.file_name())).for_each(|it| _ = fs::remove_file(it.path()));
        _ = fs::remove_dir(folder);
    }
    _ = fs::remove_dir(links.join(NAMES));
}

/// What lies behind a link is not ours.
fn folders(links: &Path) -> impl Iterator<Item = std::path::PathBuf> + use<> {
    let names = Some(links.join(NAMES)).filter(|it| !it.is_symlink());
    let entries = names.and_then(|it| fs::read_dir(it).ok()).into_iter().flatten().flatten();
    entries.filter(|it| it.file_type().is_ok_and(|kind| kind.is_dir())).map(|it| it.path())
}
