//! Who must answer, before a request to the fleet may succeed.
//!
//! **An agent must answer if it is registered, if it is found alive, or if it was in the fleet, and has neither been forgotten nor
//! come back in another place.** It makes no difference why it went or when, since its node keeps its copies and pins either way.
//! A listing speaks only of running agents, so it may do without one that has [ended](Roster::ended) or is [away](Trace::Away).

use std::collections::{HashMap, HashSet};

use crate::{Peer, Roster, Trace};

/// What is found at an absent agent's address.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Echo {
    Alive,
    /// The call is refused, or taken by another agent, or by one of another fleet.
    Gone,
    Silence,
}

impl Roster {
    /// Those of the absent whose [`Echo`] can make a difference. A call to any other would only cost time.
    pub fn to_hail(&self) -> Vec<&Peer> {
        let bearers = self.bearers();
        let unsure = self.absent.iter().filter(|(peer, trace)| {
            matches!(trace, Trace::Away | Trace::Forgotten) || bearers[&peer.node] > 1
        });
        unsure.map(|(peer, _)| peer).collect()
    }

    /// Those that are away, and whose name nobody has taken. They must answer, whatever their echo.
    pub fn long_gone(&self) -> HashSet<&Peer> {
        let bearers = self.bearers();
        let gone =
            self.absent.iter().filter(|(peer, trace)| *trace == Trace::Away && bearers[&peer.node] == 1);
        gone.map(|(peer, _)| peer).collect()
    }

    /// How many have each name.
    fn bearers(&self) -> HashMap<&String, usize> {
        let mut bearers = HashMap::new();
        for peer in self.registered.iter().chain(self.absent.iter().map(|(peer, _)| peer)) {
            *bearers.entry(&peer.node).or_default() += 1;
        }
        bearers
    }

    /// Those of the absent that must answer, as all the registered must.
    pub fn must_answer(&self, echo: impl Fn(&Peer) -> Echo) -> Vec<&Peer> {
        let alive = self.absent.iter().map(|(peer, _)| peer).filter(|peer| echo(peer) == Echo::Alive);
        let mut present = HashMap::<_, Vec<_>>::new();
        for peer in self.registered.iter().chain(alive).filter(|peer| !self.namesakes.contains(peer)) {
            present.entry(&peer.node).or_default().push(peer);
        }
        // A name need only be distinct within its domain.
        let has_successor = |old: &Peer| {
            let mut same_name = present.get(&old.node).into_iter().flatten();
            let has_its_home = |new| self.homes.get(old).zip(self.homes.get(new)).is_none_or(|(a, b)| a == b);
            same_name.any(|&new| has_its_home(new) && (new.domain == old.domain || new.addr == old.addr))
        };
        let must = |(peer, trace): &&(Peer, Trace)| match (trace, echo(peer)) {
            (_, Echo::Alive) => true,
            (Trace::Forgotten, _) => false,
            // It may be paused, and its name borrowed.
            (Trace::Lapsed, Echo::Silence) => true,
            (Trace::Lapsed | Trace::Stopped | Trace::Away, _) => {
                self.namesakes.contains(peer) || !has_successor(peer)
            }
        };
        self.absent.iter().filter(must).map(|(peer, _)| peer).collect()
    }

