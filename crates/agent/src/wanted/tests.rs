//! The record's rules one at a time, and the stand-ins for a record and a node that the [simulation](super::simulation) shares.

use std::{cell::OnceCell, rc::Rc};

use chainload_client::{
    ModelRef,
    command::{Action, Outcome},
    status::Member,
};
use proptest::{collection::vec, prelude::*};

use super::{
    duties::{ALONE, Duties, Held, Node, Obeyed},
    orders::{MOST_LOCAL, MOST_SPENT},
    tags::move_tag,
    *,
};

const FLEET: u64 = 7;

pub(super) fn model(version: u8) -> ModelRef {
    ModelRef { name: "m".into(), digest: Digest([version; 32]) }
}

/// The whole fleet, this node, or another.
pub(super) fn targets(which: usize) -> Targets {
    Targets {
        nodes: Vec::from_iter([None, Some("me"), Some("other")][which].map(String::from)),
        ..Targets::default()
    }
}

pub(super) fn rollout(version: u8, which: usize) -> Rollout {
    let rollout = json!({"id": fastrand::u64(..).to_string(), "model": model(version), "targets": targets(which), "expires_unix_seconds": 0});
    Rollout::deserialize(rollout).unwrap()
}

#[derive(Clone, Default)]
pub(super) struct Record {
    wishes: Wishes,
    /// The wishes, read once for all the reviews until the next edit.
    parsed: Rc<OnceCell<Wanted>>,
    pub number: u64,
    pub date: u64,
}

impl Record {
    pub fn edit(&mut self, plan: impl FnOnce(&mut Edit)) {
        self.number = self.date.max(self.number + 1);
        let mut edit = Edit::new(self.number, self.wishes.clone());
        plan(&mut edit);
        make_room(&mut edit);
        (self.wishes, self.parsed) = (edit.outcome(), Rc::default());
    }

    pub fn order(&mut self, verb: Verb, version: u8, which: usize) {
        self.edit(|it| _ = order(it, verb, &model(version), &targets(which), None));
    }

    fn wanted(&self) -> Wanted {
        Wanted::of(&self.wishes)
    }

    /// Of made-up versions, in none of the groups of ours.
    fn evict_others(&mut self, count: usize, targets: &Targets) {
        for number in 0..count {
            let mut other = model(255);
            other.digest.0[24..].copy_from_slice(&(number as u64).to_le_bytes());
            self.edit(|it| _ = order(it, Verb::Evict, &other, targets, None));
        }
    }
}

pub(super) struct Machine {
    pub me: Node,
    pub obeyed: Obeyed,
    pub cached: BTreeSet<u8>,
    pub pinned: BTreeSet<u8>,
    pub leased: BTreeSet<u8>,
    /// On a disk that is not mounted.
    away: BTreeSet<u8>,
    staged: HashSet<String>,
    fleet: u64,
    heard: u64,
    ticket: u64,
}

impl Machine {
    pub fn new(name: &str) -> Self {
        let (addr, labels) = (([127, 0, 0, 1], 1).into(), Default::default());
        let me = Node {
            member: Member { node: name.into(), domain: "d".into(), addr, labels },
            id: name.into(),
            trusts_the_record: true,
        };
        let (obeyed, cached, pinned, leased, away, staged, heard, ticket) = Default::default();
        Self { me, obeyed, cached, pinned, leased, away, staged, fleet: FLEET, heard, ticket }
    }

    /// It has loaded these while it heard the record.
    fn with(versions: impl IntoIterator<Item = u8>, record: &mut Record) -> Self {
        let mut machine = Self::new("me");
        versions.into_iter().for_each(|it| machine.act(None, it));
        machine.catch_up(record, None);
        machine
    }

    pub fn act(&mut self, verb: Option<Verb>, version: u8) {
        match verb {
            None => self.cached.insert(version),
            Some(Verb::Pin) => self.pinned.insert(version),
            Some(_) => self.pinned.remove(&version),
        };
        self.ticket += 1;
        self.obeyed.handle_local(
            model(version).digest,
            verb.zip(Some(&model(version))),
            self.heard,
            Some(self.ticket),
        );
    }

    fn join(&mut self, fleet: u64, record: &mut Record) {
        self.fleet = fleet;
        self.restart();
        self.catch_up(record, None);
    }

    pub fn restart(&mut self) {
        self.obeyed = serde_json::from_str(&json!(self.obeyed).to_string()).unwrap();
    }

    pub fn back_up(&self) -> (Obeyed, BTreeSet<u8>) {
        (self.obeyed.clone(), self.pinned.clone())
    }

