use std::{fs, io, path::Path, sync::Arc};

use chainload_model::{Digest, FileEntry, Manifest};

use super::rig::*;
use crate::{Tier::*, *};

#[tokio::test]
async fn empty_tiny_and_large_files_load_and_the_second_load_fetches_nothing() {
    let node = Node::new([ONE, 0, 0]);
    let cache = node.open();
    for model in [Model::sized("odd", &[0, 1, CHUNK, 3 * CHUNK + 7, 0]), Model::sized("void", &[0, 0])] {
        assert_eq!(model.load(&cache).await.fetched_chunks, u64::from(model.manifest.chunk_count()));
        assert_eq!(model.load(&cache).await.fetched_chunks, 0);
    }
    node.check_ledger(&cache);
}

#[tokio::test]
async fn a_chunk_has_one_writer_and_is_served_only_once_verified() {
    let (node, model) = (Node::new([ONE, 0, 0]), Model::new("a"));
    let cache = node.open();
    let (fill, other) = (model.admit(&cache).await, model.admit(&cache).await);
    let mut slot = fill.slot(0).unwrap();
    assert!(matches!(other.slot(0), Err(SlotError::Busy)));
    slot.write(model.chunk(1)).unwrap();
    assert!(matches!(slot.commit(), Err(CommitError::Mismatch)));
    assert_eq!(model.check_served(&cache), 0);
    assert!(fill.seal().await.is_err());

    model.write(&other, [0]);
    assert!(matches!(fill.slot(0), Err(SlotError::Present)));
    assert_eq!(model.check_served(&cache), 1);
}

#[tokio::test]
async fn a_version_spreads_over_both_memory_tiers_unless_it_insists_on_the_accelerator() {
    let (node, model) = (Node::new([ONE, ONE, 0]), Model::sized("wide", &[4 * CHUNK; 7]));
    let cache = node.open();
    let reader = model.load(&cache).await;
    assert_eq!(model.status(&cache).unwrap().tiers, [(Accel, 16 * CHUNK as u64), (Ram, 12 * CHUNK as u64)]);
    assert!(matches!(cache.admit(model.request(ACCEL), |_| {}).await, Err(AdmitError::NeverFits { .. })));
    node.check_ledger(&cache);

    drop(cache);
    let again = model.load(&node.open()).await;
    assert_eq!((&again.dir, again.fetched_chunks), (&reader.dir, 0));
}

#[tokio::test]
async fn unleased_versions_sink_a_tier_at_a_time_and_rise_when_asked_for() {
    let node = Node::new([ONE, ONE, 5 * ONE]);
    let (cache, [a, b, c]) = (node.open(), ["a", "b", "c"].map(Model::new));
    let places = || {
        settle(&cache);
        node.check_ledger(&cache);
        [&a, &b, &c].map(|model| model.tiers(&cache))
    };
    a.load(&cache).await;
    b.load(&cache).await;
    assert_eq!(places(), [vec![Ram, Disk], vec![Accel, Disk], vec![]]);
    c.load(&cache).await;
    assert_eq!(places(), [vec![Disk], vec![Ram, Disk], vec![Accel, Disk]]);

    assert_eq!(b.load(&cache).await.fetched_chunks, 0);
    assert_eq!(places()[1], [Ram, Disk]);
    assert_eq!(b.load_in(&cache, ACCEL).await.fetched_chunks, 0);
    assert_eq!(places()[1], [Accel, Disk]);
    assert_eq!(a.load(&cache).await.fetched_chunks, 0);
    assert_eq!(places()[..2], [vec![Accel, Disk], vec![Ram, Disk]]);
    cache.manage().evict(a.digest()).unwrap();
    assert_eq!(b.load_in(&cache, ACCEL).await.fetched_chunks, 0);
    assert_eq!(places()[1], [Accel, Disk]);
}

