//! What keeps a version or a file, though it is not plain to see.

use chainload_store::{Reason, Verdict};
use hyper::Method;

use super::{
    gateway::{Bucket, Fault},
    *,
};

/// Step 1 is in the folder `old`, and is due to be freed.
async fn with_one_retired() -> (tempfile::TempDir, Store, ModelRef) {
    let root = tempfile::tempdir().unwrap();
    let store = open(root.path());
    let model = publish_step(&store, root.path(), "old", "m", 1).await;
    fates(&store, &ruthless()).await;
    (root, store, model)
}

async fn set_date(store: &Store, root: &Path, model: &ModelRef, unix_seconds: u64) {
    let mut record = store.record(model).await.unwrap();
    record.published_unix_seconds = unix_seconds;
    fs::write(root.join(format!(".chainload/versions/{model}")), serde_json::to_vec(&record).unwrap())
        .unwrap();
}

#[tokio::test]
async fn a_version_that_falls_due_during_a_run_waits_for_the_next() {
    let (_root, store, due) = with_one_retired().await;
    let due_at = store.record(&due).await.unwrap().retired_unix_seconds.unwrap() + 2;
    let mut was_due = None;
    let mut ask = |plan: &[Verdict], _: &mut Policy| {
        was_due.get_or_insert(plan[0].fate == Fate::Free);
        while std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() < due_at {
            thread::sleep(Duration::from_millis(50));
        }
    };
    store.gc_asking(&Policy { grace: Some(Duration::from_secs(2)), ..ruthless() }, &mut ask).await.unwrap();
    assert_eq!(Some(store.record(&due).await.is_err()), was_due);
}

#[tokio::test]
async fn publishing_an_old_version_again_keeps_it_and_displaces_no_newer_one() {
    let root = tempfile::tempdir().unwrap();
    let (root, store, mut models) = (root.path(), &open(root.path()), Vec::new());
    for step in 1..=3 {
        models.push(publish_step(store, root, &format!("f{step}"), "m", step).await);
        set_date(store, root, models.last().unwrap(), step.into()).await;
    }
    for _ in 0..4 {
        publish_step(store, root, "archive", "m", 1).await;
    }
    let fates = fates(store, &Policy { keep_newest: 1, ..ruthless() }).await;
    assert!(models.iter().map(|it| fates[it].is_kept()).eq([true, false, true]), "{fates:?}");
    let names = root.join(".chainload/versions").read_dir().unwrap().flatten().map(|it| it.file_name());
    assert_eq!(names.filter(|it| it.to_string_lossy().contains(".published-")).count(), 4);
}

#[tokio::test]
async fn the_last_version_is_the_newest_though_an_earlier_publishers_clock_was_ahead() {
    let root = tempfile::tempdir().unwrap();
    let (root, store) = (root.path(), &open(root.path()));
    let first = publish_step(store, root, "a", "m", 1).await;
    let ahead = store.record(&first).await.unwrap().published_unix_seconds + 9999;
    fs::write(root.join(format!(".chainload/versions/{first}.published-{ahead}-0")), "{}").unwrap();
    let last = publish_step(store, root, "b", "m", 2).await;
    let fates = fates(store, &Policy { keep_newest: 1, ..ruthless() }).await;
    assert_eq!([fates[&first], fates[&last]], [Fate::Retire, Fate::Keep(Reason::Newest)]);
}

#[tokio::test]
async fn a_retirement_that_is_written_over_a_later_confirmation_is_void() {
    for way in ["publish", "restore", "pack"] {
        let (root, store, model) = with_one_retired().await;
        let path = root.path().join(format!(".chainload/versions/{model}"));
        let retired = fs::read(&path).unwrap();
        match way {
            "publish" => _ = publish(&store, "old", "m").await,
            "restore" => store.restore(&model).await.unwrap(),
            _ => _ = store.pack(&model, |_, _| {}).await.unwrap(),
        }
        assert_eq!(store.record(&model).await.unwrap().retired_unix_seconds, None, "{way}");
        fs::write(path, retired).unwrap();
        assert_eq!(fates(&store, &ruthless()).await[&model], Fate::Retire, "{way}");
        assert_eq!(fates(&store, &ruthless()).await[&model], Fate::Free, "{way}");
    }
}

