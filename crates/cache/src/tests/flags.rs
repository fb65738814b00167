//! A restart with a tier turned off.

use std::{
    path::PathBuf,
    time::{Duration, SystemTime},
};

use super::rig::*;
use crate::*;

/// Room for half of a model, and for a smaller one.
const HALF: u64 = 11 * CHUNK as u64;
const HOUR: Duration = Duration::from_secs(3600);

async fn restart_with_half_of_a_version(off: Tier) -> (Node, Cache, Model) {
    let (mut node, model) = (Node::new([HALF, HALF, 0]), Model::new("spread"));
    model.load(&node.open()).await;
    node.caps[off as usize] = 0;
    let cache = node.open();
    settle(&cache);
    assert!(model.status(&cache).is_none());
    (node, cache, model)
}

#[tokio::test]
async fn a_spread_version_outlasts_a_spell_with_either_of_its_tiers_off() {
    for off in Tier::MEMORY {
        let (mut node, cache, model) = restart_with_half_of_a_version(off).await;
        Model::sized("tiny", &[100]).load(&cache).await;
        drop(cache);
        node.caps = [2 * HALF, 2 * HALF, 0];
        assert_eq!(model.load(&node.open()).await.fetched_chunks, 0, "with {off} off");
    }
}

#[tokio::test]
async fn what_is_left_of_a_spread_version_gives_way_to_loads_that_fit_only_without_it() {
    for off in Tier::MEMORY {
        let (_node, cache, _) = restart_with_half_of_a_version(off).await;
        let requests = ["a", "b"].map(|name| Model::sized(name, &[CHUNK]).request(Placement::Memory));
        let requests = requests.map(|request| Request { no_wait: true, ..request });
        cache.admit_together(requests.into(), |_| {}).await.unwrap();
    }
}

#[tokio::test]
async fn but_not_to_a_load_that_is_refused() {
    let (mut node, cache, model) = restart_with_half_of_a_version(Tier::Accel).await;
    let reader = Model::sized("tiny", &[100]).load(&cache).await;
    let hurried = |bytes| Request { no_wait: true, ..Model::sized("b", &[bytes]).request(Placement::Memory) };
    let too_large = cache.admit(hurried(2 * HALF as usize), |_| {}).await;
    assert!(matches!(too_large, Err(AdmitError::NeverFits { .. })));
    let behind_the_lease = cache.admit(hurried(HALF as usize - CHUNK), |_| {}).await;
    assert!(matches!(behind_the_lease, Err(AdmitError::WouldWait(_))));
    settle(&cache);
    drop((reader, cache));
    node.caps = [2 * HALF, 2 * HALF, 0];
    assert_eq!(model.load(&node.open()).await.fetched_chunks, 0);
}

#[tokio::test]
async fn a_copy_that_could_not_be_read_gives_way_only_to_a_backup_that_then_fits() {
    let (node, unread) = (Node::new([3 * ONE, 0, 3 * ONE / 2]), Model::new("unread"));
    let cache = node.open();
    super::review::stage(&cache, &unread).await;
    let record = super::review::disk_file(&node, "record");
    std::fs::remove_file(&record).and_then(|()| std::os::unix::fs::symlink("record", &record)).unwrap();
    let cache = node.reboot(cache);
    for (model, copies_left) in [(Model::sized("large", &[4 * CHUNK; 8]), 1), (Model::new("a"), 0)] {
        model.load(&cache).await;
        settle(&cache);
        assert_eq!(cache.ledger().unread.len(), copies_left);
        assert_eq!(super::review::is_on_disk(&cache, &model), copies_left == 0);
    }
}

const ALL_ON: [u64; 3] = [ONE, ONE, 2 * ONE];

/// Its next agent has every tier on again.
async fn unpin_with_a_tier_off(off: Tier) -> (Node, Model) {
    let (mut node, model) = (Node::new(ALL_ON), Model::new("a"));
    let cache = node.open();
    model.load(&cache).await;
    cache.manage().pin(model.digest()).unwrap();
    settle(&cache);
    drop(cache);
    node.caps[off as usize] = 0;
    node.open().manage().unpin(model.digest()).unwrap();
    node.caps = ALL_ON;
    (node, model)
}

fn is_pinned(node: &Node, model: &Model) -> bool {
    model.status(&node.open()).unwrap().pinned
}

#[tokio::test]
async fn a_version_that_was_unpinned_while_a_tier_was_off_stays_so() {
    for off in Tier::ALL {
        let (node, model) = unpin_with_a_tier_off(off).await;
        assert!(!is_pinned(&node, &model), "with {off} off");
        assert!(!model.status(&node.reboot(node.open())).unwrap().pinned, "with {off} off, and a reboot");
    }
}

