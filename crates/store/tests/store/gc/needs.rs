//! Links, last copies and stopped runs: nothing that a listed version needs is deleted or called unneeded.

use chainload_store::{Claimed, Guarded, Verdict};

use super::{faults::block_on, *};

const STEPS: u8 = 3;

#[derive(Clone, Copy, Debug)]
enum Event {
    /// A step, under one of two names.
    Upload(u8, u8),
    Publish(u8, u8),
    /// A copy of some weights is replaced by a link to another, as `rdfind` does.
    Link(usize, usize),
    SaveOver(u8),
    Tag(usize),
    Untag(u8),
    Restore(usize),
    /// It is killed after so many waits, or just before it prints. Otherwise what it lists is deleted.
    Gc(Option<usize>),
}

fn event() -> impl Strategy<Value = Event> {
    prop_oneof![
        3 => (0..STEPS, 0..2_u8).prop_map(|(step, name)| Event::Upload(step, name)),
        3 => (0..STEPS, 0..2_u8).prop_map(|(step, name)| Event::Publish(step, name)),
        3 => (0..9_usize, 0..9_usize).prop_map(|(from, to)| Event::Link(from, to)),
        1 => (0..STEPS).prop_map(Event::SaveOver),
        3 => (0..9_usize).prop_map(Event::Tag),
        1 => (0..2_u8).prop_map(Event::Untag),
        1 => (0..9_usize).prop_map(Event::Restore),
        6 => prop::option::weighted(0.4, 0..200_usize).prop_map(Event::Gc),
    ]
}

/// Each file of weights, or link to one, with its step.
fn weights_in(root: &Path) -> Vec<(std::path::PathBuf, u8)> {
    let all = walkdir::WalkDir::new(root).sort_by_file_name().into_iter().flatten();
    let weights = all.filter(|it| it.file_name() == "weights");
    weights.filter_map(|it| Some((it.path().into(), *fs::read(it.path()).ok()?.first()?))).collect()
}

fn delete_listed(root: &Path, verdicts: &[Verdict]) {
    for Verdict { unneeded, .. } in verdicts {
        unneeded.folders.iter().for_each(|it| _ = fs::remove_dir_all(root.join(it)));
        unneeded.files.iter().for_each(|it| _ = fs::remove_file(root.join(it)));
    }
}

async fn listed(store: &Store) -> Vec<ModelRef> {
    store.versions(None).await.unwrap().versions.into_iter().map(|it| it.model).collect()
}

async fn play(events: Vec<Event>) {
    let top = tempfile::tempdir_in("/dev/shm").unwrap();
    let (root, store, mut steps) = (top.path(), &open(top.path()), BTreeMap::new());
    steps.insert(upload(store, "m0", &files_of(0)).await, 0);
    for (number, event) in events.into_iter().enumerate() {
        let (known, weights) = (Vec::from_iter(steps.keys().cloned()), weights_in(root));
        let pick = |at: usize| &known[at % known.len()];
        match event {
            // A killed run's sweep may hold it up.
            Event::Upload(step, name) => {
                match try_upload(store, &format!("m{name}"), &files_of(step)).await {
                    Err(StoreError::Unavailable { cause, .. }) if cause.contains("is deleting it") => {}
                    outcome => _ = steps.insert(outcome.unwrap(), step),
                }
            }
            Event::Publish(step, name) => {
                let folder = format!("f{step}-{number}");
                write(&root.join(&folder), &files_of(step));
                let (name, all) = (format!("m{name}"), &Selection::default());
                let outcome = store.publish(&folder, &name, all, CHUNK_BYTES, |_, _| {}).await;
                steps.extend(outcome.map(|it| (it, step)));
            }
            Event::Link(from, to) => {
                let real = Vec::from_iter(weights.iter().filter(|it| !it.0.is_symlink()));
                let Some(from) = real.get(from % real.len().max(1)) else { continue };
                let twins = Vec::from_iter(real.iter().filter(|it| it.1 == from.1 && it.0 != from.0));
                let Some(to) = twins.get(to % twins.len().max(1)) else { continue };
                fs::remove_file(&from.0).and_then(|()| symlink(&to.0, &from.0)).unwrap();
            }
            Event::SaveOver(step) => {
                let is_trainers = |it: &Path| !it.starts_with(root.join("chainload-uploads"));
                if let Some((path, _)) = weights.iter().find(|it| it.1 == step && is_trainers(&it.0)) {
                    fs::remove_file(path).and_then(|()| fs::write(path, [9; 2500])).unwrap();
                }
            }
            Event::Tag(at) => _ = store.tag(pick(at), "prod").await,
            Event::Untag(name) => _ = store.untag(&format!("m{name}:prod").parse().unwrap()).await,
            Event::Restore(at) => {
                assert!(store.restore(pick(at)).await.is_err() || loads(store, pick(at)).await)
            }
            Event::Gc(waits) => {
                let mut sound = BTreeSet::new();
                for model in &known {
                    sound.extend(loads(store, model).await.then_some(model));
                }
                match waits {
                    Some(waits) => {
                        _ = advance(pin!(store.gc_asking(&ruthless(), &mut |_, _| {})), waits).await
                    }
                    None => delete_listed(root, &store.gc(&ruthless()).await.unwrap()),
                }
                // A killed run's last write may still be on its way.
                let loaded = futures::future::join_all(known.iter().map(|it| loads(store, it))).await;
                for model in listed(store).await {
                    let is_loaded = loaded[known.binary_search(&model).unwrap()];
                    assert!(is_loaded || !sound.contains(&model), "{model} no longer loads");
                }
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 60, ..ProptestConfig::with_cases(48) })]
    #[test]
    fn whatever_is_linked_or_saved_over_and_wherever_gc_is_killed_every_listed_version_loads(events in vec(event(), 8..24)) {
        block_on(play(events));
    }
}

