//! A version lies in both memory tiers only if it must, and only where a gate can show it.

use super::rig::*;
use crate::{Tier::*, *};

const HALF: u64 = 11 * CHUNK as u64;

fn open_without_gate(node: &Node) -> Cache {
    open(Config { can_spread: false, ..node.config() })
}

#[tokio::test]
async fn a_version_that_fits_in_ram_is_not_spread_even_to_spare_an_idle_one() {
    let node = Node::new([HALF, ONE + HALF, 0]);
    let cache = node.open();
    for model in ["a", "b"].map(Model::new) {
        model.load(&cache).await;
        assert_eq!(model.tiers(&cache), [Ram]);
    }
}

#[tokio::test]
async fn beside_a_lease_it_is_spread_with_a_gate_and_waits_without_one() {
    let (node, [leased, model]) = (Node::new([HALF, ONE + HALF, 0]), ["a", "b"].map(Model::new));
    let cache = open_without_gate(&node);
    let _reader = leased.load(&cache).await;
    let (_, reason) = queue(&cache, model.request(Placement::Memory)).await;
    assert!(matches!(reason, WaitingFor::Space { .. }));
    drop(cache);
    let cache = node.open();
    model.load(&cache).await;
    assert_eq!(model.tiers(&cache), [Accel, Ram]);
}

#[tokio::test]
async fn without_a_gate_one_that_fits_only_both_tiers_is_refused_even_if_it_is_cached() {
    let (node, model) = (Node::new([HALF, HALF, 0]), Model::new("a"));
    for _ in 0..2 {
        let refusal = open_without_gate(&node).admit(model.request(Placement::Memory), |_| {}).await.err();
        assert!(matches!(refusal, Some(AdmitError::NeedsGate { .. })), "{refusal:?}");
        model.load(&node.open()).await;
    }
}

#[tokio::test]
async fn without_a_gate_a_spread_copy_is_gathered_into_a_tier_that_has_room() {
    let (mut node, model) = (Node::new([HALF, HALF, 0]), Model::new("a"));
    model.load(&node.open()).await;
    node.caps[Ram as usize] += ONE;
    let cache = open_without_gate(&node);
    assert_eq!(model.load(&cache).await.fetched_chunks, 0);
    assert_eq!(model.tiers(&cache), [Ram]);
}
