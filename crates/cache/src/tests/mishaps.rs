//! What root does to a memory tier neither kills the agent nor costs it the tier.

use std::fs;

use chainload_model::{Digest, Manifest};

use super::{
    rig::*,
    tampering::{complete, first_file, writable},
};
use crate::{tiers::files::remove_tree, *};

#[tokio::test]
async fn a_file_that_is_cut_short_under_the_agents_mapping_is_fetched_again() {
    const BYTES: usize = 3 << 20;
    let (node, mut model) = (Node::new([0, 4 * BYTES as u64, 0]), Model::sized("a", &[2 * BYTES]));
    let hashes = model.files[0].chunks(BYTES).map(Digest::of).collect();
    model.manifest = Manifest::new(BYTES as u32, model.manifest.files().to_vec(), hashes).unwrap().into();
    let fill = model.admit(&node.open()).await;
    model.write(&fill, [0]);
    let mut slot = fill.slot(1).unwrap();
    slot.write(&model.chunk(1)[..5]).unwrap();
    writable(&first_file(&node)).set_len(0).unwrap();
    slot.write(&model.chunk(1)[5..]).unwrap();
    assert!(slot.commit().is_err());
    complete(&model, fill).await;
}

#[tokio::test]
async fn a_spread_version_gives_its_space_back_when_the_folder_of_its_leases_has_gone() {
    let (node, model) = (Node::new([ONE / 2, 3 * ONE / 4, 0]), Model::new("a"));
    let cache = node.open();
    let dir = model.load(&cache).await.dir.clone();
    remove_tree(dir.ancestors().nth(2).unwrap()).unwrap();
    let home = Tier::MEMORY.into_iter().find(|&tier| fs::metadata(node.root(tier)).is_err());
    assert!(home.is_some());
    wait_until(|| cache.manage().usage().iter().all(|tier| tier.used_bytes == 0));
    model.load(&cache).await;
}
