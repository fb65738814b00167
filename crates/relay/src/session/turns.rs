//! The node fetches one set of chunks, for all the waiters of a version. This chooses the set and its order, so that
//! a load that would succeed alone succeeds beside any other.
//!
//! Readers go before prefetches, and those who lack little before those who lack much. A waiter with a chunk that storage
//! keeps failing stands aside for a while, or that chunk would be granted again and again in place of all others.
//! Any of the rest may hang too, so one chunk of each is then tried side by side.

use std::{collections::HashMap, mem, time::Duration};

use chainload_model::{ChunkId, ChunkSet};

/// Failures count once they have lasted this long. It doubles with each round in which nobody gained anything,
/// since a waiter may need time to itself to find a lender or a peer.
const PATIENCE: Duration = Duration::from_secs(1);
const MAX_DOUBLINGS: u32 = 5;
/// Those who stand aside come back once the others have had this many times what the failures cost them.
const REST_FACTOR: u32 = 4;
const LEAST_REST: Duration = Duration::from_secs(5);
/// More than twice what a read that hangs takes to fail.
const LONGEST_REST: Duration = Duration::from_secs(30);

/// What one waiter still needs. It is never empty.
pub struct Lack {
    pub chunks: ChunkSet,
    pub is_for_a_reader: bool,
}

#[derive(Default)]
pub struct Turns {
    /// Whoever lacks one of these stands aside.
    down: ChunkSet,
    /// To be added at the next poll.
    failing: ChunkSet,
    first_failures: HashMap<ChunkId, Duration>,
    /// When a chunk last landed, or the turn began.
    moved_at: Duration,
    /// It runs from the turn's first chunk.
    rest: Duration,
    ends_at: Duration,
    fruitless_rounds: u32,
    /// Nothing has landed since someone stood aside.
    is_in_doubt: bool,
    /// One chunk of each waiter that was served then. They are read in order.
    trials: ChunkSet,
    /// Those that a later one has passed, and when they count as failing.
    passed: Option<(ChunkSet, Duration)>,
}

impl Turns {
    pub fn handle_landed(&mut self, chunk: ChunkId, now: Duration) {
        self.first_failures.remove(&chunk);
        if mem::take(&mut self.is_in_doubt) && self.trials.contains(chunk) {
            self.passed = Some((self.trials.iter().take_while(|&it| it < chunk).collect(), now + PATIENCE));
        }
        (self.moved_at, self.fruitless_rounds) = (now, 0);
        self.ends_at = self.ends_at.min(now + self.rest);
    }

    /// Our own storage has failed it, or a lender that stands in for that, for a cause that may pass.
    pub fn handle_failed(&mut self, chunk: ChunkId, now: Duration) {
        let since = self.moved_at.min(*self.first_failures.entry(chunk).or_insert(now));
        if now >= since + self.patience() {
            self.failing.insert(chunk);
        }
    }

    /// Returns whether others are to be served than before.
    pub fn poll(&mut self, lacks: &[Lack], now: Duration) -> bool {
        let served = |turns: &Self| Vec::from_iter(lacks.iter().map(|it| turns.serves(&it.chunks)));
        let before = served(self);
        if now >= self.ends_at {
            self.down.clear();
        }
        self.is_in_doubt |= lacks.iter().any(|it| self.serves(&it.chunks) && it.chunks.meets(&self.failing));
        self.down.add_all(&mem::take(&mut self.failing));
        if let Some((passed, _)) = self.passed.take_if(|(_, at)| *at <= now) {
            self.down.add_all(&passed);
        }
        self.review(lacks);
        if served(self) == before {
            return false;
        }
        self.fruitless_rounds += u32::from(self.down.is_empty() && now >= self.moved_at + self.patience());
        self.rest = ((now - self.moved_at) * REST_FACTOR).clamp(LEAST_REST, LONGEST_REST);
        (self.moved_at, self.ends_at) = (now, now + LONGEST_REST + self.patience());
        self.first_failures.clear();
        true
    }

