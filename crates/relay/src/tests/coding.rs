//! Peers that send odd codings, and what a relay sends on.

use std::{
    fs::Permissions,
    os::{fd::AsRawFd, unix::fs::PermissionsExt},
    sync::Arc,
    time::Duration,
};

use chainload_cache::{Fill, Placement, Priority};
use chainload_chain::{Outcome, Source};
use chainload_codec::{
    best, max_coded_len,
    synthetic::{Format, Weights},
};
use chainload_hop::{Coding, Content, Decoder, Effort, PIECE_BYTES};
use chainload_model::{Digest, FileEntry, Manifest};
use chainload_transport::protocol::Request;
use chainload_wire::{Dialer, Listener, Security};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::mpsc,
    time::timeout,
};

use super::{listener, relay};
use crate::{Hello, input::new_job, tests::Parts};

/// A relay that is loading a version of one chunk.
pub struct Loader {
    pub relay: Arc<Parts>,
    pub fill: Arc<Fill>,
    pub dir: TempDir,
}

impl Loader {
    pub async fn new(raw: &[u8]) -> Self {
        let dir = TempDir::new().unwrap();
        let files = vec![FileEntry { path: "a".into(), size: raw.len() as u64 }];
        let manifest = Arc::new(Manifest::new(raw.len() as u32, files, vec![Digest::of(raw)]).unwrap());
        let (relay, placement, priority) = (relay(dir.path()), Placement::Memory, Priority::Reader);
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
        Self { relay, fill, dir }
    }

    /// Is sent `answer`, by a peer that then hangs up.
    async fn receive(&self, answer: &[u8]) -> Outcome {
        let mut peer = listener();
        let (addr, chunk) = (peer.local_addr(), self.fill.manifest().chunk(0));
        let (dialed, mut accepted) = tokio::join!(self.relay.dialer.dial(addr), peer.accept());
        let slot = self.fill.slot(0).unwrap();
        let mut job = new_job(Source::Peer(addr), 0, chunk, slot, mpsc::unbounded_channel().0);
        let receive = async {
            let mut connection = dialed.unwrap();
            let mut decoder = Decoder::default();
            decoder.expect(chunk.len, true);
            job.receive(&mut connection.split().0, &mut decoder).await
        };
        _ = tokio::join!(receive, async move { accepted.write_all(answer).await });
        job.outcome.clone()
    }

    /// All that it sends for the chunk.
    pub async fn answer(&self, takes_coding: bool) -> Vec<u8> {
        self.answer_with(takes_coding.then_some(Effort::Full), false).await
    }

    pub async fn answer_with(&self, coding: Option<Effort>, is_bulk: bool) -> Vec<u8> {
        let hello =
            Hello::Chunks { version: self.fill.manifest().digest(), by: ([127, 0, 0, 1], 1).into(), is_bulk };
        let (mut connection, mut answer) =
            (self.relay.call(self.relay.me, &hello).await.unwrap(), Vec::new());
        connection.write_all(&Request { chunk: 0, coding, urgency: Some(0) }.to_bytes()).await.unwrap();
        connection.shutdown().await.unwrap();
        if is_bulk {
            connection.split().0.expect_parcel(None::<Coding>).unwrap();
        }
        connection.read_to_end(&mut answer).await.unwrap();
        answer
    }
}

pub fn weights(len: usize) -> Vec<u8> {
    Weights::new(Format::Bf16).draw(len, 1)
}

pub fn framed(coded: &[u8]) -> Vec<u8> {
    [&(coded.len() as u32).to_le_bytes(), coded].concat()
}

pub fn coded(raw: &[u8]) -> Vec<u8> {
    let mut coded = Vec::new();
    best().encode(raw, &mut coded);
    coded
}

pub fn quick(raw: &[u8]) -> Vec<u8> {
    let mut coded = vec![0; chainload_codec::room_to_encode(raw.len())];
    let len = best().encode_into(raw, Effort::Quick, &mut coded);
    coded[..len].to_vec()
}

pub fn bare(raw: &[u8]) -> Vec<u8> {
    [&[0; 4], raw].concat()
}

#[tokio::test]
async fn a_chunk_may_turn_bare_after_any_piece() {
    // Large enough to be received in a mapping, which is made ready a part at a time.
    let raw = weights(9 * PIECE_BYTES + 777);
    for pieces in [0, 1, 9, 10] {
        let (start, rest) = raw.split_at(raw.len().min(pieces * PIECE_BYTES));
        let mut answer: Vec<_> = start.chunks(PIECE_BYTES).flat_map(|piece| framed(&coded(piece))).collect();
        answer.extend(if rest.is_empty() { Vec::new() } else { bare(rest) });
        let loader = Loader::new(&raw).await;
        assert_eq!(loader.receive(&answer).await, Outcome::Landed, "{pieces}");
        assert!(loader.answer(false).await == raw, "{pieces}");
    }
}

#[tokio::test]
async fn a_piece_that_is_decoded_a_block_at_a_time_must_end_with_its_last() {
    let raw = weights(4 * PIECE_BYTES);
    let (loader, sound) = (Loader::new(&raw).await, Vec::from_iter(raw.chunks(PIECE_BYTES).map(quick)));
    for (piece, change) in [(0, 1), (0, -1), (3, 1), (3, -1), (0, 0)] {
        let mut pieces = sound.clone();
        pieces[piece].resize(sound[piece].len().strict_add_signed(change), 0);
        let outcome = loader.receive(&Vec::from_iter(pieces.iter().flat_map(|it| framed(it)))).await;
        assert_eq!(outcome, if change == 0 { Outcome::Landed } else { Outcome::Corrupt });
        assert!(loader.answer(false).await == if change == 0 { &raw[..] } else { &[] });
    }
}

