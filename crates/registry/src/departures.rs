//! Who has lately left this agent's view. A registry that loses its data can no longer name them.

use std::collections::{HashMap, HashSet};

use tokio::time::Instant;

use crate::{MAX_PEERS, Peer, View, driver::LATELY};

#[derive(Default)]
pub struct Departures {
    view: View,
    left: HashMap<Peer, Instant>,
    /// When we last learned that the registry had lost data.
    lost: Option<Instant>,
}

impl Departures {
    pub fn handle_loss(&mut self, now: Instant) {
        self.lost = Some(now);
    }

    pub fn since_a_loss(&self, now: Instant) -> Vec<Peer> {
        if self.lost.is_some_and(|at| now < at + LATELY) { self.lately(now) } else { Vec::new() }
    }

    pub fn handle_view(&mut self, view: &View, now: Instant) {
        if *view == self.view {
            return;
        }
        let present = HashSet::<_>::from_iter(view.members.iter().chain(&view.seats));
        self.left.retain(|peer, since| now < *since + LATELY && !present.contains(peer));
        let View { members, seats, .. } = std::mem::replace(&mut self.view, view.clone());
        let gone = members.into_iter().chain(seats).filter(|it| !present.contains(it));
        let room = (2 * MAX_PEERS).saturating_sub(self.left.len());
        self.left.extend(gone.take(room).map(|peer| (peer, now)));
    }

    fn lately(&self, now: Instant) -> Vec<Peer> {
        self.left.iter().filter(|it| now < *it.1 + LATELY).map(|it| it.0.clone()).collect()
    }
}

#[test]
fn a_peer_is_named_from_when_it_leaves_until_it_returns_or_ten_minutes_have_passed() {
    let peers =
        [1, 2].map(|it| Peer { node: it.to_string(), domain: "a".into(), addr: ([10, 0, 0, it], 1).into() });
    let (mut departures, now) = (Departures::default(), Instant::now());
    for present in [&peers[..], &[], &peers[1..]] {
        departures.handle_view(&View::new(present.into(), Vec::new()), now);
    }
    assert_eq!(departures.lately(now + LATELY / 2), peers[..1]);
    assert_eq!(departures.lately(now + LATELY), []);
}
