//! What is needed stays, and no load waits for room that is needed less.

use std::{io, sync::Arc, time::Duration};

use super::{
    parts::{FILE, PartReader, model, part, room},
    rig::*,
};
use crate::{policy::Policy, *};

pub const DISK: Placement = Placement::Only(Tier::Disk);

pub fn to(placement: Placement, request: Request) -> Request {
    Request { placement, ..request }
}

pub fn prefetch(request: Request) -> Request {
    Request { priority: Priority::Prefetch, ..request }
}

pub fn rank<'a>(cache: &Cache, highest_first: impl IntoIterator<Item = &'a Request>) {
    cache.rank_prefetches(highest_first.into_iter().map(|it| Prefetch {
        version: it.manifest.digest(),
        placement: it.placement,
        part: it.part.clone(),
        is_pinned: false,
    }));
}

pub fn holds(cache: &Cache, request: &Request) -> bool {
    cache.holds(request.manifest.digest(), request.part.as_ref().unwrap(), request.placement)
}

/// Returns how many chunks it had to fetch.
pub async fn complete(model: &Model, fill: &Fill) -> u64 {
    fill.restore().await.unwrap();
    let missing = fill.missing();
    model.write(fill, missing.iter());
    fill.seal().await.unwrap();
    missing.len()
}

async fn load(cache: &Cache, model: &Model, request: &Request) -> u64 {
    let fill = cache.admit(Request { no_wait: true, ..request.clone() }, |_| {}).await.unwrap();
    let fetched = complete(model, &fill).await;
    drop(fill);
    settle(cache);
    fetched
}

/// Its file system is full after a few chunks.
pub fn run_out(cache: &Cache, model: &Model, fill: Arc<Fill>) {
    model.write(&fill, fill.missing().iter().skip(1).take(6));
    let ledger = cache.ledger();
    let filled = ledger.versions[&model.digest()].in_memory().filter(|it| it.is_loading());
    filled.for_each(|it| it.replica.handle_write_error(&io::ErrorKind::StorageFull.into()));
}

pub fn difference_of(model: &Model, files: usize) -> Model {
    let name = chainload_model::DifferenceName { of: model.digest(), number: 1 };
    Model::sized(&name.to_string(), &vec![FILE; files])
}

pub async fn admit_difference(cache: &Cache, difference: &Model) -> Option<Arc<Fill>> {
    cache.admit_difference(difference.name.clone(), difference.manifest.clone(), Priority::Reader).await
}

#[tokio::test]
async fn a_plain_reader_displaces_nothing_that_is_staged_on_disk_or_in_the_accelerator() {
    for placement in [DISK, ACCEL] {
        let (node, staged, other) = (Node::new([room(4), room(9), room(4)]), model("a"), model("b"));
        let (cache, request) = (node.open(), prefetch(to(placement, part(&staged, 0..3, &[]))));
        rank(&cache, [&request]);
        load(&cache, &staged, &request).await;
        load(&cache, &other, &part(&other, 0..3, &[])).await;
        assert!(holds(&cache, &request), "{placement:?}");
    }
}

#[tokio::test]
async fn the_source_of_a_promotion_is_not_trimmed() {
    let (node, a, b) = (Node::new([room(4), room(4), 0]), model("a"), model("b"));
    let cache = node.open();
    load(&cache, &a, &to(Placement::Only(Tier::Ram), part(&a, 0..4, &[]))).await;
    let promotion = cache.admit(to(ACCEL, part(&a, 0..4, &[])), |_| {}).await.unwrap();
    let _queued = queue(&cache, part(&b, 0..3, &[])).await;
    assert_eq!(complete(&a, &promotion).await, 0);
}

#[tokio::test]
async fn a_load_that_runs_out_of_memory_gives_back_what_it_took_and_no_more() {
    for is_pinned in [true, false] {
        let (node, a) = (Node::new([0, room(9), 0]), model("a"));
        let cache = node.open();
        load(&cache, &a, &part(&a, [0], &[])).await;
        is_pinned.then(|| cache.manage().pin(a.digest()).unwrap());
        run_out(&cache, &a, cache.admit(part(&a, 0..5, &[]), |_| {}).await.unwrap());
        settle(&cache);
        assert_eq!(cache.held(a.digest()), (0..4).collect());
        wait_until(|| cache.manage().usage()[0].used_bytes <= room(1));
    }
}

