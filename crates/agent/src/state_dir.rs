//! Where an agent remembers its peers. If that is lost in a reboot and etcd is down, every node reads storage alone.

use std::{
    env,
    path::{Path, PathBuf},
};

use chainload_model::Digest;
use rustix::fs::{Access, access, statfs};

const TMPFS: u32 = 0x0102_1994;
const RAMFS: u32 = 0x8584_58f6;

/// For an agent of a fleet that has no disk tier. If its socket is under `/run`, as by default, this is in the
/// machine's or the user's place for state, in a folder that is named for the socket, since several agents may share
/// a machine. Otherwise it is beside the socket, so that a trial in a scratch folder leaves nothing elsewhere.
pub fn lasting_state_dir(socket: &Path) -> PathBuf {
    let beside = socket.with_added_extension("state");
    let socket = std::path::absolute(socket).unwrap_or_else(|_| socket.into());
    if !is_under_run(&socket) {
        return beside;
    }
    let name = &name_for(&socket);
    let users = env::var_os("XDG_STATE_HOME")
        .map(PathBuf::from)
        .or(env::home_dir().map(|it| it.join(".local/state")));
    let places = [Some(PathBuf::from("/var/lib")), users].into_iter().flatten().filter(|it| it.is_absolute());
    let is_usable = |dir: &PathBuf| {
        !is_lost_in_a_reboot(dir)
            && chainload_paths::make_dirs(dir).is_ok()
            && access(dir, Access::WRITE_OK).is_ok()
    };
    places.map(|place| place.join("chainload/state").join(name)).find(is_usable).unwrap_or(beside)
}

/// Not under `--disk-dir` unless `--state-dir` is, since it is for when that tier is off.
pub fn unpins_dir(state_dir: Option<&Path>, socket: &Path) -> PathBuf {
    let name = name_for(&std::path::absolute(socket).unwrap_or_else(|_| socket.into()));
    state_dir.map_or_else(|| lasting_state_dir(socket), Into::into).join(format!("unpins-{name}"))
}

fn name_for(socket: &Path) -> String {
    Digest::of(socket.as_os_str().as_encoded_bytes()).to_string()[..12].into()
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
