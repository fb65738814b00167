//! What has been published from an `hf://` or `oci://` URL, so that a load can go by that.
//!
//! `origins/HASH` is the head of a [`Series`] of moves, and holds only a number. Each move has a line `NAME@DIGEST` for
//! the last version that each name took from there. `origins/HASH@url` says which URL that is.

use std::collections::{BTreeMap, BTreeSet};

use chainload_model::{Digest, ModelRef};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{
    Store, StoreError, is_source,
    layout::{OWN_FOLDER, record_path},
    moves::{
        Moves,
        format::{Move, Value},
        series::Series,
    },
    retry::retrying,
    source::canonical::canonical,
};

const ORIGINS_AT_ONCE: usize = 16;

impl Store {
    /// What a tag, or the URL of a source, stands for now. The source itself is not asked.
    pub async fn resolve_movable(&self, text: &str) -> Result<ModelRef, StoreError> {
        Ok(self.last_move(text).await?.1)
    }

    /// The same, after the number of the move that made it so. Later moves have higher numbers.
    pub async fn last_move(&self, text: &str) -> Result<(u64, ModelRef), StoreError> {
        if !is_source(text) {
            return self.last_move_of_tag(&text.parse()?).await;
        }
        let url = canonical(text)?;
        let ((number, listed), mut models) = (Origin::new(self, &url).read().await?, Vec::new());
        for model in listed {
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
            None => Ok((number, last)),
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
        let was = match origin.models().await {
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
        let as_private_as_record =
            Moves { store: self, head: origin.0.files.head.clone(), forerunner: record_path(model) };
        as_private_as_record.write("url", url + "\n").await?;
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
            let models = async || match origin.models().await {
                Ok(models) if models.is_empty() => Err(StoreError::UnknownTag(name.clone())),
                Err(cause @ (StoreError::Missing(_) | StoreError::Damaged { .. })) => {
                    Err(StoreError::Invalid(format!(
                        "cannot tell what a URL stands for; publish it again, or run `chainload untag {name}`: {cause}"
                    )))
                }
                models => models,
            };
            let models = self.unless_absent(&origin.0.files.head, models).await?.unwrap_or_default();
            let url = origin.url().await;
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

struct Origin<'a>(Series<'a, Vec<ModelRef>>);

impl<'a> Origin<'a> {
    fn new(store: &'a Store, url: &str) -> Self {
        Self::at(store, Digest::of(url.as_bytes()))
    }

    fn at(store: &'a Store, hash: Digest) -> Self {
        let files = Moves::new(store, format!("{OWN_FOLDER}/origins/{hash}"));
        Self(Series::new(files, |path, cause| StoreError::damaged(path, cause)))
    }

    /// Adds a version in place of its name's last, or removes them all.
    async fn set(&self, model: Option<&ModelRef>) -> Result<(), StoreError> {
        let files = &self.0.files;
        let number = files.contend(|| Box::pin(self.try_to_set(model))).await?;
        self.0.set_start(number).await
    }

    async fn models(&self) -> Result<Vec<ModelRef>, StoreError> {
        Ok(self.read().await?.1)
    }

    /// With the number of the last move.
    async fn read(&self) -> Result<(u64, Vec<ModelRef>), StoreError> {
        let Some(known) = self.0.start().await? else { return Ok(Default::default()) };
        Ok(self.0.last_from(known).await?.unwrap_or_default())
    }

    /// Returns the move's number, or `None` if a rival was in the way.
    ///
    /// A move counts only if the next number is still free once it has landed. Whoever takes that one reads the earlier
    /// moves only afterwards, and so carries this one's lines on.
    async fn try_to_set(&self, model: Option<&ModelRef>) -> Result<Option<u64>, StoreError> {
        let files = &self.0.files;
        let known = match self.0.start().await {
            Err(StoreError::Damaged { .. }) => 0,
            known => known?.unwrap_or(0),
        };
        let Some(number) = files.take_number(known).await? else { return Ok(None) };
        let last = self.last_sound(known, number).await?;
        let earlier = last.iter().flat_map(|it| &it.value);
        let models = earlier.filter(|it| model.is_some_and(|new| it.name != new.name)).chain(model);
        files.write(number, Move::after(last.as_ref(), number, models.cloned().collect()).encode()).await?;
        Ok((!retrying(|| files.is_taken(number + 1)).await?).then_some(number))
    }

    /// Of those below `number`. Publishing again is what mends a damaged move.
    async fn last_sound(&self, known: u64, number: u64) -> Result<Option<Move<Vec<ModelRef>>>, StoreError> {
        let (mut later, trouble) = self.0.readable_between(known, number).await?;
        trouble.filter(|it| !matches!(it, StoreError::Damaged { .. })).map_or(Ok(()), Err)?;
        later.retain(|it| it.unix_nanos.is_some());
        if !later.is_empty() {
            return Ok(later.pop());
        }
        for number in (1..=known).rev() {
            match self.0.read(&self.0.files.path(number), |text| Move::decode(text, number)).await {
                Ok(None) if !retrying(|| self.0.files.is_taken(number)).await? => break,
                Ok(None) | Err(StoreError::Damaged { .. }) => {}
                found => return found,
            }
        }
        Ok(None)
    }

    async fn url(&self) -> Option<String> {
        let url = self.0.read(&self.0.files.path("url"), |text| Ok(text.trim().to_owned())).await;
        url.ok()?.filter(|it| !it.is_empty())
    }
}

impl Value for Vec<ModelRef> {
    const MAX_FILE_BYTES: usize = 1 << 20;

    fn encode(&self) -> String {
        Vec::from_iter(self.iter().map(ToString::to_string)).join("\n")
    }

    fn decode(text: &str) -> Result<Self, String> {
        text.split_whitespace().map(|line| line.parse::<ModelRef>().map_err(|it| it.to_string())).collect()
    }
}
