//! What stays where it is, what moves, and what is said to fit.

use std::{fs::File, ops::Range, sync::Arc, time::Duration};

use chainload_model::{Digest, FileEntry, Manifest};
use rustix::fs::{IFlags, ioctl_setflags};

use super::rig::*;
use crate::{
    Placement::{Memory, Only},
    Tier::{Accel, Ram},
    ledger::{
        layout::Sizes,
        packing::{pack, rules_out},
        plan::{Candidate, Hold, Need, RoomPlan, Spot, Step},
    },
    space::Space,
    *,
};

const PAGE: usize = 4096;

#[tokio::test]
async fn only_a_load_that_asks_for_the_accelerator_promotes() {
    let (node, model) = (Node::new([ONE, ONE, 0]), Model::new("a"));
    let cache = node.open();
    model.load_in(&cache, Only(Ram)).await;
    for priority in [Priority::Reader, Priority::Prefetch] {
        model.finish(cache.admit(Request { priority, ..model.request(Memory) }, |_| {}).await.unwrap()).await;
        assert_eq!(model.tiers(&cache), [Ram]);
    }
    assert_eq!(model.load_in(&cache, ACCEL).await.fetched_chunks, 0);
    assert_eq!(model.tiers(&cache), [Accel]);
}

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
        may_spread: true,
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

/// Fits only with the small files in the accelerator and the large ones in RAM, or a few mixtures, which a plain search tries last.
fn tight_fit() -> (Model, [u64; 3]) {
    let model = Model::sized("tight", &[[110 * PAGE; 20], [100 * PAGE; 20]].concat());
    let sizes = Sizes::new(&model.manifest, Space([PAGE as u64; 3]));
    let caps = sizes.layout(Ram, [[Ram; 20], [Accel; 20]].concat()).space.0;
    (model, caps)
}

#[tokio::test]
async fn what_would_fit_is_never_said_to_never_fit() {
    let mut random = fastrand::Rng::with_seed(1);
    let draw = |_| {
        let manifest = manifest_of(&Vec::from_iter((0..30).map(|_| random.u64(1..1_000_000))));
        let sizes = Sizes::new(&manifest, PAGES);
        let room = room_to_share(&mut random, &sizes);
        pack(&[&sizes], Memory, room, true).is_none().then_some((manifest, room))
    };
    let (manifest, room) = (0..1000).find_map(draw).expect("the search gives up on some");
    let (node, request) = (Node::new(room.0), Request { manifest, ..Model::new("tight").request(Memory) });
    assert!(matches!(node.open().admit(request, |_| {}).await, Err(AdmitError::TooTight { .. })));
}

#[tokio::test]
async fn what_would_only_just_fit_is_admitted() {
    let (model, caps) = tight_fit();
    let node = Node::new(caps);
    model.load(&node.open()).await;
}

/// Files of these many pages, with no bytes behind them.
fn manifest_of(pages: &[u64]) -> Arc<Manifest> {
    let entry =
        |(at, pages): (usize, &u64)| FileEntry { path: format!("{at:04}"), size: pages * PAGE as u64 };
    let files = Vec::from_iter(pages.iter().enumerate().map(entry));
    let chunks: u64 = files.iter().map(|file| file.size.div_ceil(64 << 20)).sum();
    Manifest::new(64 << 20, files, vec![Digest::of(b""); chunks as usize]).unwrap().into()
}

fn room_to_share(random: &mut fastrand::Rng, sizes: &Sizes) -> Space {
    sizes.layout(Ram, (0..sizes.file_count()).map(|_| [Ram, Accel][random.usize(..2)]).collect()).space
}

/// With the room that a random sharing of them takes.
fn shards(
    random: &mut fastrand::Rng,
    count: usize,
    kinds: usize,
    pages: Range<u64>,
    granules: Space,
) -> (Sizes, Space) {
    let kinds = Vec::from_iter((0..kinds).map(|_| random.u64(pages.clone())));
    let sizes = Sizes::new(&manifest_of(&Vec::from_iter(kinds.into_iter().cycle().take(count))), granules);
    let room = room_to_share(random, &sizes);
    (sizes, room)
}

