//! Numbers in unary and in binary, in bytes that fill from their lowest bit.

/// What eight bytes are sure to hold, wherever in the first of them they begin.
const WORD_BITS: u32 = 56;
/// What a reader or a writer needs after its last byte, and a list of ones after its last one.
pub const SPARE: usize = 64;

pub struct BitWriter<'a> {
    bytes: &'a mut [u8],
    len: usize,
    pending: u64,
    /// Below 8.
    pending_bits: u32,
}

impl<'a> BitWriter<'a> {
    pub fn new(bytes: &'a mut [u8]) -> Self {
        Self { bytes, len: 0, pending: 0, pending_bits: 0 }
    }

    /// The lowest `count`, which is at most 32.
    #[inline(always)]
    pub fn bits(&mut self, value: u32, count: u32) {
        self.put(u64::from(value) & ((1 << count) - 1), count);
    }

    /// Each is so many zeros, and a one. The second is below 32.
    #[inline(always)]
    pub fn unary_pair(&mut self, mut first: u32, second: u32) {
        while first + second + 2 > WORD_BITS {
            self.put(0, WORD_BITS - 32);
            first -= WORD_BITS - 32;
        }
        self.put((2 << second | 1) << first, first + second + 2);
    }

    /// Returns the bytes written.
    pub fn finish(mut self) -> usize {
        self.put(0, 7);
        self.len
    }

    /// With no branch, since where a byte ends cannot be predicted.
    #[inline(always)]
    fn put(&mut self, bits: u64, count: u32) {
        let (word, count) = (self.pending | bits << self.pending_bits, self.pending_bits + count);
        self.bytes[self.len..self.len + 8].copy_from_slice(&word.to_le_bytes());
        self.len += count as usize / 8;
        (self.pending, self.pending_bits) = (word >> (count / 8 * 8), count % 8);
    }
}

/// The 32 bits from this one on.
#[inline(always)]
pub fn bits_at(bytes: &[u8], position: u32) -> Option<u32> {
    let start = position as usize / 8;
    Some((u64::from_le_bytes(bytes.get(start..start + 8)?.try_into().ok()?) >> (position % 8)) as u32)
}

/// Lists the places of the ones, modulo 2¹⁶, until only the spare room is left. Returns how many it has listed.
/// It takes four at a time, since how many a word has cannot be predicted.
#[inline(always)]
pub fn list_ones(words: impl Iterator<Item = u64>, list: &mut [u16]) -> usize {
    let (mut count, mut start) = (0, 0u16);
    for mut word in words {
        let Some(room) = list.get_mut(count..count + SPARE) else { break };
        count += word.count_ones() as usize;
        for places in room.as_chunks_mut::<4>().0 {
            for place in places {
                *place = start | word.trailing_zeros() as u16;
                word &= word.wrapping_sub(1);
            }
            if word == 0 {
                break;
            }
        }
        start = start.wrapping_add(64);
    }
    count
}
