//! Random commands, and a node that comes and goes, restarts, and has readers.

use chainload_client::{
    command::{Action, Outcome},
    status::Member,
};
use proptest::{collection::vec, prelude::*};

use super::{
    duties::{Duty, Local, MOST_UNORDERED, Obeyed},
    *,
};

fn model(version: u8) -> ModelRef {
    ModelRef { name: "m".into(), digest: Digest([version; 32]) }
}

fn me() -> Member {
    Member {
        node: "me".into(),
        domain: "d".into(),
        addr: ([127, 0, 0, 1], 1).into(),
        labels: Default::default(),
    }
}

/// The whole fleet, this node, or another.
fn targets(which: usize) -> Targets {
    Targets {
        nodes: Vec::from_iter([None, Some("me"), Some("other")][which].map(String::from)),
        ..Targets::default()
    }
}

fn rollout(version: u8, which: usize) -> Rollout {
    let rollout = json!({"id": fastrand::u64(..).to_string(), "model": model(version), "targets": targets(which), "expires_unix_seconds": 0});
    Rollout::deserialize(rollout).unwrap()
}

#[derive(Default)]
struct Record {
    wishes: Wishes,
    number: u64,
}

impl Record {
    fn edit(&mut self, plan: impl FnOnce(&mut Edit)) {
        self.number += 2;
        let mut edit = Edit::new(self.number, self.wishes.clone());
        plan(&mut edit);
        self.wishes = edit.outcome();
    }

    fn wanted(&self) -> Wanted {
        Wanted::of(&self.wishes)
    }
}

/// What it has of version 0.
#[derive(Default)]
struct Node {
    obeyed: Obeyed,
    is_cached: bool,
    is_leased: bool,
    is_pinned: bool,
}

impl Node {
    /// Just after the record's last edit.
    fn note(&mut self, act: Local, record: &Record) {
        self.obeyed.handle_local(act, model(0).digest, record.number + 1);
    }

    fn would_evict(&mut self, wishes: &Wishes) -> bool {
        self.obeyed.review(&Wanted::of(wishes), &me()).iter().any(|it| it.action == Action::Evict)
    }

    /// Returns how many duties it carried out.
    fn settle(&mut self, record: &Record) -> usize {
        let mut count = 0;
        for _ in 0..2 {
            for duty in self.obeyed.review(&record.wanted(), &me()).iter().filter(|it| it.model == model(0)) {
                count += usize::from(self.attempt(duty, false));
            }
        }
        count
    }

    /// Returns whether it obeyed.
    fn attempt(&mut self, duty: &Duty, is_told: bool) -> bool {
        let mut outcome = Outcome::Done;
        match duty.action {
            Action::Pin if !self.is_cached => outcome = Outcome::NotCached,
            Action::Pin | Action::Unpin => self.is_pinned = duty.action == Action::Pin,
            _ if self.is_leased => outcome = Outcome::Leased,
            _ if self.is_pinned => outcome = Outcome::Pinned,
            _ => self.is_cached = false,
        }
        self.obeyed.handle_outcome(duty, &outcome, is_told);
        outcome == Outcome::Done
    }
}

#[derive(Clone, Debug)]
enum Event {
    /// With `true`, the node is asked how it went.
    Order(Verb, usize, bool),
    Prefetch(usize),
    Local(Local),
    Lease(bool),
    /// Between these, it is absent.
    Settle,
    Restart,
    /// It is shown the record as it was this many events ago, or empty, and does nothing about it.
    Stale(usize),
}

