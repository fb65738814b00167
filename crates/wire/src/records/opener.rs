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
    /// While a parcel is being kept, records arrive here and stay, and `buffer` has only what is `opened`.
    tape: Option<Tape>,
    /// What is left in `buffer` of a record that did not fit where it was wanted.
    opened: Range<usize>,
    /// Where the next record begins, on the tape or else in `buffer`.
    next: usize,
    /// Whoever forges a record gets one try.
    is_broken: bool,
}

enum Parcel {
    None,
    /// The link's next record has its secret.
    Due(Option<Box<dyn Room>>),
    Open(ParcelKey, Cipher),
}

struct Tape {
    room: Box<dyn Room>,
    filled: usize,
}

impl Opener {
    /// `first` came with the end of the handshake.
    pub fn new(link: Cipher, first: Vec<u8>) -> Self {
        let (parcel, stride) = (Parcel::None, Stride::SHORT);
        Self { link, parcel, stride, buffer: first, tape: None, opened: 0..0, next: 0, is_broken: false }
    }

    /// Those that have been taken from the socket.
    pub fn unopened_bytes(&self) -> usize {
        self.tape.as_ref().map_or(self.buffer.len(), |tape| tape.filled) - self.next
    }

    pub fn expect_parcel(&mut self, room: Option<Box<dyn Room>>) {
        self.is_broken |= !self.opened.is_empty() || !matches!(self.parcel, Parcel::None);
        self.parcel = Parcel::Due(room);
    }

    /// Gives its records, if there was room for them. Fails if they hold more than has been read.
    pub fn end_parcel(&mut self) -> io::Result<Option<(Box<dyn Room>, Sealed)>> {
        match std::mem::replace(&mut self.parcel, Parcel::None) {
            Parcel::Open(key, _) if self.opened.is_empty() && !self.is_broken => {
                let len = self.next;
                Ok(self.stop_tape().map(|room| (room, Sealed { key, len })))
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
        if self.opened.is_empty() && self.unopened_bytes() == 0 && self.tape.is_none() {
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
            let arrived =
                self.tape.as_ref().map_or(&self.buffer[..], |tape| &tape.room.records()[..tape.filled]);
            let Some(header) = arrived[self.next..].first_chunk() else { return Ok(()) };
            let len @ 1..=MAX_CONTENT_BYTES = u32::from_le_bytes(*header) as usize else {
                return Err(Forged);
            };
            let start = self.next + HEADER_BYTES;
            let end = start + len + TAG_BYTES;
            let Some(record) = arrived.get(start..end) else { return Ok(()) };
            let cipher = match &mut self.parcel {
                Parcel::None => &mut self.link,
                Parcel::Open(_, cipher) => cipher,
                Parcel::Due(room) => {
                    let mut secret = vec![0; len];
                    self.link.open(record, &mut secret)?;
                    let (key, room) = (ParcelKey::sent_under(&self.link, &secret)?, room.take());
                    self.next = end;
                    self.parcel = Parcel::Open(key.clone(), key.cipher());
                    room.into_iter().for_each(|room| self.start_tape(room));
                    continue;
                }
            };
            if len <= out.remaining() {
                cipher.open(record, out.initialize_unfilled_to(len))?;
                out.advance(len);
            } else if out.remaining() < wanted {
                // The next read may have room for it, which saves a copy.
                return Ok(());
            } else if let Some(tape) = &self.tape {
                self.buffer.resize(len, 0);
                cipher.open(&tape.room.records()[start..end], &mut self.buffer)?;
                self.opened = 0..len;
            } else {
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
        if let Some(Tape { room, filled }) = &mut self.tape
            && let spare @ [_, ..] = &mut room.records_mut(OffTheWire(()))[*filled..]
        {
            let len = spare.len().min(self.stride.buffer_bytes());
            return pin!(socket.read(&mut spare[..len])).poll(cx).map_ok(|count| (*filled += count, count).1);
        }
        self.stop_tape();
        if self.buffer.capacity() == 0 {
            self.buffer = SPARE.take();
        }
        self.buffer.drain(..self.next);
        (self.opened, self.next) = (0..0, 0);
        self.buffer.reserve_exact(self.stride.buffer_bytes().saturating_sub(self.buffer.len()));
        pin!(socket.read_buf(&mut self.buffer)).poll(cx)
    }

    /// Moves what is unopened to the start of `room`, if it fits.
    fn start_tape(&mut self, mut room: Box<dyn Room>) {
        let unopened = &self.buffer[self.next..];
        let Some(place) = room.records_mut(OffTheWire(())).get_mut(..unopened.len()) else { return };
        place.copy_from_slice(unopened);
        (self.tape, self.opened, self.next) = (Some(Tape { room, filled: unopened.len() }), 0..0, 0);
    }

    /// Moves what is unopened back to `buffer`.
    fn stop_tape(&mut self) -> Option<Box<dyn Room>> {
        let Tape { room, filled } = self.tape.take()?;
        self.buffer.clear();
        self.buffer.extend_from_slice(&room.records()[self.next..filled]);
        (self.opened, self.next) = (0..0, 0);
        Some(room)
    }
}
