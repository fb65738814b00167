//! Which files an engine can start without.

use crate::{ChunkSet, FileEntry, Manifest};

const ENDINGS: &[&str] = &[
    "safetensors",
    "bin",
    "gguf",
    "ggml",
    "pt",
    "pth",
    "ckpt",
    "onnx",
    "onnx_data",
    "h5",
    "msgpack",
    "npy",
    "npz",
    "tensors",
    "distcp",
];

impl FileEntry {
    /// Weights go by their endings.
    pub fn is_weights(&self) -> bool {
        self.path.rsplit_once('.').is_some_and(|(_, ending)| ENDINGS.contains(&ending))
    }
}

impl Manifest {
    /// The chunks of every file but the weights, which an early start waits for.
    pub fn chunks_besides_weights(&self) -> ChunkSet {
        let others = self.files().iter().enumerate().filter(|(_, entry)| !entry.is_weights());
        others.flat_map(|(file, _)| self.chunks_of_file(file)).collect()
    }
}
