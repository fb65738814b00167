//! A disk that is mounted, or unmounted, under a running agent.

use std::{fs, path::PathBuf, process::Command, time::Duration};

use super::{
    review::{disk_file, hide_disk, is_on_disk, stage, tidy_until},
    rig::*,
};
use crate::*;

/// Returns the folder that it covers.
pub(super) fn mount(node: &Node, folder: PathBuf) -> PathBuf {
    let beneath = node.disk.path().join("beneath");
    fs::rename(node.root(Tier::Disk), &beneath).unwrap();
    fs::rename(folder, node.root(Tier::Disk)).unwrap();
    beneath
}

async fn stage_some(cache: &Cache, model: &Model) {
    let request = Request { priority: Priority::Prefetch, ..model.request(Placement::Only(Tier::Disk)) };
    model.write(&cache.admit(request, |_| {}).await.unwrap(), 0..4);
}

fn is_pinned(cache: &Cache, model: &Model) -> bool {
    model.status(cache).is_some_and(|it| it.pinned)
}

#[tokio::test]
async fn a_disk_that_is_mounted_during_a_load_keeps_its_copies() {
    for pins in [false, true] {
        let (node, [a, b]) = (Node::new([ONE, 0, 5 * ONE / 2]), ["a", "b"].map(Model::new));
        let cache = node.open();
        stage(&cache, &a).await;
        stage(&cache, &b).await;
        pins.then(|| cache.manage().pin(a.digest()).unwrap());
        let hidden = hide_disk(&node);
        let cache = node.reboot(cache);
        let fill = a.admit(&cache).await;
        a.write(&fill, 0..2);
        wait_until(|| cache.chunk_from_disk(a.digest(), 1).is_some());

        mount(&node, hidden);
        tidy_until(&cache, || is_on_disk(&cache, &a) || is_on_disk(&cache, &b));
        assert!(is_on_disk(&cache, &a) && is_on_disk(&cache, &b));
        drop(fill);
        let cache = node.reboot(cache);
        assert_eq!([a, b].map(|model| model.check_served(&cache)), [16, 16]);
    }
}

#[tokio::test]
async fn what_was_staged_beneath_a_mount_is_not_believed_of_the_disk() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    stage_some(&cache, &model).await;
    let hidden = hide_disk(&node);
    stage(&cache, &model).await;
    mount(&node, hidden);
    stage(&cache, &model).await;
    assert_eq!(model.check_served(&node.reboot(cache)), 16);
}

#[tokio::test]
async fn a_whole_copy_is_not_spoilt_by_what_was_begun_beneath_its_mount() {
    let (node, [model, other]) = (Node::new([ONE, 0, 3 * ONE]), ["a", "b"].map(Model::new));
    let cache = node.open();
    stage(&cache, &model).await;
    let hidden = hide_disk(&node);
    stage_some(&cache, &model).await;
    mount(&node, hidden);
    stage(&cache, &other).await;
    assert!(is_on_disk(&cache, &model));
    assert_eq!(model.check_served(&node.reboot(cache)), 16);
}

#[tokio::test]
async fn an_earlier_copy_of_the_folder_is_not_taken_for_whole_whether_mounted_or_copied_back() {
    for is_mounted in [true, false] {
        let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
        let (cache, earlier) = (node.open(), node.disk.path().join("earlier"));
        let copy =
            |from, to| assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
        stage_some(&cache, &model).await;
        copy(node.root(Tier::Disk), earlier.clone());
        stage(&cache, &model).await;
        if is_mounted {
            mount(&node, earlier);
        } else {
            copy(earlier, node.root(Tier::Disk));
        }
        cache.look_for_deletions(model.digest()).await;
        assert!(!is_on_disk(&cache, &model));
        tidy_until(&cache, || cache.held(model.digest()).len() == 4);
        stage(&cache, &model).await;
        assert_eq!(model.check_served(&node.reboot(cache)), 16);
    }
}

#[tokio::test]
async fn marks_that_were_zeroed_are_written_again() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    stage(&cache, &model).await;
    fs::write(disk_file(&node, "marks"), [0; 16]).unwrap();
    cache.look_for_deletions(model.digest()).await;
    tidy_until(&cache, || is_on_disk(&cache, &model));
    assert_eq!(model.check_served(&node.reboot(cache)), 16);
}

