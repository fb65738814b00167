//! What lets the next agent take a file in memory without hashing it.
//!
//! A proof is the [fingerprint] of a file that was immutable, had no writer, and was then hashed. Nobody can
//! open such a file for writing, and lifting the flag moves its change time. So while the fingerprint is the same,
//! so are the bytes. A proof is never withdrawn: one that is stale, torn or missing just matches no file.
//!
//! Proofs follow the replica's marks, in the order of its files.

use std::{io, os::unix::fs::FileExt, time::SystemTime};

use super::{
    files::{open_existing, open_for_reading, own_file},
    folders::MARKS,
    replica::Replica,
    tracking::fingerprint,
};
use crate::ledger::layout::PROOF_BYTES;

/// Change times come from a clock that ticks at least every 10 ms. Within a tick, a second change would not show.
const TICK_SECONDS: f64 = 0.02;

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Proof([u8; PROOF_BYTES]);

impl Replica {
    /// What a hash that begins now would prove. `None` unless the file can no longer change unseen.
    pub(crate) fn proof_to_be(&self, file: usize) -> Option<Proof> {
        let now = SystemTime::UNIX_EPOCH.elapsed().ok()?.as_secs_f64();
        let (proof, changed) = self.look_at_immutable(file)?;
        ((now - changed).abs() > TICK_SECONDS && self.model_dir.is_untouched(file)).then_some(proof)
    }

    pub(crate) fn keep_proof(&self, file: usize, proof: Proof) -> io::Result<()> {
        open_existing(&self.home().join(MARKS))?.write_all_at(&proof.0, self.place_of_proof(file))
    }

    pub(crate) fn has_proof(&self, file: usize) -> bool {
        self.look_at_immutable(file).is_some_and(|(proof, _)| {
            let (marks, mut kept) = (open_for_reading(&self.home().join(MARKS)), [0; PROOF_BYTES]);
            marks.and_then(|it| it.read_exact_at(&mut kept, self.place_of_proof(file))).is_ok()
                && kept == proof.0
        })
    }

    /// With its change time. The flag is asked for last, so it was set by then, or else that time is out of date.
    fn look_at_immutable(&self, file: usize) -> Option<(Proof, f64)> {
        let place = self.model_dir.is_shown(file).then(|| self.folders.in_model(file))?;
        let found = own_file(&place).filter(|_| super::files::is_immutable(&place))?;
        let changed = found.st_ctime as f64 + found.st_ctime_nsec as f64 / 1e9;
        Some((Proof(fingerprint([found]).to_le_bytes()), changed))
    }

    fn place_of_proof(&self, file: usize) -> u64 {
        u64::from(self.manifest.chunk_count()) + (file * PROOF_BYTES) as u64
    }
}
