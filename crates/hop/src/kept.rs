//! The codings in which the latest chunks came, for a follower that is about to ask for them.
//!
//! A coding is given out once, and its buffer is the next to be filled. So behind a follower that keeps up, a few buffers go
//! round. With no such follower, only the chunks' names are noted, which shows when one appears.

use std::{collections::VecDeque, ops::Deref, sync::Arc};

use chainload_codec::{Effort, is_quick};
use chainload_model::{ChunkId, Digest};
use parking_lot::Mutex;

use crate::{HEADER_BYTES, PIECE_BYTES};

/// Whose names are noted. That is as many as the buffers hold, if they have 512 KiB.
const MAX_CHUNKS: usize = 1024;
/// Streams run side by side, so a follower may ask for a chunk this many places before it asks for an earlier one.
const DISORDER: usize = 64;
/// For all buffers, in use or not. BF16 touches two thirds of each.
const MAX_BYTES: usize = 384 << 20;
/// So many are kept in vain when a follower goes.
const MAX_CREDIT: usize = 128;
/// A coding that leaves more of its chunk's size is made afresh, so that a bloated one goes no further. FP16 leaves 0.86.
const MAX_SIZE: f64 = 0.9;

type Name = (Digest, ChunkId);

/// An agent's. Dropping it frees the buffers.
#[derive(Default)]
pub struct Kept {
    recent: Mutex<Recent>,
    pool: Arc<Mutex<Pool>>,
}

#[derive(Default)]
struct Recent {
    /// The oldest comes first.
    chunks: VecDeque<Landed>,
    /// The place of the latest that has been asked for.
    furthest: usize,
    /// How many more chunks are worth keeping, unless one of the recent ones is asked for.
    credit: usize,
}

struct Landed {
    name: Name,
    coding: Option<Coding>,
    is_asked_for: bool,
}

#[derive(Default)]
struct Pool {
    idle: Vec<Vec<u8>>,
    total_bytes: usize,
}

/// A whole chunk's pieces with their headers, as they were on the wire.
pub struct Coding {
    pub(crate) buffer: Vec<u8>,
    pub(crate) len: usize,
    pub(crate) raw_len: usize,
    /// What we asked for. If that is the quick coding, we have no CPU to make a better one.
    pub(crate) asked: Effort,
    /// Where the piece that blocks are being added to begins, after its header.
    last_piece: usize,
    home: Arc<Mutex<Pool>>,
}

impl Kept {
    /// Room for the coding of a chunk of this length, if anyone is likely to ask for it.
    pub fn room_for(&self, raw_len: u32) -> Option<Coding> {
        let raw_len = raw_len as usize;
        let needed = chainload_codec::max_coded_len(raw_len) + raw_len.div_ceil(PIECE_BYTES) * HEADER_BYTES;
        let mut recent = self.recent.lock();
        let credit = recent.credit.checked_sub(1)?;
        let take = || self.pool.lock().take(needed);
        let buffer = take().or_else(|| recent.drop_one_passed_over().and_then(|()| take()))?;
        recent.credit = credit;
        Some(Coding { buffer, len: 0, raw_len, asked: Effort::Full, last_piece: 0, home: self.pool.clone() })
    }

    /// Due only once what the coding gave has matched the chunk's digest.
    pub fn handle_verified(&self, name: Name, coding: Option<Coding>) {
        let coding = coding.filter(|it| it.len as f64 <= it.raw_len as f64 * MAX_SIZE);
        let mut recent = self.recent.lock();
        if recent.chunks.len() == MAX_CHUNKS {
            recent.chunks.pop_front();
            recent.furthest = recent.furthest.saturating_sub(1);
        }
        recent.chunks.push_back(Landed { name, coding, is_asked_for: false });
    }

    pub fn take(&self, name: Name) -> Option<Coding> {
        let mut recent = self.recent.lock();
        let place = recent.chunks.iter().rposition(|it| it.name.1 == name.1 && it.name == name)?;
        if !std::mem::replace(&mut recent.chunks[place].is_asked_for, true) {
            // Keeping one in vain costs about a quarter of what using one saves.
            recent.credit = MAX_CREDIT.min(recent.credit + 4);
        }
        recent.furthest = recent.furthest.max(place);
        recent.chunks[place].coding.take()
    }
}

impl Recent {
    /// No other gives way to a newer one, since a follower that lags will ask for it first.
    fn drop_one_passed_over(&mut self) -> Option<()> {
        self.chunks
            .range_mut(..self.furthest.saturating_sub(DISORDER))
            .find_map(|it| it.coding.take())
            .map(drop)
    }
}

