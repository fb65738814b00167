//! How the fleet's one [`Budget`] for storage is shared among all the versions that are being read. It does no I/O.
//!
//! A [`Schedule`] keeps account of what each version has read. `turns.rs` says which versions read at all, `order.rs` how
//! many readers each gets, `width.rs` how many one version can keep busy, and `slots.rs` when those may begin. `bucket.rs`
//! pays for their reads under a cap. All of it is rebuilt within a second or two.

mod bucket;
mod order;
mod slots;
mod turns;
mod width;

use std::{collections::BTreeMap, time::Duration};

use self::{
    bucket::Bucket,
    order::Job,
    slots::Claim,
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
/// While servers wait for storage, prefetches have one part in this many of it, so that a rollout ends on a busy fleet too.
const PREFETCH_SHARE: u32 = 10;

/// What may be asked of storage, by the whole fleet.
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
    /// They only prefetch it.
    pub is_prefetch: bool,
    /// That nobody holds yet. With none left, it only says what was read.
    pub left_bytes: u64,
    /// From storage, so far.
    pub read_bytes: u64,
    /// The same under a cap, but at each chunk's true size, and with what was read without a grant.
    pub drawn_bytes: u64,
    /// The most that could be reading it now.
    pub readers: u32,
    /// One reader could have all of it in flight at once.
    pub is_brief: bool,
    /// Those that have been granted reads of it, and have yet to end them. That follows its share, but late.
    pub reading: u32,
    /// Those of them that will be granted no more.
    pub leaving: u32,
}

/// What a version is given.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Readers {
    /// How many its plans are to name. With none it must wait.
    pub share: u32,
    /// The most that may be reading at once, with those that are leaving.
    pub slots: u32,
}

pub struct Schedule<K> {
    versions: BTreeMap<K, Version>,
    /// For all versions, ever. It is the schedule's clock, so nobody need know how fast storage is.
    read_bytes: u64,
    bucket: Bucket<K>,
    width: Width,
    reviewed: Duration,
    is_due: bool,
    /// Some version waits for a turn or a slot.
    is_short: bool,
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
    /// When it last read a chunk, or had nobody reading.
    delivered: Duration,
    turn: Turn,
    usage: width::Usage,
    told: Option<Readers>,
    /// Its share of the cap, while all want theirs.
    weight: f64,
}

impl<K> Default for Schedule<K> {
    fn default() -> Self {
        let (versions, read_bytes, bucket, width, reviewed, is_due, is_short) = Default::default();
        Self { versions, read_bytes, bucket, width, reviewed, is_due, is_short }
    }
}

