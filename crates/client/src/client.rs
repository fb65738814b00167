//! The handle on an agent: requests, deadlines and retries.

mod listed;
mod load;
mod operate;
mod resolve;

pub use self::resolve::HubCommit;
use std::{
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    thread,
    time::{Duration, Instant},
};

use crate::{
    Error, ModelRef, Progress, Refusal, RefusalKind, Selection, Stage, Tier,
    connection::Connection,
    protocol::{Reply, Request, Until},
};

/// An absent agent is tried again after a tenth of the time that it has been absent, within these
/// bounds: one that starts with its reader costs milliseconds, and a long wait costs no CPU.
const MIN_RETRY: Duration = Duration::from_millis(2);
const MAX_RETRY: Duration = Duration::from_millis(50);
/// For everything but loads. Evicting hundreds of gigabytes takes the longest.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Debug)]
pub struct Client {
    socket: PathBuf,
    deadline: Option<Instant>,
    wanted: Option<Weak<()>>,
    checks_itself: bool,
    is_for_others: bool,
}

/// Dropping it cancels its client's loads, within a quarter of a second.
#[derive(Debug)]
pub struct CancelOnDrop {
    _wanted: Arc<()>,
}

#[derive(Clone, Debug, Default)]
pub struct LoadOptions {
    /// [`Tier::Accel`] insists on accelerator memory. Otherwise any memory tier will do.
    pub tier: Option<Tier>,
    // Off for the reasons at `run --no-wait`. Turn it on if the caller can go elsewhere; the gain was not measured.
    // See journal/tiers-and-leases.md.
    /// Refuse, instead of queueing, when the version does not fit now.
    pub no_wait: bool,
    // Off, since new readers would starve a queued load; there is no gain to measure. Turn it on only to have the
    // agent look again at what is leased. See journal/bugs/H4b-compile-cache-defeats-drains.md.
    /// The caller has leases on these versions already, so it is not held back for a load that waits for them.
    pub has_lease: bool,
    /// Bounds the whole load, the wait for the agent included.
    pub timeout: Option<Duration>,
    // With `run --early`, vLLM's first token came after 50 to 52 s instead of 79 to 84. Off, since with no gate a
    // late file looks absent. Turn it on if the caller waits for each file. See journal/early-start.md.
    /// Return before the weights have arrived. [`Client::load_early`] sets this, and can wait for them.
    pub early: bool,
    /// Load only these files and ranges of the first version. [`Lease::read`] and [`Lease::tensor`] give the ranges.
    pub part: Option<Selection>,
}

impl Client {
    pub fn new(socket: impl Into<PathBuf>) -> Self {
        Self {
            socket: socket.into(),
            deadline: None,
            wanted: None,
            checks_itself: false,
            is_for_others: false,
        }
    }

    // Saves a thread, and lets a program outlive one spoilt model of many; there is no gain to measure. Off, since a
    // program that never asks would serve wrong bytes. Turn it on if it asks often. See journal/spoilt-readers.md.
    /// Its leases never end the process. The caller must ask [`Lease::check`] instead, before it trusts what it has read.
    pub fn checking_itself(self) -> Self {
        Self { checks_itself: true, ..self }
    }

    /// For a process whose leases end regardless of each other, as those of volumes do. A load then queues behind the
    /// process's leases on parts of the same version. Otherwise one that only those keep out is refused.
    pub fn for_others(self) -> Self {
        Self { is_for_others: true, ..self }
    }

    /// Stops waiting for answers at this time. A load has a timeout of its own.
    pub fn until(self, deadline: Option<Instant>) -> Self {
        Self { deadline, ..self }
    }

    /// For a load that another thread may cease to want. It then fails with [`Error::Cancelled`].
    pub fn cancellable(self) -> (Self, CancelOnDrop) {
        let wanted = Arc::new(());
        (Self { wanted: Some(Arc::downgrade(&wanted)), ..self }, CancelOnDrop { _wanted: wanted })
    }

    /// Waits for the rest of a version that was leased early, perhaps by another process.
    pub fn await_whole(
        &self,
        model: &ModelRef,
        part: Option<Selection>,
        on_progress: impl FnMut(&Progress),
    ) -> Result<(), Error> {
        let request = Request::Wait { model: model.clone(), until: Until::Whole, part };
        self.ask_retrying(&request, None, on_progress).map(drop)
    }

    pub(crate) fn socket(&self) -> &Path {
        &self.socket
    }

    /// Like a load, this outlasts any absence of the agent.
    pub(crate) fn ask_retrying(
        &self,
        request: &Request,
        timeout: Option<Duration>,
        on_progress: impl FnMut(&Progress),
    ) -> Result<Reply, Error> {
        self.persist(timeout, on_progress, |deadline, on_progress| {
            let mut connection =
                Connection::ask_unless(&self.socket, request.clone(), deadline, || self.check_wanted())?;
            self.outcome(&mut connection, deadline, on_progress)
        })
    }