const PAGES: Space = Space([PAGE as u64; 3]);

#[test]
fn any_files_are_shared_out_if_ram_has_the_largest_to_spare() {
    let mut random = fastrand::Rng::with_seed(1);
    for (count, kinds) in
        [16, 40, 200, 1200].into_iter().flat_map(|it| [(it, 1), (it, 3), (it, it)]).cycle().take(120)
    {
        for pages in [100_000..130_000, 0..1_000_000] {
            let (sizes, room) = shards(&mut random, count, kinds, pages, PAGES);
            let largest = (0..count).map(|file| sizes.size(file, Ram)).max().unwrap();
            let room = room + Space::only(Ram, largest + (count * PAGE) as u64);
            assert!(
                pack(&[&sizes], Memory, room, true).is_some_and(|it| it[0].space.fits_in(room)),
                "{count}, {kinds}"
            );
        }
    }
}

#[test]
fn shards_of_few_sizes_or_like_ones_are_shared_out_with_a_megabyte_to_spare() {
    let mut random = fastrand::Rng::with_seed(1);
    for (count, kinds) in [40, 200, 1200].into_iter().flat_map(|it| [(it, 3), (it, it)]).cycle().take(30) {
        let (sizes, room) = shards(&mut random, count, kinds, 100_000..130_000, PAGES);
        let room = room + Space::only(Ram, 1 << 20);
        assert!(
            pack(&[&sizes], Memory, room, true).is_some_and(|it| it[0].space.fits_in(room)),
            "{count}, {kinds}"
        );
    }
}

#[test]
fn the_search_leaves_no_branch_in_which_eleven_files_would_fit() {
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..2000 {
        let (count, kinds) = (random.usize(1..=11), random.usize(1..=11));
        let granules = Space([0; 3].map(|_| [PAGE as u64, 8 * PAGE as u64][random.usize(..2)]));
        let (sizes, room) = shards(&mut random, count, kinds, 0..40, granules);
        assert!(pack(&[&sizes], Memory, room, true).is_some_and(|it| it[0].space.fits_in(room)));
    }
}

#[test]
fn files_of_unlike_sizes_are_shared_out_with_no_page_to_spare() {
    let mut random = fastrand::Rng::with_seed(1);
    let all = Vec::from_iter((0..50).map(|_| shards(&mut random, 30, 30, 1..1_000_000, PAGES)));
    assert!(!all.iter().any(|(sizes, room)| rules_out(&[sizes], Memory, *room)));
    let are_placed = all.iter().all(|(sizes, room)| pack(&[sizes], Memory, *room, true).is_some());
    chainload_abilities::known_bug("T18a", "no way was found", || assert!(are_placed, "no way was found"));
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

#[tokio::test]
async fn a_version_that_is_pinned_while_it_is_demoted_stays_in_the_accelerator() {
    let (node, [pinned, other]) = (Node::new([ONE, ONE, 0]), ["a", "b"].map(Model::new));
    let cache = node.open();
    pinned.load(&cache).await;
    let source = cache.ledger().entries().next().unwrap().1.replica.clone();
    // Keeps the copying from opening its source.
    let (mut admission, stall) = (Box::pin(cache.admit(other.request(ACCEL), |_| {})), stall(source));
    while pinned.tiers(&cache) != [Accel, Ram] {
        assert!(tokio::time::timeout(Duration::from_millis(5), &mut admission).await.is_err());
    }
    cache.manage().pin(pinned.digest()).unwrap();
    drop(stall);
    wait_until(|| pinned.tiers(&cache).len() == 1);
    assert_eq!(pinned.tiers(&cache), [Accel]);

    cache.manage().unpin(pinned.digest()).unwrap();
    admission.await.unwrap();
    assert_eq!(pinned.tiers(&cache), [Ram]);
}

/// No file of the replica is opened until this is dropped.
fn stall(replica: Arc<tiers::replica::Replica>) -> std::sync::mpsc::SyncSender<()> {
    let (sender, receiver) = std::sync::mpsc::sync_channel(0);
    std::thread::spawn(move || replica.folders.without_openers(|| receiver.iter().count()));
    sender.send(()).unwrap();
    sender
}
