//! Ends a volume's containers if its files are spoilt, or its gate dies.
//!
//! Each volume has a *guard*, a process that watches its lease. The kernel fails a gate's calls only once nobody has its
//! `/dev/fuse` open, so the guard also keeps a copy of that descriptor. It runs in the cgroup of the volume's own pod, and so
//! outlives our pods, however they end. No container is shown a volume before its guard is in place.
//!
//! The guard reads a FIFO beside the volume's record. By that, any plug-in can tell whether it lives, and dismiss it.

mod cgroups;
mod duty;
mod standby;

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use chainload_client::device::copy_device;
pub use duty::serve_if_started_as_a_guard;
use rustix::fs::{CWD, Mode, OFlags, mkfifoat};

use super::{
    containers::{GUARDS_NAME, is_a_guard},
    record::{Record, unless_absent},
    watch::{has_no_writer, mounted_gate, sign_of_life},
};

/// A plug-in's handle on a volume's guard, which need not be running.
pub struct Guard {
    line: PathBuf,
    cgroups: PathBuf,
    /// The [`standby`] has a weak reference while it runs.
    standby: Arc<()>,
}

impl Guard {
    pub fn of(record: &Record, cgroups: &Path) -> Self {
        Self { line: record.file().with_extension("guard"), cgroups: cgroups.into(), standby: Arc::default() }
    }

    /// Starts one, and its standby, unless they are running.
    pub fn ensure(&self, record: &Record, lease: &Path) -> anyhow::Result<()> {
        if Arc::weak_count(&self.standby) == 0 {
            standby::start(record, lease, Arc::downgrade(&self.standby))?;
        }
        if self.is_running() {
            return Ok(());
        }
        let alive = sign_of_life(lease).ok().filter(|it| !has_no_writer(it));
        let (gate, device, alive) = match (mounted_gate(lease), alive.as_ref().and_then(copy_device), alive) {
            (Some(gate), Some(device), Some(alive)) => (Some(gate), Stdio::from(device), Stdio::from(alive)),
            (.., Some(_)) if record.shown.as_ref().is_some_and(|it| it.gate.is_some()) => {
                bail!(
                    "cannot reach the gate's process; run this plug-in as root, in the host's pid namespace"
                )
            }
            _ => (None, Stdio::null(), Stdio::null()),
        };
        self.remove()?;
        mkfifoat(CWD, &self.line, Mode::RUSR | Mode::WUSR)?;
        let line = File::options().read(true).write(true).open(&self.line)?;
        let mut guard = Command::new("/proc/self/exe")
            .arg0(&*GUARDS_NAME.to_string_lossy())
            .env(duty::RECORD_VARIABLE, serde_json::to_string(&(record, gate))?)
            .current_dir("/")
            .process_group(0)
            .stdin(line)
            .stdout(device)
            .stderr(alive)
            .spawn()
            .context("cannot start the volume's guard")?;
        _ = fs::write(format!("/proc/{}/oom_score_adj", guard.id()), "-1000");
        // Until it has its name, an earlier guard would take it for a container.
        while !is_a_guard(format!("/proc/{}", guard.id()).as_ref()) {
            ensure!(guard.try_wait()?.is_none(), "the volume's guard ended at once");
            thread::sleep(Duration::from_millis(1));
        }
        let moved = cgroups::move_into_pod(guard.id(), &record.request.pod, &self.cgroups);
        if moved.is_err() {
            _ = guard.kill().and_then(|()| guard.wait());
        }
        _ = thread::Builder::new().name("guard".into()).spawn(move || guard.wait());
        moved.with_context(|| format!("cannot join the pod's cgroup under --cgroup-dir {:?}", self.cgroups))
    }

    pub fn is_running(&self) -> bool {
        self.call().is_ok()
    }

    /// It ends a moment later.
    pub fn dismiss(&self) {
        _ = self.call().and_then(|mut line| line.write(b"."));
    }

    pub fn remove(&self) -> io::Result<()> {
        self.dismiss();
        unless_absent(fs::remove_file(&self.line))
    }

    fn call(&self) -> io::Result<File> {
        let flags = OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        Ok(rustix::fs::open(&self.line, flags, Mode::empty())?.into())
    }
}
