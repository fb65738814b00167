//! A lender whose stream stalls in the middle of a chunk, that has no room, or that is sent false errands.

use std::{sync::Arc, time::Duration};

use chainload_abilities::known_bug;
use chainload_cache::{Placement, Priority, Request};
use chainload_chain::{Outcome, Source};
use chainload_model::{Digest, FileEntry, Manifest, ModelRef};
use chainload_wire::{Connection, Listener, frame};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::mpsc,
    time::timeout,
};

use super::{listener, relay};
use crate::{
    Hello, Shared,
    origin::lending::{BUFFER_BYTES, Lenders, Reply},
    peers::allowance::Use,
    session::job::Job,
};

const HALVES: [&[u8]; 2] = [b"Before the stall, ", b"and after it."];

/// Borrows a chunk, of which the lender sends half and then does as it likes.
async fn borrow(then: impl AsyncFnOnce(&mut Listener, &mut Connection)) -> Outcome {
    let (dir, bytes) = (TempDir::new().unwrap(), HALVES.concat());
    let (relay, mut lender) = (relay(dir.path()), listener());
    let files = vec![FileEntry { path: "a".into(), size: bytes.len() as u64 }];
    let manifest = Arc::new(Manifest::new(1024, files, vec![Digest::of(&bytes)]).unwrap());
    let (chunk, placement, priority) = (manifest.chunk(0), Placement::Memory, Priority::Reader);
    let request =
        Request { name: "m".into(), manifest, placement, priority, no_wait: true, has_lease: false };
    let slot = relay.cache.admit(request, |_| {}).await.unwrap().slot(0).unwrap();

    let (addr, lenders) = (lender.local_addr(), Lenders::default());
    let mut job = Job::new(Source::Lender(addr), 0, chunk, slot, mpsc::unbounded_channel().0);
    let model = ModelRef { name: "m".into(), digest: Digest::of(b"m") };
    let lend = async {
        let mut stream = lender.accept().await;
        frame::write(&mut stream, &Reply::Read).await.unwrap();
        stream.write_all(HALVES[0]).await.unwrap();
        then(&mut lender, &mut stream).await;
        std::future::pending().await
    };
    tokio::select! {
        ended = timeout(Duration::from_secs(60), lenders.borrow(addr, &model, "a".into(), &mut job, &relay)) => {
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
    relay.store.publish("a", "m", &Default::default(), 4, |_, _| {}).await.unwrap();
    let (files, hash) = (vec![FileEntry { path: "a".into(), size: 4 }], Digest::of(b"lent"));
    let model = ModelRef { name: "m".into(), digest: Manifest::new(4, files, vec![hash]).unwrap().digest() };
    let mut line = relay.call(relay.me, &Hello::Lend).await.unwrap();
    let mut ask = async || {
        frame::write(&mut line, &(&model, "a", 0u32, 0u64, 4u32, hash, false, false, relay.me))
            .await
            .unwrap();
        for _ in 0..20 {
            match frame::read(&mut line, 16).await.unwrap() {
                Reply::StillReading => {}
                last => return last,
            }
        }
        panic!("it says for ever that it is reading");
    };
    let own = relay.allowances.at(relay.me.ip(), Use::LentBytes);
    let all = relay.lending_bytes.acquire_many(2 * BUFFER_BYTES).await;
    assert!(matches!(ask().await, Reply::Failed));
    drop(all);
    let all = own.take(BUFFER_BYTES).await;
    assert!(matches!(ask().await, Reply::Failed));
    drop(all);
    // On a busy machine the store may be late.
    timeout(Duration::from_secs(60), async { while !matches!(ask().await, Reply::Read) {} }).await.unwrap();
}

/// A lender, and a member's line to it. Of its store only "a" is published, in chunks of 4 bytes.
struct Lender {
    relay: Arc<Shared>,
    line: Connection,
    model: ModelRef,
    _dirs: [TempDir; 2],
}

impl Lender {
    async fn new() -> Self {
        let (dir, store) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        std::fs::write(store.path().join("a"), b"lentlent").unwrap();
        std::fs::write(store.path().join("token"), b"1234").unwrap();
        let relay = super::relay_with_store(dir.path(), store.path());
        relay.store.publish("a", "m", &Default::default(), 4, |_, _| {}).await.unwrap();
        let files = vec![FileEntry { path: "a".into(), size: 8 }];
        let digest = Manifest::new(4, files, vec![Digest::of(b"lent"); 2]).unwrap().digest();
        let line = relay.call(relay.me, &Hello::Lend).await.unwrap();
        Self { relay, line, model: ModelRef { name: "m".into(), digest }, _dirs: [dir, store] }
    }

    /// Whether it confirms that the file has these bytes there.
    async fn guess(&mut self, file: &str, offset: u64, bytes: &[u8]) -> bool {
        // On a busy machine the store may be late, until the line knows where the version lies.
        let model = self.model.clone();
        let true_errand = async { while !self.ask(&model, "a", 0, b"lent").await {} };
        timeout(Duration::from_secs(60), true_errand).await.unwrap();
        self.ask(&model, file, offset, bytes).await
    }

    async fn ask(&mut self, model: &ModelRef, file: &str, offset: u64, bytes: &[u8]) -> bool {
        let (len, hash) = (bytes.len() as u32, Digest::of(bytes));
        let errand = (model, file, 0u32, offset, len, hash, false, false, self.relay.me);
        frame::write(&mut self.line, &errand).await.unwrap();
        loop {
            match frame::read(&mut self.line, 16).await.unwrap() {
                Reply::StillReading => {}
                Reply::Failed => return false,
                Reply::Read | Reply::ReadCoded => {
                    return self.line.read_exact(&mut bytes.to_vec()).await.is_ok();
                }
            }
        }
    }
}

#[tokio::test]
async fn a_file_that_was_not_published_cannot_be_read_by_guessing() {
    let (mut lender, mut read) = (Lender::new().await, String::new());
    for offset in 0..4 {
        for digit in b'0'..=b'9' {
            if lender.guess("token", offset, &[digit]).await {
                read.push(digit.into());
            }
        }
    }
    known_bug("S21", "it read 1234", || assert!(read.is_empty(), "it read {read}"));
}

#[tokio::test]
async fn an_errand_for_more_than_a_chunk_is_refused() {
    let is_lent = Lender::new().await.guess("a", 0, b"lentlent").await;
    known_bug("S21", "it is lent", || assert!(!is_lent, "it is lent"));
}

#[tokio::test]
async fn a_false_hash_is_not_blamed_on_storage() {
    let mut lender = Lender::new().await;
    assert!(!lender.guess("a", 0, b"lies").await);
    let trouble = lender.relay.troubles.storage();
    known_bug("S21", "WrongBytes", || assert!(trouble.is_none(), "{trouble:?}"));
}

#[tokio::test]
async fn a_made_up_version_is_not_blamed_on_storage() {
    let mut lender = Lender::new().await;
    let made_up = ModelRef { name: "x".into(), digest: Digest::of(b"made up") };
    assert!(!lender.ask(&made_up, "a", 0, b"lent").await);
    // The look at storage may outlast the errand.
    let blame = async {
        while lender.relay.troubles.storage().is_none() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    _ = timeout(Duration::from_secs(60), blame).await;
    let trouble = lender.relay.troubles.storage();
    known_bug("S21", "Missing", || assert!(trouble.is_none(), "{trouble:?}"));
}
