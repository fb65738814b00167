//! A restart with a tier turned off.

use super::rig::*;
use crate::*;

/// Room for half of a model, and for a smaller one.
const HALF: u64 = 11 * CHUNK as u64;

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
    for (off, caps) in [(Tier::Accel, [ONE, 0, 2 * ONE]), (Tier::Ram, [0, ONE, 2 * ONE])] {
        let (mut node, model) = (Node::new(caps), Model::new("a"));
        let cache = node.open();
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
