//! Finding the floats in a block of bytes, and splitting them into symbols and noise.
//!
//! A float is rotated left by one bit, which moves its sign to the bottom. Its top byte, the *symbol*,
//! then begins with its exponent.

use crate::{Effort, Malformed, simd::Simd};

/// Pairs of words that a guess compares.
const PAIRS: usize = 256;
/// Fewer are enough to know BF16, which saves about 0.33. Other formats, taken for it, save 0.17 at most.
const FEW_PAIRS: usize = 64;
const PLAINLY_BF16: f32 = 0.26;
/// A smaller saving is within the error of a guess, and hardly worth the CPU.
const MIN_SAVING: f32 = 0.04;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    /// Bytes in a float.
    pub width: usize,
    /// Bits at the bottom of a symbol that are not exponent.
    pub noise_bits: usize,
    /// Bytes before the first whole float.
    pub phase: usize,
}

/// Width and noise bits. A block names its format by its place here, so new ones go at the end.
const FORMATS: [(usize, usize); 5] = [
    (2, 0), // BF16
    (2, 3), // FP16
    (4, 0), // FP32
    (1, 4), // FP8 E4M3
    (1, 3), // FP8 E5M2
];

impl Layout {
    /// The layout that would save most, judged by how often nearby floats would have the same exponent.
    #[inline(always)]
    pub fn guess(block: &[u8], effort: Effort) -> Option<Self> {
        let mut few = [0; FEW_PAIRS];
        let few = differences(block, &mut few)?;
        for phase in 0..2 {
            let layout = Self { width: 2, noise_bits: 0, phase };
            if layout.saving(few) > PLAINLY_BF16 {
                return Some(layout);
            }
        }
        let mut all = [0; PAIRS];
        let differences = differences(block, &mut all)?;
        let (mut best, mut best_saving) = (None, MIN_SAVING);
        for (width, noise_bits) in FORMATS {
            for phase in 0..width {
                let layout = Self { width, noise_bits, phase };
                let saving = layout.saving(differences);
                if saving > best_saving {
                    (best, best_saving) = (Some(layout), saving);
                }
            }
        }
        best.filter(|layout| effort == Effort::Full || layout.is_bf16())
    }

    /// As a share of the block. A cascade spends about 1 + n/3 bits on each of n equally likely exponents,
    /// and two of those are the same one time in n.
    #[inline(always)]
    fn saving(self, differences: &[u64]) -> f32 {
        let exponent_bits = (8 - self.noise_bits).min(8 * self.width - 1);
        let mut saved_bits = 0.0;
        for start in (0..4).step_by(self.width) {
            let sign = 8 * (self.phase + start + self.width) - 1;
            let exponent: u64 = ((1 << exponent_bits) - 1) << (sign - exponent_bits);
            let mut same = 0u64;
            for difference in differences {
                same += u64::from(difference & exponent == 0);
            }
            let values = differences.len() as f32 / same as f32;
            saved_bits += exponent_bits as f32 - (1.0 + values / 3.0).max(2.0);
        }
        saved_bits / 32.0
    }

    pub fn is_bf16(self) -> bool {
        (self.width, self.noise_bits) == FORMATS[0]
    }

    /// Never zero.
    pub fn to_byte(self) -> u8 {
        let format = FORMATS.iter().position(|&format| format == (self.width, self.noise_bits));
        ((format.expect("every layout has a listed format") + 1) << 2 | self.phase) as u8
    }

    pub fn from_byte(byte: u8) -> Result<Self, Malformed> {
        let &(width, noise_bits) = FORMATS.get(usize::from(byte >> 2).wrapping_sub(1)).ok_or(Malformed)?;
        let phase = usize::from(byte & 3);
        if phase < width { Ok(Self { width, noise_bits, phase }) } else { Err(Malformed) }
    }

    /// `rest` gets the other bytes of each float. The floats come in whole groups.
    #[inline(always)]
    pub fn split(self, simd: impl Simd, floats: &[u8], symbols: &mut [u8], rest: &mut [u8]) {
        match self.width {
            1 => {
                for (float, symbol) in floats.iter().zip(symbols) {
                    *symbol = float.rotate_left(1);
                }
            }
            2 => {
                let planes = symbols.as_chunks_mut().0.iter_mut().zip(rest.as_chunks_mut().0);
                for (floats, (symbols, rest)) in floats.as_chunks().0.as_chunks().0.iter().zip(planes) {
                    let [high, low] = simd.split(floats);
                    simd.store(high, symbols);
                    simd.store(low, rest);
                }
            }
            _ => {
                let (middles, lows) = rest.split_at_mut(symbols.len());
                let rest = middles.iter_mut().zip(lows.as_chunks_mut().0);
                for ((float, symbol), (middle, low)) in floats.as_chunks().0.iter().zip(symbols).zip(rest) {
                    let bits = u32::from_le_bytes(*float).rotate_left(1);
                    (*symbol, *middle) = ((bits >> 24) as u8, (bits >> 16) as u8);
                    *low = (bits as u16).to_le_bytes();
                }
            }
        }
    }

    #[inline(always)]
    pub fn join(self, simd: impl Simd, symbols: &[u8], rest: &[u8], floats: &mut [u8]) {
        match self.width {
            1 => {
                for (float, symbol) in floats.iter_mut().zip(symbols) {
                    *float = symbol.rotate_right(1);
                }
            }
            2 => {
                let planes = symbols.as_chunks().0.iter().zip(rest.as_chunks().0);
                for (floats, (symbols, rest)) in
                    floats.as_chunks_mut().0.as_chunks_mut().0.iter_mut().zip(planes)
                {
                    simd.join([simd.load(symbols), simd.load(rest)], floats);
                }
            }
            _ => {
                let (middles, lows) = rest.split_at(symbols.len());
                let (floats, rest) = (floats.as_chunks_mut().0, middles.iter().zip(lows.as_chunks().0));
                for ((float, &symbol), (&middle, &low)) in floats.iter_mut().zip(symbols).zip(rest) {
                    let high = u32::from(symbol) << 24 | u32::from(middle) << 16;
                    *float = (high | u32::from(u16::from_le_bytes(low))).rotate_right(1).to_le_bytes();
                }
            }
        }
    }
}

/// The bits in which neighbouring words differ, at places all over the block.
#[inline(always)]
fn differences<'a>(block: &[u8], room: &'a mut [u64]) -> Option<&'a [u64]> {
    let (words, _) = block.as_chunks::<8>();
    let pairs = room.len().min(words.len() / 2);
    // Odd, so that the samples do not all fall in a few columns of a matrix.
    let stride = (words.len().checked_div(pairs)? - 1) | 1;
    for (pair, difference) in room[..pairs].iter_mut().enumerate() {
        let at = pair * stride;
        *difference = u64::from_le_bytes(words[at]) ^ u64::from_le_bytes(words[at + 1]);
    }
    Some(&room[..pairs])
}
