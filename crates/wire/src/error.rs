use std::io;
use std::path::PathBuf;

/// Why no connection came about.
#[derive(Debug, thiserror::Error)]
pub enum WireError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the peer is not a Chainload agent")]
    NotAnAgent,
    #[error(
        "the peer speaks protocol version {theirs} and this agent speaks {ours}; these do not work together, so upgrade the older one"
    )]
    Version { ours: u16, theirs: u16 },
    #[error("the peer does not have this agent's cluster secret; give every agent the same --secret-file")]
    WrongSecret,
    #[error(
        "the call reached an agent that has another address; check that agent's --advertise, and who listens at the address that was called"
    )]
    Misdirected,
    #[error("only {} uses TLS; turn it on for every agent or for none", if *.ours { "this agent" } else { "the peer" })]
    TlsOnOneSide { ours: bool },
    #[error("TLS with the peer failed: {0}; check both agents' certificates against the cluster's CA")]
    Tls(#[source] io::Error),
}

impl WireError {
    /// Whether an operator has to act, because trying again will fail in the same way.
    pub fn is_misconfiguration(&self) -> bool {
        !matches!(self, Self::Io(_))
    }
}

impl From<WireError> for io::Error {
    fn from(error: WireError) -> Self {
        match error {
            WireError::Io(error) => error,
            refusal => io::Error::new(io::ErrorKind::PermissionDenied, refusal),
        }
    }
}

/// A secret, certificate or key that cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("cannot use {} as the {role}: {problem}", path.display())]
pub struct SecurityError {
    pub(crate) role: &'static str,
    pub(crate) path: PathBuf,
    pub(crate) problem: String,
}
