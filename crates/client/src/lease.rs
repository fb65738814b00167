use std::{
    fs::File,
    ops::Range,
    os::fd::{AsFd, BorrowedFd},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, PoisonError, mpsc},
};

use crate::{
    Check, CheckOrder, Client, Error, Mapped, ModelRef, Selection,
    at_exit::AtExit,
    early::gate::{Sight, is_late},
    guard,
    hashing::Leased,
    last_look::LastLook,
    protocol::Offer,
    ranges::Ranges,
    why_spoilt,
};

/// Keeps a version in memory until it is dropped, or the process ends.
///
/// It is a shared `flock`, held by the kernel, so it outlives the agent and needs no renewing.
///
/// If the version's files prove spoilt meanwhile, the process says why on standard error, and exits with 65.
/// Dropping it takes [a last look](Self::look_last) for that, and so does an exit while it is held.
/// If its gate is lost, it exits with 1.
/// It also exits if it waits in the gate for a load that has failed.
/// A program that would rather [check](Self::check) for that itself uses [`Client::checking_itself`](crate::Client::checking_itself).
#[derive(Debug)]
pub struct Lease {
    path: PathBuf,
    lock: File,
    pub(crate) lock_path: PathBuf,
    /// The sender's end is that of the thread that checks.
    guarded: Option<(mpsc::Sender<()>, AtExit)>,
    pub(crate) last_look: Arc<LastLook>,
    pub(crate) ranges: Mutex<Ranges>,
    pub(crate) sight: Sight,
    pub(crate) is_spread: bool,
    is_retired: bool,
}

impl Lease {
    pub(crate) fn take(
        socket: &Path,
        model: &ModelRef,
        part: Option<Selection>,
        offer: Offer,
    ) -> Result<Self, Error> {
        let Offer { path, lease: lock_path, showing } = offer;
        let lock = File::open(&lock_path).and_then(|lock| Ok(lock.try_lock_shared().map(|()| lock)?));
        let lock = lock.map_err(|source| Error::Lease { path: lock_path.clone(), source })?;
        let sight = Sight::of(&path, &showing)?;
        let last_look = LastLook::prepare(socket, model, part, &path, &showing).into();
        Ok(Self {
            path,
            lock,
            lock_path,
            guarded: None,
            last_look,
            ranges: Mutex::default(),
            sight,
            is_spread: showing.spread,
            is_retired: showing.retired,
        })
    }

    /// Has a thread end the process if [`Self::check`] ever fails.
    pub(crate) fn guarded(mut self) -> Result<Self, Error> {
        let failed = |source| Error::Lease { path: self.lock_path.clone(), source };
        // Opened afresh, so that the thread has no share in the lock.
        let file = Arc::new(File::open(&self.lock_path).map_err(failed)?);
        let checking = guard::start(self.as_check(), file.clone(), &self.last_look).map_err(failed)?;
        let (check, last_look, leased) = (self.as_check(), self.last_look.clone(), self.leased());
        let look = move || {
            guard::end_unless_sound(&check, &file);
            let verdict = last_look.take(&leased, || why_spoilt(&file).is_some());
            verdict.unwrap_or_else(|error| guard::end(&error));
            guard::end_unless_sound(&check, &file);
        };
        self.guarded = Some((checking, AtExit::new(Arc::new(look))));
        Ok(self)
    }

    fn as_check(&self) -> Check {
        let gate = if let Sight::Gated(watch) = &self.sight { Some(watch.clone()) } else { None };
        Check { path: self.path.clone(), gate }
    }

    /// If a gate shows the version, its device, to hand down with the lease.
    #[doc(hidden)]
    pub fn gates_device(&self) -> Result<Option<crate::device::SealedDevice>, Error> {
        self.as_check().gates_device()
    }

    /// Lets a process that inherits the descriptor make [`Self::check`] too.
    pub fn check_order(&self) -> CheckOrder {
        let Check { path, gate } = self.as_check();
        CheckOrder { path, gate: gate.and_then(|it| it.place()) }
    }

    /// Whether the agent had heard that `chainload gc` has retired the version.
    pub fn is_retired(&self) -> bool {
        self.is_retired
    }

    /// A read-only directory that holds exactly the version's files, or those of the part.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The file that is locked, in the folder of the version's copy.
    pub fn file(&self) -> &Path {
        &self.lock_path
    }

    /// The paths of the files in that directory.
    pub fn files(&self) -> &[String] {
        &self.last_look.files
    }

    /// Bytes of a file in that directory, or of the part's ranges. Any others are [`Error::NotLoaded`].
    /// Under a gate it waits for a late file, and fails if the load does.
    pub fn read(&self, file: &str, range: Range<u64>) -> Result<Mapped, Error> {
        let mut ranges = self.ranges.lock().unwrap_or_else(PoisonError::into_inner);
        if ranges.get(file, range.clone()).is_none() && self.last_look.files.iter().any(|it| it == file) {
            let path = self.path.join(file);
            if is_late(&path) {
                // Only the agent tells of a failure. The gate would wait for ever.
                let LastLook { socket, model, .. } = &*self.last_look;
                Client::new(socket).arriving(model, self).wait_for(file, None)?;
            }
            File::open(&path)
                .and_then(|it| Mapped::all_of(&it).map(|all| ranges.insert(file, 0, all)))
                .map_err(|source| Error::File { path, source })?;
        }
        ranges.get(file, range.clone()).ok_or_else(|| Error::NotLoaded { file: file.into(), range })
    }

    /// Fails with [`Error::Spoilt`], and from then on, once the agent has found a file changed, rotten or gone under
    /// this lease. What was read from it may be wrong, so load it again. This never blocks, and needs no agent.
    /// It fails with [`Error::GateLost`] once the version's gate has died while it was needed.
    /// A path that was deleted, or leads elsewhere, counts as spoilt while it is so.
    pub fn check(&self) -> Result<(), Error> {
        self.as_check().make(&self.lock)
    }

    /// [`Self::check`] for a reader that has done, which also finds a write that the agent has yet to notice. If none
    /// answers, it hashes the files itself.
    pub fn look_last(&self) -> Result<(), Error> {
        // First too, since the agent mends the path when it is asked.
        self.check().and_then(|()| self.await_verdict()).and_then(|()| self.check())
    }

    /// Whether the directory holds just the files that it should, with the version's bytes. It needs no agent, and
    /// every core until `is_wanted` says no. Files that a gate still holds back are left to the gate.
    pub fn proves_sound(&self, is_wanted: &(dyn Fn() -> bool + Sync)) -> bool {
        self.leased().proves_sound(is_wanted) && self.check().is_ok()
    }

    fn leased(&self) -> Leased {
        let (model, part) = (self.last_look.model.clone(), self.last_look.part.clone());
        Leased { model, part, path: self.path().into(), lease: self.lock_path.clone() }
    }

    fn await_verdict(&self) -> Result<(), Error> {
        self.last_look.take(&self.leased(), || why_spoilt(&self.lock).is_some())
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        if let Some((checking, at_exit)) = self.guarded.take() {
            drop(checking);
            at_exit.look_now();
        }
    }
}

/// Whoever inherits this descriptor shares the lease.
impl AsFd for Lease {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.lock.as_fd()
    }
}
