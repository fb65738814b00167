//! A directory for readers that start before the version is whole. It is made of links:
//!
//! ```text
//! early/PATH  ->  arrived/N  ->  model/PATH
//! ```
//!
//! `early/` is complete before any reader is shown it, and never changes, so no listing is ever partial.
//! `arrived/N` is made only once file N is verified, and until then opening it fails with ENOENT. No process
//! holds the gate shut, so it stays shut whoever dies.

use std::{collections::BTreeSet, fs, io, path::Path, sync::Arc};

use chainload_model::Manifest;
use tokio::sync::watch;

use super::{
    files::{Linker, leads_to, make_dirs, make_link, remove_in_tier, remove_tree, set_mode},
    root::TierPath,
};
use crate::{
    crash,
    ledger::links::{ARRIVED, to_file, to_gate},
};

pub(crate) const EARLY: &str = "early";

/// The files that open, by their places in the manifest. `None` until this agent has opened the replica early.
pub type Arrivals = Option<BTreeSet<usize>>;

pub(crate) struct EarlyDir {
    manifest: Arc<Manifest>,
    home: TierPath,
    arrivals: watch::Sender<Arrivals>,
}

impl EarlyDir {
    /// Touches no file.
    pub fn new(manifest: Arc<Manifest>, home: TierPath) -> Self {
        Self { manifest, home, arrivals: watch::Sender::default() }
    }

    pub fn arrivals(&self) -> watch::Receiver<Arrivals> {
        self.arrivals.subscribe()
    }

    /// Whether this agent has opened it.
    pub fn is_open(&self) -> bool {
        self.arrivals.borrow().is_some()
    }

    pub fn exists(&self) -> bool {
        self.home.join(EARLY).exists()
    }

    /// Makes the directory, or brings it up to date with the files that are ready.
    pub fn open(&self, is_ready: impl Fn(usize) -> bool) -> io::Result<()> {
        let arrived = self.home.join(ARRIVED);
        make_dirs(&arrived)?;
        let (top, files) = (self.home.join(EARLY), self.manifest.files());
        let folders: BTreeSet<_> =
            files.iter().flat_map(|it| Path::new(&it.path).ancestors().skip(1)).collect();
        make_dirs(&top)?;
        let (linker, mut is_listed) = (Linker::default(), vec![false; files.len()]);
        folders.iter().try_for_each(|folder| self.remove_strays(folder, &folders, &mut is_listed))?;
        for (file, entry) in files.iter().enumerate().filter(|&(file, _)| !is_listed[file]) {
            linker.make(&to_gate(file, &entry.path), &top.join(&entry.path))?;
            crash::point("name listed");
        }
        folders.into_iter().try_for_each(|folder| set_mode(&top.join(folder), 0o555))?;
        self.arrivals.send_if_modified(|arrivals| arrivals.get_or_insert_default().is_empty());
        // Most gates are shut and stay so, which one listing shows.
        let mut open: BTreeSet<usize> = match arrived.names() {
            Ok(names) => names.iter().filter_map(|name| name.parse().ok()).collect(),
            Err(_) => (0..files.len()).collect(),
        };
        open.extend(self.arrivals.borrow().iter().flatten());
        let mut due = (0..files.len()).filter(|&file| open.contains(&file) || is_ready(file));
        due.try_for_each(|file| self.update_gate(file, &is_ready))
    }

    pub fn lacks_files(&self) -> bool {
        let has_all =
            self.arrivals.borrow().as_ref().is_some_and(|it| it.len() == self.manifest.files().len());
        !has_all && self.exists()
    }

    pub fn update_gate(&self, file: usize, is_ready: impl Fn(usize) -> bool) -> io::Result<()> {
        let mut outcome = Ok(());
        // The channel's lock also keeps two threads from deciding about one gate at once.
        self.arrivals.send_if_modified(|arrivals| {
            let Some(arrived) = arrivals else { return false };
            if !is_ready(file) {
                outcome = remove_in_tier(&self.gate(file));
                return arrived.remove(&file);
            }
            outcome = make_link(&to_file(&self.manifest.files()[file].path), &self.gate(file));
            crash::point("gate opened");
            outcome.is_ok() && arrived.insert(file)
        });
        outcome
    }

    /// A reader that is root can add names, or put a file in a link's place, as `sed -i` does. Notes the links
    /// that are right.
    fn remove_strays(
        &self,
        folder: &Path,
        folders: &BTreeSet<&Path>,
        is_listed: &mut [bool],
    ) -> io::Result<()> {
        let path = self.home.join(EARLY).join(folder);
        make_dirs(&path).and_then(|()| set_mode(&path, 0o755))?;
        for entry in fs::read_dir(&path)? {
            let entry = entry?;
            let (name, place) = (folder.join(entry.file_name()), path.join(entry.file_name()));
            let file = name.to_str().and_then(|name| self.manifest.find(name));
            let is_own = match file {
                Some(file) => {
                    is_listed[file] = leads_to(&place, &to_gate(file, &self.manifest.files()[file].path));
                    is_listed[file]
                }
                None => folders.contains(&*name) && entry.file_type()?.is_dir(),
            };
            if !is_own {
                tracing::warn!(stray = ?place, "removing what a reader left in a model's directory");
                // One that cannot be removed fails the reader only if it hides a file of the version.
                remove_tree(&place).or_else(|error| file.map_or(Ok(()), |_| Err(error)))?;
            }
        }
        Ok(())
    }

    fn gate(&self, file: usize) -> TierPath {
        self.home.join(ARRIVED).join(file.to_string())
    }
}
