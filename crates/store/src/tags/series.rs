//! Which of a tag's moves count, and how one is added.
//!
//! The head is believed. A higher move counts unless it comes from another history: it names a forerunner that is not
//! the one which the store has under that number, or one that does not count. What cannot be read contradicts nothing,
//! and rivals may name the same forerunner.

use std::{collections::BTreeSet, time::SystemTime};

use chainload_model::Digest;
use object_store::ObjectStoreExt;

use super::{
    Tag,
    format::{Head, Move},
};
use crate::{Store, StoreError, backend::parse_path, moves::Moves, retry::retrying};

const MAX_FILE_BYTES: usize = 4096;

pub struct Series<'a> {
    tag: &'a Tag,
    files: Moves<'a>,
}

impl<'a> Series<'a> {
    pub fn of(tag: &'a Tag, store: &'a Store) -> Self {
        Self { tag, files: Moves { store, head: tag.path() } }
    }

    pub async fn head(&self) -> Result<Option<Head>, StoreError> {
        self.read(&self.files.head, |text| Head::decode(text, self.tag)).await
    }

    pub async fn last_word(&self, head: Head) -> Result<Option<Digest>, StoreError> {
        let Some(known) = head.number else { return Ok(head.digest) };
        let later = self.between(known, self.end(known).await?).await?;
        Ok(later.last().map_or(head.digest, |it| it.digest))
    }

    /// What it has pointed to and since when, newest first. A move to where it was already is none.
    pub async fn changes(&self, head: Head, most: usize) -> Result<Vec<(Option<Digest>, u64)>, StoreError> {
        let (mut changes, mut from) = (Vec::new(), head.number.unwrap_or(0));
        if head.number.is_none() {
            changes.push((head.digest, self.time_of(&self.files.head).await?));
        }
        let mut to = self.end(from).await?;
        while to > 0 && changes.len() <= most {
            let first = self.read_move(from).await?;
            for step in self.between(from, to).await?.into_iter().rev().chain(first) {
                changes.pop_if(|(digest, _)| *digest == step.digest);
                changes.push(match step.unix_nanos {
                    Some(time) => (step.digest, time),
                    None => (step.digest, self.time_of(&self.files.path(step.number)).await?),
                });
            }
            (from, to) =
                (first.and_then(|it| it.follows).map_or(from.saturating_sub(1), |it| it.number), from);
        }
        changes.truncate(most);
        Ok(changes)
    }

    /// Moves the tag, and then asks `confirm`. After any failure the tag is where it was, or else a warning says so.
    pub async fn point_to(
        &self,
        digest: Option<Digest>,
        confirm: impl Future<Output = Result<(), StoreError>>,
    ) -> Result<(), StoreError> {
        let head = self.files.contend(|| Box::pin(self.try_to_renew_head())).await?;
        let known = head.and_then(|it| it.number).unwrap_or(0);
        let was_absent = head.is_none() && matches!(self.head().await, Ok(None));
        let number = self.files.contend(|| self.files.take_number(known)).await?;
        let step = self.draft(known, number, digest).await?;
        let moved = async {
            self.files.write(number, step.encode()).await?;
            // Our move has shown, so a head that was written by hand since is the later one.
            if unless_unreadable(self.head().await)?.is_none_or(|it| it.number.is_some()) {
                self.write_head(digest, number).await?;
            }
            confirm.await
        };
        let Err(failure) = moved.await else { return Ok(()) };
        if let Err(error) = Box::pin(self.take_back(head, was_absent, number)).await {
            tracing::warn!("{} may have moved all the same, and cannot be moved back: {error}", self.tag);
        }
        Err(failure)
    }

    /// Writes the head as it is, so that whatever guards that file refuses us before the tag has moved. One that was
    /// written by hand becomes a move. Gives `None` if a rival was in the way.
    async fn try_to_renew_head(&self) -> Result<Option<Option<Head>>, StoreError> {
        let Some(head) = unless_unreadable(self.head().await)? else { return Ok(Some(None)) };
        let number = match head.number {
            Some(number) => number,
            None => {
                let time = self.time_of(&self.files.head).await.ok();
                let Some(number) = self.files.take_number(0).await? else { return Ok(None) };
                // While it is as we found it, no rival has made a move with a lower number.
                if self.head().await? != Some(head) {
                    return Ok(None);
                }
                let step = self.draft(0, number, head.digest).await?;
                self.files
                    .write(number, Move { unix_nanos: time.or(step.unix_nanos), ..step }.encode())
                    .await?;
                number
            }
        };
        self.write_head(head.digest, number).await?;
        Ok(Some(Some(Head { number: Some(number), ..head })))
    }

