//! One chunk's patch.
//!
//! ```text
//! patch = its witness; and then, encrypted: its runs, each with the length of its bytes; and those bytes
//! ```
//!
//! A run is not spelt out if it just goes on from the one before.
//! A run's bytes are its changes, or the run itself if it has no source. Changes can be undone, so a patch would show
//! its base to whoever has the new version. Its key therefore depends on the *witness*: the base's run that changes most.

use std::ops::Range;

use chainload_model::ChunkId;
use serde::{Deserialize, Serialize};

use crate::{Lanes, changes::Encoder};

/// A run is read, changed and hashed while a core's own cache holds it.
pub const RUN_BYTES: u32 = 64 << 10;

/// Encrypts a chunk's patch, and decrypts it alike.
pub trait Cipher: Send + Sync {
    fn apply_to_patch(&self, chunk: ChunkId, witness: &[u8], bytes: &mut [u8]);
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    /// From 1 to [`RUN_BYTES`].
    pub len: u32,
    pub source: Option<Source>,
    pub lanes: Lanes,
}

/// A place in the base. A run never leaves its chunk.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Source {
    pub chunk: ChunkId,
    pub offset: u32,
}

/// Takes a chunk's runs in order.
#[derive(Default)]
pub struct PatchWriter {
    encoder: Encoder,
    list: Vec<(Option<Run>, u32)>,
    body: Vec<u8>,
    last: Option<Run>,
    /// With the size of its changes.
    witness: Option<(usize, Run, Vec<u8>)>,
}

pub(crate) struct OpenPatch {
    bytes: Vec<u8>,
    /// Each with its offset in the chunk, and its place in `bytes`.
    runs: Vec<(u32, Run, Range<usize>)>,
}

impl Run {
    fn next(self) -> Self {
        Self {
            source: self.source.map(|it| Source { offset: it.offset.wrapping_add(self.len), ..it }),
            ..self
        }
    }
}

impl PatchWriter {
    /// `old` is unused if the run has no source.
    pub fn push(&mut self, mut run: Run, old: &[u8], new: &[u8]) {
        let before = self.body.len();
        if run.source.is_some() {
            self.encoder.encode(run.lanes, old, new, &mut self.body);
        }
        if run.source.is_none() || self.body.len() - before > new.len() {
            run.source = None;
            self.body.truncate(before);
            self.body.extend_from_slice(new);
        }
        let coded = self.body.len() - before;
        if run.source.is_some() && coded > self.witness.as_ref().map_or(0, |it| it.0) {
            self.witness = Some((coded, run, old.to_vec()));
        }
        self.list(run, coded);
    }

    /// For a run that is known to equal its source.
    pub fn push_unchanged(&mut self, run: Run) {
        self.list(run, 0);
    }

    pub fn finish(self, id: ChunkId, cipher: &dyn Cipher) -> Vec<u8> {
        let (witness, old) = self.witness.map(|(_, run, old)| (run, old)).unzip();
        let clear = postcard::to_stdvec(&witness).expect("a Vec takes any length");
        let (clear_len, mut bytes) =
            (clear.len(), postcard::to_extend(&self.list, clear).expect("a Vec takes any length"));
        bytes.extend_from_slice(&self.body);
        cipher.apply_to_patch(id, &old.unwrap_or_default(), &mut bytes[clear_len..]);
        bytes
    }

    fn list(&mut self, run: Run, coded: usize) {
        let goes_on = self.last.replace(run).map(Run::next) == Some(run);
        self.list.push(((!goes_on).then_some(run), coded as u32));
    }
}

impl OpenPatch {
    pub fn open(
        id: ChunkId,
        mut bytes: Vec<u8>,
        cipher: &dyn Cipher,
        read_base: impl FnOnce(Source, &mut [u8]) -> Option<()>,
    ) -> Option<Self> {
        let (witness, rest) = postcard::take_from_bytes::<Option<Run>>(&bytes).ok()?;
        let (clear_len, mut old) = (bytes.len() - rest.len(), Vec::new());
        if let Some(run) = witness {
            old.resize(run.len.min(RUN_BYTES) as usize, 0);
            read_base(run.source?, &mut old)?;
        }
        cipher.apply_to_patch(id, &old, &mut bytes[clear_len..]);
        let (list, body) = postcard::take_from_bytes::<Vec<(Option<Run>, u32)>>(&bytes[clear_len..]).ok()?;
        let (mut runs, mut offset, mut start) = (Vec::<(_, Run, _)>::new(), 0u32, bytes.len() - body.len());
        for (run, coded) in list {
            let (run, end) = (run.or_else(|| Some(runs.last()?.1.next()))?, start + coded as usize);
            if !(1..=RUN_BYTES).contains(&run.len)
                || end > bytes.len()
                || run.source.is_none() && coded != run.len
            {
                return None;
            }
            runs.push((offset, run, start..end));
            (offset, start) = (offset.checked_add(run.len)?, end);
        }
        Some(Self { bytes, runs })
    }

    /// The run that has this byte of the chunk, with its own offset and its bytes.
    pub fn run_at(&self, offset: u32) -> Option<(u32, Run, &[u8])> {
        let (start, run, bytes) = self.runs.get(self.runs.partition_point(|it| it.0 + it.1.len <= offset))?;
        Some((*start, *run, &self.bytes[bytes.clone()]))
    }
}
