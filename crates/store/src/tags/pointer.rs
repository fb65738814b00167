//! Reading and moving one tag. Its head holds a digest too, which a person or 0.2.0 may have written.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use chainload_model::Digest;
use object_store::ObjectStoreExt;

use super::{Tag, format::Head};
use crate::{
    Store, StoreError,
    backend::{Backend, parse_path},
    moves::{
        Moves,
        format::Move,
        series::{Series, unless_unreadable},
    },
    retry::retrying,
    turn::Turn,
};

pub struct Pointer<'a> {
    tag: &'a Tag,
    series: Series<'a, Option<Digest>>,
}

impl<'a> Pointer<'a> {
    pub fn of(tag: &'a Tag, store: &'a Store) -> Self {
        let damaged = move |_: &str, cause| {
            StoreError::Invalid(format!("the tag {tag} is damaged ({cause}); set it with `chainload tag`"))
        };
        Self { tag, series: Series::new(Moves { store, head: tag.path() }, damaged) }
    }

    pub async fn head(&self) -> Result<Option<Head>, StoreError> {
        self.series.read(&self.series.files.head, |text| Head::decode(text, self.tag)).await
    }

    pub async fn last_word(&self, head: Head) -> Result<Option<Digest>, StoreError> {
        let Some(known) = head.number else { return Ok(head.digest) };
        Ok(self.series.last_above(known).await?.map_or(head.digest, |it| it.value))
    }

    /// What it has pointed to and since when, newest first. A move to where it was already is none.
    pub async fn changes(&self, head: Head, most: usize) -> Result<Vec<(Option<Digest>, u64)>, StoreError> {
        let (mut changes, mut from) = (Vec::new(), head.number.unwrap_or(0));
        if head.number.is_none() {
            changes.push((head.digest, self.time_of(&self.series.files.head).await?));
        }
        let mut to = self.series.end(from).await?;
        while to > 0 && changes.len() <= most {
            let first = self.series.read_move(from).await?;
            for step in self.series.between(from, to).await?.into_iter().rev().chain(first) {
                changes.pop_if(|(digest, _)| *digest == step.value);
                changes.push(match step.unix_nanos {
                    Some(time) => (step.value, time),
                    None => (step.value, self.time_of(&self.series.files.path(step.number)).await?),
                });
            }
            if first.is_none() && !retrying(|| self.series.files.is_taken(from)).await? {
                break;
            }
            (from, to) =
                (first.and_then(|it| it.follows).map_or(from.saturating_sub(1), |it| it.number), from);
        }
        changes.truncate(most);
        Ok(changes)
    }

