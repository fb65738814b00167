use std::{
    io::{self, BufRead, BufReader, ErrorKind, Read, Write},
    os::{
        fd::AsRawFd,
        unix::{fs::MetadataExt, net::UnixStream},
    },
    path::Path,
    time::{Duration, Instant},
};

use nix::sys::socket::{getsockopt, sockopt::PeerCredentials};
use rustix::{
    fs::{Mode, OFlags},
    net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType},
};

use crate::{
    AGENT_UID, Error, Refusal, RefusalKind,
    protocol::{Envelope, MAX_REQUEST_BYTES, PROTOCOL, Reply, Request},
};

/// An agent that is killed while its disk hangs never hangs up. So after this much silence, its socket is looked at.
const SILENCE: Duration = Duration::from_secs(2);
/// A caller that may cease to want its answer is asked this often.
const BETWEEN_CHECKS: Duration = Duration::from_millis(200);

/// One connection to one life of an agent. Any loss of it is [`Error::NoAgent`].
pub(crate) struct Connection<'a> {
    socket: &'a Path,
    /// Of the socket's file, as it was when this connected.
    inode: Option<u64>,
    /// For sending too.
    deadline: Option<Instant>,
    stream: BufReader<UnixStream>,
}

impl<'a> Connection<'a> {
    /// Whoever answers decides which bytes the reader gets, so it must be someone with that right.
    pub fn open(socket: &'a Path, deadline: Option<Instant>) -> Result<Self, Error> {
        Self::open_unless(socket, deadline, || Ok(()))
    }

    /// Connects and sends. `check` may end a wait for a place in the backlog, or for the agent to read.
    pub fn ask_unless(
        socket: &'a Path,
        request: Request,
        deadline: Option<Instant>,
        check: impl Fn() -> Result<(), Error>,
    ) -> Result<Self, Error> {
        let mut connection = Self::open_unless(socket, deadline, &check)?;
        connection.send_unless(request, check).map(|()| connection)
    }

    fn open_unless(
        socket: &'a Path,
        deadline: Option<Instant>,
        check: impl Fn() -> Result<(), Error>,
    ) -> Result<Self, Error> {
        let mut inode = None;
        let connected = in_steps(deadline, check, |limit| {
            inode = inode_of(socket);
            connect(socket, limit)
        })?;
        let (stream, user) = connected.map_err(|source| match source.kind() {
            ErrorKind::NotFound
            | ErrorKind::ConnectionRefused
            | ErrorKind::WouldBlock
            | ErrorKind::Interrupted => lost(socket, source),
            ErrorKind::PermissionDenied => Error::Denied { socket: socket.into() },
            _ => Error::Socket { socket: socket.into(), source },
        })?;
        let is_named = std::env::var(AGENT_UID).is_ok_and(|named| named.parse() == Ok(user));
        match is_named || chainload_paths::is_entrusted_to(socket, user) {
            true => Ok(Self { socket, inode, deadline, stream: BufReader::new(stream) }),
            false if socket.exists() => Err(Error::Impostor { socket: socket.into(), user }),
            false => Err(lost(socket, ErrorKind::NotFound.into())),
        }
    }

    pub fn send(&mut self, request: Request) -> Result<(), Error> {
        self.send_unless(request, || Ok(()))
    }

    fn send_unless(&mut self, request: Request, check: impl Fn() -> Result<(), Error>) -> Result<(), Error> {
        let mut line =
            serde_json::to_vec(&Envelope { protocol: PROTOCOL, request }).expect("a request is plain data");
        if line.len() > MAX_REQUEST_BYTES {
            let cause = "the request is longer than 1 MiB; name fewer and wider ranges or patterns";
            return Err(Refusal::new(RefusalKind::BadRequest, cause).into());
        }
        line.push(b'\n');
        let (mut stream, mut unsent) = (self.stream.get_ref(), &line[..]);
        while !unsent.is_empty() {
            let write = |limit| stream.set_write_timeout(Some(limit)).and_then(|()| stream.write(unsent));
            let sent = in_steps(self.deadline, &check, write)?.map_err(|source| lost(self.socket, source))?;
            unsent = &unsent[sent..];
        }
        Ok(())
    }

    /// The next reply, or `None` at the deadline. A refusal is an error.
    pub fn receive(&mut self, deadline: Option<Instant>) -> Result<Option<Reply>, Error> {
        self.receive_unless(deadline, || Ok(()))
    }