    pub fn review(&mut self, record: &Record) -> Duties {
        let held = |it: &u8| {
            (
                model(*it).digest,
                Held {
                    model: model(*it),
                    is_pinned: self.pinned.contains(it),
                    can_go: !self.leased.contains(it),
                },
            )
        };
        let held = self.cached.union(&self.pinned).map(held).collect();
        self.obeyed.review(
            self.fleet,
            record.parsed.get_or_init(|| record.wanted()),
            &self.me,
            &held,
            self.away.is_empty(),
        )
    }

    /// As an agent does. It is asked how the order with the number `told` went. Returns how many it carried out.
    pub fn catch_up(&mut self, record: &mut Record, told: Option<u64>) -> usize {
        if self.obeyed.last_ticket().is_some() {
            let commands = self.obeyed.commands(self.ticket, &record.wanted(), &self.me);
            record.edit(|edit| {
                commands
                    .iter()
                    .for_each(|(verb, model)| keep_local(edit, &self.me.id, *verb, model, edit.number))
            });
            self.obeyed.settle(self.ticket, record.number, &record.wanted(), &self.me);
        }
        self.heard = record.number;
        let mut done = 0;
        for _ in 0..2 {
            let Duties { pins, rollouts, evictions } = self.review(record);
            for duty in pins.iter().chain(&evictions) {
                let version = duty.model.digest.0[0];
                let outcome = match duty.action {
                    Action::Pin if !self.cached.contains(&version) && !duty.is_local => Outcome::NotCached,
                    Action::Pin => (self.pinned.insert(version), Outcome::Done).1,
                    Action::Unpin => (self.pinned.remove(&version), Outcome::Done).1,
                    _ if self.leased.contains(&version) => Outcome::Leased,
                    _ if self.pinned.contains(&version) => Outcome::Pinned,
                    _ => (self.cached.remove(&version), Outcome::Done).1,
                };
                done += usize::from(outcome == Outcome::Done);
                self.obeyed.handle_outcome(duty, &outcome, told == Some(duty.number));
            }
            let new = rollouts.into_iter().filter(|it| !it.1 && self.staged.insert(it.0.id.clone()));
            self.cached.extend(new.map(|it| it.0.model.digest.0[0]));
        }
        done
    }
}

#[test]
fn a_missed_eviction_waits_for_a_lease_and_any_later_load_calls_it_off() {
    let mut record = Record::default();
    let mut node = Machine::with([0, 1], &mut record);
    node.leased = [0, 1].into();
    [0, 1].into_iter().for_each(|it| record.order(Verb::Evict, it, 0));
    node.catch_up(&mut record, None);
    node.act(None, 1);
    node.leased.clear();
    node.catch_up(&mut record, None);
    assert_eq!(node.cached, [1].into());
}

#[test]
fn where_a_local_command_and_an_order_did_not_see_each_other_the_pin_stays_until_the_next() {
    for (local, fleets) in [(Verb::Pin, Verb::Unpin), (Verb::Unpin, Verb::Pin)] {
        let mut record = Record::default();
        let mut node = Machine::with([0], &mut record);
        record.date = u64::MAX / 2;
        record.order(fleets, 0, 0);
        node.act(Some(local), 0);
        node.restart();
        node.catch_up(&mut record, None);
        assert_eq!((node.pinned.len(), node.obeyed.disputed().count()), (1, usize::from(local == Verb::Pin)));
        record.order(Verb::Unpin, 0, 0);
        node.catch_up(&mut record, None);
        assert_eq!((node.pinned.len(), node.obeyed.disputed().count()), (0, 0));
    }
}

#[test]
fn a_node_that_has_missed_more_than_the_record_remembers_still_obeys_and_keeps_the_rest() {
    let ([withdrawn, by_fleet, by_hand, idle, loaded, staged], mut record) =
        ([0, 1, 2, 3, 4, 5], Record::default());
    let mut node = Machine::with(0..6, &mut record);
    [withdrawn, by_fleet].into_iter().for_each(|it| record.order(Verb::Pin, it, 0));
    record.edit(|it| _ = start(it, &rollout(withdrawn, 2), Duration::MAX, true));
    node.act(Some(Verb::Pin), by_hand);
    node.catch_up(&mut record, None);
    record.order(Verb::Cancel, withdrawn, 0);
    record.order(Verb::Unpin, withdrawn, 0);
    [withdrawn, by_fleet, by_hand, loaded, staged]
        .into_iter()
        .for_each(|it| record.order(Verb::Evict, it, 0));
    record.evict_others(MOST_SPENT + 1, &targets(0));
    let kept = record.wanted().orders.iter().filter(|it| it.model.digest.0[0] == 255).count();
    assert_eq!(kept, MOST_SPENT + 1, "the newest is not yet spent");
    record.edit(|it| _ = start(it, &rollout(staged, 0), Duration::MAX, true));
    assert!(record.wanted().orders.iter().all(|it| it.verb == Verb::Pin || it.model.digest.0[0] == 255));
    node.act(None, loaded);
    node.catch_up(&mut record, None);
    assert_eq!(
        (node.cached, node.pinned),
        ([by_fleet, by_hand, idle, loaded, staged].into(), [by_fleet, by_hand].into())
    );
}

