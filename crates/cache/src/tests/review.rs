//! A disk that changes behind the ledger's back, or fails for a while.

use std::{fs, path::PathBuf};

use super::rig::*;
use crate::*;

pub(super) async fn stage(cache: &Cache, model: &Model) {
    let request = Request { priority: Priority::Prefetch, ..model.request(Placement::Only(Tier::Disk)) };
    loop {
        let fill = cache.admit(request.clone(), |_| {}).await.unwrap();
        if cache.ledger().versions[&model.digest()].on_disk().is_some_and(|it| it.may_write(0))
            || fill.is_complete()
        {
            fill.restore().await.unwrap();
            model.write(&fill, fill.missing().iter());
            return drop(fill.seal().await.unwrap());
        }
    }
}

pub(super) fn disk_file(node: &Node, name: &str) -> PathBuf {
    files_under(&node.root(Tier::Disk)).into_iter().find(|path| path.ends_with(name)).unwrap()
}

pub(super) fn is_on_disk(cache: &Cache, model: &Model) -> bool {
    model.status(cache).is_some_and(|it| it.tiers.contains(&(Tier::Disk, it.total_bytes)))
}

pub(super) fn tidy_until(cache: &Cache, mut condition: impl FnMut() -> bool) {
    wait_until(|| {
        cache.tidy();
        condition()
    });
}

/// As a mount over the tier's directory does.
pub(super) fn hide_disk(node: &Node) -> PathBuf {
    let hidden = node.disk.path().join("hidden");
    fs::rename(node.root(Tier::Disk), &hidden).unwrap();
    hidden
}

#[tokio::test]
async fn a_pin_and_a_copy_come_back_to_a_disk_that_has_been_cleaned_out() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    model.load(&cache).await;
    cache.manage().pin(model.digest()).unwrap();
    settle(&cache);
    fs::remove_dir_all(node.root(Tier::Disk)).unwrap();
    let names = || fs::read_dir(node.root(Tier::Disk)).into_iter().flatten().flatten();
    tidy_until(&cache, || names().any(|it| it.path().join("record").exists()) && is_on_disk(&cache, &model));
    let cache = node.reboot(cache);
    assert!(model.status(&cache).unwrap().pinned);
    assert_eq!(model.check_served(&cache), 16);
}

#[tokio::test]
async fn a_prefetch_stages_on_the_disk_that_the_next_agent_will_find() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    stage(&cache, &model).await;
    hide_disk(&node);
    stage(&cache, &model).await;
    assert_eq!(model.check_served(&node.reboot(cache)), 16);
}

#[tokio::test]
async fn unpin_and_evict_reach_the_disk_that_the_next_agent_will_find() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    stage(&cache, &model).await;
    cache.manage().pin(model.digest()).unwrap();
    let hidden = hide_disk(&node);
    let cache = node.reboot(cache);
    super::remount::mount(&node, hidden);
    cache.manage().unpin(model.digest()).unwrap();
    cache.manage().evict(model.digest()).unwrap();
    assert!(model.status(&node.reboot(cache)).is_none());
}

#[tokio::test]
async fn a_record_that_is_deleted_or_spoilt_is_written_again_with_or_without_a_prefetch() {
    for (spoils, prefetches) in [(false, true), (true, true), (false, false), (true, false)] {
        let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
        let cache = node.open();
        stage(&cache, &model).await;
        let record = disk_file(&node, "record");
        let sound = fs::read(&record).unwrap();
        if spoils { fs::write(&record, vec![0; sound.len() + 1]) } else { fs::remove_file(&record) }.unwrap();
        if prefetches {
            stage(&cache, &model).await;
        } else {
            tidy_until(&cache, || {
                fs::read(&record).is_ok_and(|it| it == sound) && is_on_disk(&cache, &model)
            });
        }
        assert_eq!(model.check_served(&node.reboot(cache)), 16);
    }
}

