//! Who may pass a load that is stuck.

use std::time::Duration;

use proptest::{collection::vec, prelude::*, test_runner::RngSeed};

use super::{
    parts::{FILE, part},
    rig::*,
    rot::block_on,
};
use crate::{
    Placement::{Memory, Only},
    Tier::{Accel, Ram},
    admission::ticket::{Decision, Ticket},
    ledger::backend::StoredReplica,
    *,
};

#[tokio::test]
async fn a_load_that_fits_in_ram_passes_one_that_waits_for_the_accelerator() {
    let (node, [held, late, next]) = (Node::new([2 * ONE, ONE, 0]), ["held", "late", "next"].map(Model::new));
    let (cache, waiting) = (node.open(), Model::sized("waiting", &[4 * CHUNK; 8]));
    let reader = held.load_in(&cache, ACCEL).await;
    let (admission, _) = queue(&cache, waiting.request(ACCEL)).await;
    let hurried = |model: &Model| cache.admit(Request { no_wait: true, ..model.request(Memory) }, |_| {});
    let _in_ram = late.finish(hurried(&late).await.unwrap()).await;
    assert_eq!(late.tiers(&cache), [Ram]);
    // What is free in the accelerator is for the one that waits.
    assert!(matches!(hurried(&next).await, Err(AdmitError::WouldWait(WaitingFor::Turn { .. }))));
    drop(reader);
    waiting.finish(admission.await.unwrap()).await;
}

#[tokio::test]
async fn a_load_that_fits_in_the_accelerator_passes_one_that_waits_for_ram() {
    let (node, [held, waiting, late]) =
        (Node::new([ONE, ONE, 0]), ["held", "waiting", "late"].map(Model::new));
    let cache = node.open();
    let _reader = held.load_in(&cache, Only(Ram)).await;
    let _queued = queue(&cache, waiting.request(Only(Ram))).await;
    late.finish(cache.admit(Request { no_wait: true, ..late.request(Memory) }, |_| {}).await.unwrap()).await;
    assert_eq!(late.tiers(&cache), [Accel]);
}

#[tokio::test]
async fn a_load_does_not_spread_its_version_over_the_room_of_one_that_wants_it_in_the_accelerator() {
    let node = Node::new([20 * CHUNK as u64, 12 * CHUNK as u64, 0]);
    let (cache, held, model) = (node.open(), Model::sized("held", &[9 * CHUNK]), Model::new("a"));
    let reader = held.load_in(&cache, ACCEL).await;
    let (admission, _) = queue(&cache, model.request(ACCEL)).await;
    let passer = cache.admit(hurried(&model), |_| {}).await;
    assert!(matches!(passer, Err(AdmitError::WouldWait(WaitingFor::Turn { .. }))));
    drop(reader);
    model.finish(admission.await.unwrap()).await;
}

#[test]
fn no_wait_takes_room_that_is_free_though_an_earlier_load_will_need_it() {
    let test = async {
        let (node, [held, late]) = (Node::new([0, 2 * ONE, 0]), ["held", "late"].map(Model::new));
        let (cache, waiting) = (node.open(), Model::sized("waiting", &[4 * CHUNK; 8]));
        let _reader = held.load(&cache).await;
        let _queued = queue(&cache, waiting.request(Memory)).await;
        cache.admit(hurried(&late), |_| {}).await.unwrap();
    };
    chainload_abilities::known_bug("D507", "WouldWait(Turn", || block_on(test));
}

/// Why it waits at that time, or `None` if it does not.
fn poll(cache: &Cache, ticket: &mut Ticket, seconds: u64) -> Option<WaitingFor> {
    let decision = ticket.poll(&mut cache.ledger(), Duration::from_secs(seconds), |_, _| false);
    let Decision::Wait(reason) = decision else { return None };
    Some(reason)
}

#[tokio::test]
async fn one_that_is_about_to_pass_gets_the_next_no_refusal() {
    let [held, waiting, first, second] = ["held", "waiting", "first", "second"].map(Model::new);
    let node = Node::new([ONE, 2 * ONE, 0]);
    let cache = node.open();
    let _reader = held.load_in(&cache, ACCEL).await;
    let _queued = queue(&cache, waiting.request(ACCEL)).await;
    let hurried = |model: &Model| Request { no_wait: true, ..model.request(Memory) };
    let first = Ticket::take(&mut cache.ledger(), vec![hurried(&first)]);
    let mut admission = Box::pin(cache.admit(hurried(&second), |_| {}));
    assert!(poll_once(&mut admission).await.is_pending());
    first.leave(&mut cache.ledger());
    second.finish(admission.await.unwrap()).await;
}

