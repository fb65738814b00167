//! Bytes whose only use is to be timed.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Visitor};

/// So many zeros. They exist only on the wire, and are copied there at once, so that the link sets their pace.
#[derive(Clone, Copy, Debug)]
pub struct Ballast(pub u32);

impl Ballast {
    /// A message of a few bytes asks for this, so it is no more than half of a usual chunk.
    pub const MAX_BYTES: u32 = 2 << 20;
}

impl Serialize for Ballast {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&vec![0; self.0.min(Self::MAX_BYTES) as usize])
    }
}

impl<'de> Deserialize<'de> for Ballast {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_bytes(Self(0))
    }
}

impl Visitor<'_> for Ballast {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("bytes")
    }

    fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Self, E> {
        Ok(Self(bytes.len().try_into().unwrap_or(u32::MAX)))
    }
}
