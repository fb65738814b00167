//! Plain readers beside a move between the memory tiers that is beyond their budget. No byte is written.

use std::{sync::Arc, time::Duration};

use chainload_model::{Digest, FileEntry, Manifest};

use super::rig::*;
use crate::{
    Placement::{Memory, Only},
    Tier::{Accel, Ram},
    admission::{
        demand::READER_COPY_BUDGET_BYTES,
        ticket::{Decision, Ticket},
    },
    *,
};

const BIG: u64 = 2 * READER_COPY_BUDGET_BYTES;
const CAPS: [u64; 3] = [3 * BIG / 2, 3 * BIG / 2, 0];

fn big(name: &str) -> Model {
    let (files, chunk_bytes) = (vec![FileEntry { path: "weights".into(), size: BIG }], 4 << 20);
    let hashes = vec![Digest::of(name.as_bytes()); (BIG / u64::from(chunk_bytes)) as usize];
    let manifest = Arc::new(Manifest::new(chunk_bytes, files, hashes).unwrap());
    Model { name: name.into(), manifest, files: Vec::new() }
}

async fn pretend_to_load(cache: &Cache, model: &Model, tier: Tier) {
    let _fill = cache.admit(model.request(Only(tier)), |_| {}).await.unwrap();
    cache.ledger().versions[&model.digest()].replicas()[0].set_file_held(0, true);
}

fn prefetch(model: &Model) -> Request {
    Request { priority: Priority::Prefetch, ..model.request(Memory) }
}

#[tokio::test]
async fn a_reader_is_served_from_ram_while_its_version_is_promoted() {
    let (node, model) = (Node::new(CAPS), big("a"));
    let cache = node.open();
    pretend_to_load(&cache, &model, Ram).await;
    let promotion = cache.admit(Request { placement: ACCEL, ..prefetch(&model) }, |_| {}).await.unwrap();
    assert_eq!(promotion.tiers(), [Accel]);
    assert_eq!(cache.admit(model.request(ACCEL), |_| {}).await.unwrap().tiers(), [Accel]);
    assert_eq!(model.admit(&cache).await.tiers(), [Ram], "it waits");
}

#[tokio::test]
async fn a_reader_that_fits_does_not_wait_for_a_prefetchs_demotion() {
    let (node, [old, new]) = (Node::new(CAPS), ["old", "new"].map(big));
    let cache = node.open();
    pretend_to_load(&cache, &old, Accel).await;
    let poll = |request| {
        let mut ledger = cache.ledger();
        Ticket::take(&mut ledger, vec![request]).poll(&mut ledger, Duration::ZERO, |_, _| false)
    };
    let Decision::Demote(_under_way) = poll(prefetch(&new)) else { panic!("nothing is demoted") };
    assert!(matches!(poll(Model::new("small").request(Memory)), Decision::Enter(_)), "it waits");
}

#[tokio::test]
async fn nor_for_a_demotion_that_a_reader_has_begun() {
    let (node, [old, new]) = (Node::new(CAPS), ["old", "new"].map(big));
    let cache = node.open();
    pretend_to_load(&cache, &old, Accel).await;
    let mut tickets = [new.request(ACCEL), Model::new("small").request(Memory)]
        .map(|request| Ticket::take(&mut cache.ledger(), vec![request]));
    let decisions = tickets.each_mut().map(|it| it.poll(&mut cache.ledger(), Duration::ZERO, |_, _| false));
    assert!(matches!(decisions[0], Decision::Demote(_)));
    assert!(matches!(decisions[1], Decision::Enter(_)), "it waits");
}

#[tokio::test]
async fn a_reader_that_must_evict_does_not_wait_for_a_prefetchs_demotion() {
    let node = Node::new([BIG + BIG / 4, 2 * BIG + BIG / 4, 0]);
    let (cache, [idle, old, new, wanted]) = (node.open(), ["idle", "old", "new", "wanted"].map(big));
    pretend_to_load(&cache, &idle, Ram).await;
    pretend_to_load(&cache, &old, Accel).await;
    let poll = |request| {
        let mut ledger = cache.ledger();
        let mut ticket = Ticket::take(&mut ledger, vec![request]);
        let decision = ticket.poll(&mut ledger, Duration::ZERO, |_, _| false);
        ticket.leave(&mut ledger);
        decision
    };
    let Decision::Demote(under_way) = poll(prefetch(&new)) else { panic!("nothing is demoted") };
    poll(wanted.request(Memory));
    assert!(idle.status(&cache).is_none(), "it waits");
    drop(under_way);
}