fn event() -> impl Strategy<Value = Event> {
    let verb = prop::sample::select(&[Verb::Pin, Verb::Unpin, Verb::Evict]);
    prop_oneof![
        5 => (verb, 0..3usize, prop::bool::weighted(0.3)).prop_map(|(verb, which, is_asked)| Event::Order(verb, which, is_asked)),
        1 => (0..3usize).prop_map(Event::Prefetch),
        2 => prop::sample::select(&[Local::Pin, Local::Unpin]).prop_map(Event::Local),
        2 => (0..8usize).prop_map(Event::Stale),
        2 => any::<bool>().prop_map(Event::Lease),
        4 => prop::sample::select(&[Event::Settle, Event::Settle, Event::Restart]),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn a_node_ends_as_the_last_commands_for_it_say_however_long_it_is_absent(history in vec(event(), 0..30)) {
        let (mut record, mut node) = (Record::default(), Node { is_cached: true, ..Node::default() });
        let (mut should_be_pinned, mut should_go, mut may_go) = (false, false, false);
        let (mut past, mut is_waiting) = (vec![Wishes::new()], false);
        for event in history.into_iter().chain([Event::Lease(false), Event::Settle]) {
            past.push(record.wishes.clone());
            match event {
                Event::Order(verb, which, is_asked) => {
                    record.edit(|it| _ = order(it, verb, &model(0), &targets(which)));
                    match verb {
                        _ if which == 2 => {}
                        Verb::Pin => (should_be_pinned, should_go) = (true, false),
                        Verb::Unpin => should_be_pinned = false,
                        _ => (should_go, may_go) = (true, true),
                    }
                    let duties = if is_asked && which < 2 { node.obeyed.review(&record.wanted(), &me()) } else { vec![] };
                    if let Some(duty) = duties.iter().find(|it| it.number == record.number) {
                        // What it has refused, it must never do.
                        should_be_pinned &= node.attempt(duty, true) || verb != Verb::Pin;
                        if verb == Verb::Evict {
                            (should_go, may_go) = (false, false);
                        }
                        is_waiting = node.would_evict(&record.wishes);
                    }
                }
                Event::Prefetch(which) => {
                    record.edit(|it| _ = start(it, &rollout(0, which), Duration::MAX, true));
                    (should_go, may_go) = (should_go && which == 2, may_go && which == 2);
                }
                Event::Local(action) if node.is_cached => {
                    (node.is_pinned, should_be_pinned) = (action == Local::Pin, action == Local::Pin);
                    (should_go, may_go) = (should_go && !node.is_pinned, may_go && !node.is_pinned);
                    is_waiting &= !node.is_pinned;
                    node.note(action, &record);
                }
                Event::Local(_) => {}
                Event::Lease(false) => node.is_leased = false,
                Event::Lease(true) => {
                    (node.is_leased, node.is_cached) = (true, true);
                    (should_go, may_go) = (should_go && is_waiting, may_go && is_waiting);
                    node.note(Local::Load, &record);
                }
                Event::Stale(age) => is_waiting = node.would_evict(&past[past.len().saturating_sub(age + 1)]),
                Event::Restart => node.obeyed = serde_json::from_value(json!(node.obeyed)).unwrap(),
                Event::Settle => {
                    let was_cached = node.is_cached;
                    node.settle(&record);
                    prop_assert_eq!(node.settle(&record), 0, "an order is carried out twice");
                    is_waiting = node.would_evict(&record.wishes);
                    prop_assert!(node.is_cached || !was_cached || may_go, "it went unasked, or after it was wanted again");
                    prop_assert_eq!(node.is_pinned, should_be_pinned && node.is_cached);
                    if !node.is_leased && !node.is_pinned {
                        prop_assert!(!should_go || !node.is_cached, "it has stayed");
                        (should_go, may_go) = (false, false);
                    }
                }
            }
        }
    }
}

#[test]
fn a_local_pin_outlasts_an_earlier_order_that_is_heard_only_afterwards() {
    let (mut record, mut node) =
        (Record::default(), Node { is_cached: true, is_pinned: true, ..Node::default() });
    node.obeyed.handle_local(Local::Pin, model(0).digest, 5);
    node.settle(&record);
    for is_pinned in [true, true, false] {
        record.edit(|it| _ = order(it, Verb::Unpin, &model(0), &targets(0)));
        node.settle(&record);
        assert_eq!(node.is_pinned, is_pinned);
    }
}

#[test]
fn with_any_clock_a_local_pin_outlasts_an_order_that_was_heard_and_yields_to_a_new_one() {
    for date in [0, u64::MAX / 2] {
        let (mut record, mut node) =
            (Record::default(), Node { is_cached: true, is_pinned: true, ..Node::default() });
        record.edit(|it| _ = order(it, Verb::Unpin, &model(0), &targets(2)));
        node.settle(&record);
        node.obeyed.handle_local(Local::Pin, model(0).digest, date);
        // It has become one of that order's targets.
        assert_eq!(node.obeyed.review(&record.wanted(), &Member { node: "other".into(), ..me() }), []);
        record.number = record.number.max(node.obeyed.latest());
        record.edit(|it| _ = order(it, Verb::Unpin, &model(0), &targets(0)));
        node.settle(&record);
        assert!(!node.is_pinned);
    }
}

#[test]
fn a_local_pin_that_is_dropped_for_room_still_outlasts_earlier_orders_and_an_open_one_stays_open() {
    let (mut record, mut node) =
        (Record::default(), Node { is_cached: true, is_pinned: true, ..Node::default() });
    record.edit(|it| _ = order(it, Verb::Pin, &model(1), &targets(0)));
    node.settle(&record);
    record.edit(|it| _ = order(it, Verb::Unpin, &model(0), &targets(0)));
    node.note(Local::Pin, &record);
    for version in 0..=MOST_UNORDERED {
        node.obeyed.handle_local(Local::Load, Digest::of(&version.to_le_bytes()), 100);
    }
    assert_eq!(json!(node.obeyed)["versions"].as_object().unwrap().len(), MOST_UNORDERED + 1);
    let duties = node.obeyed.review(&record.wanted(), &me());
    assert_eq!(Vec::from_iter(duties.into_iter().map(|it| it.model)), [model(1)]);
}

#[test]
fn old_orders_are_dropped_but_not_one_that_holds_back_a_pin_or_a_rollout() {
    let mut record = Record::default();
    record.edit(|it| _ = start(it, &rollout(1, 0), Duration::MAX, true));
    for (verb, version, which) in [(Verb::Pin, 0, 0), (Verb::Unpin, 0, 1), (Verb::Evict, 1, 0)] {
        record.edit(|it| _ = order(it, verb, &model(version), &targets(which)));
    }
    for (version, verb) in (2..200).flat_map(|it| [(it, Verb::Evict), (it, Verb::Unpin)]) {
        record.edit(|it| _ = order(it, verb, &model(version), &targets(0)));
    }
    let wanted = record.wanted();
    assert_eq!(wanted.orders.len(), MOST_SPENT + 3);
    assert!(wanted.has_withdrawn(&wanted.rollouts[0], &me()));
    assert!(wanted.duties(&me()).iter().all(|it| it.action != Action::Pin));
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

proptest! {
    /// Each step is by a node whose store has got as far as one of the tag's moves, or else has another store.
    #[test]
    fn a_declared_tag_names_the_latest_move_that_any_node_has_seen_and_keeps_its_place_in_the_file(
        moves in vec(0..3u8, 8),
        steps in vec((0..8usize, prop::bool::weighted(0.2), prop::bool::weighted(0.2)), 0..20),
    ) {
        let (mut record, mut latest) = (Record::default(), 0);
        for (step, is_apply, is_foreign) in [(0, true, false)].into_iter().chain(steps) {
            let history = (0..=step).rev().map(|it| (model(moves[it]), it as u64 + 100 * u64::from(is_foreign))).collect();
            let (seen, before) = (Sighting { in_store: step as u64, model: model(moves[step]), history }, record.wanted().rollouts);
            let file = [rollout(9, 0), Rollout { declared: Some("m:prod".into()), ..rollout(moves[step], 0) }];
            record.edit(|it| match is_apply {
                true => assert_eq!(declare(it, &file, &[("m:prod".into(), seen)].into()).is_ok(), step >= latest && !is_foreign),
                false => move_tag(it, "m:prod", &seen),
            });
            latest = if is_foreign { latest } else { latest.max(step) };
            let now = record.wanted().rollouts;
            prop_assert_eq!([&now[0].model, &now[1].model], [&model(9), &model(moves[latest])]);
            prop_assert!(is_apply || (before[1].id == now[1].id) == (before[1].model == now[1].model));
        }
        record.edit(|it| _ = declare(it, &[], &BTreeMap::new()));
        record.edit(|it| move_tag(it, "m:prod", &Sighting { in_store: 99, model: model(0), history: Vec::new() }));
        prop_assert_eq!(record.wishes.len(), 1);
    }
}
