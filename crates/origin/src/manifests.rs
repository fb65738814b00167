//! One attempt to get a version's manifest, from a peer or from storage; and the answer to a peer's.

use std::{io, net::SocketAddr, pin::pin, time::Duration};

use chainload_chain::{Failure, Node, Reason, Source};
use chainload_hop::Sender;
use chainload_model::{Digest, Manifest, ModelRef};
use chainload_store::ManifestBuffer;
use chainload_transport::{
    allowance::{MAX_MANIFEST_BYTES, Use, give_back_after},
    protocol::{Hello, MAX_NAMES, step, unless_abandoned},
};
use chainload_wire::{Connection, frame};
use futures::future::{Either, select};
use tokio::{io::AsyncReadExt, time::timeout};

use crate::{
    recheck::{Recheck, Subject},
    storage::Storage,
    trouble::StorageFault,
};

const PIECE_BYTES: usize = 256 << 10;
/// A lender is silent while it reads a manifest. So is one with no route to storage, which holds up the next for this long.
const LENDER_PATIENCE: Duration = Duration::from_secs(10);
/// How long a manifest waits for its name's record. Without it, each node has to verify the name by itself.
const NAME_PATIENCE: Duration = Duration::from_secs(1);
const MAX_NAMES_BYTES: usize = 16 << 10;

/// A failure of `None` is worth another try.
pub async fn fetch_manifest(
    source: Source,
    model: &ModelRef,
    storage: &Storage,
) -> Result<Manifest, Option<Failure>> {
    let (peer, hello) = match source {
        Source::Peer(peer) => (peer, Hello::Manifest(model.digest)),
        Source::Lender(lender) => (lender, Hello::LendManifest(model.clone())),
        Source::Storage => return manifest_from_storage(model, storage).await,
    };
    manifest_from_peer(peer, &hello, model.digest, storage).await.map_err(|_| None)
}

pub async fn manifest_from_storage(model: &ModelRef, storage: &Storage) -> Result<Manifest, Option<Failure>> {
    let (manifest, name) = (pin!(storage.store.manifest(model)), pin!(storage.look_up_name(model)));
    let manifest = match select(manifest, name).await {
        Either::Left((Ok(manifest), name)) => {
            _ = timeout(NAME_PATIENCE, name).await;
            Ok(manifest)
        }
        Either::Left((failure, _)) => failure,
        Either::Right((_, manifest)) => manifest.await,
    };
    let manifest = manifest.map_err(|error| {
        let (fault, why) = (StorageFault::of(&error), error.to_string());
        let recheck = Recheck { store: storage.store.clone(), subject: Subject::Manifest(model.clone()) };
        storage.troubles.note_failed_read(recheck, fault, &why);
        match fault {
            StorageFault::Unreachable => None,
            StorageFault::Missing => Some(Failure::UnknownVersion(why)),
            StorageFault::Denied | StorageFault::WrongBytes => {
                Some(Failure::BadManifest(Reason { text: why, is_denial: fault == StorageFault::Denied }))
            }
        }
    })?;
    storage.troubles.handle_good_read();
    Ok(manifest)
}

async fn manifest_from_peer(
    peer: SocketAddr,
    hello: &Hello,
    version: Digest,
    storage: &Storage,
) -> io::Result<Manifest> {
    let mut connection = storage.caller.call(peer, hello).await?;
    let silence = if matches!(hello, Hello::LendManifest(_)) { LENDER_PATIENCE } else { Node::STALL };
    let len = timeout(silence, connection.read_u32_le()).await??.min(Manifest::MAX_ENCODED_BYTES as u32);
    let (mut body, mut bytes) = (connection.take(len.into()), ManifestBuffer::default());
    let mut piece = Vec::with_capacity(PIECE_BYTES);
    while step(body.read_buf(&mut piece)).await? > 0 {
        bytes.push(&piece)?;
        piece.clear();
    }
    let manifest = Manifest::decode(&bytes, version).map_err(io::Error::other)?;
    // The manifest is of use without them.
    let names: Vec<String> = step(frame::read(body.get_mut(), MAX_NAMES_BYTES)).await.unwrap_or_default();
    let models = names.iter().take(MAX_NAMES).filter_map(|name| format!("{name}@{version}").parse().ok());
    models.for_each(|model| storage.names.insert(model));
    Ok(manifest)
}

pub async fn send_manifest(
    connection: &mut Connection,
    manifest: &Manifest,
    sender: &Sender,
    storage: &Storage,
) -> io::Result<()> {
    let paths = manifest.files().iter().map(|file| file.path.len()).sum::<usize>();
    let size = manifest.chunk_count() as usize * size_of::<Digest>() + paths + manifest.header_bytes();
    let room = storage
        .caller
        .allowances
        .wait_for(connection, Use::ManifestBytes, size.min(MAX_MANIFEST_BYTES as usize) as u32)
        .await?;
    let mut bytes = manifest.encode();
    bytes.splice(..0, (bytes.len() as u32).to_le_bytes());
    let names = storage.names.of(manifest.digest()).into_iter().take(MAX_NAMES).map(|it| it.name);
    frame::encode(&Vec::from_iter(names), &mut bytes);
    let sent = unless_abandoned(sender.send_bytes(connection, &bytes)).await;
    give_back_after(Duration::from_secs(1), room);
    sent
}
