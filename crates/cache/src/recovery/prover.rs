//! Hashes each file once more after it has become immutable, and leaves a [proof](crate::tiers::proofs) of that.

use std::{
    ops::Range,
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
};

use chainload_model::ChunkId;

use crate::{
    recovery::reverify::{Verifier, is_sound},
    tiers::{proofs::Proof, replica::Replica},
};

/// Some 20 ms of a core, after which the caller may find that a load needs it.
const STEP_BYTES: u64 = 64 << 20;
/// Looking at a file takes about as long as hashing this much.
const BYTES_PER_LOOK: u64 = 256 << 10;

pub struct Prover {
    verifier: Verifier,
    pass: Option<Pass>,
}

/// Once through a replica's files.
struct Pass {
    replica: Weak<Replica>,
    files: Range<usize>,
    hashing: Option<(usize, Proof, Range<ChunkId>)>,
    proved: usize,
}

impl Prover {
    pub(crate) fn new(verifier: Verifier) -> Self {
        Self { verifier, pass: None }
    }

    /// Whether a step is due.
    pub fn find_work(&mut self) -> bool {
        self.pass = self.pass.take().or_else(|| {
            let ledger = self.verifier.ledger.lock();
            let mut watched =
                ledger.entries().map(|(_, it)| &it.replica).filter(|it| !it.is_newly_adopted.load(Relaxed));
            let replica = watched.find(|it| it.immutable.take_news())?;
            Some(Pass {
                replica: Arc::downgrade(replica),
                files: replica.layout.files(),
                hashing: None,
                proved: 0,
            })
        });
        self.pass.is_some()
    }

    /// Blocks.
    pub fn step(&mut self) {
        self.pass = self.pass.take().and_then(|mut pass| {
            let replica = pass.replica.upgrade().filter(|it| it.immutable.may_be_set())?;
            let mut bytes = 0;
            while bytes < STEP_BYTES {
                bytes += pass.advance(&replica, &self.verifier)?;
            }
            Some(pass)
        });
    }
}

impl Pass {
    /// Returns what that cost, or `None` at the end. A file that fails in any way is left with no proof.
    fn advance(&mut self, replica: &Arc<Replica>, verifier: &Verifier) -> Option<u64> {
        let _visit = replica.open_files.visit().ok()?;
        let Some((file, proof, mut chunks)) = self.hashing.take() else {
            let Some(file) = self.files.next() else {
                if self.proved > 0 {
                    let (model, files) = (replica.model().short(), self.proved);
                    tracing::info!(%model, files, "verified immutable files, which the next agent need not hash");
                }
                return None;
            };
            let proof = replica.proof_to_be(file).filter(|_| !replica.has_proof(file));
            self.hashing = proof.map(|proof| (file, proof, replica.manifest.chunks_of_file(file)));
            return Some(BYTES_PER_LOOK);
        };
        let Some(id) = chunks.next() else {
            self.proved += usize::from(replica.keep_proof(file, proof).is_ok());
            return Some(0);
        };
        match is_sound(replica, id) {
            Ok(true) => self.hashing = Some((file, proof, chunks)),
            Ok(false) => verifier.suspect(replica, id),
            Err(_) => {}
        }
        Some(replica.manifest.chunk(id).len.into())
    }
}
