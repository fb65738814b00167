//! Which values of a run have moved, and by how many units in their last place.
//!
//! ```text
//! changes = nothing, or: count (17 bits), the gaps' code (1) and order (4), scale (9), and then for each change:
//!           the unchanged values before it (Rice or exponential Golomb), its sign (1), and its size less one (exponential Golomb)
//! ```
//!
//! An optimiser moves all of a tensor's values about equally far, which is more units for a smaller value. So the order of
//! a size's code is the scale less the old value's exponent. Rice's code suits scattered changes, and the other
//! those that crowd into some rows.

use serde::{Deserialize, Serialize};

use crate::{
    RUN_BYTES,
    bits::{BitReader, BitWriter, ReadBits, golomb_bits, rice_bits},
};

const COUNT_BITS: u32 = 17;
const ORDER_BITS: u32 = 4;
const SCALE_BITS: u32 = 9;
/// A gap takes at most 33 bits on average, and a sign and a size 64.
const MAX_CHANGE_BYTES: usize = 13;
const RUN_WORDS: usize = RUN_BYTES as usize / 8;
/// The codes are chosen by about this many of a run's changes.
const TRIED_CHANGES: usize = 48;

/// How a run's bytes are taken as values. Any choice is right for any bytes, and the true one is smallest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lanes {
    E4M3,
    E5M2,
    Bf16,
    F16,
    F32,
}

#[derive(Clone, Copy)]
struct Change {
    /// The unchanged values before it.
    gap: u32,
    /// Never zero.
    units: i32,
    exponent: u32,
}

/// How one run's changes are coded.
#[derive(Clone, Copy)]
struct Codes {
    is_crowded: bool,
    gap_order: u32,
    scale: u32,
}

/// Reused from run to run.
#[derive(Default)]
pub struct Encoder {
    changes: Vec<Change>,
}

impl Lanes {
    pub fn of(dtype: &str) -> Self {
        match dtype {
            "BF16" | "I16" | "U16" => Self::Bf16,
            "F16" => Self::F16,
            "F32" | "I32" | "U32" | "F64" | "I64" | "U64" | "C64" => Self::F32,
            "F8_E5M2" => Self::E5M2,
            _ => Self::E4M3,
        }
    }

    pub fn bytes(self) -> u32 {
        match self {
            Self::E4M3 | Self::E5M2 => 1,
            Self::Bf16 | Self::F16 => 2,
            Self::F32 => 4,
        }
    }

    fn mantissa_bits(self) -> u32 {
        match self {
            Self::E4M3 => 3,
            Self::E5M2 => 2,
            Self::Bf16 => 7,
            Self::F16 => 10,
            Self::F32 => 23,
        }
    }
}

impl Encoder {
    /// Appends the changes, if there are any. Both runs have the same whole number of values.
    pub fn encode(&mut self, lanes: Lanes, old: &[u8], new: &[u8], coded: &mut Vec<u8>) {
        assert!(old.len() == new.len() && old.len() <= RUN_BYTES as usize);
        match lanes.bytes() {
            1 => self.find::<1>(lanes.mantissa_bits(), old, new),
            2 => self.find::<2>(lanes.mantissa_bits(), old, new),
            _ => self.find::<4>(lanes.mantissa_bits(), old, new),
        }
        if self.changes.is_empty() {
            return;
        }
        let (start, width) = (coded.len(), lanes.bytes() as usize);
        coded.resize(start + MAX_CHANGE_BYTES * (self.changes.len() + 1), 0);
        let (Codes { is_crowded, gap_order, scale }, mut bits) =
            (Codes::best(&self.changes, width), BitWriter::new(&mut coded[start..]));
        bits.bits(self.changes.len() as u32, COUNT_BITS);
        bits.bits(is_crowded.into(), 1);
        bits.bits(gap_order, ORDER_BITS);
        bits.bits(scale, SCALE_BITS);
        for change in &self.changes {
            if is_crowded {
                bits.golomb(change.gap, gap_order)
            } else {
                bits.rice(change.gap, gap_order)
            }
            bits.bits((change.units < 0).into(), 1);
            bits.golomb(change.units.unsigned_abs() - 1, size_order(scale, change.exponent, width));
        }
        let len = bits.finish();
        coded.truncate(start + len);
    }

    fn find<const WIDTH: usize>(&mut self, mantissa_bits: u32, old: &[u8], new: &[u8]) {
        let (old_words, new_words) = (old.as_chunks::<8>().0, new.as_chunks::<8>().0);
        let mut words = [0; RUN_WORDS];
        let count = list_unequal(old_words, new_words, &mut words);
        self.changes.clear();
        let (old, new) = (old.as_chunks::<WIDTH>().0, new.as_chunks::<WIDTH>().0);
        let mut next = 0;
        let mut note = |index: usize| {
            let (old, new, spare_bits) = (value(old[index]), value(new[index]), 32 - 8 * WIDTH);
            let units = (new.wrapping_sub(old) << spare_bits) as i32 >> spare_bits;
            self.changes.push(Change {
                gap: (index - std::mem::replace(&mut next, index + 1)) as u32,
                units,
                exponent: exponent::<WIDTH>(old, mantissa_bits),
            });
        };
        for word in words[..count].iter().map(|&at| usize::from(at)) {
            let mut differs = u64::from_le_bytes(old_words[word]) ^ u64::from_le_bytes(new_words[word]);
            while differs != 0 {
                let lane = differs.trailing_zeros() as usize / (8 * WIDTH);
                note(word * 8 / WIDTH + lane);
                differs &= !(((1 << (8 * WIDTH)) - 1) << (8 * WIDTH * lane));
            }
        }
        (old_words.len() * 8 / WIDTH..old.len()).filter(|&index| old[index] != new[index]).for_each(note);
    }
}

