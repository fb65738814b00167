//! Peers that ask more quickly than they listen.

use std::{sync::Arc, time::Duration};

use chainload_chain::{Level, Message};
use chainload_model::Digest;
use chainload_wire::{Connection, frame};
use rustix::net::sockopt::set_socket_send_buffer_size;
use tempfile::TempDir;
use tokio::{
    io::{AsyncWrite, AsyncWriteExt, BufReader},
    time::{sleep, timeout},
};

use super::{listener, relay};
use crate::{
    Count, Shared,
    session::{self, control::MAX_BACKLOG, input::Input},
};

const MINUTE: Duration = Duration::from_secs(60);

/// A follower's connection, on which the relay's kernel will hold few answers.
async fn join(relay: &Arc<Shared>, every_ms: u16) -> Connection {
    let mut listener = listener();
    let follower = listener.local_addr();
    let (ours, theirs) = tokio::join!(relay.dialer.dial(follower), listener.accept());
    set_socket_send_buffer_size(theirs.tcp(), 16 << 10).unwrap();
    session::send(relay, Digest::of(b""), Input::Accepted(theirs));
    let (mut ours, (state, have, permit)) = (ours.unwrap(), Default::default());
    let join =
        Message::Join { level: Level::Domain, follower, state, have, permit, spent: Default::default() };
    for message in [join, Message::Heartbeat { every_ms }] {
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
async fn watch_backlog(relay: &Shared) {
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
    let flooder = join(&relay, 100).await;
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
    let (reader, mut writer) = tokio::io::split(join(&relay, u16::MAX).await);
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