    /// Makes an attempt with each life of the agent. One gives `None` at the deadline.
    fn persist<T>(
        &self,
        timeout: Option<Duration>,
        mut on_progress: impl FnMut(&Progress),
        attempt: impl Fn(Option<Instant>, &mut dyn FnMut(Progress)) -> Result<Option<T>, Error>,
    ) -> Result<T, Error> {
        let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        let (mut last, mut last_heard) = (Progress::default(), Instant::now());
        loop {
            self.check_wanted()?;
            let attempt = attempt(deadline, &mut |progress| {
                on_progress(&progress);
                (last, last_heard) = (progress, Instant::now());
            });
            match attempt {
                Ok(Some(result)) => return Ok(result),
                Ok(None) => return Err(Error::TimedOut { last }),
                Err(Error::NoAgent { .. }) => {}
                Err(Error::Refused(Refusal { kind: RefusalKind::Unavailable, message })) => {
                    last =
                        Progress { waiting_for: Some(format!("storage ({message})")), ..Progress::default() };
                    if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                        return Err(Error::TimedOut { last });
                    }
                    on_progress(&last);
                    continue;
                }
                Err(error) => return Err(error),
            }
            let waiting_for = Some(format!("an agent at {}", self.socket.display()));
            last = Progress { stage: Stage::Connecting, bytes_per_second: 0, waiting_for, ..last };
            if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                return Err(Error::TimedOut { last });
            }
            on_progress(&last);
            thread::sleep((last_heard.elapsed() / 10).clamp(MIN_RETRY, MAX_RETRY));
        }
    }

    /// Has the agent look at a version's files now, and returns whether it has. Ends early once `is_spoilt`.
    pub(crate) fn look(&self, model: &ModelRef, is_spoilt: impl Fn() -> bool) -> Result<bool, Error> {
        /// An agent that is at work reports four times a second.
        const SILENCE: Duration = Duration::from_secs(2);
        let soon = || Some(Instant::now() + SILENCE);
        let mut connection = Connection::open(&self.socket, soon())?;
        connection.send(Request::Look { model: model.clone() })?;
        loop {
            match connection.receive(soon())? {
                Some(Reply::Progress(_)) if !is_spoilt() => {}
                last => return Ok(matches!(last, Some(Reply::Done { .. }))),
            }
        }
    }

    fn ask(&self, request: Request) -> Result<Reply, Error> {
        self.ask_within(ANSWER_TIMEOUT, request)
    }

    fn ask_within(&self, timeout: Duration, request: Request) -> Result<Reply, Error> {
        let deadline = || self.deadline.into_iter().chain([Instant::now() + timeout]).min();
        let mut connection = Connection::open(&self.socket, deadline())?;
        let is_long = matches!(request, Request::Prefetch { .. } | Request::Apply { .. });
        let changes_anything = match &request {
            Request::Evict { dry_run, .. } => !dry_run,
            Request::CommandFleet { action, .. } => *action != crate::command::Action::EvictDryRun,
            Request::Pin { .. }
            | Request::Unpin { .. }
            | Request::Forget
            | Request::CancelPrefetch { .. } => true,
            _ => is_long,
        };
        connection.send(request)?;
        let silent = || Error::NoAgent { socket: self.socket.clone(), source: ErrorKind::TimedOut.into() };
        let mut reply = connection.receive(deadline());
        while is_long && matches!(reply, Ok(Some(Reply::Progress(_)))) {
            reply = connection.receive(deadline());
        }
        match reply.and_then(|reply| reply.ok_or_else(silent)) {
            // The caller knows what its own deadline means.
            Err(Error::NoAgent { .. })
                if changes_anything && self.deadline.is_none_or(|it| Instant::now() < it) =>
            {
                let cause = "the agent took the command and gave no answer, so it may or may not take effect; repeat it";
                Err(Refusal::new(RefusalKind::OutcomeUnknown, cause).into())
            }
            reply => reply,
        }
    }

    /// The first reply that is not a report of progress. `None` at the deadline.
    fn outcome(
        &self,
        connection: &mut Connection,
        deadline: Option<Instant>,
        on_progress: &mut dyn FnMut(Progress),
    ) -> Result<Option<Reply>, Error> {
        let mut stage = None;
        loop {
            match connection.receive_unless(deadline, || self.check_wanted())? {
                // A slow callback would fall ever further behind.
                Some(Reply::Progress(progress)) if stage == Some(progress.stage) && connection.has_more() => {
                }
                Some(Reply::Progress(progress)) => {
                    stage = Some(progress.stage);
                    on_progress(progress);
                }
                other => return Ok(other),
            }
            self.check_wanted()?;
        }
    }

    fn check_wanted(&self) -> Result<(), Error> {
        match &self.wanted {
            Some(wanted) if wanted.strong_count() == 0 => Err(Error::Cancelled),
            _ => Ok(()),
        }
    }
}

