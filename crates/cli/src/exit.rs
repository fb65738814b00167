//! Exit codes. They follow sysexits.h, `timeout` and the shell, so that they rarely clash with those
//! of the command that `run` starts.

use std::io;

use chainload_client::{Error, RefusalKind};
use chainload_model::BadReference;
use chainload_store::StoreError;

use crate::{commands::run::CannotStart, output};

const FAILED: u8 = 1;
const BAD_REQUEST: u8 = 2;
const BAD_DATA: u8 = 65;
const NO_SUCH_VERSION: u8 = 66;
const NO_AGENT: u8 = 69;
const TOO_LARGE: u8 = 73;
const NO_ROOM: u8 = 75;
const IN_USE: u8 = 76;
const DENIED: u8 = 77;
const TIMED_OUT: u8 = 124;
const CANNOT_START: u8 = 126;
const NO_SUCH_COMMAND: u8 = 127;

/// Says what went wrong, and returns the code to exit with.
pub fn report(error: &anyhow::Error) -> u8 {
    output::note(format_args!("error: {error}"));
    for cause in error.chain().skip(1) {
        output::note(format_args!("  cause: {cause}"));
    }
    code(error)
}

pub fn code(error: &anyhow::Error) -> u8 {
    if let Some(CannotStart { source, .. }) = error.downcast_ref() {
        return if source.kind() == io::ErrorKind::NotFound { NO_SUCH_COMMAND } else { CANNOT_START };
    }
    if let Some(error) = error.downcast_ref() {
        return match error {
            StoreError::Invalid(_) => BAD_REQUEST,
            StoreError::UnknownVersion(_)
            | StoreError::UnknownDigits(_)
            | StoreError::UnknownTag(_)
            | StoreError::NotAtSource(_) => NO_SUCH_VERSION,
            StoreError::Missing(_)
            | StoreError::Shrunk(_)
            | StoreError::Damaged { .. }
            | StoreError::Incomplete(_) => BAD_DATA,
            StoreError::Denied { .. } => DENIED,
            StoreError::Unavailable { .. } | StoreError::RateLimited { .. } => FAILED,
        };
    }
    if error.is::<BadReference>() {
        return BAD_REQUEST;
    }
    match error.downcast_ref() {
        Some(Error::Refused(refusal)) => match refusal.kind {
            RefusalKind::BadRequest | RefusalKind::NoSuchFile => BAD_REQUEST,
            RefusalKind::BadManifest | RefusalKind::BadSource => BAD_DATA,
            RefusalKind::UnknownVersion | RefusalKind::NotCached => NO_SUCH_VERSION,
            RefusalKind::TooLarge => TOO_LARGE,
            RefusalKind::NoRoom => NO_ROOM,
            RefusalKind::InUse => IN_USE,
            RefusalKind::Denied => DENIED,
            RefusalKind::Failed | RefusalKind::Unavailable => FAILED,
        },
        Some(Error::Spoilt { .. }) => BAD_DATA,
        Some(Error::NoAgent { .. }) => NO_AGENT,
        Some(Error::Denied { .. } | Error::Impostor { .. }) => DENIED,
        Some(Error::TimedOut { .. }) => TIMED_OUT,
        _ => FAILED,
    }
}
