//! Gives up on calls that hang, for the disk tier and for a store on a mount.
//!
//! A call that is stuck in the kernel cannot be cancelled. So it is made on a thread of its own, which
//! holds nothing that others need, and can be left behind. Until the stuck calls come back, further
//! ones fail at once, and the caller gets its bytes elsewhere. A caller that names its files is refused only those that hang.

mod errand;
mod lock;
mod pace;
mod stuck;

use std::{
    cell::RefCell,
    path::Path,
    sync::{
        Arc,
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::{Duration, Instant},
};

pub use errand::{Errand, look_up};
pub use lock::MortalLock;
use pace::{Pace, Sample};
use parking_lot::Mutex;
use stuck::{Standing, StuckCalls};

/// The most that one pause of this process can count for.
const LONGEST_STEP: Duration = Duration::from_millis(100);

thread_local! {
    /// The last sign of life from the call that this thread is making.
    static OWN_HEADWAY: RefCell<Arc<Mutex<Option<Instant>>>> = RefCell::default();
}

/// Watches one device. The default suits one that others can stand in for: it is given up on promptly,
/// and until every stuck call is back.
#[derive(Default)]
pub struct Watchdog {
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    is_irreplaceable: bool,
    stuck: StuckCalls,
    /// The last sign of life, from any call.
    headway: Option<Instant>,
    pace: Pace,
}

/// A thread for one caller's calls, which ends when this is dropped.
pub struct Helper {
    /// Another file can stand in for the one that it reads, so only its own headway extends its patience.
    pub has_stand_in: bool,
    patience: Duration,
    jobs: Option<mpsc::Sender<Job>>,
}

type Job = Box<dyn FnOnce() + Send>;

/// Why the device was not heard.
#[derive(Debug, PartialEq)]
pub enum Unheard {
    /// This call is the one that showed it.
    BeganToHang,
    Unavailable,
}

impl Watchdog {
    /// For a device that is the last resort, and is only read. A call is waited for while any other
    /// makes headway, patience grows to fit a slow device, and one that hangs is tried again now and then.
    pub fn irreplaceable() -> Self {
        Self { state: Mutex::new(State { is_irreplaceable: true, ..State::default() }) }
    }

    pub fn is_hanging(&self) -> bool {
        self.state.lock().review().is_hanging()
    }

    /// Whether a call that was given up on has yet to come back, even if later ones have worked.
    pub fn has_stuck_calls(&self) -> bool {
        self.state.lock().review().len() > 0
    }

    /// A long call has made headway.
    pub fn beat(&self) {
        OWN_HEADWAY.with_borrow(|it| *it.lock() = Some(Instant::now()));
        self.state.lock().handle_life(None);
    }

    /// Blocks, but not for long.
    pub fn attempt<T: Send + 'static>(
        &self,
        helper: &mut Helper,
        call: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Unheard> {
        self.attempt_on(Path::new(""), helper.patience, helper, call)
    }

    /// The same, for a call on one of the device's files. It gets `least`, or more if the device is known to be slow.
    pub fn attempt_on<T: Send + 'static>(
        &self,
        file: &Path,
        least: Duration,
        helper: &mut Helper,
        call: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Unheard> {
        let mut state = self.state.lock();
        let standing = state.review().standing_of(file);
        // Each trial may cost a thread for good, so they grow rarer. None is ever the last.
        let rest = helper.patience * state.stuck.len().isqrt() as u32 / 2;
        let trial = match standing {
            Standing::Sound => None,
            _ if !state.is_irreplaceable => return Err(Unheard::Unavailable),
            // Several may follow each other. One that comes back late still clears the device.
            Standing::Untried => Some(helper.patience / 32),
            Standing::Suspect(since)
                if since.elapsed() < rest && !state.stuck.is_due(file, helper.patience) =>
            {
                return Err(Unheard::Unavailable);
            }
            Standing::Suspect(_) => Some(helper.patience / 8),
        };
        let (began, (took, back), (answer, answered)) = (Instant::now(), mpsc::channel(), mpsc::channel());
        let own_headway = helper.has_stand_in.then(Arc::<Mutex<_>>::default);
        let shown = own_headway.clone();
        let timer = state.pace.time(began, least, helper.patience);
        let job = move || {
            shown.into_iter().for_each(|it| OWN_HEADWAY.set(it));
            _ = answer.send(call());
            _ = took.send(timer.stop(Instant::now()));
        };
        helper.start(Box::new(job)).ok_or(Unheard::Unavailable)?;
        let patience = state.pace.slack(began, helper.patience).max(least);
        // A trial counts as stuck from the start, which keeps others from making one too.
        let mut call = Some(back);
        if let Some(back) = call.take_if(|_| trial.is_some()) {
            state.stuck.add(file, back);
        }
        drop(state);

        let headway = || own_headway.as_ref().map_or_else(|| self.state.lock().headway, |it| *it.lock());
        if let Some(answer) = Self::wait(&answered, trial.unwrap_or(patience), headway) {
            let mut state = self.state.lock();
            state.stuck.clear_file(file);
            state.pace.forget_a_little();
            state.handle_life(Some(timer.stop(Instant::now())));
            return Ok(answer);
        }
        helper.jobs = None;
        let mut state = self.state.lock();
        let was_hanging = state.review().is_hanging();
        call.into_iter().for_each(|back| state.stuck.add(file, back));
        Err(if was_hanging { Unheard::Unavailable } else { Unheard::BeganToHang })
    }

    fn wait<T>(
        answered: &mpsc::Receiver<T>,
        patience: Duration,
        last_headway: impl Fn() -> Option<Instant>,
    ) -> Option<T> {
        loop {
            let headway = last_headway();
            for step in Patience::of(patience) {
                match answered.recv_timeout(step) {
                    Err(RecvTimeoutError::Timeout) if last_headway() == headway => {}
                    Err(RecvTimeoutError::Timeout) => break,
                    outcome => return outcome.ok(),
                }
            }
            let latest = last_headway()?;
            if Some(latest) == headway && latest.elapsed() >= patience {
                return None;
            }
        }
    }
}

/// For a single call to a device that nothing else is asked of. `None` if it was given up on.
pub fn within<T: Send + 'static>(limit: Duration, call: impl FnOnce() -> T + Send + 'static) -> Option<T> {
    Watchdog::default().attempt(&mut Helper::with_patience(limit), call).ok()
}

