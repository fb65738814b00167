use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::Path,
    time::Duration,
};

use super::rig::*;
use crate::{tiers::files::set_mode, *};

/// Spoils a file's first chunk as bad memory would, with no trace on the file.
fn rot(cache: &Cache, dir: &Path, model: &Model, file: usize) {
    let path = dir.join(&model.manifest.files()[file].path);
    let modified = fs::metadata(&path).unwrap().modified().unwrap();
    set_mode(&path, 0o644).unwrap();
    let opened = File::options().write(true).open(&path).unwrap();
    opened.write_all_at(&[!model.files[file][0]], 0).and_then(|()| opened.set_modified(modified)).unwrap();
    drop(opened);
    set_mode(&path, 0o444).unwrap();
    let mut replicas = cache.ledger().versions[&model.digest()].replicas().into_iter();
    let replica =
        replicas.find(|it| dir.to_string_lossy().contains(&format!("-{}/", it.layout.home))).unwrap();
    replica.model_dir.tracker.begin(file, replica.model_dir.observe_afresh(file).unwrap().unwrap());
    replica.model_dir.finish(file).unwrap();
}

#[tokio::test]
async fn one_true_report_finds_all_the_rot_before_the_next_reader_and_a_false_one_costs_nothing() {
    let (node, model) = (Node::new([ONE, 0, 0]), Model::new("a"));
    let cache = node.open();
    let reader = model.load(&cache).await;
    [0, 3, 99].into_iter().for_each(|chunk| cache.report_mismatch(model.digest(), chunk));
    assert_eq!(model.load(&cache).await.fetched_chunks, 0);

    [0, 2].into_iter().for_each(|file| rot(&cache, &reader.dir, &model, file));
    let fill = model.admit(&cache).await;
    cache.report_mismatch(model.digest(), 0);
    assert!(matches!(fill.seal().await, Err(SealError::Incomplete)));
    assert_eq!(Vec::from_iter(fill.missing().iter()), [0, 8]);
    assert_eq!(model.finish(fill).await.dir, reader.dir);
}

#[tokio::test]
async fn a_leased_copy_in_ram_is_mended_while_its_twin_in_the_accelerator_is() {
    let (node, model) = (Node::new([ONE, ONE, 0]), Model::new("a"));
    let (cache, ram) = (node.open(), Placement::Only(Tier::Ram));
    let readers = [model.load_in(&cache, ram).await, model.load_in(&cache, ACCEL).await];
    readers.iter().for_each(|reader| rot(&cache, &reader.dir, &model, 0));
    cache.report_mismatch(model.digest(), 0);
    wait_until(|| cache.leased_with_gaps().len() == 2);
    let _twins = cache.admit(model.request(ACCEL), |_| {}).await.unwrap();
    assert_eq!(model.load_in(&cache, ram).await.dir, readers[0].dir);
}

#[tokio::test]
async fn a_file_that_is_being_mended_never_shows_unverified_bytes() {
    use chainload_model::{Digest, Manifest};
    // Large enough to be received straight into its file, were that still private.
    let (node, mut model) = (Node::new([4 << 20, 0, 0]), Model::sized("a", &[1 << 20]));
    let (files, hash) = (model.manifest.files().to_vec(), Digest::of(&model.files[0]));
    model.manifest = Manifest::new(1 << 20, files, vec![hash]).unwrap().into();
    let cache = node.open();
    let reader = model.load(&cache).await;
    rot(&cache, &reader.dir, &model, 0);
    let opened = File::open(&files_under(&reader.dir)[0]).unwrap();
    let fill = model.admit(&cache).await;
    cache.report_mismatch(model.digest(), 0);
    assert!(fill.seal().await.is_err());

    let mut slot = fill.slot(0).unwrap();
    slot.write(&vec![7; 1 << 20]).unwrap();
    assert!(slot.commit().is_err());
    let mut rest = vec![0; (1 << 20) - 1];
    opened.read_exact_at(&mut rest, 1).unwrap();
    assert!(rest == model.files[0][1..] && fs::read(&files_under(&reader.dir)[0]).is_err());
}

#[tokio::test]
async fn the_scrub_keeps_to_its_period_and_its_rate_and_goes_on_beside_a_load_that_waits() {
    let (node, [a, b]) = (Node::new([2 * ONE, 0, 0]), ["a", "b"].map(Model::new));
    let cache = node.open();
    let reader = a.load(&cache).await;
    let round = |period| -> Duration {
        let mut scrubber = cache.scrubber(period);
        (0..16).map(|_| scrubber.step().unwrap()).sum()
    };
    assert_eq!(round(Duration::from_secs(160)), Duration::from_secs(160));
    assert!(a.manifest.total_bytes() as f64 / round(Duration::from_nanos(1)).as_secs_f64() < 100.1e6);

    rot(&cache, &reader.dir, &a, 3);
    let _loading = b.admit(&cache).await;
    round(Duration::from_secs(1));
    assert_eq!(a.load(&cache).await.fetched_chunks, 1);
}

pub fn block_on(test: impl Future<Output = ()>) {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(test);
}

#[tokio::test]
async fn the_scrub_tells_the_readers_of_a_bit_that_has_flipped_and_none_that_comes_later() {
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let cache = node.open();
    let reader = model.load(&cache).await;
    let earlier = model.admit(&cache).await.offer_lease(None).unwrap();
    rot(&cache, &reader.dir, &model, 0);
    cache.scrubber(Duration::ZERO).step();
    assert!(fs::read_to_string(&earlier.path).unwrap().ends_with("has rotted in memory"));
    assert_eq!(model.load(&cache).await.fetched_chunks, 1);
    let later = model.admit(&cache).await.offer_lease(None).unwrap();
    cache.scrubber(Duration::ZERO).step();
    assert_eq!(fs::read_to_string(&later.path).unwrap(), "");
}

#[tokio::test]
async fn a_change_of_mode_is_not_excused_along_with_the_immutable_flag() {
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let cache = node.open();
    let path = model.load(&cache).await.dir.join(&model.manifest.files()[0].path);
    let replica = cache.ledger().versions[&model.digest()].replicas().remove(0);
    let files = &replica.model_dir;
    files.tracker.excuse_flagging(0, &files.place(0), || set_mode(&path, 0o666)).unwrap();
    model.load(&cache).await;
    assert!(fs::metadata(path).unwrap().permissions().readonly());
}
