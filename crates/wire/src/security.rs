use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, fs};

use parking_lot::Mutex;

use crate::SecurityError;
use crate::tls::{Tls, TlsFiles};

/// Begins the line of a secret file that holds a second secret. Without such a word, a secret that merely
/// has a line break in it would become two weak ones.
const ALSO: &[u8] = b"also";

/// What an agent demands of its peers, and shows to them. Clones share it, so a reload reaches them all.
#[derive(Clone, Default)]
pub struct Security(Arc<Mutex<Arc<Credentials>>>);

/// One handshake uses one of these from start to end.
#[derive(Clone, Default)]
pub(crate) struct Credentials {
    pub secret: Option<Secret>,
    pub tls: Option<Arc<Tls>>,
    pub trusts_network: bool,
}

/// The key that every agent of a cluster shares; or two, while it is being changed.
#[derive(Clone)]
pub struct Secret {
    /// The same twice, if there is only one.
    keys: [Key; 2],
    file: Option<PathBuf>,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Key([u8; 32]);

impl Security {
    /// Reads the TLS files, if there are any, so that a bad one is found at start-up.
    pub fn new(secret: Option<Secret>, tls: Option<TlsFiles>) -> Result<Self, SecurityError> {
        let tls = tls.as_ref().map(Tls::load).transpose()?.map(Arc::new);
        Ok(Self::with(Credentials { secret, tls, trusts_network: false }))
    }

    /// Does without encryption where the peer trusts the network too, and there are no certificates.
    pub fn trusting_the_network(self) -> Self {
        Self::with(Credentials { trusts_network: true, ..Credentials::clone(&self.current()) })
    }

    fn with(credentials: Credentials) -> Self {
        Self(Arc::new(Mutex::new(credentials.into())))
    }

    /// Reads the files again, and says whether they had changed. After an error, nothing has. Connections
    /// that are open stay open.
    pub fn reload(&self) -> Result<bool, SecurityError> {
        let old = self.current();
        let secret = old.secret.as_ref().map(|old| old.file.as_deref().map_or(Ok(old.clone()), Secret::read));
        let tls = old.tls.as_deref().map(Tls::reload).transpose()?.map(Arc::new);
        let new = Credentials { secret: secret.transpose()?, tls, trusts_network: old.trusts_network };
        let contents = |it: &Credentials| (it.keys(), it.tls.as_deref().map(Tls::fingerprint));
        let has_changed = contents(&new) != contents(&old);
        *self.0.lock() = new.into();
        Ok(has_changed)
    }

    /// Whether our certificate, if there is one, will have expired after this long.
    pub fn expires_within(&self, time: Duration) -> bool {
        self.current().tls.as_ref().is_some_and(|tls| tls.check_in(time).is_err())
    }

    /// Whether a stranger is turned away.
    pub fn authenticates(&self) -> bool {
        self.secret_count() > 0 || self.current().tls.is_some()
    }

    /// Whether every connection is encrypted, whatever the peer would do without.
    pub fn encrypts(&self) -> bool {
        let current = self.current();
        current.tls.is_some() || !current.trusts_network
    }

    pub fn secret_count(&self) -> u8 {
        self.current()
            .secret
            .as_ref()
            .map_or(0, |Secret { keys: [one, other], .. }| 1 + u8::from(one != other))
    }

    /// Shows that a holder of the secret wrote the fleet's record: one for each secret. With none, anybody can make it.
    pub fn seals(&self, record: &[u8]) -> Vec<String> {
        let mut seals =
            Vec::from(self.current().keys().map(|key| key.prove("record", &[record]).to_string()));
        seals.dedup();
        seals
    }

    pub(crate) fn current(&self) -> Arc<Credentials> {
        self.0.lock().clone()
    }
}

impl Credentials {
    /// Agents without a secret share a public key, so that they admit each other and no agent that has one.
    pub fn keys(&self) -> [Key; 2] {
        self.secret.as_ref().map(|secret| secret.keys).unwrap_or_default()
    }
}

impl Secret {
    pub fn new(material: &[u8]) -> Self {
        Self { keys: [Key::derive(material); 2], file: None }
    }

    /// Ignores white space at either end, which editors and secret stores add and drop at will.
    pub fn read(path: &Path) -> Result<Self, SecurityError> {
        let unusable = |problem: &str| SecurityError {
            role: "cluster secret",
            path: path.into(),
            problem: problem.into(),
        };
        let text = fs::read(path).map_err(|error| unusable(&error.to_string()))?;
        if matches!(text[..], [0xff, 0xfe, _, 0, _, 0, ..] | [0xfe, 0xff, 0, _, 0, ..]) {
            return Err(unusable("it is in UTF-16; save it as UTF-8"));
        }
        let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&text);
        let secrets = split_at_also(text).unwrap_or([text; 2]);
        if split_at_also(secrets[1]).is_some() {
            return Err(unusable("it has more than two secrets; remove the oldest"));
        }
        let gap = &secrets[0][secrets[0].trim_ascii_end().len()..];
        if secrets[0] != text && !gap.iter().any(|it| b"\r\n".contains(it)) {
            return Err(unusable("the word `also` must begin a line, after the first secret"));
        }
        if secrets.iter().any(|secret| secret.trim_ascii().is_empty()) {
            return Err(unusable("it is empty; fill it with `head -c 32 /dev/urandom | base64`"));
        }
        Ok(Self { keys: secrets.map(|secret| Key::derive(secret.trim_ascii())), file: Some(path.into()) })
    }
}

/// What comes before and after that word, which may be in any case, and have a colon.
fn split_at_also(text: &[u8]) -> Option<[&[u8]; 2]> {
    (0..text.len()).find_map(|at| {
        let (before, (word, after)) = (&text[..at], text[at..].split_at_checked(ALSO.len())?);
        let stands_alone = before.last().is_none_or(u8::is_ascii_whitespace)
            && after.first().is_none_or(|it| it.is_ascii_whitespace() || *it == b':');
        (stands_alone && word.eq_ignore_ascii_case(ALSO))
            .then(|| [before, after.strip_prefix(b":").unwrap_or(after)])
    })
}

impl Key {
    fn derive(material: &[u8]) -> Self {
        Self(blake3::derive_key("chainload 2027-01-04 cluster secret", material))
    }

    /// Shows knowledge of the key.
    pub fn prove(&self, purpose: &str, parts: &[&[u8]]) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        for part in [purpose.as_bytes()].iter().chain(parts) {
            hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
        }
        hasher.finalize()
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}
