//! `gc`, `untag` and a tag's history.

mod doubts;
mod faults;
mod gateway;
mod needs;
mod tag_faults;
mod tag_orders;

use std::{
    collections::{BTreeMap, BTreeSet},
    future::poll_fn,
    os::unix::fs::symlink,
    pin::{Pin, pin},
    sync::mpsc,
    task::Poll,
    thread,
    time::Duration,
};

use chainload_store::{Fate, Policy, StoreError};
use proptest::{collection::vec, prelude::*};

use crate::*;

/// What [`publish_step`] puts there passes for an upload, so that its files are deleted.
const UPLOAD: &str = "chainload-uploads/m/1000000000000000000-1";

/// Keeps nothing that it need not.
fn ruthless() -> Policy {
    Policy { grace: Some(Duration::ZERO), deletes_files: true, ..Policy::default() }
}

/// All have one `config`.
fn files_of(step: u8) -> Files {
    vec![("config", vec![0; 10]), ("sub/weights", vec![step; 2500])]
}

async fn publish_step(store: &Store, root: &Path, folder: &str, name: &str, step: u8) -> ModelRef {
    write(&root.join(folder), &files_of(step));
    as_if_uploaded(root, folder, publish(store, folder, name).await)
}

/// Only its receipt tells an upload from a folder that was published in place.
fn as_if_uploaded(root: &Path, folder: &str, model: ModelRef) -> ModelRef {
    let hash = &Digest::of(folder.as_bytes()).to_string()[..32];
    if folder.starts_with("chainload-uploads/") {
        let receipt = format!(".chainload/attributes/{}.upload-{hash}", model.digest);
        fs::write(root.join(receipt), "{}").unwrap();
    }
    model
}

async fn upload(store: &Store, name: &str, files: &Files) -> ModelRef {
    try_upload(store, name, files).await.unwrap()
}

async fn try_upload(store: &Store, name: &str, files: &Files) -> Result<ModelRef, StoreError> {
    let (local, all) = (tempfile::tempdir().unwrap(), &Selection::default());
    write(&local.path().join("f"), files);
    let upload = store.upload(&local.path().join("f"), name, all, CHUNK_BYTES).await.unwrap();
    store.publish_upload(&upload, name, all, |_, _| {}).await
}

/// From any of its places, as an agent would.
async fn loads(store: &Store, model: &ModelRef) -> bool {
    let (Ok(manifest), Ok(record)) = (store.manifest(model).await, store.record(model).await) else {
        return false;
    };
    let mut lacking = BTreeSet::from_iter(0..manifest.chunk_count());
    for (place, id) in
        record.places().flat_map(|place| (0..manifest.chunk_count()).map(move |id| (place, id)))
    {
        let chunk = manifest.chunk(id);
        let read =
            store.read(&place.path_of(&manifest.files()[chunk.file].path), chunk.offset, chunk.len).await;
        if read.is_ok_and(|bytes| Digest::of(&bytes) == chunk.hash) {
            lacking.remove(&id);
        }
    }
    lacking.is_empty()
}

async fn fates(store: &Store, policy: &Policy) -> BTreeMap<ModelRef, Fate> {
    let verdicts = store.gc(policy).await.unwrap();
    assert!(verdicts.iter().all(|it| it.error.is_none()), "{verdicts:?}");
    verdicts.into_iter().map(|it| (it.version.model, it.fate)).collect()
}

/// Of all but tags and sweeps, and what a freed version leaves: its record, manifest, attributes, receipts and last mark.
fn bytes_in(root: &Path) -> u64 {
    let is_counted = |it: &walkdir::DirEntry| {
        let name = it.file_name().to_string_lossy();
        let is_left =
            name.parse::<ModelRef>().is_ok() || name.contains(".freed-") || name.contains(".upload-");
        let is_left = is_left || (name.parse::<Digest>().is_ok() && it.file_type().is_file());
        !is_left && !["tags", "sweeps"].contains(&&*name)
    };
    let all = walkdir::WalkDir::new(root).into_iter().filter_entry(is_counted).flatten();
    all.flat_map(|it| it.metadata()).filter(|it| it.is_file()).map(|it| it.len()).sum()
}

