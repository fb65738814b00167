//! The folder that an agent owns in a tier, and the paths beneath it.
//!
//! Nobody but root and the agent's user can replace the folder or any above it, since readers find their
//! files by path. The agent itself reaches everything through its open handle. Nobody else may open the folder,
//! so nobody else can take the lock that keeps a second agent out.

use std::{
    ffi::OsStr,
    fmt,
    fs::{self, DirBuilder, File, Permissions, TryLockError},
    io,
    ops::Deref,
    os::{
        fd::{AsRawFd, BorrowedFd, OwnedFd, RawFd},
        unix::ffi::OsStrExt,
        unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, chown},
    },
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use chainload_model::{Digest, Tier};
use chainload_watchdog::MortalLock;
use parking_lot::Mutex;
use rustix::{
    fs::{AtFlags, Mode, OFlags},
    io::DupFlags,
};

/// An older agent begins by writing a file, and exits if that is a folder. It deletes anything else. 0.4.0's is the second.
const FENCES: [&str; 2] = ["probe", "granule"];

/// Who may read the memory tiers, besides root and the agent's user.
#[derive(Clone, Copy, Debug)]
pub enum Readers {
    Nobody,
    Group(u32),
    Everybody,
}

/// A path in a tier. As a [`Path`] it leads through the root's handle, and is of use only in this process.
#[derive(Clone)]
pub struct TierPath {
    root: Arc<Root>,
    through_handle: PathBuf,
    /// The root's, when this path was meant.
    renewals: u64,
}

struct Root {
    tier: Tier,
    path: PathBuf,
    handle_number: RawFd,
    handle_path: PathBuf,
    state: Mutex<State>,
    /// Goes up both before and after the handle moves to another folder.
    renewals: AtomicU64,
}

struct State {
    /// Its number never changes.
    handle: OwnedFd,
    /// Apart from the handle, which a thread that hangs on the disk may keep for ever.
    lock: Option<MortalLock>,
    readers: Readers,
}

impl TierPath {
    /// Makes the tier's folder in `dir` if need be, and locks it.
    pub(crate) fn open_root(dir: &Path, tier: Tier) -> Result<Self, TryLockError> {
        let path =
            chainload_paths::make_dirs(dir).map_err(TryLockError::Error)?.join(format!("chainload-{tier}"));
        let (handle, lock) = open_locked(&path)?;
        let handle_number = handle.as_raw_fd();
        let handle_path = PathBuf::from(format!("/proc/self/fd/{handle_number}"));
        let state = Mutex::new(State { handle, lock: Some(lock), readers: Readers::Nobody });
        Ok(Self {
            through_handle: handle_path.clone(),
            root: Arc::new(Root {
                tier,
                path,
                handle_number,
                handle_path,
                state,
                renewals: AtomicU64::new(0),
            }),
            renewals: 0,
        })
    }

    pub fn join(&self, path: impl AsRef<Path>) -> Self {
        // A load builds dozens of paths for each file, and `Path::join` would allocate twice.
        let (path, len) = (path.as_ref(), self.through_handle.as_os_str().len());
        let mut through_handle = PathBuf::with_capacity(len + 1 + path.as_os_str().len());
        through_handle.extend([&*self.through_handle, path]);
        self.with_path(through_handle)
    }

    pub(crate) fn root(&self) -> Self {
        self.with_path(self.root.handle_path.clone())
    }

    /// The one that this is in.
    pub(crate) fn folder(&self) -> Self {
        self.with_path(self.parent().expect("it is in a tier").into())
    }

    fn with_path(&self, through_handle: PathBuf) -> Self {
        Self { root: self.root.clone(), through_handle, renewals: self.renewals }
    }

    /// The path for other processes, and for people.
    pub fn shown(&self) -> PathBuf {
        let beneath =
            self.through_handle.strip_prefix(&self.root.handle_path).expect("it was joined to that");
        self.root.path.iter().chain(beneath).collect()
    }

