//! The disk beside other sources.

use std::sync::{Arc, mpsc};

use chainload_model::ChunkSet;

use super::rig::*;
use crate::*;

async fn rebooted(node: &Node, model: &Model) -> (Cache, Arc<Fill>) {
    let cache = node.open();
    model.load(&cache).await;
    let cache = node.reboot(cache);
    let fill = model.admit(&cache).await;
    (cache, fill)
}

#[tokio::test]
async fn the_disk_leaves_out_what_a_fetch_has_landed_or_is_landing() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let (_cache, fill) = rebooted(&node, &model).await;
    assert_eq!(fill.restore_except(fill.on_disk()).await.unwrap(), 0);
    model.write(&fill, [0]);
    let (in_flight, (tell, landed)) = (fill.slot(1).unwrap(), mpsc::channel());
    fill.race(move |id| tell.send(id).unwrap()).await.unwrap();
    assert_eq!(landed.try_iter().collect::<ChunkSet>(), (2..16).collect());

    drop(in_flight);
    fill.race(|id| assert_eq!(id, 1)).await.unwrap();
    assert!(fill.is_complete());
    model.finish(fill).await;
}
