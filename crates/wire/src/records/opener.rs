//! Reading records. No byte is handed on before its record's tag has been checked.

use std::cell::Cell;
use std::io;
use std::ops::Range;
use std::pin::pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};

use super::cipher::Forged;
use super::{Cipher, HEADER_BYTES, MAX_CONTENT_BYTES, Stride, TAG_BYTES};

thread_local! {
    /// The buffer that was last emptied, which is still in the CPU's cache.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// It has a buffer only while there are bytes in it. A planner has thousands of idle connections.
pub(crate) struct Opener {
    cipher: Cipher,
    pub stride: Stride,
    buffer: Vec<u8>,
    /// What is left in `buffer` of a record that did not fit where it was wanted, and so was opened in place.
    opened: Range<usize>,
    /// Where the next record begins in `buffer`.
    next: usize,
    /// Whoever forges a record gets one try.
    is_broken: bool,
}

impl Opener {
    /// `first` came with the end of the handshake.
    pub fn new(cipher: Cipher, first: Vec<u8>) -> Self {
        Self { cipher, stride: Stride::SHORT, buffer: first, opened: 0..0, next: 0, is_broken: false }
    }

    /// Those that have been taken from the socket.
    pub fn unopened_bytes(&self) -> usize {
        self.buffer.len() - self.next
    }

    pub fn poll_read(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
        cx: &mut Context,
        out: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let polled = self.poll_content(socket, cx, out);
        if self.opened.is_empty() && self.unopened_bytes() == 0 {
            let mut buffer = std::mem::take(&mut self.buffer);
            (self.opened, self.next) = (0..0, 0);
            if buffer.capacity() >= self.stride.buffer_bytes() {
                buffer.clear();
                SPARE.set(buffer);
            }
        }
        polled
    }

    fn poll_content(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
        cx: &mut Context,
        out: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let wanted = out.remaining();
        loop {
            self.is_broken = self.is_broken || self.hand_out(out).is_err();
            if out.remaining() < wanted || wanted == 0 {
                return Poll::Ready(Ok(()));
            }
            if self.is_broken {
                let cause = "an encrypted record was altered on its way";
                return Poll::Ready(Err(io::Error::new(io::ErrorKind::InvalidData, cause)));
            }
            self.make_room();
            if ready!(pin!(socket.read_buf(&mut self.buffer)).poll(cx))? == 0 {
                let is_cut = self.unopened_bytes() > 0;
                return Poll::Ready(if is_cut { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) });
            }
        }
    }

    /// As much as has come whole, and fits.
    fn hand_out(&mut self, out: &mut ReadBuf) -> Result<(), Forged> {
        let wanted = out.remaining();
        loop {
            let count = self.opened.len().min(out.remaining());
            out.put_slice(&self.buffer[self.opened.start..][..count]);
            self.opened.start += count;
            let unopened = self.buffer[self.next..].split_first_chunk_mut();
            let Some((header, rest)) = unopened.filter(|_| out.remaining() > 0) else { return Ok(()) };
            let len @ 1..=MAX_CONTENT_BYTES = u32::from_le_bytes(*header) as usize else {
                return Err(Forged);
            };
            let Some(record) = rest.get_mut(..len + TAG_BYTES) else { return Ok(()) };
            let ((sealed, tag), start) = (record.split_at_mut(len), self.next + HEADER_BYTES);
            if len <= out.remaining() {
                self.cipher.open(sealed, tag, Some(out.initialize_unfilled_to(len)))?;
                out.advance(len);
            } else if out.remaining() < wanted {
                // The next read may have room for it, which saves a copy.
                return Ok(());
            } else {
                self.cipher.open(sealed, tag, None)?;
                self.opened = start..start + len;
            }
            self.next = start + len + TAG_BYTES;
        }
    }

    /// All that the buffer holds by now is the start of one record.
    fn make_room(&mut self) {
        if self.buffer.capacity() == 0 {
            self.buffer = SPARE.take();
        }
        self.buffer.drain(..self.next);
        (self.opened, self.next) = (0..0, 0);
        self.buffer.reserve_exact(self.stride.buffer_bytes() - self.buffer.len());
    }
}
