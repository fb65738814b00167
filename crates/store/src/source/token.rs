//! The hub's token, from where `huggingface_hub` finds it. It is read for each request, so a new one needs no restart.

use std::{env, io::ErrorKind, path::PathBuf};

use crate::{
    StoreError,
    backend::{
        credentials::{sensitive, token_in},
        mount::HOME,
    },
};

/// Logins that need the hub's own client to make or renew them.
const UNUSABLE: [&str; 2] = ["HF_PROFILE", "HF_OIDC_RESOURCE"];

#[derive(Default)]
pub struct Token {
    pub secret: Option<String>,
    /// Where it is from or, if there is none, why not.
    pub origin: String,
}

impl Token {
    pub async fn find() -> Result<Self, StoreError> {
        let token = Self::read().await?;
        let unfit = |error| StoreError::Invalid(format!("{}: {error}", token.origin));
        token.secret.as_deref().map(sensitive).transpose().map_err(unfit)?;
        Ok(token)
    }

    async fn read() -> Result<Self, StoreError> {
        if let Some(name) = UNUSABLE.into_iter().find(|name| variable(name).is_some()) {
            let advice = "put the output of `hf auth token` in HF_TOKEN, and unset it";
            return Err(StoreError::Invalid(format!("{name} is set, but cannot be used; {advice}")));
        }
        for name in ["HF_TOKEN", "HUGGING_FACE_HUB_TOKEN"] {
            if let secret @ Some(_) = variable(name) {
                return Ok(Self { secret, origin: name.into() });
            }
        }
        let (named, below) = (place("HF_TOKEN_PATH"), |name, below| Some(place(name)?.join(below)));
        let path = named
            .clone()
            .or_else(|| below("HF_HOME", "token"))
            .or_else(|| below("XDG_CACHE_HOME", "huggingface/token"))
            .or_else(|| below("HOME", ".cache/huggingface/token"));
        let none = |origin| Ok(Self { secret: None, origin });
        let Some(path) = path else { return none("HOME is not set".into()) };
        let shown = path.display();
        // A file that is absent or empty may be an optional secret, and public models need none.
        let is_optional =
            |kind| kind == ErrorKind::NotFound || named.is_none() && kind != ErrorKind::TimedOut;
        match HOME.read(path.clone()).await {
            Ok(bytes) if bytes.trim_ascii().is_empty() => none(format!("{shown} is empty")),
            Err(error) if is_optional(error.kind()) => none(format!("{shown}: {error}")),
            read => Ok(Self { secret: Some(token_in(&path, read)?), origin: shown.to_string() }),
        }
    }
}

pub fn variable(name: &str) -> Option<String> {
    Some(env::var_os(name)?.to_string_lossy().trim().to_owned()).filter(|value| !value.is_empty())
}

/// Whether the hub's own client would make no request.
pub fn is_hub_offline() -> bool {
    let given = variable("HF_HUB_OFFLINE").or_else(|| variable("TRANSFORMERS_OFFLINE"));
    given.is_some_and(|it| ["1", "ON", "YES", "TRUE"].contains(&&*it.to_uppercase()))
}

/// The path in a variable, which no shell may have expanded. As in the hub's client, a `$NAME` that is not set stays.
pub fn place(name: &str) -> Option<PathBuf> {
    let path = shellexpand::env_with_context_no_errors(&variable(name)?, |it| env::var(it).ok()).into_owned();
    let in_home = path.strip_prefix("~/").zip(env::home_dir()).map(|(below, home)| home.join(below));
    Some(in_home.unwrap_or(path.into()))
}
