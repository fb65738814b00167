//! The calls of `open` whose files have not arrived. Each is a thread that sleeps, so the kernel bounds their number.
//!
//! No signal ends a wait unless it also ends the reader. Programs take EINTR for an absent file, as any other error.

use std::{
    fs, mem,
    time::{Duration, Instant},
};

use fuser::{Errno, ReplyOpen, RequestId};
use parking_lot::{Condvar, Mutex};

use super::reader::is_dying;

/// A thread that we cannot see may be dying, and would hold its lease for ever if its file never came. Such readers
/// are told not to start early, so this is only for one that has all the same.
const UNSEEN_PATIENCE: Duration = Duration::from_secs(600);

pub(super) struct Open {
    pub file: usize,
    pub life: u32,
    pub reply: ReplyOpen,
    pub id: RequestId,
    /// Zero if it is outside our pid namespace.
    pub thread: u32,
}

#[derive(Default)]
pub(super) struct Waiting {
    opens: Mutex<Vec<Open>>,
    added: Condvar,
    /// The threads of those that are out of `opens` for a moment.
    under_review: Mutex<Vec<u32>>,
    /// The kernel tells only of a call's first signal, so these are looked at again and again.
    signalled: Mutex<Vec<(RequestId, Instant)>>,
}

impl Waiting {
    pub fn add(&self, open: Open) {
        self.opens.lock().push(open);
        self.added.notify_one();
    }

    pub fn rest_while_empty(&self, most: Duration) {
        self.added.wait_while_for(&mut self.opens.lock(), |opens| opens.is_empty(), most);
    }

    pub fn handle_signal(&self, id: RequestId) {
        self.signalled.lock().push((id, Instant::now()));
    }

    pub fn is_empty(&self) -> bool {
        self.opens.lock().is_empty()
    }

    /// Counts those under review too.
    pub fn threads(&self) -> Vec<u32> {
        let opens = self.opens.lock();
        opens.iter().map(|it| it.thread).chain(self.under_review.lock().clone()).collect()
    }

    pub fn has_signals(&self) -> bool {
        !self.signalled.lock().is_empty()
    }

    /// `answer` gives back those that must go on waiting. No lock is held meanwhile, since it may call on the mount.
    pub fn review(&self, answer: impl Fn(Open) -> Option<Open>) {
        // In this order, since a call is added before its signal.
        let signalled = mem::take(&mut *self.signalled.lock());
        let opens = {
            let mut opens = self.opens.lock();
            self.under_review.lock().extend(opens.iter().map(|it| it.thread));
            mem::take(&mut *opens)
        };
        for open in opens.into_iter().filter_map(answer) {
            if let Some(&(id, since)) = signalled.iter().find(|(id, _)| *id == open.id) {
                // A thread's name need not be UTF-8.
                let status = fs::read(format!("/proc/{}/status", open.thread));
                if status
                    .map_or(since.elapsed() > UNSEEN_PATIENCE, |it| is_dying(&String::from_utf8_lossy(&it)))
                {
                    open.reply.error(Errno::EINTR);
                    continue;
                }
                self.signalled.lock().push((id, since));
            }
            self.add(open);
        }
        self.under_review.lock().clear();
    }
}
