//! Ends a process whose lease fails its [check](crate::check), or that waits in the gate for a load that has failed.

use std::{
    fs::File,
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        mpsc::{self, RecvTimeoutError},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use nix::sys::signal::SigSet;

use crate::{
    BETWEEN_CHECKS, Check, Client, Error,
    connection::Connection,
    early::gate::has_a_waiter,
    last_look::LastLook,
    protocol::{Reply, Request, Until},
};

/// `EX_DATAERR`, as `chainload run` gives.
const BAD_DATA_CODE: i32 = 65;
/// A log that has stalled must not keep a reader alive.
const FOR_THE_LOG: Duration = Duration::from_millis(250);
/// For whoever deletes a whole tier to get from the path to the lease's file.
const FOR_A_DELETION: Duration = Duration::from_secs(2);
/// The gate answers all but a late file's `open` in microseconds.
const STUCK_CHECKS: u32 = 10;
/// Whoever has waited for so many when we hear of a failure began before the program can have heard of it.
const EARLIER_CHECKS: u32 = 3;
/// The agent has only just answered.
const TO_CONNECT: Duration = Duration::from_secs(1);

/// Starts a thread, which lasts until the result is dropped. `lease` must have no share in the lock.
pub(crate) fn start(check: Check, lease: Arc<File>, load: &LastLook) -> io::Result<mpsc::Sender<()>> {
    let mut device = check.gate.as_ref().and_then(|it| it.hold());
    if device.is_none() && check.gate.as_ref().is_some_and(|it| it.has_died()) {
        end_unless_sound(&check, &lease);
    }
    let (guarded, dropped) = mpsc::channel();
    let ((client, wanted), model, part) =
        (Client::new(&load.socket).cancellable(), load.model.clone(), load.part.clone());
    // A program may handle a failure, and begin another attempt. So one counts only if we asked while it was stuck.
    let gate = check.gate.clone();
    let waits_here = move || gate.as_ref().is_some_and(|it| it.may_be_awaited());
    let still_waits = waits_here.clone();
    let ask = move || {
        if waits_here()
            && let Err(error @ Error::Refused(_)) = client.await_whole(&model, part, |_| {})
            && waits_here()
        {
            end(&error);
        }
    };
    let first = Request::Wait { model: load.model.clone(), until: Until::Whole, part: load.part.clone() };
    let (socket, (asking, asked)) = (load.socket.clone(), mpsc::channel::<()>());
    thread::Builder::new().name("lease-guard".into()).spawn(move || {
        _ = SigSet::all().thread_block();
        let (_wanted, mut stuck_checks, mut asker) = (wanted, 0, None);
        let is_gated = || check.gate.as_ref().is_some_and(|it| !it.is_bypassed());
        let mut first = FirstLoad::follow(&socket, is_gated().then_some(first));
        drop(asking);
        while dropped.recv_timeout(BETWEEN_CHECKS) == Err(RecvTimeoutError::Timeout) {
            // A death is judged before any call may fail for it.
            let dead = device.take_if(|_| check.gate.as_ref().is_some_and(|it| it.has_died()));
            check.gate.iter().filter(|_| dead.is_some()).for_each(|it| it.end_descendants_inside());
            end_unless_sound(&check, &lease);
            drop(dead);
            stuck_checks = if is_gated() && has_a_waiter() { stuck_checks + 1 } else { 0 };
            if let Some(error) =
                first.take_failure().filter(|_| stuck_checks >= EARLIER_CHECKS && still_waits())
            {
                end(&error);
            }
            let may_ask = first.0.is_none() && asker.as_ref().is_none_or(JoinHandle::is_finished);
            if may_ask && stuck_checks >= STUCK_CHECKS {
                (stuck_checks, asker) = (0, thread::Builder::new().spawn(ask.clone()).ok());
            }
        }
    })?;
    _ = asked.recv();
    Ok(guarded)
}

/// The load that gave the lease. It is followed from the start, since the agent answers a later question by a new attempt.
struct FirstLoad<'a>(Option<Connection<'a>>);

impl<'a> FirstLoad<'a> {
    fn follow(socket: &'a Path, request: Option<Request>) -> Self {
        Self(request.and_then(|request| {
            let mut connection = Connection::open(socket, Some(Instant::now() + TO_CONNECT)).ok()?;
            connection.send(request).ok().map(|()| connection)
        }))
    }

    /// Gives it once, and hardly waits.
    fn take_failure(&mut self) -> Option<Error> {
        loop {
            match self.0.as_mut()?.receive(Some(Instant::now() + BETWEEN_CHECKS / 100)) {
                Ok(Some(Reply::Progress(_))) => {}
                Ok(None) => return None,
                last => {
                    self.0 = None;
                    return last.err().filter(|it| matches!(it, Error::Refused(_)));
                }
            }
        }
    }
}

/// A tier that is deleted whole changes no byte, and leaves nothing to take for the model. Nor does an eviction, which may
/// follow the lease's end while this looks.
pub(crate) fn end_unless_sound(check: &Check, lease: &File) {
    let Err(error) = check.make(lease) else { return };
    let is_untold = || lease.metadata().is_ok_and(|it| it.len() == 0);
    let is_deleted = || lease.metadata().is_ok_and(|it| it.nlink() == 0);
    if matches!(error, Error::Spoilt { .. }) && is_untold() {
        let is_absent = |link: &PathBuf| link.symlink_metadata().is_err();
        if !is_deleted() && chainload_paths::links_of(&check.path).iter().any(is_absent) {
            thread::sleep(FOR_A_DELETION);
        }
        if is_deleted() {
            return;
        }
    }
    end(&error)
}

/// Waits for no lock and no exit handler, since other threads go on serving meanwhile.
#[expect(unsafe_code, reason = "the standard library cannot exit without running handlers")]
pub(crate) fn end(error: &Error) -> ! {
    let line = format!("error: {error}\n");
    _ = chainload_watchdog::within(FOR_THE_LOG, move || rustix::io::write(io::stderr(), line.as_bytes()));
    let code = match error {
        Error::Spoilt { .. } => BAD_DATA_CODE,
        Error::Refused(refusal) => refusal.kind.exit_code().into(),
        _ => 1,
    };
    // SAFETY: it takes only a number, and runs none of the program's code.
    unsafe { nix::libc::_exit(code) }
}
