//! Lets a load that fits now pass those that are stuck, if none of them could wait any longer for it. No I/O.
//!
//! Nobody knows which leases will end, or when. So the later load is taken to last for ever, and each earlier one
//! must still fit in every case in which it would have. The planner itself is asked that.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashSet},
    sync::Arc,
};

use chainload_model::{ChunkSet, Part};

use crate::{
    Obstacle, Placement, Tier,
    admission::{
        demand::Demand,
        item::Item,
        room::{Cut, Room},
        step::next_step,
    },
    ledger::{
        Ledger,
        backend::{StoredReplica, TierBackend},
        contents::ReplicaId,
        entry::Entry,
        need::Asker,
        plan::{Hold, Need, RoomPlan, Spot, Step},
        version::{Version, held_by},
    },
    queue::Place,
    space::Space,
};

/// For one way past, since this runs under the cache's lock. Beyond it, the load waits its turn.
/// Sixteen servers of one size take at most 153, and any number of adapters beside one large lease take 3.
const MOST_CASES: usize = 1024;

/// The next step of a load that may pass.
pub(super) fn pass<M: TierBackend>(
    demand: &Demand,
    place: Place,
    ledger: &Ledger<M>,
    plan: &RoomPlan,
    needs: &[Need],
) -> Option<Step> {
    (!demand.placement.is_disk()).then_some(())?;
    let ahead = Vec::from_iter(ledger.queue.stuck_ahead_of(place));
    let theirs =
        ledger.entries().filter(|(version, _)| ahead.iter().any(|it| it.wants(version.model.digest)));
    let theirs = Vec::from_iter(theirs.map(|(_, it)| it.replica.id));
    let is_theirs = |id| theirs.contains(&id);
    let mut sparing = plan.clone();
    for candidate in sparing.candidates.iter_mut().filter(|it| it.hold == Hold::Free && is_theirs(it.id)) {
        candidate.hold = Hold::Kept(Obstacle::Pinned);
    }
    let tiers = demand.placement.tiers();
    let confined = tiers.iter().filter(|_| tiers.len() > 1).map(|&tier| Placement::Only(tier));
    let mut outlook = None;
    [demand.placement].into_iter().chain(confined).find_map(|placement| {
        let keeps_to_it = |&(_, growth): &(ReplicaId, Space)| in_tiers(growth, placement) == growth;
        let needs = Vec::from_iter(needs.iter().map(|it| Need {
            cached: it.cached.filter(keeps_to_it),
            held: it.held.filter(keeps_to_it),
            ..*it
        }));
        let step = match placement == demand.placement {
            true => next_step(demand, ledger, &sparing, &needs),
            false => sparing.admit(&needs, placement),
        };
        if matches!(step, Step::Wait { .. }) {
            let room = Room { ledger, plan, needs: &needs, placement, asker: demand.asker(ledger) };
            let trims = || matches!(room.cut_into_kept(), Some(Cut::Trim(id, _)) if !is_theirs(id));
            (placement == demand.placement && trims()).then_some(())?;
        }
        let taken = Vec::from_iter(demand.items.iter().zip(most_taken(plan, &needs, placement, &step)));
        (!outlook.get_or_insert_with(|| Obstacles::of(ledger, &ahead)).would_delay(&ahead, &taken))
            .then_some(step)
    })
}

/// For each version, the room that could no longer be had by evicting.
fn most_taken(plan: &RoomPlan, needs: &[Need], placement: Placement, step: &Step) -> Vec<Space> {
    let with_copy = |(id, growth): (ReplicaId, Space)| {
        let copy = plan.candidates.iter().find(|it| it.id == id && !matches!(it.hold, Hold::Kept(_)));
        growth + copy.map(|it| it.space).unwrap_or_default()
    };
    let taken = |(at, need): (usize, &Need)| {
        let copies = need.cached.into_iter().chain(need.held);
        match step {
            Step::Place(spots) => match &spots[at] {
                Spot::New(layout) => layout.space,
                Spot::Cached(id) => copies.filter(|it| it.0 == *id).take(1).map(with_copy).sum(),
            },
            // Where it goes is not settled yet. That is looked at again once it is.
            _ => need.held.map(with_copy).unwrap_or_else(|| in_each_tier(need, placement)),
        }
    };
    needs.iter().enumerate().map(taken).collect()
}

fn in_each_tier(need: &Need, placement: Placement) -> Space {
    placement.tiers().into_iter().map(|tier| need.sizes.whole(tier)).sum()
}

