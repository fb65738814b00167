//! Many versions' lines on one connection.

use std::{
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use chainload_chain::{Level, Message};
use chainload_model::Digest;
use chainload_transport::{
    Sign,
    allowance::Use,
    trunk::{Frame, PIECE_BYTES, Strand, StrandWriter},
};
use chainload_wire::{Connection, Listener, frame};
use futures::future::join_all;
use tempfile::TempDir;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    sync::mpsc,
    time::{sleep, timeout},
};

use super::{listener, relay};
use crate::{Hello, tests::Parts};

const MINUTE: Duration = Duration::from_secs(60);

async fn call(from: &Arc<Parts>, to: SocketAddr, version: u8, tell: impl Fn(Sign)) -> io::Result<Strand> {
    let room = from.allowances.at(from.me.ip(), Use::OwnCalls);
    timeout(MINUTE, from.switchboard.trunks.call(to, Digest::of(&[version]), room, tell)).await.unwrap()
}

fn knock() -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::encode(&Message::Heartbeat { every_ms: u16::MAX }, &mut bytes);
    frame::encode(&Message::Knock(Level::Fleet), &mut bytes);
    bytes
}

/// The next frame, and the bytes that belong to it.
async fn hear(trunk: &mut Connection) -> (Frame, Vec<u8>) {
    let heard = timeout(MINUTE, frame::read(trunk, 128)).await.unwrap().unwrap();
    let len = if let Frame::Piece(_, len) = heard { len } else { 0 };
    (heard, frame::read_body(trunk, len.into()).await.unwrap())
}

/// A line on a new trunk, and the far end of that.
async fn first_line(from: &Arc<Parts>, to: &mut Listener) -> (Strand, Connection) {
    let (line, mut trunk) = tokio::join!(call(from, to.local_addr(), 0, drop), to.accept());
    assert!(matches!(frame::read(&mut trunk, 128).await.unwrap(), Hello::Trunk));
    assert!(matches!(hear(&mut trunk).await.0, Frame::Open(..)));
    (line.unwrap(), trunk)
}

async fn answered(line: Strand) -> (impl AsyncRead, StrandWriter) {
    let (mut reader, writer) = line.split();
    writer.write(&knock()).await.unwrap();
    while !matches!(frame::read(&mut reader, 128).await.unwrap(), Message::Present(_)) {}
    (reader, writer)
}

#[tokio::test]
async fn a_hundred_versions_make_one_handshake_and_each_learns_the_round_trip() {
    let dirs = [(); 2].map(|()| TempDir::new().unwrap());
    let ([caller, planner], reached) = (dirs.each_ref().map(|dir| relay(dir.path())), AtomicUsize::new(0));
    let tell = |sign| _ = reached.fetch_add(usize::from(sign == Sign::Reached), Relaxed);
    let calls = caller.allowances.at(caller.me.ip(), Use::OwnCalls);
    let left = || calls.try_take_up_to(|| usize::MAX).unwrap().num_permits();
    let before = left();
    let lines = join_all((0..100).map(|version| call(&caller, planner.me, version, tell))).await;
    let _lines = timeout(MINUTE, join_all(lines.into_iter().map(|it| answered(it.unwrap())))).await.unwrap();
    assert_eq!((before - left(), reached.into_inner(), planner.sessions.lock().len()), (1, 100, 100));
}

#[tokio::test]
async fn a_trunk_that_answers_is_used_again_and_a_long_message_holds_up_no_other_line() {
    let dir = TempDir::new().unwrap();
    let (caller, mut peer) = (relay(dir.path()), listener());
    let (first, mut trunk) = first_line(&caller, &mut peer).await;
    let answer = async {
        let (Frame::Check(number), _) = hear(&mut trunk).await else { panic!("no check") };
        frame::write(&mut trunk, &Frame::Checked(number)).await.unwrap();
    };
    let second = tokio::join!(call(&caller, peer.local_addr(), 1, drop), answer).0.unwrap();
    let ((_, long), (_, short)) = (first.split(), second.split());
    let message = Vec::from_iter((0..1 << 20).map(|_| fastrand::u8(..)));
    let listen = async {
        let (mut whole, mut ahead_of_short) = (Vec::new(), None);
        while whole.len() < message.len() {
            match &hear(&mut trunk).await.1[..] {
                b"short" => ahead_of_short = Some(whole.len()),
                piece => whole.extend_from_slice(piece),
            }
        }
        assert!(whole == message && ahead_of_short.unwrap() <= PIECE_BYTES);
    };
    _ = tokio::join!(long.write(&message), short.write(b"short"), listen);
}