/// Beside a record, with this in its name.
fn has_file(root: &Path, part: &str) -> bool {
    let mut names = root.join(".chainload/versions").read_dir().unwrap().flatten();
    names.any(|it| it.file_name().to_string_lossy().contains(part))
}

/// Makes them look many years old.
fn age_sweeps(root: &Path) {
    for sweep in Vec::from_iter(root.join(".chainload/sweeps").read_dir().into_iter().flatten().flatten()) {
        if let Some((_, rest)) =
            sweep.file_name().to_string_lossy().split_once('-').filter(|it| it.0.len() > 9)
        {
            fs::rename(sweep.path(), sweep.path().with_file_name(format!("1000000009-{rest}"))).unwrap();
        }
    }
}

/// Lets it wait for the store this many times, and leaves it frozen there.
async fn advance<T>(mut work: Pin<&mut impl Future<Output = T>>, mut waits: usize) -> Option<T> {
    poll_fn(|context| match waits.checked_sub(1) {
        Some(left) => {
            waits = left;
            work.as_mut().poll(context).map(Some)
        }
        None => Poll::Ready(None),
    })
    .await
}

#[derive(Clone, Debug)]
enum Step {
    Publish { folder: u8, name: u8, step: u8 },
    Tag(usize, u8),
    Untag(u8, u8),
    Gc { in_use: Option<usize>, deletes_files: bool },
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        3 => (0..4_u8, 0..2_u8, 0..4_u8).prop_map(|(folder, name, step)| Step::Publish { folder, name, step }),
        1 => (0..9_usize, 0..2_u8).prop_map(|(version, label)| Step::Tag(version, label)),
        1 => (0..2_u8, 0..2_u8).prop_map(|(name, label)| Step::Untag(name, label)),
        3 => any::<(Option<usize>, bool)>().prop_map(|(in_use, deletes_files)| Step::Gc { in_use, deletes_files }),
    ]
}

