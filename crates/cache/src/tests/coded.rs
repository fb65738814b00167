//! Weights lie coded on disk.

use std::{
    fs::{self, File},
    os::unix::fs::{FileExt, MetadataExt},
    path::PathBuf,
    sync::Arc,
};

use chainload_codec::synthetic::{Format, Weights};
use chainload_model::{Digest, Manifest};

use super::rig::*;
use crate::*;

fn weights(sizes: &[usize], chunk_bytes: usize) -> Model {
    let weights = Weights::new(Format::Bf16);
    let model = Model::of("a", sizes.iter().zip(0..).map(|(&size, seed)| weights.draw(size, seed)).collect());
    let hashes = model.files.iter().flat_map(|file| file.chunks(chunk_bytes)).map(Digest::of).collect();
    let manifest = Manifest::new(chunk_bytes as u32, model.manifest.files().to_vec(), hashes).unwrap();
    Model { manifest: Arc::new(manifest), ..model }
}

/// A node that has loaded the model, and the file on its disk.
async fn saved(model: &Model) -> (Node, Cache, PathBuf) {
    let room = model.manifest.total_bytes() + ONE;
    let node = Node::new([room, 0, room]);
    let cache = node.open();
    model.load(&cache).await;
    settle(&cache);
    let data = files_under(&node.root(Tier::Disk)).into_iter().find(|path| path.ends_with("data")).unwrap();
    (node, cache, data)
}

#[tokio::test]
async fn weights_take_less_of_the_disk_and_come_back_in_chunks_of_any_size() {
    for chunk_bytes in [256 << 10, 300_001, 4 << 20, 7_000_003] {
        let model = weights(&[5, 9_000_001, 0, 700_000, 100_000], chunk_bytes);
        let (node, cache, data) = saved(&model).await;
        let share = data.metadata().unwrap().blocks() as f64 * 512.0 / model.manifest.total_bytes() as f64;
        assert!(share < 0.72, "chunks of {chunk_bytes} take {share:.3}");
        let cache = node.reboot(cache);
        assert_eq!(model.check_served(&cache), model.manifest.chunk_count() as usize);
        assert_eq!(model.load(&cache).await.fetched_chunks, 0);
        node.check_ledger(&cache);
    }
}

#[tokio::test]
async fn weights_that_were_saved_raw_are_still_read() {
    let model = weights(&[8 * CHUNK], CHUNK);
    let (node, cache, data) = saved(&model).await;
    fs::write(data, &model.files[0]).unwrap();
    assert_eq!(model.load(&node.reboot(cache)).await.fetched_chunks, 0);
}

#[tokio::test]
async fn rot_in_any_part_of_a_coding_costs_that_chunk() {
    let model = weights(&[4 * CHUNK], CHUNK);
    let (node, mut cache, data) = saved(&model).await;
    // The tag, the length's highest byte, the layout, a mantissa, the count of levels, and a code.
    for at in [0, 19, 20, 5000, 21 + CHUNK / 2, 100 + CHUNK / 2] {
        let (at, file) = (2 * CHUNK + at, File::options().write(true).open(&data).unwrap());
        file.write_all_at(&[!fs::read(&data).unwrap()[at]], at as u64).unwrap();
        cache = node.reboot(cache);
        assert_eq!(model.load(&cache).await.fetched_chunks, 1, "byte {at}");
        assert_eq!(cache.counters().rotten_chunks, 1);
        settle(&cache);
    }
}