#[tokio::test]
async fn promotion_leaves_a_leased_replica_alone_until_its_reader_is_done() {
    let (node, model) = (Node::new([ONE, ONE, 0]), Model::new("a"));
    let cache = node.open();
    let in_ram = model.load_in(&cache, Placement::Only(Ram)).await;
    assert_eq!(model.load_in(&cache, ACCEL).await.fetched_chunks, 0);
    assert_eq!(model.tiers(&cache), [Accel, Ram]);
    model.check(&in_ram.dir);
    drop(in_ram);
    assert_eq!(model.tiers(&cache), [Accel]);
}

#[tokio::test]
async fn a_fine_tune_fetches_only_what_changed_whichever_tier_has_its_base() {
    let base = Model::new("base");
    let mut files = base.files.clone();
    files[1][CHUNK] ^= 1;
    files.swap(0, 3);
    let tuned = Model::of("tuned", files);

    let node = Node::new([2 * ONE, 0, 0]);
    let cache = node.open();
    let reader = base.load(&cache).await;
    assert_eq!(tuned.load(&cache).await.fetched_chunks, 1);
    base.check(&reader.dir);

    let node = Node::new([ONE, 0, 3 * ONE]);
    let cache = node.open();
    base.load(&cache).await;
    assert_eq!(tuned.load(&cache).await.fetched_chunks, 1);
}

#[tokio::test]
async fn a_cancelled_load_keeps_its_chunks_gives_back_the_rest_and_resumes_after_a_restart() {
    let (node, model) = (Node::new([ONE, 0, 0]), Model::new("a"));
    let cache = node.open();
    let fill = model.admit(&cache).await;
    model.write(&fill, [0, 5, 9]);
    assert!(cache.manage().usage()[0].used_bytes > 16 * CHUNK as u64);
    drop(fill);
    assert!(cache.manage().usage()[0].used_bytes < 5 * CHUNK as u64);
    node.check_ledger(&cache);

    drop(cache);
    let cache = node.open();
    assert_eq!(model.check_served(&cache), 3);
    assert_eq!(model.load(&cache).await.fetched_chunks, 13);
}

#[tokio::test]
async fn an_evicted_file_counts_for_as_long_as_it_is_being_sent() {
    let (node, model) = (Node::new([ONE, 0, 0]), Model::new("a"));
    let cache = node.open();
    model.load(&cache).await;
    let (extent, mut losses) = (cache.chunk_in_memory(model.digest(), 0), cache.losses());
    cache.manage().evict(model.digest()).unwrap();
    assert_eq!(losses.try_recv(), Ok(model.digest()));
    wait_until(|| cache.manage().usage()[0].used_bytes == 4 * CHUNK as u64);
    extent.unwrap().overdue().await;
    assert_eq!(cache.manage().usage()[0].used_bytes, 0);
}

#[tokio::test]
async fn a_lowered_cap_evicts_at_start_but_spares_what_is_leased() {
    let mut node = Node::new([3 * ONE, 0, 0]);
    let (cache, [a, b, c]) = (node.open(), ["a", "b", "c"].map(Model::new));
    let reader = a.load(&cache).await;
    b.load(&cache).await;
    c.load(&cache).await;
    drop(cache);
    node.caps[0] = ONE;
    let cache = node.open();
    settle(&cache);
    node.check_ledger(&cache);
    a.check(&reader.dir);
}

#[tokio::test]
async fn a_version_deleted_or_damaged_behind_the_agents_back_is_loaded_again() {
    let (node, model) = (Node::new([ONE, ONE, 0]), Model::new("a"));
    let cache = node.open();
    tiers::files::remove_tree(model.load(&cache).await.dir.parent().unwrap()).unwrap();
    let dir = model.load(&cache).await.dir.clone();

    drop(cache);
    tiers::files::set_mode(files_under(&dir)[0].parent().unwrap(), 0o755).unwrap();
    fs::remove_file(&files_under(&dir)[0]).unwrap();
    assert_eq!(model.load(&node.open()).await.fetched_chunks, 4);
}

#[test]
fn a_second_agent_and_an_unwritable_tier_are_refused() {
    let node = Node::new([ONE, 0, 0]);
    let _first = node.open();
    assert!(matches!(Cache::open(node.config()), Err(OpenError::InUse { tier: Accel, .. })));
    let refused = Cache::open(config(Path::new("/dev/null"), node.disk.path(), [0, ONE, 0]));
    assert!(matches!(refused, Err(OpenError::Unwritable { tier: Ram, .. })));
}

