//! Which files of a replica have arrived, for the readers that started before it was whole.

use std::{collections::BTreeSet, io, sync::Once};

use chainload_gate::MODEL;
use chainload_model::Manifest;
use tokio::sync::watch;

use super::{
    files::{Linker, open_for_writing},
    root::TierPath,
};

/// Tells the next agent that a reader started early. It is an empty file, or 0.2.0's folder of links.
pub(crate) const EARLY: &str = "early";
/// Where those links lead: to a link for each file that has arrived, by its number.
pub(crate) const ARRIVED: &str = "arrived";

/// The files that open, by their places in the manifest. `None` until this agent has opened the replica early.
pub type Arrivals = Option<BTreeSet<usize>>;

pub(crate) struct Early {
    note: TierPath,
    old_links: (TierPath, Once),
    arrivals: watch::Sender<Arrivals>,
}

impl Early {
    /// Touches no file.
    pub fn new(home: &TierPath) -> Self {
        Self {
            note: home.join(EARLY),
            old_links: (home.join(ARRIVED), Once::new()),
            arrivals: watch::Sender::default(),
        }
    }

    pub fn arrivals(&self) -> watch::Receiver<Arrivals> {
        self.arrivals.subscribe()
    }

    /// Whether any agent has opened the replica early.
    pub fn was_opened(&self) -> bool {
        self.note.exists()
    }

    pub fn open(&self, files: &[usize], is_ready: impl Fn(usize) -> bool) -> io::Result<()> {
        if !self.was_opened() {
            open_for_writing(&self.note)?;
        }
        self.arrivals
            .send_modify(|all| *all = Some(files.iter().copied().filter(|&file| is_ready(file)).collect()));
        Ok(())
    }

    /// The version is whole. A reader that started early before the upgrade may be working among 0.2.0's links.
    pub fn complete_old_links(&self, manifest: &Manifest) {
        let ((folder, once), linker) = (&self.old_links, Linker::default());
        once.call_once(|| {
            let files = if folder.exists() { manifest.files() } else { &[] };
            for (number, file) in files.iter().enumerate() {
                _ = linker
                    .make(format!("../{MODEL}/{}", file.path).as_ref(), &folder.join(number.to_string()));
            }
        });
    }

    /// `is_ready` is asked under the channel's lock, so that two threads cannot decide about one file at once.
    pub fn update(&self, file: usize, is_ready: impl Fn() -> bool) {
        self.arrivals.send_if_modified(|all| {
            all.as_mut().is_some_and(|all| if is_ready() { all.insert(file) } else { all.remove(&file) })
        });
    }
}
