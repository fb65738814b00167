//! How the fleet's one [`Budget`] for storage is shared among all the versions that are being read. It does no I/O.
//!
//! A [`Schedule`] keeps account of what each version has read. `turns.rs` says which versions read at all, `order.rs` how
//! many readers each gets, and `width.rs` how many one version can keep busy. All of it is rebuilt within a second or two.

mod order;
mod turns;
mod width;

use std::{collections::BTreeMap, time::Duration};

use self::{
    order::Job,
    turns::{Taker, Turn},
    width::Width,
};

/// Each change of share costs its version a new plan, so progress alone is acted on no more often.
const REVIEW: Duration = Duration::from_millis(500);
/// A version may end this far beyond its floor, so that small ones which come later need not wait for it.
const LEEWAY: f64 = 1.03;
/// Versions that come within this time have waited alike. A large one's manifest takes longer, and so does its last chunk's way round.
const TOGETHER: Duration = Duration::from_secs(2);
/// A version that has had readers for this long, and no chunk, would make no better use of more.
const STALLED: Duration = Duration::from_secs(5);
/// Reading may be this far ahead of the cap before a new version waits.
const BURST: Duration = Duration::from_secs(1);
/// Less than a load's backstop waits, while it has reason to hope.
const MAX_DEBT: Duration = Duration::from_secs(120);

/// What may be asked of storage, by the whole fleet or for one version.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Budget {
    pub readers: u32,
    pub bytes_per_second: Option<u64>,
}

/// What a version needs of storage.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Demand {
    /// Those that wait for it.
    pub servers: u32,
    /// That nobody holds yet. With none left, it only says what was read.
    pub left_bytes: u64,
    /// From storage, so far.
    pub read_bytes: u64,
    /// The most that could be reading it now.
    pub readers: u32,
    /// One reader could have all of it in flight at once.
    pub is_brief: bool,
    /// Those that have been granted reads of it, and have yet to end them. That follows its share, but late.
    pub reading: u32,
}

pub struct Schedule<K> {
    versions: BTreeMap<K, Version>,
    /// For all versions, ever. It is the schedule's clock, so nobody need know how fast storage is.
    read_bytes: u64,
    /// Read beyond the cap. A reader pays for a chunk only after it has begun it, and so never for its last.
    debt_bytes: f64,
    width: Width,
    reviewed: Duration,
    is_due: bool,
}

struct Version {
    demand: Demand,
    /// The schedule's `read_bytes` when it came, or the last that came with it.
    came: u64,
    since: Duration,
    /// The most that has been left to read since then, of all versions. In any order, somebody waits for that much.
    floor: u64,
    /// When it last read a chunk, or had no turn.
    progressed: Duration,
    turn: Turn,
    usage: width::Usage,
    told: Option<Budget>,
}

impl<K> Default for Schedule<K> {
    fn default() -> Self {
        let (versions, read_bytes, debt_bytes, width, reviewed, is_due) = Default::default();
        Self { versions, read_bytes, debt_bytes, width, reviewed, is_due }
    }
}

impl<K: Ord + Copy> Schedule<K> {
    pub fn set_demand(&mut self, key: K, demand: Option<Demand>, now: Duration) {
        let Some(demand) = demand else { return self.is_due |= self.versions.remove(&key).is_some() };
        let (came, turn) = (self.read_bytes, Turn::new(now));
        if !demand.is_brief && !self.versions.contains_key(&key) {
            self.versions.values_mut().filter(|it| now < it.since + TOGETHER).for_each(|it| it.came = came);
        }
        let new = || Version {
            demand,
            came,
            since: now,
            floor: 0,
            progressed: now,
            turn,
            usage: width::Usage::default(),
            told: None,
        };
        let version = self.versions.entry(key).or_insert_with(new);
        let old = std::mem::replace(&mut version.demand, demand);
        let read = demand.read_bytes.saturating_sub(old.read_bytes);
        if read > 0 {
            version.progressed = now;
        }
        version.usage.bytes += read as f64;
        self.read_bytes = self.read_bytes.saturating_add(read);
        self.debt_bytes += read as f64;
        let shape = |it: Demand| (it.readers, it.is_brief, it.left_bytes == 0);
        self.is_due |= version.told.is_none()
            || shape(old) != shape(demand)
            || (old.reading > 0 && demand.reading == 0 && !version.turn.is_on());
    }

