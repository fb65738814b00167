//! Whose chunks to fetch first, when nodes are not level.
//!
//! Every node's upload is needed, so one that is behind, whether late or slow, must relay from its
//! first moment. Those ahead of it say what they lack, and it fetches that before what only it
//! lacks. The word is passed up until it reaches a node that is not behind. A latecomer thus joins
//! the chunks that are flowing now, and goes back for the rest when those above it have finished.
//!
//! That puts off its first files, which stops an early reader altogether. So an early load gives way only when it is far
//! behind. One that was merely kept waiting stays in order, since the others wait no longer for it than it must itself.
//! Those ahead count what they have lost in that way as part of their lead, or each newcomer would stall them afresh.

use std::collections::BTreeMap;

use chainload_model::{ChunkId, ChunkSet};

use super::needs::Needs;
use crate::{
    Time, Traffic,
    talk::{ConnId, Lack},
    timing::{IDLE_BEAT, STALL, TICK},
};

/// Bounds a message. The least urgent are merged into one.
const MAX_LACKS: usize = 12;
/// Bounds each of them. It is more than any link carries before the next word comes.
const MAX_RUNS: usize = 2048;
/// A node that trails another by one part in this many of the version has been away, and not just kept waiting.
pub const FAR_BEHIND: u32 = 10;
/// An early load gives way once it is behind by one of these shares of the version: the first after a setback of its
/// own, and the second whatever the cause.
const EARLY_SHARES: (u32, u32) = (FAR_BEHIND, 5);
/// A link that is in full use averages about this share of its peak rate.
const BUSY: f64 = 0.85;
/// Of what a leader has lost, it claims this share. Claiming all of it slowed restarts with faults: see journal/receivers.md.
const CLAIMED: f64 = 0.6;

#[derive(Default)]
pub struct Urgency {
    /// When it last resumed, woke, crawled or gave way.
    setback: Option<Time>,
    heard: BTreeMap<ConnId, (Time, Vec<Lack>)>,
    /// Of nodes well ahead of us, most urgent first.
    lacks: Vec<Lack>,
    /// The chunks that we could have had by now, if upstreams that are behind had not kept us waiting.
    conceded: f64,
}

impl Urgency {
    pub fn handle_hurry(&mut self, conn: ConnId, lacks: Vec<Lack>, needs: &Needs, now: Time) {
        self.heard.insert(conn, (now, lacks));
        self.refresh(needs, now);
    }

    pub fn handle_setback(&mut self, now: Time) {
        self.setback = Some(now);
    }

    /// Due every tick in which our predecessor is behind us.
    pub fn handle_held_up(&mut self, needs: &Needs, traffic: &Traffic) {
        let unused = traffic.peaks.link as f64 * BUSY - traffic.receiving;
        self.conceded += needs.chunks_in(TICK, unused.max(0.0));
    }

    pub fn refresh(&mut self, needs: &Needs, now: Time) {
        self.heard.retain(|_, (at, _)| now < *at + IDLE_BEAT);
        let mut heard: Vec<_> = self.heard.values().flat_map(|(_, lacks)| lacks).collect();
        let has_setback = self.setback.is_some_and(|at| now < at + STALL);
        let least = match () {
            // Once it has begun to give way, it has chunks to go back for in any case.
            _ if needs.first.is_none() || self.is_giving_way() => 0,
            _ => needs.size() / if has_setback { EARLY_SHARES.0 } else { EARLY_SHARES.1 },
        };
        heard.retain(|lack| needs.is_behind(needs.left(), lack.left) && needs.left() - lack.left >= least);
        if !heard.is_empty() {
            self.setback = Some(now);
        }
        heard.sort_by_key(|lack| lack.left);
        self.lacks.clear();
        for lack in heard {
            let chunks = lack.chunks.common(&needs.wanted);
            let is_full = self.lacks.len() >= MAX_LACKS;
            match self.lacks.last_mut() {
                Some(last) if is_full || !needs.is_behind(lack.left, last.left) => {
                    last.chunks.add_all(&chunks)
                }
                _ if chunks.is_empty() => {}
                _ => self.lacks.push(Lack { left: lack.left, chunks }),
            }
        }
    }

    /// What those ahead of an upstream with `left` to go, ourselves included, are waiting for it to have.
    pub fn pass_on(&self, left: u32, awaited: impl FnOnce() -> ChunkSet, needs: &Needs) -> Vec<Lack> {
        let theirs = self.lacks.iter().map(|lack| (lack.left, &lack.chunks));
        // One that has been away must hear even so, or it would fetch its own first files and relay nothing new.
        // One that is nearer to us than we are to the leaders is a fellow latecomer, and relays what we both need.
        let gap = left.saturating_sub(needs.left());
        let is_far_behind = self.lacks.iter().all(|lack| gap > needs.left().saturating_sub(lack.left))
            && gap >= needs.size() / FAR_BEHIND;
        let is_putting_off = needs.first.is_some() && self.is_giving_way() && !is_far_behind;
        let all = theirs.chain([(needs.left(), &needs.wanted)].into_iter().filter(|_| !is_putting_off));
        let mut ahead = all.filter(|&(other, _)| needs.is_behind(left, other)).peekable();
        let Some(awaited) = ahead.peek().map(|_| awaited()) else { return Vec::new() };
        let conceded = if needs.first.is_some() { (self.conceded * CLAIMED) as u32 } else { 0 };
        let claim = |left: u32| if left == needs.left() { left.saturating_sub(conceded) } else { left };
        let lacks =
            ahead.map(|(left, chunks)| Lack { left: claim(left), chunks: shorten(chunks.common(&awaited)) });
        lacks.filter(|lack| !lack.chunks.is_empty()).collect()
    }

