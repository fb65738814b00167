//! A whole chunk as it came, in a buffer from the agent's pool.

use std::sync::Arc;

use chainload_cache::{BufferShare, Buffers};
use chainload_codec::Effort;
use chainload_wire::{OffTheWire, Room, Sealed};
use parking_lot::Mutex;

use crate::{
    HEADER_BYTES, PIECE_BYTES,
    pages::{Ciphertext, HUGE_PAGE_BYTES, Kind, Pages},
};

/// What the default [`Buffers`] spare, for those in use or not. At 24 GB/s that lasts 28 ms, about a follower's window.
#[cfg(test)]
pub(crate) const MAX_BYTES: usize = 640 << 20;
/// A coding that leaves more of its chunk's size has saved nothing to speak of. FP16 leaves 0.86.
const MAX_SIZE: f64 = 0.9;

/// Either the pieces with their headers, or the parcel that held the whole answer.
pub struct Coding {
    /// `None` only while it is dropped.
    pages: Option<Pages>,
    /// Of the pieces with their headers.
    pub(crate) len: usize,
    pub(crate) raw_len: usize,
    pub(crate) sealed: Option<Sealed>,
    /// What we asked for.
    pub(crate) asked: Option<Effort>,
    pub(crate) has_quick_piece: bool,
    /// A socket may still hold its pages, which are then never written again.
    pub(crate) is_lent: bool,
    /// Where the piece that blocks are being added to begins, after its header.
    last_piece: usize,
    home: Arc<Pool>,
}

#[derive(Default)]
pub(crate) struct Pool(Mutex<Stock>, Buffers);

#[derive(Default)]
struct Stock {
    /// The last to come back is the next to be filled.
    idle: Vec<Pages>,
    /// One for each buffer, in use or not.
    shares: Vec<BufferShare>,
}

impl Stock {
    fn give_back(&mut self, len: usize) {
        let place = self.shares.iter().rposition(|it| it.num_permits() == charge(len));
        drop(self.shares.swap_remove(place.expect("each buffer has a share")));
    }
}

impl Pool {
    pub fn new(budget: Buffers) -> Self {
        Self(Mutex::default(), budget)
    }

    pub fn take(self: &Arc<Self>, kind: Kind, raw_len: usize) -> Option<Coding> {
        let needed = max_sealed_len(raw_len);
        let needed = needed.max((needed + HUGE_PAGE_BYTES / 2) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES);
        let pages = Some(self.pages_for(kind, needed.max(2 * PIECE_BYTES))?);
        let (len, sealed, has_quick_piece, is_lent, last_piece) = Default::default();
        let (asked, home) = (Some(Effort::Full), self.clone());
        Some(Coding { pages, len, raw_len, sealed, asked, has_quick_piece, is_lent, last_piece, home })
    }

    #[cfg(test)]
    pub fn total_bytes(&self) -> usize {
        self.0.lock().shares.iter().map(BufferShare::num_permits).sum()
    }

    fn pages_for(&self, kind: Kind, needed: usize) -> Option<Pages> {
        let mut stock = self.0.lock();
        if let Some(place) = stock.idle.iter().rposition(|it| it.kind() == kind && it.bytes().len() >= needed)
        {
            return Some(stock.idle.remove(place));
        }
        let share = loop {
            if let Some(share) = self.1.take_if_free(charge(needed) as u32) {
                break share;
            }
            let len = stock.idle.pop()?.bytes().len();
            stock.give_back(len);
        };
        stock.shares.push(share);
        drop(stock);
        Pages::new(kind, needed).inspect_err(|_| self.0.lock().give_back(needed)).ok()
    }
}

/// A record of 16 KiB adds 20 bytes, and each piece has a record for its header. A parcel of far smaller ones is not worth sending on.
pub(crate) fn max_sealed_len(len: usize) -> usize {
    len + len / 512 + 4096
}

/// A buffer may have a descriptor, so a small one counts for more.
fn charge(len: usize) -> usize {
    len.max(HUGE_PAGE_BYTES)
}

impl Coding {
    /// The pieces with their headers, unless it is sealed.
    pub fn plain(&self) -> Option<&[u8]> {
        (self.pages().kind() == Kind::Clear).then(|| &self.pages().bytes()[..self.len])
    }

    /// Adds the coding of the chunk's block that begins at `offset`. They come in order, and none is longer than a stored block.
    pub fn push_block(&mut self, offset: usize, coded: &[u8]) {
        if offset.is_multiple_of(PIECE_BYTES) {
            self.len += HEADER_BYTES;
            self.last_piece = self.len;
        }
        let (piece, block) = (self.last_piece, self.len);
        self.len += coded.len();
        let header = ((self.len - piece) as u32).to_le_bytes();
        self.clear_mut()[block..][..coded.len()].copy_from_slice(coded);
        self.clear_mut()[piece - HEADER_BYTES..piece].copy_from_slice(&header);
    }

