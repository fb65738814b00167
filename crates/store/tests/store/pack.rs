//! Writing packs, and reading them back.

use std::os::unix::fs::{MetadataExt, PermissionsExt};

use chainload_codec::synthetic::{Format, Weights};
use chainload_store::StoreError;

use crate::*;

pub fn weights(len: usize) -> Vec<u8> {
    Weights::new(Format::Bf16).draw(len, fastrand::u64(..))
}

/// Checks every packed chunk, and returns the raw bytes that they stand for.
pub async fn packed_bytes(store: &Store, model: &ModelRef) -> usize {
    assert!(store.record(model).await.unwrap().is_packed());
    let manifest = store.manifest(model).await.unwrap();
    let (index, mut total) = (store.pack_index(&manifest).await.unwrap(), 0);
    for (id, stretch) in (0..manifest.chunk_count()).filter_map(|id| Some((id, index.find(id)?))) {
        let (raw, outcome) = store.read_into(&stretch, Vec::new()).await;
        outcome.unwrap();
        assert_eq!(Digest::of(&raw), manifest.chunk(id).hash);
        total += raw.len();
    }
    total
}

fn pack_folder(root: &Path, model: &ModelRef) -> std::path::PathBuf {
    root.join(format!(".chainload/packs/{}/floats-1", model.digest))
}

#[tokio::test]
async fn a_pack_in_the_first_format_still_opens() {
    let store = open(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/floats-1"));
    let model = store.versions(None).await.unwrap().versions.remove(0).model;
    assert_eq!(packed_bytes(&store, &model).await, 184_039);
}

#[tokio::test]
async fn only_what_shrinks_is_stored_again() {
    let (root, noise) = (tempfile::tempdir().unwrap(), Vec::from_iter((0..50_000).map(|_| fastrand::u8(..))));
    write(
        root.path(),
        &[("mixed/noise", noise.clone()), ("mixed/w", weights(20_000)), ("noise/noise", noise)],
    );
    let store = open(root.path());
    let (mixed, noise) = (publish(&store, "mixed", "m").await, publish(&store, "noise", "n").await);

    let (read, _) = store.pack(&mixed, |_, _| {}).await.unwrap();
    assert_eq!(packed_bytes(&store, &mixed).await, 20_000);
    assert_eq!(pack_folder(root.path(), &mixed).join("0").metadata().unwrap().len(), read - 50_000);
    assert_eq!(store.pack(&noise, |_, _| {}).await.unwrap(), (50_000, 50_000));
    assert!(!pack_folder(root.path(), &noise).exists() && !store.record(&noise).await.unwrap().is_packed());
}

#[tokio::test]
async fn publishing_again_records_whether_there_is_a_pack() {
    let root = tempfile::tempdir().unwrap();
    write(root.path(), &[("m/w", weights(20_000))]);
    let store = open(root.path());
    let model = publish(&store, "m", "m").await;
    store.pack(&model, |_, _| {}).await.unwrap();
    for name in ["m", "another"] {
        assert_eq!(packed_bytes(&store, &publish(&store, "m", name).await).await, 20_000);
    }
    fs::remove_dir_all(pack_folder(root.path(), &model)).unwrap();
    assert!(!store.record(&publish(&store, "m", "m").await).await.unwrap().is_packed());
}

#[tokio::test]
async fn changed_files_are_not_packed_unless_another_place_has_them_right() {
    let (root, right) = (tempfile::tempdir().unwrap(), weights(20_000));
    write(root.path(), &[("old/w", right.clone()), ("new/w", right.clone())]);
    let store = open(root.path());
    let [_, model] = [publish(&store, "old", "m").await, publish(&store, "new", "m").await];
    write(root.path(), &[("old/w", weights(20_000)), ("new/w", weights(20_000))]);
    assert!(matches!(store.pack(&model, |_, _| {}).await, Err(StoreError::Changed(_))));
    assert!(!store.record(&model).await.unwrap().is_packed());
    write(root.path(), &[("old/w", right)]);
    store.pack(&model, |_, _| {}).await.unwrap();
    assert_eq!(packed_bytes(&store, &model).await, 20_000);
}

#[tokio::test]
async fn a_pack_is_no_more_open_than_the_most_private_of_its_files() {
    for (private, mode) in [("m/b", 0o600), ("m", 0o700)] {
        let root = tempfile::tempdir().unwrap();
        write(root.path(), &[("m/a", weights(5000)), ("m/b", weights(5000))]);
        fs::set_permissions(root.path(), PermissionsExt::from_mode(0o755)).unwrap();
        let store =
            open(root.path()).with_guarded(chainload_store::Guarded { packs: true, ..Default::default() });
        let model = publish(&store, "m", "m").await;
        let mode_of_pack = async || {
            store.pack(&model, |_, _| {}).await.unwrap();
            pack_folder(root.path(), &model).join("0").metadata().unwrap().mode()
        };
        assert_eq!(mode_of_pack().await, root.path().join("m/a").metadata().unwrap().mode());
        fs::set_permissions(root.path().join(private), PermissionsExt::from_mode(mode)).unwrap();
        assert_eq!(mode_of_pack().await & 0o077, 0);
    }
}