#[tokio::test]
async fn a_bloated_coding_does_not_travel_on() {
    let raw = weights(50_000);
    let (loader, stored) = (Loader::new(&raw).await, [&[0], &raw[..]].concat());
    assert_eq!(loader.receive(&framed(&stored)).await, Outcome::Landed);
    assert!(loader.answer(true).await == framed(&coded(&raw)));
    assert!(loader.answer(false).await == raw);
}

#[tokio::test]
async fn a_padded_endless_or_wrong_coding_is_corrupt_and_is_not_served() {
    let raw = weights(50_000);
    let (loader, sound) = (Loader::new(&raw).await, coded(&raw));
    let mut flipped = sound.clone();
    flipped[1000] ^= 1;
    for answer in [
        framed(&[&sound[..], &[0]].concat()),
        framed(&sound[..sound.len() - 1]),
        framed(&flipped),
        (max_coded_len(raw.len()) as u32 + 1).to_le_bytes().into(),
        u32::MAX.to_le_bytes().into(),
    ] {
        assert_eq!(loader.receive(&answer).await, Outcome::Corrupt);
        assert_eq!(loader.answer(true).await, b"");
    }
    assert_eq!(loader.receive(&framed(&sound)[..1000]).await, Outcome::Failed);
    assert_eq!(loader.receive(&framed(&sound)).await, Outcome::Landed);
}

#[tokio::test]
async fn random_bytes_go_as_they_are() {
    let mut raw = vec![0; 3 * PIECE_BYTES];
    fastrand::Rng::with_seed(1).fill(&mut raw);
    let loader = Loader::new(&raw).await;
    assert_eq!(loader.receive(&bare(&raw)).await, Outcome::Landed);
    assert!(loader.answer(true).await == bare(&raw));
}

#[tokio::test]
async fn chunks_go_bare_while_every_buffer_is_in_use() {
    let raw = weights(PIECE_BYTES);
    let loader = Loader::new(&raw).await;
    assert_eq!(loader.receive(&bare(&raw)).await, Outcome::Landed);
    let taken: Vec<_> = std::iter::from_fn(|| loader.relay.tcp.sender.buffers.take()).take(1000).collect();
    assert!(loader.answer(true).await == bare(&raw));
    drop(taken);
    assert!(loader.answer(true).await == framed(&coded(&raw)));
}

#[tokio::test]
async fn every_kind_of_content_arrives_over_every_kind_of_stream() {
    let raw = weights(2 * PIECE_BYTES + 777);
    let loader = Loader::new(&raw).await;
    assert_eq!(loader.receive(&bare(&raw)).await, Outcome::Landed);
    let extent = loader.relay.cache.chunk_in_memory(loader.fill.manifest().digest(), 0).unwrap();
    for case in 0..32 {
        let [is_cached, is_encrypted, is_coded, is_long, is_quick] =
            [1, 2, 4, 8, 16].map(|bit| case & bit != 0);
        let coding = is_coded.then_some(if is_quick { Effort::Quick } else { Effort::Full });
        let security =
            if is_encrypted { Security::default() } else { Security::default().trusting_the_network() };
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), security.clone()).unwrap();
        let (dialer, addr) = (Dialer::new(security, None), listener.local_addr());
        let (mut near, mut far) = tokio::join!(async { dialer.dial(addr).await.unwrap() }, listener.accept());
        if is_long {
            near.lengthen_stride();
            far.lengthen_stride();
        }
        let content = if is_cached { Content::Cached(&extent) } else { Content::Read(&raw) };
        let (mut decoder, mut got, mut filled) = (Decoder::default(), vec![0; raw.len()], 0);
        decoder.expect(raw.len() as u32, is_coded);
        let receive = async {
            while filled < got.len() {
                filled += decoder.read(&mut near.split().0, &mut got[filled..]).await?;
            }
            Ok(())
        };
        tokio::try_join!(loader.relay.tcp.sender.send_chunk(&mut far, content, coding), receive).unwrap();
        assert!(got == raw, "{case:04b}");
        assert_eq!([near.is_encrypted(), decoder.wire_bytes() < raw.len() as u64], [is_encrypted, is_coded]);
    }
}

/// The copy is not sealed, and no peer complains, so nothing but the send can notice.
#[tokio::test]
async fn a_chunk_that_a_send_finds_cut_short_is_no_longer_held() {
    let raw = weights(50_000);
    let loader = Loader::new(&raw).await;
    assert_eq!(loader.receive(&bare(&raw)).await, Outcome::Landed);
    let (cache, version) = (&loader.relay.cache, loader.fill.manifest().digest());
    let (file, mut losses) = (cache.chunk_in_memory(version, 0).unwrap().file, cache.losses());
    file.set_permissions(Permissions::from_mode(0o644)).unwrap();
    std::fs::write(format!("/proc/self/fd/{}", file.as_raw_fd()), "").unwrap();
    assert_eq!(loader.answer(true).await, b"");
    timeout(Duration::from_secs(60), losses.recv()).await.expect("the cache was not told").unwrap();
    assert!(cache.chunk_in_memory(version, 0).is_none());
}