    pub fn is_giving_way(&self) -> bool {
        !self.lacks.is_empty()
    }

    /// Most urgent first.
    pub fn lacks(&self) -> impl Iterator<Item = &ChunkSet> {
        self.lacks.iter().map(|lack| &lack.chunks)
    }

    /// How many of these are among what matters most.
    pub fn count(&self, chunks: &ChunkSet) -> u64 {
        self.lacks().next().map_or_else(|| chunks.len(), |lack| chunks.intersection_len(lack))
    }

    /// Whether others are waiting on us, and none of them for this chunk.
    pub fn can_wait(&self, chunk: ChunkId) -> bool {
        self.is_giving_way() && !self.lacks().any(|lack| lack.contains(chunk))
    }
}

/// Keeps the first runs, and the last, which is what has yet to be read.
fn shorten(mut chunks: ChunkSet) -> ChunkSet {
    let mut runs = chunks.iter();
    let first_cut = std::iter::from_fn(|| runs.next_range()).nth(MAX_RUNS);
    if let Some((first_cut, last)) = first_cut.zip(runs.next_range_back()) {
        chunks.remove_range(first_cut.start()..last.start());
    }
    chunks
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hurried(lacks: &[(u32, std::ops::Range<u32>)], needs: &Needs) -> Urgency {
        let lacks = lacks.iter().map(|(left, chunks)| Lack { left: *left, chunks: chunks.clone().collect() });
        let mut urgency = Urgency::default();
        urgency.handle_hurry(ConnId(1), lacks.collect(), needs, Time::ZERO);
        urgency
    }

    #[test]
    fn the_nearest_to_finishing_come_first_and_those_level_with_us_not_at_all() {
        let needs = Needs::of_chunks(200);
        let urgency = hurried(&[(100, 100..200), (20, 180..200), (198, 2..200)], &needs);
        assert_eq!(Vec::from_iter(urgency.lacks().map(|lack| lack.min())), [Some(180), Some(100)]);
        assert!(urgency.can_wait(50) && !urgency.can_wait(150));
    }

    #[test]
    fn an_early_load_gives_way_only_if_far_behind_and_sooner_after_a_setback() {
        let needs = Needs { first: Some(ChunkSet::default()), ..Needs::of_chunks(200) };
        let gives_way = |behind: u32, has_setback: bool| {
            let mut urgency = Urgency { setback: has_setback.then_some(Time::ZERO), ..Urgency::default() };
            let lack = Lack { left: 200 - behind, chunks: (behind..200).collect() };
            urgency.handle_hurry(ConnId(1), vec![lack], &needs, Time::ZERO);
            urgency.is_giving_way()
        };
        assert_eq!([15, 30, 50].map(|behind| gives_way(behind, true)), [false, true, true]);
        assert_eq!([15, 30, 50].map(|behind| gives_way(behind, false)), [false, false, true]);
    }

    #[test]
    fn one_that_gives_way_asks_for_its_first_files_of_one_that_was_away_and_not_of_a_fellow_latecomer() {
        let (have, wanted) = (ChunkSet::all(100), (100..200).collect());
        let needs = Needs { first: Some(ChunkSet::default()), have, wanted, ..Needs::of_chunks(200) };
        let urgency = hurried(&[(50, 150..200)], &needs);
        let is_asked = |left| {
            urgency.pass_on(left, || ChunkSet::all(200), &needs).iter().any(|it| it.chunks.contains(100))
        };
        assert_eq!([130, 190].map(is_asked), [false, true]);
    }

    #[test]
    fn a_ragged_lack_keeps_its_lowest_chunks_and_what_is_yet_to_be_read() {
        let ragged = |runs: u32| ChunkSet::from_iter((0..runs * 2).step_by(2).chain(100_000..150_000));
        assert_eq!([9, 40_000].map(|runs| shorten(ragged(runs))), [ragged(9), ragged(MAX_RUNS as u32)]);
    }

    #[test]
    fn word_is_passed_only_to_an_upstream_that_is_behind() {
        let needs = Needs::of_chunks(200);
        let urgency = hurried(&[(20, 180..200)], &needs);
        assert!(urgency.pass_on(15, || ChunkSet::all(200), &needs).is_empty());
        assert_eq!(urgency.pass_on(100, || (0..190).collect(), &needs)[0].chunks, (180..190).collect());
    }
}
