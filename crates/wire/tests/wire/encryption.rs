//! When agents that share only a secret encrypt, and what a call then costs.

use std::time::Duration;

use chainload_wire::{Dialer, Security, WireError};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, copy_bidirectional};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_util::io::InspectReader;

use crate::{Server, read, secret, trusting};

/// In a greeting.
const MODE_AT: usize = 8;

#[tokio::test]
async fn a_call_is_encrypted_unless_both_agents_trust_the_network() {
    for member in [secret("s"), Security::default()] {
        let with = |trust| if trust { member.clone().trusting_the_network() } else { member.clone() };
        for trusts in [[false, false], [false, true], [true, false], [true, true]] {
            let [dialer, listener] = trusts.map(with);
            dialer.reload().and(listener.reload()).unwrap();
            let (near, far) = Server::start(listener).connect(dialer).await.unwrap();
            assert_eq!([near.is_encrypted(), far.is_encrypted()], [trusts != [true, true]; 2], "{trusts:?}");
        }
    }
}

#[tokio::test]
async fn a_greeting_that_is_altered_to_do_without_encryption_admits_nobody() {
    for alters_the_dialers in [true, false] {
        let mut ends = [secret("s"), trusting("s")];
        ends.rotate_left(usize::from(!alters_the_dialers));
        let [dialer, listener] = ends;
        let (mut server, proxy) = Server::behind_proxy(listener).await;
        let (addr, mut far) = (proxy.local_addr().unwrap(), TcpStream::connect(server.addr).await.unwrap());
        tokio::spawn(async move {
            let mut near = proxy.accept().await?.0;
            if !alters_the_dialers {
                crate::pass_on(&mut near, &mut far, crate::OPENING_BYTES).await;
                std::mem::swap(&mut near, &mut far);
            }
            let mut greeting = read(&mut near, MODE_AT + 1).await;
            greeting[MODE_AT] = 0;
            far.write_all(&greeting).await?;
            copy_bidirectional(&mut near, &mut far).await
        });
        assert!(matches!(Dialer::new(dialer, None).dial(addr).await, Err(WireError::WrongSecret)));
        server.connect(secret("s")).await.unwrap();
    }
}

#[tokio::test]
async fn an_encrypted_call_is_ready_after_one_round_trip_of_under_a_kilobyte() {
    let (server, proxy) = Server::behind_proxy(secret("s")).await;
    let (dialer, mut bytes) = (Dialer::new(secret("s"), None), 0);
    let carry_one_round_trip = async {
        let (mut near, mut far) = (proxy.accept().await?.0, TcpStream::connect(server.addr).await?);
        let mut packet = [0; 1400];
        bytes = near.read(&mut packet).await?;
        far.write_all(&packet[..bytes]).await?;
        copy(&mut InspectReader::new(far, |answer| bytes += answer.len()), &mut near).await
    };
    tokio::select! {
        dialed = timeout(Duration::from_secs(20), dialer.dial(proxy.local_addr().unwrap())) => {
            assert!(dialed.unwrap().unwrap().is_encrypted());
        }
        ended = carry_one_round_trip => panic!("{ended:?}"),
    }
    println!("{bytes} bytes");
    assert!(bytes < 1000);
}
