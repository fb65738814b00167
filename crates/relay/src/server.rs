//! Taking peers' calls, and handing each to the part that answers it.

use std::{
    io,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use chainload_origin::{Lender, manifests::send_manifest};
use chainload_transport::{
    Tcp,
    allowance::Use,
    protocol::{Hello, step, unless_abandoned},
};
use chainload_wire::{Connection, Listener, frame};
use futures::future::BoxFuture;

use crate::{
    context::Context, control::carrier::Carrier, index::shared_cap, input::Input, names, sessions::Sessions,
};

type Answerer = Box<dyn Fn(Vec<u8>, Instant) -> BoxFuture<'static, Vec<u8>> + Send + Sync>;

pub struct Server {
    sessions: Sessions,
    pub lender: Lender,
    pub answerer: OnceLock<Answerer>,
}

impl Server {
    pub fn new(sessions: Sessions) -> Self {
        let Context { storage, tcp, cache, .. } = &*sessions.0;
        let lender = Lender::new(storage.clone(), tcp.clone(), cache.clone());
        Self { sessions, lender, answerer: OnceLock::new() }
    }

    pub async fn serve(self: Arc<Self>, mut listener: Listener) {
        Tcp::tune(&listener);
        loop {
            tokio::spawn(answer(listener.accept().await, self.clone()));
        }
    }
}

async fn answer(mut connection: Connection, server: Arc<Server>) -> io::Result<()> {
    let Server { sessions, lender, answerer } = &*server;
    let Context { cache, caller, tcp, rdma, storage, switchboard, index, .. } = &*sessions.0;
    let peer = connection.tcp().peer_addr()?.ip();
    let open = caller.allowances.at(peer, Use::Connections).try_one()?;
    let (hello, room) = step(caller.allowances.messages(&connection)?.read(&mut connection)).await?;
    // Only a question may be of any length.
    let _room = matches!(hello, Hello::Ask(_)).then_some(room);
    let announcer = |version, by| {
        let storage = storage.clone();
        move || {
            let storage = storage.clone();
            async move { storage.retired.pass_on(version, by, &storage.caller).await }
        }
    };
    match hello {
        Hello::Control(version) => sessions.accept(version, peer, Carrier::Own(connection), open)?,
        Hello::Trunk => {
            let accept = |version, peer, strand, open| {
                _ = sessions.accept(version, peer, Carrier::Shared(strand), open)
            };
            Box::pin(switchboard.trunks.serve(connection, &accept)).await?;
        }
        Hello::Index => _ = index.send(Input::Accepted(peer, Carrier::Own(connection), open)),
        Hello::Reading => shared_cap::serve(&mut connection, caller).await?,
        Hello::Chunks { version, by, is_bulk } => {
            tcp.clone().serve(connection, (version, by, is_bulk), open, announcer(version, by)).await?;
        }
        Hello::Rdma { version, by, card } => {
            rdma.clone().serve(connection, (version, by, card), open, announcer(version, by)).await?;
        }
        Hello::Manifest(version) => {
            let _turn = caller.allowances.wait_for(&connection, Use::Manifests, 1).await?;
            let in_session = sessions.0.sessions.lock().get(&version).and_then(|it| it.manifest.clone());
            if let Some(manifest) = in_session.or_else(|| cache.manifest(version)) {
                send_manifest(&mut connection, &manifest, &tcp.sender, storage).await?;
            }
        }
        Hello::LendManifest(model) => lender.serve_manifest(&mut connection, model, sessions).await?,
        Hello::Name(model) => Box::pin(names::answer(&mut connection, &model, storage)).await?,
        Hello::Rotten(version, chunk) => {
            tracing::warn!(
                version = version.short(),
                chunk,
                "a peer says that our chunk failed its checksum"
            );
            cache.report_mismatch(version, chunk);
        }
        Hello::Retired { version, for_seconds } => {
            storage.retired.handle_word(version, Duration::from_secs(for_seconds.into()));
        }
        Hello::Lend => lender.serve(&mut connection, sessions).await?,
        Hello::Ask(question) => {
            let _turn = caller.allowances.of(&connection, Use::Questions)?.take(1).await;
            if let Some(answerer) = answerer.get() {
                let answer = answerer(question, connection.picked_up()).await;
                unless_abandoned(frame::write(&mut connection, &answer)).await?;
            }
        }
    }
    Ok(())
}

/// Each connection has one for as long as it is open, whatever it is for.
#[test]
fn the_task_of_a_connection_is_small() {
    fn bytes<F>(_: impl Fn(Connection, Arc<Server>) -> F) -> usize {
        size_of::<F>()
    }
    assert!(bytes(answer) < 20_000, "{} bytes", bytes(answer));
}