#[test]
fn an_unpin_that_a_node_has_yet_to_carry_out_stays_due_once_the_record_has_dropped_it() {
    for is_by_hand in [false, true] {
        let mut record = Record::default();
        let mut node = Machine::with([0], &mut record);
        if is_by_hand {
            node.act(Some(Verb::Pin), 0)
        } else {
            record.order(Verb::Pin, 0, 0)
        }
        node.catch_up(&mut record, None);
        record.order(Verb::Unpin, 0, 0);
        assert_eq!(node.review(&record).pins.len(), 1);
        record.evict_others(1, &targets(0));
        node.review(&record);
        record.evict_others(MOST_SPENT + 2, &targets(0));
        node.restart();
        node.catch_up(&mut record, None);
        assert_eq!((node.cached, node.pinned), ([0].into(), [].into()));
    }
}

#[test]
fn a_node_that_joins_another_fleet_keeps_its_own_and_takes_that_ones_pins_whichever_numbers_are_higher() {
    for dates in [[0, 1000], [1000, 0]] {
        let ([own, theirs], [mut old, mut new]) =
            ([0, 1], dates.map(|date| Record { date, ..Record::default() }));
        [Verb::Unpin, Verb::Evict].into_iter().for_each(|it| new.order(it, own, 0));
        new.order(Verb::Pin, theirs, 0);
        let mut node = Machine::with([own, theirs], &mut old);
        old.order(Verb::Unpin, theirs, 0);
        node.act(Some(Verb::Pin), own);
        node.catch_up(&mut old, None);
        node.join(1, &mut new);
        assert_eq!((&node.pinned, node.obeyed.disputed().count()), (&[own, theirs].into(), 1));
        [Verb::Unpin, Verb::Evict].into_iter().for_each(|it| new.order(it, own, 0));
        node.catch_up(&mut new, None);
        assert_eq!(node.cached, [theirs].into());
    }
}

#[test]
fn a_pin_from_a_release_that_kept_no_marks_alone_outlasts_the_fleets_earlier_orders() {
    let (mut node, mut record) = (Machine::new("me"), Record::default());
    [Verb::Unpin, Verb::Evict].into_iter().for_each(|verb| (0..2).for_each(|it| record.order(verb, it, 0)));
    (node.cached, node.pinned) = ([0, 1].into(), [0].into());
    node.catch_up(&mut record, None);
    assert_eq!((node.cached, node.pinned), ([0].into(), [0].into()));
}

/// A node has two copies, and has pinned the first. It misses that one's `unpin` and the other's eviction, and starts with no state.
fn without_its_state() -> (Record, Machine, Obeyed) {
    let mut record = Record::default();
    let mut node = Machine::with([0, 1], &mut record);
    record.order(Verb::Pin, 0, 0);
    node.catch_up(&mut record, None);
    record.order(Verb::Unpin, 0, 0);
    record.order(Verb::Evict, 1, 0);
    let mut blank = Machine::new("me");
    blank.cached.insert(0);
    (record, blank, node.obeyed)
}

#[test]
fn a_state_that_comes_late_takes_the_pin_that_was_given_out_of_touch() {
    let (mut record, mut node, state) = without_its_state();
    node.act(Some(Verb::Pin), 0);
    node.obeyed = state.with_acts_of(&node.obeyed);
    node.catch_up(&mut record, None);
    assert_eq!(node.pinned, [0].into());
}

#[test]
fn a_state_that_comes_late_obeys_an_eviction_again_for_the_copy_that_comes_with_it() {
    let (mut record, mut node, state) = without_its_state();
    node.catch_up(&mut record, None);
    node.obeyed = state.with_acts_of(&node.obeyed);
    node.cached.insert(1);
    node.catch_up(&mut record, None);
    assert_eq!(node.cached, [0].into());
}