#[tokio::test]
async fn an_upload_that_a_kept_version_links_to_or_has_no_other_copy_of_goes_only_after_that_version() {
    for way in ["link", "link by another mount point", "last copy", "sound"] {
        let root = tempfile::tempdir().unwrap();
        let (root, store) = (root.path(), &open(root.path()));
        let archived = upload(store, "archive", &files_of(1)).await;
        let weights = format!("{}/sub/weights", store.locate(&archived).await.unwrap().folder);
        let tag = store.tag(&publish_step(store, root, "kept", "m", 1).await, "prod").await.unwrap();
        let own = root.join("kept/sub/weights");
        fs::remove_file(&own).unwrap();
        match way {
            "link" => symlink(format!("../../{weights}"), &own),
            "link by another mount point" => symlink(root.with_extension("there").join(&weights), &own),
            "last copy" => fs::write(&own, [vec![2], vec![1; 2499]].concat()),
            _ => fs::write(&own, [1; 2500]),
        }
        .unwrap();
        for _ in 0..2 {
            fates(store, &ruthless()).await;
        }
        assert_eq!(loads(store, &archived).await, way != "sound", "{way}");
        store.untag(&tag).await.unwrap();
        for _ in 0..2 {
            fates(store, &ruthless()).await;
        }
        assert_eq!(bytes_in(&root.join("chainload-uploads")), 0, "{way}");
    }
}

#[tokio::test]
async fn paths_are_listed_once_they_are_unneeded_and_until_a_run_has_printed_them() {
    let root = tempfile::tempdir().unwrap();
    let (root, store) = (root.path(), &open(root.path()));
    write(root, &[("one/old", vec![1]), ("one/new", vec![2]), ("top", vec![3]), ("base/w", vec![4])]);
    fs::create_dir(root.join("tuned")).and_then(|()| symlink("../base/w", root.join("tuned/w"))).unwrap();
    for path in ["one/old", "top", "base"] {
        publish(store, path, "m").await;
    }
    store.tag(&publish(store, "one/new", "m").await, "prod").await.unwrap();
    let tag = store.tag(&publish(store, "tuned", "tuned").await, "prod").await.unwrap();
    let paths = |verdicts: Vec<Verdict>| {
        let all =
            verdicts.into_iter().flat_map(|it| it.unneeded.folders.into_iter().chain(it.unneeded.files));
        Vec::from_iter(BTreeSet::from_iter(all))
    };
    let run = async || paths(store.gc(&ruthless()).await.unwrap());
    run().await;
    assert_eq!(paths(store.gc_asking(&ruthless(), &mut |_, _| {}).await.unwrap()), ["one/old", "top"]);
    assert_eq!(run().await, ["one/old", "top"]);
    store.untag(&tag).await.unwrap();
    assert!(run().await.is_empty());
    assert_eq!(run().await, ["base", "tuned"]);
    assert!(run().await.is_empty());
}

