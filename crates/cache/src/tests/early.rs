//! Readers that start before the version is whole.

use std::{
    collections::BTreeSet,
    env, fs,
    io::ErrorKind,
    os::unix::{fs::FileExt, process::ExitStatusExt},
    path::{Path, PathBuf},
    process::Command,
};

use super::rig::*;
use crate::*;

/// The model spreads over both memory tiers.
const CAPS: [u64; 3] = [3 * CHUNK as u64, 4 * CHUNK as u64, 0];

fn model() -> Model {
    Model::sized("early", &[2 * CHUNK, 0, 9, 2 * CHUNK])
}

/// The files that open. The listing is whole, and each of them is right.
fn arrived(model: &Model, dir: &Path) -> BTreeSet<usize> {
    let places = model.places(dir);
    let opens = |&file: &usize| match fs::read(&places[file]) {
        Ok(bytes) => {
            assert!(bytes == model.files[file], "file {file} has wrong bytes");
            true
        }
        Err(error) => {
            assert_eq!(error.kind(), ErrorKind::NotFound);
            false
        }
    };
    (0..model.files.len()).filter(opens).collect()
}

async fn start_early(fill: &Fill) -> (PathBuf, Offer) {
    fill.open_early().await.unwrap();
    assert!(fill.show(View::Early).unwrap());
    (fill.stable_path(), fill.offer_lease(None).unwrap())
}

#[tokio::test]
#[ignore = "the child of the test below"]
async fn script() {
    let Ok(memory) = env::var("MEMORY") else { return };
    let cache = Cache::open(config(Path::new(&memory), Path::new(&env::var("DISK").unwrap()), CAPS)).unwrap();
    let (model, fill) = (model(), model().admit(&cache).await);
    assert_eq!(fill.tiers().len(), 2);
    let _lease = start_early(&fill).await;
    model.write(&fill, fill.missing().iter());
    fill.seal().await.unwrap();
    fill.show(View::Whole).unwrap();
}

#[tokio::test]
async fn a_kill_at_any_step_of_an_early_start_shows_only_whole_files_and_takes_none_away() {
    let (model, mut steps) = (model(), BTreeSet::new());
    for has_reader in [false, true] {
        for kill_at in 0.. {
            let node = Node::new(CAPS);
            let dir = node.root(Tier::Accel).join(model.digest().to_string());
            let mut reader = None;
            if has_reader {
                let fill = model.admit(&node.open()).await;
                model.write(&fill, [2]);
                reader = Some(start_early(&fill).await);
                drop(fill);
                wait_until(|| Tier::MEMORY.iter().all(|&tier| super::crashes::is_unlocked(&node.root(tier))));
            }
            let look =
                || if dir.is_symlink() || has_reader { arrived(&model, &dir) } else { BTreeSet::new() };
            let before = look();
            let child = Command::new(env::current_exe().unwrap())
                .args(["--exact", "tests::early::script", "--ignored", "--nocapture"])
                .env("MEMORY", node.memory.path())
                .env("DISK", node.disk.path())
                .env("KILL_AT", kill_at.to_string())
                .output()
                .unwrap();
            if child.status.success() {
                break;
            }
            let said = String::from_utf8_lossy(&child.stdout);
            assert_eq!(child.status.signal(), Some(9), "{said}{}", String::from_utf8_lossy(&child.stderr));
            steps.extend(
                said.split("killed after: ").nth(1).and_then(|it| it.lines().next()).map(str::to_owned),
            );
            let after = look();
            assert!(after.is_superset(&before), "{said}");

            let cache = node.open();
            assert_eq!(cache.leased_early().len(), usize::from(has_reader));
            let fill = model.admit(&cache).await;
            let lease = start_early(&fill).await;
            let held = (0..4)
                .filter(|&file| model.manifest.chunks_of_file(file).all(|id| !fill.missing().contains(id)));
            assert_eq!(look(), held.collect(), "{said}");
            assert!(look().is_superset(&after) || !has_reader, "{said}");
            model.write(&fill, fill.missing().iter());
            model.check(&dir);
            node.check_ledger(&cache);
            drop((fill, lease, reader));
            node.check_nothing_leaked(&cache);
        }
    }
    for step in ["link drafted", "chunk marked", "file made read-only"] {
        assert!(steps.contains(step), "{step} is not among {steps:?}");
    }
}

#[tokio::test]
async fn a_lease_keeps_an_unfinished_version_its_room_and_lets_its_load_pass_the_queue() {
    let (node, model) = (Node::new([ONE, 0, 0]), Model::new("early"));
    let fill = model.admit(&node.open()).await;
    let _lease = start_early(&fill).await;
    drop(fill);
    let cache = node.open();
    let _rival = queue(&cache, Model::sized("rival", &[4 * CHUNK]).request(Placement::Memory)).await;
    let request = Request { no_wait: true, ..model.request(Placement::Memory) };
    model.finish(cache.admit(request, |_| {}).await.unwrap()).await;
}

