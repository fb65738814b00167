//! The leases that `run` holds for its command, and whether their files are still the versions'.

use std::{io::ErrorKind, path::Path};

use chainload_client::{Error, Lease};
use chainload_paths::without_name;
use rustix::{fs::statfs, io::Errno};

pub struct Held(pub Vec<Lease>);

impl Held {
    /// Never blocks.
    pub fn check(&self) -> Result<(), Error> {
        self.0.iter().try_for_each(Lease::check)?;
        // The path is a link to a link, which nothing can protect from root.
        let is_gone = |path: &Path| path.symlink_metadata().is_err_and(|it| it.kind() == ErrorKind::NotFound);
        let gone = self.0.iter().map(Lease::path).find(|it| is_gone(it) || is_gone(&without_name(it)));
        gone.map_or(Ok(()), |path| Err(Error::Spoilt { path: path.into(), cause: "it was deleted".into() }))
    }

    /// Due before a success is reported.
    pub fn look_last(&self) -> Result<(), Error> {
        // A dying gate fails its calls a moment before its FIFO shows anything.
        let is_dead = |path: &&Path| matches!(statfs(*path), Err(Errno::NOTCONN | Errno::CONNABORTED));
        if let Some(path) = self.0.iter().map(Lease::path).find(is_dead) {
            return Err(Error::GateLost { path: path.into() });
        }
        self.0.iter().try_for_each(Lease::look_last).and_then(|()| self.check())
    }
}
