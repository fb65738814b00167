//! Sending one verified chunk, coded or bare.

use std::{cell::RefCell, io, ops::Range, os::unix::fs::FileExt, sync::Arc};

use chainload_cache::Extent;
use chainload_codec::{BLOCK_BYTES, SAMPLE_BYTES};
use chainload_wire::{Connection, Throttle};
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;

use super::{HEADER_BYTES, PIECE_BYTES, headroom};
use crate::stats::counters::{Count, Counters};

/// Chunks that are being sent coded at once; any more go bare. That bounds their buffers at 24 MiB.
const MAX_BUFFERS: usize = 64;
/// A block that turns out not to shrink overruns its place for a moment.
const BUFFER_BYTES: usize = PIECE_BYTES + 2 * BLOCK_BYTES;
/// In a chunk, and at most one for each piece.
const MAX_SAMPLES: usize = 4;
/// Under a rate cap, small enough that every stream keeps hearing from us.
const CAPPED_WRITE_BYTES: usize = 32 << 10;
const PAGE_BYTES: usize = 4096;

thread_local! {
    static RAW: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// All that an agent sends to peers but control messages goes through its one sender.
pub struct Sender {
    codes: bool,
    throttle: Throttle,
    write_bytes: usize,
    pub buffers: Buffers,
    counters: Arc<Counters>,
}

/// A verified chunk.
#[derive(Clone, Copy)]
pub enum Content<'a> {
    Cached(&'a Extent),
    Read(&'a [u8]),
}

/// The idle buffers for coded pieces. Each takes memory from its first use on.
pub struct Buffers(Mutex<Vec<Vec<u8>>>);

pub struct Buffer<'a> {
    bytes: Vec<u8>,
    home: &'a Buffers,
}

impl Sender {
    /// `max_rate` is in bytes a second on the wire.
    pub fn new(max_rate: Option<u64>, codes: bool, counters: Arc<Counters>) -> Self {
        let write_bytes = if max_rate.is_some() { CAPPED_WRITE_BYTES } else { u32::MAX as usize };
        Self { codes, throttle: Throttle::new(max_rate), write_bytes, buffers: Buffers::default(), counters }
    }

    /// Whether the calling thread should code now. It is about to send `bytes` more, either way.
    pub fn may_code(&self, bytes: usize) -> bool {
        self.codes && headroom::may_code(bytes)
    }

    pub async fn send_chunk(
        &self,
        connection: &mut Connection,
        content: Content<'_>,
        takes_coding: bool,
    ) -> io::Result<()> {
        let (len, mut sent) = (content.len(), 0);
        if self.may_code(len) && takes_coding && content.is_promising()? {
            sent = self.send_pieces(connection, content).await?;
            if sent == len {
                return Ok(());
            }
        }
        if takes_coding {
            self.pay(HEADER_BYTES, 0).await;
            connection.write_ahead(&[0; HEADER_BYTES]).await?;
        }
        match content {
            Content::Read(bytes) => self.send_bytes(connection, &bytes[sent..]).await,
            Content::Cached(Extent { file, offset, .. }) => {
                for part in parts(sent..len, self.write_bytes) {
                    self.pay(part.len(), part.len()).await;
                    connection.send_file(file, offset + part.start as u64, part.len()).await?;
                }
                Ok(())
            }
        }
    }

    pub async fn send_bytes(&self, connection: &mut Connection, bytes: &[u8]) -> io::Result<()> {
        self.send_for(connection, bytes, bytes.len()).await
    }

    /// Returns how much of the chunk they cover.
    async fn send_pieces(&self, connection: &mut Connection, content: Content<'_>) -> io::Result<usize> {
        let Some(mut buffer) = self.buffers.take() else { return Ok(0) };
        let (coded, mut sent) = (&mut buffer.bytes, 0);
        for piece in
            parts(0..content.len(), PIECE_BYTES).take_while(|piece| piece.start == 0 || self.may_code(0))
        {
            coded.resize(HEADER_BYTES, 0);
            content.inspect(piece.clone(), |raw| chainload_codec::best().encode(raw, coded))?;
            let header = ((coded.len() - HEADER_BYTES) as u32).to_le_bytes();
            coded[..HEADER_BYTES].copy_from_slice(&header);
            self.send_for(connection, coded, piece.len()).await?;
            sent = piece.end;
        }
        Ok(sent)
    }

    /// Sends `bytes`, which stand for `raw_len` of a chunk's.
    async fn send_for(&self, connection: &mut Connection, bytes: &[u8], raw_len: usize) -> io::Result<()> {
        let raw_before = |at| at * raw_len / bytes.len();
        for part in parts(0..bytes.len(), self.write_bytes) {
            self.pay(part.len(), raw_before(part.end) - raw_before(part.start)).await;
            connection.write_all(&bytes[part]).await?;
        }
        connection.flush().await
    }

    /// A cap is on the wire. The chains count raw bytes, so to them a coding link is just a faster one.
    async fn pay(&self, wire_bytes: usize, raw_bytes: usize) {
        self.throttle.take(wire_bytes).await;
        self.counters.add(Count::WireSentBytes, wire_bytes as u64);
        self.counters.add(Count::SentBytes, raw_bytes as u64);
    }
}

impl Content<'_> {
    fn len(self) -> usize {
        match self {
            Self::Cached(extent) => extent.len as usize,
            Self::Read(bytes) => bytes.len(),
        }
    }

    /// Judged from samples, so that what will not shrink is still sent without being copied.
    fn is_promising(self) -> io::Result<bool> {
        let len = self.len();
        for part in parts(0..len, len.div_ceil(MAX_SAMPLES).max(PIECE_BYTES)) {
            let start = part.start + part.len().saturating_sub(SAMPLE_BYTES) / 2;
            let sample = start..part.end.min(start + SAMPLE_BYTES);
            if self.inspect(sample, |raw| chainload_codec::best().is_promising(raw))? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn inspect<T>(self, range: Range<usize>, look: impl FnOnce(&[u8]) -> T) -> io::Result<T> {
        match self {
            Self::Read(bytes) => Ok(look(&bytes[range])),
            Self::Cached(extent) => RAW.with_borrow_mut(|raw| {
                let offset = extent.offset + range.start as u64;
                raw.resize(raw.len().max(range.len() + PAGE_BYTES), 0);
                // Zen 3 copies four times slower to a place a few bytes further into its page, as `malloc` gives.
                let start = (offset as usize).wrapping_sub(raw.as_ptr().addr()) % PAGE_BYTES;
                let raw = &mut raw[start..][..range.len()];
                extent.file.read_exact_at(raw, offset)?;
                Ok(look(raw))
            }),
        }
    }
}

impl Default for Buffers {
    fn default() -> Self {
        Self(Mutex::new(vec![Vec::new(); MAX_BUFFERS]))
    }
}

impl Buffers {
    pub fn take(&self) -> Option<Buffer<'_>> {
        let mut bytes = self.0.lock().pop()?;
        bytes.clear();
        bytes.reserve_exact(BUFFER_BYTES);
        Some(Buffer { bytes, home: self })
    }
}

impl Drop for Buffer<'_> {
    fn drop(&mut self) {
        self.home.0.lock().push(std::mem::take(&mut self.bytes));
    }
}

fn parts(whole: Range<usize>, most: usize) -> impl Iterator<Item = Range<usize>> {
    let end = whole.end;
    whole.step_by(most).map(move |start| start..end.min(start + most))
}
