//! Random histories of one node, whose cache does no more than the real one promises: it spares what ranks higher.

use std::collections::HashSet;

use proptest::prelude::*;

use super::*;

type Want = super::Want<'static>;

const CAP_BYTES: u64 = 10;
const CAPS: Caps = Caps { accel_bytes: 0, ram_bytes: CAP_BYTES, disk_bytes: CAP_BYTES };
/// Of each version. The last can never fit.
const SIZES: [u64; 8] = [1, 2, 3, 4, 5, 7, 10, 11];

#[derive(Clone, Debug)]
enum Event {
    Start {
        key: usize,
        version: usize,
    },
    Cancel {
        key: usize,
    },
    /// The load of one of those being staged takes its next step: it learns its size and asks for room, or it ends.
    Advance {
        which: usize,
        fails: bool,
    },
    Evict {
        version: usize,
    },
    Restart {
        is_reboot: bool,
    },
    /// From now on, servers lease this much of RAM.
    Serve {
        bytes: u64,
    },
}

#[derive(Default)]
struct Node {
    /// By key, newest first.
    wants: Vec<(usize, Want)>,
    /// A version, and whether the copy is on disk.
    copies: Vec<(Digest, bool)>,
    loading: Vec<(Digest, bool)>,
    leased_bytes: u64,
}

fn digest(version: usize) -> Digest {
    Digest([version as u8; 32])
}

fn want(version: usize, tier: Option<Tier>, total_bytes: u64) -> Want {
    Want {
        digest: digest(version),
        tier,
        total_bytes,
        chunks: None,
        is_whole: false,
        is_loading: false,
        attempt: Attempt::Unfinished,
    }
}

fn copy_of(want: &Want) -> (Digest, bool) {
    (want.digest, want.tier == Some(Tier::Disk))
}

fn fit(copies: impl IntoIterator<Item = (Digest, bool)>) -> bool {
    fit_beside(0, copies)
}

fn fit_beside(leased_bytes: u64, copies: impl IntoIterator<Item = (Digest, bool)>) -> bool {
    let mut used_bytes = [leased_bytes, 0];
    for (digest, on_disk) in HashSet::<_>::from_iter(copies) {
        used_bytes[usize::from(on_disk)] += SIZES[usize::from(digest.0[0])];
    }
    used_bytes.iter().all(|&bytes| bytes <= CAP_BYTES)
}

impl Node {
    fn plan(&self) -> Vec<(Want, Step)> {
        let as_it_is = |(_, it): &(_, Want)| Want {
            is_whole: self.copies.contains(&copy_of(it)),
            is_loading: self.loading.contains(&copy_of(it)),
            ..*it
        };
        let wants = Vec::from_iter(self.wants.iter().map(as_it_is));
        wants.iter().copied().zip(plan(&wants, CAPS)).collect()
    }

    /// Of those in the plan that hold room in the same tier.
    fn newer_copies(&self, place: usize) -> Vec<(Digest, bool)> {
        let (plan, (_, on_disk)) = (self.plan(), copy_of(&self.wants[place].1));
        let newer =
            plan[..place].iter().filter(|(it, step)| step.is_in_plan() && (it.is_whole || it.is_loading));
        newer.map(|(want, _)| copy_of(want)).filter(|copy| copy.1 == on_disk).collect()
    }

