//! Why a login to a bucket failed.

#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub enum LoginError {
    /// A person must act.
    Refused(String),
    Unavailable(String),
}

impl LoginError {
    pub fn hang() -> Self {
        Self::Unavailable("authenticating to the store hangs".into())
    }

    /// `is_final` judges what the library said.
    pub fn new(identity: &str, error: &dyn std::error::Error, is_final: impl FnOnce(&str) -> bool) -> Self {
        let causes = std::iter::successors(Some(error), |&error| error.source());
        let said = String::from_iter(causes.map(|cause| format!(": {cause}")));
        let kind = if is_final(&said) { Self::Refused } else { Self::Unavailable };
        kind(format!("authenticating with {identity} failed{said:.600}"))
    }
}

impl From<LoginError> for object_store::Error {
    fn from(error: LoginError) -> Self {
        Self::Generic { store: "login", source: error.into() }
    }
}
