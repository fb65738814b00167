//! Which transfers a relay holds back.

use std::{sync::Arc, time::Duration};

use chainload_cache::{Fill, Placement, Priority};
use chainload_model::{Digest, FileEntry, Manifest};
use chainload_traffic::Background;
use chainload_transport::protocol::Request;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::relay;
use crate::{Count, Hello, tests::Parts};

const CHUNK: [u8; 1000] = [7; 1000];

/// A relay that holds a version of one chunk, and has seen its link carry 1 MB/s.
pub async fn holder(dir: &TempDir) -> (Arc<Parts>, Arc<Fill>) {
    let relay = relay(dir.path());
    let files = vec![FileEntry { path: "a".into(), size: CHUNK.len() as u64 }];
    let manifest = Arc::new(Manifest::new(CHUNK.len() as u32, files, vec![Digest::of(&CHUNK)]).unwrap());
    let (placement, priority) = (Placement::Memory, Priority::Reader);
    let request = chainload_cache::Request {
        name: "m".into(),
        manifest,
        placement,
        priority,
        no_wait: true,
        has_lease: false,
        part: None,
    };
    let fill = relay.cache.admit(request, |_| {}).await.unwrap();
    let mut slot = fill.slot(0).unwrap();
    slot.write(&CHUNK).unwrap();
    slot.commit().unwrap();
    fill.seal().await.unwrap();

    tokio::time::pause();
    for _ in 0..10 {
        relay.background.measure_link(CHUNK.len() as u32);
        relay.counters.add(Count::SentBytes, 1_000_000);
        tokio::time::advance(Duration::from_secs(1)).await;
    }
    tokio::time::resume();
    (relay, fill)
}

async fn fetch(from: &Parts, version: Digest, urgency: Option<u8>) {
    let mut connection = from
        .call(from.me, &Hello::Chunks { version, by: ([127, 0, 0, 1], 1).into(), is_bulk: false })
        .await
        .unwrap();
    connection.write_all(&Request { chunk: 0, coding: None, urgency }.to_bytes()).await.unwrap();
    let mut chunk = [0; CHUNK.len()];
    connection.read_exact(&mut chunk).await.unwrap();
    assert_eq!(chunk, CHUNK);
}

#[tokio::test]
async fn a_node_with_no_reader_holds_nothing_back() {
    let dir = TempDir::new().unwrap();
    assert_eq!(holder(&dir).await.0.background.fetch_limit(Digest::of(b"next")), None);
}

#[tokio::test]
async fn a_serving_node_keeps_half_its_link_unless_a_reader_waits_here_or_downstream() {
    let dir = TempDir::new().unwrap();
    let (relay, fill) = holder(&dir).await;
    let version = fill.manifest().digest();
    let _lease = fill.offer_lease(None).unwrap();
    assert_eq!(relay.background.fetch_limit(version), Some(500_000.0));

    let awaited = relay.whole.awaited(version);
    assert_eq!(
        [version, Digest::of(b"next")].map(|it| relay.background.fetch_limit(it)),
        [None, Some(500_000.0)]
    );
    drop(awaited);

    fetch(&relay, version, None).await;
    fetch(&relay, version, Some(u8::MAX)).await;
    assert_eq!(relay.background.fetch_limit(version), Some(500_000.0));
    fetch(&relay, version, Some(0)).await;
    assert_eq!(relay.background.fetch_limit(version), None);
}

#[tokio::test]
async fn a_reader_ends_the_wait_of_every_fetch_that_is_held_back() {
    let dir = TempDir::new().unwrap();
    let ((relay, fill), next) = (holder(&dir).await, Digest::of(b"next"));
    let _lease = fill.offer_lease(None).unwrap();
    tokio::time::pause();
    let began = tokio::time::Instant::now();
    let fetches = futures::future::join_all((0..50).map(|_| relay.background.pace_fetch(next, 500_000)));
    let reader = async {
        tokio::time::sleep(Duration::from_millis(2500)).await;
        relay.background.awaited(next)
    };
    let _ended = tokio::join!(fetches, reader);
    assert!((2500..2700).contains(&began.elapsed().as_millis()), "{:?}", began.elapsed());
}

#[tokio::test]
async fn a_serving_node_keeps_half_its_link_before_it_has_seen_it_busy() {
    let dir = TempDir::new().unwrap();
    let (relay, fill) = holder(&dir).await;
    let _lease = fill.offer_lease(None).unwrap();
    let restarted = Background::new(relay.cache.clone(), Arc::default());
    chainload_abilities::known_bug("P4b", "takes the whole link", || {
        assert!(restarted.fetch_limit(Digest::of(b"next")).is_some(), "a prefetch takes the whole link")
    });
}
