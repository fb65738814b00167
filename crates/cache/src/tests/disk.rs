use std::{fs, os::unix::fs::FileExt, sync::Arc};

use super::rig::*;
use crate::{ledger::entry::Purpose, *};

fn disk_file(node: &Node, name: &str) -> std::path::PathBuf {
    files_under(&node.root(Tier::Disk)).into_iter().find(|path| path.ends_with(name)).unwrap()
}

#[tokio::test]
async fn after_a_reboot_everything_comes_from_disk() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::sized("a", &[0, 5, 7 * CHUNK + 1, CHUNK]));
    let cache = node.open();
    model.load(&cache).await;
    let cache = node.reboot(cache);
    assert_eq!(cache.manifest(model.digest()).unwrap().digest(), model.digest());
    assert_eq!(model.check_served(&cache), 10);
    assert_eq!(model.load(&cache).await.fetched_chunks, 0);
}

#[tokio::test]
async fn a_flipped_byte_in_every_disk_file_costs_one_chunk_again_and_again() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let (mut cache, mut random) = (node.open(), fastrand::Rng::with_seed(1));
    model.load(&cache).await;
    for round in 0..12 {
        settle(&cache);
        for path in files_under(disk_file(&node, "data").parent().unwrap()) {
            let bytes = fs::read(&path).unwrap();
            let (at, file) =
                (random.usize(..bytes.len()), fs::File::options().write(true).open(path).unwrap());
            file.write_all_at(&[!bytes[at]], at as u64).unwrap();
        }
        cache = node.reboot(cache);
        if round % 2 == 0 {
            assert_eq!(model.check_served(&cache), 15);
        }
        assert_eq!(model.load(&cache).await.fetched_chunks, 1);
        // A sync may have met the chunk first, and counts it only after the load can see it gone.
        wait_until(|| cache.manage().counters().rotten_chunks > 0);
        settle(&cache);
        assert_eq!(cache.manage().counters().rotten_chunks, 1);
    }
}

#[tokio::test]
async fn chunks_that_were_marked_but_never_reached_the_disk_are_fetched_again() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    model.load(&cache).await;
    settle(&cache);
    let data = fs::File::options().write(true).open(disk_file(&node, "data")).unwrap();
    data.set_len(10 * CHUNK as u64 + 100).unwrap();
    data.write_all_at(&[0; 4096], 0).unwrap();
    assert_eq!(model.load(&node.reboot(cache)).await.fetched_chunks, 7);
}

#[tokio::test]
async fn two_rotten_chunks_are_enough_to_find_the_rest() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    model.load(&cache).await;
    settle(&cache);
    let data = fs::File::options().write(true).open(disk_file(&node, "data")).unwrap();
    data.set_len(10 * CHUNK as u64).unwrap();
    data.write_all_at(&vec![0; 5 * CHUNK], 0).unwrap();
    let cache = node.reboot(cache);
    assert!((0..2).all(|id| cache.chunk_from_disk(model.digest(), id).is_none()));
    wait_until(|| cache.held(model.digest()) == (5..10).collect());
}

#[tokio::test]
async fn a_disk_that_is_too_small_full_or_gone_costs_no_load() {
    let [a, b] = ["a", "b"].map(Model::new);
    let node = Node::new([ONE, 0, ONE / 2]);
    let cache = node.open();
    a.load(&cache).await;
    b.load(&cache).await;

    let node = Node::new([ONE, 0, 4 * ONE]);
    let cache = node.open();
    a.load(&cache).await;
    settle(&cache);
    let data = disk_file(&node, "data");
    fs::remove_file(&data).unwrap();
    fs::create_dir(&data).unwrap();
    let cache = node.reboot(cache);
    let fill = a.admit(&cache).await;
    // Otherwise the replica may be found all rotten and replaced by a sound one, before any write can fail.
    wait_until(|| cache.ledger().entries().any(|(_, entry)| entry.is_claimed_for(Purpose::Backup)));
    assert_eq!(a.finish(fill).await.fetched_chunks, 16);
    wait_until(|| cache.manage().counters().disk_errors > 0);

    fs::remove_dir_all(node.root(Tier::Disk)).unwrap();
    fs::write(node.root(Tier::Disk), "no longer a folder").unwrap();
    b.load(&cache).await;
    a.load(&cache).await;
}

#[tokio::test]
async fn a_prefetch_to_disk_takes_no_memory_and_saves_the_fetch() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    let request = Request { priority: Priority::Prefetch, ..model.request(Placement::Only(Tier::Disk)) };
    let fill = cache.admit(request, |_| {}).await.unwrap();
    model.write(&fill, (0..16).rev());
    assert_eq!(fill.seal().await.unwrap(), None);
    assert_eq!(model.tiers(&cache), [Tier::Disk]);
    node.check_ledger(&cache);
    assert_eq!(model.load(&cache).await.fetched_chunks, 0);
}

