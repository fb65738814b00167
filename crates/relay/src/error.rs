//! Why a load can get no manifest, or not all of its chunks.

#[derive(Clone, Debug, thiserror::Error)]
pub enum RelayError {
    #[error("{0}")]
    UnknownVersion(String),
    #[error("{0}")]
    BadManifest(String),
    #[error("{0}")]
    BadSource(String),
    #[error("{0}")]
    Denied(String),
    #[error("{0}")]
    Cache(String),
    /// For its manifest. Ask again after [`Relay::until_fewer_manifests`](crate::Relay::until_fewer_manifests).
    #[error("{0}")]
    NoRoom(String),
}
