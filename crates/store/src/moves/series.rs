//! Which of an entry's moves count.
//!
//! The head names a move that stands, so a higher move counts only if it descends from that one. Any other comes from
//! another history: a copy of another store, or what a writer's stale view hid from it. The head has a copy of its move,
//! which stands in for a lost file. A backup may have a head whose number was not even taken when its files were listed.
//! The highest move below it then takes its place.
//!
//! A move by 55530738 names no forerunner, so above the head nothing tells whether it was made here. That is an error.

use std::{collections::BTreeSet, ops::ControlFlow, time::Duration};

use object_store::ObjectStoreExt;
use parking_lot::Mutex;

use super::{
    Moves, fenced,
    format::{Move, Value, decode_head, decode_numbers, unix_nanos},
};
use crate::{StoreError, layout::parse_path, retry::retrying};

/// Further below the head, it is as quick to search upwards from the first move.
const MAX_MOVES_BEHIND: usize = 100;
/// For one of two rivals to settle a fenced move. After that both count as dead.
const FENCE_PATIENCE: Duration = Duration::from_secs(5);
const FIRST_PAUSE: Duration = Duration::from_millis(20);

/// Makes the error for a file that cannot be decoded, from its path and the cause.
type Damaged<'a> = Box<dyn Fn(&str, String) -> StoreError + Send + Sync + 'a>;

pub struct Series<'a, V> {
    pub files: Moves<'a>,
    /// Not so for the tags of earlier releases, where a move counts unless the store contradicts it.
    pub has_seen_head: bool,
    /// From the head that was last read.
    copy: Mutex<Option<Move<V>>>,
    damaged: Damaged<'a>,
}

/// The end of a series.
pub struct Last<V> {
    /// The head's move, or the one that takes its place.
    pub known: u64,
    /// The last that counts and can be read.
    pub step: Option<Move<V>>,
    /// Why a later one cannot be read.
    pub trouble: Option<StoreError>,
    /// The later numbers that are taken, and have no move.
    pub gaps: Vec<u64>,
}

impl<V> Last<V> {
    pub fn number(&self) -> u64 {
        self.step.as_ref().map_or(0, |it| it.number)
    }
}

impl<'a, V: Value> Series<'a, V> {
    pub fn new(files: Moves<'a>, damaged: impl Fn(&str, String) -> StoreError + Send + Sync + 'a) -> Self {
        Self { files, has_seen_head: true, copy: Mutex::default(), damaged: Box::new(damaged) }
    }

    /// The head's number.
    pub async fn start(&self) -> Result<Option<u64>, StoreError> {
        let (number, copy) = self.read(&self.files.head, decode_head).await?.unzip();
        *self.copy.lock() = copy.flatten();
        Ok(number)
    }

    pub(super) async fn set_start(&self, step: &Move<V>) -> Result<(), StoreError> {
        retrying(|| self.files.write_at(&self.files.head, step.encode_head())).await
    }

    /// Due before the head is replaced, since it may have the only copy of its move.
    pub(super) async fn mend(&self) -> Result<(), StoreError> {
        let Some(step) = self.copy.lock().clone() else { return Ok(()) };
        let path = self.files.path(step.number);
        if matches!(self.read(&path, |_| Ok(())).await, Ok(None))
            && retrying(|| self.files.is_taken(step.number)).await?
        {
            self.files.write(step.number, step.encode()).await?;
        }
        Ok(())
    }

    /// The move that a reader goes by, given the head's number. If the last is fenced, a rival may be about to pass over
    /// it, so that is waited for. If none does, the next writer will follow it too.
    pub async fn current(&self, head: u64) -> Result<Option<Move<V>>, StoreError> {
        let mut waited = Duration::ZERO;
        loop {
            let Last { known, step, trouble, .. } = self.last(head, None).await?;
            trouble.map_or(Ok(()), Err)?;
            if step.as_ref().map_or(0, |it| it.number) < head
                && (step.is_none()
                    || self.files.store.may_be_stale()
                    || retrying(|| self.files.is_taken(head)).await?)
            {
                return Err(StoreError::Missing(self.files.path(head)));
            }
            match step {
                Some(it)
                    if it.number > known
                        && waited < FENCE_PATIENCE
                        && self.has_new_fence(it.number).await? => {}
                step => return Ok(step),
            }
            let pause = waited.clamp(FIRST_PAUSE, FENCE_PATIENCE / 5);
            tokio::time::sleep(pause).await;
            waited += pause;
        }
    }

