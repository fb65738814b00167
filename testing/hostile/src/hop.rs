//! What a hop decodes: a peer's pieces, and encrypted records that somebody has altered on their way.

use std::sync::LazyLock;

use chainload_codec::synthetic::{Format, Weights};
use chainload_hop::{Answered, Coding, Content, Decoder, Effort, Kept, PIECE_BYTES, Sender};
use chainload_model::Digest;
use chainload_wire::{Advertised, Connection, Dialer, Listener, Security};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional},
    net::{TcpListener, TcpStream},
    runtime::Runtime,
    sync::Mutex,
};

use crate::{Target, runtime};

pub const PIECES: Target = Target { name: "pieces", seeds: pieces_seeds, run: pieces };
pub const RECORDS: Target =
    Target { name: "records", seeds: || vec![vec![9, 0, 0, 0], vec![200, 90, 0, 0]], run: records };

thread_local! {
    static RIG: Rig = Rig::new();
}

struct Rig {
    listener: Mutex<Listener>,
    proxy: TcpListener,
    runtime: Runtime,
}

impl Rig {
    fn new() -> Self {
        let runtime = runtime();
        let (listener, proxy) = runtime.block_on(async {
            let proxy = TcpListener::bind("127.0.0.1:0").await.expect("a port");
            let mut listener =
                Listener::bind(([127, 0, 0, 1], 0).into(), Security::default()).expect("a port");
            listener.advertise(Advertised { addr: proxy.local_addr().expect("bound"), trusts_proxy: false });
            (listener.into(), proxy)
        });
        Self { listener, proxy, runtime }
    }

    /// Both ends of a call, each with the proxy's connection to it. That has passed on only the handshake.
    async fn call(&self) -> [(Connection, TcpStream); 2] {
        let (mut listener, addr) = (self.listener.lock().await, self.proxy.local_addr().expect("bound"));
        let dial = tokio::spawn(async move {
            Dialer::new(Security::default(), None).dial(addr).await.expect("a member")
        });
        let mut near = self.proxy.accept().await.expect("a caller").0;
        let mut far = TcpStream::connect(listener.local_addr()).await.expect("a listener");
        near.set_nodelay(true).and(far.set_nodelay(true)).expect("TCP");
        tokio::select! {
            (dialed, accepted) = async { tokio::join!(dial, listener.accept()) } => [(dialed.expect("no panic"), near), (accepted, far)],
            ended = copy_bidirectional(&mut near, &mut far) => panic!("{ended:?}"),
        }
    }
}

fn piece(raw_len: usize) -> Vec<u8> {
    let mut coded = Vec::new();
    chainload_codec::best().encode(&Weights::new(Format::Bf16).draw(raw_len, 1), &mut coded);
    [&(coded.len() as u32).to_le_bytes(), &coded[..]].concat()
}

fn pieces_seeds() -> Vec<Vec<u8>> {
    let answers = [piece(1024), vec![0; 4 + 1024]];
    [0, 1]
        .iter()
        .flat_map(|&sound| answers.iter().map(move |answer| [&[sound, 0, 4], &answer[..]].concat()))
        .collect()
}

/// Whether a whole sound piece comes first, the raw length of the rest, and what the peer sends for that.
fn pieces(bytes: &[u8]) -> bool {
    static SOUND: LazyLock<Vec<u8>> = LazyLock::new(|| piece(PIECE_BYTES));
    let &[sound, low, high, ref rest @ ..] = bytes else { return false };
    let (sound, name) = (usize::from(sound % 2), (Digest([0; 32]), 0));
    let answer = [&SOUND.repeat(sound), rest].concat();
    let mut raw = vec![0; sound * PIECE_BYTES + usize::from(u16::from_le_bytes([low, high]))];
    let (mut decoder, kept) = (Decoder::default(), Kept::default());
    kept.handle_verified(name, None);
    kept.take(name);
    decoder.expect(raw.len() as u32, true);
    let say = async |mut peer: Connection| {
        let mut sent_on = Vec::new();
        peer.begin_parcel().and(peer.split().0.expect_parcel(None::<Coding>)).expect("it is encrypted");
        _ = peer
            .write_all(&answer)
            .await
            .and(peer.shutdown().await)
            .and(peer.read_to_end(&mut sent_on).await);
        sent_on
    };
    let relay = async |mut connection: Connection| {
        decoder.begin_keeping(&mut connection.split().0, &kept, Some(Effort::Full)).expect("it is encrypted");
        let mut left = &mut raw[..];
        while !left.is_empty() {
            let Ok(count) = decoder.read(&mut connection.split().0, left).await else { break };
            left = &mut left[count..];
        }
        let is_whole = left.is_empty();
        let Ok(coding @ Some(_)) =
            (if is_whole { decoder.end_keeping(&mut connection.split().0) } else { Ok(None) })
        else {
            return (is_whole, false);
        };
        let sender = Sender::new(None, true, |_, _| {});
        let answered =
            sender.answer((&mut connection, true), Content::Read(&raw), Some(Effort::Full), coding).await;
        (is_whole, matches!(answered.expect("it listens"), Answered::Lent(_)))
    };
    let all = async |rig: &Rig| {
        let ([(peer, mut near), (ours, mut far)], mut relay) = (rig.call().await, relay);
        let carry = async move { copy_bidirectional(&mut near, &mut far).await };
        let (sent_on, (is_whole, is_forwarded), _) = tokio::join!(say(peer), relay(ours), carry);
        assert!(!is_forwarded || answer.starts_with(&sent_on), "what goes on is not what came");
        is_whole
    };
    RIG.with(|rig| rig.runtime.block_on(all(rig)))
}

/// The length of each read, and an edit of the records: where, how many bytes are cut there, how many are repeated, and bits to flip.
fn records(bytes: &[u8]) -> bool {
    const WRITES: [&[u8]; 4] = [&[1], &[2; 60], &[3; 100], &[4; 15]];
    const OVERHEAD_BYTES: usize = 20;
    let Some((numbers, flips)) = bytes.split_first_chunk() else { return false };
    let [read_bytes, at, cut, repeated] = numbers.map(usize::from);
    let all = async |rig: &Rig| {
        let [(mut sender, mut near), (mut receiver, mut far)] = rig.call().await;
        let (mut sound, mut ends) = (Vec::new(), Vec::new());
        for content in WRITES {
            sender.write_all(content).await?;
            ends.push(ends.last().unwrap_or(&0) + content.len() + OVERHEAD_BYTES);
        }
        sender.shutdown().await.and(near.read_to_end(&mut sound).await)?;
        let mut wire = [&sound[..at], &sound[..repeated], sound.get(at + cut..).unwrap_or_default()].concat();
        wire[at..].iter_mut().zip(flips).for_each(|(byte, flip)| *byte ^= flip);
        far.write_all(&wire).await.and(far.shutdown().await)?;
        let (mut read, mut buffer) = (Vec::<u8>::new(), vec![0; read_bytes + 1]);
        while let Ok(count @ 1..) = receiver.read(&mut buffer).await {
            read.extend(&buffer[..count]);
        }
        let intact = ends.iter().filter(|&&end| wire.starts_with(&sound[..end])).count();
        assert_eq!(read, WRITES[..intact].concat());
        std::io::Result::Ok(intact == WRITES.len())
    };
    RIG.with(|rig| rig.runtime.block_on(all(rig))).expect("loopback works")
}