#[tokio::test]
async fn wherever_a_run_is_killed_before_its_sweep_the_version_can_be_restored_and_loads_while_it_is_listed()
{
    let mut states = BTreeSet::new();
    for at in 0.. {
        let bucket = gateway::Bucket::new();
        let (root, store, gateway) = (&bucket.root(), &open(&bucket.root()), bucket.gateway().await);
        let model = upload(store, "m", &files_of(1)).await;
        fates(store, &ruthless()).await;
        let mut numbers = 0..;
        gateway.plan(gateway::Fault::Hold, move |_, _| numbers.next() == Some(at));
        gateway.until_held(Box::pin(gateway.store.gc(&ruthless()))).await;
        let mut sweeps = root.join(".chainload/sweeps").read_dir().into_iter().flatten().flatten();
        if sweeps.any(|it| !it.file_name().to_string_lossy().starts_with('.')) {
            break;
        }
        let is_freed = has_file(root, ".freed-");
        states.insert((has_file(root, ".closed-"), is_freed));
        assert_eq!((loads(store, &model).await, listed(store).await.is_empty()), (!is_freed, is_freed));
        store.tag(&model, "keep").await.unwrap();
        fates(store, &ruthless()).await;
        assert!(loads(store, &model).await, "at request {at}");
    }
    assert_eq!(states.len(), 3);
}

#[tokio::test]
async fn a_use_just_before_the_final_mark_restores_the_version() {
    let root = tempfile::tempdir().unwrap();
    let (root, store) = (root.path(), &open(root.path()));
    let model = upload(store, "m", &files_of(1)).await;
    fates(store, &ruthless()).await;
    let mut ask = |plan: &[Verdict], policy: &mut Policy| {
        policy
            .in_use
            .extend(plan.iter().map(|it| it.version.model.digest).filter(|_| has_file(root, ".freed-")));
    };
    let verdict = store.gc_asking(&ruthless(), &mut ask).await.unwrap().remove(0);
    assert!(verdict.fate.is_kept() && loads(store, &model).await, "{verdict:?}");
}

#[tokio::test]
async fn no_upload_is_freed_while_a_node_is_excused() {
    let root = tempfile::tempdir().unwrap();
    let (root, store) = (root.path(), &open(root.path()));
    let models = [upload(store, "m", &files_of(1)).await, publish_step(store, root, "f", "m", 2).await];
    fates(store, &ruthless()).await;
    let fates = fates(store, &Policy { is_partial: true, ..ruthless() }).await;
    assert_eq!(models.map(|it| fates[&it]), [Fate::Wait, Fate::Free]);
}

#[tokio::test]
async fn a_freed_upload_can_be_restored_once_a_backup_has_brought_its_files_back() {
    let root = tempfile::tempdir().unwrap();
    let (root, store) = (root.path(), &open(root.path()));
    let model = upload(store, "m", &files_of(1)).await;
    let folder = store.locate(&model).await.unwrap().folder;
    for _ in 0..2 {
        fates(store, &ruthless()).await;
    }
    assert!(store.restore(&model).await.unwrap_err().is_not_found());
    write(&root.join(folder), &files_of(1));
    store.restore(&model).await.unwrap();
    assert!(loads(store, &model).await);
}

#[tokio::test]
async fn what_people_have_saved_among_the_uploads_is_never_deleted() {
    let root = tempfile::tempdir().unwrap();
    let (root, store) = (root.path(), &open(root.path()));
    let top = store.locate(&upload(store, "m", &files_of(1)).await).await.unwrap().folder;
    let folders = [format!("{top}/lora"), "chainload-uploads/m/2025-06".into(), UPLOAD.into(), top.clone()];
    for (step, folder) in (2..).zip(&folders) {
        write(&root.join(folder), &[("own", vec![step])]);
        publish(store, folder, "m").await;
    }
    // The records are just what 0.4.0 would have written.
    let records = root.join(".chainload/versions").read_dir().unwrap();
    assert!(records.flatten().all(|it| !fs::read_to_string(it.path()).unwrap().contains("in_place")));
    for _ in 0..2 {
        fates(store, &ruthless()).await;
    }
    assert!(listed(store).await.is_empty() && folders.iter().all(|it| root.join(it).join("own").exists()));
    assert!(!root.join(top).join("sub/weights").exists());
}

