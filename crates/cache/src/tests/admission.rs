use super::rig::*;
use crate::{
    Placement::Memory,
    ledger::{
        layout::Sizes,
        plan::{Candidate, Hold, Need, RoomPlan, Spot, Step},
    },
    space::Space,
    *,
};

fn prefetch(model: &Model) -> Request {
    Request { priority: Priority::Prefetch, ..model.request(Memory) }
}

#[tokio::test]
async fn what_can_never_fit_is_refused_with_the_sizes_and_evicts_nothing() {
    let (node, small) = (Node::new([ONE, ONE, 9 * ONE]), Model::new("small"));
    let cache = node.open();
    small.load(&cache).await;
    let refused = cache.admit(Model::sized("huge", &[20 * CHUNK; 2]).request(Memory), |_| {}).await;
    assert_eq!(
        refused.err().unwrap().to_string(),
        "it can never fit: it needs 663.6 kB (its largest file is 327.7 kB), and the caps are 294.9 kB of accel \
         and 294.9 kB of ram; raise --accel-size or --ram-size"
    );
    assert!(small.status(&cache).unwrap().ready);
}

#[tokio::test]
async fn no_wait_evicts_but_does_not_wait_for_a_lease() {
    let (node, [a, b]) = (Node::new([ONE, 0, 0]), ["a", "b"].map(Model::new));
    let cache = node.open();
    let hurried = || cache.admit(Request { no_wait: true, ..b.request(Memory) }, |_| {});
    let reader = a.load(&cache).await;
    assert!(matches!(hurried().await, Err(AdmitError::WouldWait(WaitingFor::Space { .. }))));
    drop(reader);
    b.finish(hurried().await.unwrap()).await;
}

#[tokio::test]
async fn no_wait_gives_a_load_time_to_let_go_and_no_more() {
    let (node, [a, b]) = (Node::new([ONE, 0, 0]), ["a", "b"].map(Model::new));
    let cache = node.open();
    let hurried = || Request { no_wait: true, ..b.request(Memory) };
    let mut loading = Some(cache.admit(a.request(Memory), |_| {}).await.unwrap());
    assert!(matches!(cache.admit(hurried(), |_| {}).await, Err(AdmitError::WouldWait(_))));
    b.finish(cache.admit(hurried(), |_| drop(loading.take())).await.unwrap()).await;
}

#[tokio::test]
async fn a_small_load_waits_its_turn_behind_a_big_one_but_a_cached_one_does_not() {
    let (node, [held, small]) = (Node::new([2 * ONE, 0, 0]), ["held", "small"].map(Model::new));
    let (cache, big) = (node.open(), Model::sized("big", &[4 * CHUNK; 8]));
    let reader = held.load(&cache).await;
    let (first, _) = queue(&cache, big.request(Memory)).await;
    let (second, reason) = queue(&cache, small.request(Memory)).await;
    assert_eq!(reason.to_string(), format!("space, behind 1 earlier load, of big@{}", big.digest().short()));
    held.load(&cache).await;

    drop(reader);
    let (order, finished) = std::sync::mpsc::channel();
    let finish = async |model: &Model, admission: Admission| {
        model.finish(admission.await.unwrap()).await;
        order.send(model.name.clone()).unwrap();
    };
    tokio::join!(finish(&small, second), finish(&big, first));
    assert_eq!(finished.try_iter().collect::<Vec<_>>(), ["big", "small"]);
}

#[tokio::test]
async fn a_load_that_leaves_the_queue_or_waits_on_a_pin_holds_nobody_up() {
    let (node, [held, small]) = (Node::new([2 * ONE, 0, 0]), ["held", "small"].map(Model::new));
    let (cache, big) = (node.open(), Model::sized("big", &[4 * CHUNK; 8]));
    let _reader = held.load(&cache).await;
    let (first, _) = queue(&cache, big.request(Memory)).await;
    let (second, _) = queue(&cache, small.request(Memory)).await;
    drop(first);
    drop(second.await.unwrap());

    cache.manage().pin(held.digest()).unwrap();
    let _first = queue(&cache, big.request(Memory)).await;
    small.load(&cache).await;
}