#[test]
fn a_state_that_comes_late_takes_the_pin_that_was_given_alone() {
    let (mut record, mut node, state) = without_its_state();
    let mut alone = Record::default();
    node.join(ALONE, &mut alone);
    node.act(Some(Verb::Pin), 0);
    node.catch_up(&mut alone, None);
    node.obeyed = state.with_acts_of(&node.obeyed);
    node.cached.insert(1);
    node.catch_up(&mut alone, None);
    node.join(FLEET, &mut record);
    assert_eq!((node.cached, node.pinned), ([0].into(), [0].into()));
}

#[test]
fn a_node_that_has_run_alone_keeps_what_it_did_there_and_obeys_the_rest_of_what_it_missed() {
    let ([pinned, loaded, idle, evicted], mut record) =
        ([0, 1, 2, 3], Record { date: 1000, ..Record::default() });
    [Verb::Unpin, Verb::Evict].into_iter().for_each(|it| record.order(it, pinned, 0));
    record.order(Verb::Evict, idle, 0);
    let (mut node, mut alone) = (Machine::with([loaded, idle, evicted], &mut record), Record::default());
    node.join(ALONE, &mut alone);
    [loaded, evicted].into_iter().for_each(|it| record.order(Verb::Evict, it, 0));
    [(None, pinned), (Some(Verb::Pin), pinned), (None, loaded)]
        .into_iter()
        .for_each(|it| node.act(it.0, it.1));
    node.catch_up(&mut alone, None);
    node.join(FLEET, &mut record);
    assert_eq!((node.cached, node.pinned), ([pinned, loaded, idle].into(), [pinned].into()));
}

#[test]
fn a_later_rollout_of_a_part_waits_for_a_missed_eviction_unless_that_cannot_be_obeyed_now() {
    for is_leased in [false, true] {
        let mut record = Record::default();
        let mut node = Machine::with([0], &mut record);
        node.leased.extend(is_leased.then_some(0));
        record.order(Verb::Evict, 0, 0);
        record.edit(|it| {
            _ = start(it, &Rollout { only: vec!["c".into()], ..rollout(0, 0) }, Duration::MAX, true)
        });
        let first = node.review(&record);
        assert_eq!([first.evictions.len(), first.rollouts.len()], if is_leased { [0, 1] } else { [1, 0] });
        node.catch_up(&mut record, None);
        let last = node.review(&record);
        assert!(last.evictions.is_empty() && matches!(last.rollouts[..], [(_, false)]));
    }
}

#[test]
fn a_disk_that_returns_late_loses_what_was_evicted_and_keeps_what_was_loaded_since() {
    let ([evicted, reloaded, idle], mut record) = ([0, 1, 2], Record::default());
    let mut node = Machine::with(0..3, &mut record);
    record.order(Verb::Evict, reloaded, 0);
    node.catch_up(&mut record, None);
    node.act(None, reloaded);
    node.catch_up(&mut record, None);
    record.order(Verb::Evict, evicted, 0);
    record.evict_others(MOST_SPENT + 2, &targets(0));
    node.away = std::mem::take(&mut node.cached);
    node.catch_up(&mut record, None);
    node.cached = std::mem::take(&mut node.away);
    node.catch_up(&mut record, None);
    assert_eq!(node.cached, [reloaded, idle].into());
}

#[test]
fn a_node_that_is_in_touch_without_its_disk_misses_nothing() {
    let mut record = Record::default();
    let mut node = Machine::with([0], &mut record);
    node.away = [1].into();
    record.order(Verb::Evict, 0, 2);
    node.catch_up(&mut record, None);
    record.evict_others(MOST_SPENT + 2, &targets(0));
    node.catch_up(&mut record, None);
    node.cached.append(&mut node.away);
    node.catch_up(&mut record, None);
    assert_eq!(node.cached, [0, 1].into());
}

#[test]
fn a_node_that_was_last_run_by_0_4_0_obeys_what_the_record_has_since_forgotten() {
    let ([evicted, by_fleet, by_hand], mut record) = ([0, 1, 2], Record { date: 50, ..Record::default() });
    [by_fleet, by_hand].into_iter().for_each(|it| record.order(Verb::Pin, it, 0));
    let done =
        |number, date| json!({"pin": {"number": number, "date": date}, "copy": {"number": 0, "date": 0}});
    let versions =
        BTreeMap::from([(model(by_fleet).digest, done(50, 0)), (model(by_hand).digest, done(51, 52))]);
    let mut node = Machine::new("me");
    (node.cached, node.pinned) = ([evicted, by_fleet, by_hand].into(), [by_fleet, by_hand].into());
    node.obeyed = serde_json::from_value(json!({"versions": versions, "floor": 0})).unwrap();
    node.obeyed.begin_at(Some((FLEET, record.number)), false);
    record.date = 100;
    record.order(Verb::Evict, evicted, 0);
    record.order(Verb::Unpin, by_fleet, 0);
    record.order(Verb::Evict, by_hand, 0);
    record.evict_others(MOST_SPENT + 2, &targets(0));
    node.restart();
    node.catch_up(&mut record, None);
    assert_eq!((node.cached.contains(&evicted), node.pinned), (false, [by_hand].into()));
}