#[tokio::test]
async fn in_doubt_of_the_fleet_nothing_is_retired_or_freed() {
    let (root, store, retired) = with_one_retired().await;
    let other = publish_step(&store, root.path(), "new", "m", 2).await;
    let fates = fates(&store, &Policy { grace: None, ..ruthless() }).await;
    assert_eq!([fates[&retired], fates[&other]], [Fate::Wait, Fate::Keep(Reason::Doubt)]);
}

#[tokio::test]
async fn an_uploads_files_stay_if_their_folder_is_moved_and_linked_during_a_run() {
    let root = tempfile::tempdir().unwrap();
    let (root, store) = (root.path(), &open(root.path()));
    publish_step(store, root, UPLOAD, "m", 1).await;
    fates(store, &ruthless()).await;
    let (old, new) = (root.join(UPLOAD), root.join("new"));
    let mut ask = |_: &[Verdict], _: &mut Policy| {
        if has_file(root, ".closed-") && !new.exists() {
            fs::rename(&old, &new).and_then(|()| symlink(&new, &old)).unwrap();
        }
    };
    store.gc_asking(&ruthless(), &mut ask).await.unwrap();
    assert_eq!(bytes_in(&new), 2510);
}

#[tokio::test]
async fn an_upload_stays_while_a_kept_version_lies_in_it_or_links_to_it_even_with_no_manifest() {
    for way in ["link", "inside", "hard link"] {
        let root = tempfile::tempdir().unwrap();
        let (root, store) = (root.path(), &open(root.path()));
        publish_step(store, root, UPLOAD, "m", 1).await;
        let kept = match way {
            "inside" => publish(store, &format!("{UPLOAD}/sub"), "served").await,
            _ => publish_step(store, root, "kept", "served", 1).await,
        };
        store.tag(&kept, "prod").await.unwrap();
        let [upload, own] = [UPLOAD, "kept"].map(|it| root.join(it));
        let (manifest, aside) =
            (root.join(format!(".chainload/manifests/{}", kept.digest)), root.join("aside"));
        match way {
            "link" => fs::remove_dir_all(&own).and_then(|()| symlink(UPLOAD, &own)),
            "inside" => fs::rename(&manifest, &aside),
            _ => fs::remove_file(own.join("config"))
                .and_then(|()| fs::hard_link(upload.join("config"), own.join("config"))),
        }
        .unwrap();
        for _ in 0..2 {
            _ = store.gc(&ruthless()).await;
        }
        _ = fs::rename(aside, manifest);
        assert!(loads(store, &kept).await, "{way}");
        assert_eq!(upload.exists(), way != "hard link", "{way}");
    }
}

#[tokio::test]
async fn nothing_changes_if_a_tag_names_no_record_or_something_listed_is_not_found() {
    for damage in ["tag", "folder"] {
        let (root, store, model) = with_one_retired().await;
        let own = root.path().join(".chainload");
        let kept = publish_step(&store, root.path(), "kept", "m", 2).await;
        store.tag(&kept, "prod").await.unwrap();
        match damage {
            "tag" => fs::write(own.join("tags/m@rotten"), Digest::of(b"").to_string()),
            _ => symlink("unmounted", own.join("versions/team")),
        }
        .unwrap();
        assert!(store.gc(&ruthless()).await.is_err() && loads(&store, &model).await, "{damage}");
    }
}

