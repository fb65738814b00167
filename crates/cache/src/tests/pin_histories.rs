//! The rules of the list of pins, played against what an operator was told, over random histories of one node.

use std::collections::{BTreeMap, BTreeSet};

use chainload_model::{Digest, Tier};
use proptest::{collection::vec, prelude::*, sample::select};

use crate::pins::list::{Folder, List, MOST_MISSED, Seen};

#[derive(Clone, Debug)]
enum Event {
    Load(Digest),
    Pin(Digest),
    Unpin(Digest),
    Evict(Digest),
    /// Other loads take all the room that they may.
    Pressure,
    Restart {
        on: [bool; 3],
        disk: Place,
        reboots: bool,
        loses_list: bool,
    },
    /// The agent dies once it has written the list, and before it has touched a folder.
    FalseStart,
    Mount(Place),
}

/// The folders that the disk tier's path can lead to, and memory's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    Memory(Tier),
    Disk,
    SpareDisk,
    BeneathTheMount,
}

#[derive(Default)]
struct Contents {
    stamp: Option<u64>,
    has_pins: bool,
    copies: BTreeSet<Digest>,
    /// By default the state folder lies on the disk tier's mount.
    list: Option<List>,
}

#[derive(Default)]
struct Node {
    places: BTreeMap<Place, Contents>,
    spare: Option<List>,
    boots: u64,
    ids: u64,
    /// What the running agent has.
    held: Option<List>,
    seen: BTreeMap<Tier, (Place, Seen)>,
    /// What the operator has been told.
    pinned: BTreeSet<Digest>,
    evicted: BTreeSet<Digest>,
    /// Copies that no `evict` has been confirmed for since they were made.
    wanted: BTreeSet<(Place, Digest)>,
}

impl Node {
    fn look(&mut self, place: Place) {
        let tier = if let Place::Memory(tier) = place { tier } else { Tier::Disk };
        let mount = if matches!(place, Place::Disk | Place::SpareDisk) { "/mnt" } else { "/" };
        let &mut Contents { stamp, has_pins, .. } = self.places.entry(place).or_default();
        self.ids += 1;
        let folder = Folder {
            id: stamp.unwrap_or(self.ids),
            tier,
            path: tier.to_string(),
            mount: mount.into(),
            boot: self.boots.to_string(),
        };
        let seen = Seen {
            folder,
            is_stamped: stamp.is_some(),
            has_pins,
            is_in_use: false,
            old_pins: BTreeMap::new(),
        };
        self.seen.insert(tier, (place, seen));
    }

    fn settle(&mut self) {
        let seen = Vec::from_iter(self.seen.values().map(|(_, seen)| seen.clone()));
        let on_disk = self.seen.get(&Tier::Disk).and_then(|(place, _)| self.places[place].list.clone());
        for found in [self.spare.clone(), on_disk].into_iter().flatten() {
            self.held = Some(List::latest(self.held.take(), found, &seen));
        }
        self.held = List::in_force(self.held.take(), &seen, self.ids);
        self.save();
    }

    fn save(&mut self) {
        self.spare.clone_from(&self.held);
        if let Some((place, _)) = self.seen.get(&Tier::Disk) {
            self.places.get_mut(place).unwrap().list.clone_from(&self.held);
        }
    }

    fn catch_up(&mut self) {
        for (place, seen) in self.seen.values_mut() {
            let (id, contents) = (seen.folder.id, self.places.get_mut(place).unwrap());
            seen.is_in_use = true;
            let Some(list) = self.held.as_mut().filter(|list| list.knows(id)) else { continue };
            for digest in contents.copies.extract_if(.., |&it| list.has_missed(id, it)) {
                assert!(!self.wanted.contains(&(*place, digest)), "a copy was removed on a guess");
            }
            list.note_caught_up(id);
            (contents.stamp, contents.has_pins) = (Some(id), !list.pins.is_empty());
        }
        self.save();
    }

    fn holds(&self, digest: &Digest) -> bool {
        self.seen.values().any(|(place, _)| self.places[place].copies.contains(digest))
    }

    /// Unless commands are refused.
    fn list(&mut self) -> Option<&mut List> {
        self.held.as_mut().filter(|list| self.seen.values().all(|(_, seen)| !seen.hides_pins(Some(list))))
    }