    /// Its time only spares readers a wait that cannot help.
    async fn has_new_fence(&self, number: u64) -> Result<bool, StoreError> {
        let path = self.files.path(fenced(number));
        match self.read(&path, |text| Ok(decode_numbers(text.lines()).first().copied())).await {
            Err(StoreError::Damaged { .. }) => Ok(false),
            time => Ok(time?
                .flatten()
                .is_some_and(|it| unix_nanos().saturating_sub(it) < FENCE_PATIENCE.as_nanos() as u64)),
        }
    }

    /// Among the moves below `end`, or else among all.
    pub(super) async fn last(&self, head: u64, end: Option<u64>) -> Result<Last<V>, StoreError> {
        let mut base = Last { known: 0, step: None, trouble: None, gaps: Vec::new() };
        for number in (1..=head).rev().take(MAX_MOVES_BEHIND) {
            match self.read_move(number).await {
                Ok(None) => continue,
                Ok(step) => base.step = step,
                Err(error) if error.is_permanent() => _ = base.trouble.get_or_insert(error),
                Err(error) => return Err(error),
            }
            base.known = base.known.max(number);
            if base.step.is_some() || matches!(base.trouble, Some(StoreError::Denied { .. })) {
                break;
            }
        }
        let later = self.above(base.known, end).await?;
        Ok(match later.step {
            None => Last { trouble: later.trouble.or(base.trouble), gaps: later.gaps, ..base },
            Some(_) => later,
        })
    }

    /// The same among the moves above `known`.
    pub async fn above(&self, known: u64, end: Option<u64>) -> Result<Last<V>, StoreError> {
        let end = if let Some(end) = end { end } else { self.end(known).await? };
        let Scan { mut moves, damage, gaps } = self.scan(known, end, self.has_seen_head).await?;
        let undated = Vec::from_iter(moves.extract_if(.., |it| it.unix_nanos.is_none()));
        let cause = || "a move that has no date may have been copied from another store".into();
        let doubt = undated.first().map(|it| (self.damaged)(&self.files.path(it.number), cause()));
        Ok(Last { known, step: moves.pop(), trouble: damage.or(doubt), gaps })
    }

