//! The folder in which the [hook](super::hub_hook) links to our copies for one command, and what becomes of it.
//!
//! Programs save files beside a model's. Without `run` those would be in the user's cache, so it gets them too. They stay
//! where they were saved, and nothing in that cache is replaced. Only the hook's own links are deleted.

use std::{
    fs, io,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use crate::{
    bounded::within,
    output,
    own_agent::home::{entries, is_held},
};

/// It may be on a mount that hangs.
pub const FOR_THE_HOME: Duration = Duration::from_secs(2);
/// For what outlives a command only on its way out.
const FOR_STRAGGLERS: Duration = Duration::from_millis(300);

/// Each `KEY/REPOSITORY` in it has `snapshots/COMMIT`, and links named `ours` and `theirs` to the two snapshots that this shows.
pub struct Links(pub PathBuf);

impl Links {
    /// `leases` are the files of those that whatever the command has left would hold.
    pub fn finish(self, leases: &[PathBuf]) {
        let folder = self.0.clone();
        let Some(Ok(copies)) = within(Some(FOR_THE_HOME), move || entries(&folder)) else { return };
        let are_held = || leases.iter().any(|it| is_held(it));
        if !copies.is_empty() && are_held() {
            thread::sleep(FOR_STRAGGLERS);
        }
        let is_over = !are_held();
        for copy in copies.iter().flat_map(|it| entries(it)).flatten() {
            let [ours, theirs] = ["ours", "theirs"].map(|it| copy.join(it));
            for snapshot in entries(&copy.join("snapshots")).into_iter().flatten() {
                if let (Ok(ours), Ok(theirs)) = (ours.read_link(), theirs.read_link()) {
                    // A program may also save beside the snapshot, as to its path with an ending.
                    let name = snapshot.file_name().expect("it is an entry");
                    let place = theirs.with_file_name(name);
                    if place == theirs {
                        settle(&snapshot, &ours, &place, is_over);
                    } else if clashes(&snapshot, &place) {
                        // Its other files would make one model of two saves.
                        warn(&snapshot, &place, &io::ErrorKind::AlreadyExists.into());
                    } else {
                        settle(&snapshot, &ours.with_file_name(name), &place, is_over);
                    }
                }
            }
            if is_over {
                let notes = entries(&copy.join("notes")).into_iter().flatten();
                notes.chain([ours, theirs]).for_each(|it| _ = fs::remove_file(it));
                _ = [copy.join("notes"), copy.join("snapshots"), copy].map(fs::remove_dir);
            }
        }
        if is_over {
            within(Some(FOR_THE_HOME), move || {
                copies.iter().chain([&self.0]).for_each(|it| _ = fs::remove_dir(it))
            });
        }
    }
}

/// The three paths are the same place in each of the snapshots.
fn settle(path: &Path, ours: &Path, theirs: &Path, is_over: bool) {
    if path.read_link().is_ok_and(|it| it == ours || it == theirs) {
        _ = is_over.then(|| fs::remove_file(path));
    } else if path.symlink_metadata().is_ok_and(|it| it.is_dir()) {
        for entry in entries(path).into_iter().flatten() {
            let name = entry.file_name().expect("it is an entry");
            settle(&entry, &ours.join(name), &theirs.join(name), is_over);
        }
        _ = is_over.then(|| fs::remove_dir(path));
    } else if let Err(error) = share(path, theirs, is_over) {
        warn(path, theirs, &error);
    }
}

fn warn(path: &Path, theirs: &Path, error: &io::Error) {
    let (path, theirs) = (path.display(), theirs.display());
    output::note(format_args!(
        "warning: the command has saved {path}, which is not at {theirs} too: {error}"
    ));
}

/// Whether the place of any saved file is taken.
fn clashes(saved: &Path, place: &Path) -> bool {
    if !saved.symlink_metadata().is_ok_and(|it| it.is_dir()) {
        return place.symlink_metadata().is_ok();
    }
    let mut entries = entries(saved).into_iter().flatten();
    entries.any(|it| clashes(&it, &place.join(it.file_name().expect("it is an entry"))))
}

fn share(saved: &Path, place: &Path, is_whole: bool) -> io::Result<()> {
    if saved.is_symlink() {
        // One that leads nowhere makes the hub's client call the whole repository corrupt.
        return Err(io::Error::other("it is a link, which may lead nowhere once the command has ended"));
    }
    place.parent().map_or(Ok(()), fs::create_dir_all)?;
    match fs::hard_link(saved, place) {
        Err(error) if error.kind() == io::ErrorKind::CrossesDevices && is_whole && saved.is_file() => {
            let draft = place.with_added_extension(chainload_paths::unguessable()?);
            let copied = fs::copy(saved, &draft).and_then(|_| fs::hard_link(&draft, place));
            fs::remove_file(draft).and(copied)
        }
        linked => linked,
    }
}
