//! Reading records. No byte is handed on before its record's tag has been checked.

use std::cell::Cell;
use std::io;
use std::ops::Range;
use std::pin::pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};

use super::cipher::Forged;
use super::{
    Cipher, HEADER_BYTES, MAX_CONTENT_BYTES, OffTheWire, ParcelKey, Room, Sealed, Stride, TAG_BYTES,
};

thread_local! {
    /// The buffer that was last emptied, which is still in the CPU's cache.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// It has a buffer only while there are bytes in it. A planner has thousands of idle connections.
pub(crate) struct Opener {
    link: Cipher,
    parcel: Parcel,
    pub stride: Stride,
    buffer: Vec<u8>,
    /// What is left in `buffer` of a record that did not fit where it was wanted.
    opened: Range<usize>,
    /// Where the next record begins.
    next: usize,
    /// From the socket, ever.
    pub taken_bytes: u64,
    /// Whoever forges a record gets one try.
    is_broken: bool,
}

enum Parcel {
    None,
    /// The link's next record has its secret.
    Due(Option<Box<dyn Room>>),
    /// Its records are copied to the room, if there is one and for as long as they fit.
    Open(Sealed, Cipher, Option<Box<dyn Room>>),
}

impl Opener {
    /// `first` came with the end of the handshake.
    pub fn new(link: Cipher, first: Vec<u8>) -> Self {
        let (parcel, stride) = (Parcel::None, Stride::SHORT);
        Self { link, parcel, stride, buffer: first, opened: 0..0, next: 0, taken_bytes: 0, is_broken: false }
    }

    /// Those that have been taken from the socket.
    pub fn unopened_bytes(&self) -> usize {
        self.buffer.len() - self.next
    }

    pub fn expect_parcel(&mut self, room: Option<Box<dyn Room>>) {
        self.is_broken |= !self.opened.is_empty() || !matches!(self.parcel, Parcel::None);
        self.parcel = Parcel::Due(room);
    }

    /// Gives its records, if there was room for them. Fails if they hold more than has been read.
    pub fn end_parcel(&mut self) -> io::Result<Option<(Box<dyn Room>, Sealed)>> {
        match std::mem::replace(&mut self.parcel, Parcel::None) {
            Parcel::Open(sealed, _, room) if self.opened.is_empty() && !self.is_broken => {
                Ok(room.map(|room| (room, sealed)))
            }
            _ => {
                self.is_broken = true;
                Err(io::Error::new(io::ErrorKind::InvalidData, "a parcel does not end with its chunk"))
            }
        }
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
            if ready!(self.poll_socket(socket, cx))? == 0 {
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
            if out.remaining() == 0 {
                return Ok(());
            }
            let Some(header) = self.buffer[self.next..].first_chunk() else { return Ok(()) };
            let len @ 1..=MAX_CONTENT_BYTES = u32::from_le_bytes(*header) as usize else {
                return Err(Forged);
            };
            let start = self.next + HEADER_BYTES;
            let end = start + len + TAG_BYTES;
            let Some(record) = self.buffer.get(start..end) else { return Ok(()) };
            if len > out.remaining() && out.remaining() < wanted {
                // The next read may have room for it, which saves a copy.
                return Ok(());
            }
            let (cipher, kept) = match &mut self.parcel {
                Parcel::None => (&mut self.link, None),
                Parcel::Open(sealed, cipher, room) => (cipher, Some((sealed, room))),
                Parcel::Due(room) => {
                    let mut secret = vec![0; len];
                    self.link.open(record, &mut secret)?;
                    let (key, room) = (ParcelKey::sent_under(&self.link, &secret)?, room.take());
                    self.next = end;
                    self.parcel = Parcel::Open(Sealed { key: key.clone(), len: 0 }, key.cipher(), room);
                    continue;
                }
            };
            // Opening brings it into the core's own cache, from where it is quicker to keep.
            let fits = len <= out.remaining();
            if fits {
                cipher.open(record, out.initialize_unfilled_to(len))?;
                out.advance(len);
            }
            if let Some((sealed, room)) = kept {
                room.take_if(|room| !room.put(sealed.len, OffTheWire(&self.buffer[self.next..end])));
                sealed.len += end - self.next;
            }
            // Only now, since a room must hold nothing clear.
            if !fits {
                cipher.open_in_place(&mut self.buffer[start..end])?;
                self.opened = start..start + len;
            }
            self.next = end;
        }
    }

    /// All that is unopened by now is the start of one record.
    fn poll_socket(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
        cx: &mut Context,
    ) -> Poll<io::Result<usize>> {
        if self.buffer.capacity() == 0 {
            self.buffer = SPARE.take();
        }
        self.buffer.drain(..self.next);
        (self.opened, self.next) = (0..0, 0);
        self.buffer.reserve_exact(self.stride.buffer_bytes().saturating_sub(self.buffer.len()));
        let count = ready!(pin!(socket.read_buf(&mut self.buffer)).poll(cx))?;
        self.taken_bytes += count as u64;
        Poll::Ready(Ok(count))
    }
}
