//! Tags. Each is a series of moves, whose head is `tags/NAME@TAG@moves`. No release before 0.4.0 writes under that name,
//! and whatever rights cover `tags/NAME@TAG*` cover it.

mod old;
mod pointer;

use std::{fmt, str::FromStr, time::Duration};

use chainload_model::{Digest, ModelRef, check_name};
use serde::Serialize;

use self::pointer::{Pointer, Stay, Wish};
use crate::{
    Store, StoreError,
    layout::OWN_FOLDER,
    moves::{Moves, format::Value, series::Series},
};

/// `NAME:TAG`: a movable pointer to one version of that name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tag {
    pub(crate) name: String,
    pub(crate) label: String,
}

#[derive(Clone, Debug, Serialize)]
pub struct TagMove {
    /// `None` if the tag was removed.
    pub model: Option<ModelRef>,
    /// By the clock of whoever moved it.
    pub unix_seconds: u64,
}

impl Store {
    /// Points `NAME:label` at a published version whose files can be served, atomically.
    pub async fn tag(&self, model: &ModelRef, label: &str) -> Result<Tag, StoreError> {
        let tag: Tag = format!("{}:{label}", model.name).parse()?;
        self.prepare_to_name(model).await?;
        Pointer::of(&tag, self)
            .point(Wish::To(Some(model.digest)), || Box::pin(self.keep_named(model)))
            .await?;
        Ok(tag)
    }

    /// Points it at the version that it named before its last change, and gives that. A failed command is no change.
    /// If that change was a move back, it stays, so that repeating this is safe.
    pub async fn tag_back(&self, tag: &Tag) -> Result<ModelRef, StoreError> {
        self.objects()?;
        let pointer = Pointer::of(tag, self);
        let now = pointer.read().await?;
        let is_back = |changes: &[Stay]| changes.first().is_some_and(|it| it.has_gone_back);
        let other = |changes: &[Stay]| {
            changes
                .iter()
                .map(|it| it.digest)
                .find(|&it| it != now.digest && (it.is_some() || is_back(changes)))
        };
        let changes = pointer.changes(now.number, |found| other(found).is_some(), false).await?;
        let (earlier, has_gone_back) = (other(&changes), is_back(&changes));
        let to = if has_gone_back { now.digest } else { earlier.flatten() };
        let Some(to) = to else {
            self.resolve(tag).await?;
            return Err(StoreError::Invalid(format!(
                "{tag} has no earlier version; see `chainload tag-history {tag}`"
            )));
        };
        let model = tag.version(to);
        self.prepare_to_name(&model).await?;
        let wish = Wish::Back { from: now.number, to };
        let change = pointer.point(wish, || Box::pin(self.keep_named(&model))).await?;
        let stays = has_gone_back && change.before.is_some_and(|it| it.value == now.digest);
        if !change.is_made && !stays {
            return Err(StoreError::Contended(format!(
                "{tag} has moved meanwhile, so it was not moved back; see `chainload tag-history {tag}`"
            )));
        }
        if has_gone_back {
            let forward = match earlier.flatten() {
                Some(digest) => format!("tag {} {}", tag.version(digest), tag.label),
                None => format!("untag {tag}"),
            };
            tracing::warn!(
                "{tag} has been moved back already, and stays; `chainload {forward}` goes forward"
            );
        }
        Ok(model)
    }

    /// Gives what it pointed to, unless it was damaged.
    pub async fn untag(&self, tag: &Tag) -> Result<Option<ModelRef>, StoreError> {
        self.objects()?;
        let was = match self.resolve(tag).await {
            Err(StoreError::Invalid(_) | StoreError::Damaged { .. }) => None,
            was => Some(was?),
        };
        let change = Pointer::of(tag, self).point(Wish::To(None), || async { Ok(()) }).await?;
        match change.before {
            _ if !change.is_made => Err(StoreError::UnknownTag(tag.to_string())),
            _ if change.is_blind => Ok(None),
            // It may have moved since we looked.
            Some(last) if was.is_some() => Ok(last.value.map(|it| tag.version(it))),
            _ => Ok(was),
        }
    }

    /// Its latest moves, newest first.
    pub async fn history(&self, tag: &Tag, most: usize) -> Result<Vec<TagMove>, StoreError> {
        let pointer = Pointer::of(tag, self);
        let changes = pointer.changes(pointer.top().await?, |found| found.len() > most, true).await?;
        if changes.is_empty() {
            self.resolve(tag).await?;
        }
        let describe = |Stay { digest, since_unix_nanos, .. }| TagMove {
            model: digest.map(|it| tag.version(it)),
            unix_seconds: Duration::from_nanos(since_unix_nanos).as_secs(),
        };
        Ok(changes.into_iter().take(most).map(describe).collect())
    }

    pub async fn resolve(&self, tag: &Tag) -> Result<ModelRef, StoreError> {
        Ok(self.last_move_of_tag(tag).await?.1)
    }

    pub(crate) async fn last_move_of_tag(&self, tag: &Tag) -> Result<(u64, ModelRef), StoreError> {
        let now = Box::pin(Pointer::of(tag, self).read()).await?;
        match now.digest {
            Some(digest) => Ok((now.number, tag.version(digest))),
            None => self.check_is_mounted().await.and(Err(StoreError::UnknownTag(tag.to_string()))),
        }
    }
}

impl Tag {
    const MAX_LABEL_BYTES: usize = 64;

    fn version(&self, digest: Digest) -> ModelRef {
        ModelRef { name: self.name.clone(), digest }
    }

    pub(crate) fn path(&self) -> String {
        format!("{OWN_FOLDER}/tags/{}@{}", self.name, self.label)
    }

    pub(crate) fn moves_path(&self) -> String {
        self.path() + "@moves"
    }

    fn series<'a, V: Value>(&'a self, store: &'a Store, head: String) -> Series<'a, V> {
        Series::new(Moves::new(store, head), move |_, cause| self.damaged(cause))
    }

    fn damaged(&self, cause: String) -> StoreError {
        StoreError::Invalid(format!("the tag {self} is damaged ({cause}); set it with `chainload tag`"))
    }
}

impl FromStr for Tag {
    type Err = StoreError;

    fn from_str(text: &str) -> Result<Self, StoreError> {
        let is_label = |label: &str| {
            check_name(label).is_ok()
                && label.len() <= Self::MAX_LABEL_BYTES
                && !label.contains('/')
                && !label.ends_with(old::FENCE)
        };
        match text.split_once(':') {
            Some((name, label)) if check_name(name).is_ok() && is_label(label) => {
                Ok(Self { name: name.to_owned(), label: label.to_owned() })
            }
            _ => Err(StoreError::Invalid(format!(
                "`{text}` is not a tag; use NAME:TAG, where TAG is up to 64 letters, digits and `._-`"
            ))),
        }
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.name, self.label)
    }
}
