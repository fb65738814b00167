//! `--on-change`: follows a tag for any engine, through a command that tells the engine to load another directory.
//!
//! After that command has failed, the engine may be reading either version, so both stay leased. They are never more than
//! two: before a third is loaded, the engine is told to go back to the last that it took.

#![expect(unsafe_code, reason = "the standard library cannot unblock a child's signals")]

use std::{
    ffi::OsString,
    io::{self, Read},
    os::{
        fd::{AsFd, AsRawFd, RawFd},
        unix::process::CommandExt,
    },
    path::PathBuf,
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use chainload_client::{AnyRef, Client, Lease, LoadOptions, ModelRef, Tier};
use nix::sys::signal::SigSet;

use super::{
    held::Leases,
    words::{as_a_directory, substitute},
};
use crate::output;

pub const SHELL: &str = "/bin/sh";
/// `run` reaps all its children, so the status comes through a pipe. Another pipe closes if `run` ends first, however
/// that happens, and the command's process group is then killed, since its leases have gone.
const REPORTING: &str = r#"exec 3<&0 </dev/null
{ read -r _ <&3; kill -KILL 0; } >/dev/null &
/bin/sh -c "$0" >&2 3<&-; echo $?; kill -KILL $!"#;
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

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
            if let Err(error) = wanted.context("cannot read the tag").and_then(|it| self.move_to(&it)) {
                output::note(format_args!("warning: {} is not followed yet: {error:#}", self.tag.short()));
                (failed, retry_at, pause) = (attempt, Instant::now() + pause, LONGEST_PAUSE.min(pause * 2));
            }
        }
    }

    fn move_to(&mut self, wanted: &ModelRef) -> anyhow::Result<()> {
        if let Some(tried) = self.tried.as_ref().filter(|it| it.model != *wanted) {
            self.call(&self.serving)?;
            self.leases.end(tried.lease)?;
            self.tried = None;
        }
        if self.serving.model == *wanted {
            return Ok(());
        }
        if self.tried.is_none() {
            let Some(lease) = self.load(wanted)? else { return Ok(()) };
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

    /// `None` if the tag moves on meanwhile.
    fn load(&self, model: &ModelRef) -> anyhow::Result<Option<Lease>> {
        let has_moved = || self.agent.resolve_any(&self.tag).is_ok_and(|it| it != *model);
        let (agent, wanted) = self.agent.clone().cancellable();
        let (mut wanted, mut looked) = (Some(wanted), Instant::now());
        // A load that queued for our own lease would wait for ever, and hold up others.
        let options = LoadOptions { tier: Some(self.tier), no_wait: true, ..LoadOptions::default() };
        let lease = agent.load(model, &options, |_| {
            if looked.elapsed() >= self.poll_interval {
                wanted.take_if(|_| has_moved());
                looked = Instant::now();
            }
        });
        if wanted.is_none() || has_moved() { Ok(None) } else { Ok(Some(lease?)) }
    }

    fn call(&self, Version { model, path, .. }: &Version) -> anyhow::Result<()> {
        let mut shell = Command::new(SHELL);
        shell.args(["-c", REPORTING]).arg(substitute(&self.command, &[("", path)]));
        shell.stdin(Stdio::piped()).process_group(0);
        shell.env("CHAINLOAD_MODEL_DIR", as_a_directory(path)).env("CHAINLOAD_MODEL", model.to_string());
        // SAFETY: the closure makes one system call.
        unsafe { shell.pre_exec(|| SigSet::empty().thread_set_mask().map_err(io::Error::from)) };
        let (mut shell, mut status) = (shell.stdout(Stdio::piped()).spawn()?, String::new());
        shell.stdout.take().expect("it is piped").read_to_string(&mut status)?;
        let status = Some(status.trim()).filter(|it| !it.is_empty()).unwrap_or("a signal");
        ensure!(status == "0", "the command of --on-change ended with {status} for {}", model.short());
        output::note(format_args!("the command of --on-change has taken {model}"));
        Ok(())
    }
}
