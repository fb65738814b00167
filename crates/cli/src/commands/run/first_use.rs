//! Publishes an `hf://` name that the store lacks, and fetches what its copy has lost.
//!
//! A child process does that, since `run` must have no thread that could take its command's signals.

#![expect(unsafe_code, reason = "the standard library cannot tie a child's life to ours")]

use std::{
    env, fs, io,
    os::unix::process::CommandExt,
    path::Path,
    process::Stdio,
    thread,
    time::{Duration, Instant},
};

use anyhow::Context;
use chainload_client::{AnyRef, Error, Lease, ModelRef, Refusal, RefusalKind};
use chainload_model::ShortRef;
use chainload_store::{Selection, StoreError};
use rustix::process::{Signal, set_parent_process_death_signal};

use super::node::timed_out;
use crate::{exit, own_agent::our_program};

/// The folder of a store that has a record for each version, under its name.
const VERSIONS: &str = ".chainload/versions";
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

/// The address of a model's page would be taken for a tag, and wait for an agent.
pub fn check_is_no_page(name: &AnyRef) -> Result<(), Error> {
    match name {
        AnyRef::Movable(url) if url.starts_with("http://") || url.starts_with("https://") => {
            let cause = "a web address names no model; for one on the Hugging Face hub, give hf://ORG/REPO";
            Err(Refusal::new(RefusalKind::BadRequest, cause).into())
        }
        _ => Ok(()),
    }
}

/// Whether a store in this folder has a record of the version.
pub fn is_in(store: &Path, version: &ShortRef) -> bool {
    let folder = version.name().rsplit_once('/').map_or(String::new(), |it| format!("{}/", it.0));
    let mut records = names_in(&store.join(VERSIONS).join(&folder));
    records.any(|it| format!("{folder}{it}").parse().is_ok_and(|model| version.matches(&model)))
}

/// The hub ignores the case of a name, so a store in this folder may have the repository in other letters.
pub fn spelling_in(store: &Path, repo: &str) -> Option<String> {
    let ((org, _), versions) = (repo.split_once('/')?, store.join(VERSIONS));
    let orgs = names_in(&versions).filter(|it| it.eq_ignore_ascii_case(org));
    let records = orgs.flat_map(|org| names_in(&versions.join(&org)).map(move |it| format!("{org}/{it}")));
    let names = records.filter_map(|it| Some(it.split_once('@')?.0.to_owned()));
    names.filter(|it| it.eq_ignore_ascii_case(repo)).min()
}

fn names_in(folder: &Path) -> impl Iterator<Item = String> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().flat_map(|it| it.file_name().into_string())
}

pub fn publish(
    (repo, revision): (&str, &str),
    store: &str,
    is_own_store: bool,
    timeout: Option<Duration>,
) -> anyhow::Result<()> {
    let url = format!("hf://{repo}@{revision}");
    let outcome =
        download(&url, &["publish", &url, "--upload", "--once", &format!("--name={repo}")], store, timeout);
    match outcome {
        Err(error) if is_own_store && exit::code(&error) == 1 => Err(error.context(format!(
            "cannot download into {store}; if that lacks room, set XDG_CACHE_HOME to a folder on a larger disk"
        ))),
        outcome => outcome,
    }
}

/// For the files that our copy of a commit has lost.
pub fn refetch(
    commit: Option<&str>,
    model: &ModelRef,
    store: &str,
    timeout: Option<Duration>,
) -> anyhow::Result<()> {
    let exact = model.to_string();
    let words = Vec::from_iter(["_refetch", &exact].into_iter().chain(commit));
    download(commit.unwrap_or(&exact), &words, store, timeout)
}

/// `words` are those of the subcommand that does it.
fn download(url: &str, words: &[&str], store: &str, timeout: Option<Duration>) -> anyhow::Result<()> {
    if chainload_store::is_hub_offline() {
        return Err(StoreError::NotAtSource(format!(
            "the store has no whole copy of {url}, and HF_HUB_OFFLINE or TRANSFORMERS_OFFLINE forbids a download; \
             first run `HF_HUB_OFFLINE=0 chainload run {url} -- true` where the hub can be reached"
        ))
        .into());
    }
    let mut command = our_program();
    command.args(words);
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
                return Err(NotPublished { url: url.into(), code: status.code() }.into());
            }
            // If our caller ignores SIGCHLD, the status is lost. The store then tells.
            _ => return Ok(()),
        }
    }
    _ = (child.kill(), child.wait());
    Err(timed_out(&format!("the download of {url}")).into())
}
