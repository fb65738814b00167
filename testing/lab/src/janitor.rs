//! Leaves nothing behind, however this process ends, SIGKILL included. Every child joins one process
//! group, and a shell outside it waits for a pipe from us to close, then kills the group and removes
//! the cluster's folders.

use std::{
    io,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use anyhow::Context;

/// A gate ends once it is unmounted. A dying agent can still add a file, hence the retries.
const SWEEP: &str = r#"
read _
kill -s KILL -- "-$0"
awk -v dir="$1/" 'index($2, dir) == 1 { print $2 }' /proc/mounts | xargs -r umount -lc
for _ in 1 2 3 4 5 6 7 8 9 10; do chattr -Rf -i "$@"; chmod -R u+w "$@"; rm -rf "$@" && break; sleep 0.2; done
"#;

pub struct Janitor {
    /// Leads the group, so that the group exists even when no agent does.
    leader: Child,
    sweeper: Child,
    /// For the memory tiers: in shared memory, when there is room.
    pub memory_dir: PathBuf,
    pub disk_dir: PathBuf,
}

impl Janitor {
    pub fn start(memory_bytes: u64) -> anyhow::Result<Self> {
        let shared = rustix::fs::statvfs("/dev/shm");
        let has_room = shared.is_ok_and(|space| space.f_bavail * space.f_frsize > memory_bytes);
        let temp = std::env::temp_dir();
        let memory_dir = new_dir(if has_room { Path::new("/dev/shm") } else { &temp })?;
        let disk_dir = new_dir(&temp)?;
        let leader = shell("read _").spawn().context("cannot start sh")?;
        let sweeper = shell(SWEEP).arg(leader.id().to_string()).arg(&*memory_dir).arg(&*disk_dir).spawn()?;
        Ok(Self { leader, sweeper, memory_dir, disk_dir })
    }

    /// Starts a process that cannot outlive the cluster.
    pub fn spawn(&self, command: &mut Command) -> anyhow::Result<Process> {
        let child = command.process_group(self.leader.id() as i32).spawn();
        Ok(Process(child.with_context(|| format!("cannot start {}", command.get_program().display()))?))
    }
}

impl Drop for Janitor {
    fn drop(&mut self) {
        // Waiting closes the pipe first.
        let _ = self.sweeper.wait();
        let _ = self.leader.wait();
    }
}

/// A child that is killed and reaped when dropped.
pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn new_dir(parent: &Path) -> io::Result<PathBuf> {
    Ok(tempfile::Builder::new().prefix("chainload-lab-").tempdir_in(parent)?.keep())
}

/// In a group of its own, where the terminal's Ctrl-C does not reach it.
fn shell(script: &str) -> Command {
    let mut command = Command::new("sh");
    command.args(["-c", script]).process_group(0);
    command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
    command
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn children_and_folders_go_with_the_janitor() {
        let janitor = Janitor::start(0).unwrap();
        let dirs = [janitor.memory_dir.clone(), janitor.disk_dir.clone()];
        let mut child = janitor.spawn(Command::new("sleep").arg("1000")).unwrap();
        drop(janitor);
        crate::wait_until("the child is dead", || child.0.try_wait().unwrap().is_some()).unwrap();
        assert!(dirs.iter().all(|dir| !dir.exists()));
    }
}
