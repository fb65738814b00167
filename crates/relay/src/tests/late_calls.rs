//! Calls to a listener that strangers are flooding.

use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, copy_bidirectional},
    net::{TcpListener, TcpSocket, TcpStream},
};

use super::{listener, relay};
use crate::Hello;

#[tokio::test]
async fn a_flood_from_many_addresses_does_not_fail_a_call_whose_first_packet_is_late() {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let dir = TempDir::new().unwrap();
    let (caller, mut listener) = (relay(dir.path()), listener());
    let (addr, link) = (listener.local_addr(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let door = link.local_addr().unwrap();
    listener.advertise(chainload_wire::Advertised { addr: door, trusts_proxy: true });
    let admitted = tokio::spawn(async move { listener.accept().await });

    // The listener's end of a call that brings nothing until the flood has displaced it.
    let (mut held_up, mut flood) = (TcpStream::connect(addr).await.unwrap(), Vec::new());
    for [high, low] in (0..512).map(u16::to_be_bytes) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 66, high, low], 0).into()).unwrap();
        flood.push(socket.connect(addr).await.unwrap());
    }
    held_up.read_u8().await.unwrap_err();
    tokio::spawn(async move {
        _ = copy_bidirectional(&mut link.accept().await?.0, &mut held_up).await;
        copy_bidirectional(&mut link.accept().await?.0, &mut TcpStream::connect(addr).await?).await
    });

    caller.call(door, &Hello::Lend).await.unwrap();
    tokio::time::timeout(Duration::from_secs(60), admitted).await.unwrap().unwrap();
}
