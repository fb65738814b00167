//! A file that holds the list. It is replaced whole, so a crash leaves the old one or the new. All of this blocks.
//!
//! Its first line is the checksum of the second, which is the list in JSON.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use chainload_model::Digest;

use super::{
    list::{Here, List},
    stamp,
};
use crate::{
    PinFiles,
    tiers::root::{require_own, sync_with_those_above},
};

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

/// Takes in what this node wrote under another name: any list that explains a folder which its own does not. With
/// no list of its own, it also takes one that differs in only one part of its name, unless that one's memory is still
/// there. Returns the files that must then go, or a node that got its former name back would believe them.
/// One that may be another container's stays.
pub(super) fn inherit(files: &PinFiles, list: &mut List, here: &Here) -> Vec<PathBuf> {
    let (is_new, ahead) = (list.is_blank(), Vec::from_iter(here.values().filter(|it| !list.explains(it))));
    let mut outdated = Vec::new();
    if !is_new && ahead.is_empty() {
        return outdated;
    }
    let spares = those_like(folder_of(&files.spare)).flat_map(|it| those_like(&it.join("*.json")));
    for path in spares.chain(those_like(&files.list)) {
        let (theirs, ours) = (path.to_string_lossy(), files.list.to_string_lossy());
        let same = Vec::from_iter(theirs.rsplit('-').zip(ours.rsplit('-')).map(|(a, b)| a == b).take(3));
        let [node, machine, socket] = same[..] else { continue };
        let is_akin = is_new && same.iter().filter(|&&it| it).count() == 2;
        let Some(Ok(other)) = (is_akin || !ahead.is_empty()).then(|| read(&path)) else { continue };
        let has_its_folder = ahead.iter().any(|it| other.explains(it));
        if is_akin && !stamp::is_in_memory(&other) || has_its_folder {
            tracing::warn!(?path, "taking over the pins that this node seems to have had under another name");
            let is_surely_ours = node || has_its_folder || other.was_last_on_the_host_of(here);
            outdated.extend((is_surely_ours && socket && !(node && machine)).then_some(path));
            list.join(other);
        }
    }
    outdated
}

/// What lies in the same folder, and has the same ending.
fn those_like(path: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let (path, entries) = (path.to_owned(), fs::read_dir(folder_of(path)).into_iter().flatten().flatten());
    entries.map(|it| it.path()).filter(move |it| it.extension() == path.extension())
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

fn folder_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}
