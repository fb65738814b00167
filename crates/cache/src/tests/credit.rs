//! Loads that begin while their victims are still being unlinked.

use std::{
    cell::Cell,
    ops::Deref,
    sync::{Arc, mpsc},
};

use chainload_model::Part;
use parking_lot::Mutex;

use super::rig::*;
use crate::{
    ledger::{
        backend::{LeaseId, StoredReplica},
        contents::Contents,
        credit::Credit,
        entry::{Claim, Entry, Purpose},
        layout::Sizes,
    },
    space::Space,
    tiers::{
        files::{measure, remove_counting},
        removal::Removal,
        replica::Replica,
    },
    *,
};

const FILE: u64 = 4 * CHUNK as u64;

/// A victim whose unlinking the test does, by taking space from the first and dropping the second.
fn victim(cache: &Cache, bytes: u64) -> (Arc<Mutex<Space>>, mpsc::Sender<()>) {
    let (linked, (running, until)) = (Arc::new(Mutex::new(Space::only(Tier::Ram, bytes))), mpsc::channel());
    cache.ledger().removals.push(Removal::by_hand(linked.clone(), until));
    (linked, running)
}

fn write_what_fits(model: &Model, fill: &Fill) -> usize {
    let fits: Vec<_> = fill.missing().iter().filter(|&id| fill.slot(id).is_ok()).collect();
    model.write(fill, fits.iter().copied());
    fits.len()
}

#[tokio::test]
async fn a_load_fills_the_space_of_each_file_as_that_is_unlinked_and_nobody_else_gets_it() {
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let cache = node.open();
    let (linked, running) = victim(&cache, ONE);
    let mut admission = Box::pin(model.admit(&cache));
    assert!(poll_once(&mut admission).await.is_pending());

    *linked.lock() = Space::only(Tier::Ram, 3 * FILE);
    let fill = admission.await;
    let small = Model::sized("small", &[2 * CHUNK]);
    let _queued = queue(&cache, small.request(Placement::Memory)).await;
    for files_left in [3, 2, 1] {
        *linked.lock() = Space::only(Tier::Ram, files_left * FILE);
        assert_eq!(write_what_fits(&model, &fill), 4);
        assert!(node.occupied(Tier::Ram) + files_left * FILE <= ONE);
        node.check_ledger(&cache);
    }
    drop(running);
    model.finish(fill).await;
    node.check_ledger(&cache);
}

#[tokio::test]
async fn a_load_that_is_cancelled_on_credit_resumes_on_credit() {
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let cache = node.open();
    let (linked, _running) = victim(&cache, 3 * FILE);
    assert_eq!(write_what_fits(&model, &*model.admit(&cache).await), 4);
    assert_eq!(write_what_fits(&model, &*model.admit(&cache).await), 0);

    *linked.lock() = Space::only(Tier::Ram, FILE);
    let fill = model.admit(&cache).await;
    assert_eq!(write_what_fits(&model, &fill), 8);
    assert!(node.occupied(Tier::Ram) + FILE <= ONE);
    node.check_ledger(&cache);
}

/// Of a load that has written what it may, and ended. It can be dropped under the ledger's lock, as by another thread.
async fn last_claim(model: &Model, cache: &Cache) -> Arc<Claim<Replica>> {
    let fill = model.admit(cache).await;
    assert_eq!(write_what_fits(model, &fill), 4);
    let mut ledger = cache.ledger();
    ledger.versions.get_mut(&model.digest()).unwrap().entries[0].claim(Purpose::Reader, fill.asked())
}

#[tokio::test]
async fn a_copy_that_is_removed_in_debt_is_charged_only_what_it_was_given() {
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let cache = node.open();
    let _victim = victim(&cache, 3 * FILE);
    let claim = last_claim(&model, &cache).await;
    let open_files = claim.0.open_files.clone();
    let _holds_off_unlinking = open_files.visit().unwrap();
    let mut ledger = cache.ledger();
    drop(claim);
    assert_eq!(ledger.evict_version(model.digest()), Ok(true));
    drop(ledger);
    node.check_ledger(&cache);
}

#[tokio::test]
async fn credit_in_another_tier_does_not_cancel_a_debt() {
    let (node, model) = (Node::new([ONE, ONE, 0]), Model::new("a"));
    let cache = node.open();
    let _reader = Model::new("b").load_in(&cache, ACCEL).await;
    let _victim = victim(&cache, 3 * FILE);
    let claim = last_claim(&model, &cache).await;
    let (replica, none) = (&claim.0, Space::default());
    let sizes = Sizes::new(&model.manifest, replica.layout.granules);
    let mut credit =
        Credit::offer(&sizes, &replica.layout, [replica.layout.space, none], none, none).unwrap();
    credit.owed = Space::only(Tier::Accel, FILE);
    cache.ledger().regrow(replica.id, claim.part(), credit.owed, Some(credit));
    assert!(!cache.ledger().draw(replica, 4));
    node.check_ledger(&cache);
}

/// Each look at its leases is answered by the next bit, as when descriptors come and go.
struct Flickering(Contents, Cell<u8>);