#[tokio::test]
async fn a_tag_counts_though_a_listing_is_an_error_with_200_or_a_read_finds_nothing_once() {
    for (status, part) in [(200, "tags%2F"), (404, "prod"), (404, "/versions/served")] {
        let bucket = Bucket::new();
        let (root, store, gateway) = (&bucket.root(), &open(&bucket.root()), bucket.gateway().await);
        store.tag(&publish_step(store, root, "f", "served", 1).await, "prod").await.unwrap();
        let (met, has_met) = mpsc::channel();
        gateway.plan(Fault::Refuse(status), move |_, url| url.contains(part) && met.send(()).is_ok());
        assert!(
            fates(&gateway.store, &ruthless()).await.into_values().eq([Fate::Keep(Reason::Tagged)]),
            "{part}"
        );
        has_met.try_recv().unwrap();
    }
}

#[tokio::test]
async fn a_url_keeps_its_version_until_it_is_untagged() {
    let (root, store, model) = with_one_retired().await;
    let url = "oci://registry.invalid/m:v1";
    let head = format!("origins/{}", Digest::of(url.as_bytes()));
    let moves = [("", "1".into()), ("@1.taken", "\n".into()), ("@1", model.to_string())];
    moves.into_iter().for_each(|(end, text)| {
        write(&root.path().join(".chainload"), &[(&(head.clone() + end), text.into())])
    });
    let verdict = store.gc(&ruthless()).await.unwrap().remove(0);
    assert_eq!((verdict.fate, verdict.urls), (Fate::Restore(Reason::Url), vec![head.clone()]));
    assert_eq!(store.resolve_movable(url).await.unwrap(), model);
    assert_eq!(store.untag_movable(&head).await.unwrap(), std::slice::from_ref(&model));
    assert!(store.resolve_movable(url).await.is_err() && store.untag_movable(url).await.is_err());
    assert_eq!(fates(&store, &ruthless()).await[&model], Fate::Retire);
}

#[tokio::test]
async fn the_records_and_retirements_of_55530738_still_hold() {
    let (root, fixture) = (
        tempfile::tempdir().unwrap(),
        concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/retired-55530738/."),
    );
    assert!(
        std::process::Command::new("cp").args(["-r", fixture]).arg(root.path()).status().unwrap().success()
    );
    let store = &open(root.path());
    let catalog = store.versions(None).await.unwrap();
    let [newest, tagged, retired] = &catalog.versions[..] else { panic!("{catalog:?}") };
    assert!(catalog.damage.is_empty() && tagged.tags == ["prod"] && loads(store, &retired.model).await);
    // This machine's date may be before the fixture's.
    let is_due =
        retired.record.retired_unix_seconds.unwrap() <= std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let fates = fates(store, &Policy { keep_newest: 1, ..ruthless() }).await;
    let expected = [
        Fate::Keep(Reason::Newest),
        Fate::Keep(Reason::Tagged),
        if is_due { Fate::Free } else { Fate::Wait },
    ];
    assert_eq!([newest, tagged, retired].map(|it| fates[&it.model]), expected);
    assert!(loads(store, &newest.model).await && loads(store, &tagged.model).await);
    assert_eq!(loads(store, &retired.model).await, !is_due);
    assert!(root.path().join("1/weights").exists());
}

#[test]
fn a_deletion_under_way_spares_a_file_that_is_saved_meanwhile() {
    faults::block_on(async {
        let bucket = Bucket::new();
        let (root, gateway, policy) = (&bucket.root(), bucket.gateway().await, ruthless());
        publish_step(&open(root), root, "f", "m", 1).await;
        fates(&open(root), &policy).await;
        gateway.plan(Fault::Hold, |method, _| [Method::DELETE, Method::POST].contains(method));
        let mut gc = Box::pin(gateway.store.gc(&policy));
        assert!(gateway.until_held(&mut gc).await.is_none());
        write(&root.join("f"), &[("config", vec![7])]);
        gateway.release().await;
        _ = gc.await;
        assert!(root.join("f/config").exists());
    });
}

