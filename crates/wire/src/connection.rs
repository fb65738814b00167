use std::fs::File;
use std::io::{self, IoSlice, Write};
use std::ops::DerefMut;
use std::os::unix::fs::FileExt;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::task::{Context, Poll};
use std::time::Instant;

use rustix::net::SendFlags;
use rustls::ConnectionCommon;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::read_ahead::ReadAhead;
use crate::tls::Encrypted;

/// Four TLS records, which is what rustls buffers, and few enough bytes to stay in the CPU's cache.
const ENCRYPT_BYTES: usize = 64 * 1024;

/// A byte stream to an authenticated agent.
///
/// **Flush after writing.** That costs nothing on plain TCP, but TLS keeps what a full socket did not take.
/// [`Self::send_file`] and [`crate::frame::write`] flush by themselves.
#[derive(Debug)]
pub struct Connection {
    stream: Stream,
    protocol: u16,
    picked_up: Instant,
}

#[derive(Debug)]
enum Stream {
    Plain(Socket),
    Encrypted(Encrypted),
}

/// A connection on its way to another thread's runtime.
#[derive(Debug)]
pub struct Detached {
    shell: Connection,
    tcp: std::net::TcpStream,
}

impl Connection {
    pub(crate) fn plain(tcp: TcpStream, protocol: u16) -> Self {
        Self { stream: Stream::Plain(Socket::new(tcp)), protocol, picked_up: Instant::now() }
    }

    pub(crate) fn encrypted(stream: Encrypted, protocol: u16) -> Self {
        Self { stream: Stream::Encrypted(stream), protocol, picked_up: Instant::now() }
    }

    pub(crate) fn picked_up_at(self, picked_up: Instant) -> Self {
        Self { picked_up, ..self }
    }

    /// The version that both ends speak here: [`crate::PROTOCOL_VERSION`], or the one before it.
    pub fn protocol(&self) -> u16 {
        self.protocol
    }

    /// For a call that we accepted, a time before the caller could send anything but its greeting.
    pub fn picked_up(&self) -> Instant {
        self.picked_up
    }

    pub fn is_encrypted(&self) -> bool {
        matches!(self.stream, Stream::Encrypted(_))
    }

    /// Under TLS, counts the bytes that have come. They can be read only as whole records, which on a poor link take long.
    pub fn encrypted_bytes(&self) -> Option<Arc<AtomicU64>> {
        match &self.stream {
            Stream::Plain(_) => None,
            Stream::Encrypted(stream) => Some(stream.get_ref().0.read_bytes.clone()),
        }
    }

    /// For addresses and socket options. Reading or writing it would bypass TLS.
    pub fn tcp(&self) -> &TcpStream {
        match &self.stream {
            Stream::Plain(socket) => socket.tcp(),
            Stream::Encrypted(stream) => stream.get_ref().0.socket.tcp(),
        }
    }

    /// Writes a few bytes that should share a packet with those that are written next.
    /// Alone, they could overtake earlier bytes in a queue that favours small packets, which TCP takes for a loss.
    pub async fn write_ahead(&mut self, bytes: &[u8]) -> io::Result<()> {
        let taken = match &mut self.stream {
            Stream::Plain(socket) => {
                socket.tcp().async_io(Interest::WRITABLE, || Ahead(socket.tcp()).write(bytes)).await?
            }
            Stream::Encrypted(stream) => match &mut **stream {
                TlsStream::Client(stream) => encrypt_ahead(stream.get_mut(), bytes)?,
                TlsStream::Server(stream) => encrypt_ahead(stream.get_mut(), bytes)?,
            },
        };
        self.write_all(&bytes[taken..]).await
    }

    /// Sends part of a file that is in memory, without copying it unless it has to be encrypted.
    pub async fn send_file(&mut self, file: &File, mut offset: u64, len: usize) -> io::Result<()> {
        let end = offset + len as u64;
        match &mut self.stream {
            Stream::Plain(socket) => {
                let tcp = socket.tcp();
                while offset < end {
                    let left = (end - offset) as usize;
                    let send = || Ok(rustix::fs::sendfile(tcp, file, Some(&mut offset), left)?);
                    if tcp.async_io(Interest::WRITABLE, send).await? == 0 {
                        return Err(io::ErrorKind::UnexpectedEof.into());
                    }
                }
                Ok(())
            }
            Stream::Encrypted(stream) => {
                let mut buffer = vec![0; len.min(ENCRYPT_BYTES)];
                while offset < end {
                    let piece = &mut buffer[..ENCRYPT_BYTES.min((end - offset) as usize)];
                    file.read_exact_at(piece, offset)?;
                    stream.write_all(piece).await?;
                    offset += piece.len() as u64;
                }
                stream.flush().await
            }
        }
    }