    /// Moves the tag, and then asks `confirm`. After any failure the tag is where it was, or else the error says so.
    pub async fn point_to(
        &self,
        digest: Option<Digest>,
        confirm: impl Future<Output = Result<(), StoreError>>,
    ) -> Result<(), StoreError> {
        let head = self.series.files.contend(|| Box::pin(self.try_to_renew_head())).await?;
        let known = head.and_then(|it| it.number).unwrap_or(0);
        let was_absent = head.is_none() && matches!(self.head().await, Ok(None));
        let number = self.series.files.contend(|| self.series.files.take_number(known)).await?;
        let step = self.draft(known, number, digest).await?;
        let moved = async {
            self.series.files.write(number, step.encode()).await?;
            // Our move has shown, so a head that was written by hand since is the later one. If we could not read
            // it before, it may as well be older than this command.
            self.write_head(digest, number, &|_| head.is_some() || was_absent).await?;
            confirm.await
        };
        let Err(failure) = moved.await else { return Ok(()) };
        if let Err(error) = Box::pin(self.take_back(head, was_absent, known, number)).await {
            let cause = format!("{failure}; and then {error}");
            return Err(StoreError::OutcomeUnknown { tag: self.tag.to_string(), cause });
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
                let time = self.time_of(&self.series.files.head).await.ok();
                let Some(number) = self.series.files.take_number(0).await? else { return Ok(None) };
                // While it is as we found it, no rival has made a move with a lower number.
                if self.head().await? != Some(head) {
                    return Ok(None);
                }
                let step = self.draft(0, number, head.digest).await?;
                self.series
                    .files
                    .write(number, Move { unix_nanos: time.or(step.unix_nanos), ..step }.encode())
                    .await?;
                number
            }
        };
        let is_written = self.write_head(head.digest, number, &|now| now != head).await?;
        Ok(is_written.then_some(Some(Head { number: Some(number), ..head })))
    }

    /// Follows move `number` with what came before it, unless another has followed it already.
    async fn take_back(
        &self,
        head: Option<Head>,
        was_absent: bool,
        known: u64,
        number: u64,
    ) -> Result<(), StoreError> {
        let earlier = self.series.between(known, number).await?.pop();
        let is_named = async || {
            Ok::<_, StoreError>(
                unless_unreadable(self.head().await)?.is_some_and(|it| it.number == Some(number)),
            )
        };
        let before = match (earlier, head) {
            _ if was_absent => None,
            (Some(step), _) => step.value,
            (None, Some(head)) => head.digest,
            (None, None) if is_named().await? => None,
            // A head that we could neither read nor write still says it.
            (None, None) => {
                return self.series.files.store.delete_once(&self.series.files.path(number)).await;
            }
        };
        let next = self.series.files.contend(|| self.series.files.take_number(number)).await?;
        if !self.series.between(number, next).await?.is_empty() {
            return Ok(());
        }
        self.series.files.write(next, self.draft(known, next, before).await?.encode()).await?;
        if is_named().await? { self.write_head(before, next, &|_| true).await.map(drop) } else { Ok(()) }
    }

    async fn draft(
        &self,
        known: u64,
        number: u64,
        digest: Option<Digest>,
    ) -> Result<Move<Option<Digest>>, StoreError> {
        let last = async {
            match self.series.between(known, number).await?.pop() {
                None => self.series.read_move(known).await,
                last => Ok(last),
            }
        };
        Ok(Move::after(unless_unreadable(last.await)?.as_ref(), number, digest))
    }

    /// Gives false, and writes nothing, if the head has been written by hand and `is_later` than our move.
    async fn write_head(
        &self,
        digest: Option<Digest>,
        number: u64,
        is_later: &(dyn Fn(Head) -> bool + Sync),
    ) -> Result<bool, StoreError> {
        let (Moves { store, head: path }, text) =
            (&self.series.files, &Head::encode(self.tag, digest, number));
        let attempt = || async move {
            let turn = unless_unreadable(retrying(|| Turn::take_in_bucket(store, path)).await)?;
            let now = unless_unreadable(self.head().await)?;
            if now.is_some_and(|it| it.number.is_none() && is_later(it)) {
                return Ok(Some(false));
            }
            if let Backend::Directory(directory) = &*store.backend {
                let tag = self.tag.clone();
                let is_by_hand_since =
                    move |old: &[u8]| match Head::decode(&String::from_utf8_lossy(old), &tag) {
                        Ok(old) => old.number.is_none() && Some(old) != now,
                        // Its writer has yet to finish.
                        Err(_) => now.is_some(),
                    };
                let is_written = directory.write_unless(&parse_path(path)?, text, is_by_hand_since).await?;
                return store.sync(path).await.map(|()| is_written.then_some(true));
            }
            let Some(turn) = turn else {
                return store.write(path, text.clone().into()).await.map(|()| Some(true));
            };
            let is_overtaken = AtomicBool::new(false);
            let write = || async {
                match turn.write(text.clone().into(), || is_overtaken.store(true, Relaxed)).await {
                    Err(_) if is_overtaken.load(Relaxed) => Ok(None),
                    outcome => outcome.map(|()| Some(true)),
                }
            };
            retrying(write).await
        };
        self.series.files.contend(|| Box::pin(attempt())).await
    }

    async fn time_of(&self, path: &str) -> Result<u64, StoreError> {
        let (objects, path) = (self.series.files.store.objects()?, parse_path(path)?);
        let look = async || objects.head(&path).await.map_err(|it| StoreError::from_objects(&path, it));
        Ok(retrying(look).await?.last_modified.timestamp_nanos_opt().unwrap_or(0).max(0) as u64)
    }
}
