//! What has been published from an `hf://` or `oci://` URL, so that a load can go by that.
//!
//! `origins/HASH` is the head of a series of [`Moves`], and holds only a number. Each move has a line `NAME@DIGEST` for
//! the last version that each name took from there. `origins/HASH@url` says which URL that is.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
    str::FromStr,
};

use chainload_model::{Digest, ModelRef};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{
    Store, StoreError, backend::OWN_FOLDER, is_source, moves::Moves, retry::retrying, source::canonical,
};

const MAX_BYTES: usize = 1 << 20;
const ORIGINS_AT_ONCE: usize = 16;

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

    /// Removes a tag, or what a URL stands for. Gives what that was, unless it was damaged.
    pub async fn untag_movable(&self, text: &str) -> Result<Vec<ModelRef>, StoreError> {
        let origin = match text.strip_prefix("origins/").map(str::parse) {
            Some(Ok(hash)) => Origin::at(self, hash),
            _ if is_source(text) => Origin::new(self, &canonical(text)?),
            _ => return self.untag(&text.parse()?).await.map(Vec::from_iter),
        };
        self.objects()?;
        let was = match retrying(|| origin.models()).await {
            Ok(models) if models.is_empty() => {
                return self.check_is_mounted().await.and(Err(StoreError::UnknownTag(text.into())));
            }
            Err(StoreError::Damaged { .. } | StoreError::Missing(_)) => Vec::new(),
            models => models?,
        };
        origin.set(None).await.map(|()| was)
    }

    pub(crate) async fn note_origin(&self, url: &str, model: &ModelRef) -> Result<(), StoreError> {
        let url = canonical(url)?;
        let origin = Origin::new(self, &url);
        origin.0.write("url", url + "\n").await?;
        origin.set(Some(model)).await?;
        self.keep_named(model).await
    }

    /// The URLs that stand for each version. One whose text an earlier build did not keep is given as `origins/HASH`.
    pub(crate) async fn urls(&self) -> Result<BTreeMap<ModelRef, Vec<String>>, StoreError> {
        let entries = self.entries("origins").await?;
        let hashes =
            BTreeSet::<Digest>::from_iter(entries.iter().filter_map(|it| it.split('@').next()?.parse().ok()));
        let read = async |hash| {
            let (origin, name) = (Origin::at(self, hash), format!("origins/{hash}"));
            let models = async || match retrying(|| origin.models()).await {
                Ok(models) if models.is_empty() => Err(StoreError::UnknownTag(name.clone())),
                Err(cause @ (StoreError::Missing(_) | StoreError::Damaged { .. })) => {
                    Err(StoreError::Invalid(format!(
                        "cannot tell what a URL stands for; publish it again, or run `chainload untag {name}`: {cause}"
                    )))
                }
                models => models,
            };
            let models = self.unless_absent(&origin.0.head, models).await?.unwrap_or_default();
            let url = origin.read(origin.0.path("url")).await.ok().and_then(|mut it| it.pop());
            Ok::<_, StoreError>((url.unwrap_or(name), models))
        };
        let (mut origins, mut urls) =
            (stream::iter(hashes).map(read).buffered(ORIGINS_AT_ONCE), BTreeMap::<_, Vec<_>>::new());
        while let Some((url, models)) = origins.try_next().await? {
            models.into_iter().for_each(|model| urls.entry(model).or_default().push(url.clone()));
        }
        Ok(urls)
    }
}

struct Origin<'a>(Moves<'a>);

impl<'a> Origin<'a> {
    fn new(store: &'a Store, url: &str) -> Self {
        Self::at(store, Digest::of(url.as_bytes()))
    }

    fn at(store: &'a Store, hash: Digest) -> Self {
        Self(Moves { store, head: format!("{OWN_FOLDER}/origins/{hash}") })
    }

    /// Adds a version in place of its name's last, or removes them all.
    async fn set(&self, model: Option<&ModelRef>) -> Result<(), StoreError> {
        let number = self.0.contend(|| self.try_to_set(model)).await?;
        self.0.store.write(&self.0.head, format!("{number}\n").into()).await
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
    async fn try_to_set(&self, model: Option<&ModelRef>) -> Result<Option<u64>, StoreError> {
        let known = match retrying(|| self.head()).await {
            Err(StoreError::Damaged { .. }) => None,
            known => known?,
        };
        let Some(number) = self.0.take_number(known.unwrap_or(0)).await? else { return Ok(None) };
        let earlier = retrying(|| self.last_below(number)).await?;
        let models = earlier.iter().filter(|it| model.is_some_and(|new| it.name != new.name)).chain(model);
        self.0.write(number, Vec::from_iter(models.map(ToString::to_string)).join("\n") + "\n").await?;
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
            numbers => Ok(Some(
                numbers?.pop().ok_or_else(|| StoreError::damaged(&self.0.head, "it is empty"))?.into(),
            )),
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