#[tokio::test]
async fn a_file_that_was_altered_is_not_shown_to_the_next_early_reader() {
    let (node, model) = (Node::new(CAPS), model());
    let fill = model.admit(&node.open()).await;
    model.write(&fill, [0, 1, 2]);
    let (dir, _lease) = start_early(&fill).await;
    assert_eq!(arrived(&model, &dir), [0, 1, 2].into());
    let path = model.places(&dir).remove(0);
    crate::tiers::files::set_mode(&path, 0o644).unwrap();
    fs::File::options().write(true).open(path).unwrap().write_all_at(b"rot", 5).unwrap();
    start_early(&fill).await;
    assert_eq!(arrived(&model, &dir), [1, 2].into());
}

#[tokio::test]
async fn what_a_reader_put_in_the_directory_is_not_shown_to_the_next_early_reader() {
    let (node, model) = (Node::new(CAPS), model());
    let fill = model.admit(&node.open()).await;
    model.write(&fill, [0, 1]);
    let (dir, _lease) = start_early(&fill).await;
    let path = model.places(&dir).remove(0);
    crate::tiers::files::set_mode(path.parent().unwrap(), 0o755).unwrap();
    fs::remove_file(&path).and_then(|()| fs::write(&path, "edited")).unwrap();
    fs::write(path.with_added_extension("bak"), "stray").unwrap();
    start_early(&fill).await;
    assert_eq!(arrived(&model, &dir), [1].into());
    model.write(&fill, [0, 1]);
    start_early(&fill).await;
    assert_eq!(arrived(&model, &dir), [0, 1].into());
}

#[tokio::test]
async fn the_stable_path_keeps_its_files_for_every_reader_while_the_version_moves() {
    let (node, model) = (Node::new([ONE, ONE, 0]), Model::new("moving"));
    let cache = node.open();
    let in_ram = cache.admit(model.request(Placement::Only(Tier::Ram)), |_| {}).await.unwrap();
    let first = model.finish(in_ram.clone()).await;
    in_ram.show(View::Whole).unwrap();
    let dir = in_ram.stable_path();
    drop(in_ram);

    let rising = cache.admit(model.request(ACCEL), |_| {}).await.unwrap();
    rising.open_early().await.unwrap();
    assert!(!rising.show(View::Early).unwrap());
    let second = model.finish(rising.clone()).await;
    rising.show(View::Whole).unwrap();
    assert_eq!((rising.stable_path(), dir.canonicalize().unwrap()), (dir.clone(), second.dir.clone()));
    drop((rising, second, cache));

    let cache = node.open();
    let (rival, _) = queue(&cache, Model::new("rival").request(ACCEL)).await;
    model.check(&dir);
    drop(first);
    rival.await.unwrap();
}

#[tokio::test]
async fn long_names_stay_within_the_cap() {
    let files =
        (0..8).map(|n| chainload_model::FileEntry { path: format!("{n}{}", "/aa".repeat(60)), size: 0 });
    let manifest = chainload_model::Manifest::new(1, files.collect(), Vec::new()).unwrap();
    let model = Model { name: "long".into(), manifest: manifest.into(), files: vec![Vec::new(); 8] };
    let node = Node::new([8 * ONE, 0, 0]);
    let cache = node.open();
    let (dir, _lease) = start_early(&*model.admit(&cache).await).await;
    model.check(&dir);
    node.check_ledger(&cache);
}

#[tokio::test]
async fn an_untouched_file_opens_with_its_last_chunk_however_fetches_race_and_abort() {
    const FILES: usize = 600;
    let (node, model) = (Node::new([0, 64 << 20, 0]), Model::sized("racing", &[2 * CHUNK; FILES]));
    let (cache, chunks) = (node.open(), 2 * FILES as u32);
    let fill = model.admit(&cache).await;
    let (dir, _lease) = start_early(&fill).await;
    let fetch = |id| {
        while !fill.holds(id) {
            let Ok(mut slot) = fill.slot(id) else { return };
            slot.write(&model.chunk(id)[..9]).unwrap();
            if fastrand::bool() {
                slot.write(&model.chunk(id)[9..]).unwrap();
                slot.commit().unwrap();
                drop(cache.chunk_in_memory(model.digest(), id));
            }
        }
    };
    std::thread::scope(|scope| {
        // Side by side, and far enough apart for unfinished files to be closed and opened again.
        for order in [0, 0, 1, 1, 2] {
            scope.spawn(move || match order {
                2 => (0..chunks).rev().step_by(2).for_each(fetch),
                first => (first..chunks).step_by(2).for_each(fetch),
            });
        }
    });
    assert_eq!(arrived(&model, &dir).len(), FILES);
}