    /// For the `*at` system calls, which are spared the slow walk through `/proc`.
    #[allow(unsafe_code, reason = "a call on a disk that hangs must not keep the root's lock")]
    pub(crate) fn at(&self) -> (BorrowedFd<'_>, &Path) {
        let beneath = self.as_os_str().as_bytes().get(self.root.handle_path.as_os_str().len() + 1..);
        let beneath = OsStr::from_bytes(beneath.filter(|it| !it.is_empty()).unwrap_or(b"."));
        // SAFETY: the handle is open, with this number, for as long as the root lives.
        (unsafe { BorrowedFd::borrow_raw(self.root.handle_number) }, beneath.as_ref())
    }

    /// Each folder between the root and the path, from the top.
    pub(crate) fn folders_above(&self) -> impl Iterator<Item = Self> {
        let bytes = self.as_os_str().as_bytes();
        let ends =
            (self.root.handle_path.as_os_str().len() + 1..bytes.len() - 1).filter(|&at| bytes[at] == b'/');
        ends.map(|end| self.with_path(OsStr::from_bytes(&bytes[..end]).into()))
    }

    /// No link is followed. In memory, where no watchdog guards a call, no named pipe is waited for either.
    pub(crate) fn open_flags(&self) -> OFlags {
        OFlags::NOFOLLOW | if self.root.tier == Tier::Disk { OFlags::empty() } else { OFlags::NONBLOCK }
    }

    pub(crate) fn shown_root(&self) -> &Path {
        &self.root.path
    }

    /// Lets readers pass through the root. They may never list it.
    pub(crate) fn admit(&self, readers: Readers) -> io::Result<()> {
        self.root.state.lock().readers = readers;
        let (group, mode) = match readers {
            Readers::Nobody => (None, 0o700),
            Readers::Group(group) => (Some(group), 0o710),
            Readers::Everybody => (None, 0o711),
        };
        chown(&self.root.handle_path, None, group)?;
        fs::set_permissions(&self.root.handle_path, Permissions::from_mode(mode))
    }

    /// Makes the root again if it has been deleted, as a cleaner of `/dev/shm` may do, or takes up its replacement.
    pub(crate) fn renew_root(&self) -> io::Result<()> {
        let identity = |path| fs::metadata(path).map(|found| (found.dev(), found.ino())).ok();
        if identity(&self.root.path) == identity(&self.root.handle_path) {
            return Ok(());
        }
        chainload_paths::make_dirs(self.root.path.parent().expect("it is in the tier's directory"))?;
        let (handle, lock) = open_locked(&self.root.path)?;
        let mut state = self.root.state.lock();
        self.root.renewals.fetch_add(1, SeqCst);
        rustix::io::dup3(handle, &mut state.handle, DupFlags::CLOEXEC)?;
        state.lock = state.lock.take().and(Some(lock));
        self.root.renewals.fetch_add(1, SeqCst);
        let readers = state.readers;
        drop(state);
        self.admit(readers)
    }

    /// It was meant for a folder that the disk's root no longer is. What has its name now is something else, even if
    /// the same disk is back. Never blocks.
    pub(crate) fn is_stale(&self) -> bool {
        self.root.tier == Tier::Disk && self.renewals != self.root.renewals.load(SeqCst)
    }

    pub(crate) fn require_fresh(&self) -> io::Result<()> {
        if self.is_stale() {
            Err(io::Error::other("the disk tier's folder has been replaced"))
        } else {
            Ok(())
        }
    }

    /// The same path, meant for the folder that the root is now.
    pub(crate) fn afresh(&self) -> Self {
        Self { renewals: self.root.renewals.load(SeqCst), ..self.clone() }
    }

    /// The same path, meant for no folder that the root has been.
    pub(crate) fn as_stale(&self) -> Self {
        Self { renewals: u64::MAX, ..self.clone() }
    }

    /// Of all that is in this folder. One that has been deleted has none.
    pub(crate) fn names(&self) -> io::Result<Vec<String>> {
        let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
        match fs::read_dir(self).and_then(|entries| entries.map(name).collect()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            names => names,
        }
    }

    /// Makes the root's names survive a power cut, and the root's own, and those of the folders made for it.
    pub(crate) fn sync_root(&self) -> io::Result<()> {
        sync_with_those_above(&File::open(&self.root.handle_path)?, &self.root.path)
    }

