use std::{collections::VecDeque, fs, io, path::Path, time::Duration};

use super::{Arriving, gate::has_arrived};
use crate::{Error, protocol::Until};

/// A version's files as they land, and otherwise in order of name. It ends after an error.
pub struct Files<'a> {
    version: &'a Arriving,
    timeout: Option<Duration>,
    count: usize,
    awaited: VecDeque<String>,
}

impl<'a> Files<'a> {
    pub(super) fn new(version: &'a Arriving, timeout: Option<Duration>) -> Result<Self, Error> {
        let mut names =
            names_in(&version.path).map_err(|source| Error::File { path: version.path.clone(), source })?;
        names.sort();
        Ok(Self { version, timeout, count: names.len(), awaited: names.into() })
    }

    fn take_arrived(&mut self) -> Option<String> {
        let at = self.awaited.iter().position(|name| has_arrived(&self.version.path.join(name)))?;
        self.awaited.remove(at)
    }
}

impl Iterator for Files<'_> {
    type Item = Result<String, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        self.awaited.front()?;
        let (version, until) = (self.version, Until::Files(self.count - self.awaited.len() + 1));
        let next = version.wait_until(until, self.timeout, |_| {}, || self.take_arrived());
        Some(next.inspect_err(|_| self.awaited.clear()))
    }
}

pub(super) fn have_all_arrived(folder: &Path) -> bool {
    names_in(folder).is_ok_and(|names| names.iter().all(|name| has_arrived(&folder.join(name))))
}

pub(crate) fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    list(folder, "", &mut names).map(|()| names)
}

fn list(folder: &Path, prefix: &str, names: &mut Vec<String>) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let name = format!("{prefix}{}", entry.file_name().display());
        match entry.file_type()?.is_dir() {
            true => list(&entry.path(), &format!("{name}/"), names)?,
            false => names.push(name),
        }
    }
    Ok(())
}
