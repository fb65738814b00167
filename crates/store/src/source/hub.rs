//! `hf://ORG/REPO@REVISION`, with the variables and the token file that `huggingface_hub` uses.

use std::{collections::HashSet, fmt, str::FromStr};

use reqwest::{Method, Response};
use serde::Deserialize;
use url::Url;

use super::{
    listing::{Blob, Checksum, Listing},
    pages,
    spelling::{is_hex, is_plain},
    token::{Token, variable},
    web::{self, Login, Request, Web},
};
use crate::{StoreError, retry::retrying};

const DEFAULT_ENDPOINT: &str = "https://huggingface.co";
const COMMIT_DIGITS: usize = 40;

/// A repository at a branch, a tag or a commit.
#[derive(Clone)]
pub struct Revision {
    endpoint: Url,
    repo: String,
    name: String,
}

/// `hf://ORG/REPO@COMMIT/PATH`.
pub struct HubFile {
    commit: Revision,
    path: String,
}

#[derive(Deserialize)]
struct Info {
    sha: String,
    /// The commit's files, by name only.
    #[serde(default)]
    siblings: Vec<Sibling>,
}

#[derive(Deserialize)]
struct Sibling {
    rfilename: String,
}

#[derive(Deserialize)]
struct Entry {
    r#type: String,
    path: String,
    #[serde(default)]
    size: u64,
    oid: String,
    lfs: Option<LargeFile>,
}

#[derive(Deserialize)]
struct LargeFile {
    oid: String,
}

impl Revision {
    /// The revision is looked up once, so a branch that moves meanwhile cannot give a mix.
    pub async fn list(&self, web: &Web) -> Result<Listing, StoreError> {
        let (commit, names) = self.commit(web).await?;
        let mut first = commit.api("tree");
        first.set_query(Some("recursive=true"));
        let unsound = |cause: String| StoreError::Invalid(format!("the listing of {self} {cause}"));
        let (mut blobs, mut page, mut seen) = (Vec::new(), Some(first), HashSet::new());
        let mut folders = Vec::new();
        while let Some(url) = page {
            if !seen.insert(url.clone()) {
                return Err(unsound("goes round in a circle".into()));
            }
            let entries;
            (entries, page) = retrying(|| commit.describe(web, url.clone())).await?;
            for Entry { r#type: kind, path, size, oid, lfs } in web::parse::<Vec<Entry>>(self, &entries)? {
                let checksum = lfs.map_or(Checksum::Git(oid), |lfs| Checksum::Sha256(lfs.oid));
                match &*kind {
                    "file" => blobs.push(Blob::of_one_file(format!("{commit}/{path}"), path, size, checksum)),
                    "directory" => folders.push(path),
                    _ => return Err(unsound(format!("has {path}, which is neither a file nor a folder"))),
                }
            }
        }
        let listed: HashSet<_> = blobs.iter().flat_map(|blob| &blob.files).map(|file| &file.name).collect();
        if let Some(name) = names.iter().find(|it| !listed.contains(it)) {
            return Err(unsound(format!("is cut short: it lacks {name}")));
        }
        // Git has no empty folders.
        let filled: HashSet<_> =
            listed.iter().flat_map(|name| name.match_indices('/').map(|(at, _)| &name[..at])).collect();
        if let Some(folder) = folders.iter().find(|it| !filled.contains(it.as_str())) {
            return Err(unsound(format!("is cut short: it lacks what is in {folder}")));
        }
        let hub_names = blobs.iter().flat_map(|blob| &blob.files).map(|file| file.name.clone()).collect();
        Ok(Listing { folder: commit.to_string(), blobs, hub_names })
    }

    /// The commit that it leads to now, and the names of its files.
    pub async fn commit(&self, web: &Web) -> Result<(Self, Vec<String>), StoreError> {
        let (info, _) = retrying(|| self.describe(web, self.api("revision"))).await?;
        let Info { sha, siblings } = web::parse(self, &info)?;
        let commit = Self { name: sha, ..self.clone() };
        commit.confirm(self.is_commit().then_some(&self.name))?;
        Ok((commit, siblings.into_iter().map(|it| it.rfilename).collect()))
    }

    /// Its digits, if it is a commit of the other's repository.
    pub fn into_commit_of(self, other: &Self) -> Option<String> {
        (self.is_commit() && self.repo == other.repo).then_some(self.name)
    }

    /// One page of an answer, and where the next one is.
    async fn describe(&self, web: &Web, url: Url) -> Result<(Vec<u8>, Option<Url>), StoreError> {
        let answer = self.send(web, Request::get(url), self).await?;
        let next = pages::next(answer.url(), answer.headers()).map_err(|pages::Unreadable| {
            StoreError::Invalid(format!("the listing of {self} has a `Link` header that makes no sense"))
        })?;
        Ok((web::document(self, answer).await?, next))
    }