    /// Follows move `number` with what came before it, unless another has followed it already.
    async fn take_back(&self, head: Option<Head>, was_absent: bool, number: u64) -> Result<(), StoreError> {
        let known = head.and_then(|it| it.number).unwrap_or(0);
        let earlier = self.between(known, number).await?.pop();
        let is_named = async || {
            Ok::<_, StoreError>(
                unless_unreadable(self.head().await)?.is_some_and(|it| it.number == Some(number)),
            )
        };
        let before = match (earlier, head) {
            _ if was_absent => None,
            (Some(step), _) => step.digest,
            (None, Some(head)) => head.digest,
            (None, None) if is_named().await? => None,
            // A head that we could neither read nor write still says it.
            (None, None) => {
                let path = parse_path(&self.files.path(number))?;
                return self
                    .files
                    .store
                    .objects()?
                    .delete(&path)
                    .await
                    .map_err(|it| StoreError::from_objects(&path, it));
            }
        };
        let next = self.files.contend(|| self.files.take_number(number)).await?;
        if !self.between(number, next).await?.is_empty() {
            return Ok(());
        }
        self.files.write(next, self.draft(known, next, before).await?.encode()).await?;
        if is_named().await? { self.write_head(before, next).await } else { Ok(()) }
    }

    async fn draft(&self, known: u64, number: u64, digest: Option<Digest>) -> Result<Move, StoreError> {
        let last = async {
            match self.between(known, number).await?.pop() {
                None => self.read_move(known).await,
                last => Ok(last),
            }
        };
        let follows = unless_unreadable(last.await)?.map(|it| it.id());
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Ok(Move { number, digest, unix_nanos: Some(now.as_nanos() as u64), follows })
    }

    async fn write_head(&self, digest: Option<Digest>, number: u64) -> Result<(), StoreError> {
        self.files.store.write(&self.files.head, Head::encode(self.tag, digest, number).into()).await
    }

    /// The moves strictly between two numbers that count if the lower does, in order.
    async fn between(&self, low: u64, high: u64) -> Result<Vec<Move>, StoreError> {
        let (mut own, mut foreign, mut damage) = (Vec::new(), BTreeSet::new(), None);
        for number in low + 1..high {
            match self.read_move(number).await {
                Ok(None) => {}
                Ok(Some(step)) if self.is_foreign(step, &foreign).await? => _ = foreign.insert(number),
                // A later move mends a damaged one.
                Ok(Some(step)) => {
                    own.push(step);
                    damage = None;
                }
                Err(error) if error.is_permanent() => damage = Some(error),
                Err(error) => return Err(error),
            }
        }
        damage.map_or(Ok(own), Err)
    }

    async fn is_foreign(&self, step: Move, foreign: &BTreeSet<u64>) -> Result<bool, StoreError> {
        let Some(named) = step.follows else { return Ok(false) };
        Ok(foreign.contains(&named.number)
            || unless_unreadable(self.read_move(named.number).await)?.is_some_and(|it| it.id() != named))
    }

    /// The first number above `known` that is free.
    async fn end(&self, known: u64) -> Result<u64, StoreError> {
        Ok(retrying(|| self.files.last_taken(known)).await? + 1)
    }

    async fn read_move(&self, number: u64) -> Result<Option<Move>, StoreError> {
        if number == 0 {
            return Ok(None);
        }
        match self.read(&self.files.path(number), |text| Move::decode(text, number)).await {
            Err(error) if self.files.may_mean_absent(&error) => Ok(None),
            found => found,
        }
    }

    async fn read<T>(
        &self,
        path: &str,
        decode: impl Fn(&str) -> Result<T, String>,
    ) -> Result<Option<T>, StoreError> {
        let decode = |bytes: &[u8]| {
            decode(&String::from_utf8_lossy(bytes)).map_err(|cause| {
                StoreError::Invalid(format!(
                    "the tag {} is damaged ({cause}); set it with `chainload tag`",
                    self.tag
                ))
            })
        };
        match retrying(|| Box::pin(self.files.store.read_decoded(path, MAX_FILE_BYTES, decode))).await {
            Err(StoreError::Missing(_)) => Ok(None),
            found => found.map(Some),
        }
    }

    async fn time_of(&self, path: &str) -> Result<u64, StoreError> {
        let (objects, path) = (self.files.store.objects()?, parse_path(path)?);
        let look = async || objects.head(&path).await.map_err(|it| StoreError::from_objects(&path, it));
        Ok(retrying(look).await?.last_modified.timestamp_nanos_opt().unwrap_or(0).max(0) as u64)
    }
}

/// A damaged or denied file must not keep a tag from being set.
fn unless_unreadable<T>(read: Result<Option<T>, StoreError>) -> Result<Option<T>, StoreError> {
    read.or_else(|error| if error.is_permanent() { Ok(None) } else { Err(error) })
}
