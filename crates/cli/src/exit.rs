//! Exit codes. They follow sysexits.h, `timeout` and the shell, so that they rarely clash with those
//! of the command that `run` starts.

use std::{
    ffi::OsString,
    io::{self, Write},
};

use chainload_client::{Error, RefusalKind};
use chainload_model::BadReference;
use chainload_store::StoreError;

use crate::{commands::run::first_use::NotPublished, output};

#[derive(Debug, thiserror::Error)]
#[error("cannot start {program:?}")]
pub struct CannotStart {
    pub program: OsString,
    pub source: io::Error,
}

/// Why `chainload` failed. These comments are the rows of `docs/reference/exit-codes.md`.
#[derive(Clone, Copy)]
#[cfg_attr(test, derive(strum::EnumIter, strum::EnumMessage))]
#[repr(u8)]
pub enum Failure {
    /// Anything not listed below. For example, storage is unavailable, a node of the fleet failed or did not
    /// answer, or a check of `doctor` failed.
    Other = 1,
    /// The request is wrong: a flag, name or version is malformed, or the version has no such file.
    BadRequest = 2,
    /// The data is bad: a manifest is damaged, a checkpoint is unfinished, a file in storage changed or went after
    /// publishing, or a file was corrupted under the running command.
    BadData = 65,
    /// The version or tag has not been published, its source lacks it, or the node does not hold it.
    NoSuchVersion = 66,
    /// No agent answers on the socket. `run` waits for one instead.
    NoAgent = 69,
    /// The version can never fit this node's tiers, or the one that `--tier` asks for.
    TooLarge = 73,
    /// The outcome is unknown: the command failed, but its change may have taken effect. Look, or run it again.
    OutcomeUnknown = 74,
    /// The version does not fit now, or an earlier load needs its room, and `--no-wait` was given.
    NoRoom = 75,
    /// The version is leased, pinned or loading, so it cannot be evicted.
    InUse = 76,
    /// The agent or storage denies this user, or the socket belongs to a user who is not trusted to be the agent.
    Denied = 77,
    /// `--timeout` has passed.
    TimedOut = 124,
    /// The command given to `run` cannot be started.
    CannotStart = 126,
    /// The command given to `run` was not found.
    NoSuchCommand = 127,
}

/// For the Python package, whose process may be unable to learn a child's exit code. Returns the code.
pub fn print_if_asked(code: u8) -> u8 {
    if std::env::var_os("_CHAINLOAD_PRINTS_STATUS").is_some() {
        _ = writeln!(io::stdout(), "\nstatus: {code}");
    }
    code
}

/// Says what went wrong, and returns the code to exit with.
pub fn report(error: &anyhow::Error) -> u8 {
    output::note(format_args!("error: {error}"));
    for cause in error.chain().skip(1) {
        output::note(format_args!("  cause: {cause}"));
    }
    code(error)
}

pub fn code(error: &anyhow::Error) -> u8 {
    if let Some(&NotPublished { code: Some(code), .. }) = error.downcast_ref() {
        return code as u8;
    }
    let code = classify(error) as u8;
    if let Some(Error::Refused(refusal)) = error.downcast_ref() {
        debug_assert_eq!(code, refusal.kind.exit_code(), "a Rust reader would exit otherwise");
    }
    code
}

fn classify(error: &anyhow::Error) -> Failure {
    if let Some(CannotStart { source, .. }) = error.downcast_ref() {
        return if source.kind() == io::ErrorKind::NotFound {
            Failure::NoSuchCommand
        } else {
            Failure::CannotStart
        };
    }
    if let Some(error) = error.downcast_ref() {
        return match error {
            StoreError::Invalid(_) => Failure::BadRequest,
            StoreError::UnknownVersion(_)
            | StoreError::UnknownDigits(_)
            | StoreError::UnknownTag(_)
            | StoreError::NotAtSource(_) => Failure::NoSuchVersion,
            StoreError::Missing(_)
            | StoreError::Shrunk(_)
            | StoreError::Changed(_)
            | StoreError::Damaged { .. }
            | StoreError::Incomplete(_) => Failure::BadData,
            StoreError::OutcomeUnknown { .. } => Failure::OutcomeUnknown,
            StoreError::Denied { .. } => Failure::Denied,
            StoreError::Unavailable { .. } | StoreError::RateLimited { .. } | StoreError::Contended(_) => {
                Failure::Other
            }
        };
    }
    if error.is::<BadReference>() {
        return Failure::BadRequest;
    }
    match error.downcast_ref() {
        Some(Error::Refused(refusal)) => match refusal.kind {
            RefusalKind::BadRequest | RefusalKind::NoSuchFile => Failure::BadRequest,
            RefusalKind::BadManifest | RefusalKind::BadSource => Failure::BadData,
            RefusalKind::UnknownVersion | RefusalKind::NotCached => Failure::NoSuchVersion,
            RefusalKind::TooLarge => Failure::TooLarge,
            RefusalKind::OutcomeUnknown => Failure::OutcomeUnknown,
            RefusalKind::NoRoom => Failure::NoRoom,
            RefusalKind::InUse => Failure::InUse,
            RefusalKind::Denied => Failure::Denied,
            RefusalKind::Failed | RefusalKind::Unavailable => Failure::Other,
        },
        Some(Error::Spoilt { .. }) => Failure::BadData,
        Some(Error::NoAgent { .. }) => Failure::NoAgent,
        Some(Error::Denied { .. } | Error::Impostor { .. }) => Failure::Denied,
        Some(Error::TimedOut { .. }) => Failure::TimedOut,
        _ => Failure::Other,
    }
}