async fn play(history: Vec<Step>) {
    let root = tempfile::tempdir().unwrap();
    let (root, store) = (root.path(), &open(root.path()));
    publish_step(store, root, "first", "m0", 9).await;
    let (mut tags, mut retired) = (BTreeMap::new(), BTreeSet::new());
    for step in history {
        let mut sound = Vec::new();
        for version in store.versions(None).await.unwrap().versions {
            sound.extend(loads(store, &version.model).await.then_some(version.model));
        }
        let pick = |number: usize| sound.get(number % sound.len().max(1));
        match step {
            Step::Publish { folder, name, step } => {
                retired.remove(
                    &publish_step(store, root, &format!("f{folder}"), &format!("m{name}"), step).await,
                );
            }
            Step::Tag(version, label) => {
                let Some(model) = pick(version) else { continue };
                tags.insert(store.tag(model, &format!("t{label}")).await.unwrap().to_string(), model.clone());
                retired.remove(model);
            }
            Step::Untag(name, label) => {
                let tag = format!("m{name}:t{label}");
                assert_eq!(store.untag(&tag.parse().unwrap()).await.ok().flatten(), tags.remove(&tag));
            }
            Step::Gc { in_use, deletes_files } => {
                let in_use = BTreeSet::from_iter(in_use.and_then(pick).map(|it| it.digest));
                let (policy, before) = (Policy { in_use, deletes_files, ..ruthless() }, bytes_in(root));
                let fates = fates(store, &policy).await;
                let is_needed = |model: &ModelRef| {
                    policy.in_use.contains(&model.digest) || tags.values().any(|it| it == model)
                };
                for model in &sound {
                    let stays = is_needed(model) || !retired.contains(model);
                    assert_eq!(loads(store, model).await, stays, "{model}: {fates:?}");
                }
                if fates.values().any(|it| *it == Fate::Free) && fates.values().all(|it| *it != Fate::Retire)
                {
                    assert!(bytes_in(root) < before);
                }
                retired = fates.into_keys().filter(|it| !is_needed(it)).collect();
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]
    #[test]
    fn a_version_loads_until_two_runs_in_turn_have_found_it_needless(history in vec(step(), 5..20)) {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(play(history));
    }
}

#[tokio::test]
async fn all_but_the_description_of_a_version_is_freed_in_a_directory_and_in_a_bucket() {
    let top = tempfile::tempdir().unwrap();
    let root = top.path().join("bucket/models");
    fs::create_dir_all(&root).unwrap();
    for store in [open(&root), open_bucket(&(s3::serve(top.path()).await + "right"))] {
        let model =
            upload(&open(&root), "org/m", &[checkpoint(), vec![("packed", pack::weights(30_000))]].concat())
                .await;
        store.pack(&model, |_, _| {}).await.unwrap();
        assert_eq!(fates(&store, &ruthless()).await[&model], Fate::Retire);
        let patient = Policy { grace: Some(Duration::from_secs(3600)), ..ruthless() };
        assert_eq!(fates(&store, &patient).await[&model], Fate::Wait);
        assert_eq!(store.plan_gc(&ruthless()).await.unwrap()[0].fate, Fate::Free);
        assert!(loads(&store, &model).await);
        let before = bytes_in(&root);
        let mark_bytes = u64::from(store.to_string().starts_with("s3:"));
        let freed = store.gc(&ruthless()).await.unwrap()[0].freed_bytes;
        assert_eq!((freed, bytes_in(&root)), (before + mark_bytes, 0));
        let short = model.to_string()[..20].parse().unwrap();
        assert!(store.record(&model).await.is_err_and(|it| it.is_not_found()));
        assert!(
            store.candidates(&short).await.unwrap().is_empty() && fates(&store, &ruthless()).await.is_empty()
        );
    }
}

#[tokio::test]
async fn the_newest_of_each_name_stay_and_other_models_are_left_alone() {
    let root = tempfile::tempdir().unwrap();
    let (root, store, mut models) = (root.path(), &open(root.path()), Vec::new());
    for (step, name) in [(1, "a"), (2, "b"), (3, "a"), (4, "a"), (5, "b")] {
        let model = publish_step(store, root, &format!("f{step}"), name, step).await;
        let mut record = store.record(&model).await.unwrap();
        record.published_unix_seconds = step.into();
        fs::write(root.join(format!(".chainload/versions/{model}")), serde_json::to_vec(&record).unwrap())
            .unwrap();
        models.push(model);
    }
    let retires = async |name: Option<&str>, keep_newest| {
        let plan =
            store.plan_gc(&Policy { name: name.map(Into::into), keep_newest, ..ruthless() }).await.unwrap();
        Vec::from_iter(
            (0..5).filter(|&at| {
                plan.iter().any(|it| it.fate == Fate::Retire && it.version.model == models[at])
            }),
        )
    };
    assert_eq!(retires(None, 2).await, [0]);
    assert_eq!(retires(None, 1).await, [0, 1, 2]);
    assert_eq!(retires(Some("b"), 1).await, [1]);
}

#[tokio::test]
async fn checkpoints_published_in_place_stay_and_their_folders_are_listed_unless_a_kept_version_has_a_file_there()
 {
    let root = tempfile::tempdir().unwrap();
    let (root, store) = (root.path(), &open(root.path()));
    let folders = ["old", "older", "shared", "linked", "moved", "kept/inner"];
    for (step, folder) in (1..).zip(folders) {
        publish_step(store, root, folder, "m", step).await;
    }
    symlink("old", root.join("latest")).unwrap();
    publish(store, "latest", "m").await;
    write(root, &[("top", vec![1]), ("tuned/w", vec![2]), ("was/w", vec![3])]);
    symlink("../linked/config", root.join("tuned/config")).unwrap();
    for (at, path) in ["older", "shared/sub", "tuned", "kept", "was", "top"].into_iter().enumerate() {
        store.tag(&publish(store, path, &format!("k{at}")).await, "prod").await.unwrap();
    }
    fs::rename(root.join("was"), root.join("moved/was"))
        .and_then(|()| symlink("moved/was", root.join("was")))
        .unwrap();
    fates(store, &ruthless()).await;
    for verdicts in [store.plan_gc(&ruthless()).await.unwrap(), store.gc(&ruthless()).await.unwrap()] {
        assert_eq!(verdicts.iter().filter(|it| it.fate == Fate::Free).count(), folders.len());
        assert_eq!(Vec::from_iter(verdicts.iter().flat_map(|it| &it.unneeded.folders)), ["old"]);
    }
    assert!(folders.iter().all(|it| bytes_in(&root.join(it)) >= 2510));
}

#[tokio::test]
async fn an_upload_goes_with_its_last_version_and_takes_no_other_file() {
    let root = tempfile::tempdir().unwrap();
    let (root, store) = (root.path(), &open(root.path()));
    let folder = store.locate(&upload(store, "m", &files_of(1)).await).await.unwrap().folder;
    let other = publish(store, &folder, "other").await;
    write(&root.join(&folder), &[("notes", vec![1])]);
    for _ in 0..2 {
        fates(store, &Policy { name: Some("m".into()), ..ruthless() }).await;
    }
    assert!(loads(store, &other).await);
    for _ in 0..2 {
        fates(store, &ruthless()).await;
    }
    assert_eq!(bytes_in(root), 1);
}

#[tokio::test]
async fn a_version_that_is_pinned_after_a_run_was_killed_is_restored_whole_or_freed_whole() {
    for at in 0.. {
        let bucket = gateway::Bucket::new();
        let (root, store, gateway) = (&bucket.root(), &open(&bucket.root()), bucket.gateway().await);
        let model = upload(store, "m", &files_of(1)).await;
        // A second upload stays only if the first is spoilt.
        let first = root.join(store.locate(&model).await.unwrap().folder);
        write(&first, &files_of(2));
        upload(store, "m", &files_of(1)).await;
        write(&first, &files_of(1));
        fates(store, &ruthless()).await;
        let mut numbers = 0..;
        gateway.plan(gateway::Fault::Hold, move |_, _| numbers.next() == Some(at));
        if gateway.until_held(Box::pin(gateway.store.gc(&ruthless()))).await.is_some() {
            break;
        }
        let fates = fates(store, &Policy { in_use: [model.digest].into(), ..ruthless() }).await;
        let left = (loads(store, &model).await, bytes_in(&root.join("chainload-uploads")));
        assert_eq!(
            left,
            if fates.values().any(|it| it.is_kept()) { (true, 5020) } else { (false, 0) },
            "at request {at}"
        );
    }
}

#[tokio::test]
async fn a_version_that_a_killed_run_has_only_closed_can_be_published_again_at_once() {
    for at in 0.. {
        let bucket = gateway::Bucket::new();
        let (root, store, gateway) = (&bucket.root(), &open(&bucket.root()), bucket.gateway().await);
        publish_step(store, root, UPLOAD, "m", 1).await;
        fates(store, &ruthless()).await;
        let mut numbers = 0..;
        gateway.plan(gateway::Fault::Hold, move |_, _| numbers.next() == Some(at));
        gateway.until_held(Box::pin(gateway.store.gc(&ruthless()))).await;
        if has_file(root, ".freed-") {
            break;
        }
        assert!(loads(store, &publish(store, UPLOAD, "m").await).await, "at request {at}");
    }
}

/// One run is held just before its final mark, and a rival that has not seen that mark just before it writes the record.
#[tokio::test]
async fn a_final_mark_that_crosses_a_restoring_or_a_publish_deletes_nothing() {
    for is_publish in [false, true] {
        let bucket = gateway::Bucket::new();
        let (root, store) = (&bucket.root(), &open(&bucket.root()));
        let (first, second) = (bucket.gateway().await, bucket.gateway().await);
        let model = publish_step(store, root, UPLOAD, "m", 1).await;
        let (policy, digest) = (ruthless(), model.digest);
        fates(store, &policy).await;
        first.plan(gateway::Fault::Hold, |method, url| method == "PUT" && url.contains(".freed-"));
        second.plan(gateway::Fault::Hold, move |method, url| {
            method == "PUT" && url.contains("/versions/") && url.ends_with(&digest.to_string())
        });
        let mut gc = Box::pin(first.store.gc(&policy));
        let mut rival = Box::pin(async {
            match is_publish {
                true => _ = publish(&second.store, UPLOAD, "m").await,
                false => _ = fates(&second.store, &Policy { in_use: [digest].into(), ..ruthless() }).await,
            }
        });
        assert!(first.until_held(&mut gc).await.is_none() && second.until_held(&mut rival).await.is_none());
        first.release().await;
        gc.await.unwrap();
        fates(store, &policy).await;
        second.release().await;
        rival.await;
        assert!(loads(store, &model).await);
    }
}

#[tokio::test]
async fn a_run_that_was_killed_while_it_retired_holds_up_no_tag() {
    for waits in 0.. {
        let root = tempfile::tempdir_in("/dev/shm").unwrap();
        let store = &open(root.path());
        let model = publish_step(store, root.path(), "f", "m", 1).await;
        let has_ended = advance(pin!(store.gc(&ruthless())), waits).await.is_some();
        store.tag(&model, "prod").await.unwrap();
        fates(store, &ruthless()).await;
        assert!(loads(store, &model).await);
        if has_ended {
            break;
        }
    }
}

#[tokio::test]
async fn a_version_that_is_half_freed_is_not_called_restored() {
    let root = tempfile::tempdir().unwrap();
    let store = &open(root.path());
    let model = publish_step(store, root.path(), "f", "m", 1).await;
    store.gc(&ruthless()).await.unwrap();
    fs::remove_file(root.path().join("f/config")).unwrap();
    let verdicts = store.gc(&Policy { in_use: [model.digest].into(), ..ruthless() }).await.unwrap();
    assert!(verdicts[0].error.as_ref().is_some_and(|it| it.contains("f/config")), "{verdicts:?}");
}

/// Freezes one of them at each of its requests in turn, while the other runs to its end.
///
/// The races overlap, since one whose frozen side has the directory's lock takes half a minute.
fn race_with_gc(rival: impl AsyncFn(&Store, ModelRef) -> Result<ModelRef, StoreError> + Sync) {
    let wins: Vec<bool> = thread::scope(|scope| {
        let mut races = Vec::new();
        for is_gc_frozen in [true, false] {
            for waits in 0.. {
                let ((froze, has_frozen), rival) = (mpsc::channel(), &rival);
                races.push(scope.spawn(move || {
                    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
                    runtime.block_on(race(rival, is_gc_frozen, waits, froze))
                }));
                let Ok(()) = has_frozen.recv() else { break };
            }
        }
        races.into_iter().filter_map(|race| race.join().unwrap()).collect()
    });
    assert!(wins.contains(&true) && wins.contains(&false), "{wins:?}");
}

/// Whether the rival succeeded. `None` if the one to be frozen ended first.
async fn race(
    rival: impl AsyncFn(&Store, ModelRef) -> Result<ModelRef, StoreError>,
    is_gc_frozen: bool,
    waits: usize,
    froze: mpsc::Sender<()>,
) -> Option<bool> {
    let root = tempfile::tempdir_in("/dev/shm").unwrap();
    let store = &open(root.path());
    let old = publish_step(store, root.path(), UPLOAD, "m", 1).await;
    store.gc(&ruthless()).await.unwrap();
    let policy = ruthless();
    let (mut gc, mut rival) = (pin!(store.gc(&policy)), pin!(rival(store, old)));
    let outcome = if is_gc_frozen {
        let None = advance(gc.as_mut(), waits).await else { return None };
        froze.send(()).unwrap();
        // A frozen one may have the directory's lock, which the other outwaits.
        let early = tokio::time::timeout(Duration::from_secs(1), rival.as_mut()).await;
        gc.await.unwrap();
        if let Ok(outcome) = early { outcome } else { rival.await }
    } else {
        let None = advance(rival.as_mut(), waits).await else { return None };
        froze.send(()).unwrap();
        gc.await.unwrap();
        rival.await
    };
    let has_won = outcome.is_ok();
    for model in outcome.into_iter().chain(store.resolve(&"m:prod".parse().unwrap()).await) {
        assert!(loads(store, &model).await, "after {waits} requests; gc was frozen: {is_gc_frozen}");
    }
    Some(has_won)
}

#[test]
fn a_publish_beside_gc_fails_or_else_loads() {
    thread::scope(|scope| {
        for (name, chunk_bytes) in [("m", CHUNK_BYTES), ("other", CHUNK_BYTES), ("other", 2 * CHUNK_BYTES)] {
            scope.spawn(move || {
                race_with_gc(async |store, _| {
                    store.publish(UPLOAD, name, &Selection::default(), chunk_bytes, |_, _| {}).await
                })
            });
        }
    });
}

#[test]
fn a_gc_beside_another_restores_only_what_loads() {
    race_with_gc(async |store, model| {
        let verdicts = store.gc(&Policy { keep_newest: 1, ..ruthless() }).await?;
        let is_restored = verdicts.iter().any(|it| it.fate.is_kept() && it.error.is_none());
        is_restored.then_some(model.clone()).ok_or(StoreError::UnknownVersion(model))
    });
}

#[test]
fn a_tag_beside_gc_fails_or_else_loads() {
    race_with_gc(async |store, model| store.tag(&model, "prod").await.map(|_| model));
}

#[tokio::test]
async fn the_next_run_finishes_what_a_killed_one_began() {
    for waits in 0.. {
        let root = tempfile::tempdir_in("/dev/shm").unwrap();
        let (root, store) = (root.path(), &open(root.path()));
        let kept = publish_step(store, root, "kept", "m", 1).await;
        store.tag(&kept, "prod").await.unwrap();
        let needed = bytes_in(root);
        upload(store, "m", &files_of(2)).await;
        store.gc(&ruthless()).await.unwrap();
        let has_ended = advance(pin!(store.gc(&ruthless())), waits).await.is_some();
        fates(store, &ruthless()).await;
        assert!(loads(store, &kept).await && bytes_in(root) == needed, "killed after {waits} requests");
        if has_ended {
            break;
        }
    }
}

#[tokio::test]
async fn a_late_untag_does_not_undo_a_later_tag_and_the_history_has_both() {
    let root = tempfile::tempdir().unwrap();
    let (head, store) = (root.path().join(".chainload/tags/m@prod@moves"), &open(root.path()));
    let old = publish_step(store, root.path(), "a", "m", 1).await;
    let new = publish_step(store, root.path(), "b", "m", 2).await;
    let tag = store.tag(&old, "prod").await.unwrap();
    let set = fs::read(&head).unwrap();
    store.untag(&tag).await.unwrap();
    let removed = fs::read(&head).unwrap();
    fs::write(&head, set).unwrap();
    assert!(matches!(store.resolve(&tag).await, Err(StoreError::UnknownTag(_))));
    store.tag(&new, "prod").await.unwrap();
    fs::write(&head, removed).unwrap();
    assert_eq!(store.resolve(&tag).await.unwrap(), new);
    let history = store.history(&tag, 9).await.unwrap();
    assert!(history.into_iter().map(|it| it.model).eq([Some(new), None, Some(old)]));
}

#[tokio::test]
async fn a_load_that_begins_during_a_run_loses_nothing() {
    let root = tempfile::tempdir().unwrap();
    let (root, store) = (root.path(), &open(root.path()));
    let wanted = publish_step(store, root, UPLOAD, "m", 1).await;
    write(&root.join(UPLOAD), &[("more", vec![1])]);
    let sharer = publish(store, UPLOAD, "first").await;
    store.gc(&ruthless()).await.unwrap();
    let mut meanwhile = |_: &[_], policy: &mut Policy| {
        if !root.join(".chainload/sweeps").exists() {
            return;
        }
        policy.in_use.insert(wanted.digest);
    };
    store.gc_asking(&ruthless(), &mut meanwhile).await.unwrap();
    assert!(
        loads(store, &wanted).await && store.record(&wanted).await.unwrap().retired_unix_seconds.is_none()
    );
    assert!(store.record(&sharer).await.is_err());
}
