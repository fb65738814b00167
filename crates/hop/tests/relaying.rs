//! A chunk crosses two fast streams, with a relay between them.

use std::{
    collections::HashSet,
    os::fd::AsFd,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use chainload_codec::synthetic::{Format, Weights};
use chainload_hop::{Answered, Coding, Content, Decoder, Effort, Kept, PIECE_BYTES, Sender};
use chainload_model::Digest;
use chainload_wire::{Connection, Dialer, Listener, Security};
use parking_lot::Mutex;
use rustix::net::sockopt::tcp_cork;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

const LEN: usize = 5 * PIECE_BYTES + 777;
/// The link's record with a parcel's secret.
const ANNOUNCEMENT_BYTES: usize = 4 + 32 + 16;

/// The receiver's end, and the sender's.
async fn stream(is_encrypted: bool) -> (Connection, Connection) {
    let security =
        if is_encrypted { Security::default() } else { Security::default().trusting_the_network() };
    let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), security.clone()).unwrap();
    let (dialer, addr) = (Dialer::new(security, None), listener.local_addr());
    let (mut near, mut far) = tokio::join!(async { dialer.dial(addr).await.unwrap() }, listener.accept());
    near.lengthen_stride();
    far.lengthen_stride();
    (near, far)
}

/// For the bytes as they are on the wire.
fn socket_of(end: &Connection) -> TcpStream {
    TcpStream::from_std(end.tcp().as_fd().try_clone_to_owned().unwrap().into()).unwrap()
}

/// That of an agent with a follower.
fn followed() -> Kept {
    let (kept, name) = (Kept::default(), (Digest([0; 32]), 0));
    kept.handle_verified(name, None);
    kept.take(name);
    kept
}

/// Returns how it was answered, and what the receiver has kept.
async fn hop(
    stream: &mut (Connection, Connection),
    sender: &Sender,
    chunk: (&[u8], Option<Effort>),
    coding: Option<Coding>,
) -> (Answered, Option<Coding>) {
    hop_into(&followed(), stream, sender, chunk, coding).await
}

async fn hop_into(
    kept: &Kept,
    (near, far): &mut (Connection, Connection),
    sender: &Sender,
    (raw, wanted): (&[u8], Option<Effort>),
    coding: Option<Coding>,
) -> (Answered, Option<Coding>) {
    let is_parcel = far.is_encrypted();
    let (mut decoder, mut got, mut filled) = (Decoder::default(), vec![0; raw.len()], 0);
    let receive = async {
        let mut from = near.split().0;
        decoder.expect(raw.len() as u32, wanted.is_some());
        decoder.begin_keeping(&mut from, kept, wanted)?;
        while filled < got.len() {
            filled += decoder.read(&mut from, &mut got[filled..]).await?;
        }
        decoder.end_keeping(&mut from)
    };
    let send = sender.answer((far, is_parcel), Content::Read(raw), wanted, coding);
    let outcome = tokio::try_join!(send, receive).unwrap();
    assert!(got == raw);
    outcome
}

fn noise() -> Vec<u8> {
    let mut raw = vec![0; LEN];
    fastrand::Rng::with_seed(1).fill(&mut raw);
    raw
}

#[tokio::test]
async fn a_parcel_goes_on_only_over_an_encrypted_stream_and_pieces_over_any() {
    let (weights, noise) = (Weights::new(Format::Bf16).draw(LEN, 1), noise());
    for case in 0..16 {
        let [is_encrypted, stays_encrypted, is_weights, is_capped] = [1, 2, 4, 8].map(|bit| case & bit != 0);
        let (mut first, mut second) = (stream(is_encrypted).await, stream(stays_encrypted).await);
        let sender = Sender::new(is_capped.then_some(1 << 40), true, |_, _| {});
        for wanted in [Some(Effort::Full), Some(Effort::Quick), None] {
            let chunk = (if is_weights { &weights[..] } else { &noise }, wanted);
            let (_, coding) = hop(&mut first, &sender, chunk, None).await;
            let (is_parcel, is_coded) = (is_encrypted && stays_encrypted, is_weights && wanted.is_some());
            match hop(&mut second, &sender, chunk, coding).await.0 {
                Answered::Lent(_) => assert!(is_parcel, "{case:04b}"),
                Answered::AsCoded => assert!(!is_encrypted && is_coded, "{case:04b}"),
                Answered::Afresh => assert!(!is_parcel && (is_encrypted || !is_coded), "{case:04b}"),
            }
        }
    }
}

#[tokio::test]
async fn a_relay_sends_the_ciphertext_that_came_and_a_second_sealing_shares_none_of_it() {
    let (raw, sender) = (noise(), Sender::new(None, true, |_, _| {}));
    let overhear = async |coding| {
        let (near, mut far) = stream(true).await;
        let (mut tap, mut heard) = (socket_of(&near), Vec::new());
        let send =
            async { (sender.answer((&mut far, true), Content::Read(&raw), None, coding).await, drop(far)).0 };
        let (answered, _) = tokio::try_join!(send, tap.read_to_end(&mut heard)).unwrap();
        (answered, heard)
    };
    let (_, coding) = hop(&mut stream(true).await, &sender, (&raw, None), None).await;
    let (Answered::Lent(coding), first) = overhear(coding).await else { panic!("it was sealed again") };
    let (_, coding) = hop(&mut stream(true).await, &sender, (&raw, None), Some(coding)).await;
    let (second, fresh) = (overhear(coding).await.1, overhear(None).await.1);
    assert!(first[ANNOUNCEMENT_BYTES..] == second[ANNOUNCEMENT_BYTES..]);
    let shares_a_block = |a: &[u8], b: &[u8]| a.chunks_exact(16).zip(b.chunks_exact(16)).any(|(a, b)| a == b);
    assert!(
        !shares_a_block(&first[..ANNOUNCEMENT_BYTES], &second),
        "the secret is not under each link's key"
    );
    assert!(fresh.len() == first.len() && !shares_a_block(&first, &fresh));
    assert!(!first.windows(16).any(|it| it == &raw[..16]));
}

