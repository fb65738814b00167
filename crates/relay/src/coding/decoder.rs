//! Reading a stream of chunks, coded or bare, as raw bytes. It holds one piece at a time.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use chainload_codec::{Malformed, max_coded_len};
use futures::FutureExt;
use tokio::io::{AsyncRead, AsyncReadExt};

use super::{HEADER_BYTES, PIECE_BYTES};
use crate::peers::alarm::{Alarm, Arrival};

/// One connection's. A read that stalls can be tried again; any other error ends the stream.
pub struct Decoder {
    pub alarm: Alarm,
    /// Is told of bytes as they come off the wire.
    pub arrived: Option<Arc<AtomicU64>>,
    next: Next,
    /// Raw bytes of the chunk that have yet to be handed out.
    left: usize,
    /// Its first `filled` bytes are what has come of `next`.
    coded: Vec<u8>,
    filled: usize,
    /// A piece that did not fit where it was wanted, and how much of it has been handed out since.
    spilled: (Vec<u8>, usize),
    wire_bytes: u64,
    /// Counted when they came, and yet to be read.
    sealed: u64,
}

#[derive(Clone, Copy)]
enum Next {
    Header,
    /// Of this coded length.
    Piece(usize),
    Bare,
}

impl Decoder {
    pub fn new(alarm: Alarm) -> Self {
        let (coded, spilled) = Default::default();
        Self {
            alarm,
            arrived: None,
            next: Next::Bare,
            left: 0,
            coded,
            filled: 0,
            spilled,
            wire_bytes: 0,
            sealed: 0,
        }
    }

    /// Begins the next chunk.
    pub fn expect(&mut self, len: u32, takes_coding: bool) {
        (self.left, self.next) = (len as usize, if takes_coding { Next::Header } else { Next::Bare });
    }

    /// Those read since they were last taken.
    pub fn wire_bytes(&self) -> u64 {
        self.wire_bytes
    }

    pub fn take_wire_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.wire_bytes)
    }

    /// Writes the chunk's next bytes, still unverified, at the start of `raw`, and returns how many. `raw`
    /// must be neither empty nor longer than the rest of the chunk. A malformed coding is `InvalidData`.
    pub async fn read(&mut self, from: &mut (impl AsyncRead + Unpin), raw: &mut [u8]) -> io::Result<usize> {
        let count = loop {
            let (spilled, handed) = &mut self.spilled;
            if *handed < spilled.len() {
                let count = io::Read::read(&mut &spilled[*handed..], raw)?;
                *handed += count;
                break count;
            }
            match self.next {
                Next::Header => {
                    self.fill(from, HEADER_BYTES).await?;
                    self.read_header(0, self.left)?;
                }
                Next::Piece(len) => {
                    if let count @ 1.. = self.read_piece(from, len, raw).await? {
                        break count;
                    }
                }
                Next::Bare => {
                    let arrival = self.alarm.read(from, raw).await?;
                    if let count @ 1.. = self.count(arrival)? {
                        break count;
                    }
                }
            }
        };
        self.left -= count;
        Ok(count)
    }

    /// Returns 0 if the piece was spilled. The next header is read with it, which saves a wake-up.
    async fn read_piece(
        &mut self,
        from: &mut (impl AsyncRead + Unpin),
        len: usize,
        raw: &mut [u8],
    ) -> io::Result<usize> {
        let raw_len = self.left.min(PIECE_BYTES);
        let is_last = raw_len == self.left;
        self.fill(from, if is_last { len } else { len + HEADER_BYTES }).await?;
        let (place, count) = match raw.get_mut(..raw_len) {
            Some(place) => (place, raw_len),
            None => {
                self.spilled.0.resize(raw_len, 0);
                self.spilled.1 = 0;
                (&mut self.spilled.0[..], 0)
            }
        };
        if chainload_codec::best().decode(&self.coded[..len], place) != Ok(&[]) {
            return Err(malformed());
        }
        if !is_last {
            self.read_header(len, self.left - raw_len)?;
        }
        Ok(count)
    }

    fn read_header(&mut self, at: usize, left: usize) -> io::Result<()> {
        self.next = match u32::from_le_bytes(*self.coded[at..].first_chunk().expect("filled")) as usize {
            0 => Next::Bare,
            len if len <= max_coded_len(left.min(PIECE_BYTES)) => Next::Piece(len),
            _ => return Err(malformed()),
        };
        Ok(())
    }

    async fn fill(&mut self, from: &mut (impl AsyncRead + Unpin), len: usize) -> io::Result<()> {
        self.coded.resize(self.coded.len().max(len), 0);
        while self.filled < len {
            let room = &mut self.coded[self.filled..len];
            // A header usually comes with the end of the chunk before it, and then needs no alarm.
            let at_once = (len == HEADER_BYTES).then(|| from.read(room).now_or_never()).flatten();
            let arrival = match at_once {
                Some(count) => Arrival::Read(count?),
                None => self.alarm.read(from, room).await?,
            };
            self.filled += self.count(arrival)?;
        }
        self.filled = 0;
        Ok(())
    }

    /// Returns how many bytes were read.
    fn count(&mut self, arrival: Arrival) -> io::Result<usize> {
        let (read, new) = match arrival {
            Arrival::Read(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Arrival::Read(bytes) => (bytes, (bytes as u64).saturating_sub(self.sealed)),
            Arrival::Sealed(bytes) => (0, bytes),
        };
        self.sealed = self.sealed + new - read as u64;
        self.wire_bytes += new;
        self.arrived.iter().for_each(|arrived| _ = arrived.fetch_add(new, Relaxed));
        Ok(read)
    }
}

fn malformed() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, Malformed)
}
