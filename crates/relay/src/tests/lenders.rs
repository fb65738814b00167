//! A lender whose stream stalls in the middle of a chunk, that has no room, or that is sent false errands.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use chainload_cache::{Placement, Priority, Request};
use chainload_chain::{Outcome, Source};
use chainload_model::{Digest, FileEntry, Manifest, ModelRef};
use chainload_origin::lending::{Reply, borrower::Lenders};
use chainload_transport::allowance::{MAX_LENT_BYTES, Use};
use chainload_wire::{Connection, Listener, frame};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::mpsc,
    time::timeout,
};

use super::{listener, relay};
use crate::{Hello, input::new_job, tests::Parts};

const HALVES: [&[u8]; 2] = [b"Before the stall, ", b"and after it."];

/// Borrows a chunk, of which the lender sends half and then does as it likes.
async fn borrow(then: impl AsyncFnOnce(&mut Listener, &mut Connection)) -> Outcome {
    let (dir, bytes) = (TempDir::new().unwrap(), HALVES.concat());
    let (relay, mut lender) = (relay(dir.path()), listener());
    let files = vec![FileEntry { path: "a".into(), size: bytes.len() as u64 }];
    let manifest = Arc::new(Manifest::new(1024, files, vec![Digest::of(&bytes)]).unwrap());
    let (chunk, placement, priority) = (manifest.chunk(0), Placement::Memory, Priority::Reader);
    let request = Request {
        name: "m".into(),
        manifest,
        placement,
        priority,
        no_wait: true,
        has_lease: false,
        part: None,
    };
    let slot = relay.cache.admit(request, |_| {}).await.unwrap().slot(0).unwrap();

    let (addr, lenders) = (lender.local_addr(), Lenders::default());
    let mut job = new_job(Source::Lender(addr), 0, chunk, slot, mpsc::unbounded_channel().0);
    let model = ModelRef { name: "m".into(), digest: Digest::of(b"m") };
    let lend = async {
        let mut stream = lender.accept().await;
        frame::write(&mut stream, &Reply::Read).await.unwrap();
        stream.write_all(HALVES[0]).await.unwrap();
        then(&mut lender, &mut stream).await;
        std::future::pending().await
    };
    tokio::select! {
        ended = timeout(Duration::from_secs(60), lenders.borrow(addr, &model, &mut job, &relay.storage)) => {
            _ = ended.expect("it does not wait for ever");
        }
        () = lend => {}
    }
    job.outcome.clone()
}

#[tokio::test]
async fn a_stalled_chunk_is_waited_for_while_its_lender_takes_calls() {
    let outcome = borrow(async |lender, stream| {
        let mut call = lender.accept().await;
        frame::read::<Hello>(&mut call, 1 << 10).await.unwrap();
        stream.write_all(HALVES[1]).await.unwrap();
    });
    assert_eq!(outcome.await, Outcome::Landed);
}

#[tokio::test]
async fn a_stalled_chunk_is_given_up_if_its_lender_is_frozen_or_never_goes_on() {
    let frozen = borrow(async |_, _| {});
    let only_takes_calls = borrow(async |lender, _| {
        let mut calls = Vec::new();
        loop {
            calls.push(lender.accept().await);
        }
    });
    assert_eq!(tokio::join!(frozen, only_takes_calls), (Outcome::Failed, Outcome::Failed));
}