    /// Those of the absent whose process has ended: it said so, or another agent has its address.
    pub fn ended(&self) -> HashSet<&Peer> {
        let taken: HashSet<_> = self.registered.iter().map(|peer| peer.addr).collect();
        let ended = self.absent.iter().filter(|it| it.1 == Trace::Stopped || taken.contains(&it.0.addr));
        ended.map(|(peer, _)| peer).collect()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[derive(Clone, Copy, Debug, PartialEq)]
    enum State {
        Registered,
        CutOffFromEtcd,
        Paused,
        Crashed,
        Stopped,
    }

    #[derive(Clone, Copy, Debug)]
    enum Event {
        /// A node's agent starts at this port, if that is free, and may fail to register.
        Start(usize, u16, bool),
        Become(usize, State),
        TenMinutesPass,
        Forget(usize),
    }

    /// What really happens to three nodes, and what the registry keeps of it.
    #[derive(Default)]
    struct World {
        nodes: [Option<(Peer, State)>; 3],
        traces: HashMap<Peer, Trace>,
        /// Whether each has been registered since it was last forgotten.
        is_known: [bool; 3],
    }

    impl World {
        fn running(&self) -> impl Iterator<Item = &(Peer, State)> {
            self.nodes.iter().flatten().filter(|(_, state)| ![State::Crashed, State::Stopped].contains(state))
        }

        fn apply(&mut self, event: Event) {
            let runs = |node: usize| self.running().any(|(peer, _)| peer.node == node.to_string());
            match event {
                Event::Start(node, port, registers) => {
                    if !runs(node) && self.running().all(|(peer, _)| peer.addr.port() != port) {
                        let state = if registers { State::Registered } else { State::CutOffFromEtcd };
                        self.nodes[node] = Some((peer(&node.to_string(), "rack", port), state));
                    }
                }
                Event::Become(node, new) if runs(node) => {
                    let (peer, state) = self.nodes[node].as_mut().unwrap();
                    if (std::mem::replace(state, new), new) == (State::Registered, State::Stopped) {
                        self.traces.insert(peer.clone(), Trace::Stopped);
                    }
                }
                Event::Become(..) => {}
                Event::TenMinutesPass => {
                    let known = self.traces.values_mut().filter(|trace| **trace != Trace::Forgotten);
                    known.for_each(|trace| *trace = Trace::Away);
                }
                Event::Forget(node) => {
                    let its = self.traces.iter_mut().filter(|(peer, _)| peer.node == node.to_string());
                    its.for_each(|(_, trace)| *trace = Trace::Forgotten);
                    self.is_known[node] = false;
                }
            }
            for (node, is_known) in self.nodes.iter().zip(&mut self.is_known) {
                if let Some((peer, State::Registered)) = node {
                    self.traces.insert(peer.clone(), Trace::Lapsed);
                    *is_known = true;
                }
            }
        }

        fn roster(&self) -> Roster {
            let registered = self.running().filter(|it| it.1 == State::Registered).map(|it| it.0.clone());
            let registered = Vec::from_iter(registered);
            let absent = self.traces.clone().into_iter().filter(|it| !registered.contains(&it.0)).collect();
            Roster { registered, absent, ..Roster::default() }
        }

        /// An address with no agent refuses calls, or drops them.
        fn echo(&self, called: &Peer, if_vacant: Echo) -> Echo {
            match self.running().find(|(peer, _)| peer.addr == called.addr) {
                Some((_, State::Paused)) => Echo::Silence,
                Some((peer, _)) if peer == called => Echo::Alive,
                Some(_) => Echo::Gone,
                None => if_vacant,
            }
        }
    }

    fn peer(node: &str, domain: &str, port: u16) -> Peer {
        Peer { node: node.into(), domain: domain.into(), addr: ([127, 0, 0, 1], port).into() }
    }

    fn event() -> impl Strategy<Value = Event> {
        use State::*;
        let state = prop::sample::select(&[Registered, CutOffFromEtcd, Paused, Crashed, Stopped]);
        prop_oneof![
            5 => (0..3usize, 0..4u16, any::<bool>()).prop_map(|(node, port, it)| Event::Start(node, port, it)),
            5 => (0..3usize, state).prop_map(|(node, state)| Event::Become(node, state)),
            1 => Just(Event::TenMinutesPass),
            1 => (0..3usize).prop_map(Event::Forget),
        ]
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2000))]

        #[test]
        fn a_command_succeeds_only_if_every_known_node_obeys_and_does_once_all_are_back(
            history in prop::collection::vec(event(), 0..40),
            if_vacant in prop::sample::select(&[Echo::Gone, Echo::Silence]),
        ) {
            let mut world = World::default();
            for event in history {
                world.apply(event);
                let (roster, echo) = (world.roster(), |peer: &Peer| world.echo(peer, if_vacant));
                let absent = roster.must_answer(echo);
                let if_hailed = |peer: &Peer| if roster.to_hail().contains(&peer) { echo(peer) } else { Echo::Silence };
                prop_assert_eq!(&absent, &roster.must_answer(if_hailed));
                prop_assert!(roster.long_gone().iter().all(|peer| absent.contains(peer)));

                let told = Vec::from_iter(roster.registered.iter().chain(absent));
                let succeeds = told.iter().all(|peer| echo(peer) == Echo::Alive);
                let known = world.nodes.iter().zip(world.is_known).filter(|it| it.1).flat_map(|it| it.0);
                if succeeds {
                    prop_assert!(known.clone().all(|(peer, _)| told.contains(&peer)));
                }
                // Unless an address that one of them has left gives no sign.
                if known.clone().all(|(_, state)| *state == State::Registered) {
                    let is_unclear = |it: &(Peer, Trace)| (it.1, echo(&it.0)) == (Trace::Lapsed, Echo::Silence);
                    prop_assert_eq!(succeeds, !roster.absent.iter().any(is_unclear));
                }
                let mut alive = world.traces.keys().filter(|peer| echo(peer) == Echo::Alive);
                prop_assert!(alive.all(|peer| told.contains(&peer)));
                let mut lapsed = world.running().filter(|it| world.traces.get(&it.0) == Some(&Trace::Lapsed));
                prop_assert!(lapsed.all(|(peer, _)| !roster.ended().contains(peer)));
            }
        }
    }

    #[test]
    fn an_agent_of_the_same_name_is_no_successor_in_another_domain_or_if_the_two_ran_together() {
        let old = peer("a", "rack", 1);
        let must_answer = |new: &Peer, namesake: Option<&Peer>| {
            let (registered, absent) = (vec![new.clone()], vec![(old.clone(), Trace::Stopped)]);
            let namesakes = namesake.into_iter().cloned().collect();
            Roster { registered, absent, namesakes, ..Roster::default() }.must_answer(|_| Echo::Gone)
                == [&old]
        };
        let twin = peer("a", "rack", 2);
        assert!(!must_answer(&twin, None) && !must_answer(&peer("a", "renamed", 1), None));
        assert!(must_answer(&peer("a", "other", 2), None));
        assert!(must_answer(&twin, Some(&twin)) && must_answer(&twin, Some(&old)));
    }
}
