//! Taking several files in turn. The kernel lets one thread at a time write to a file, so the streams
//! of a quick link get on best in different ones.

use std::iter;

use chainload_model::{ChunkId, ChunkSet, Manifest};

/// More than a link has streams. Within each the order is kept, so a set of chunks stays a few runs.
const FILES: usize = 16;
/// Smaller chunks gain nothing, since only whole huge pages are written that way.
pub const MIN_CHUNK_BYTES: u32 = 2 << 20;

/// The first of `chunks` in one of the first few files that have any. Successive turns go round those files.
pub fn pick(chunks: &ChunkSet, manifest: &Manifest, turn: u64) -> Option<ChunkId> {
    let in_next_file =
        |&chunk: &ChunkId| chunks.range(manifest.chunks_of_file(manifest.chunk(chunk).file).end..).next();
    let firsts: Vec<_> = iter::successors(chunks.min(), in_next_file).take(FILES).collect();
    Some(firsts[turn.checked_rem(firsts.len() as u64)? as usize])
}

#[cfg(test)]
mod tests {
    use chainload_model::{Digest, FileEntry};

    use super::*;

    #[test]
    fn the_first_files_take_turns_and_each_keeps_its_order() {
        let files = (0..40).map(|file| FileEntry { path: format!("{file:02}"), size: 5 << 20 }).collect();
        let manifest = Manifest::new(1 << 20, files, vec![Digest::of(b""); 200]).unwrap();
        let mut left = ChunkSet::all(200);
        let order: Vec<_> =
            iter::from_fn(|| pick(&left, &manifest, left.len()).inspect(|&chunk| _ = left.remove(chunk)))
                .collect();

        let first_round: ChunkSet = order[..FILES].iter().copied().collect();
        assert_eq!(first_round, (0..FILES as u32).map(|file| file * 5).collect());
        assert_eq!(order.len(), 200);
        assert!((0..40).all(|file| order.iter().filter(|&chunk| chunk / 5 == file).is_sorted()));
    }
}