#[tokio::test]
async fn a_lender_whose_room_is_held_by_frozen_borrowers_refuses_an_errand() {
    let (dir, store) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    std::fs::write(store.path().join("a"), b"lent").unwrap();
    let relay = super::relay_with_store(dir.path(), store.path());
    relay.storage.store.publish("a", "m", &Default::default(), 4, |_, _| {}).await.unwrap();
    let (files, hash) = (vec![FileEntry { path: "a".into(), size: 4 }], Digest::of(b"lent"));
    let model = ModelRef { name: "m".into(), digest: Manifest::new(4, files, vec![hash]).unwrap().digest() };
    let mut line = relay.call(relay.me, &Hello::Lend).await.unwrap();
    let mut ask = async || {
        frame::write(&mut line, &(&model, 0u32, false, false, true, relay.me)).await.unwrap();
        for _ in 0..20 {
            match frame::read(&mut line, 16).await.unwrap() {
                Reply::StillReading => {}
                last => return last,
            }
        }
        panic!("it says for ever that it is reading");
    };
    let own = relay.allowances.at(relay.me.ip(), Use::LentBytes);
    let all = relay.whole.server.lender.bytes.acquire_many(2 * MAX_LENT_BYTES).await;
    assert!(matches!(ask().await, Reply::Failed));
    drop(all);
    let all = own.take(MAX_LENT_BYTES).await;
    assert!(matches!(ask().await, Reply::Failed));
    drop(all);
    // On a busy machine the store may be late.
    timeout(Duration::from_secs(60), async { while !matches!(ask().await, Reply::Read) {} }).await.unwrap();
}

