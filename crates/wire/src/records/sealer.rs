//! Writing records.

use std::cell::Cell;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::AsyncWrite;

use super::{Cipher, ParcelKey, Stride};

thread_local! {
    /// The buffer that was last emptied, which is still in the CPU's cache.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// It has a buffer only while there are bytes in it. A planner has thousands of idle connections.
pub(crate) struct Sealer {
    link: Cipher,
    /// It seals in place of `link`.
    parcel: Option<Cipher>,
    pub stride: Stride,
    /// It keeps its length from one use to the next, so that it need not be zeroed. The records end at `sealed`.
    records: Vec<u8>,
    sealed: usize,
    sent: usize,
    /// The socket has not been offered `records` yet.
    is_holding_back: bool,
}

impl Sealer {
    pub fn new(link: Cipher) -> Self {
        Self {
            link,
            parcel: None,
            stride: Stride::SHORT,
            records: Vec::new(),
            sealed: 0,
            sent: 0,
            is_holding_back: false,
        }
    }

    pub fn begin_parcel(&mut self) -> io::Result<()> {
        assert!(self.parcel.is_none(), "parcels do not nest");
        let key = ParcelKey::draw_for(&self.link)?;
        self.write_ahead(&key.secret);
        self.parcel = Some(key.cipher());
        Ok(())
    }

    pub fn end_parcel(&mut self) {
        self.parcel = None;
    }

    /// Whether a parcel under this key is as strong as the link.
    pub fn can_announce(&self, key: &ParcelKey) -> bool {
        key.key_bytes == self.link.key_bytes()
    }

    /// The record that goes before a parcel which is already sealed. The caller sends both, once all else has been flushed.
    pub fn announce(&mut self, key: &ParcelKey) -> Vec<u8> {
        assert!(self.parcel.is_none() && self.sealed == 0 && self.can_announce(key));
        let mut record = Vec::new();
        self.link.seal(&key.secret, &mut record, 0);
        record
    }

    /// They go with the next write or flush.
    pub fn write_ahead(&mut self, bytes: &[u8]) {
        if self.records.capacity() == 0 {
            self.records = SPARE.take();
            self.records.reserve_exact(self.stride.buffer_bytes().saturating_sub(self.records.len()));
        }
        for content in bytes.chunks(self.stride.record_bytes) {
            self.sealed =
                self.parcel.as_mut().unwrap_or(&mut self.link).seal(content, &mut self.records, self.sealed);
        }
        self.is_holding_back = true;
    }

    /// Takes one batch at most, and keeps what the socket has no room for.
    pub fn poll_write(
        &mut self,
        socket: &mut (impl AsyncWrite + Unpin),
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if !self.is_holding_back {
            ready!(self.poll_flush(socket, cx))?;
        }
        let taken = bytes.len().min(self.stride.batch_bytes);
        self.write_ahead(&bytes[..taken]);
        _ = self.poll_flush(socket, cx)?;
        Poll::Ready(Ok(taken))
    }

    pub fn poll_flush(
        &mut self,
        socket: &mut (impl AsyncWrite + Unpin),
        cx: &mut Context,
    ) -> Poll<io::Result<()>> {
        self.is_holding_back = false;
        while self.sent < self.sealed {
            match ready!(Pin::new(&mut *socket).poll_write(cx, &self.records[self.sent..self.sealed]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => self.sent += count,
            }
        }
        if self.records.capacity() > 0 {
            (self.sealed, self.sent) = (0, 0);
            SPARE.set(std::mem::take(&mut self.records));
        }
        Poll::Ready(Ok(()))
    }
}