/// With no branch, since which words differ cannot be predicted. Returns how many do.
fn list_unequal(old: &[[u8; 8]], new: &[[u8; 8]], list: &mut [u16; RUN_WORDS]) -> usize {
    let mut count = 0;
    for (at, (old, new)) in old.iter().zip(new).enumerate() {
        list[count % RUN_WORDS] = at as u16;
        count += usize::from(old != new);
    }
    count
}

/// Turns the old bytes of a run into the new. `None` if `coded` is malformed.
pub fn apply(lanes: Lanes, coded: &[u8], run: &mut [u8]) -> Option<()> {
    match lanes.bytes() {
        1 => apply_to::<1>(lanes.mantissa_bits(), coded, run.as_chunks_mut().0),
        2 => apply_to::<2>(lanes.mantissa_bits(), coded, run.as_chunks_mut().0),
        _ => apply_to::<4>(lanes.mantissa_bits(), coded, run.as_chunks_mut().0),
    }
}

fn apply_to<const WIDTH: usize>(
    mantissa_bits: u32,
    coded: &[u8],
    mut values: &mut [[u8; WIDTH]],
) -> Option<()> {
    let mut bits = BitReader::new(coded);
    let count = bits.bits(COUNT_BITS);
    let codes = Codes {
        is_crowded: bits.bits(1) == 1,
        gap_order: bits.bits(ORDER_BITS),
        scale: bits.bits(SCALE_BITS),
    };
    for _ in 0..count {
        let mut word = bits.word();
        let (gap, new) = match codes.read(&mut word, mantissa_bits, values) {
            Some(change) if bits.pass(&word) => change,
            _ => codes.read(&mut bits, mantissa_bits, values)?,
        };
        values[gap].copy_from_slice(&new.to_le_bytes()[..WIDTH]);
        values = &mut values[gap + 1..];
    }
    Some(())
}

impl Codes {
    fn best(changes: &[Change], width: usize) -> Self {
        let tried = || changes.iter().step_by(changes.len().div_ceil(TRIED_CHANGES));
        let order = (changes.iter().map(|it| it.gap).sum::<u32>() / changes.len() as u32).max(1).ilog2();
        let gap_cost = |&(is_crowded, order): &(bool, u32)| -> u32 {
            tried()
                .map(|it| if is_crowded { golomb_bits(it.gap, order) } else { rice_bits(it.gap, order) })
                .sum()
        };
        let typical =
            tried().map(|it| (it.gap + 1).ilog2()).sum::<u32>().div_ceil(tried().len() as u32).min(order);
        let (is_crowded, gap_order) = std::cmp::min_by_key((false, order), (true, typical), gap_cost);

        let sizes = || tried().map(|it| (it.units.unsigned_abs(), it.exponent));
        let size_cost = |&scale: &u32| -> u32 {
            sizes().map(|(size, exponent)| golomb_bits(size - 1, size_order(scale, exponent, width))).sum()
        };
        // A move of one unit may only be a rounding, and says nothing of the scale. Zero takes no heed of the exponent.
        let guesses =
            sizes().filter(|it| it.0 > 1).take(4).map(|(size, exponent)| exponent + size.ilog2() - 1);
        Self {
            is_crowded,
            gap_order,
            scale: [0].into_iter().chain(guesses).min_by_key(size_cost).unwrap_or(0),
        }
    }

    /// The next change's place among `values`, and its new value.
    #[inline(always)]
    fn read<const WIDTH: usize>(
        self,
        bits: &mut impl ReadBits,
        mantissa_bits: u32,
        values: &[[u8; WIDTH]],
    ) -> Option<(usize, u32)> {
        let gap =
            if self.is_crowded { bits.golomb(self.gap_order)? as usize } else { bits.rice(self.gap_order)? };
        let (old, is_negative) = (value(*values.get(gap)?), bits.bits(1) == 1);
        let size = bits.golomb(size_order(self.scale, exponent::<WIDTH>(old, mantissa_bits), WIDTH))? + 1;
        Some((gap, old.wrapping_add(std::hint::select_unpredictable(is_negative, size.wrapping_neg(), size))))
    }
}

#[inline]
fn size_order(scale: u32, exponent: u32, width: usize) -> u32 {
    scale.saturating_sub(exponent).min(8 * width as u32 - 1)
}

#[inline]
fn value<const WIDTH: usize>(bytes: [u8; WIDTH]) -> u32 {
    let mut word = [0; 4];
    word[..WIDTH].copy_from_slice(&bytes);
    u32::from_le_bytes(word)
}

#[inline]
fn exponent<const WIDTH: usize>(value: u32, mantissa_bits: u32) -> u32 {
    (value & ((1 << (8 * WIDTH - 1)) - 1)) >> mantissa_bits
}