#[tokio::test]
async fn a_drain_holds_back_a_reader_that_would_pass_with_a_second_version() {
    let (node, [base, waiting, adapter]) =
        (Node::new([ONE, ONE, 0]), ["base", "waiting", "adapter"].map(Model::new));
    let cache = node.open();
    let old = base.load_in(&cache, ACCEL).await;
    let mut starving = Ticket::take(&mut cache.ledger(), vec![waiting.request(ACCEL)]);
    (0..2).for_each(|seconds| assert!(poll(&cache, &mut starving, seconds).is_some()));
    let _new = base.load_in(&cache, ACCEL).await;
    drop(old);
    // A fork elsewhere in this process may hold the old lease for a moment.
    wait_until(|| cache.ledger().entries().all(|(_, it)| it.replica.lease_ids().len() == 1));
    assert!(poll(&cache, &mut starving, 40).is_some());
    let mut both = Ticket::take(&mut cache.ledger(), vec![base.request(Memory), adapter.request(Memory)]);
    assert!(matches!(poll(&cache, &mut both, 40), Some(WaitingFor::Drain { .. })));
}

#[tokio::test]
async fn loads_pass_one_that_waits_for_a_lease_for_as_long_as_they_take_nothing_from_it() {
    let (node, large) = (Node::new([0, 4 * ONE, 0]), |name| Model::sized(name, &[4 * CHUNK; 10]));
    let (cache, [held, waiting]) = (node.open(), ["held", "waiting"].map(large));
    let reader = held.load(&cache).await;
    let (admission, _) = queue(&cache, waiting.request(Memory)).await;
    let hurried = |model: &Model| cache.admit(Request { no_wait: true, ..model.request(Memory) }, |_| {});
    let mut servers = Vec::new();
    for small in ["a", "b", "c"].map(|name| Model::sized(name, &[4 * CHUNK; 2])) {
        servers.push(small.finish(hurried(&small).await.expect("it is refused")).await);
    }
    drop(reader);
    waiting.finish(admission.await.unwrap()).await;
}

fn of_files(name: &str, files: usize) -> Model {
    Model::sized(name, &vec![FILE; files])
}

/// So many files, with the bookkeeping of a few versions.
fn node_for(files: usize) -> Node {
    Node::new([0, (files * FILE + FILE - 4096) as u64, 0])
}

fn hurried(model: &Model) -> Request {
    Request { no_wait: true, ..model.request(Memory) }
}

#[tokio::test]
async fn a_load_passes_two_ranks_that_wait_for_two_servers_beside_a_pin() {
    let (node, [pinned, one, other]) = (node_for(14), ["pinned", "one", "other"].map(|it| of_files(it, 4)));
    let (cache, waiting) = (node.open(), of_files("waiting", 9));
    drop(pinned.load(&cache).await);
    cache.manage().pin(pinned.digest()).unwrap();
    let servers = [one.load(&cache).await, other.load(&cache).await];
    let ranks = [queue(&cache, waiting.request(Memory)).await, queue(&cache, waiting.request(Memory)).await];
    let [small, next] = ["small", "next"].map(|it| of_files(it, 1));
    let _small = small.finish(cache.admit(hurried(&small), |_| {}).await.unwrap()).await;
    // The ranks would never get in beside this one too.
    let refused = cache.admit(hurried(&next), |_| {}).await;
    assert!(matches!(refused, Err(AdmitError::WouldWait(WaitingFor::Turn { .. }))));
    drop(servers);
    for (admission, _) in ranks {
        waiting.finish(admission.await.unwrap()).await;
    }
}

#[tokio::test]
async fn a_load_that_passes_evicts_nothing_of_the_one_that_waits() {
    let [held, base, idle, adapter] = [("held", 6), ("base", 2), ("idle", 2), ("adapter", 4)];
    let [held, base, idle, adapter] = [held, base, idle, adapter].map(|(name, files)| of_files(name, files));
    let node = node_for(10);
    let cache = node.open();
    let _server = held.load(&cache).await;
    drop([base.load(&cache).await, idle.load(&cache).await]);
    let mut set = Ticket::take(&mut cache.ledger(), vec![base.request(Memory), adapter.request(Memory)]);
    assert!(matches!(poll(&cache, &mut set, 0), Some(WaitingFor::Space { .. })));
    let [small, next] = ["small", "next"].map(|it| of_files(it, 2));
    let _small = small.finish(cache.admit(hurried(&small), |_| {}).await.unwrap()).await;
    assert!(cache.admit(hurried(&next), |_| {}).await.is_err());
    assert_eq!(base.tiers(&cache), [Ram]);
}

