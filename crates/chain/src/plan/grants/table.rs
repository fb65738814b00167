//! Who may read which chunks from storage, and work stealing between them.
//!
//! A chunk is in the pool or granted to one reader, never both. A steal only asks the victim to
//! return chunks that it has not begun; they reach the thief through the pool. So nothing is read twice,
//! but for [hedges](super::hedges).

use std::{collections::BTreeMap, mem};

use chainload_model::{ChunkId, ChunkSet};

use super::{account::Account, purse::Purse};
use crate::{Addr, Part, Time, talk::Command, timing::BEAT};

/// Rates look back over about this many busy seconds.
const MEMORY: f64 = 1.5;
/// As many as a head can read at once, and more than most models have besides their weights.
const MAX_UNASKED_CHUNKS: usize = 64;

#[derive(Default)]
pub struct GrantTable {
    pub pool: ChunkSet,
    /// Granted before any others.
    pub first: ChunkSet,
    /// The rest are granted from here on, and those before it last.
    pub start: ChunkId,
    /// By the parts of single nodes.
    pub slices: Vec<Part>,
    /// Only a domain's is consulted.
    pub account: Account,
    /// How many granted chunks have landed.
    pub landed: u64,
    readers: BTreeMap<Addr, Reader>,
    updated: Time,
}

#[derive(Default)]
struct Reader {
    granted: ChunkSet,
    /// Granted too, but not waited for.
    forgone: ChunkSet,
    /// It has been asked for these since they were granted.
    withdrawn: ChunkSet,
    asked: u32,
    /// What it last asked for a share of.
    part: Part,
    /// Chunks read, and seconds spent holding a grant. Both fade.
    landed: f64,
    busy: f64,
    robbed: Option<Time>,
    /// When it last gave chunks back. The latest is served last, so that those go to another.
    returned: Time,
    /// How many grants had been bought when its last was.
    served: usize,
}

impl Reader {
    /// Chunks a second. A newcomer is taken to be slow but not hopeless.
    fn rate(&self) -> f64 {
        (self.landed + 0.25) / (self.busy + 0.25)
    }

    /// Whether it has held a grant for seven seconds or more, and has read none of it.
    fn is_stuck(&self) -> bool {
        self.busy > MEMORY * 0.99 && self.landed < 0.01
    }

    fn left(&self) -> f64 {
        self.granted.len() as f64
    }
}

impl GrantTable {
    /// Takes a joining reader's word for what it may read.
    pub fn adopt(&mut self, reader: Addr, granted: ChunkSet) {
        self.pool.remove_all(&granted);
        self.readers.insert(reader, Reader { granted, ..Reader::default() });
    }

    pub fn confine(&mut self, reader: Addr, part: Part) {
        self.readers.entry(reader).and_modify(|reader| reader.part = part);
    }

    pub fn would_read(&self, reader: Addr, chunk: ChunkId) -> bool {
        self.readers.get(&reader).is_some_and(|it| it.part.contains(chunk)) && !self.is_granted(reader, chunk)
    }

    /// Returns what the reader may or may not have read.
    pub fn forget(&mut self, reader: Addr) -> ChunkSet {
        let granted = self.cancel(reader);
        self.readers.remove(&reader);
        granted
    }

    /// Forgets a reader's grant, and returns it.
    pub fn cancel(&mut self, reader: Addr) -> ChunkSet {
        self.forgo(reader, &ChunkSet::default());
        self.readers.get_mut(&reader).map(|reader| mem::take(&mut reader.granted)).unwrap_or_default()
    }

    /// Stops waiting for these of a reader's grant, though it may yet read them, and waits for all the rest.
    /// Returns what is forgone.
    pub fn forgo(&mut self, reader: Addr, chunks: &ChunkSet) -> ChunkSet {
        let Some(reader) = self.readers.get_mut(&reader) else { return ChunkSet::default() };
        reader.granted.add_all(&reader.forgone);
        reader.forgone = reader.granted.common(chunks);
        reader.granted.remove_all(chunks);
        self.pool.remove_all(&reader.granted);
        reader.forgone.clone()
    }