#[tokio::test]
async fn a_pinned_copy_stays_though_it_cannot_be_written() {
    let (node, a) = (Node::new([0, room(9), 0]), model("a"));
    let (cache, request) = (node.open(), part(&a, [0], &[]));
    load(&cache, &a, &request).await;
    cache.manage().pin(a.digest()).unwrap();
    let replica = cache.ledger().versions[&a.digest()].replicas().remove(0);
    replica.handle_write_error(&io::ErrorKind::PermissionDenied.into());
    settle(&cache);
    assert!(holds(&cache, &request));
}

#[tokio::test]
async fn a_restart_moves_no_file_between_copies_of_different_parts() {
    let (node, a) = (Node::new([room(5), room(4), 0]), model("a"));
    let (cache, requests) = (node.open(), [to(ACCEL, part(&a, [9], &[])), part(&a, 0..6, &[])]);
    for request in &requests {
        load(&cache, &a, request).await;
        cache.manage().pin(a.digest()).unwrap();
    }
    drop(cache);
    let cache = node.open();
    assert!(requests.iter().all(|it| holds(&cache, it)));
}

#[tokio::test]
async fn a_part_stays_in_the_accelerator_though_ram_has_more() {
    let (node, a) = (Node::new([room(2), room(12), 0]), model("a"));
    let (cache, request) = (node.open(), to(ACCEL, part(&a, [0], &[])));
    load(&cache, &a, &request).await;
    load(&cache, &a, &part(&a, 0..12, &[])).await;
    assert!(holds(&cache, &request));
}

#[tokio::test]
async fn an_older_rollout_of_a_part_spares_a_newer_one_of_the_same_version() {
    let (node, a) = (Node::new([room(3), room(3), 0]), model("a"));
    let (newer, older) = (prefetch(part(&a, 0..6, &[])), prefetch(to(ACCEL, part(&a, [0, 5], &[]))));
    let cache = node.open();
    rank(&cache, [&newer, &older]);
    load(&cache, &a, &newer).await;
    let _queued = queue(&cache, older).await;
    assert!(holds(&cache, &newer));
}

#[tokio::test]
async fn a_spread_version_gives_any_file_to_the_accelerator_with_no_fetch() {
    // With no room for its bookkeeping, the copy of one file displaces two.
    for (file, bookkeeping, kept) in [(0, 0, 24), (5, 2 * 4096, 20), (5, 0, 16)] {
        let (node, a) = (Node::new([room(3) + bookkeeping, room(3), 0]), model("a"));
        let cache = node.open();
        load(&cache, &a, &part(&a, 0..6, &[])).await;
        assert_eq!(load(&cache, &a, &to(ACCEL, part(&a, [file], &[]))).await, 0);
        assert_eq!(cache.held(a.digest()).len(), kept);
    }
}

#[tokio::test]
async fn a_difference_that_is_resumed_evicts_no_version() {
    let (node, a) = (Node::new([0, room(5), 0]), model("a"));
    let (cache, difference, request) = (node.open(), difference_of(&a, 4), part(&a, 0..3, &[]));
    difference.write(&admit_difference(&cache, &difference).await.unwrap(), [0]);
    load(&cache, &a, &request).await;
    assert!(admit_difference(&cache, &difference).await.is_none() && holds(&cache, &request));
}

#[test]
fn after_a_rollback_the_newer_version_goes_first() {
    let [good, bad] =
        ["good", "bad"].map(|it| Request { name: "m".into(), ..model(it).request(ACCEL) }.model());
    let mut policy = policy::ReuseGap::default();
    [&good, &bad, &good].into_iter().for_each(|it| policy.handle_use(it));
    assert!(policy.worth(bad.digest) < policy.worth(good.digest));
}

