//! A disk can hang as well as fail, and a call that is stuck in the kernel cannot be cancelled. So whatever a
//! load or a peer needs of the disk is done on a thread of its own, which holds no slot and no claim, and
//! can be left behind. Until every such thread has come back, the disk's chunks count as absent.

use std::{
    io,
    os::unix::fs::FileExt,
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use chainload_model::ChunkId;
use parking_lot::Mutex;
use rustix::io::Errno;

use crate::{Cache, tiers::replica::Replica};

/// For one piece. With eight readers, a disk is given up on below 8 x 4 MiB / 5 s = 7 MB/s.
pub(crate) const PATIENCE: Duration = Duration::from_secs(5);
const PIECE_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(crate) struct Watchdog {
    /// A call is back once it has dropped its sender.
    overdue: Mutex<Vec<mpsc::Receiver<()>>>,
}

/// A thread for one caller's calls, which ends when this is dropped.
pub(crate) struct Helper {
    patience: Duration,
    jobs: Option<mpsc::Sender<Job>>,
    buffer: Vec<u8>,
}

type Job = Box<dyn FnOnce() + Send>;

/// Why the disk was not heard. It says nothing about the chunk.
pub(crate) enum Unheard {
    /// This call is the one that showed it.
    BeganToHang,
    Unavailable,
}

impl Watchdog {
    pub fn is_hanging(&self) -> bool {
        let mut overdue = self.overdue.lock();
        overdue.retain(|call| call.try_recv() == Err(mpsc::TryRecvError::Empty));
        !overdue.is_empty()
    }

    /// Blocks, but not for long.
    pub fn attempt<T: Send + 'static>(
        &self,
        helper: &mut Helper,
        call: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Unheard> {
        if self.is_hanging() {
            return Err(Unheard::Unavailable);
        }
        let ((running, ended), (answer, answered)) = (mpsc::channel(), mpsc::channel());
        let job = move || {
            let _running = running;
            let _ = answer.send(call());
        };
        helper.start(Box::new(job)).ok_or(Unheard::Unavailable)?;
        if let Ok(answer) = answered.recv_timeout(helper.patience) {
            return Ok(answer);
        }
        helper.jobs = None;
        let mut overdue = self.overdue.lock();
        overdue.push(ended);
        Err(if overdue.len() == 1 { Unheard::BeganToHang } else { Unheard::Unavailable })
    }
}

impl Default for Helper {
    fn default() -> Self {
        Self::with_patience(PATIENCE)
    }
}

impl Helper {
    pub fn with_patience(patience: Duration) -> Self {
        Self { patience, jobs: None, buffer: Vec::new() }
    }

    fn start(&mut self, job: Job) -> Option<()> {
        if self.jobs.is_none() {
            let (jobs, queued) = mpsc::channel::<Job>();
            let work = move || queued.into_iter().for_each(|job| job());
            thread::Builder::new().name("cache-disk".into()).spawn(work).ok()?;
            self.jobs = Some(jobs);
        }
        self.jobs.as_ref()?.send(job).ok()
    }
}

impl Cache {
    /// Blocks, and must not be called under the ledger's lock. `None` if the disk did not answer.
    pub(crate) fn ask_disk<T: Send + 'static>(&self, call: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        self.ask_disk_through(&mut Helper::default(), call)
    }

    pub(crate) fn ask_disk_through<T: Send + 'static>(
        &self,
        helper: &mut Helper,
        call: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let answer = self.watchdog.attempt(helper, call);
        if let Err(Unheard::BeganToHang) = answer {
            tracing::warn!("the disk tier hangs; carrying on without it until it answers");
            let mut ledger = self.ledger();
            ledger.counters.disk_errors += 1;
            for version in ledger.versions.values().filter(|version| version.on_disk().is_some()) {
                let _ = ledger.losses.send(version.model.digest);
            }
        }
        answer.ok()
    }

    /// Hands `take` the unverified bytes of a disk replica's chunk, and returns whether it had them all.
    /// Only `take`'s errors are errors.
    pub(crate) fn read_disk(
        &self,
        replica: &Arc<Replica>,
        id: ChunkId,
        helper: &mut Helper,
        mut take: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<bool> {
        let len = replica.manifest.chunk(id).len as usize;
        for start in (0..len).step_by(PIECE_BYTES) {
            let (source, mut piece) = (replica.clone(), std::mem::take(&mut helper.buffer));
            piece.resize(PIECE_BYTES.min(len - start), 0);
            let read = move || {
                let extent = source.extent(id)?;
                extent.file.read_exact_at(&mut piece, extent.offset + start as u64).map(|()| piece)
            };
            match self.ask_disk_through(helper, read) {
                Some(Ok(piece)) => helper.buffer = piece,
                Some(Err(error)) if !is_out_of_descriptors(&error) => {
                    self.report_rot(replica, id);
                    return Ok(false);
                }
                Some(Err(_)) | None => return Ok(false),
            }
            take(&helper.buffer)?;
        }
        Ok(true)
    }
}

pub(crate) fn hangs() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, "the disk hangs")
}

/// That is not the chunk's fault.
fn is_out_of_descriptors(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}
