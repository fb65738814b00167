use std::{
    fs::{self, File},
    io::Read,
    process::{Child, Command, Stdio},
};

use rustix::process::{Pid, Signal, kill_process};

use super::rig::*;
use crate::*;

fn sleeper(stdin: impl Into<Stdio>) -> Child {
    Command::new("sleep").arg("600").stdin(stdin).spawn().unwrap()
}

#[tokio::test]
async fn a_lease_outlives_the_agent_and_evict_names_its_holder() {
    let (node, [a, b]) = (Node::new([ONE, 0, 0]), ["a", "b"].map(Model::new));
    let reader = a.load(&node.open()).await;
    let cache = node.open();
    let Err(ManageError::Leased(holders)) = cache.manage().evict(a.digest()) else { panic!("it is leased") };
    assert_eq!(holders.iter().map(|holder| holder.pid).collect::<Vec<_>>(), [std::process::id()]);
    assert_eq!(cache.manage().list()[0].holders, holders);

    let (admission, reason) = queue(&cache, b.request(Placement::Memory)).await;
    let expected = format!("270.3 kB of space, held by a@{} (leased)", a.digest().short());
    assert_eq!(reason.to_string(), expected);
    a.check(&reader.dir);
    drop(reader);
    b.finish(admission.await.unwrap()).await;
}

#[tokio::test]
async fn a_lease_holds_while_its_reader_is_frozen_and_ends_when_it_is_killed() {
    let (node, model) = (Node::new([ONE, 0, 0]), Model::new("a"));
    let cache = node.open();
    let lease = File::open(model.load(&cache).await.dir.with_file_name("lease")).unwrap();
    lease.lock_shared().unwrap();
    let mut reader = sleeper(lease);
    kill_process(Pid::from_child(&reader), Signal::STOP).unwrap();
    let refused = cache.manage().evict(model.digest());
    reader.kill().unwrap();
    reader.wait().unwrap();
    assert!(matches!(refused, Err(ManageError::Leased(_))));
    wait_until(|| cache.manage().evict(model.digest()).is_ok());
}

#[tokio::test]
async fn a_tie_of_an_earlier_release_holds_for_as_long_as_its_keeper_locks_it() {
    let (node, model) = (Node::new([ONE, 0, 0]), Model::new("a"));
    let folder = model.load(&node.open()).await.dir.with_file_name("");
    let tie = File::create(folder.join(format!("tied-{}-0", std::process::id()))).unwrap();
    tie.lock().unwrap();
    let cache = node.open();
    let Err(ManageError::Leased(holders)) = cache.manage().evict(model.digest()) else {
        panic!("it is tied")
    };
    assert_eq!(holders[0].pid, std::process::id());
    tie.unlock().unwrap();
    cache.manage().evict(model.digest()).unwrap();
}

#[tokio::test]
async fn a_file_kept_past_its_lease_keeps_its_bytes() {
    let (node, [a, b]) = (Node::new([ONE, 0, 0]), ["a", "b"].map(Model::new));
    let cache = node.open();
    let mut file = File::open(a.load(&cache).await.dir.join(&a.manifest.files()[0].path)).unwrap();
    b.load(&cache).await;
    assert_eq!(a.status(&cache), None);
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes).unwrap();
    assert!(bytes == a.files[0]);
}

#[tokio::test]
async fn a_leased_folder_that_a_new_agent_cannot_read_is_counted_and_left_alone() {
    let (node, model) = (Node::new([ONE, 0, 0]), Model::new("a"));
    let reader = model.load(&node.open()).await;
    fs::write(reader.dir.with_file_name("record"), "chainload replica 2\n").unwrap();
    let cache = node.open();
    assert!(cache.manage().list().is_empty());
    node.check_ledger(&cache);
    model.check(&reader.dir);
    drop(reader);
    node.check_nothing_leaked(&cache);
}

#[tokio::test]
async fn a_pin_survives_a_reboot_and_holds_until_unpinned() {
    let (node, [a, b]) = (Node::new([ONE, 0, 3 * ONE]), ["a", "b"].map(Model::new));
    let cache = node.open();
    assert!(matches!(cache.manage().pin(a.digest()), Err(ManageError::NotCached)));
    a.load(&cache).await;
    cache.manage().pin(a.digest()).unwrap();
    let cache = node.reboot(cache);
    a.load(&cache).await;
    assert!(matches!(cache.manage().evict(a.digest()), Err(ManageError::Pinned)));
    let (admission, reason) = queue(&cache, b.request(Placement::Memory)).await;
    assert!(reason.to_string().ends_with("(pinned)"), "{reason}");
    cache.manage().unpin(a.digest()).unwrap();
    b.finish(admission.await.unwrap()).await;
}