    pub fn len(&self) -> usize {
        self.versions.len()
    }

    pub fn is_empty(&self) -> bool {
        self.versions.is_empty()
    }

    /// Whether it has nothing to share, and nothing to remember.
    pub fn is_idle(&self) -> bool {
        self.is_empty() && self.debt_bytes == 0.0
    }

    pub fn is_due(&self, now: Duration) -> bool {
        self.is_due || self.reviewed + REVIEW <= now
    }

    /// Shares out the `whole`, and returns the shares that have changed. A version with no readers must wait.
    pub fn review(&mut self, whole: Budget, now: Duration) -> Vec<(K, Budget)> {
        let seconds = (now - std::mem::replace(&mut self.reviewed, now)).as_secs_f64();
        self.is_due = false;
        let cap = whole.bytes_per_second.unwrap_or(0) as f64;
        self.debt_bytes = (self.debt_bytes - cap * seconds).clamp(0.0, cap * MAX_DEBT.as_secs_f64());
        let is_in_debt = self.debt_bytes > cap * BURST.as_secs_f64();

        let mut all = Vec::from_iter(self.versions.iter_mut().filter(|(_, it)| it.demand.left_bytes > 0));
        let left = all.iter().fold(0, |sum: u64, (_, it)| sum.saturating_add(it.demand.left_bytes));
        all.iter_mut().for_each(|(_, it)| it.floor = it.floor.max(left));
        all.iter_mut().filter(|(_, it)| !it.turn.is_on()).for_each(|(_, it)| it.progressed = now);
        let lasting = all.iter_mut().filter(|(_, it)| !it.demand.is_brief);
        let usages = lasting.map(|(_, it)| (&mut it.usage, it.demand.reading));
        let width = self.width.review(usages, whole.readers, seconds);
        let job = |it: &Version| {
            if it.progressed + STALLED < now {
                // It goes last, with one reader and any that nobody else can use.
                return Job { demand: Demand { servers: 0, ..it.demand }, deadline: f64::INFINITY };
            }
            let waited = self.read_bytes - it.came;
            Job { demand: it.demand, deadline: it.floor as f64 * LEEWAY - waited as f64 }
        };
        let mut takers =
            Vec::from_iter(all.iter_mut().map(|(_, it)| Taker { demand: it.demand, turn: &mut it.turn }));
        let room = turns::deal(&mut takers, whole.readers, is_in_debt, now);
        let on = all.iter().filter(|(_, it)| it.turn.is_on()).map(|(_, it)| job(it));
        let readers = order::deal(&Vec::from_iter(on), room, width);
        let mut shares = with_rates(&readers, whole).into_iter();
        let none = Budget { readers: 0, bytes_per_second: whole.bytes_per_second.and(Some(0)) };
        let tell = |(&key, version): (&K, &mut Version)| {
            let share = if version.turn.is_on() { shares.next()? } else { none };
            (version.told.replace(share) != Some(share)).then_some((key, share))
        };
        all.into_iter().filter_map(tell).collect()
    }
}

fn with_rates(readers: &[u32], whole: Budget) -> Vec<Budget> {
    let (count, used) = (readers.len() as u32, readers.iter().sum::<u32>());
    // Half of a cap is shared equally, so that a lone load beside a mass restart still gets on.
    let rate = |total: u64, readers: u32| {
        let [total, readers, count, used] =
            [total, readers.into(), count.into(), used.into()].map(u128::from);
        ((total / count + total * readers / used) / 2) as u64
    };
    // What nobody can use yet is there for whoever comes.
    let spare = whole.readers.saturating_sub(used) / count.max(1);
    let budget = |&readers: &u32| Budget {
        readers: readers + spare,
        bytes_per_second: whole.bytes_per_second.map(|it| rate(it, readers)),
    };
    readers.iter().map(budget).collect()
}
