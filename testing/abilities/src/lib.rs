//! The one way for a test to be skipped. Rust's runners count a test that returns early as passed, so
//! a test that lacks an ability fails here, unless `CHAINLOAD_TEST_WITHOUT` names that ability.
//!
//! Each skip is added to the file that `CHAINLOAD_TEST_SKIPS` names, which `scripts/test` prints last.
//! `python/tests/conftest.py` reads the same variables.

use std::{
    env,
    fs::{self, File},
    io::Write,
    os::unix::fs::MetadataExt,
    process::Command,
    thread,
};

/// Whether the test may act as other users.
#[must_use]
pub fn has_root() -> bool {
    has("root", fs::metadata("/proc/self").is_ok_and(|us| us.uid() == 0))
}

/// Whether the test may mount file systems, in a namespace of its own.
#[must_use]
pub fn can_mount() -> bool {
    has(
        "mount",
        Command::new("unshare").args(["--mount", "true"]).output().is_ok_and(|it| it.status.success()),
    )
}

/// Whether the test may serve a file system through FUSE.
#[must_use]
pub fn has_fuse() -> bool {
    can_mount() && has("fuse", File::options().read(true).write(true).open("/dev/fuse").is_ok())
}

fn has(ability: &str, is_there: bool) -> bool {
    if is_there {
        return true;
    }
    let waived = env::var("CHAINLOAD_TEST_WITHOUT").unwrap_or_default();
    assert!(
        waived.split(',').any(|it| it == ability),
        "this test needs {ability}; to skip such tests, add it to CHAINLOAD_TEST_WITHOUT, as in `root,mount,fuse`"
    );
    let line = format!("{} (needs {ability})\n", thread::current().name().unwrap_or("a test"));
    eprint!("skipped: {line}");
    if let Some(path) = env::var_os("CHAINLOAD_TEST_SKIPS") {
        let skips = File::options().create(true).append(true).open(path);
        skips
            .and_then(|mut skips| skips.write_all(line.as_bytes()))
            .expect("the list of skips can be written");
    }
    false
}