#[test]
fn a_tier_folder_that_someone_else_could_have_planted_is_refused() {
    let node = Node::new([ONE, 0, 0]);
    std::os::unix::fs::symlink(node.disk.path(), node.root(Accel)).unwrap();
    assert!(matches!(Cache::open(node.config()), Err(OpenError::Unwritable { .. })));
    fs::remove_file(node.root(Accel)).unwrap();
    fs::create_dir(node.root(Accel)).unwrap();
    fs::set_permissions(node.root(Accel), std::os::unix::fs::PermissionsExt::from_mode(0o777)).unwrap();
    assert!(matches!(Cache::open(node.config()), Err(OpenError::Unwritable { .. })));
}

#[tokio::test]
async fn a_device_out_of_memory_fails_the_load_and_leaks_nothing() {
    struct Exhausted;
    impl Device for Exhausted {
        fn allocate(&self, _: &Path, _: u64, _: u32) -> io::Result<Arc<dyn Region>> {
            Err(io::ErrorKind::OutOfMemory.into())
        }
    }
    let (node, model) = (Node::new([ONE, ONE, 0]), Model::new("a"));
    let cache =
        Cache::open_with(node.config(), Parts { accel: Arc::new(Exhausted), ..Parts::default() }).unwrap();
    assert!(model.admit(&cache).await.slot(0).unwrap().spare().is_err());
    model.load_in(&cache, Placement::Only(Ram)).await;
    node.check_nothing_leaked(&cache);
}

#[tokio::test]
async fn a_file_that_is_deleted_as_it_is_opened_fails_no_load() {
    struct Unlucky(std::sync::Once);
    impl Device for Unlucky {
        fn allocate(&self, path: &Path, size: u64, chunk_bytes: u32) -> io::Result<Arc<dyn Region>> {
            SharedMemory
                .allocate(path, size, chunk_bytes)
                .inspect(|_| self.0.call_once(|| fs::remove_file(path).unwrap()))
        }
    }
    let (node, accel) = (Node::new([ONE, 0, 0]), Arc::new(Unlucky(std::sync::Once::new())));
    Model::new("a")
        .load(&Cache::open_with(node.config(), Parts { accel, ..Parts::default() }).unwrap())
        .await;
}

#[tokio::test]
async fn a_chunk_may_arrive_in_pieces_that_end_just_past_a_huge_page() {
    use chainload_model::{Digest, FileEntry, Manifest};
    const ODD: usize = 1_500_001;
    let mut model = Model::sized("odd", &[2 * ODD]);
    let hashes = model.files[0].chunks(ODD).map(Digest::of).collect();
    let files = vec![FileEntry { path: "weights".into(), size: 2 * ODD as u64 }];
    model.manifest = Manifest::new(ODD as u32, files, hashes).unwrap().into();
    let node = Node::new([8 << 20, 0, 0]);
    let fill = model.admit(&node.open()).await;
    let mut slot = fill.slot(1).unwrap();
    let (first, rest) = model.files[0][ODD..].split_at((2 << 20) - ODD + 1);
    slot.write(first).unwrap();
    slot.write(rest).unwrap();
    slot.commit().unwrap();
}

#[tokio::test]
async fn the_files_are_gone_by_the_time_that_evict_returns() {
    let (node, model) = (Node::new([4 << 20, 0, 0]), Model::sized("a", &[1; 300]));
    let cache = node.open();
    model.load(&cache).await;
    cache.manage().evict(model.digest()).unwrap();
    assert_eq!(node.names_in(Accel).len(), 0);
}

#[tokio::test]
async fn a_new_version_displaces_its_base_from_the_disk_only_after_copying_from_it() {
    let (node, [unrelated, base]) = (Node::new([ONE, 0, 5 * ONE / 2]), ["a", "b"].map(Model::new));
    let (cache, next) = (node.open(), Model::of("b", [base.files.clone(), vec![vec![1]]].concat()));
    for model in [&unrelated, &base] {
        model.load(&cache).await;
        settle(&cache);
    }
    let fill = next.admit(&cache).await;
    // Time for a backup to do the wrong thing. No length of it fails a sound one.
    tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    assert_eq!(next.finish(fill).await.fetched_chunks, 1);
    settle(&cache);
    assert_eq!(next.tiers(&cache), [Accel, Disk]);
}

