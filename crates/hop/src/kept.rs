//! The codings in which the latest chunks came, for a follower that is about to ask for them.
//!
//! A coding is given out once, and its buffer is the next to be filled. So behind a follower that keeps up, a few buffers go
//! round. With no such follower, only the chunks' names are noted, which shows when one appears.

use std::{collections::VecDeque, sync::Arc};

use chainload_cache::Buffers;
use chainload_model::{ChunkId, Digest};
use parking_lot::Mutex;

use crate::{
    coding::{Coding, Pool},
    pages::Kind,
};

/// Whose names are noted. That is three times as many as there can be buffers.
const MAX_CHUNKS: usize = 1024;
/// Streams run side by side, so a follower may ask for a chunk this many places before it asks for an earlier one.
const DISORDER: usize = 64;
/// So many are kept in vain when a follower goes.
const MAX_CREDIT: usize = 128;

type Name = (Digest, ChunkId);

/// An agent's. Dropping it frees the buffers.
#[derive(Default)]
pub struct Kept {
    recent: Mutex<Recent>,
    pool: Arc<Pool>,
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

impl Kept {
    pub fn new(budget: Buffers) -> Self {
        Self { recent: Mutex::default(), pool: Pool::new(budget).into() }
    }

    /// Room for the clear coding of a chunk of this length, if anyone is likely to ask for it.
    pub fn room_for(&self, raw_len: u32) -> Option<Coding> {
        self.room_of_kind(Kind::Clear, raw_len)
    }

    pub(crate) fn room_of_kind(&self, kind: Kind, raw_len: u32) -> Option<Coding> {
        if self.recent.lock().credit == 0 {
            return None;
        }
        let take = || self.pool.take(kind, raw_len as usize);
        let coding = take().or_else(|| self.drop_one_passed_over().and_then(|()| take()))?;
        let credit = &mut self.recent.lock().credit;
        *credit = credit.saturating_sub(1);
        Some(coding)
    }

    /// Due only once what the coding gave has matched the chunk's digest.
    pub fn handle_verified(&self, name: Name, coding: Option<Coding>) {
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

    /// No other gives way to a newer one, since a follower that lags will ask for it first.
    fn drop_one_passed_over(&self) -> Option<()> {
        let Recent { chunks, furthest, .. } = &mut *self.recent.lock();
        chunks.range_mut(..furthest.saturating_sub(DISORDER)).find_map(|it| it.coding.take()).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coding::MAX_BYTES;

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
        assert_eq!(kept.pool.total_bytes() / CHUNK_BYTES as usize, 1);
        assert!((1000..5000).filter(|&chunk| land(&kept, chunk)).count() <= MAX_CREDIT);
    }

    #[test]
    fn a_follower_that_lags_by_more_than_is_kept_still_gets_a_part() {
        let kept = Kept::default();
        let used =
            (200..2200).filter_map(|chunk| (land(&kept, chunk), kept.take(name(chunk - 200))).1).count();
        assert!((1200..1800).contains(&used), "{used}");
    }

    #[test]
    fn codings_that_a_follower_took_elsewhere_make_way_for_those_that_it_asks_for() {
        let kept = Kept::default();
        let is_used = |chunk: &ChunkId| {
            (land(&kept, *chunk), chunk.is_multiple_of(2) && kept.take(name(*chunk)).is_some()).1
        };
        assert_eq!((0..4000).filter(is_used).count(), 1999);
    }

    #[test]
    fn followers_that_never_read_hold_no_more_than_the_budget() {
        let kept = Kept::default();
        let stuck =
            Vec::from_iter((0..1000).filter_map(|chunk| (land(&kept, chunk), kept.take(name(chunk))).1));
        assert!((MAX_BYTES / 2..=MAX_BYTES).contains(&stuck.iter().map(|it| it.pages().bytes().len()).sum()));
    }
}
