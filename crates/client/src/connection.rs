use std::{
    io::{self, BufRead, BufReader, ErrorKind, Write},
    os::unix::net::UnixStream,
    path::Path,
    time::{Duration, Instant},
};

use crate::{
    Error,
    protocol::{Envelope, PROTOCOL, Reply, Request},
};

/// One connection to one life of an agent. Any loss of it is [`Error::NoAgent`].
pub(crate) struct Connection<'a> {
    socket: &'a Path,
    stream: BufReader<UnixStream>,
}

impl<'a> Connection<'a> {
    pub fn open(socket: &'a Path) -> Result<Self, Error> {
        match UnixStream::connect(socket) {
            Ok(stream) => Ok(Self { socket, stream: BufReader::new(stream) }),
            Err(source) => Err(match source.kind() {
                ErrorKind::NotFound | ErrorKind::ConnectionRefused => lost(socket, source),
                ErrorKind::PermissionDenied => Error::Denied { socket: socket.into() },
                _ => Error::Socket { socket: socket.into(), source },
            }),
        }
    }

    pub fn send(&mut self, request: Request) -> Result<(), Error> {
        let mut line =
            serde_json::to_vec(&Envelope { protocol: PROTOCOL, request }).expect("a request is plain data");
        line.push(b'\n');
        self.stream.get_mut().write_all(&line).map_err(|source| lost(self.socket, source))
    }

    /// The next reply, or `None` at the deadline. A refusal is an error.
    pub fn receive(&mut self, deadline: Option<Instant>) -> Result<Option<Reply>, Error> {
        let left = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
        if left == Some(Duration::ZERO) {
            return Ok(None);
        }
        let mut line = Vec::new();
        let timed = self.stream.get_ref().set_read_timeout(left);
        match timed.and_then(|()| self.stream.read_until(b'\n', &mut line)) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
            Err(error) => Err(lost(self.socket, error)),
            Ok(_) if !line.ends_with(b"\n") => Err(lost(self.socket, ErrorKind::UnexpectedEof.into())),
            Ok(_) => match serde_json::from_slice(&line) {
                Ok(Reply::Error(refusal)) => Err(refusal.into()),
                Ok(reply) => Ok(Some(reply)),
                Err(error) => Err(Error::Protocol(error.to_string())),
            },
        }
    }
}

fn lost(socket: &Path, source: io::Error) -> Error {
    Error::NoAgent { socket: socket.into(), source }
}
