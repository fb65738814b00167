//! Which bytes of a version seal its pack.
//!
//! The seal holds if a stranger lacks even one sample. A private model is often a public one with some tensors tuned,
//! so there is a sample from the last tensor of each kind, and others at even steps through the weights.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range};

use chainload_delta::tensors;
use chainload_model::{ChunkId, ChunkSet, Manifest};

use crate::seal::{MAX_SAMPLE_BYTES, MAX_SAMPLES};

/// Each sample costs every reader of the pack a request.
const BYTES_PER_STEP: u64 = 32 << 20;
const MAX_STEPS: usize = 16;
const LEAST_SAMPLE_BYTES: u32 = 1 << 10;

/// At most one in each chunk.
pub fn choose(manifest: &Manifest) -> BTreeMap<ChunkId, Range<usize>> {
    let all = ChunkSet::all(manifest.chunk_count());
    let weights = Some(all.without(&manifest.chunks_besides_weights())).filter(|it| !it.is_empty());
    let weights = Vec::from_iter(weights.unwrap_or(all).iter());
    let steps = ((manifest.total_bytes() / BYTES_PER_STEP) as usize).clamp(2, MAX_STEPS).min(weights.len());
    let spread = (0..steps).map(|step| weights[weights.len() * (2 * step + 1) / (2 * steps)]);
    let sample = |(id, middle): (ChunkId, u32)| {
        let room = manifest.chunk(id).len;
        let len = (manifest.chunk_bytes() / 64).clamp(LEAST_SAMPLE_BYTES, MAX_SAMPLE_BYTES).min(room);
        let start = middle.saturating_sub(len / 2).min(room - len);
        (id, start as usize..(start + len) as usize)
    };
    spread.map(|id| (id, manifest.chunk(id).len / 2)).chain(one_of_each_kind(manifest)).map(sample).collect()
}

/// Whether a sample is more than a constant or padding, which anyone could guess.
pub fn is_varied(sample: &[u8]) -> bool {
    let mut is_seen = [false; 256];
    sample.iter().for_each(|&byte| is_seen[usize::from(byte)] = true);
    is_seen.iter().filter(|&&it| it).count() >= 16
}

/// The middles of tensors, as a chunk and an offset in it. Names that differ only in their numbers are of one kind.
fn one_of_each_kind(manifest: &Manifest) -> Vec<(ChunkId, u32)> {
    let mut tensors = tensors(manifest);
    let is_digit = |it: char| it.is_ascii_digit();
    tensors.sort_by_cached_key(|it| {
        Vec::from_iter(it.name.split(|it| !is_digit(it)).filter_map(|it| it.parse::<u64>().ok()))
    });
    let last = BTreeMap::from_iter(tensors.iter().map(|it| (it.name.replace(is_digit, ""), it)));
    let mut last = Vec::from_iter(last.into_values());
    last.sort_by_key(|it| Reverse(it.bytes.end - it.bytes.start));
    let largest = last.iter().take(MAX_SAMPLES - MAX_STEPS);
    largest.map(|it| manifest.chunk_at(it.file, it.bytes.start.midpoint(it.bytes.end))).collect()
}

#[cfg(test)]
mod tests {
    use chainload_model::{Digest, FileEntry};

    use super::*;

    #[test]
    fn tuning_one_kind_of_tensor_in_only_the_last_layer_changes_a_sample() {
        let (kinds, size) = (["q_proj", "k_proj", "v_proj", "up_proj"], 4096);
        let names = (0..12).flat_map(|layer| kinds.map(|kind| format!("layers.{layer}.{kind}")));
        let entry = |(at, name): (u64, _)| {
            (name, serde_json::json!({"dtype": "BF16", "data_offsets": [at * size, (at + 1) * size]}))
        };
        let header = serde_json::to_string(&BTreeMap::from_iter((0..).zip(names).map(entry))).unwrap();
        let file = FileEntry { path: "m.safetensors".into(), size: 8 + header.len() as u64 + 48 * size };
        let hashes = vec![Digest::of(b""); file.size.div_ceil(2000) as usize];
        let manifest =
            Manifest::new(2000, vec![file], hashes).unwrap().with_headers(vec![Some(header)]).unwrap();
        let starts = Vec::from_iter(
            choose(&manifest).into_iter().map(|(id, it)| manifest.chunk(id).offset + it.start as u64),
        );
        let sampled =
            tensors(&manifest).into_iter().filter(|it| starts.iter().any(|at| it.bytes.contains(at)));
        assert_eq!(sampled.filter(|it| it.name.starts_with("layers.11.")).count(), kinds.len());
    }
}
