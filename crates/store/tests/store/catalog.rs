use chainload_store::{StoreError, Tag};

use crate::*;

#[tokio::test]
async fn a_tag_moves_between_published_versions_only() {
    let root = tempfile::tempdir().unwrap();
    write(root.path(), &[("1/a", vec![1]), ("2/a", vec![2; 5]), ("3/a", vec![3])]);
    let store = open(root.path());
    let (first, second) = (publish(&store, "1", "org/m").await, publish(&store, "2", "org/m").await);
    publish(&store, "3", "org").await;
    let tag: Tag = "org/m:prod".parse().unwrap();
    assert!(matches!(store.resolve(&tag).await, Err(StoreError::UnknownTag(_))));
    for model in [&first, &second] {
        store.tag(model, "prod").await.unwrap();
        assert_eq!(store.resolve(&tag).await.unwrap(), *model);
    }
    let unknown = ModelRef { digest: Digest::of(b""), ..first.clone() };
    assert!(matches!(store.tag(&unknown, "prod").await, Err(StoreError::UnknownVersion(_))));
    assert!(matches!(store.tag(&first, "../x").await, Err(StoreError::Invalid(_))));

    assert_eq!(store.versions(None).await.unwrap().len(), 3);
    let versions = store.versions(Some("org/m")).await.unwrap().into_iter();
    let mut listed: Vec<_> =
        versions.map(|version| (version.record.bytes, version.model, version.tags)).collect();
    listed.sort();
    assert_eq!(listed, [(1, first, vec![]), (5, second, vec!["prod".to_owned()])]);
}

#[tokio::test]
async fn tampering_is_refused_and_publishing_again_mends_it() {
    let (root, files) = (tempfile::tempdir().unwrap(), checkpoint());
    write(&root.path().join("m"), &files);
    let store = open(root.path());
    let model = publish(&store, "m", "m").await;

    let manifest = root.path().join(format!(".chainload/manifests/{}", model.digest));
    let mut bytes = fs::read(&manifest).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(manifest, bytes).unwrap();
    assert!(matches!(store.manifest(&model).await, Err(StoreError::Damaged { .. })));

    let record = root.path().join(format!(".chainload/versions/{model}"));
    let text = fs::read_to_string(&record).unwrap();
    for folder in [r#""../m""#, r#""/etc""#, "7", &format!("{:?}", "m".repeat(20_000))] {
        fs::write(&record, text.replace(r#""m""#, folder)).unwrap();
        assert!(matches!(store.locate(&model).await, Err(StoreError::Damaged { .. })));
    }

    assert_eq!(publish(&store, "m", "m").await, model);
    assert_holds(&store, &model, &files).await;
}

#[tokio::test]
async fn an_earlier_version_that_is_too_deep_is_not_called_damaged() {
    let (root, name) = (tempfile::tempdir().unwrap(), "a".repeat(141));
    write(&root.path().join("m"), &[(&name, vec![])]);
    let store = open(root.path());
    let model = publish(&store, "m", "m").await;
    let mut bytes = store.manifest(&model).await.unwrap().encode();
    let at = bytes.windows(name.len()).position(|it| it == name.as_bytes()).unwrap();
    bytes[at..][..140].copy_from_slice("a/".repeat(70).as_bytes());
    let deep = ModelRef { digest: Digest::of(&bytes), ..model };
    fs::write(root.path().join(format!(".chainload/manifests/{}", deep.digest)), bytes).unwrap();
    let refusal = store.manifest(&deep).await.unwrap_err().to_string();
    assert!(refusal.contains("64 deep") && !refusal.contains("damaged"), "{refusal}");
}

#[test]
fn a_location_is_checked_at_once_and_shown_without_secrets() {
    for bad in ["", "ftp://host/models", "http://", "s3://bucket?no_such_setting=1"] {
        assert!(matches!(Store::open(bad), Err(StoreError::Invalid(_))), "{bad}");
    }
    for (location, shown) in [
        ("file:///mnt/models", "/mnt/models"),
        ("http://me:hunter2@host:8080/models?token=hunter2", "http://host:8080/models"),
        ("s3://bucket/models?secret_access_key=hunter2&access_key_id=me", "s3://bucket/models"),
        ("gs://bucket/models?skip_signature=true", "gs://bucket/models"),
        ("az://container/models?account_name=me&skip_signature=true", "az://container/models"),
    ] {
        assert_eq!(Store::open(location).unwrap().to_string(), shown);
    }
}
