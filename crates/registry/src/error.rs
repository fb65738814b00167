use std::{error::Error, io, path::PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum RegistryError {
    #[error("{0}")]
    Invalid(String),
    #[error("cannot use {}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },
    #[error("etcd is unavailable: {0}")]
    Etcd(String),
    #[error("the Kubernetes API is unavailable: {0}")]
    Kubernetes(String),
    #[error("it did not confirm the change, which may yet take effect ({0})")]
    Unconfirmed(Box<Self>),
}

pub fn root_cause(error: &(dyn Error + 'static)) -> String {
    error.source().map_or_else(|| error.to_string(), root_cause)
}