#[tokio::test]
async fn a_full_disk_tier_keeps_the_version_that_has_readers() {
    let (node, [a, b, c]) = (Node::new([3 * ONE, 0, 2 * ONE + ONE / 2]), ["a", "b", "c"].map(Model::new));
    let cache = node.open();
    let _reader = a.load(&cache).await;
    for model in [&b, &c] {
        settle(&cache);
        model.load(&cache).await;
    }
    let cache = node.reboot(cache);
    node.check_ledger(&cache);
    assert_eq!([a, b, c].map(|model| model.check_served(&cache)), [16, 0, 16]);
}

/// Puts a named pipe in a file's place, so that opening it blocks in the kernel as on a hanging disk.
fn hang(path: &std::path::Path) {
    fs::remove_file(path).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, path, rustix::fs::Mode::RWXU).unwrap();
}

#[tokio::test]
async fn a_hanging_disk_is_not_offered_and_holds_up_no_load_or_eviction() {
    let (node, [a, b]) = (Node::new([ONE, 0, 2 * ONE]), ["a", "b"].map(Model::new));
    let cache = node.open();
    a.load(&cache).await;
    b.load(&cache).await;
    let cache = node.reboot(cache);
    let files = files_under(&node.root(Tier::Disk));
    files.iter().filter(|path| path.ends_with("data")).for_each(|path| hang(path));

    let mut losses = cache.losses();
    assert!(cache.chunk_from_disk(a.digest(), 0).is_none());
    assert!(losses.try_recv().is_ok() && cache.held(a.digest()).is_empty());
    assert!(matches!(cache.manage().evict(a.digest()), Err(ManageError::DiskHangs)));
    wait_until(|| node.names_in(Tier::Disk).len() == 1);
    assert_eq!(b.load(&cache).await.fetched_chunks, 16);
    assert_eq!(a.load(&cache).await.fetched_chunks, 16);
    assert_eq!(cache.manage().counters().rotten_chunks, 0);
}

#[tokio::test]
async fn a_disk_that_hangs_at_the_start_is_left_out() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    model.load(&cache).await;
    settle(&cache);
    hang(&disk_file(&node, "marks"));
    let cache = node.reboot(cache);
    assert_eq!(Vec::from_iter(cache.manage().usage().iter().map(|usage| usage.tier)), [Tier::Accel]);
    assert_eq!(model.load(&cache).await.fetched_chunks, 16);
}

#[test]
fn no_older_agent_can_write_the_file_that_it_begins_with() {
    let node = Node::new([0, ONE, ONE]);
    drop(node.open());
    for (tier, name) in [Tier::Ram, Tier::Disk].into_iter().flat_map(|it| [(it, "probe"), (it, "granule")]) {
        let refusal = fs::write(node.root(tier).join(name), "x").expect_err(name);
        assert_eq!(refusal.kind(), std::io::ErrorKind::IsADirectory);
    }
}

#[test]
fn a_write_that_hangs_at_the_start_does_not_keep_the_next_agent_out() {
    let node = Node::new([ONE, 0, ONE]);
    drop(node.open());
    let probe = node.root(Tier::Disk).join("one-byte");
    fs::write(&probe, "").unwrap();
    hang(&probe);
    let flags = rustix::fs::OFlags::RDWR | rustix::fs::OFlags::NONBLOCK;
    let full_pipe = rustix::fs::open(&probe, flags, rustix::fs::Mode::empty()).unwrap();
    while rustix::io::write(&full_pipe, &[0]).is_ok() {}
    assert!(node.open().manage().disk_trouble().is_some());

    fs::remove_file(probe).unwrap();
    assert!(Cache::open(node.config()).unwrap().manage().disk_trouble().is_none());
}

#[tokio::test]
async fn a_prefetch_to_a_hanging_disk_fails_instead_of_stopping_its_thread() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    let request = Request { priority: Priority::Prefetch, ..model.request(Placement::Only(Tier::Disk)) };
    let fill = cache.admit(request, |_| {}).await.unwrap();
    hang(&disk_file(&node, "marks"));
    let mut slot = fill.slot(0).unwrap();
    slot.write(model.chunk(0)).unwrap();
    assert!(matches!(slot.commit(), Err(CommitError::Io(_))));
    drop(fill);
    assert_eq!(model.load(&cache).await.fetched_chunks, 16);
}

#[tokio::test]
async fn pin_and_unpin_need_no_disk_tier_but_evict_says_that_it_hangs() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    model.load(&cache).await;
    settle(&cache);
    hang(&disk_file(&node, "data"));
    assert!(cache.chunk_from_disk(model.digest(), 0).is_none());

    cache.manage().pin(model.digest()).unwrap();
    assert!(matches!(cache.manage().evict(model.digest()), Err(ManageError::Pinned)));
    cache.manage().unpin(model.digest()).unwrap();
    assert!(matches!(cache.manage().evict(model.digest()), Err(ManageError::DiskHangs)));
    assert!(model.status(&cache).is_none());
}

