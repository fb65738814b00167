//! Where models are kept outside the store: the Hugging Face hub, and OCI registries.
//!
//! We cannot write there, so the manifest goes into the fleet's own store, with a record that names one
//! commit or digest at the source. Agents then read ranges from the source as they would from the store.

pub mod canonical;
mod claim;
mod commits;
pub mod download;
mod hub;
mod import;
mod listing;
mod oci;
mod pages;
mod refetch;
mod renewable;
mod spelling;
mod token;
pub mod unpack;
mod web;

use std::{sync::Arc, time::Duration};

use reqwest::{Response, StatusCode};
use url::Url;

pub use self::{
    claim::Claimed,
    oci::tree,
    token::{is_hub_offline, place as path_in_variable},
};
use self::{
    hub::HubFile,
    oci::{layer::Layer, repository::Logins},
    renewable::Renewables,
    web::Web,
};
use crate::StoreError;

/// For a login, a redirect and the head of the answer together.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);

/// Holds no connection, certificate or thread until it is first used.
#[derive(Clone, Default)]
pub struct Sources {
    web: Web,
    /// Where each file's bytes are, usually a signed link to a CDN. A hub allows a few thousand lookups
    /// in five minutes, and 640 GB are 150,000 chunks.
    links: Renewables<Url>,
    logins: Logins,
    /// `None` allows every source.
    allowed: Option<Arc<[String]>>,
}

/// What a path at a source leads to.
enum SourceFile {
    Hub(HubFile),
    Oci(Layer),
}

impl Sources {
    /// Each prefix is a scheme, a registry, an organisation or a repository.
    pub fn only(self, prefixes: Option<&[String]>) -> Self {
        match prefixes {
            Some(prefixes) => Self { allowed: Some(prefixes.into()), ..self },
            None => self.as_a_stranger(),
        }
    }

    fn as_a_stranger(&self) -> Self {
        Self { web: self.web.as_a_stranger(), allowed: self.allowed.clone(), ..Self::default() }
    }

    /// Shares links, logins and rate limits with `self`, but no connection.
    pub fn reopen(&self) -> Self {
        Self { web: self.web.reopen(), ..self.clone() }
    }

    /// Whether the source has just given some of this file to someone with no login.
    pub async fn is_public(&self, path: &str) -> Result<bool, StoreError> {
        let (stranger, place) = (self.as_a_stranger(), self.place(path)?);
        match crate::retrying(|| stranger.open_in_time(path, &place, "bytes=0-0")).await {
            Err(error) if error.is_permanent() || matches!(error, StoreError::RateLimited { .. }) => {
                Ok(false)
            }
            // A proxy may send a stranger to its page for logging in.
            answer => Ok(!web::text(&answer?, "content-type").is_some_and(|it| it.starts_with("text/html"))),
        }
    }

    /// Exactly `len` bytes, in one attempt.
    pub async fn read(
        &self,
        path: &str,
        offset: u64,
        len: u32,
        mut take: impl FnMut(&[u8]),
    ) -> Result<(), StoreError> {
        let place = self.place(path)?;
        if len == 0 {
            return Ok(());
        }
        let first = offset.saturating_add(place.start());
        let last = first.saturating_add(u64::from(len) - 1);
        let range = format!("bytes={first}-{last}");
        let mut answer = self.open_in_time(path, &place, &range).await?;
        let is_whole_file = first == 0 && answer.content_length() == Some(len.into());
        if answer.status() != StatusCode::PARTIAL_CONTENT && !is_whole_file {
            return Err(StoreError::Invalid(format!(
                "the server of {path} does not support `Range`; `publish --upload` downloads the model into the store"
            )));
        }
        // With no length, an answer that was cut short ends like any other.
        let range = answer.headers().get(reqwest::header::CONTENT_RANGE).and_then(|it| it.to_str().ok());
        let is_promised = range.is_some_and(|it| it.contains(&format!("-{last}/")));
        let mut room = len as usize;
        while let Some(piece) = web::next_piece(path, &mut answer).await? {
            room = room
                .checked_sub(piece.len())
                .ok_or_else(|| web::unavailable(path, "the answer is too long"))?;
            take(&piece);
        }
        match room {
            0 => Ok(()),
            _ if is_promised => Err(web::unavailable(path, "the answer ended early")),
            _ => Err(StoreError::Shrunk(path.to_owned())),
        }
    }

