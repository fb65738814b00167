//! What an agent remembers of the peers that it has known, so that it can put back what etcd loses. No I/O.
//!
//! Each registration of a peer begins a later life, and `forget` ends the one that it finds. So any two records of a peer
//! have an order, and the later one wins: in the agent's memory, and in etcd. That etcd lacks a peer says nothing.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{MAX_PEERS, Peer, Trace};

/// For this long etcd keeps the life of a forgotten peer. An agent that was off for longer makes that peer count again.
pub const FORGOTTEN_FOR: Duration = Duration::from_secs(30 * 86_400);
const MAX_KNOWN: usize = 2 * MAX_PEERS;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Life {
    /// Milliseconds since 1970 by the peer's own clock, or a little more. 0 for an agent that does not say.
    pub began: u64,
    /// Tells it from another agent of its name.
    pub home: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub life: Life,
    /// What it counts as while it is not registered.
    pub trace: Trace,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<(Peer, Known)>", into = "Vec<(Peer, Known)>")]
pub struct Witness {
    known: BTreeMap<Peer, Known>,
}

/// With the date at which it last changed.
type Known = (Record, Duration);

impl Record {
    pub fn is_forgotten(&self) -> bool {
        self.trace == Trace::Forgotten
    }

    /// Lives with no date have no order, and in doubt a peer counts.
    fn is_later_than(&self, other: &Self) -> bool {
        let is_dated = self.life.home.is_some() || !self.is_forgotten();
        is_dated && (self.life.began, self.is_forgotten()) > (other.life.began, other.is_forgotten())
    }
}

impl Witness {
    pub fn peers(&self) -> impl Iterator<Item = &Peer> {
        self.known.keys()
    }

    pub fn has_forgotten(&self, peer: &Peer) -> bool {
        self.record_of(peer).is_some_and(Record::is_forgotten)
    }

    pub fn record_of(&self, peer: &Peer) -> Option<&Record> {
        self.known.get(peer).map(|(record, _)| record)
    }

    /// Takes in a registration, with its life if that could be read. Returns whether that is news.
    pub fn meet(&mut self, peer: &Peer, life: Option<Life>, now: Duration) -> bool {
        let known = self.record_of(peer);
        let life = life.unwrap_or_else(|| {
            let mut last = known.map(|it| it.life.clone()).unwrap_or_default();
            last.began = last.began.saturating_add((last.home.is_some() && self.has_forgotten(peer)).into());
            last
        });
        let seen = Record { life, trace: Trace::Lapsed };
        // A backup brings back registrations too.
        !known.is_some_and(|it| it.is_later_than(&seen)) && self.note(peer, seen, now)
    }

    /// Takes in what etcd has of a peer. Returns what it should have instead, if it is behind.
    pub fn compare(&mut self, peer: &Peer, found: Option<Record>, now: Duration) -> Option<Record> {
        let is_over = |(it, since): &Known| it.is_forgotten() && now > *since + FORGOTTEN_FOR / 2;
        if self.known.get(peer).is_some_and(is_over) {
            self.known.remove(peer);
        }
        let own = self.record_of(peer);
        let Some(found) = found.filter(|it| !own.is_some_and(|own| own.is_later_than(it))) else {
            return own.cloned();
        };
        if own.is_some() || !found.is_forgotten() {
            self.note(peer, found, now);
        }
        None
    }

    /// etcd has lost no data, and has nothing of a peer. So 55530738 forgets one that it wrote no life for.
    pub fn handle_erasure(&mut self, peer: &Peer) {
        if self.record_of(peer).is_some_and(|it| it.life.home.is_none()) {
            self.known.remove(peer);
        }
    }

    fn note(&mut self, peer: &Peer, record: Record, now: Duration) -> bool {
        let is_news = self.record_of(peer).map_or(self.known.len() < MAX_KNOWN, |known| *known != record);
        self.known.extend(is_news.then(|| (peer.clone(), (record, now))));
        is_news
    }
}

impl From<Vec<(Peer, Known)>> for Witness {
    fn from(known: Vec<(Peer, Known)>) -> Self {
        Self { known: known.into_iter().collect() }
    }
}

impl From<Witness> for Vec<(Peer, Known)> {
    fn from(witness: Witness) -> Self {
        witness.known.into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[derive(Clone, Debug)]
    enum Event {
        /// The peer registers and leaves. Some witnesses see that, and some of those read its life in time.
        Visit([Option<bool>; 3]),
        Forget,
        /// A witness sees the registration that a backup has brought back.
        Ghost(usize),
        /// A witness looks at etcd. Its write may be lost.
        Look(usize, bool),
        /// A witness gets the state folder that it, or one that it is cloned from, had at the last backup.
        OldState(usize, usize),
        BackUp,
        Restore,
        Empty,
    }

    fn event() -> impl Strategy<Value = Event> {
        prop_oneof![
            2 => any::<[Option<bool>; 3]>().prop_map(Event::Visit),
            5 => (0..3usize, any::<bool>()).prop_map(|(who, lands)| Event::Look(who, lands)),
            1 => (0..3usize, 0..3usize).prop_map(|(who, whose)| Event::OldState(who, whose)),
            2 => (0..3usize).prop_map(Event::Ghost),
            5 => prop::sample::select(&[Event::Forget, Event::BackUp, Event::Restore, Event::Empty]),
        ]
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2000))]

        #[test]
        fn a_peer_counts_until_it_is_forgotten_and_not_after_while_anyone_knows_which(
            history in prop::collection::vec(event(), 0..40),
            order in Just([0, 1, 2]).prop_shuffle(),
        ) {
            let peer = &Peer { node: "n".into(), domain: "d".into(), addr: ([127, 0, 0, 1], 1).into() };
            let (mut witnesses, mut etcd, mut truth) = (<[Witness; 3]>::default(), None::<Record>, None);
            let mut backup = (witnesses.clone(), None);
            let look = |witness: &mut Witness, etcd: &mut Option<Record>, lands: bool| {
                *etcd = witness.compare(peer, etcd.clone(), Duration::ZERO).filter(|_| lands).or(etcd.take());
            };
            for (began, event) in (1000..).step_by(1000).zip(history) {
                match event {
                    Event::Visit(seen) => {
                        truth = Some(Record { life: Life { began, home: Some("h".into()) }, trace: Trace::Lapsed });
                        etcd.clone_from(&truth);
                        for (witness, reads) in witnesses.iter_mut().zip(seen) {
                            let Some(reads) = reads else { continue };
                            let before = witness.record_of(peer).cloned();
                            witness.meet(peer, truth.clone().filter(|_| reads).map(|it| it.life), Duration::ZERO);
                            // etcd is lost at once.
                            for restored in [None, before, backup.1.clone().filter(|_| reads)] {
                                let mut witness = witness.clone();
                                witness.compare(peer, restored, Duration::ZERO);
                                prop_assert!(witness.record_of(peer).is_some_and(|it| !it.is_forgotten() || it.life.home.is_none()));
                            }
                            prop_assert!(!witness.clone().compare(peer, None, Duration::ZERO).unwrap().is_forgotten());
                        }
                    }
                    Event::Forget => {
                        let is_current = etcd == truth;
                        etcd.iter_mut().chain(truth.as_mut().filter(|_| is_current)).for_each(|it| it.trace = Trace::Forgotten);
                    }
                    Event::Ghost(who) if etcd.as_ref().is_some_and(|it| !it.is_forgotten() && it.life.home.is_some()) => {
                        let knew = witnesses[who].record_of(peer) == truth.as_ref();
                        witnesses[who].meet(peer, etcd.clone().map(|it| it.life), Duration::ZERO);
                        look(&mut witnesses[who], &mut etcd, true);
                        prop_assert!(!knew || etcd == truth, "it counts again");
                    }
                    Event::Ghost(_) => {}
                    Event::Look(who, lands) => look(&mut witnesses[who], &mut etcd, lands),
                    Event::OldState(who, whose) => witnesses[who].clone_from(&backup.0[whose]),
                    Event::BackUp => backup = (witnesses.clone(), etcd.clone()),
                    Event::Restore => etcd.clone_from(&backup.1),
                    Event::Empty => etcd = None,
                }
                let is_known = etcd == truth || witnesses.iter().any(|it| it.record_of(peer) == truth.as_ref());
                let mut settled = etcd.clone();
                order.into_iter().for_each(|who: usize| look(&mut witnesses[who].clone(), &mut settled, true));
                prop_assert!(!is_known || settled == truth, "{settled:?} is not {truth:?}");
            }
        }
    }
}
