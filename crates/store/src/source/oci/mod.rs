//! `oci://REGISTRY/REPO@DIGEST`: an artifact whose layers are files, or uncompressed archives of them.

mod archive;
mod credential;
mod login;
mod packing;

use std::{collections::HashMap, fmt, str::FromStr};

use aws_lc_rs::digest::{SHA256, digest};
use futures::{StreamExt, TryStreamExt, stream};
use reqwest::{Response, header};
use serde::Deserialize;
use url::{Host, Url};

use self::packing::{Packing, TELLING_BYTES};
use super::{
    Sources, hex,
    import::{Blob, Checksum, Listing},
    is_hex, is_plain,
    web::{self, Login, Request},
};
use crate::{Selection, StoreError, catalog::retrying};

const MANIFEST_TYPES: &str = "application/vnd.oci.image.manifest.v1+json, \
    application/vnd.docker.distribution.manifest.v2+json, application/vnd.oci.image.index.v1+json, \
    application/vnd.docker.distribution.manifest.list.v2+json";
const LAYERS_IN_FLIGHT: usize = 8;

/// A manifest, by tag or by digest.
pub struct Artifact {
    repository: Repository,
    reference: String,
}

/// `oci://REGISTRY/REPO@BLOB`, or with `+START` for a file inside an archive.
pub struct Layer {
    repository: Repository,
    digest: String,
    pub start: u64,
}

struct Repository {
    /// As the user wrote it, with the scheme.
    shown: String,
    /// The name that `docker login` knows.
    registry: String,
    /// Ends with `/v2/NAME/`.
    url: Url,
    name: String,
}

#[derive(Deserialize)]
struct Manifest {
    #[serde(default)]
    layers: Vec<Descriptor>,
    #[serde(default)]
    manifests: Vec<Descriptor>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Descriptor {
    media_type: String,
    digest: String,
    size: u64,
    #[serde(default)]
    annotations: HashMap<String, String>,
}

impl Artifact {
    pub async fn list(&self, sources: &Sources, selection: &Selection) -> Result<Listing, StoreError> {
        let bytes = retrying(|| self.manifest(sources)).await?;
        let found = format!("sha256:{}", hex(digest(&SHA256, &bytes).as_ref()));
        if is_digest(&self.reference) && found != self.reference {
            return Err(StoreError::NotAtSource(format!("the registry answers for {self} with {found}")));
        }
        let Manifest { layers, manifests } = web::parse(self, &bytes)?;
        if !manifests.is_empty() {
            let digests = manifests.into_iter().map(|it| it.digest).collect::<Vec<_>>().join(", ");
            return Err(StoreError::Invalid(format!(
                "{self} is an index; name one of its manifests: {digests}"
            )));
        }
        let blobs = stream::iter(layers).map(|layer| self.unpack(layer, sources, selection));
        let blobs = blobs.buffered(LAYERS_IN_FLIGHT).try_filter_map(async |it| Ok(it)).try_collect().await?;
        Ok(Listing { folder: format!("{}@{found}", self.repository.shown), blobs })
    }

    async fn manifest(&self, sources: &Sources) -> Result<Vec<u8>, StoreError> {
        let header = Some((header::ACCEPT, MANIFEST_TYPES.to_owned()));
        let request = Request { header, ..Request::get(self.repository.url("manifests", &self.reference)) };
        web::document(self, self.repository.send(sources, request, self).await?).await
    }

    async fn unpack(
        &self,
        layer: Descriptor,
        sources: &Sources,
        selection: &Selection,
    ) -> Result<Option<Blob>, StoreError> {
        if layer.name().is_some_and(|name| selection.rules_out(name)) {
            return Ok(None);
        }
        let (path, size) = (format!("{}@{}", self.repository.shown, layer.digest), layer.size);
        let checksum = Checksum::Sha256(layer.digest.trim_start_matches("sha256:").to_owned());
        let start = retrying(|| sources.read_to_vec(&path, 0, size.min(TELLING_BYTES) as u32)).await?;
        match layer.packing(&start) {
            Ok(Packing::File { name }) => Ok(Some(Blob::of_one_file(path, name.to_owned(), size, checksum))),
            Ok(Packing::Tar) => {
                let files = archive::list(sources, &path, size, selection).await?;
                Ok(Some(Blob { path, size, checksum, files }))
            }
            Err(trouble) => Err(StoreError::Invalid(format!(
                "layer {} of {self} {trouble} ({}); push each file as a layer of its own, as `oras push REF \
                 FILE...` does, or as an uncompressed tar; a media type that ends in `.raw` keeps it as it is",
                layer.name().unwrap_or(&layer.digest),
                layer.media_type
            ))),
        }
    }
}

impl Layer {
    pub fn url(&self) -> Url {
        self.repository.url("blobs", &self.digest)
    }

    /// Not by `HEAD`: a registry signs its link for the method that asked.
    pub async fn link(&self, sources: &Sources) -> Result<Url, StoreError> {
        let request = Request { stays_home: true, ..Request::range(self.url(), "bytes=0-0") };
        Ok(web::destination(&self.repository.send(sources, request, self).await?))
    }

