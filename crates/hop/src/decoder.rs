//! Reading a stream of chunks, coded or bare, as raw bytes. It holds one piece at a time.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use chainload_codec::{BLOCK_BYTES, Effort, Malformed, is_quick, max_coded_len};
use chainload_wire::ReadHalf;

use crate::{
    Coding, HEADER_BYTES, Kept, PIECE_BYTES,
    alarm::{Alarm, Arrival},
    coding::max_sealed_len,
    pages::Kind,
};

/// One connection's. A read that stalls can be tried again; any other error ends the stream.
pub struct Decoder {
    alarm: Alarm,
    /// Is told of bytes as they come off the wire.
    pub arrived: Option<Arc<AtomicU64>>,
    next: Next,
    /// Raw bytes of the chunk that have yet to be handed out.
    left: usize,
    coded: Coded,
    /// How much has come of `next`.
    filled: usize,
    /// A block that did not fit where it was wanted, and how much of it has been handed out since.
    spilled: (Vec<u8>, usize),
    wire_bytes: u64,
    /// Counted when they came, and yet to be read.
    sealed: u64,
    answer: Answer,
}

/// What has been read of the chunk.
#[derive(Default)]
struct Answer {
    len: usize,
    has_piece: bool,
    has_quick_piece: bool,
}

#[derive(Clone, Copy)]
enum Next {
    Header,
    Piece(Piece),
    Bare,
}

#[derive(Clone, Copy)]
struct Piece {
    coded_len: usize,
    /// So much of that has been decoded, and has given so many raw bytes.
    used: usize,
    given: usize,
}

/// Where headers and coded pieces arrive: one after another if the whole is to be kept, and otherwise each over the last.
#[derive(Default)]
struct Coded {
    whole: Option<Coding>,
    piece: Vec<u8>,
}

impl Default for Decoder {
    fn default() -> Self {
        Self {
            alarm: Alarm::OFF,
            arrived: None,
            next: Next::Bare,
            left: 0,
            coded: Coded::default(),
            filled: 0,
            spilled: (Vec::new(), 0),
            wire_bytes: 0,
            sealed: 0,
            answer: Answer::default(),
        }
    }
}

impl Decoder {
    /// Begins the next chunk.
    pub fn expect(&mut self, len: u32, takes_coding: bool) {
        (self.left, self.next) = (len as usize, if takes_coding { Next::Header } else { Next::Bare });
        self.answer = Answer::default();
    }

    /// For a fast stream, after [`Self::expect`]. Has the answer arrive where it can be kept, if that is worth it.
    pub fn begin_keeping(
        &mut self,
        from: &mut ReadHalf,
        kept: &Kept,
        asked: Option<Effort>,
    ) -> io::Result<()> {
        // In the clear, bare bytes leave their tier with no copy.
        let is_worth_it = from.is_encrypted() || asked.is_some();
        let kind = if from.is_encrypted() { Kind::Ciphertext } else { Kind::Clear };
        let mut coding = is_worth_it.then(|| kept.room_of_kind(kind, self.left as u32)).flatten();
        coding.iter_mut().for_each(|coding| coding.asked = asked);
        if from.is_encrypted() {
            return from.expect_parcel(coding);
        }
        self.coded.whole = coding;
        Ok(())
    }

    /// Due once all of that chunk has been read. Nothing is kept if it turned bare midway, or came bare in the clear.
    pub fn end_keeping(&mut self, from: &mut ReadHalf) -> io::Result<Option<Coding>> {
        let mut coding = match from.is_encrypted() {
            true => from.end_parcel::<Coding>()?.and_then(|(mut coding, sealed)| {
                coding.sealed = Some(sealed).filter(|it| it.len <= max_sealed_len(self.answer.len));
                coding.sealed.is_some().then_some(coding)
            }),
            false => self.coded.whole.take().filter(|_| !self.is_bare()),
        };
        coding.iter_mut().for_each(|coding| {
            (coding.len, coding.has_quick_piece) = (self.answer.len, self.answer.has_quick_piece)
        });
        Ok(coding.filter(|_| !(self.answer.has_piece && self.is_bare())))
    }

