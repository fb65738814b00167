//! What a safetensors header says, in bounded memory.

use std::{collections::BTreeSet, fmt};

use serde::{
    Deserialize, Deserializer,
    de::{MapAccess, Visitor},
};

/// In one file. A header can have a hundred times as many, which would take a gigabyte.
const MAX_NAMES: usize = 1 << 16;

pub struct Header {
    pub data_bytes: u64,
    /// `None` if there are too many to keep.
    pub tensors: Option<BTreeSet<String>>,
}

#[derive(Deserialize)]
struct Tensor {
    data_offsets: Option<(u64, u64)>,
}

impl<'de> Deserialize<'de> for Header {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_map(Self { data_bytes: 0, tensors: Some(BTreeSet::new()) })
    }
}

impl<'de> Visitor<'de> for Header {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("tensors by name")
    }

    fn visit_map<M: MapAccess<'de>>(mut self, mut entries: M) -> Result<Self, M::Error> {
        while let Some((name, tensor)) = entries.next_entry::<String, Option<Tensor>>()? {
            self.data_bytes = self.data_bytes.max(tensor.and_then(|it| it.data_offsets).map_or(0, |it| it.1));
            self.tensors.take_if(|names| names.insert(name) && names.len() > MAX_NAMES);
        }
        Ok(self)
    }
}
