//! Leads the hub's Python client to our copy of a commit, through the hook in `crates/cli/hook`.
//!
//! The command keeps the user's own Hugging Face cache, at its own path.

use std::{
    env,
    fs::{self, DirBuilder},
    io,
    os::{
        fd::{AsFd, AsRawFd},
        unix::fs::DirBuilderExt,
    },
    path::{Path, PathBuf},
    process::Command,
};

use chainload_client::{HubCommit, Lease};
use chainload_model::Digest;

use super::hub_links::{FOR_THE_HOME, Links};
use crate::{bounded::within, own_agent::users_folder};

macro_rules! with_text {
    ($($name:literal),*) => { [$(($name, include_str!(concat!("../../../hook/", $name)))),*] };
}

/// Beside our downloads, which may be deleted under a running command.
const FOLDER: &str = "chainload-by-name";
/// Python begins with the last.
const FILES: [(&str, &str); 4] = with_text![
    "_chainload_hub/copies.py",
    "_chainload_hub/client.py",
    "_chainload_hub/__init__.py",
    "sitecustomize.py"
];

pub struct Snapshot<'a> {
    pub repo: &'a str,
    pub revision: &'a str,
    pub commit: &'a HubCommit,
    pub lease: &'a Lease,
}

pub fn apply(command: &mut Command, snapshots: &[Snapshot]) -> anyhow::Result<Links> {
    // A variable is too small for them.
    let list =
        |it: &Snapshot| Some((names_file(it.commit), serde_json::to_string(it.commit.files.as_ref()?).ok()?));
    let lists = Vec::from_iter(snapshots.iter().filter_map(list));
    let elsewhere = || {
        let name = format!("{FOLDER}-{}", rustix::process::geteuid().as_raw());
        install(chainload_paths::own_folder_in(&env::temp_dir(), &name)?, &lists)
    };
    let same = lists.clone();
    let at_home = within(Some(FOR_THE_HOME), move || install(users_folder()?.with_file_name(FOLDER), &same));
    let (folder, hook) = at_home.and_then(Result::ok).map_or_else(elsewhere, Ok)?;
    let links = Links(folder.join(chainload_paths::unguessable()?));
    // To Python, an empty entry is the working directory.
    let given = env::var_os("PYTHONPATH").filter(|it| !it.is_empty());
    let others = given.iter().flat_map(env::split_paths).filter(|it| *it != hook);
    command.env("PYTHONPATH", env::join_paths([hook.clone()].into_iter().chain(others))?);
    for Snapshot { repo, revision, commit, lease } in snapshots {
        // The keeper has it under the same number.
        let (number, lock) = (lease.as_fd().as_raw_fd(), rustix::fs::fstat(lease)?);
        let orders = serde_json::json!({
            "repo": repo,
            "revision": revision,
            "commit": commit.id,
            "names": commit.files.as_ref().map(|_| serde_json::to_value(hook.join(names_file(commit)))).transpose()?,
            "directory": serde_json::to_value(lease.path())?,
            "lease": (number, lock.st_dev, lock.st_ino),
            "links": serde_json::to_value(&links.0)?,
        });
        // A `run` inside a command adds to the outer one's copies, or replaces the one of that name.
        let name = Digest::of(format!("{}@{revision}", repo.to_lowercase()).as_bytes()).short();
        command.env(format!("_CHAINLOAD_HUB_{name}"), orders.to_string());
    }
    Ok(links)
}

/// Returns `folder` and the hook's own, which other releases do not share.
fn install(folder: PathBuf, lists: &[(String, String)]) -> anyhow::Result<(PathBuf, PathBuf)> {
    let hook = folder.join(format!("hook-{}", Digest::of(FILES.map(|it| it.1).concat().as_bytes()).short()));
    FILES.iter().try_for_each(|(name, text)| write_if_different(&hook.join(name), text))?;
    lists.iter().try_for_each(|(name, text)| write_if_different(&hook.join(name), text))?;
    rustix::fs::access(&folder, rustix::fs::Access::WRITE_OK)?;
    Ok((folder, hook))
}

fn names_file(commit: &HubCommit) -> String {
    format!("commits/{}.json", Digest::of(commit.id.as_bytes()).short())
}

fn write_if_different(path: &Path, text: &str) -> io::Result<()> {
    if fs::read(path).is_ok_and(|it| it == text.as_bytes()) {
        return Ok(());
    }
    DirBuilder::new().recursive(true).mode(0o700).create(path.parent().expect("it is in a folder"))?;
    let draft = path.with_added_extension(chainload_paths::unguessable()?);
    fs::write(&draft, text)
        .and_then(|()| fs::rename(&draft, path))
        .inspect_err(|_| _ = fs::remove_file(&draft))
}
