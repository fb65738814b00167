//! The one way for a test to be skipped, and the one way for it to be expected to fail. Rust's runners count a test
//! that returns early as passed, so a test that lacks an ability fails here, unless `CHAINLOAD_TEST_WITHOUT`
//! names that ability.
//!
//! Skips are added to the file that `CHAINLOAD_TEST_SKIPS` names, and expected failures to that of
//! `CHAINLOAD_TEST_KNOWN_BUGS`. `scripts/test` prints both last. `python/tests/conftest.py` does the same.

use std::{
    env,
    fs::{self, File},
    io::Write,
    os::unix::fs::MetadataExt,
    panic::{self, AssertUnwindSafe},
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

/// The same, for images on loop devices.
#[must_use]
pub fn can_mount_images() -> bool {
    can_mount() && has("mount", File::options().read(true).write(true).open("/dev/loop-control").is_ok())
}

/// Whether the test may serve a file system through FUSE.
#[must_use]
pub fn has_fuse() -> bool {
    can_mount() && has("fuse", File::options().read(true).write(true).open("/dev/fuse").is_ok())
}

/// Whether the test may run a child under `strace`.
#[must_use]
pub fn can_trace() -> bool {
    has("strace", Command::new("strace").arg("true").output().is_ok_and(|it| it.status.success()))
}

/// Whether `/var/tmp` is on a disk, and so neither in memory nor in a container's own layer.
/// Many containers have no such folder, so this skip needs no waiver. It is still listed.
#[must_use]
pub fn has_a_disk() -> bool {
    let kind = Command::new("stat").args(["-f", "-c", "%T", "/var/tmp"]).output().expect("stat runs").stdout;
    let is_there = !matches!(kind.trim_ascii(), b"tmpfs" | b"ramfs" | b"overlayfs");
    if !is_there {
        note("CHAINLOAD_TEST_SKIPS", &format!("{} (needs a disk)", test_name()));
    }
    is_there
}

/// Runs a test that shows an open bug, named as in `journal/bugs/`. It must panic with a message that
/// contains `reason`. Any other panic is a failure, and so is none: the bug is then fixed, and the mark must go.
pub fn known_bug(bug: &str, reason: &str, test: impl FnOnce()) {
    let Err(panic) = panic::catch_unwind(AssertUnwindSafe(test)) else {
        panic!("this test of {bug} passes now: remove its mark, and its row in docs/known-issues.md");
    };
    let said = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    if !said.is_some_and(|said| said.contains(reason)) {
        eprintln!("this test of {bug} was expected to fail with `{reason}`");
        panic::resume_unwind(panic);
    }
    note("CHAINLOAD_TEST_KNOWN_BUGS", &format!("{bug} {}", test_name()));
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
    note("CHAINLOAD_TEST_SKIPS", &format!("{} (needs {ability})", test_name()));
    false
}

fn test_name() -> String {
    thread::current().name().unwrap_or("a test").to_owned()
}

fn note(list: &str, line: &str) {
    let line = format!("{line}\n");
    eprint!("{list}: {line}");
    if let Some(path) = env::var_os(list) {
        let list = File::options().create(true).append(true).open(path);
        list.and_then(|mut list| list.write_all(line.as_bytes())).expect("the list can be written");
    }
}

#[cfg(test)]
mod tests {
    use super::known_bug;

    #[test]
    #[should_panic = "passes now"]
    fn a_known_bug_that_no_longer_shows_fails() {
        known_bug("X1", "wrong bytes", || ());
    }

    #[test]
    #[should_panic = "no such file"]
    fn a_known_bug_does_not_excuse_another_failure() {
        known_bug("X1", "wrong bytes", || panic!("no such file"));
    }
}
