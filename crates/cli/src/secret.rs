//! The secret that one user's agents share on one machine, and where it lies.

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

/// Has the user's own folder, for the tiers and the secret that it is not given.
pub const SHARED_MEMORY: &str = "/dev/shm";

/// The file with a secret that this user's agents on this machine share.
pub fn users_secret() -> io::Result<PathBuf> {
    secret_in(&chainload_paths::home_in(Path::new(SHARED_MEMORY))?)
}

/// Makes one if the folder has none.
pub fn secret_in(folder: &Path) -> io::Result<PathBuf> {
    let path = folder.join("secret");
    let draft = path.with_added_extension(chainload_paths::unguessable()?);
    let mut file = fs::File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
    // Of several agents that start together, the first to link its draft wins.
    let linked = file
        .write_all(chainload_paths::unguessable()?.as_bytes())
        .and_then(|()| fs::hard_link(&draft, &path));
    fs::remove_file(draft)?;
    if path.exists() { Ok(path) } else { linked.map(|()| path) }
}
