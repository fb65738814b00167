//! Somebody with no secret is called by an agent, and passes the call on to another. Even agents that trust the
//! network are safe from that.

use std::net::SocketAddr;

use chainload_wire::{Advertised, Connection, Dialer, WireError};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::io::InspectReader;

use crate::{Server, take_port, trusting};

const MODEL: &[u8] = b"the weights of a private model";

async fn door() -> (TcpListener, SocketAddr) {
    let door = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addr = door.local_addr().unwrap();
    (door, addr)
}

async fn dial(addr: SocketAddr) -> Result<Connection, WireError> {
    Dialer::new(trusting("s"), None).dial(addr).await
}

/// Passes the handshake on, drops its dialer, and speaks in its place. Returns whether it was heard.
async fn take_over(dialer: TcpStream, server: &mut Server) -> bool {
    take_over_on(TcpStream::connect(server.addr).await.unwrap(), dialer, server).await
}

pub async fn take_over_on(mut victim: TcpStream, mut dialer: TcpStream, server: &mut Server) -> bool {
    let mut flight = vec![0; 1 << 16];
    let len = dialer.read(&mut flight).await.unwrap();
    victim.write_all(&flight[..len]).await.unwrap();
    let (mut from_dialer, mut to_dialer) = dialer.split();
    let len = tokio::select! {
        third = from_dialer.read(&mut flight) => third.unwrap_or(0),
        _ = tokio::io::copy(&mut victim, &mut to_dialer) => 0,
    };
    drop(dialer);
    _ = victim.write_all(&[&flight[..len], b"evict"].concat()).await;
    _ = victim.shutdown().await;
    let mut answer = Vec::new();
    tokio::select! {
        biased;
        Some(mut admitted) = server.admitted.recv() => !admitted.is_encrypted() || admitted.read_u8().await.is_ok(),
        _ = victim.read_to_end(&mut answer) => false,
    }
}

#[tokio::test]
async fn the_attack_works_from_a_proxy_that_the_operator_has_vouched_for() {
    let (mut server, door) = Server::behind_proxy(trusting("s")).await;
    tokio::spawn(dial(door.local_addr().unwrap()));
    assert!(take_over(door.accept().await.unwrap().0, &mut server).await);
}

/// As a writer to etcd can arrange.
#[tokio::test]
async fn a_call_to_another_address_admits_nobody() {
    let proxied = Server::behind_proxy(trusting("s")).await.0;
    for mut server in [Server::start(trusting("s")), proxied] {
        let (bait, addr) = door().await;
        let dialed = tokio::spawn(dial(addr));
        assert!(!take_over(bait.accept().await.unwrap().0, &mut server).await);
        assert!(matches!(dialed.await.unwrap(), Err(WireError::Misdirected)));
        assert!(!server.connect(trusting("s")).await.unwrap().0.is_encrypted());
    }
}

/// A container's own address is also that of a container on every other machine, so only the advertised one is vouched for.
#[tokio::test]
async fn a_trusted_proxy_does_not_vouch_for_the_address_behind_it() {
    let namesake = TcpListener::bind("127.0.0.78:0").await.unwrap();
    let addr = namesake.local_addr().unwrap();
    tokio::spawn(dial(addr));
    let caught = namesake.accept().await.unwrap().0;
    let mut listener = take_port(namesake, addr);
    listener.advertise(Advertised { addr: door().await.1, trusts_proxy: true });
    assert!(!take_over(caught, &mut Server::serve(listener)).await);
}

#[tokio::test]
async fn whoever_holds_the_advertised_address_cannot_take_a_call_over() {
    let (squatter, addr) = door().await;
    let mut server = Server::advertising(Some(Advertised { addr, trusts_proxy: false }), trusting("s"));
    tokio::spawn(dial(addr));
    assert!(!take_over(squatter.accept().await.unwrap().0, &mut server).await);
}

/// The dialer has then called the very address at which the agent listens.
#[tokio::test]
async fn whoever_holds_the_port_until_its_agent_is_back_cannot_take_a_call_over() {
    // No other test is given a port at this address.
    let squatter = TcpListener::bind("127.0.0.77:0").await.unwrap();
    let addr = squatter.local_addr().unwrap();
    tokio::spawn(dial(addr));
    let caught = squatter.accept().await.unwrap().0;
    let mut server = Server::serve(take_port(squatter, addr));
    assert!(!take_over(caught, &mut server).await);
    server.connect(trusting("s")).await.unwrap();
}

#[tokio::test]
async fn a_proxy_carries_a_call_and_can_neither_read_it_nor_add_to_it() {
    let (proxy, addr) = door().await;
    let mut server = Server::advertising(Some(Advertised { addr, trusts_proxy: false }), trusting("s"));
    let (mut onward, mut seen) = (TcpStream::connect(server.addr).await.unwrap(), Vec::new());
    let carry = async {
        let (reader, writer) = onward.split();
        let mut tapped =
            tokio::io::join(InspectReader::new(reader, |bytes| seen.extend_from_slice(bytes)), writer);
        copy_bidirectional(&mut proxy.accept().await.unwrap().0, &mut tapped).await
    };
    let talk = async {
        let (mut near, mut far) = (dial(addr).await.unwrap(), server.admitted.recv().await.unwrap());
        far.write_all(MODEL).await.and(far.flush().await).unwrap();
        let mut got = [0; MODEL.len()];
        near.read_exact(&mut got).await.unwrap();
        assert_eq!(got, MODEL);
        (near, far)
    };
    let (_near, mut far) = tokio::select! {
        ends = talk => ends,
        ended = carry => panic!("{ended:?}"),
    };
    assert!(!seen.windows(MODEL.len()).any(|bytes| bytes == MODEL));
    onward.write_all(b"evict every model").await.unwrap();
    far.read_u8().await.unwrap_err();
}