    pub(crate) fn fence_bytes(&self) -> u64 {
        let found = FENCES.iter().filter_map(|name| self.root().join(name).symlink_metadata().ok());
        found.map(|it| super::files::occupied(&it)).sum()
    }

    /// Lets the next agent in.
    pub(crate) fn unlock_root(&self) {
        let lock = self.root.state.lock().lock.take();
        drop(lock);
    }
}

impl Deref for TierPath {
    type Target = Path;

    fn deref(&self) -> &Path {
        debug_assert!(
            self.root.tier != Tier::Disk || may_hang(),
            "{self:?} is used on a thread that must not hang"
        );
        &self.through_handle
    }
}

impl AsRef<Path> for TierPath {
    fn as_ref(&self) -> &Path {
        self
    }
}

impl fmt::Debug for TierPath {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.shown().fmt(f)
    }
}

/// `folder` is the one at `path`.
pub(crate) fn sync_with_those_above(folder: &File, path: &Path) -> io::Result<()> {
    folder.sync_all()?;
    let device = folder.metadata()?.dev();
    // One that the agent may not open was not made by it.
    let above = path.ancestors().skip(1).map_while(|folder| File::open(folder).ok());
    above.take_while(|it| it.metadata().is_ok_and(|it| it.dev() == device)).try_for_each(|it| it.sync_all())
}

/// Anything with another name is not ours to remove.
pub(crate) fn replica_folders(
    root: &TierPath,
    names: &[String],
) -> impl Iterator<Item = ((u64, Digest), TierPath)> {
    names.iter().filter_map(|name| Some((parse_replica_name(name)?, root.join(name))))
}

/// A replica's id and its version, from the name of its folder.
pub(crate) fn parse_replica_name(name: &str) -> Option<(u64, Digest)> {
    let (digest, id) = name.split_once('.')?;
    Some((id.parse().ok()?, digest.parse().ok()?))
}

/// Whether nothing waits for this thread without a time limit. Every use of a path on disk asks, in a debug build, so
/// that the tests find one that strays onto the agent's thread or under the ledger's lock.
fn may_hang() -> bool {
    matches!(
        std::thread::current().name(),
        Some("watched" | "cache-backup" | "cache-measure" | "cache-review" | "cache-unlink")
    )
}

/// For a folder outside the tiers, in which another user could undo pins.
pub(crate) fn require_own(dir: &Path) -> io::Result<()> {
    let found = chainload_paths::resolve(dir)?.metadata()?;
    if is_only_ours(&found) { Ok(()) } else { Err(io::Error::other("other users can write there")) }
}

fn is_only_ours(found: &fs::Metadata) -> bool {
    found.uid() == rustix::process::geteuid().as_raw() && !chainload_paths::is_shared(found)
}

fn open_locked(path: &Path) -> Result<(OwnedFd, MortalLock), TryLockError> {
    let (handle, lock) = open_own(path).map_err(TryLockError::Error)?;
    let lock = MortalLock::take(lock)?;
    // What a full or read-only tier holds is still served.
    if let Err(error) = FENCES.iter().try_for_each(|name| fence(&handle, name)) {
        tracing::warn!(?path, %error, "cannot keep older releases out");
    }
    Ok((handle, lock))
}

fn fence(root: &OwnedFd, name: &str) -> rustix::io::Result<()> {
    if rustix::fs::statat(root, format!("{name}/"), AtFlags::empty()).is_ok() {
        return Ok(());
    }
    // One that was killed may have left its file.
    _ = rustix::fs::unlinkat(root, name, AtFlags::empty());
    rustix::fs::mkdirat(root, name, Mode::RWXU)
}

/// In a shared directory, someone else may have made the folder first, with false marks on its chunks.
fn open_own(path: &Path) -> io::Result<(OwnedFd, File)> {
    match DirBuilder::new().mode(0o700).create(path) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
        _ => {}
    }
    let handle =
        File::from(rustix::fs::open(path, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?);
    let found = handle.metadata()?;
    if !found.is_dir() || !is_only_ours(&found) {
        let cause = format!("{} must be a plain folder that only this user can change", path.display());
        return Err(io::Error::other(cause));
    }
    let lock = rustix::fs::openat(&handle, ".", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?;
    Ok((handle.into(), lock.into()))
}