#[test]
fn a_member_of_0_4_0_that_is_upgraded_alone_keeps_its_marks_for_its_fleet() {
    let (mut record, mut node) = (Record { date: 50, ..Record::default() }, Machine::new("me"));
    record.order(Verb::Pin, 0, 0);
    record.order(Verb::Evict, 1, 0);
    let unpinned = json!({"pin": {"number": 50, "date": 51}, "copy": {"number": 0, "date": 0}});
    let versions = BTreeMap::from([(model(0).digest, unpinned)]);
    (node.cached, node.obeyed) =
        ([0, 1].into(), serde_json::from_value(json!({"versions": versions})).unwrap());
    node.obeyed.begin_at(None, true);
    node.join(ALONE, &mut Record::default());
    node.join(FLEET, &mut record);
    assert_eq!((node.cached, node.pinned), ([0].into(), [].into()));
}

#[test]
fn a_pin_that_a_member_of_0_4_0_repeated_alone_outlasts_the_unpin_that_it_had_missed() {
    let (mut record, mut node) = (Record { date: 50, ..Record::default() }, Machine::new("me"));
    record.order(Verb::Pin, 0, 0);
    // That release left these marks as they were while it ran alone.
    let pinned = json!({"pin": {"number": 50, "date": 0}, "copy": {"number": 0, "date": 0}});
    node.obeyed = serde_json::from_value(json!({"versions": {model(0).digest.to_string(): pinned}})).unwrap();
    (node.cached, node.pinned) = ([0].into(), [0].into());
    node.obeyed.begin_at(Some((FLEET, record.number)), false);
    record.order(Verb::Unpin, 0, 0);
    node.catch_up(&mut record, None);
    chainload_abilities::known_bug("F416", "it is lost", || assert!(node.pinned.contains(&0), "it is lost"));
}

#[test]
fn only_a_nodes_own_pins_that_the_record_lacks_and_has_not_ended_are_copied_to_it() {
    let (all @ [earlier, ended, copied, ordered], mut record) = ([0, 1, 2, 3], Record::default());
    let mut node = Machine::new("me");
    (node.cached, node.pinned) = (all.into(), [earlier, ended].into());
    record.order(Verb::Unpin, earlier, 0);
    node.catch_up(&mut record, None);
    node.act(Some(Verb::Pin), copied);
    record.order(Verb::Pin, ordered, 0);
    node.catch_up(&mut record, None);
    record.order(Verb::Unpin, ended, 0);
    assert_eq!(node.obeyed.uncopied(&all.map(model), &record.wanted(), &node.me), [&model(earlier)]);
}

#[test]
fn the_copy_of_an_earlier_pin_gives_it_back_but_loses_to_an_unpin_that_the_node_had_missed() {
    let ([kept, ended], mut record) = ([0, 1], Record { date: 1000, ..Record::default() });
    record.order(Verb::Unpin, kept, 0);
    let mut node = Machine::new("me");
    (node.cached, node.pinned) = ([kept, ended].into(), [kept, ended].into());
    node.catch_up(&mut record, None);
    let mut restored = Record { date: 3000, ..record.clone() };
    record.date = 2000;
    record.order(Verb::Unpin, ended, 0);
    for model in [kept, ended].map(model) {
        let number = node.obeyed.number_for_copy(model.digest);
        for record in [&mut restored, &mut record] {
            record.edit(|edit| keep_local(edit, "me", Verb::Pin, &model, number));
        }
    }
    assert_eq!(node.catch_up(&mut restored, None), 0);
    assert_eq!(Machine::new("me").review(&restored).pins[0].date, 3000);
    for mut node in [node, Machine::new("me")] {
        node.catch_up(&mut record, None);
        assert_eq!(node.pinned, [kept].into());
    }
}

#[test]
fn an_unpin_that_a_declaration_has_refused_does_not_keep_a_pin_from_being_copied() {
    let (mut record, mut node) = (Record::default(), Machine::new("me"));
    (node.cached, node.pinned) = ([0].into(), [0].into());
    node.catch_up(&mut record, None);
    let declared = [Rollout { declared: Some("m".into()), pin: true, ..rollout(0, 0) }];
    record.edit(|it| _ = declare(it, &declared, &BTreeMap::new()));
    record.order(Verb::Unpin, 0, 0);
    node.catch_up(&mut record, None);
    assert_eq!(node.obeyed.uncopied(&[model(0)], &record.wanted(), &node.me), [&model(0)]);
}

