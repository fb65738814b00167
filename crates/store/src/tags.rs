//! Tags. Each is a series of [`Moves`], whose head is `tags/NAME@TAG`. A move holds a digest, and the head a recent one too.

use std::{fmt, str::FromStr};

use chainload_model::{Digest, ModelRef, check_name};

use crate::{Store, StoreError, backend::OWN_FOLDER, moves::Moves, record::record_path, retry::retrying};

const MAX_TAG_BYTES: usize = 4096;

/// `NAME:TAG`: a movable pointer to one version of that name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tag {
    pub(crate) name: String,
    pub(crate) label: String,
}

/// The file is documented to hold a digest, and its readers trim white space. So the number is a second line, in binary,
/// of spaces and tabs. A third ties it to this tag and digest, since a person may edit the file, or copy another tag's over it.
#[derive(Debug, PartialEq)]
struct Head {
    digest: Digest,
    /// `None` if 0.2.0 or a person wrote it. Since every move ends by writing the head, that is then the last word.
    number: Option<u64>,
}

impl Store {
    /// Points `NAME:label` at a published version whose files can be served, atomically.
    pub async fn tag(&self, model: &ModelRef, label: &str) -> Result<Tag, StoreError> {
        let tag: Tag = format!("{}:{label}", model.name).parse()?;
        let record = match retrying(|| self.record(model)).await {
            Err(error) if error.is_not_found() => return self.check_is_mounted().await.and(Err(error)),
            other => other?,
        };
        self.objects()?;
        self.vouch_for_version(model, &record).await?;
        self.sync(&record_path(model)).await?;
        let number = tag.moves(self).contend(|| self.try_to_move(&tag, model.digest)).await?;
        self.write(&tag.path(), Head::encode(&tag, model.digest, number).into()).await.map(|()| tag)
    }

    pub async fn resolve(&self, tag: &Tag) -> Result<ModelRef, StoreError> {
        let Some(Head { mut digest, number }) = retrying(|| self.read_head(tag, tag.path())).await? else {
            return self.check_is_mounted().await.and(Err(StoreError::UnknownTag(tag.to_string())));
        };
        if let Some(known) = number {
            let moves = tag.moves(self);
            for number in (known + 1..=retrying(|| moves.last_taken(known)).await?).rev() {
                if let Some(later) = retrying(|| self.read_head(tag, moves.path(number))).await? {
                    digest = later.digest;
                    break;
                }
            }
        }
        Ok(ModelRef { name: tag.name.clone(), digest })
    }

    /// Returns the move's number, or `None` if a rival was in the way.
    async fn try_to_move(&self, tag: &Tag, digest: Digest) -> Result<Option<u64>, StoreError> {
        let known = match retrying(|| self.read_head(tag, tag.path())).await {
            Err(error) if error.is_permanent() => None,
            head => head?.and_then(|head| head.number),
        };
        let moves = tag.moves(self);
        let Some(number) = moves.take_number(known.unwrap_or(0)).await? else { return Ok(None) };
        moves.write(number, format!("{digest}\n")).await.map(|()| Some(number))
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

impl Tag {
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
        let digest = text.trim().parse::<Digest>().map_err(|cause| cause.to_string())?;
        let bits = text.lines().nth(1).unwrap_or_default().replace(' ', "0").replace('\t', "1");
        let number = u32::from_str_radix(&bits, 2).ok().map(u64::from);
        Ok(Self { digest, number: number.filter(|&number| text == Self::encode(tag, digest, number)) })
    }

    fn encode(tag: &Tag, digest: Digest, number: u64) -> String {
        let seal = blake3::hash(format!("{tag} {digest}").as_bytes());
        let seal = u32::from_le_bytes(*seal.as_bytes().first_chunk().expect("a hash is longer"));
        format!("{digest}\n") + &format!("{number:b}\n{seal:b}\n").replace('0', " ").replace('1', "\t")
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn a_head_keeps_its_number_for_its_own_tag_and_is_a_digest_to_whoever_trims_it(number: u32) {
        let (digest, [own, other]) = (Digest::of(b""), ["m:a", "m:b"].map(|it| it.parse().unwrap()));
        let text = Head::encode(&own, digest, number.into());
        assert_eq!(text.trim(), digest.to_string());
        assert_eq!(Head::decode(&text, &own), Ok(Head { digest, number: Some(number.into()) }));
        assert_eq!(Head::decode(&text, &other), Ok(Head { digest, number: None }));
    }
}