#[tokio::test]
async fn a_load_that_only_its_own_pin_or_lease_keeps_out_is_refused() {
    for has_lease in [false, true] {
        let (node, a) = (Node::new([room(3), room(3), 0]), model("a"));
        let cache = node.open();
        let _reader =
            Some(PartReader::load(&cache, &a, part(&a, [0, 1, 9], &[])).await).filter(|_| has_lease);
        (!has_lease).then(|| cache.manage().pin(a.digest()).unwrap());
        let outcome = cache.admit(Request { has_lease, no_wait: true, ..part(&a, 0..6, &[]) }, |_| {}).await;
        assert!(matches!(outcome, Err(AdmitError::NeverFits { .. })));
    }
}

#[tokio::test]
async fn idle_files_beside_a_lease_make_way_for_a_wider_part_that_has_them_too() {
    let (node, a) = (Node::new([room(4), room(3), 0]), model("a"));
    let cache = node.open();
    let reader = PartReader::load(&cache, &a, part(&a, [0], &[])).await;
    load(&cache, &a, &part(&a, 1..4, &[])).await;
    assert_eq!(load(&cache, &a, &part(&a, 1..6, &[])).await, 16);
    reader.check();
}

#[tokio::test]
async fn a_prefetch_yields_to_a_reader_though_its_version_has_a_lease_or_a_pin() {
    for has_lease in [true, false] {
        let (node, a, b) = (Node::new([0, room(6), 0]), model("a"), model("b"));
        let cache = node.open();
        let _reader = Some(PartReader::load(&cache, &a, part(&a, [0], &[])).await).filter(|_| has_lease);
        (!has_lease).then(|| cache.manage().pin(a.digest()).unwrap());
        let stalled = cache.admit(prefetch(part(&a, 0..6, &[])), |_| {}).await.unwrap();
        let request = part(&b, 0..4, &[]);
        tokio::join!(async move { stalled.preempted().await }, load(&cache, &b, &request));
        assert!(holds(&cache, &part(&a, [0], &[])));
    }
}

#[tokio::test]
async fn a_lasting_lease_on_one_file_stops_no_drain_of_the_others() {
    use decisions::{Decision, Ticket};
    let (node, a, b) = (Node::new([0, room(6), 0]), model("a"), model("b"));
    let (cache, small, large) = (node.open(), part(&a, [0], &[]), part(&a, 1..5, &[]));
    let _server = PartReader::load(&cache, &a, small.clone()).await;
    let poll =
        |ticket: &mut Ticket, at| ticket.poll(&mut cache.ledger(), Duration::from_secs(at), |_, _| false);
    let mut _job = PartReader::load(&cache, &a, large.clone()).await;
    let mut queued = Ticket::take(&mut cache.ledger(), vec![part(&b, 0..4, &[])]);
    for at in 0..4 {
        assert!(matches!(poll(&mut queued, at), Decision::Wait(_)));
        _job = PartReader::load(&cache, &a, large.clone()).await;
    }
    let [mut job, mut server] = [large, small].map(|it| Ticket::take(&mut cache.ledger(), vec![it]));
    assert!(matches!(poll(&mut job, 40), Decision::Wait(WaitingFor::Drain { .. })));
    assert!(matches!(poll(&mut server, 40), Decision::Enter(_)));
}

#[tokio::test]
async fn evict_takes_the_versions_difference_too() {
    let (node, a, b) = (Node::new([0, room(9), 0]), model("a"), model("b"));
    let (cache, differences) = (node.open(), [&a, &b].map(|it| difference_of(it, 1)));
    load(&cache, &a, &part(&a, [0], &[])).await;
    for difference in &differences {
        complete(difference, &admit_difference(&cache, difference).await.unwrap()).await;
    }
    cache.manage().evict(a.digest()).unwrap();
    assert_eq!(cache.differences(), [differences[1].digest()]);
}

