//! Records where the socket does not keep their bounds: after the handshake, and under reads and writes that are given up.

use std::time::Duration;

use chainload_wire::Dialer;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::yield_now;
use tokio::time::sleep;

use crate::{Authority, Server, secret};

fn noise(len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    bytes
}

/// Lets bytes gather, and then passes them on so many at a time.
async fn regroup(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin, bytes: usize) {
    let mut gathered = vec![0; 1 << 16];
    loop {
        sleep(Duration::from_millis(20)).await;
        let Ok(count @ 1..) = from.read(&mut gathered).await else { return };
        for part in gathered[..count].chunks(bytes) {
            _ = to.write_all(part).await;
            yield_now().await;
        }
    }
}

#[tokio::test]
async fn records_that_come_with_the_end_of_the_handshake_are_all_read() {
    for security in [secret("s"), Authority::new("ours").member(Some("s"))] {
        for (len, bytes) in [(1, usize::MAX), (5000, usize::MAX), (5000, 1), (5000, 7), (5000, 100)] {
            let (mut server, proxy) = Server::behind_proxy(security.clone()).await;
            let (addr, far) = (proxy.local_addr().unwrap(), TcpStream::connect(server.addr).await.unwrap());
            tokio::spawn(async move {
                let [near, far] = [proxy.accept().await.unwrap().0, far].map(|tcp| {
                    tcp.set_nodelay(true).unwrap();
                    tcp.into_split()
                });
                tokio::join!(regroup(near.0, far.1, bytes), regroup(far.0, near.1, bytes))
            });
            let talk = async |mut end: chainload_wire::Connection| {
                let mut heard = vec![0; len];
                end.write_all(&noise(len)).await.and(end.flush().await).unwrap();
                end.read_exact(&mut heard).await.unwrap();
                assert!(heard == noise(len));
                end
            };
            tokio::join!(
                async { talk(Dialer::new(security.clone(), None).dial(addr).await.unwrap()).await },
                async { talk(server.admitted.recv().await.unwrap()).await }
            );
        }
    }
}

/// Drops the work unless it is done at once.
async fn try_once<T>(work: impl Future<Output = std::io::Result<T>>) -> Option<T> {
    tokio::select! {
        biased;
        done = work => Some(done.unwrap()),
        () = yield_now() => None,
    }
}

/// A nonce that was used twice, or skipped, would fail the next record.
#[tokio::test]
async fn a_write_that_is_given_up_on_a_full_socket_leaves_no_trace() {
    let (mut near, mut far) = Server::start(secret("s")).connect(secret("s")).await.unwrap();
    rustix::net::sockopt::set_socket_send_buffer_size(near.tcp(), 100_000).unwrap();
    near.lengthen_stride();
    let (source, mut buffer) = (noise(400_000), vec![0; 50_001]);
    let (mut sent, mut heard) = (Vec::<u8>::new(), Vec::<u8>::new());
    for round in 0..20 {
        let bytes = &source[round * 9973..];
        while let Some(count) = try_once(near.write(bytes)).await {
            sent.extend(&bytes[..count]);
        }
        try_once(near.flush()).await;
        while let Some(count) = try_once(far.read(&mut buffer)).await {
            heard.extend(&buffer[..count]);
        }
    }
    tokio::try_join!(near.shutdown(), far.read_to_end(&mut heard)).unwrap();
    assert!(sent.len() > source.len() && heard == sent);
}
