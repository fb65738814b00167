//! Keeps a cover from hiding what a container has mounted inside a version's folder.
//!
//! The kernel passes a cover on to every slave of the gate's mount. So a slave with a mount inside is first made private,
//! and stays in the gate.

use std::{
    collections::HashSet,
    fs::{self, File},
    io,
    os::fd::OwnedFd,
    path::Path,
    thread,
};

use nix::sched::{CloneFlags, setns, unshare};
use rustix::{
    fs::{AtFlags, Mode, OFlags, StatxFlags, statx},
    mount::{MountPropagationFlags, UnmountFlags, mount_change, unmount},
    process::fchdir,
};

use crate::{Mount, Mounts};

/// `cover` mounts the real folder over the gate of this name.
pub fn sparing_inner_mounts<T>(gate: &str, cover: impl FnOnce() -> T) -> T {
    let ours = fs::read("/proc/thread-self/mountinfo").unwrap_or_default();
    between_searches(&String::from_utf8_lossy(&ours), gate, spare_all, cover)
}

/// A search visits every process of the machine, so none is made for a cover that can reach no other namespace.
fn between_searches<T>(ours: &str, gate: &str, mut search: impl FnMut(&str), cover: impl FnOnce() -> T) -> T {
    if Mounts::parse(ours, gate).keep_to_themselves(gate) {
        return cover();
    }
    search(gate);
    let outcome = cover();
    // For a container that was being made meanwhile.
    search(gate);
    outcome
}

/// Does `work` in the mount namespace of the process with this folder in `/proc`. It gets a handle on the mount's root.
pub fn in_namespace_of<T: Send>(
    process: &Path,
    mount: &Mount,
    work: impl FnOnce(OwnedFd) -> io::Result<T> + Send,
) -> io::Result<T> {
    // The container decides where its paths lead, so the handle is checked, and then only that is used.
    let path = process.join(format!("root{}", mount.point.display()));
    let place = rustix::fs::open(path, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?;
    let found = statx(&place, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::MNT_ID)?;
    if found.stx_mnt_id != mount.id {
        return Err(io::Error::other("its volume is hidden"));
    }
    let namespace = File::open(process.join("ns/mnt"))?;
    let visit = move || {
        unshare(CloneFlags::CLONE_FS)?;
        setns(namespace, CloneFlags::CLONE_NEWNS)?;
        work(place)
    };
    thread::scope(|it| {
        thread::Builder::new().spawn_scoped(it, visit)?.join().expect("it only makes system calls")
    })
}

fn spare_all(gate: &str) {
    let mut seen = HashSet::new();
    for process in fs::read_dir("/proc").into_iter().flatten().flatten().map(|it| it.path()) {
        let Some(namespace) = process.join("ns/mnt").read_link().ok().filter(|it| !seen.contains(it)) else {
            continue;
        };
        // If this process has just ended, another of its container will do.
        if spare(&process, gate).is_ok() {
            seen.insert(namespace);
        }
    }
}

fn spare(process: &Path, gate: &str) -> io::Result<()> {
    let mounts = Mounts::parse(&String::from_utf8_lossy(&fs::read(process.join("mountinfo"))?), gate);
    for (mount, cover) in mounts.to_spare(gate).filter(|(mount, _)| mount.is_a_slave) {
        if let Some(cover) = cover {
            in_namespace_of(process, cover, |it| {
                Ok(fchdir(it).and_then(|()| unmount(".", UnmountFlags::DETACH))?)
            })?;
        }
        let private = MountPropagationFlags::PRIVATE;
        in_namespace_of(process, mount, move |it| Ok(fchdir(it).and_then(|()| mount_change(".", private))?))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn containers_are_searched_for_unless_the_cover_is_known_to_reach_none() {
        let searches = |tags: &[&str]| {
            let line = |tags| format!("30 20 0:50 / /t/gates/a.1 ro{tags} - fuse.chainload a.1 ro\n");
            let mut count = 0;
            between_searches(&String::from_iter(tags.iter().map(line)), "a.1", |_| count += 1, || ());
            count
        };
        assert_eq!([searches(&[""]), searches(&[" master:4"])], [0; 2]);
        assert_eq!([searches(&[" shared:4 master:3"]), searches(&["", " shared:4"]), searches(&[])], [2; 3]);
    }
}
