//! A version that lies in both memory tiers is asked for in the accelerator. With room for a second copy,
//! that is a load like any other.

use super::{rig::*, rising::restart_with_a_full_accelerator};
use crate::{Tier::*, *};

/// Some of its four files are in the accelerator, and the node holds nothing else. Its caps are then these, in chunks.
async fn spread(caps: [u64; 3]) -> (Node, Model) {
    let (mut node, model) = (Node::new([11, 12, caps[2]].map(|it| it * CHUNK as u64)), Model::new("a"));
    let cache = node.open();
    model.load(&cache).await;
    settle(&cache);
    assert_eq!(model.tiers(&cache)[..2], [Accel, Ram]);
    node.caps = caps.map(|it| it * CHUNK as u64);
    (node, model)
}

#[tokio::test]
async fn it_fetches_nothing_whichever_tier_has_room_for_a_second_copy_or_if_none_has() {
    for caps in [[28, 12, 0], [20, 28, 0], [20, 12, 20], [20, 12, 0]] {
        for priority in [Priority::Reader, Priority::Prefetch] {
            let (node, model) = spread(caps).await;
            let cache = node.open();
            let fill = cache.admit(Request { priority, ..model.request(ACCEL) }, |_| {}).await.unwrap();
            assert_eq!(fill.tiers(), [Accel]);
            assert_eq!(model.finish(fill).await.fetched_chunks, 0, "with {caps:?}");
            settle(&cache);
            assert!(!model.tiers(&cache).contains(&Ram));
            node.check_ledger(&cache);
            node.check_nothing_leaked(&cache);
        }
    }
}

#[tokio::test]
async fn a_file_that_root_has_written_is_not_trusted_in_its_new_place() {
    let (node, model) = spread([28, 12, 0]).await;
    let cache = node.open();
    let dir = model.load(&cache).await.dir.clone();
    let file = model.places(&dir).into_iter().find(|it| !it.starts_with(&dir)).unwrap();
    tiers::files::set_mode(&file, 0o644).unwrap();
    let file = std::fs::File::options().write(true).open(file).unwrap();
    std::os::unix::fs::FileExt::write_at(&file, b"wrong", 0).unwrap();
    assert_eq!(model.load_in(&cache, ACCEL).await.fetched_chunks, 1);
}

#[tokio::test]
async fn a_restart_at_any_point_loses_nothing_even_if_it_is_then_pinned() {
    for (chunks, is_pinned) in [0, 6, 16].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (node, model) = spread([28, 12, 0]).await;
        model.write(&node.open().admit(model.request(ACCEL), |_| {}).await.unwrap(), 0..chunks);
        let cache = node.open();
        is_pinned.then(|| cache.manage().pin(model.digest()).unwrap());
        let fill = cache.admit(Request { no_wait: true, ..model.request(Placement::Memory) }, |_| {}).await;
        assert_eq!(model.finish(fill.unwrap()).await.fetched_chunks, 0, "after {chunks} chunks");
        settle(&cache);
        node.check_ledger(&cache);
    }
}

#[tokio::test]
async fn an_accelerator_that_runs_out_of_space_leaves_the_version_as_it_was() {
    let (node, model) = spread([28, 12, 0]).await;
    let cache = restart_with_a_full_accelerator(&node, node.open());
    cache.admit(model.request(ACCEL), |_| {}).await.unwrap().restore().await.unwrap_err();
    settle(&cache);
    node.check_ledger(&cache);
    assert_eq!(model.load(&cache).await.fetched_chunks, 0);
}

#[tokio::test]
async fn a_pinned_one_is_copied_up_if_there_is_room_and_otherwise_refused_until_unpinned() {
    for accel in [28, 20] {
        let (node, model) = spread([accel, 12, 0]).await;
        let cache = node.open();
        cache.manage().pin(model.digest()).unwrap();
        match cache.admit(Request { no_wait: true, ..model.request(ACCEL) }, |_| {}).await {
            Ok(fill) => assert_eq!((accel, model.finish(fill).await.fetched_chunks), (28, 0)),
            Err(error) => {
                assert!(
                    accel == 20 && matches!(error, AdmitError::NeverFits { own: Some(Obstacle::Pinned), .. }),
                    "{error}"
                );
                assert_eq!(model.tiers(&cache), [Accel, Ram]);
                cache.manage().unpin(model.digest()).unwrap();
                assert_eq!(model.load_in(&cache, ACCEL).await.fetched_chunks, 0);
            }
        }
        assert_eq!(model.load(&cache).await.fetched_chunks, 0);
    }
}
