//! The running containers that have a volume. Each got a copy of its mount, which later mounts need not reach.

use std::{
    cell::RefCell,
    collections::HashSet,
    ffi::CStr,
    fs::{self, File},
    os::fd::AsRawFd,
    path::{Path, PathBuf},
};

use chainload_gate::{Bind, Mounts, Stopped, in_namespace_of};
use chainload_paths::gate::{Device, was_given, works_in};

use super::watch::{has_no_writer, living_gate};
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

    /// A container ends whole, or the rest of it would go on without the work of the process that was killed.
    fn kill_if(&self, must_end: impl Fn(&Path, &Mounts) -> bool) {
        let doomed = RefCell::new(HashSet::new());
        _ = Stopped::default().add_all(|process| {
            let Some(mounts) = self.mounts_of(process) else { return false };
            let (container, mut doomed) = (container_of(process), doomed.borrow_mut());
            let ends = container.as_ref().is_some_and(|it| doomed.contains(it)) || must_end(process, &mounts);
            doomed.extend(container.filter(|_| ends));
            ends
        });
    }

    /// Puts the version's real folder over the living gate in each, so that they outlive it. Those in a dead gate are
    /// killed instead: a call of theirs may be waiting there, and a cover would hide them from the guard.
    pub fn take_out_of_the_gate(&self, lease: &Path, real: &Path) {
        let Some((gate, alive)) = living_gate(lease) else { return self.kill_those_in_the_gate() };
        for (process, mounts) in self.processes() {
            for (mount, part) in mounts.to_cover(self.folder).filter(|(it, _)| it.device == gate) {
                let container = container_of(&process.path());
                let came_late = Bind::of(&PathBuf::from_iter(real.iter().chain(&part))).and_then(|bind| {
                    in_namespace_of(&process.path(), mount, |place| {
                        bind.attach(place).map(|()| has_no_writer(&alive))
                    })
                });
                match came_late {
                    Ok(false) => {}
                    Ok(true) => self.kill_if(|it, _| container.is_some() && container_of(it) == container),
                    Err(cause) => {
                        tracing::warn!(pod = %self.pod, %cause, "a container still depends on the gate")
                    }
                }
            }
        }
    }

    fn processes(&self) -> impl Iterator<Item = (Process, Mounts)> {
        fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(move |entry| {
            entry.file_name().to_str()?.parse::<u32>().ok()?;
            let process = Process(File::open(entry.path()).ok()?);
            self.mounts_of(&process.path()).map(|mounts| (process, mounts))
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

/// Its mount namespace.
fn container_of(process: &Path) -> Option<PathBuf> {
    process.join("ns/mnt").read_link().ok()
}

impl Process {
    fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.0.as_raw_fd()).into()
    }
}
