//! Verifying a name: a store must have its record, as this node or a peer sees now or has seen before.
//!
//! A manifest travels with its sender's verified names, so a mass restart asks nobody. This is for any other name.

use std::{collections::BTreeSet, future::ready, io, net::SocketAddr, time::Duration};

use chainload_chain::Node;
use chainload_model::ModelRef;
use chainload_origin::{
    Storage, StorageFault,
    recheck::{Recheck, Subject},
};
use chainload_store::StoreError;
use chainload_transport::{
    allowance::Use,
    protocol::{Hello, step},
};
use chainload_wire::{Connection, frame};
use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use crate::membership::Membership;

/// Of our own domain, and as many of others, since a domain may share its mirror. Each may read storage once.
const MOST_ASKED: usize = 64;
/// Of each of the two. Where few mirrors lag, the first to be asked are enough.
const ASKED_AT_ONCE: usize = 8;
/// Between tries of a store that is down. It is also the store's head start on the peers.
const PAUSE: Duration = Duration::from_secs(1);
/// Between rounds of questions to peers, whose pauses double.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

/// It fails only if our store refuses for good and no peer knows better. An outage is waited out.
pub async fn verify(
    model: &ModelRef,
    waits_for: impl Fn(String),
    storage: &Storage,
    membership: &Membership,
) -> Result<(), StoreError> {
    if storage.names.contains(model) {
        return Ok(());
    }
    waits_for("storage or a peer to verify its name".into());
    let from_store = async {
        loop {
            let Err(error) = storage.look_up_name(model).await else { return Ok(()) };
            // A typo is no trouble with storage.
            if !error.is_not_found() {
                let recheck =
                    Recheck { store: storage.store.clone(), subject: Subject::Record(model.clone()) };
                storage.troubles.note_failed_read(recheck, StorageFault::of(&error), &error.to_string());
            }
            if error.is_permanent() {
                return Err(error);
            }
            waits_for(format!("storage, which cannot be read ({}: {error})", storage.store));
            sleep(PAUSE).await;
        }
    };
    let from_peers = async {
        let mut pause = PAUSE;
        loop {
            sleep(pause).await;
            if ask_peers(model, storage, membership).await {
                return;
            }
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    };
    let outcome = tokio::select! {
        outcome = from_store => outcome,
        () = from_peers => Ok(()),
    };
    if outcome.is_err() && ask_peers(model, storage, membership).await { Ok(()) } else { outcome }
}

async fn ask_peers(model: &ModelRef, storage: &Storage, membership: &Membership) -> bool {
    let view = membership.view.borrow().clone().unwrap_or_default();
    let mut listed = BTreeSet::from([storage.caller.me]);
    let answers = stream::select_all([view.members, view.seats].map(|peers| {
        let mut peers = Vec::from_iter(peers.iter().map(|it| it.addr).filter(|&it| listed.insert(it)));
        fastrand::shuffle(&mut peers);
        stream::iter(peers)
            .take(MOST_ASKED)
            .map(|peer| ask(peer, model, storage))
            .buffer_unordered(ASKED_AT_ONCE)
    }));
    let is_verified = timeout(Node::INQUIRY, answers.any(|it| ready(it.unwrap_or(false)))).await == Ok(true);
    if is_verified {
        storage.names.insert(model.clone());
    }
    is_verified
}

async fn ask(peer: SocketAddr, model: &ModelRef, storage: &Storage) -> io::Result<bool> {
    let _room = storage.caller.room_for_stream(1)?;
    frame::read(&mut storage.caller.call(peer, &Hello::Name(model.clone())).await?, 1).await
}

pub async fn answer(connection: &mut Connection, model: &ModelRef, storage: &Storage) -> io::Result<()> {
    let allowance = storage.caller.allowances.of(connection, Use::Names)?;
    let in_turn = async {
        let _turn = allowance.take(1).await;
        storage
            .look_up_name(model)
            .await
            .inspect_err(|error| tracing::info!("cannot verify a peer's name: {error}"))
    };
    // Lookups in a store that hangs may have all the turns.
    let is_verified = storage.names.contains(model) || timeout(Node::INQUIRY, in_turn).await?.is_ok();
    step(frame::write(connection, &is_verified)).await
}
