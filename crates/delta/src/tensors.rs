//! Where a version's tensors lie, by the safetensors headers in its manifest.

use std::{collections::BTreeMap, ops::Range};

use chainload_model::Manifest;
use serde::Deserialize;

/// A header's length, which comes before it.
const PREFIX_BYTES: u64 = 8;

#[derive(Clone, Debug)]
pub struct Tensor {
    pub name: String,
    /// As safetensors spells it.
    pub dtype: String,
    pub file: usize,
    /// Inside the file, and never empty.
    pub bytes: Range<u64>,
}

#[derive(Deserialize)]
struct Entry {
    dtype: Option<String>,
    data_offsets: Option<(u64, u64)>,
}

/// By file, and then by name. What a header gets wrong is left out.
pub fn tensors(manifest: &Manifest) -> Vec<Tensor> {
    let of_file = |file: usize| {
        let header = manifest.header(file).unwrap_or_default();
        let entries: BTreeMap<String, Option<Entry>> = serde_json::from_str(header).unwrap_or_default();
        let in_file = |offset: u64| offset.checked_add(PREFIX_BYTES + header.len() as u64);
        entries.into_iter().filter_map(move |(name, entry)| {
            let Entry { dtype, data_offsets } = entry?;
            let bytes = in_file(data_offsets?.0)?..in_file(data_offsets?.1)?;
            let is_sound = !bytes.is_empty() && bytes.end <= manifest.files()[file].size;
            is_sound.then_some(Tensor { name, dtype: dtype?, file, bytes })
        })
    };
    (0..manifest.files().len()).flat_map(of_file).collect()
}
