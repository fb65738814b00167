//! The last eighth of the descriptors is for readers, the cache and storage. No peer gets any of it.
//!
//! The kernel hands out the lowest free number. So a number tells how many are in use, and nothing has to be counted.

use std::io;
use std::os::fd::{AsFd, AsRawFd};

use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};

/// Gives back a descriptor that has just been opened for a peer, unless it is of the reserve.
pub fn outside_reserve<T: AsFd>(new: T) -> io::Result<T> {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    if (new.as_fd().as_raw_fd() as u64) < limit - limit / 8 { Ok(new) } else { Err(Errno::MFILE.into()) }
}

/// Fails if the next descriptor would be of the reserve. Any that is open will do to find out.
pub fn check_room(open: impl AsFd) -> io::Result<()> {
    outside_reserve(open.as_fd().try_clone_to_owned()?).map(drop)
}
