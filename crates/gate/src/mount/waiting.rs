//! The calls that wait for a file, or at the [entrance](super::entrance). Each is a thread that sleeps, so the kernel bounds their number.
//!
//! No signal ends a wait unless it also ends the reader. Programs take EINTR for an absent file, as any other error.

use std::{
    fs, mem,
    time::{Duration, Instant},
};

use fuser::{Errno, FileAttr, ReplyEntry, ReplyOpen, RequestId};
use parking_lot::{Condvar, Mutex};

use super::reader::is_dying;

/// A thread that we cannot see may be dying, and would hold its lease for ever if its file never came. Such readers
/// are told not to start early, so this is only for one that has all the same.
const UNSEEN_PATIENCE: Duration = Duration::from_secs(600);

pub(super) struct Call {
    pub id: RequestId,
    /// Zero if it is outside our pid namespace.
    pub thread: u32,
    pub wish: Wish,
}

pub(super) enum Wish {
    Open(Open),
    Enter(FileAttr, ReplyEntry),
}

pub(super) struct Open {
    pub file: usize,
    pub life: u32,
    pub reply: ReplyOpen,
}

impl Call {
    pub fn fail(self, error: Errno) {
        match self.wish {
            Wish::Open(open) => open.reply.error(error),
            Wish::Enter(_, reply) => reply.error(error),
        }
    }
}

#[derive(Default)]
pub(super) struct Waiting {
    calls: Mutex<Vec<Call>>,
    added: Condvar,
    /// The threads of those that are out of `calls` for a moment.
    under_review: Mutex<Vec<u32>>,
    /// The kernel tells only of a call's first signal, so these are looked at again and again.
    signalled: Mutex<Vec<(RequestId, Instant)>>,
}

impl Waiting {
    pub fn add(&self, call: Call) {
        self.calls.lock().push(call);
        self.added.notify_one();
    }

    pub fn rest_while_empty(&self, most: Duration) {
        self.added.wait_while_for(&mut self.calls.lock(), |calls| calls.is_empty(), most);
    }

    pub fn handle_signal(&self, id: RequestId) {
        self.signalled.lock().push((id, Instant::now()));
    }

    pub fn is_empty(&self) -> bool {
        self.calls.lock().is_empty()
    }

    /// Counts those under review too.
    pub fn threads(&self) -> Vec<u32> {
        let calls = self.calls.lock();
        calls.iter().map(|it| it.thread).chain(self.under_review.lock().clone()).collect()
    }

    pub fn has_signals(&self) -> bool {
        !self.signalled.lock().is_empty()
    }

    /// `answer` gives back those that must go on waiting. No lock is held meanwhile, since it may call on the mount.
    pub fn review(&self, answer: impl Fn(Call) -> Option<Call>) {
        // In this order, since a call is added before its signal.
        let signalled = mem::take(&mut *self.signalled.lock());
        let calls = {
            let mut calls = self.calls.lock();
            self.under_review.lock().extend(calls.iter().map(|it| it.thread));
            mem::take(&mut *calls)
        };
        for call in calls.into_iter().filter_map(answer) {
            if let Some(&(id, since)) = signalled.iter().find(|(id, _)| *id == call.id) {
                // A thread's name need not be UTF-8.
                let status = fs::read(format!("/proc/{}/status", call.thread));
                if status
                    .map_or(since.elapsed() > UNSEEN_PATIENCE, |it| is_dying(&String::from_utf8_lossy(&it)))
                {
                    call.fail(Errno::EINTR);
                    continue;
                }
                self.signalled.lock().push((id, since));
            }
            self.add(call);
        }
        self.under_review.lock().clear();
    }
}