#[tokio::test]
async fn a_copy_is_not_on_disk_while_it_has_no_record() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    stage(&cache, &model).await;
    fs::remove_file(disk_file(&node, "record")).unwrap();
    cache.look_for_deletions(model.digest()).await;
    assert!(!is_on_disk(&cache, &model));
    assert_eq!(model.check_served(&cache), 16);
}

#[tokio::test]
async fn chunks_that_could_not_be_read_are_held_again_once_they_can_unless_they_have_rotted() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    stage(&cache, &model).await;
    let data = disk_file(&node, "data");
    let mut bytes = fs::read(&data).unwrap();
    // Each read of a folder fails.
    fs::remove_file(&data).and_then(|()| fs::create_dir(&data)).unwrap();
    // Not as for a peer, which would start a check of the whole copy, and that could meet it half replaced.
    let replica = cache.ledger().versions[&model.digest()].replicas().remove(0);
    (0..16).for_each(|id| _ = cache.manage().disk.verify(&replica, id, &mut Default::default()));
    assert!(cache.held(model.digest()).is_empty());

    bytes[0] ^= 1;
    fs::remove_dir(&data).and_then(|()| fs::write(&data, bytes)).unwrap();
    tidy_until(&cache, || cache.held(model.digest()).len() == 15);
    assert_eq!(model.load(&cache).await.fetched_chunks, 1);
}

#[tokio::test]
async fn the_copies_and_pins_of_a_disk_that_is_mounted_late_are_taken_up_and_charged() {
    let (node, [staged, served]) = (Node::new([ONE, 0, 3 * ONE]), ["staged", "served"].map(Model::new));
    let cache = node.open();
    stage(&cache, &staged).await;
    cache.manage().pin(staged.digest()).unwrap();
    let hidden = hide_disk(&node);
    let cache = node.reboot(cache);
    served.load(&cache).await;
    settle(&cache);

    fs::remove_dir_all(node.root(Tier::Disk))
        .and_then(|()| fs::rename(hidden, node.root(Tier::Disk)))
        .unwrap();
    tidy_until(&cache, || is_on_disk(&cache, &staged) && is_on_disk(&cache, &served));
    assert!(staged.status(&cache).unwrap().pinned);
    node.check_ledger(&cache);
    assert_eq!(staged.check_served(&cache), 16);
    let cache = node.reboot(cache);
    assert_eq!([staged, served].map(|model| model.check_served(&cache)), [16, 16]);
}

#[tokio::test]
async fn a_disk_that_is_mounted_late_brings_back_no_pin_that_was_undone() {
    let (mut node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    stage(&cache, &model).await;
    cache.manage().pin(model.digest()).unwrap();
    drop(cache);
    node.caps[2] = 0;
    node.open().manage().unpin(model.digest()).unwrap();

    node.caps[2] = 2 * ONE;
    let (hidden, cache) = (hide_disk(&node), node.open());
    super::remount::mount(&node, hidden);
    tidy_until(&cache, || is_on_disk(&cache, &model));
    assert!(!model.status(&cache).unwrap().pinned);
}

/// XFS would reserve as much again, beyond the end of the file and beyond the cap.
#[tokio::test]
async fn data_on_disk_does_not_grow_as_it_is_written() {
    let (node, model) = (Node::new([0, 0, 2 * ONE]), Model::new("a"));
    let request = Request { priority: Priority::Prefetch, ..model.request(Placement::Only(Tier::Disk)) };
    let cache = node.open();
    model.write(&cache.admit(request, |_| {}).await.unwrap(), [0]);
    assert_eq!(disk_file(&node, "data").metadata().unwrap().len(), model.manifest.total_bytes());
}

#[tokio::test]
async fn a_copy_outlasts_a_reboot_straight_after_its_record_is_deleted() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    stage(&cache, &model).await;
    drop(cache);
    fs::remove_file(disk_file(&node, "record")).unwrap();
    let cache = node.open();
    let fill = model.admit(&cache).await;
    fill.restore().await.unwrap();
    let is_kept = fill.missing().is_empty();
    assert!(is_kept, "the copy is lost");
}
