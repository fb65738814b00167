//! The vector operations that the codec needs. It is written once, over [`Simd`], and compiled for each
//! instruction set. All of them write the same bytes.
//!
//! Vectors are loaded from and stored to arrays, so every access is bounds-checked by safe code.

#[cfg(target_arch = "x86_64")]
pub mod avx2;
#[cfg(target_arch = "x86_64")]
pub mod avx512;
#[cfg(all(target_arch = "aarch64", target_endian = "little"))]
pub mod neon;
pub mod portable;
#[cfg(all(target_arch = "aarch64", target_endian = "little"))]
mod shuffle;

/// Bytes in a vector. A mask has a bit for each, the first byte's lowest.
pub const GROUP: usize = 64;

/// A value of such a type is proof that the processor has its instructions.
pub trait Simd: Copy {
    const NAME: &str;
    type Vector: Copy;

    /// Calls `work` from code that is compiled for these instructions. It must be inlined to use them.
    fn enter<T>(self, work: impl FnOnce() -> T) -> T;

    fn load(self, bytes: &[u8; GROUP]) -> Self::Vector;
    fn store(self, vector: Self::Vector, bytes: &mut [u8; GROUP]);
    fn splat(self, byte: u8) -> Self::Vector;
    fn and(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    /// Wraps.
    fn add(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;
    fn equal(self, a: Self::Vector, b: Self::Vector) -> u64;
    fn select(self, mask: u64, set: Self::Vector, clear: Self::Vector) -> Self::Vector;
    /// Packs the masked bytes at the start of `packed`, and leaves anything after them.
    fn compress(self, vector: Self::Vector, mask: u64, packed: &mut [u8; GROUP]);
    /// Spreads the first bytes of `packed` over the places that are in both masks, and leaves anything between them.
    /// AVX2 works on a mask only once it has widened it, which it can then share with [`Self::select`].
    fn expand(self, packed: &[u8; GROUP], masks: [u64; 2]) -> Self::Vector;

    /// Rotates floats of two bytes left by one bit, and returns their high bytes and their low ones.
    #[inline(always)]
    fn split(self, floats: &[[u8; GROUP]; 2]) -> [Self::Vector; 2] {
        let [mut high, mut low] = [[0; GROUP]; 2];
        for (at, float) in floats.as_flattened().as_chunks().0.iter().enumerate() {
            [low[at], high[at]] = u16::from_le_bytes(*float).rotate_left(1).to_le_bytes();
        }
        [self.load(&high), self.load(&low)]
    }

    /// Undoes [`Self::split`].
    #[inline(always)]
    fn join(self, planes: [Self::Vector; 2], floats: &mut [[u8; GROUP]; 2]) {
        let [mut high, mut low] = [[0; GROUP]; 2];
        self.store(planes[0], &mut high);
        self.store(planes[1], &mut low);
        for (at, float) in floats.as_flattened_mut().as_chunks_mut().0.iter_mut().enumerate() {
            *float = u16::from_le_bytes([low[at], high[at]]).rotate_right(1).to_le_bytes();
        }
    }
}