#[tokio::test]
async fn a_prefetch_passes_too() {
    let (node, [held, waiting]) = (node_for(10), ["held", "waiting"].map(|it| of_files(it, 6)));
    let (cache, small) = (node.open(), of_files("small", 1));
    let _server = held.load(&cache).await;
    let _queued = queue(&cache, waiting.request(Memory)).await;
    cache.admit(Request { priority: Priority::Prefetch, ..hurried(&small) }, |_| {}).await.unwrap();
}

/// A version, and the files of it that are asked for. Each has six.
type Wish = (usize, std::ops::Range<usize>);

/// How many of the queued loads get in once those servers have ended. `None` if the first did not have to wait.
async fn count_entries(
    caps: [u64; 3],
    servers: &[(Wish, bool)],
    queued: &[Vec<Wish>],
    later: &[usize],
) -> Option<usize> {
    let (node, models) = (Node::new(caps), ["a", "b", "c", "d", "e"].map(|it| of_files(it, 6)));
    let (cache, request) = (node.open(), |(model, files): &Wish| part(&models[*model], files.clone(), &[]));
    let (mut readers, mut fills) = (Vec::new(), Vec::new());
    for (wish, ends) in servers {
        if let Ok(fill) = cache.admit(Request { no_wait: true, ..request(wish) }, |_| {}).await {
            fill.restore().await.unwrap();
            models[wish.0].write(&fill, fill.missing().iter());
            fill.seal().await.unwrap();
            readers.push((fill.offer_lease(None).unwrap(), ends));
        }
    }
    let mut tickets = Vec::new();
    for set in queued {
        let mut ticket = Ticket::take(&mut cache.ledger(), set.iter().map(request).collect());
        poll(&cache, &mut ticket, 0).filter(|it| *it != WaitingFor::Eviction)?;
        tickets.push(ticket);
    }
    for (name, &files) in later.iter().enumerate() {
        fills.extend(cache.admit(hurried(&of_files(&name.to_string(), files)), |_| {}).await);
    }
    readers.retain(|(_, ends)| !**ends);
    tickets.iter().for_each(|it| it.leave(&mut cache.ledger()));
    for (entered, set) in queued.iter().enumerate() {
        let set = set.iter().map(|it| Request { no_wait: true, ..request(it) });
        let Ok(admitted) = cache.admit_together(set.collect(), |_| {}).await else { return Some(entered) };
        fills.extend(admitted);
    }
    Some(queued.len())
}

fn wish(models: std::ops::Range<usize>) -> impl Strategy<Value = Wish> {
    (models, prop_oneof![Just(0..6), (0..6usize, 1..4usize).prop_map(|(at, len)| at..6.min(at + len))])
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases / 2, max_shrink_iters: 50, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// It knows nothing of the rule: it plays the same history with and without the later loads.
    #[test]
    fn whichever_servers_end_those_who_have_passed_keep_nobody_out(
        (accel, ram) in prop_oneof![(Just(0usize), 10..20usize), (4..9usize, 4..11usize)],
        servers in vec((wish(0..3), any::<bool>()), 2..6),
        queued in vec((wish(2..4), proptest::option::of(wish(4..5))), 1..3),
        later in vec(1..3usize, 3),
    ) {
        let caps = [(accel * FILE) as u64, (ram * FILE) as u64, 0];
        // In two tiers, whether a second gets in depends on where the first has happened to put its files.
        let queued = queued.into_iter().take(if accel == 0 { 2 } else { 1 });
        let queued = Vec::from_iter(queued.map(|(one, with)| [one].into_iter().chain(with).collect()));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        if let Some(alone) = runtime.block_on(count_entries(caps, &servers, &queued, &[])) {
            let beside = runtime.block_on(count_entries(caps, &servers, &queued, &later));
            prop_assert!(beside.is_none_or(|it| it >= alone), "{beside:?} of {alone}");
        }
    }
}
