use std::fs::File;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::Instant;
use std::{fmt, io};

use rustix::net::SendFlags;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, Interest, ReadBuf};
use tokio::net::TcpStream;

use crate::halves::{ReadHalf, WriteHalf};
use crate::records::{Opener, Sealer, Stride};
use crate::tls::{self, Encrypted};

/// A byte stream to an authenticated agent.
///
/// **Flush after writing.** That costs nothing in the clear, but an encrypted one keeps what a full socket did not take.
/// [`crate::frame::write`] flushes by itself.
#[derive(Debug)]
pub struct Connection {
    tcp: TcpStream,
    session: Session,
}

/// A connection on its way to another thread's runtime.
#[derive(Debug)]
pub struct Detached {
    tcp: std::net::TcpStream,
    session: Session,
}

struct Session {
    records: Option<Box<(Opener, Sealer)>>,
    has_long_stride: bool,
    picked_up: Instant,
}

impl Connection {
    pub(crate) fn plain(tcp: TcpStream) -> Self {
        Self { tcp, session: Session { records: None, has_long_stride: false, picked_up: Instant::now() } }
    }

    /// TLS ends here, so all that was sent under it must have been flushed and read.
    pub(crate) fn encrypted(stream: Encrypted) -> io::Result<Self> {
        let (tcp, opener, sealer) = tls::hand_over(stream)?;
        let mut connection = Self::plain(tcp);
        connection.session.records = Some(Box::new((opener, sealer)));
        Ok(connection)
    }

    pub(crate) fn picked_up_at(mut self, picked_up: Instant) -> Self {
        self.session.picked_up = picked_up;
        self
    }

    /// For a call that we accepted, a time before the caller could send anything but its greeting.
    pub fn picked_up(&self) -> Instant {
        self.session.picked_up
    }

    pub fn is_encrypted(&self) -> bool {
        self.session.records.is_some()
    }

    /// For addresses and socket options. Reading or writing it would bypass encryption.
    pub fn tcp(&self) -> &TcpStream {
        &self.tcp
    }

    /// Spends memory to save CPU. For a fast stream with a thread of its own, of which there are few.
    pub fn lengthen_stride(&mut self) {
        self.session.has_long_stride = true;
        if let Some((opener, sealer)) = self.session.records.as_deref_mut() {
            (opener.stride, sealer.stride) = (Stride::LONG, Stride::LONG);
        }
    }

    pub fn has_long_stride(&self) -> bool {
        self.session.has_long_stride
    }

    pub fn split(&mut self) -> (ReadHalf<'_>, WriteHalf<'_>) {
        let (opener, sealer) =
            self.session.records.as_deref_mut().map(|(opener, sealer)| (opener, sealer)).unzip();
        let (reading, writing) = self.tcp.split();
        (ReadHalf { tcp: reading, opener }, WriteHalf { tcp: writing, sealer })
    }

    /// Writes a few bytes that should share a packet with those that are written next.
    /// Alone, they could overtake earlier bytes in a queue that favours small packets, which TCP takes for a loss.
    pub async fn write_ahead(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.is_encrypted() {
            return self.seal_ahead(bytes);
        }
        let send = || Ok(rustix::net::send(&self.tcp, bytes, SendFlags::MORE | SendFlags::NOSIGNAL)?);
        let taken = self.tcp.async_io(Interest::WRITABLE, send).await?;
        self.write_all(&bytes[taken..]).await
    }

    /// Encrypts the bytes now, and keeps them all for the next write or flush. Fails on a connection in the clear.
    pub fn seal_ahead(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.session.records.as_mut().ok_or(io::ErrorKind::Unsupported)?.1.write_ahead(bytes);
        Ok(())
    }

    /// Sends part of a file that is in memory, without copying it. Fails on an encrypted connection.
    pub async fn send_file(&mut self, file: &File, mut offset: u64, len: usize) -> io::Result<()> {
        if self.is_encrypted() {
            return Err(io::ErrorKind::Unsupported.into());
        }
        let end = offset + len as u64;
        while offset < end {
            let left = (end - offset) as usize;
            let send = || Ok(rustix::fs::sendfile(&self.tcp, file, Some(&mut offset), left)?);
            if self.tcp.async_io(Interest::WRITABLE, send).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }

    /// Takes the connection out of its runtime. Bytes in flight are kept.
    pub fn detach(self) -> io::Result<Detached> {
        Ok(Detached { tcp: self.tcp.into_std()?, session: self.session })
    }
}

impl Detached {
    /// Joins the runtime of the calling thread.
    pub fn attach(self) -> io::Result<Connection> {
        Ok(Connection { tcp: TcpStream::from_std(self.tcp)?, session: self.session })
    }
}

impl fmt::Debug for Session {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if self.records.is_some() { "encrypted" } else { "in the clear" })
    }
}

impl AsyncRead for Connection {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        pin!(self.split().0).poll_read(cx, out)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        pin!(self.split().1).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        pin!(self.split().1).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        pin!(self.split().1).poll_shutdown(cx)
    }
}
