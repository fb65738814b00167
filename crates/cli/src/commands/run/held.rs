//! The leases that `run` holds for its command, and whether their files are still the versions'.

use std::{
    cell::Cell,
    io::ErrorKind,
    path::Path,
    time::{Duration, SystemTime},
};

use chainload_client::{Client, Error, Lease, LoadOptions, ModelRef};
use rustix::{fs::statfs, io::Errno};
use walkdir::{DirEntry, WalkDir};

/// A command that ends sooner is spared the last look, which would take a large share of its time.
const BRIEF: Duration = Duration::from_secs(1);
/// For the agent to hash what was written, or to come back from a restart.
const FOR_THE_LAST_LOOK: Duration = Duration::from_secs(10);

pub struct Held {
    client: Client,
    /// Never empty, and in the order of `leases`.
    models: Vec<ModelRef>,
    leases: Vec<Lease>,
    since: SystemTime,
}

impl Held {
    pub fn new(client: Client, models: Vec<ModelRef>, leases: Vec<Lease>) -> Self {
        Self { client, models, leases, since: SystemTime::now() }
    }

    /// Never blocks.
    pub fn check(&self) -> Result<(), Error> {
        self.leases.iter().try_for_each(Lease::check)?;
        // The path itself is a link, which nothing can protect from root.
        let is_gone =
            |path: &&Path| path.symlink_metadata().is_err_and(|it| it.kind() == ErrorKind::NotFound);
        let gone = self.leases.iter().map(Lease::path).find(is_gone);
        gone.map_or(Ok(()), |path| Err(Error::Spoilt { path: path.into(), cause: "it was deleted".into() }))
    }

    /// Due before a success is reported, since the agent may have yet to notice a write. It is asked only if the
    /// times of a file or a folder show one.
    pub fn look_last(&self) -> Result<(), Error> {
        // A dying gate fails its calls a moment before its FIFO shows anything.
        let is_dead = |path: &&Path| matches!(statfs(*path), Err(Errno::NOTCONN | Errno::CONNABORTED));
        if let Some(path) = self.leases.iter().map(Lease::path).find(is_dead) {
            return Err(Error::GateLost { path: path.into() });
        }
        if self.since.elapsed().is_ok_and(|lasted| lasted < BRIEF) {
            return self.check();
        }
        let is_written = |entry: &DirEntry| {
            entry.metadata().is_ok_and(|found| found.modified().is_ok_and(|at| at > self.since))
        };
        let entries = self.leases.iter().flat_map(|lease| WalkDir::new(lease.path()).follow_links(true));
        let written = Vec::from_iter(entries.flatten().filter(is_written));
        let is_verified = written.is_empty() || self.have_verified().is_ok();
        self.check()?;
        match written.into_iter().find(|entry| !is_verified && entry.file_type().is_file()) {
            Some(file) => {
                let cause = "it was written, and no agent could verify it".into();
                Err(Error::Spoilt { path: file.into_path(), cause })
            }
            None => Ok(()),
        }
    }

    /// The agent looks at the files whenever it is asked for them. Their mending is not waited for.
    fn have_verified(&self) -> Result<(), Error> {
        let (client, wanted) = self.client.clone().cancellable();
        let wanted = Cell::new(Some(wanted));
        let options = LoadOptions { has_lease: true, timeout: Some(FOR_THE_LAST_LOOK), ..Default::default() };
        let give_up_if_spoilt = |_: &_| _ = self.check().inspect_err(|_| wanted.set(None));
        client.load_with(&self.models[0], &self.models[1..], &options, give_up_if_spoilt).map(drop)
    }
}
