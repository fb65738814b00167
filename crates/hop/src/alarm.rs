//! Waking once for a piece, not once for each of its packets. Wake-ups are most of what a link
//! costs in CPU until it is fast enough to deliver packets in batches.

use std::{future::poll_fn, io, pin::pin, task::Poll, time::Duration};

use chainload_wire::ReadHalf;
use tokio::{io::AsyncReadExt, time::timeout};

use crate::{STALL, socket_option::set_low_water};

/// Little enough to be hashed while it is still in the CPU's cache.
const MOST_BYTES: usize = 1 << 20;
/// Then we settle for any byte, since a slow link must not look like a stalled one.
const SNOOZE: Duration = Duration::from_millis(250);

/// A socket's low-water mark.
pub struct Alarm {
    bytes: usize,
}

pub enum Arrival {
    /// So many bytes are in the buffer.
    Read(usize),
    /// So many have come of an encrypted record that is not yet whole. A link that trickles must not look like one that has stalled.
    Sealed(u64),
}

impl Alarm {
    /// As on a new socket.
    pub const OFF: Self = Self { bytes: 1 };

    /// The peer is `due` to send at least so many bytes, which may be more than the buffer takes.
    pub async fn read(
        &mut self,
        from: &mut ReadHalf<'_>,
        buffer: &mut [u8],
        due: usize,
    ) -> io::Result<Arrival> {
        match timeout(SNOOZE, self.next_arrival(from, buffer, due)).await {
            Ok(arrival) => arrival,
            Err(_) => timeout(STALL, self.next_arrival(from, buffer, 1)).await?,
        }
    }

    /// The mark is moved only for a wait. The kernel wakes us at once if that much is there already.
    async fn next_arrival(
        &mut self,
        from: &mut ReadHalf<'_>,
        buffer: &mut [u8],
        due: usize,
    ) -> io::Result<Arrival> {
        let before = from.taken_bytes();
        poll_fn(|context| {
            if let Poll::Ready(read) = pin!(from.read(buffer)).poll(context) {
                return Poll::Ready(read.map(Arrival::Read));
            }
            if let sealed @ 1.. = from.taken_bytes() - before {
                return Poll::Ready(Ok(Arrival::Sealed(sealed)));
            }
            self.set(from, due.saturating_sub(from.unopened_bytes()).clamp(1, MOST_BYTES))?;
            Poll::Pending
        })
        .await
    }

    pub fn set(&mut self, from: &ReadHalf, bytes: usize) -> io::Result<()> {
        if bytes != self.bytes {
            set_low_water(from.tcp(), bytes as libc::c_int)?;
            self.bytes = bytes;
        }
        Ok(())
    }
}