#[tokio::test]
async fn evict_succeeds_beside_a_load_that_uses_the_difference_and_that_goes_afterwards() {
    let (node, a) = (Node::new([0, room(9), 0]), model("a"));
    let (cache, difference) = (node.open(), difference_of(&a, 1));
    load(&cache, &a, &part(&a, [0], &[])).await;
    let in_use = admit_difference(&cache, &difference).await.unwrap();
    complete(&difference, &in_use).await;
    cache.manage().evict(a.digest()).unwrap();
    assert_eq!(cache.differences(), [difference.digest()]);
    drop(in_use);
    cache.tidy();
    assert_eq!(cache.differences(), []);
}

#[tokio::test]
async fn an_early_reader_is_followed_to_its_own_copy_though_another_is_whole() {
    let (node, a) = (Node::new([room(4), room(4), 0]), model("a"));
    let (cache, request) = (node.open(), part(&a, 0..3, &[]));
    let failed = cache.admit(to(Placement::Only(Tier::Ram), request.clone()), |_| {}).await.unwrap();
    let _lease = failed.offer_lease(None).unwrap();
    drop(failed);
    load(&cache, &a, &to(ACCEL, request.clone())).await;
    let tier = cache.awaited_in(a.digest(), request.part.as_ref().unwrap()).unwrap();
    let resumed = cache.admit(to(Placement::Only(tier), request), |_| {}).await.unwrap();
    assert_eq!((resumed.tiers(), complete(&a, &resumed).await), (vec![Tier::Ram], 0));
}

/// One process leases two parts, beside either of which a third would fit.
async fn two_own_leases(cache: &Cache, model: &Model) -> Vec<Offer> {
    let mut leases = Vec::new();
    for files in [0..2, 2..4] {
        let fill = cache.admit(part(model, files, &[]), |_| {}).await.unwrap();
        complete(model, &fill).await;
        leases.push(fill.offer_lease(Some(std::process::id())).unwrap());
    }
    leases
}

async fn ask_beside_two_own_leases(has_lease: bool) -> AdmitError {
    let (node, a) = (Node::new([0, room(6), 0]), model("a"));
    let cache = node.open();
    let _leases = two_own_leases(&cache, &a).await;
    cache.admit(Request { has_lease, no_wait: true, ..part(&a, 4..7, &[]) }, |_| {}).await.err().unwrap()
}

#[tokio::test]
async fn a_load_that_its_readers_leases_keep_out_only_together_is_refused() {
    assert!(matches!(ask_beside_two_own_leases(true).await, AdmitError::NeverFits { .. }));
}

#[test]
fn so_is_one_whose_reader_does_not_say_that_it_has_leases() {
    chainload_abilities::known_bug("D7c", "it would have to wait", || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let error = runtime.block_on(ask_beside_two_own_leases(false));
        assert!(matches!(error, AdmitError::NeverFits { .. }), "{error}");
    });
}

#[tokio::test]
async fn two_parts_are_prefetched_to_disk_at_once_and_each_is_staged_by_its_own_sync() {
    let (node, a) = (Node::new([0, room(4), room(4)]), model("a"));
    let (cache, requests) = (node.open(), [0, 1].map(|file| prefetch(to(DISK, part(&a, [file], &[])))));
    let staged = || requests.each_ref().map(|it| holds(&cache, it));
    let first = cache.admit(requests[0].clone(), |_| {}).await.unwrap();
    let second = cache.admit(requests[1].clone(), |_| {}).await.unwrap();
    complete(&a, &first).await;
    a.write(&second, second.missing().iter());
    assert_eq!(staged(), [true, false]);
    second.seal().await.unwrap();
    assert_eq!(staged(), [true, true]);
}

#[tokio::test]
async fn a_tier_shows_a_chunk_once_and_all_of_a_version_only_if_one_copy_has_it() {
    let (node, a) = (Node::new([room(20), 0, 0]), model("a"));
    let cache = node.open();
    let shown_after = |files| {
        let (part, mut ledger) = (part(&a, files, &[]).part.unwrap(), cache.ledger());
        let sizes = ledger::layout::Sizes::of(&a.manifest, &part, ledger.tiers.granules);
        let copy = ledger.reserve("a", &sizes, sizes.all_in(Tier::Accel), None);
        let claim = copy.claim(ledger::entry::Purpose::Reader, &part);
        part.chunks().iter().for_each(|id| _ = claim.0.set_held(id, true));
        drop(ledger);
        (a.status(&cache).unwrap().tiers[0].1, claim)
    };
    let copies = [0..4, 2..6, 6..11].map(shown_after);
    assert_eq!(copies.map(|it| it.0 as usize), [4 * FILE, 6 * FILE, 11 * FILE - 1]);
}

