//! Credentials for an HTTP store. One that is given is either sent or refused, and never ignored.

use std::{
    env, fs, io,
    path::{Path, PathBuf},
    sync::LazyLock,
};

use base64::{Engine, engine::general_purpose::STANDARD};
use chainload_watchdog::{Helper, Watchdog};
use percent_encoding::percent_decode_str;
use reqwest::header::HeaderValue;
use url::Url;

use super::mount::{Mount, STALL_TIMEOUT};
use crate::StoreError;

const TOKEN: &str = "CHAINLOAD_STORE_TOKEN";
const TOKEN_FILE: &str = "CHAINLOAD_STORE_TOKEN_FILE";

static TOKEN_MOUNT: LazyLock<Mount> = LazyLock::new(Mount::new);

/// Sent with every request. The HTTP client takes it off one that is redirected to another host.
#[derive(Clone)]
pub enum Credential {
    /// With where it was given.
    Header(String, &'static str),
    /// Read for each request, so that a new token needs no restart.
    TokenFile(PathBuf),
}

impl Credential {
    /// From the URL's user and password, or from the environment. `url` is `None` for a directory.
    pub fn find(url: Option<&Url>) -> Result<Option<Self>, String> {
        let variable = |name| env::var(name).ok().filter(|value| !value.trim().is_empty());
        let decode = |text| percent_decode_str(text).decode_utf8_lossy();
        let is_http = url.is_some_and(|url| matches!(url.scheme(), "http" | "https"));
        // In `abfs://CONTAINER@ACCOUNT`, the user's place holds no credential.
        let login = url.filter(|url| url.password().is_some() || (is_http && !url.username().is_empty()));
        let login =
            login.map(|url| basic(&decode(url.username()), &decode(url.password().unwrap_or_default())));
        let given = [
            login.map(|header| Self::Header(header, "the URL's password")),
            variable(TOKEN).map(|token| Self::Header(format!("Bearer {}", token.trim()), TOKEN)),
            variable(TOKEN_FILE).map(|path| Self::TokenFile(path.into())),
        ];
        let mut given = given.into_iter().flatten().map(|it| (it.origin(), it));
        let Some((what, credential)) = given.next() else { return Ok(None) };
        if let Some((other, _)) = given.next() {
            return Err(format!("give {what} or {other}, but not both"));
        }
        if !is_http {
            return Err(format!("{what} is only for an http or https store, and would be ignored"));
        }
        Ok(Some(credential))
    }

    pub fn origin(&self) -> &'static str {
        match self {
            Self::Header(_, origin) => origin,
            Self::TokenFile(_) => TOKEN_FILE,
        }
    }

    /// Finds a mistake when the store is opened. It blocks, but not for ever.
    pub fn check(&self) -> Result<(), StoreError> {
        let header = match self {
            Self::Header(header, _) => header.clone(),
            Self::TokenFile(path) => {
                let (mut helper, file) = (Helper::with_patience(STALL_TIMEOUT), path.clone());
                let read = Watchdog::default().attempt(&mut helper, || fs::read(file));
                format!("Bearer {}", token_in(path, read.unwrap_or(Err(io::ErrorKind::TimedOut.into())))?)
            }
        };
        sensitive(&header).map(drop)
    }

    pub async fn header(&self) -> Result<HeaderValue, StoreError> {
        match self {
            Self::Header(header, _) => sensitive(header),
            Self::TokenFile(path) => {
                sensitive(&format!("Bearer {}", token_in(path, TOKEN_MOUNT.read(path.clone()).await)?))
            }
        }
    }
}

impl std::fmt::Debug for Credential {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Credential(..)")
    }
}

/// What came of reading a token's file.
pub fn token_in(path: &Path, read: io::Result<Vec<u8>>) -> Result<String, StoreError> {
    let shown = path.display();
    let unusable = |cause: String| StoreError::Invalid(format!("cannot read a token in {shown}: {cause}"));
    let bytes = read.map_err(|error| match error.kind() {
        io::ErrorKind::TimedOut => {
            StoreError::Unavailable { path: shown.to_string(), cause: "reading this token hangs".into() }
        }
        _ => unusable(error.to_string()),
    })?;
    match String::from_utf8_lossy(&bytes).trim() {
        "" => Err(unusable("it is empty".to_owned())),
        token => Ok(token.to_owned()),
    }
}

pub fn sensitive(header: &str) -> Result<HeaderValue, StoreError> {
    let header = HeaderValue::try_from(header);
    let mut header = header.map_err(|_| StoreError::Invalid("a token must be one line of text".into()))?;
    header.set_sensitive(true);
    Ok(header)
}

pub fn basic(user: &str, password: &str) -> String {
    format!("Basic {}", STANDARD.encode(format!("{user}:{password}")))
}
