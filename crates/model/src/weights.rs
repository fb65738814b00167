//! Which files an engine can start without.

use crate::{ChunkSet, FileEntry, Manifest};

/// About twice the largest tokenizers. No list of endings is ever complete.
const MAX_SETTINGS_BYTES: u64 = 64 << 20;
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
    "engine",
    "ot",
    "tflite",
];

impl FileEntry {
    /// Weights go by their size, and by their endings. To take another file for weights is safe, since opening it waits.
    pub fn is_weights(&self) -> bool {
        self.size > MAX_SETTINGS_BYTES
            || self.path.rsplit_once('.').is_some_and(|(_, ending)| ENDINGS.contains(&ending))
    }
}

impl Manifest {
    /// The first file that an early start still waits for.
    pub fn first_besides_weights(&self, missing: &ChunkSet) -> Option<&FileEntry> {
        let id = self.chunks_besides_weights().common(missing).iter().next()?;
        Some(&self.files()[self.chunk(id).file])
    }

    /// The chunks of every file but the weights, which an early start waits for.
    pub fn chunks_besides_weights(&self) -> ChunkSet {
        let others = self.files().iter().enumerate().filter(|(_, entry)| !entry.is_weights());
        others.flat_map(|(file, _)| self.chunks_of_file(file)).collect()
    }
}