    fn staging(&self) -> Vec<usize> {
        self.plan().iter().enumerate().filter(|(_, it)| it.1 == Step::Stage).map(|(place, _)| place).collect()
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Start { key, version } => {
                self.handle(Event::Cancel { key });
                let tier = [None, Some(Tier::Ram), Some(Tier::Disk)][key % 3];
                self.wants.insert(0, (key, want(version, tier, 0)));
            }
            Event::Cancel { key } => self.wants.retain(|it| it.0 != key),
            Event::Advance { which, fails } => {
                if let Some(&place) = self.staging().iter().cycle().nth(which) {
                    self.advance(place, fails);
                }
            }
            Event::Evict { version } => self.copies.retain(|it| it.0 != digest(version)),
            Event::Restart { is_reboot } => {
                self.copies.retain(|&(_, on_disk)| on_disk || !is_reboot);
                for (_, want) in &mut self.wants {
                    (want.total_bytes, want.attempt) = (0, Attempt::Unfinished);
                }
            }
            Event::Serve { bytes } => {
                self.leased_bytes = bytes;
                self.make_room(Vec::new());
            }
        }
        self.settle();
    }

    fn advance(&mut self, place: usize, fails: bool) {
        let want = &mut self.wants[place].1;
        let copy = copy_of(want);
        if want.total_bytes == 0 {
            want.total_bytes = SIZES[usize::from(want.digest.0[0])];
        } else if fails || !fit([copy]) {
            want.attempt = Attempt::Failed;
        } else if self.loading.contains(&copy) || self.copies.contains(&copy) {
            want.attempt = Attempt::Succeeded;
            self.copies.push(copy);
        }
        self.settle();
    }

    /// Lets in the loads that wait, oldest first, which is the worst order. Each preempts any older one.
    fn settle(&mut self) {
        for _ in 0..1000 {
            let asks = |(it, step): &(Want, Step)| *step == Step::Stage && it.total_bytes > 0 && !it.is_whole;
            let asking = self.plan().into_iter().enumerate().filter(|(_, it)| asks(it));
            let asking = Vec::from_iter(asking.map(|(place, (want, _))| (place, copy_of(&want))));
            if self.loading.extract_if(.., |copy| asking.iter().all(|it| it.1 != *copy)).count() > 0 {
                continue;
            }
            let waiting = asking.into_iter().rev().filter(|it| !self.loading.contains(&it.1));
            let mut kept = waiting.map(|(place, copy)| [vec![copy], self.newer_copies(place)].concat());
            let Some(kept) = kept.find(|it| fit_beside(self.leased_bytes, it.clone())) else { return };
            self.loading.push(kept[0]);
            self.make_room(kept);
        }
        panic!("they preempt each other for ever");
    }

    fn make_room(&mut self, mut kept: Vec<(Digest, bool)>) {
        for &other in self.loading.iter().chain(&self.copies) {
            kept.extend(fit_beside(self.leased_bytes, kept.iter().copied().chain([other])).then_some(other));
        }
        self.copies.retain(|it| kept.contains(it));
        self.loading.retain(|it| kept.contains(it));
    }
}

