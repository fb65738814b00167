use std::{error::Error, fmt::Display, io, time::Duration};

use chainload_model::{ModelRef, ShortRef};

use crate::backend::{bucket::LoginError, inside::Unfit};

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("{0} is not published in this store; `chainload versions` lists what is")]
    UnknownVersion(ModelRef),
    #[error("no version in this store begins with {0}; `chainload versions` lists what is published")]
    UnknownDigits(ShortRef),
    #[error("{0} is not a tag in this store; `chainload versions` lists tags, and `chainload tag` sets one")]
    UnknownTag(String),
    #[error("{0} is missing from the store")]
    Missing(String),
    #[error("{0} is shorter than when it was indexed")]
    Shrunk(String),
    #[error("{0} has changed since it was published")]
    Changed(String),
    #[error("access to {path} was denied; check the store's credentials and permissions: {cause}")]
    Denied { path: String, cause: String },
    #[error("{path} is damaged; publishing the version again repairs it: {cause}")]
    Damaged { path: String, cause: String },
    #[error(
        "the checkpoint is incomplete, so servers could not start from it:\n  {}\n\
         Repair those files, or publish without them by --exclude. --allow-incomplete takes it as it is.",
        .0.join("\n  ")
    )]
    Incomplete(Vec<String>),
    #[error("{doubt}; it is safe to run this again: {cause}")]
    OutcomeUnknown { doubt: String, cause: String },
    /// Another command is in the way.
    #[error("{0}")]
    Contended(String),
    /// A hub or a registry lacks it.
    #[error("{0}")]
    NotAtSource(String),
    #[error("{host} limits our rate, and asks for no more requests for {wait:.0?}")]
    RateLimited { host: String, wait: Duration },
    /// The request or the configuration is wrong.
    #[error("{0}")]
    Invalid(String),
    #[error("storage failed on {path}: {cause}{}", advice(.cause))]
    Unavailable { path: String, cause: String },
}

impl StoreError {
    /// Whether trying again is pointless until a person has acted.
    pub fn is_permanent(&self) -> bool {
        !matches!(self, Self::Unavailable { .. } | Self::RateLimited { .. } | Self::Contended(_))
    }

    pub fn is_not_found(&self) -> bool {
        matches!(self, Self::UnknownVersion(_) | Self::UnknownTag(_) | Self::Missing(_))
    }

    pub(crate) fn unknown_if(self, may_have_moved: bool, subject: &str) -> Self {
        if !may_have_moved || matches!(self, Self::OutcomeUnknown { .. }) {
            return self;
        }
        Self::OutcomeUnknown { doubt: format!("{subject} may have moved"), cause: self.to_string() }
    }

    /// For a failure of `publish` once the version's record may have been written.
    pub(crate) fn after_publishing(self, model: &ModelRef) -> Self {
        match self {
            Self::OutcomeUnknown { .. } => self,
            _ => Self::OutcomeUnknown {
                doubt: format!("{model} may have been published"),
                cause: self.to_string(),
            },
        }
    }

    pub(crate) fn damaged(path: impl Display, cause: impl Display) -> Self {
        Self::Damaged { path: path.to_string(), cause: cause.to_string() }
    }

    pub(crate) fn from_io(path: impl Display, error: io::Error) -> Self {
        use io::ErrorKind::*;
        // An upload's writer wraps the bucket's answer.
        let error = match error.downcast() {
            Ok(answer) => return Self::from_objects(path, answer),
            Err(error) => error,
        };
        let (path, cause) = (path.to_string(), error.to_string());
        match error.kind() {
            _ if error.get_ref().is_some_and(|inner| inner.is::<Unfit>()) => {
                Self::Invalid(format!("cannot read {path}: {cause}"))
            }
            NotFound | NotADirectory | IsADirectory => Self::Missing(path),
            Unsupported | InvalidFilename | FileTooLarge => {
                Self::Invalid(format!("the store's file system cannot handle {path}: {cause}"))
            }
            UnexpectedEof => Self::Shrunk(path),
            PermissionDenied | ReadOnlyFilesystem => Self::Denied { path, cause },
            _ => Self::Unavailable { path, cause },
        }
    }

    /// Whether a bucket does not know the kind of request, such as a write with a condition.
    pub(crate) fn is_unsupported(error: &object_store::Error) -> bool {
        matches!(error, object_store::Error::NotImplemented { .. })
            || matches!(status(error), Some(405 | 501))
            || status(error) == Some(400) && is_final(400, &error.to_string())
    }

