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

/// Runs `gc`, and `meanwhile` in its first survey after the hashing.
async fn gc_with(store: &Store, root: &Path, meanwhile: impl FnOnce()) {
    let mut meanwhile = Some(meanwhile);
    let mut ask = |_: &[Verdict], _: &mut Policy| {
        meanwhile.take_if(|_| root.join(".chainload/sweeps").exists()).into_iter().for_each(|it| it());
    };
    store.gc_asking(&ruthless(), &mut ask).await.unwrap();
}

async fn set_date(store: &Store, root: &Path, model: &ModelRef, unix_seconds: u64) {
    let mut record = store.record(model).await.unwrap();
    record.published_unix_seconds = unix_seconds;
    fs::write(root.join(format!(".chainload/versions/{model}")), serde_json::to_vec(&record).unwrap())
        .unwrap();
}

#[tokio::test]
async fn a_version_that_falls_due_during_a_run_waits_for_the_next() {
    let (root, store, due) = with_one_retired().await;
    let due_at = store.record(&due).await.unwrap().retired_unix_seconds.unwrap() + 2;
    let mut was_due = None;
    let mut ask = |plan: &[Verdict], _: &mut Policy| {
        was_due.get_or_insert(plan[0].fate == Fate::Free);
        while std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() < due_at {
            thread::sleep(Duration::from_millis(50));
        }
    };
    store.gc_asking(&Policy { grace: Some(Duration::from_secs(2)), ..ruthless() }, &mut ask).await.unwrap();
    assert_eq!(Some(!root.path().join("old").exists()), was_due);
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
async fn a_pause_amid_the_deletions_spares_every_new_file_whose_turn_had_not_come() {
    let root = tempfile::tempdir().unwrap();
    let (folder, store) = (root.path().join("f"), &open(root.path()));
    // More than one poll can delete, since tokio makes a task yield after 128 steps.
    let names = Vec::from_iter((0..200).map(|at| format!("{at:03}")));
    let save = |names: &[String], byte| names.iter().for_each(|it| write(&folder, &[(it, vec![byte; 9])]));
    let is_there = |name: &String| folder.join(name).exists();
    save(&names, 1);
    publish(store, "f", "m").await;
    let policy = ruthless();
    fates(store, &policy).await;
    let mut gc = Box::pin(store.gc(&policy));
    poll_fn(
        |context| if is_there(&names[0]) { gc.as_mut().poll(context).map(drop) } else { Poll::Ready(()) },
    )
    .await;
    // They go in order, and the first that is left may have had its last look.
    let later = &names[names.iter().position(is_there).unwrap() + 1..];
    save(later, 2);
    gc.await.unwrap();
    assert!(later.len() > 100 && later.iter().all(is_there));
}

#[tokio::test]
async fn files_stay_if_their_folder_is_moved_and_linked_after_the_hashing() {
    let (root, store, _) = with_one_retired().await;
    let (old, new) = (root.path().join("old"), root.path().join("new"));
    gc_with(&store, root.path(), || fs::rename(&old, &new).and_then(|()| symlink("new", &old)).unwrap())
        .await;
    assert_eq!(bytes_in(&new), 2510);
}

#[tokio::test]
async fn the_bytes_of_a_kept_version_go_only_once_its_own_copy_is_seen() {
    for (link, stays, is_doubt) in [
        (None, 0, false),
        (Some("old"), 2510, false),
        (Some("/elsewhere/old"), 2510, true),
        (Some(""), 2510, false),
    ] {
        let (root, store, old) = with_one_retired().await;
        let (root, kept) = (root.path(), root.path().join("kept"));
        store.tag(&publish_step(&store, root, "kept", "served", 1).await, "prod").await.unwrap();
        if let Some(link) = link {
            fs::remove_dir_all(&kept).unwrap();
            _ = symlink(link, kept);
        }
        store.gc(&ruthless()).await.unwrap();
        assert_eq!(
            (bytes_in(&root.join("old")), store.record(&old).await.is_ok()),
            (stays, is_doubt),
            "{link:?}"
        );
    }
}

#[tokio::test]
async fn a_hard_link_holds_nothing_up() {
    let (root, store, _) = with_one_retired().await;
    let root = root.path();
    for (step, folder) in [(2, "next"), (3, "kept")] {
        write(&root.join(folder), &files_of(step)[1..]);
        fs::hard_link(root.join("old/config"), root.join(folder).join("config")).unwrap();
        publish(&store, folder, folder).await;
    }
    let kept = store.versions(Some("kept")).await.unwrap().versions.remove(0).model;
    store.tag(&kept, "prod").await.unwrap();
    fates(&store, &Policy { name: Some("next".into()), ..ruthless() }).await;
    fates(&store, &ruthless()).await;
    assert!(loads(&store, &kept).await && !root.join("old").exists() && !root.join("next").exists());
}

#[tokio::test]
async fn files_stay_that_lie_in_an_inner_or_an_outer_store_too() {
    let (root, outer, _) = with_one_retired().await;
    let inner = open(&root.path().join("old"));
    publish(&inner, "sub", "served").await;
    for store in [&outer, &inner, &inner] {
        let verdict = store.gc(&ruthless()).await.unwrap().remove(0);
        assert!(verdict.fate == Fate::Retire || verdict.error.is_some_and(|it| it.contains("in the store")));
    }
    assert!(root.path().join("old/sub/weights").exists());
}

#[tokio::test]
async fn a_folder_is_not_stripped_if_a_file_that_another_version_has_is_the_one_that_changed() {
    let (root, store, _) = with_one_retired().await;
    write(&root.path().join("old"), &[("config", vec![7; 10])]);
    publish(&store, "old/config", "adapter").await;
    fates(&store, &ruthless()).await;
    assert_eq!(bytes_in(&root.path().join("old")), 2510);
}

#[tokio::test]
async fn nothing_changes_if_a_tag_names_no_record_or_something_listed_is_not_found() {
    for damage in ["tag", "folder", "manifest"] {
        let (root, store, model) = with_one_retired().await;
        let own = root.path().join(".chainload");
        let kept = publish_step(&store, root.path(), "kept", "m", 2).await;
        store.tag(&kept, "prod").await.unwrap();
        match damage {
            "tag" => fs::write(own.join("tags/m@rotten"), Digest::of(b"").to_string()),
            "folder" => symlink("unmounted", own.join("versions/team")),
            _ => fs::remove_file(own.join(format!("manifests/{}", kept.digest))),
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
    assert_eq!(root.path().join("1").exists(), !is_due);
}

/// Holds `gc`'s first deletion up, on its way to the bucket, while `meanwhile` runs. Gives whether `f/config` outlasts it.
fn outlasts_a_deletion_under_way(meanwhile: impl AsyncFnOnce(&Path)) -> bool {
    faults::block_on(async {
        let bucket = Bucket::new();
        let (root, gateway, policy) = (&bucket.root(), bucket.gateway().await, ruthless());
        publish_step(&open(root), root, "f", "m", 1).await;
        fates(&open(root), &policy).await;
        gateway.plan(Fault::Hold, |method, _| [Method::DELETE, Method::POST].contains(method));
        let mut gc = Box::pin(gateway.store.gc(&policy));
        assert!(gateway.until_held(&mut gc).await.is_none());
        meanwhile(root).await;
        gateway.release().await;
        _ = gc.await;
        root.join("f/config").exists()
    })
}

#[test]
fn a_deletion_under_way_spares_a_file_that_is_saved_meanwhile() {
    let is_there = outlasts_a_deletion_under_way(async |root| write(&root.join("f"), &[("config", vec![7])]));
    chainload_abilities::known_bug("A7b", "it is deleted", || assert!(is_there, "it is deleted"));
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
    for deletes_files in [false, false, true] {
        fates(store, &Policy { deletes_files, ..ruthless() }).await;
    }
    assert_eq!(bytes_in(root.path()), 0);
}

#[test]
fn a_deletion_that_is_an_hour_late_undoes_no_publish() {
    let is_there = outlasts_a_deletion_under_way(async |root| {
        let sweep = root.join(".chainload/sweeps").read_dir().unwrap().next().unwrap().unwrap().path();
        fs::rename(&sweep, sweep.with_file_name("1-old")).unwrap();
        publish(&open(root), "f", "m").await;
    });
    chainload_abilities::known_bug("A12b", "it is deleted", || assert!(is_there, "it is deleted"));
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
    let is_there = faults::block_on(outlasts_an_inner_stores_gc(false));
    chainload_abilities::known_bug("A10b", "it is deleted", || assert!(is_there, "it is deleted"));
}