    pub async fn get(&self, sources: &Sources, link: Url, range: &str) -> Result<Response, StoreError> {
        self.repository.send(sources, Request::range(link, range), self).await
    }
}

impl Repository {
    /// Logs in when the registry asks for it, which it does again whenever a token expires.
    async fn send(
        &self,
        sources: &Sources,
        request: Request,
        what: impl fmt::Display,
    ) -> Result<Response, StoreError> {
        let kept = sources.logins.of(&self.shown);
        let mut login = Login { home: self.url.origin(), value: kept.get().await };
        let mut answer = sources.web.send(request.clone(), &login).await?;
        if answer.status() == 401 && answer.url().origin() == login.home {
            let challenge = web::text(&answer, "www-authenticate").unwrap_or_default();
            login.value = Some(kept.renew(login.value, self.log_in(&sources.web, challenge)).await?);
            answer = sources.web.send(request, &login).await?;
        }
        match answer.status().as_u16() {
            401 | 403 if answer.url().origin() == login.home => Err(self.denied().await),
            404 => Err(StoreError::NotAtSource(format!(
                "{} does not have {what}: the name is wrong, or it has been deleted or replaced",
                self.registry
            ))),
            _ => web::unless_refused(what, answer),
        }
    }

    fn url(&self, kind: &str, reference: &str) -> Url {
        self.url.join(&format!("{kind}/{reference}")).expect("a reference is plain")
    }

    fn parse(shown: &str) -> Option<Self> {
        let (scheme, rest) = shown.split_once("://")?;
        let (registry, name) = rest.split_once('/').filter(|(_, name)| name.split('/').all(is_plain))?;
        let (host, login_name, name) = match registry {
            "docker.io" if name.contains('/') => {
                ("registry-1.docker.io", "https://index.docker.io/v1/", name.into())
            }
            "docker.io" => ("registry-1.docker.io", "https://index.docker.io/v1/", format!("library/{name}")),
            _ => (registry, registry, name.to_owned()),
        };
        let at = |scheme| Url::parse(&format!("{scheme}://{host}/v2/{name}/")).ok();
        let url = at("https").filter(|_| !host.contains(['@', '?', '#', '\\']))?;
        let url = if scheme == "oci+http" || is_loopback(&url) { at("http")? } else { url };
        Some(Self { shown: shown.to_owned(), registry: login_name.to_owned(), url, name })
    }
}

impl FromStr for Artifact {
    type Err = StoreError;

    fn from_str(text: &str) -> Result<Self, StoreError> {
        let (named, digest) =
            text.split_once('@').map_or((text, None), |(named, digest)| (named, Some(digest)));
        let (repository, tag) =
            named.rsplit_once(':').filter(|(_, tag)| is_plain(tag)).unwrap_or((named, "latest"));
        match Repository::parse(repository).filter(|_| digest.is_none_or(is_digest)) {
            Some(repository) => Ok(Self { repository, reference: digest.unwrap_or(tag).to_owned() }),
            // It is not repeated, since it may hold a password.
            None => Err(StoreError::Invalid(
                "an artifact is oci://REGISTRY/REPO@sha256:DIGEST or oci://REGISTRY/REPO:TAG; \
                 credentials come from `docker login`"
                    .to_owned(),
            )),
        }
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

impl fmt::Display for Artifact {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{}{}{}",
            self.repository.shown,
            if is_digest(&self.reference) { '@' } else { ':' },
            self.reference
        )
    }
}

impl fmt::Display for Layer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.repository.shown, self.digest)
    }
}

fn is_loopback(url: &Url) -> bool {
    match url.host() {
        Some(Host::Domain(name)) => name == "localhost",
        Some(Host::Ipv4(ip)) => ip.is_loopback(),
        Some(Host::Ipv6(ip)) => ip.is_loopback(),
        None => false,
    }
}

fn is_digest(text: &str) -> bool {
    text.strip_prefix("sha256:").is_some_and(|digits| is_hex(digits, 64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_or_an_explicit_scheme_goes_without_tls() {
        let url = |text: &str| {
            let Artifact { repository, reference } = text.parse().unwrap();
            repository.url("manifests", &reference).to_string()
        };
        assert_eq!(url("oci://ghcr.io/a/b:v1"), "https://ghcr.io/v2/a/b/manifests/v1");
        assert_eq!(url("oci://host:5000/a"), "https://host:5000/v2/a/manifests/latest");
        assert_eq!(url("oci+http://host:5000/a"), "http://host:5000/v2/a/manifests/latest");
        assert_eq!(url("oci://localhost:5000/a:1"), "http://localhost:5000/v2/a/manifests/1");
        assert_eq!(url("oci://docker.io/a"), "https://registry-1.docker.io/v2/library/a/manifests/latest");
        assert!("oci://me:password@host/a".parse::<Artifact>().is_err());
    }
}
