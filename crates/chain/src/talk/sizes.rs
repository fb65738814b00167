//! The lengths of a version's chunks, for a planner that has no manifest.

use chainload_model::{ChunkId, Manifest};
use serde::{Deserialize, Serialize};

use super::bounds;

/// Runs of chunks: where each ends, and their length.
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
        Self(runs)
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
    fn lengths_arrive_exact_for_any_number_of_files() {
        let mut rng = fastrand::Rng::with_seed(1);
        for count in [0, 1, 8000, 40_000, Manifest::MAX_FILES] {
            let file =
                |number| FileEntry { path: format!("{number:06}"), size: rng.u64(..5000) >> rng.u32(..12) };
            let files = Vec::from_iter((0..count).map(file));
            let chunks = files.iter().map(|it| it.size.div_ceil(1024)).sum::<u64>() as u32;
            let manifest = Manifest::new(1024, files, vec![Digest::of(b""); chunks as usize]).unwrap();
            let sent = postcard::to_stdvec(&Sizes::new(&manifest)).unwrap();
            let sizes: Sizes = postcard::from_bytes(&sent).unwrap();
            assert!((0..chunks).all(|chunk| sizes.of(chunk) == u64::from(manifest.chunk(chunk).len)));
        }
    }
}