#[test]
fn an_eviction_that_is_put_back_takes_no_later_load_from_a_blank_node() {
    let mut record = Record { date: 1000, ..Record::default() };
    record.order(Verb::Evict, 0, 0);
    let mut node = Machine::with([0], &mut Record::default());
    node.catch_up(&mut record, None);
    chainload_abilities::known_bug("F507", "it is gone", || assert!(node.cached.contains(&0), "it is gone"));
}

#[test]
fn a_pin_that_was_copied_on_a_visit_to_another_registry_stays_ended_after_the_move_and_a_rebuild() {
    let (mut old, mut new) = <(Record, Record)>::default();
    let mut node = Machine::with([0], &mut old);
    node.act(Some(Verb::Pin), 0);
    node.catch_up(&mut old, None);
    node.join(1, &mut new);
    let number = node.obeyed.number_for_copy(model(0).digest);
    new.edit(|it| keep_local(it, "me", Verb::Pin, &model(0), number));
    node.join(FLEET, &mut old);
    node.act(Some(Verb::Unpin), 0);
    node.catch_up(&mut old, None);
    node.join(1, &mut new);
    assert!(node.pinned.is_empty());
    let mut rebuilt = Machine::new("me");
    rebuilt.catch_up(&mut new, None);
    chainload_abilities::known_bug("F508", "it is back", || assert!(rebuilt.pinned.is_empty(), "it is back"));
}

#[test]
fn a_pin_is_spent_once_an_unpin_has_reached_its_nodes_however_it_names_them() {
    let nodes = |names: &[&str]| Targets { nodes: names.iter().map(|&it| it.into()).collect(), ..targets(0) };
    for (unpinned, stands) in [(&["b", "a"][..], false), (&["c", "b", "a"], false), (&["a"], true)] {
        let mut record = Record::default();
        record.edit(|it| _ = order(it, Verb::Pin, &model(0), &nodes(&["a", "b"]), None));
        record.edit(|it| _ = order(it, Verb::Unpin, &model(0), &nodes(unpinned), None));
        record.evict_others(MOST_SPENT + 2, &targets(0));
        assert_eq!(record.wanted().orders.iter().any(|it| it.model == model(0)), stands, "{unpinned:?}");
    }
}

#[test]
fn a_missed_eviction_holds_if_a_later_pin_has_been_undone() {
    let mut record = Record::default();
    let mut node = Machine::with([0, 1], &mut record);
    for version in [0, 1] {
        [Verb::Evict, Verb::Pin].into_iter().for_each(|it| record.order(it, version, 0));
    }
    record.order(Verb::Unpin, 0, 0);
    node.catch_up(&mut record, None);
    assert_eq!((node.cached, node.pinned), ([1].into(), [1].into()));
}

#[test]
fn local_pins_and_unpins_do_not_crowd_each_other_out() {
    for (many, last) in [(Verb::Pin, Verb::Unpin), (Verb::Unpin, Verb::Pin)] {
        let mut record = Record::default();
        record.edit(|edit| {
            (0..=MOST_LOCAL).for_each(|it| keep_local(edit, &it.to_string(), many, &model(0), edit.number))
        });
        record.edit(|it| keep_local(it, "me", last, &model(0), it.number));
        let count = |verb| record.wanted().orders.iter().filter(|it| it.verb == verb).count();
        assert_eq!([many, last].map(count), [MOST_LOCAL, 1]);
    }
}

#[test]
fn spent_orders_make_room_but_not_one_that_holds_back_a_pin_or_a_rollout() {
    let mut record = Record::default();
    record.edit(|it| _ = start(it, &rollout(1, 0), Duration::MAX, true));
    for (verb, version, which) in [(Verb::Pin, 0, 0), (Verb::Unpin, 0, 1), (Verb::Evict, 1, 0)] {
        record.order(verb, version, which);
    }
    let nodes = Vec::from_iter((0..20).map(|it| format!("{it:02000}")));
    record.evict_others(40, &Targets { nodes, ..targets(0) });
    assert!((800_000..950_000).contains(&json!(record.wishes).to_string().len()));
    let mut node = Machine::new("me");
    node.cached.insert(0);
    node.catch_up(&mut record, None);
    assert_eq!((node.cached, node.pinned), ([0].into(), [].into()));
}

