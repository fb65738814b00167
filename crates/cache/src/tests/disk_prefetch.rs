//! A prefetch to disk, and a reader of the same version.

use super::rig::*;
use crate::*;

fn to_disk(model: &Model) -> Request {
    Request { priority: Priority::Prefetch, ..model.request(Placement::Only(Tier::Disk)) }
}

#[tokio::test]
async fn a_prefetch_to_disk_that_has_yielded_stays_out_until_the_reader_is_in() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    let prefetch = cache.admit(to_disk(&model), |_| {}).await.unwrap();
    let mut reader = Box::pin(model.admit(&cache));
    assert!(poll_once(&mut reader).await.is_pending());
    prefetch.preempted().await;
    drop(prefetch);

    let (again, _) = queue(&cache, to_disk(&model)).await;
    model.finish(reader.await).await;
    let prefetch = again.await.unwrap();
    prefetch.restore().await.unwrap();
    settle(&cache);
    assert_eq!(prefetch.seal().await.unwrap(), None);
}

#[tokio::test]
async fn a_reader_that_waits_for_a_lease_does_not_stop_a_prefetch_to_disk() {
    let (node, [leased, model]) = (Node::new([ONE, 0, 3 * ONE]), ["leased", "a"].map(Model::new));
    let cache = node.open();
    let lease = leased.load(&cache).await;
    let prefetch = cache.admit(to_disk(&model), |_| {}).await.unwrap();
    let (mut reader, _) = queue(&cache, model.request(Placement::Memory)).await;
    assert!(poll_once(&mut Box::pin(prefetch.preempted())).await.is_pending());
    drop(prefetch);
    let prefetch = cache.admit(to_disk(&model), |_| {}).await.unwrap();

    drop(lease);
    tokio::select! {
        _ = &mut reader => panic!("a version is loaded into one place at a time"),
        () = prefetch.preempted() => drop(prefetch),
    }
    model.finish(reader.await.unwrap()).await;
}
