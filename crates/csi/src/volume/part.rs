//! The folder of a part. The agent's has links into the tier, which no pod could follow, so a pod's has a bind for each.

use std::{
    fs::{self, File, Permissions},
    io,
    os::unix::fs::PermissionsExt,
    path::Path,
    thread,
};

use chainload_gate::Bind;
use nix::sched::{CloneFlags, unshare};
use rustix::mount::{MountFlags, MountPropagationFlags, mount, mount_change};

use super::target::name;

/// Each is a mount on the host, whose table the kubelet reads again and again.
const MOST_FILES: usize = 4096;

/// It is put together on `scratch`, in a mount namespace that nobody else sees. So a crash leaves nothing behind.
pub fn bind_files(links: &Path, scratch: &Path) -> io::Result<Bind> {
    let assemble = || {
        unshare(CloneFlags::CLONE_NEWNS)?;
        mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?;
        mount("part", scratch, "tmpfs", MountFlags::empty(), None)?;
        fill(scratch, links, &mut 0)?;
        Bind::of(scratch)
    };
    thread::scope(|scope| {
        thread::Builder::new().spawn_scoped(scope, assemble)?.join().expect("it only makes system calls")
    })
}

fn fill(folder: &Path, links: &Path, files: &mut usize) -> io::Result<()> {
    for entry in fs::read_dir(links)? {
        let entry = entry?;
        let place = folder.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            fs::create_dir(&place).and_then(|()| fill(&place, &entry.path(), files))?;
        } else if *files < MOST_FILES {
            *files += 1;
            File::create(&place)?;
            Bind::of(&entry.path())?.attach(name(&place)?)?;
        } else {
            return Err(io::Error::other(format!(
                "a volume's part may have {MOST_FILES} files; mount the whole version"
            )));
        }
    }
    fs::set_permissions(folder, Permissions::from_mode(0o555))
}