#[test]
fn repeats_above_a_rollout_or_a_pin_make_room_too() {
    for verb in [Verb::Evict, Verb::Unpin] {
        let mut record = Record::default();
        record.edit(|it| _ = start(it, &rollout(0, 0), Duration::MAX, true));
        record.order(Verb::Pin, 0, 0);
        let groups = [0, 1].map(|it| Targets { nodes: vec![it.to_string().repeat(40_000)], ..targets(0) });
        groups
            .iter()
            .cycle()
            .take(40)
            .for_each(|to| record.edit(|it| _ = order(it, verb, &model(0), to, None)));
        assert_eq!(record.wanted().orders.len(), 3);
        for (to, between) in groups.iter().cycle().zip([Verb::Evict, Verb::Unpin, Verb::Pin].repeat(15)) {
            [verb, between]
                .into_iter()
                .for_each(|verb| record.edit(|it| _ = order(it, verb, &model(0), to, None)));
        }
        assert!(json!(record.wishes).to_string().len() < 950_000);
    }
}

#[test]
fn a_command_that_insists_comes_after_the_load_that_did_not_see_it_but_not_after_the_next() {
    for loads_again in [false, true] {
        let mut record = Record::default();
        let mut node = Machine::with([], &mut record);
        node.act(None, 0);
        record.order(Verb::Evict, 0, 0);
        let number = record.number;
        node.catch_up(&mut record, Some(number));
        loads_again.then(|| node.act(None, 0));
        node.obeyed.reopen(model(0).digest, Action::Evict, number);
        node.catch_up(&mut record, Some(number));
        assert_eq!(node.cached.contains(&0), loads_again);
    }
}

#[test]
fn what_0_4_0_had_obeyed_stays_over() {
    let mut record = Record::default();
    [Verb::Evict, Verb::Unpin].into_iter().for_each(|verb| (0..2).for_each(|it| record.order(verb, it, 0)));
    let done = |pin: Value, copy: Value| json!({"pin": pin, "copy": copy, "heard": 4, "is_named": true, "is_leaving": false});
    let (by_number, by_date) = (json!({"number": 4, "date": 0}), json!({"number": 0, "date": 5}));
    let versions = json!({model(0).digest.to_string(): done(by_number.clone(), by_date.clone()), model(1).digest.to_string(): done(by_date, by_number)});
    let obeyed = serde_json::from_str(&json!({"versions": versions, "floor": 0}).to_string()).unwrap();
    let mut node = Machine { obeyed, cached: [0, 1].into(), pinned: [0].into(), ..Machine::new("me") };
    node.catch_up(&mut record, None);
    assert_eq!((node.cached, node.pinned), ([0, 1].into(), [0].into()));
}

