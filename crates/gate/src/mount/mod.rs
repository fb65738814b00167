//! One gate. Its *keeper* mounts it and holds `/dev/fuse`, and its *server* answers the kernel.
//!
//! To `test -f`, every error means that a file is absent, so a reader must never get one. While either process
//! lives, calls wait instead of failing. The keeper replaces a server that dies, and the kernel repeats to the new
//! one what the old had not answered. If both die, readers see it on a FIFO, and the agent has
//! those that are left inside ended.

mod backings;
mod binds;
mod copy;
mod entrance;
mod filesystem;
mod holders;
mod inheritance;
mod keeper;
mod notes;
mod proof;
mod reader;
mod server;
mod stranded;
mod tree;
mod waiting;
mod walker;

use std::{
    env, io,
    os::{
        fd::OwnedFd,
        unix::{net::UnixStream, process::CommandExt},
    },
    path::PathBuf,
    process::{Child, Command, Stdio},
};

pub use chainload_paths::gate::NAME;
pub(crate) use holders::require_rings;
use inheritance::IsLeased;
use parking_lot::Mutex;

const ROLE_VARIABLE: &str = "_CHAINLOAD_GATE";

/// If this process was started as a gate, does that work and returns true. It must have no other thread yet.
/// With no agent to ask, a gate stays for as long as `is_leased` says so of its copy's folder.
pub fn serve_if_started_as_a_gate(is_leased: IsLeased) -> bool {
    env::var_os(ROLE_VARIABLE).inspect(|_| keeper::run(is_leased)).is_some()
}

/// The keepers that this process has started.
#[derive(Debug, Default)]
pub(crate) struct Keepers {
    children: Mutex<Vec<Child>>,
    intake: Option<PathBuf>,
}

impl Keepers {
    pub fn behind(intake: PathBuf) -> Self {
        Self { intake: Some(intake), ..Self::default() }
    }

    /// The new one reads its order from `line`.
    pub fn start(&self, line: UnixStream) -> io::Result<()> {
        let mut command = Command::new("/proc/self/exe");
        command.arg0(&*NAME.to_string_lossy()).env(ROLE_VARIABLE, "1").current_dir("/");
        command.envs(self.intake.iter().map(|it| (crate::intake::VARIABLE, it)));
        let keeper =
            command.stdin(OwnedFd::from(line)).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        self.children.lock().push(keeper);
        Ok(())
    }

    pub fn are_open(&self) -> bool {
        self.intake.as_ref().is_none_or(|it| it.exists())
    }

    pub fn reap(&self) {
        self.children.lock().retain_mut(|keeper| matches!(keeper.try_wait(), Ok(None)));
    }
}
