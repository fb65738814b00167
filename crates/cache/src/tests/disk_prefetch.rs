//! A prefetch to disk, and those who want its version or its room.

use super::rig::*;
use crate::*;

fn to_disk(model: &Model) -> Request {
    Request { priority: Priority::Prefetch, ..model.request(Placement::Only(Tier::Disk)) }
}

#[tokio::test]
async fn a_prefetch_to_disk_that_has_yielded_stays_out_until_the_reader_is_in() {
    let (node, model) = (Node::new([ONE, 0, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    let prefetch = cache.admit(to_disk(&model), |_| {}).await.unwrap();
    let mut reader = Box::pin(model.admit(&cache));
    assert!(poll_once(&mut reader).await.is_pending());
    prefetch.preempted().await;
    drop(prefetch);

    let (again, _) = queue(&cache, to_disk(&model)).await;
    model.finish(reader.await).await;
    let prefetch = again.await.unwrap();
    prefetch.restore().await.unwrap();
    settle(&cache);
    assert_eq!(prefetch.seal().await.unwrap(), None);
}

#[tokio::test]
async fn a_reader_that_waits_for_a_lease_does_not_stop_a_prefetch_to_disk() {
    let (node, [leased, model]) = (Node::new([ONE, 0, 3 * ONE]), ["leased", "a"].map(Model::new));
    let cache = node.open();
    let lease = leased.load(&cache).await;
    let prefetch = cache.admit(to_disk(&model), |_| {}).await.unwrap();
    let (mut reader, _) = queue(&cache, model.request(Placement::Memory)).await;
    assert!(poll_once(&mut Box::pin(prefetch.preempted())).await.is_pending());
    drop(prefetch);
    let prefetch = cache.admit(to_disk(&model), |_| {}).await.unwrap();

    drop(lease);
    tokio::select! {
        _ = &mut reader => panic!("a version is loaded into one place at a time"),
        () = prefetch.preempted() => drop(prefetch),
    }
    model.finish(reader.await.unwrap()).await;
}

#[tokio::test]
async fn a_version_that_catches_up_displaces_what_is_idle_but_not_what_was_staged() {
    let (node, [served, staged, idle]) =
        (Node::new([3 * ONE, 0, 5 * ONE / 2]), ["served", "staged", "idle"].map(Model::new));
    let cache = node.open();
    let on_disk = || {
        for _ in 0..2 {
            cache.tidy();
            settle(&cache);
        }
        let ledger = cache.ledger();
        [&served, &staged, &idle]
            .map(|it| ledger.versions.get(&it.digest()).is_some_and(|it| it.on_disk().is_some()))
    };
    let _reader = served.load(&cache).await;
    idle.load(&cache).await;
    cache.manage().pin(idle.digest()).unwrap();
    assert_eq!(on_disk(), [true, false, true]);

    let prefetch = cache.admit(to_disk(&staged), |_| {}).await.unwrap();
    staged.write(&prefetch, prefetch.missing().iter());
    prefetch.seal().await.unwrap();
    drop(prefetch);
    assert_eq!(on_disk(), [false, true, true]);

    // The policy would now rather lose the staged one.
    let model = idle.status(&cache).unwrap().model;
    (0..3).for_each(|_| cache.ledger().policy.handle_use(&model));
    cache.manage().unpin(idle.digest()).unwrap();
    assert_eq!(on_disk(), [true, true, false]);
}

#[tokio::test]
async fn neither_a_restart_nor_a_reader_of_a_cached_version_displaces_what_was_staged() {
    let (node, [served, staged]) =
        (Node::new([3 * ONE, 0, 3 * ONE / 2]), ["served", "staged"].map(Model::new));
    let cache = node.open();
    let _reader = served.load(&cache).await;
    settle(&cache);
    let prefetch = cache.admit(to_disk(&staged), |_| {}).await.unwrap();
    staged.write(&prefetch, prefetch.missing().iter());
    prefetch.seal().await.unwrap();
    drop((prefetch, cache));

    let cache = node.open();
    let is_staged = || {
        for _ in 0..2 {
            settle(&cache);
            cache.tidy();
        }
        staged.tiers(&cache) == [Tier::Disk]
    };
    assert!(is_staged(), "after a restart");
    served.load(&cache).await;
    assert!(is_staged(), "after another reader");
}

#[tokio::test]
async fn idle_versions_do_not_take_turns_on_the_disk_at_each_restart() {
    let (node, [earlier, later]) = (Node::new([3 * ONE, 0, 3 * ONE / 2]), ["a", "b"].map(Model::new));
    let cache = node.open();
    for model in [&earlier, &later] {
        model.load(&cache).await;
        settle(&cache);
    }
    drop(cache);
    let cache = node.open();
    settle(&cache);
    assert_eq!([&earlier, &later].map(|it| it.tiers(&cache).contains(&Tier::Disk)), [false, true]);
}

#[tokio::test]
async fn a_restart_displaces_nothing_for_a_pinned_version_that_nobody_is_finishing() {
    let (node, [part, whole]) = (Node::new([3 * ONE, 0, ONE]), ["a", "b"].map(Model::new));
    let cache = node.open();
    part.write(&*part.admit(&cache).await, 0..5);
    settle(&cache);
    whole.load(&cache).await;
    settle(&cache);
    cache.manage().pin(part.digest()).unwrap();
    assert!(whole.tiers(&cache).contains(&Tier::Disk) && part.tiers(&cache) == [Tier::Accel]);
    drop(cache);
    let cache = node.open();
    settle(&cache);
    assert!(whole.tiers(&cache).contains(&Tier::Disk));
}

#[tokio::test]
async fn a_staged_copy_is_kept_for_a_day_or_while_its_rollout_lasts_and_no_longer() {
    let (node, [served, staged]) =
        (Node::new([3 * ONE, 0, 3 * ONE / 2]), ["served", "staged"].map(Model::new));
    let cache = node.open();
    let _reader = served.load(&cache).await;
    settle(&cache);
    let prefetch = cache.admit(to_disk(&staged), |_| {}).await.unwrap();
    staged.write(&prefetch, prefetch.missing().iter());
    prefetch.seal().await.unwrap();
    drop(prefetch);
    let is_staged_after = |seconds| {
        (0..seconds).for_each(|_| cache.tidy());
        settle(&cache);
        staged.tiers(&cache) == [Tier::Disk]
    };
    let leave = |seconds| {
        let mut ledger = cache.ledger();
        std::mem::replace(
            &mut ledger.versions.get_mut(&staged.digest()).unwrap().entries[0].staged_seconds_left,
            seconds,
        )
    };
    assert_eq!(leave(5), 24 * 3600);
    cache.keep_staged(staged.digest());
    assert!(is_staged_after(20));
    leave(5);
    assert!(!is_staged_after(20));
    assert!(served.tiers(&cache).contains(&Tier::Disk));
}

#[tokio::test]
async fn part_of_a_version_that_leaves_memory_displaces_no_staged_copy() {
    let (node, [part, b, c]) = (Node::new([ONE, 0, 2 * ONE]), ["a", "b", "c"].map(Model::new));
    let cache = node.open();
    part.write(&*part.admit(&cache).await, 0..8);
    settle(&cache);
    for model in [&b, &c] {
        super::review::stage(&cache, model).await;
    }
    assert_eq!(part.tiers(&cache), [Tier::Accel]);
    b.load(&cache).await;
    settle(&cache);
    assert_eq!(c.check_served(&cache), 16);
}

#[tokio::test]
async fn a_load_that_a_prefetch_has_left_keeps_no_other_version_off_the_disk() {
    let (node, [idle, stuck, served]) =
        (Node::new([3 * ONE, 0, 5 * ONE / 2]), ["idle", "stuck", "served"].map(Model::new));
    let cache = node.open();
    idle.load(&cache).await;
    settle(&cache);
    let fill = stuck.admit(&cache).await;
    fill.restore().await.unwrap();
    wait_until(|| stuck.tiers(&cache).contains(&Tier::Disk));
    let prefetch = Request { priority: Priority::Prefetch, ..stuck.request(Placement::Memory) };
    drop(cache.admit(prefetch, |_| {}).await.unwrap());
    let _reader = served.load(&cache).await;
    super::review::tidy_until(&cache, || super::review::is_on_disk(&cache, &served));
}

#[tokio::test]
async fn a_backups_victim_does_not_take_back_the_room_that_it_has_left() {
    let (node, [idle, served]) = (Node::new([2 * ONE, 0, ONE]), ["idle", "served"].map(Model::new));
    let cache = node.open();
    idle.load(&cache).await;
    settle(&cache);
    let _reader = served.load(&cache).await;
    settle(&cache);
    // As things are while the backup's thread sleeps, between the eviction and its next look.
    let copy = cache.ledger().versions[&served.digest()].on_disk().unwrap().replica.id;
    assert!(cache.ledger().evict(copy, ledger::need::Asker::Operator));
    settle(&cache);
    cache.ledger().versions.get_mut(&served.digest()).unwrap().backup = ledger::version::Backup::Running;
    cache.tidy();
    wait_until(|| cache.ledger().versions[&idle.digest()].backup != ledger::version::Backup::Running);
    assert_eq!(idle.tiers(&cache), [Tier::Accel]);
}

#[tokio::test]
async fn no_eviction_waits_for_a_disk_that_is_known_to_hang() {
    let (node, [a, b]) = (Node::new([ONE, 0, ONE / 2]), ["a", "b"].map(Model::new));
    let cache = node.open();
    a.load(&cache).await;
    settle(&cache);
    let (_until, hang) = std::sync::mpsc::channel::<()>();
    let helper = &mut disk::DiskThread::with_timeout(std::time::Duration::from_millis(10));
    assert!(cache.manage().disk.ask_through(helper, move || hang.recv()).is_none());
    cache.ledger().versions.get_mut(&a.digest()).unwrap().backup = ledger::version::Backup::Running;
    let first_wait = |_: &WaitingFor| assert!(!cache.is_in_memory(a.digest()), "it waits for the disk");
    cache.admit(b.request(Placement::Memory), first_wait).await.unwrap();
}
