//! The lengths of a version's chunks, for a planner that has no manifest.

use chainload_model::{ChunkId, Manifest};
use serde::{Deserialize, Serialize};

use super::bounds::{self, MAX_RUNS};

/// Runs of chunks: where each ends, and their length. With very many files, neighbouring runs go by their longest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sizes(#[serde(with = "bounds::runs")] Vec<(ChunkId, u32)>);

impl Sizes {
    pub fn new(manifest: &Manifest) -> Self {
        let (mut runs, mut end, whole) = (Vec::new(), 0, manifest.chunk_bytes());
        for size in manifest.files().iter().map(|file| file.size) {
            let (count, rest) = ((size / u64::from(whole)) as u32, (size % u64::from(whole)) as u32);
            for (count, len) in [(count, whole), (u32::from(rest > 0), rest)] {
                end += count;
                runs.extend((count > 0).then_some((end, len)));
            }
        }
        let merge = |runs: &[(ChunkId, u32)]| runs.iter().fold((0, 0), |all, it| (it.0, it.1.max(all.1)));
        Self(runs.chunks(runs.len().div_ceil(MAX_RUNS).max(1)).map(merge).collect())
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
    fn lengths_are_exact_for_few_files_and_never_too_short_for_many() {
        let mut rng = fastrand::Rng::with_seed(1);
        for count in [0, 1, 8000, 40_000] {
            let file =
                |number| FileEntry { path: format!("{number:05}"), size: rng.u64(..5000) >> rng.u32(..12) };
            let files = Vec::from_iter((0..count).map(file));
            let chunks = files.iter().map(|it| it.size.div_ceil(1024)).sum::<u64>() as u32;
            let manifest = Manifest::new(1024, files, vec![Digest::of(b""); chunks as usize]).unwrap();
            let sizes = Sizes::new(&manifest);
            let over = |chunk| sizes.of(chunk) - u64::from(manifest.chunk(chunk).len);
            let over: u64 = (0..chunks).map(over).sum();
            assert!(sizes.0.len() <= MAX_RUNS && (over == 0 || count > 8000));
        }
    }
}