#[test]
fn keys_never_change_and_ignore_order_and_a_sites_slash() {
    let to = |domains: [&str; 2]| Rollout {
        targets: Targets { domains: domains.map(String::from).into(), ..targets(0) },
        ..rollout(0, 0)
    };
    let hash = Digest::of(br#"[["m",null],["y","z"],[],[]]"#).to_string();
    assert_eq!(
        [["z/", "y"], ["y", "z"]].map(|it| key_of(&to(it))),
        [(); 2].map(|()| format!("rollout/{}", &hash[..32]))
    );
}

/// Returns what the fleet then follows.
fn look(
    record: &mut Record,
    agreed: &mut Option<Resolved>,
    (in_store, version): (u64, u8),
    is_foreign: bool,
) -> ModelRef {
    let fleets = Resolved::of("m:prod", &record.wishes).unwrap();
    let (now, has) =
        (Resolved { model: model(version), in_store }, (!is_foreign).then_some(fleets.model.clone()));
    let seen = Sighting { now, before: agreed.clone(), has_had: has };
    let before = record.wanted().rollouts;
    record.edit(|it| move_tag(it, "m:prod", &seen));
    if seen.may_follow(&fleets) {
        *agreed = Some(seen.into_agreement());
    }
    let rollouts = record.wanted().rollouts;
    assert_eq!(rollouts[0].model, model(9), "it has left its place in the file");
    assert_eq!(
        before[1].id == rollouts[1].id,
        before[1].model == rollouts[1].model,
        "one rollout for each move"
    );
    rollouts[1].model.clone()
}

/// Returns whether it was accepted.
fn apply(record: &mut Record, seen: Sighting) -> bool {
    let tagged = Rollout { declared: Some("m:prod".into()), model: seen.now.model.clone(), ..rollout(0, 0) };
    let mut is_accepted = false;
    record.edit(|it| {
        is_accepted = declare(it, &[rollout(9, 0), tagged], &[("m:prod".into(), seen)].into()).is_ok()
    });
    is_accepted
}

fn declared(now: Resolved) -> Record {
    let mut record = Record::default();
    assert!(apply(&mut record, Sighting { now, before: None, has_had: None }));
    record
}

#[test]
fn an_apply_after_a_restore_lets_the_next_move_count_though_the_version_is_the_same() {
    let [before, now] = [6, 2].map(|in_store| Resolved { in_store, model: model(1) });
    let mut record = declared(before.clone());
    assert!(apply(&mut record, Sighting { now, before: Some(before), has_had: None }));
    assert_eq!(look(&mut record, &mut None, (3, 2), false), model(2));
}

#[test]
fn a_missed_eviction_is_overtaken_by_a_later_move_of_a_declared_tag() {
    let first = Resolved { in_store: 1, model: model(1) };
    let mut record = declared(first.clone());
    record.edit(|it| _ = start(it, &rollout(2, 0), Duration::MAX, true));
    let mut node = Machine::with([], &mut record);
    record.order(Verb::Evict, 2, 0);
    let seen =
        Sighting { now: Resolved { in_store: 2, model: model(2) }, before: Some(first), has_had: None };
    record.edit(|it| move_tag(it, "m:prod", &seen));
    assert_eq!(node.review(&record).evictions, []);
}

#[test]
fn a_local_eviction_ends_no_rollout_of_the_nodes_next_fleet() {
    let (mut record, Machine { me, mut obeyed, .. }) = (Record::default(), Machine::new("me"));
    record.edit(|it| _ = declare(it, &[rollout(1, 0)], &BTreeMap::new()));
    let is_ended = |it: &mut Obeyed, fleet| {
        it.review(fleet, &record.wanted(), &me, &BTreeMap::new(), true).rollouts[0].1
    };
    obeyed.handle_local_eviction(model(1).digest, record.number);
    assert_eq!([1, 1, 2].map(|fleet| is_ended(&mut obeyed, fleet)), [true, true, false]);
}

proptest! {
    #[test]
    fn a_declared_tag_is_followed_wherever_it_goes_but_to_an_earlier_move(moves in vec((0..3u64, 0..3u8), 1..10)) {
        let first = Resolved { in_store: moves[0].0, model: model(moves[0].1) };
        let (mut record, mut agreed, mut last) = (declared(first.clone()), Some(first), moves[0]);
        for now in moves {
            last = if now.0 < last.0 { last } else { now };
            prop_assert_eq!(look(&mut record, &mut agreed, now, false), model(last.1));
        }
        // A late sighting does not revive a declaration that has ended.
        record.edit(|it| _ = declare(it, &[], &BTreeMap::new()));
        let now = Resolved { in_store: 99, model: model(7) };
        record.edit(|it| move_tag(it, "m:prod", &Sighting { now, before: agreed, has_had: Some(model(last.1)) }));
        prop_assert_eq!((record.wanted().rollouts.len(), record.wishes.len()), (0, 1));
    }

    /// Each step is by a node whose mirror gets further, or else by one with another store.
    #[test]
    fn neither_a_mirror_that_lags_nor_another_store_moves_it(
        moves in vec(0..3u8, 21),
        steps in vec((0..3usize, 0..2usize, prop::bool::weighted(0.2)), 0..20),
    ) {
        let mut record = declared(Resolved { in_store: 0, model: model(moves[0]) });
        let mut nodes = [(0, None), (0, None), (0, None)];
        for (node, further, is_foreign) in steps {
            let (place, agreed) = &mut nodes[node];
            let followed = match is_foreign {
                true => look(&mut record, &mut None, (99, 7), true),
                false => {
                    *place += further;
                    look(&mut record, agreed, (*place as u64, moves[*place]), false)
                }
            };
            prop_assert_eq!(&followed, &model(moves[nodes.iter().map(|it| it.0).max().unwrap()]));

            // An `apply` from there is refused, unless that store names the fleet's version.
            let (place, agreed) = nodes[node].clone();
            let seen = match is_foreign {
                true => Sighting { now: Resolved { in_store: 99, model: model(7) }, before: None, has_had: None },
                false => {
                    let now = Resolved { in_store: place as u64, model: model(moves[place]) };
                    Sighting { now, before: agreed, has_had: Some(followed.clone()) }
                }
            };
            let (is_current, mut trial) = (seen.now.model == followed, record.clone());
            prop_assert_eq!(apply(&mut trial, seen), is_current);
            prop_assert_eq!(&trial.wanted().rollouts[1].model, &followed);
        }
    }
}
