//! Which values of a run have moved, and by how many units in their last place.
//!
//! ```text
//! changes = nothing, or: count (17 bits), the gaps' code (1) and order (4), scale (10), and then three lists, of each change's
//!           unary parts of its gap and its size; sign (1) and binary part of its gap; and binary part of its size
//! ```
//!
//! A gap is the unchanged values before a change, in Rice's or the exponential Golomb code. A size, less one, is in the latter.
//! Their parts lie apart so that finding one change waits for no other's old value.
//!
//! An optimiser moves all of a tensor's values about equally far, which is more units for a smaller value. So the order of
//! a size's code is the scale less the old value's exponent. Rice's code suits scattered changes, and the other
//! those that crowd into some rows.

use fearless_simd::{Level, dispatch, prelude::*, u8x64, u16x32, u32x16};
use serde::{Deserialize, Serialize};

use crate::{
    RUN_BYTES,
    bits::{BitWriter, SPARE, bits_at, list_ones},
};

const COUNT_BITS: u32 = 17;
const ORDER_BITS: u32 = 4;
const SCALE_BITS: u32 = 10;
/// A gap takes at most 33 bits on average, and a sign and a size 64.
const MAX_CHANGE_BYTES: usize = 13;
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

/// One number's.
struct Code {
    unary: u32,
    /// Only its lowest bits count.
    binary: u32,
    binary_bits: u32,
}

/// Reused from run to run.
#[derive(Default)]
pub struct Encoder {
    changes: Vec<Change>,
    places: Vec<u16>,
    /// Each change's bits in the last two lists, and their counts.
    binary: Vec<[(u32, u32); 2]>,
}

/// The same.
#[derive(Default)]
pub struct Decoder {
    lists: Vec<u8>,
    ones: Vec<u16>,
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
        dispatch!(Level::new(), simd => self.encode_with(simd, lanes, old, new, coded));
    }

    #[inline(always)]
    fn encode_with(&mut self, simd: impl Simd, lanes: Lanes, old: &[u8], new: &[u8], coded: &mut Vec<u8>) {
        assert!(old.len() == new.len() && old.len() <= RUN_BYTES as usize);
        match lanes.bytes() {
            1 => self.find::<1>(simd, lanes.mantissa_bits(), old, new),
            2 => self.find::<2>(simd, lanes.mantissa_bits(), old, new),
            _ => self.find::<4>(simd, lanes.mantissa_bits(), old, new),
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
        let gap = |it: &Change| if is_crowded { golomb(it.gap, gap_order) } else { rice(it.gap, gap_order) };
        let size = |it: &Change| golomb(it.units.unsigned_abs() - 1, size_order(scale, it.exponent, width));
        self.binary.resize(self.changes.len(), Default::default());
        for (change, binary) in self.changes.iter().zip(&mut self.binary) {
            let (gap, size) = (gap(change), size(change));
            bits.unary_pair(gap.unary, size.unary);
            let signed = gap.binary << 1 | u32::from(change.units < 0);
            *binary = [(signed, gap.binary_bits + 1), (size.binary, size.binary_bits)];
        }
        for list in 0..2 {
            self.binary.iter().for_each(|it| bits.bits(it[list].0, it[list].1));
        }
        let len = bits.finish();
        coded.truncate(start + len);
    }

    #[inline(always)]
    fn find<const WIDTH: usize>(&mut self, simd: impl Simd, mantissa_bits: u32, old: &[u8], new: &[u8]) {
        let (old, new) = (old.as_chunks::<WIDTH>().0, new.as_chunks::<WIDTH>().0);
        self.places.resize(self.places.len().max(old.len() + SPARE), 0);
        let groups = old.as_chunks().0.iter().zip(new.as_chunks().0);
        let mut count = list_ones(
            groups.map(
                #[inline(always)]
                |(old, new)| unequal(simd, old, new),
            ),
            &mut self.places,
        );
        for index in (old.len() / 64 * 64..old.len()).filter(|&index| old[index] != new[index]) {
            self.places[count] = index as u16;
            count += 1;
        }
        let mut next = 0;
        self.changes.clear();
        self.changes.extend(self.places[..count].iter().map(|&index| usize::from(index)).map(|index| {
            let (old, new, spare_bits) = (value(old[index]), value(new[index]), 32 - 8 * WIDTH);
            Change {
                gap: (index - std::mem::replace(&mut next, index + 1)) as u32,
                units: (new.wrapping_sub(old) << spare_bits) as i32 >> spare_bits,
                exponent: exponent::<WIDTH>(old, mantissa_bits),
            }
        }));
    }
}

/// A bit for each value.
#[inline(always)]
fn unequal<const WIDTH: usize>(simd: impl Simd, old: &[[u8; WIDTH]; 64], new: &[[u8; WIDTH]; 64]) -> u64 {
    let (old, new, mut equal) = (old.as_flattened(), new.as_flattened(), 0);
    for at in 0..WIDTH {
        let old = u8x64::from_slice(simd, &old[64 * at..][..64]);
        let new = u8x64::from_slice(simd, &new[64 * at..][..64]);
        let bits = match WIDTH {
            1 => old.simd_eq(new).to_bitmask(),
            2 => u16x32::from_bytes(old).simd_eq(u16x32::from_bytes(new)).to_bitmask(),
            _ => u32x16::from_bytes(old).simd_eq(u32x16::from_bytes(new)).to_bitmask(),
        };
        equal |= bits << (64 / WIDTH * at);
    }
    !equal
}