impl Pool {
    fn take(&mut self, needed: usize) -> Option<Vec<u8>> {
        while let Some(buffer) = self.idle.pop() {
            if buffer.len() >= needed {
                return Some(buffer);
            }
            self.total_bytes -= buffer.len();
        }
        self.total_bytes = Some(self.total_bytes + needed).filter(|&total| total <= MAX_BYTES)?;
        Some(vec![0; needed])
    }
}

impl Coding {
    /// Each with its header.
    pub(crate) fn pieces(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self[..];
        std::iter::from_fn(move || {
            rest.split_off(..HEADER_BYTES + u32::from_le_bytes(*rest.first_chunk()?) as usize)
        })
    }

    /// A quick one will not do for a follower that is short of bytes, unless we are short of CPU.
    pub fn suits(&self, effort: Effort) -> bool {
        [effort, self.asked].contains(&Effort::Quick)
            || !self.pieces().any(|piece| is_quick(&piece[HEADER_BYTES..]))
    }

    /// Adds the coding of the chunk's block that begins at `offset`. They come in order, and none is longer than a stored block.
    pub fn push_block(&mut self, offset: usize, coded: &[u8]) {
        if offset.is_multiple_of(PIECE_BYTES) {
            self.len += HEADER_BYTES;
            self.last_piece = self.len;
        }
        self.buffer[self.len..][..coded.len()].copy_from_slice(coded);
        self.len += coded.len();
        let header = ((self.len - self.last_piece) as u32).to_le_bytes();
        self.buffer[self.last_piece - HEADER_BYTES..self.last_piece].copy_from_slice(&header);
    }
}

impl Deref for Coding {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.buffer[..self.len]
    }
}

impl Drop for Coding {
    fn drop(&mut self) {
        self.home.lock().idle.push(std::mem::take(&mut self.buffer));
    }
}

#[cfg(test)]
mod tests {
    use chainload_codec::{
        BLOCK_BYTES, best,
        synthetic::{Format, Weights},
    };

    use super::*;

    const CHUNK_BYTES: u32 = 4 << 20;

    fn name(chunk: ChunkId) -> Name {
        (Digest([0; 32]), chunk)
    }

    /// Returns whether it was given room.
    fn land(kept: &Kept, chunk: ChunkId) -> bool {
        let coding = kept.room_for(CHUNK_BYTES);
        let had_room = coding.is_some();
        kept.handle_verified(name(chunk), coding);
        had_room
    }

    #[test]
    fn one_buffer_serves_a_follower_that_keeps_up_and_none_is_filled_once_it_has_gone() {
        let kept = Kept::default();
        for chunk in 0..1000 {
            assert_eq!((land(&kept, chunk), kept.take(name(chunk)).is_some()), (chunk > 0, chunk > 0));
        }
        assert_eq!(kept.pool.lock().total_bytes / CHUNK_BYTES as usize, 1);
        assert!((1000..5000).filter(|&chunk| land(&kept, chunk)).count() <= MAX_CREDIT);
    }

    #[test]
    fn a_follower_that_lags_by_more_than_is_kept_still_gets_a_part() {
        let kept = Kept::default();
        let used =
            (200..2200).filter_map(|chunk| (land(&kept, chunk), kept.take(name(chunk - 200))).1).count();
        assert!((600..1000).contains(&used), "{used}");
    }

    #[test]
    fn codings_that_a_follower_took_elsewhere_make_way_for_those_that_it_asks_for() {
        let kept = Kept::default();
        let is_used =
            |chunk: &ChunkId| (land(&kept, *chunk), chunk % 2 == 0 && kept.take(name(*chunk)).is_some()).1;
        assert_eq!((0..4000).filter(is_used).count(), 1999);
    }

    #[test]
    fn a_quick_coding_does_for_any_follower_only_if_we_asked_for_one() {
        let kept = Kept::default();
        (land(&kept, 0), kept.take(name(0)));
        let (raw, mut coded) = (Weights::new(Format::Bf16).draw(BLOCK_BYTES, 1), vec![0; 3 * BLOCK_BYTES]);
        let (len, mut coding) =
            (best().encode_into(&raw, Effort::Quick, &mut coded), kept.room_for(1 << 20).unwrap());
        coding.push_block(0, &coded[..len]);
        assert!(coding.suits(Effort::Quick) && !coding.suits(Effort::Full));
        coding.asked = Effort::Quick;
        assert!(coding.suits(Effort::Full));
    }

    #[test]
    fn followers_that_never_read_hold_no_more_than_the_budget() {
        let kept = Kept::default();
        let stuck =
            Vec::from_iter((0..1000).filter_map(|chunk| (land(&kept, chunk), kept.take(name(chunk))).1));
        assert!((MAX_BYTES / 2..=MAX_BYTES).contains(&stuck.iter().map(|it| it.buffer.len()).sum()));
    }
}
