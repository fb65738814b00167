use std::fs;
use std::net::SocketAddr;

use chainload_wire::{Dialer, Listener, PROTOCOL_VERSION, Secret, Security, TlsFiles, WireError};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::{ANSWER_BYTES, Authority, OPENING_BYTES, Server, pass_on, read, secret, trusting};

#[tokio::test]
async fn only_the_same_secret_is_admitted() {
    let mut server = Server::start(secret("right"));
    for wrong in [secret("wrong"), Security::default()] {
        assert!(matches!(server.connect(wrong).await, Err(WireError::WrongSecret)));
    }
    server.connect(secret("right")).await.unwrap();

    let mut open = Server::start(Security::default());
    assert!(matches!(open.connect(secret("right")).await, Err(WireError::WrongSecret)));
    open.connect(Security::default()).await.unwrap();
}

#[tokio::test]
async fn a_stranger_gets_no_proof_to_guess_against() {
    let server = Server::start(secret("s"));
    let opening = [&b"CHAINL"[..], &(PROTOCOL_VERSION * 100).to_be_bytes(), &[0; OPENING_BYTES - 8]].concat();
    assert_eq!(exchange(server.addr, &opening).await[25..], [0; 32]);
}

#[tokio::test]
async fn a_recorded_handshake_shows_no_secret_and_fools_neither_side() {
    const SECRET: &str = "the cluster's secret";
    let (mut server, tap) = Server::behind_proxy(trusting(SECRET)).await;
    let (opening, answer, proof) = record(&mut server, tap, trusting(SECRET)).await;
    let heard = [&opening[..], &answer, &proof].concat();
    assert!(!heard.windows(8).any(|window| SECRET.as_bytes().starts_with(window)));

    exchange(server.addr, &[&opening[..], &proof].concat()).await;
    server.connect(trusting(SECRET)).await.unwrap();
    let replayed = dial_impostor(trusting(SECRET), |_| answer).await;
    assert!(matches!(replayed, WireError::WrongSecret));
}

#[tokio::test]
async fn a_reflected_proof_fools_neither_side() {
    let reflect = |opening: Vec<u8>| [&opening[..25], &opening[OPENING_BYTES - 32..]].concat();
    assert!(matches!(dial_impostor(trusting("s"), reflect).await, WireError::WrongSecret));

    let (mut server, tap) = Server::behind_proxy(trusting("s")).await;
    let (opening, ..) = record(&mut server, tap, trusting("s")).await;
    let mut impostor = TcpStream::connect(server.addr).await.unwrap();
    impostor.write_all(&opening).await.unwrap();
    let answer = read(&mut impostor, ANSWER_BYTES).await;
    impostor.write_all(&answer[25..]).await.unwrap();
    assert_eq!(impostor.read(&mut [0]).await.unwrap(), 0);
    server.connect(trusting("s")).await.unwrap();
}

#[tokio::test]
async fn another_protocol_version_is_named_on_both_sides() {
    let newer = [&b"CHAINL"[..], &999u16.to_be_bytes()].concat();
    let error = dial_impostor(secret("s"), |_| newer.clone()).await.to_string();
    assert!(error.contains(&format!("version 999 and this agent speaks {PROTOCOL_VERSION}")), "{error}");

    let server = Server::start(secret("s"));
    assert_eq!(exchange(server.addr, &newer).await[6..8], (PROTOCOL_VERSION * 100).to_be_bytes());
}

#[tokio::test]
async fn garbage_gets_silence_and_harms_nothing() {
    let mut server = Server::start(secret("s"));
    assert_eq!(exchange(server.addr, b"GET / HT").await, b"");
    server.connect(secret("s")).await.unwrap();
    let error = dial_impostor(secret("s"), |_| b"HTTP/1.1 400".to_vec()).await;
    assert!(matches!(error, WireError::NotAnAgent));
}

#[tokio::test]
async fn tls_needs_the_clusters_authority_on_both_sides() {
    let (ours, other) = (Authority::new("ours"), Authority::new("other"));
    for shared in [None, Some("s")] {
        let mut server = Server::start(ours.member(shared));
        let foreign_dialer = server.connect(other.member_trusting(&ours, shared)).await;
        assert!(foreign_dialer.is_err());
        let foreign_listener =
            Server::start(other.member_trusting(&ours, shared)).connect(ours.member(shared)).await;
        assert!(matches!(foreign_listener, Err(WireError::Tls(_))));
        server.connect(ours.member(shared)).await.unwrap();
    }
}

#[tokio::test]
async fn a_certificate_does_not_replace_the_secret_and_tls_cannot_be_skipped() {
    let authority = Authority::new("ours");
    let mut server = Server::start(authority.member(Some("s")));
    assert!(matches!(server.connect(authority.member(None)).await, Err(WireError::WrongSecret)));
    assert!(matches!(server.connect(secret("s")).await, Err(WireError::TlsOnOneSide { ours: false })));
    let refused = Server::start(secret("s")).connect(authority.member(Some("s"))).await;
    assert!(matches!(refused, Err(WireError::TlsOnOneSide { ours: true })));
}

#[tokio::test]
async fn a_secret_file_is_trimmed_and_unusable_files_are_named() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("secret");
    fs::write(&path, "s\n").unwrap();
    let from_file = Security::new(Some(Secret::read(&path).unwrap()), None).unwrap();
    Server::start(secret("s")).connect(from_file).await.unwrap();

    fs::write(&path, "\n").unwrap();
    assert!(Secret::read(&path).unwrap_err().to_string().contains("it is empty"));
    let files = TlsFiles { ca: path.clone(), cert: path.clone(), key: path.clone() };
    let error = Security::new(None, Some(files)).err().unwrap().to_string();
    assert!(error.contains(path.to_str().unwrap()) && error.contains("no PEM certificate"), "{error}");
}