    /// The same, but `check` may end the wait.
    pub fn receive_unless(
        &mut self,
        deadline: Option<Instant>,
        check: impl Fn() -> Result<(), Error>,
    ) -> Result<Option<Reply>, Error> {
        let (mut line, began) = (Vec::new(), Instant::now());
        loop {
            let left = deadline.map_or(BETWEEN_CHECKS, |it| it.saturating_duration_since(Instant::now()));
            if left.is_zero() {
                return Ok(None);
            }
            let timed = self.stream.get_ref().set_read_timeout(Some(left.min(BETWEEN_CHECKS)));
            return match timed.and_then(|()| self.stream.read_until(b'\n', &mut line)) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    check()?;
                    if began.elapsed() < SILENCE || !self.has_successor() {
                        continue;
                    }
                    Err(lost(self.socket, ErrorKind::UnexpectedEof.into()))
                }
                Err(error) => Err(lost(self.socket, error)),
                Ok(_) if !line.ends_with(b"\n") => Err(lost(self.socket, ErrorKind::UnexpectedEof.into())),
                Ok(_) => match parse(&line) {
                    Ok(Reply::Error(refusal)) => Err(refusal.into()),
                    Ok(reply) => Ok(Some(reply)),
                    Err(error) => Err(Error::Protocol(error.to_string())),
                },
            };
        }
    }

    /// The bytes that follow a reply. Returns false at the deadline.
    pub fn receive_bytes(&mut self, mut bytes: &mut [u8]) -> Result<bool, Error> {
        while !bytes.is_empty() && self.deadline.is_none_or(|it| Instant::now() < it) {
            match self.stream.read(bytes) {
                Ok(0) => return Err(lost(self.socket, ErrorKind::UnexpectedEof.into())),
                Ok(read) => bytes = &mut bytes[read..],
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock && !self.has_successor() => {}
                Err(error) => return Err(lost(self.socket, error)),
            }
        }
        Ok(bytes.is_empty())
    }

    /// Whether a later reply has come already.
    pub fn has_more(&self) -> bool {
        self.stream.buffer().contains(&b'\n')
    }

    fn has_successor(&self) -> bool {
        self.inode.zip(inode_of(self.socket)).is_some_and(|(then, now)| then != now)
    }
}

/// Repeats a call that waits no longer than it is told to, until the deadline.
fn in_steps<T>(
    deadline: Option<Instant>,
    check: impl Fn() -> Result<(), Error>,
    mut call: impl FnMut(Duration) -> io::Result<T>,
) -> Result<io::Result<T>, Error> {
    loop {
        check()?;
        let left = deadline.map_or(Duration::MAX, |it| it.saturating_duration_since(Instant::now()));
        match call(left.clamp(Duration::from_millis(1), BETWEEN_CHECKS)) {
            Err(error) if error.kind() == ErrorKind::WouldBlock && left > BETWEEN_CHECKS => {}
            Err(error) if error.kind() == ErrorKind::Interrupted && !left.is_zero() => {}
            outcome => return Ok(outcome),
        }
    }
}

fn inode_of(socket: &Path) -> Option<u64> {
    socket.metadata().ok().map(|found| found.ino())
}

/// A fleet's status is megabytes, and serde copies all of a tagged enum before it looks at the tag.
fn parse(line: &[u8]) -> serde_json::Result<Reply> {
    match line.starts_with(br#"{"event":"status","#) {
        true => serde_json::from_slice(line).map(Reply::Status),
        false => serde_json::from_slice(line),
    }
}

/// Returns the user who listens, too.
fn connect(socket: &Path, limit: Duration) -> io::Result<(UnixStream, u32)> {
    let stream =
        rustix::net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    let stream = UnixStream::from(stream);
    // This also bounds the wait for a place in a full backlog.
    stream.set_write_timeout(Some(limit))?;
    if let Ok(address) = SocketAddrUnix::new(socket) {
        rustix::net::connect(&stream, &address)?;
    } else {
        // An address holds 107 bytes, which the path may exceed. Its descriptor's is short.
        let handle = rustix::fs::open(socket, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        let short = format!("/proc/self/fd/{}", handle.as_raw_fd());
        rustix::net::connect(&stream, &SocketAddrUnix::new(short)?)?;
    }
    // Not through rustix, which cannot hold the pid of 0 that an agent in another container has.
    let user = getsockopt(&stream, PeerCredentials)?.uid();
    Ok((stream, user))
}

fn lost(socket: &Path, source: io::Error) -> Error {
    Error::NoAgent { socket: socket.into(), source }
}
