//! One compile cache on its way: loaded, copied, and let go of.

use std::{
    io,
    path::PathBuf,
    sync::{Arc, OnceLock, Weak, mpsc},
    time::{Duration, Instant},
};

use anyhow::Context;
use chainload_client::{AnyRef, Attributes, CancelOnDrop, Client, Lease, LoadOptions};
use parking_lot::{Condvar, Mutex};

use super::copier::{self, Order, Question};
use crate::{commands::note_choice, output, signals};

/// For a copy that makes no headway, however little the command waits.
const LEAST_PATIENCE: Duration = Duration::from_secs(2);
const BETWEEN_LOOKS: Duration = Duration::from_millis(50);

/// Dropping it cancels the load or the copy, and ends the lease.
pub struct Job {
    name: String,
    shared: Arc<Shared>,
    _wanted: CancelOnDrop,
}

struct Shared {
    state: Mutex<State>,
    has_ended: Condvar,
    /// Here, so that a copy which hangs does not keep it.
    lease: Mutex<Option<Arc<Lease>>>,
    /// Set once the model is ready. Only the store has the files' times, and a cache must be of use while that is down.
    times_are_due: OnceLock<Instant>,
}

enum State {
    Loading,
    Copying,
    /// The command has started, and may be writing there too.
    CopyingBeside,
    Ended(anyhow::Result<()>),
}

impl Job {
    /// `wait` is how long a model that is ready would wait for it.
    pub fn begin(client: &Client, cache: AnyRef, place: Option<PathBuf>, wait: Duration) -> Self {
        let ((client, _wanted), name) = (client.clone().cancellable(), cache.short());
        let shared = Arc::new(Shared {
            state: Mutex::new(State::Loading),
            has_ended: Condvar::new(),
            lease: Mutex::default(),
            times_are_due: OnceLock::new(),
        });
        let job = Arc::downgrade(&shared);
        let started = signals::spawn_deaf(move || {
            let attempt = || work(&client, &cache, place.clone(), wait, job.clone());
            // The agent mends a cache that was spoilt while we read it.
            let is_spoilt = || lease_of(&job).is_ok_and(|lease| lease.check().is_err());
            let outcome = attempt().or_else(|error| if is_spoilt() { attempt() } else { Err(error) });
            job.upgrade().map(|job| job.end(&cache.short(), outcome))
        });
        started.unwrap_or_else(|error| shared.end(&name, Err(error.into())));
        Self { name, shared, _wanted }
    }

    pub fn has_ended(&self) -> bool {
        matches!(*self.shared.state.lock(), State::Ended(_))
    }

    pub fn do_without_times_after(&self, wait: Duration) {
        _ = Instant::now().checked_add(wait).map(|due| self.shared.times_are_due.set(due));
    }

    pub fn wait(&self, limit: Duration) {
        let is_under_way = |state: &mut State| !matches!(state, State::Ended(_));
        self.shared.has_ended.wait_while_for(&mut self.shared.state.lock(), is_under_way, limit);
    }

    /// Says what the command must start without. Returns whether the job is worth going on with.
    pub fn leave_behind(&self) -> bool {
        let mut state = self.shared.state.lock();
        let cause = match &*state {
            State::Ended(Ok(())) => return false,
            State::Ended(Err(error)) => format!("{error:#}"),
            State::Loading => "it did not arrive in time (--compile-cache-wait)".into(),
            State::Copying | State::CopyingBeside => {
                *state = State::CopyingBeside;
                "it was not copied in time (--compile-cache-wait), and will follow".into()
            }
        };
        output::note(format_args!("warning: starting without the compile cache {}: {cause}", self.name));
        matches!(*state, State::CopyingBeside)
    }
}

impl Shared {
    fn begin_to_copy(&self, lease: Lease) {
        let mut state = self.state.lock();
        if let State::Loading = *state {
            *state = State::Copying;
        }
        *self.lease.lock() = Some(lease.into());
    }

    fn end(&self, name: &str, outcome: anyhow::Result<()>) {
        let mut state = self.state.lock();
        if let State::CopyingBeside = *state {
            *self.lease.lock() = None;
            if let Err(error) = &outcome {
                output::note(format_args!("warning: giving up the compile cache {name}: {error:#}"));
            }
        }
        *state = State::Ended(outcome);
        self.has_ended.notify_all();
    }
}

fn lease_of(job: &Weak<Shared>) -> io::Result<Arc<Lease>> {
    job.upgrade().and_then(|job| job.lease.lock().clone()).ok_or_else(|| io::Error::other("it was given up"))
}

fn await_times(
    answer: &mpsc::Receiver<Result<Attributes, chainload_client::Error>>,
    job: &Weak<Shared>,
) -> anyhow::Result<Attributes> {
    let has_time = |job: Arc<Shared>| job.times_are_due.get().is_none_or(|&due| Instant::now() < due);
    loop {
        match answer.recv_timeout(BETWEEN_LOOKS) {
            Err(mpsc::RecvTimeoutError::Timeout) if job.upgrade().is_some_and(has_time) => {}
            answer => return Ok(answer.ok().context("the store does not answer")??),
        }
    }
}

fn work(
    client: &Client,
    cache: &AnyRef,
    place: Option<PathBuf>,
    wait: Duration,
    job: Weak<Shared>,
) -> anyhow::Result<()> {
    let place = place.context("there is no home directory; give --compile-cache-dir")?;
    let exact = client.resolve_any_retrying(cache, None, |_| {})?;
    note_choice(cache, &exact);
    let ((tell, answer), asker, subject) = (mpsc::channel(), client.clone(), exact.clone());
    signals::spawn_deaf(move || _ = tell.send(asker.attributes(&subject)))?;
    let lease = client.load(&exact, &LoadOptions { no_wait: true, ..LoadOptions::default() }, |_| {})?;
    if lease.is_retired() {
        crate::commands::warn_of_retirement(&exact);
    }
    let source = lease.path().to_owned();
    job.upgrade().context("it is no longer wanted")?.begin_to_copy(lease);
    let attributes = await_times(&answer, &job).unwrap_or_else(|error| {
        output::note(format_args!(
            "warning: the files of the compile cache {} get new times: {error}",
            exact.short()
        ));
        Default::default()
    });

    let failure = format!("cannot copy it to {}", place.display());
    let order = Order { cache: source.into(), attributes, place: place.into() };
    let copied = copier::oversee(&order, wait.max(LEAST_PATIENCE), |question| match question {
        Question::MayGoOn => lease_of(&job).map(drop),
        Question::WasAllRight => lease_of(&job)?.look_last().map_err(io::Error::other),
        Question::MayReplace => {
            let is_alone = job.upgrade().is_some_and(|it| matches!(*it.state.lock(), State::Copying));
            if is_alone { Ok(()) } else { Err(io::Error::other("the command has started")) }
        }
    });
    copied?.with_context(|| format!("{failure} in time (--compile-cache-wait)"))?.context(failure)
}
