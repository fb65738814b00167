//! A version that lies in both memory tiers, and is asked for in the accelerator, which has no room for a second copy.

use std::{fs, os::unix::fs::MetadataExt, path::PathBuf};

use super::{
    needs::complete,
    parts::{PartReader, part},
    rig::*,
    rot::block_on,
};
use crate::{Tier::*, *};

/// Two of its four files are in the accelerator, and the node holds nothing else.
async fn spread() -> (Node, Cache, Model, PathBuf) {
    let (node, model) = (Node::new([20 * CHUNK as u64, 12 * CHUNK as u64, 0]), Model::new("a"));
    let (cache, filler) = (node.open(), Model::sized("filler", &[9 * CHUNK]));
    let reader = filler.load(&cache).await;
    let dir = model.load(&cache).await.dir.clone();
    drop(reader);
    cache.manage().evict(filler.digest()).unwrap();
    assert_eq!(model.tiers(&cache), [Accel, Ram]);
    (node, cache, model, dir)
}

#[tokio::test]
async fn a_spread_version_rises_without_fetching() {
    for priority in [Priority::Reader, Priority::Prefetch] {
        let (node, cache, model, _) = spread().await;
        let fill = cache.admit(Request { priority, ..model.request(ACCEL) }, |_| {}).await.unwrap();
        assert_eq!(model.finish(fill).await.fetched_chunks, 0);
        settle(&cache);
        assert_eq!(model.tiers(&cache), [Accel]);
        node.check_ledger(&cache);
        drop(cache);
        let cache = node.open();
        assert_eq!(model.load(&cache).await.fetched_chunks, 0);
        node.check_nothing_leaked(&cache);
    }
}

#[tokio::test]
async fn a_file_that_root_has_written_is_not_trusted_in_its_new_place() {
    let (node, cache, model, dir) = spread().await;
    let file = model.places(&dir).into_iter().find(|it| !it.starts_with(&dir)).unwrap();
    tiers::files::set_mode(&file, 0o644).unwrap();
    std::os::unix::fs::FileExt::write_at(&fs::File::options().write(true).open(file).unwrap(), b"wrong", 0)
        .unwrap();
    let fill = cache.admit(model.request(ACCEL), |_| {}).await.unwrap();
    assert!(matches!(fill.seal().await, Err(SealError::Incomplete)));
    assert_eq!(model.finish(fill).await.fetched_chunks, 1);
    node.check_ledger(&cache);
}

/// Stops the agent once a rise has moved this many files, and copied `chunks` of the rest.
async fn interrupted(files: usize, chunks: usize) -> (Node, Cache, Model) {
    let (node, cache, model, _) = spread().await;
    settle(&cache);
    let id = cache.ledger().entries().next().unwrap().1.replica.id;
    let rise = cache.ledger().reserve_rise(id, &model.whole()).unwrap();
    let (source, target) = (&rise.source.0, &rise.target.0);
    target.create().unwrap();
    rise.files[..files].iter().for_each(|&file| target.take_file(source, file).unwrap());
    drop(rise);
    if chunks > 0 {
        let fill = cache.admit(model.request(ACCEL), |_| {}).await.unwrap();
        model.write(&fill, fill.missing().iter().take(chunks));
    }
    drop(cache);
    let cache = node.open();
    (node, cache, model)
}

#[tokio::test]
async fn a_restart_at_any_point_of_a_rise_loses_nothing_even_if_it_is_then_pinned() {
    for (files, chunks) in [(0, 0), (1, 0), (2, 0), (2, 6)] {
        for is_pinned in [false, true] {
            let (node, cache, model) = interrupted(files, chunks).await;
            if is_pinned {
                cache.manage().pin(model.digest()).unwrap();
            }
            let request = Request { no_wait: true, ..model.request(Placement::Memory) };
            let fill = cache.admit(request, |_| {}).await.unwrap();
            assert_eq!(model.finish(fill).await.fetched_chunks, 0, "after {files} files");
            settle(&cache);
            node.check_ledger(&cache);
        }
    }
}

#[tokio::test]
async fn evict_says_that_a_rising_version_is_loading() {
    let (_node, cache, model, _) = spread().await;
    settle(&cache);
    let id = cache.ledger().entries().next().unwrap().1.replica.id;
    let _rise = cache.ledger().reserve_rise(id, &model.whole()).unwrap();
    assert!(matches!(cache.manage().evict(model.digest()), Err(ManageError::Loading)));
}

