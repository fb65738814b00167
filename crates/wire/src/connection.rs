use std::fs::File;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::Instant;
use std::{fmt, io};

use rustix::net::SendFlags;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, Interest, ReadBuf};
use tokio::net::TcpStream;

use crate::halves::{ReadHalf, WriteHalf};
use crate::records::{Opener, Sealed, Sealer, Stride};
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

/// The socket of a connection, for bytes that need no sealing: the link is in the clear, or they are a parcel's records.
pub struct Unsealed<'a>(&'a mut TcpStream);

struct Session {
    records: Option<Box<(Opener, Sealer)>>,
    has_long_stride: bool,
    picked_up: Instant,
    /// Both ends have cards, and tell each other of them before anything else.
    has_offers: bool,
}

impl Connection {
    pub(crate) fn plain(tcp: TcpStream) -> Self {
        Self {
            tcp,
            session: Session {
                records: None,
                has_long_stride: false,
                picked_up: Instant::now(),
                has_offers: false,
            },
        }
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

    pub(crate) fn with_offers(mut self, has_offers: bool) -> Self {
        self.session.has_offers = has_offers;
        self
    }

    pub(crate) fn has_offers(&self) -> bool {
        self.session.has_offers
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
        Unsealed(&mut self.tcp).write_ahead(bytes).await
    }

    /// Encrypts the bytes now, and keeps them all for the next write or flush. Fails on a connection in the clear.
    pub fn seal_ahead(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.sealer()?.write_ahead(bytes);
        Ok(())
    }

    /// Until its end, all that is written goes in one [parcel](Sealed), which the peer must expect. Fails on a connection in the clear.
    pub fn begin_parcel(&mut self) -> io::Result<()> {
        self.sealer()?.begin_parcel()
    }

    pub fn end_parcel(&mut self) -> io::Result<()> {
        self.sealer().map(Sealer::end_parcel)
    }

    /// Whether it is encrypted, and with the cipher of this parcel.
    pub fn can_carry(&self, parcel: &Sealed) -> bool {
        self.session.records.as_ref().is_some_and(|records| records.1.can_announce(&parcel.key))
    }

    /// Sends the secret of a parcel that it [can carry](Self::can_carry). The caller then sends all of its records.
    pub async fn announce(&mut self, parcel: &Sealed) -> io::Result<Unsealed<'_>> {
        self.flush().await?;
        let record = self.sealer()?.announce(&parcel.key);
        let mut socket = Unsealed(&mut self.tcp);
        socket.write_ahead(&record).await.map(|()| socket)
    }

    /// `None` if it is encrypted.
    pub fn in_the_clear(&mut self) -> Option<Unsealed<'_>> {
        self.session.records.is_none().then_some(Unsealed(&mut self.tcp))
    }

    /// Takes the connection out of its runtime. Bytes in flight are kept.
    pub fn detach(self) -> io::Result<Detached> {
        Ok(Detached { tcp: self.tcp.into_std()?, session: self.session })
    }

    fn sealer(&mut self) -> io::Result<&mut Sealer> {
        Ok(&mut self.session.records.as_mut().ok_or(io::ErrorKind::Unsupported)?.1)
    }
}

impl Unsealed<'_> {
    /// Sends part of a file that is in memory, without copying it.
    pub async fn send_file(&mut self, file: &File, mut offset: u64, len: usize) -> io::Result<()> {
        let end = offset + len as u64;
        while offset < end {
            let left = (end - offset) as usize;
            let send = || Ok(rustix::fs::sendfile(&*self.0, file, Some(&mut offset), left)?);
            if self.0.async_io(Interest::WRITABLE, send).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }

    async fn write_ahead(&mut self, bytes: &[u8]) -> io::Result<()> {
        let send = || Ok(rustix::net::send(&*self.0, bytes, SendFlags::MORE | SendFlags::NOSIGNAL)?);
        let taken = self.0.async_io(Interest::WRITABLE, send).await?;
        self.0.write_all(&bytes[taken..]).await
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
