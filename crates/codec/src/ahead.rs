//! A model's bytes lie in memory, far from the core. A cascade works in the core's own cache, so meanwhile it
//! has the next raw block fetched.

const LINE_BYTES: usize = 64;

/// What is still to be fetched.
pub struct Ahead<'a>(&'a [[u8; 2 * LINE_BYTES]]);

impl<'a> Ahead<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes.as_chunks().0)
    }

    /// Due for each group of symbols, which stand for two lines of BF16.
    #[inline(always)]
    pub fn step(&mut self) {
        if let Some(lines) = self.0.split_off_first() {
            fetch(&lines[0]);
            fetch(&lines[LINE_BYTES]);
        }
    }
}

#[inline(always)]
#[allow(unsafe_code, reason = "no safe function gives this hint")]
fn fetch(_byte: &u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has this instruction, and it changes no memory.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T1>(std::ptr::from_ref(_byte).cast());
    }
}
