//! The lengths of a version's chunks, for a planner that has no manifest.

use chainload_model::{ChunkId, Manifest};
use serde::{Deserialize, Serialize};

use super::bounds::{self, MAX_KEYS};

/// Runs of chunks: where each ends, and their length. With very many files, neighbouring runs share their mean.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sizes(#[serde(with = "bounds::keys")] Vec<(ChunkId, u32)>);

impl Sizes {
    pub fn new(manifest: &Manifest) -> Self {
        // Each one's chunks, and their bytes.
        let mut runs = Vec::<(u32, u64)>::new();
        let whole = u64::from(manifest.chunk_bytes());
        for size in manifest.files().iter().map(|file| file.size) {
            runs.extend((size >= whole).then_some(((size / whole) as u32, size - size % whole)));
            runs.extend((size % whole > 0).then_some((1, size % whole)));
        }
        let mut end = 0;
        let merge = |runs: &[(u32, u64)]| {
            let (count, bytes) = runs.iter().fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
            end += count;
            (end, bytes.div_ceil(count.into()) as u32)
        };
        Self(runs.chunks(runs.len().div_ceil(MAX_KEYS).max(1)).map(merge).collect())
    }

    pub fn of(&self, chunk: ChunkId) -> u64 {
        self.0.get(self.0.partition_point(|&(end, _)| end <= chunk)).map_or(0, |&(_, len)| len.into())
    }
}

#[cfg(test)]
mod tests {
    use chainload_model::{Digest, FileEntry};

    use super::*;

    #[test]
    fn lengths_are_exact_for_few_files_and_add_up_for_many() {
        let mut rng = fastrand::Rng::with_seed(1);
        for count in [0, 1, 500, 20_000] {
            let file =
                |number| FileEntry { path: format!("{number:05}"), size: rng.u64(..5000) >> rng.u32(..12) };
            let files = Vec::from_iter((0..count).map(file));
            let chunks = files.iter().map(|it| it.size.div_ceil(1024)).sum::<u64>() as u32;
            let manifest = Manifest::new(1024, files, vec![Digest::of(b""); chunks as usize]).unwrap();
            let sizes = Sizes::new(&manifest);
            let over = (0..chunks).map(|it| sizes.of(it)).sum::<u64>() - manifest.total_bytes();
            assert!(sizes.0.len() <= MAX_KEYS && over <= chunks.into());
            assert!(count > 500 || (0..chunks).all(|it| sizes.of(it) == u64::from(manifest.chunk(it).len)));
        }
    }
}