#[tokio::test]
async fn a_stalled_trunk_traps_no_call_and_keeps_its_lines_until_it_breaks() {
    let dir = TempDir::new().unwrap();
    let (caller, mut peer) = (relay(dir.path()), listener());
    let (first, mut stalled) = first_line(&caller, &mut peer).await;
    let _second = first_line(&caller, &mut peer).await;
    let (mut reader, writer) = first.split();
    writer.write(b"late").await.unwrap();
    assert!(matches!(hear(&mut stalled).await.0, Frame::Check(_)));
    assert_eq!(hear(&mut stalled).await.1, b"late");
    drop(stalled);
    assert_eq!(timeout(MINUTE, reader.read(&mut [0])).await.unwrap().unwrap(), 0);
}

#[tokio::test]
async fn a_call_beside_a_trunk_still_shows_that_an_agent_is_frozen_or_dead() {
    let dir = TempDir::new().unwrap();
    let (caller, mut peer) = (relay(dir.path()), listener());
    let (_trunk, addr) = (first_line(&caller, &mut peer).await, peer.local_addr());
    let (told, mut signs) = mpsc::unbounded_channel();
    tokio::select! {
        biased;
        () = async { while signs.recv().await != Some(Sign::Stopped) {} } => {}
        _ = call(&caller, addr, 1, |sign| told.send(sign).unwrap()) => panic!("the call ended"),
    }
    drop(peer);
    assert!(call(&caller, addr, 2, |sign| told.send(sign).unwrap()).await.is_err());
    assert_eq!(signs.try_recv(), Ok(Sign::Stopped));
}

/// Whether the relay answers a knock on a new line, where it could have closed that.
async fn is_heard(trunk: &mut Connection, number: u64, version: u64) -> bool {
    let mut bytes = Vec::new();
    frame::encode(&Frame::Open(number, Digest::of(&version.to_le_bytes())), &mut bytes);
    frame::encode(&Frame::Piece(number, knock().len() as u16), &mut bytes);
    trunk.write_all(&[bytes, knock()].concat()).await.unwrap();
    loop {
        match hear(trunk).await.0 {
            Frame::Piece(line, _) if line == number => return true,
            Frame::Close(line) if line == number => return false,
            _ => {}
        }
    }
}

#[tokio::test]
async fn a_line_beyond_an_allowance_is_closed_and_its_trunk_goes_on() {
    let dir = TempDir::new().unwrap();
    let relay = relay(dir.path());
    let mut trunk = relay.call(relay.me, &Hello::Trunk).await.unwrap();
    assert!(is_heard(&mut trunk, 0, 0).await);
    for (version, what) in (1..).zip([Use::Connections, Use::Sessions, Use::UnreadBytes]) {
        let all = relay.allowances.at(relay.me.ip(), what).try_take_up_to(|| usize::MAX).unwrap();
        assert!(!is_heard(&mut trunk, 2 * version, version).await);
        drop(all);
        assert!(is_heard(&mut trunk, 2 * version + 1, version).await);
    }
}

#[tokio::test]
async fn an_address_that_has_had_its_time_is_not_answered_on_a_trunk() {
    const CHECKS: u64 = 4096;
    let dir = TempDir::new().unwrap();
    let (relay, mut checks) = (relay(dir.path()), Vec::new());
    relay.switchboard.debts.charge([relay.me.ip()].into_iter(), 60 * MINUTE);
    (1..=CHECKS).for_each(|number| frame::encode(&Frame::Check(number), &mut checks));
    let began = std::time::Instant::now();
    let (mut reader, mut writer) = tokio::io::split(relay.call(relay.me, &Hello::Trunk).await.unwrap());
    writer.write_all(&checks).await.unwrap();
    writer.flush().await.unwrap();
    let last_answer = async {
        while let Ok(heard) = frame::read(&mut reader, 128).await {
            if matches!(heard, Frame::Checked(CHECKS)) {
                return;
            }
        }
        // A trunk with no line is closed after a minute.
        assert!(began.elapsed() >= MINUTE, "it hung up");
        std::future::pending().await
    };
    let has_rested = async {
        timeout(MINUTE, until_a_trunk_rests(&relay)).await.unwrap();
        sleep(MINUTE).await;
    };
    tokio::select! {
        () = last_answer => panic!("it answered every check"),
        () = has_rested => {}
    }
}

async fn until_a_trunk_rests(relay: &Parts) {
    while relay.allowances.at(relay.me.ip(), Use::TrunkRests).try_one().is_ok() {
        sleep(Duration::from_millis(1)).await;
    }
}

#[tokio::test]
async fn frames_that_reach_no_session_are_charged_to_their_sender() {
    let dir = TempDir::new().unwrap();
    let relay = relay(dir.path());
    assert!(!relay.switchboard.debts.has_charged(relay.me.ip()));
    let mut trunk = relay.call(relay.me, &Hello::Trunk).await.unwrap();
    frame::write(&mut trunk, &Frame::Check(1)).await.unwrap();
    assert!(matches!(hear(&mut trunk).await.0, Frame::Checked(1)));
    assert!(relay.switchboard.debts.has_charged(relay.me.ip()));
}
