//! Who is proven to be a gate's reader. Only those may enter it while files are late, and only those are ended with it.
//!
//! The proof is a descriptor, which the process or one of its ancestors has, or had when it [entered](note_entry).
//! What a process can see proves nothing.

use std::{
    cell::RefCell,
    collections::HashMap,
    fs,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
};

use chainload_paths::ending::{Member, lineage};
use nix::unistd::setfsuid;

use crate::ALIVE;

/// Begins the name of a lease's file.
const LEASE: &str = "lease";
/// A folder in the copy's, with an empty file for each process that has entered as a reader.
pub(super) const ENTERED: &str = "gate-readers";

/// The processes that have a proof, with all that they have started.
pub(super) struct Readers {
    /// The folder of the gate's copy.
    home: PathBuf,
    has_proof: fn(&Self, &Member) -> bool,
    /// Most processes share their ancestors.
    known: RefCell<HashMap<(u32, u64), bool>>,
}

impl Readers {
    /// By a lease on the copy, or by the gate's sign of life, which the watchers of leases have open.
    pub fn of(home: PathBuf) -> Self {
        let has_proof = |all: &Self, it: &Member| {
            entry_of(&all.home, it).exists() || all.files_in_home(&it.folder).next().is_some()
        };
        Self { home, has_proof, known: RefCell::default() }
    }

    /// Just those that keep the gate's device. One of their threads has that, perhaps in an io_uring, and they have its
    /// [mark](chainload_paths::gate::mark), whose link in `/proc` has no permissions.
    pub fn with_the_device(home: PathBuf) -> Self {
        let has_proof = |all: &Self, Member { folder: process, .. }: &Member| {
            let mut threads = fs::read_dir(process.join("task")).into_iter().flatten().flatten();
            all.files_in_home(process).any(|link| link.metadata().is_ok_and(|it| it.mode() & 0o777 == 0))
                && threads.any(|it| has_a_device(&it.path()))
        };
        Self { home, has_proof, known: RefCell::default() }
    }

    /// `process` is the folder in `/proc` of a process or a thread.
    pub fn include(&self, process: &Path) -> bool {
        lineage(process).any(|it| {
            let look = || as_its_owner(&it.folder, |_| (self.has_proof)(self, &it));
            *self.known.borrow_mut().entry((it.pid, it.born)).or_insert_with(look)
        })
    }

    /// Names only choose what to compare, so that no other file system is asked.
    fn files_in_home(&self, process: &Path) -> impl Iterator<Item = fs::DirEntry> {
        let identify = |it: fs::Metadata| (it.dev(), it.ino());
        descriptors(process).filter_map(move |(link, target)| {
            let name = target.file_name()?.to_str().filter(|it| *it == ALIVE || it.starts_with(LEASE))?;
            let ours = self.home.join(name).symlink_metadata().map(identify).ok()?;
            (link.path().metadata().map(identify).ok()? == ours).then_some(link)
        })
    }
}

/// For a thread of a proven reader. Its process stays one even once its ancestors have been killed.
pub(super) fn note_entry(home: &Path, thread: &Path) -> Option<()> {
    let status = String::from_utf8_lossy(&fs::read(thread.join("status")).ok()?).into_owned();
    let pid = status.lines().find_map(|it| it.strip_prefix("Tgid:"))?.trim();
    let process = lineage(&Path::new("/proc").join(pid)).next()?;
    _ = fs::DirBuilder::new().mode(0o711).create(home.join(ENTERED));
    fs::File::create_new(entry_of(home, &process)).ok().map(drop)
}

fn entry_of(home: &Path, process: &Member) -> PathBuf {
    home.join(ENTERED).join(format!("{}-{}", process.pid, process.born))
}

/// Python's forks keep their lease so, though they close every descriptor. This may wait for the process, which may be
/// waiting for the gate.
pub(super) fn has_a_lease_mapped(thread: &Path, copy: &str) -> bool {
    let (lease, maps) = (format!("/{copy}/{LEASE}"), |it: Member| fs::read(it.folder.join("maps")).ok());
    lineage(thread).filter_map(maps).any(|it| String::from_utf8_lossy(&it).contains(&lease))
}

fn has_a_device(thread: &Path) -> bool {
    let about = |ring: fs::DirEntry| fs::read_to_string(thread.join("fdinfo").join(ring.file_name()));
    descriptors(thread).any(|(link, target)| {
        target == Path::new("/dev/fuse")
            || target == Path::new("anon_inode:[io_uring]") && about(link).is_ok_and(|it| it.contains("fuse"))
    })
}

fn descriptors(owner: &Path) -> impl Iterator<Item = (fs::DirEntry, PathBuf)> + use<> {
    let all = fs::read_dir(owner.join("fd")).into_iter().flatten().flatten();
    all.filter_map(|link| link.path().read_link().ok().map(|target| (link, target)))
}

/// Only its owner may list a process's descriptors.
pub(super) fn as_its_owner(process: &Path, test: impl Fn(&Path) -> bool) -> bool {
    let Ok(descriptors) = process.join("fd").metadata() else { return false };
    let user = setfsuid(descriptors.uid().into());
    let passes = test(process);
    setfsuid(user);
    passes
}
