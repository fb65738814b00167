//! Bytes sent over loopback to a live listener, dialer and relay.

use std::{net::SocketAddr, time::Duration};

use chainload_cache::{Placement, Tier};
use chainload_chain::{Level, Message};
use chainload_registry::View;
use chainload_relay::{Hello, Relay, TrunkFrame};
use chainload_store::Store;
use chainload_wire::{Dialer, Listener, Secret, Security};
use tempfile::TempDir;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    runtime::Runtime,
    sync::watch,
};

use crate::{Target, decoders::framed, fleet, runtime, sample};

pub const HANDSHAKE: Target = Target { name: "handshake", seeds: handshake_seeds, run: handshake };
pub const RELAY: Target = Target { name: "relay", seeds: relay_seeds, run: relay };

/// Once we have hung up, nobody has a reason to keep us waiting.
pub const HANG: Duration = Duration::from_secs(30);

thread_local! {
    static RIG: Rig = Rig::new();
}

struct Rig {
    /// Admits nobody that we send, since the bytes do not know the secret.
    guarded: SocketAddr,
    impostor: TcpListener,
    relay: SocketAddr,
    dialer: Dialer,
    _views: watch::Sender<Option<View>>,
    runtime: Runtime,
    _root: TempDir,
}

impl Rig {
    fn new() -> Self {
        let (runtime, root) = (runtime(), TempDir::new().expect("a temporary directory"));
        let security = Security::new(Some(Secret::new(b"the secret of this cluster")), None).expect("no TLS");
        let (anywhere, dialer) = (SocketAddr::from(([127, 0, 0, 1], 0)), Dialer::new(security.clone(), None));
        let bind = || Listener::bind(anywhere, security.clone()).expect("a port");
        let (guarded, impostor, relay, views) = runtime.block_on(async {
            let mut listener = bind();
            let guarded = listener.local_addr();
            tokio::spawn(async move {
                listener.accept().await;
                panic!("a stranger was admitted");
            });

            let cache = sample::open_cache(root.path());
            sample::load(&cache, Placement::Only(Tier::Ram)).await;
            let stored = root.path().join("store");
            std::fs::create_dir_all(stored.join("m/b")).expect("room");
            for (path, bytes) in sample::FILES {
                std::fs::write(stored.join("m").join(path), bytes).expect("room");
            }
            let store = Store::open(&stored.to_string_lossy()).expect("a directory");
            store.publish("m", "m", &Default::default(), 4, |_, _| {}).await.expect("a writable store");
            store.locate(&sample::lent_model()).await.expect("it is the cached version");
            let listener = bind();
            let relay = listener.local_addr();
            // Without a view it makes no plans, so it never calls an address that the bytes name.
            let (views, view) = watch::channel(None);
            Relay::start(
                relay,
                sample::relay_config(),
                async { listener },
                dialer.clone(),
                cache,
                store,
                view,
            )
            .answer_with(|question, _| Box::pin(async { question }));
            (guarded, TcpListener::bind(anywhere).await.expect("a port"), relay, views)
        });
        Self { guarded, impostor, relay, dialer, _views: views, runtime, _root: root }
    }

    /// Has the real dialer call a listener that says `bytes`. Returns what the dialer said.
    async fn impersonate(&self, bytes: &[u8]) -> Vec<u8> {
        let answer = async { exchange(self.impostor.accept().await.expect("a caller").0, bytes).await };
        let dial = async { self.dialer.dial(self.impostor.local_addr().expect("bound")).await.is_ok() };
        let (heard, trusted) = tokio::join!(answer, dial);
        assert!(!trusted, "an impostor was trusted");
        heard
    }
}

