//! The running containers that have a volume. Each got a copy of its mount, which later mounts need not reach.

use std::{
    ffi::CStr,
    fs::{self, File},
    io,
    os::fd::AsRawFd,
    path::{Path, PathBuf},
    thread,
};

use chainload_gate::{Bind, Stopped};
use chainload_paths::gate::{Device, was_given, works_in};
use nix::sched::{CloneFlags, setns, unshare};
use rustix::fs::{AtFlags, StatxFlags, statx};

use super::{
    mounts::{Mount, Mounts},
    target::name,
};
use crate::request::Pod;

/// What `ps` shows for a guard, which is in the pod but in none of its containers.
pub const GUARDS_NAME: &CStr = c"volume-guard";

pub struct Containers<'a> {
    pub pod: &'a Pod,
    /// As [`super::Record::folder`] gives it.
    pub folder: &'a str,
}

/// Its open folder in `/proc`, which never comes to mean another process.
struct Process(File);

impl Containers<'_> {
    pub fn kill(&self) {
        self.kill_if(|_, _| true);
    }

    pub fn are_none(&self) -> bool {
        self.processes().next().is_none()
    }

    pub fn kill_those_in(&self, gate: Device) {
        self.kill_if(|process, _| was_given(process, gate) || works_in(process, gate));
    }

    pub fn kill_those_in_the_gate(&self) {
        self.kill_if(|process, mounts| {
            mounts.lead_into_a_gate() || mounts.gates().any(|gate| works_in(process, gate))
        });
    }

    fn kill_if(&self, must_end: impl Fn(&Path, &Mounts) -> bool) {
        _ = Stopped::default()
            .add_all(|process| self.mounts_of(process).is_some_and(|it| must_end(process, &it)));
    }

    /// Puts the version's real folder over the gate in each, so that they outlive the gate.
    pub fn cover(&self, gate: &str, real: &Path) {
        for (process, mounts) in self.processes() {
            for (mount, part) in mounts.to_cover(gate) {
                let source = PathBuf::from_iter(real.iter().chain(&part));
                if let Err(cause) = process.cover(mount, &source) {
                    tracing::warn!(pod = %self.pod, %cause, "a container still depends on the gate");
                }
            }
        }
    }

    fn processes(&self) -> impl Iterator<Item = (Process, Mounts)> {
        fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(move |entry| {
            entry.file_name().to_str()?.parse::<u32>().ok()?;
            let process = Process(File::open(entry.path()).ok()?);
            self.mounts_of(&process.path(".")).map(|mounts| (process, mounts))
        })
    }

    /// `None` unless the process with this folder in `/proc` is in one of the containers.
    fn mounts_of(&self, process: &Path) -> Option<Mounts> {
        let read = |name| Some(String::from_utf8_lossy(&fs::read(process.join(name)).ok()?).into_owned());
        (self.pod.owns_cgroup(&read("cgroup")?) && !is_a_guard(process)).then_some(())?;
        Some(Mounts::parse(&read("mountinfo")?, self.folder)).filter(Mounts::have_the_version)
    }
}

pub fn is_a_guard(process: &Path) -> bool {
    fs::read(process.join("comm")).is_ok_and(|it| it.trim_ascii_end() == GUARDS_NAME.to_bytes())
}

impl Process {
    fn path(&self, name: &str) -> PathBuf {
        format!("/proc/self/fd/{}/{name}", self.0.as_raw_fd()).into()
    }

    fn cover(&self, mount: &Mount, source: &Path) -> io::Result<()> {
        // The container decides where its paths lead, so the handle is checked, and then only that is used.
        let place = name(&self.path(&format!("root{}", mount.point.display())))?;
        let found = statx(&place, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::MNT_ID)?;
        if found.stx_mnt_id != mount.id {
            return Err(io::Error::other("its volume is hidden"));
        }
        let (bind, namespace) = (Bind::of(source)?, File::open(self.path("ns/mnt"))?);
        let visitor = thread::Builder::new().spawn(move || {
            unshare(CloneFlags::CLONE_FS)?;
            setns(namespace, CloneFlags::CLONE_NEWNS)?;
            bind.attach(place)
        });
        visitor?.join().expect("it only makes system calls")
    }
}
