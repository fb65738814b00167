//! What a reader is given was looked at last, and a check holds nothing that it should not.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::Arc,
    time::{Duration, SystemTime},
};

use super::{
    rig::*,
    tampering::{complete, first_file, flip, map, own_descriptor, writable},
};
use crate::{
    tiers::{files::set_mode, tracking::Doubt},
    *,
};

/// Does `accident` to the first file or its folder after a seal has checked both, and before that seal ends.
async fn survives_during_a_seal(accident: fn(&Path)) {
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let cache = node.open();
    let fill = model.admit(&cache).await;
    let arrivals = fill.open_early().await.unwrap();
    let reader = model.finish(fill.clone()).await;
    let file = first_file(&node);
    let stamp = file.metadata().unwrap().mtime();
    File::open(&file).unwrap().set_modified(SystemTime::now()).unwrap();
    let (is_blocking, blocks) = std::sync::mpsc::channel();
    let intruder = std::thread::spawn(move || {
        // The seal needs this lock once it has put the file's time right.
        let _lock = arrivals.borrow();
        is_blocking.send(()).unwrap();
        wait_until(|| file.metadata().unwrap().mtime() == stamp);
        accident(&file);
    });
    blocks.recv().unwrap();
    let sealed = fill.seal().await;
    intruder.join().unwrap();
    match sealed {
        Ok(_) => model.check(&reader.dir),
        Err(_) => drop(complete(&model, fill).await),
    }
}

#[tokio::test]
async fn a_stray_that_is_made_during_a_seal_is_not_sealed_in() {
    survives_during_a_seal(|file| {
        set_mode(file.parent().unwrap(), 0o755).unwrap();
        fs::write(file.with_file_name("stray"), "stray").unwrap();
    })
    .await;
}

#[tokio::test]
async fn a_file_that_is_written_while_others_are_checked_is_not_handed_over() {
    survives_during_a_seal(|file| writable(file).write_all(b"spoilt").unwrap()).await;
}

#[tokio::test]
async fn a_write_through_a_mapping_while_no_agent_runs_is_found_before_any_reader_asks() {
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let cache = node.open();
    model.load(&cache).await;
    drop(cache);
    let file = first_file(&node);
    let root = File::open(node.root(Tier::Ram)).unwrap();
    wait_until(|| root.try_lock().is_ok());
    flip(&mut map(&file));
    root.unlock().unwrap();
    let cache = node.open();
    wait_until(|| cache.held(model.digest()).len() == 15);
    assert_eq!(model.load(&cache).await.fetched_chunks, 1);
}

#[tokio::test]
async fn a_write_through_the_agents_own_descriptor_while_a_file_fills_is_noticed() {
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let fill = model.admit(&node.open()).await;
    model.write(&fill, 0..2);
    writable(&own_descriptor(&first_file(&node))).write_all(b"spoilt").unwrap();
    complete(&model, fill).await;
}

#[tokio::test]
async fn a_check_that_outlasts_its_load_does_not_make_the_version_look_as_if_it_were_loading() {
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let cache = node.open();
    let fill = model.admit(&cache).await;
    let replica = cache.ledger().versions[&model.digest()].replicas().remove(0);
    let turn = replica.checking.lock();
    model.write(&fill, 0..2);
    drop(writable(&first_file(&node)));
    model.write(&fill, 2..4);
    drop(fill);
    cache.manage().evict(model.digest()).unwrap();
    drop(turn);
    wait_until(|| Arc::strong_count(&replica) == 1);
    node.check_nothing_leaked(&cache);
}