impl<K: Ord + Copy> Schedule<K> {
    pub fn set_demand(&mut self, key: K, demand: Option<Demand>, now: Duration) {
        let Some(demand) = demand else {
            self.bucket.withdraw(key);
            return self.is_due |= self.versions.remove(&key).is_some();
        };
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
            delivered: now,
            turn,
            usage: width::Usage::default(),
            told: None,
            weight: 1.0,
        };
        let version = self.versions.entry(key).or_insert_with(new);
        let old = std::mem::replace(&mut version.demand, demand);
        let read = demand.read_bytes.saturating_sub(old.read_bytes);
        if read > 0 {
            version.progressed = now;
            version.turn.handle_chunk();
        }
        if read > 0 || old.reading == 0 {
            version.delivered = now;
        }
        self.bucket.handle_drawn(demand.drawn_bytes.saturating_sub(old.drawn_bytes), now);
        version.usage.bytes += read as f64;
        self.read_bytes = self.read_bytes.saturating_add(read);
        let shape = |it: Demand| (it.readers, it.is_brief, it.is_prefetch, it.left_bytes == 0);
        let lacks_slots = |told: Readers| told.slots < version.claim(told.share, now).needed();
        self.is_due |= version.told.is_none_or(|it| old.leaving < demand.leaving && lacks_slots(it))
            || shape(old) != shape(demand)
            || (self.is_short && demand.leaving < old.leaving);
    }

    pub fn len(&self) -> usize {
        self.versions.len()
    }

    pub fn is_empty(&self) -> bool {
        self.versions.is_empty()
    }

    /// Whether it has nothing to share, and nothing to remember.
    pub fn is_idle(&self) -> bool {
        self.is_empty() && self.bucket.is_idle()
    }

    pub fn is_due(&self, now: Duration) -> bool {
        self.is_due || self.reviewed + REVIEW <= now
    }

    /// The version would like to grant so many more bytes. That replaces any order that it has open.
    pub fn order(&mut self, key: K, bytes: u64, now: Duration) {
        self.versions.get(&key).inspect(|it| self.bucket.order(key, bytes, it.weight, now));
    }

    /// Returns the orders that the cap now covers. It is due often, and after each order.
    pub fn pay(&mut self, bytes_per_second: f64, now: Duration) -> Vec<(K, u64)> {
        self.bucket.pay(bytes_per_second, |key| self.versions[&key].is_stalled(now), now)
    }

    /// Shares out so many readers, and returns what has changed.
    pub fn review(&mut self, budget: u32, now: Duration) -> Vec<(K, Readers)> {
        let seconds = (now - std::mem::replace(&mut self.reviewed, now)).as_secs_f64();
        self.is_due = false;
        let mut all = Vec::from_iter(self.versions.iter_mut().filter(|(_, it)| it.demand.left_bytes > 0));
        let left = all.iter().fold(0, |sum: u64, (_, it)| sum.saturating_add(it.demand.left_bytes));
        for (key, it) in &mut all {
            it.floor = it.floor.max(left);
            if !it.turn.is_on() || (it.demand.reading == 0 && self.bucket.is_waiting(**key)) {
                it.progressed = now;
            }
        }
        let lasting = all.iter_mut().filter(|(_, it)| !it.demand.is_brief);
        let usages = lasting.map(|(_, it)| (&mut it.usage, it.demand.reading));
        let width = self.width.review(usages, budget, seconds);
        // An adapter is gone before a rollout's readers would have stopped.
        let is_urgent = |it: &Version| !it.demand.is_prefetch && !it.demand.is_brief && !it.is_stalled(now);
        let for_rollouts =
            if all.iter().any(|(_, it)| is_urgent(it)) { (budget / PREFETCH_SHARE).max(1) } else { budget };
        let taken = all.iter().map(|(_, it)| it.claim(it.turn.is_on().into(), now).taken());
        let free = taken.fold(budget * 2, u32::saturating_sub);
        let mut takers =
            Vec::from_iter(all.iter_mut().map(|(_, it)| Taker { demand: it.demand, turn: &mut it.turn }));
        let mut room = turns::deal(&mut takers, budget, free, for_rollouts, now);

        let must_yield = all.iter().any(|(_, it)| it.turn.is_on() && is_urgent(it));
        let (on, off): (Vec<_>, Vec<_>) = all.into_iter().partition(|(_, it)| it.turn.is_on());
        let (yielding, others): (Vec<_>, Vec<_>) =
            on.into_iter().partition(|(_, it)| must_yield && it.demand.is_prefetch);
        let usable = yielding.iter().fold(0, |sum: u32, (_, it)| sum.saturating_add(it.demand.readers));
        let kept = (budget / PREFETCH_SHARE).min(usable).min(room.saturating_sub(others.len() as u32));
        let kept = kept.max(yielding.len() as u32);
        room = room.saturating_sub(kept);

        let mut shares = Vec::from_iter(off.into_iter().map(|(key, it)| (key, it, 0)));
        for (class, room, weight) in [(yielding, kept, 1), (others, room, PREFETCH_SHARE - 1)] {
            let jobs = Vec::from_iter(class.iter().map(|(_, it)| it.job(self.read_bytes, now)));
            let readers = order::deal(&jobs, room, width);
            let (count, used) = (readers.len() as u32, readers.iter().sum::<u32>());
            for ((key, it), readers) in class.into_iter().zip(readers) {
                // Half of a cap is shared equally, so that a lone load beside a mass restart still gets on.
                it.weight =
                    f64::from(weight) * (1.0 / f64::from(count) + f64::from(readers) / f64::from(used));
                // What nobody can use yet is there for whoever comes.
                shares.push((key, it, readers + room.saturating_sub(used) / count));
            }
        }
        shares.sort_by_key(|it| it.0);
        let claims = Vec::from_iter(shares.iter().map(|(_, it, share)| it.claim(*share, now)));
        let slots = slots::deal(&claims, budget);
        self.is_short = claims.iter().zip(&slots).any(|(it, &slots)| it.share == 0 || slots < it.needed());
        let tell = |((&key, it, share), slots): ((&K, &mut Version, u32), u32)| {
            let readers = Readers { share, slots };
            (it.told.replace(readers) != Some(readers)).then_some((key, readers))
        };
        shares.into_iter().zip(slots).filter_map(tell).collect()
    }
}

impl Version {
    fn is_stalled(&self, now: Duration) -> bool {
        self.progressed + STALLED < now
    }

    fn claim(&self, share: u32, now: Duration) -> Claim {
        let Demand { reading, leaving, .. } = self.demand;
        Claim { share, reading, leaving, is_hung: reading > 0 && self.delivered + turns::LONGEST_WAIT < now }
    }

    /// `read_bytes` is the schedule's.
    fn job(&self, read_bytes: u64, now: Duration) -> Job {
        if self.is_stalled(now) {
            // It goes last, with one reader and any that nobody else can use.
            return Job { demand: Demand { servers: 0, ..self.demand }, deadline: f64::INFINITY };
        }
        Job { demand: self.demand, deadline: self.floor as f64 * LEEWAY - (read_bytes - self.came) as f64 }
    }
}
