use std::{collections::VecDeque, path::Path, sync::Arc, time::Duration};

use super::{
    Arriving,
    gate::{has_arrived, in_time},
};
use crate::{Error, folder::names_in, protocol::Until};

/// A version's files as they land, and otherwise in order of name. It ends after an error.
pub struct Files<'a> {
    version: &'a Arriving,
    timeout: Option<Duration>,
    count: usize,
    awaited: Arc<VecDeque<String>>,
}

impl<'a> Files<'a> {
    pub(super) fn new(version: &'a Arriving, timeout: Option<Duration>) -> Result<Self, Error> {
        let folder = version.path.clone();
        let mut names = in_time(timeout, move || names_in(&folder))?
            .map_err(|source| Error::File { path: version.path.clone(), source })?;
        names.sort();
        Ok(Self { version, timeout, count: names.len(), awaited: Arc::new(names.into()) })
    }
}

impl Iterator for Files<'_> {
    type Item = Result<String, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        self.awaited.front()?;
        let (version, until) = (self.version, Until::Files(self.count - self.awaited.len() + 1));
        let (folder, awaited) = (version.path.clone(), self.awaited.clone());
        let look = move || awaited.iter().position(|name| has_arrived(&folder.join(name)));
        let next = version.wait_until(until, self.timeout, |_| {}, look);
        let awaited = Arc::make_mut(&mut self.awaited);
        next.inspect_err(|_| awaited.clear()).map(|at| awaited.remove(at)).transpose()
    }
}

pub(super) fn have_all_arrived(folder: &Path) -> bool {
    names_in(folder).is_ok_and(|names| names.iter().all(|name| has_arrived(&folder.join(name))))
}
