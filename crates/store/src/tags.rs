//! Tags. Each move has a number, and the highest wins, so a request that lands late overwrites nothing newer.
//!
//! ```text
//! tags/NAME@TAG           the head: a recent move's digest and number. Readers start here, and go up.
//! tags/NAME@TAG@N.taken   number N is used up. These have no gaps.
//! tags/NAME@TAG@N         the digest of move N. It is sent once, and is absent if its writer lost or died.
//! tags/NAME@TAG@turn      a random word from whoever last tried for a number
//! ```
//!
//! Only `GET` and `PUT` are used, with no listing, lock or condition, since some stores lack or ignore each of those.

use std::{fmt, str::FromStr, time::Duration};

use chainload_model::{Digest, ModelRef, check_name};

use crate::{
    Store, StoreError,
    backend::{Backend, OWN_FOLDER},
    record::record_path,
    retry::retrying,
};

const MAX_TAG_BYTES: usize = 4096;
/// A try for a number is lost only to a rival.
const MAX_TRIES: u32 = 100;
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// Above the head. It stops a server that claims to have every file.
const MAX_MOVES_AHEAD: u64 = 100_000;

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
        for tries in 1..=MAX_TRIES {
            let began = tokio::time::Instant::now();
            if let Some(number) = retrying(|| self.try_to_move(&tag, model.digest)).await? {
                let head = Head::encode(&tag, model.digest, number);
                return self.write(&tag.path(), head.into()).await.map(|()| tag);
            }
            let pause = (began.elapsed() * tries * tries).min(LONGEST_PAUSE);
            tokio::time::sleep(pause.mul_f64(fastrand::f64())).await;
        }
        Err(StoreError::Unavailable { path: tag.path(), cause: "it keeps changing while we set it".into() })
    }

    pub async fn resolve(&self, tag: &Tag) -> Result<ModelRef, StoreError> {
        let Some(Head { mut digest, number }) = retrying(|| self.read_head(tag, tag.path())).await? else {
            return self.check_is_mounted().await.and(Err(StoreError::UnknownTag(tag.to_string())));
        };
        if let Some(known) = number {
            for number in (known + 1..=retrying(|| self.last_taken(tag, known)).await?).rev() {
                if let Some(later) = retrying(|| self.read_head(tag, tag.part(number))).await? {
                    digest = later.digest;
                    break;
                }
            }
        }
        Ok(ModelRef { name: tag.name.clone(), digest })
    }

    /// Returns the move's number, or `None` if a rival was in the way. No write is ever sent twice.
    ///
    /// At most one writer wins a number, as in Lamport's fast mutual exclusion. Of two that both saw it free, each wrote
    /// its word before either marked it taken, so the one whose word landed first reads another's.
    async fn try_to_move(&self, tag: &Tag, digest: Digest) -> Result<Option<u64>, StoreError> {
        let known = match self.read_head(tag, tag.path()).await {
            Err(error) if error.is_permanent() => None,
            head => head?.and_then(|head| head.number),
        };
        let mut number = self.last_taken(tag, known.unwrap_or(0)).await? + 1;
        // Someone may have deleted the oldest files. To close such a gap would lead readers on to the old moves above it.
        while self.is_taken(tag, number + 1).await? {
            number = self.last_taken(tag, number + 1).await? + 1;
        }
        let write = async |path: String, text: String| {
            self.write_once(&path, text.into(), &tag.path()).await?;
            self.sync(&path).await
        };
        let mut word = [0; 16];
        aws_lc_rs::rand::fill(&mut word).expect("the kernel gives random bytes");
        let word = u128::from_le_bytes(word).to_string();
        write(tag.part("turn"), word.clone()).await?;
        if self.is_taken(tag, number).await? {
            return Ok(None);
        }
        write(tag.taken(number), "\n".into()).await?;
        match self.read_whole(&tag.part("turn"), MAX_TAG_BYTES).await {
            Ok(last) if *last != *word.as_bytes() => return Ok(None),
            Ok(_) | Err(StoreError::Missing(_)) => {}
            Err(error) => return Err(error),
        }
        write(tag.part(number), format!("{digest}\n")).await.map(|()| Some(number))
    }

    async fn last_taken(&self, tag: &Tag, known: u64) -> Result<u64, StoreError> {
        for number in known..known + MAX_MOVES_AHEAD {
            if !self.is_taken(tag, number + 1).await? {
                return Ok(number);
            }
        }
        Err(StoreError::Invalid(format!(
            "the moves of {tag} have no end; the store must answer 404 for what it lacks"
        )))
    }

    async fn is_taken(&self, tag: &Tag, number: u64) -> Result<bool, StoreError> {
        match self.read_whole(&tag.taken(number), MAX_TAG_BYTES).await {
            Err(error) if self.may_mean_absent(&error) => Ok(false),
            // Another publisher's umask may hide what is in it.
            Err(StoreError::Denied { .. }) => {
                let path = tag.taken(number);
                let (folder, name) = path.rsplit_once('/').expect("it is in our folder");
                Ok(self.names_in(folder).await?.iter().any(|it| it == name))
            }
            // Some web servers answer with a page for what they lack.
            Err(StoreError::Damaged { .. }) => Ok(false),
            read => read.map(|bytes| bytes.trim_ascii().is_empty()),
        }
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
            Err(error) if path != tag.path() && self.may_mean_absent(&error) => Ok(None),
            head => head.map(Some),
        }
    }

    /// S3 answers 403 for what it lacks, to a login that may not list.
    fn may_mean_absent(&self, error: &StoreError) -> bool {
        matches!(
            (error, &*self.backend),
            (StoreError::Missing(_), _) | (StoreError::Denied { .. }, Backend::Remote(_))
        )
    }
}

impl Tag {
    fn path(&self) -> String {
        format!("{OWN_FOLDER}/tags/{}@{}", self.name, self.label)
    }

    fn part(&self, part: impl fmt::Display) -> String {
        format!("{}@{part}", self.path())
    }

    fn taken(&self, number: u64) -> String {
        self.part(number) + ".taken"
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