#[tokio::test]
async fn an_upload_stays_known_until_its_files_go() {
    let (root, local) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (store, all) = (&open(root.path()), &Selection::default());
    write(local.path(), &files_of(1));
    for _ in 0..2 {
        let upload = store.upload(local.path(), "m", all, CHUNK_BYTES).await.unwrap();
        store.publish_upload(&upload, "m", all, |_, _| {}).await.unwrap();
    }
    let uploaded = bytes_in(&root.path().join("chainload-uploads"));
    for deletes_files in [false, false, true] {
        assert_eq!(bytes_in(&root.path().join("chainload-uploads")), uploaded);
        fates(store, &Policy { deletes_files, ..ruthless() }).await;
    }
    assert_eq!(bytes_in(root.path()), 0);
}

/// Holds each request of `gc` in turn until its sweep has lapsed and the version has been published from `folder`.
async fn publish_beside_a_late_request(folder: &str, name: &str) -> BTreeSet<bool> {
    let mut outcomes = BTreeSet::new();
    for at in 0.. {
        let bucket = Bucket::new();
        let (root, store, gateway) = (&bucket.root(), &open(&bucket.root()), bucket.gateway().await);
        publish_step(store, root, "f", "m", 1).await;
        publish_step(store, root, UPLOAD, "m", 1).await;
        let (policy, mut numbers) = (ruthless(), 0..);
        fates(store, &policy).await;
        gateway.plan(Fault::Hold, move |method, _| !method.is_safe() && numbers.next() == Some(at));
        let mut gc = Box::pin(gateway.store.gc(&policy));
        if gateway.until_held(&mut gc).await.is_some() {
            break;
        }
        age_sweeps(root);
        let outcome = store.publish(folder, name, &Selection::default(), CHUNK_BYTES, |_, _| {}).await;
        gateway.release().await;
        _ = gc.await;
        outcomes.insert(outcome.is_ok());
        if let Ok(model) = outcome {
            let is_listed = store.versions(Some(name)).await.unwrap().versions.len() == 1;
            assert!(is_listed && loads(store, &model).await, "at write {at}");
        }
    }
    outcomes
}

#[test]
fn a_request_that_is_an_hour_late_undoes_no_publish() {
    assert_eq!(faults::block_on(publish_beside_a_late_request("f", "m")), [true].into());
    assert_eq!(faults::block_on(publish_beside_a_late_request("f", "other")), [true].into());
}

#[test]
fn an_upload_that_a_late_request_may_delete_is_not_published_again() {
    for name in ["m", "other"] {
        assert_eq!(faults::block_on(publish_beside_a_late_request(UPLOAD, name)), [false, true].into());
    }
}

#[tokio::test]
async fn a_version_that_is_closed_comes_back_if_the_fleet_then_used_it_or_is_in_doubt() {
    for reason in [Reason::InUse, Reason::Doubt] {
        let (root, store, model) = with_one_retired().await;
        let mut ask = |_: &[Verdict], policy: &mut Policy| {
            if has_file(root.path(), ".closed-") {
                policy.in_use.extend((reason == Reason::InUse).then_some(model.digest));
                policy.grace.take_if(|_| reason == Reason::Doubt);
            }
        };
        let verdict = store.gc_asking(&ruthless(), &mut ask).await.unwrap().remove(0);
        assert_eq!((verdict.fate, verdict.error), (Fate::Restore(reason), None));
        assert!(loads(&store, &model).await);
    }
}

async fn outlasts_an_inner_stores_gc(may_list_above: bool) -> bool {
    let bucket = Bucket::new();
    let (root, inner) = (&bucket.root(), bucket.gateway_to("models/inner").await);
    let model = publish_step(&open(root), root, "inner/f", "served", 1).await;
    publish(&inner.store, "f", "m").await;
    let mut deny = |_: &[Verdict], _: &mut Policy| {
        inner.plan(Fault::Refuse(403), move |_, url| !may_list_above && url.contains("=models%2F.chainload"));
    };
    for _ in 0..2 {
        inner.store.gc_asking(&ruthless(), &mut deny).await.unwrap();
    }
    loads(&open(root), &model).await
}

