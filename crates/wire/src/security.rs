use std::path::Path;
use std::{fmt, fs};

use crate::SecurityError;
use crate::tls::{Tls, TlsFiles};

/// What an agent demands of its peers, and shows to them.
#[derive(Clone, Default)]
pub struct Security {
    pub(crate) secret: Option<Secret>,
    pub(crate) tls: Option<Tls>,
}

impl Security {
    /// Reads the TLS files, if there are any, so that a bad one is found at start-up.
    pub fn new(secret: Option<Secret>, tls: Option<TlsFiles>) -> Result<Self, SecurityError> {
        Ok(Self { secret, tls: tls.as_ref().map(Tls::load).transpose()? })
    }

    /// Whether a stranger is turned away.
    pub fn authenticates(&self) -> bool {
        self.secret.is_some() || self.tls.is_some()
    }

    /// Shows knowledge of the secret. Agents without one share a public key, so that they admit each other
    /// and no agent that has one.
    pub(crate) fn prove(&self, purpose: &str, parts: &[&[u8]]) -> blake3::Hash {
        let key = self.secret.as_ref().map_or([0; 32], |secret| secret.0);
        let mut hasher = blake3::Hasher::new_keyed(&key);
        for part in [purpose.as_bytes()].iter().chain(parts) {
            hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
        }
        hasher.finalize()
    }
}

/// The key that every agent of a cluster shares.
#[derive(Clone)]
pub struct Secret([u8; 32]);

impl Secret {
    pub fn new(material: &[u8]) -> Self {
        Self(blake3::derive_key("chainload 2027-01-04 cluster secret", material))
    }

    /// Ignores white space at either end, which editors and secret stores add and drop at will.
    pub fn read(path: &Path) -> Result<Self, SecurityError> {
        let unusable = |problem| SecurityError { role: "cluster secret", path: path.into(), problem };
        match fs::read(path).map_err(|error| unusable(error.to_string()))?.trim_ascii() {
            [] => Err(unusable("it is empty; fill it with `head -c 32 /dev/urandom | base64`".into())),
            material => Ok(Self::new(material)),
        }
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}
