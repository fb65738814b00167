//! Tags. Each is a series of [`Moves`], whose head is `tags/NAME@TAG`. A move holds a digest, and the head a recent one too.

use std::{fmt, str::FromStr};

use chainload_model::{Digest, ModelRef, check_name};
use object_store::ObjectStoreExt;
use serde::Serialize;

use crate::{
    Store, StoreError,
    backend::{OWN_FOLDER, parse_path},
    moves::Moves,
    retry::retrying,
};

const MAX_TAG_BYTES: usize = 4096;
/// Stands in place of a digest. To delete the head instead would let a late request undo a later move.
const REMOVED: &str = "removed";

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
    /// By the store's clock.
    pub unix_seconds: u64,
}

/// The file is documented to hold a digest, and its readers trim white space. So the number is a second line, in binary,
/// of spaces and tabs. A third ties it to this tag and digest, since a person may edit the file, or copy another tag's over it.
#[derive(Debug, PartialEq)]
struct Head {
    digest: Option<Digest>,
    /// `None` if 0.2.0 or a person wrote it. Since every move ends by writing the head, that is then the last word.
    number: Option<u64>,
}

impl Store {
    /// Points `NAME:label` at a published version whose files can be served, atomically.
    pub async fn tag(&self, model: &ModelRef, label: &str) -> Result<Tag, StoreError> {
        let tag: Tag = format!("{}:{label}", model.name).parse()?;
        self.prepare_to_name(model).await?;
        let number = self.move_tag(&tag, Some(model.digest)).await?;
        let kept = self.keep_named(model).await;
        if kept.is_err()
            && let Err(error) = self.take_back(&tag, number).await
        {
            tracing::warn!("{tag} has moved all the same, and cannot be moved back: {error}");
        }
        kept.map(|()| tag)
    }

    /// Gives what it pointed to, unless it was damaged.
    pub async fn untag(&self, tag: &Tag) -> Result<Option<ModelRef>, StoreError> {
        self.objects()?;
        let was = match self.resolve(tag).await {
            Err(StoreError::Invalid(_) | StoreError::Damaged { .. }) => None,
            was => Some(was?),
        };
        self.move_tag(tag, None).await.map(|_| was)
    }

    /// Its latest moves, newest first.
    pub async fn history(&self, tag: &Tag, most: usize) -> Result<Vec<TagMove>, StoreError> {
        let (objects, moves, head) = (self.objects()?, tag.moves(self), self.head_of(tag).await?);
        let last = retrying(|| moves.last_taken(head.number.unwrap_or(0))).await?;
        let by_hand = head.number.is_none().then(|| tag.path());
        let mut history = Vec::new();
        for path in by_hand.into_iter().chain((1..=last).rev().map(|number| moves.path(number))) {
            if history.len() == most {
                break;
            }
            let Some(Head { digest, .. }) = retrying(|| self.read_head(tag, path.clone())).await? else {
                continue;
            };
            let path = parse_path(&path)?;
            let look = async || objects.head(&path).await.map_err(|it| StoreError::from_objects(&path, it));
            let unix_seconds = retrying(look).await?.last_modified.timestamp().max(0) as u64;
            history.push(TagMove { model: digest.map(|it| tag.version(it)), unix_seconds });
        }
        Ok(history)
    }

    pub async fn resolve(&self, tag: &Tag) -> Result<ModelRef, StoreError> {
        let Head { mut digest, number } = self.head_of(tag).await?;
        if let Some(known) = number {
            let moves = tag.moves(self);
            for number in (known + 1..=retrying(|| moves.last_taken(known)).await?).rev() {
                if let Some(later) = retrying(|| self.read_head(tag, moves.path(number))).await? {
                    digest = later.digest;
                    break;
                }
            }
        }
        digest.map(|it| tag.version(it)).ok_or_else(|| StoreError::UnknownTag(tag.to_string()))
    }

    async fn head_of(&self, tag: &Tag) -> Result<Head, StoreError> {
        match retrying(|| self.read_head(tag, tag.path())).await? {
            Some(head) => Ok(head),
            None => self.check_is_mounted().await.and(Err(StoreError::UnknownTag(tag.to_string()))),
        }
    }

    /// Gives the move's number.
    async fn move_tag(&self, tag: &Tag, digest: Option<Digest>) -> Result<u64, StoreError> {
        let number = tag.moves(self).contend(|| self.try_to_move(tag, digest)).await?;
        self.write(&tag.path(), Head::encode(tag, digest, number).into()).await.map(|()| number)
    }

