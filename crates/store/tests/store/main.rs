mod catalog;
mod directory;
mod gc;
mod http;
mod pack;
mod publish;
mod s3;

use std::{fs, path::Path};

use chainload_model::{Digest, ModelRef};
use chainload_store::{Selection, Store};

const CHUNK_BYTES: u32 = 1000;

type Files = Vec<(&'static str, Vec<u8>)>;

/// Sorted, with every size and name that has tripped up some layer.
fn checkpoint() -> Files {
    let sizes = [
        (".hidden", 1),
        ("100% a%20b+c?d&e=f.bin", 1500),
        ("back\\slash", 7),
        ("deep/er/empty", 0),
        ("deep/er/exact", 2000),
        ("shard#1", 999),
        ("weights.safetensors", 25_001),
        ("重み é.bin", 1001),
    ];
    sizes.map(|(path, size)| (path, (0..size).map(|_| fastrand::u8(..)).collect())).into()
}

fn write(folder: &Path, files: &[(&str, Vec<u8>)]) {
    for (path, bytes) in files {
        let path = folder.join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
}

fn open(root: &Path) -> Store {
    Store::open(root.to_str().unwrap()).unwrap()
}

fn open_bucket(url: &str) -> Store {
    Store::open(url).unwrap().with_guarded(chainload_store::Guarded { manifests: true, ..Default::default() })
}

async fn publish(store: &Store, path: &str, name: &str) -> ModelRef {
    store.publish(path, name, &Selection::default(), CHUNK_BYTES, |_, _| {}).await.unwrap()
}

/// Loads a version as an agent would, and compares it with `files`.
async fn assert_holds(store: &Store, model: &ModelRef, files: &[(&str, Vec<u8>)]) {
    let (manifest, folder) = (store.manifest(model).await.unwrap(), store.locate(model).await.unwrap());
    let mut loaded: Vec<_> = manifest.files().iter().map(|file| (file.path.as_str(), Vec::new())).collect();
    for chunk in (0..manifest.chunk_count()).map(|id| manifest.chunk(id)) {
        let (path, so_far) = &mut loaded[chunk.file];
        let bytes = store.read(&folder.path_of(path), chunk.offset, chunk.len).await.unwrap();
        assert_eq!(Digest::of(&bytes), chunk.hash, "{path} at {}", chunk.offset);
        so_far.extend(bytes);
    }
    assert!(loaded == files, "{:?}", manifest.files());
}
