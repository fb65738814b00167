//! The two directions of a [`Connection`](crate::Connection), which can be used side by side.

use std::any::Any;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpStream, tcp};

use crate::records::{Opener, Room, Sealed, Sealer};

pub struct ReadHalf<'a> {
    pub(crate) tcp: tcp::ReadHalf<'a>,
    pub(crate) opener: Option<&'a mut Opener>,
}

pub struct WriteHalf<'a> {
    pub(crate) tcp: tcp::WriteHalf<'a>,
    pub(crate) sealer: Option<&'a mut Sealer>,
}

impl ReadHalf<'_> {
    /// For socket options.
    pub fn tcp(&self) -> &TcpStream {
        self.tcp.as_ref()
    }

    pub fn is_encrypted(&self) -> bool {
        self.opener.is_some()
    }

    /// What is read next comes in a parcel, whose records are to stay in `room`. Fails on a connection in the clear.
    pub fn expect_parcel<T: Room>(&mut self, room: Option<T>) -> io::Result<()> {
        let opener = self.opener.as_mut().ok_or(io::ErrorKind::Unsupported)?;
        opener.expect_parcel(room.map(|room| Box::new(room) as _));
        Ok(())
    }

    /// Due once all its content has been read. Gives the room back if the parcel fitted.
    pub fn end_parcel<T: Room>(&mut self) -> io::Result<Option<(T, Sealed)>> {
        let kept = self.opener.as_mut().ok_or(io::ErrorKind::Unsupported)?.end_parcel()?;
        Ok(kept.map(|(room, sealed)| {
            (*(room as Box<dyn Any>).downcast().expect("it is the room that was given"), sealed)
        }))
    }

    /// Encrypted bytes that have left the socket. They can be read only as whole records, which on a poor link take long.
    pub fn unopened_bytes(&self) -> usize {
        self.opener.as_ref().map_or(0, |opener| opener.unopened_bytes())
    }

    /// All the encrypted bytes that have left the socket, opened or not.
    pub fn taken_bytes(&self) -> u64 {
        self.opener.as_ref().map_or(0, |opener| opener.taken_bytes)
    }
}

impl AsyncRead for ReadHalf<'_> {
    /// A hang-up between records looks as it does in the clear. Whatever agents send has a known length, so none passes for its end.
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        match self.get_mut() {
            Self { tcp, opener: Some(opener) } => opener.poll_read(tcp, cx, out),
            Self { tcp, opener: None } => Pin::new(tcp).poll_read(cx, out),
        }
    }
}

impl AsyncWrite for WriteHalf<'_> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        match self.get_mut() {
            Self { tcp, sealer: Some(sealer) } => sealer.poll_write(tcp, cx, bytes),
            Self { tcp, sealer: None } => Pin::new(tcp).poll_write(cx, bytes),
        }
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let Self { tcp, sealer } = self.get_mut();
        sealer.as_mut().map_or(Poll::Ready(Ok(())), |sealer| sealer.poll_flush(tcp, cx))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.as_mut().poll_flush(cx))?;
        Pin::new(&mut self.tcp).poll_shutdown(cx)
    }
}
