//! Seeded histories of every kind of command on the same three versions. Each node is compared with a plain model of
//! itself that was always present, and obeyed or refused each command on the spot.
//!
//! Whatever happens, a node keeps every pin and copy that its model has kept. It ends exactly as its model, unless it
//! was absent for what no node can replay: a local act of its own, or commands for a copy that came and went meanwhile.

use std::collections::BTreeSet;

use super::{
    tests::{Machine, Record, model, rollout, targets},
    *,
};

const VERSIONS: u8 = 3;

#[derive(Clone, Copy, PartialEq)]
enum Link {
    Present,
    CutOff,
    Down,
}

#[derive(Default)]
struct Plain {
    cached: BTreeSet<u8>,
    pinned: BTreeSet<u8>,
    rollouts: Vec<(u8, Rollout)>,
}

struct Pair {
    real: Machine,
    link: Link,
    plain: Plain,
    /// Those that both have had ever since the node was last seen.
    kept: BTreeSet<u8>,
    /// Those for which it may have more than its model, from now on.
    inexact: BTreeSet<u8>,
    /// The same, once it has come back.
    parted: BTreeSet<u8>,
}

impl Pair {
    fn part(&mut self, version: u8) {
        self.inexact.extend((self.link != Link::Present).then_some(version));
    }

    fn order(&mut self, verb: Verb, version: u8) {
        let plain = &mut self.plain;
        let is_declared = plain.rollouts.iter().any(|(of, it)| *of == version && it.pin);
        match verb {
            Verb::Pin if plain.cached.contains(&version) => _ = plain.pinned.insert(version),
            Verb::Pin => self.part(version),
            _ if is_declared => {}
            Verb::Unpin => _ = plain.pinned.remove(&version),
            _ if plain.pinned.contains(&version) || self.real.leased.contains(&version) => {}
            _ => {
                plain.cached.remove(&version);
                plain.rollouts.retain(|it| it.0 != version);
                self.kept.remove(&version);
            }
        }
    }

    fn replace_rollouts(&mut self, ends: impl Fn(&Rollout) -> bool, new: &[(u8, Rollout)]) {
        for (version, _) in Vec::from_iter(self.plain.rollouts.extract_if(.., |it| ends(&it.1))) {
            if !self.kept.contains(&version) {
                self.part(version);
            }
        }
        for (version, rollout) in new.iter().filter(|it| it.1.targets.include(&self.real.me.member)) {
            self.plain.cached.insert(*version);
            self.plain.rollouts.push((*version, rollout.clone()));
        }
    }

    /// Takes the node's word for a version in which it had parted from its model, and holds it to that from now on.
    fn rejoin(&mut self, version: u8, record: &Record) {
        if !self.parted.remove(&version) {
            return;
        }
        self.inexact.remove(&version);
        let live =
            self.real.review(record).rollouts.into_iter().filter(|it| it.0.model == model(version) && !it.1);
        self.plain.rollouts.retain(|it| it.0 != version);
        self.plain.rollouts.extend(live.map(|it| (version, it.0)));
        for (plain, real) in
            [(&mut self.plain.cached, &self.real.cached), (&mut self.plain.pinned, &self.real.pinned)]
        {
            plain.remove(&version);
            plain.extend(real.get(&version));
        }
        self.kept = &self.real.cached & &self.plain.cached;
    }

    fn catch_up(&mut self, record: &mut Record, told: Option<u64>) {
        self.real.catch_up(record, told);
        assert_eq!(self.real.catch_up(record, None), 0, "an order is carried out twice");
    }

    /// Returns how many versions it is held to exactly.
    fn compare(&mut self, record: &Record) -> usize {
        let ids = |rollouts: Vec<&Rollout>| BTreeSet::from_iter(rollouts.into_iter().map(|it| it.id.clone()));
        let (duties, mut count) = (self.real.review(record), 0);
        for version in (0..VERSIONS).filter(|it| !self.parted.contains(it)) {
            let has = |set: &BTreeSet<u8>| set.contains(&version);
            assert!(has(&self.real.cached) || !has(&self.kept), "the copy of {version} is lost");
            assert!(
                has(&self.real.pinned) || !has(&self.kept) || !has(&self.plain.pinned),
                "the pin of {version} is lost"
            );
            if !has(&self.inexact) {
                let real =
                    duties.rollouts.iter().filter(|it| it.0.model == model(version) && !it.1).map(|it| &it.0);
                let plain = self.plain.rollouts.iter().filter(|it| it.0 == version).map(|it| &it.1);
                assert_eq!(
                    (has(&self.real.cached), has(&self.real.pinned), ids(real.collect())),
                    (has(&self.plain.cached), has(&self.plain.pinned), ids(plain.collect())),
                    "version {version}"
                );
                count += 1;
            }
        }
        self.parted.clone_from(&self.inexact);
        self.kept = &self.real.cached & &self.plain.cached;
        count
    }
}