#[tokio::test]
async fn a_rise_holds_back_the_readers_of_its_own_version_and_lets_another_pass() {
    let (_node, cache, model, _) = spread().await;
    settle(&cache);
    let mut ledger = cache.ledger();
    let id = ledger.entries().next().unwrap().1.replica.id;
    let _rise = ledger.reserve_rise(id, &model.whole()).unwrap();
    let small = Model::sized("small", &[CHUNK]);
    let enters = [model.request(ACCEL), small.request(Placement::Memory), model.request(Placement::Memory)]
        .map(|request| {
            let mut ticket = decisions::Ticket::take(&mut ledger, vec![Request { no_wait: true, ..request }]);
            match ticket.poll(&mut ledger, std::time::Duration::ZERO, |_, _| false) {
                decisions::Decision::Refuse(error) => panic!("{error}"),
                decision => matches!(decision, decisions::Decision::Enter(_)),
            }
        });
    assert_eq!(enters, [false, true, false]);
}

/// An accelerator whose file system is full, below its cap.
struct Full;

impl Device for Full {
    fn allocate(&self, _: &std::path::Path, _: u64, _: u32) -> std::io::Result<std::sync::Arc<dyn Region>> {
        Err(std::io::ErrorKind::StorageFull.into())
    }
}

pub(super) fn restart_with_a_full_accelerator(node: &Node, cache: Cache) -> Cache {
    settle(&cache);
    drop(cache);
    let mut cache = None;
    wait_until(|| {
        cache =
            Cache::open_with(node.config(), Parts { accel: std::sync::Arc::new(Full), ..Parts::default() })
                .ok();
        cache.is_some()
    });
    cache.unwrap()
}

#[tokio::test]
async fn a_rise_that_is_cut_short_by_a_restart_needs_no_more_room_to_be_served() {
    for (files, chunks) in [(1, 0), (2, 0), (2, 6)] {
        let (node, cache, model) = interrupted(files, chunks).await;
        let cache = restart_with_a_full_accelerator(&node, cache);
        assert_eq!(model.load(&cache).await.fetched_chunks, 0, "after {files} files");
        settle(&cache);
        node.check_ledger(&cache);
    }
}

#[tokio::test]
async fn a_rise_that_runs_out_of_space_leaves_the_version_as_it_was() {
    let (node, cache, model, _) = spread().await;
    let cache = restart_with_a_full_accelerator(&node, cache);
    if let Ok(fill) = cache.admit(model.request(ACCEL), |_| {}).await {
        fill.restore().await.unwrap_err();
    }
    settle(&cache);
    assert_eq!(cache.held(model.digest()).len(), 16);
    node.check_ledger(&cache);
    assert_eq!(model.load(&cache).await.fetched_chunks, 0);
    drop(cache);
    assert_eq!(model.load(&node.open()).await.fetched_chunks, 0);
}

#[test]
fn a_pinned_version_rises_too() {
    let test = async {
        let (_node, cache, model, _) = spread().await;
        cache.manage().pin(model.digest()).unwrap();
        cache.admit(Request { no_wait: true, ..model.request(ACCEL) }, |_| {}).await.unwrap();
    };
    chainload_abilities::known_bug("L14c", "own: Some(Pinned)", || block_on(test));
}

#[tokio::test]
async fn no_reader_gets_a_file_that_a_failed_rise_would_take_back() {
    let (_node, cache, model, _) = spread().await;
    settle(&cache);
    let id = cache.ledger().entries().next().unwrap().1.replica.id;
    let rise = cache.ledger().reserve_rise(id, &model.whole()).unwrap();
    let (source, target) = (&rise.source.0, &rise.target.0);
    target.create().unwrap();
    target.take_file(source, rise.files[0]).unwrap();
    let part = chainload_model::Part::new(&target.manifest, [rise.files[0]], Default::default());
    let request = Request { part: Some(part.into()), ..model.request(Placement::Memory) };
    let mut ledger = cache.ledger();
    let mut ticket = admission::ticket::Ticket::take(&mut ledger, vec![request]);
    let decision = ticket.poll(&mut ledger, Default::default(), |_, _| false);
    assert!(matches!(decision, admission::ticket::Decision::Wait(_)));
}

#[tokio::test]
async fn any_part_of_a_spread_version_reaches_the_accelerator_without_fetching() {
    let of_files = (1..15).map(|bits| (Vec::from_iter((0..4).filter(|file| bits >> file & 1 == 1)), vec![]));
    let with_a_range =
        (0..4).map(|cut| (Vec::from_iter((0..4).filter(|&it| it != cut)), vec![4 * cut as u32]));
    for (files, chunks) in of_files.chain(with_a_range) {
        let (node, cache, model, _) = spread().await;
        let request = Request { placement: ACCEL, ..part(&model, files.clone(), &chunks) };
        let fill = cache.admit(request.clone(), |_| {}).await.unwrap();
        assert_eq!(complete(&model, &fill).await, 0, "{files:?} and {chunks:?}");
        let reader = PartReader::load(&cache, &model, request.clone()).await;
        drop(fill);
        settle(&cache);
        node.check_ledger(&cache);
        let held = cache.held(model.digest());
        assert_eq!(model.check_served(&cache) as u64, held.len());
        drop(cache);
        let cache = node.open();
        reader.check();
        assert_eq!(cache.held(model.digest()), held);
        drop(reader);
        model.load(&cache).await;
        settle(&cache);
        node.check_ledger(&cache);
        node.check_nothing_leaked(&cache);
    }
}