#[tokio::test]
async fn a_borrower_with_no_other_way_waits_for_room_while_storage_gives_bytes() {
    let mut lender = Lender::new().await;
    let (relay, published) = (lender.relay.clone(), manifest("a", &[b"lent", b"more"]));
    lender.borrow_published(0, &published).await;
    let all = relay.whole.server.lender.bytes.acquire_many(2 * MAX_LENT_BYTES).await;
    frame::write(&mut lender.line, &(name(&published), 0u32, false, false, true, relay.me)).await.unwrap();
    let others = async {
        loop {
            let stretch = chainload_store::Stretch::raw("a".into(), 0, 4);
            relay.storage.store.read_into(&stretch, Vec::new()).await.1.unwrap();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let wait = async {
        for _ in 0..3 {
            assert!(matches!(frame::read(&mut lender.line, 16).await.unwrap(), Reply::StillReading));
        }
    };
    tokio::select! { () = wait => {}, _ = others => {} }
    drop(all);
    loop {
        match frame::read(&mut lender.line, 16).await.unwrap() {
            Reply::StillReading => {}
            last => return assert!(matches!(last, Reply::Read)),
        }
    }
}

/// A lender, and a member that borrows from it. Of its store only "a" is published, in chunks of 4 bytes.
struct Lender {
    relay: Arc<Parts>,
    line: Connection,
    published: Manifest,
    /// Where the member takes calls.
    door: Listener,
    store: TempDir,
    _dir: TempDir,
}

fn manifest(path: &str, chunks: &[&[u8]]) -> Manifest {
    let files = vec![FileEntry { path: path.into(), size: chunks.concat().len() as u64 }];
    Manifest::new(chunks[0].len() as u32, files, chunks.iter().map(|it| Digest::of(it)).collect()).unwrap()
}

fn name(manifest: &Manifest) -> ModelRef {
    ModelRef { name: "m".into(), digest: manifest.digest() }
}

/// The chunk, if it is lent.
async fn ask(line: &mut Connection, errand: (&ModelRef, u32, bool, SocketAddr)) -> Option<Vec<u8>> {
    let (model, id, is_patient, by) = errand;
    frame::write(line, &(model, id, false, false, is_patient, by)).await.unwrap();
    loop {
        match frame::read(line, 16).await.unwrap() {
            Reply::StillReading => {}
            Reply::Failed | Reply::Unpublished | Reply::BadSource => return None,
            Reply::Read | Reply::ReadCoded => {
                let mut bytes = Vec::new();
                return line.read_buf(&mut bytes).await.ok().map(|_| bytes);
            }
        }
    }
}

async fn show(mut call: Connection, manifest: &Manifest) {
    let bytes = manifest.encode();
    assert!(matches!(frame::read(&mut call, 100).await, Ok(Hello::Manifest(_))));
    call.write_all(&[&(bytes.len() as u32).to_le_bytes()[..], &bytes].concat()).await.unwrap();
}

impl Lender {
    async fn new() -> Self {
        let (dir, store) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        std::fs::write(store.path().join("a"), b"lentmore").unwrap();
        std::fs::write(store.path().join("token"), b"1234").unwrap();
        let relay = super::relay_with_store(dir.path(), store.path());
        relay.storage.store.publish("a", "m", &Default::default(), 4, |_, _| {}).await.unwrap();
        let line = relay.call(relay.me, &Hello::Lend).await.unwrap();
        Self {
            relay,
            line,
            published: manifest("a", &[b"lent", b"more"]),
            door: listener(),
            store,
            _dir: dir,
        }
    }

    /// Sends an errand, and answers any call for the version's manifest with `shown`.
    async fn borrow(&mut self, model: &ModelRef, id: u32, shown: &Manifest) -> Option<Vec<u8>> {
        let by = self.door.local_addr();
        tokio::select! {
            lent = ask(&mut self.line, (model, id, true, by)) => lent,
            never = async { loop { show(self.door.accept().await, shown).await } } => never,
        }
    }

    /// On a busy machine the store may be late, until the line knows where the version lies.
    async fn borrow_published(&mut self, id: u32, shown: &Manifest) -> Vec<u8> {
        for _ in 0..60 {
            if let Some(bytes) = self.borrow(&name(&self.published), id, shown).await {
                return bytes;
            }
        }
        panic!("a true errand is refused");
    }
}

#[tokio::test]
async fn a_made_up_manifest_reaches_no_file_that_was_not_published() {
    for made_up in [manifest("token", &[b"1234"]), manifest("a", &[b"lentmore"]), manifest("a", &[b"lies"])] {
        let mut lender = Lender::new().await;
        // Under a published version's digest it is not believed, and storage is not blamed for it.
        assert_eq!(lender.borrow_published(0, &made_up).await, b"lent");
        assert!(lender.relay.storage.troubles.storage().is_none());
        // Under its own, no record says where it lies, though this line knows where a version of that name does.
        assert_eq!(lender.borrow(&name(&made_up), 0, &made_up).await, None);
    }
}

#[tokio::test]
async fn a_lender_needs_no_manifest_in_its_own_storage_and_refuses_a_chunk_past_the_last() {
    let mut lender = Lender::new().await;
    let published = manifest("a", &[b"lent", b"more"]);
    std::fs::remove_dir_all(lender.store.path().join(".chainload/manifests")).unwrap();
    assert_eq!(lender.borrow_published(1, &published).await, b"more");
    assert_eq!(lender.borrow(&name(&published), 2, &published).await, None);
    assert!(lender.relay.storage.troubles.storage().is_none());
}

#[tokio::test]
async fn a_manifest_that_is_slow_to_come_holds_up_only_a_borrower_that_would_rather_wait() {
    let mut lender = Lender::new().await;
    let (published, mut slow) = (manifest("a", &[b"lent", b"more"]), listener());
    let (model, by) = (name(&published), slow.local_addr());
    tokio::spawn(async move {
        let mut call = slow.accept().await;
        while call.write_u32_le(1 << 20).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
    let mut line = lender.relay.call(lender.relay.me, &Hello::Lend).await.unwrap();
    assert_eq!(timeout(Duration::from_secs(20), ask(&mut line, (&model, 0, false, by))).await, Ok(None));
    timeout(Duration::from_secs(4), ask(&mut line, (&model, 0, true, by))).await.unwrap_err();
    assert_eq!(lender.borrow_published(0, &published).await, b"lent");
}

#[tokio::test]
async fn a_made_up_version_is_not_blamed_on_storage() {
    let (mut lender, made_up) = (Lender::new().await, manifest("made up", &[b"lent"]));
    assert_eq!(lender.borrow(&name(&made_up), 0, &made_up).await, None);
    // The look at storage may outlast the errand.
    let errand = (&name(&made_up), 0u32, false, false, true, lender.door.local_addr());
    let answered = async {
        frame::write(&mut lender.line, &errand).await.unwrap();
        loop {
            match frame::read(&mut lender.line, 16).await.unwrap() {
                Reply::Unpublished => break,
                Reply::StillReading => {}
                _ => frame::write(&mut lender.line, &errand).await.unwrap(),
            }
        }
    };
    timeout(Duration::from_secs(60), answered).await.unwrap();
    let trouble = lender.relay.storage.troubles.storage();
    assert!(trouble.is_none(), "{trouble:?}");
}