    /// Due once the peer has said that it has read all of it.
    pub fn handle_receipt(mut self) {
        self.is_lent = false;
    }

    /// Whether it may answer a request for `wanted`. `could_shrink` says whether the chunk would, with some effort.
    pub(crate) fn suits(&self, wanted: Option<Effort>, could_shrink: impl FnOnce(Effort) -> bool) -> bool {
        let (Some(wanted), Some(asked)) = (wanted, self.asked) else { return wanted == self.asked };
        // If we asked for the quick coding, we have no CPU to make a better one.
        let effort = if asked == Effort::Quick { asked } else { wanted };
        if self.has_shrunk() {
            effort == Effort::Quick || !self.has_quick_piece
        } else {
            !could_shrink(effort)
        }
    }

    pub(crate) fn has_shrunk(&self) -> bool {
        self.len as f64 <= self.raw_len as f64 * MAX_SIZE
    }

    pub(crate) fn parcel(&self) -> Option<(&Sealed, &Ciphertext)> {
        let Pages::Ciphertext(pages) = self.pages() else { return None };
        Some((self.sealed.as_ref()?, pages))
    }

    pub(crate) fn clear_mut(&mut self) -> &mut [u8] {
        let Some(Pages::Clear(pages)) = &mut self.pages else { panic!("it was taken for a parcel") };
        pages.bytes_mut()
    }

    pub(crate) fn pages(&self) -> &Pages {
        self.pages.as_ref().expect("it has not been dropped")
    }
}

impl Room for Coding {
    fn put(&mut self, offset: usize, record: OffTheWire) -> bool {
        let Some(Pages::Ciphertext(pages)) = &mut self.pages else { panic!("it was not taken for a parcel") };
        pages.put(offset, record)
    }
}

impl Drop for Coding {
    fn drop(&mut self) {
        match self.pages.take() {
            Some(pages) if self.is_lent => self.home.0.lock().give_back(pages.bytes().len()),
            pages => self.home.0.lock().idle.extend(pages),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_coding_is_made_afresh_only_if_that_would_save_bytes_and_we_have_cpu_for_it() {
        let (pool, quick, full) = (Arc::<Pool>::default(), Some(Effort::Quick), Some(Effort::Full));
        // What we asked for, the size that came, whether that is quick, the least effort that shrinks the chunk, and whom it suits.
        for (asked, len, has_quick_piece, shrinks_with, expected) in [
            (full, 67, false, quick, [false, true, true]),
            (full, 75, true, quick, [false, true, false]),
            (quick, 75, true, quick, [false, true, true]),
            (quick, 100, false, quick, [false, false, false]),
            (quick, 100, false, full, [false, true, true]),
            (full, 100, false, full, [false, true, false]),
            (full, 100, false, None, [false, true, true]),
            (None, 100, false, quick, [true, false, false]),
        ] {
            let mut coding = pool.take(Kind::Clear, 100).unwrap();
            (coding.asked, coding.len, coding.has_quick_piece) = (asked, len, has_quick_piece);
            let could_shrink = |effort| shrinks_with == quick || shrinks_with == Some(effort);
            let found = [None, quick, full].map(|wanted| coding.suits(wanted, could_shrink));
            assert_eq!(found, expected, "{asked:?}, {len}, {shrinks_with:?}");
        }
    }

    #[test]
    fn idle_pages_of_one_kind_make_way_for_the_other_within_the_one_budget() {
        let pool = Arc::<Pool>::default();
        for kind in [Kind::Ciphertext, Kind::Clear, Kind::Ciphertext] {
            let all = Vec::from_iter(std::iter::from_fn(|| pool.take(kind, 100)).take(1000));
            assert_eq!(all.len(), MAX_BYTES / HUGE_PAGE_BYTES);
            assert!(all.iter().all(|it| it.pages().kind() == kind));
        }
    }

    #[test]
    fn pages_that_a_socket_may_hold_are_filled_again_only_after_a_receipt() {
        let pool = Arc::<Pool>::default();
        for has_receipt in [false, true] {
            let mut coding = pool.take(Kind::Clear, 100).unwrap();
            (coding.clear_mut()[0], coding.is_lent) = (7, true);
            if has_receipt {
                coding.handle_receipt()
            } else {
                drop(coding)
            }
            assert_eq!(pool.take(Kind::Clear, 100).unwrap().clear_mut()[0] == 7, has_receipt);
            assert_eq!(pool.total_bytes(), HUGE_PAGE_BYTES);
        }
    }
}