#[tokio::test]
async fn what_two_copies_hold_after_a_rise_is_loaded_without_fetching() {
    for (in_accel, has_reader, restarts) in (0..8).map(|it| (1 + it % 2, it & 2 > 0, it & 4 > 0)) {
        let (node, model) = (Node::new([15 * CHUNK as u64, 15 * CHUNK as u64, 0]), Model::new("a"));
        let (mut cache, filler) = (node.open(), Model::sized("filler", &[(12 - 4 * in_accel) * CHUNK]));
        let reader = filler.load(&cache).await;
        model.load(&cache).await;
        drop(reader);
        cache.manage().evict(filler.digest()).unwrap();
        let layout = cache.ledger().entries().next().unwrap().1.replica.layout.clone();
        let files = Vec::from_iter(layout.files_in(Accel).chain(layout.files_in(Ram)));
        let reader = PartReader::load(&cache, &model, part(&model, [files[3]], &[])).await;
        let reader = has_reader.then_some(reader);
        for _ in 0..2 {
            let request = Request { placement: ACCEL, ..part(&model, files[..3].to_vec(), &[]) };
            drop(PartReader::load(&cache, &model, request).await);
            settle(&cache);
            if restarts {
                drop(cache);
                cache = node.open();
            }
            assert_eq!(model.load(&cache).await.fetched_chunks, 0, "{in_accel}, {has_reader}, {restarts}");
            settle(&cache);
            reader.iter().for_each(PartReader::check);
            node.check_ledger(&cache);
        }
        drop(reader);
        node.check_nothing_leaked(&cache);
    }
}

#[tokio::test]
async fn the_rise_of_a_part_that_fails_or_is_cut_short_leaves_the_version_as_it_was() {
    for is_cut_short in [false, true] {
        let (node, cache, model, _) = spread().await;
        let mut cache = restart_with_a_full_accelerator(&node, cache);
        let source = cache.ledger().entries().next().unwrap().1.replica.clone();
        let files = source.layout.files_in(Accel).chain(source.layout.files_in(Ram).take(1));
        let (id, request) = (source.id, Request { placement: ACCEL, ..part(&model, files, &[]) });
        drop(source);
        if is_cut_short {
            let rise = cache.ledger().reserve_rise(id, &request.part.unwrap()).unwrap();
            rise.target.0.create().unwrap();
            rise.target.0.take_file(&rise.source.0, rise.files[0]).unwrap();
            drop((rise, cache));
            cache = node.open();
        } else {
            assert!(cache.admit(request, |_| {}).await.is_err());
        }
        settle(&cache);
        node.check_ledger(&cache);
        assert_eq!(model.load(&cache).await.fetched_chunks, 0);
    }
}

/// An idle stream keeps its last chunk's file open until it hears of an eviction.
#[tokio::test]
async fn a_file_that_rises_under_a_peers_stream_is_charged_until_that_lets_go() {
    let (node, cache, model, _) = spread().await;
    let layout = cache.ledger().entries().next().unwrap().1.replica.layout.clone();
    let files = Vec::from_iter(layout.files_in(Accel).chain(layout.files_in(Ram).take(1)));
    let extent = cache.chunk_in_memory(model.digest(), 4 * files[0] as u32).unwrap();
    let request = Request { placement: ACCEL, ..part(&model, files, &[]) };
    drop(PartReader::load(&cache, &model, request).await);
    let risen = cache.ledger().entries().find(|it| it.1.replica.layout.home == Accel).unwrap().1.replica.id;
    assert!(cache.ledger().evict(risen, ledger::need::Asker::Reader));
    wait_until(|| {
        let mut ledger = cache.ledger();
        ledger.refresh();
        ledger.removals.is_empty()
    });

    let found = extent.file.metadata().unwrap();
    assert_eq!(found.nlink(), 0);
    let (real, charged) = (node.occupied(Accel) + found.len(), cache.ledger().used()[Accel]);
    assert!(real <= charged, "{real} there, {charged} charged");
    assert!(poll_once(&mut Box::pin(extent.evicted())).await.is_ready());
    drop(extent);
    node.check_nothing_leaked(&cache);
}