    async fn send(
        &self,
        web: &Web,
        request: Request,
        what: impl fmt::Display,
    ) -> Result<Response, StoreError> {
        let Token { secret, origin } = if web.is_stranger { Token::default() } else { Token::find().await? };
        let login =
            Login { home: self.endpoint.origin(), value: secret.map(|token| format!("Bearer {token}")) };
        let answer = web.send(request, &login).await?;
        let Self { repo, name, .. } = self;
        let denied = |cause: String| Err(StoreError::Denied { path: format!("hf://{repo}"), cause });
        let absent = |message: String| Err(StoreError::NotAtSource(message));
        let access = match login.value {
            Some(_) => format!("the token's account has no access (we used {origin})"),
            None if web.is_stranger => web::NO_LOGIN.into(),
            None => format!("there is no token; set HF_TOKEN, or run `hf auth login` ({origin})"),
        };
        let is_unauthorized = answer.status() == 401 && answer.url().origin() == login.home;
        match web::text(&answer, "x-error-code") {
            _ if is_unauthorized && login.value.is_some() => denied(format!(
                "the hub does not accept the token in {origin}; correct that, or run `hf auth login`"
            )),
            Some("GatedRepo") => denied(format!(
                "the repository is gated, and {access}; its terms are accepted at {}",
                self.url([repo.as_str()])
            )),
            Some("RevisionNotFound") if self.is_commit() => absent(format!(
                "hf://{repo} does not have commit {name}; if it did, its history has been rewritten, \
                 so publish a current revision"
            )),
            Some("RevisionNotFound") => absent(format!("hf://{repo} has no branch, tag or commit `{name}`")),
            // The hub does not tell a stranger which of the two it is.
            code if code == Some("RepoNotFound") || is_unauthorized => {
                absent(format!("hf://{repo} does not exist, or it is private and {access}"))
            }
            _ if answer.status() == 403 && answer.url().origin() == login.home => denied(access),
            _ => web::unless_refused(what, answer).await,
        }
    }

    fn confirm(&self, expected: Option<&str>) -> Result<(), StoreError> {
        match expected.filter(|&expected| expected != self.name) {
            None => Ok(()),
            Some(expected) => Err(StoreError::NotAtSource(format!(
                "the revision has moved: {} answers for commit {expected} of hf://{} with {}; \
                 use an endpoint that keeps old commits, or publish the new one",
                self.endpoint, self.repo, self.name
            ))),
        }
    }

    pub fn is_commit(&self) -> bool {
        is_hex(&self.name, COMMIT_DIGITS)
    }

    fn api(&self, verb: &str) -> Url {
        let mut url = self.url(["api/models", &self.repo, verb]);
        // A branch such as `refs/pr/1` is one segment.
        url.path_segments_mut().expect("it is an HTTP URL").push(&self.name);
        url
    }

    fn url<'a>(&self, paths: impl IntoIterator<Item = &'a str>) -> Url {
        let (mut url, segments) = (self.endpoint.clone(), paths.into_iter().flat_map(|path| path.split('/')));
        url.path_segments_mut().expect("it is an HTTP URL").pop_if_empty().extend(segments);
        url
    }
}

impl HubFile {
    pub fn url(&self) -> Url {
        self.commit.url([&self.commit.repo, "resolve", &self.commit.name, &self.path])
    }

    pub async fn link(&self, web: &Web) -> Result<Url, StoreError> {
        let request = Request { method: Method::HEAD, stays_home: true, ..Request::get(self.url()) };
        let answer = self.commit.send(web, request, self).await?;
        if let Some(served) = web::text(&answer, "x-repo-commit") {
            Revision { name: served.to_owned(), ..self.commit.clone() }.confirm(Some(&self.commit.name))?;
        }
        Ok(web::destination(&answer))
    }

    pub async fn get(&self, web: &Web, link: Url, range: &str) -> Result<Response, StoreError> {
        self.commit.send(web, Request::range(link, range), self).await
    }
}

impl FromStr for Revision {
    type Err = StoreError;

    fn from_str(text: &str) -> Result<Self, StoreError> {
        let rest = text.strip_prefix("hf://").unwrap_or_default();
        let (repo, name) = rest.split_once('@').unwrap_or((rest, "main"));
        if repo.split('/').count() > 2 || !repo.split('/').all(is_plain) || matches!(name, "" | "." | "..") {
            return Err(StoreError::Invalid(format!("`{text}` is not of the form hf://ORG/REPO@REVISION")));
        }
        let endpoint = Url::parse(variable("HF_ENDPOINT").as_deref().unwrap_or(DEFAULT_ENDPOINT)).ok();
        let endpoint =
            endpoint.filter(|url| matches!(url.scheme(), "http" | "https") && url.password().is_none());
        let invalid =
            || StoreError::Invalid("HF_ENDPOINT must be an http or https URL with no password".into());
        Ok(Self { endpoint: endpoint.ok_or_else(invalid)?, repo: repo.to_owned(), name: name.to_owned() })
    }
}

impl FromStr for HubFile {
    type Err = StoreError;

    fn from_str(text: &str) -> Result<Self, StoreError> {
        let invalid = || StoreError::Invalid(format!("`{text}` is not a file of one commit"));
        let end = text.find('@').ok_or_else(invalid)? + 1 + COMMIT_DIGITS;
        let (commit, path) = text.split_at_checked(end).ok_or_else(invalid)?;
        let (commit, path) = (commit.parse::<Revision>()?, path.strip_prefix('/').ok_or_else(invalid)?);
        crate::layout::parse_path(path)?;
        commit.is_commit().then(|| Self { commit, path: path.to_owned() }).ok_or_else(invalid)
    }
}

impl fmt::Display for Revision {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "hf://{}@{}", self.repo, self.name)
    }
}

impl fmt::Display for HubFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.commit, self.path)
    }
}
