//! The disk tier under real power cuts, and on disks that fail or hang.

mod failures;
mod hangs;
mod pin_lists;
mod pins;
mod power_cuts;
mod room;
mod staged;
mod state;
mod volume;

use std::{
    fs,
    path::PathBuf,
    process::{Command, Output},
};

use anyhow::{Context, Result, ensure};
use chainload_client::{CachedVersion, Client};

use super::{Host, succeeds};
use crate::cli::Background;

impl Host {
    /// The command for an agent whose disk tier is under `disk/`.
    fn disk_agent(&self, flags: &[&str]) -> Command {
        let mut agent = self.command(&[&["agent"], flags].concat());
        agent.env("CHAINLOAD_DISK_DIR", self.path("disk/cache")).env("CHAINLOAD_DISK_SIZE", "48MB");
        agent
    }

    fn boot(&self, flags: &[&str]) -> Result<Background> {
        self.start(self.disk_agent(flags), "home/socket")
    }

    /// With one of the faults of `bad_disk.c`.
    fn boot_with_fault(&self, fault: &str) -> Result<Background> {
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/local/disks/bad_disk.c");
        // Memory may be mounted with `noexec`.
        let library = tempfile::Builder::new().tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
        let library_path = library.path().join("bad_disk.so");
        ensure!(
            Command::new("cc")
                .args(["-shared", "-fPIC", source, "-o"])
                .arg(&library_path)
                .status()?
                .success()
        );
        let mut agent = self.disk_agent(&[]);
        agent.env("LD_PRELOAD", library_path).env("FAULT", fault);
        self.start(agent, "home/socket")
    }

    /// Kills the agent, and empties memory.
    fn power_off(&self, agent: Background) -> Result<()> {
        drop(agent);
        super::make_mutable(&self.path("home/ram"));
        ensure!(Command::new("chmod").args(["-Rf", "u+w"]).arg(self.path("home/ram")).status()?.success());
        Ok(fs::remove_dir_all(self.path("home/ram"))?)
    }

    fn boot_without_storage(&self, flags: &[&str]) -> Result<Background> {
        let mut agent = self.disk_agent(flags);
        agent.env("CHAINLOAD_STORE", self.folder("no-store", 0o755)?);
        self.start(agent, "home/socket")
    }

    fn ask(&self, args: &[&str]) -> Result<Output> {
        Ok(self.command(args).output()?)
    }

    pub(super) fn must(&self, args: &[&str]) -> Result<String> {
        succeeds(self.command(args))
    }

    /// Its standard error, given that it exits with 1.
    fn fails(&self, args: &[&str]) -> Result<String> {
        let Output { status, stderr, .. } = self.ask(args)?;
        ensure!(
            status.code() == Some(1),
            "{args:?} ended with {status}: {}",
            String::from_utf8_lossy(&stderr)
        );
        Ok(String::from_utf8(stderr)?)
    }

    fn stage(&self, model: &str) -> Result<()> {
        self.must(&["prefetch", model, "--tier", "disk", "--timeout", "120s"])?;
        self.must(&["prefetch", model, "--cancel"]).map(drop)
    }

    pub(super) fn listed(&self, model: &str) -> Option<CachedVersion> {
        let versions = Client::new(self.path("home/socket")).list().expect("the agent is up");
        versions.into_iter().find(|version| version.model.to_string() == model)
    }

    /// Of its copy on disk.
    fn disk_folder(&self, model: &str) -> Result<PathBuf> {
        let digest = model.split_once('@').context("no digest")?.1;
        let mut entries = fs::read_dir(self.path("disk/cache/chainload-disk"))?.flatten();
        let folder = entries.find(|entry| entry.file_name().to_string_lossy().starts_with(digest));
        Ok(folder.context("no copy on disk")?.path())
    }
}
