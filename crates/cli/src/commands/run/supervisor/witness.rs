//! Tells a signal to our whole process group, which the command has had already, from one to `run` alone.
//!
//! The kernel does not say which it was. So an idle process in the group reports each signal that it gets.

use std::{
    io,
    time::{Duration, Instant},
};

use nix::sys::{
    signal::SigSet,
    signalfd::{SfdFlags, SignalFd},
};
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::retry_on_intr,
};

use super::{
    helper::{ECHO, Helper, Line, can_be_disguised},
    inherited,
};

pub const NAME: &str = super::helper::WITNESS;
/// systemd and its like signal each process in turn. Whichever of us hears first waits this long for the other.
const SKEW: Duration = Duration::from_millis(50);
/// Below this, signals that come together count as one.
const FIRST_QUEUED: i32 = 32;

#[derive(Clone, Copy, PartialEq)]
pub struct Sent {
    pub number: i32,
    pub sender: u32,
}

pub enum Target {
    Group,
    Us,
}

pub struct Witness {
    helper: Option<Helper>,
    /// What only one of us has had so far, in order, and until when the other may yet get it.
    ours: Vec<(Sent, Instant)>,
    theirs: Vec<(Sent, Instant)>,
    /// Counts down, so that it is never the command's pid.
    question: u32,
}

impl Witness {
    pub fn start() -> Self {
        // One that `killall` finds along with `run` would swallow that signal, which is worse than passing one twice.
        let helper = can_be_disguised().then(|| Helper::start(NAME).ok()).flatten();
        Self { helper, ours: Vec::new(), theirs: Vec::new(), question: u32::MAX }
    }

    /// [`Self::sort`] is due when this can be read, or at [`Self::deadline`].
    pub fn line(&self) -> Option<&Line> {
        self.helper.as_ref().map(|helper| &helper.line)
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.ours.iter().chain(&self.theirs).map(|&(_, until)| until).min()
    }

    /// `take` gives the signals that we have had since its last call. Returns those whose target is now known.
    pub fn sort(&mut self, mut take: impl FnMut() -> Vec<Sent>) -> Vec<(i32, Target)> {
        // What is due by now is judged on all that both have had by now, however long either has not run.
        let now = Instant::now();
        self.ours.extend(take().into_iter().map(|sent| (sent, now + SKEW)));
        self.catch_up();
        self.ours.extend(take().into_iter().map(|sent| (sent, Instant::now() + SKEW)));

        let mut sorted = Vec::new();
        for (sent, until) in std::mem::take(&mut self.ours) {
            match self.theirs.iter().position(|&(theirs, _)| theirs == sent) {
                Some(at) if sent.number >= FIRST_QUEUED => _ = self.theirs.remove(at),
                // It may stand for several of ours.
                Some(_) => self.theirs.iter_mut().filter(|it| it.0 == sent).for_each(|it| it.1 = now),
                None if until <= now || self.helper.is_none() => {
                    sorted.push((sent.number, Target::Us));
                    continue;
                }
                None => {
                    self.ours.push((sent, until));
                    continue;
                }
            }
            sorted.push((sent.number, Target::Group));
        }
        self.theirs.retain(|&(_, until)| until > now);
        sorted
    }

    fn catch_up(&mut self) {
        let Some(helper) = &mut self.helper else { return };
        let has_spoken = poll(&mut [PollFd::new(&helper.line, PollFlags::IN)], Some(&Timespec::default()));
        if self.ours.is_empty() && has_spoken == Ok(0) {
            return;
        }
        if !self.ours.is_empty() {
            helper.wake();
        }
        self.question -= 1;
        let heard = helper.line.exchange(self.question, |number, sender| {
            self.theirs.push((Sent { number: number as i32, sender }, Instant::now() + SKEW));
        });
        if heard.is_err_and(|error| error.kind() != io::ErrorKind::WouldBlock) {
            self.helper = None;
        }
    }
}

pub fn serve(line: Line) -> io::Result<()> {
    drop(inherited::close_all_but_leases());
    let signals = SignalFd::with_flags(&SigSet::all(), SfdFlags::SFD_NONBLOCK)?;
    loop {
        let mut sources = [PollFd::new(&line, PollFlags::IN), PollFd::new(&signals, PollFlags::IN)];
        retry_on_intr(|| poll(&mut sources, None))?;
        let question = (!sources[0].revents().is_empty()).then(|| line.receive()).transpose()?;
        while let Some(signal) = signals.read_signal()? {
            line.send(signal.ssi_signo, signal.ssi_pid)?;
        }
        if let Some((_, number)) = question {
            line.send(ECHO, number)?;
        }
    }
}
