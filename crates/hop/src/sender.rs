//! Sending one verified chunk, coded or bare.

use std::{io, ops::Range};

use chainload_cache::Extent;
use chainload_codec::{BLOCK_BYTES, Effort, room_to_encode};
use chainload_wire::{Connection, Throttle};
use parking_lot::Mutex;
use rustix::net::sockopt::set_tcp_cork;
use tokio::io::AsyncWriteExt;

use crate::{
    Coding, Content, HEADER_BYTES, PIECE_BYTES,
    content::{Raw, parts},
};

/// Chunks that are being sent coded at once; any more go bare. That bounds their buffers at 40 MiB.
const MAX_BUFFERS: usize = crate::streams::MAX_STREAMS;
/// Under a rate cap, small enough that every stream keeps hearing from us.
const CAPPED_WRITE_BYTES: usize = 32 << 10;

/// All that an agent sends to peers but control messages goes through its one sender.
pub struct Sender {
    codes: bool,
    throttle: Throttle,
    write_bytes: usize,
    pub buffers: Buffers,
    count: Box<dyn Fn(u64, u64) + Send + Sync>,
}

pub enum Answered {
    Afresh,
    /// In the coding that came.
    AsCoded,
    /// In the parcel that came, which is to be held until the peer's receipt.
    Lent(Coding),
}

/// The idle buffers for coded pieces. Each takes memory from its first use on.
pub struct Buffers(Mutex<Vec<Vec<u8>>>);

pub struct Buffer<'a> {
    bytes: Vec<u8>,
    home: &'a Buffers,
}

impl Sender {
    /// `max_rate` is in bytes a second on the wire. `count` is told of the bytes sent there, and of the raw ones that they stand for.
    pub fn new(max_rate: Option<u64>, codes: bool, count: impl Fn(u64, u64) + Send + Sync + 'static) -> Self {
        let write_bytes = if max_rate.is_some() { CAPPED_WRITE_BYTES } else { u32::MAX as usize };
        let (throttle, count) = (Throttle::new(max_rate), Box::new(count));
        Self { codes, throttle, write_bytes, buffers: Buffers::default(), count }
    }

    pub async fn send_chunk(
        &self,
        connection: &mut Connection,
        content: Content<'_>,
        coding: Option<Effort>,
    ) -> io::Result<()> {
        let raw = Raw::new(content, connection.has_long_stride());
        if let Some(effort) = coding {
            if self.codes
                && raw.is_promising(effort)?
                && let Some(mut buffer) = self.buffers.take()
            {
                return self.send_afresh(connection, raw, effort, &mut buffer.bytes).await;
            }
            self.pay(HEADER_BYTES, 0).await;
            connection.write_ahead(&[0; HEADER_BYTES]).await?;
        }
        match (content, connection.in_the_clear()) {
            (Content::Read(bytes), Some(_)) => self.send_bytes(connection, bytes).await?,
            (Content::Cached(Extent { file, offset, .. }), Some(mut socket)) => {
                for part in parts(0..raw.len(), self.write_bytes) {
                    self.pay(part.len(), part.len()).await;
                    socket.send_file(file, offset + part.start as u64, part.len()).await?;
                }
            }
            (_, None) => {
                let batch_bytes = if connection.has_long_stride() { PIECE_BYTES } else { BLOCK_BYTES };
                for part in parts(0..raw.len(), batch_bytes.min(self.write_bytes)) {
                    self.pay(part.len(), part.len()).await;
                    raw.inspect(part, |bytes| connection.seal_ahead(bytes))??;
                    connection.flush().await?;
                }
            }
        }
        Ok(())
    }

    /// Answers a request on a chunk stream, with what was `kept` of the chunk if that will do. `is_parcel` says how the stream takes its answers.
    pub async fn answer(
        &self,
        (connection, is_parcel): (&mut Connection, bool),
        content: Content<'_>,
        wanted: Option<Effort>,
        kept: Option<Coding>,
    ) -> io::Result<Answered> {
        let could_shrink = |effort| Raw::new(content, false).is_promising(effort).unwrap_or(true);
        let mut kept =
            kept.filter(|it| (it.sealed.is_some() || it.has_shrunk()) && it.suits(wanted, could_shrink));
        let can_carry = |it: &mut Coding| it.sealed.as_ref().is_some_and(|it| connection.can_carry(it));
        if is_parcel && let Some(mut coding) = kept.take_if(can_carry) {
            coding.is_lent = true;
            // The kernel takes 64 KiB at a time, and each acknowledgement would send off a packet that is not yet full.
            let corks = coding.len.min(self.write_bytes) >= PIECE_BYTES;
            let cork = |it: &Connection, is_on| if corks { set_tcp_cork(it.tcp(), is_on) } else { Ok(()) };
            cork(connection, true)?;
            self.send_parcel(connection, &coding).await?;
            cork(connection, false)?;
            return Ok(Answered::Lent(coding));
        }
        if is_parcel {
            connection.begin_parcel()?;
        }
        let answered = match kept.as_ref().and_then(|kept| Some((kept.plain()?, kept.raw_len))) {
            Some((pieces, raw_len)) => {
                self.send_pieces(connection, pieces, raw_len).await.map(|()| Answered::AsCoded)
            }
            None => {
                drop(kept);
                self.send_chunk(connection, content, wanted).await.map(|()| Answered::Afresh)
            }
        }?;
        if is_parcel {
            connection.end_parcel()?;
        }
        Ok(answered)
    }

