//! What root does to a memory tier neither kills the agent nor costs it the tier.

use std::{ffi::CString, fs};

use chainload_model::{Digest, Manifest};

use super::{
    rig::*,
    tampering::{complete, first_file, own_descriptor, writable},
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

#[allow(unsafe_code, reason = "no library cuts a file without opening it")]
fn truncate_through_proc(node: &Node, size: usize) {
    let own = CString::new(own_descriptor(&first_file(node)).as_os_str().as_encoded_bytes()).unwrap();
    // SAFETY: the path ends in a zero.
    assert_eq!(unsafe { libc::truncate(own.as_ptr(), size as libc::off_t) }, 0);
}

/// `lsof` shows such a file as large and deleted, so it is one that an operator may well try to empty.
#[tokio::test]
async fn a_file_that_is_cut_short_through_the_agents_descriptor_without_being_opened_is_fetched_again() {
    for (chunk_bytes, cut_by) in [CHUNK, 1 << 20].into_iter().flat_map(|it| [(it, 2 * it), (it, 9)]) {
        let size = 2 * chunk_bytes;
        let (node, mut model) = (Node::new([0, 8 << 20, 0]), Model::sized("a", &[size]));
        let (files, hashes) = (model.manifest.files(), model.files[0].chunks(chunk_bytes).map(Digest::of));
        model.manifest = Manifest::new(chunk_bytes as u32, files.to_vec(), hashes.collect()).unwrap().into();
        let fill = model.admit(&node.open()).await;
        model.write(&fill, [1]);
        truncate_through_proc(&node, size - cut_by);
        let mut slot = fill.slot(0).unwrap();
        slot.write(&model.files[0][..chunk_bytes]).unwrap();
        slot.commit().unwrap();
        assert!(matches!(fill.seal().await, Err(SealError::Incomplete)), "zeros were sealed in");
    }
}

#[test]
fn so_is_one_that_root_at_once_gives_its_size_back() {
    let test = async {
        let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
        let fill = model.admit(&node.open()).await;
        model.write(&fill, [0]);
        [0, 4 * CHUNK].into_iter().for_each(|size| truncate_through_proc(&node, size));
        complete(&model, fill).await;
    };
    chainload_abilities::known_bug("W8b", "differs", || super::rot::block_on(test));
}

#[test]
fn a_file_that_root_deletes_is_charged_for_as_long_as_a_reader_has_it_open() {
    let test = async {
        let (node, model) = (Node::new([0, 2 * ONE, 0]), Model::new("a"));
        let cache = node.open();
        let (_reader, file) = (model.load(&cache).await, first_file(&node));
        let (opened, before) = (fs::File::open(&file).unwrap(), cache.ledger().used()[Tier::Ram]);
        fs::remove_file(file).unwrap();
        complete(&model, model.admit(&cache).await).await;
        let is_charged = cache.ledger().used()[Tier::Ram] >= before + opened.metadata().unwrap().len();
        assert!(is_charged, "it is charged to nobody");
    };
    chainload_abilities::known_bug("W14a", "charged to nobody", || super::rot::block_on(test));
}
