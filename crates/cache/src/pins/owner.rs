//! A state folder belongs to the first agent that uses it. Files cannot tell a renamed node from its clone or its
//! neighbour, so only the operator can hand the folder on, by deleting the file that names its owner.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use crate::tiers::root::require_own;

pub(super) const OWNER: &str = "owner";

/// Blocks.
pub(super) fn of(folder: &Path) -> io::Result<String> {
    require_own(folder).and_then(|()| fs::read_to_string(folder.join(OWNER)))
}

/// Returns the folder's owner, which is `me` if it had none. Blocks.
pub(super) fn claim(folder: &Path, me: &str) -> io::Result<String> {
    let path = folder.join(OWNER);
    match of(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        // A power cut after a copy leaves that, and it names nobody.
        Ok(owner) if owner.is_empty() => fs::remove_file(&path)?,
        owner => return owner,
    }
    require_own(&chainload_paths::make_dirs(folder)?)?;
    let draft = path.with_extension(fastrand::u64(..).to_string());
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
    // A link appears whole, and for only one of two agents that race.
    let linked = file
        .write_all(me.as_bytes())
        .and_then(|()| file.sync_all())
        .and_then(|()| fs::hard_link(&draft, &path));
    _ = fs::remove_file(draft);
    match linked {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
        _ => of(folder),
    }
}

#[test]
fn an_empty_file_names_no_owner() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join(OWNER), "").unwrap();
    assert_eq!([claim(folder.path(), "a").unwrap(), claim(folder.path(), "b").unwrap()], ["a", "a"]);
}
