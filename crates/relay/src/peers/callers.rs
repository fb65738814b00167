//! Allowances go by address, and a member may have many. So when descriptors run short, all callers together keep only
//! as many as one may have, and those who hold most give way. Until then nobody loses anything.

use std::{
    collections::{BTreeMap, BinaryHeap, HashMap},
    net::IpAddr,
    sync::Arc,
    time::Duration,
};

use chainload_wire::reserve::is_running_short;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::sleep};
use tokio_util::sync::CancellationToken;

use crate::peers::allowance::{Share, Use};

/// An address that holds no more than this never gives way, so a large fleet on few descriptors does not displace itself.
const MODEST_DESCRIPTORS: usize = 32;
/// Descriptors also run short by no act of a caller's.
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

#[derive(Clone, Default)]
pub struct Callers(Arc<Inner>);

#[derive(Default)]
struct Inner {
    holdings: Mutex<Holdings>,
    grown: Notify,
}

/// One connection's. Dropping it gives it back.
pub struct Place {
    _share: Share,
    entry: Option<(Callers, IpAddr, u64)>,
    displaced: CancellationToken,
}

#[derive(Default)]
struct Holdings {
    /// None is empty.
    by_address: HashMap<IpAddr, Holding>,
    descriptors: usize,
    next_id: u64,
}

#[derive(Default)]
struct Holding {
    /// Oldest first, each with its descriptors.
    places: BTreeMap<u64, (usize, CancellationToken)>,
    descriptors: usize,
}

impl Callers {
    /// For a connection that this address has opened, or has had us open.
    pub fn admit(&self, from: IpAddr, share: Share) -> Place {
        let displaced = CancellationToken::new();
        let id = self.0.holdings.lock().add(from, displaced.clone());
        let place = Place { _share: share, entry: Some((self.clone(), from, id)), displaced };
        place.weigh(1);
        place
    }

    /// Never returns.
    pub async fn keep_room(&self) {
        loop {
            self.0.grown.notified().await;
            while self.make_room() {
                sleep(BETWEEN_LOOKS).await;
            }
        }
    }

    /// Returns whether they held more than they could keep in a shortage.
    fn make_room(&self) -> bool {
        let (most, mut holdings) = (Use::Connections.limit(), self.0.holdings.lock());
        let is_over = holdings.descriptors > most;
        if is_over && is_running_short() {
            holdings.cut_to(most);
        }
        is_over
    }
}

impl Place {
    /// For a call of our own, which is never displaced.
    pub fn own(share: Share) -> Self {
        Self { _share: share, entry: None, displaced: CancellationToken::new() }
    }

    /// From now on it stands for this many descriptors.
    pub fn weigh(&self, descriptors: u32) {
        let Some((callers, from, id)) = &self.entry else { return };
        callers.0.holdings.lock().weigh(*from, *id, descriptors as usize);
        if callers.make_room() {
            callers.0.grown.notify_one();
        }
    }

    /// Ends when the place has to be given up, or has been dropped.
    pub fn lost(&self) -> impl Future<Output = ()> + use<> {
        self.displaced.clone().cancelled_owned()
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        if let Some((callers, from, id)) = &self.entry {
            callers.0.holdings.lock().remove(*from, *id);
        }
    }
}

impl Holdings {
    fn add(&mut self, from: IpAddr, displaced: CancellationToken) -> u64 {
        self.next_id += 1;
        self.by_address.entry(from).or_default().places.insert(self.next_id, (0, displaced));
        self.next_id
    }

    /// Like `remove`, it does nothing for a place that has been displaced.
    fn weigh(&mut self, from: IpAddr, id: u64, descriptors: usize) -> Option<()> {
        let holding = self.by_address.get_mut(&from)?;
        let before = std::mem::replace(&mut holding.places.get_mut(&id)?.0, descriptors);
        holding.descriptors = holding.descriptors + descriptors - before;
        self.descriptors = self.descriptors + descriptors - before;
        Some(())
    }

    fn remove(&mut self, from: IpAddr, id: u64) -> Option<()> {
        self.weigh(from, id, 0)?;
        let places = &mut self.by_address.get_mut(&from)?.places;
        places.remove(&id)?.1.cancel();
        if places.is_empty() {
            self.by_address.remove(&from);
        }
        Some(())
    }

    /// Whoever holds most loses its newest, again and again. An address that is alone has nobody to make room for.
    fn cut_to(&mut self, most: usize) {
        if self.by_address.len() < 2 {
            return;
        }
        let sizes = self.by_address.iter().map(|(from, holding)| (holding.descriptors, *from));
        let mut largest = BinaryHeap::from_iter(sizes.filter(|(held, _)| *held > MODEST_DESCRIPTORS));
        if let Some((held, from)) = largest.peek() {
            tracing::warn!(%from, held, "short of descriptors; closing connections of the peers that hold most");
        }
        while self.descriptors > most
            && let Some((_, from)) = largest.pop().filter(|(held, _)| *held > MODEST_DESCRIPTORS)
        {
            let newest = *self.by_address[&from].places.keys().next_back().expect("none is empty");
            self.remove(from, newest);
            largest.extend(self.by_address.get(&from).map(|holding| (holding.descriptors, from)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each address has so many places of such a weight. Returns how many each has left, which must be its oldest.
    fn left_after_cut(most: usize, callers: &[(usize, usize)]) -> Vec<usize> {
        let (mut holdings, mut tokens) = (Holdings::default(), Vec::new());
        for (host, &(places, weight)) in (0u32..).zip(callers) {
            let from = IpAddr::from(host.to_be_bytes());
            tokens.push(Vec::from_iter((0..places).map(|_| {
                let token = CancellationToken::new();
                let id = holdings.add(from, token.clone());
                holdings.weigh(from, id, weight);
                token
            })));
        }
        holdings.cut_to(most);
        assert!(tokens.iter().all(|it| it.is_sorted_by_key(CancellationToken::is_cancelled)));
        tokens.iter().map(|it| it.iter().filter(|token| !token.is_cancelled()).count()).collect()
    }

    #[test]
    fn those_who_hold_most_give_way() {
        assert_eq!(left_after_cut(1000, &[(900, 1), (200, 1), (300, 4)]), [400, 200, 100]);
    }

    #[test]
    fn a_large_fleet_does_not_displace_itself() {
        assert_eq!(left_after_cut(512, &[(MODEST_DESCRIPTORS, 1); 400]), [MODEST_DESCRIPTORS; 400]);
    }

    #[test]
    fn nor_does_one_at_a_single_address() {
        assert_eq!(left_after_cut(512, &[(400, 4)]), [400]);
    }
}
