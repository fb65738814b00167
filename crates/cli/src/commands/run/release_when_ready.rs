//! `--release-when-ready`: weakens the leases of an engine that has made its own copy of the weights.
//!
//! Eviction only unlinks, and a path has its version's digest. So an engine that comes back to a file gets the same bytes,
//! or an error.

use std::{
    collections::HashSet,
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use chainload_client::{Client, Lease, ModelRef, status::Server};
use rustix::io::Errno;

use super::{held::Leases, supervisor::descendants::Descendants};
use crate::output;

/// Each pause is twice the last, since an engine that keeps a file for minutes is serving from it.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);

/// The leased files and their folders. A container has them at other paths, and a gate under other numbers.
struct Files {
    numbers: HashSet<(u64, u64)>,
    /// Each version's digest, and its files' paths within it.
    names: Vec<(String, Vec<String>)>,
}

pub fn release(leases: &Leases, command: &Descendants, agent: &Client, models: &[ModelRef]) {
    let (files, mut pause) = (Files::of(&leases.all()), FIRST_PAUSE);
    while let Some(obstacle) = files.used_by(command) {
        if pause == FIRST_PAUSE {
            output::note(format_args!("the command is ready, but keeps its lease while {obstacle}"));
        }
        thread::sleep(pause);
        pause = LONGEST_PAUSE.min(pause * 2);
    }
    // Nobody will be watching the files that the engine has copied.
    if let Err(error) = leases.all().iter().try_for_each(|it| it.look_last()) {
        return leases.fail(error);
    }
    let end = || leases.all().into_iter().try_for_each(|it| leases.weaken(&it));
    match models.iter().try_for_each(|it| keep_listed(it, agent, leases)).and_then(|()| end()) {
        Ok(()) => output::note("the command is ready, and its lease has ended"),
        Err(error) => output::note(format_args!("warning: cannot end the command's lease: {error}")),
    }
}

/// For `status`.
fn keep_listed(model: &ModelRef, agent: &Client, leases: &Leases) -> io::Result<()> {
    let note = Some("has released its lease".into());
    let (server, agent) =
        (Server { tag: "-".into(), model: model.clone(), before: None, note }, agent.clone());
    // While a thread has these, `run` stays for an engine whose launcher has ended.
    let leases = leases.clone();
    let report = move || {
        let _leases = leases;
        agent.keep_listed(&server)
    };
    thread::Builder::new().spawn(report).map(drop)
}

impl Files {
    fn of(leases: &[Arc<Lease>]) -> Self {
        let paths = leases.iter().flat_map(|it| it.files().iter().map(|file| it.path().join(file)));
        let paths = paths.chain(leases.iter().map(|it| it.path().into()));
        let digest =
            |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().chars().take(64).collect();
        let names = leases.iter().map(|it| (digest(it.path()), it.files().to_vec())).collect();
        Self { numbers: paths.filter_map(|it| number_of(&it)).collect(), names }
    }

    /// A process that we cannot look into may be using them.
    fn used_by(&self, command: &Descendants) -> Option<String> {
        let pids = match command.pids() {
            Ok(pids) => pids,
            Err(error) => return Some(format!("its processes cannot be listed: {error}")),
        };
        pids.into_iter().find_map(|pid| match self.first_used_by(Path::new(&format!("/proc/{pid}"))) {
            Ok(file) => file.map(|it| format!("process {pid} has {} open or mapped", it.display())),
            Err(error) if has_ended(&error) => None,
            Err(error) => Some(format!("process {pid} cannot be inspected: {error}")),
        })
    }

    /// A thread that has ended shows nothing, even if it was the first. So this asks one that still has the memory.
    fn first_used_by(&self, process: &Path) -> io::Result<Option<PathBuf>> {
        for thread in fs::read_dir(process.join("task"))? {
            let thread = thread?.path();
            let opened = opened_by(&thread);
            // Last, since a file is mapped before it is closed, and a thread that ends loses its memory first.
            let maps = match fs::read(thread.join("maps")) {
                Err(error) if has_ended(&error) => continue,
                Ok(maps) if maps.is_empty() => continue,
                maps => maps?,
            };
            let maps = String::from_utf8_lossy(&maps);
            let mut used = opened?.into_iter().chain(maps.lines().filter_map(mapped));
            return Ok(used.find(|(number, path)| self.include(*number, path)).map(|it| it.1));
        }
        Ok(None)
    }

    fn include(&self, number: Option<(u64, u64)>, path: &Path) -> bool {
        let is_named = |(digest, files): &(String, Vec<String>)| {
            path.to_string_lossy().contains(digest) && files.iter().any(|it| path.ends_with(it))
        };
        number.is_some_and(|it| self.numbers.contains(&it)) || self.names.iter().any(is_named)
    }
}

/// A file's device and inode, if they can be had, and its path.
type Used = (Option<(u64, u64)>, PathBuf);

fn opened_by(thread: &Path) -> io::Result<Vec<Used>> {
    let descriptors = fs::read_dir(thread.join("fd"))?.flatten().map(|it| it.path());
    let opened = descriptors.chain([thread.join("cwd")]);
    Ok(opened.filter_map(|it| Some((number_of(&it), fs::read_link(it).ok()?))).collect())
}

fn has_ended(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::NOENT | Errno::SRCH))
}

fn number_of(path: &Path) -> Option<(u64, u64)> {
    path.metadata().ok().map(|it| (it.dev(), it.ino()))
}

/// From a line of proc_pid_maps(5).
fn mapped(line: &str) -> Option<Used> {
    let mut fields = line.split_whitespace().skip(3);
    let ((major, minor), inode) = (fields.next()?.split_once(':')?, fields.next()?.parse().ok()?);
    let device =
        rustix::fs::makedev(u32::from_str_radix(major, 16).ok()?, u32::from_str_radix(minor, 16).ok()?);
    Some((Some((device, inode)), line[line.find('/')?..].into()))
}
