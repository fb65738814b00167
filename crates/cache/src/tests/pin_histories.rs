//! The rules of the list of pins, played against what an operator was told, over random histories of one node.

use std::collections::{BTreeMap, BTreeSet};

use chainload_model::{Digest, Tier};
use proptest::{collection::vec, prelude::*, sample::select};

use crate::pins::list::{Folder, Here, List, MOST_KEPT, Seen, Time};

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
    /// The date is set, forwards or back.
    Date(Time),
    BackUp,
    /// The disk's backup takes its place, or only the copies in it are put back.
    Restore {
        is_whole: bool,
    },
}

/// The folders that the disk tier's path can lead to, and memory's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    Memory(Tier),
    Disk,
    SpareDisk,
    BeneathTheMount,
}

#[derive(Clone, Default)]
struct Contents {
    stamp: Option<(u64, Time)>,
    has_pins: bool,
    copies: BTreeSet<Digest>,
    ids: BTreeMap<Digest, u64>,
}

#[derive(Default)]
struct Node {
    places: BTreeMap<Place, Contents>,
    stored: List,
    backup: Contents,
    now: Time,
    boots: u64,
    ids: u64,
    /// What the running agent has.
    held: List,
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
        let folder =
            Folder { tier, path: tier.to_string(), mount: mount.into(), boot: self.boots.to_string() };
        let (id, heard) = stamp.unwrap_or((self.ids, 0));
        self.seen.insert(tier, (place, Seen { id, folder, heard, has_pins }));
    }

    fn here(&self) -> Here {
        self.seen.iter().map(|(&tier, (_, seen))| (tier, seen.clone())).collect()
    }

    fn settle(&mut self) {
        self.held.join(self.stored.clone());
        self.save();
    }

    fn save(&mut self) {
        let (here, now) = (self.here(), self.now);
        let Some(list) = self.list() else { return };
        list.meet(&here, now);
        self.stored.clone_from(&self.held);
    }

    fn catch_up(&mut self) {
        self.save();
        let is_saved = self.list().is_some();
        for (place, seen) in self.seen.values_mut() {
            let contents = self.places.get_mut(place).unwrap();
            for digest in
                contents.copies.extract_if(.., |&it| self.held.has_missed(seen, contents.ids[&it], it))
            {
                assert!(!self.wanted.contains(&(*place, digest)), "a copy was removed on a guess");
            }
            if is_saved {
                seen.heard = self.held.folders[&seen.id].0;
                contents.stamp = Some((seen.id, seen.heard));
                contents.has_pins = self.held.pins().next().is_some();
            }
        }
    }

    fn holds(&self, digest: &Digest) -> bool {
        self.seen.values().any(|(place, _)| self.places[place].copies.contains(digest))
    }

    /// Unless commands are refused.
    fn list(&mut self) -> Option<&mut List> {
        self.seen.values().all(|(_, seen)| !self.held.is_behind(seen)).then_some(&mut self.held)
    }

    fn handle(&mut self, event: &Event) {
        let (here, now) = (self.here(), self.now);
        let places = Vec::from_iter(self.seen.values().map(|&(place, _)| place));
        match *event {
            Event::Load(digest) => {
                self.evicted.remove(&digest);
                for place in places {
                    let contents = self.places.get_mut(&place).unwrap();
                    contents.ids.extend(contents.copies.insert(digest).then_some((digest, self.ids)));
                    self.ids += 1;
                    self.wanted.insert((place, digest));
                }
            }
            Event::Pin(digest) => {
                if self.holds(&digest)
                    && let Some(list) = self.list()
                {
                    list.command(digest, Some("m".into()), now);
                    self.pinned.insert(digest);
                }
            }
            Event::Unpin(digest) => {
                if let Some(list) = self.list() {
                    list.command(digest, None, now);
                    self.pinned.remove(&digest);
                }
            }
            Event::Evict(digest) => {
                let later_ids = self.ids;
                let Some(list) = self.list().filter(|list| !list.has_pin(digest)) else { return };
                if list.evict(digest, later_ids, &here, now).is_ok() {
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
                for (place, _) in
                    self.seen.values().filter(|(_, seen)| !(seen.has_pins && self.held.is_behind(seen)))
                {
                    let is_pinned = |it: &Digest| self.held.has_pin(*it);
                    self.places.get_mut(place).unwrap().copies.retain(is_pinned);
                }
            }
            Event::Restart { on, disk, reboots, loses_list } => {
                self.boots += u64::from(reboots);
                self.places.retain(|place, _| !(reboots && matches!(place, Place::Memory(_))));
                if loses_list {
                    self.stored = List::default();
                }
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
            Event::BackUp | Event::Restore { .. } if !places.contains(&Place::Disk) => {}
            Event::BackUp => self.backup = self.places[&Place::Disk].clone(),
            Event::Restore { is_whole } => {
                let disk = self.places.get_mut(&Place::Disk).unwrap();
                self.wanted
                    .retain(|(place, it)| *place != Place::Disk || !is_whole && disk.copies.contains(it));
                for &digest in &self.backup.copies {
                    disk.ids.extend(disk.copies.insert(digest).then(|| (digest, self.backup.ids[&digest])));
                }
                if is_whole {
                    disk.clone_from(&self.backup);
                }
                self.start(places);
            }
            Event::Date(now) => self.now = now,
        }
        self.catch_up();
    }

    fn start(&mut self, places: impl IntoIterator<Item = Place>) {
        (self.held, self.seen) = Default::default();
        places.into_iter().for_each(|place| self.look(place));
        self.settle();
    }
}

/// As long in JSON as any date of this century.
const NOW: Time = 1_800_000_000_000;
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
        select(&[Event::BackUp, Event::Restore { is_whole: true }, Event::Restore { is_whole: false }]),
        disk().prop_map(Event::Mount),
        (0..100u64).prop_map(Event::Date),
        restart.clone(),
    ];
    // A command whose answer is lost is given again.
    let tries =
        (event, prop::bool::weighted(0.1)).prop_map(|(it, is_lost)| vec![it; 1 + usize::from(is_lost)]);
    (restart, vec(tries, 0..70)).prop_map(|(start, rest)| [vec![start], rest.concat()].concat())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn what_was_confirmed_stays_so(history in histories()) {
        let mut node = Node::default();
        for event in &history {
            node.handle(event);
            let pins = node.list().map(|list| BTreeSet::from_iter(list.pins().map(|it| it.0)));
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
    let size = |node: &Node| serde_json::to_vec(&node.stored).unwrap().len();
    [FIRST_START, Event::Load(digest(0)), Event::Mount(Place::SpareDisk)]
        .iter()
        .for_each(|it| node.handle(it));
    node.handle(&Event::Date(NOW));
    (1..=MOST_KEPT + 1).for_each(|number| node.handle(&Event::Evict(digest(number))));
    let full = size(&node);
    node.handle(&Event::Evict(digest(0)));
    assert_eq!(size(&node), full);
    node.handle(&Event::Mount(Place::Disk));
    assert!(node.evicted.contains(&digest(0)) && !node.holds(&digest(0)));
}

#[test]
fn a_folder_that_was_forgotten_for_newer_ones_is_taken_back_with_no_refusal() {
    let (mut node, digest) = (Node::default(), Digest::of(&[0]));
    let with = |disk| Event::Restart { on: [true; 3], disk, reboots: false, loses_list: false };
    let first = [with(Place::BeneathTheMount), Event::Load(digest), Event::Pin(digest), with(Place::Disk)];
    first.iter().chain(&vec![Event::FalseStart; 10]).for_each(|it| node.handle(it));
    node.handle(&with(Place::BeneathTheMount));
    assert!(node.list().is_some_and(|it| it.has_pin(digest)));
}

#[test]
fn old_commands_leave_the_list_and_an_old_copy_does_not_bring_them_back() {
    let (mut list, digest) = (List::default(), |number: usize| Digest::of(&number.to_le_bytes()));
    list.command(digest(0), Some("m".into()), NOW);
    let old = list.clone();
    for number in 0..1500 {
        list.command(digest(number), None, NOW);
        list.meet(&Here::new(), NOW);
        assert_eq!(joined(&list, &old), list);
    }
    assert_eq!(joined(&old, &list), list);
    assert!(serde_json::to_vec(&list).unwrap().len() < 80_000);
}

fn joined(one: &List, other: &List) -> List {
    let mut list = one.clone();
    list.join(other.clone());
    list.meet(&Here::new(), NOW);
    list
}

proptest! {
    #[test]
    fn the_last_command_holds_whichever_copy_took_it_and_however_the_copies_meet(
        steps in vec((0..3usize, 0..3usize, 0..3u8, any::<bool>()), 0..30),
    ) {
        let (mut copies, mut pinned) = (<[List; 3]>::default(), BTreeSet::new());
        for (now, (copy, other, version, pins)) in (NOW..).zip(steps) {
            let digest = Digest::of(&[version]);
            copies[copy] = joined(&copies[copy], &copies[other]);
            copies[copy].command(digest, pins.then(|| "m".into()), now);
            _ = if pins { pinned.insert(digest) } else { pinned.remove(&digest) };
        }
        let [a, b, c] = &copies;
        let all = joined(&joined(a, b), c);
        prop_assert_eq!(&all, &joined(&joined(c, a), b));
        prop_assert_eq!(BTreeSet::from_iter(all.pins().map(|it| it.0)), pinned);
    }
}

#[test]
fn an_eviction_of_55530738_reaches_a_restored_copy_and_spares_one_that_was_loaded_since() {
    let (mut node, [gone, again]) = (Node::default(), [0, 1].map(|it| Digest::of(&[it])));
    [FIRST_START, Event::Date(NOW), Event::Evict(gone), Event::Evict(again)]
        .iter()
        .for_each(|it| node.handle(it));
    let mut stored = serde_json::json!(node.held);
    stored.as_object_mut().unwrap().remove("evicted_ids");
    let mut list: List = serde_json::from_value(stored).unwrap();
    list.give_ids_to_evictions(&[(again, 7)].into(), &node.here());
    assert!(list.has_evicted(7, gone) && list.has_evicted(6, again) && !list.has_evicted(7, again));
}
