//! What has been published from an `hf://` or `oci://` URL, so that a load can go by that.
//!
//! `origins/HASH` has a line `NAME@DIGEST` for the last version that each name took from there.

use chainload_model::{Digest, ModelRef};

use crate::{
    Store, StoreError, backend::OWN_FOLDER, is_source, retry::retrying, source::canonical, turn::Turn,
};

const MAX_BYTES: usize = 1 << 20;

impl Store {
    /// What a tag, or the URL of a source, stands for now. The source itself is not asked.
    pub async fn resolve_movable(&self, text: &str) -> Result<ModelRef, StoreError> {
        if !is_source(text) {
            return self.resolve(&text.parse()?).await;
        }
        let url = canonical(text)?;
        let mut models = Vec::new();
        for model in retrying(|| self.published_from(&url)).await? {
            match retrying(|| self.record(&model)).await {
                Err(StoreError::UnknownVersion(_)) => {} // It has been withdrawn.
                Err(error) if !error.is_permanent() => return Err(error),
                _ => models.push(model),
            }
        }
        let Some(last) = models.pop() else {
            let cause = format!("{url} has not been published; run `chainload publish {url} --name NAME`");
            return self.check_is_mounted().await.and(Err(StoreError::NotAtSource(cause)));
        };
        // They may be two quantisations from one repository.
        match models.iter().find(|other| other.digest != last.digest) {
            Some(other) => {
                Err(StoreError::Invalid(format!("{url} could be {other} or {last}; name one of them")))
            }
            None => Ok(last),
        }
    }

    pub(crate) async fn note_origin(&self, url: &str, model: &ModelRef) -> Result<(), StoreError> {
        let url = canonical(url)?;
        retrying(|| async {
            let turn = Turn::take(self, &origin_path(&url)).await?;
            let earlier = match self.published_from(&url).await {
                Err(StoreError::Damaged { .. }) => Vec::new(),
                earlier => earlier?,
            };
            let models = earlier.iter().filter(|it| it.name != model.name).chain([model]);
            turn.write(String::from_iter(models.map(|it| format!("{it}\n"))).into(), || {}).await
        })
        .await
    }

    /// One attempt.
    async fn published_from(&self, url: &str) -> Result<Vec<ModelRef>, StoreError> {
        let path = origin_path(url);
        let decode = |bytes: &[u8]| {
            let parse = |line: &str| line.parse().map_err(|cause| StoreError::damaged(&path, cause));
            String::from_utf8_lossy(bytes).split_whitespace().map(parse).collect()
        };
        match self.read_decoded(&path, MAX_BYTES, decode).await {
            Err(error) if error.is_not_found() => Ok(Vec::new()),
            models => models,
        }
    }
}

fn origin_path(url: &str) -> String {
    format!("{OWN_FOLDER}/origins/{}", Digest::of(url.as_bytes()))
}