#[tokio::test]
async fn a_companions_backup_leaves_the_base_until_it_has_been_copied_from() {
    let [unrelated, base] = ["a", "b"].map(Model::new);
    check_copy_beside_companion([&unrelated, &base], &base, "b").await;
}

#[tokio::test]
async fn and_the_base_of_a_fine_tune_with_a_name_of_its_own() {
    let [unrelated, base] = ["a", "b"].map(Model::new);
    check_copy_beside_companion([&base, &unrelated], &base, "tune").await;
}

async fn check_copy_beside_companion(oldest_first: [&Model; 2], base: &Model, name: &str) {
    let node = Node::new([2 * ONE, 0, 5 * ONE / 2]);
    let (cache, next) = (node.open(), Model::of(name, [base.files.clone(), vec![vec![1]]].concat()));
    for model in oldest_first {
        model.load(&cache).await;
        settle(&cache);
    }
    let companion = Model::sized("c", &[4 * CHUNK; 3]);
    let requests = [&next, &companion].map(|it| it.request(Placement::Memory));
    let fills = cache.admit_together(requests.into(), |_| {}).await.unwrap();
    companion.finish(fills[1].clone()).await;
    // Time for a backup to do the wrong thing. No length of it fails a sound one.
    tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    assert_eq!(next.finish(fills[0].clone()).await.fetched_chunks, 1);
}

/// Seven files, of which the accelerator has room for four, with paths of 200 bytes.
fn with_long_paths() -> Model {
    let model = Model::sized("wide", &[4 * CHUNK; 7]);
    let entry = |at| FileEntry { path: format!("{at:0200}"), size: 4 * CHUNK as u64 };
    let hashes = model.files.iter().flat_map(|file| file.chunks(CHUNK)).map(Digest::of).collect();
    let manifest = Manifest::new(CHUNK as u32, (0..7).map(entry).collect(), hashes).unwrap();
    Model { manifest: Arc::new(manifest), ..model }
}

/// Or a copy that an earlier build made would no longer fit after an upgrade.
#[tokio::test]
async fn the_part_away_from_home_takes_one_page_besides_its_files() {
    for model in [with_long_paths(), Model::sized("many", &[CHUNK; 70])] {
        let node = Node::new([ONE, model.manifest.total_bytes(), 0]);
        let cache = node.open();
        model.load(&cache).await;
        let layout = cache.ledger().entries().next().unwrap().1.replica.layout.clone();
        let files = layout.files_in(Accel).count() as u64;
        assert_eq!(layout.space[Accel], files * model.manifest.files()[0].size + 4096);
        node.check_ledger(&cache);
    }
}

#[tokio::test]
async fn the_backup_of_an_idle_version_leaves_the_base_of_a_fine_tune_with_a_name_of_its_own() {
    let (node, [base, unrelated]) = (Node::new([2 * ONE, 0, 5 * ONE / 2]), ["b", "a"].map(Model::new));
    let (cache, tune) = (node.open(), Model::of("tune", [base.files.clone(), vec![vec![1]]].concat()));
    for model in [&base, &unrelated] {
        model.load(&cache).await;
        settle(&cache);
    }
    let idle = Model::sized("c", &[4 * CHUNK; 3]);
    let requests = [&tune, &idle].map(|it| it.request(Placement::Memory));
    let mut fills = cache.admit_together(requests.into(), |_| {}).await.unwrap();
    idle.finish(fills.remove(1)).await;
    // A sound backup might wait for the fine-tune, so this must end without it too.
    let began = std::time::Instant::now();
    wait_until(|| idle.tiers(&cache).contains(&Disk) || began.elapsed().as_secs() >= 50);
    let fetched = tune.finish(fills.remove(0)).await.fetched_chunks;
    assert_eq!(fetched, 1, "the base is fetched again");
}
