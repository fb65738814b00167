//! Ends processes so that none of them can act on another's death.
//!
//! In `ls | wc -l`, a `wc` that outlives `ls` by a moment prints 0. So nobody is killed until all have been stopped, and
//! a listing that began after that has found no more.
//!
//! Each process is judged, and then signalled, through one handle. So no signal reaches one that has taken its number.

use std::{
    cmp::Reverse,
    fs::{self, File},
    io,
    os::fd::AsRawFd,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

/// Stopping takes milliseconds, unless a `vfork` waits for its stopped child, or an outsider keeps adding processes.
const PATIENCE: Duration = Duration::from_secs(5);
const BETWEEN_LOOKS: Duration = Duration::from_millis(2);

/// Processes that will run no more of their own code. Dropping this kills them.
#[derive(Default)]
pub struct Stopped(Vec<Process>);

struct Process {
    pid: i32,
    born: u64,
    /// Its folder in `/proc`, which never comes to mean another process.
    folder: File,
}

impl Stopped {
    /// Stops each other process whose folder in `/proc` passes the test, which must prove that it is ours to end.
    pub fn add_all(&mut self, must_end: impl Fn(&Path) -> bool) -> io::Result<()> {
        let began = Instant::now();
        loop {
            let is_last = began.elapsed() > PATIENCE;
            let may_grow = self.0.iter().any(Process::may_be_forking);
            if !self.add_new(&must_end)? && !may_grow || is_last {
                return Ok(());
            }
            thread::sleep(BETWEEN_LOOKS);
        }
    }

    /// Returns once they have closed their files, unless that takes long.
    pub fn kill_and_wait(self) {
        self.kill_within(PATIENCE);
    }

    /// Returns whether they have closed their files in that time.
    pub fn kill_within(mut self, limit: Duration) -> bool {
        self.kill();
        let began = Instant::now();
        while self.0.iter().any(Process::lives) {
            if began.elapsed() > limit {
                return false;
            }
            thread::sleep(BETWEEN_LOOKS);
        }
        true
    }

    /// Children go first, since the kernel wakes a stopped process group that has lost its parent.
    fn kill(&mut self) {
        self.0.sort_by_key(|it| Reverse((it.born, it.pid)));
        self.0.iter().for_each(|it| _ = pidfd_send_signal(&it.folder, Signal::KILL));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether there were any.
    fn add_new(&mut self, must_end: impl Fn(&Path) -> bool) -> io::Result<bool> {
        let (count, us) = (self.0.len(), number_of(&fs::read_link("/proc/self")?));
        for entry in fs::read_dir("/proc")?.flatten() {
            let Some(pid) = number_of(&entry.path()).filter(|&it| Some(it) != us) else { continue };
            let Ok(folder) = File::open(entry.path()) else { continue };
            let mut process = Process { pid, born: 0, folder };
            if !must_end(&process.path()) {
                continue;
            }
            process.born = Member::at(process.path()).map_or(0, |it| it.born);
            let is_new = self.0.iter().all(|it| (it.pid, it.born) != (pid, process.born));
            if is_new && pidfd_send_signal(&process.folder, Signal::STOP).is_ok() {
                // Otherwise `/proc` is another namespace's, and its numbers mean nothing in our calls.
                if us == Some(std::process::id() as i32) {
                    process.stop_each_thread();
                }
                self.0.push(process);
            }
        }
        Ok(self.0.len() > count)
    }
}

impl Drop for Stopped {
    fn drop(&mut self) {
        self.kill();
    }
}

impl Process {
    fn lives(&self) -> bool {
        self.threads().any(|it| stat_field(&it, 3).is_some_and(|state| state != "Z"))
    }

    fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.folder.as_raw_fd()).into()
    }

    fn threads(&self) -> impl Iterator<Item = PathBuf> {
        fs::read_dir(self.path().join("task")).into_iter().flatten().flatten().map(|it| it.path())
    }

    /// One thread takes a process's signal and stops the others, but not while it waits in a gate.
    /// Before Linux 6.9 a thread has no handle, so there the others may run until they are killed.
    fn stop_each_thread(&self) {
        let of_a_thread = PidfdFlags::from_bits_retain(libc::PIDFD_THREAD);
        for thread in self.threads() {
            let handle = number_of(&thread).and_then(|it| pidfd_open(Pid::from_raw(it)?, of_a_thread).ok());
            // It is still in this process's folder, so the handle is not a later thread's.
            handle.filter(|_| thread.exists()).inspect(|it| _ = pidfd_send_signal(it, Signal::STOP));
        }
    }

    /// A fork that had begun before the signal still makes its child.
    fn may_be_forking(&self) -> bool {
        self.threads().any(|thread| match stat_field(&thread, 3).as_deref() {
            Some("R") => true,
            Some("D") => {
                let call = fs::read_to_string(thread.join("syscall")).unwrap_or_default();
                let number = call.split(' ').next().and_then(|it| it.parse().ok());
                call.starts_with("running") || matches!(number, Some(libc::SYS_clone | libc::SYS_clone3))
            }
            _ => false,
        })
    }
}

