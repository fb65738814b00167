use std::fmt;

use serde::{Deserialize, Serialize};

/// Why the agent said no. The message names the model and the node, and says what to do.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Refusal {
    pub kind: RefusalKind,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RefusalKind {
    BadRequest,
    UnknownVersion,
    BadManifest,
    /// The files in storage no longer match what was published.
    BadSource,
    /// It can never fit this node's tiers.
    TooLarge,
    /// It does not fit now, and the client would not wait.
    NoRoom,
    NotCached,
    NoSuchFile,
    /// Leased, pinned or loading.
    InUse,
    Denied,
    /// The store cannot be reached just now, so it is worth asking again.
    Unavailable,
    /// The command failed, but may have taken effect.
    OutcomeUnknown,
    #[serde(other)]
    Failed,
}

impl RefusalKind {
    /// What `chainload` exits with for this, as does a reader that is ended for it.
    pub fn exit_code(self) -> u8 {
        match self {
            Self::BadRequest | Self::NoSuchFile => 2,
            Self::BadManifest | Self::BadSource => 65,
            Self::UnknownVersion | Self::NotCached => 66,
            Self::TooLarge => 73,
            Self::OutcomeUnknown => 74,
            Self::NoRoom => 75,
            Self::InUse => 76,
            Self::Denied => 77,
            Self::Failed | Self::Unavailable => 1,
        }
    }
}

impl Refusal {
    pub fn new(kind: RefusalKind, message: impl fmt::Display) -> Self {
        Self { kind, message: message.to_string() }
    }
}
