//! Weights lie coded on disk.

use std::{
    fs::{self, File},
    os::unix::fs::{FileExt, MetadataExt},
    path::PathBuf,
    sync::Arc,
    time::UNIX_EPOCH,
};

use chainload_codec::synthetic::{Format, Weights};
use chainload_model::{Digest, Manifest};

use super::rig::*;
use crate::{Placement::Only, *};

fn weights(sizes: &[usize], chunk_bytes: usize) -> Model {
    let weights = Weights::new(Format::Bf16);
    let model = Model::of("a", sizes.iter().zip(0..).map(|(&size, seed)| weights.draw(size, seed)).collect());
    Model { manifest: with_chunks_of(&model, chunk_bytes), ..model }
}

fn with_chunks_of(model: &Model, chunk_bytes: usize) -> Arc<Manifest> {
    let hashes = model.files.iter().flat_map(|file| file.chunks(chunk_bytes)).map(Digest::of).collect();
    Manifest::new(chunk_bytes as u32, model.manifest.files().to_vec(), hashes).unwrap().into()
}

/// A node that has loaded the model, and the file on its disk.
async fn saved(model: &Model) -> (Node, Cache, PathBuf) {
    let room = model.manifest.total_bytes() + ONE;
    let node = Node::new([room, 0, room]);
    let cache = node.open();
    model.load(&cache).await;
    settle(&cache);
    let data = files_under(&node.root(Tier::Disk)).into_iter().find(|path| path.ends_with("data")).unwrap();
    (node, cache, data)
}

#[tokio::test]
async fn weights_take_less_of_the_disk_and_come_back_in_chunks_of_any_size() {
    for chunk_bytes in [256 << 10, 300_001, 4 << 20, 7_000_003] {
        let model = weights(&[5, 9_000_001, 0, 700_000, 100_000], chunk_bytes);
        let (node, cache, data) = saved(&model).await;
        let share = data.metadata().unwrap().blocks() as f64 * 512.0 / model.manifest.total_bytes() as f64;
        assert!(share < 0.72, "chunks of {chunk_bytes} take {share:.3}");
        let cache = node.reboot(cache);
        assert_eq!(model.check_served(&cache), model.manifest.chunk_count() as usize);
        assert_eq!(model.load(&cache).await.fetched_chunks, 0);
        node.check_ledger(&cache);
    }
}

#[tokio::test]
async fn weights_that_were_saved_raw_are_still_read() {
    let model = weights(&[8 * CHUNK], CHUNK);
    let (node, cache, data) = saved(&model).await;
    fs::write(data, &model.files[0]).unwrap();
    assert_eq!(model.load(&node.reboot(cache)).await.fetched_chunks, 0);
}

#[tokio::test]
async fn rot_in_any_part_of_a_coding_costs_that_chunk() {
    let model = weights(&[4 * CHUNK], CHUNK);
    let (node, mut cache, data) = saved(&model).await;
    // The tag, the length's highest byte, the layout, a mantissa, the count of levels, and a code.
    for at in [0, 19, 20, 5000, 21 + CHUNK / 2, 100 + CHUNK / 2] {
        let (at, file) = (2 * CHUNK + at, File::options().write(true).open(&data).unwrap());
        file.write_all_at(&[!fs::read(&data).unwrap()[at]], at as u64).unwrap();
        cache = node.reboot(cache);
        assert_eq!(model.load(&cache).await.fetched_chunks, 1, "byte {at}");
        // It is counted just after it is dropped.
        wait_until(|| cache.manage().counters().rotten_chunks > 0);
        settle(&cache);
        assert_eq!(cache.manage().counters().rotten_chunks, 1);
    }
}

/// A disk with room for one version raw and one coded, but not for two raw, and two versions that are on it.
async fn tonight_and_rollback() -> (Node, Cache, [Model; 2]) {
    let models = [&[4 << 20][..], &[0, 4 << 20]].map(|sizes| weights(sizes, 256 << 10));
    let node = Node::new([5 << 20, 0, 15 << 19]);
    let cache = node.open();
    for model in &models {
        model.load(&cache).await;
        settle(&cache);
        node.check_ledger(&cache);
    }
    (node, cache, models)
}

#[tokio::test]
async fn a_coded_copy_is_charged_for_what_it_takes_and_so_a_rollback_stays() {
    let (node, mut cache, models) = tonight_and_rollback().await;
    for model in models.iter().cycle().take(4) {
        cache = node.reboot(cache);
        assert!(cache.manage().usage()[1].used_bytes < 6 << 20);
        cache.admit(model.request(Only(Tier::Disk)), |_| {}).await.unwrap().seal().await.unwrap();
        assert_eq!(model.load(&cache).await.fetched_chunks, 0);
        node.check_ledger(&cache);
    }
}