    pub async fn read_to_vec(&self, path: &str, offset: u64, len: u32) -> Result<Vec<u8>, StoreError> {
        // `len` may be a peer's word.
        let mut bytes = Vec::with_capacity(len.min(crate::DEFAULT_CHUNK_BYTES) as usize);
        self.read(path, offset, len, |piece| bytes.extend_from_slice(piece)).await.map(|()| bytes)
    }

    async fn open_in_time(
        &self,
        path: &str,
        place: &SourceFile,
        range: &str,
    ) -> Result<Response, StoreError> {
        let limit = ANSWER_TIMEOUT + self.web.slowest() * 4;
        let answer = tokio::time::timeout(limit, self.open(place, range)).await;
        answer.map_err(|_| web::unavailable(path, format_args!("no answer came in {limit:.0?}")))?
    }

    async fn open(&self, place: &SourceFile, range: &str) -> Result<Response, StoreError> {
        let link = self.links.of(place.url().as_str());
        let known = link.get().await;
        if let Some(url) = &known {
            match place.get(self, url.clone(), range).await {
                // Links expire, and the source knows best why one has stopped working.
                Err(error) if !matches!(error, StoreError::RateLimited { .. }) => {}
                outcome => return outcome,
            }
        }
        place.get(self, link.renew(known, place.link(self)).await?, range).await
    }

    fn place(&self, path: &str) -> Result<SourceFile, StoreError> {
        let place = if path.starts_with("hf://") {
            SourceFile::Hub(path.parse()?)
        } else {
            SourceFile::Oci(path.parse()?)
        };
        if self.allowed.as_ref().is_some_and(|allowed| !allowed.iter().any(|prefix| is_under(path, prefix))) {
            let cause = "this agent's --sources does not list it".to_owned();
            return Err(StoreError::Denied { path: path.to_owned(), cause });
        }
        Ok(place)
    }
}

impl SourceFile {
    fn url(&self) -> Url {
        match self {
            Self::Hub(file) => file.url(),
            Self::Oci(layer) => layer.url(),
        }
    }

    fn start(&self) -> u64 {
        match self {
            Self::Hub(_) => 0,
            Self::Oci(layer) => layer.start,
        }
    }

    async fn link(&self, sources: &Sources) -> Result<Url, StoreError> {
        match self {
            Self::Hub(file) => file.link(&sources.web).await,
            Self::Oci(layer) => layer.link(&sources.web, &sources.logins).await,
        }
    }

    async fn get(&self, sources: &Sources, link: Url, range: &str) -> Result<Response, StoreError> {
        match self {
            Self::Hub(file) => file.get(&sources.web, link, range).await,
            Self::Oci(layer) => layer.get(&sources.web, &sources.logins, link, range).await,
        }
    }
}

fn is_under(path: &str, prefix: &str) -> bool {
    path.strip_prefix(prefix).is_some_and(|rest| prefix.ends_with('/') || rest.starts_with(['/', '@']))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_cannot_leave_the_sources_that_are_allowed() {
        let sources =
            Sources::default().only(Some(&["hf://ours".into(), "oci://registry.example/models/".into()]));
        let (commit, digest) = ("a".repeat(40), format!("sha256:{}", "b".repeat(64)));
        let is_allowed = |path: String| sources.place(&path).is_ok();
        assert!(is_allowed(format!("hf://ours/llama@{commit}/sub/w.bin")));
        assert!(is_allowed(format!("oci://registry.example/models/llama@{digest}+512")));
        for path in [
            format!("hf://ours-not/llama@{commit}/w.bin"),
            format!("hf://ours/llama@{commit}/../../../../theirs/secret/resolve/main/w.bin"),
            format!("hf://ours/../theirs@{commit}/w.bin"),
            "hf://ours/llama@main/w.bin".to_owned(),
            format!("oci://registry.example/models/../secret@{digest}"),
            format!("oci://registry.example.evil/models/llama@{digest}"),
        ] {
            assert!(!is_allowed(path.clone()), "{path}");
        }
    }
}
