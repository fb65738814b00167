//! Several versions for one reader, against a search of every way to place them.

use std::{sync::Arc, time::Duration};

use proptest::{collection::vec, prelude::*, sample::select};

use super::rig::*;
use crate::{
    Placement::{Memory, Only},
    Tier::{Accel, Ram},
    ledger::{
        layout::Sizes,
        packing::{pack, rules_out, subsets},
    },
    space::Space,
    *,
};

const PAGE: u64 = 4096;
const PLACEMENTS: [Placement; 4] = [Memory, Memory, ACCEL, Only(Ram)];

fn sizes_of(models: &[&Model]) -> Vec<Sizes> {
    models.iter().map(|model| Sizes::new(&model.manifest, Space([PAGE; 3]))).collect()
}

fn fits_somehow(versions: &[Sizes], placement: Placement, room: Space) -> bool {
    let Some((first, rest)) = versions.split_first() else { return true };
    let count = first.file_count();
    let spread =
        |way: u32| first.layout(Ram, (0..count).map(|at| [Ram, Accel][way as usize >> at & 1]).collect());
    let layouts: Vec<_> = match placement {
        Only(tier) => vec![first.all_in(tier)],
        Memory => (0..1 << count).map(spread).chain([first.all_in(Accel)]).collect(),
    };
    layouts.iter().any(|it| it.space.fits_in(room) && fits_somehow(rest, placement, room - it.space))
}

fn models(sizes: &[Vec<usize>]) -> Vec<Model> {
    sizes.iter().enumerate().map(|(at, sizes)| Model::sized(&format!("m{at}"), sizes)).collect()
}

async fn admit(cache: &Cache, models: &[&Model], placement: Placement) -> Result<Vec<Arc<Fill>>, AdmitError> {
    let admission = cache.admit_together(models.iter().map(|it| it.request(placement)).collect(), |_| {});
    tokio::time::timeout(Duration::from_secs(30), admission).await.expect("every admission ends")
}

async fn load(cache: &Cache, models: &[&Model], placement: Placement) -> Result<Vec<Reader>, AdmitError> {
    let mut readers = Vec::new();
    for (model, fill) in models.iter().zip(admit(cache, models, placement).await?) {
        assert!(placement != ACCEL || fill.tiers() == [Accel]);
        readers.push(model.finish(fill).await);
    }
    Ok(readers)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4500))]

    /// The room is close to what they take in all, which is where the answer is hard.
    #[test]
    fn a_small_set_is_packed_whenever_there_is_any_way(
        sizes in prop_oneof![vec(vec(0..60_000usize, 1..4), 1..4), vec(vec(0..60_000usize, 1..12), 1), vec(vec(0..60_000usize, 1..2), 5..8)],
        accel_percent in 0..=100u64,
        spare_pages in 0..14u64,
        placement in select(PLACEMENTS.to_vec()),
    ) {
        let versions = sizes_of(&Vec::from_iter(&models(&sizes)));
        let all = versions.iter().map(|it| it.whole(Ram)[Ram]).sum::<u64>() + spare_pages * PAGE;
        let room = Space([all * accel_percent / 100, all - all * accel_percent / 100, 0]);
        let packed = pack(&Vec::from_iter(&versions), placement, room, true);
        prop_assert_eq!(packed.is_some(), fits_somehow(&versions, placement, room));
        prop_assert!(packed.is_none() || !rules_out(&Vec::from_iter(&versions), placement, room));
        let whole = pack(&Vec::from_iter(&versions), placement, room, false);
        let unspread = packed.clone().filter(|all| all.iter().all(|layout| layout.tiers().count() == 1));
        prop_assert_eq!(whole, unspread, "nothing is spread unless it must be, and may be");
        prop_assert!(packed.iter().flatten().map(|layout| layout.space).sum::<Space>().fits_in(room));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, max_shrink_time: 30_000, ..ProptestConfig::default() })]

    #[test]
    fn whether_a_set_is_admitted_does_not_depend_on_what_is_cached_and_unleased(
        caps in (0..ONE, 0..ONE, 0..2 * ONE),
        sizes in vec(vec(0..5 * CHUNK, 1..4), 4),
        loads in vec((vec(0..4usize, 1..4), select(PLACEMENTS.to_vec()), 0..4u8), 1..12),
    ) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        runtime.block_on(play(&Node::new(caps.into()), &models(&sizes), loads));
    }
}