    pub fn forgone(&self) -> ChunkSet {
        let mut all = ChunkSet::default();
        self.readers.values().for_each(|reader| all.add_all(&reader.forgone));
        all
    }

    /// Whether it is waited for or not.
    pub fn granted_to(&self, reader: Addr) -> ChunkSet {
        let Some(reader) = self.readers.get(&reader) else { return ChunkSet::default() };
        let mut all = reader.granted.clone();
        all.add_all(&reader.forgone);
        all
    }

    /// The same for one chunk.
    pub fn is_granted(&self, reader: Addr, chunk: ChunkId) -> bool {
        self.readers.get(&reader).is_some_and(|it| it.granted.contains(chunk) || it.forgone.contains(chunk))
    }

    /// Although another reader has begun it.
    pub fn grant_too(&mut self, reader: Addr, chunk: ChunkId) {
        self.readers.entry(reader).and_modify(|reader| _ = reader.granted.insert(chunk));
    }

    /// Whether or not they are in the pool.
    pub fn give(&mut self, reader: Addr, chunks: &ChunkSet) {
        self.pool.remove_all(chunks);
        self.readers.entry(reader).or_default().granted.add_all(chunks);
    }

    pub fn is_reading(&self, reader: Addr) -> bool {
        self.readers.get(&reader).is_some_and(|reader| !reader.granted.is_empty())
    }

    pub fn granted(&self) -> ChunkSet {
        let mut all = ChunkSet::default();
        self.readers.values().for_each(|reader| all.add_all(&reader.granted));
        all
    }

    /// What two readers are waited for.
    pub fn granted_twice(&self) -> ChunkSet {
        let (mut once, mut twice) = (ChunkSet::default(), ChunkSet::default());
        for reader in self.readers.values().filter(|reader| !reader.granted.is_empty()) {
            twice.add_all(&once.common(&reader.granted));
            once.add_all(&reader.granted);
        }
        twice
    }

    /// Asks for these back, once, of whoever may read them.
    pub fn withdraw(&mut self, chunks: &ChunkSet) -> Vec<(Addr, Command)> {
        let ask = |(&addr, reader): (&Addr, &mut Reader)| {
            let all = reader.granted.common(chunks);
            let new = all.without(&reader.withdrawn);
            reader.withdrawn = all;
            (!new.is_empty()).then_some((addr, Command::Withdraw(new)))
        };
        self.readers.iter_mut().filter_map(ask).collect()
    }

    /// Returns how many chunks went back to the pool at our request.
    pub fn update(&mut self, reader: Addr, landed: &ChunkSet, returned: &ChunkSet, ask: u32) -> u64 {
        let Some(reader) = self.readers.get_mut(&reader) else { return 0 };
        let count = reader.granted.intersection_len(landed);
        (reader.landed, self.landed) = (reader.landed + count as f64, self.landed + count);
        self.account.handle_used(&reader.granted.common(landed));
        self.account.handle_used(&reader.forgone.common(landed));
        reader.granted.remove_all(landed);
        reader.forgone.remove_all(landed);
        reader.forgone.remove_all(returned);
        reader.withdrawn.remove_all(returned);
        let returned = returned.common(&reader.granted);
        reader.granted.remove_all(&returned);
        reader.asked = reader.asked.max(ask);
        if returned.is_empty() {
            return 0;
        }
        reader.returned = self.updated;
        let stolen = if reader.robbed.is_some() { returned.len() } else { 0 };
        // One who was not waited for may have them too.
        self.pool.add_all(&returned.without(&self.granted()));
        stolen
    }

    /// Chunks asked for and not yet granted, and what they must lie in.
    pub fn demand(&self, may_read: impl Fn(Addr) -> bool) -> (u32, Part) {
        let asks = self.readers.iter().filter(|(addr, reader)| reader.asked > 0 && may_read(**addr));
        let part = Part::union(asks.clone().map(|(_, reader)| &reader.part));
        (asks.fold(0, |sum, (_, reader)| sum.saturating_add(reader.asked)), part)
    }

