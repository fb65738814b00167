//! How long a GGUF file says that it is, and which split of how many. Its header has no length, so all of it is walked.

use super::claim::{Claim, MAX_HEAD_BYTES, Need};

const DEFAULT_ALIGNMENT: u64 = 32;
const STRING: u64 = 8;
const ARRAY: u64 = 9;
/// A vocabulary takes some megabytes, which this reaches in four reads.
const GROWTH: u64 = 8;

enum Stop {
    /// The header goes on to at least this offset.
    Short(u64),
    Unknown,
}

struct Cursor<'a> {
    head: &'a [u8],
    at: u64,
}

pub fn claim(head: &[u8], size: u64) -> Result<Claim, Need> {
    match (Cursor { head, at: 4 }).header(size) {
        Ok(claim) => Ok(claim),
        Err(Stop::Unknown) => Ok(Claim::Silent),
        Err(Stop::Short(end)) if end > MAX_HEAD_BYTES => Ok(Claim::Silent),
        Err(Stop::Short(end)) if end > size => Ok(Claim::Cut { needs: None }),
        Err(Stop::Short(end)) => Err(Need::Head((end * GROWTH).min(MAX_HEAD_BYTES).min(size))),
    }
}

impl<'a> Cursor<'a> {
    fn header(&mut self, size: u64) -> Result<Claim, Stop> {
        // The first version has other widths, and a big-endian file reads as a huge one.
        if !matches!(self.number(4)?, 2 | 3) {
            return Err(Stop::Unknown);
        }
        let (tensors, keys) = (self.number(8)?, self.number(8)?);
        let (mut alignment, mut number, mut count) = (DEFAULT_ALIGNMENT, 0, 0);
        for _ in 0..keys {
            let (key, kind) = (self.string()?, self.number(4)?);
            match key {
                b"general.alignment" => alignment = self.number(width(kind)?)?,
                b"split.no" => number = self.number(width(kind)?)?,
                b"split.count" => count = self.number(width(kind)?)?,
                _ => self.skip_value(kind)?,
            }
        }
        let data_bytes = (0..tensors).try_fold(0, |end, _| Ok(self.tensor_end()?.max(end)))?;
        let start = self.at.checked_next_multiple_of(alignment).ok_or(Stop::Unknown)?;
        Ok(match start.saturating_add(data_bytes) {
            needs if data_bytes > 0 && needs > size => Claim::Cut { needs: Some(needs) },
            _ if count > 1 => Claim::Split { number, count },
            _ => Claim::Whole { tensors: None },
        })
    }

    fn skip_value(&mut self, kind: u64) -> Result<(), Stop> {
        let (kind, count) = if kind == ARRAY { (self.number(4)?, self.number(8)?) } else { (kind, 1) };
        match kind {
            STRING => (0..count).try_for_each(|_| self.string().map(drop)),
            _ => self.take(width(kind)?.saturating_mul(count)).map(drop),
        }
    }

    /// A tensor of a type that we do not know counts as empty.
    fn tensor_end(&mut self) -> Result<u64, Stop> {
        self.string()?;
        let values = (0..self.number(4)?).try_fold(1, |all, _| Ok(self.number(8)?.saturating_mul(all)))?;
        let (block_values, block_bytes) = block(self.number(4)?).unwrap_or((1, 0));
        Ok(self.number(8)?.saturating_add((values / block_values).saturating_mul(block_bytes)))
    }

    fn string(&mut self) -> Result<&'a [u8], Stop> {
        let length = self.number(8)?;
        self.take(length)
    }

    fn number(&mut self, bytes: u64) -> Result<u64, Stop> {
        Ok(self.take(bytes)?.iter().rev().fold(0, |number, &byte| number << 8 | u64::from(byte)))
    }

    fn take(&mut self, bytes: u64) -> Result<&'a [u8], Stop> {
        let (start, end) = (self.at, self.at.saturating_add(bytes));
        self.at = end;
        self.head.get(start as usize..end as usize).ok_or(Stop::Short(end))
    }
}

/// Of a number in the metadata.
fn width(kind: u64) -> Result<u64, Stop> {
    match kind {
        0 | 1 | 7 => Ok(1),
        2 | 3 => Ok(2),
        4..=6 => Ok(4),
        10..=12 => Ok(8),
        _ => Err(Stop::Unknown),
    }
}

/// How many values a block of a tensor's type holds, and in how many bytes.
fn block(kind: u64) -> Option<(u64, u64)> {
    Some(match kind {
        24 => (1, 1),          // I8
        1 | 25 | 30 => (1, 2), // F16, I16, BF16
        0 | 26 => (1, 4),      // F32, I32
        27 | 28 => (1, 8),     // I64, F64
        2 | 20 => (32, 18),    // Q4_0, IQ4_NL
        3 => (32, 20),         // Q4_1
        6 => (32, 22),         // Q5_0
        7 => (32, 24),         // Q5_1
        8 => (32, 34),         // Q8_0
        39 => (32, 17),        // MXFP4
        40 => (64, 36),        // NVFP4
        41 => (128, 18),       // Q1_0
        10 => (256, 84),       // Q2_K
        11 | 21 => (256, 110), // Q3_K, IQ3_S
        12 => (256, 144),      // Q4_K
        13 => (256, 176),      // Q5_K
        14 => (256, 210),      // Q6_K
        15 => (256, 292),      // Q8_K
        16 | 35 => (256, 66),  // IQ2_XXS, TQ2_0
        17 => (256, 74),       // IQ2_XS
        18 => (256, 98),       // IQ3_XXS
        19 => (256, 50),       // IQ1_S
        22 => (256, 82),       // IQ2_S
        23 => (256, 136),      // IQ4_XS
        29 => (256, 56),       // IQ1_M
        34 => (256, 54),       // TQ1_0
        _ => return None,
    })
}
