//! Where an agent remembers its pins and its peers through a reboot.

use std::{
    env,
    ffi::OsStr,
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use chainload_cache::PinFiles;
use chainload_model::Digest;
use rustix::{fs::statfs, process::geteuid, system::uname};

const TMPFS: u32 = 0x0102_1994;
const RAMFS: u32 = 0x8584_58f6;

/// The state folder, and the files for pins. `disk_dir` is set if that tier is on.
pub fn state_places(
    given: Option<&Path>,
    disk_dir: Option<&Path>,
    socket: &Path,
    node: &str,
) -> io::Result<(PathBuf, PinFiles)> {
    let (fixed, name) = (lasting_state_dir(socket), name_for(&std::path::absolute(socket)?));
    let dir = given.map(PathBuf::from).or(disk_dir.map(|it| it.join("state"))).unwrap_or(fixed.clone());
    // Machines may share a folder. Any one part may also change, and the cache finds the list by the other two.
    let mut machine = machine();
    // A home folder follows its user from host to host, so there another host name is another machine.
    let is_at_home = users_state_dir().is_some_and(|it| fixed.starts_with(it));
    if given.is_none() && is_at_home {
        machine += &uname().nodename().to_string_lossy();
    }
    let list = format!("pins-{name}-{}-{}.json", name_for(&machine), name_for(&node));
    let pins = PinFiles {
        list: std::path::absolute(dir.join(&list))?,
        spare: std::path::absolute(fixed.join(format!("spare-{list}")))?,
        spare_is_local: !is_at_home && (given.is_none() || fixed.starts_with("/var/lib")),
        has_card: card().is_some(),
        old_notes: std::path::absolute(given.unwrap_or(&fixed).join(format!("unpins-{name}")))?,
    };
    Ok((dir, pins))
}

/// Tells this agent from any other of its name.
pub(crate) fn home(socket: &Path) -> io::Result<String> {
    Ok(name_for(&(name_for(&std::path::absolute(socket)?) + &machine())))
}

/// A folder that no flag but `--socket` moves. If the socket is under `/run`, as by default, this is in the
/// machine's or the user's place for state, in a folder that is named for the socket, since several agents may share
/// a machine. Otherwise it is beside the socket, so that a trial in a scratch folder leaves nothing elsewhere.
fn lasting_state_dir(socket: &Path) -> PathBuf {
    let beside = socket.with_added_extension("state");
    let socket = std::path::absolute(socket).unwrap_or_else(|_| socket.into());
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

/// The folder need not exist yet. `/run` and `/tmp` are emptied at boot even where they are on a disk.
pub(crate) fn is_lost_in_a_reboot(dir: &Path) -> bool {
    let dir = std::path::absolute(dir).unwrap_or_else(|_| dir.into());
    let kind = dir.ancestors().find_map(|it| statfs(it).ok()).map(|it| it.f_type as u32);
    matches!(kind, Some(TMPFS | RAMFS)) || is_under_run(&dir) || dir.starts_with("/tmp")
}

fn is_under_run(path: &Path) -> bool {
    path.starts_with("/run") || path.starts_with("/var/run")
}
