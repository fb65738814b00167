//! One node's share in a job. A scheduler kills whatever a task leaves, so `run` itself must free the memory before it exits,
//! also when a signal ends it.

use std::{
    env,
    ffi::{CString, OsStr},
    fs,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use chainload_model::Digest;

use super::home::{BETWEEN_LOOKS, Home, is_held};
use crate::{bounded::within, output, secret::SHARED_MEMORY, signals};

/// The first word of a `run` that a signal has turned into its job's end.
const ENDING: &str = "_end-job";
/// For what outlives a command, such as a logger or a pool of workers. Slurm kills a cancelled job after 30 s.
const FOR_STRAGGLERS: Duration = Duration::from_secs(15);
/// The agent holds a lease that it has offered until it finds that the reader has gone.
const FOR_AN_OFFER: Duration = Duration::from_secs(1);
/// The user's folder may be on a mount that hangs.
const FOR_THE_REGISTRY: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Job {
    pub home: Home,
    /// The folder in which its agents find each other.
    pub registry: PathBuf,
}

impl Job {
    /// From now on, and until `run` passes signals to its command, one that would end `run` ends this too.
    pub fn end_on_a_signal(&self) -> anyhow::Result<()> {
        let words = [OsStr::new(ENDING), self.home.0.as_ref(), self.registry.as_ref()];
        let words = words.into_iter().map(|it| CString::new(it.as_bytes()));
        signals::start_over_when_asked_to_end(words.collect::<Result<_, _>>()?);
        Ok(())
    }

    /// Tells the other nodes that this one needs the registry.
    pub fn mark(&self) -> PathBuf {
        // Containers may have their host's name, and a `/dev/shm` each.
        let memory = fs::metadata(SHARED_MEMORY).map(|it| it.dev()).ok();
        let node = format!("{:?} {memory:?} {:?}", rustix::system::uname().nodename(), self.home.0);
        self.registry.join("nodes").join(Digest::of(node.as_bytes()).short())
    }

    /// `leases` are the files of those that we had, and that our keeper holds for as long as it has a descendant.
    pub fn end(self, leases: &[PathBuf]) {
        let are_held = || leases.iter().any(|it| is_held(it));
        if leases.is_empty() {
            wait_while(FOR_AN_OFFER, || self.home.is_leased());
        } else if wait_while(FOR_STRAGGLERS, are_held) {
            let path = self.home.0.display();
            output::note(format_args!(
                "what the command has started still runs, and keeps {path} until it ends"
            ));
        }
        self.home.end_if_unused();
        if !self.home.0.exists() {
            within(Some(FOR_THE_REGISTRY), move || self.leave_the_registry());
        }
    }

    /// Only the last node's removal succeeds. One that comes later makes the registry again.
    fn leave_the_registry(&self) {
        if fs::remove_dir(self.mark()).and_then(|()| fs::remove_dir(self.registry.join("nodes"))).is_ok() {
            _ = fs::remove_dir_all(&self.registry);
        }
    }
}

/// Never returns if this process is such an end.
pub fn end_if_started_for_that() {
    let words = Vec::from_iter(env::args_os().skip(1).map(PathBuf::from));
    if let Ok([first, home, registry]) = <[_; 3]>::try_from(words)
        && first == Path::new(ENDING)
    {
        Job { home: Home(home), registry }.end(&[]);
        signals::end_as_asked();
    }
}

/// Returns whether it still holds.
fn wait_while(limit: Duration, holds: impl Fn() -> bool) -> bool {
    let began = Instant::now();
    while holds() {
        if began.elapsed() >= limit {
            return true;
        }
        thread::sleep(BETWEEN_LOOKS);
    }
    false
}