#[tokio::test]
async fn a_pin_outlasts_the_replica_that_it_was_made_for() {
    let (node, model) = (Node::new([ONE, ONE, 0]), Model::new("a"));
    let cache = node.open();
    model.load_in(&cache, Placement::Only(Tier::Ram)).await;
    let first = cache.ledger().versions[&model.digest()].replicas().remove(0).home().shown();
    cache.manage().pin(model.digest()).unwrap();
    model.load_in(&cache, ACCEL).await;
    settle(&cache);
    assert!(!first.exists());
    drop(cache);
    assert!(model.status(&node.open()).unwrap().pinned);
}

#[tokio::test]
async fn leases_are_swept_less_often_the_more_there_are_but_the_dead_never_pile_up() {
    let (node, model) = (Node::new([ONE, 0, 0]), Model::new("a"));
    let fill = model.admit(&node.open()).await;
    let live = [(); 100].map(|()| fill.offer_lease(None).unwrap());
    let count = || fs::read_dir(live[0].path.parent().unwrap()).unwrap().count();
    let counts = Vec::from_iter((0..500).map(|_| (fill.offer_lease(None).unwrap(), count()).1));
    let sweeps = counts.windows(2).filter(|pair| pair[1] <= pair[0]).count();
    assert!((4..=6).contains(&sweeps), "{sweeps}");
}

#[tokio::test]
async fn looking_for_what_to_mend_does_not_clear_away_a_lease_that_is_being_offered() {
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let cache = node.open();
    let fill = model.admit(&cache).await;
    let offers = std::thread::spawn(move || {
        (0..20_000).for_each(|_| assert!(fill.offer_lease(None).unwrap().path.exists()));
    });
    while !offers.is_finished() {
        cache.leased_with_gaps();
    }
    offers.join().unwrap();
}

#[tokio::test]
async fn a_holder_is_named_only_while_its_lock_is_held_and_is_said_to_have_exited() {
    let (node, model) = (Node::new([ONE, 0, 0]), Model::new("a"));
    let (cache, mut readers) = (node.open(), [(); 2].map(|()| sleeper(Stdio::null())));
    let fill = model.admit(&cache).await;
    let [kept, released] = readers.each_ref().map(|reader| {
        let offer = fill.offer_lease(Some(reader.id())).unwrap();
        let lease = File::open(&offer.path).unwrap();
        lease.lock_shared().unwrap();
        lease
    });
    let holders = || cache.manage().list().remove(0).holders;
    let (pid, both) = (readers[0].id(), holders());
    released.unlock().unwrap();
    let one = holders();
    for reader in &mut readers {
        reader.kill().and_then(|()| reader.wait()).unwrap();
    }
    assert_eq!((both.len(), one), (2, vec![Holder { pid, command: "sleep".into() }]));
    assert_eq!(holders(), [Holder { pid, command: "exited; another process has its lease".into() }]);
    kept.unlock().unwrap();
    assert_eq!(holders(), []);
}

#[tokio::test]
async fn naming_the_holders_neither_spoils_an_offer_nor_passes_for_a_lease() {
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let cache = node.open();
    let fill = model.admit(&cache).await;
    let replica = cache.ledger().versions[&model.digest()].replicas().remove(0);
    let offers = std::thread::spawn(move || {
        for _ in 0..20_000 {
            drop(fill.offer_lease(Some(std::process::id())).unwrap());
            assert!(!cache.has_readers());
        }
    });
    while !offers.is_finished() {
        replica.holders();
    }
    offers.join().unwrap();
}

#[tokio::test]
async fn a_weak_lease_has_no_flock_and_keeps_what_a_reader_has_open_but_not_what_the_agent_sends() {
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let cache = node.open();
    let reader = model.load(&cache).await;
    let opened = std::fs::File::open(&model.places(&reader.dir)[0]).unwrap();
    chainload_process::keeper_locks::weaken(&reader.lease).unwrap();
    let path = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&reader.lease));
    std::fs::File::open(path).unwrap().try_lock().unwrap();
    let _sending = cache.ledger().versions[&model.digest()].replicas()[0].extent(0).unwrap();
    assert!(cache.ledger().evict_version(model.digest()).is_err());
    drop(opened);
    assert!(cache.ledger().evict_version(model.digest()).unwrap());
    assert_eq!(cache.served().unwrap(), [model.digest()].into());
}