    /// Follows move `number` with the one before it, unless another has followed it already.
    async fn take_back(&self, tag: &Tag, number: u64) -> Result<(), StoreError> {
        let before = self.history(tag, 2).await?.into_iter().nth(1).and_then(|it| Some(it.model?.digest));
        let (moves, next) = (tag.moves(self), number + 1);
        if moves.take_number(number).await? != Some(next) {
            return Ok(());
        }
        moves.write(next, word(before) + "\n").await?;
        self.write(&tag.path(), Head::encode(tag, before, next).into()).await
    }

    /// Returns the move's number, or `None` if a rival was in the way.
    async fn try_to_move(&self, tag: &Tag, digest: Option<Digest>) -> Result<Option<u64>, StoreError> {
        let known = match retrying(|| self.read_head(tag, tag.path())).await {
            Err(error) if error.is_permanent() => None,
            head => head?.and_then(|head| head.number),
        };
        let moves = tag.moves(self);
        let Some(number) = moves.take_number(known.unwrap_or(0)).await? else { return Ok(None) };
        moves.write(number, word(digest) + "\n").await.map(|()| Some(number))
    }

    /// The head, or a move.
    async fn read_head(&self, tag: &Tag, path: String) -> Result<Option<Head>, StoreError> {
        let decode = |bytes: &[u8]| {
            Head::decode(&String::from_utf8_lossy(bytes), tag).map_err(|cause| {
                StoreError::Invalid(format!(
                    "the tag {tag} is damaged ({cause}); set it with `chainload tag`"
                ))
            })
        };
        match self.read_decoded(&path, MAX_TAG_BYTES, decode).await {
            Err(StoreError::Missing(_)) => Ok(None),
            Err(error) if path != tag.path() && tag.moves(self).may_mean_absent(&error) => Ok(None),
            head => head.map(Some),
        }
    }
}

fn word(digest: Option<Digest>) -> String {
    digest.map_or(REMOVED.into(), |it| it.to_string())
}

impl Tag {
    fn version(&self, digest: Digest) -> ModelRef {
        ModelRef { name: self.name.clone(), digest }
    }

    fn path(&self) -> String {
        format!("{OWN_FOLDER}/tags/{}@{}", self.name, self.label)
    }

    fn moves<'a>(&self, store: &'a Store) -> Moves<'a> {
        Moves { store, head: self.path() }
    }
}

impl FromStr for Tag {
    type Err = StoreError;

    fn from_str(text: &str) -> Result<Self, StoreError> {
        let is_label = |label: &str| check_name(label).is_ok() && label.len() <= 64 && !label.contains('/');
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

impl Head {
    fn decode(text: &str, tag: &Tag) -> Result<Self, String> {
        let digest = (text.trim() != REMOVED).then(|| text.trim().parse::<Digest>());
        let digest = digest.transpose().map_err(|cause| cause.to_string())?;
        let bits = text.lines().nth(1).unwrap_or_default().replace(' ', "0").replace('\t', "1");
        let number = u32::from_str_radix(&bits, 2).ok().map(u64::from);
        Ok(Self { digest, number: number.filter(|&number| text == Self::encode(tag, digest, number)) })
    }

    fn encode(tag: &Tag, digest: Option<Digest>, number: u64) -> String {
        let digest = word(digest);
        let seal = blake3::hash(format!("{tag} {digest}").as_bytes());
        let seal = u32::from_le_bytes(*seal.as_bytes().first_chunk().expect("a hash is longer"));
        format!("{digest}\n") + &format!("{number:b}\n{seal:b}\n").replace('0', " ").replace('1', "\t")
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn a_head_keeps_its_number_for_its_own_tag_and_is_a_digest_to_whoever_trims_it(number: u32) {
        let (digest, [own, other]) = (Some(Digest::of(b"")), ["m:a", "m:b"].map(|it| it.parse().unwrap()));
        let text = Head::encode(&own, digest, number.into());
        assert_eq!(text.trim(), digest.unwrap().to_string());
        assert_eq!(Head::decode(&text, &own), Ok(Head { digest, number: Some(number.into()) }));
        assert_eq!(Head::decode(&text, &other), Ok(Head { digest, number: None }));
    }
}