/// The agent sees just what it sees in `so_is_one_whose_reader_does_not_say_that_it_has_leases`.
#[tokio::test]
async fn a_process_that_has_leases_for_others_is_queued_until_one_ends() {
    let (node, a) = (Node::new([0, room(6), 0]), model("a"));
    let cache = node.open();
    let mut leases = two_own_leases(&cache, &a).await;
    let (waiting, _) = queue(&cache, part(&a, 4..7, &[])).await;
    leases.pop();
    waiting.await.unwrap();
}

#[tokio::test]
async fn a_copy_in_the_accelerator_that_began_as_a_part_replaces_a_later_one_in_ram() {
    let (node, a) = (Node::new([room(14), room(14), 0]), model("a"));
    let (cache, busy) = (node.open(), Model::sized("busy", &[6 * FILE]));
    let lease = PartReader::load(&cache, &a, part(&a, [0], &[])).await;
    let reader = busy.load(&cache).await;
    load(&cache, &a, &a.request(Placement::Memory)).await;
    drop((lease, reader));
    assert_eq!(a.tiers(&cache), [Tier::Accel, Tier::Ram]);
    cache.manage().evict(busy.digest()).unwrap();
    load(&cache, &a, &prefetch(a.request(ACCEL))).await;
    assert_eq!(a.tiers(&cache), [Tier::Accel]);
}

#[tokio::test]
async fn idle_files_in_memory_keep_no_leased_part_off_the_disk() {
    for (earlier, is_late) in [(0..2, false), (0..4, false), (0..2, true), (0..4, true)] {
        let (node, [a, b]) = (Node::new([0, room(12), room(2)]), ["a", "b"].map(model));
        let (cache, request) = (node.open(), part(&a, 2..4, &[]));
        if is_late {
            load(&cache, &b, &part(&b, 0..2, &[])).await;
            cache.manage().pin(b.digest()).unwrap();
        }
        load(&cache, &a, &part(&a, earlier, &[])).await;
        let _reader = PartReader::load(&cache, &a, request.clone()).await;
        settle(&cache);
        _ = cache.manage().unpin(b.digest());
        for _ in 0..3 {
            cache.tidy();
            settle(&cache);
            assert!(holds(&cache, &to(DISK, request.clone())));
        }
        node.check_ledger(&cache);
    }
}

#[tokio::test]
#[expect(clippy::await_holding_lock, reason = "only a removal waits for it, on its own thread")]
async fn a_part_that_has_evicted_reaches_the_disk_though_its_lease_has_ended() {
    let (node, [a, b]) = (Node::new([0, room(12), room(3)]), ["a", "b"].map(model));
    let (cache, request, other) = (node.open(), part(&a, 0..2, &[]), to(DISK, part(&b, 0..2, &[])));
    load(&cache, &b, &part(&b, 0..2, &[])).await;
    load(&cache, &a, &part(&a, 0..6, &[])).await;
    let victim = cache.ledger().versions[&b.digest()].on_disk().unwrap().replica.clone();
    let slow_removal = victim.open_files.visit().unwrap();
    let reader = PartReader::load(&cache, &a, request.clone()).await;
    wait_until(|| !holds(&cache, &other));
    drop(reader);
    wait_until(|| !cache.has_readers());
    drop(slow_removal);
    settle(&cache);
    assert!(holds(&cache, &to(DISK, request)));
}

