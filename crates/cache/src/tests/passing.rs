//! Who may pass a load that is stuck, and can use only one of the memory tiers.

use std::time::Duration;

use super::rig::*;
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

#[test]
fn loads_pass_one_that_waits_for_a_lease_for_as_long_as_they_take_nothing_from_it() {
    let test = async {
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
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    chainload_abilities::known_bug("D201", "it is refused", || runtime.block_on(test));
}