pub(crate) fn unexpected(reply: &Reply) -> Error {
    Error::Protocol(format!("unexpected {reply:?}"))
}

#[cfg(test)]
mod tests {
    use std::{
        fs::File,
        io::{BufRead, BufReader, Write},
        os::unix::net::{UnixListener, UnixStream},
    };

    use chainload_model::Digest;

    use super::*;

    /// Loads from an agent that takes the request, says this, and falls silent once `then` has run.
    fn load_from(
        said: String,
        then: impl FnOnce(CancelOnDrop),
        on_progress: impl FnMut(&Progress) + Send,
    ) -> Error {
        let dir = tempfile::tempdir().unwrap();
        let listener = UnixListener::bind(dir.path().join("socket")).unwrap();
        let (client, wanted) = Client::new(dir.path().join("socket")).cancellable();
        let model = ModelRef { name: "m".into(), digest: Digest::of(b"") };
        let options = LoadOptions { timeout: Some(Duration::from_secs(30)), ..LoadOptions::default() };
        thread::scope(|scope| {
            let load = scope.spawn(|| client.load(&model, &options, on_progress).map(drop));
            let mut stream = listener.accept().unwrap().0;
            BufReader::new(&stream).lines().next();
            stream.write_all(said.as_bytes()).unwrap();
            then(wanted);
            load.join().unwrap().unwrap_err()
        })
    }

    #[test]
    fn a_load_is_cancelled_though_the_agent_is_silent() {
        assert!(matches!(load_from(String::new(), drop, |_| {}), Error::Cancelled));
    }

    #[test]
    fn and_though_its_backlog_is_full_or_it_has_not_read_a_long_request() {
        for is_full in [true, false] {
            let dir = tempfile::tempdir().unwrap();
            let socket = dir.path().join("socket");
            let listener = UnixListener::bind(&socket).unwrap();
            rustix::net::listen(&listener, 0).unwrap();
            let _ahead = is_full.then(|| UnixStream::connect(&socket).unwrap());
            let ((client, wanted), (tell, told)) =
                (Client::new(socket).cancellable(), std::sync::mpsc::channel());
            let model = ModelRef { name: "m".repeat(900_000), digest: Digest::of(b"") };
            let options = LoadOptions { timeout: Some(Duration::from_secs(30)), ..LoadOptions::default() };
            let load = thread::spawn(move || {
                tell.send(std::fs::canonicalize("/proc/thread-self/status").unwrap()).unwrap();
                client.load(&model, &options, |_| {}).map(drop)
            });
            let status = told.recv().unwrap();
            while !std::fs::read_to_string(&status).unwrap().contains("(sleeping)") {
                thread::yield_now();
            }
            drop(wanted);
            assert!(matches!(load.join().unwrap(), Err(Error::Cancelled)), "full: {is_full}");
        }
    }

    #[test]
    fn a_callback_that_has_fallen_behind_gets_the_newest_report() {
        let report = |held_bytes| Reply::Progress(Progress { held_bytes, ..Progress::default() });
        let said = (0..10).map(|held| serde_json::to_string(&report(held)).unwrap() + "\n").collect();
        let (note, seen) = std::sync::mpsc::channel();
        let then = |_wanted| assert_eq!([seen.recv(), seen.recv()], [Ok(0), Ok(9)]);
        load_from(said, then, |progress| _ = note.send(progress.held_bytes));
    }

    #[test]
    fn an_offer_is_void_if_the_agent_dies_before_confirming_it() {
        let dir = tempfile::tempdir().unwrap();
        let (socket, lock_path) = (dir.path().join("socket"), dir.path().join("lock"));
        let (listener, lock) = (UnixListener::bind(&socket).unwrap(), File::create(&lock_path).unwrap());
        thread::spawn(move || {
            for (path, confirmation) in [("/stale", ""), ("/fresh", "{\"event\":\"done\"}\n")] {
                let mut stream = listener.accept().unwrap().0;
                let mut requests = BufReader::new(stream.try_clone().unwrap()).lines();
                let ready = Reply::Ready {
                    showing: Default::default(),
                    path: path.into(),
                    lease: lock_path.clone(),
                    with: Vec::new(),
                    unseen: false,
                    part: false,
                };
                requests.next();
                writeln!(stream, "{}", serde_json::to_string(&ready).unwrap()).unwrap();
                requests.next();
                stream.write_all(confirmation.as_bytes()).unwrap();
            }
        });
        let model = ModelRef { name: "m".into(), digest: Digest::of(b"") };
        let lease = Client::new(socket).load(&model, &LoadOptions::default(), |_| {}).unwrap();
        assert_eq!(lease.path().to_str(), Some("/fresh"));
        assert!(lock.try_lock().is_err());
        drop(lease);
        lock.try_lock().unwrap();
    }
}
