//! The running containers that have a volume. Each got a copy of its mount, which later mounts need not reach.

use std::{
    ffi::CStr,
    fs::{self, File},
    io,
    os::fd::AsRawFd,
    path::{Path, PathBuf},
    thread,
};

use chainload_gate::Bind;
use chainload_paths::gate::{Device, was_given, works_in};
use nix::sched::{CloneFlags, setns, unshare};
use rustix::{
    fs::{AtFlags, StatxFlags, statx},
    process::{Signal, pidfd_send_signal},
};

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
        self.kill_if(|process, _| was_given(&process.path("."), gate) || works_in(&process.path("."), gate));
    }

    pub fn kill_those_in_the_gate(&self) {
        self.kill_if(|process, mounts| {
            mounts.lead_into_a_gate() || mounts.gates().any(|gate| works_in(&process.path("."), gate))
        });
    }

    /// All are stopped first, or one could see its child die, and exit with 0.
    fn kill_if(&self, must_end: impl Fn(&Process, &Mounts) -> bool) {
        for signal in [Signal::STOP, Signal::KILL] {
            let found = self.processes().filter(|(process, mounts)| must_end(process, mounts));
            found.for_each(|(process, _)| _ = pidfd_send_signal(&process.0, signal));
        }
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
            self.pod.owns_cgroup(&process.read("cgroup")?).then_some(())?;
            (process.read("comm")?.trim_end().as_bytes() != GUARDS_NAME.to_bytes()).then_some(())?;
            let mounts = Mounts::parse(&process.read("mountinfo")?, self.folder);
            mounts.have_the_version().then_some((process, mounts))
        })
    }
}

impl Process {
    fn path(&self, name: &str) -> PathBuf {
        format!("/proc/self/fd/{}/{name}", self.0.as_raw_fd()).into()
    }

    fn read(&self, name: &str) -> Option<String> {
        Some(String::from_utf8_lossy(&fs::read(self.path(name)).ok()?).into_owned())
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
