//! A reader's own proof of its files, for when no agent can give one.

use std::{fs::File, num::NonZero, os::unix::fs::FileExt, path::Path, thread};

use chainload_model::{ChunkId, Manifest, VerifiedChunk};

use crate::{
    Lease,
    early::{
        files::names_in,
        gate::{has_arrived, target_in_a_gate},
    },
    last_look::seems_changed,
};

/// Each thread holds one chunk, and this is the largest that there is.
const MOST_BUFFERED_BYTES: usize = Manifest::MAX_CHUNK_BYTES as usize;

impl Lease {
    /// The file that is locked, which lies in the version's own tier.
    pub fn lock_path(&self) -> &Path {
        &self.lock_path
    }

    /// Whether the directory holds just the files that it should, with the manifest's bytes. It needs no agent, and
    /// every core until `is_wanted` says no. Files that a gate still holds back are left to the gate.
    pub fn hashes_to(&self, manifest: &Manifest, is_wanted: &(dyn Fn() -> bool + Sync)) -> bool {
        let entries = manifest.files();
        let mut files = match self.last_look.part.as_ref().map(|part| part.resolve(manifest)) {
            Some(Ok(part)) => part.files().to_vec(),
            Some(Err(_)) => return false,
            None => (0..entries.len()).collect(),
        };
        let mut names = names_in(self.path()).unwrap_or_default();
        names.sort();
        if !names.iter().eq(files.iter().map(|&file| &entries[file].path)) {
            return false;
        }
        let place = |file: usize| self.path().join(&entries[file].path);
        let is_gated = target_in_a_gate(self.path()).is_some();
        files.retain(|&file| !is_gated || has_arrived(&place(file)));

        let are_sound = &|share: &[ChunkId]| {
            let mut bytes = Vec::new();
            share.iter().map(|&id| manifest.chunk(id)).all(|chunk| {
                bytes.resize(chunk.len as usize, 0);
                let read = |file: File| file.read_exact_at(&mut bytes, chunk.offset);
                is_wanted()
                    && File::open(place(chunk.file)).and_then(read).is_ok()
                    && VerifiedChunk::check(&bytes, chunk.hash).is_ok()
            })
        };
        let chunks = Vec::from_iter(files.iter().flat_map(|&file| manifest.chunks_of_file(file)));
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        let threads = cores.min(MOST_BUFFERED_BYTES / manifest.chunk_bytes() as usize);
        let have_right_bytes = thread::scope(|scope| {
            let begin = |share| thread::Builder::new().spawn_scoped(scope, move || are_sound(share));
            let shares = Vec::from_iter(chunks.chunks(chunks.len() / threads + 1).map(begin));
            shares.into_iter().all(|it| it.is_ok_and(|it| it.join().unwrap_or(false)))
        });
        // One may have been written while the others were hashed. A gate's times never change.
        let is_untouched = |&file: &usize| {
            place(file).metadata().is_ok_and(|it| it.len() == entries[file].size)
                && (is_gated || !seems_changed(&place(file)))
        };
        have_right_bytes && files.iter().all(is_untouched) && self.check().is_ok()
    }
}
