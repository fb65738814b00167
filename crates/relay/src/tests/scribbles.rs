//! Root writes into a large chunk while a peer is sending it.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    sync::atomic::Ordering::Relaxed,
    time::Duration,
};

use chainload_cache::BufferFor;
use chainload_chain::{Event, Outcome, Source};
use chainload_transport::protocol::Request;
use chainload_wire::frame;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::mpsc,
    time::{sleep, timeout},
};

use super::{coding::Loader, listener};
use crate::{
    Hello,
    input::{Input, new_job},
};

const BYTES: usize = 1 << 20;
/// Too few to be hashed yet.
const FIRST_BYTES: usize = 100;

async fn sevens() -> Loader {
    Loader::new(&[7; BYTES]).await
}

/// Fetches a chunk of sevens from a peer that sends `byte`. Returns the outcome, and how often the peer was asked.
async fn fetch_beside_root(loader: &Loader, byte: u8) -> (Outcome, usize) {
    let mut peer = listener();
    let (addr, manifest, (inbox, mut inputs)) =
        (peer.local_addr(), loader.fill.manifest(), mpsc::unbounded_channel());
    let job = new_job(Source::Peer(addr), 0, manifest.chunk(0), loader.fill.slot(0).unwrap(), inbox);
    let (arrived, mut pipe, mut asked) =
        (job.arrived.clone(), loader.relay.tcp.open(addr, manifest.digest()), 0);
    pipe.fetch(job, false);
    let serve = async {
        let mut stream = peer.accept().await;
        frame::read::<Hello>(&mut stream, 1 << 10).await.unwrap();
        loop {
            let request = Request::from_bits(stream.read_u32_le().await.unwrap());
            asked += 1;
            let header = if request.coding.is_some() { &[0; 4][..] } else { &[] };
            let before = arrived.load(Relaxed);
            stream.write_all(&[header, &[byte; FIRST_BYTES]].concat()).await.unwrap();
            while arrived.load(Relaxed) < before + (header.len() + FIRST_BYTES) as u64 {
                sleep(Duration::from_millis(1)).await;
            }
            let roots = fs::read_dir(loader.dir.path()).unwrap().flatten();
            let mut copies = roots.flat_map(|root| fs::read_dir(root.path())).flatten().flatten();
            let file =
                copies.find_map(|it| File::options().write(true).open(it.path().join("filling/0")).ok());
            file.unwrap().write_all_at(b"other", 0).unwrap();
            stream.write_all(&vec![byte; BYTES - FIRST_BYTES]).await.unwrap();
        }
    };
    let outcome = tokio::select! {
        Some(Input::Event(Event::Fetched(_, _, outcome))) = inputs.recv() => outcome,
        never = serve => never,
    };
    (outcome, asked)
}

#[tokio::test]
async fn a_peer_is_not_blamed_for_what_root_writes() {
    assert_eq!(fetch_beside_root(&sevens().await, 7).await, (Outcome::Landed, 2));
}

#[tokio::test]
async fn a_peer_that_sends_wrong_bytes_twice_is_blamed() {
    assert_eq!(fetch_beside_root(&sevens().await, 8).await, (Outcome::Corrupt, 2));
}

#[tokio::test]
async fn a_second_try_waits_while_others_have_all_the_buffers() {
    let loader = sevens().await;
    let buffers = loader.relay.cache.buffers();
    let all = (buffers.take(BufferFor::Peer, 640 << 20).await, buffers.take(BufferFor::Peer, 64 << 20).await);
    let mut fetch = std::pin::pin!(fetch_beside_root(&loader, 7));
    assert!(timeout(Duration::from_secs(1), &mut fetch).await.is_err(), "it took a buffer");
    drop(all);
    assert_eq!(fetch.await, (Outcome::Landed, 2));
}