#[tokio::test]
async fn an_unpin_does_not_undo_a_pin_that_was_made_while_its_own_tier_was_off() {
    let (mut node, model) = unpin_with_a_tier_off(Tier::Disk).await;
    node.caps = [0, 0, 2 * ONE];
    node.open().manage().pin(model.digest()).unwrap();
    node.caps = ALL_ON;
    assert!(is_pinned(&node, &model));
}

#[tokio::test]
async fn a_second_pin_and_unpin_with_the_tier_still_off_bring_no_pin_back() {
    let (mut node, model) = unpin_with_a_tier_off(Tier::Disk).await;
    node.caps[Tier::Disk as usize] = 0;
    let manager = node.open().manage();
    manager.pin(model.digest()).unwrap();
    manager.unpin(model.digest()).unwrap();
    drop(manager);
    node.caps = ALL_ON;
    assert!(!is_pinned(&node, &model));
}

#[tokio::test]
async fn an_unpin_with_the_disk_off_outlasts_a_reboot() {
    let (mut node, model) = unpin_with_a_tier_off(Tier::Disk).await;
    node.caps[Tier::Disk as usize] = 0;
    node.reboot(node.open());
    node.caps = ALL_ON;
    assert!(!is_pinned(&node, &model), "the pin is back");
}

#[tokio::test]
async fn an_unpin_with_no_memory_tier_holds() {
    let (mut node, model) = (Node::new(ALL_ON), Model::new("a"));
    let cache = node.open();
    model.load(&cache).await;
    cache.manage().pin(model.digest()).unwrap();
    settle(&cache);
    drop(cache);
    node.caps = [0, 0, 2 * ONE];
    node.open().manage().unpin(model.digest()).unwrap();
    node.caps = ALL_ON;
    assert!(!is_pinned(&node, &model), "the pin is back");
}

#[tokio::test]
async fn a_later_pin_is_not_undone_by_that_note_even_if_the_clock_was_set_back() {
    for holds_its_time in [false, true] {
        let (node, model) = unpin_with_a_tier_off(Tier::Disk).await;
        let (notes, later) = (node.config().unpins_dir.unwrap(), SystemTime::now() + HOUR);
        if holds_its_time {
            tiers::unpins::LastingUnpins(Some(notes)).record(model.digest(), Some(later)).unwrap();
        } else {
            std::fs::File::create(notes.join(model.digest().to_string()))
                .unwrap()
                .set_modified(later)
                .unwrap();
        }
        let cache = node.open();
        cache.manage().pin(model.digest()).unwrap();
        assert!(model.status(&node.reboot(cache)).unwrap().pinned, "holds its time: {holds_its_time}");
    }
}

