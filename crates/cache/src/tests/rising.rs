//! A version that lies in both memory tiers, and is asked for in the accelerator, which has no room for a second copy.

use std::{fs, path::PathBuf};

use super::rig::*;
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
    let file = files_under(&dir).into_iter().find(|it| it.is_symlink()).unwrap();
    tiers::files::set_mode(&file, 0o644).unwrap();
    std::os::unix::fs::FileExt::write_at(&fs::File::options().write(true).open(file).unwrap(), b"wrong", 0)
        .unwrap();
    let fill = cache.admit(model.request(ACCEL), |_| {}).await.unwrap();
    assert!(matches!(fill.seal().await, Err(SealError::Incomplete)));
    assert_eq!(model.finish(fill).await.fetched_chunks, 1);
    node.check_ledger(&cache);
}