/// Returns the file that it hangs on.
async fn load_until_backup_hangs(node: &Node, cache: &Cache, model: &Model) -> std::path::PathBuf {
    let fill = model.admit(cache).await;
    wait_until(|| files_under(&node.root(Tier::Disk)).iter().any(|path| path.ends_with("record")));
    let marks = disk_file(node, "marks");
    hang(&marks);
    model.finish(fill).await;
    wait_until(|| marks.with_file_name("data").metadata().is_ok_and(|data| data.len() > 0));
    marks
}

#[tokio::test]
async fn evicting_a_version_whose_backup_hangs_frees_its_memory_and_says_what_is_left() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    let marks = load_until_backup_hangs(&node, &cache, &model).await;

    let error = cache.manage().evict(model.digest()).unwrap_err().to_string();
    assert!(error.contains("slow or hangs"), "{error}");
    assert_eq!(model.tiers(&cache), [Tier::Disk]);

    // The stuck call fails, now that the pipe has another end.
    let _other_end = fs::File::options().read(true).write(true).open(marks).unwrap();
    settle(&cache);
    node.check_nothing_leaked(&cache);
}

async fn prefetch_to_disk(cache: &Cache, model: &Model) -> Result<Arc<Fill>, AdmitError> {
    let request = Request { priority: Priority::Prefetch, ..model.request(Placement::Only(Tier::Disk)) };
    cache.admit(request, |_| {}).await
}

#[tokio::test]
async fn a_prefetch_makes_no_folder_on_a_disk_that_hangs() {
    let (node, [a, b]) = (Node::new([ONE, 0, 2 * ONE]), ["a", "b"].map(Model::new));
    let cache = node.open();
    a.load(&cache).await;
    settle(&cache);
    hang(&disk_file(&node, "data"));
    assert!(cache.chunk_from_disk(a.digest(), 0).is_none());

    let error = prefetch_to_disk(&cache, &b).await.err().expect("it is refused").to_string();
    assert!(error.contains("the disk hangs"), "{error}");
    assert!(b.status(&cache).is_none());
}

#[tokio::test]
async fn a_prefetch_whose_sync_hangs_fails_and_succeeds_once_the_disk_is_back() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    let fill = prefetch_to_disk(&cache, &model).await.unwrap();
    model.write(&fill, 0..16);
    let marks = disk_file(&node, "marks");
    hang(&marks);
    let error = fill.seal().await.unwrap_err().to_string();
    assert!(error.contains("the disk hangs"), "{error}");
    drop(fill);

    let _other_end = fs::File::options().read(true).write(true).open(&marks).unwrap();
    wait_until(|| !cache.held(model.digest()).is_empty());
    fs::remove_file(&marks).and_then(|()| fs::write(&marks, [1; 16])).unwrap();
    assert_eq!(prefetch_to_disk(&cache, &model).await.unwrap().seal().await.unwrap(), None);
}

#[tokio::test]
async fn a_prefetch_that_copies_from_memory_to_a_hanging_disk_fails() {
    let (node, [a, b]) = (Node::new([ONE, 0, 2 * ONE]), ["a", "b"].map(Model::new));
    let fine_tune = Model::of("a", vec![a.files[0].clone(), b.files[0].clone()]);
    let cache = node.open();
    a.load(&cache).await;
    settle(&cache);
    let fill = prefetch_to_disk(&cache, &fine_tune).await.unwrap();
    files_under(&node.root(Tier::Disk)).iter().filter(|path| path.ends_with("marks")).for_each(|it| hang(it));
    let error = fill.restore().await.unwrap_err().to_string();
    assert!(error.contains("the disk hangs"), "{error}");
}

#[tokio::test]
async fn a_prefetch_does_not_wait_for_a_backup_that_hangs() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    load_until_backup_hangs(&node, &cache, &model).await;

    let prefetch = prefetch_to_disk(&cache, &model).await.unwrap();
    let error = prefetch.restore().await.unwrap_err().to_string();
    assert!(error.contains("the disk hangs"), "{error}");
}

#[tokio::test]
async fn a_failed_prefetch_is_not_measured_until_the_disk_answers() {
    let (node, model) = (Node::new([0, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    let fill = prefetch_to_disk(&cache, &model).await.unwrap();
    model.write(&fill, [0]);
    let (data, reserved) = (disk_file(&node, "data"), cache.manage().usage()[0].used_bytes);
    hang(&data);
    assert!(cache.chunk_from_disk(model.digest(), 0).is_none());
    drop(fill);
    assert_eq!(cache.manage().usage()[0].used_bytes, reserved);

    let _other_end = fs::File::options().read(true).write(true).open(data).unwrap();
    wait_until(|| cache.manage().usage()[0].used_bytes < reserved);
}
