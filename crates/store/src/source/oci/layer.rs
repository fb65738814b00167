//! Reads ranges of one layer.

use std::{fmt, str::FromStr};

use reqwest::Response;
use url::Url;

use super::repository::{Logins, Repository, is_digest};
use crate::{
    StoreError,
    source::web::{self, Request, Web},
};

/// `oci://REGISTRY/REPO@BLOB`, or with `+START` for a file inside an archive.
pub struct Layer {
    repository: Repository,
    digest: String,
    pub start: u64,
}

impl Layer {
    pub fn url(&self) -> Url {
        self.repository.url("blobs", &self.digest)
    }

    /// Not by `HEAD`: a registry signs its link for the method that asked.
    pub async fn link(&self, web: &Web, logins: &Logins) -> Result<Url, StoreError> {
        let request = Request { stays_home: true, ..Request::range(self.url(), "bytes=0-0") };
        Ok(web::destination(&self.repository.send(web, logins, request, self).await?))
    }

    pub async fn get(
        &self,
        web: &Web,
        logins: &Logins,
        link: Url,
        range: &str,
    ) -> Result<Response, StoreError> {
        self.repository.send(web, logins, Request::range(link, range), self).await
    }
}

impl FromStr for Layer {
    type Err = StoreError;

    fn from_str(text: &str) -> Result<Self, StoreError> {
        let parse = || {
            let (repository, rest) = text.split_once('@')?;
            let (digest, start) = rest.split_once('+').unwrap_or((rest, "0"));
            let digest = is_digest(digest).then(|| digest.to_owned())?;
            Some(Self { repository: Repository::parse(repository)?, digest, start: start.parse().ok()? })
        };
        parse().ok_or_else(|| StoreError::Invalid(format!("`{text}` is not a layer with a SHA-256 digest")))
    }
}

impl fmt::Display for Layer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.repository.shown, self.digest)
    }
}
