//! Getting at the bytes of a chunk that is to be sent.

use std::{cell::RefCell, io, ops::Range, os::unix::fs::FileExt};

use chainload_cache::Extent;
use chainload_codec::{Effort, SAMPLE_BYTES};
use chainload_model::ReadBuffer;

use crate::PIECE_BYTES;

/// In a chunk, and at most one for each piece.
const MAX_SAMPLES: usize = 4;

thread_local! {
    static COPY: RefCell<ReadBuffer> = RefCell::default();
}

/// A verified chunk.
#[derive(Clone, Copy)]
pub enum Content<'a> {
    Cached(&'a Extent),
    Read(&'a [u8]),
}

#[derive(Clone, Copy)]
pub struct Raw<'a> {
    content: Content<'a>,
    /// Mapping a file saves a copy, but unmapping it can take too long for the agent's own thread.
    may_map: bool,
}

impl<'a> Raw<'a> {
    pub fn new(content: Content<'a>, may_map: bool) -> Self {
        Self { content, may_map }
    }

    pub fn len(self) -> usize {
        match self.content {
            Content::Cached(extent) => extent.len as usize,
            Content::Read(bytes) => bytes.len(),
        }
    }

    /// Judged from samples, so that what will not shrink is still sent without being copied.
    pub fn is_promising(self, effort: Effort) -> io::Result<bool> {
        let len = self.len();
        for part in parts(0..len, len.div_ceil(MAX_SAMPLES).max(PIECE_BYTES)) {
            let start = part.start + part.len().saturating_sub(SAMPLE_BYTES) / 2;
            let sample = start..part.end.min(start + SAMPLE_BYTES);
            if self.inspect(sample, |raw| chainload_codec::best().is_promising(raw, effort))? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn inspect<T>(self, range: Range<usize>, look: impl FnOnce(&[u8]) -> T) -> io::Result<T> {
        let extent = match self.content {
            Content::Read(bytes) => return Ok(look(&bytes[range])),
            Content::Cached(extent) => extent,
        };
        if self.may_map
            && self.len() >= PIECE_BYTES
            && let Some(bytes) = extent.mapped()
        {
            return Ok(look(&bytes[range]));
        }
        COPY.with_borrow_mut(|copy| {
            let offset = extent.offset + range.start as u64;
            let copy = copy.place(offset, range.len());
            extent.file.read_exact_at(copy, offset)?;
            Ok(look(copy))
        })
    }
}

pub fn parts(whole: Range<usize>, most: usize) -> impl Iterator<Item = Range<usize>> {
    let end = whole.end;
    whole.step_by(most).map(move |start| start..end.min(start + most))
}