#[tokio::test]
async fn a_restarted_listener_gets_its_port_back_at_once() {
    let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), secret("s")).unwrap();
    let (addr, dialer) = (listener.local_addr(), Dialer::new(secret("s"), Some([127, 0, 0, 9].into())));
    let (near, far) = tokio::join!(dialer.dial(addr), listener.accept());
    assert_eq!(far.tcp().peer_addr().unwrap().ip().to_string(), "127.0.0.9");
    assert!(far.tcp().nodelay().unwrap() && near.as_ref().unwrap().tcp().nodelay().unwrap());
    crate::take_port((far, listener), addr);
}

/// Eavesdrops on the three messages of a good handshake.
async fn record(server: &mut Server, tap: TcpListener, security: Security) -> (Vec<u8>, Vec<u8>, Vec<u8>) {
    let (dialer, addr) = (Dialer::new(security, None), tap.local_addr().unwrap());
    let (dialed, messages) = tokio::join!(dialer.dial(addr), async {
        let mut near = tap.accept().await.unwrap().0;
        let mut far = TcpStream::connect(server.addr).await.unwrap();
        let opening = pass_on(&mut near, &mut far, OPENING_BYTES).await;
        let answer = pass_on(&mut far, &mut near, ANSWER_BYTES).await;
        (opening, answer, pass_on(&mut near, &mut far, 32).await)
    });
    dialed.unwrap();
    server.admitted.recv().await.unwrap();
    messages
}

async fn dial_impostor(security: Security, reply: impl FnOnce(Vec<u8>) -> Vec<u8>) -> WireError {
    let impostor = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (dialer, addr) = (Dialer::new(security, None), impostor.local_addr().unwrap());
    let (dialed, _open) = tokio::join!(dialer.dial(addr), async {
        let mut tcp = impostor.accept().await.unwrap().0;
        let opening = read(&mut tcp, OPENING_BYTES).await;
        tcp.write_all(&reply(opening)).await.unwrap();
        tcp
    });
    dialed.unwrap_err()
}

/// All that the listener says before it hangs up.
async fn exchange(addr: SocketAddr, request: &[u8]) -> Vec<u8> {
    let mut tcp = TcpStream::connect(addr).await.unwrap();
    tcp.write_all(request).await.unwrap();
    let mut reply = Vec::new();
    (&mut tcp).take(1000).read_to_end(&mut reply).await.unwrap();
    reply
}

#[tokio::test]
async fn agents_talk_if_they_have_any_secret_in_common() {
    let dir = tempfile::tempdir().unwrap();
    let read = |text: &str| {
        fs::write(dir.path().join("secret"), text).unwrap();
        Secret::read(&dir.path().join("secret")).map(|secret| Security::new(Some(secret), None).unwrap())
    };
    let mut server = Server::start(read("b\nalso c\n").unwrap());
    for shares_one in ["b", "c", "a\nalso b", "c\nalso d", "d\r\nalso c\r\n"] {
        server.connect(read(shares_one).unwrap()).await.unwrap();
    }
    for near_miss in ["  a\n  also b", "a\nAlso: b", "a\nalso\tb", "a\ralso b\r", "\u{feff}b"] {
        server.connect(read(near_miss).unwrap()).await.unwrap();
    }
    for shares_none in ["a\nalso d", "b\nc"] {
        assert!(matches!(server.connect(read(shares_none).unwrap()).await, Err(WireError::WrongSecret)));
    }
    for unusable in ["also b", "a also b", "a\nalso", "a\nalso ", "a\nalso b\nalso c"] {
        assert!(read(unusable).is_err(), "{unusable}");
    }
}

#[tokio::test]
async fn a_version_that_is_altered_on_the_way_admits_nobody() {
    let (mut server, tap) = Server::behind_proxy(trusting("s")).await;
    let (mut opening, ..) = record(&mut server, tap, trusting("s")).await;
    opening[6..8].copy_from_slice(&((PROTOCOL_VERSION + 1) * 100).to_be_bytes());
    // The listener hangs up with the rest of the opening unread, so a reset follows its answer.
    let (mut tcp, mut answer) = (TcpStream::connect(server.addr).await.unwrap(), [0; ANSWER_BYTES]);
    tcp.write_all(&opening).await.unwrap();
    tcp.read_exact(&mut answer).await.unwrap();
    assert_eq!(answer[ANSWER_BYTES - 32..], [0; 32]);
}

#[tokio::test]
async fn earlier_protocols_are_refused_by_name() {
    let server = Server::start(secret("s"));
    for (old, said) in (4u16..=8).map(|it| (it, it)).chain([(9, 900), (10, 1000)]) {
        let greeting = [&b"CHAINL"[..], &said.to_be_bytes()].concat();
        let error = dial_impostor(secret("s"), |_| greeting.clone()).await;
        assert!(matches!(error, WireError::Version { theirs, .. } if theirs == old), "{error}");
        // Such a build admits its neighbours, and names any other version.
        let ours = exchange(server.addr, &greeting).await;
        assert!(u16::from_be_bytes([ours[6], ours[7]]) / 100 > old + 1);
    }
}