#[tokio::test]
async fn nothing_is_evicted_for_a_load_that_still_would_not_fit() {
    let (node, [held, idle]) = (Node::new([2 * ONE, 0, 0]), ["held", "idle"].map(Model::new));
    let cache = node.open();
    let _reader = held.load(&cache).await;
    idle.load(&cache).await;
    let _waiting = queue(&cache, Model::sized("big", &[4 * CHUNK; 8]).request(Memory)).await;
    assert!(idle.status(&cache).unwrap().ready);
}

#[tokio::test]
async fn a_reader_takes_a_prefetchs_space_but_not_the_other_way_round() {
    let (node, [ahead, wanted]) = (Node::new([ONE, 0, 0]), ["ahead", "wanted"].map(Model::new));
    let cache = node.open();
    let prefetching = cache.admit(prefetch(&ahead), |_| {}).await.unwrap();
    ahead.write(&prefetching, 0..8);
    let give_way = async move { prefetching.preempted().await };
    let ((), fill) = tokio::join!(give_way, wanted.admit(&cache));

    let (_again, reason) = queue(&cache, prefetch(&ahead)).await;
    assert!(reason.to_string().ends_with("(loading)"), "{reason}");
    wanted.finish(fill).await;
}

#[tokio::test]
async fn a_reader_joins_a_prefetch_which_then_cannot_be_preempted() {
    let (node, [a, b]) = (Node::new([ONE, 0, 0]), ["a", "b"].map(Model::new));
    let cache = node.open();
    let prefetching = cache.admit(prefetch(&a), |_| {}).await.unwrap();
    a.write(&prefetching, 0..8);
    let fill = a.admit(&cache).await;
    let _waiting = queue(&cache, b.request(Memory)).await;
    assert!(poll_once(&mut Box::pin(prefetching.preempted())).await.is_pending());
    assert_eq!(a.finish(fill).await.fetched_chunks, 8);
}

#[test]
fn a_load_takes_ram_rather_than_wait_for_a_demotion_beyond_its_budget() {
    let (model, space) = (Model::new("a"), Space::only(Tier::Accel, ONE));
    let sizes = Sizes::new(&model.manifest, Space([4096; 3]));
    let needs = [Need { sizes: &sizes, cached: None, held: None }];
    let candidates = vec![Candidate { id: 7, space, hold: Hold::Free, demoted_bytes: Some(ONE) }];
    let mut plan = RoomPlan {
        may_spread: true,
        caps: Space([ONE, ONE, 0]),
        used: space,
        stuck: Space::default(),
        candidates,
        may_preempt: true,
        copy_budget_bytes: ONE,
    };
    assert_eq!(plan.admit(&needs, Memory), Step::Demote(7));
    plan.copy_budget_bytes -= 1;
    assert!(
        matches!(plan.admit(&needs, Memory), Step::Place(spots) if spots == [Spot::New(sizes.all_in(Tier::Ram))])
    );
}

#[tokio::test]
async fn a_prefetch_that_fits_passes_one_that_waits_for_a_lease_but_not_a_reader() {
    let (node, [held, small, last]) = (Node::new([2 * ONE, 0, 0]), ["held", "small", "last"].map(Model::new));
    let (cache, big) = (node.open(), Model::sized("big", &[4 * CHUNK; 8]));
    let _reader = held.load(&cache).await;
    let _stuck = queue(&cache, prefetch(&big)).await;
    let hurried = |model| cache.admit(Request { no_wait: true, ..prefetch(model) }, |_| {});
    small.finish(hurried(&small).await.unwrap()).await;

    let _urgent = queue(&cache, big.request(Memory)).await;
    assert!(matches!(hurried(&last).await, Err(AdmitError::WouldWait(WaitingFor::Turn { ahead: 1, .. }))));
}
