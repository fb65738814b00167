//! The one thread of a server that walks its own mount.
//!
//! A thread whose call the gate has read cannot die until that is answered, and keeps its descriptors meanwhile. With the
//! device and the sign of life among those, a killed gate would hang for ever, and seem alive. So this one has neither.

#![expect(unsafe_code, reason = "the standard library cannot replace a descriptor that it does not own")]

use std::{
    fs::{self, File},
    io,
    os::{fd::AsRawFd, unix::fs::FileTypeExt},
    path::Path,
    sync::{Arc, OnceLock, mpsc},
    thread,
};

use nix::sched::{CloneFlags, unshare};
use rustix::fs::{Mode, OFlags};

use super::server::Server;

/// What the walker keeps open between its jobs. No other thread may touch a descriptor of its table.
pub(super) type Kept = Option<File>;
type Job = Box<dyn FnOnce(&Server, &mut Kept) + Send>;

/// With the thread's id.
#[derive(Default)]
pub(super) struct Walker(OnceLock<(mpsc::Sender<Job>, u32)>);

impl Walker {
    /// Due before the server opens anything that it will close again.
    pub fn start(server: &Arc<Server>) -> io::Result<()> {
        let ((jobs, queue), (tell, started), ours) =
            (mpsc::channel::<Job>(), mpsc::channel(), server.clone());
        thread::Builder::new().spawn(move || {
            _ = tell.send(give_up_devices_and_pipes().map(|()| rustix::thread::gettid().as_raw_pid() as u32));
            let mut kept = None;
            queue.iter().for_each(|job| job(&ours, &mut kept));
        })?;
        _ = server.walker.0.set((jobs, started.recv().map_err(io::Error::other)??));
        Ok(())
    }

    pub fn is(&self, thread: u32) -> bool {
        self.0.get().is_some_and(|it| it.1 == thread)
    }

    /// Blocks. The job may `stat` the server's FIFOs, but can neither use them nor answer the kernel.
    pub fn run(
        &self,
        job: impl FnOnce(&Server, &mut Kept) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let (tell, outcome) = mpsc::channel();
        let (jobs, _) = self.0.get().ok_or(io::ErrorKind::NotConnected)?;
        _ = jobs.send(Box::new(move |server, kept| _ = tell.send(job(server, kept))));
        outcome.recv().map_err(io::Error::other)?
    }
}

/// Each becomes a handle that only names it, so that its number is not taken by another file.
fn give_up_devices_and_pipes() -> io::Result<()> {
    unshare(CloneFlags::CLONE_FILES)?;
    for link in Vec::from_iter(fs::read_dir("/proc/thread-self/fd")?.flatten().map(|it| it.path())) {
        let number = link.file_name().and_then(|it| it.to_str()?.parse().ok());
        if let Some(number) = number.filter(|_| is_a_device_or_pipe(&link)) {
            let name = rustix::fs::open(&link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
            // SAFETY: the number stays open, and only this thread's table changes.
            if unsafe { libc::dup2(name.as_raw_fd(), number) } < 0 {
                return Err(io::Error::last_os_error());
            }
        }
    }
    Ok(())
}

fn is_a_device_or_pipe(link: &Path) -> bool {
    link.metadata().is_ok_and(|it| it.file_type().is_char_device() || it.file_type().is_fifo())
}