fn event() -> impl Strategy<Value = Event> {
    prop_oneof![
        4 => (0..7usize, 0..SIZES.len()).prop_map(|(key, version)| Event::Start { key, version }),
        1 => (0..7usize).prop_map(|key| Event::Cancel { key }),
        10 => (0..7usize, prop::bool::weighted(0.1)).prop_map(|(which, fails)| Event::Advance { which, fails }),
        1 => (0..SIZES.len()).prop_map(|version| Event::Evict { version }),
        1 => any::<bool>().prop_map(|is_reboot| Event::Restart { is_reboot }),
        1 => (0..CAP_BYTES).prop_map(|bytes| Event::Serve { bytes }),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn after_any_history_a_rollout_is_staged_or_has_a_reason(history in prop::collection::vec(event(), 0..80)) {
        let mut node = Node::default();
        for event in history {
            node.handle(event);
            let plan = node.plan();
            for (place, &(want, step)) in plan.iter().enumerate() {
                prop_assert!(step != Step::Stage || want.attempt == Attempt::Unfinished, "it is staged twice");
                prop_assert_eq!(step == Step::Keep, want.attempt == Attempt::Succeeded && want.is_whole);
                if let Step::Yield(to) = step {
                    let newer = node.newer_copies(place);
                    prop_assert!(to < place && newer.contains(&copy_of(&plan[to].0)));
                    prop_assert!(!fit(newer.into_iter().chain([copy_of(&want)])), "it would fit");
                }
            }
            let is_fetching = |(it, step): &(Want, Step)| {
                *step == Step::Stage && !it.is_whole && (1..=CAP_BYTES).contains(&it.total_bytes)
            };
            for (place, (want, _)) in plan.iter().enumerate().filter(|(_, it)| is_fetching(it)) {
                let is_sized = |copy: &_| {
                    let mut planned = plan[..place].iter().filter(|(_, step)| step.is_in_plan());
                    planned.any(|(it, _)| copy_of(it) == *copy && it.total_bytes > 0)
                };
                let newer = node.newer_copies(place).into_iter().filter(is_sized);
                prop_assert!(fit(newer.chain([copy_of(want)])), "it waits for room that no reader can give it");
            }
        }
        // Oldest first, which is the worst order.
        for _ in 0..3 * node.wants.len() {
            for place in (0..node.wants.len()).rev() {
                if node.staging().contains(&place) {
                    node.advance(place, false);
                }
            }
        }
        for place in node.staging() {
            let needed = node.newer_copies(place).into_iter().chain([copy_of(&node.wants[place].1)]);
            prop_assert!(!fit_beside(node.leased_bytes, needed), "it waits for nothing");
        }
    }

    #[test]
    fn an_empty_node_ends_with_the_newest_that_fit_in_whatever_order_they_load(
        starts in prop::collection::vec((0..7usize, 0..SIZES.len()), 0..12),
        order in prop::collection::vec(0..7usize, 7),
    ) {
        let mut node = Node::default();
        starts.into_iter().for_each(|(key, version)| node.handle(Event::Start { key, version }));
        let mut expected = Vec::new();
        for place in 0..node.wants.len() {
            node.advance(node.wants.len() - 1 - place, false);
            let copy = copy_of(&node.wants[place].1);
            expected.extend(fit(expected.iter().copied().chain([copy])).then_some(copy));
        }
        order.into_iter().for_each(|which| node.handle(Event::Advance { which, fails: false }));
        prop_assert_eq!(node.staging(), [0; 0]);
        prop_assert_eq!(HashSet::<_>::from_iter(node.copies), HashSet::from_iter(expected));
    }
}

#[test]
fn a_rollout_to_any_memory_shares_both_tiers_with_those_that_name_one() {
    let caps = Caps { accel_bytes: 5, ram_bytes: 5, disk_bytes: 0 };
    let (accel, ram) = (Some(Tier::Accel), Some(Tier::Ram));
    let wants = [want(0, None, 5), want(1, accel, 3), want(2, accel, 3), want(3, ram, 3), want(4, ram, 2)];
    let wants = wants.map(|it| Want { is_loading: true, ..it });
    assert_eq!(plan(&wants, caps), [Step::Stage, Step::Stage, Step::Yield(1), Step::Yield(0), Step::Stage]);
}

#[test]
fn only_so_many_are_fetched_at_once_but_a_whole_one_passes_them() {
    let mut wants = vec![want(0, None, 1); MAX_STAGING + 1];
    wants.push(Want { is_whole: true, ..want(1, None, 1) });
    assert_eq!(plan(&wants, CAPS)[MAX_STAGING - 1..], [Step::Stage, Step::Queue, Step::Stage]);
}

#[test]
fn parts_of_one_version_take_the_room_of_their_union() {
    let file = chainload_model::FileEntry { path: "f".into(), size: 20 };
    let manifest = Manifest::new(1, vec![file], vec![digest(0); 20]).unwrap();
    let parts = [0..6, 10..15, 3..10, 9..11, 2..8].map(ChunkSet::from_iter);
    let wants = parts.each_ref().map(|it| super::Want {
        chunks: Some((&manifest, it)),
        is_loading: true,
        ..want(0, None, it.len())
    });
    assert_eq!(plan(&wants, CAPS), [Step::Stage, Step::Yield(0), Step::Stage, Step::Yield(0), Step::Stage]);
}

proptest! {
    #[test]
    fn pins_keep_no_higher_declaration_out_and_none_is_lost_for_nothing(
        declared in prop::collection::vec((0..SIZES.len(), any::<bool>()), 0..6),
    ) {
        let copy = |place: usize| (digest(declared[place].0), false);
        let is_whole = |version| declared.contains(&(version, true));
        let wants = declared.iter().map(|&(it, _)| (Want { is_whole: is_whole(it), ..want(it, None, SIZES[it]) }, [0; 2]));
        let wants = Vec::from_iter(wants);
        let mut winners = Vec::new();
        for (place, higher) in in_the_way(&wants, CAPS).into_iter().enumerate() {
            if fit(winners.iter().chain([&place]).map(|&it| copy(it))) {
                winners.push(place);
                prop_assert_eq!(higher, None, "a fresh node would have it");
            } else if fit([copy(place)]) && winners.iter().any(|&it| !wants[it].0.is_whole) {
                prop_assert!(higher.is_some_and(|it| it < place && !wants[it].0.is_whole));
            }
        }
    }
}

#[test]
fn a_pin_gives_way_where_only_bookkeeping_may_not_fit_but_just_until_the_higher_has_arrived() {
    for (is_whole, higher) in [(false, Some(0)), (true, None)] {
        let wants = [
            (Want { is_whole, ..want(0, None, 5) }, [1, 0]),
            (Want { is_whole: true, ..want(1, None, 5) }, [1, 0]),
        ];
        assert_eq!(in_the_way(&wants, CAPS), [None, higher]);
    }
}

#[test]
fn a_pin_gives_way_to_a_higher_one_that_fits_though_the_most_bookkeeping_would_not() {
    let whole = |version, bytes| Want { is_whole: true, ..want(version, None, bytes) };
    let wants = [(whole(0, 4), [2, 1]), (want(1, None, 4), [2, 1]), (whole(2, 3), [0, 0])];
    assert_eq!(in_the_way(&wants, CAPS), [None, None, Some(1)]);
}