#[tokio::test]
async fn a_victims_space_is_not_free_while_the_scrub_has_its_file_open() {
    use chainload_model::{Digest, Manifest};
    const BYTES: usize = 32 << 20;
    let (node, mut model) = (Node::new([0, 2 * BYTES as u64, 0]), Model::sized("a", &[BYTES]));
    let (files, hash) = (model.manifest.files().to_vec(), Digest::of(&model.files[0]));
    model.manifest = Manifest::new(BYTES as u32, files, vec![hash]).unwrap().into();
    let cache = node.open();
    let is_open = || {
        let mut open = fs::read_dir("/proc/self/fd").unwrap().flat_map(|it| fs::read_link(it?.path()));
        open.any(|path| path.starts_with(node.memory.path()) && path.to_string_lossy().contains(".bin"))
    };
    for _ in 0..3 {
        model.load(&cache).await;
        let mut scrubber = cache.scrubber(Duration::from_secs(1));
        let scrub = std::thread::spawn(move || scrubber.step());
        while !is_open() && !scrub.is_finished() {}
        cache.ledger().evict_version(model.digest()).unwrap();
        while cache.manage().usage()[0].used_bytes > 0 {}
        assert!(!is_open());
        scrub.join().unwrap();
    }
}

#[tokio::test]
async fn a_file_that_peers_read_before_and_after_it_is_finished_counts_once() {
    let (node, model) = (Node::new([0, ONE, 0]), Model::sized("a", &[16 * CHUNK]));
    let cache = node.open();
    let fill = model.admit(&cache).await;
    model.write(&fill, [0]);
    let _before = cache.chunk_in_memory(model.digest(), 0).unwrap();
    model.finish(fill).await;
    let _after = cache.chunk_in_memory(model.digest(), 0).unwrap();
    cache.manage().evict(model.digest()).unwrap();
    node.check_ledger(&cache);
}

#[tokio::test]
async fn a_load_that_writes_to_a_file_while_that_is_hashed_is_not_taken_for_an_intruder() {
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let cache = node.open();
    model.write(&*model.admit(&cache).await, [0]);
    let fill = model.admit(&cache).await;
    let replica = cache.ledger().versions[&model.digest()].replicas().remove(0);
    let observed = replica.model_dir.observe_afresh(0).unwrap().unwrap();
    model.write(&fill, [1]);
    replica.model_dir.tracker.watcher.catch_up();
    replica.model_dir.tracker.begin(0, observed);
    assert!(replica.model_dir.check(0) == Err(Doubt::Untracked), "the log would say that it was changed");
    complete(&model, fill).await;
}

#[tokio::test]
#[expect(clippy::await_holding_lock, reason = "it holds up another thread")]
async fn a_file_that_is_mended_as_a_seal_ends_is_not_handed_over_before_it_opens() {
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let cache = node.open();
    model.load(&cache).await;
    let (fill, mending) = (model.admit(&cache).await, model.admit(&cache).await);
    let replica = cache.ledger().versions[&model.digest()].replicas().remove(0);
    writable(&first_file(&node)).write_all(b"spoilt").unwrap();
    let (mut seal, before) = (Box::pin(fill.seal()), replica.checking.lock());
    assert!(poll_once(&mut seal).await.is_pending());
    drop(before);
    wait_until(|| !fill.is_complete() && replica.turn.try_lock().is_ok());
    // The mended file has yet to be hashed and put back.
    let hashing = replica.checking.lock();
    model.write(&mending, mending.missing().iter());
    if let Ok(dir) = seal.await {
        model.check(&dir.unwrap());
    }
    drop(hashing);
    complete(&model, fill).await;
}

#[tokio::test]
async fn another_readers_hashing_is_not_taken_for_a_change() {
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let cache = node.open();
    model.load(&cache).await;
    // With a second name it cannot be watched, so each reader has it hashed.
    fs::hard_link(first_file(&node), node.memory.path().join("link")).unwrap();
    let (fill, other) = (model.admit(&cache).await, model.admit(&cache).await);
    fill.seal().await.unwrap();
    let hashing = tokio::spawn(async move {
        for _ in 0..100 {
            other.seal().await.unwrap();
        }
    });
    while !hashing.is_finished() {
        assert!(
            Fill::are_unchanged(&[fill.clone(), fill.clone()], View::Whole).await,
            "its reader would have it hashed once more"
        );
        tokio::task::yield_now().await;
    }
}
