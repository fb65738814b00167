//! A tag as releases before 0.4.0 kept it: a head, `tags/NAME@TAG`, with a digest, and since 55530738 a series of moves.
//!
//! Before our first move we *close* that head: we add a note to its end, which those releases cannot decode. We overwrite
//! nothing that they, or a person, put there.

use chainload_model::Digest;

use super::Tag;
use crate::{
    Store, StoreError,
    backend::Backend,
    layout::parse_path,
    moves::{
        Moves,
        format::{Value, decode, encode, hash},
        series::{Scan, Series},
    },
    retry::retrying,
    turn::Turn,
};

/// Begins a closed head's note, which goes on with the time of the head's last write, a random word and [`NOTICE`].
const NOTE: char = '#';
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
    /// The hash of its note's first line, if it is closed. Each differs, so no later note hides a write between the two.
    note: Option<u64>,
    pub written_unix_nanos: Option<u64>,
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

    /// When it was written, before any note.
    pub async fn time_of(&self, head: OldHead) -> Result<u64, StoreError> {
        match head.written_unix_nanos {
            Some(time) => Ok(time),
            None => self.series.time_of(&self.series.files.head).await,
        }
    }

    /// Changes whenever the head does. It is 0 while that says nothing, as when a web server has a page for what it lacks.
    pub async fn fingerprint(&self) -> Result<u64, StoreError> {
        Ok(self.sound_head().await?.map_or(0, |(head, _)| head.fingerprint()))
    }

    /// The number of its last move that can be decoded.
    pub async fn top(&self, head: OldHead) -> Result<u64, StoreError> {
        let known = head.number.unwrap_or(0);
        match self.series.scan(known, self.series.end(known).await?, false).await? {
            Scan { damage: Some(denial @ StoreError::Denied { .. }), .. } => Err(denial),
            Scan { moves, .. } => Ok(moves.last().map_or(known, |it| it.number)),
        }
    }

    /// Due before each move. Gives the fingerprint of a head from which no earlier release gets a version.
    pub async fn close(&self) -> Result<u64, StoreError> {
        let attempt = || async {
            match self.sound_head().await? {
                None => Ok(Some(0)),
                Some((head, _)) if head.note.is_some() => Ok(Some(head.fingerprint())),
                Some(_) => retrying(|| self.add_note()).await.map(|()| None),
            }
        };
        self.series.files.contend(attempt).await
    }

    /// By an append or a conditional write. A plain one could land on a rollback, and erase it.
    async fn add_note(&self) -> Result<(), StoreError> {
        let Moves { store, head: path, .. } = &self.series.files;
        let advice = format!(
            "{path} must first be closed to releases before 0.4.0, which would go on reading the old version. \
             Add `{NOTE}` to the end of that file, and run this again"
        );
        let note = async || {
            let (time, word) = (self.series.time_of(path).await?, u64::from_le_bytes(crate::random()));
            Ok::<_, StoreError>(format!("{NOTE} {time} {word:016x} {NOTICE}"))
        };
        if let Backend::Directory(directory) = &*store.backend {
            return match directory.append(&parse_path(path)?, note().await?).await {
                Err(error) if error.is_permanent() => Err(StoreError::Invalid(format!("{error}; {advice}"))),
                outcome => outcome,
            };
        }
        let turn = Turn::take(store, path).await?;
        let Some((OldHead { note: None, .. }, text)) = self.sound_head().await? else { return Ok(()) };
        if !turn.is_guarded(&self.fence(), NOTICE).await? {
            return Err(StoreError::Invalid(format!("this bucket has no conditional writes; {advice}")));
        }
        turn.write((text + &note().await?).into(), || {}).await
    }

    /// With its text.
    async fn sound_head(&self) -> Result<Option<(OldHead, String)>, StoreError> {
        let files = &self.series.files;
        let series =
            Series::<Option<Digest>>::new(Moves::new(files.store, files.head.clone()), |path, cause| {
                StoreError::damaged(path, cause)
            });
        match series.read(&files.head, |text| Ok((OldHead::decode(text, self.tag)?, text.into()))).await {
            Err(StoreError::Damaged { .. }) => Ok(None),
            head => head,
        }
    }

    pub async fn digest(&self) -> Result<Option<Digest>, StoreError> {
        let Some(head) = self.head().await? else { return Ok(None) };
        let Some(known) = head.number else { return Ok(head.digest) };
        let last = self.series.above(known, None).await?;
        last.trouble.map_or(Ok(last.step.map_or(head.digest, |it| it.value)), Err)
    }

    /// Due before our first move.
    pub async fn stop_older_gc(&self) -> Result<(), StoreError> {
        self.series.files.store.write(&self.fence(), NOTICE.into()).await
    }

    fn fence(&self) -> String {
        let label = &self.tag.label[..self.tag.label.len().min(Tag::MAX_LABEL_BYTES - FENCE.len())];
        Tag { name: self.tag.name.clone(), label: format!("{label}{FENCE}") }.path()
    }

    /// Due after each move. A reader of the old moves then fails even if a backup or a late request reopens the head.
    pub async fn stop_older_readers(&self) -> Result<(), StoreError> {
        let Some((OldHead { number: Some(known), .. }, _)) = self.sound_head().await? else { return Ok(()) };
        let (series, files) = (&self.series, &self.series.files);
        if series.scan(known, series.end(known).await?, false).await?.damage.is_some() {
            return Ok(());
        }
        files.write(files.contend(|| files.take_number(known)).await?, NOTICE.into()).await
    }
}

impl OldHead {
    fn decode(text: &str, tag: &Tag) -> Result<Self, String> {
        let (text, note) =
            text.split_once(NOTE).map_or((text, None), |(text, rest)| (text, rest.split('\n').next()));
        let written_unix_nanos = note.and_then(|it| it.split_whitespace().next()?.parse().ok());
        let (digest, numbers) = decode::<Option<Digest>>(text)?;
        let seal = hash(&format!("{tag} {}", digest.encode())) as u32;
        let is_sealed =
            |&number: &u64| number <= u32::MAX.into() && text == encode(&digest, [number, seal.into()]);
        Ok(Self {
            digest,
            number: numbers.first().copied().filter(is_sealed),
            note: note.map(hash),
            written_unix_nanos,
        })
    }

    pub fn fingerprint(self) -> u64 {
        hash(&encode(&self.digest, self.number.into_iter().chain(self.note)))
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
