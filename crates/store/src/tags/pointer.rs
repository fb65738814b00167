//! Reading and moving one tag. It is what its last move says, or the old tag if it has no move yet.

use std::ops::ControlFlow;

use chainload_model::Digest;

use super::{Tag, old::OldTag};
use crate::{
    Store, StoreError,
    moves::{
        change::Change,
        format::{Move, Value},
        series::{Last, Series, unless_unreadable},
    },
    retry::retrying,
};

pub struct Pointer<'a> {
    tag: &'a Tag,
    series: Series<'a, Setting>,
    old: OldTag<'a>,
}

/// What a reader finds.
#[derive(Clone, Copy)]
pub struct Position {
    /// Of the last move, or 0 for an old tag.
    pub number: u64,
    pub digest: Option<Digest>,
}

/// A line of the history. It tells of the first move that led there, whatever has repeated that.
#[derive(Clone, Copy)]
pub struct Stay {
    pub digest: Option<Digest>,
    pub since_unix_nanos: u64,
    pub has_gone_back: bool,
}

#[derive(Clone, Copy)]
pub enum Wish {
    /// `None` removes the tag.
    To(Option<Digest>),
    /// Only if the last move still has the number `from`.
    Back { from: u64, to: Digest },
}

#[derive(Clone, Copy)]
struct Setting {
    digest: Option<Digest>,
    /// The old tag's fingerprint. Once that changes, two writers disagree, and nothing says which was the later.
    replaces: u64,
    cause: Cause,
}

#[derive(Clone, Copy, PartialEq)]
enum Cause {
    Plain,
    Back,
    /// The moves from this number on were those of a command that failed. Only 0.4.0 wrote these.
    Undoes(u64),
}

impl<'a> Pointer<'a> {
    pub fn of(tag: &'a Tag, store: &'a Store) -> Self {
        Self { tag, series: tag.series(store, tag.moves_path()), old: OldTag::of(tag, store) }
    }

    pub async fn read(&self) -> Result<Position, StoreError> {
        let Move { number, value: Setting { digest, replaces, .. }, .. } = match self.last().await? {
            Some(step) => step,
            None => match self.old.digest().await {
                // The first move may have been made meanwhile, and have stopped the old tag's readers.
                Err(error @ StoreError::Invalid(_)) => self.last().await?.ok_or(error)?,
                old => return Ok(Position { number: 0, digest: old? }),
            },
        };
        if self.old.fingerprint().await? == replaces {
            return Ok(Position { number, digest });
        }
        Err(StoreError::Invalid(format!(
            "the tag {} is in doubt: `chainload tag` last set it to {}, but {} has since been changed by hand or by \
             a release before 0.4.0; set it again with this release",
            self.tag,
            digest.encode(),
            self.tag.path()
        )))
    }

    /// The number of its last move, even if the tag is in doubt.
    pub async fn top(&self) -> Result<u64, StoreError> {
        match self.last().await? {
            Some(step) => Ok(step.number),
            None => Ok(self.read().await?.number),
        }
    }

