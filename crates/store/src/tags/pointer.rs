//! Reading and moving one tag. It is what its last move says, or the old tag if it has no move yet.

use std::ops::ControlFlow;

use chainload_model::Digest;

use super::{Tag, old::OldTag};
use crate::{
    Store, StoreError,
    moves::{
        format::{Move, Value},
        series::{Series, unless_unreadable},
    },
    retry::retrying,
};

pub struct Pointer<'a> {
    tag: &'a Tag,
    series: Series<'a, Setting>,
    old: OldTag<'a>,
}

#[derive(Clone, Copy)]
struct Setting {
    /// `None` removes the tag.
    digest: Option<Digest>,
    /// The old tag's fingerprint. Once that changes, two writers disagree, and nothing says which was the later.
    replaces: u64,
    /// The number of the move that this takes back, since its command failed.
    undoes: Option<u64>,
}

impl<'a> Pointer<'a> {
    pub fn of(tag: &'a Tag, store: &'a Store) -> Self {
        Self { tag, series: tag.series(store, tag.moves_path()), old: OldTag::of(tag, store) }
    }

    /// With the number of its last move, which is 0 for an old tag.
    pub async fn read(&self) -> Result<(u64, Option<Digest>), StoreError> {
        let last = async || Ok::<_, StoreError>(self.last().await?.1);
        let (number, Setting { digest, replaces, .. }) = match last().await? {
            Some(setting) => setting,
            None => match self.old.digest().await {
                // The first move may have been made meanwhile, and have stopped the old tag's readers.
                Err(error @ StoreError::Invalid(_)) => last().await?.ok_or(error)?,
                old => return Ok((0, old?)),
            },
        };
        if self.old.fingerprint().await? == replaces {
            return Ok((number, digest));
        }
        Err(StoreError::Invalid(format!(
            "the tag {} is in doubt: `chainload tag` last set it to {}, but {} has since been changed by hand or by \
             a release before 0.4.0; set it again with this release",
            self.tag,
            digest.encode(),
            self.tag.path()
        )))
    }

