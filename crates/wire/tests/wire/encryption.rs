//! When agents that share only a secret encrypt, and what a call then costs.

use std::io::ErrorKind;
use std::time::Duration;

use chainload_wire::{Connection, Dialer, Security, WireError, frame};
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

#[tokio::test]
async fn a_bit_that_is_flipped_on_the_way_ends_the_call_and_is_not_delivered() {
    // Of a record with 64 bytes: its length, and both ends of its content and of its tag.
    for (at, to_listener) in [0, 3, 4, 67, 68, 83].into_iter().flat_map(|at| [(at, true), (at, false)]) {
        let (mut ends, [mut near, mut far]) = tapped_call().await;
        if !to_listener {
            ends.reverse();
            std::mem::swap(&mut near, &mut far);
        }
        let [sender, receiver] = &mut ends;
        for flip in [0, 0x60] {
            sender.write_all(&[7; 64]).await.and(sender.flush().await).unwrap();
            let mut record = read(&mut near, 84).await;
            record[at] ^= flip;
            far.write_all(&record).await.unwrap();
            let got = timeout(Duration::from_secs(20), receiver.read(&mut [0; 64])).await.unwrap();
            assert_eq!(got.ok(), (flip == 0).then_some(64), "byte {at}");
        }
    }
}

#[tokio::test]
async fn a_record_opens_neither_at_its_sender_nor_in_another_call() {
    let ([mut dialer, _listener], [mut near, _far]) = tapped_call().await;
    let ([_other_dialer, mut other_listener], [_near, mut other_far]) = tapped_call().await;
    dialer.write_all(&[7; 64]).await.unwrap();
    let record = read(&mut near, 84).await;
    for (tap, end) in [(&mut near, &mut dialer), (&mut other_far, &mut other_listener)] {
        tap.write_all(&record).await.unwrap();
        assert_eq!(end.read_u8().await.unwrap_err().kind(), ErrorKind::InvalidData);
    }
}

#[tokio::test]
async fn a_message_that_is_cut_inside_or_between_records_is_not_delivered() {
    const FIRST_RECORD_BYTES: usize = (16 << 10) + 20;
    for passed in [2, FIRST_RECORD_BYTES - 1, FIRST_RECORD_BYTES, FIRST_RECORD_BYTES + 9] {
        let ([mut dialer, mut listener], [mut near, mut far]) = tapped_call().await;
        frame::write(&mut dialer, &vec![7u8; 20_000]).await.unwrap();
        crate::pass_on(&mut near, &mut far, passed).await;
        drop(far);
        let heard = frame::read::<Vec<u8>>(&mut listener, 1 << 20).await;
        assert_eq!(heard.unwrap_err().kind(), ErrorKind::UnexpectedEof);
    }
}

/// The dialer's end and the listener's, and a proxy's connection to each. It has passed on only the handshake.
async fn tapped_call() -> ([Connection; 2], [TcpStream; 2]) {
    let (mut server, proxy) = Server::behind_proxy(secret("s")).await;
    let (addr, mut far) = (proxy.local_addr().unwrap(), TcpStream::connect(server.addr).await.unwrap());
    let dial = tokio::spawn(async move { Dialer::new(secret("s"), None).dial(addr).await });
    let mut near = proxy.accept().await.unwrap().0;
    let ends = tokio::select! {
        ends = async { [dial.await.unwrap().unwrap(), server.admitted.recv().await.unwrap()] } => ends,
        ended = copy_bidirectional(&mut near, &mut far) => panic!("{ended:?}"),
    };
    (ends, [near, far])
}