    pub async fn send_bytes(&self, connection: &mut Connection, bytes: &[u8]) -> io::Result<()> {
        self.send_for(connection, bytes, bytes.len()).await
    }

    async fn send_parcel(&self, connection: &mut Connection, coding: &Coding) -> io::Result<()> {
        let (sealed, pages) = coding.parcel().expect("it is a parcel");
        let (mut socket, share) =
            (connection.announce(sealed).await?, |of, part: &_| share(of, part, sealed.len));
        for part in parts(0..sealed.len, self.write_bytes) {
            self.pay(share(coding.len, &part), share(coding.raw_len, &part)).await;
            pages.lend(&mut socket, part).await?;
        }
        Ok(())
    }

    async fn send_pieces(
        &self,
        connection: &mut Connection,
        mut pieces: &[u8],
        raw_len: usize,
    ) -> io::Result<()> {
        for piece in parts(0..raw_len, PIECE_BYTES) {
            let len = u32::from_le_bytes(*pieces.first_chunk().expect("it was decoded")) as usize;
            self.send_piece(
                connection,
                pieces.split_off(..HEADER_BYTES + len).expect("likewise"),
                piece.len(),
            )
            .await?;
        }
        Ok(())
    }

    async fn send_afresh(
        &self,
        connection: &mut Connection,
        raw: Raw<'_>,
        effort: Effort,
        buffer: &mut Vec<u8>,
    ) -> io::Result<()> {
        let needed = HEADER_BYTES + room_to_encode(raw.len().min(PIECE_BYTES));
        if buffer.len() < needed {
            *buffer = vec![0; needed];
        }
        for piece in parts(0..raw.len(), PIECE_BYTES) {
            let (header, room) = buffer.split_at_mut(HEADER_BYTES);
            let len =
                raw.inspect(piece.clone(), |raw| chainload_codec::best().encode_into(raw, effort, room))?;
            header.copy_from_slice(&(len as u32).to_le_bytes());
            self.send_piece(connection, &buffer[..HEADER_BYTES + len], piece.len()).await?;
        }
        Ok(())
    }

    async fn send_piece(&self, connection: &mut Connection, framed: &[u8], raw_len: usize) -> io::Result<()> {
        if !connection.is_encrypted() {
            return self.send_for(connection, framed, raw_len).await;
        }
        // In a record of its own, so that the others open straight into their place.
        let (header, coded) = framed.split_at(HEADER_BYTES);
        (self.count)(HEADER_BYTES as u64, 0);
        connection.seal_ahead(header)?;
        self.send_for(connection, coded, raw_len).await
    }

    /// Sends `bytes`, which stand for `raw_len` of a chunk's.
    async fn send_for(&self, connection: &mut Connection, bytes: &[u8], raw_len: usize) -> io::Result<()> {
        for part in parts(0..bytes.len(), self.write_bytes) {
            self.pay(part.len(), share(raw_len, &part, bytes.len())).await;
            connection.write_all(&bytes[part]).await?;
        }
        connection.flush().await
    }

    /// A cap is on the wire. The chains count raw bytes, so to them a coding link is just a faster one.
    async fn pay(&self, wire_bytes: usize, raw_bytes: usize) {
        self.throttle.take(wire_bytes).await;
        (self.count)(wire_bytes as u64, raw_bytes as u64);
    }
}

/// So much `of` something falls to one `part` of a `whole`. The parts' shares add up to all of it.
fn share(of: usize, part: &Range<usize>, whole: usize) -> usize {
    part.end * of / whole - part.start * of / whole
}

impl Default for Buffers {
    fn default() -> Self {
        Self(Mutex::new(vec![Vec::new(); MAX_BUFFERS]))
    }
}

impl Buffers {
    pub fn take(&self) -> Option<Buffer<'_>> {
        Some(Buffer { bytes: self.0.lock().pop()?, home: self })
    }
}

impl Drop for Buffer<'_> {
    fn drop(&mut self) {
        self.home.0.lock().push(std::mem::take(&mut self.bytes));
    }
}
