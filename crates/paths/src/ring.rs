//! An io_uring that keeps a gate's `/dev/fuse` open, and is of no other use.
//!
//! The device itself could answer other users' calls, and no socket carries a ring. So a reader makes its own, and the
//! gate [seals](Ring::seal) that before it puts the device in. See journal/holding-the-device.md.

#![expect(unsafe_code, reason = "no library that we use wraps io_uring")]

use std::{
    io,
    os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd},
    ptr,
};

use libc::{SYS_clone, SYS_io_uring_register, SYS_io_uring_setup, syscall};

// From linux/io_uring.h.
const SETUP_R_DISABLED: u32 = 1 << 6;
const REGISTER_FILES: u8 = 2;
const UNREGISTER_FILES: u8 = 3;
const REGISTER_RESTRICTIONS: u8 = 11;
const REGISTER_ENABLE_RINGS: u8 = 12;
const RESTRICTION_REGISTER_OP: u16 = 0;
const RESTRICTION_SQE_OP: u16 = 1;
const OP_NOP: u8 = 0;
/// No request before this one takes a file out of another ring. Raise it only past those of which that is true too.
const FIRST_UNKNOWN_REQUEST: u8 = 38;

#[repr(C)]
struct Restriction(u16, u8, [u8; 13]);

pub struct Ring(pub OwnedFd);

impl Ring {
    /// One that is yet to be sealed.
    pub fn new() -> io::Result<Self> {
        require_no_deadly_filter()?;
        let mut parameters = [0_u32; 30];
        parameters[2] = SETUP_R_DISABLED;
        // SAFETY: the array has the size of `io_uring_params`, and what the call returns is a new descriptor.
        match unsafe { syscall(SYS_io_uring_setup, 1, parameters.as_mut_ptr()) } {
            ..0 => Err(io::Error::last_os_error()),
            // SAFETY: as above.
            number => Ok(Self(unsafe { OwnedFd::from_raw_fd(number as i32) })),
        }
    }

    /// From now on its files can only be put in and let go of. The kernel takes restrictions once, and only for a ring
    /// that has done nothing yet, so its maker cannot have got ahead of us.
    pub fn seal(&self) -> io::Result<()> {
        // One of each kind, since newer kernels restrict only the kinds that are named.
        let allowed = [
            (RESTRICTION_REGISTER_OP, REGISTER_FILES),
            (RESTRICTION_REGISTER_OP, UNREGISTER_FILES),
            (RESTRICTION_SQE_OP, OP_NOP),
        ];
        let allowed = allowed.map(|(kind, code)| Restriction(kind, code, [0; 13]));
        // SAFETY: each request gets the type that it reads.
        unsafe {
            self.register(REGISTER_RESTRICTIONS, &allowed)?;
            self.register::<u8>(REGISTER_ENABLE_RINGS, &[])
        }
    }

    /// For a sealed one. Whether this kernel has no request that we do not know, and which might open the seal.
    pub fn is_tight(&self) -> bool {
        // SAFETY: it reads nothing. A request that exists is refused for the seal, with another error.
        let answer = unsafe { self.register::<u8>(FIRST_UNKNOWN_REQUEST, &[]) };
        answer.is_err_and(|it| it.raw_os_error() == Some(libc::EINVAL))
    }

    pub fn keep(&self, file: BorrowedFd) -> io::Result<()> {
        // SAFETY: it reads descriptors' numbers.
        unsafe { self.register(REGISTER_FILES, &[file.as_raw_fd()]) }
    }

    /// For all who have a copy of this ring.
    pub fn let_go(&self) {
        // SAFETY: it reads nothing.
        _ = unsafe { self.register::<u8>(UNREGISTER_FILES, &[]) };
    }

    /// # Safety
    /// The request must only read, and only an array of `T`.
    unsafe fn register<T>(&self, request: u8, items: &[T]) -> io::Result<()> {
        let start = if items.is_empty() { ptr::null() } else { items.as_ptr() };
        // SAFETY: the kernel reads no more than `items`.
        match unsafe {
            syscall(SYS_io_uring_register, self.0.as_raw_fd(), u32::from(request), start, items.len())
        } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

impl AsFd for Ring {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// A filter of system calls may kill us for trying, as systemd's do. So a child tries first.
fn require_no_deadly_filter() -> io::Result<()> {
    let mut status = 0;
    // SAFETY: the child is a fork that makes only system calls, none of which touches memory. Its end sends no signal,
    // and the program's own `wait` does not see it.
    let survives = unsafe {
        libc::prctl(libc::PR_GET_SECCOMP) <= 0
            || match syscall(SYS_clone, 0, 0, 0, 0, 0) {
                ..0 => return Err(io::Error::last_os_error()),
                0 => {
                    libc::prctl(libc::PR_SET_DUMPABLE, 0);
                    syscall(SYS_io_uring_setup, 0, 0_usize);
                    syscall(SYS_io_uring_register, i32::MAX, 0, 0_usize, 0);
                    libc::_exit(0)
                }
                child => loop {
                    if libc::waitpid(child as i32, &mut status, libc::__WCLONE) > 0 {
                        break status == 0;
                    } else if io::Error::last_os_error().kind() != io::ErrorKind::Interrupted {
                        break false;
                    }
                },
            }
    };
    survives.then_some(()).ok_or_else(|| io::Error::other("a seccomp filter forbids it"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ring_is_sealed_only_once_and_then_refuses_to_touch_its_file() -> io::Result<()> {
        const REGISTER_FILES_UPDATE: u8 = 6;
        let Ok(ring) = Ring::new() else { return Ok(()) };
        ring.seal().and_then(|()| ring.keep(std::fs::File::open("/dev/null")?.as_fd()))?;
        assert!(ring.seal().is_err());
        // SAFETY: it reads nothing.
        let refusal = unsafe { ring.register::<u8>(REGISTER_FILES_UPDATE, &[]) };
        assert_eq!(refusal.map_err(|it| it.raw_os_error()), Err(Some(libc::EACCES)));
        Ok(())
    }
}