/// Packets that wait unread stand for a retransmission that waits in a queue after the receipt: both refer to the lent pages.
#[tokio::test]
async fn a_packet_that_outlives_its_receipt_carries_nothing_clear() {
    let sender = Sender::new(None, true, |_, _| {});
    let (raw, weights) = (&noise()[..8 << 10], Weights::new(Format::Bf16).draw(8 << 10, 1));
    let mut leaks = Vec::new();
    for source in ["a pack", "a link in the clear", "an encrypted link"] {
        let (kept, (near, mut far)) = (followed(), stream(true).await);
        let (_, parcel) = hop_into(&kept, &mut stream(true).await, &sender, (raw, None), None).await;
        let answered = sender.answer((&mut far, true), Content::Read(raw), None, parcel).await.unwrap();
        let Answered::Lent(parcel) = answered else { panic!("it was sealed again") };
        parcel.handle_receipt();

        let next = if source == "a pack" {
            let mut coding = kept.room_for(weights.len() as u32).unwrap();
            coding.push_block(0, &weights);
            coding
        } else {
            let (mut link, wanted) = (stream(source == "an encrypted link").await, Some(Effort::Full));
            let wanted = wanted.filter(|_| !link.0.is_encrypted());
            hop_into(&kept, &mut link, &sender, (&weights, wanted), None).await.1.unwrap()
        };

        drop(far);
        let tap = near.tcp().as_fd().try_clone_to_owned().unwrap();
        let mut heard = Vec::new();
        tokio::net::TcpStream::from_std(tap.into()).unwrap().read_to_end(&mut heard).await.unwrap();
        assert!(heard.len() > raw.len());
        let clear = HashSet::<_>::from_iter(next.plain().unwrap_or(&weights).windows(32));
        leaks.extend(heard.windows(32).any(|it| clear.contains(it)).then_some(source));
    }
    assert!(leaks.is_empty(), "{leaks:?}");
}

/// A chunk's key often comes with the end of the chunk before it.
#[tokio::test]
async fn every_byte_is_counted_when_a_stream_pauses_after_a_key() {
    const CHUNK_BYTES: usize = 1000;
    const ANSWER_BYTES: usize = ANNOUNCEMENT_BYTES + 4 + CHUNK_BYTES + 16;
    let (raw, sender) = (&noise()[..CHUNK_BYTES], Sender::new(None, true, |_, _| {}));
    let (mut near, mut far) = stream(true).await;
    let (mut tap, mut back, mut sent) = (socket_of(&near), socket_of(&far), [0; 2 * ANSWER_BYTES]);
    for _ in 0..2 {
        sender.answer((&mut far, true), Content::Read(raw), None, None).await.unwrap();
    }
    tap.read_exact(&mut sent).await.unwrap();
    let (before, after) = sent.split_at(ANSWER_BYTES + ANNOUNCEMENT_BYTES);
    back.write_all(before).await.unwrap();

    let (mut decoder, mut from, arrived) = (Decoder::default(), near.split().0, Arc::default());
    decoder.arrived = Some(Arc::clone(&arrived));
    for is_paused in [false, true] {
        let (mut got, mut filled) = ([0; CHUNK_BYTES], 0);
        decoder.expect(CHUNK_BYTES as u32, false);
        decoder.begin_keeping(&mut from, &Kept::default(), None).unwrap();
        if is_paused {
            filled +=
                timeout(Duration::ZERO, decoder.read(&mut from, &mut got)).await.map_or(0, Result::unwrap);
            back.write_all(after).await.unwrap();
        }
        while filled < CHUNK_BYTES {
            filled += decoder.read(&mut from, &mut got[filled..]).await.unwrap();
        }
        decoder.end_keeping(&mut from).unwrap();
        assert!(got == raw);
    }
    assert_eq!(arrived.load(Relaxed), 2 * CHUNK_BYTES as u64);
}

/// A cork that stayed would hold up the end of each chunk for 200 ms, and one under a cap would leave a slow stream silent.
#[tokio::test]
async fn only_a_long_parcel_with_no_cap_goes_on_corked_and_only_until_it_has_been_written() {
    for (len, cap, expected) in [(LEN, None, true), (LEN, Some(1 << 40), false), (1000, None, false)] {
        let mut stream = stream(true).await;
        let chunk = (&noise()[..len], None);
        let coding = hop(&mut stream, &Sender::new(None, true, |_, _| {}), chunk, None).await.1;
        let (socket, corks) = (Arc::new(socket_of(&stream.1)), Arc::new(Mutex::new(HashSet::new())));
        let (watched, seen) = (socket.clone(), corks.clone());
        let sender = Sender::new(cap, true, move |_, _| _ = seen.lock().insert(tcp_cork(&watched).unwrap()));
        hop(&mut stream, &sender, chunk, coding).await;
        assert_eq!((&*corks.lock(), tcp_cork(&socket)), (&[expected].into(), Ok(false)));
    }
}
