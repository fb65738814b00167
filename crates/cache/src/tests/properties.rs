//! Admission and accounting under arbitrary input: first the planner alone, then the cache on real files.

use std::{sync::Arc, task::Poll, time::Duration};

use proptest::{collection::vec, prelude::*, sample::select};

use super::rig::*;
use crate::{
    ledger::{
        layout::Sizes,
        packing::pack,
        plan::{Candidate, Hold, Need, RoomPlan, Spot, Step},
    },
    space::Space,
    *,
};

const PAGE: u64 = 4096;
const PLACEMENTS: [Placement; 4] = [Placement::Memory, Placement::Memory, ACCEL, Placement::Only(Tier::Ram)];

fn candidates() -> impl Strategy<Value = Vec<Candidate>> {
    let kept = [Obstacle::Leased, Obstacle::Loading, Obstacle::Pinned].map(Hold::Kept);
    let holds = [&kept[..], &[Hold::Free; 5], &[Hold::Prefetch]].concat();
    vec((0..12u64, 0..12u64, select(holds), any::<bool>()), 0..10).prop_map(|drawn| {
        let candidate = |(id, (accel, ram, hold, whole)): (u64, (u64, u64, Hold, bool))| Candidate {
            id,
            space: Space([accel * PAGE, ram * PAGE, 0]),
            hold,
            demoted_bytes: (whole && accel > 0).then_some((accel + ram) * PAGE),
        };
        (0..).zip(drawn).map(candidate).collect()
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn following_the_plan_ends_within_the_caps_and_touches_only_what_is_free(
        candidates in candidates(),
        spare in (0..30u64, 0..30u64),
        sizes in vec(0..40_000usize, 1..8),
        placement in select(PLACEMENTS.to_vec()),
    ) {
        let model = Model::sized("m", &sizes);
        let sizes = Sizes::new(&model.manifest, Space([PAGE; 3]));
        let used: Space = candidates.iter().map(|candidate| candidate.space).sum();
        let caps = used + Space([spare.0 * PAGE, spare.1 * PAGE, 0]);
        let mut plan = RoomPlan { may_spread: true, caps, used, stuck: Space::default(), candidates, may_preempt: true, copy_budget_bytes: u64::MAX };
        let kept = plan.candidates.iter().filter(|candidate| matches!(candidate.hold, Hold::Kept(_)));
        let could_fit = pack(&[&sizes], placement, caps - kept.map(|candidate| candidate.space).sum(), true).is_some();
        for steps in 0.. {
            prop_assert!(steps <= 30, "each candidate is preempted, demoted and evicted at most once");
            let step = plan.admit(&[Need { sizes: &sizes, cached: None, held: None }], placement);
            let mut change = |id: u64, expected: Hold, space: &dyn Fn(&Candidate) -> Space| {
                let candidate = &mut plan.candidates[id as usize];
                assert_eq!(candidate.hold, expected);
                *candidate = Candidate { space: space(candidate), hold: Hold::Free, demoted_bytes: None, id };
            };
            match step {
                Step::Place(spots) => {
                    let [Spot::New(layout)] = &spots[..] else { unreachable!("nothing of it is cached") };
                    prop_assert!((plan.used + layout.space).fits_in(caps) && layout.satisfies(placement));
                    break;
                }
                Step::Wait { .. } => {
                    prop_assert!(!could_fit && steps == 0, "it waits only if it must, having moved nothing");
                    break;
                }
                Step::Evict(ids) => ids.into_iter().for_each(|id| change(id, Hold::Free, &|_| Space::default())),
                Step::Preempt(ids) => ids.into_iter().for_each(|id| change(id, Hold::Prefetch, &|it| it.space)),
                Step::Demote(id) => {
                    let copy = |it: &Candidate| Space::only(Tier::Ram, it.demoted_bytes.unwrap());
                    change(id, Hold::Free, &copy);
                    prop_assert!((plan.used + plan.candidates[id as usize].space).fits_in(caps));
                }
            }
            plan.used = plan.candidates.iter().map(|candidate| candidate.space).sum();
        }
    }
}

#[derive(Clone, Debug)]
enum Action {
    Ask { model: usize, placement: Placement, priority: Priority },
    Write { load: usize, chunks: usize },
    Finish(usize),
    Cancel(usize),
    Release(usize),
    Pin(usize, bool),
    Evict(usize),
    Restart,
}

fn action() -> impl Strategy<Value = Action> {
    let priorities = vec![Priority::Reader, Priority::Reader, Priority::Prefetch];
    prop_oneof![
        8 => (0..5usize, select(PLACEMENTS.to_vec()), select(priorities))
            .prop_map(|(model, placement, priority)| Action::Ask { model, placement, priority }),
        3 => (0..9usize, 1..9usize).prop_map(|(load, chunks)| Action::Write { load, chunks }),
        6 => (0..9usize).prop_map(Action::Finish),
        2 => (0..9usize).prop_map(Action::Cancel),
        4 => (0..9usize).prop_map(Action::Release),
        1 => (0..5usize, any::<bool>()).prop_map(|(model, pinned)| Action::Pin(model, pinned)),
        1 => (0..5usize).prop_map(Action::Evict),
        1 => Just(Action::Restart),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, max_shrink_time: 30_000, ..ProptestConfig::default() })]

    #[test]
    fn any_history_keeps_the_books_and_the_leases_and_then_every_waiting_load_gets_in(
        caps in (0..2 * ONE, 0..2 * ONE, 0..4 * ONE),
        sizes in vec(vec(0..4 * CHUNK, 1..7), 5),
        actions in vec(action(), 1..60),
    ) {
        let models: Vec<_> = sizes.iter().enumerate().map(|(at, sizes)| Model::sized(&format!("m{at}"), sizes)).collect();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        runtime.block_on(play(&Node::new(caps.into()), &models, actions));
    }
}

