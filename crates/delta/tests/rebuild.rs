//! Random series of versions, in every dtype, are rebuilt exactly.

use std::{collections::HashMap, sync::Arc};

use chainload_delta::{Cipher, Matching, PatchFile, PatchWriter, Rebuilder, Step};
use chainload_model::{ChunkId, Digest, FileEntry, Manifest, ReadChunks};
use fastrand::Rng;
use proptest::prelude::*;

const DTYPES: &str = "BOOL U8 I8 F4 F8_E4M3 F8_E5M2 F8_E8M0 I16 U16 F16 BF16 I32 U32 F32 I64 U64 F64 C64";

/// A name, a dtype and bytes.
type Tensors = Vec<(String, &'static str, Vec<u8>)>;

#[derive(Default)]
struct Node(HashMap<Digest, Vec<Vec<u8>>>);

/// Right only if both sides have the same witness.
struct Scramble;

impl Cipher for Scramble {
    fn apply_to_patch(&self, chunk: ChunkId, witness: &[u8], bytes: &mut [u8]) {
        bytes.iter_mut().zip(Digest::of(witness).0).for_each(|(byte, key)| *byte ^= key ^ chunk as u8);
    }
}

impl ReadChunks for Node {
    fn read(&mut self, version: Digest, id: ChunkId, offset: u32, into: &mut [u8]) -> Option<()> {
        into.copy_from_slice(&self.0[&version][id as usize][offset as usize..][..into.len()]);
        Some(())
    }
}

impl Node {
    fn add(
        &mut self,
        files: Vec<(String, Vec<u8>)>,
        headers: Vec<Option<String>>,
        chunk_bytes: u32,
    ) -> Arc<Manifest> {
        let chunks =
            Vec::from_iter(files.iter().flat_map(|it| it.1.chunks(chunk_bytes as usize)).map(Vec::from));
        let files = files.into_iter().map(|(path, bytes)| FileEntry { path, size: bytes.len() as u64 });
        let manifest =
            Manifest::new(chunk_bytes, files.collect(), chunks.iter().map(|it| Digest::of(it)).collect());
        let manifest = manifest.unwrap().with_headers(headers).unwrap();
        self.0.insert(manifest.digest(), chunks);
        manifest.into()
    }

    /// In a new order, in new shards, and after headers of any length.
    fn save(
        &mut self,
        tensors: &mut Tensors,
        chunk_bytes: u32,
        has_headers: bool,
        rng: &mut Rng,
    ) -> Arc<Manifest> {
        rng.shuffle(tensors);
        let (mut files, mut headers) = (Vec::new(), Vec::new());
        for (number, shard) in tensors.chunks(rng.usize(1..=tensors.len())).enumerate() {
            let (mut header, mut data) =
                (serde_json::json!({"__metadata__": {"step": "1".repeat(rng.usize(..9))}}), Vec::new());
            for (name, dtype, bytes) in shard {
                header[name] = serde_json::json!({"dtype": dtype, "data_offsets": [data.len(), data.len() + bytes.len()]});
                data.extend_from_slice(bytes);
            }
            let header = header.to_string();
            files.push((
                format!("{number:02}"),
                [&header.len().to_le_bytes(), header.as_bytes(), &data].concat(),
            ));
            headers.push(has_headers.then_some(header));
        }
        self.add(files, headers, chunk_bytes)
    }

    fn step(&mut self, new: &Arc<Manifest>, base: &Arc<Manifest>, rng: &mut Rng) -> Step {
        let (matching, mut file, mut files) =
            (Matching::new(new.clone(), base.clone()), PatchFile::default(), Vec::new());
        let old = &self.0[&base.digest()];
        for (id, chunk) in (0..).zip(&self.0[&new.digest()]) {
            let (mut patch, mut rest) = (PatchWriter::default(), &chunk[..]);
            for run in matching.runs(id) {
                let new = rest.split_off(..run.len as usize).unwrap();
                patch.push(
                    run,
                    run.source.map_or(&[], |it| &old[it.chunk as usize][it.offset as usize..][..new.len()]),
                    new,
                );
            }
            file.push(&patch.finish(id, &Scramble));
            files.extend((rng.u8(..5) == 0).then(|| file.take().finish()));
        }
        files.push(file.finish());
        Step { manifest: self.add(files, Vec::new(), rng.u32(99..9999)), cipher: Box::new(Scramble) }
    }
}

fn noise(len: usize, rng: &mut Rng) -> Vec<u8> {
    let mut bytes = vec![0; len];
    rng.fill(&mut bytes);
    bytes
}

fn tensor(rng: &mut Rng) -> (String, &'static str, Vec<u8>) {
    let (dtype, most) =
        (rng.choice(Vec::from_iter(DTYPES.split(' '))).unwrap(), rng.choice([9, 999, 150_000]).unwrap());
    (rng.u64(..).to_string(), dtype, noise(rng.usize(..most), rng))
}

fn change(tensors: &mut Tensors, rng: &mut Rng) {
    for (_, dtype, bytes) in tensors.iter_mut() {
        let len = bytes.len();
        match rng.u8(..9) {
            0 => {}
            1 => *bytes = noise(len, rng),
            2 => bytes.resize(rng.usize(..=2 * len), 7),
            3 => *dtype = tensor(rng).1,
            4 => bytes.iter_mut().skip(3).step_by(rng.usize(1..9) * 4).for_each(|byte| *byte ^= 0x80),
            _ => (0..len.div_ceil(rng.choice([3, 50, 40_000]).unwrap()))
                .for_each(|_| bytes[rng.usize(..len)] ^= 1 << rng.u8(..8)),
        }
    }
    tensors.extend(rng.bool().then(|| tensor(rng)));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]
    #[test]
    fn the_last_of_any_versions_is_rebuilt_from_the_first(seed: u64, count in 1..5usize) {
        let (rng, mut node, mut steps) = (&mut Rng::with_seed(seed), Node::default(), Vec::new());
        let mut tensors = Vec::from_iter((0..rng.usize(1..9)).map(|_| tensor(rng)));
        let mut save = |node: &mut Node, rng: &mut Rng| {
            change(&mut tensors, rng);
            node.save(&mut tensors, rng.choice([4099, 65_536, 100_001, 1 << 20]).unwrap(), rng.u8(..8) > 0, rng)
        };
        let base = save(&mut node, rng);
        let mut last = base.clone();
        for _ in 0..count {
            let new = save(&mut node, rng);
            steps.insert(0, node.step(&new, &last, rng));
            last = new;
        }
        let chunks = node.0[&last.digest()].clone();
        let mut rebuilder = Rebuilder::new(&steps, base.digest(), &mut node);
        for (id, chunk) in (0..).zip(chunks) {
            let (mut rebuilt, mut done) = (vec![0; chunk.len()], 0);
            while done < chunk.len() {
                let end = chunk.len().min(done + rng.usize(1..200_000));
                done += rebuilder.read(id, done as u32, &mut rebuilt[done..end]).unwrap();
            }
            prop_assert!(rebuilt == chunk);
        }
    }
}

#[test]
fn other_shards_headers_and_chunks_cost_little() {
    let (rng, mut node) = (&mut Rng::new(), Node::default());
    let mut tensors = Vec::from_iter((0..8).map(|it| (it.to_string(), "BF16", noise(500_000, rng))));
    let base = node.save(&mut tensors, 300_001, true, rng);
    for (_, _, bytes) in &mut tensors {
        for _ in 0..5000 {
            let value = &mut bytes.as_chunks_mut().0[rng.usize(..250_000)];
            *value = u16::from_le_bytes(*value).wrapping_add(1).to_le_bytes();
        }
    }
    let new = node.save(&mut tensors, 1 << 20, true, rng);
    assert!(node.step(&new, &base, rng).manifest.total_bytes() < new.total_bytes() / 78);
}