/// A time limit as short steps, each of which counts for no more than was planned. So time in which this process
/// was stopped, or the machine frozen, is not held against the device.
pub struct Patience {
    left: Duration,
    step: Duration,
}

impl Patience {
    pub fn of(limit: Duration) -> Self {
        Self::in_steps(limit, (limit / 8).clamp(Duration::from_millis(1), LONGEST_STEP))
    }

    pub fn in_steps(limit: Duration, step: Duration) -> Self {
        Self { left: limit, step }
    }
}

impl Iterator for Patience {
    type Item = Duration;

    fn next(&mut self) -> Option<Duration> {
        let step = self.step.min(self.left);
        self.left -= step;
        (!step.is_zero()).then_some(step)
    }
}

impl State {
    fn handle_life(&mut self, sample: Option<Sample>) {
        if self.is_irreplaceable {
            self.headway = Some(Instant::now());
            sample.into_iter().for_each(|it| self.pace.learn(it));
            self.stuck.clear_device();
        }
    }

    /// Takes note of the calls that have come back.
    fn review(&mut self) -> &StuckCalls {
        self.stuck.reap().into_iter().for_each(|it| self.handle_life(Some(it)));
        &self.stuck
    }
}

impl Helper {
    pub fn with_patience(patience: Duration) -> Self {
        Self { has_stand_in: false, patience, jobs: None }
    }

    fn start(&mut self, job: Job) -> Option<()> {
        if self.jobs.is_none() {
            let (jobs, queued) = mpsc::channel::<Job>();
            let work = move || queued.into_iter().for_each(|job| job());
            thread::Builder::new().name("watched".into()).spawn(work).ok()?;
            self.jobs = Some(jobs);
        }
        self.jobs.as_ref()?.send(job).ok()
    }
}

#[cfg(test)]
mod tests;
