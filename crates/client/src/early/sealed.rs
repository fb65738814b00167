//! A descriptor that keeps a gate's [device](super::device) open, and is of no other use.
//!
//! Readers inherit it beside their lease, so a dead gate's calls wait for as long as any of them lives. It is an io_uring
//! that has the device registered and allows no operation, since the device itself could answer other users' calls.

#![expect(unsafe_code, reason = "no library that we use wraps io_uring")]

use std::{
    fs::File,
    os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd},
};

use nix::libc::{SYS_io_uring_register, SYS_io_uring_setup, syscall};

use super::device::{copy_device, may_copy_device};

// From linux/io_uring.h.
const SETUP_R_DISABLED: u32 = 1 << 6;
const REGISTER_FILES: u8 = 2;
const UNREGISTER_FILES: u8 = 3;
const REGISTER_RESTRICTIONS: u8 = 11;
const REGISTER_ENABLE_RINGS: u8 = 12;
const RESTRICTION_REGISTER_OP: u16 = 0;
const RESTRICTION_SQE_OP: u16 = 1;
const OP_NOP: u8 = 0;

#[repr(C)]
struct Restriction(u16, u8, [u8; 13]);

/// Dropping it lets go of the device, for all who have a copy. A reader that is killed in a call cannot close its own.
pub struct SealedDevice(OwnedFd);

impl SealedDevice {
    /// Of the gate with this sign of life.
    pub fn of(alive: &File) -> Option<Self> {
        let device = may_copy_device().then(|| copy_device(alive))??;
        let mut parameters = [0_u32; 30];
        parameters[2] = SETUP_R_DISABLED;
        // SAFETY: the array has the size of `io_uring_params`, and what the call returns is a new descriptor.
        let ring = unsafe {
            let number = syscall(SYS_io_uring_setup, 1, parameters.as_mut_ptr());
            (number >= 0).then(|| Self(OwnedFd::from_raw_fd(number as i32)))?
        };
        // One of each kind, since newer kernels restrict only the kinds that are named.
        let allowed = [(RESTRICTION_REGISTER_OP, UNREGISTER_FILES), (RESTRICTION_SQE_OP, OP_NOP)];
        let allowed = allowed.map(|(kind, code)| Restriction(kind, code, [0; 13]));
        // SAFETY: each request gets the type that it reads.
        unsafe {
            ring.register(REGISTER_FILES, &[device.as_raw_fd()])?;
            ring.register(REGISTER_RESTRICTIONS, &allowed)?;
            ring.register::<u8>(REGISTER_ENABLE_RINGS, &[])?;
        }
        Some(ring)
    }

    /// # Safety
    /// The request must only read, and only an array of `T`.
    unsafe fn register<T>(&self, request: u8, items: &[T]) -> Option<()> {
        let start = if items.is_empty() { std::ptr::null() } else { items.as_ptr() };
        // SAFETY: the kernel reads no more than `items`.
        let code = unsafe {
            syscall(SYS_io_uring_register, self.0.as_raw_fd(), u32::from(request), start, items.len())
        };
        (code == 0).then_some(())
    }
}

/// For a copy that was inherited.
impl From<OwnedFd> for SealedDevice {
    fn from(ring: OwnedFd) -> Self {
        Self(ring)
    }
}

impl AsFd for SealedDevice {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Drop for SealedDevice {
    fn drop(&mut self) {
        // SAFETY: it reads nothing.
        unsafe { self.register::<u8>(UNREGISTER_FILES, &[]) };
    }
}