    /// Shows each move that has counted, and its time, from move `top` to the first. `on_damage` is told why one cannot
    /// be read.
    pub async fn walk_back(
        &self,
        top: u64,
        on_damage: impl Fn(StoreError) -> Result<(), StoreError>,
        mut visit: impl FnMut(Move<V>, u64) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>, StoreError> {
        let (mut number, mut is_named) = (top, true);
        while number > 0 {
            let step = match self.read_move(number).await {
                Ok(None) if !retrying(|| self.files.is_taken(number)).await? => break,
                Err(error) if error.is_permanent() => on_damage(error).map(|()| None)?,
                found => found?,
            };
            let named = step.as_ref().and_then(|it| it.follows).map(|it| it.number);
            // Until 0.4.0, a writer passed over its rival with no fence, and both moves counted.
            let rivals = self.scan(named.unwrap_or(number), number, false).await?;
            rivals.damage.map_or(Ok(()), &on_damage)?;
            for step in step.into_iter().chain(rivals.moves.into_iter().rev()) {
                if !(is_named && step.number == number) && self.files.is_fenced(step.number).await? {
                    continue;
                }
                let time = match step.unix_nanos {
                    Some(time) => time,
                    None => self.time_of(&self.files.path(step.number)).await?,
                };
                if visit(step, time).is_break() {
                    return Ok(ControlFlow::Break(()));
                }
            }
            (number, is_named) = (named.unwrap_or(number - 1), named.is_some());
        }
        Ok(ControlFlow::Continue(()))
    }

    pub async fn time_of(&self, path: &str) -> Result<u64, StoreError> {
        let (objects, path) = (self.files.store.objects()?, parse_path(path)?);
        let look = async || objects.head(&path).await.map_err(|it| StoreError::from_objects(&path, it));
        Ok(retrying(look).await?.last_modified.timestamp_nanos_opt().unwrap_or(0).max(0) as u64)
    }

    /// The moves strictly between two numbers that count if the lower does. Unless `is_head`, a rival may have passed over
    /// move `low`.
    pub async fn scan(&self, low: u64, high: u64, is_head: bool) -> Result<Scan<V>, StoreError> {
        let mut found = Scan { moves: Vec::<Move<V>>::new(), damage: None, gaps: Vec::new() };
        let mut foreign = BTreeSet::new();
        for number in low + 1..high {
            let judged = async {
                let Some(step) = self.read_move(number).await? else { return Ok(None) };
                let counts = match step.follows {
                    None => true,
                    Some(named) if found.moves.iter().rev().any(|it| it.id() == named) => true,
                    Some(named) if foreign.contains(&named.number) || is_head && named.number < low => false,
                    Some(named) => match self.read_move(named.number).await {
                        Ok(Some(earlier)) => earlier.id() == named,
                        Ok(None) => !is_head || named.number == low,
                        Err(StoreError::Invalid(_) | StoreError::Damaged { .. }) => true,
                        Err(error) => return Err(error),
                    },
                };
                Ok(Some((step, counts)))
            };
            match judged.await {
                Ok(None) => found.gaps.push(number),
                Ok(Some((_, false))) => _ = foreign.insert(number),
                Ok(Some((step, true))) => {
                    found.moves.push(step);
                    (found.damage, found.gaps) = (None, Vec::new());
                }
                Err(error) if error.is_permanent() => found.damage = Some(error),
                Err(error) => return Err(error),
            }
        }
        Ok(found)
    }

    /// The first number above `known` that is free.
    pub async fn end(&self, known: u64) -> Result<u64, StoreError> {
        Ok(retrying(|| self.files.last_taken(known)).await? + 1)
    }

    pub(super) async fn read_move(&self, number: u64) -> Result<Option<Move<V>>, StoreError> {
        if number == 0 {
            return Ok(None);
        }
        let found = self.read(&self.files.path(number), |text| Move::decode(text, number)).await?;
        let copy = self.copy.lock().clone().filter(|it| it.number == number && found.is_none());
        Ok(if copy.is_some() && retrying(|| self.files.is_taken(number)).await? { copy } else { found })
    }

    /// `None` only if the file is shown to be absent.
    pub async fn read<T>(
        &self,
        path: &str,
        decode: impl Fn(&str) -> Result<T, String>,
    ) -> Result<Option<T>, StoreError> {
        let decode =
            |bytes: &[u8]| decode(&String::from_utf8_lossy(bytes)).map_err(|it| (self.damaged)(path, it));
        match retrying(|| Box::pin(self.files.store.read_decoded(path, V::MAX_FILE_BYTES, decode))).await {
            Err(StoreError::Missing(_)) => Ok(None),
            Err(StoreError::Denied { .. }) if !retrying(|| self.files.exists(path)).await? => Ok(None),
            found => found.map(Some),
        }
    }
}

pub struct Scan<V> {
    /// In order.
    pub moves: Vec<Move<V>>,
    /// Why a move after the last of them cannot be read. A later move mends a damaged one.
    pub damage: Option<StoreError>,
    gaps: Vec<u64>,
}

/// A damaged or denied file must not keep an entry from being set.
pub fn unless_unreadable<T>(read: Result<Option<T>, StoreError>) -> Result<Option<T>, StoreError> {
    read.or_else(|error| if error.is_permanent() { Ok(None) } else { Err(error) })
}
