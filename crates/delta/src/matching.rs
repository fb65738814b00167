//! Where in the base each byte of a new version comes from.
//!
//! A tensor comes from the one with its name and dtype: in the same file, or else in the same folder, or else anywhere.
//! Every other byte comes from the same place in the file of the same path.

use std::{collections::HashMap, sync::Arc};

use chainload_model::{Chunk, ChunkId, Digest, Manifest};

use crate::{
    Lanes, RUN_BYTES, Run, Source,
    tensors::{Tensor, tensors},
};

pub struct Matching {
    new: Arc<Manifest>,
    base: Arc<Manifest>,
    /// For each new file, in order, with no gaps.
    stretches: Vec<Vec<Stretch>>,
    base_chunks: HashMap<Digest, ChunkId>,
}

struct Stretch {
    start: u64,
    end: u64,
    /// A file of the base, and an offset in it.
    from: Option<(usize, u64)>,
    lanes: Lanes,
}

impl Matching {
    pub fn new(new: Arc<Manifest>, base: Arc<Manifest>) -> Self {
        let (mut new_tensors, base_tensors) = (tensors(&new), tensors(&base));
        let by_key: HashMap<_, _> =
            base_tensors.iter().flat_map(|it| keys(&base, it).map(|key| (key, it))).collect();
        let base_chunks = (0..base.chunk_count()).map(|id| (base.chunk(id).hash, id)).collect();
        let stretches = new.files().iter().map(|_| Vec::new()).collect();
        let mut matching = Self { new: new.clone(), base: base.clone(), stretches, base_chunks };
        new_tensors.sort_by_key(|it| (it.file, it.bytes.start));
        for tensor @ Tensor { file, bytes, dtype, .. } in &new_tensors {
            if bytes.start >= matching.end_of(*file) {
                matching.match_by_path(*file, bytes.start);
                let old = keys(&new, tensor).iter().find_map(|key| by_key.get(key));
                matching.extend(
                    *file,
                    bytes.end,
                    old.map(|it| (it.file, it.bytes.clone())),
                    Lanes::of(dtype),
                );
            }
        }
        new.files().iter().enumerate().for_each(|(file, entry)| matching.match_by_path(file, entry.size));
        matching
    }

    /// Whether the base has this very chunk.
    pub fn is_unchanged(&self, id: ChunkId) -> bool {
        self.base_chunks.contains_key(&self.new.chunk(id).hash)
    }

    /// They cover the chunk, in order. They are counted off from each tensor's start, so those of successive versions line up.
    pub fn runs(&self, id: ChunkId) -> Vec<Run> {
        let Chunk { file, offset, len, hash } = self.new.chunk(id);
        let (mut at, end, mut runs) = (offset, offset + u64::from(len), Vec::new());
        let twin =
            self.base_chunks.get(&hash).map(|&twin| self.base.chunk(twin)).filter(|twin| twin.len == len);
        let twin = twin.map(|it| Stretch {
            start: offset,
            end,
            from: Some((it.file, it.offset)),
            lanes: Lanes::E4M3,
        });
        let stretches = &self.stretches[file];
        while at < end {
            let stretch = twin.as_ref().unwrap_or(&stretches[stretches.partition_point(|it| it.end <= at)]);
            let (inside, width) = (at - stretch.start, stretch.lanes.bytes());
            let source = stretch.from.map(|(file, start)| self.base.chunk_at(file, start + inside));
            let source = source.map(|(chunk, offset)| Source { chunk, offset });
            let in_run = (inside % u64::from(RUN_BYTES)) as u32;
            let room = ((end.min(stretch.end) - at) as u32).min(RUN_BYTES - in_run);
            let room = source.map_or(room, |it| room.min(self.base.chunk(it.chunk).len - it.offset));
            // A value that a chunk's edge cuts in two goes byte by byte.
            let (len, lanes) = match in_run % width {
                0 if room >= width => (room / width * width, stretch.lanes),
                cut => (room.min(width - cut), Lanes::E4M3),
            };
            runs.push(Run { len, source, lanes });
            at += u64::from(len);
        }
        runs
    }

    fn end_of(&self, file: usize) -> u64 {
        self.stretches[file].last().map_or(0, |it| it.end)
    }

    /// Most weights in other formats have two bytes, and are aligned in their files.
    fn match_by_path(&mut self, file: usize, end: u64) {
        let old = self.base.find(&self.new.files()[file].path);
        self.extend(
            file,
            end,
            old.map(|old| (old, self.end_of(file)..self.base.files()[old].size)),
            Lanes::Bf16,
        );
    }

    /// What `from` is too short for comes from nowhere.
    fn extend(&mut self, file: usize, end: u64, from: Option<(usize, std::ops::Range<u64>)>, lanes: Lanes) {
        let start = self.end_of(file);
        let middle = end.min(start + from.as_ref().map_or(0, |(_, it)| it.end.saturating_sub(it.start)));
        let from = from.map(|(file, bytes)| (file, bytes.start));
        let both =
            [Stretch { start, end: middle, from, lanes }, Stretch { start: middle, end, from: None, lanes }];
        self.stretches[file].extend(both.into_iter().filter(|it| it.start < it.end));
    }
}

/// The narrowest first.
fn keys<'a>(manifest: &'a Manifest, tensor: &'a Tensor) -> [(Option<&'a str>, &'a str, &'a str); 3] {
    let path = manifest.files()[tensor.file].path.as_str();
    let folder = &path[..path.rfind('/').map_or(0, |at| at + 1)];
    [Some(path), Some(folder), None].map(|scope| (scope, tensor.name.as_str(), tensor.dtype.as_str()))
}
