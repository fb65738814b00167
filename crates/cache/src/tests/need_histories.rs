//! Parts, pins, rollouts, promotions, differences, failures and restarts together, on two tight memory tiers and a disk.
//!
//! After every step, what is needed is still there, and the first reader in the queue is let in if it plainly fits.
//! What is needed is worked out from the steps alone, and never asked of the ledger.

use std::{
    sync::Arc,
    task::Poll,
    time::{Duration, Instant},
};

use chainload_model::ChunkSet;
use proptest::{collection::vec, prelude::*, sample::select};

use super::{
    needs::*,
    parts::{FILE, part, room},
    rig::*,
};
use crate::*;

const FILES: usize = 6;

#[derive(Clone, Debug)]
enum Step {
    Read(usize, Vec<usize>, Placement),
    /// The last is its place among the rollouts.
    RollOut(usize, Vec<usize>, Placement, usize),
    /// With whether a reader keeps its lease.
    Finish(usize, bool),
    Cancel(usize),
    RunOut(usize),
    Release(usize),
    Pin(usize, bool),
    Difference(usize, usize),
    Restart,
}

fn step() -> impl Strategy<Value = Step> {
    let files = || prop_oneof![4 => vec(0..FILES, 1..5), 1 => Just(Vec::from_iter(0..FILES))];
    let places =
        |count| select([Placement::Memory, ACCEL, Placement::Only(Tier::Ram), DISK][..count].to_vec());
    let few = || 0..3usize;
    prop_oneof![
        5 => (few(), files(), places(2)).prop_map(|it| Step::Read(it.0, it.1, it.2)),
        4 => (few(), files(), places(4), few()).prop_map(|it| Step::RollOut(it.0, it.1, it.2, it.3)),
        10 => (few(), any::<bool>()).prop_map(|it| Step::Finish(it.0, it.1)),
        1 => few().prop_map(Step::Cancel),
        2 => few().prop_map(Step::RunOut),
        2 => few().prop_map(Step::Release),
        2 => (few(), any::<bool>()).prop_map(|it| Step::Pin(it.0, it.1)),
        2 => (few(), 1..9usize).prop_map(|it| Step::Difference(it.0, it.1)),
        1 => Just(Step::Restart),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases / 8, max_shrink_time: 20_000, ..ProptestConfig::default() })]

    #[test]
    fn any_history_keeps_what_is_needed_and_admits_what_fits(files in [2..8usize, 3..9, 3..10], steps in vec(step(), 10..60)) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
        runtime.block_on(play(&Node::new(files.map(room)), steps));
    }
}

#[derive(Clone)]
struct Wish {
    /// Of the step that made it.
    number: usize,
    model: usize,
    request: Request,
}

#[derive(Default)]
struct History {
    waiting: Vec<(Wish, Admission)>,
    /// With the chunks of its part that the node had in some tier when it was let in.
    admitted: Vec<(Wish, Arc<Fill>, ChunkSet)>,
    leased: Vec<(Wish, Offer)>,
    /// Those that are still where they were asked for.
    finished: Vec<Wish>,
    /// The highest first.
    rollouts: Vec<Wish>,
    pinned: [bool; 3],
}

impl Wish {
    fn is_reader(&self) -> bool {
        self.request.priority == Priority::Reader
    }

    fn files(&self) -> usize {
        self.request.part.as_ref().unwrap().files().len()
    }
}

impl History {
    fn ask(&mut self, cache: &Cache, wish: Wish) {
        let (cache, request, number) = (cache.clone(), wish.request.clone(), wish.number);
        let tell = move |reason: &WaitingFor| println!("step {number} waits for {reason}");
        self.waiting.push((wish, Box::pin(async move { cache.admit(request, tell).await })));
    }

