//! The socket options that no safe wrapper covers.

use std::{
    io,
    os::fd::{AsFd, AsRawFd},
    time::Duration,
};

/// Since Linux 6.15.
const TCP_RTO_MIN_US: libc::c_int = 45;

pub fn set_low_water(socket: impl AsFd, bytes: libc::c_int) -> io::Result<()> {
    set(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, &bytes.to_ne_bytes())
}

/// `u64::MAX` lifts the limit.
pub fn set_pacing_rate(socket: impl AsFd, bytes_per_second: u64) -> io::Result<()> {
    set(socket, libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, &bytes_per_second.to_ne_bytes())
}

/// The least that TCP waits, beyond the round trip, before it sends again. It also bounds how late it acknowledges.
pub fn set_least_timeout(socket: impl AsFd, timeout: Duration) -> io::Result<()> {
    set(socket, libc::IPPROTO_TCP, TCP_RTO_MIN_US, &(timeout.as_micros() as libc::c_int).to_ne_bytes())
}

#[allow(unsafe_code, reason = "see the module's comment")]
fn set(socket: impl AsFd, level: libc::c_int, option: libc::c_int, value: &[u8]) -> io::Result<()> {
    let (socket, len) = (socket.as_fd().as_raw_fd(), value.len() as libc::socklen_t);
    // SAFETY: the descriptor is open, and the kernel only copies the `len` bytes of `value`, which outlive the call.
    match unsafe { libc::setsockopt(socket, level, option, value.as_ptr().cast(), len) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