    /// What it has pointed to and since when, newest first, until that `is_enough`. A move to where it was already is none.
    pub async fn changes(
        &self,
        is_enough: impl Fn(&[(Option<Digest>, u64)]) -> bool,
        with_failed: bool,
    ) -> Result<Vec<(Option<Digest>, u64)>, StoreError> {
        let ((known, last), mut changes, mut first_replaced) = (self.last().await?, Vec::new(), None);
        if last.is_none() {
            self.old.digest().await?;
        }
        let mut note = |digest, time| {
            changes.pop_if(|(later, _)| *later == digest);
            changes.push((digest, time));
            if is_enough(&changes) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        let mut undone = None;
        let walk = self.series.walk_back(known, |Move { number, value: it, .. }, time| {
            first_replaced = Some(it.replaces);
            if std::mem::replace(&mut undone, it.undoes) == Some(number) && !with_failed {
                return ControlFlow::Continue(());
            }
            note(it.digest, time)
        });
        let has_room = walk.await?.is_continue();
        let fingerprint = self.old.fingerprint().await?;
        if has_room
            && first_replaced.is_none_or(|it| it == fingerprint)
            && let Some(head) = unless_unreadable(self.old.head().await)?
        {
            if head.number.is_none() {
                _ = note(head.digest, self.old.time_of(head).await?);
            }
            _ = self.old.series.walk_back(head.number.unwrap_or(0), |it, time| note(it.value, time)).await?;
        }
        Ok(changes)
    }

    /// Moves the tag, and then asks `confirm`. After any failure the tag is where it was, or else the error says so.
    pub async fn point_to(
        mut self,
        digest: Option<Digest>,
        confirm: impl Future<Output = Result<(), StoreError>>,
    ) -> Result<(), StoreError> {
        let known = unless_unreadable(self.series.start().await)?.unwrap_or(0);
        if known == 0 {
            self.old.stop_older_gc().await?;
            self.series.files.forerunner = self.tag.path();
        }
        let files = &self.series.files;
        let replaces = Box::pin(self.old.close()).await?;
        // A rival may soon make the old tag unreadable.
        let old = unless_unreadable(self.old_setting(known, replaces).await)?;
        let number = files.contend(|| files.take_number(known)).await?;
        let setting = Setting { digest, replaces, undoes: None };
        let step = Move::after(self.last_below(known, number).await?.as_ref(), number, setting);
        let moved = async {
            files.write(number, step.encode()).await?;
            if !retrying(|| files.is_taken(number + 1)).await? {
                self.series.set_start(number).await?;
            }
            confirm.await?;
            self.old.stop_older_readers().await
        };
        let Err(failure) = moved.await else { return Ok(()) };
        if let Err(error) = Box::pin(self.take_back(known, number, old)).await {
            let cause = format!("{failure}; and then {error}");
            return Err(StoreError::OutcomeUnknown { tag: self.tag.to_string(), cause });
        }
        Err(failure)
    }

    /// Follows move `number` with what came before it, unless another has followed it already.
    async fn take_back(&self, known: u64, number: u64, old: Option<Setting>) -> Result<(), StoreError> {
        let files = &self.series.files;
        let before = match self.series.between(known, number).await?.pop() {
            None => self.series.read_move(known).await?,
            last => last,
        };
        let before = before.map(|it| it.value).or(old);
        let before = before.ok_or_else(|| StoreError::Invalid("what it was before cannot be read".into()))?;
        let next = files.contend(|| files.take_number(number)).await?;
        if !self.series.scan(number, next, false).await?.0.is_empty() {
            return Ok(());
        }
        let last = self.last_below(known, next).await?;
        files
            .write(
                next,
                Move::after(last.as_ref(), next, Setting { undoes: Some(number), ..before }).encode(),
            )
            .await
    }

    /// The move that would leave the old tag in force, if it may still be.
    async fn old_setting(&self, known: u64, replaces: u64) -> Result<Option<Setting>, StoreError> {
        if known > 0 {
            return Ok(None);
        }
        match self.old.digest().await {
            Err(error) if replaces == 0 && self.series.files.may_mean_absent(&error) => {
                Ok(Some(Setting { digest: None, replaces, undoes: None }))
            }
            digest => Ok(Some(Setting { digest: digest?, replaces, undoes: None })),
        }
    }

    /// The head's number, and the last move. A head that says nothing only makes the search longer, but shows that there was one.
    async fn last(&self) -> Result<(u64, Option<(u64, Setting)>), StoreError> {
        let files = &self.series.files;
        let (known, damage) = match self.series.start().await {
            Err(damage @ (StoreError::Invalid(_) | StoreError::Damaged { .. })) => (0, Some(damage)),
            Err(error) if files.may_mean_absent(&error) => (0, None),
            known => (known?.unwrap_or(0), None),
        };
        match (self.series.last_from(known).await, damage) {
            // That is no proof that the tag is absent.
            (Err(StoreError::Missing(path)), _) => Err(self.tag.damaged(format!("{path} is missing"))),
            (Ok(None), Some(damage)) if retrying(|| files.exists(&files.head)).await? => Err(damage),
            (last, _) => Ok((known, last?)),
        }
    }

    async fn last_below(&self, known: u64, number: u64) -> Result<Option<Move<Setting>>, StoreError> {
        match self.series.readable_between(known, number).await?.0.pop() {
            None => unless_unreadable(self.series.read_move(known).await),
            last => Ok(last),
        }
    }
}

impl Value for Setting {
    const MAX_FILE_BYTES: usize = 4096;

    fn encode(&self) -> String {
        let undoes = self.undoes.map(|it| format!(" {it}")).unwrap_or_default();
        format!("{} {:016x}{undoes}.", self.digest.encode(), self.replaces)
    }

    fn decode(text: &str) -> Result<Self, String> {
        let words = Vec::from_iter(text.strip_suffix('.').unwrap_or_default().split(' '));
        let [digest, replaces, undoes @ ..] = &words[..] else { return Err("a move is cut short".into()) };
        let number = |word: &str, radix| u64::from_str_radix(word, radix).map_err(|it| it.to_string());
        let undoes = undoes.first().map(|it| number(it, 10)).transpose()?;
        Ok(Self { digest: Value::decode(digest)?, replaces: number(replaces, 16)?, undoes })
    }
}
