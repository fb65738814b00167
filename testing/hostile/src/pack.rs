//! A pack's index and chunks, as a damaged store might give them.

use chainload_codec::synthetic::{Format, Weights};
use chainload_model::{Digest, FileEntry, Manifest};
use chainload_store::{PackIndex, Sink, Unpacker, pack_chunk};

use crate::Target;

pub const PACK: Target = Target { name: "pack", seeds, run: |bytes| index(bytes) || chunk(bytes) };

fn index(bytes: &[u8]) -> bool {
    let files =
        [("a", 100), ("b", 0), ("c", 300 << 20)].map(|(path, size)| FileEntry { path: path.into(), size });
    let manifest = Manifest::new(256 << 20, files.into(), vec![Digest::of(b""); 3]).expect("it is sound");
    let Ok(index) = PackIndex::decode(bytes, &manifest) else { return false };
    for (id, stretch) in (0..9).filter_map(|id| Some((id, index.find(id)?))) {
        let raw_len = manifest.chunk(id).len;
        assert!(stretch.len < raw_len && stretch.unpacks_to == Some(raw_len));
    }
    true
}

/// The size of the pieces that it arrives in, three bytes of raw length, and the chunk. The pieces must not matter.
fn chunk(bytes: &[u8]) -> bool {
    let Some((&[piece_bytes, a, b, c], packed)) = bytes.split_first_chunk() else { return false };
    let raw_len = u32::from_le_bytes([a, b, c, 0]);
    let unpack = |piece_bytes| {
        let mut unpacker = Unpacker::new(raw_len, Vec::new());
        packed.chunks(piece_bytes).for_each(|piece| unpacker.take(piece));
        unpacker.finish()
    };
    let whole @ (raw, outcome) = &unpack(usize::MAX);
    assert!(*whole == unpack(usize::from(piece_bytes) + 1));
    assert!(raw.len() == raw_len as usize || (raw.len() < raw_len as usize && outcome.is_err()));
    outcome.is_ok()
}

fn seeds() -> Vec<Vec<u8>> {
    let seed = |raw: Vec<u8>| {
        let mut seed = ((raw.len() as u32) << 8 | 6).to_le_bytes().to_vec();
        pack_chunk(&raw, &mut seed);
        seed
    };
    let weights = [Format::Bf16, Format::Fp32].map(|format| Weights::new(format).draw(4000, 1));
    weights.into_iter().chain([vec![0; 66_000]]).map(seed).chain([PackIndex::encode([70, 0, 9])]).collect()
}
