//! Reading a version from where it was published, and its manifest from there or from a peer.
//! Each read is one attempt; the state machine decides when to try again, and who.

use std::{io, net::SocketAddr, sync::Arc};

use chainload_chain::{Failure, Outcome, Source};
use chainload_model::{Digest, Manifest, ModelRef};
use chainload_store::StoreError;
use tokio::{io::AsyncReadExt, sync::OnceCell};

use crate::{
    RelayError, Shared,
    job::Job,
    lending::Lenders,
    protocol::{Hello, step},
};

/// Copying and hashing more than this would hold up the agent's own thread.
const INLINE_BYTES: usize = 512 << 10;

/// One load's way to storage.
pub struct Origin {
    model: ModelRef,
    folder: OnceCell<String>,
    lenders: Lenders,
}

impl Origin {
    pub fn new(model: ModelRef) -> Self {
        Self { model, folder: OnceCell::new(), lenders: Lenders::default() }
    }

    pub async fn read(self: Arc<Self>, source: Source, file: String, mut job: Job, shared: Arc<Shared>) {
        let path = match self.folder.get_or_try_init(|| shared.store.locate(&self.model)).await {
            Ok(folder) if folder.is_empty() => file,
            Ok(folder) => format!("{folder}/{file}"),
            // The name may be this reader's own mistake, so other loads of the version go on.
            Err(error) if error.is_not_found() => {
                return job.fail_load(RelayError::UnknownVersion(error.to_string()));
            }
            Err(error) => return job.outcome = outcome_of(&error),
        };
        if let Source::Lender(lender) = source {
            if let Err(error) = self.lenders.borrow(lender, path, &mut job, &shared).await {
                tracing::debug!(%lender, "a lender failed: {error}");
            }
            return;
        }
        let bytes = match shared.store.read(&path, job.chunk.offset, job.chunk.len).await {
            Ok(bytes) => bytes,
            Err(error) => return job.outcome = outcome_of(&error),
        };
        let is_small = bytes.len() <= INLINE_BYTES;
        let mut land = move || {
            job.copy_from(&bytes);
            if job.outcome == Outcome::Corrupt {
                job.outcome = wrong_bytes(&path, job.chunk.offset);
            }
        };
        if is_small { land() } else { drop(tokio::task::spawn_blocking(land)) }
    }
}

pub fn outcome_of(error: &StoreError) -> Outcome {
    tracing::warn!("{error}");
    if error.is_permanent() { Outcome::BadSource(error.to_string()) } else { Outcome::Failed }
}

pub fn wrong_bytes(path: &str, offset: u64) -> Outcome {
    Outcome::BadSource(format!("{path} has changed since it was published (in the chunk at byte {offset})"))
}

/// A failure of `None` is worth another try.
pub async fn fetch_manifest(
    source: Source,
    model: &ModelRef,
    shared: &Shared,
) -> Result<Manifest, Option<Failure>> {
    if let Source::Peer(peer) = source {
        return manifest_from_peer(peer, model.digest, shared).await.map_err(|_| None);
    }
    shared.store.manifest(model).await.map_err(|error| match error.to_string() {
        why if error.is_not_found() => Some(Failure::UnknownVersion(why)),
        why if error.is_permanent() => Some(Failure::BadManifest(why)),
        _ => None,
    })
}

async fn manifest_from_peer(peer: SocketAddr, version: Digest, shared: &Shared) -> io::Result<Manifest> {
    let mut connection = step(shared.call(peer, &Hello::Manifest(version))).await?;
    let len = step(connection.read_u32_le()).await?.min(Manifest::MAX_ENCODED_BYTES as u32);
    let (mut body, mut bytes) = (connection.take(len.into()), Vec::new());
    while step(body.read_buf(&mut bytes)).await? > 0 {}
    Manifest::decode(&bytes, version).map_err(io::Error::other)
}