/// Returns how many versions ended exactly as their models after an absence.
fn play(seed: u64) -> usize {
    let (mut random, mut record, mut exact) = (fastrand::Rng::with_seed(seed), Record::default(), 0);
    let mut pairs = ["me", "other"].map(|name| {
        let (plain, kept, inexact, parted) = Default::default();
        Pair { real: Machine::new(name), link: Link::Present, plain, kept, inexact, parted }
    });
    let mut backup = pairs[0].real.back_up();
    let (mut past, mut glances) = (vec![Record::default()], fastrand::Rng::with_seed(!seed));
    for step in 0..45 {
        // The clock of the agent that takes the command may be anywhere.
        record.date = random.u64(..1 << 40) >> random.u32(..40);
        let (version, which, node) = (random.u8(..VERSIONS), random.usize(..3), random.usize(..2));
        let (event, mut told) = (if step < 3 { 8 } else { random.u8(..16) }, None);
        println!("event {event}, version {version}, targets {which}, node {node}");
        match event {
            0..6 => {
                let verb = [Verb::Pin, Verb::Unpin, Verb::Evict][usize::from(event / 2)];
                record.order(verb, version, which);
                let meant = pairs.iter_mut().filter(|it| targets(which).include(&it.real.me.member));
                meant.for_each(|it| it.order(verb, version));
                told = Some(record.number);
            }
            6 => {
                let new = [(version, rollout(version, which))];
                record.edit(|it| _ = start(it, &new[0].1, Duration::MAX, true));
                let ends = |it: &Rollout| it.declared.is_none() && it.targets == targets(which);
                pairs.iter_mut().for_each(|it| it.replace_rollouts(ends, &new));
            }
            7 => {
                let one =
                    Rollout { declared: Some("m".into()), pin: random.bool(), ..rollout(version, which) };
                let new = Vec::from_iter(random.bool().then_some((version, one)));
                record.edit(|it| {
                    _ = declare(it, &Vec::from_iter(new.iter().map(|it| it.1.clone())), &BTreeMap::new())
                });
                pairs.iter_mut().for_each(|it| it.replace_rollouts(|it| it.declared.is_some(), &new));
            }
            8..12 if pairs[node].link == Link::Down => {}
            8 | 9 => {
                let pair = &mut pairs[node];
                pair.part(version);
                pair.real.act(None, version);
                pair.real.leased.extend((pair.link == Link::Present && random.bool()).then_some(version));
                pair.plain.cached.insert(version);
                pair.kept.insert(version);
            }
            10 | 11 => {
                let (pair, verb) = (&mut pairs[node], if event == 10 { Verb::Pin } else { Verb::Unpin });
                let is_declared = pair.plain.rollouts.iter().any(|(of, it)| *of == version && it.pin);
                if pair.real.cached.contains(&version) && (verb == Verb::Pin || !is_declared) {
                    pair.part(version);
                    pair.real.act(Some(verb), version);
                    pair.order(verb, version);
                }
            }
            12 => _ = pairs[node].real.leased.remove(&version),
            13 if pairs[0].link == Link::Present => backup = pairs[0].real.back_up(),
            _ => {
                let (pair, link) = (&mut pairs[node], [Link::Present, Link::CutOff, Link::Down][which]);
                pair.real.leased.clear();
                pair.real.restart();
                if std::mem::replace(&mut pair.link, link) != Link::Present && link == Link::Present {
                    pair.catch_up(&mut record, None);
                    exact += pair.compare(&record);
                }
            }
        }
        for pair in pairs.iter_mut().filter(|it| it.link == Link::Present) {
            let is_meant =
                targets(which).include(&pair.real.me.member) && pair.real.cached.contains(&version);
            pair.catch_up(&mut record, told);
            pair.compare(&record);
            if told.is_some() && is_meant {
                pair.rejoin(version, &record);
            }
        }
        // A node is shown the record as it once was, or empty, and does nothing about it.
        past.push(record.clone());
        if glances.u8(..4) == 0 {
            let (node, stale) = (glances.usize(..2), glances.usize(..past.len()));
            println!("node {node} is shown record {stale}");
            pairs[node].real.review(&past[stale]);
        }
    }
    // Its state is restored from any earlier day, or from before the first.
    let real = &mut pairs[0].real;
    real.catch_up(&mut record, None);
    let pinned = real.pinned.clone();
    (real.obeyed, real.pinned) = backup;
    real.catch_up(&mut record, None);
    assert!(real.pinned.is_superset(&pinned), "a restore has lost a pin");
    exact
}

#[test]
fn a_node_that_returns_ends_as_if_it_had_been_present() {
    let play = |seed| std::panic::catch_unwind(|| play(seed)).unwrap_or_else(|_| panic!("with seed {seed}"));
    let exact: usize = (0..1500).map(play).sum();
    assert!(exact > 2000, "only {exact} absences were compared exactly");
}