/// Too large for the search to be exact, so a node that has only the leased versions is the judge. Each case makes
/// three nodes, so the 400 are shared out among six tests.
mod nor_does_it_for_a_large_set_in_any_order {
    use super::*;

    macro_rules! beside {
        ($($name:ident: $leased:literal, $strangers:literal;)*) => {
            $(#[test] fn $name() { check($leased, $strangers) })*
        };
    }

    beside! {
        with_no_lease: 0, 0;
        beside_an_idle_stranger: 0, 1;
        with_one_leased: 1, 0;
        beside_a_leased_stranger: 1, 1;
        with_two_leased: 2, 0;
        with_one_leased_beside_a_leased_stranger: 2, 1;
    }

    /// The first versions are `leased`, and the first are `strangers` to the set.
    fn check(leased: usize, strangers: usize) {
        let config = ProptestConfig { cases: 67, max_shrink_time: 30_000, ..ProptestConfig::default() };
        let shuffled = vec(vec(0..3 * CHUNK, 1..4), 6..12).prop_flat_map(|sizes| {
            (Just(sizes.clone()), Just(Vec::from_iter(0..sizes.len())).prop_shuffle())
        });
        proptest!(config, |((sizes, order) in shuffled, accel_percent in 50..=100u64, spare_pages in 0..6u64)| {
            let models = models(&sizes);
            let in_order = Vec::from_iter(order.iter().map(|&at| &models[at]));
            let all = sizes_of(&in_order).iter().map(|it| it.whole(Ram)[Ram] / PAGE).sum::<u64>() + spare_pages;
            let caps = [all * accel_percent / 100, all - all * accel_percent / 100, 0].map(|pages| pages * PAGE);
            let (held, idle) = in_order.split_at(leased);
            let set = &in_order[strangers..];
            let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
            let answer = |idle, set| runtime.block_on(answer(&Node::new(caps), held, idle, set));
            let (bare, reversed) = (answer(&[], set), Vec::from_iter(set.iter().rev().copied()));
            for (told, is_all_here) in [answer(idle, &reversed), answer(&idle[..idle.len() / 2], set)] {
                prop_assert_eq!(told, if is_all_here { "it fits" } else { bare.0 });
            }
        });
    }
}

/// What a set that will not wait is told, on a node that has loaded these others one by one, and whether
/// all of it was in memory.
async fn answer(node: &Node, leased: &[&Model], idle: &[&Model], set: &[&Model]) -> (&'static str, bool) {
    let (cache, mut readers) = (node.open(), Vec::new());
    let hurried = |model: &&Model| Request { no_wait: true, ..model.request(Memory) };
    for (at, model) in leased.iter().chain(idle).enumerate() {
        if let Ok(fill) = cache.admit(hurried(model), |_| {}).await {
            readers.extend(Some(model.finish(fill).await).filter(|_| at < leased.len()));
        }
    }
    let is_all_here = set.iter().all(|model| model.status(&cache).is_some_and(|it| it.ready));
    let told = match cache.admit_together(set.iter().map(hurried).collect(), |_| {}).await {
        Ok(_) => "it fits",
        Err(AdmitError::WouldWait(_)) => "not now",
        Err(AdmitError::NeverFits { .. }) => "never",
        Err(AdmitError::TooTight { .. }) => "too tight",
        Err(error) => panic!("{error}"),
    };
    (told, is_all_here)
}

/// One load in four is given up half way.
async fn play(node: &Node, models: &[Model], loads: Vec<(Vec<usize>, Placement, u8)>) {
    let cache = node.open();
    for (asked, placement, luck) in loads {
        let distinct = Vec::from_iter((0..4).filter(|at| asked.contains(at)).map(|at| &models[at]));
        let (asked, sizes) = (Vec::from_iter(asked.iter().map(|&at| &models[at])), sizes_of(&distinct));
        let fits = fits_somehow(&sizes, placement, Space(node.caps));
        let outcome = match luck {
            0 => admit(&cache, &asked, placement).await.map(|fills| {
                let write_half = |(model, fill): (&&Model, Arc<Fill>)| {
                    model.write(&fill, fill.missing().iter().step_by(2))
                };
                asked.iter().zip(fills).for_each(write_half);
            }),
            _ => load(&cache, &asked, placement).await.map(drop),
        };
        match outcome {
            // RAM is content with what is in the accelerator already.
            Ok(()) => assert!(fits || placement == Only(Ram)),
            Err(error) => assert!(!fits && matches!(error, AdmitError::NeverFits { .. }), "{error}"),
        }
        node.check_ledger(&cache);
    }
    node.check_nothing_leaked(&cache);
}

#[test]
fn a_large_set_gets_no_more_tries_than_a_small_one() {
    assert!(subsets(32, 0).count() <= subsets(4, 0).count());
}

fn tight_node() -> (Node, Model, Model) {
    let node = Node::new([20 * CHUNK as u64, 12 * CHUNK as u64, 0]);
    (node, Model::sized("big", &[18 * CHUNK]), Model::sized("small", &[8 * CHUNK]))
}

#[tokio::test]
async fn a_cached_companion_is_not_promoted_into_the_only_place_for_the_other() {
    let (node, big, small) = tight_node();
    let cache = node.open();
    small.load_in(&cache, Only(Ram)).await;
    assert_eq!(load(&cache, &[&big, &small], Memory).await.unwrap()[1].fetched_chunks, 0);
}

#[tokio::test]
async fn a_cached_companion_that_is_in_the_way_moves_down_once_its_lease_has_ended() {
    let (node, big, small) = tight_node();
    let cache = node.open();
    let reader = small.load(&cache).await;
    let hurried = [&big, &small].map(|it| Request { no_wait: true, ..it.request(Memory) });
    let refused = cache.admit_together(hurried.into(), |_| {}).await.err().unwrap();
    assert!(refused.to_string().ends_with("(leased)"), "{refused}");
    drop(reader);
    assert_eq!(load(&cache, &[&big, &small], Memory).await.unwrap()[1].fetched_chunks, 0);
}

#[tokio::test]
async fn a_spread_version_gives_up_its_old_place_to_fit_the_accelerator_with_another() {
    let (node, ..) = tight_node();
    let [spread, other] = [&[4 * CHUNK, 9 * CHUNK][..], &[5 * CHUNK]].map(|it| Model::sized("m", it));
    let (cache, filler) = (node.open(), Model::sized("filler", &[14 * CHUNK]));
    let reader = filler.load(&cache).await;
    spread.load(&cache).await;
    drop(reader);
    cache.manage().evict(filler.digest()).unwrap();
    assert_eq!(spread.tiers(&cache), [Accel, Ram]);
    load(&cache, &[&spread, &other], ACCEL).await.unwrap();
}

#[tokio::test]
async fn cached_versions_are_promoted_together() {
    let (node, [a, b]) = (Node::new([2 * ONE, 2 * ONE, 0]), ["a", "b"].map(Model::new));
    let cache = node.open();
    load(&cache, &[&a, &b], Only(Ram)).await.unwrap();
    load(&cache, &[&a, &b], ACCEL).await.unwrap();
    assert_eq!([a.tiers(&cache), b.tiers(&cache)], [[Accel]; 2]);
}
