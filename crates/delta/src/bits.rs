//! Rice and exponential Golomb codes, in bytes that fill from their lowest bit.

/// What eight bytes are sure to hold, wherever in the first of them they begin.
const WORD_BITS: u32 = 56;

pub struct BitWriter<'a> {
    bytes: &'a mut [u8],
    len: usize,
    pending: u64,
    /// Below 8.
    pending_bits: u32,
}

pub trait ReadBits {
    /// At most 32.
    fn bits(&mut self, count: u32) -> u32;

    /// The zeros before the next one.
    fn unary(&mut self) -> Option<usize>;

    #[inline]
    fn rice(&mut self, order: u32) -> Option<usize> {
        Some(self.unary()? << order | self.bits(order) as usize)
    }

    #[inline]
    fn golomb(&mut self, order: u32) -> Option<u32> {
        let count = Some(self.unary()? + order as usize).filter(|&count| count < 32)? as u32;
        Some((1 << count | self.bits(count)) - (1 << order))
    }
}

/// Past the end there are zeros, so every code that begins there fails.
pub struct BitReader<'a> {
    bytes: &'a [u8],
    position: usize,
}

/// A reader's next bits, in a register. Several short codes then cost one load.
pub struct Word {
    bits: u64,
    used: u32,
}

impl<'a> BitWriter<'a> {
    /// It needs eight bytes to spare.
    pub fn new(bytes: &'a mut [u8]) -> Self {
        Self { bytes, len: 0, pending: 0, pending_bits: 0 }
    }

    /// At most 32.
    #[inline]
    pub fn bits(&mut self, value: u32, count: u32) {
        self.put(low(value.into(), count), count);
    }

    #[inline(always)]
    pub fn rice(&mut self, value: u32, order: u32) {
        self.after_unary(value >> order, value, order);
    }

    /// `value` is below 2³¹.
    #[inline(always)]
    pub fn golomb(&mut self, value: u32, order: u32) {
        let raised = value + (1 << order);
        self.after_unary(raised.ilog2() - order, raised, raised.ilog2());
    }

    /// Returns the bytes written.
    pub fn finish(mut self) -> usize {
        self.put(0, 7);
        self.len
    }

    #[inline(always)]
    fn after_unary(&mut self, mut zeros: u32, value: u32, count: u32) {
        while zeros + count >= WORD_BITS {
            self.put(0, WORD_BITS - 32);
            zeros -= WORD_BITS - 32;
        }
        self.put((low(value.into(), count) << 1 | 1) << zeros, zeros + 1 + count);
    }

    /// With no branch, since where a byte ends cannot be predicted.
    #[inline]
    fn put(&mut self, bits: u64, count: u32) {
        let (word, count) = (self.pending | bits << self.pending_bits, self.pending_bits + count);
        self.bytes[self.len..][..8].copy_from_slice(&word.to_le_bytes());
        self.len += count as usize / 8;
        (self.pending, self.pending_bits) = (word >> (count / 8 * 8), count % 8);
    }
}

pub fn rice_bits(value: u32, order: u32) -> u32 {
    (value >> order) + 1 + order
}

pub fn golomb_bits(value: u32, order: u32) -> u32 {
    2 * (value + (1 << order)).ilog2() - order + 1
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, position: 0 }
    }

    #[inline]
    pub fn word(&self) -> Word {
        let rest = self.bytes.get(self.position / 8..).unwrap_or_default();
        let word = rest.first_chunk().map_or_else(|| last_word(rest), |&word| u64::from_le_bytes(word));
        Word { bits: word >> (self.position % 8), used: 0 }
    }

    /// Moves past what was read from `word`, unless that was more than it held.
    #[inline]
    pub fn pass(&mut self, word: &Word) -> bool {
        self.position += if word.used <= WORD_BITS { word.used as usize } else { return false };
        true
    }
}

impl ReadBits for BitReader<'_> {
    fn bits(&mut self, count: u32) -> u32 {
        let value = self.word().bits(count);
        self.position += count as usize;
        value
    }

    fn unary(&mut self) -> Option<usize> {
        let start = self.position;
        while self.word().bits == 0 {
            self.position += WORD_BITS as usize;
            self.bytes.get(self.position / 8)?;
        }
        self.position += self.word().unary()? + 1;
        Some(self.position - 1 - start)
    }
}

impl ReadBits for Word {
    #[inline]
    fn bits(&mut self, count: u32) -> u32 {
        let value = low(self.bits, count);
        (self.bits, self.used) = (self.bits >> count, self.used + count);
        value as u32
    }

    #[inline]
    fn unary(&mut self) -> Option<usize> {
        let zeros = self.bits.trailing_zeros();
        (self.bits, self.used) = (self.bits.wrapping_shr(zeros + 1), self.used + zeros + 1);
        Some(zeros as usize)
    }
}

#[cold]
fn last_word(rest: &[u8]) -> u64 {
    rest.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
}

#[inline]
fn low(value: u64, count: u32) -> u64 {
    value & ((1 << count) - 1)
}