#[tokio::test]
async fn a_backup_takes_the_idle_files_beside_staged_parts_and_leaves_those() {
    for (restarts, is_late) in [(false, false), (true, false), (false, true)] {
        let (node, [a, b]) = (Node::new([0, room(12), room(6)]), ["a", "b"].map(model));
        let (mut cache, served) = (node.open(), part(&b, 0..3, &[]));
        load(&cache, &a, &part(&a, 2..6, &[])).await;
        let staged = [0, 1].map(|file| prefetch(to(DISK, part(&a, [file], &[]))));
        for request in &staged {
            load(&cache, &a, request).await;
            cache = if restarts { node.reboot(cache) } else { cache };
        }
        if is_late {
            cache.manage().pin(a.digest()).unwrap();
        }
        let _reader = PartReader::load(&cache, &b, served.clone()).await;
        settle(&cache);
        _ = cache.manage().unpin(a.digest());
        cache.tidy();
        settle(&cache);
        assert!(holds(&cache, &to(DISK, served)), "{restarts}, {is_late}");
        let _greedy = PartReader::load(&cache, &b, part(&b, 0..5, &[])).await;
        settle(&cache);
        assert!(staged.iter().all(|it| holds(&cache, it)));
        node.check_ledger(&cache);
    }
}

#[tokio::test]
async fn all_of_a_copy_is_staged_if_its_latest_prefetch_has_not_said_which_files() {
    let (node, [a, b]) = (Node::new([0, room(12), room(6)]), ["a", "b"].map(model));
    let (cache, rest) = (node.open(), part(&a, 1..6, &[]));
    load(&cache, &a, &rest).await;
    load(&cache, &a, &prefetch(to(DISK, part(&a, [0], &[])))).await;
    let note = files_under(&node.root(Tier::Disk)).into_iter().find(|it| it.ends_with("prefetched")).unwrap();
    std::fs::File::open(note).unwrap().set_modified(std::time::SystemTime::now()).unwrap();
    let cache = node.reboot(cache);
    let _reader = PartReader::load(&cache, &b, part(&b, 0..3, &[])).await;
    settle(&cache);
    assert!(holds(&cache, &to(DISK, rest)));
}

#[tokio::test]
async fn a_rollout_takes_the_idle_files_beside_an_earlier_ones_part_and_leaves_that() {
    for (placement, name) in [(DISK, "a"), (DISK, "b"), (Placement::Memory, "a"), (Placement::Memory, "b")] {
        let caps = if placement == DISK { [0, room(12), room(6)] } else { [0, room(6), 0] };
        let (node, [a, other]) = (Node::new(caps), ["a", name].map(model));
        let cache = node.open();
        load(&cache, &a, &part(&a, 1..5, &[])).await;
        let [earlier, later] =
            [part(&a, [0], &[]), part(&other, 5..9, &[])].map(|it| prefetch(to(placement, it)));
        rank(&cache, [&later, &earlier]);
        load(&cache, &a, &earlier).await;
        load(&cache, &other, &later).await;
        assert!(holds(&cache, &earlier) && holds(&cache, &later), "{placement:?}, {name}");
        node.check_ledger(&cache);
        if placement == DISK {
            let cache = node.reboot(cache);
            assert!(holds(&cache, &earlier) && holds(&cache, &later));
            assert_eq!(cache.held(a.digest()).len(), a.check_served(&cache) as u64);
        }
    }
}

#[tokio::test]
async fn a_prefetch_that_has_yielded_waits_its_turn_though_a_reader_loads_another_part() {
    use decisions::{Decision, Ticket};
    let (node, [a, b]) = (Node::new([0, room(6), 0]), ["a", "b"].map(model));
    let (cache, request) = (node.open(), prefetch(part(&a, 0..5, &[])));
    let poll = |request| {
        let mut ledger = cache.ledger();
        Ticket::take(&mut ledger, vec![request]).poll(&mut ledger, Duration::ZERO, |_, _| false)
    };
    let _reader = cache.admit(part(&a, [0], &[]), |_| {}).await.unwrap();
    let in_flight = cache.admit(request.clone(), |_| {}).await.unwrap();
    assert!(matches!(poll(part(&b, 0..3, &[])), Decision::Wait(_)));
    assert!(in_flight.preemptions().unwrap().has_changed().unwrap());
    assert!(matches!(poll(request), Decision::Wait(WaitingFor::Turn { .. })));
    assert!(matches!(poll(prefetch(part(&a, [0], &[]))), Decision::Enter(_)));
}

