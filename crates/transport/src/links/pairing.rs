//! Which pairs of cards to try, so that each card at either end does an equal part. Nothing here does I/O.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use chainload_wire::Pair;

/// Between two tries of a pair.
const REST: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Pairing {
    /// Those in use, or being tried.
    taken: HashSet<Pair>,
    /// How many tries in a row have failed, and when the next may be.
    setbacks: HashMap<Pair, (u32, Duration)>,
}

impl Pairing {
    /// Takes those of the `pairs` that are to be tried now. The best come first.
    pub fn poll(&mut self, mut pairs: Vec<Pair>, now: Duration) -> Vec<Pair> {
        let ours = HashSet::<_>::from_iter(pairs.iter().map(|it| it.ours)).len();
        let theirs = HashSet::<_>::from_iter(pairs.iter().map(|it| it.theirs)).len();
        self.setbacks.retain(|pair, _| pairs.contains(pair));
        let setback = |pair: &Pair| self.setbacks.get(pair).copied().unwrap_or_default();
        pairs.sort_by_key(|pair| setback(pair).0);
        // One that rests keeps its place, or a worse pair would take it.
        let mut planned = self.taken.clone();
        pairs.retain(|pair| {
            planned.iter().filter(|it| it.ours == pair.ours).count() < theirs.div_ceil(ours)
                && planned.iter().filter(|it| it.theirs == pair.theirs).count() < ours.div_ceil(theirs)
                && planned.insert(*pair)
                && setback(pair).1 <= now
        });
        self.taken.extend(&pairs);
        pairs
    }

    pub fn handle_unreachable(&mut self, pair: Pair, now: Duration) {
        self.taken.remove(&pair);
        let setback = self.setbacks.entry(pair).or_default();
        *setback = (setback.0 + 1, now + REST);
    }

    /// It had been reached.
    pub fn handle_lost(&mut self, pair: Pair, now: Duration) {
        self.taken.remove(&pair);
        self.setbacks.insert(pair, (0, now + REST));
    }
}

#[cfg(test)]
mod tests {
    use chainload_wire::Endpoint;
    use proptest::prelude::*;

    use super::*;

    /// The cards in use at each end, and the pairs, once the search has settled.
    fn settle(ours: usize, theirs: usize, reaches: impl Fn(usize, usize) -> bool) -> [usize; 3] {
        let endpoint = |port| Endpoint { addr: ([0; 4], port as u16).into(), numa_node: None };
        let pairs = Vec::from_iter(
            (0..ours * theirs).map(|it| Pair { ours: it % ours, theirs: endpoint(it / ours) }),
        );
        let mut pairing = Pairing::default();
        for now in (0..30).map(|round| REST * round) {
            for pair in pairing.poll(pairs.clone(), now) {
                if !reaches(pair.ours, pair.theirs.addr.port().into()) {
                    pairing.handle_unreachable(pair, now);
                }
            }
        }
        let used = |end: fn(&Pair) -> usize| HashSet::<_>::from_iter(pairing.taken.iter().map(end)).len();
        [used(|it| it.ours), used(|it| it.theirs.addr.port().into()), pairing.taken.len()]
    }

    proptest! {
        #[test]
        fn every_card_of_the_end_that_has_more_gets_one_pair(ours in 1..9usize, theirs in 1..9usize) {
            let [a, b, pairs] = settle(ours, theirs, |_, _| true);
            prop_assert_eq!([a.max(b), pairs], [ours.max(theirs); 2]);
        }

        #[test]
        fn separate_networks_are_found_in_any_order(wiring in Just(Vec::from_iter(0..8usize)).prop_shuffle()) {
            prop_assert_eq!(settle(8, 8, |ours, theirs| wiring[ours] == theirs), [8; 3]);
        }
    }
}
