//! Which files of a replica have arrived, for the readers that started before it was whole.

use std::{collections::BTreeSet, io};

use tokio::sync::watch;

use super::{files::open_for_writing, root::TierPath};

/// Tells the next agent that a reader started early. It is an empty file, or 0.2.0's folder of links.
pub(crate) const EARLY: &str = "early";

/// The files that open, by their places in the manifest. `None` until this agent has opened the replica early.
pub type Arrivals = Option<BTreeSet<usize>>;

pub(crate) struct Early {
    note: TierPath,
    arrivals: watch::Sender<Arrivals>,
}

impl Early {
    /// Touches no file.
    pub fn new(home: &TierPath) -> Self {
        Self { note: home.join(EARLY), arrivals: watch::Sender::default() }
    }

    pub fn arrivals(&self) -> watch::Receiver<Arrivals> {
        self.arrivals.subscribe()
    }

    /// Whether any agent has opened the replica early.
    pub fn was_opened(&self) -> bool {
        self.note.exists()
    }

    pub fn open(&self, files: usize, is_ready: impl Fn(usize) -> bool) -> io::Result<()> {
        if !self.was_opened() {
            open_for_writing(&self.note)?;
        }
        self.arrivals.send_modify(|all| *all = Some((0..files).filter(|&file| is_ready(file)).collect()));
        Ok(())
    }

    /// `is_ready` is asked under the channel's lock, so that two threads cannot decide about one file at once.
    pub fn update(&self, file: usize, is_ready: impl Fn() -> bool) {
        self.arrivals.send_if_modified(|all| {
            all.as_mut().is_some_and(|all| if is_ready() { all.insert(file) } else { all.remove(&file) })
        });
    }
}
