//! Waking once for a chunk, not once for each of its packets. Wake-ups are most of what a link
//! costs in CPU until it is fast enough to deliver packets in batches.

use std::{
    io,
    os::fd::{AsFd, OwnedFd},
    time::Duration,
};

use chainload_wire::{Connection, reserve::outside_reserve};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::peers::{protocol::step, socket_option::set_low_water};

/// Little enough to be hashed while it is still in the CPU's cache.
const MOST_BYTES: usize = 1 << 20;
/// Then we settle for any byte, since a slow link must not look like a stalled one.
const SNOOZE: Duration = Duration::from_millis(250);

/// A socket's low-water mark.
pub struct Alarm {
    /// `None` under TLS, where the socket's bytes are not the chunk's.
    socket: Option<OwnedFd>,
    bytes: usize,
}

impl Alarm {
    pub fn new(connection: &Connection) -> io::Result<Self> {
        let copy = || outside_reserve(connection.tcp().as_fd().try_clone_to_owned()?);
        Ok(Self { socket: (!connection.is_encrypted()).then(copy).transpose()?, bytes: 1 })
    }

    /// Reads into a buffer that the peer is due to fill.
    pub async fn read(
        &mut self,
        from: &mut (impl AsyncRead + Unpin),
        buffer: &mut [u8],
    ) -> io::Result<usize> {
        self.set(buffer.len().min(MOST_BYTES))?;
        match tokio::time::timeout(SNOOZE, from.read(buffer)).await {
            Ok(read) => read,
            Err(_) => {
                self.set(1)?;
                step(from.read(buffer)).await
            }
        }
    }

    pub fn set(&mut self, bytes: usize) -> io::Result<()> {
        if let Some(socket) = self.socket.as_ref().filter(|_| bytes != self.bytes) {
            set_low_water(socket, bytes as libc::c_int)?;
            self.bytes = bytes;
        }
        Ok(())
    }
}
