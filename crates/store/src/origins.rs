//! What has been published from an `hf://` or `oci://` URL, so that a load can go by that.
//!
//! `origins/HASH` is the head of a [`Series`] of moves, and holds only a number. Each move has a line `NAME@DIGEST` for
//! the last version that each name took from there. `origins/HASH@url` says which URL that is.

use std::collections::{BTreeMap, BTreeSet};

use chainload_model::{Digest, ModelRef};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{
    Selection, Store, StoreError, is_source,
    layout::{OWN_FOLDER, record_path},
    moves::{
        Moves,
        format::Value,
        series::{Last, Series},
    },
    retry::retrying,
    source::canonical::canonical,
};

const ORIGINS_AT_ONCE: usize = 16;

/// A publisher's wish that a URL should stand for its version.
#[derive(Clone, Debug)]
pub struct Naming {
    url: String,
    kind: Kind,
    /// What the URL stood for before its source was asked.
    seen: Vec<ModelRef>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    /// It gives way only to a later commit or digest.
    Latest,
    /// It gives way to any version that the URL stands for already.
    Once,
    /// Nobody asked for it, so it leaves alone a URL that stands for other files under another name.
    Incidental,
}

impl Naming {
    /// For the commit or digest that another URL has led to.
    pub fn incidental(url: &str) -> Result<Self, StoreError> {
        Ok(Self { url: canonical(url)?, kind: Kind::Incidental, seen: Vec::new() })
    }

    pub fn url(&self) -> &str {
        &self.url
    }
}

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
        let is_sound = match origin.models().await {
            Ok(models) if models.is_empty() => {
                return self.check_is_mounted().await.and(Err(StoreError::UnknownTag(text.into())));
            }
            Err(StoreError::Damaged { .. } | StoreError::Missing(_)) => false,
            models => models.map(|_| true)?,
        };
        let remove =
            |last: &Last<_>| (!is_sound || last.trouble.is_some() || !listed(last).is_empty()).then(Vec::new);
        let change = origin.0.change(text, remove).await?;
        if !change.is_made {
            return Err(StoreError::UnknownTag(text.into()));
        }
        Ok(change.before.filter(|_| is_sound).map(|it| it.value).unwrap_or_default())
    }

    /// Due before the source is asked what `url` leads to.
    pub async fn begin_naming(&self, url: &str, is_once: bool) -> Result<Naming, StoreError> {
        let url = canonical(url)?;
        let seen = match Origin::new(self, &url).models().await {
            Err(error @ StoreError::Denied { .. }) => return Err(error),
            // Whatever we miss here counts as a rival's, and has the source asked again.
            seen => seen.ok().filter(|_| !is_once).unwrap_or_default(),
        };
        Ok(Naming { url, kind: if is_once { Kind::Once } else { Kind::Latest }, seen })
    }

    /// Lets the URL stand for `model`, which was published from its `exact` commit or digest, unless another publisher has
    /// got further meanwhile. Gives the version that the caller should go on with.
    pub(crate) async fn note_origin(
        &self,
        Naming { url, kind, seen }: &Naming,
        exact: &str,
        model: &ModelRef,
    ) -> Result<ModelRef, StoreError> {
        let (origin, mut seen) = (Origin::new(self, url), seen.clone());
        let as_private_as_record =
            Moves { store: self, head: origin.0.files.head.clone(), forerunner: record_path(model) };
        as_private_as_record.write("url", format!("{url}\n")).await?;
        let is_once = *kind == Kind::Once;
        let is_taken = |listed: &[ModelRef]| {
            *kind == Kind::Incidental
                && listed.iter().any(|it| it.name != model.name && it.digest != model.digest)
        };
        loop {
            let add = |last: &Last<_>| {
                let is_news = |it: &ModelRef| !seen.contains(it) && (is_once || it.name == model.name);
                let is_done = last.trouble.is_none() && listed(last).last() == Some(model);
                // What a denied move says of other names would be lost.
                let is_blind = matches!(last.trouble, Some(StoreError::Denied { .. }));
                let is_overtaken =
                    last.trouble.is_none() && (is_taken(listed(last)) || listed(last).iter().any(is_news));
                let others = listed(last).iter().filter(|it| it.name != model.name);
                (!is_done && !is_blind && !is_overtaken).then(|| others.chain([model]).cloned().collect())
            };
            let change = origin.0.change(url, add).await?;
            seen = change.before.map(|it| it.value).unwrap_or_default();
            if change.is_made || seen.last() == Some(model) {
                self.keep_named(model).await.map_err(|it| it.unknown_if(change.is_made, url))?;
                return Ok(model.clone());
            }
            if is_taken(&seen) {
                return Ok(model.clone());
            }
            if is_once && let Some(first) = self.published_from(url).await? {
                return Ok(first);
            }
            if !is_once
                && *url != canonical(exact)?
                && self.sources.downloads(url, &Selection::default()).await?.0 != exact
            {
                tracing::warn!(
                    "{url} has moved on and been published again meanwhile, so it stays with that version"
                );
                return Ok(model.clone());
            }
        }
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

    async fn models(&self) -> Result<Vec<ModelRef>, StoreError> {
        Ok(self.read().await?.1)
    }

    /// With the number of the last move.
    async fn read(&self) -> Result<(u64, Vec<ModelRef>), StoreError> {
        let Some(known) = self.0.start().await? else { return Ok(Default::default()) };
        Ok(self.0.current(known).await?.map(|it| (it.number, it.value)).unwrap_or_default())
    }

    async fn url(&self) -> Option<String> {
        let url = self.0.read(&self.0.files.path("url"), |text| Ok(text.trim().to_owned())).await;
        url.ok()?.filter(|it| !it.is_empty())
    }
}

fn listed(last: &Last<Vec<ModelRef>>) -> &[ModelRef] {
    last.step.as_ref().map_or(&[], |it| &it.value)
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