fn in_tiers(space: Space, placement: Placement) -> Space {
    placement.tiers().into_iter().map(|tier| Space::only(tier, space[tier])).sum()
}

/// All that a waiting reader finds in memory.
struct Obstacles<'l, M: TierBackend> {
    ledger: &'l Ledger<M>,
    plan: RoomPlan,
    copies: Vec<KeptCopy<'l, M::Replica>>,
}

struct KeptCopy<'l, R: StoredReplica> {
    entry: &'l Entry<R>,
    /// The parts that leases and loads keep, or that queued loads will.
    ending: Vec<Arc<Part>>,
    /// Those that no wait frees.
    lasting: Vec<Arc<Part>>,
}

impl<'l, M: TierBackend> Obstacles<'l, M> {
    fn of(ledger: &'l Ledger<M>, ahead: &[&Demand]) -> Self {
        let in_memory = ledger.entries().filter(|(_, it)| !it.replica.is_on_disk());
        let copies = in_memory.map(|found| {
            let mut copy = KeptCopy { entry: found.1, ending: Vec::new(), lasting: Vec::new() };
            for keep in ledger.keeps(found) {
                match Asker::Reader.hold(found, &keep) {
                    Hold::Kept(Obstacle::Leased | Obstacle::Loading) => copy.ending.push(keep.part),
                    Hold::Kept(_) => copy.lasting.push(keep.part),
                    Hold::Free | Hold::Prefetch => {}
                }
            }
            let queued =
                ahead.iter().flat_map(|it| &it.items).filter(|it| it.model.digest == found.0.model.digest);
            if !copy.ending.is_empty() || !copy.lasting.is_empty() {
                copy.ending.extend(queued.map(|it| it.sizes.part.clone()));
            }
            copy
        });
        Self { ledger, plan: ledger.plan(Placement::Memory, Asker::Reader), copies: copies.collect() }
    }

    /// Each of those ahead is an obstacle to the ones after it, from when it gets in.
    fn would_delay(&self, ahead: &[&Demand], taken: &[(&Item, Space)]) -> bool {
        let (mut earlier, mut cases) = (Vec::<(&Item, Space)>::new(), 0..MOST_CASES);
        ahead.iter().enumerate().any(|(turn, demand)| {
            let needs = demand.needs(self.ledger, &self.plan);
            // A copy of its own version is of use to it only if all of that lies in its tiers.
            let is_shared = |&&(item, space): &&(&Item, Space)| {
                demand.items.contains(item) && in_tiers(space, demand.placement) == space
            };
            let unshared = taken.iter().filter(|it| !is_shared(it));
            let taken = in_tiers(unshared.map(|it| it.1).sum(), demand.placement);
            let is_same = |it: &&Demand| (&it.items, it.placement) == (&demand.items, demand.placement);
            let is_delayed = taken != Space::default()
                && !ahead[..turn].iter().any(is_same)
                && self.ways_in(&needs).any(|needs| {
                    self.would_delay_one(
                        &needs,
                        demand.placement,
                        self.beside(demand, &earlier),
                        taken,
                        &mut cases,
                    )
                });
            for (item, need) in demand.items.iter().zip(&needs) {
                let space = need.held.map_or_else(|| in_each_tier(need, demand.placement), |it| it.1);
                earlier.extend((!earlier.iter().any(|it| it.0 == item)).then_some((item, space)));
            }
            is_delayed
        })
    }