#[tokio::test]
async fn nor_is_what_they_have_saved_over_an_uploads_file() {
    for edited in [vec![1; 2501], [vec![2], vec![1; 2499]].concat(), vec![]] {
        let bucket = gateway::Bucket::new();
        let (top, gateway) = (tempfile::tempdir().unwrap(), bucket.gateway().await);
        for (root, store) in [(top.path(), &open(top.path())), (&bucket.root(), &gateway.store)] {
            let store = &store.clone().with_guarded(Guarded { manifests: true, uploads: true, packs: true });
            let folder =
                root.join(store.locate(&upload(store, "m", &files_of(1)).await).await.unwrap().folder);
            fs::write(folder.join("sub/weights"), &edited).unwrap();
            // This bucket's ETags stay if a file is written behind its back.
            let stamps = root.join(".chainload/attributes").read_dir().unwrap().flatten().map(|it| it.path());
            let is_stale = |it: &Path| root != top.path() && it.extension().is_some_and(|it| it == "stamps");
            stamps.filter(|it| is_stale(it)).for_each(|it| fs::remove_file(it).unwrap());
            for _ in 0..2 {
                fates(store, &ruthless()).await;
            }
            assert_eq!(fs::read(folder.join("sub/weights")).unwrap(), edited);
            assert!(listed(store).await.is_empty() && !folder.join("config").exists());
        }
    }
}

#[tokio::test]
async fn an_earlier_releases_upload_is_listed_since_it_may_have_been_published_in_place() {
    let root = tempfile::tempdir().unwrap();
    let (root, store) = (root.path(), &open(root.path()));
    write(&root.join(UPLOAD), &files_of(1));
    let model = publish(store, UPLOAD, "m").await;
    fates(store, &ruthless()).await;
    assert_eq!(fates(store, &Policy { deletes_files: false, ..ruthless() }).await[&model], Fate::Wait);
    assert_eq!(store.gc(&ruthless()).await.unwrap()[0].unneeded.folders, [UPLOAD.into()].into());
    assert_eq!(bytes_in(&root.join(UPLOAD)), 2510);
    assert!(store.restore(&model).await.unwrap_err().is_not_found());
}

#[tokio::test]
async fn the_next_holder_of_a_claim_clears_every_killed_download_but_for_what_a_version_needs() {
    let root = tempfile::tempdir().unwrap();
    let (root, store, url) = (root.path(), &open(root.path()), "oci://registry.invalid/m:v1");
    let folders = [1, 2, 3].map(|it| format!("{UPLOAD}{it}"));
    (1..).zip(&folders).for_each(|(step, folder)| write(&root.join(folder), &files_of(step)));
    let kept = publish(store, &folders[0], "other").await;
    // Two holders on other machines, and after them one that is seen to have ended. The third folder is a stranger's.
    let Claimed::Ours(_killed) = store.claim_url(url, "m", || {}).await.unwrap() else { panic!() };
    let first = root.join(".chainload/claims").read_dir().unwrap().next().unwrap().unwrap().path();
    let table = fs::read_to_string(&first).unwrap().split(' ').next().unwrap().to_owned();
    for (number, text) in
        (1..).zip(["- 1 1 11".into(), "- 1 1 12".into(), format!("{table} {} 1 14", i32::MAX)])
    {
        fs::write(first.to_str().unwrap().replace("@1", &format!("@{number}")), text).unwrap();
    }
    let Claimed::Ours(claim) = store.claim_url(url, "m", || assert_eq!(table, "-")).await.unwrap() else {
        panic!()
    };
    claim.keep_during(store, async {}).await;
    assert_eq!(folders.map(|it| root.join(it).exists()), [true, false, true]);
    assert!(loads(store, &kept).await);
}