/// A process in a line of ancestors. Its `pid` and `born` together name it for good.
pub struct Member {
    pub folder: PathBuf,
    pub pid: u32,
    pub born: u64,
    parent: u32,
}

impl Member {
    fn at(folder: PathBuf) -> Option<Self> {
        let text = String::from_utf8_lossy(&fs::read(folder.join("stat")).ok()?).into_owned();
        let (parent, born) = (field_of(&text, 4)?.parse().ok()?, field_of(&text, 22)?.parse().ok()?);
        Some(Self { folder, pid: text.split(' ').next()?.parse().ok()?, born, parent })
    }
}

/// The process with this folder in `/proc`, and its ancestors. One that has taken a dead ancestor's number is none.
pub fn lineage(process: &Path) -> impl Iterator<Item = Member> {
    let parent = |child: &Member| {
        Member::at(Path::new("/proc").join(child.parent.to_string())).filter(|it| it.born <= child.born)
    };
    std::iter::successors(Member::at(process.to_owned()), parent)
}

/// Whether this process has started the one with this folder in `/proc`, or an ancestor of that.
pub fn is_our_descendant(process: &Path) -> bool {
    let us = lineage(Path::new("/proc/self")).next().map(|it| it.pid);
    lineage(process).any(|it| Some(it.parent) == us)
}

/// Whether our nearest ancestor outside our process group is seen to be outside our session too.
pub fn is_our_group_orphaned() -> bool {
    let mut places = lineage(Path::new("/proc/self"))
        .map_while(|it| stat_field(&it.folder, 5).zip(stat_field(&it.folder, 6)));
    let Some((group, session)) = places.next() else { return false };
    places.find(|it| it.0 != group).is_some_and(|it| it.1 != session)
}

/// Whether the process has been killed, but one of its threads is in a call that it cannot leave.
pub fn cannot_die(process: &Path) -> bool {
    // The 31st field has the signals that the thread has yet to take.
    let is_killed = |it: String| it.parse::<u64>().is_ok_and(|it| it & 1 << (libc::SIGKILL - 1) != 0);
    let mut threads = fs::read_dir(process.join("task")).into_iter().flatten().flatten().map(|it| it.path());
    threads.any(|it| {
        stat_field(&it, 3).is_some_and(|it| it == "D") && stat_field(&it, 31).is_some_and(is_killed)
    })
}

fn number_of(folder: &Path) -> Option<i32> {
    folder.file_name()?.to_str()?.parse().ok()
}

fn stat_field(folder: &Path, number: usize) -> Option<String> {
    field_of(&String::from_utf8_lossy(&fs::read(folder.join("stat")).ok()?), number).map(str::to_owned)
}

/// By its number in proc(5). The second is a name, which may hold anything.
fn field_of(stat: &str, number: usize) -> Option<&str> {
    stat.rsplit_once(") ")?.1.split(' ').nth(number - 3)
}