/// Says everything, hangs up, and returns the answer.
async fn exchange(stream: impl AsyncRead + AsyncWrite, bytes: &[u8]) -> Vec<u8> {
    let ((mut reader, mut writer), mut answer) = (tokio::io::split(stream), Vec::new());
    let say = async { writer.write_all(bytes).await.and(writer.shutdown().await) };
    let both = async { tokio::join!(say, reader.read_to_end(&mut answer)) };
    _ = tokio::time::timeout(HANG, both).await.expect("the other end hangs");
    answer
}

fn handshake(bytes: &[u8]) -> bool {
    RIG.with(|rig| {
        rig.runtime.block_on(async {
            rig.impersonate(bytes).await;
            !exchange(TcpStream::connect(rig.guarded).await.expect("a listener"), bytes).await.is_empty()
        })
    })
}

/// A recorded client hello, alone and followed by a guess at the proof.
fn handshake_seeds() -> Vec<Vec<u8>> {
    let client_hello = RIG.with(|rig| rig.runtime.block_on(rig.impersonate(b"")));
    vec![client_hello.repeat(2), client_hello]
}

/// From a peer that knows the secret.
fn relay(bytes: &[u8]) -> bool {
    RIG.with(|rig| {
        rig.runtime.block_on(async {
            let connection = rig.dialer.dial(rig.relay).await.expect("the relay still answers");
            // Most control messages get no answer, and nor does a report of rot or of a retirement.
            !exchange(connection, bytes).await.is_empty()
                || bytes.starts_with(&framed(&Hello::Control(sample::manifest().digest())))
                || bytes.starts_with(&framed(&Hello::Index))
                || bytes.starts_with(&framed(&Hello::Trunk))
                || bytes == framed(&Hello::Rotten(sample::manifest().digest(), 0))
                || bytes == framed(&Hello::Retired { version: sample::manifest().digest(), for_seconds: 1 })
        })
    })
}

fn relay_seeds() -> Vec<Vec<u8>> {
    let version = sample::manifest().digest();
    let numbers = [0u32, 14 | 1 << 31, 15].map(u32::to_le_bytes).concat();
    let (model, by) = (sample::lent_model(), std::net::SocketAddr::from(([127, 0, 0, 1], 1)));
    let errand = |id: u32| [framed(&Hello::Lend), framed(&(&model, id, true, false, true, by))].concat();
    let mut seeds = vec![
        framed(&Hello::Manifest(version)),
        [framed(&Hello::Chunks { version, by, is_bulk: false }), numbers.clone()].concat(),
        [framed(&Hello::Chunks { version, by, is_bulk: true }), numbers].concat(),
        framed(&Hello::Ask(vec![1, 2, 3])),
        framed(&Hello::Rotten(version, 0)),
        framed(&Hello::Retired { version, for_seconds: 1 }),
        framed(&Hello::LendManifest(model.clone())),
        framed(&Hello::Name(model.clone())),
        framed(&Hello::Reading),
        framed(&Hello::Rdma { version, by, card: 0 }),
        errand(0),
        errand(1 << 20),
    ];
    let control = |message| [framed(&Hello::Control(version)), framed(message)].concat();
    seeds.extend(fleet::sample_messages().iter().map(control));
    let index =
        |message| [framed(&Hello::Index), framed(&Message::Watch(Level::Fleet)), framed(message)].concat();
    seeds.extend(crate::sorts::blanks::<Message>().iter().map(index));
    let knock = framed(&Message::Knock(Level::Fleet));
    let opening =
        [TrunkFrame::Check(1), TrunkFrame::Open(2, version), TrunkFrame::Piece(2, knock.len() as u16)];
    let ending = [TrunkFrame::Checked(1), TrunkFrame::Close(2)];
    let frames = |frames: &[TrunkFrame]| frames.iter().flat_map(framed).collect();
    seeds.push([framed(&Hello::Trunk), frames(&opening), knock, frames(&ending)].concat());
    seeds
}

#[test]
fn the_relay_seeds_open_every_kind_of_connection() {
    crate::sorts::assert_every_variant::<Hello>(crate::decoders::first_frames(&relay_seeds()));
}
