//! What a writer leaves in `@turn`, and then in the mark of the number that it found free.
//!
//! A move by 55530738 names no forerunner, so by itself it looks the same whether it was made here or copied in. But that
//! build writes `@turn` before it moves, and a fill leaves that file alone. So while `@turn` and its number's mark have the
//! same word, nobody else has won that number here, nor any above it.

use std::ops::Range;

use super::format::{decode_numbers, encode_numbers};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Word {
    pub number: u64,
    /// That build won no number here from this one up to ours.
    since: u64,
    random: [u64; 2],
}

impl Word {
    /// `not_won` is what the word before this one showed, once `number` had been chosen.
    pub fn new(number: u64, not_won: Range<u64>) -> Self {
        let since = if number <= not_won.end { not_won.start.min(number) } else { number };
        Self { number, since, random: [(); 2].map(|()| u64::from_le_bytes(crate::random())) }
    }

    /// The numbers that 55530738 cannot have won here, while this word is in `@turn`.
    pub fn not_won(self, in_its_mark: Option<Self>) -> Range<u64> {
        self.since..if in_its_mark == Some(self) { u64::MAX } else { self.number }
    }

    /// All white space, as every release expects of a mark.
    pub fn encode(self) -> String {
        encode_numbers([self.number, self.since].into_iter().chain(self.random))
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let text = str::from_utf8(bytes).ok()?;
        let [number, since, random @ ..] = <[u64; 4]>::try_from(decode_numbers(text.lines())).ok()?;
        Some(Self { number, since, random })
    }
}
