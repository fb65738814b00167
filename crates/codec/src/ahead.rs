//! A model's bytes lie in memory, far from the core. A cascade works in the core's own cache, so meanwhile it
//! has the next raw block fetched.

use std::ops::Range;

use crate::BLOCK_BYTES;

const LINE_BYTES: usize = 64;

/// What is still to be fetched. These addresses are only hints, and are never read.
pub struct Ahead(Range<*const u8>);

impl Ahead {
    pub fn new(bytes: &[u8]) -> Self {
        Self(bytes.as_ptr_range())
    }

    /// What follows a whole block is likely to be coded next, by this call or another.
    pub fn after(block: &[u8]) -> Self {
        let end = block.as_ptr_range().end;
        Self(end..end.wrapping_add(if block.len() == BLOCK_BYTES { BLOCK_BYTES } else { 0 }))
    }

    /// Due for each group of symbols, which stand for two lines of BF16.
    #[inline(always)]
    pub fn step(&mut self) {
        if !self.0.is_empty() {
            fetch(self.0.start);
            fetch(self.0.start.wrapping_add(LINE_BYTES));
            self.0.start = self.0.start.wrapping_add(2 * LINE_BYTES);
        }
    }
}

#[inline(always)]
#[allow(unsafe_code, reason = "no safe function gives this hint")]
fn fetch(_byte: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has this instruction. It changes no memory, and takes any address.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T1>(_byte.cast());
    }
}
