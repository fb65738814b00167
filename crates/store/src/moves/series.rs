//! Which of an entry's moves count.
//!
//! The head is believed. A writer names its move there only if the next number was still free once that move had landed.
//! So every later writer has seen it, and a higher move counts only if it descends from it. Any other comes from another
//! history: a copy of another store, or what a writer's stale view hid from it. Rivals may name the same forerunner.
//!
//! A move by 55530738 names none, so above the head nothing tells whether it was made here. That is an error.

use std::{collections::BTreeSet, marker::PhantomData, ops::ControlFlow};

use object_store::ObjectStoreExt;

use super::{
    Moves,
    format::{Move, Value},
};
use crate::{StoreError, layout::parse_path, retry::retrying};

/// Makes the error for a file that cannot be decoded, from its path and the cause.
type Damaged<'a> = Box<dyn Fn(&str, String) -> StoreError + Send + Sync + 'a>;

pub struct Series<'a, V> {
    pub files: Moves<'a>,
    /// Not so for the tags of earlier releases, where a move counts unless the store contradicts it.
    pub has_seen_head: bool,
    damaged: Damaged<'a>,
    values: PhantomData<V>,
}

impl<'a, V: Value> Series<'a, V> {
    pub fn new(files: Moves<'a>, damaged: impl Fn(&str, String) -> StoreError + Send + Sync + 'a) -> Self {
        Self { files, has_seen_head: true, damaged: Box::new(damaged), values: PhantomData }
    }

    /// The number in a head that holds nothing else.
    pub async fn start(&self) -> Result<Option<u64>, StoreError> {
        let decode = |text: &str| text.trim().parse::<u32>().map(u64::from).map_err(|it| it.to_string());
        self.read(&self.files.head, decode).await
    }

    pub async fn set_start(&self, number: u64) -> Result<(), StoreError> {
        retrying(|| self.files.write_at(&self.files.head, format!("{number}\n"))).await
    }

    /// The number of the last move and what it set, given that move `known` was made.
    pub async fn last_from(&self, known: u64) -> Result<Option<(u64, V)>, StoreError> {
        match self.last_above(known).await? {
            None if known > 0 => {
                let path = self.files.path(known);
                self.read(&path, |text| V::decode(text.trim()))
                    .await?
                    .ok_or(StoreError::Missing(path))
                    .map(|value| Some((known, value)))
            }
            last => Ok(last.map(|it| (it.number, it.value))),
        }
    }

    /// The last move that counts, if that is above `known`.
    pub async fn last_above(&self, known: u64) -> Result<Option<Move<V>>, StoreError> {
        let mut moves = self.between(known, self.end(known).await?).await?;
        if let Some(undated) = moves.iter().find(|it| it.unix_nanos.is_none()) {
            let cause = "a move that has no date may have been copied from another store".into();
            return Err((self.damaged)(&self.files.path(undated.number), cause));
        }
        Ok(moves.pop())
    }

    /// Shows each move that counts, and its time, from the last to the first.
    pub async fn walk_back(
        &self,
        known: u64,
        mut visit: impl FnMut(Move<V>, u64) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>, StoreError> {
        let (mut from, mut to) = (known, self.end(known).await?);
        loop {
            let first = unless_unreadable(self.read_move(from).await)?;
            let is_last = from == 0 || first.is_none() && !retrying(|| self.files.is_taken(from)).await?;
            let next =
                first.as_ref().and_then(|it| it.follows).map_or(from.saturating_sub(1), |it| it.number);
            for step in self
                .scan(from, to, self.has_seen_head && from == known)
                .await?
                .0
                .into_iter()
                .rev()
                .chain(first)
            {
                let time = match step.unix_nanos {
                    Some(time) => time,
                    None => self.time_of(&self.files.path(step.number)).await?,
                };
                if visit(step, time).is_break() {
                    return Ok(ControlFlow::Break(()));
                }
            }
            if is_last {
                return Ok(ControlFlow::Continue(()));
            }
            (from, to) = (next, from);
        }
    }

    pub async fn time_of(&self, path: &str) -> Result<u64, StoreError> {
        let (objects, path) = (self.files.store.objects()?, parse_path(path)?);
        let look = async || objects.head(&path).await.map_err(|it| StoreError::from_objects(&path, it));
        Ok(retrying(look).await?.last_modified.timestamp_nanos_opt().unwrap_or(0).max(0) as u64)
    }

    /// The moves strictly between two numbers that count if the lower does, in order.
    pub async fn between(&self, low: u64, high: u64) -> Result<Vec<Move<V>>, StoreError> {
        let (own, damage) = self.readable_between(low, high).await?;
        damage.map_or(Ok(own), Err)
    }

    /// The same, and why a move after the last of them cannot be read. A later move mends a damaged one.
    pub async fn readable_between(
        &self,
        low: u64,
        high: u64,
    ) -> Result<(Vec<Move<V>>, Option<StoreError>), StoreError> {
        self.scan(low, high, self.has_seen_head).await
    }

    /// Unless `is_head`, a rival may have passed over move `low`.
    pub async fn scan(
        &self,
        low: u64,
        high: u64,
        is_head: bool,
    ) -> Result<(Vec<Move<V>>, Option<StoreError>), StoreError> {
        let (mut own, mut foreign, mut damage) = (Vec::<Move<V>>::new(), BTreeSet::new(), None);
        for number in low + 1..high {
            let step = match self.read_move(number).await {
                Ok(None) => continue,
                Ok(Some(step)) => step,
                Err(error) if error.is_permanent() => {
                    damage = Some(error);
                    continue;
                }
                Err(error) => return Err(error),
            };
            let counts = match step.follows {
                None => true,
                Some(named) if own.iter().rev().any(|it| it.id() == named) => true,
                Some(named) if foreign.contains(&named.number) || is_head && named.number < low => false,
                Some(named) => match self.read_move(named.number).await {
                    Ok(Some(found)) => found.id() == named,
                    Ok(None) => !is_head || named.number == low,
                    Err(error) if error.is_permanent() => true,
                    Err(error) => return Err(error),
                },
            };
            if counts {
                own.push(step);
                damage = None;
            } else {
                foreign.insert(number);
            }
        }
        Ok((own, damage))
    }

    /// The first number above `known` that is free.
    pub async fn end(&self, known: u64) -> Result<u64, StoreError> {
        Ok(retrying(|| self.files.last_taken(known)).await? + 1)
    }

    pub async fn read_move(&self, number: u64) -> Result<Option<Move<V>>, StoreError> {
        if number == 0 {
            return Ok(None);
        }
        let path = self.files.path(number);
        match self.read(&path, |text| Move::decode(text, number)).await {
            Err(error) if retrying(|| self.files.is_absent(&path, &error)).await? => Ok(None),
            found => found,
        }
    }

    pub async fn read<T>(
        &self,
        path: &str,
        decode: impl Fn(&str) -> Result<T, String>,
    ) -> Result<Option<T>, StoreError> {
        let decode =
            |bytes: &[u8]| decode(&String::from_utf8_lossy(bytes)).map_err(|it| (self.damaged)(path, it));
        match retrying(|| Box::pin(self.files.store.read_decoded(path, V::MAX_FILE_BYTES, decode))).await {
            Err(StoreError::Missing(_)) => Ok(None),
            found => found.map(Some),
        }
    }
}

/// A damaged or denied file must not keep an entry from being set.
pub fn unless_unreadable<T>(read: Result<Option<T>, StoreError>) -> Result<Option<T>, StoreError> {
    read.or_else(|error| if error.is_permanent() { Ok(None) } else { Err(error) })
}
