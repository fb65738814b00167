//! A lock that ends when its process is killed, even if one of its threads is stuck in the kernel.
//!
//! Such a thread keeps the process's descriptors open, and their locks with them. So this lock is held by an idle
//! thread that has a table of descriptors to itself.

use std::{
    fs::{File, TryLockError},
    io::{self, ErrorKind},
    os::fd::AsRawFd,
    sync::mpsc,
    thread::{self, JoinHandle},
};

/// An exclusive `flock`, until it is dropped.
pub struct MortalLock(Option<Holder>);

enum Holder {
    Thread(mpsc::Sender<()>, JoinHandle<()>),
    /// If no thread can be had.
    Process(File),
}

impl MortalLock {
    /// On a file or a folder.
    pub fn take(file: File) -> Result<Self, TryLockError> {
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        let ((answer, answered), (keep, kept)) = (mpsc::channel(), mpsc::channel::<()>());
        let hold = move || {
            leave_shared_descriptors();
            match reopen(&path).map_err(TryLockError::Error).and_then(|it| it.try_lock().map(|()| it)) {
                Err(error) => _ = answer.send(Err(error)),
                Ok(locked) => {
                    _ = answer.send(Ok(()));
                    _ = kept.recv();
                    _ = locked.unlock();
                }
            }
        };
        let holder = match thread::Builder::new().name("lock".into()).spawn(hold) {
            Ok(thread) => answered.recv().expect("it answers").map(|()| Holder::Thread(keep, thread)),
            Err(_) => file.try_lock().map(|()| Holder::Process(file)),
        };
        holder.map(|holder| Self(Some(holder)))
    }
}

impl Drop for MortalLock {
    fn drop(&mut self) {
        match self.0.take() {
            Some(Holder::Thread(keep, thread)) => {
                drop(keep);
                _ = thread.join();
            }
            // Closing would not do if a fork has just copied the descriptor.
            Some(Holder::Process(file)) => _ = file.unlock(),
            None => {}
        }
    }
}

/// For writing if it can be, without which NFS gives no such lock.
fn reopen(path: &str) -> io::Result<File> {
    match File::options().append(true).open(path) {
        Err(error) if error.kind() == ErrorKind::IsADirectory => File::open(path),
        opened => opened,
    }
}

/// Gives this thread an empty table. Before Linux 5.9 it does nothing.
#[allow(unsafe_code, reason = "no library unshares the table without `unshare`, which containers forbid")]
fn leave_shared_descriptors() {
    // SAFETY: the other threads keep the old table whole. This thread owns no descriptor, uses none but those
    // that it opens later, and runs no signal handler, which might.
    unsafe {
        let mut all = std::mem::zeroed();
        libc::sigfillset(&mut all);
        libc::pthread_sigmask(libc::SIG_BLOCK, &all, std::ptr::null_mut());
        libc::syscall(libc::SYS_close_range, 0, libc::c_uint::MAX, libc::CLOSE_RANGE_UNSHARE);
    }
}
