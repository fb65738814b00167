//! What stays where it is, what moves, and what is said to fit.

use std::{fs::File, time::Duration};

use rustix::fs::{IFlags, ioctl_setflags};

use super::rig::*;
use crate::{
    Placement::{Memory, Only},
    Tier::{Accel, Ram},
    ledger::{
        layout::Sizes,
        packing::rules_out,
        plan::{Candidate, Hold, Need, RoomPlan, Spot, Step},
    },
    space::Space,
    *,
};

const PAGE: usize = 4096;

#[tokio::test]
async fn a_pinned_version_is_not_promoted() {
    let (node, model) = (Node::new([ONE, ONE, 0]), Model::new("a"));
    let cache = node.open();
    model.load_in(&cache, Only(Ram)).await;
    cache.manage().pin(model.digest()).unwrap();
    model.load(&cache).await;
    assert_eq!(model.tiers(&cache), [Ram]);
}

#[tokio::test]
async fn a_load_that_resumes_demotes_what_has_taken_its_place() {
    for priority in [Priority::Prefetch, Priority::Reader] {
        let (node, [resumed, staged]) = (Node::new([ONE * 3 / 2, ONE, 0]), ["a", "b"].map(Model::new));
        let cache = node.open();
        resumed.write(&*resumed.admit(&cache).await, 0..2);
        staged.load(&cache).await;
        assert_eq!(staged.tiers(&cache), [Accel]);
        let fill = cache.admit(Request { priority, ..resumed.request(Memory) }, |_| {}).await.unwrap();
        assert_eq!(resumed.finish(fill).await.fetched_chunks, 14);
        assert_eq!(staged.tiers(&cache), [Ram]);
    }
}

#[test]
fn a_reader_that_resumes_and_cannot_wait_for_a_demotion_takes_ram_and_evicts_nothing() {
    let (model, in_accel) = (Model::new("a"), |bytes| Space::only(Accel, bytes));
    let sizes = Sizes::new(&model.manifest, Space([PAGE as u64; 3]));
    let needs = [Need { sizes: &sizes, cached: Some((1, in_accel(ONE * 3 / 4))), held: None }];
    let candidate =
        |id, bytes, demoted_bytes| Candidate { id, space: in_accel(bytes), hold: Hold::Free, demoted_bytes };
    let plan = RoomPlan {
        caps: Space([ONE * 5 / 4, ONE, 0]),
        used: in_accel(ONE * 5 / 4),
        stuck: Space::default(),
        candidates: vec![candidate(1, ONE / 4, None), candidate(2, ONE, Some(ONE))],
        may_preempt: true,
        copy_budget_bytes: 0,
    };
    assert_eq!(plan.admit(&needs, Memory), Step::Place(vec![Spot::New(sizes.all_in(Ram))]));
}

#[tokio::test]
async fn a_victim_that_cannot_be_removed_is_passed_over() {
    if !chainload_abilities::has_root() {
        return;
    }
    for stuck in 0..2 {
        let (node, [a, b, c]) = (Node::new([2 * ONE, 0, 0]), ["a", "b", "c"].map(Model::new));
        let cache = node.open();
        let dirs = [a.load(&cache).await, b.load(&cache).await].map(|it| it.dir.canonicalize().unwrap());
        let folder = File::open(dirs[stuck].parent().unwrap()).unwrap();
        ioctl_setflags(&folder, IFlags::IMMUTABLE).unwrap();
        let loaded = tokio::time::timeout(Duration::from_secs(60), c.load(&cache)).await.map(drop);
        ioctl_setflags(&folder, IFlags::empty()).unwrap();
        loaded.expect("the other version makes room");
        node.check_nothing_leaked(&cache);
    }
}

#[tokio::test]
async fn a_load_that_needs_the_room_of_such_a_victim_lets_others_pass() {
    if !chainload_abilities::has_root() {
        return;
    }
    let (node, [stuck, small]) = (Node::new([2 * ONE, 0, 0]), ["a", "b"].map(Model::new));
    let (cache, large) = (node.open(), Model::sized("large", &[ONE as usize * 3 / 2]));
    let dir = stuck.load(&cache).await.dir.canonicalize().unwrap();
    let folder = File::open(dir.parent().unwrap()).unwrap();
    ioctl_setflags(&folder, IFlags::IMMUTABLE).unwrap();
    let has_passed = tokio::select! {
        biased;
        _ = cache.admit(large.request(Memory), |_| {}) => false,
        loaded = tokio::time::timeout(Duration::from_secs(60), small.load(&cache)) => loaded.is_ok(),
    };
    ioctl_setflags(&folder, IFlags::empty()).unwrap();
    assert!(has_passed);
}

/// Fits only with the small files in the accelerator and the large ones in RAM, which the search tries last.
fn tight_fit() -> (Model, [u64; 3]) {
    let model = Model::sized("tight", &[[110 * PAGE; 20], [100 * PAGE; 20]].concat());
    let sizes = Sizes::new(&model.manifest, Space([PAGE as u64; 3]));
    let caps = sizes.layout(Ram, [[Ram; 20], [Accel; 20]].concat()).space.0;
    (model, caps)
}

#[tokio::test]
async fn what_would_fit_is_never_said_to_never_fit() {
    let (model, caps) = tight_fit();
    let outcome = Node::new(caps).open().admit(model.request(Memory), |_| {}).await;
    assert!(!matches!(outcome, Err(AdmitError::NeverFits { .. })));
}

#[test]
fn what_would_only_just_fit_is_admitted() {
    chainload_abilities::known_bug("T18a", "no way was found", || {
        let ((model, caps), runtime) =
            (tight_fit(), tokio::runtime::Builder::new_current_thread().enable_time().build());
        let outcome = runtime.unwrap().block_on(Node::new(caps).open().admit(model.request(Memory), |_| {}));
        outcome.unwrap_or_else(|error| panic!("{error}"));
    });
}

#[test]
fn equal_shards_that_cannot_be_shared_out_are_known_never_to_fit() {
    let sizes = Sizes::new(&Model::sized("m", &[20 * PAGE; 100]).manifest, Space([PAGE as u64; 3]));
    assert!(rules_out(&[&sizes], Memory, Space([1019, 999, 0].map(|pages| pages * PAGE as u64))));
}

#[tokio::test]
async fn a_set_that_is_in_memory_is_admitted_although_no_search_would_find_it_a_place() {
    let small = Model::sized("small", &[100 * PAGE; 20]);
    let large = Vec::from_iter((0..20).map(|at| Model::sized(&format!("large-{at}"), &[1000 * PAGE / 9])));
    let space = |model: &Model| Sizes::new(&model.manifest, Space([PAGE as u64; 3])).whole(Ram)[Ram];
    let first = Model::sized("first", &[2001 * PAGE]);
    let node = Node::new([space(&small) + space(&large[0]), space(&first) + 19 * space(&large[0]), 0]);
    let cache = node.open();
    let set = Vec::from_iter([&small].into_iter().chain(&large).chain([&first]));
    for (at, model) in set.iter().enumerate() {
        model.load_in(&cache, if at < 2 { ACCEL } else { Only(Ram) }).await;
    }
    assert!(set.iter().all(|model| model.status(&cache).is_some_and(|it| it.ready)));
    let requests = set.iter().map(|it| Request { no_wait: true, ..it.request(Memory) }).collect();
    cache.admit_together(requests, |_| {}).await.unwrap();
}
