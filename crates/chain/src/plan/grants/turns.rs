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
    /// Everyone who has had a turn, and how many of them have brought nothing.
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

    /// Says whose turn it is. A chunk that lands begins it again.
    pub fn watch(&mut self, named: Vec<Addr>, held: u64, now: Time) {
        if named != self.named || held != self.began.0 {
            for &lender in named.iter().take(MAX_KNOWN.saturating_sub(self.wasted.len())) {
                self.wasted.entry(lender).or_default();
            }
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

    /// One who has had a turn, and another each time.
    pub fn recall(&mut self) -> Option<Addr> {
        self.recalls += 1;
        self.wasted.keys().nth(self.recalls.checked_rem(self.wasted.len())?).copied()
    }
}