/// Loads in each stage, with the index of their model.
#[derive(Default)]
struct Loads {
    waiting: Vec<(usize, Admission)>,
    admitted: Vec<(usize, Arc<Fill>)>,
    reading: Vec<(usize, Reader)>,
}

impl Loads {
    async fn advance(&mut self) {
        tokio::time::sleep(Duration::from_millis(3)).await;
        for (model, mut admission) in std::mem::take(&mut self.waiting) {
            match poll_once(&mut admission).await {
                Poll::Pending => self.waiting.push((model, admission)),
                Poll::Ready(Ok(fill)) => self.admitted.push((model, fill)),
                Poll::Ready(Err(error)) => assert!(matches!(error, AdmitError::NeverFits { .. }), "{error}"),
            }
        }
        for (model, fill) in std::mem::take(&mut self.admitted) {
            if poll_once(&mut Box::pin(fill.preempted())).await.is_pending() {
                self.admitted.push((model, fill));
            }
        }
    }
}

fn take<T>(from: &mut Vec<T>, at: usize) -> Option<T> {
    at.checked_rem(from.len()).map(|at| from.remove(at))
}

async fn play(node: &Node, models: &[Model], actions: Vec<Action>) {
    let (mut cache, mut loads) = (node.open(), Loads::default());
    for action in actions {
        match action {
            Action::Ask { model, placement, priority } => {
                let (cache, request) =
                    (cache.clone(), Request { priority, ..models[model].request(placement) });
                loads.waiting.push((model, Box::pin(async move { cache.admit(request, |_| {}).await })));
            }
            Action::Write { load, chunks } => {
                if let Some((model, fill)) = take(&mut loads.admitted, load) {
                    models[model].write(&fill, fill.missing().iter().rev().take(chunks));
                    loads.admitted.push((model, fill));
                }
            }
            Action::Finish(load) => {
                if let Some((model, fill)) = take(&mut loads.admitted, load) {
                    loads.reading.push((model, models[model].finish(fill).await));
                }
            }
            Action::Cancel(load) => drop(take(&mut loads.admitted, load)),
            Action::Release(load) => drop(take(&mut loads.reading, load)),
            Action::Pin(model, true) => drop(cache.manage().pin(models[model].digest())),
            Action::Pin(model, false) => drop(cache.manage().unpin(models[model].digest())),
            Action::Evict(model) => drop(cache.manage().evict(models[model].digest())),
            Action::Restart => {
                drop((cache, std::mem::take(&mut loads.waiting), std::mem::take(&mut loads.admitted)));
                cache = node.open();
            }
        }
        loads.advance().await;
        node.check_ledger(&cache);
        loads.reading.iter().for_each(|(model, reader)| models[*model].check(&reader.dir));
    }
    models.iter().for_each(|model| drop((model.check_served(&cache), cache.manage().unpin(model.digest()))));
    loads.reading.clear();
    let drain = async {
        while loads.waiting.len() + loads.admitted.len() > 0 {
            for (model, fill) in std::mem::take(&mut loads.admitted) {
                models[model].finish(fill).await;
            }
            loads.advance().await;
            node.check_ledger(&cache);
        }
    };
    tokio::time::timeout(Duration::from_secs(60), drain).await.expect("no load waits for ever");
    node.check_nothing_leaked(&cache);
}
