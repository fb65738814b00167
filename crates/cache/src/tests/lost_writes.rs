//! Writes that fail on their way from the page cache to the disk.

use std::{
    env,
    fs::File,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
};

use super::{
    descriptors::is_isolated_by,
    review::{disk_file, is_on_disk, stage},
    rig::*,
};
use crate::{tiers::unsynced::MOST_KEPT, *};

async fn begin_to_stage(cache: &Cache, model: &Model) -> Arc<Fill> {
    let request = Request { priority: Priority::Prefetch, ..model.request(Placement::Only(Tier::Disk)) };
    cache.admit(request, |_| {}).await.unwrap()
}

fn sh(folder: &Path, script: &str) {
    let path = format!("{}:/usr/sbin:/sbin", env::var("PATH").unwrap());
    let output =
        Command::new("sh").args(["-ec", script]).env("PATH", path).current_dir(folder).output().unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
}

fn open_data_files(node: &Node) -> Vec<PathBuf> {
    let open = std::fs::read_dir("/proc/self/fd").unwrap().flatten().flat_map(|it| it.path().read_link());
    let is_data =
        |path: &PathBuf| path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"data"));
    open.filter(|it| it.starts_with(node.root(Tier::Disk)) && is_data(it)).collect()
}

/// A descriptor that is opened later hears nothing of an error that another has heard, just as after the kernel has
/// dropped the inode. The second round has more unsynced copies than descriptors are kept for.
#[tokio::test]
async fn a_write_that_was_lost_before_the_sync_began_is_not_confirmed() {
    let test = "lost_writes::a_write_that_was_lost_before_the_sync_began_is_not_confirmed";
    if !chainload_abilities::can_mount_images() || !is_isolated_by(&["unshare", "--mount"], test) {
        return;
    }
    for other_count in [0, MOST_KEPT] {
        let (node, model) = (Node::new([0, ONE, 16 << 20]), Model::new("a"));
        let sh = |script| sh(node.disk.path(), script);
        // A thin volume: the blocks that are free have no place in the pool yet.
        sh("mkdir pool chainload-disk; mount -t tmpfs -o size=80M pool pool; truncate -s 64M pool/image
            mkfs.ext4 -q -b 4096 -E nodiscard,lazy_itable_init=0,lazy_journal_init=0 pool/image
            mount -o loop,commit=600 pool/image chainload-disk");
        let (cache, mut others) = (node.open(), Vec::new());
        for other in (0..other_count).map(|it| Model::sized(&format!("other{it}"), &[CHUNK])) {
            other.write(others.push_mut(begin_to_stage(&cache, &other).await), [0]);
        }
        let fill = begin_to_stage(&cache, &model).await;
        model.write(&fill, 0..8);
        assert!(open_data_files(&node).len() <= MOST_KEPT);
        sh("cat /dev/zero > pool/full || true");
        tiers::disk_copy::write_out(&open_data(&cache, &model), 0, ONE).unwrap_err();
        sh("rm pool/full");
        model.write(&fill, 8..16);
        assert!(fill.seal().await.is_err() && !is_on_disk(&cache, &model), "it is staged");
        drop(fill);
        stage(&cache, &model).await;
        rustix::fs::fadvise(open_data(&cache, &model), 0, None, rustix::fs::Advice::DontNeed).unwrap();
        assert_eq!(model.check_served(&cache), 16);
        sh("umount -l chainload-disk pool");
    }
}

fn open_data(cache: &Cache, model: &Model) -> File {
    File::open(cache.ledger().versions[&model.digest()].replicas()[0].home().join("data").shown()).unwrap()
}

#[tokio::test]
async fn no_descriptor_outlasts_a_sync_or_an_eviction() {
    let (node, [synced, evicted]) = (Node::new([0, ONE, 3 * ONE]), ["a", "b"].map(Model::new));
    let cache = node.open();
    stage(&cache, &synced).await;
    assert_eq!(open_data_files(&node), [] as [PathBuf; 0]);
    evicted.write(&*begin_to_stage(&cache, &evicted).await, 0..8);
    let _still_known = cache.ledger().versions[&evicted.digest()].replicas();
    cache.manage().evict(evicted.digest()).unwrap();
    settle(&cache);
    assert_eq!(open_data_files(&node), [] as [PathBuf; 0]);
}

#[tokio::test]
async fn a_file_that_has_taken_the_place_of_the_one_that_was_written_is_read_back() {
    let (node, model) = (Node::new([0, ONE, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    let fill = begin_to_stage(&cache, &model).await;
    model.write(&fill, 0..8);
    let data = disk_file(&node, "data");
    let len = data.metadata().unwrap().size();
    std::fs::remove_file(&data).and_then(|()| File::create(&data)?.set_len(len)).unwrap();
    model.write(&fill, 8..16);
    assert!(matches!(fill.seal().await, Err(SealError::Incomplete)), "it is staged");
    assert!(fill.missing().iter().eq(0..8));
}
