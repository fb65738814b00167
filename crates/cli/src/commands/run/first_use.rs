//! Publishes an `hf://` name that the store lacks.
//!
//! A child process does that, since `run` must have no thread that could take its command's signals.

#![expect(unsafe_code, reason = "the standard library cannot tie a child's life to ours")]

use std::{
    env, io,
    os::unix::process::CommandExt,
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::Context;
use chainload_client::{AnyRef, Error, Lease, Progress};
use chainload_store::{Selection, StoreError};
use rustix::process::{Signal, set_parent_process_death_signal};

const BETWEEN_LOOKS: Duration = Duration::from_millis(5);

/// `publish` has said why.
#[derive(Debug, thiserror::Error)]
#[error("cannot publish {url}")]
pub struct NotPublished {
    url: String,
    pub code: Option<i32>,
}

/// The repository and the revision of an `hf://` URL.
pub fn hub_name(name: &AnyRef) -> Option<(&str, &str)> {
    let AnyRef::Movable(url) = name else { return None };
    url.strip_prefix("hf://").map(|rest| rest.split_once('@').unwrap_or((rest, "main")))
}

/// The first run chose a commit's files. A later one must not start without those that it asks for.
pub fn check_choice(name: &AnyRef, lease: &Lease) -> anyhow::Result<()> {
    let (Some((repo, _)), Ok(include)) = (hub_name(name), env::var("CHAINLOAD_INCLUDE")) else {
        return Ok(());
    };
    for pattern in include.split(',').filter(|it| !it.is_empty()) {
        if Selection::new(&[pattern.into()], &[])?.check(lease.files().iter().map(|it| &**it)).is_err() {
            let cause = format!(
                "{} was published with no file that matches '{pattern}' of CHAINLOAD_INCLUDE; to choose again, run `chainload \
                 publish {0} --upload --name {repo} --store STORE`, where your own STORE is ~/.cache/chainload/store",
                name.short()
            );
            return Err(StoreError::Invalid(cause).into());
        }
    }
    Ok(())
}

pub fn publish((repo, revision): (&str, &str), store: &str, timeout: Option<Duration>) -> anyhow::Result<()> {
    let url = format!("hf://{repo}@{revision}");
    let mut command = Command::new(env::current_exe()?);
    command.args(["publish", &url, "--upload", "--once", &format!("--name={repo}")]);
    // The store's URL may have a password, which `ps` must not show.
    command.env("CHAINLOAD_STORE", store).stdin(Stdio::null()).stdout(Stdio::null());
    // SAFETY: the closure makes one system call.
    unsafe {
        command.pre_exec(|| set_parent_process_death_signal(Some(Signal::KILL)).map_err(io::Error::from))
    };
    let (mut child, began) = (command.spawn().context("cannot start `chainload publish`")?, Instant::now());
    while timeout.is_none_or(|it| began.elapsed() < it) {
        match child.try_wait() {
            Ok(None) => thread::sleep(BETWEEN_LOOKS),
            Ok(Some(status)) if !status.success() => {
                return Err(NotPublished { url, code: status.code() }.into());
            }
            // If our caller ignores SIGCHLD, the status is lost. The store then tells.
            _ => return Ok(()),
        }
    }
    _ = (child.kill(), child.wait());
    let last = Progress { waiting_for: Some(format!("the download of {url}")), ..Progress::default() };
    Err(Error::TimedOut { last }.into())
}