    async fn advance(&mut self, node: &Node, cache: &Cache) {
        tokio::time::sleep(Duration::from_millis(11)).await;
        cache.tidy();
        self.check_needs(cache, None);
        for (wish, mut admission) in std::mem::take(&mut self.waiting) {
            let polled = poll_once(&mut admission).await;
            // So that a demotion's effect is laid at the right door.
            wait_until(|| !is_moving(cache));
            self.check_needs(cache, Some(&wish));
            match polled {
                Poll::Pending => self.waiting.push((wish, admission)),
                Poll::Ready(Ok(fill)) => {
                    let had = cache.held(fill.manifest().digest()).common(fill.part());
                    self.admitted.push((wish, fill, had));
                }
                Poll::Ready(Err(error)) => {
                    assert!(!matches!(error, AdmitError::Io(_)), "{error}");
                    assert!(self.pinned[wish.model] || !fits(node, &wish, 0), "{error}");
                }
            }
        }
        for load in std::mem::take(&mut self.admitted) {
            if poll_once(&mut Box::pin(load.1.preempted())).await.is_pending() {
                self.admitted.push(load);
            }
        }
        let ledger = cache.ledger();
        for tier in Tier::ALL {
            // Before it evicts, a prefetch probes the disk with a file of one block, which is not charged.
            let probe = if tier == Tier::Disk { ledger.tiers.granules[tier] } else { 0 };
            let charged = ledger.used()[tier] + ledger.tiers.fences[tier];
            assert!(
                node.occupied(tier) <= charged + probe && charged <= node.caps[tier as usize],
                "{tier}'s books"
            );
        }
    }

    /// `asker` is the load that has just had its turn.
    fn check_needs(&mut self, cache: &Cache, asker: Option<&Wish>) {
        for (wish, _) in &self.leased {
            assert!(holds(cache, &wish.request), "step {}'s leased part has gone", wish.number);
        }
        for (wish, fill, had) in self.admitted.iter().filter(|it| it.0.is_reader()) {
            assert!(
                had.is_subset(&cache.held(fill.manifest().digest())),
                "step {} lost its source",
                wish.number
            );
        }
        let rank = |wish: &Wish| self.rollouts.iter().position(|it| is_same(&it.request, &wish.request));
        for lost in self.finished.extract_if(.., |it| !has_chunks(cache, &it.request)) {
            assert!(!self.pinned[lost.model], "step {}'s pinned part has gone", lost.number);
            let is_stronger = |it: &Wish| {
                it.request.placement.is_disk() == lost.request.placement.is_disk()
                    && (it.is_reader() || lost.is_reader() || rank(it) <= rank(&lost))
            };
            assert!(asker.is_some_and(is_stronger), "step {}'s part went for a weaker need", lost.number);
        }
    }

    /// The first reader in the queue, if it fits beside all that is leased, and nothing but prefetches is loading.
    fn reader_that_is_due(&self, node: &Node) -> Option<usize> {
        let (first, _) = self.waiting.iter().find(|it| it.0.is_reader())?;
        let is_plain = !self.pinned.contains(&true) && !self.admitted.iter().any(|it| it.0.is_reader());
        (is_plain && fits(node, first, self.leased.iter().map(|it| it.0.files() + 1).sum()))
            .then_some(first.number)
    }
}

fn is_same(a: &Request, b: &Request) -> bool {
    (a.manifest.digest(), a.placement, &a.part) == (b.manifest.digest(), b.placement, &b.part)
}

/// After a restart, a copy on disk that was written since its last sync is in doubt until it has been read back.
fn has_chunks(cache: &Cache, request: &Request) -> bool {
    if !request.placement.is_disk() {
        return holds(cache, request);
    }
    let ledger = cache.ledger();
    let on_disk = ledger.versions.get(&request.manifest.digest()).and_then(|it| it.on_disk());
    on_disk.is_some_and(|it| it.replica.holds_part(request.part.as_ref().unwrap()))
}

fn is_moving(cache: &Cache) -> bool {
    let mut ledger = cache.ledger();
    ledger.refresh();
    ledger.entries().any(|(_, it)| it.is_shrinking() || it.is_claimed_for(ledger::entry::Purpose::Demotion))
}

