//! Which bytes of a chunk stay out of its pack, and give the key to the rest.
//!
//! Whoever reads a packed chunk reads its sample from the file, so each byte is still read once. A private model is often
//! a public one with some tensors tuned, so the sample has some of every tensor in the chunk. It is one range, since each
//! would cost a request.

use std::ops::Range;

use chainload_model::{Chunk, Manifest};

/// Of a chunk, for each tensor. That costs a load of BF16 0.4% more bytes. At the default size it is 16,384 values, of
/// which even the gentlest step of training that we have measured moves 26.
const SHARE: u32 = 128;
const LEAST_BYTES: u32 = 256;
/// Of a sample's usual length, so much repeats no earlier value, if the chunk has that much.
const FRESH_SHARE: usize = 4;
/// No value is wider. A sample's length is a multiple, so that the values around it stay in step.
const VALUE_BYTES: usize = 8;

pub struct Sampler {
    /// Where tensors begin and end, in order, by a file's number and an offset.
    edges: Vec<(usize, u64)>,
    bytes: usize,
}

impl Sampler {
    pub fn new(manifest: &Manifest) -> Self {
        let tensors = chainload_delta::tensors(manifest).into_iter();
        let mut edges =
            Vec::from_iter(tensors.flat_map(|it| [(it.file, it.bytes.start), (it.file, it.bytes.end)]));
        edges.sort_unstable();
        Self { edges, bytes: (manifest.chunk_bytes() / SHARE).max(LEAST_BYTES) as usize }
    }

    pub fn choose(&self, chunk: &Chunk, raw: &[u8]) -> Range<u32> {
        let up_to = |offset| self.edges.partition_point(|&edge| edge < (chunk.file, offset));
        let inside = &self.edges[up_to(chunk.offset + 1)..up_to(chunk.offset + u64::from(chunk.len))];
        let [first, last] =
            [inside.first(), inside.last()].map(|it| it.map_or(0, |it| (it.1 - chunk.offset) as usize));
        let start = first.saturating_sub(self.reach(raw[..first].iter().rev()));
        let len = last + self.reach(raw[last..].iter()) - start;
        start as u32..raw.len().min(start + len.next_multiple_of(VALUE_BYTES)) as u32
    }

    /// How far a sample goes into these bytes. Anyone could guess a value that is repeated, so it goes past those: at
    /// the start, and also after a few others, such as a short header.
    fn reach<'a>(&self, bytes: impl Iterator<Item = &'a u8> + Clone) -> usize {
        let pairs = bytes.clone().zip(bytes.skip(VALUE_BYTES)).enumerate();
        let mut fresh = pairs.filter(|(_, (one, other))| one != other).map(|it| it.0);
        let padding = fresh.next().unwrap_or(0) / VALUE_BYTES * VALUE_BYTES;
        let enough = fresh.take(self.bytes / FRESH_SHARE).last().map_or(0, |at| at + VALUE_BYTES + 1);
        enough.max(padding + self.bytes)
    }
}

#[cfg(test)]
mod tests {
    use chainload_model::Digest;
    use proptest::{collection::vec, prelude::*};

    use super::*;

    #[test]
    fn a_header_and_zeros_are_no_sample() {
        let raw = [&b"a header that anyone knows"[..], &[0; 5000], &Vec::from_iter(1..=255)].concat();
        let chunk = Chunk { file: 0, offset: 0, len: raw.len() as u32, hash: Digest::of(&raw) };
        assert!(Sampler { edges: Vec::new(), bytes: 1024 }.choose(&chunk, &raw).end > 5200);
    }

    proptest! {
        #[test]
        fn a_sample_has_more_than_padding_of_every_tensor_in_its_chunk(
            tensors in vec((0..900usize, 1..2000usize, 0..900usize), 1..5),
        ) {
            let (mut raw, mut edges, mut secrets) = (Vec::new(), Vec::new(), Vec::new());
            for (before, len, after) in tensors {
                raw.resize(raw.len() + before, 0);
                secrets.push(raw.len()..raw.len() + len);
                raw.extend((0..len).map(|at| (1 + at % 251) as u8).chain(vec![0; after]));
                edges.push((3, 70 + raw.len() as u64));
            }
            let chunk = Chunk { file: 3, offset: 70, len: raw.len() as u32, hash: Digest::of(&raw) };
            let sample = Sampler { edges, bytes: 256 }.choose(&chunk, &raw);
            for secret in secrets {
                let sampled = secret.clone().filter(|&at| sample.contains(&(at as u32))).count();
                prop_assert!(sampled >= secret.len().min(240));
            }
        }
    }
}
