//! A lender whose stream stalls in the middle of a chunk, or that has no room.

use std::{sync::Arc, time::Duration};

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
    Hello,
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

/// Asks a new lender for each in turn, as the whole of a file. Of those, only "a" was published.
async fn is_lent<const N: usize>(errands: [(&str, &[u8; 4]); N]) -> [bool; N] {
    let (dir, store) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    std::fs::write(store.path().join("a"), b"lent").unwrap();
    std::fs::write(store.path().join("token"), b"1234").unwrap();
    let relay = super::relay_with_store(dir.path(), store.path());
    relay.store.publish("a", "m", &Default::default(), 4, |_, _| {}).await.unwrap();
    let files = vec![FileEntry { path: "a".into(), size: 4 }];
    let digest = Manifest::new(4, files, vec![Digest::of(b"lent")]).unwrap().digest();
    let model = ModelRef { name: "m".into(), digest };
    let mut line = relay.call(relay.me, &Hello::Lend).await.unwrap();
    let mut ask = async |file: &str, bytes: &[u8; 4]| {
        let errand = (&model, file, 0u32, 0u64, 4u32, Digest::of(bytes), false, false, relay.me);
        frame::write(&mut line, &errand).await.unwrap();
        loop {
            match frame::read(&mut line, 16).await.unwrap() {
                Reply::StillReading => {}
                Reply::Failed => return false,
                Reply::Read | Reply::ReadCoded => return line.read_u32().await.is_ok(),
            }
        }
    };
    let mut answers = [false; N];
    for (answer, (file, bytes)) in answers.iter_mut().zip(errands) {
        // On a busy machine the store may be late, until the line knows where the version lies.
        timeout(Duration::from_secs(60), async { while !ask("a", b"lent").await {} }).await.unwrap();
        *answer = ask(file, bytes).await;
    }
    answers
}

#[tokio::test]
async fn a_file_that_was_not_published_cannot_be_read_by_guessing() {
    for miss in [("token", b"0000"), ("absent", b"0000")] {
        assert_eq!(is_lent([miss, ("token", b"1234"), ("a", b"lent")]).await, [false, false, true]);
    }
}

#[tokio::test]
async fn not_even_a_first_guess_at_such_a_file_is_confirmed() {
    let [is_lent] = is_lent([("token", b"1234")]).await;
    chainload_abilities::known_bug("S21", "it is confirmed", || assert!(!is_lent, "it is confirmed"));
}
