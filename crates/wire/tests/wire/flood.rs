use std::time::Duration;

use chainload_wire::{Dialer, Security};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::{ANSWER_BYTES, Authority, OPENING_BYTES, Server, pass_on, secret};

const MAX_STRANGERS: usize = 512;
/// Shorter than a handshake's own timeout, so that it is the cap which has closed connections.
const PATIENCE: Duration = Duration::from_secs(25);

#[tokio::test]
async fn a_flood_displaces_itself_and_not_a_slow_member() {
    allow_many_descriptors();
    let (mut server, proxy) = Server::behind_proxy(secret("s")).await;
    // A member that has connected, and whose first packet is held up until the flood is in.
    let mut held_up = TcpStream::connect(server.addr).await.unwrap();

    let _flood = flood(&server, [127, 0, 0, 66]).await;

    let addr = proxy.local_addr().unwrap();
    tokio::spawn(async move {
        tokio::io::copy_bidirectional(&mut proxy.accept().await.unwrap().0, &mut held_up).await
    });
    let _member = Dialer::new(secret("s"), None).dial(addr).await.unwrap();
    server.admitted.recv().await.unwrap();

    // Even the flood's own address is still open to a member.
    Dialer::new(secret("s"), Some([127, 0, 0, 66].into())).dial(server.addr).await.unwrap();
}

#[tokio::test]
async fn a_member_that_has_sent_its_client_hello_outlasts_a_flood_from_its_own_address() {
    allow_many_descriptors();
    let (mut server, proxy) = Server::behind_proxy(secret("s")).await;
    let (dialer, addr) = (Dialer::new(secret("s"), None), proxy.local_addr().unwrap());
    let _member = tokio::spawn(async move { dialer.dial(addr).await });
    let mut near = proxy.accept().await.unwrap().0;
    let mut far = TcpStream::connect(server.addr).await.unwrap();
    pass_on(&mut near, &mut far, OPENING_BYTES).await;
    pass_on(&mut far, &mut near, ANSWER_BYTES).await;

    let _flood = flood(&server, [127, 0, 0, 1]).await;
    tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
    timeout(PATIENCE, server.admitted.recv()).await.unwrap();
}

#[tokio::test]
async fn replayed_client_hellos_do_not_keep_members_out() {
    allow_many_descriptors();
    let (mut server, decoy) = Server::behind_proxy(secret("s")).await;
    let mut replays = Vec::new();
    // No two are alike, as when a stranger has held a member's port for a while.
    for _ in 0..3 * MAX_STRANGERS {
        let (dialer, addr) = (Dialer::new(secret("s"), None), decoy.local_addr().unwrap());
        tokio::spawn(async move { dialer.dial(addr).await });
        let mut client_hello = [0; OPENING_BYTES];
        decoy.accept().await.unwrap().0.read_exact(&mut client_hello).await.unwrap();
        let mut replay = TcpStream::connect(server.addr).await.unwrap();
        replay.write_all(&client_hello).await.unwrap();
        replays.push(replay);
    }
    timeout(PATIENCE, Dialer::new(secret("s"), None).dial(server.addr)).await.unwrap().unwrap();
    timeout(PATIENCE, server.admitted.recv()).await.unwrap();
}

#[tokio::test]
async fn a_crowd_of_members_larger_than_the_caps_all_get_in() {
    admit_crowd(secret("s"), 3 * MAX_STRANGERS).await;
}

#[tokio::test]
async fn a_crowd_of_members_all_get_in_under_tls() {
    admit_crowd(Authority::new("ours").member(Some("s")), 2 * MAX_STRANGERS).await;
}

/// With no secret. The member's first packet is on time, and its next is still on the way when the flood is in.
async fn far_member_gets_in_beside_many_addresses(has_called_before: bool) -> bool {
    allow_many_descriptors();
    let security = Authority::new("ours").member(None);
    let (mut server, proxy) = Server::behind_proxy(security.clone()).await;
    if has_called_before {
        server.connect(security.clone()).await.unwrap();
    }
    let (dialer, addr) = (Dialer::new(security, None), proxy.local_addr().unwrap());
    let _member = tokio::spawn(async move { dialer.dial(addr).await });
    let (mut near, mut packet) = (proxy.accept().await.unwrap().0, [0; 4096]);
    let mut far = TcpStream::connect(server.addr).await.unwrap();
    let len = near.read(&mut packet).await.unwrap();
    far.write_all(&packet[..len]).await.unwrap();

    let mut flood = Vec::new();
    for [high, low] in (0..=MAX_STRANGERS as u16).map(u16::to_be_bytes) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 66, high, low], 0).into()).unwrap();
        flood.push(socket.connect(server.addr).await.unwrap());
    }
    timeout(PATIENCE, flood[0].read_u8()).await.unwrap().unwrap_err();
    let (mut from_near, mut to_near) = near.split();
    let (mut from_far, mut to_far) = far.split();
    tokio::select! {
        _ = server.admitted.recv() => true,
        _ = tokio::io::copy(&mut from_far, &mut to_near) => false,
        _ = tokio::io::copy(&mut from_near, &mut to_far) => false,
    }
}

#[tokio::test]
async fn under_tls_alone_a_member_that_has_called_before_outlasts_a_flood_from_many_addresses() {
    assert!(far_member_gets_in_beside_many_addresses(true).await);
}

#[tokio::test]
async fn under_tls_alone_so_does_a_members_first_call() {
    assert!(far_member_gets_in_beside_many_addresses(false).await, "it is kept out");
}

/// Returns the silent connections that are still open.
async fn flood(server: &Server, from: [u8; 4]) -> JoinSet<std::io::Result<u8>> {
    let mut flood = JoinSet::new();
    for _ in 0..3 * MAX_STRANGERS {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((from, 0).into()).unwrap();
        let mut tcp = socket.connect(server.addr).await.unwrap();
        flood.spawn(async move { tcp.read_u8().await });
    }
    let all_but_the_cap_are_closed = async {
        while flood.len() > MAX_STRANGERS {
            flood.join_next().await.unwrap().unwrap().unwrap_err();
        }
    };
    timeout(PATIENCE, all_but_the_cap_are_closed).await.unwrap();
    flood
}

async fn admit_crowd(security: Security, members: usize) {
    allow_many_descriptors();
    let mut server = Server::start(security.clone());
    let mut crowd = JoinSet::new();
    for _ in 0..members {
        let (dialer, addr) = (Dialer::new(security.clone(), None), server.addr);
        crowd.spawn(async move { dialer.dial(addr).await.map(drop) });
    }
    while let Some(dialed) = crowd.join_next().await {
        dialed.unwrap().unwrap();
        server.admitted.recv().await.unwrap();
    }
}

fn allow_many_descriptors() {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
}
