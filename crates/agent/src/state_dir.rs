//! Where an agent remembers its pins and its peers through a reboot.

use std::{
    env,
    ffi::OsStr,
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf, absolute},
    time::Duration,
};

use chainload_cache::{PinFiles, is_lost_in_a_reboot};
use chainload_model::Digest;
use rustix::{fs::statfs, process::geteuid, system::uname};

const LIST: &str = "pins.json";
const OVERLAY: u32 = 0x794c_7630;
/// A disk that takes longer to say what it is hangs, and so is no tmpfs.
const DISK_TIMEOUT: Duration = Duration::from_secs(1);

/// The folder for what can be learnt again, and the files for pins.
pub fn state_places(
    given: Option<&Path>,
    (disk_dir, is_disk_on): (&Path, bool),
    socket: &Path,
    node: &str,
    may_be_volatile: bool,
) -> io::Result<(PathBuf, PinFiles)> {
    let (fixed, socket) = (absolute(lasting_state_dir(socket))?, absolute(socket)?);
    let dir = absolute(
        given.map(PathBuf::from).or(is_disk_on.then(|| disk_dir.join("state"))).unwrap_or(fixed.clone()),
    )?;
    // A disk tier may come back late, empty or old, so the pins lie there only for want of a place that lasts.
    let is_with_the_tier = dir == absolute(disk_dir.join("state"))?;
    // `--disk-dir` may have been added or dropped since, and a list stays where it was begun.
    let is_apart = match dir.ends_with("state").then(|| (has_list(&fixed), has_list(&dir))) {
        Some((true, false)) => true,
        Some((false, true)) => false,
        _ => is_with_the_tier,
    };
    let folder = if is_apart && !outlasts(&dir, &fixed) { &fixed } else { &dir };

    let (name, mut machine) = (name_for(&socket), machine());
    if given.is_none() && users_state_dir().is_some_and(|it| fixed.starts_with(it)) {
        machine += &uname().nodename().to_string_lossy();
    }
    let old_list = format!("pins-{name}-{}-{}.json", name_for(&machine), name_for(&node));
    let pins = PinFiles {
        list: folder.join(LIST),
        owner: format!("node {node} at {}", socket.display()),
        may_be_volatile,
        old_lists: [fixed.join(format!("spare-{old_list}")), dir.join(&old_list)],
        old_notes: absolute(given.unwrap_or(&fixed).join(format!("unpins-{name}")))?,
    };
    Ok((dir, pins))
}

fn has_list(dir: &Path) -> bool {
    let list = dir.join(LIST);
    chainload_watchdog::within(DISK_TIMEOUT, move || list.exists()).unwrap_or(false)
}

/// Whether `dir` lasts, while `other` goes with a reboot or with its container.
fn outlasts(dir: &Path, other: &Path) -> bool {
    let (dir, kind) =
        (dir.to_owned(), other.ancestors().find_map(|it| statfs(it).ok()).map(|it| it.f_type as u32));
    (is_lost_in_a_reboot(other) || kind == Some(OVERLAY))
        && chainload_watchdog::within(DISK_TIMEOUT, move || !is_lost_in_a_reboot(&dir)).unwrap_or(true)
}

/// A folder that no flag but `--socket` moves. If the socket is under `/run`, as by default, this is in the
/// machine's or the user's place for state, in a folder that is named for the socket, since several agents may share
/// a machine. Otherwise it is beside the socket, so that a trial in a scratch folder leaves nothing elsewhere.
fn lasting_state_dir(socket: &Path) -> PathBuf {
    let beside = socket.with_added_extension("state");
    let socket = absolute(socket).unwrap_or_else(|_| socket.into());
    if !is_under_run(&socket) {
        return beside;
    }
    let name = &name_for(&socket);
    let places = [Some(PathBuf::from("/var/lib")), users_state_dir()].into_iter().flatten();
    // One that has become read-only still has the pins.
    let is_usable = |dir: &PathBuf| {
        !is_lost_in_a_reboot(dir)
            && chainload_paths::make_dirs(dir)
                .and_then(fs::metadata)
                .is_ok_and(|it| it.uid() == geteuid().as_raw())
    };
    places.map(|place| place.join("chainload/state").join(name)).find(is_usable).unwrap_or(beside)
}

fn users_state_dir() -> Option<PathBuf> {
    let chosen = env::var_os("XDG_STATE_HOME").map(PathBuf::from);
    chosen.or(env::home_dir().map(|it| it.join(".local/state"))).filter(|it| it.is_absolute())
}

/// Clones of one image have one id, but each has its own network card.
fn machine() -> String {
    [Some("/etc/machine-id".into()), card()].into_iter().flatten().flat_map(fs::read_to_string).collect()
}

/// The file that has the first card's address. Cards that are added later have later paths.
fn card() -> Option<PathBuf> {
    let interfaces = fs::read_dir("/sys/class/net").into_iter().flatten().flatten().map(|it| it.path());
    let cards = interfaces.filter(|it| it.join("device").exists());
    cards.flat_map(|it| it.join("address").canonicalize()).min()
}

fn name_for(it: &impl AsRef<OsStr>) -> String {
    Digest::of(it.as_ref().as_encoded_bytes()).short()
}

fn is_under_run(path: &Path) -> bool {
    path.starts_with("/run") || path.starts_with("/var/run")
}

/// Anyone else who could write there could point our writes at any file.
pub(crate) fn make_own_dir(dir: &Path) -> anyhow::Result<PathBuf> {
    let dir = chainload_paths::make_dirs(dir)?;
    anyhow::ensure!(!chainload_paths::is_shared(&dir.metadata()?), "other users can write there");
    Ok(dir)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_list_of_pins_stays_put_when_the_disk_tiers_folder_is_added_or_dropped() -> io::Result<()> {
        for disks in [["disk", "other"], ["other", "disk"]] {
            let root = tempfile::tempdir()?;
            let (state, socket) = (root.path().join("disk/state"), root.path().join("socket"));
            let list = |disk| state_places(Some(&state), (&root.path().join(disk), true), &socket, "n", true);
            let first = list(disks[0])?.1.list;
            fs::create_dir_all(first.parent().expect("it is in a folder"))?;
            fs::write(&first, "")?;
            assert_eq!(list(disks[1])?.1.list, first);
        }
        Ok(())
    }
}
