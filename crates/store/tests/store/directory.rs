//! Whoever may publish decides what lies in a directory store.

use std::{os::unix::fs::symlink, time::Duration};

use rustix::fs::{CWD, Mode, mkfifoat};

use crate::*;

#[tokio::test]
async fn links_are_followed_only_inside_the_store() {
    let (root, private) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    write(root.path(), &[("m/a", b"ours".to_vec())]);
    write(private.path(), &[("secret", b"mine".to_vec())]);
    let store = open(root.path());
    let link = |name, target: &Path| symlink(target, root.path().join("m").join(name)).unwrap();
    link("absolute", &root.path().join("m/a"));
    assert_eq!(store.read("m/absolute", 0, 4).await.unwrap(), b"ours");

    link("file", &private.path().join("secret"));
    link("folder", private.path());
    link("relative", &Path::new("../..").join(private.path().file_name().unwrap()).join("secret"));
    // What does not exist outside is refused in the same words as what does.
    for path in ["m/file", "m/relative", "m/folder/secret", "m/folder/absent"] {
        let error = store.read(path, 0, 4).await.unwrap_err();
        assert!(error.is_permanent() && error.to_string().contains("leads out of the store"), "{error}");
    }
}

#[tokio::test]
async fn a_named_pipe_is_refused_and_costs_other_files_nothing() {
    let root = tempfile::tempdir().unwrap();
    write(root.path(), &[("a", b"fine".to_vec())]);
    mkfifoat(CWD, root.path().join("pipe"), Mode::RWXU).unwrap();
    let store = open(root.path());
    for _ in 0..50 {
        let read = tokio::time::timeout(Duration::from_secs(60), store.read("pipe", 0, 1));
        assert!(read.await.unwrap().unwrap_err().is_permanent());
    }
    assert_eq!(store.read("a", 0, 4).await.unwrap(), b"fine");
}

#[tokio::test]
async fn a_store_that_is_not_there_is_not_taken_for_an_empty_one() {
    let root = tempfile::tempdir().unwrap();
    let error = open(&root.path().join("typo")).read("a", 0, 1).await.unwrap_err();
    assert!(!error.is_permanent() && error.to_string().contains("typo is not a directory"), "{error}");
}
