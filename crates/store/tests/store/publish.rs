use std::{fs, os::unix::fs::symlink};

use chainload_store::StoreError;

use crate::*;

async fn refusal(store: &Store, path: &str) -> String {
    store.publish(path, "m", &Selection::default(), CHUNK_BYTES, |_, _| {}).await.unwrap_err().to_string()
}

#[tokio::test]
async fn the_same_bytes_are_the_same_version_however_they_are_named() {
    let (dir, files) = (tempfile::tempdir().unwrap(), checkpoint());
    let (root, alias) = (dir.path().join("store"), dir.path().join("alias"));
    write(&root.join("a/one"), &files);
    write(&root.join("two"), &files);
    symlink(&root, &alias).unwrap();
    let store = open(&root);
    let model = publish(&store, "a/one", "m").await;
    let absolute = |base: &Path, path| base.join(path).to_str().unwrap().to_owned();
    for path in ["a/./one/", "two", &absolute(&root, "two"), &absolute(&alias, "a/../a/one")] {
        assert_eq!(publish(&store, path, "m").await, model, "{path}");
        assert_holds(&store, &model, &files).await;
    }
    fs::write(root.join("two/.hidden"), [!files[0].1[0]]).unwrap();
    assert_ne!(publish(&store, "two", "m").await, model);
}

#[tokio::test]
async fn publishing_the_root_leaves_out_our_own_folder() {
    let (root, files) = (tempfile::tempdir().unwrap(), checkpoint());
    write(root.path(), &files);
    let store = open(root.path());
    let model = publish(&store, &format!("{}/.", root.path().display()), "m").await;
    assert_eq!(publish(&store, root.path().to_str().unwrap(), "m").await, model);
    assert_holds(&store, &model, &files).await;
    assert!(refusal(&store, ".chainload/manifests").await.contains("no files"));
}

#[tokio::test]
async fn one_large_file_is_hashed_in_order_and_reports_progress() {
    let root = tempfile::tempdir().unwrap();
    let mut bytes = vec![0; 20_000_003];
    fastrand::fill(&mut bytes);
    let files = [("model.gguf", bytes)];
    write(&root.path().join("many"), &files);
    write(&root.path().join("many"), &checkpoint());
    let (store, mut told) = (open(root.path()), Vec::new());
    let model = store
        .publish("many/model.gguf", "m", &Selection::default(), 700_001, |done, all| told.push((done, all)))
        .await;
    assert_holds(&store, &model.unwrap(), &files).await;
    assert!(told.len() > 2 && told.is_sorted() && told.last() == Some(&(20_000_003, 20_000_003)));
}

#[tokio::test]
async fn a_hugging_face_snapshot_is_followed_to_its_blobs() {
    let root = tempfile::tempdir().unwrap();
    let snapshot = root.path().join("models--a--b/snapshots/f00");
    write(&root.path().join("models--a--b/blobs"), &[("1", vec![1; 10]), ("2", vec![2; 3000])]);
    fs::create_dir_all(&snapshot).unwrap();
    symlink("../../blobs/1", snapshot.join("config.json")).unwrap();
    symlink("../../blobs/2", snapshot.join("model.safetensors")).unwrap();
    let store = open(root.path());
    let model = publish(&store, "models--a--b/snapshots/f00", "a/b").await;
    assert_holds(&store, &model, &[("config.json", vec![1; 10]), ("model.safetensors", vec![2; 3000])]).await;

    fs::remove_file(root.path().join("models--a--b/blobs/2")).unwrap();
    assert!(refusal(&store, "models--a--b/snapshots/f00").await.contains("model.safetensors"));
}

#[tokio::test]
async fn what_cannot_be_published_is_named_and_leaves_nothing() {
    let (root, outside) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    write(outside.path(), &checkpoint());
    write(root.path(), &[("newline/a\nb", vec![1]), ("loop/a", vec![1]), ("socket/a", vec![1])]);
    fs::create_dir(root.path().join("empty")).unwrap();
    symlink(".", root.path().join("loop/again")).unwrap();
    std::os::unix::net::UnixListener::bind(root.path().join("socket/s")).unwrap();
    let store = open(root.path());
    for (path, expected) in [
        ("nowhere", "there is no nowhere"),
        ("empty", "no files"),
        ("newline", "control character"),
        ("loop", "loop"),
        ("socket", "not a regular file"),
        (outside.path().to_str().unwrap(), "outside the store"),
    ] {
        let refusal = refusal(&store, path).await;
        assert!(refusal.contains(expected), "{path}: {refusal}");
    }
    assert!(store.publish("loop/a", "../m", &Selection::default(), 1, |_, _| {}).await.is_err());
    assert!(store.publish("loop/a", "m", &Selection::default(), 0, |_, _| {}).await.is_err());
    assert!(!root.path().join(".chainload").exists());
}

