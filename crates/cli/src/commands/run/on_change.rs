//! `--on-change`: follows a tag for any engine, through a command that tells the engine to load another directory.
//!
//! After that command has failed, the engine may be reading either version, so both stay leased. They are never more than
//! two: before a third is loaded, the engine is told to go back to the last that it took.

pub mod runner;

use std::{
    ffi::OsString,
    os::fd::{AsFd, AsRawFd, RawFd},
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use chainload_client::{AnyRef, Client, Lease, LoadOptions, ModelRef, Tier};

use super::{held::Leases, words::substitute};
use crate::output;

pub const SHELL: &str = "/bin/sh";
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// It outlasts the repair of a chain.
const LEAST_STALL: Duration = Duration::from_secs(20);

pub struct OnChange {
    pub agent: Client,
    pub tag: AnyRef,
    pub command: OsString,
    pub tier: Tier,
    pub poll_interval: Duration,
    pub leases: Leases,
    /// The last version that the engine has taken.
    pub serving: Version,
    /// One that it has been told to take, without success.
    pub tried: Option<Version>,
}

pub struct Version {
    model: ModelRef,
    path: PathBuf,
    lease: RawFd,
}

impl Version {
    pub fn new(model: &ModelRef, lease: &Lease) -> Self {
        Self { model: model.clone(), path: lease.path().into(), lease: lease.as_fd().as_raw_fd() }
    }
}

impl OnChange {
    pub fn follow(mut self) -> ! {
        let (mut failed, mut pause, mut retry_at) = (None, self.poll_interval, Instant::now());
        let mut patience = Duration::ZERO;
        loop {
            thread::sleep(self.poll_interval);
            let wanted = self.agent.resolve_any(&self.tag);
            let attempt = Some(wanted.as_ref().ok().cloned());
            if attempt != failed {
                pause = self.poll_interval;
            } else if Instant::now() < retry_at {
                continue;
            }
            failed = None;
            if let Err(error) =
                wanted.context("cannot read the tag").and_then(|it| self.move_to(&it, &mut patience))
            {
                output::note(format_args!("warning: {} is not followed yet: {error:#}", self.tag.short()));
                (failed, retry_at, pause) = (attempt, Instant::now() + pause, LONGEST_PAUSE.min(pause * 2));
            }
        }
    }

    fn move_to(&mut self, wanted: &ModelRef, patience: &mut Duration) -> anyhow::Result<()> {
        if let Some(tried) = self.tried.as_ref().filter(|it| it.model != *wanted) {
            self.call(&self.serving)?;
            self.leases.end(tried.lease)?;
            self.tried = None;
        }
        if self.serving.model == *wanted {
            *patience = Duration::ZERO;
            return Ok(());
        }
        if self.tried.is_none() {
            let Some(lease) = self.load(wanted, patience)? else { return Ok(()) };
            // The engine has no copy of that gate's device, so its death could make files seem absent.
            let is_gated = lease.check_order().accept().gates_sign_of_life().is_some();
            ensure!(
                !is_gated,
                "{0} lies in two memory tiers; make room for it in one and run `chainload evict {0}`, or restart",
                wanted.short()
            );
            let version = Version::new(wanted, &lease);
            self.leases.add(lease)?;
            self.tried = Some(version);
        }
        self.tried.iter().try_for_each(|it| self.call(it))?;
        self.leases.end(self.serving.lease)?;
        self.serving = self.tried.take().expect("it has just been called");
        Ok(())
    }

    /// `None` if it is given up: once the tag has moved back, or to a version in memory, or has moved on and the load
    /// has gained nothing for `patience`. That begins at zero, so that a mistaken tag that is put right does not reach
    /// the engine, and grows until the engine has caught up, so that some load ends however often the tag moves.
    fn load(&self, model: &ModelRef, patience: &mut Duration) -> anyhow::Result<Option<Lease>> {
        // With no `stalled`, the load has ended.
        let is_given_up = |stalled: Option<Duration>| {
            let is_overtaken = |it: &ModelRef| {
                stalled.map_or(patience.is_zero(), |stalled| stalled >= *patience || self.is_cached(it))
            };
            let is_due = |it: ModelRef| it == self.serving.model || it != *model && is_overtaken(&it);
            self.agent.resolve_any(&self.tag).is_ok_and(is_due)
        };
        let (agent, wanted) = self.agent.clone().cancellable();
        let (mut wanted, mut looked) = (Some(wanted), Instant::now());
        let (mut held_bytes, mut gained) = (0, looked);
        // A load that queued for our own lease would wait for ever, and hold up others.
        let options = LoadOptions { tier: Some(self.tier), no_wait: true, ..LoadOptions::default() };
        let lease = agent.load(model, &options, |progress| {
            if progress.held_bytes > held_bytes {
                (held_bytes, gained) = (progress.held_bytes, Instant::now());
            }
            if looked.elapsed() >= self.poll_interval {
                wanted.take_if(|_| is_given_up(Some(gained.elapsed())));
                looked = Instant::now();
            }
        });
        if wanted.is_some() && !is_given_up(None) {
            return Ok(Some(lease?));
        }
        *patience = LEAST_STALL.max(*patience * 2);
        Ok(None)
    }

    fn is_cached(&self, model: &ModelRef) -> bool {
        self.agent.list().is_ok_and(|all| all.iter().any(|it| it.ready && it.model.digest == model.digest))
    }

    fn call(&self, Version { model, path, .. }: &Version) -> anyhow::Result<()> {
        let variables = [("CHAINLOAD_MODEL_DIR", path.into()), ("CHAINLOAD_MODEL", model.to_string().into())];
        let status = runner::run(&substitute(b"sh", &self.command, &[("", path)]), variables)?;
        let status = status.map_or("a signal".into(), |it| it.to_string());
        ensure!(status == "0", "the command of --on-change ended with {status} for {}", model.short());
        output::note(format_args!("the command of --on-change has taken {model}"));
        Ok(())
    }
}
