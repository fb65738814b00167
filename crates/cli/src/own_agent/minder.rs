//! Looks after an own agent while the command runs, since no service manager does.
//!
//! With `RemoveIPC=yes`, systemd deletes all that a user has in `/dev/shm` when their last login ends, even under a batch
//! job. That changes no byte which the command has read or mapped, so a job that has [opened its weights](Reading) goes
//! on, and its models are loaded again at the same paths. A version that loses files in any other case is still spoilt.

use std::{
    fs::File,
    io,
    sync::{Arc, Weak},
    thread,
    time::{Duration, Instant},
};

use chainload_client::{Client, Error, Lease, LoadOptions};
use parking_lot::Mutex;

use super::{OwnAgent, home::is_deleted, reading::Reading};
use crate::{output, signals};

const BETWEEN_LOOKS: Duration = Duration::from_millis(200);
const WIPED: &str = "/dev/shm was emptied, as a logout does under systemd's RemoveIPC=yes";
/// Freeing a terabyte takes minutes.
const FOR_A_WIPE: Duration = Duration::from_secs(300);
const AFTER_A_FAILURE: Duration = Duration::from_secs(5);

pub struct Minder {
    shared: Arc<Shared>,
    has_a_thread: std::sync::Once,
}

struct Shared {
    /// `None` once `run` is ending.
    agent: Mutex<Option<OwnAgent>>,
    /// The command follows a tag or takes adapters, so it needs an agent throughout.
    is_needed: bool,
    copies: Mutex<Copies>,
}

#[derive(Default)]
struct Copies {
    /// The seat, which is older than the tier, and a file that is newer. A folder is listed by age, so whoever empties the
    /// home deletes one of them before any file of a model, and the other after the last.
    witnesses: Vec<File>,
    wiped_at: Option<Instant>,
    reading: Option<Reading>,
    /// Each lease whose files have gone, with its successor once there is one.
    lost: Vec<(Weak<Lease>, Option<Arc<Lease>>)>,
}

impl Minder {
    /// Due once we have our leases.
    pub fn new(mut agent: OwnAgent, leases: &[Lease], is_needed: bool) -> io::Result<Self> {
        let reading = agent.job.as_ref().and_then(|_| Reading::watch(leases).ok());
        let copies = Copies { witnesses: witnesses(&agent)?, reading, ..Copies::default() };
        agent.presence = agent.presence.take().filter(|_| is_needed);
        let shared =
            Arc::new(Shared { agent: Mutex::new(Some(agent)), is_needed, copies: Mutex::new(copies) });
        Ok(Self { shared, has_a_thread: std::sync::Once::new() })
    }

    /// Judges the leases that now stand for these. It never blocks, and is due regularly once the command has started.
    pub fn judge<E>(
        &self,
        leases: &[Arc<Lease>],
        judge: impl Fn(&[Arc<Lease>]) -> Result<(), E>,
    ) -> Result<(), E> {
        let standing = || self.shared.copies.lock().standing_for(leases);
        let verdict = judge(&standing());
        let is_news = self.shared.copies.lock().notice_a_wipe(leases);
        if is_news || self.shared.is_needed {
            let shared = self.shared.clone();
            self.has_a_thread.call_once(|| _ = signals::spawn_deaf(move || shared.mind()));
        }
        if is_news { judge(&standing()) } else { verdict }
    }

    /// A command that succeeds while a model is away may have done so for finding no files.
    pub fn check_all_are_back(&self) -> Result<(), Error> {
        let away =
            self.shared.copies.lock().lost.iter().filter(|it| it.1.is_none()).find_map(|it| it.0.upgrade());
        away.map_or(Ok(()), |it| Err(Error::Spoilt { path: it.path().into(), cause: WIPED.into() }))
    }

    /// For when `run` ends, and has let go of the leases that had these files.
    pub fn end(self, leases: Vec<std::path::PathBuf>) {
        self.shared.copies.lock().lost.clear();
        let agent = self.shared.agent.lock().take();
        if let Some(mut agent) = agent {
            agent.leases = leases;
        }
    }
}

