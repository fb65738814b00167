use std::{
    fs::File,
    io,
    ops::Range,
    os::{
        fd::{AsFd, BorrowedFd},
        unix::fs::{FileExt, MetadataExt},
    },
    path::{Path, PathBuf},
    sync::{
        Mutex, PoisonError,
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::Duration,
};

use nix::sys::signal::SigSet;

use crate::{
    Client, Error, Mapped, ModelRef, Selection,
    early::gate::{Sight, is_late},
    last_look::LastLook,
    protocol::Offer,
    ranges::Ranges,
};

/// How often a lease is checked, by whoever ends its reader. A check is one `fstat`.
pub const BETWEEN_CHECKS: Duration = Duration::from_millis(100);
/// `EX_DATAERR`, as `chainload run` gives.
const SPOILT_CODE: i32 = 65;
const MOST_CAUSE_BYTES: usize = 4096;
/// A log that has stalled must not keep a reader alive.
const FOR_THE_LOG: Duration = Duration::from_millis(250);

/// Keeps a version in memory until it is dropped, or the process ends.
///
/// It is a shared `flock`, held by the kernel, so it outlives the agent and needs no renewing.
///
/// If the version's files prove spoilt meanwhile, the process says why on standard error, and exits with 65.
/// Dropping it takes [a last look](Self::look_last) for that. If its gate is lost, it exits with 1.
/// A program that would rather [check](Self::check) for that itself uses [`Client::checking_itself`](crate::Client::checking_itself).
#[derive(Debug)]
pub struct Lease {
    path: PathBuf,
    lock: File,
    pub(crate) lock_path: PathBuf,
    is_tied: bool,
    /// Its end is that of the thread that checks.
    guarded: Option<mpsc::Sender<()>>,
    pub(crate) last_look: LastLook,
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
        is_tied: bool,
    ) -> Result<Self, Error> {
        let Offer { path, lease: lock_path, showing } = offer;
        let lock = File::open(&lock_path).and_then(|lock| Ok(lock.try_lock_shared().map(|()| lock)?));
        let lock = lock.map_err(|source| Error::Lease { path: lock_path.clone(), source })?;
        let sight = Sight::of(&path, &showing)?;
        let last_look = LastLook::prepare(socket, model, part, &path, showing.spread);
        Ok(Self {
            path,
            lock,
            lock_path,
            is_tied,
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
        let ((guarded, dropped), path) = (mpsc::channel(), self.path.clone());
        let gate = if let Sight::Gated(watch) = &self.sight { Some(watch.clone()) } else { None };
        // Opened afresh, so that the thread has no share in the lock.
        let started = File::open(&self.lock_path).and_then(|file| {
            thread::Builder::new().name("lease-guard".into()).spawn(move || {
                _ = SigSet::all().thread_block();
                while dropped.recv_timeout(BETWEEN_CHECKS) == Err(RecvTimeoutError::Timeout) {
                    end_if_told(&file, &path);
                    if gate.as_ref().is_some_and(|gate| gate.is_lost()) {
                        end(&Error::GateLost { path });
                    }
                }
            })
        });
        started.map_err(|source| Error::Lease { path: self.lock_path.clone(), source })?;
        self.guarded = Some(guarded);
        Ok(self)
    }

    /// Whether the agent had heard that `chainload gc` has retired the version.
    pub fn is_retired(&self) -> bool {
        self.is_retired
    }

    /// A read-only directory that holds exactly the version's files, or those of the part.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Bytes of a file in that directory, or of the part's ranges. Any others are [`Error::NotLoaded`].
    /// Under a gate it waits for a late file, and fails if the load does.
    pub fn read(&self, file: &str, range: Range<u64>) -> Result<Mapped, Error> {
        let mut ranges = self.ranges.lock().unwrap_or_else(PoisonError::into_inner);
        if ranges.get(file, range.clone()).is_none() && self.last_look.files.iter().any(|it| it == file) {
            let path = self.path.join(file);
            if is_late(&path) {
                // Only the agent tells of a failure. The gate would wait for ever.
                let LastLook { socket, model, .. } = &self.last_look;
                Client::new(socket).arriving(model, self).wait_for(file, None)?;
            }
            File::open(&path)
                .and_then(|it| ranges.insert(file, &it, None))
                .map_err(|source| Error::File { path, source })?;
        }
        ranges.get(file, range.clone()).ok_or_else(|| Error::NotLoaded { file: file.into(), range })
    }

    /// Fails with [`Error::Spoilt`], and from then on, once the agent has found a file changed, rotten or gone under
    /// this lease. What was read from it may be wrong, so load it again. This never blocks, and needs no agent.
    /// It fails with [`Error::GateLost`] once the version's gate has died while it was needed.
    pub fn check(&self) -> Result<(), Error> {
        let path = self.path.clone();
        match (why_spoilt(&self.lock), &self.sight) {
            (Some(cause), _) => Err(Error::Spoilt { path, cause }),
            (None, Sight::Gated(watch)) if watch.is_lost() => Err(Error::GateLost { path }),
            (None, _) => Ok(()),
        }
    }

    /// [`Self::check`] for a reader that has done, which also finds a write that the agent has yet to notice. If a file
    /// is missing or its time has changed, it waits up to 10 s for the agent to verify the version.
    pub fn look_last(&self) -> Result<(), Error> {
        self.await_verdict().and_then(|()| self.check())
    }

    fn await_verdict(&self) -> Result<(), Error> {
        self.last_look.take(&self.path, || why_spoilt(&self.lock).is_some())
    }

    /// Whether it lasts as long as this process, even without its descriptor. That must have been asked for,
    /// and the agent must be able to see the process.
    pub fn is_tied(&self) -> bool {
        self.is_tied
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        if self.guarded.take().is_some() {
            self.await_verdict().unwrap_or_else(|error| end(&error));
            end_if_told(&self.lock, &self.path);
        }
    }
}

/// A tier that is deleted whole changes no byte, and leaves nothing to take for the model.
fn end_if_told(lease: &File, path: &Path) {
    if let Some(cause) = why_spoilt(lease)
        && lease.metadata().is_ok_and(|found| found.len() > 0)
    {
        end(&Error::Spoilt { path: path.into(), cause });
    }
}

/// Waits for no lock and no exit handler, since other threads go on serving meanwhile.
#[expect(unsafe_code, reason = "the standard library cannot exit without running handlers")]
fn end(error: &Error) -> ! {
    let line = format!("error: {error}\n");
    _ = chainload_watchdog::within(FOR_THE_LOG, move || rustix::io::write(io::stderr(), line.as_bytes()));
    let code = if let Error::Spoilt { .. } = error { SPOILT_CODE } else { 1 };
    // SAFETY: it takes only a number, and runs none of the program's code.
    unsafe { nix::libc::_exit(code) }
}

/// Whoever inherits this descriptor shares the lease.
impl AsFd for Lease {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.lock.as_fd()
    }
}

/// [`Lease::check`], for a process that has only inherited the descriptor. A lease's file is empty until the agent
/// writes the cause there, and the agent never deletes one that is locked.
pub fn why_spoilt(lease: &File) -> Option<String> {
    let found = lease.metadata().ok()?;
    if found.len() == 0 {
        return (found.nlink() == 0).then(|| "its folder in the tier was deleted".into());
    }
    let mut cause = [0; MOST_CAUSE_BYTES];
    _ = lease.read_at(&mut cause, 0);
    // A full tier has no room for the words.
    let cause = String::from_utf8_lossy(&cause).trim_end_matches('\0').to_owned();
    Some(if cause.is_empty() { "see the agent's log".into() } else { cause })
}