impl Deref for Flickering {
    type Target = Contents;

    fn deref(&self) -> &Contents {
        &self.0
    }
}

impl StoredReplica for Flickering {
    type Removal = Removal;

    fn is_leased(&self) -> bool {
        self.1.replace(self.1.get() >> 1) & 1 == 1
    }

    fn lease_ids(&self) -> Vec<LeaseId> {
        unreachable!()
    }

    fn lease_ids_for(&self, _: &Part) -> Vec<LeaseId> {
        unreachable!()
    }

    fn end_leases(&self) -> bool {
        unreachable!()
    }

    fn is_deleted(&self) -> bool {
        false
    }

    fn measure(&self) -> Option<Space> {
        Some(Space::default())
    }

    fn close(&self) {}

    fn remove(&self, _: Space) -> Removal {
        unreachable!()
    }
}

#[test]
fn a_debt_lasts_as_long_as_the_right_to_write_however_the_leases_seem_to_change() {
    let (model, none, owed) = (Model::new("a"), Space::default(), Space::only(Tier::Ram, FILE));
    let sizes = Sizes::new(&model.manifest, Space([4096; 3]));
    let layout = sizes.all_in(Tier::Ram);
    for answers in 0..=u8::MAX {
        let contents = Contents::new(1, &model.name, model.manifest.clone(), layout.clone());
        let mut entry = Entry::new(Flickering(contents, answers.into()));
        entry.widen(&sizes.part, layout.space);
        entry.credit = Credit::offer(&sizes, &layout, [layout.space; 2], layout.space - owed, owed);
        entry.give_back_unused();
        let expected = if entry.may_write(0) { (layout.space, owed) } else { (none, none) };
        assert_eq!((entry.charge, entry.owed()), expected, "{answers:b}");
    }
}

#[test]
fn a_removal_gives_back_each_file_that_it_has_unlinked() {
    let node = Node::new([0, ONE, 0]);
    let (folder, left) = (node.memory.path().join("folder"), std::cell::RefCell::new(Vec::new()));
    std::fs::create_dir(&folder).unwrap();
    ["a", "b"].iter().for_each(|name| std::fs::write(folder.join(name), [1; CHUNK]).unwrap());
    remove_counting(&folder, &|bytes| left.borrow_mut().push((bytes, measure(&folder).unwrap()))).unwrap();
    assert_eq!(left.into_inner(), [(CHUNK as u64, CHUNK as u64), (CHUNK as u64, 0)]);
}

#[test]
fn a_file_with_two_names_is_given_back_with_the_last() {
    let node = Node::new([0, ONE, 0]);
    let (folder, freed) = (node.memory.path().join("folder"), std::cell::RefCell::new(Vec::new()));
    std::fs::create_dir(&folder).unwrap();
    std::fs::write(folder.join("a"), [1; CHUNK]).unwrap();
    std::fs::hard_link(folder.join("a"), folder.join("b")).unwrap();
    remove_counting(&folder, &|bytes| freed.borrow_mut().push(bytes)).unwrap();
    assert_eq!(freed.into_inner(), [0, CHUNK as u64]);
}

#[tokio::test]
async fn an_early_load_that_is_taken_up_beside_its_victim_is_in_debt_again() {
    let (node, model) = (Node::new([0, ONE, 0]), Model::new("a"));
    let cache = node.open();
    let fill = model.admit(&cache).await;
    model.write(&fill, 0..4);
    let linked = Arc::new(Mutex::new(Space::only(Tier::Ram, 3 * FILE)));
    let (running, until) = mpsc::channel();
    cache.ledger().take_up(Vec::new(), vec![Removal::by_hand(linked.clone(), until)], Vec::new());
    for (files_left, chunks) in [(3, 0), (2, 4), (1, 4)] {
        *linked.lock() = Space::only(Tier::Ram, files_left * FILE);
        assert_eq!(write_what_fits(&model, &fill), chunks);
        node.check_ledger(&cache);
    }
    drop(running);
    model.finish(fill).await;
}

#[tokio::test]
async fn a_copy_on_disk_that_is_evicted_during_its_sync_keeps_its_room_until_that_ends() {
    let (node, model) = (Node::new([0, ONE, 2 * ONE]), Model::new("a"));
    let cache = node.open();
    model.load(&cache).await;
    settle(&cache);
    let copy = cache.ledger().entries().find_map(|(_, it)| it.replica.on_disk.clone()).unwrap();
    let evict_meanwhile = |_: &std::fs::File| {
        assert_eq!(cache.ledger().evict_version(model.digest()), Ok(true));
        for _ in 0..100 {
            std::thread::sleep(std::time::Duration::from_millis(5));
            cache.ledger().refresh();
            assert!(cache.ledger().used()[Tier::Disk] >= 4 * FILE, "an open file counts as free");
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let may_hang = std::thread::Builder::new().name("cache-backup".into());
        may_hang.spawn_scoped(scope, || copy.flush_with(None, evict_meanwhile).unwrap()).unwrap();
    });
    node.check_nothing_leaked(&cache);
}