    /// What it had pointed to by move `top`, and since when, newest first, until that `is_enough`. A move to where it was
    /// already is none. Changes that are only `to_show` include those of failed commands, and pass over damage.
    pub async fn changes(
        &self,
        top: u64,
        is_enough: impl Fn(&[Stay]) -> bool,
        to_show: bool,
    ) -> Result<Vec<Stay>, StoreError> {
        let (mut changes, mut first_replaced, mut undone) = (Vec::new(), None, u64::MAX);
        let mut note = |digest, since_unix_nanos, has_gone_back| {
            changes.pop_if(|later: &mut Stay| later.digest == digest);
            changes.push(Stay { digest, since_unix_nanos, has_gone_back });
            if is_enough(&changes) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        let on_damage = |error| match error {
            StoreError::Invalid(_) | StoreError::Damaged { .. } if to_show => {
                tracing::warn!("leaving out a move of {}, which is damaged", self.tag);
                Ok(())
            }
            _ => Err(error),
        };
        let old = self.old.head().await;
        let old =
            if let Err(StoreError::Invalid(_) | StoreError::Damaged { .. }) = old { None } else { old? };
        let mut later_time = 0;
        let walk = self.series.walk_back(top, on_damage, |Move { number, value: it, .. }, time| {
            // An earlier release has moved the tag between this move and the next.
            if let Some(old) = old.filter(|old| first_replaced == Some(old.fingerprint()))
                && it.replaces != old.fingerprint()
            {
                note(old.digest, old.written_unix_nanos.unwrap_or(later_time), false)?;
            }
            (first_replaced, later_time) = (Some(it.replaces), time);
            if number >= undone && !to_show {
                return ControlFlow::Continue(());
            }
            if let Cause::Undoes(first) = it.cause {
                undone = first;
            }
            note(it.digest, time, it.cause == Cause::Back)
        });
        if walk.await?.is_continue()
            && let Some(head) = old.filter(|old| first_replaced.is_none_or(|it| it == old.fingerprint()))
        {
            if head.number.is_none() {
                _ = note(head.digest, self.old.time_of(head).await?, false);
            }
            let top = self.old.top(head).await?;
            _ = self.old.series.walk_back(top, on_damage, |it, time| note(it.value, time, false)).await?;
        }
        Ok(changes)
    }

    /// `keep` makes sure that the version is there, and is not retired. After any failure the tag is where it was, or else
    /// the error says so. Gives what the last move had named, if this has made another.
    pub async fn point<F: Future<Output = Result<(), StoreError>>>(
        mut self,
        wish: Wish,
        keep: impl Fn() -> F,
    ) -> Result<Change<Option<Digest>>, StoreError> {
        if unless_unreadable(self.series.start().await)?.is_none() {
            self.old.stop_older_gc().await?;
            self.series.files.forerunner = self.tag.path();
        }
        let (subject, replaces) = (self.tag.to_string(), Box::pin(self.old.close()).await?);
        let setting = match wish {
            Wish::To(digest) => Setting { digest, replaces, cause: Cause::Plain },
            Wish::Back { to, .. } => Setting { digest: Some(to), replaces, cause: Cause::Back },
        };
        let is_there = |last: &Last<Setting>| {
            let is_same =
                |it: &Move<Setting>| (it.value.digest, it.value.replaces) == (setting.digest, replaces);
            last.trouble.is_none() && last.step.as_ref().is_some_and(is_same)
        };
        let decide = |last: &Last<Setting>| match wish {
            Wish::Back { from, .. } if last.number() != from || last.trouble.is_some() => None,
            _ => Some(setting).filter(|_| !is_there(last)),
        };
        let Change { is_made, before, is_blind } = self.series.change_if(&subject, decide, &keep).await?;
        keep().await.map_err(|it| it.unknown_if(is_made, &subject))?;
        self.old.stop_older_readers().await.map_err(|it| it.unknown_if(is_made, &subject))?;
        Ok(Change { is_made, is_blind, before: before.map(|it| it.map(|it| it.digest)) })
    }

    /// A head that says nothing only makes the search longer, but shows that there was a move.
    async fn last(&self) -> Result<Option<Move<Setting>>, StoreError> {
        let files = &self.series.files;
        let (head, damage) = match self.series.start().await {
            Err(damage @ (StoreError::Invalid(_) | StoreError::Damaged { .. })) => (0, Some(damage)),
            head => (head?.unwrap_or(0), None),
        };
        match (self.series.current(head).await, damage) {
            // That is no proof that the tag is absent.
            (Err(StoreError::Missing(path)), _) => Err(self.tag.damaged(format!("{path} is missing"))),
            (Ok(None), Some(damage)) if retrying(|| files.exists(&files.head)).await? => Err(damage),
            (last, _) => last,
        }
    }
}

/// No move has the number 0, so to 0.4.0 a move back is a plain one.
impl Value for Setting {
    const MAX_FILE_BYTES: usize = 4096;

    fn encode(&self) -> String {
        let cause = match self.cause {
            Cause::Plain => String::new(),
            Cause::Back => " 0".into(),
            Cause::Undoes(first) => format!(" {first}"),
        };
        format!("{} {:016x}{cause}.", self.digest.encode(), self.replaces)
    }

    fn decode(text: &str) -> Result<Self, String> {
        let words = Vec::from_iter(text.strip_suffix('.').unwrap_or_default().split(' '));
        let [digest, replaces, cause @ ..] = &words[..] else { return Err("a move is cut short".into()) };
        let number = |word: &str, radix| u64::from_str_radix(word, radix).map_err(|it| it.to_string());
        let cause = match cause.first().map(|it| number(it, 10)).transpose()? {
            None => Cause::Plain,
            Some(0) => Cause::Back,
            Some(first) => Cause::Undoes(first),
        };
        Ok(Self { digest: Value::decode(digest)?, replaces: number(replaces, 16)?, cause })
    }

    fn version(&self) -> Option<Digest> {
        self.digest
    }
}