impl Copies {
    fn standing_for(&mut self, leases: &[Arc<Lease>]) -> Vec<Arc<Lease>> {
        self.lost.retain(|it| it.0.strong_count() > 0);
        let successor = |lease| self.lost.iter().find(|it| it.0.as_ptr() == Arc::as_ptr(lease));
        leases
            .iter()
            .filter_map(|lease| successor(lease).map_or(Some(lease.clone()), |it| it.1.clone()))
            .collect()
    }

    fn notice_a_wipe(&mut self, leases: &[Arc<Lease>]) -> bool {
        if self.wiped_at.is_some() || !self.witnesses.iter().any(is_deleted) {
            return false;
        }
        if !self.reading.as_mut().is_some_and(|reading| leases.iter().all(|it| reading.is_done_with(it))) {
            self.witnesses.clear();
            _ = leases
                .first()
                .map(|_| output::note(format_args!("{WIPED}; `loginctl enable-linger` prevents that")));
            return false;
        }
        (self.wiped_at, self.lost) =
            (Some(Instant::now()), leases.iter().map(|it| (Arc::downgrade(it), None)).collect());
        true
    }
}

impl Shared {
    fn mind(&self) {
        loop {
            thread::sleep(BETWEEN_LOOKS);
            if let Err(error) = self.look() {
                output::note(format_args!("warning: {error:#}"));
                thread::sleep(AFTER_A_FAILURE);
            }
        }
    }

    fn look(&self) -> anyhow::Result<()> {
        let (is_wiped, wanted) = {
            let mut copies = self.copies.lock();
            // The old agent leaves once its seat has gone.
            let is_over = |it: &File| is_deleted(it) && it.try_lock_shared().is_ok();
            if let Some(began) = copies.wiped_at.filter(|_| !copies.witnesses.iter().all(is_over)) {
                if began.elapsed() > FOR_A_WIPE {
                    // It was none, so the old leases are judged again.
                    *copies = Copies::default();
                }
                return Ok(());
            }
            (
                copies.wiped_at.is_some(),
                copies.lost.iter().filter(|it| it.1.is_none()).find_map(|it| it.0.upgrade()),
            )
        };
        let mut guard = self.agent.lock();
        let Some(agent) = guard.as_mut() else { return Ok(()) };
        if !self.is_needed && wanted.is_none() {
            agent.presence = None;
            return Ok(());
        }
        if is_wiped && !agent.home.seat().exists() {
            // The old agent may have begun to mend its tier.
            agent.presence = None;
            agent.home.end_if_unused();
        }
        agent.ensure_running()?;
        let client = Client::new(agent.socket()).checking_itself();
        if is_wiped && client.list().is_ok() {
            output::note(format_args!("{WIPED}; the models are being loaded again"));
            let (witnesses, mut copies) = (witnesses(agent)?, self.copies.lock());
            (copies.witnesses, copies.wiped_at) = (witnesses, None);
        }
        let Some(old) = wanted.filter(|_| !is_wiped) else { return Ok(()) };
        drop(guard);
        let ((model, part), old_place) = (old.subject(), Arc::downgrade(&old));
        drop(old);
        let options = LoadOptions { part, has_lease: true, ..LoadOptions::default() };
        // If the agent dies, the next look starts another.
        let (client, is_wanted) = client.cancellable();
        let mut is_wanted = Some(is_wanted);
        let new = client.load(&model, &options, |progress| {
            is_wanted.take_if(|_| progress.stage == chainload_client::Stage::Connecting);
        });
        let new = Arc::new(new?);
        let mut copies = self.copies.lock();
        copies.lost.iter_mut().filter(|it| it.0.ptr_eq(&old_place)).for_each(|it| it.1 = Some(new.clone()));
        Ok(())
    }
}

fn witnesses(agent: &OwnAgent) -> io::Result<Vec<File>> {
    let open = |path| File::options().create(true).append(true).open(path);
    [agent.home.seat(), agent.home.0.join("leased")].map(open).into_iter().collect()
}
