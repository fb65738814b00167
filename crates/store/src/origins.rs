//! What has been published from an `hf://` or `oci://` URL, so that a load can go by that.
//!
//! `origins/HASH` is the head of a series of [`Moves`], and holds only a number. Each move has a line `NAME@DIGEST` for
//! the last version that each name took from there.

use std::{fmt::Display, str::FromStr};

use chainload_model::{Digest, ModelRef};

use crate::{
    Store, StoreError, backend::OWN_FOLDER, is_source, moves::Moves, retry::retrying, source::canonical,
};

const MAX_BYTES: usize = 1 << 20;

impl Store {
    /// What a tag, or the URL of a source, stands for now. The source itself is not asked.
    pub async fn resolve_movable(&self, text: &str) -> Result<ModelRef, StoreError> {
        if !is_source(text) {
            return self.resolve(&text.parse()?).await;
        }
        let url = canonical(text)?;
        let (origin, mut models) = (Origin::new(self, &url), Vec::new());
        for model in retrying(|| origin.models()).await? {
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
        let origin = Origin::new(self, &canonical(url)?);
        let number = origin.0.contend(|| origin.try_to_add(model)).await?;
        self.write(&origin.0.head, format!("{number}\n").into()).await
    }
}

struct Origin<'a>(Moves<'a>);

impl<'a> Origin<'a> {
    fn new(store: &'a Store, url: &str) -> Self {
        Self(Moves { store, head: format!("{OWN_FOLDER}/origins/{}", Digest::of(url.as_bytes())) })
    }

    /// One attempt.
    async fn models(&self) -> Result<Vec<ModelRef>, StoreError> {
        let Some(known) = self.head().await? else { return Ok(Vec::new()) };
        for number in (known + 1..=self.0.last_taken(known).await?).rev() {
            match self.read(self.0.path(number)).await {
                Err(error) if self.0.may_mean_absent(&error) => {}
                models => return models,
            }
        }
        self.read(self.0.path(known)).await
    }

    /// Returns the move's number, or `None` if a rival was in the way.
    ///
    /// A move counts only if the next number is still free once it has landed. Whoever takes that one reads the earlier
    /// moves only afterwards, and so carries this one's lines on.
    async fn try_to_add(&self, model: &ModelRef) -> Result<Option<u64>, StoreError> {
        let known = match retrying(|| self.head()).await {
            Err(StoreError::Damaged { .. }) => None,
            known => known?,
        };
        let Some(number) = self.0.take_number(known.unwrap_or(0)).await? else { return Ok(None) };
        let earlier = retrying(|| self.last_below(number)).await?;
        let models = earlier.iter().filter(|it| it.name != model.name).chain([model]);
        self.0.write(number, models.map(|it| format!("{it}\n")).collect()).await?;
        Ok((!retrying(|| self.0.is_taken(number + 1)).await?).then_some(number))
    }

    async fn last_below(&self, number: u64) -> Result<Vec<ModelRef>, StoreError> {
        for number in (1..number).rev() {
            match self.read(self.0.path(number)).await {
                Err(StoreError::Missing(_)) if !self.0.is_taken(number).await? => break,
                Err(StoreError::Missing(_) | StoreError::Damaged { .. }) => {}
                models => return models,
            }
        }
        Ok(Vec::new())
    }

    async fn head(&self) -> Result<Option<u64>, StoreError> {
        match self.read::<u32>(self.0.head.clone()).await {
            Err(StoreError::Missing(_)) => Ok(None),
            numbers => Ok(numbers?.pop().map(u64::from)),
        }
    }

    async fn read<T: FromStr<Err: Display>>(&self, path: String) -> Result<Vec<T>, StoreError> {
        let decode = |bytes: &[u8]| {
            let parse = |line: &str| line.parse().map_err(|cause| StoreError::damaged(&path, cause));
            String::from_utf8_lossy(bytes).split_whitespace().map(parse).collect()
        };
        self.0.store.read_decoded(&path, MAX_BYTES, decode).await
    }
}
