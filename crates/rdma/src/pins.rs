//! The one rule for keys and late READs: **memory goes back to its owner only once the card cannot reach it.**
//!
//! A fetcher's owners are slots. It gets one back to hash only after its region is gone, so no READ can change a verified chunk.
//! A lender's are verified chunks, which keep their files counted against the cap. So no key outlives its pages.

use std::collections::VecDeque;

/// Chunks in flight on one queue pair. One is hashed while the next three come, which bounds locked memory too.
pub const DEPTH: usize = 4;

/// A queue pair, and the memory that is pinned for it. Dropping a `Region` unpins, and dropping the `Pair` ends its READs.
pub struct Pins<Pair, Region, Owner> {
    // Dropped in this order.
    pair: Pair,
    regions: VecDeque<Region>,
    owners: VecDeque<Owner>,
}

impl<Pair, Region, Owner> Pins<Pair, Region, Owner> {
    pub fn new(pair: Pair) -> Self {
        Self { pair, regions: VecDeque::new(), owners: VecDeque::new() }
    }

    pub fn pair(&self) -> &Pair {
        &self.pair
    }

    /// Oldest first.
    pub fn owners(&self) -> &VecDeque<Owner> {
        &self.owners
    }

    /// Keeps the owner for as long as the region that `pin` makes of its memory.
    pub fn add<E>(
        &mut self,
        mut owner: Owner,
        pin: impl FnOnce(&Pair, &mut Owner) -> Result<Region, E>,
    ) -> Result<&Region, (Owner, E)> {
        assert!(self.owners.len() < DEPTH, "the queue pair has room");
        match pin(&self.pair, &mut owner) {
            Ok(region) => {
                self.owners.push_back(owner);
                Ok(self.regions.push_back_mut(region))
            }
            Err(error) => Err((owner, error)),
        }
    }

    /// Due when the oldest READ has ended.
    pub fn release(&mut self) -> Option<Owner> {
        drop(self.regions.pop_front());
        self.owners.pop_front()
    }

    /// The only way to an owner whose READ may yet land.
    pub fn abandon(self) -> VecDeque<Owner> {
        drop(self.pair);
        drop(self.regions);
        self.owners
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::RefCell, collections::BTreeSet};

    use proptest::prelude::*;

    use super::*;

    /// What a card could still do, by the number of each piece of memory.
    #[derive(Default)]
    struct Card {
        in_flight: VecDeque<usize>,
        pinned: BTreeSet<usize>,
        given_back: Vec<usize>,
    }

    struct Pair<'a>(&'a RefCell<Card>);
    struct Region<'a>(&'a RefCell<Card>, usize);
    struct Owner<'a>(&'a RefCell<Card>, usize);

    impl Drop for Pair<'_> {
        fn drop(&mut self) {
            self.0.borrow_mut().in_flight.clear();
        }
    }

    impl Drop for Region<'_> {
        fn drop(&mut self) {
            let mut card = self.0.borrow_mut();
            assert!(!card.in_flight.contains(&self.1) || std::thread::panicking(), "a READ may land late");
            card.pinned.remove(&self.1);
        }
    }

    impl Drop for Owner<'_> {
        fn drop(&mut self) {
            let mut card = self.0.borrow_mut();
            assert!(!card.pinned.contains(&self.1) || std::thread::panicking(), "the card can reach it");
            card.given_back.push(self.1);
        }
    }

    proptest! {
        #[test]
        fn every_owner_comes_back_once_and_only_when_no_key_or_read_can_reach_it(
            steps in prop::collection::vec(0..4, 0..40),
            is_abandoned: bool,
        ) {
            let card = &RefCell::<Card>::default();
            let (mut pins, mut added) = (Pins::<_, _, Owner>::new(Pair(card)), 0);
            for step in steps {
                if step == 0 || pins.owners().len() == DEPTH {
                    let ended = card.borrow_mut().in_flight.pop_front();
                    prop_assert_eq!(pins.release().map(|it| it.1), ended);
                    continue;
                }
                let pin = |_: &Pair, owner: &mut Owner| {
                    if step == 1 {
                        return Err(());
                    }
                    card.borrow_mut().pinned.insert(owner.1);
                    card.borrow_mut().in_flight.push_back(owner.1);
                    Ok(Region(card, owner.1))
                };
                prop_assert_eq!(pins.add(Owner(card, added), pin).is_err(), step == 1);
                added += 1;
            }
            if is_abandoned {
                let owners = pins.abandon();
                prop_assert!(card.borrow().pinned.is_empty() && card.borrow().in_flight.is_empty());
                drop(owners);
            } else {
                drop(pins);
            }
            card.borrow_mut().given_back.sort();
            prop_assert_eq!(&card.borrow().given_back, &Vec::from_iter(0..added));
        }
    }
}