/// In one tier, beside so many other files.
fn fits(node: &Node, wish: &Wish, others: usize) -> bool {
    wish.request.placement.tiers().iter().any(|&tier| room(wish.files() + others) <= node.caps[tier as usize])
}

fn take<T>(from: &mut Vec<T>, at: usize) -> Option<T> {
    at.checked_rem(from.len()).map(|at| from.remove(at))
}

async fn play(node: &Node, steps: Vec<Step>) {
    let models = ["a", "b", "c"].map(|name| Model::sized(name, &[FILE; FILES]));
    let (mut cache, mut history) = (node.open(), History::default());
    for (number, step) in steps.into_iter().enumerate() {
        match step {
            Step::Read(model, files, placement) => {
                history.ask(
                    &cache,
                    Wish { number, model, request: to(placement, part(&models[model], files, &[])) },
                );
            }
            Step::RollOut(model, files, placement, at) => {
                let wish = Wish {
                    number,
                    model,
                    request: prefetch(to(placement, part(&models[model], files, &[]))),
                };
                history.rollouts.insert(at.min(history.rollouts.len()), wish.clone());
                rank(&cache, history.rollouts.iter().map(|it| &it.request));
                history.ask(&cache, wish);
            }
            Step::Finish(at, keeps_lease) => {
                if let Some((wish, fill, _)) = take(&mut history.admitted, at) {
                    complete(&models[wish.model], &fill).await;
                    if keeps_lease && wish.is_reader() {
                        history.leased.push((wish.clone(), fill.offer_lease(None).unwrap()));
                    }
                    history.finished.push(wish);
                }
            }
            Step::Cancel(at) => {
                if let Some((wish, fill, _)) = take(&mut history.admitted, at) {
                    models[wish.model]
                        .write(&fill, fill.missing().iter().take(5).filter(|_| !fill.is_for_disk()));
                }
            }
            Step::RunOut(at) => {
                if let Some((wish, fill, _)) =
                    take(&mut history.admitted, at).filter(|it| !it.1.is_for_disk())
                {
                    run_out(&cache, &models[wish.model], fill);
                }
            }
            Step::Release(at) => drop(take(&mut history.leased, at)),
            Step::Pin(model, true) => {
                history.pinned[model] = cache.manage().pin(models[model].digest()).is_ok()
            }
            Step::Pin(model, false) => {
                (_, history.pinned[model]) = (cache.manage().unpin(models[model].digest()), false)
            }
            // It would wait behind loads that nobody polls meanwhile.
            Step::Difference(..) if !history.waiting.is_empty() => {}
            Step::Difference(model, chunks) => {
                let difference = difference_of(&models[model], 2);
                if let Some(fill) = admit_difference(&cache, &difference).await {
                    difference.write(&fill, fill.missing().iter().take(chunks));
                }
            }
            Step::Restart => {
                drop((cache, std::mem::take(&mut history.waiting), std::mem::take(&mut history.admitted)));
                cache = node.open();
                rank(&cache, history.rollouts.iter().map(|it| &it.request));
            }
        }
        history.advance(node, &cache).await;
        let began = Instant::now();
        while let Some(number) = history.reader_that_is_due(node) {
            assert!(began.elapsed().as_secs() < 60, "step {number}'s reader fits, and is kept out");
            history.advance(node, &cache).await;
        }
    }
    models.iter().for_each(|model| _ = cache.manage().unpin(model.digest()));
    history = History { waiting: history.waiting, admitted: history.admitted, ..History::default() };
    rank(&cache, []);
    let began = Instant::now();
    while history.waiting.len() + history.admitted.len() > 0 {
        assert!(began.elapsed().as_secs() < 60, "no load waits for ever");
        for (wish, fill, _) in std::mem::take(&mut history.admitted) {
            complete(&models[wish.model], &fill).await;
        }
        history.advance(node, &cache).await;
    }
    cache.differences().into_iter().for_each(|digest| cache.drop_difference(digest));
    node.check_nothing_leaked(&cache);
}
