//! Lists an artifact's files, for `publish`.

use std::{fmt, str::FromStr};

use aws_lc_rs::digest::{SHA256, digest};
use futures::{StreamExt, TryStreamExt, stream};
use reqwest::header;
use serde::Deserialize;

use super::{
    archive::{self, Members},
    descriptor::{Descriptor, Packing, SNIFF_BYTES},
    repository::{Repository, is_digest},
    tree::{self, Changes},
};
use crate::{
    Selection, StoreError,
    retry::retrying,
    source::{
        Sources,
        download::{Content, Download},
        listing::{Blob, Checksum, Glimpse, Listing},
        spelling::{hex, is_plain},
        web::{self, Request},
    },
};

const MANIFEST_TYPES: &str = "application/vnd.oci.image.manifest.v1+json, \
    application/vnd.docker.distribution.manifest.v2+json, application/vnd.oci.image.index.v1+json, \
    application/vnd.docker.distribution.manifest.list.v2+json";
const LAYERS_IN_FLIGHT: usize = 8;
/// An index may hold another.
const MAX_INDEX_DEPTH: usize = 3;

/// A manifest, by tag or by digest.
pub struct Artifact {
    repository: Repository,
    reference: String,
}

#[derive(Deserialize)]
struct ImageManifest {
    config: Option<serde_json::Value>,
    #[serde(default)]
    layers: Vec<Descriptor>,
    #[serde(default)]
    manifests: Vec<Descriptor>,
}

impl Artifact {
    pub async fn list(&self, sources: &Sources, selection: &Selection) -> Result<Listing, StoreError> {
        let (folder, layers) = self.layers(sources, selection).await?;
        let blobs = stream::iter(layers).map(|layer| self.unpack(layer, sources, selection));
        let (blobs, changes): (_, Vec<_>) = blobs.buffered(LAYERS_IN_FLIGHT).try_collect().await?;
        tree::check(changes, selection)
            .map_err(|cause| StoreError::Invalid(format!("cannot index {self}: {cause}")))?;
        Ok(Listing { folder, blobs, hub_names: Vec::new() })
    }

    pub async fn downloads(
        &self,
        sources: &Sources,
        selection: &Selection,
    ) -> Result<(String, Vec<Download>), StoreError> {
        let (exact, layers) = self.layers(sources, selection).await?;
        let download = |layer: Descriptor| {
            let (path, checksum) = self.locate(&layer);
            Download { path, size: layer.size, checksum, content: Content::Layer(layer) }
        };
        Ok((exact, layers.into_iter().map(download).collect()))
    }

    /// The image's URL by digest, and the layers that may have something for us.
    async fn layers(
        &self,
        sources: &Sources,
        selection: &Selection,
    ) -> Result<(String, Vec<Descriptor>), StoreError> {
        let (found, ImageManifest { config, mut layers, .. }) = self.image(sources).await?;
        // `oras pull` writes out a config that has a title.
        let config = config.and_then(|config| Descriptor::deserialize(config).ok());
        layers.extend(config.filter(|config| config.name().is_some()));
        Descriptor::number_repeats(&mut layers);
        layers.retain(|layer| layer.name().is_none() || !layer.names().all(|name| selection.rules_out(name)));
        Ok((format!("{}@{found}", self.repository.shown), layers))
    }

    fn locate(&self, layer: &Descriptor) -> (String, Checksum) {
        let checksum = Checksum::Sha256(layer.digest.trim_start_matches("sha256:").to_owned());
        (format!("{}@{}", self.repository.shown, layer.digest), checksum)
    }

    /// With its digest. An index stands for its image, if it has only one.
    async fn image(&self, sources: &Sources) -> Result<(String, ImageManifest), StoreError> {
        let mut choices = vec![self.reference.clone()];
        for _ in 0..=MAX_INDEX_DEPTH {
            let [reference] = &choices[..] else { break };
            let bytes = retrying(|| self.manifest(sources, reference)).await?;
            let found = format!("sha256:{}", hex(digest(&SHA256, &bytes).as_ref()));
            if is_digest(reference) && found != *reference {
                return Err(StoreError::NotAtSource(format!("the registry answers for {self} with {found}")));
            }
            let manifest: ImageManifest = web::parse(self, &bytes)?;
            if manifest.manifests.is_empty() {
                return Ok((found, manifest));
            }
            let images = manifest.manifests.into_iter().filter(|it| !it.is_attestation());
            choices = images.map(|it| it.digest).collect();
            if !choices.iter().all(|it| is_digest(it)) {
                break;
            }
        }
        Err(StoreError::Invalid(format!(
            "{self} is an index; name one of its manifests: {}",
            choices.join(", ")
        )))
    }

    async fn manifest(&self, sources: &Sources, reference: &str) -> Result<Vec<u8>, StoreError> {
        let header = Some((header::ACCEPT, MANIFEST_TYPES.to_owned()));
        let request = Request { header, ..Request::get(self.repository.url("manifests", reference)) };
        web::document(self, self.repository.send(&sources.web, &sources.logins, request, self).await?).await
    }

    async fn unpack(
        &self,
        layer: Descriptor,
        sources: &Sources,
        selection: &Selection,
    ) -> Result<(Blob, Changes), StoreError> {
        let ((path, checksum), size) = (self.locate(&layer), layer.size);
        let start = retrying(|| sources.read_to_vec(&path, 0, size.min(SNIFF_BYTES) as u32)).await?;
        let glimpse = Glimpse::of(0, &start);
        match layer.packing(&start) {
            Ok(Packing::File { name }) => Ok((
                Blob { glimpses: vec![glimpse], ..Blob::of_one_file(path, name.to_owned(), size, checksum) },
                Changes::of_one_file(name, selection),
            )),
            Ok(Packing::Tar) => {
                let (Members { files, changes }, mut glimpses) =
                    archive::list(sources, &path, size, selection).await?;
                glimpses.push(glimpse);
                Ok((Blob { path, size, checksum, files, glimpses, is_archive: true }, changes))
            }
            Ok(Packing::CompressedTar(_)) => Err(StoreError::Invalid(format!(
                "layer {} of {self} is compressed, so it cannot be read in ranges ({}); give --upload to unpack it \
                 into the store, or push each file as a layer of its own, as `oras push REF FILE...` does",
                layer.name().unwrap_or(&layer.digest),
                layer.media_type
            ))),
            Err(trouble) => Err(StoreError::Invalid(format!(
                "layer {} of {self} {trouble} ({}); push each file as a layer of its own, as `oras push REF \
                 FILE...` does, or as an uncompressed tar; a media type that ends in `.raw` keeps it as it is",
                layer.name().unwrap_or(&layer.digest),
                layer.media_type
            ))),
        }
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
