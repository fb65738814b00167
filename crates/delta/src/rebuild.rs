//! Rebuilding a version's chunks from a base, through one difference or several.
//!
//! A run is read from the base straight into its place, and each step's changes are made there. So the versions
//! between are never whole anywhere, and their manifests are not needed.

use std::{collections::VecDeque, rc::Rc, sync::Arc};

use chainload_model::{ChunkId, Digest, Manifest, ReadChunks};

use crate::{Cipher, Run, Source, changes, patch::OpenPatch, table::find_patch};

/// A chunk draws on two of its base as a rule.
const OPEN_PATCHES_PER_STEP: usize = 4;
/// For one run of the newest version. Sound patches take a few for each step, and crafted ones could take 2¹⁶ times
/// as many with each.
const MAX_RUNS_VISITED: u32 = 4096;

pub struct Step {
    /// Of the difference's own files.
    pub manifest: Arc<Manifest>,
    pub cipher: Box<dyn Cipher>,
}

/// For one thread, which should take neighbouring chunks in order.
pub struct Rebuilder<'a> {
    /// The newest first.
    steps: &'a [Step],
    base: Digest,
    held: &'a mut dyn ReadChunks,
    /// For each step, the latest first.
    open: Vec<VecDeque<(ChunkId, Rc<OpenPatch>)>>,
    visits_left: u32,
}

impl<'a> Rebuilder<'a> {
    pub fn new(steps: &'a [Step], base: Digest, held: &'a mut dyn ReadChunks) -> Self {
        Self { steps, base, held, open: vec![VecDeque::new(); steps.len()], visits_left: 0 }
    }

    /// Fills the start of `into` with unverified bytes of a chunk, from `offset`, and says how many. `None` if
    /// something that it takes is missing or malformed.
    pub fn read(&mut self, id: ChunkId, offset: u32, into: &mut [u8]) -> Option<usize> {
        self.visits_left = MAX_RUNS_VISITED;
        self.read_some(0, id, offset, into)
    }

    fn read_some(&mut self, step: usize, id: ChunkId, offset: u32, into: &mut [u8]) -> Option<usize> {
        self.visits_left = self.visits_left.checked_sub(1)?;
        let patch = self.patch(step, id)?;
        let (start, run, coded) = patch.run_at(offset)?;
        let (skipped, len) = ((offset - start) as usize, run.len as usize);
        let count = into.len().min(len - skipped);
        if count == len {
            self.make_run(step, run, coded, &mut into[..len])?;
        } else {
            let mut whole = vec![0; len];
            self.make_run(step, run, coded, &mut whole)?;
            into[..count].copy_from_slice(&whole[skipped..][..count]);
        }
        Some(count)
    }

    fn make_run(&mut self, step: usize, run: Run, coded: &[u8], into: &mut [u8]) -> Option<()> {
        let Some(source) = run.source else {
            into.copy_from_slice(coded);
            return Some(());
        };
        self.read_all(step + 1, source, into)?;
        changes::apply(run.lanes, coded, into)
    }

    fn read_all(&mut self, step: usize, Source { chunk, offset }: Source, into: &mut [u8]) -> Option<()> {
        if step == self.steps.len() {
            return self.held.read(self.base, chunk, offset, into);
        }
        let mut done = 0;
        while done < into.len() {
            done += self.read_some(step, chunk, offset.checked_add(done as u32)?, &mut into[done..])?;
        }
        Some(())
    }

    fn patch(&mut self, step: usize, id: ChunkId) -> Option<Rc<OpenPatch>> {
        if let Some((_, patch)) = self.open[step].iter().find(|it| it.0 == id) {
            return Some(patch.clone());
        }
        let Step { manifest, cipher } = &self.steps[step];
        let bytes = find_patch(manifest, id, self.held)?;
        let patch =
            Rc::new(OpenPatch::open(id, bytes, &**cipher, |at, into| self.read_all(step + 1, at, into))?);
        self.open[step].truncate(OPEN_PATCHES_PER_STEP - 1);
        self.open[step].push_front((id, patch.clone()));
        Some(patch)
    }
}
