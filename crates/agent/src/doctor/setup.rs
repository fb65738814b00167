//! Mistakes in an agent's set-up that do no harm until an attack or a reboot. They are logged at its start and on a reload too.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use chainload_cache::Readers;
use chainload_client::doctor::Finding;
use chainload_registry::Backend;
use rustix::{
    fs::{Access, access, getxattr},
    process::geteuid,
};

use super::apart;
use crate::{
    Config,
    access::{readers, socket_group},
};

const READ: u32 = 0o4;
const ENTER: u32 = 0o1;
const ACL_OWN_GROUP: u16 = 0x04;
const ACL_NAMED_GROUP: u16 = 0x08;

pub async fn warn_of_setup(config: Config) {
    for Finding { found, advice, .. } in examine(&config).await {
        tracing::warn!("{found}; {}", advice.unwrap_or_default());
    }
}

/// Only what is wrong. The two are apart, so that a disk that hangs does not hide the other.
pub async fn examine(config: &Config) -> Vec<Finding> {
    let (one, other) = (config.clone(), config.clone());
    let (secrets, state) =
        tokio::join!(apart(move || exposed_secrets(&one)), apart(move || forgetfulness(&other)));
    secrets.into_iter().flatten().chain(state.flatten()).collect()
}

fn exposed_secrets(config: &Config) -> Vec<Finding> {
    let may_others_load = !matches!(readers(config), Ok(Readers::Nobody));
    let group = socket_group(config).ok().filter(|_| may_others_load);
    let is_anothers =
        |path: &Path| fs::metadata(path).is_ok_and(|it| ![0, geteuid().as_raw()].contains(&it.uid()));
    let is_exposed = |path: &Path| is_open_to(group, path) || (may_others_load && is_anothers(path));
    let exposed = config.private_files.iter().filter(|path| is_exposed(path));
    let warn = |path: &Path| {
        Finding::warn(
            "private files",
            format!("users who may only load can read {}, and so act as an agent", path.display()),
            "give it to the agent's user with mode 400, and change what it holds",
        )
    };
    exposed.map(|path| warn(path)).collect()
}

/// Whether a user who has only `group`, or none, can reach the file and read it.
fn is_open_to(group: Option<u32>, path: &Path) -> bool {
    let allows = |path: &Path, right: u32| rights(group, path) & right != 0;
    path.canonicalize()
        .is_ok_and(|path| allows(&path, READ) && path.ancestors().skip(1).all(|it| allows(it, ENTER)))
}

/// What others may do, and `group` too. Users that an ACL names are taken to be meant.
fn rights(group: Option<u32>, path: &Path) -> u32 {
    let Ok(file) = fs::metadata(path) else { return 0 };
    let mut acl = [0; 4096];
    let granted = match getxattr(path, "system.posix_acl_access", &mut acl) {
        // After its version, each entry is a tag, rights and an id.
        Ok(length @ 4..) => acl[4..length].as_chunks().0.iter().fold(0, |granted, &entry| {
            let entry = u64::from_le_bytes(entry);
            let whose = match entry as u16 {
                ACL_OWN_GROUP => file.gid(),
                ACL_NAMED_GROUP => (entry >> 32) as u32,
                _ => return granted,
            };
            if Some(whose) == group { granted | (entry >> 16) as u32 } else { granted }
        }),
        _ if Some(file.gid()) == group => u32::MAX,
        _ => 0,
    };
    // With an ACL, the mode's bits for the group are a mask on what it grants.
    (file.mode() | file.mode() >> 3 & granted) & 0o7
}

fn forgetfulness(config: &Config) -> Option<Finding> {
    let dir = &config.state_dir;
    let why = match config.registry {
        Backend::Directory(_) | Backend::Alone => return None,
        _ if chainload_cache::is_lost_in_a_reboot(dir) => "does not last",
        _ if access(dir, Access::WRITE_OK).is_err() => "cannot be written",
        _ => return None,
    };
    Some(Finding::warn(
        "state",
        format!("{} {why}, so peers will not be remembered through a reboot", dir.display()),
        "give a --state-dir on a disk, or each node that starts while the registry is down reads storage alone",
    ))
}
