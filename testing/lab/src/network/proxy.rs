//! Carries TCP connections over the throttled links.

use std::{
    io,
    net::SocketAddr,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use socket2::SockRef;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpSocket, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
};

use super::{End, Network};

/// Control messages are shorter than this, and left intact.
const BULK_BYTES: usize = 2048;

/// Sends whoever calls `listener` on to `target`. `ends` names the caller and the called.
pub async fn serve(
    network: Arc<Network>,
    listener: TcpListener,
    target: SocketAddr,
    ends: impl Fn(SocketAddr) -> Option<(End, End)>,
) {
    loop {
        let (stream, caller) = accept(&listener).await;
        if let Some((from, to)) = ends(caller) {
            tokio::spawn(join(network.clone(), stream, target, from, to));
        }
    }
}

pub fn listen(network: &Network, addr: SocketAddr) -> io::Result<TcpListener> {
    let socket = shallow_socket(network)?;
    socket.set_reuseaddr(true)?;
    socket.bind(addr)?;
    socket.listen(1024)
}

pub async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            // Out of descriptors, until a connection closes.
            Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    }
}

/// Loopback's 64 KB segments would grow the buffers to megabytes, which would hide a slow link from its
/// sender for seconds.
fn shallow_socket(network: &Network) -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_nodelay(true)?;
    socket.set_recv_buffer_size((2 * network.max_piece_bytes).max(32 << 10) as u32)?;
    socket.set_send_buffer_size((2 * network.max_piece_bytes).max(32 << 10) as u32)?;
    SockRef::from(&socket).set_tcp_mss((network.max_piece_bytes / 4).clamp(1460, 32_000) as u32)?;
    Ok(socket)
}

async fn join(
    network: Arc<Network>,
    mut caller: TcpStream,
    target: SocketAddr,
    from: End,
    to: End,
) -> io::Result<()> {
    network.passable(from, to).await;
    network.passable(to, from).await;
    let mut called = shallow_socket(&network)?.connect(target).await?;
    let ((from_caller, to_caller), (from_called, to_called)) = (caller.split(), called.split());
    tokio::join!(
        pump(&network, from_caller, to_called, from, to),
        pump(&network, from_called, to_caller, to, from)
    );
    Ok(())
}

async fn pump(network: &Network, mut source: ReadHalf<'_>, mut sink: WriteHalf<'_>, from: End, to: End) {
    let (mut flow, mut piece) = (network.flow(from, to), Vec::new());
    loop {
        piece.clear();
        let piece_bytes = flow.piece_bytes();
        piece.reserve(piece_bytes);
        let read = (&mut source).take(piece_bytes as u64).read_buf(&mut piece).await.unwrap_or(0);
        network.passable(from, to).await;
        if read == 0 {
            let _ = sink.shutdown().await;
            return;
        }
        if let End::Node(node) = from
            && read > BULK_BYTES
        {
            let port = &network.ports[node];
            while port.loses_bulk.load(Ordering::Relaxed) {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            if port.corrupts.load(Ordering::Relaxed) {
                piece[read / 2] ^= 0xFF;
            }
        }
        flow.carry(read).await;
        if sink.write_all(&piece).await.is_err() {
            return;
        }
    }
}
