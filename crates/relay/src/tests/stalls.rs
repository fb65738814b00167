//! A chunk that has long been coming, and then stalls, as on a slow link that loses packets.

use std::{sync::Arc, time::Duration};

use chainload_cache::{Placement, Priority, Request};
use chainload_chain::{Event, Outcome, Source};
use chainload_hop::Decoder;
use chainload_model::{Digest, FileEntry, Manifest, ModelRef};
use chainload_origin::{
    lending::{Reply, borrower::Lenders},
    manifests::fetch_manifest,
};
use chainload_wire::{Advertised, Dialer, Security, frame};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::mpsc,
    time::sleep,
};

use super::{listener, relay};
use crate::input::{Input, new_job};

/// One byte or reply is sent in each step.
const STEPS: usize = 60;
const STEP: Duration = Duration::from_millis(250);
const BYTES: [u8; STEPS + 1] = [7; STEPS + 1];

#[derive(Clone, Copy, PartialEq)]
enum Slow {
    Peer,
    LenderReading,
    LenderSending,
}

/// The source stalls for 7 s after its last step, or for good. It takes no other call.
async fn fetch(slow: Slow, goes_on: bool) -> Outcome {
    let dir = TempDir::new().unwrap();
    let (relay, mut source) = (relay(dir.path()), listener());
    let files = vec![FileEntry { path: "a".into(), size: BYTES.len() as u64 }];
    let manifest = Arc::new(Manifest::new(1024, files, vec![Digest::of(&BYTES)]).unwrap());
    let (chunk, placement, priority) = (manifest.chunk(0), Placement::Memory, Priority::Reader);
    let model = ModelRef { name: "m".into(), digest: manifest.digest() };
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
    let (addr, (inbox, mut inputs)) = (source.local_addr(), mpsc::unbounded_channel());
    let mut job = new_job(Source::Peer(addr), 0, chunk, slot, inbox);

    let send = async {
        let mut stream = source.accept().await;
        match slow {
            Slow::LenderSending => frame::write(&mut stream, &Reply::Read).await?,
            // The chunk follows bare.
            Slow::Peer => stream.write_u32_le(0).await?,
            Slow::LenderReading => {}
        }
        for step in 0..STEPS {
            sleep(STEP).await;
            match slow {
                Slow::LenderReading => frame::write(&mut stream, &Reply::StillReading).await?,
                _ => stream.write_all(&BYTES[step..=step]).await?,
            }
        }
        sleep(Duration::from_secs(if goes_on { 7 } else { 120 })).await;
        if slow == Slow::LenderReading {
            frame::write(&mut stream, &Reply::Read).await?;
            stream.write_all(&BYTES[..STEPS]).await?;
        }
        stream.write_all(&BYTES[STEPS..]).await?;
        std::future::pending::<std::io::Result<()>>().await
    };
    let take = async {
        let mut pipe = relay.tcp.open(addr, model.digest);
        if slow == Slow::Peer {
            pipe.fetch(job, false);
        } else {
            _ = Lenders::default().borrow(addr, &model, &mut job, &relay.storage).await;
            drop(job);
        }
        inputs.recv().await
    };
    tokio::select! {
        biased;
        Some(Input::Event(Event::Fetched(_, _, outcome))) = take => outcome,
        _ = send => Outcome::Failed,
    }
}

async fn outcomes(goes_on: bool) -> Vec<Outcome> {
    let fetches = [Slow::Peer, Slow::LenderReading, Slow::LenderSending].map(|slow| fetch(slow, goes_on));
    futures::future::join_all(fetches).await
}

#[tokio::test]
async fn a_chunk_that_has_long_been_coming_is_not_begun_again_for_a_shorter_stall() {
    assert_eq!(outcomes(true).await, vec![Outcome::Landed; 3]);
}

#[tokio::test]
async fn a_chunk_that_has_long_been_coming_is_given_up_in_the_end() {
    assert_eq!(outcomes(false).await, vec![Outcome::Failed; 3]);
}

#[tokio::test]
async fn a_lender_may_take_longer_than_a_stall_to_read_a_manifest() {
    let dir = TempDir::new().unwrap();
    let (relay, mut lender) = (relay(dir.path()), listener());
    let files = vec![FileEntry { path: "a".into(), size: BYTES.len() as u64 }];
    let manifest = Manifest::new(1024, files, vec![Digest::of(&BYTES)]).unwrap();
    let model = ModelRef { name: "m".into(), digest: manifest.digest() };
    let source = Source::Lender(lender.local_addr());
    let send = async {
        let (mut stream, bytes) = (lender.accept().await, manifest.encode());
        sleep(Duration::from_secs(5)).await;
        stream.write_u32_le(bytes.len() as u32).await?;
        stream.write_all(&bytes).await?;
        std::future::pending::<std::io::Result<()>>().await
    };
    tokio::select! {
        fetched = fetch_manifest(source, &model, &relay.storage) => assert!(fetched.is_ok()),
        sent = send => panic!("{sent:?}"),
    }
}

/// The chunk is one encrypted record, of which nothing can be read until the end.
#[tokio::test]
async fn a_record_that_trickles_in_is_no_stall_and_its_bytes_count_as_they_come() {
    const CHUNK: [u8; 6000] = [7; 6000];
    let (mut source, link) = (listener(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (behind, addr) = (source.local_addr(), link.local_addr().unwrap());
    source.advertise(Advertised { addr, trusts_proxy: false });
    tokio::spawn(async move {
        let (mut from_near, mut to_near) = link.accept().await?.0.into_split();
        let (mut from_far, mut to_far) = TcpStream::connect(behind).await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_near, &mut to_far).await });
        while tokio::io::copy(&mut (&mut from_far).take(300), &mut to_near).await? > 0 {
            sleep(STEP).await;
        }
        std::io::Result::Ok(())
    });
    let dialer = Dialer::new(Security::default(), None);
    let (near, mut far) = tokio::join!(dialer.dial(addr), source.accept());
    let mut near = near.unwrap();
    let mut near = near.split().0;
    let (mut decoder, mut got) = (Decoder::default(), [0; CHUNK.len()]);
    let arrived = decoder.arrived.insert(Arc::default()).clone();
    decoder.expect(CHUNK.len() as u32, false);
    far.write_all(&CHUNK).await.unwrap();
    let (read, midway) = tokio::join!(decoder.read(&mut near, &mut got), async {
        sleep(STEP * 10).await;
        arrived.load(std::sync::atomic::Ordering::Relaxed) as usize
    });
    assert_eq!((read.unwrap(), decoder.wire_bytes() as usize), (CHUNK.len(), CHUNK.len()));
    assert!(got == CHUNK && (1..CHUNK.len()).contains(&midway), "{midway}");
}