impl Decoder {
    /// Turns the old bytes of a run into the new. `None` if `coded` is malformed.
    pub fn apply(&mut self, lanes: Lanes, coded: &[u8], run: &mut [u8]) -> Option<()> {
        dispatch!(Level::new(), _ => self.apply_with(lanes, coded, run))
    }

    #[inline(always)]
    fn apply_with(&mut self, lanes: Lanes, coded: &[u8], run: &mut [u8]) -> Option<()> {
        let Some((&head, lists)) = coded.split_first_chunk() else { return coded.is_empty().then_some(()) };
        let mut head = u32::from_le_bytes(head);
        let [count, is_crowded, gap_order, scale] = [COUNT_BITS, 1, ORDER_BITS, SCALE_BITS].map(|bits| {
            let field = low(head, bits);
            head >>= bits;
            field
        });
        // The first stands just before the lists.
        let listed = 1 + 2 * count as usize;
        self.ones.resize(listed + SPARE, u16::MAX);
        lists.clone_into(&mut self.lists);
        self.lists.extend([0; SPARE]);
        let words = self.lists.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word));
        if list_ones(words, &mut self.ones[1..]) < listed - 1 {
            return None;
        }
        self.ones.truncate(listed);
        let orders = [gap_order, scale, lanes.mantissa_bits()];
        match (lanes.bytes(), is_crowded) {
            (1, 0) => self.apply_to::<1, false>(orders, run),
            (1, _) => self.apply_to::<1, true>(orders, run),
            (2, 0) => self.apply_to::<2, false>(orders, run),
            (2, _) => self.apply_to::<2, true>(orders, run),
            (_, 0) => self.apply_to::<4, false>(orders, run),
            (_, _) => self.apply_to::<4, true>(orders, run),
        }
    }

    #[inline(always)]
    fn apply_to<const WIDTH: usize, const IS_CROWDED: bool>(
        &self,
        [gap_order, scale, mantissa_bits]: [u32; 3],
        run: &mut [u8],
    ) -> Option<()> {
        let (values, lists) = (run.as_chunks_mut::<WIDTH>().0, &self.lists[..]);
        let between = |one: u16, next: u16| u32::from(next.wrapping_sub(one).wrapping_sub(1));
        let pairs = self.ones.as_chunks().0.iter().zip(self.ones[1..].as_chunks().0);
        let unary = pairs.map(|(&[before, gap], &[_, size])| (between(before, gap), between(gap, size)));
        let count = unary.len() as u32;
        let (gaps, sizes) =
            unary.clone().fold((0, 0), |sum, it| (sum.0 + u64::from(it.0), sum.1 + u64::from(it.1)));
        let mut gap_at = 2 * count + Some(gaps + sizes).filter(|&it| it < 1 << 30)? as u32;
        let mut size_at = gap_at + count * (1 + gap_order) + if IS_CROWDED { gaps as u32 } else { 0 };
        let mut index = 0;
        for (gap, size) in unary {
            let signed = bits_at(lists, gap_at)?;
            index += match IS_CROWDED {
                true => from_golomb(gap, gap_order, signed >> 1)?,
                false => gap << gap_order | low(signed >> 1, gap_order),
            } as usize;
            gap_at += 1 + gap_order + if IS_CROWDED { gap } else { 0 };
            let place = values.get_mut(index)?;
            let old = value(*place);
            let order = size_order(scale, exponent::<WIDTH>(old, mantissa_bits), WIDTH);
            let less_one = from_golomb(size, order, bits_at(lists, size_at)?)?;
            let units = std::hint::select_unpredictable(signed & 1 == 1, !less_one, less_one + 1);
            place.copy_from_slice(&old.wrapping_add(units).to_le_bytes()[..WIDTH]);
            (index, size_at) = (index + 1, size_at + size + order);
        }
        Some(())
    }
}

impl Codes {
    fn best(changes: &[Change], width: usize) -> Self {
        let tried = || changes.iter().step_by(changes.len().div_ceil(TRIED_CHANGES));
        let order = (changes.iter().map(|it| it.gap).sum::<u32>() / changes.len() as u32).max(1).ilog2();
        let gap_cost = |&(is_crowded, order): &(bool, u32)| -> u32 {
            tried()
                .map(|it| if is_crowded { golomb(it.gap, order) } else { rice(it.gap, order) }.bits())
                .sum()
        };
        let typical =
            tried().map(|it| (it.gap + 1).ilog2()).sum::<u32>().div_ceil(tried().len() as u32).min(order);
        let (is_crowded, gap_order) = std::cmp::min_by_key((false, order), (true, typical), gap_cost);

        let sizes = || tried().map(|it| (it.units.unsigned_abs(), it.exponent));
        let size_cost = |&scale: &u32| -> u32 {
            sizes().map(|(size, exponent)| golomb(size - 1, size_order(scale, exponent, width)).bits()).sum()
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
}

impl Code {
    fn bits(&self) -> u32 {
        self.unary + 1 + self.binary_bits
    }
}

#[inline]
fn rice(value: u32, order: u32) -> Code {
    Code { unary: value >> order, binary: value, binary_bits: order }
}

/// `value` is below 2³¹.
#[inline]
fn golomb(value: u32, order: u32) -> Code {
    let raised = value + (1 << order);
    let binary_bits = (raised | 1).ilog2();
    Code { unary: binary_bits - order, binary: raised, binary_bits }
}

#[inline]
fn from_golomb(unary: u32, order: u32, binary: u32) -> Option<u32> {
    let top = 1u32.checked_shl(unary + order)?;
    Some((top | binary & (top - 1)) - (1 << order))
}

/// `count` is below 32.
#[inline]
fn low(value: u32, count: u32) -> u32 {
    value & ((1 << count) - 1)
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