#[tokio::test]
async fn a_part_of_no_bytes_keeps_its_manifest_on_disk_until_the_room_is_needed() {
    let (mut node, a, b) = (Node::new([0, ONE, ONE]), Model::sized("a", &[FILE, 0]), Model::new("b"));
    let (mut cache, request) = (node.open(), prefetch(to(DISK, part(&a, [1], &[]))));
    load(&cache, &a, &request).await;
    drop(cache.admit(prefetch(a.request(DISK)), |_| {}).await.unwrap());
    settle(&cache);
    assert!(holds(&cache, &request));
    for _ in 0..2 {
        cache = node.reboot(cache);
        assert!(holds(&cache, &request));
        node.check_ledger(&cache);
    }
    let all_of_b = ledger::layout::Sizes::new(&b.manifest, cache.ledger().tiers.granules).whole(Tier::Disk);
    node.caps[2] = all_of_b[Tier::Disk] + cache.ledger().tiers.fences[Tier::Disk];
    let cache = node.reboot(cache);
    load(&cache, &b, &prefetch(b.request(DISK))).await;
    assert!(!holds(&cache, &request));
    node.check_nothing_leaked(&cache);
}

#[tokio::test]
async fn a_backup_trims_its_base_beside_a_staged_part_only_after_copying_from_it() {
    let (node, base) = (Node::new([0, room(12), room(15)]), model("a"));
    let (cache, next) = (node.open(), Model::of("tune", [base.files.clone(), vec![vec![1]]].concat()));
    load(&cache, &base, &base.request(Placement::Memory)).await;
    load(&cache, &base, &prefetch(to(DISK, part(&base, [0], &[])))).await;
    let cache = node.reboot(cache);
    let fill = next.admit(&cache).await;
    // Time for a backup to do the wrong thing. No length of it fails a sound one.
    tokio::time::sleep(Duration::from_millis(300)).await;
    let reader = next.finish(fill).await;
    assert_eq!(reader.fetched_chunks, 1);
    settle(&cache);
    assert!(cache.holds(next.digest(), &next.whole(), DISK));
}

#[tokio::test]
async fn two_leased_parts_beside_staged_files_do_not_take_turns_on_disk() {
    let (node, models) = (Node::new([0, room(20), room(5)]), ["a", "b"].map(model));
    let (cache, mut readers) = (node.open(), Vec::new());
    for it in &models {
        load(&cache, it, &prefetch(to(DISK, part(it, [10], &[])))).await;
    }
    for it in &models {
        load(&cache, it, &part(it, 3..9, &[])).await;
        readers.push(PartReader::load(&cache, it, part(it, 0..3, &[])).await);
        settle(&cache);
    }
    for _ in 0..4 {
        assert_eq!(models.each_ref().map(|it| holds(&cache, &to(DISK, part(it, 0..3, &[])))), [true, false]);
        cache.tidy();
        settle(&cache);
    }
}

#[test]
fn a_pinned_version_whose_parts_lie_in_two_copies_loads_whole() {
    let test = async {
        let (node, a) = (Node::new([room(5), room(8), 0]), model("a"));
        let cache = node.open();
        load(&cache, &a, &to(ACCEL, part(&a, 0..3, &[]))).await;
        load(&cache, &a, &to(Placement::Only(Tier::Ram), part(&a, 3..9, &[]))).await;
        cache.manage().pin(a.digest()).unwrap();
        let whole = Request { no_wait: true, ..a.request(Placement::Memory) };
        let refusal = cache.admit(whole.clone(), |_| {}).await.err();
        cache.manage().unpin(a.digest()).unwrap();
        assert!(cache.admit(whole, |_| {}).await.is_ok(), "it fits with no pin");
        assert!(refusal.is_none(), "{refusal:?}");
    };
    chainload_abilities::known_bug("D6d", "own: Some(Pinned)", || super::rot::block_on(test));
}