    /// Whether the chunk's next bytes are known to come bare, and so in no set amounts.
    pub fn is_bare(&self) -> bool {
        matches!(self.next, Next::Bare)
    }

    /// Due before anything else reads the connection.
    pub fn finish(mut self, from: &ReadHalf) -> io::Result<()> {
        self.alarm.set(from, 1)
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
    pub async fn read(&mut self, from: &mut ReadHalf<'_>, raw: &mut [u8]) -> io::Result<usize> {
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
                    self.next = read_header(self.coded.last(HEADER_BYTES), self.left)?;
                }
                Next::Piece(piece) => {
                    if let count @ 1.. = self.read_piece(from, piece, raw).await? {
                        break count;
                    }
                }
                Next::Bare => {
                    let arrival = self.alarm.read(from, raw, self.left).await?;
                    if let count @ 1.. = self.count(arrival)? {
                        break count;
                    }
                }
            }
        };
        self.left -= count;
        Ok(count)
    }

    /// Decodes as many blocks as fit, or spills one and returns 0. The next header is read with a piece, which saves a wake-up.
    async fn read_piece(
        &mut self,
        from: &mut ReadHalf<'_>,
        piece: Piece,
        raw: &mut [u8],
    ) -> io::Result<usize> {
        let Piece { coded_len, used, given } = piece;
        let owed = self.left.min(PIECE_BYTES - given);
        let is_last = owed == self.left;
        let due = if is_last { coded_len } else { coded_len + HEADER_BYTES };
        if given == 0 {
            self.fill(from, due).await?;
        }
        let (coded, header) = self.coded.last(due).split_at(coded_len);
        self.answer.has_piece = true;
        self.answer.has_quick_piece |= is_quick(coded);
        let raw_len = owed.min((raw.len() / BLOCK_BYTES).max(1) * BLOCK_BYTES);
        let (place, count) = match raw.get_mut(..raw_len) {
            Some(place) => (place, raw_len),
            None => {
                self.spilled.0.resize(raw_len, 0);
                self.spilled.1 = 0;
                (&mut self.spilled.0[..], 0)
            }
        };
        let rest = chainload_codec::best().decode(&coded[used..], place).map_err(|Malformed| malformed())?;
        if raw_len < owed {
            self.next =
                Next::Piece(Piece { coded_len, used: coded_len - rest.len(), given: given + raw_len });
        } else if !rest.is_empty() {
            return Err(malformed());
        } else if !is_last {
            self.next = read_header(header, self.left - raw_len)?;
        }
        Ok(count)
    }

    async fn fill(&mut self, from: &mut ReadHalf<'_>, len: usize) -> io::Result<()> {
        while self.filled < len {
            let room = &mut self.coded.room(len)[self.filled..];
            let arrival = self.alarm.read(from, room, len - self.filled).await?;
            self.filled += self.count(arrival)?;
        }
        self.filled = 0;
        self.coded.whole.iter_mut().for_each(|whole| whole.len += len);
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
        self.answer.len += read;
        self.wire_bytes += new;
        self.arrived.iter().for_each(|arrived| _ = arrived.fetch_add(new, Relaxed));
        Ok(read)
    }
}

impl Coded {
    fn room(&mut self, len: usize) -> &mut [u8] {
        match &mut self.whole {
            Some(whole) => {
                let start = whole.len;
                &mut whole.clear_mut()[start..][..len]
            }
            None => {
                self.piece.resize(self.piece.len().max(len), 0);
                &mut self.piece[..len]
            }
        }
    }

    /// The room that was last filled.
    fn last(&self, len: usize) -> &[u8] {
        self.whole
            .as_ref()
            .map_or_else(|| &self.piece[..len], |whole| &whole.pages().bytes()[whole.len - len..whole.len])
    }
}

/// `left` is the raw bytes that the chunk has from there on.
fn read_header(header: &[u8], left: usize) -> io::Result<Next> {
    match u32::from_le_bytes(header.try_into().expect("a whole header")) as usize {
        0 => Ok(Next::Bare),
        len if len <= max_coded_len(left.min(PIECE_BYTES)) => {
            Ok(Next::Piece(Piece { coded_len: len, used: 0, given: 0 }))
        }
        _ => Err(malformed()),
    }
}

fn malformed() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, Malformed)
}
