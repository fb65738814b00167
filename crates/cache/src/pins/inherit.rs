//! Finds what this node may have written under another name. All of this blocks.
//!
//! Files cannot tell a renamed node from its clone, so a guess may only keep. No other name's list is changed, and its
//! unpins and evictions count only where it is shown to be this node's.

use std::{
    fs,
    path::{Path, PathBuf},
};

use super::{
    file::{folder_of, read},
    list::{Here, List},
    presence, stamp,
};
use crate::PinFiles;

/// Why another list may be this node's, weakest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Sign {
    Socket,
    /// Two parts of its name are ours, or it lies in a folder that only this machine has.
    Likeness,
    /// It also has our node's name, or was last on our host.
    Name,
    /// It explains a folder that ours does not.
    Folder,
}

/// Returns a list with pins that it passed over, though that may be this node's.
pub(super) fn inherit(files: &PinFiles, list: &mut List, here: &Here, is_starting: bool) -> Option<PathBuf> {
    let (is_new, ahead) = (list.is_blank(), Vec::from_iter(here.values().filter(|it| !list.explains(it))));
    if !is_new && !is_starting && ahead.is_empty() {
        return None;
    }
    let (own, mut found) = (list.clone(), Vec::new());
    let spares = those_like(folder_of(&files.spare)).flat_map(|it| those_like(&it.join("*.json")));
    for path in spares.chain(those_like(&files.list)) {
        let (theirs, ours) = (path.to_string_lossy(), files.list.to_string_lossy());
        let same = Vec::from_iter(theirs.rsplit('-').zip(ours.rsplit('-')).map(|(a, b)| a == b).take(3));
        let [node, machine, socket] = same[..] else { continue };
        let is_akin = same.iter().filter(|&&it| it).count() == 2;
        let has_only_our_socket = socket && !node && !machine;
        let may_matter = !ahead.is_empty() || is_akin || is_new && has_only_our_socket;
        let Some(Ok(other)) = may_matter.then(|| read(&path)) else { continue };
        let has_our_name = node && (machine || socket) || is_akin && other.was_last_on_the_host_of(here);
        let is_local = files.spare_is_local && folder_of(&path) == folder_of(&files.spare);
        // Clones may share a host name, and containers a card or a folder. So it takes two of the three.
        let proofs = [is_local, files.has_card, other.was_last_on_the_host_of(here)];
        let is_ours = machine
            && socket
            && !node
            && proofs.iter().filter(|&&it| it).count() >= 2
            && !stamp::is_in_memory(&other);
        let sign = match () {
            () if ahead.iter().any(|it| other.explains(it)) => Sign::Folder,
            () if !(is_akin || has_only_our_socket) || stamp::is_in_memory(&other) && is_new => continue,
            () if is_akin && presence::is_running(&path) => Sign::Likeness,
            () if has_our_name || is_ours => Sign::Name,
            () if is_akin || is_local => Sign::Likeness,
            () => Sign::Socket,
        };
        let is_successor = is_ours && sign >= Sign::Name && own.was_succeeded_by(&other, here);
        let was_ours = has_our_name && list.began_with(&other);
        match sign {
            _ if is_new => found.push((sign, path, other)),
            _ if is_successor => list.take_over(other),
            Sign::Folder if was_ours => list.take_over(other),
            Sign::Folder => list.take_pins_of(other, &ahead),
            Sign::Name if was_ours && socket => list.take_pins_of(other, &[]),
            _ => {}
        }
    }
    let (best, mut all) = (found.iter().map(|it| it.0).max()?, List::default());
    if best == Sign::Socket {
        return found.into_iter().find(|it| it.2.pins().next().is_some()).map(|it| it.1);
    }
    for (_, path, other) in found.into_iter().filter(|it| it.0 >= best.min(Sign::Name)) {
        tracing::warn!(?path, "taking over the pins that this node seems to have had under another name");
        all.join(other);
    }
    match best {
        Sign::Likeness => list.take_pins_of(all, &[]),
        _ => list.take_over(all),
    }
    None
}

/// What lies in the same folder, and has the same ending.
fn those_like(path: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let (path, entries) = (path.to_owned(), fs::read_dir(folder_of(path)).into_iter().flatten().flatten());
    entries.map(|it| it.path()).filter(move |it| it.extension() == path.extension())
}
