//! Peers that ask more quickly than they listen.
//!
//! None is a follower, since a planner that is held up for 1.4 s hangs up on those.

use std::{sync::Arc, time::Duration};

use chainload_chain::{Level, Message, Report};
use chainload_model::{ChunkSet, Digest, MAX_CHUNKS};
use chainload_transport::{allowance::Use, backlog::MAX_BACKLOG};
use chainload_wire::{Connection, Dialer, Security, frame};
use rustix::net::sockopt::{set_socket_recv_buffer_size, set_socket_send_buffer_size};
use tempfile::TempDir;
use tokio::{
    io::{AsyncWrite, AsyncWriteExt, BufReader},
    time::{Instant, sleep, timeout},
};

use super::{background::holder, listener, relay};
use crate::{Count, Hello, control::carrier::Carrier, tests::Parts};

const MINUTE: Duration = Duration::from_secs(60);

/// A connection on which the kernel will hold few answers.
async fn knock(relay: &Arc<Parts>, every_ms: u16) -> Connection {
    let mut listener = listener();
    let (ours, theirs) = tokio::join!(relay.dialer.dial(listener.local_addr()), listener.accept());
    set_socket_send_buffer_size(theirs.tcp(), 16 << 10).unwrap();
    let open = relay.allowances.of(&theirs, Use::Connections).unwrap().try_one().unwrap();
    relay.whole.sessions.accept(Digest::of(b""), relay.me.ip(), Carrier::Own(theirs), open).unwrap();
    let mut ours = ours.unwrap();
    // Its usual size. Unless it is set, small packets make it grow.
    set_socket_recv_buffer_size(ours.tcp(), 64 << 10).unwrap();
    for message in [Message::Knock(Level::Domain), Message::Heartbeat { every_ms }] {
        frame::write(&mut ours, &message).await.unwrap();
    }
    ours
}

fn pings(count: u64) -> Vec<u8> {
    let mut pings = Vec::new();
    (0..count).for_each(|_| frame::encode(&Message::Ping, &mut pings));
    pings
}

/// Ends when the relay hangs up.
async fn flood(mut to: impl AsyncWrite + Unpin) {
    let pings = pings(256);
    while to.write_all(&pings).await.is_ok() {}
}

/// Never ends, unless the relay holds too many pings and pongs.
async fn watch_backlog(relay: &Parts) {
    loop {
        let [heard, said] =
            [Count::ControlMessagesReceived, Count::ControlMessages].map(|it| relay.counters.get(it));
        // The greetings get no answer.
        assert!(heard <= said + MAX_BACKLOG as u64 + 2, "it has heard {heard} and said {said}");
        sleep(Duration::from_millis(1)).await;
    }
}

#[tokio::test]
async fn a_peer_that_floods_and_never_reads_fills_no_queue_and_is_hung_up_on() {
    let dir = TempDir::new().unwrap();
    let relay = relay(dir.path());
    let flooder = knock(&relay, 100).await;
    tokio::select! {
        ended = timeout(MINUTE, flood(flooder)) => ended.unwrap(),
        () = watch_backlog(&relay) => {}
    }
}

#[tokio::test]
async fn a_peer_that_reads_late_gets_every_answer() {
    const PINGS: u64 = 1 << 18;
    let dir = TempDir::new().unwrap();
    let relay = relay(dir.path());
    let (reader, mut writer) = tokio::io::split(knock(&relay, u16::MAX).await);
    let ask = async { writer.write_all(&pings(PINGS)).await.expect("it was hung up on") };
    let catch_up = async {
        let (mut reader, mut heard) = (BufReader::new(reader), 0);
        while heard == 0 || heard < relay.counters.get(Count::ControlMessagesReceived) {
            heard = relay.counters.get(Count::ControlMessagesReceived);
            sleep(Duration::from_millis(500)).await;
        }
        assert!(2 * heard <= PINGS, "it heard {heard} pings before any answer was read");
        let mut answered = 0;
        while answered < PINGS {
            if let Message::Pong = frame::read(&mut reader, 1 << 10).await.unwrap() {
                answered += 1;
            }
        }
    };
    tokio::select! {
        caught_up = timeout(MINUTE, async { tokio::join!(ask, catch_up).1 }) => caught_up.unwrap(),
        () = watch_backlog(&relay) => {}
    }
}

/// Whether the relay will speak of this version to this address on loopback. If so, the line is kept.
async fn is_heard(relay: &Parts, host: u8, version: u32, lines: &mut Vec<Connection>) -> bool {
    let dialer = Dialer::new(Security::default(), Some([127, 0, 0, host].into()));
    let mut line = dialer.dial(relay.me).await.unwrap();
    let mut bytes = Vec::new();
    frame::encode(&Hello::Control(Digest::of(&version.to_le_bytes())), &mut bytes);
    for message in [Message::Knock(Level::Domain), Message::Heartbeat { every_ms: u16::MAX }] {
        frame::encode(&message, &mut bytes);
    }
    line.write_all(&bytes).await.unwrap();
    let answer = frame::read::<Message>(&mut line, 1 << 10).await;
    answer.map(|_| lines.push(line)).is_ok()
}

