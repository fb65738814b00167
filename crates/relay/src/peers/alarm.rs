//! Waking once for a chunk, not once for each of its packets. Wake-ups are most of what a link
//! costs in CPU until it is fast enough to deliver packets in batches.

use std::{
    future::poll_fn,
    io,
    os::fd::{AsFd, OwnedFd},
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

use chainload_wire::{Connection, reserve::outside_reserve};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::peers::{protocol::step, socket_option::set_low_water};

/// Little enough to be hashed while it is still in the CPU's cache.
const MOST_BYTES: usize = 1 << 20;
/// Then we settle for any byte, since a slow link must not look like a stalled one.
const SNOOZE: Duration = Duration::from_millis(250);
/// TLS may have taken up to a record of what is due from the socket already.
const RECORD_BYTES: usize = 17 << 10;

/// A socket's low-water mark.
pub struct Alarm {
    socket: OwnedFd,
    bytes: usize,
    encrypted_bytes: Option<Arc<AtomicU64>>,
}

pub enum Arrival {
    /// So many bytes are in the buffer.
    Read(usize),
    /// So many have come of a TLS record that is not yet whole. A link that trickles must not look like one that has stalled.
    Sealed(u64),
}

impl Alarm {
    pub fn new(connection: &Connection) -> io::Result<Self> {
        let socket = outside_reserve(connection.tcp().as_fd().try_clone_to_owned()?)?;
        Ok(Self { socket, bytes: 1, encrypted_bytes: connection.encrypted_bytes() })
    }

    /// Reads into a buffer that the peer is due to fill.
    pub async fn read(
        &mut self,
        from: &mut (impl AsyncRead + Unpin),
        buffer: &mut [u8],
    ) -> io::Result<Arrival> {
        let taken = if self.encrypted_bytes.is_some() { RECORD_BYTES } else { 0 };
        self.set(buffer.len().saturating_sub(taken).clamp(1, MOST_BYTES))?;
        match tokio::time::timeout(SNOOZE, self.next_arrival(from, buffer)).await {
            Ok(read) => read,
            Err(_) => {
                self.set(1)?;
                step(self.next_arrival(from, buffer)).await
            }
        }
    }

    async fn next_arrival(
        &self,
        from: &mut (impl AsyncRead + Unpin),
        buffer: &mut [u8],
    ) -> io::Result<Arrival> {
        let encrypted_bytes = || self.encrypted_bytes.as_ref().map_or(0, |it| it.load(Relaxed));
        let (before, mut read) = (encrypted_bytes(), pin!(from.read(buffer)));
        poll_fn(|context| match (read.as_mut().poll(context), encrypted_bytes() - before) {
            (Poll::Pending, sealed @ 1..) => Poll::Ready(Ok(Arrival::Sealed(sealed))),
            (read, _) => read.map_ok(Arrival::Read),
        })
        .await
    }

    pub fn set(&mut self, bytes: usize) -> io::Result<()> {
        if bytes != self.bytes {
            set_low_water(&self.socket, bytes as libc::c_int)?;
            self.bytes = bytes;
        }
        Ok(())
    }
}