    /// `held_by` gives what a reader would only return, or `None` if it may not read.
    pub fn poll_commands(
        &mut self,
        held_by: impl Fn(Addr) -> Option<ChunkSet>,
        purse: &mut Purse,
        may_steal: bool,
        now: Time,
    ) -> Vec<(Addr, Command)> {
        let elapsed = (now - mem::replace(&mut self.updated, now)).as_secs_f64();
        let fade = (-elapsed / MEMORY).exp();
        let (mut commands, mut thieves) = (Vec::new(), Vec::new());
        let mut askers = Vec::new();
        for (&addr, reader) in &mut self.readers {
            // A victim needs a beat to answer, and for its rate to show the effect.
            reader.robbed.take_if(|at| *at + BEAT < now);
            if !reader.granted.is_empty() {
                (reader.landed, reader.busy) = (reader.landed * fade, reader.busy * fade + elapsed);
            }
            if reader.asked > 0
                && let Some(held) = held_by(addr)
            {
                askers.push((addr, reader, held));
            }
        }
        // Under a cap there may be only one chunk to give, so readers take turns, and so do slices.
        askers.sort_by_key(|(_, reader, _)| (reader.served, reader.returned, reader.granted.len()));
        for (addr, reader, held) in askers {
            let free = purse.in_turn(&self.slices, reader.part.select(self.pool.without(&held)));
            let mut chunks = free.common(&self.first).take_first(reader.asked as usize);
            let more = reader.asked as usize - chunks.len() as usize;
            let rest = free.without(&self.first);
            let ahead = Some(rest.without(&ChunkSet::all(self.start))).filter(|it| !it.is_empty());
            chunks.add_all(&abreast(&self.slices, &ahead.unwrap_or(rest), more));
            if chunks.is_empty() {
                thieves.push((reader.left(), reader.rate(), reader.part.clone()));
            }
            let chunks = purse.buy(chunks, &self.first);
            if !chunks.is_empty() {
                self.pool.remove_all(&chunks);
                (reader.asked, reader.served) = (0, purse.purchases);
                reader.granted.add_all(&chunks);
                commands.push((addr, Command::Grant(chunks)));
            }
        }
        commands.extend(self.overtake(held_by, purse, now));
        for (left, rate, part) in thieves.into_iter().filter(|_| may_steal) {
            // Take as much as makes both finish together.
            commands.extend(self.rob(&part, now, |victim| {
                let share = (victim.left() * rate - left * victim.rate()) / (rate + victim.rate()) + 0.25;
                // An idle thief's rate is old, and may be as bad as the victim's.
                if left == 0.0 && victim.is_stuck() { share.max(1.0) } else { share }
            }));
        }
        commands
    }

    /// Chunks that go first may come free only after others were granted, as after a census. A reader would not ask
    /// again until it had read those, so the fastest is granted them unasked.
    fn overtake(
        &mut self,
        held_by: impl Fn(Addr) -> Option<ChunkSet>,
        purse: &mut Purse,
        now: Time,
    ) -> Option<(Addr, Command)> {
        let free = Some(self.pool.common(&self.first)).filter(|free| !free.is_empty())?;
        // What it has just given back would go round and round.
        let is_behind = |it: &Reader| {
            !it.granted.is_empty() && it.granted.is_disjoint(&self.first) && it.returned + BEAT < now
        };
        let behind = self.readers.iter_mut().filter(|(_, reader)| is_behind(reader) && !reader.is_stuck());
        let (addr, reader, mut chunks) = behind
            .filter_map(|(&addr, reader)| {
                let chunks = reader.part.select(free.without(&held_by(addr)?));
                Some((addr, reader, chunks))
            })
            .filter(|(.., chunks)| !chunks.is_empty())
            .max_by(|(_, a, _), (_, b, _)| a.rate().total_cmp(&b.rate()))?;
        let chunks = Some(purse.buy(chunks.take_first(MAX_UNASKED_CHUNKS), &self.first))
            .filter(|it| !it.is_empty())?;
        self.pool.remove_all(&chunks);
        reader.granted.add_all(&chunks);
        Some((addr, Command::Grant(chunks)))
    }

