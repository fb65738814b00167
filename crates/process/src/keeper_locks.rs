//! What a lease's keeper tells the agent, by record locks on the lease's file. The `flock` alone decides who holds it.
//!
//! The kernel names the owner of a record lock, so the agent finds a keeper with no search. Python's keeper, and that
//! of 0.3.0, lock the whole file until they know that they will stay.

use std::{
    fs::File,
    io,
    os::{fd::AsFd, unix::fs::OpenOptionsExt},
    path::Path,
};

use nix::fcntl::{FcntlArg, fcntl};

/// Locked until the keeper knows that it will outlast its reader.
const UNDECIDED: i64 = 0;
/// Locked for as long as it lives.
const PRESENT: i64 = 1;
/// Locked by the lease's open file itself, in place of the `flock`, once the lease is weak.
const WEAK: i64 = 2;

pub fn take(lease: &File) {
    [UNDECIDED, PRESENT].iter().for_each(|&at| _ = fcntl(lease, FcntlArg::F_SETLK(&byte(at, libc::F_RDLCK))));
}

pub fn stay(lease: &File) {
    _ = fcntl(lease, FcntlArg::F_SETLK(&byte(UNDECIDED, libc::F_UNLCK)));
}

pub fn weaken(lease: impl AsFd) -> io::Result<()> {
    fcntl(&lease, FcntlArg::F_OFD_SETLK(&byte(WEAK, libc::F_RDLCK)))?;
    File::from(lease.as_fd().try_clone_to_owned()?).unlock()
}

pub fn is_weak(lease: &Path) -> io::Result<bool> {
    Ok(lock_on(lease, WEAK)?.is_some_and(|it| it.l_start == WEAK))
}

/// Zero if it is out of our sight.
pub fn keeper(lease: &Path) -> Option<u32> {
    owner(lease, PRESENT)
}

pub fn undecided_keeper(lease: &Path) -> Option<u32> {
    owner(lease, UNDECIDED)
}

fn owner(lease: &Path, at: i64) -> Option<u32> {
    lock_on(lease, at).ok()?.map(|it| it.l_pid.max(0) as u32)
}

fn lock_on(lease: &Path, at: i64) -> io::Result<Option<libc::flock>> {
    let file = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(lease)?;
    let mut lock = byte(at, libc::F_WRLCK);
    fcntl(file, FcntlArg::F_GETLK(&mut lock))?;
    Ok((lock.l_type != libc::F_UNLCK as i16).then_some(lock))
}

fn byte(at: i64, kind: i32) -> libc::flock {
    libc::flock { l_type: kind as i16, l_whence: libc::SEEK_SET as i16, l_start: at, l_len: 1, l_pid: 0 }
}
