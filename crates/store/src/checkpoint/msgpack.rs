//! MessagePack, in which Flax saves its weights. A file is one value, and each value gives its own length.

use super::walk::{Step, number};

pub struct Msgpack {
    values_left: u64,
}

impl Msgpack {
    /// A checkpoint is a map.
    pub fn recognise(head: &[u8]) -> Option<Self> {
        matches!(head, [0x80..=0x8f | 0xde | 0xdf, ..]).then_some(Self { values_left: 1 })
    }

    /// `None` if `bytes` end too soon.
    pub fn step(&mut self, bytes: &[u8]) -> Option<Step> {
        let (&marker, rest) = bytes.split_first()?;
        let counted = |width: u8| Some((1_u64 << width, number(rest.get(..1 << width)?.iter())));
        let (skipped, inner) = match marker {
            0x00..=0x7f | 0xc0 | 0xc2 | 0xc3 | 0xe0..=0xff => (0, 0),
            0x80..=0x8f => (0, 2 * u64::from(marker & 0xf)),
            0x90..=0x9f => (0, u64::from(marker & 0xf)),
            0xa0..=0xbf => (u64::from(marker & 0x1f), 0),
            0xc1 => return Some(Step::Unknown),
            // Bytes, extensions, which have a type too, and text.
            0xc4..=0xc6 => counted(marker - 0xc4).map(|(width, len)| (width + len, 0))?,
            0xc7..=0xc9 => counted(marker - 0xc7).map(|(width, len)| (width + 1 + len, 0))?,
            0xd9..=0xdb => counted(marker - 0xd9).map(|(width, len)| (width + len, 0))?,
            // Floats, integers, and extensions of fixed sizes.
            0xca | 0xcb => (4 << (marker - 0xca), 0),
            0xcc..=0xd3 => (1 << ((marker - 0xcc) % 4), 0),
            0xd4..=0xd8 => (1 + (1 << (marker - 0xd4)), 0),
            // Arrays and maps.
            0xdc | 0xdd => counted(marker - 0xdc + 1)?,
            0xde | 0xdf => counted(marker - 0xde + 1).map(|(width, pairs)| (width, 2 * pairs))?,
        };
        self.values_left = (self.values_left - 1).saturating_add(inner);
        Some(if self.values_left == 0 { Step::Last(1 + skipped) } else { Step::Skip(1 + skipped) })
    }
}