#[tokio::test]
async fn a_peer_that_makes_up_digests_is_refused_and_no_other_is() {
    let dir = TempDir::new().unwrap();
    let (relay, mut lines) = (relay(dir.path()), Vec::new());
    while is_heard(&relay, 66, lines.len() as u32, &mut lines).await {
        assert!(relay.sessions.lock().len() <= 256);
    }
    assert!(is_heard(&relay, 67, u32::MAX, &mut lines).await, "another peer may start a session");
    assert!(is_heard(&relay, 66, u32::MAX, &mut lines).await, "and the first may join it");
    lines.clear();
    let ended = async {
        while !relay.sessions.lock().is_empty() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(MINUTE, ended).await.unwrap();
    assert!(is_heard(&relay, 66, 0, &mut lines).await, "sessions that have ended no longer count");
}

/// A subscriber at this address on loopback.
async fn subscribe(relay: &Parts, host: u8, version: Digest) -> Connection {
    let dialer = Dialer::new(Security::default(), Some([127, 0, 0, host].into()));
    let mut line = dialer.dial(relay.me).await.unwrap();
    let (by, feed) = (line.tcp().local_addr().unwrap(), frame::decode(&[0; 11]).unwrap());
    frame::write(&mut line, &Hello::Control(version)).await.unwrap();
    let subscribe = Message::Subscribe { by, feed, have: ChunkSet::default() };
    for message in [Message::Heartbeat { every_ms: u16::MAX }, subscribe] {
        frame::write(&mut line, &message).await.unwrap();
    }
    line
}

/// Whether the relay is still on the line after a report of this many chunks.
async fn may_gain(line: &mut Connection, chunks: u32) -> bool {
    let (report, mut bytes) = (Report { gained: ChunkSet::all(chunks), ..Report::default() }, Vec::new());
    frame::encode(&Message::Report(report.into()), &mut bytes);
    frame::encode(&Message::Ping, &mut bytes);
    line.write_all(&bytes).await.unwrap();
    loop {
        match timeout(MINUTE, frame::read(line, 1 << 10)).await.unwrap() {
            Ok(Message::Pong) => return true,
            Ok(_) => {}
            Err(_) => return false,
        }
    }
}

#[tokio::test]
async fn a_peer_that_makes_up_chunks_is_refused_and_no_other_is() {
    let dir = TempDir::new().unwrap();
    let (relay, fill) = holder(&dir).await;
    let (real, made_up, mut lines) = (fill.manifest().digest(), Digest::of(b""), Vec::new());
    for version in [made_up, made_up, real, real] {
        lines.push(subscribe(&relay, 66, version).await);
        assert!(may_gain(lines.last_mut().unwrap(), MAX_CHUNKS).await);
    }
    for (host, version, chunks, is_heard) in
        [(66, made_up, 1, false), (66, real, 2, false), (66, real, 1, true), (67, made_up, MAX_CHUNKS, true)]
    {
        let mut line = subscribe(&relay, host, version).await;
        assert_eq!(may_gain(&mut line, chunks).await, is_heard, "{chunks} chunks from {host}");
    }
    assert!(may_gain(&mut lines[0], 1).await, "a connection counts once");
}

#[tokio::test]
async fn a_peer_that_keeps_naming_made_up_chunks_has_to_wait() {
    let dir = TempDir::new().unwrap();
    let relay = relay(dir.path());
    let mut line = subscribe(&relay, 66, Digest::of(b"")).await;
    let (report, mut bytes) = (Report { lost: ChunkSet::all(MAX_CHUNKS), ..Report::default() }, Vec::new());
    frame::encode(&Message::Report(report.into()), &mut bytes);
    let began = Instant::now();
    line.write_all(&bytes.repeat(8)).await.unwrap();
    assert!(may_gain(&mut line, MAX_CHUNKS).await);
    assert!(began.elapsed() >= Duration::from_secs(2));
}

#[tokio::test]
async fn what_a_peer_says_of_a_real_version_counts_against_it_even_after_it_has_hung_up() {
    let dir = TempDir::new().unwrap();
    let (relay, fill) = holder(&dir).await;
    let (real, room) =
        (fill.manifest().digest(), relay.allowances.at([127, 0, 0, 66].into(), Use::KeptBytes));
    let mut taken = room.try_take_up_to(|| usize::MAX).unwrap();
    drop(taken.split(3 * ChunkSet::all(1).serialized_size()));
    let mut lines = Vec::new();
    for (host, is_heard) in [(66, true), (66, true), (66, true), (66, false), (67, true)] {
        let mut line = subscribe(&relay, host, real).await;
        assert_eq!(may_gain(&mut line, 1).await, is_heard);
        lines.push(line);
    }
    let hung_up = Instant::now();
    lines.clear();
    drop(timeout(MINUTE, room.take(1)).await.unwrap());
    assert!(hung_up.elapsed() > Duration::from_secs(5));
}

#[tokio::test]
async fn made_up_chunks_count_for_as_long_as_the_session_that_heard_of_them() {
    let dir = TempDir::new().unwrap();
    let (relay, mut lines) = (relay(dir.path()), Vec::new());
    for (version, is_heard) in (0..).zip([true, true, true, true, false]) {
        let version = Digest::of(&[version]);
        lines.push(subscribe(&relay, 66, version).await);
        assert!(may_gain(lines.last_mut().unwrap(), 0).await);
        let mut line = subscribe(&relay, 66, version).await;
        assert_eq!(may_gain(&mut line, MAX_CHUNKS).await, is_heard);
        _ = line.shutdown().await;
        while frame::read::<Message>(&mut line, 1 << 10).await.is_ok() {}
    }
    lines.clear();
    let claimed = relay.allowances.at([127, 0, 0, 66].into(), Use::ClaimedChunks);
    drop(timeout(MINUTE, claimed.take(4 * MAX_CHUNKS)).await.unwrap());
}