#[tokio::test]
async fn a_file_that_grows_while_it_is_hashed_publishes_nothing() {
    let root = tempfile::tempdir().unwrap();
    write(root.path(), &[("m/a", vec![1; 10])]);
    let grow = |done, _| write(root.path(), &[("m/a", vec![1; 10 + done as usize])]);
    let error =
        open(root.path()).publish("m", "m", &Selection::default(), CHUNK_BYTES, grow).await.unwrap_err();
    assert!(error.to_string().contains("m/a changed"), "{error}");
    assert!(!root.path().join(".chainload").exists());
}

#[tokio::test]
async fn a_version_whose_manifest_could_not_be_written_does_not_exist() {
    let root = tempfile::tempdir().unwrap();
    write(root.path(), &[("m/a", vec![1]), (".chainload/manifests", vec![])]);
    let store = open(root.path());
    assert!(store.publish("m", "m", &Selection::default(), CHUNK_BYTES, |_, _| {}).await.is_err());
    assert!(store.versions(None).await.unwrap().versions.is_empty());
}

#[tokio::test]
async fn a_source_that_shrank_or_went_is_a_permanent_error() {
    let root = tempfile::tempdir().unwrap();
    write(root.path(), &[("a", vec![1; 10])]);
    let store = open(root.path());
    assert!(matches!(store.read("a", 5, 6).await, Err(StoreError::Shrunk(_))));
    assert!(matches!(store.read("a", 50, 6).await, Err(StoreError::Shrunk(_))));
    assert!(matches!(store.read("b", 0, 6).await, Err(StoreError::Missing(_))));
    assert!(matches!(store.read("../a", 0, 6).await, Err(StoreError::Invalid(_))));
}

#[tokio::test]
async fn the_manifest_carries_the_header_of_each_true_safetensors_file() {
    let framed = |length: u64, rest: &str| [&length.to_le_bytes(), rest.as_bytes()].concat();
    let long = format!("{{{}}}", " ".repeat(3 * CHUNK_BYTES as usize));
    let files = [
        ("a.bin", framed(2, "{}")),
        ("cut.safetensors", framed(3, "{}")),
        ("long.safetensors", framed(long.len() as u64, &format!("{long}data"))),
        ("not-json.safetensors", framed(2, "no")),
        ("tiny.safetensors", vec![1]),
    ];
    let root = tempfile::tempdir().unwrap();
    write(&root.path().join("m"), &files);
    let store = open(root.path()).with_incomplete_allowed(true);
    let model = publish(&store, "m", "m").await;
    let manifest = store.manifest(&model).await.unwrap();
    assert_eq!([0, 1, 2, 3, 4].map(|file| manifest.header(file)), [None, None, Some(&*long), None, None]);
    assert_holds(&store, &model, &files).await;
}

#[tokio::test]
async fn an_upload_copies_files_refuses_links_and_never_changes_an_earlier_one() {
    let (root, local) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let store = open(root.path());
    symlink("/etc/passwd", local.path().join("link")).unwrap();
    let refusal = store
        .upload(local.path(), "m", &Selection::default(), chainload_store::DEFAULT_CHUNK_BYTES)
        .await
        .unwrap_err();
    assert!(refusal.to_string().contains("link: it is a link"), "{refusal}");
    let selection = Selection::new(&[], &["link".into()]).unwrap();
    let mut uploads = Vec::new();
    for files in [1, 2].map(|byte| [("deep/empty", vec![]), ("kernel.so", vec![byte; 2500])]) {
        write(local.path(), &files);
        uploads.push((
            publish(
                &store,
                &store
                    .upload(local.path(), "m", &selection, chainload_store::DEFAULT_CHUNK_BYTES)
                    .await
                    .unwrap()
                    .path,
                "m",
            )
            .await,
            files,
        ));
    }
    for (model, files) in uploads {
        assert_holds(&store, &model, &files).await;
    }
}

#[tokio::test]
async fn an_upload_copies_nothing_that_is_left_out_of_the_version() {
    let (root, local) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    write(local.path(), &[(".git/config", vec![1]), ("hub.token", vec![2]), ("kernel.so", vec![3])]);
    let selection = Selection::new(&[], &["*.token".into()]).unwrap();
    let copy = open(root.path())
        .upload(local.path(), "m", &selection, chainload_store::DEFAULT_CHUNK_BYTES)
        .await
        .unwrap()
        .path;
    let names = fs::read_dir(root.path().join(copy)).unwrap().map(|entry| entry.unwrap().file_name());
    assert_eq!(Vec::from_iter(names), ["kernel.so"]);
}

#[tokio::test]
async fn an_upload_does_not_follow_a_link_that_replaces_a_file_meanwhile() {
    let (root, local) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    // More than are opened at once.
    let names = Vec::from_iter((0..200).map(|at| at.to_string()));
    names.iter().for_each(|name| fs::write(local.path().join(name), "kernel").unwrap());
    let (store, selection) = (open(root.path()), Selection::default());
    let mut upload =
        std::pin::pin!(store.upload(local.path(), "m", &selection, chainload_store::DEFAULT_CHUNK_BYTES));
    assert!(futures::poll!(&mut upload).is_pending());
    for file in names.iter().map(|name| local.path().join(name)) {
        fs::remove_file(&file).and_then(|()| symlink("/etc/passwd", &file)).unwrap();
    }
    upload.await.unwrap_err();
}
