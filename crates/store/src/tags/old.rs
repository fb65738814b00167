//! A tag as releases before 0.4.0 kept it: a head, `tags/NAME@TAG`, with a digest, and since 55530738 a series of moves.
//!
//! We never write that head, so we can overwrite nothing that those releases, or a person, put there.

use chainload_model::Digest;

use super::Tag;
use crate::{
    Store, StoreError,
    moves::{
        Moves,
        format::{Value, decode, encode, hash},
        series::Series,
    },
};

const REMOVED: &str = "removed";
/// Ends the label of a tag that exists only to be damaged. An older `gc` cannot see our moves, but stops at damage.
pub const FENCE: &str = ".needs-0.4";
const NOTICE: &str = "Chainload 0.4.0 or later has moved this tag, and is needed to read it\n";

pub struct OldTag<'a> {
    tag: &'a Tag,
    pub series: Series<'a, Option<Digest>>,
}

#[derive(Clone, Copy)]
pub struct OldHead {
    pub digest: Option<Digest>,
    /// `None` if 0.2.0 or a person wrote it, which makes it the last word. A seal ties the number to its tag and digest.
    pub number: Option<u64>,
}

impl<'a> OldTag<'a> {
    pub fn of(tag: &'a Tag, store: &'a Store) -> Self {
        let mut series = tag.series(store, tag.path());
        series.has_seen_head = false;
        Self { tag, series }
    }

    pub async fn head(&self) -> Result<Option<OldHead>, StoreError> {
        self.series.read(&self.series.files.head, |text| OldHead::decode(text, self.tag)).await
    }

    /// Changes whenever the head does. It is 0 while that says nothing, as when a web server has a page for what it lacks.
    pub async fn fingerprint(&self) -> Result<u64, StoreError> {
        match self.read_fingerprint().await {
            Err(error) if self.series.files.may_mean_absent(&error) => Ok(0),
            found => found,
        }
    }

    /// For a writer, whose mistake would last. A head that is denied is not absent if the store lists it.
    pub async fn sure_fingerprint(&self) -> Result<u64, StoreError> {
        let files = &self.series.files;
        match self.read_fingerprint().await {
            Err(error) if files.may_mean_absent(&error) => {
                let (folder, name) = files.head.rsplit_once('/').expect("it is in our folder");
                let names = files.store.names_in(folder).await.unwrap_or_default();
                if names.iter().any(|it| it == name) { Err(error) } else { Ok(0) }
            }
            found => found,
        }
    }

    async fn read_fingerprint(&self) -> Result<u64, StoreError> {
        let files = &self.series.files;
        let series =
            Series::<Option<Digest>>::new(Moves::new(files.store, files.head.clone()), |path, cause| {
                StoreError::damaged(path, cause)
            });
        match series.read(&files.head, |text| OldHead::decode(text, self.tag)).await {
            Err(StoreError::Damaged { .. }) => Ok(0),
            head => Ok(head?.map_or(0, |it| hash(&encode(&it.digest, it.number)))),
        }
    }

    pub async fn digest(&self) -> Result<Option<Digest>, StoreError> {
        let Some(head) = self.head().await? else { return Ok(None) };
        let Some(known) = head.number else { return Ok(head.digest) };
        Ok(self.series.last_above(known).await?.map_or(head.digest, |it| it.value))
    }

    /// Due before our first move.
    pub async fn stop_older_gc(&self) -> Result<(), StoreError> {
        let label = &self.tag.label[..self.tag.label.len().min(Tag::MAX_LABEL_BYTES - FENCE.len())];
        let fence = Tag { name: self.tag.name.clone(), label: format!("{label}{FENCE}") };
        self.series.files.store.write(&fence.path(), NOTICE.into()).await
    }

    /// Due after each move. A reader of the old moves then fails, where it would give a version that the tag has left.
    pub async fn stop_older_readers(&self) -> Result<(), StoreError> {
        let known = match self.head().await {
            Ok(Some(OldHead { number: Some(known), .. })) => known,
            Err(error) if !error.is_permanent() => return Err(error),
            _ => return Ok(()),
        };
        let (series, files) = (&self.series, &self.series.files);
        if series.readable_between(known, series.end(known).await?).await?.1.is_some() {
            return Ok(());
        }
        files.write(files.contend(|| files.take_number(known)).await?, NOTICE.into()).await
    }
}

impl OldHead {
    fn decode(text: &str, tag: &Tag) -> Result<Self, String> {
        let (digest, numbers) = decode::<Option<Digest>>(text)?;
        let seal = hash(&format!("{tag} {}", digest.encode())) as u32;
        let is_sealed =
            |&number: &u64| number <= u32::MAX.into() && text == encode(&digest, [number, seal.into()]);
        Ok(Self { digest, number: numbers.first().copied().filter(is_sealed) })
    }
}

impl Value for Option<Digest> {
    const MAX_FILE_BYTES: usize = 4096;

    fn encode(&self) -> String {
        self.map_or(REMOVED.into(), |it| it.to_string())
    }

    fn decode(text: &str) -> Result<Self, String> {
        (text != REMOVED).then(|| text.parse::<Digest>()).transpose().map_err(|cause| cause.to_string())
    }
}
