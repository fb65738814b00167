//! The socket beneath a TLS handshake. [Our own records](crate::records) follow its last one, and rustls must not get them.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, BufReader, ReadBuf};
use tokio::net::TcpStream;

/// Of a TLS record. The last two are the length of its body.
const HEADER_BYTES: usize = 5;
/// A whole flight, unless it has certificates.
const BUFFER_BYTES: usize = 2048;

/// No read goes past the end of a TLS record. rustls stops reading once it has content, which is the peer's last proof.
#[derive(Debug)]
pub(crate) struct TlsFeed {
    socket: BufReader<TcpStream>,
    /// What has been read of the next header.
    header: Vec<u8>,
    body_left: usize,
}

impl TlsFeed {
    pub fn new(tcp: TcpStream) -> Self {
        Self { socket: BufReader::with_capacity(BUFFER_BYTES, tcp), header: Vec::new(), body_left: 0 }
    }

    pub fn tcp(&mut self) -> &mut TcpStream {
        self.socket.get_mut()
    }

    /// The socket, and what has been taken from it but not read.
    pub fn into_parts(self) -> (TcpStream, Vec<u8>) {
        let unread = self.socket.buffer().to_vec();
        (self.socket.into_inner(), unread)
    }
}

impl AsyncRead for TlsFeed {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { socket, header, body_left } = self.get_mut();
        let arrived = ready!(Pin::new(&mut *socket).poll_fill_buf(cx))?;
        let due = if *body_left > 0 { *body_left } else { HEADER_BYTES - header.len() };
        let count = due.min(arrived.len()).min(out.remaining());
        out.put_slice(&arrived[..count]);
        if *body_left > 0 {
            *body_left -= count;
        } else {
            header.extend(&arrived[..count]);
            if let [_, _, _, high, low] = header[..] {
                *body_left = u16::from_be_bytes([high, low]).into();
                header.clear();
            }
        }
        Pin::new(socket).consume(count);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for TlsFeed {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(self.tcp()).poll_write(cx, bytes)
    }

    /// So that a flight is one packet.
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(self.tcp()).poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(self.tcp()).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(self.tcp()).poll_shutdown(cx)
    }
}