    /// Takes the connection out of its runtime. Bytes in flight are kept.
    pub fn detach(mut self) -> io::Result<Detached> {
        let tcp = self.socket().0.take().expect(ATTACHED).into_std()?;
        Ok(Detached { shell: self, tcp })
    }

    fn socket(&mut self) -> &mut Socket {
        match &mut self.stream {
            Stream::Plain(socket) => socket,
            Stream::Encrypted(stream) => &mut stream.get_mut().0.socket,
        }
    }

    fn stream(&mut self) -> Pin<&mut dyn Duplex> {
        match &mut self.stream {
            Stream::Plain(socket) => Pin::new(socket),
            Stream::Encrypted(stream) => Pin::new(stream.as_mut()),
        }
    }
}

fn encrypt_ahead<Side>(
    (beneath, session): (&mut ReadAhead, &mut impl DerefMut<Target = ConnectionCommon<Side>>),
    bytes: &[u8],
) -> io::Result<usize> {
    let taken = session.writer().write(bytes)?;
    match session.write_tls(&mut Ahead(beneath.socket.tcp())) {
        // What a full socket does not take, the session sends with the next record.
        Err(error) if error.kind() != io::ErrorKind::WouldBlock => Err(error),
        _ => Ok(taken),
    }
}

/// The kernel keeps what is written here until more follows.
struct Ahead<'a>(&'a TcpStream);

impl Write for Ahead<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(rustix::net::send(self.0, bytes, SendFlags::MORE | SendFlags::NOSIGNAL)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Detached {
    /// Joins the runtime of the calling thread.
    pub fn attach(mut self) -> io::Result<Connection> {
        self.shell.socket().0 = Some(TcpStream::from_std(self.tcp)?);
        Ok(self.shell)
    }
}

/// A TCP stream that can be lifted out from under a TLS session. It is empty only inside a [`Detached`].
#[derive(Debug)]
pub(crate) struct Socket(Option<TcpStream>);

const ATTACHED: &str = "only a detached connection lacks its socket";

impl Socket {
    pub fn new(tcp: TcpStream) -> Self {
        Self(Some(tcp))
    }

    pub fn tcp(&self) -> &TcpStream {
        self.0.as_ref().expect(ATTACHED)
    }

    pub fn stream(&mut self) -> Pin<&mut TcpStream> {
        Pin::new(self.0.as_mut().expect(ATTACHED))
    }
}

trait Duplex: AsyncRead + AsyncWrite + Unpin {}
impl<T: AsyncRead + AsyncWrite + Unpin> Duplex for T {}

impl AsyncRead for Connection {
    /// A hang-up looks the same with TLS as without. Whatever agents send has a known length, so none passes for its end.
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buf: &mut ReadBuf) -> Poll<io::Result<()>> {
        match self.get_mut().stream().poll_read(cx, buf) {
            Poll::Ready(Err(error)) if error.kind() == io::ErrorKind::UnexpectedEof => Poll::Ready(Ok(())),
            read => read,
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buf: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.get_mut().stream().poll_read(cx, buf)
    }
}

/// Implements writing by way of the type's `stream` method.
macro_rules! forward_writes {
    ($wrapper:ty) => {
        impl AsyncWrite for $wrapper {
            fn poll_write(self: Pin<&mut Self>, cx: &mut Context, buf: &[u8]) -> Poll<io::Result<usize>> {
                self.get_mut().stream().poll_write(cx, buf)
            }

            fn poll_write_vectored(
                self: Pin<&mut Self>,
                cx: &mut Context,
                bufs: &[IoSlice],
            ) -> Poll<io::Result<usize>> {
                self.get_mut().stream().poll_write_vectored(cx, bufs)
            }

            fn is_write_vectored(&self) -> bool {
                true
            }

            fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
                self.get_mut().stream().poll_flush(cx)
            }

            fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
                self.get_mut().stream().poll_shutdown(cx)
            }
        }
    };
}

pub(crate) use forward_writes;

forward_writes!(Connection);
forward_writes!(Socket);