    /// An unfinished copy is tied to its tiers, so with two of them a load may do better to begin anew.
    fn ways_in<'a>(&self, needs: &[Need<'a>]) -> impl Iterator<Item = Vec<Need<'a>>> {
        let is_unfinished = |it: &Need| it.held.is_some_and(|(_, growth)| growth != Space::default());
        let anew = needs.iter().map(|it| Need { held: it.held.filter(|_| !is_unfinished(it)), ..*it });
        let has_a_choice =
            Tier::MEMORY.iter().all(|&it| self.plan.caps[it] > 0) && needs.iter().any(is_unfinished);
        [needs.to_vec()].into_iter().chain(has_a_choice.then(|| anew.collect()))
    }

    /// The room of these loads, but for the chunks that `demand` would fetch anyway.
    fn beside(&self, demand: &Demand, loads: &[(&Item, Space)]) -> Vec<Space> {
        let beside = |&(item, space): &(&Item, Space)| {
            let same = demand.items.iter().find(|it| it.model.digest == item.model.digest);
            let Some(Item { model, sizes, .. }) = same else { return space };
            let held =
                held_by(self.ledger.versions.get(&model.digest).into_iter().flat_map(Version::in_memory));
            let shared = sizes.part.chunks().common(item.sizes.part.chunks()).without(&held);
            space - Space([sizes.manifest.bytes_of(&shared); 3])
        };
        loads.iter().filter(|it| !demand.items.contains(it.0)).map(beside).collect()
    }

    fn would_delay_one(
        &self,
        needs: &[Need],
        placement: Placement,
        earlier: Vec<Space>,
        taken: Space,
        cases: &mut impl Iterator,
    ) -> bool {
        let plan = &self.plan;
        let in_copies: Space = self.copies.iter().map(|it| it.entry.charge).sum();
        // Evicted files that are still leased.
        let mut pieces = vec![plan.used - in_copies - plan.stuck];
        let mut used = plan.used + earlier.iter().copied().sum();
        pieces.extend(earlier.iter().flat_map(|it| Tier::MEMORY.map(|tier| Space::only(tier, it[tier]))));
        for copy in &self.copies {
            let own = needs.iter().find(|it| it.held.is_some_and(|(id, _)| id == copy.entry.replica.id));
            used = used - copy.divide(own.map(|it| &it.sizes.part), &mut pieces);
        }
        let pieces = Vec::from_iter(pieces.iter().map(|&it| in_tiers(it, placement)));
        let fits = |freed: Space, taken| plan.fits_in(needs, placement, plan.caps - (used + taken - freed));
        is_ever_in_the_way(pieces, taken, fits, cases)
    }
}

impl<R: StoredReplica> KeptCopy<'_, R> {
    /// Adds the pieces of it that may come free apart from each other, and returns what is free to go already.
    /// The load that waits would use `own`.
    fn divide(&self, own: Option<&Arc<Part>>, pieces: &mut Vec<Space>) -> Space {
        let (Entry { replica, charge, .. }, manifest) = (self.entry, &self.entry.replica.manifest);
        let lasting = Vec::from_iter(self.lasting.iter().chain(own));
        if lasting.is_empty() && self.ending.is_empty() {
            return *charge;
        } else if lasting.iter().any(|it| it.is_whole()) {
            pieces.push(*charge - replica.layout.space);
            return Space::default();
        } else if lasting.is_empty() && self.ending.iter().all(|it| it.is_whole()) {
            pieces.push(*charge);
            return Space::default();
        }
        let (mut has_room, mut by_keepers) = (replica.written(), BTreeMap::<_, ChunkSet>::new());
        has_room.add_all(&self.entry.writable);
        for file in replica.layout.files().filter(|&file| !lasting.iter().any(|it| it.uses(manifest, file))) {
            let keepers = Vec::from_iter(self.ending.iter().map(|it| it.uses(manifest, file)));
            by_keepers.entry(keepers).or_default().insert_range(manifest.chunks_of_file(file));
        }
        let space = |chunks: &ChunkSet| replica.layout.space_for(manifest, &chunks.common(&has_room));
        let (bookkeeping, mut rest, mut idle) = (space(&ChunkSet::default()), *charge, Space::default());
        for (keepers, chunks) in by_keepers {
            let piece = (space(&chunks) - bookkeeping).least(rest);
            rest = rest - piece;
            match keepers.contains(&true) {
                true => pieces.push(piece),
                false => idle = piece,
            }
        }
        // At least its parts' folders.
        pieces.push(if lasting.is_empty() { rest } else { *charge - space(&has_room) });
        idle
    }
}

/// Whether some of the pieces, once freed, would let a load fit but for what is `taken`. True if the cases run out.
fn is_ever_in_the_way(
    mut pieces: Vec<Space>,
    taken: Space,
    fits: impl Fn(Space, Space) -> bool,
    cases: &mut impl Iterator,
) -> bool {
    pieces.sort_unstable_by_key(|it| Reverse(it.0.iter().sum::<u64>()));
    let (mut rest, mut sums) = (pieces.iter().copied().sum::<Space>(), HashSet::from([Space::default()]));
    for piece in pieces.into_iter().take_while(|&it| it != Space::default()).chain([Space::default()]) {
        if cases.take(sums.len()).count() < sums.len() {
            return true;
        }
        // Whatever else is freed, the others have room for both, or for neither.
        sums.retain(|&freed| !fits(freed, taken) && fits(freed + rest, Space::default()));
        sums.extend(Vec::from_iter(sums.iter().map(|&freed| freed + piece)));
        rest = rest - piece;
    }
    !sums.is_empty()
}
