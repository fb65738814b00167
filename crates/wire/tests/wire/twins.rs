//! Two machines that have the same addresses, as every two have on loopback.

use std::net::SocketAddr;
use std::process::Command;

use chainload_wire::Dialer;
use rustix::thread::{UnshareFlags, unshare_unsafe};
use tokio::net::{TcpListener, TcpSocket};

use crate::middleman::take_over_on;
use crate::{FORKING, Server, secret};

/// Sockets that this thread has made stay where they are.
#[allow(unsafe_code, reason = "no safe call leaves a network namespace")]
fn move_to_a_new_machine() {
    // SAFETY: this unshares no descriptors.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET) }.unwrap();
    let _forking = FORKING.lock();
    assert!(Command::new("ip").args(["link", "set", "lo", "up"]).status().unwrap().success());
}

/// A user of both catches a call on one, and makes it again from the same port on the other.
#[tokio::test]
async fn a_call_that_is_caught_on_one_machine_admits_nobody_on_another() {
    if !FORKING.lock().is_ok_and(|_forking| chainload_abilities::can_mount()) {
        return;
    }
    let addr = SocketAddr::from(([127, 0, 0, 1], 7400));
    move_to_a_new_machine();
    let (bait, dialer) = (TcpListener::bind(addr).await.unwrap(), Dialer::new(secret("s"), None));
    tokio::spawn(async move { dialer.dial(addr).await });
    let (caught, from) = bait.accept().await.unwrap();

    move_to_a_new_machine();
    let mut server = Server::serve(chainload_wire::Listener::bind(addr, secret("s")).unwrap());
    let twin = TcpSocket::new_v4().unwrap();
    twin.bind(from).unwrap();
    assert!(!take_over_on(twin.connect(addr).await.unwrap(), caught, &mut server).await);
    assert!(!server.connect(secret("s")).await.unwrap().0.is_encrypted());
}
