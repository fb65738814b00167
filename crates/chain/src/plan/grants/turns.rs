//! Lenders take turns while no loader can read storage.
//!
//! One whose storage refuses it stands down by itself. One that cannot reach storage, or that its borrower cannot
//! reach, says nothing. So those who have brought nothing for a turn go to the back, whatever the reason.

use std::collections::BTreeMap;

use crate::{Addr, Time, timing::DEAD};

/// Far more than take a turn before a load is given up. A follower can name new ones without end.
const MAX_KNOWN: usize = 4096;

#[derive(Default)]
pub struct Turns {
    /// Everyone who has been asked to lend, and how many of its turns have brought nothing.
    wasted: BTreeMap<Addr, u32>,
    named: Vec<Addr>,
    /// How many chunks the fleet held when this turn began, and when that was.
    began: (u64, Time),
    recalls: usize,
}

impl Turns {
    /// Lower goes first.
    pub fn rank(&self, lender: Addr) -> u32 {
        self.wasted.get(&lender).copied().unwrap_or(0)
    }

    /// They have been given errands, and may stand down before anyone's turn is watched.
    pub fn note(&mut self, lenders: &[Addr]) {
        for &lender in lenders.iter().take(MAX_KNOWN.saturating_sub(self.wasted.len())) {
            self.wasted.entry(lender).or_default();
        }
    }

    /// Says whose turn it is. A chunk that lands begins it again.
    pub fn watch(&mut self, named: Vec<Addr>, held: u64, now: Time) {
        if named != self.named || held != self.began.0 {
            self.note(&named);
            (self.named, self.began) = (named, (held, now));
        }
    }

    /// Ends a turn that has run out, and returns whether it was anyone's first. Each is longer, for storage that is slow.
    pub fn poll(&mut self, now: Time) -> Option<bool> {
        let least = self.named.iter().filter_map(|lender| self.wasted.get(lender)).copied().min()?;
        if now < self.began.1 + DEAD * (least + 1) {
            return None;
        }
        for lender in self.named.drain(..) {
            self.wasted.entry(lender).and_modify(|wasted| *wasted += 1);
        }
        Some(least == 0)
    }

    /// Some who have been asked to lend, and the next ones each time.
    pub fn recall(&mut self, most: usize) -> Vec<Addr> {
        let first = self.recalls.checked_rem(self.wasted.len()).unwrap_or(0);
        self.recalls += most;
        self.wasted.keys().cycle().skip(first).take(most.min(self.wasted.len())).copied().collect()
    }
}