    /// A read has no rival, so a conflict is about the object itself, as when Azure has archived it.
    pub(crate) fn from_read(path: impl Display, error: object_store::Error) -> Self {
        match (status(&error), Self::from_objects(path, error)) {
            (Some(409 | 412), Self::Unavailable { path, cause }) => {
                Self::Invalid(format!("the store refuses the request for {path}: {cause}"))
            }
            (_, other) => other,
        }
    }

    pub(crate) fn from_objects(path: impl Display, error: object_store::Error) -> Self {
        use object_store::Error::*;
        let path = path.to_string();
        let causes = || causes(&error);
        match causes().find_map(|cause| cause.downcast_ref()).cloned() {
            Some(LoginError::Refused(cause)) => return Self::Denied { path, cause },
            Some(LoginError::Unavailable(cause)) => return Self::Unavailable { path, cause },
            None => {}
        }
        // The outer layers repeat the path and the URL; the innermost says what happened.
        let said = causes().last().unwrap_or(&error).to_string();
        let cause: String = said.chars().take(300).collect();
        let io_kind = causes().find_map(|cause| Some(cause.downcast_ref::<io::Error>()?.kind()));
        let read_only = matches!(io_kind, Some(io::ErrorKind::ReadOnlyFilesystem));
        match (&error, status(&error)) {
            _ if causes().any(is_unsendable) => Self::Invalid(format!(
                "no request for {path} can be made; check the store's settings: {cause}"
            )),
            (NotFound { .. }, _) | (_, Some(410)) => Self::Missing(path),
            // An object's own 404 is `NotFound`.
            (_, Some(404)) => Self::Denied {
                path,
                cause: "the bucket, or its source of credentials, was not found (404)".into(),
            },
            (PermissionDenied { .. } | Unauthenticated { .. }, _) | (_, Some(401 | 403)) => {
                Self::Denied { path, cause }
            }
            (_, Some(416)) => Self::Shrunk(path),
            (_, Some(status)) if is_final(status, &said) => {
                Self::Invalid(format!("the store refuses the request for {path}: {cause}"))
            }
            _ if cause.starts_with("Received redirect without LOCATION") => {
                Self::Invalid(format!("the store refuses the request for {path}: {cause}"))
            }
            _ if matches!(error, NotSupported { .. })
                || cause.starts_with("Received non-partial response") =>
            {
                Self::Invalid(format!(
                    "the server did not answer for {path} with the range that was asked for: the file is now empty, \
                 or the server does not support `Range`"
                ))
            }
            (Generic { store: "LocalFileSystem", .. }, _)
                if read_only || io_kind == Some(io::ErrorKind::PermissionDenied) =>
            {
                Self::Denied { path, cause }
            }
            _ => Self::Unavailable { path, cause },
        }
    }
}

/// Whether an answer says that the same request will never do.
pub fn is_final(status: u16, body: &str) -> bool {
    // S3, and the services that it logs in and decrypts with, report passing troubles under 400.
    const PASSING: [&str; 7] = [
        "Throttl",
        "LimitExceeded",
        "RequestTimeout",
        "ExpiredToken",
        "TokenRefresh",
        "CommunicationError",
        "IncompleteBody",
    ];
    match status {
        408 | 409 | 412 | 421 | 423 | 425 | 429 | 499 => false,
        400..500 => !PASSING.iter().any(|word| body.contains(word)),
        _ => false,
    }
}

fn is_unsendable(error: &(dyn Error + 'static)) -> bool {
    error.downcast_ref().is_some_and(reqwest::Error::is_builder)
}

/// For what the TLS library says in one word.
fn advice(cause: &str) -> &'static str {
    if cause.ends_with("UnknownIssuer") {
        "; name the file of its CA in SSL_CERT_FILE"
    } else if cause.trim_end_matches(')').ends_with("CaUsedAsEndEntity") {
        "; the server's certificate is marked as a CA, so make one with `-addext basicConstraints=CA:FALSE`"
    } else {
        ""
    }
}

fn causes(error: &object_store::Error) -> impl Iterator<Item = &(dyn Error + 'static)> {
    std::iter::successors(Some(error as &(dyn Error + 'static)), |&error| error.source())
}

fn status(error: &object_store::Error) -> Option<u16> {
    causes(error).find_map(|cause| Some(cause.downcast_ref::<object_store::RetryError>()?.status()?.as_u16()))
}