    fn handle(&mut self, event: &Event) {
        let here = Vec::from_iter(self.seen.values().map(|(_, seen)| seen.folder.clone()));
        let places = Vec::from_iter(self.seen.values().map(|&(place, _)| place));
        match *event {
            Event::Load(digest) => {
                self.evicted.remove(&digest);
                for place in places {
                    self.places.get_mut(&place).unwrap().copies.insert(digest);
                    self.wanted.insert((place, digest));
                }
            }
            Event::Pin(digest) => {
                if self.holds(&digest)
                    && let Some(list) = self.list()
                {
                    list.revise(|it| it.command(digest, Some("m".into())));
                    self.pinned.insert(digest);
                }
            }
            Event::Unpin(digest) => {
                if let Some(list) = self.list() {
                    list.revise(|it| it.command(digest, None));
                    self.pinned.remove(&digest);
                }
            }
            Event::Evict(digest) => {
                let Some(list) = self.list().filter(|list| !list.pins.contains_key(&digest)) else { return };
                if list.revise(|it| it.evict(digest, &here)).is_ok() {
                    self.evicted.insert(digest);
                    self.wanted.retain(|&(_, it)| it != digest);
                } else {
                    assert!(
                        !places.iter().any(|it| matches!(it, Place::Disk | Place::SpareDisk)),
                        "a disk is mounted"
                    );
                }
                places
                    .iter()
                    .for_each(|place| _ = self.places.get_mut(place).unwrap().copies.remove(&digest));
            }
            Event::Pressure => {
                for (place, _) in self.seen.values().filter(|(_, seen)| !seen.hides_pins(self.held.as_ref()))
                {
                    let is_pinned =
                        |it: &Digest| self.held.as_ref().is_some_and(|list| list.pins.contains_key(it));
                    self.places.get_mut(place).unwrap().copies.retain(is_pinned);
                }
            }
            Event::Restart { on, disk, reboots, loses_list } => {
                self.boots += u64::from(reboots);
                self.places.retain(|place, _| !(reboots && matches!(place, Place::Memory(_))));
                self.spare.take_if(|_| loses_list);
                self.places.values_mut().for_each(|it| _ = it.list.take_if(|_| loses_list));
                let all = [Place::Memory(Tier::Accel), Place::Memory(Tier::Ram), disk];
                self.start(all.into_iter().zip(on).filter_map(|(place, is_on)| is_on.then_some(place)));
            }
            Event::FalseStart => {
                self.start([Place::Memory(Tier::Ram), Place::SpareDisk]);
                self.start(places);
            }
            Event::Mount(place) if self.seen.contains_key(&Tier::Disk) => {
                self.look(place);
                self.settle();
            }
            Event::Mount(_) => {}
        }
        self.catch_up();
    }

    fn start(&mut self, places: impl IntoIterator<Item = Place>) {
        (self.held, self.seen) = Default::default();
        places.into_iter().for_each(|place| self.look(place));
        self.settle();
    }
}

const FIRST_START: Event =
    Event::Restart { on: [true; 3], disk: Place::Disk, reboots: true, loses_list: false };

fn histories() -> impl Strategy<Value = Vec<Event>> {
    let digest = || (0..3u8).prop_map(|it| Digest::of(&[it]));
    let disk = || select(&[Place::Disk, Place::Disk, Place::SpareDisk, Place::BeneathTheMount]);
    let restart = ([prop::bool::weighted(0.75); 3], disk(), any::<bool>())
        .prop_map(|(on, disk, reboots)| Event::Restart { on, disk, reboots, loses_list: false });
    let event = prop_oneof![
        digest().prop_map(Event::Load),
        digest().prop_map(Event::Pin),
        digest().prop_map(Event::Unpin),
        digest().prop_map(Event::Evict),
        select(&[Event::Pressure, Event::FalseStart]),
        disk().prop_map(Event::Mount),
        restart.clone(),
    ];
    (restart, vec(event, 0..60)).prop_map(|(start, rest)| [vec![start], rest].concat())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn what_was_confirmed_stays_so(history in histories()) {
        let mut node = Node::default();
        for event in &history {
            node.handle(event);
            let pins = node.list().map(|list| BTreeSet::from_iter(list.pins.keys().copied()));
            prop_assert_eq!(pins.as_ref(), Some(&node.pinned));
            prop_assert!(!node.evicted.iter().any(|it| node.holds(it)), "an evicted version is back");
        }
    }

    #[test]
    fn a_lost_list_costs_no_pinned_copy_that_was_in_use(history in histories(), reboots: bool) {
        let mut node = Node::default();
        history.iter().chain([&FIRST_START]).for_each(|event| node.handle(event));
        node.pinned.clone().into_iter().for_each(|digest| node.handle(&Event::Load(digest)));
        node.handle(&Event::Restart { on: [true; 3], disk: Place::Disk, reboots, loses_list: true });
        node.handle(&Event::Pressure);
        prop_assert!(node.list().is_none(), "commands go through");
        for place in [Place::Disk].into_iter().chain((!reboots).then_some(Place::Memory(Tier::Ram))) {
            prop_assert!(node.places[&place].copies.is_superset(&node.pinned));
        }
    }
}

#[test]
fn the_list_stops_growing_while_a_folder_stays_away_and_still_no_eviction_is_undone() {
    let (mut node, digest) = (Node::default(), |number: usize| Digest::of(&number.to_le_bytes()));
    let size = |node: &Node| serde_json::to_vec(&node.spare).unwrap().len();
    [FIRST_START, Event::Load(digest(0)), Event::Mount(Place::SpareDisk)]
        .iter()
        .for_each(|it| node.handle(it));
    (1..=MOST_MISSED).for_each(|number| node.handle(&Event::Evict(digest(number))));
    let full = size(&node);
    node.handle(&Event::Evict(digest(0)));
    assert_eq!(size(&node), full);
    node.handle(&Event::Mount(Place::Disk));
    assert!(node.evicted.contains(&digest(0)) && !node.holds(&digest(0)));
}

#[test]
fn old_commands_leave_the_list_and_an_old_copy_does_not_bring_them_back() {
    let (mut list, digest) = (List::new(1), |number: usize| Digest::of(&number.to_le_bytes()));
    list.revise(|it| it.command(digest(0), Some("m".into())));
    let old = list.clone();
    for number in 0..1500 {
        list.revise(|it| it.command(digest(number), None));
        assert_eq!(List::latest(Some(list.clone()), old.clone(), &[]), list);
    }
    assert_eq!(List::latest(Some(old), list.clone(), &[]), list);
    assert!(serde_json::to_vec(&list).unwrap().len() < 80_000);
}