/// The marks say that the first copy is whole, but none of its data reached the disk. Its room goes to a third.
async fn after_a_power_cut() -> (Node, Cache, Model) {
    let (node, cache, [cut, _]) = tonight_and_rollback().await;
    let is_its_data =
        |path: &PathBuf| path.ends_with("data") && path.to_string_lossy().contains(&cut.digest().to_string());
    let data = files_under(&node.root(Tier::Disk)).into_iter().find(is_its_data).unwrap();
    let len = data.metadata().unwrap().len();
    fs::File::create(&data).unwrap().set_len(len).unwrap();
    // A device that loses writes changes no time.
    let found = data.metadata().unwrap();
    let changed = UNIX_EPOCH + std::time::Duration::new(found.ctime() as u64, found.ctime_nsec() as u32);
    fs::File::open(data.with_file_name("marks")).unwrap().set_modified(changed).unwrap();
    let cache = node.reboot(cache);
    let mut third = Model::sized("third", &[4 << 20]);
    third.manifest = with_chunks_of(&third, 256 << 10);
    third.load(&cache).await;
    settle(&cache);
    assert_eq!(cache.manage().list().len(), 3);
    (node, cache, cut)
}

#[tokio::test]
async fn a_copy_that_a_power_cut_emptied_reserves_its_room_again_before_it_is_rewritten() {
    let (node, cache, cut) = after_a_power_cut().await;
    assert_eq!(cut.load(&cache).await.fetched_chunks, 16);
    settle(&cache);
    node.check_ledger(&cache);
    assert_eq!(cut.load(&node.reboot(cache)).await.fetched_chunks, 0);
}

#[tokio::test]
async fn a_prefetch_whose_whole_copy_turns_out_rotten_asks_for_room_before_it_writes() {
    let (node, cache, cut) = after_a_power_cut().await;
    let admit =
        || cache.admit(Request { priority: Priority::Prefetch, ..cut.request(Only(Tier::Disk)) }, |_| {});
    let fill = admit().await.unwrap();
    assert_eq!(cut.check_served(&cache), 0);
    assert!(matches!(fill.slot(0), Err(SlotError::NoRoomYet)));
    fill.preempted().await;
    drop(fill);
    let fill = admit().await.unwrap();
    cut.write(&fill, fill.missing().iter());
    fill.seal().await.unwrap();
    node.check_ledger(&cache);
}

/// An agent whose disk begins to hang as it starts would otherwise find the raw sizes over the cap, and evict one.
#[tokio::test]
async fn a_coded_copy_is_known_by_what_it_takes_even_while_the_disk_hangs() {
    let (node, cache, models) = tonight_and_rollback().await;
    let cache = node.reboot(cache);
    let (_release, released) = std::sync::mpsc::channel::<()>();
    let mut helper = chainload_watchdog::Helper::with_patience(std::time::Duration::from_millis(1));
    cache.manage().disk.watchdog.attempt(&mut helper, move || released.recv()).unwrap_err();
    let replica = cache.ledger().versions[&models[0].digest()].replicas().remove(0);
    let measured = ledger::backend::StoredReplica::measure(&*replica);
    assert!(measured.is_some_and(|it| it[Tier::Disk] < 4 << 20));
}

/// As after an upgrade, or the restore of a backup.
#[tokio::test]
async fn coded_copies_that_must_be_read_through_all_stay_on_a_full_disk() {
    let (node, cache, models) = tonight_and_rollback().await;
    for marks in files_under(&node.root(Tier::Disk)).iter().filter(|it| it.ends_with("marks")) {
        fs::File::open(marks).unwrap().set_modified(UNIX_EPOCH).unwrap();
    }
    let cache = node.reboot(cache);
    let is_whole = |cache: &Cache| models.iter().all(|it| super::review::is_on_disk(cache, it));
    super::review::tidy_until(&cache, || is_whole(&cache));
    assert!(is_whole(&node.reboot(cache)), "they are read through again");
}

#[tokio::test]
async fn coded_copies_survive_a_restore_that_fills_their_holes() {
    for when in ["before the start", "in a new folder", "in the agent's folder"] {
        let (node, cache, models) = tonight_and_rollback().await;
        drop(node.reboot(cache));
        let (root, backup) = (node.root(Tier::Disk), node.disk.path().join("backup"));
        let mut copy = std::process::Command::new("cp");
        copy.args(["-aT", "--sparse=never", "--reflink=never"]).args([&root, &backup]);
        assert!(copy.status().unwrap().success());
        let copies = node.names_in(Tier::Disk);
        copies.iter().for_each(|name| fs::remove_dir_all(root.join(name)).unwrap());
        let running = (when != "before the start").then(|| node.open());
        if when == "in a new folder" {
            fs::remove_dir_all(&root).and_then(|()| fs::rename(&backup, &root)).unwrap();
        } else {
            copies.iter().for_each(|name| fs::rename(backup.join(name), root.join(name)).unwrap());
        }
        let cache = running.unwrap_or_else(|| node.open());
        super::review::tidy_until(&cache, || models.iter().all(|it| super::review::is_on_disk(&cache, it)));
        for model in &models {
            assert_eq!(model.check_served(&cache), model.manifest.chunk_count() as usize, "{when}");
        }
    }
}
