//! Calls `chainload gate`, and keeps the one verdict on whether it answers.
//!
//! The service takes calls in order. So while one is unanswered it is *silent*, and all others fail at once. No call
//! that was given up can then take effect after a later one.

use std::{
    io::{self, IoSlice},
    mem::MaybeUninit,
    os::{fd::BorrowedFd, unix::net::UnixStream},
    path::PathBuf,
    time::Duration,
};

use parking_lot::Mutex;
use rustix::{
    cmsg_space,
    event::{PollFd, PollFlags, poll},
    io::retry_on_intr,
    net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg},
};

use crate::order::{ARE_YOU_THERE, away};

/// The service answers in microseconds, unless it has been stopped.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(super) struct Caller {
    socket: PathBuf,
    unanswered: Mutex<Vec<UnixStream>>,
}

impl Caller {
    pub fn new(socket: PathBuf) -> Self {
        Self { socket, unanswered: Mutex::default() }
    }

    /// Never blocks. Fails while the service is silent.
    pub fn require_answers(&self) -> io::Result<()> {
        let mut unanswered = self.unanswered.lock();
        unanswered.retain(|line| !is_answered(line, Duration::ZERO));
        if unanswered.is_empty() { Ok(()) } else { Err(away(self.silence())) }
    }

    pub fn ping(&self) -> io::Result<UnixStream> {
        self.ask(ARE_YOU_THERE, &[])
    }

    /// Returns once the answer can be read. After `TimedOut`, the service may still do what was asked.
    pub fn ask(&self, kind: u8, files: &[BorrowedFd]) -> io::Result<UnixStream> {
        let line = self.call(kind, files)?;
        if is_answered(&line, PATIENCE) {
            return Ok(line);
        }
        self.unanswered.lock().push(line);
        Err(io::Error::new(io::ErrorKind::TimedOut, self.silence()))
    }

    pub fn call(&self, kind: u8, files: &[BorrowedFd]) -> io::Result<UnixStream> {
        self.require_answers()?;
        let socket = &self.socket;
        let explain = |cause: io::Error| away(format!("no `chainload gate` answers at {socket:?}: {cause}"));
        let line = UnixStream::connect(socket).map_err(explain)?;
        let mut space = [MaybeUninit::uninit(); cmsg_space!(ScmRights(1))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        if !files.is_empty() {
            control.push(SendAncillaryMessage::ScmRights(files));
        }
        match sendmsg(&line, &[IoSlice::new(&[kind])], &mut control, SendFlags::NOSIGNAL) {
            // It may have refused us already, and said why.
            Ok(_) | Err(rustix::io::Errno::PIPE) => Ok(line),
            Err(error) => Err(explain(error.into())),
        }
    }

    fn silence(&self) -> String {
        format!("the `chainload gate` at {:?} does not answer; it may be stopped", self.socket)
    }
}

/// Or hung up on.
fn is_answered(line: &UnixStream, within: Duration) -> bool {
    let within = within.try_into().ok();
    retry_on_intr(|| poll(&mut [PollFd::new(line, PollFlags::IN)], within.as_ref())) == Ok(1)
}