#[tokio::test]
async fn an_unpin_holds_on_either_side_of_a_mount() {
    let (node, [model, other]) = (Node::new([ONE, 0, 3 * ONE]), ["a", "b"].map(Model::new));
    let cache = node.open();
    stage(&cache, &model).await;
    stage(&cache, &other).await;
    cache.manage().pin(model.digest()).unwrap();
    let hidden = hide_disk(&node);
    cache.manage().unpin(model.digest()).unwrap();
    tidy_until(&cache, || other.status(&cache).is_none());
    mount(&node, hidden);
    tidy_until(&cache, || is_on_disk(&cache, &other));
    assert!(!is_pinned(&cache, &model), "the disk's pin is back");
}

#[tokio::test]
async fn a_pin_that_was_left_beneath_a_mount_does_not_undo_an_unpin() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    model.load(&cache).await;
    settle(&cache);
    let hidden = hide_disk(&node);
    cache.manage().pin(model.digest()).unwrap();
    let beneath = mount(&node, hidden);
    cache.manage().unpin(model.digest()).unwrap();
    hide_disk(&node);
    fs::rename(beneath, node.root(Tier::Disk)).unwrap();
    assert!(!is_pinned(&node.reboot(cache), &model));
}

#[tokio::test]
async fn a_backup_that_is_moved_into_place_keeps_all_but_its_evicted_copies() {
    let (node, [model, evicted]) = (Node::new([ONE, 0, 3 * ONE]), ["a", "b"].map(Model::new));
    let (cache, backup) = (node.open(), node.disk.path().join("backup"));
    stage(&cache, &model).await;
    stage(&cache, &evicted).await;
    assert!(
        Command::new("cp").arg("-aT").args([&node.root(Tier::Disk), &backup]).status().unwrap().success()
    );
    cache.manage().evict(evicted.digest()).unwrap();
    mount(&node, backup);
    stage(&cache, &Model::sized("tiny", &[100])).await;
    tidy_until(&cache, || is_on_disk(&cache, &model));
    assert!(evicted.status(&cache).is_none(), "the eviction is undone");
    assert_eq!(model.check_served(&node.reboot(cache)), 16);
}

#[tokio::test]
async fn an_eviction_while_the_disk_is_not_mounted_holds() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    model.load(&cache).await;
    settle(&cache);
    let hidden = hide_disk(&node);
    cache.manage().unpin(model.digest()).unwrap();
    cache.manage().evict(model.digest()).unwrap();
    mount(&node, hidden);
    let is_back = model.status(&node.reboot(cache)).is_some();
    assert!(!is_back, "the copy is back");
}

/// As when the state folder lies on the same disk, and is hidden with it.
fn hide_list(node: &Node) {
    fs::remove_file(super::pin_list::without_spares(node)).unwrap();
}

#[tokio::test]
async fn an_unpin_holds_when_a_mount_hides_the_list() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    stage(&cache, &model).await;
    cache.manage().pin(model.digest()).unwrap();
    let hidden = hide_disk(&node);
    tidy_until(&cache, || cache.held(model.digest()).is_empty());
    cache.manage().unpin(model.digest()).unwrap();
    tidy_until(&cache, || model.status(&cache).is_none());
    hide_list(&node);
    mount(&node, hidden);
    tidy_until(&cache, || is_on_disk(&cache, &model));
    assert!(!is_pinned(&cache, &model), "the disk's pin is back");
}

#[tokio::test]
async fn and_when_the_agent_has_yet_to_see_that_the_disk_is_away() {
    for is_late in [false, true] {
        let (node, [model, other]) = (Node::new([ONE, 0, 3 * ONE]), ["a", "b"].map(Model::new));
        let mut cache = node.open();
        stage(&cache, &model).await;
        stage(&cache, &other).await;
        cache.manage().pin(model.digest()).unwrap();
        let hidden = hide_disk(&node);
        if is_late {
            cache = node.reboot(cache);
            model.load(&cache).await;
        }
        cache.manage().unpin(model.digest()).unwrap();
        tidy_until(&cache, || other.status(&cache).is_none());
        hide_list(&node);
        mount(&node, hidden);
        tidy_until(&cache, || is_on_disk(&cache, &other));
        assert!(!is_pinned(&cache, &model), "the disk's pin is back");
        assert!(!is_pinned(&node.reboot(cache), &model));
    }
}

