use std::cell::Cell;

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

    assert_eq!(store.versions(None).await.unwrap().versions.len(), 3);
    let versions = store.versions(Some("org/m")).await.unwrap().versions.into_iter();
    let mut listed: Vec<_> =
        versions.map(|version| (version.record.bytes, version.model, version.tags)).collect();
    listed.sort();
    assert_eq!(listed, [(1, first, vec![]), (5, second, vec!["prod".to_owned()])]);
}

#[tokio::test]
async fn a_tag_that_two_move_at_once_always_names_one_of_their_versions() {
    let root = tempfile::tempdir().unwrap();
    let (store, tag) = (open(root.path()), "m:prod".parse::<Tag>().unwrap());
    let mut models = Vec::new();
    for version in 0..21u8 {
        write(&root.path().join(version.to_string()), &[("a", vec![version])]);
        models.push(publish(&store, &version.to_string(), "m").await);
    }
    store.tag(&models[0], "prod").await.unwrap();
    let moves = Cell::new(0);
    let point_at = async |own: &[ModelRef]| {
        let store = open(root.path());
        for model in own {
            store.tag(model, "prod").await.unwrap();
            moves.set(moves.get() + 1);
        }
    };
    let read = async {
        while moves.get() < 20 {
            assert!(models.contains(&store.resolve(&tag).await.unwrap()));
        }
    };
    tokio::join!(point_at(&models[1..11]), point_at(&models[11..]), read);
    let tags = store.versions(None).await.unwrap().versions.into_iter().flat_map(|version| version.tags);
    assert_eq!(Vec::from_iter(tags), ["prod"]);
    let names = fs::read_dir(root.path().join(".chainload/tags")).unwrap();
    let names = Vec::from_iter(names.map(|it| it.unwrap().file_name().into_string().unwrap()));
    let history = store.history(&tag, 99).await.unwrap();
    assert_eq!(history.len(), 1 + 20, "each command moves it once");
    assert!(
        models.iter().all(|it| history.iter().any(|step| step.model.as_ref() == Some(it))),
        "a move is lost"
    );
    assert_eq!(history[0].model, store.resolve(&tag).await.ok());
    assert!(!names.iter().any(|name| name.contains('#')), "a draft is left");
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

#[tokio::test]
async fn a_place_from_before_notes_outlives_its_record_once_another_has_been_added() {
    let root = tempfile::tempdir().unwrap();
    write(root.path(), &[("first/a", vec![1]), ("second/a", vec![1])]);
    let store = open(root.path());
    let model = publish(&store, "first", "m").await;
    let record = root.path().join(format!(".chainload/versions/{model}"));
    // An earlier build writes only the record, and names only its own folder.
    let as_before = |folder| {
        fs::write(
            &record,
            format!(r#"{{"folder":"{folder}","files":1,"bytes":1,"published_unix_seconds":1}}"#),
        )
    };
    fs::remove_dir_all(record.parent().unwrap()).unwrap();
    fs::create_dir(record.parent().unwrap()).unwrap();
    as_before("first").unwrap();
    publish(&store, "second", "m").await;
    as_before("third").unwrap();
    fs::remove_dir_all(root.path().join("second")).unwrap();
    let failed = store.locate(&model).await.unwrap();
    let found = store.read_elsewhere(&model, &failed, "a", (0, 1, Digest::of(&[1]))).await.unwrap();
    assert_eq!(found.expect("it is lost").0.folder, "first");
}