    /// Nobody stands aside unless another is served. Due when waiters come or go.
    pub fn review(&mut self, lacks: &[Lack]) {
        if !lacks.iter().any(|it| self.serves(&it.chunks)) {
            self.down.clear();
        }
        self.is_in_doubt &= !self.down.is_empty();
        let served = lacks.iter().filter(|it| self.is_in_doubt && self.serves(&it.chunks));
        self.trials = served.filter_map(|it| it.chunks.min()).collect();
    }

    pub fn serves(&self, lacking: &ChunkSet) -> bool {
        !lacking.meets(&self.down)
    }

    /// `None` if all are alike. Those within a factor of two are, since an even share would serve them little sooner.
    pub fn first(&self, lacks: &[Lack]) -> Option<ChunkSet> {
        if self.is_in_doubt && self.trials.len() > 1 {
            return Some(self.trials.clone());
        }
        let served = || lacks.iter().filter(|it| self.serves(&it.chunks));
        let rank = |it: &Lack| (!it.is_for_a_reader, it.chunks.len());
        let (kind, least) = served().map(rank).min()?;
        let mut first = ChunkSet::default();
        served().filter(|it| rank(it) <= (kind, least * 2)).for_each(|it| first.add_all(&it.chunks));
        served().any(|it| !it.chunks.is_subset(&first)).then_some(first)
    }

    fn patience(&self) -> Duration {
        PATIENCE * (1 << self.fruitless_rounds.min(MAX_DOUBLINGS))
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn reader(chunks: Range<ChunkId>) -> Lack {
        Lack { chunks: chunks.collect(), is_for_a_reader: true }
    }

    #[test]
    fn the_readers_who_lack_least_go_first_and_equals_keep_the_usual_order() {
        let first = |lacks: &[Lack]| Turns::default().first(lacks);
        let prefetch = Lack { is_for_a_reader: false, ..reader(0..2) };
        assert_eq!(first(&[reader(0..100), reader(100..140), reader(140..142)]), Some((140..142).collect()));
        assert_eq!(first(&[prefetch, reader(2..90)]), Some((2..90).collect()));
        assert_eq!(first(&[reader(0..50), reader(50..90)]), None);
    }

    /// The node here always reads the lowest chunk of those that go first, and some chunks never mend.
    #[test]
    fn a_load_that_succeeds_alone_succeeds_beside_any_other_waiters() {
        for seed in 0..500 {
            let rng = &mut fastrand::Rng::with_seed(seed);
            let draw = |rng: &mut fastrand::Rng, most| {
                ChunkSet::from_iter((0..rng.u32(1..most)).map(|_| rng.u32(..100)))
            };
            let (lost, out, mended_at) = (draw(rng, 20), draw(rng, 100), Duration::from_secs(rng.u64(..200)));
            let failure = Duration::from_millis([200, 1600, 12_000][rng.usize(..3)]);
            let mut lacks = Vec::from_iter(
                (0..rng.u32(2..9)).map(|_| Lack { chunks: draw(rng, 15), is_for_a_reader: rng.bool() }),
            );
            let (mut turns, mut now) = (Turns::default(), Duration::ZERO);
            while lacks.iter().any(|it| !it.chunks.meets(&lost)) {
                assert!(now < mended_at + Duration::from_secs(600), "seed {seed}");
                turns.review(&lacks);
                let served = lacks.iter().map(|it| &it.chunks).filter(|it| turns.serves(it));
                let lowest = served.flat_map(|it| it.iter()).min();
                let chunk = turns.first(&lacks).map_or(lowest, |it| it.min()).expect("somebody is served");
                if lost.contains(chunk) || (out.contains(chunk) && now < mended_at) {
                    now += failure;
                    turns.handle_failed(chunk, now);
                } else {
                    now += Duration::from_millis(200);
                    turns.handle_landed(chunk, now);
                    lacks.iter_mut().for_each(|it| _ = it.chunks.remove(chunk));
                    lacks.retain(|it| !it.chunks.is_empty());
                }
                turns.poll(&lacks, now);
            }
        }
    }
}