#[test]
fn files_stay_that_a_store_higher_up_in_the_bucket_has() {
    assert!(faults::block_on(outlasts_an_inner_stores_gc(true)));
    assert!(faults::block_on(outlasts_an_inner_stores_gc(false)));
}

#[tokio::test]
async fn another_stores_upload_is_not_published() {
    let root = tempfile::tempdir().unwrap();
    fs::create_dir(root.path().join("inner")).unwrap();
    let inner = &open(&root.path().join("inner"));
    let path =
        format!("inner/{}", inner.locate(&upload(inner, "m", &files_of(1)).await).await.unwrap().folder);
    let outcome = open(root.path()).publish(&path, "m", &Selection::default(), CHUNK_BYTES, |_, _| {}).await;
    assert!(outcome.unwrap_err().to_string().contains("another store's upload"));
}

#[tokio::test]
async fn a_freed_version_is_not_restored_if_its_files_are_denied_or_go_with_another_name() {
    let bucket = Bucket::new();
    let (root, store, gateway) = (&bucket.root(), &open(&bucket.root()), bucket.gateway().await);
    let model = publish_step(store, root, UPLOAD, "m", 1).await;
    publish_step(store, root, UPLOAD, "other", 1).await;
    for name in [None, Some("m".into())] {
        fates(store, &Policy { name, ..ruthless() }).await;
    }
    let careless = gateway.store.clone().with_incomplete_allowed(true);
    gateway.plan(Fault::Hold, |method, url| method == Method::PUT && url.contains(".restored-"));
    let mut restoring = Box::pin(careless.restore(&model));
    assert!(gateway.until_held(&mut restoring).await.is_none());
    fates(store, &ruthless()).await;
    gateway.release().await;
    assert!(restoring.await.is_err() && store.record(&model).await.is_err());

    // It is no loss, and yet no proof of the file.
    let (root, store) =
        (tempfile::tempdir().unwrap(), |root: &Path| open(root).with_incomplete_allowed(true));
    let (root, store) = (root.path(), &store(root.path()));
    let model = publish_step(store, root, UPLOAD, "m", 1).await;
    for _ in 0..2 {
        fates(store, &ruthless()).await;
    }
    symlink(root.join(UPLOAD), root.join(UPLOAD)).unwrap();
    assert!(store.restore(&model).await.is_err() && store.record(&model).await.is_err());
}

#[tokio::test]
async fn a_denied_manifest_makes_no_run_forget_an_upload() {
    let bucket = Bucket::new();
    let (root, store, gateway) = (&bucket.root(), &open(&bucket.root()), bucket.gateway().await);
    publish_step(store, root, UPLOAD, "m", 1).await;
    fates(store, &ruthless()).await;
    let deny = || gateway.plan(Fault::Refuse(403), |_, url| url.contains("/manifests/"));
    let outcome = gateway.store.gc_asking(&ruthless(), &mut |_, _| deny()).await;
    assert!(matches!(outcome, Err(StoreError::Denied { .. })), "{outcome:?}");
    fates(store, &ruthless()).await;
    assert_eq!(bytes_in(&root.join("chainload-uploads")), 0);
}

#[tokio::test]
async fn a_run_whose_fleet_does_not_answer_writes_nothing() {
    let root = tempfile::tempdir().unwrap();
    let store = &open(root.path());
    upload(store, "m", &files_of(1)).await;
    let count = || walkdir::WalkDir::new(root.path()).into_iter().count();
    let before = count();
    store.gc_asking(&ruthless(), &mut |_, policy| policy.grace = None).await.unwrap();
    assert_eq!(count(), before);
}