/// With the folders of its copies, in memory and on disk. No agent runs.
async fn pinned() -> (Node, Model, [PathBuf; 2]) {
    let (node, model) = (Node::new([0, ONE, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    let in_memory = model.load(&cache).await.dir.canonicalize().unwrap().parent().unwrap().to_owned();
    settle(&cache);
    cache.manage().pin(model.digest()).unwrap();
    drop(cache);
    let mut on_disk = walk(node.disk.path()).into_iter().filter(|it| it.ends_with("pinned"));
    let on_disk = on_disk.next().unwrap().parent().unwrap().to_owned();
    (node, model, [in_memory, on_disk])
}

fn walk(dir: &std::path::Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { walk(&path) } else { vec![path] }).collect()
}

fn unpin_as_an_earlier_build(folders: &[PathBuf]) {
    for folder in folders {
        std::fs::remove_file(folder.join("pinned")).unwrap();
        // The kernel's stamps are coarse, and no real restart takes less than their tick.
        std::fs::File::open(folder).unwrap().set_modified(std::time::SystemTime::now()).unwrap();
    }
}

#[tokio::test]
async fn an_unpin_by_an_earlier_build_outlasts_an_upgrade() {
    let (node, model, folders) = pinned().await;
    unpin_as_an_earlier_build(&folders);
    assert!(!is_pinned(&node, &model), "the pin is back");
    assert!(!model.status(&node.reboot(node.open())).unwrap().pinned);
}

#[tokio::test]
async fn no_pin_is_dropped_for_a_file_that_one_copy_lacks_or_that_was_never_written() {
    let (node, model, folders) = pinned().await;
    unpin_as_an_earlier_build(&folders[..1]);
    assert!(is_pinned(&node, &model));
    unpin_as_an_earlier_build(&folders);
    folders.iter().for_each(|it| std::fs::remove_file(it.join("pinned.witness")).unwrap());
    assert!(is_pinned(&node, &model));
}

#[tokio::test]
async fn nor_is_one_that_was_made_after_an_earlier_builds_unpin() {
    let (mut node, model, folders) = pinned().await;
    unpin_as_an_earlier_build(&folders);
    node.caps[Tier::Disk as usize] = 0;
    node.open().manage().pin(model.digest()).unwrap();
    node.caps[Tier::Disk as usize] = 2 * ONE;
    assert!(model.status(&node.reboot(node.open())).unwrap().pinned);
}

#[tokio::test]
async fn an_unpin_and_an_eviction_by_an_earlier_build_outlast_an_upgrade() {
    let (node, model, folders) = pinned().await;
    folders.iter().for_each(|folder| std::fs::remove_dir_all(folder).unwrap());
    let cache = node.open();
    let is_pinned = model.status(&cache).is_some_and(|it| it.pinned);
    chainload_abilities::known_bug("L5b", "the pin is back", || assert!(!is_pinned, "the pin is back"));
}

#[tokio::test]
async fn an_unpin_that_cannot_be_noted_fails_and_holds_once_it_is_repeated() {
    for is_cached in [true, false] {
        let (mut node, model) = (Node::new(ALL_ON), Model::new("a"));
        let cache = node.open();
        model.load(&cache).await;
        cache.manage().pin(model.digest()).unwrap();
        settle(&cache);
        drop(cache);
        node.caps[Tier::Disk as usize] = 0;
        let (cache, notes) = (node.open(), node.config().unpins_dir.unwrap());
        std::fs::write(&notes, "not a folder").unwrap();
        let failure = cache.manage().unpin(model.digest()).unwrap_err();
        assert!(failure.to_string().contains("--state-dir"), "{failure}");
        std::fs::remove_file(notes).unwrap();
        if !is_cached {
            cache.manage().evict(model.digest()).unwrap();
        }
        assert_eq!(cache.manage().unpin(model.digest()).is_ok(), is_cached);
        node.reboot(cache);
        node.caps = ALL_ON;
        let pinned = model.status(&node.open()).map(|it| it.pinned);
        assert_eq!(pinned, is_cached.then_some(false), "the pin or the copy is back");
    }
}

/// Even an older one would undo it, if the tier that has its time were away.
#[tokio::test]
async fn a_pin_fails_while_the_note_of_an_unpin_cannot_be_removed() {
    for time in [SystemTime::now() + HOUR, SystemTime::now()] {
        let (node, model) = unpin_with_a_tier_off(Tier::Disk).await;
        let note = node.config().unpins_dir.unwrap().join(model.digest().to_string());
        std::fs::remove_file(&note).and_then(|()| std::fs::create_dir(&note)).unwrap();
        std::fs::File::open(&note).unwrap().set_modified(time).unwrap();
        let manager = node.open().manage();
        let failure = manager.pin(model.digest()).unwrap_err();
        assert!(failure.to_string().contains("--state-dir"), "{failure}");
        std::fs::remove_dir(note).unwrap();
        manager.pin(model.digest()).unwrap();
    }
}

#[tokio::test]
async fn an_unpin_with_one_memory_tier_off_outlasts_a_start_with_only_that_one() {
    let (mut node, model) = (Node::new([ONE, ONE, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    model.load(&cache).await;
    cache.manage().pin(model.digest()).unwrap();
    settle(&cache);
    drop(cache);
    node.caps = [0, ONE, 2 * ONE];
    node.open().manage().unpin(model.digest()).unwrap();
    node.caps = [ONE, 0, 2 * ONE];
    assert!(!model.status(&node.open()).unwrap().pinned);
}

#[tokio::test]
async fn a_version_that_was_evicted_while_a_tier_was_off_stays_away_until_it_is_loaded_again() {
    for off in [Tier::Accel, Tier::Disk] {
        let (mut node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
        let (cache, caps) = (node.open(), node.caps);
        model.load(&cache).await;
        settle(&cache);
        drop(cache);
        node.caps[off as usize] = 0;
        node.open().manage().evict(model.digest()).unwrap();

        node.caps = caps;
        let cache = node.open();
        assert!(model.status(&cache).is_none(), "with {off} off");
        settle(&cache);
        model.load(&cache).await;
        assert_eq!(model.check_served(&node.reboot(cache)), 16);
    }
}

#[tokio::test]
async fn unpins_of_made_up_digests_are_refused_once_the_notes_are_many() {
    let (node, model) = (Node::new([0, 4 * HALF, 0]), Model::new("a"));
    let (cache, notes) = (node.open(), node.config().unpins_dir.unwrap());
    let made_up = |number: usize| chainload_model::Digest::of(&number.to_le_bytes());
    let unpin = |digest| cache.manage().unpin(digest);
    assert!(matches!(unpin(made_up(0)), Err(ManageError::NotCached)));
    (1..tiers::unpins::MAX_NOTES)
        .for_each(|it| std::fs::write(notes.join(made_up(it).to_string()), "").unwrap());
    assert!(matches!(unpin(made_up(usize::MAX)), Err(ManageError::StateFails(..))));
    assert!(matches!(unpin(made_up(0)), Err(ManageError::NotCached)));
    model.load(&cache).await;
    unpin(model.digest()).unwrap();
    assert_eq!(std::fs::read_dir(notes).unwrap().count(), tiers::unpins::MAX_NOTES + 1);
}

#[tokio::test]
async fn a_note_of_an_eviction_spares_a_copy_that_has_been_staged_or_pinned_since() {
    for pins in [false, true] {
        let (mut node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
        let cache = node.open();
        model.load(&cache).await;
        settle(&cache);
        drop(cache);
        node.caps[Tier::Disk as usize] = 0;
        node.open().manage().evict(model.digest()).unwrap();

        // An earlier build does not read the note.
        let [notes, unseen] = ["unpins/evicted-disk", "unseen"].map(|it| node.disk.path().join(it));
        std::fs::rename(&notes, &unseen).unwrap();
        node.caps[Tier::Disk as usize] = 2 * ONE;
        let cache = node.open();
        if pins {
            cache.manage().pin(model.digest()).unwrap();
        } else {
            super::review::stage(&cache, &model).await;
        }
        std::fs::rename(unseen, notes).unwrap();
        assert_eq!(model.check_served(&node.reboot(cache)), 16, "pinned: {pins}");
    }
}

#[tokio::test]
async fn old_notes_do_not_fail_the_unpin_of_a_version_that_the_node_lacks() {
    let node = Node::new([0, 4 * HALF, 0]);
    let (cache, notes) = (node.open(), node.config().unpins_dir.unwrap());
    let digest = |number: usize| chainload_model::Digest::of(&number.to_le_bytes());
    let fails = |number| matches!(cache.manage().unpin(digest(number)), Err(ManageError::StateFails(..)));
    assert!(!fails(0));
    (1..tiers::unpins::MAX_NOTES)
        .for_each(|it| std::fs::write(notes.join(digest(it).to_string()), "").unwrap());
    let fails = fails(usize::MAX);
    chainload_abilities::known_bug("S20", "the unpin fails", || assert!(!fails, "the unpin fails"));
}

#[tokio::test]
async fn an_eviction_that_cannot_be_noted_fails_or_holds() {
    let (mut node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    model.load(&cache).await;
    settle(&cache);
    drop(cache);
    node.caps[Tier::Disk as usize] = 0;
    let (cache, notes) = (node.open(), node.config().unpins_dir.unwrap());
    _ = std::fs::remove_dir_all(&notes);
    std::fs::write(&notes, "no folder").unwrap();
    let is_confirmed = cache.manage().evict(model.digest()).is_ok();
    drop(cache);
    std::fs::remove_file(notes).unwrap();
    node.caps[Tier::Disk as usize] = 2 * ONE;
    let is_back = is_confirmed && model.status(&node.open()).is_some();
    chainload_abilities::known_bug("L5f", "the copy is back", || assert!(!is_back, "the copy is back"));
}

#[tokio::test]
async fn a_note_that_is_restored_without_its_time_does_not_undo_a_later_pin() {
    let (node, model) = unpin_with_a_tier_off(Tier::Disk).await;
    let note = node.config().unpins_dir.unwrap().join(model.digest().to_string());
    let backup = std::fs::read(&note).unwrap();
    node.open().manage().pin(model.digest()).unwrap();
    // The kernel's stamps are coarse.
    std::thread::sleep(std::time::Duration::from_millis(20));
    std::fs::write(note, backup).unwrap();
    assert!(is_pinned(&node, &model), "the pin is lost");
}

/// That build's `pin` only opens the file that the `unpin` did not reach.
#[tokio::test]
async fn a_pin_that_an_earlier_build_made_again_outlasts_an_upgrade() {
    let (mut node, model, [_, on_disk]) = pinned().await;
    node.reboot(node.open());
    node.caps[Tier::Disk as usize] = 0;
    node.open().manage().unpin(model.digest()).unwrap();
    node.caps[Tier::Disk as usize] = 2 * ONE;
    std::fs::File::options().write(true).open(on_disk.join("pinned")).unwrap();
    let is_pinned = is_pinned(&node, &model);
    chainload_abilities::known_bug("L5b", "the pin is lost", || assert!(is_pinned, "the pin is lost"));
}
