//! Copies that go past the CPU's caches. An ordinary one would first read each line of its place from memory.

#![allow(unsafe_code, reason = "no safe function stores past the caches")]

pub const LINE_BYTES: usize = 64;

/// One of the CPU's cache.
#[repr(C, align(64))]
pub(crate) struct Line(pub [u8; LINE_BYTES]);

/// The same number of each.
pub(crate) type Lines<'a> = (&'a [[u8; LINE_BYTES]], &'a mut [Line]);

/// A copy that is done by the time it is dropped. A [`Hasher`](crate::Hasher) does as much of it as costs no time.
#[derive(Default)]
pub struct Copying<'a>(Lines<'a>);

impl<'a> Copying<'a> {
    /// The two are as long. What does not fill a line of `place` is copied at once.
    pub fn new(bytes: &'a [u8], place: &'a mut [u8]) -> Self {
        // SAFETY: a line is only bytes.
        let (head, lines, tail) = unsafe { place.align_to_mut::<Line>() };
        let (first, rest) = bytes.split_at(head.len());
        let (middle, last) = rest.split_at(size_of_val(lines));
        head.copy_from_slice(first);
        tail.copy_from_slice(last);
        Self((middle.as_chunks().0, lines))
    }

    /// The caller copies these.
    pub(crate) fn take(&mut self, most: usize) -> Lines<'a> {
        let (from, to) = &mut self.0;
        let first = ..most.min(from.len());
        from.split_off(first).zip(to.split_off_mut(first)).expect("they are as long")
    }
}

impl Drop for Copying<'_> {
    fn drop(&mut self) {
        if let (from @ [_, ..], to) = self.take(usize::MAX) {
            copy(from, to);
        }
    }
}

#[cfg(target_arch = "x86_64")]
fn copy(from: &[[u8; LINE_BYTES]], to: &mut [Line]) {
    use std::arch::x86_64::{_mm_loadu_si128, _mm_sfence, _mm_stream_si128};
    // SAFETY: every such processor has SSE2. Each pointer is to a whole vector, a line is aligned, and the fence follows.
    unsafe {
        for (bytes, line) in from.iter().zip(to) {
            for (bytes, place) in bytes.as_chunks::<16>().0.iter().zip(line.0.as_chunks_mut::<16>().0) {
                _mm_stream_si128(place.as_mut_ptr().cast(), _mm_loadu_si128(bytes.as_ptr().cast()));
            }
        }
        _mm_sfence();
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn copy(from: &[[u8; LINE_BYTES]], to: &mut [Line]) {
    from.iter().zip(to).for_each(|(bytes, line)| line.0 = *bytes);
}