#[tokio::test]
async fn an_unpin_holds_when_a_mount_hides_the_list_after_a_reboot() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    model.load(&cache).await;
    settle(&cache);
    let hidden = hide_disk(&node);
    cache.manage().pin(model.digest()).unwrap();
    let beneath = mount(&node, hidden);
    cache.manage().unpin(model.digest()).unwrap();
    hide_list(&node);
    hide_disk(&node);
    fs::rename(beneath, node.root(Tier::Disk)).unwrap();
    let is_back = is_pinned(&node.reboot(cache), &model);
    assert!(!is_back, "the pin is back");
}

#[tokio::test]
async fn a_version_is_reported_as_not_on_disk_while_the_old_folder_is_not_let_go() {
    let (node, [stuck, model]) = (Node::new([ONE, 0, 3 * ONE]), ["a", "b"].map(Model::new));
    let cache = node.open();
    let request = Request { priority: Priority::Prefetch, ..stuck.request(Placement::Only(Tier::Disk)) };
    let fill = cache.admit(request, |_| {}).await.unwrap();
    stuck.write(&fill, 0..4);
    hide_disk(&node);
    let root = cache.ledger().tiers.root(Tier::Disk).cloned().unwrap();
    root.renew_root().unwrap();
    model.load(&cache).await;
    assert_eq!(cache.manage().not_on_disk().len(), 1);
    drop(fill);
    tidy_until(&cache, || is_on_disk(&cache, &model));
    assert!(cache.manage().not_on_disk().is_empty());
}

#[tokio::test]
async fn the_chunks_of_a_disk_that_was_unmounted_are_not_called_rotten() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    stage(&cache, &model).await;
    let replica = cache.ledger().versions[&model.digest()].replicas().remove(0);
    hide_disk(&node);
    replica.home().renew_root().unwrap();
    assert!(cache.manage().disk.verify(&replica, 0, &mut Default::default()).is_none());
    assert_eq!(cache.manage().counters().rotten_chunks, 0);
}

#[tokio::test]
async fn a_prefetch_to_disk_is_told_to_begin_again_after_a_mount() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let (cache, disk) = (node.open(), node.disk.path().join("new"));
    let request = Request { priority: Priority::Prefetch, ..model.request(Placement::Only(Tier::Disk)) };
    let fill = cache.admit(request, |_| {}).await.unwrap();
    model.write(&fill, fill.missing().iter());
    fs::create_dir(&disk).unwrap();
    mount(&node, disk);
    assert!(fill.seal().await.is_err() && fill.has_lost_its_disk().await);
    drop(fill);
    stage(&cache, &model).await;
    assert_eq!(model.check_served(&node.reboot(cache)), 16);
}

#[tokio::test]
async fn a_copy_that_is_restored_into_the_folder_of_a_running_agent_is_counted() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let (cache, backup) = (node.open(), node.disk.path().join("backup"));
    let copy = |from, to| assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
    stage(&cache, &model).await;
    copy(node.root(Tier::Disk), backup.clone());
    cache.manage().evict(model.digest()).unwrap();
    settle(&cache);
    copy(backup, node.root(Tier::Disk));
    // Two minutes' worth.
    for _ in 0..120 {
        cache.tidy();
        std::thread::sleep(Duration::from_millis(5));
    }
    let fence_bytes = cache.ledger().tiers.fences[Tier::Disk];
    let is_counted = node.occupied(Tier::Disk) <= cache.ledger().used()[Tier::Disk] + fence_bytes;
    assert!(is_counted, "it is not counted");
    assert!(model.status(&cache).is_none(), "the eviction is undone");
}

#[tokio::test]
async fn a_restored_copy_is_not_removed_for_one_that_has_lost_chunks() {
    let (node, model) = (Node::new([0, 0, 3 * ONE]), Model::new("a"));
    let (cache, backup) = (node.open(), node.disk.path().join("backup"));
    stage(&cache, &model).await;
    drop(cache);
    let folder = disk_file(&node, "data").parent().unwrap().to_owned();
    assert!(Command::new("cp").arg("-aT").args([&folder, &backup]).status().unwrap().success());
    let mut marks = fs::read(folder.join("marks")).unwrap();
    marks[..8].fill(0);
    fs::write(folder.join("marks"), marks).unwrap();
    let cache = node.open();
    fs::rename(backup, folder.with_extension("1")).unwrap();
    for _ in 0..120 {
        cache.tidy();
        std::thread::sleep(Duration::from_millis(5));
    }
    assert_eq!(model.check_served(&node.reboot(cache)), 16);
}
