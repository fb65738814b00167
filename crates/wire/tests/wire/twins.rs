//! Two machines that have the same addresses, as every two have on loopback.

use std::net::SocketAddr;
use std::process::Command;

use chainload_wire::{Dialer, Security};
use rustix::thread::{UnshareFlags, unshare_unsafe};
use tokio::net::{TcpListener, TcpSocket};

use crate::middleman::take_over_on;
use crate::{FORKING, Server, secret, trusting};

/// Sockets that this thread has made stay where they are.
#[allow(unsafe_code, reason = "no safe call leaves a network namespace")]
fn move_to_a_new_machine() {
    // SAFETY: this unshares no descriptors.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET) }.unwrap();
    let _forking = FORKING.lock();
    for words in ["link set lo up", "address add 10.0.0.1/24 dev lo"] {
        assert!(Command::new("ip").args(words.split(' ')).status().unwrap().success());
    }
}

/// Catches a call on one machine, and makes it again from the same address and port on another.
async fn is_twin_admitted(from: [u8; 4], to: [u8; 4], security: Security) -> (bool, Server) {
    let addr = SocketAddr::from((to, 7400));
    move_to_a_new_machine();
    let (bait, dialer) =
        (TcpListener::bind(addr).await.unwrap(), Dialer::new(security.clone(), Some(from.into())));
    tokio::spawn(async move { dialer.dial(addr).await });
    let (caught, from) = bait.accept().await.unwrap();

    move_to_a_new_machine();
    let mut server = Server::serve(chainload_wire::Listener::bind(addr, security).unwrap());
    let twin = TcpSocket::new_v4().unwrap();
    twin.bind(from).unwrap();
    (take_over_on(twin.connect(addr).await.unwrap(), caught, &mut server).await, server)
}

fn can_move() -> bool {
    FORKING.lock().is_ok_and(|_forking| chainload_abilities::can_mount())
}

#[tokio::test]
async fn a_call_that_is_caught_on_one_machine_admits_nobody_on_another() {
    if can_move() {
        let (is_admitted, mut server) = is_twin_admitted([127, 0, 0, 1], [127, 0, 0, 1], trusting("s")).await;
        assert!(!is_admitted && !server.connect(trusting("s")).await.unwrap().0.is_encrypted());
    }
}

/// Each agent sees just the addresses of an honest call, so this works wherever the network is trusted.
#[tokio::test]
async fn a_call_is_not_taken_over_by_its_twin_in_another_network() {
    if can_move() {
        assert!(is_twin_admitted([10, 0, 0, 1], [10, 0, 0, 2], trusting("s")).await.0);
        assert!(!is_twin_admitted([10, 0, 0, 1], [10, 0, 0, 2], secret("s")).await.0);
    }
}
