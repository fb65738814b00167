//! Which of an entry's moves count.
//!
//! The head is believed. A higher move counts unless it comes from another history: it names a forerunner that is not
//! the one which the store has under that number, or one that does not count. What cannot be read contradicts nothing,
//! and rivals may name the same forerunner. A move by 55530738 names none, and counts unless that build cannot have won
//! its number here.

use std::{collections::BTreeMap, marker::PhantomData};

use super::{
    Moves,
    format::{Move, Value},
};
use crate::{StoreError, retry::retrying};

/// Makes the error for a file that cannot be decoded, from its path and the cause.
type Damaged<'a> = Box<dyn Fn(&str, String) -> StoreError + Send + Sync + 'a>;

pub struct Series<'a, V> {
    pub files: Moves<'a>,
    damaged: Damaged<'a>,
    values: PhantomData<V>,
}

impl<'a, V: Value> Series<'a, V> {
    pub fn new(files: Moves<'a>, damaged: impl Fn(&str, String) -> StoreError + Send + Sync + 'a) -> Self {
        Self { files, damaged: Box::new(damaged), values: PhantomData }
    }

    /// The last move that counts, if that is above `known`.
    pub async fn last_above(&self, known: u64) -> Result<Option<Move<V>>, StoreError> {
        Ok(self.between(known, self.end(known).await?).await?.pop())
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
        let (mut own, mut foreign, mut damage) = (Vec::new(), BTreeMap::new(), None);
        for number in low + 1..high {
            match self.read_move(number).await {
                Ok(None) => {}
                Ok(Some(step)) if self.is_foreign(&step, low, &foreign).await? => {
                    _ = foreign.insert(number, step)
                }
                Ok(Some(step)) => {
                    own.push(step);
                    damage = None;
                }
                Err(error) if error.is_permanent() => damage = Some(error),
                Err(error) => return Err(error),
            }
        }
        Ok((own, damage))
    }

    async fn is_foreign(
        &self,
        step: &Move<V>,
        low: u64,
        foreign: &BTreeMap<u64, Move<V>>,
    ) -> Result<bool, StoreError> {
        if step.unix_nanos.is_none() {
            return Ok(retrying(|| self.files.not_won_by_earlier_builds()).await?.contains(&step.number));
        }
        let Some(named) = step.follows else { return Ok(false) };
        let read = |number| async move { unless_unreadable(self.read_move(number).await) };
        Ok(match foreign.get(&named.number) {
            None => read(named.number).await?.is_some_and(|it| it.id() != named),
            // A backup that is copied over the folder brings back an old `@turn` too. That must not cost every move since.
            Some(undated @ Move { unix_nanos: None, .. }) => {
                undated.id() != named || read(low).await?.is_some_and(|it| it.unix_nanos > step.unix_nanos)
            }
            Some(_) => true,
        })
    }

    /// The first number above `known` that is free.
    pub async fn end(&self, known: u64) -> Result<u64, StoreError> {
        Ok(retrying(|| self.files.last_taken(known)).await? + 1)
    }

    pub async fn read_move(&self, number: u64) -> Result<Option<Move<V>>, StoreError> {
        if number == 0 {
            return Ok(None);
        }
        match self.read(&self.files.path(number), |text| Move::decode(text, number)).await {
            Err(error) if self.files.may_mean_absent(&error) => Ok(None),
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
