//! A difference's index and patches, as a damaged store might give them.

use std::sync::Arc;

use chainload_delta::{Cipher, Lanes, PatchFile, PatchWriter, Rebuilder, Run, Source, Step};
use chainload_model::{ChunkId, DifferenceName, Digest, FileEntry, Manifest, ReadChunks};
use chainload_store::Difference;

use crate::Target;

pub const DIFFERENCE: Target = Target {
    name: "difference",
    seeds,
    run: |bytes| Difference::decode(bytes, BASE).is_ok() || rebuild(bytes),
};

const BASE: Digest = Digest([7; 32]);
const CHUNK_BYTES: usize = 400;
const OLD: [u8; CHUNK_BYTES] = [0x3c; CHUNK_BYTES];

/// Or nothing would get past the cipher.
struct Clear;

struct Held<'a>(&'a [u8]);

impl Cipher for Clear {
    fn apply_to_patch(&self, _: ChunkId, _: &[u8], _: &mut [u8]) {}
}

impl ReadChunks for Held<'_> {
    fn read(&mut self, version: Digest, id: ChunkId, offset: u32, into: &mut [u8]) -> Option<()> {
        let chunk = if version == BASE { &OLD } else { self.0.chunks(CHUNK_BYTES).nth(id as usize)? };
        chunk.get(offset as usize..)?.get(..into.len()).map(|bytes| into.copy_from_slice(bytes))
    }
}

/// One file of patches, taken twice over.
fn rebuild(bytes: &[u8]) -> bool {
    let file = FileEntry { path: "0000000".into(), size: bytes.len() as u64 };
    let hashes = bytes.chunks(CHUNK_BYTES).map(Digest::of).collect();
    let manifest = Arc::new(Manifest::new(CHUNK_BYTES as u32, vec![file], hashes).expect("it is sound"));
    let (steps, mut held) =
        ([(); 2].map(|()| Step { manifest: manifest.clone(), cipher: Box::new(Clear) }), Held(bytes));
    let (mut rebuilder, mut chunk) = (Rebuilder::new(&steps, BASE, &mut held), [0; CHUNK_BYTES]);
    (0..2).all(|id| {
        let mut done = 0;
        while done < CHUNK_BYTES
            && let Some(count) = rebuilder.read(id, done as u32, &mut chunk[done..])
        {
            assert!((1..=CHUNK_BYTES - done).contains(&count));
            done += count;
        }
        done == CHUNK_BYTES
    })
}

fn seeds() -> Vec<Vec<u8>> {
    let seed = |lanes| {
        let (mut new, mut file) = (OLD, PatchFile::default());
        (0..CHUNK_BYTES).step_by(37).for_each(|at| new[at] = at as u8);
        let mut patch = PatchWriter::default();
        for (offset, new) in (8..).step_by(196).zip(new.chunks(196)) {
            let source = (new.len() == 196).then_some(Source { chunk: 1, offset });
            patch.push(Run { len: new.len() as u32, source, lanes }, &OLD[..new.len()], new);
        }
        let patch = patch.finish(0, &Clear);
        (0..2).for_each(|_| file.push(&patch));
        file.finish().1
    };
    let index = serde_json::json!([{
        "version": format!("m@{BASE}"), "base": BASE, "bytes": 1, "rebuilt_bytes": 9,
        "patches": format!("{}@{BASE}", DifferenceName { of: BASE, number: 1 }),
    }]);
    [Lanes::E4M3, Lanes::Bf16, Lanes::F32].map(seed).into_iter().chain([index.to_string().into()]).collect()
}
