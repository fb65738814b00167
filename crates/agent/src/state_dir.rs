//! Where an agent keeps what it has confirmed, and what it can learn again.

use std::{
    env,
    ffi::OsStr,
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf, absolute},
};

use chainload_cache::{
    ManageError, Manager, PinFiles, is_emptied_at_boot, is_in_memory, is_lost_in_a_reboot,
};
use chainload_model::Digest;
use chainload_registry::{RegistryError, memory::Shelf};
use rustix::{process::geteuid, system::uname};

const LIST: &str = "pins.json";

/// The folder for what can be learnt again, and the files for pins.
pub fn state_places(
    given: Option<&Path>,
    (disk_dir, is_disk_on): (&Path, bool),
    socket: &Path,
    node: &str,
    may_be_volatile: bool,
) -> io::Result<(PathBuf, PinFiles)> {
    let (fixed, socket) = (absolute(lasting_state_dir(socket))?, absolute(socket)?);
    let on_disk = is_disk_on.then(|| absolute(disk_dir.join("state"))).transpose()?;
    let folder = absolute(given.unwrap_or(&fixed))?;
    let dir = on_disk.clone().filter(|_| given.is_none()).unwrap_or(folder.clone());
    let takes_a_spare = may_be_volatile || !is_in_memory(&fixed) || fixed.join(LIST).exists();
    let other_places = [takes_a_spare.then(|| fixed.clone()), on_disk].into_iter().flatten();
    let is_only_in_a_tier =
        is_disk_on && folder.starts_with(absolute(disk_dir)?) && is_lost_in_a_reboot(&fixed);

    let (name, mut machine) = (name_for(&socket), machine());
    if given.is_none() && users_state_dir().is_some_and(|it| fixed.starts_with(it)) {
        machine += &uname().nodename().to_string_lossy();
    }
    let old_list = format!("pins-{name}-{}-{}.json", name_for(&machine), name_for(&node));
    let pins = PinFiles {
        list: folder.join(LIST),
        other_places: other_places.filter(|it| *it != folder).collect(),
        is_only_in_a_tier,
        owner: format!("node {node} at {}", socket.display()),
        may_be_volatile,
        old_lists: [fixed.join(format!("spare-{old_list}")), dir.join(&old_list)],
        old_notes: absolute(given.unwrap_or(&fixed).join(format!("unpins-{name}")))?,
    };
    Ok((dir, pins))
}

/// The registry keeps the fleet's record among the notes that last as the pins do.
pub struct Notes(pub Manager);

impl Shelf for Notes {
    fn get(&self, name: &str) -> Option<String> {
        self.0.note(name)
    }

    fn put(&self, name: &'static str, text: String) -> Result<(), RegistryError> {
        self.0.set_note(name, text).map_err(|error| match error {
            ManageError::OutcomeUnknown(..) => {
                RegistryError::Unconfirmed(RegistryError::Invalid(error.to_string()).into())
            }
            _ => RegistryError::Invalid(error.to_string()),
        })
    }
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
        !is_emptied_at_boot(dir)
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
    fn the_list_lies_in_the_given_folder_whatever_its_name_and_whatever_lies_elsewhere() -> io::Result<()> {
        let root = tempfile::tempdir()?;
        let (state, socket) = (root.path().join("disk/state"), root.path().join("socket"));
        fs::create_dir(root.path().join("socket.state"))?;
        fs::write(root.path().join("socket.state").join(LIST), "")?;
        for disk in ["disk", "other"] {
            let pins = state_places(Some(&state), (&root.path().join(disk), true), &socket, "n", true)?.1;
            assert_eq!(pins.list, state.join(LIST));
        }
        Ok(())
    }

    #[test]
    fn an_agent_that_may_keep_pins_in_memory_has_a_spare_beside_a_state_folder_on_its_disk() {
        let (disk, socket) = (Path::new("/disk"), Path::new("/dev/shm/agent/socket"));
        let (_, pins) = state_places(Some(&disk.join("state")), (disk, true), socket, "a", true).unwrap();
        assert_eq!(pins.other_places, [lasting_state_dir(socket)]);
    }
}
