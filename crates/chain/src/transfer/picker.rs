//! Which of an upstream's chunks to ask for next.

use std::collections::VecDeque;

use chainload_model::{ChunkId, ChunkSet};

use super::upstream::Upstream;

#[derive(Clone, Copy, PartialEq)]
pub enum Picker {
    /// As offered, so that chunks with far to go are not left until last.
    Oldest,
    /// For a reader that takes files as they land.
    Lowest,
    /// The opposites of those two, for a slow node.
    Newest,
    Highest,
    /// By this lot, so that nodes which share a source come to have different chunks to give each other.
    Random(u64),
}

impl Picker {
    /// Narrows the ready chunks by each preference in turn, skipping any that would leave none. Returns up to `count`.
    pub fn pick<'a>(
        self,
        from: &Upstream,
        preferences: impl Iterator<Item = &'a ChunkSet>,
        count: usize,
    ) -> VecDeque<ChunkId> {
        let mut narrowed: Option<ChunkSet> = None;
        for preferred in preferences {
            let candidates = narrowed.as_ref().unwrap_or(&from.ready);
            if !candidates.is_disjoint(preferred) {
                narrowed = Some(candidates.common(preferred));
            }
        }
        let candidates = narrowed.as_ref().unwrap_or(&from.ready);
        let overlap = |batch: &ChunkSet| Some(batch.common(candidates)).filter(|it| !it.is_empty());
        let (batch, is_reversed) = match self {
            Self::Random(lot) => {
                let first = candidates.select((lot % candidates.len().max(1)) as u32).unwrap_or(0);
                return candidates.range(first..).take(count).collect();
            }
            Self::Oldest => (from.batches().find_map(overlap), false),
            Self::Newest => (from.batches().rev().find_map(overlap), true),
            Self::Lowest => (None, false),
            Self::Highest => (None, true),
        };
        let chunks = batch.as_ref().unwrap_or(candidates).iter();
        if is_reversed { chunks.rev().take(count).collect() } else { chunks.take(count).collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        ms,
        talk::{Feed, Message, Offer},
        transfer::{Allowance, Needs},
    };

    /// Offers 20 to 29, then 0 to 9, and then 10 to 19.
    fn upstream() -> Upstream {
        let mut upstream = Upstream::new(Feed::in_ring(([10, 0, 0, 1], 1).into(), 0));
        for (at, chunks) in [(0, 20..30), (100, 0..10), (200, 10..20)] {
            let offer = Offer { chunks: chunks.collect(), left: None, allowance: Allowance::ALL };
            upstream.handle_message(Message::Offer(offer), &Needs::of_chunks(30), ms(at));
        }
        upstream
    }

    #[test]
    fn each_picker_starts_at_its_own_end() {
        let pickers = [Picker::Oldest, Picker::Lowest, Picker::Newest, Picker::Highest, Picker::Random(37)];
        assert_eq!(pickers.map(|picker| picker.pick(&upstream(), [].iter(), 1)[0]), [20, 0, 19, 29, 7]);
    }

    #[test]
    fn a_preference_that_cannot_be_met_is_skipped() {
        let preferences = [(40..50).collect(), (5..15).collect(), (20..30).collect(), (12..25).collect()];
        assert_eq!(Picker::Oldest.pick(&upstream(), preferences.iter(), 9), [12, 13, 14]);
    }
}
