use std::{io, path::PathBuf};

use crate::{AGENT_UID, Progress, Refusal};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("no agent answers at {socket}; start `chainload agent`, or name its socket with --socket")]
    NoAgent { socket: PathBuf, source: io::Error },
    #[error("this user may not open {socket}; see the agent's --socket-mode and --socket-group")]
    Denied { socket: PathBuf },
    #[error(
        "user {user} answers at {socket}, where it need not be the agent; if it is, set {AGENT_UID}={user}, \
         or move the socket to a folder that root made for that user"
    )]
    Impostor { socket: PathBuf, user: u32 },
    #[error("cannot use {socket} as the agent's socket")]
    Socket { socket: PathBuf, source: io::Error },
    #[error("timed out while {}", doing(.last))]
    TimedOut { last: Progress },
    #[error("the load was cancelled")]
    Cancelled,
    #[error("cannot lock {path}; the agent's directories must be visible here, at the same paths")]
    Lease { path: PathBuf, source: io::Error },
    #[error("{path} was spoilt while in use: {cause}; start again, and the agent mends it")]
    Spoilt { path: PathBuf, cause: String },
    #[error("the version lies in both memory tiers, which needs a gate, but {0}")]
    NoGate(String),
    #[error("the gate that showed {path} has died, so its files may have seemed absent")]
    GateLost { path: PathBuf },
    #[error("bytes {range:?} of {file} are not among those that were loaded")]
    NotLoaded { file: String, range: std::ops::Range<u64> },
    #[error("cannot read {path}")]
    File { path: PathBuf, source: io::Error },
    #[error("the agent's reply makes no sense ({0}); use the same release for client and agent")]
    Protocol(String),
}

fn doing(last: &Progress) -> String {
    match &last.waiting_for {
        Some(what) => format!("{}, waiting for {what}", last.stage),
        None => format!("{}, with {} of {} bytes", last.stage, last.held_bytes, last.total_bytes),
    }
}
