//! A pinned version's path, which a server may use with no lease, while the version moves to the accelerator.

use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
    path::PathBuf,
};

use super::rig::*;
use crate::{Tier::*, *};

async fn pinned_in_ram() -> (Node, Cache, Model, PathBuf) {
    let (node, model) = (Node::new([ONE, ONE, 0]), Model::new("a"));
    let cache = node.open();
    let fill = cache.admit(model.request(Placement::Only(Ram)), |_| {}).await.unwrap();
    model.finish(fill.clone()).await;
    cache.manage().pin(model.digest()).unwrap();
    assert!(fill.show(View::Whole).unwrap());
    (node, cache, model, fill.stable_path())
}

fn prefetch(model: &Model) -> Request {
    Request { priority: Priority::Prefetch, ..model.request(ACCEL) }
}

#[tokio::test]
async fn a_pinned_version_keeps_its_path_if_the_agent_dies_as_a_prefetch_ends() {
    let (node, cache, model, path) = pinned_in_ram().await;
    cache.admit(prefetch(&model), |_| {}).await.unwrap().restore().await.unwrap();
    drop(cache);
    let cache = node.open();
    settle(&cache);
    assert!(path.exists(), "it has no path");
    model.check(&path);
    assert_eq!(model.tiers(&cache), [Ram]);
}

#[tokio::test]
async fn its_old_copy_goes_only_once_the_path_has_moved() {
    let (_node, cache, model, path) = pinned_in_ram().await;
    let fill = cache.admit(prefetch(&model), |_| {}).await.unwrap();
    fill.restore().await.unwrap();
    fill.seal().await.unwrap();
    settle(&cache);
    assert!(path.exists(), "it has no path");
    assert!(fill.show(View::Whole).unwrap());
    drop(fill);
    settle(&cache);
    model.check(&path);
    assert_eq!(model.tiers(&cache), [Accel]);
}

#[tokio::test]
async fn an_early_reader_does_not_take_its_path_to_an_unfinished_copy() {
    let (_node, cache, model, path) = pinned_in_ram().await;
    let fill = cache.admit(model.request(ACCEL), |_| {}).await.unwrap();
    fill.open_early().await.unwrap();
    fill.show(View::Early).unwrap();
    drop(fill);
    settle(&cache);
    assert!(path.exists(), "it has no path");
    model.check(&path);
}

/// A reader shows its copy once that has been checked, however long that took.
#[tokio::test]
async fn a_plain_reader_that_came_first_does_not_take_its_path_back_from_the_accelerator() {
    let (_node, cache, model, _) = pinned_in_ram().await;
    let (plain, fill) = (model.admit(&cache).await, cache.admit(prefetch(&model), |_| {}).await.unwrap());
    model.finish(fill.clone()).await;
    [fill, plain].into_iter().for_each(|fill| _ = fill.show(View::Whole).unwrap());
    settle(&cache);
    let is_back = model.tiers(&cache) == [Ram];
    assert!(!is_back, "it is back in RAM");
}

#[tokio::test]
async fn its_path_returns_to_ram_if_the_new_copy_is_damaged_and_nobody_stays_to_mend_it() {
    let (_node, cache, model, path) = pinned_in_ram().await;
    let (plain, fill) = (model.admit(&cache).await, cache.admit(prefetch(&model), |_| {}).await.unwrap());
    model.finish(fill.clone()).await;
    assert!(fill.show(View::Whole).unwrap());
    let file = files_under(&path).into_iter().max_by_key(|it| it.metadata().unwrap().len()).unwrap();
    fs::set_permissions(&file, Permissions::from_mode(0o644))
        .and_then(|()| fs::write(&file, "junk"))
        .unwrap();
    assert!(fill.seal().await.is_err());
    drop((fill, plain));
    settle(&cache);
    assert_eq!(model.tiers(&cache), [Ram]);
    cache.tend_gates().await;
    let restored = path.clone();
    tokio::task::spawn_blocking(move || wait_until(|| restored.exists())).await.unwrap();
    model.check(&path);
}

#[tokio::test]
async fn a_plain_reader_during_a_promotion_takes_the_path_from_no_early_reader() {
    let (_node, cache, model, path) = pinned_in_ram().await;
    cache.manage().unpin(model.digest()).unwrap();
    let fill = cache.admit(model.request(ACCEL), |_| {}).await.unwrap();
    fill.open_early().await.unwrap();
    assert!(!fill.show(View::Early).unwrap());
    let plain = model.admit(&cache).await;
    assert!(plain.show(View::Whole).unwrap());
    model.finish(fill.clone()).await;
    assert!(fill.show(View::Whole).unwrap() && plain.is_overtaken());
    drop((fill, plain));
    settle(&cache);
    model.check(&path);
    assert_eq!(model.tiers(&cache), [Accel]);
}

#[tokio::test]
async fn a_version_whose_path_is_being_put_back_is_not_said_to_be_loading() {
    let (_node, cache, model, path) = pinned_in_ram().await;
    fs::remove_file(path).unwrap();
    _ = std::pin::pin!(cache.tend_gates())
        .poll(&mut std::task::Context::from_waker(std::task::Waker::noop()));
    cache.manage().unpin(model.digest()).unwrap();
    assert_eq!(cache.ledger().evict_version(model.digest()), Ok(false));
}
