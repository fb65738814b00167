//! Finds the lists that 0.3.0 left, `[spare-]pins-SOCKET-MACHINE-NODE.json`. All of this blocks.

use std::{
    fs,
    path::{Path, PathBuf},
};

use super::{
    file::{self, folder_of},
    list::{Here, List},
};

/// For a node with no list yet, whose names may have changed with the upgrade. Those that stamped its folders are its
/// own. Failing that, if it `has_none`, so are those with two of its three names.
pub(super) fn under_other_names(paths: &[PathBuf], here: &Here, has_none: bool) -> Vec<List> {
    let (mut stamping, mut alike) = (Vec::new(), Vec::new());
    for ours in paths {
        for entry in fs::read_dir(folder_of(ours)).into_iter().flatten().flatten() {
            let name = entry.file_name().to_string_lossy().into_owned();
            let is_list = name.trim_start_matches("spare-").starts_with("pins-") && name.ends_with(".json");
            let Some(Ok(list)) = is_list.then(|| file::read(&entry.path())) else { continue };
            let ours = ours.to_string_lossy();
            if here.values().any(|it| it.heard > 0 && list.explains(it)) {
                stamping.push(list);
            } else if name.rsplit('-').zip(ours.rsplit('-')).take(3).filter(|(a, b)| a == b).count() == 2 {
                alike.push(list);
            }
        }
    }
    if stamping.is_empty() && has_none { alike } else { stamping }
}

/// Due once the new list is safe. Left there, it would bring old pins back if that were lost.
pub(super) fn remove(path: &Path) {
    _ = [path, &path.with_added_extension("next")].map(fs::remove_file);
}