    /// Drops up to `count` chunks from the pool, for a thief elsewhere, and says how many.
    pub fn give_up(&mut self, count: u32) -> u32 {
        self.pool.take_last_sparing(count as usize, &self.first).len() as u32
    }

    /// Asks the slowest reader for `count` chunks, on behalf of a thief elsewhere.
    pub fn reclaim(&mut self, count: u32, now: Time) -> Option<(Addr, Command)> {
        self.rob(&Part::WHOLE, now, |_| count.into())
    }

    /// The victim is whoever would finish last.
    fn rob(&mut self, of: &Part, now: Time, share: impl Fn(&Reader) -> f64) -> Option<(Addr, Command)> {
        let victims = self.readers.iter_mut().filter(|(_, r)| r.robbed.is_none() && of.count(&r.granted) > 0);
        let finish = |reader: &Reader| reader.left() / reader.rate();
        let (&addr, victim) = victims.max_by(|(_, a), (_, b)| finish(a).total_cmp(&finish(b)))?;
        let count = Some(share(victim) as u32).filter(|&count| count > 0)?;
        victim.robbed = Some(now);
        Some((addr, Command::Revoke(count)))
    }
}

/// The next `count` of the `free` chunks, such that every slice is read in order and all end together. What many want
/// fills their links and leaves storage idle, and what few want does the opposite, so only a mix keeps both busy.
fn abreast(slices: &[Part], free: &ChunkSet, count: usize) -> ChunkSet {
    if slices.len() < 2 || free.len() <= count as u64 {
        return free.iter().take(count).collect();
    }
    let mut next = Vec::new();
    for slice in slices.iter().filter_map(Part::listed) {
        let free = slice.common(free);
        let shares_left = (0..free.len()).rev().map(|after| (after as f64 + 0.5) / slice.len() as f64);
        next.extend(shares_left.zip(free.iter()).take(count));
    }
    next.sort_by(|a, b| b.0.total_cmp(&a.0));
    next.into_iter().take(count).map(|(_, chunk)| chunk).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ms;

    #[test]
    fn a_fast_thief_takes_nearly_all_from_a_slow_victim_and_only_once_it_is_returned() {
        let (fast, slow): (Addr, Addr) = ("10.0.0.1:1".parse().unwrap(), "10.0.0.2:1".parse().unwrap());
        let (mut grants, none) = (GrantTable::default(), ChunkSet::default());
        grants.adopt(fast, (0..100).collect());
        grants.adopt(slow, (100..200).collect());
        assert!(
            grants.poll_commands(|_| Some(none.clone()), &mut Purse::default(), true, ms(1000)).is_empty()
        );
        grants.update(slow, &(100..105).collect(), &none, 0);
        grants.update(fast, &(0..100).collect(), &none, 100);

        let commands = grants.poll_commands(|_| Some(none.clone()), &mut Purse::default(), true, ms(1000));
        assert!(
            matches!(commands[..], [(victim, Command::Revoke(88..=92))] if victim == slow),
            "{commands:?}"
        );
        assert!(
            grants.poll_commands(|_| Some(none.clone()), &mut Purse::default(), true, ms(1001)).is_empty()
        );

        assert_eq!(grants.update(slow, &none, &(120..200).collect(), 0), 80);
        let commands = grants.poll_commands(|_| Some(none.clone()), &mut Purse::default(), true, ms(1002));
        assert!(matches!(&commands[..], [(to, Command::Grant(chunks))] if *to == fast && chunks.len() == 80));
    }

    #[test]
    fn a_chunk_that_lies_unread_is_stolen_even_by_one_who_was_once_as_slow() {
        let (thief, victim): (Addr, Addr) = ("10.0.0.1:1".parse().unwrap(), "10.0.0.2:1".parse().unwrap());
        let (mut grants, none, first) = (GrantTable::default(), ChunkSet::default(), ChunkSet::all(1));
        grants.adopt(thief, first.clone());
        grants.adopt(victim, (1..2).collect());
        (1..=40).for_each(|beat| {
            _ = grants.poll_commands(|_| Some(none.clone()), &mut Purse::default(), true, BEAT * beat)
        });
        grants.update(thief, &none, &first, 6);
        grants.pool.clear();
        let commands = grants.poll_commands(|_| Some(none.clone()), &mut Purse::default(), true, BEAT * 41);
        assert!(matches!(commands[..], [(to, Command::Revoke(1))] if to == victim), "{commands:?}");
    }

    #[test]
    fn chunks_that_go_first_are_granted_unasked_to_the_fastest_but_not_straight_back() {
        let (slow, fast): (Addr, Addr) = ("10.0.0.1:1".parse().unwrap(), "10.0.0.2:1".parse().unwrap());
        let (first, none) = (ChunkSet::all(2), ChunkSet::default());
        let mut grants = GrantTable { first: first.clone(), pool: (30..40).collect(), ..Default::default() };
        let poll = |grants: &mut GrantTable, beats| {
            grants.poll_commands(|_| Some(ChunkSet::default()), &mut Purse::default(), true, BEAT * beats)
        };
        grants.adopt(slow, (10..20).collect());
        grants.adopt(fast, (20..30).collect());
        assert!(poll(&mut grants, 2).is_empty());
        grants.update(fast, &(20..25).collect(), &none, 0);
        grants.pool.add_all(&first);
        for reader in [fast, slow] {
            let commands = poll(&mut grants, 2);
            assert!(matches!(&commands[..], [(to, Command::Grant(it))] if (*to, it) == (reader, &first)));
            assert!(poll(&mut grants, 2).is_empty());
            grants.update(reader, &none, &first, 0);
        }
        assert!(poll(&mut grants, 2).is_empty());
    }

    #[test]
    fn chunks_that_go_first_are_given_up_last() {
        let mut grants =
            GrantTable { first: (8..10).collect(), pool: (4..10).collect(), ..Default::default() };
        assert_eq!((grants.give_up(3), &grants.pool), (3, &[4, 8, 9].into_iter().collect()));
        assert_eq!((grants.give_up(2), &grants.pool), (2, &[8].into_iter().collect()));
    }

    #[test]
    fn a_reader_is_not_granted_what_it_holds() {
        let (reader, held): (Addr, ChunkSet) = ("10.0.0.1:1".parse().unwrap(), (0..8).collect());
        let (mut grants, none) =
            (GrantTable { pool: (0..10).collect(), ..GrantTable::default() }, ChunkSet::default());
        grants.adopt(reader, none.clone());
        grants.update(reader, &none, &none, 6);
        let commands = grants.poll_commands(|_| Some(held.clone()), &mut Purse::default(), true, ms(1));
        assert!(
            matches!(&commands[..], [(_, Command::Grant(chunks))] if *chunks == (8..10).collect()),
            "{commands:?}"
        );
    }

    #[test]
    fn a_forgone_grant_is_remembered_and_what_is_left_of_it_can_be_restored() {
        let (reader, mut grants) = ("10.0.0.1:1".parse().unwrap(), GrantTable::default());
        grants.adopt(reader, (0..20).collect());
        assert_eq!(grants.forgo(reader, &(0..30).collect()), (0..20).collect());
        grants.update(reader, &(0..5).collect(), &(15..20).collect(), 0);
        assert_eq!((grants.granted(), grants.forgone()), (ChunkSet::default(), (5..15).collect()));
        grants.forgo(reader, &ChunkSet::default());
        assert_eq!((grants.granted(), grants.forgone()), ((5..15).collect(), ChunkSet::default()));
    }
}
