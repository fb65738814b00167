//! Looks after an own agent while the command runs, since no service manager does.

use std::{
    fs::File,
    io,
    path::PathBuf,
    sync::{Arc, Once},
    thread,
    time::Duration,
};

use parking_lot::Mutex;

use super::{OwnAgent, home::is_deleted};
use crate::{output, signals};

const BETWEEN_LOOKS: Duration = Duration::from_millis(200);
const AFTER_A_FAILURE: Duration = Duration::from_secs(5);
const WIPED: &str = "/dev/shm was emptied, as a logout does under systemd's RemoveIPC=yes; \
                     `loginctl enable-linger` prevents that";

pub struct Minder {
    /// `None` once `run` is ending.
    agent: Arc<Mutex<Option<OwnAgent>>>,
    /// The command follows a tag or takes adapters, so it needs an agent throughout.
    is_needed: bool,
    /// The seat, which is older than the tier, and a file that is newer. A folder is listed by age, so whoever empties the
    /// home deletes one of them before any file of a model.
    witnesses: [File; 2],
    has_a_thread: Once,
    has_explained: Once,
}

impl Minder {
    /// Due once we have our leases.
    pub fn new(mut agent: OwnAgent, is_needed: bool) -> io::Result<Self> {
        let open = |path| File::options().create(true).append(true).open(path);
        let witnesses = [open(agent.home.seat())?, open(agent.home.0.join("leased"))?];
        agent.presence = agent.presence.take().filter(|_| is_needed);
        let agent = Arc::new(Mutex::new(Some(agent)));
        Ok(Self { agent, is_needed, witnesses, has_a_thread: Once::new(), has_explained: Once::new() })
    }

    /// Never blocks. Due with each verdict on the leases, once the command has started.
    pub fn follow(&self, are_sound: bool) {
        if are_sound && self.is_needed {
            let agent = self.agent.clone();
            self.has_a_thread.call_once(|| _ = signals::spawn_deaf(move || keep_running(&agent)));
        } else if !are_sound && self.witnesses.iter().any(is_deleted) {
            self.has_explained.call_once(|| output::note(format_args!("{WIPED}")));
        }
    }

    /// For when `run` ends, and has let go of the leases that had these files.
    pub fn end(self, leases: Vec<PathBuf>) {
        let agent = self.agent.lock().take();
        if let Some(mut agent) = agent {
            agent.leases = leases;
        }
    }
}

fn keep_running(agent: &Mutex<Option<OwnAgent>>) {
    loop {
        thread::sleep(BETWEEN_LOOKS);
        let outcome = agent.lock().as_mut().map(OwnAgent::ensure_running);
        if let Some(Err(error)) = outcome {
            output::note(format_args!("warning: {error:#}"));
            thread::sleep(AFTER_A_FAILURE);
        }
    }
}
