//! Decides whether a set of versions fits, and the next step towards room for it. No I/O, no clock.
//!
//! Promise 3 is kept here, beneath every policy: a policy only orders the candidates, and nothing but a
//! [`Hold::Free`] one is ever evicted or demoted. Nothing is evicted unless that makes the load fit.
//!
//! *Whether* a set fits is decided as if all that is free to go had gone. The search for a placement is not exact,
//! so a cached copy might lead it to one that it would otherwise miss. Such copies therefore only decide *where*.

use crate::{
    Obstacle, Placement,
    Tier::{Accel, Ram},
    ledger::{
        contents::ReplicaId,
        layout::{Layout, Sizes},
        packing::{pack, subsets},
    },
    space::Space,
};

#[derive(Clone, Debug)]
pub(crate) struct RoomPlan {
    pub caps: Space,
    /// Without what is about to be freed anyway. Above the caps only if they were lowered.
    pub used: Space,
    /// Of that, what has been evicted but cannot be removed. It is as good as pinned.
    pub stuck: Space,
    /// The first is the best one to lose.
    pub candidates: Vec<Candidate>,
    pub may_preempt: bool,
    /// Whether a new copy may lie in both memory tiers.
    pub may_spread: bool,
    /// How much may be demoted just to get a better tier.
    pub copy_budget_bytes: u64,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Candidate {
    pub id: ReplicaId,
    pub space: Space,
    pub hold: Hold,
    /// What a copy of it in RAM would take, if it can be demoted.
    pub demoted_bytes: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Hold {
    Free,
    Prefetch,
    Kept(Obstacle),
}

/// One version of a load.
#[derive(Clone, Copy)]
pub(crate) struct Need<'a> {
    pub sizes: &'a Sizes,
    /// A replica of it that would do, with the space that it lacks if it is unfinished.
    pub cached: Option<(ReplicaId, Space)>,
    /// The same, among those that cannot be evicted.
    pub held: Option<(ReplicaId, Space)>,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Spot {
    Cached(ReplicaId),
    New(Layout),
}

#[derive(Debug, PartialEq)]
pub(crate) enum Step {
    /// A spot for each version. They fit together, as soon as what is being freed is free.
    Place(Vec<Spot>),
    Demote(ReplicaId),
    Evict(Vec<ReplicaId>),
    Preempt(Vec<ReplicaId>),
    /// With `on_pins`, no end of a lease or a load would help.
    Wait {
        on_pins: bool,
    },
}

impl RoomPlan {
    /// Whether they would fit if every other version left.
    pub fn could_ever_fit(&self, needs: &[Need], placement: Placement) -> bool {
        choices(&only_held(needs)).any(|needs| {
            let cached = self.candidates.iter().filter(|candidate| is_needed(&needs, candidate.id));
            self.place(&needs, placement, self.caps - cached.map(|candidate| candidate.space).sum()).is_some()
        })
    }

    /// Whether they would fit in this room, beside those of their copies that cannot be evicted.
    pub fn fits_in(&self, needs: &[Need], placement: Placement, room: Space) -> bool {
        choices(&only_held(needs)).any(|needs| self.place(&needs, placement, room).is_some())
    }

    /// `None` if they fit beside what cannot be evicted now, and otherwise a [`Step::Wait`].
    pub fn wait_for(&self, needs: &[Need], placement: Placement) -> Option<Step> {
        let is_free = |candidate: &Candidate| candidate.hold == Hold::Free;
        let free: Space = self.candidates.iter().filter(|it| is_free(it)).map(|it| it.space).sum();
        let bare = Self { used: self.used - free, ..self.among(|it| !is_free(it)) };
        Some(bare.search(&only_held(needs), placement)).filter(|step| matches!(step, Step::Wait { .. }))
    }

    /// What is cached stays where it is if the rest can be fitted around it, and is otherwise loaded anew.
    /// Nothing is spread if evictions can make room for each version in one tier.
    pub fn admit(&self, needs: &[Need], placement: Placement) -> Step {
        if self.may_spread && placement == Placement::Memory && self.caps[Accel].min(self.caps[Ram]) > 0 {
            let step = Self { may_spread: false, ..self.clone() }.admit(needs, placement);
            if !matches!(step, Step::Wait { .. }) {
                return step;
            }
        }
        self.wait_for(needs, placement).unwrap_or_else(|| self.search(needs, placement))
    }

    fn search(&self, needs: &[Need], placement: Placement) -> Step {
        let mut on_pins = true;
        // The last are those that `wait_for` tries, so one of them works.
        for choice in choices(needs).chain(choices(&only_held(needs))) {
            match self.keeping(&choice).admit_around(&choice, placement) {
                Step::Wait { on_pins: only_pins } => on_pins &= only_pins,
                Step::Evict(victims) => {
                    let is_worth_saving = |&&id: &&ReplicaId| {
                        is_needed(needs, id) || placement == Placement::Only(Accel) && id == victims[0]
                    };
                    let saving =
                        victims.iter().filter(is_worth_saving).find_map(|&id| self.keeping(&choice).save(id));
                    return saving
                        .or_else(|| self.begin_anew(&choice, placement))
                        .unwrap_or(Step::Evict(victims));
                }
                step => return step,
            }
        }
        Step::Wait { on_pins }
    }

    fn admit_around(&self, needs: &[Need], placement: Placement) -> Step {
        if matches!(placement, Placement::Memory | Placement::Only(Accel))
            && let Some(step) = self.clear_accel(needs)
        {
            return step;
        }
        self.make_room(|room| self.place(needs, placement, room).is_some()).unwrap_or_else(|| {
            Step::Place(self.place(needs, placement, self.caps - self.used).expect("it fits"))
        })
    }

    /// An unfinished replica is tied to its tiers. If they are full and others are not, its chunks move there.
    fn begin_anew(&self, needs: &[Need], placement: Placement) -> Option<Step> {
        let is_whole = |&(_, growth): &(ReplicaId, Space)| growth == Space::default();
        let anew =
            Vec::from_iter(needs.iter().map(|need| Need { cached: need.cached.filter(is_whole), ..*need }));
        self.place(&anew, placement, self.caps - self.used).map(Step::Place)
    }

    /// The way to put all that is not cached in the accelerator while nothing leaves memory, if there is one.
    fn clear_accel(&self, needs: &[Need]) -> Option<Step> {
        let spots = |freed: Space| self.place(needs, Placement::Only(Accel), self.caps - (self.used - freed));
        if let Some(spots) = spots(Space::default()) {
            return Some(Step::Place(spots));
        }
        let mut ram_left = (self.caps - self.used - growth(needs))[Ram].min(self.copy_budget_bytes);
        let mut demoted = Vec::new();
        for candidate in self.candidates.iter().filter(|candidate| candidate.hold == Hold::Free) {
            if let Some(left) = candidate.demoted_bytes.and_then(|bytes| ram_left.checked_sub(bytes)) {
                ram_left = left;
                demoted.push(*candidate);
            }
        }
        fewest(&demoted, |freed| spots(freed).is_some()).map(|ids| Step::Demote(ids[0]))
    }

    fn place(&self, needs: &[Need], placement: Placement, room: Space) -> Option<Vec<Spot>> {
        let new: Vec<_> = needs.iter().filter(|need| need.cached.is_none()).map(|need| need.sizes).collect();
        growth(needs).fits_in(room).then_some(())?;
        let mut layouts = pack(&new, placement, room - growth(needs), self.may_spread)?.into_iter();
        let spot = |need: &Need| {
            need.cached.map(|(id, _)| Spot::Cached(id)).or_else(|| layouts.next().map(Spot::New))
        };
        needs.iter().map(spot).collect()
    }

    /// `None` if it fits as things are.
    fn make_room(&self, fits: impl Fn(Space) -> bool) -> Option<Step> {
        let fits = |freed: Space| fits(self.caps - (self.used - freed));
        if fits(Space::default()) {
            return None;
        }
        let held = |hold| self.candidates.iter().copied().filter(move |candidate| candidate.hold == hold);
        let free: Vec<_> = held(Hold::Free).collect();
        if let Some(victims) = fewest(&free, fits) {
            return Some(Step::Evict(victims));
        }
        let freed: Space = free.iter().map(|candidate| candidate.space).sum();
        let prefetches: Vec<_> = held(Hold::Prefetch).filter(|_| self.may_preempt).collect();
        if let Some(victims) = fewest(&prefetches, |more| fits(freed + more)) {
            return Some(Step::Preempt(victims));
        }
        let lasting = held(Hold::Kept(Obstacle::Pinned)).chain(held(Hold::Kept(Obstacle::Immutable)));
        let pinned: Space = lasting.map(|candidate| candidate.space).sum();
        Some(Step::Wait { on_pins: !fits(self.used - pinned - self.stuck) })
    }

    /// Once each of these candidates has given back so much.
    pub fn after(&self, trims: impl Iterator<Item = (ReplicaId, Space)>) -> Self {
        let mut plan = self.clone();
        for (id, freed) in trims {
            plan.used = plan.used - freed;
            plan.candidates.iter_mut().filter(|it| it.id == id).for_each(|it| it.space = it.space - freed);
        }
        plan
    }

    /// For a file system that has less room than the caps. `None` if all that is free to go would not be enough.
    pub fn idle_victims(&self, is_enough: impl Fn(Space) -> bool) -> Option<Vec<ReplicaId>> {
        let idle = self.among(|it| it.hold == Hold::Free).candidates;
        if is_enough(Space::default()) { Some(Vec::new()) } else { fewest(&idle, is_enough) }
    }

    pub fn may_evict(&self, id: ReplicaId) -> bool {
        self.candidates.iter().any(|candidate| candidate.id == id && candidate.hold == Hold::Free)
    }

    pub fn among(&self, keep: impl FnMut(&Candidate) -> bool) -> Self {
        Self { candidates: self.candidates.iter().copied().filter(keep).collect(), ..*self }
    }

    /// With the cached replicas of `needs` as good as pinned.
    fn keeping(&self, needs: &[Need]) -> Self {
        let mut plan = self.clone();
        for candidate in plan.candidates.iter_mut().filter(|candidate| is_needed(needs, candidate.id)) {
            candidate.hold = Hold::Kept(Obstacle::Pinned);
        }
        plan
    }

    /// Moves a victim down to RAM instead, at the cost of candidates there that are worth less.
    fn save(&self, victim: ReplicaId) -> Option<Step> {
        let at = self.candidates.iter().position(|candidate| candidate.id == victim)?;
        let bytes = self.candidates[at].demoted_bytes?;
        let worth_less = Self { candidates: self.candidates[..at].to_vec(), may_preempt: false, ..*self };
        match worth_less.make_room(|room| bytes <= room[Ram]) {
            None => Some(Step::Demote(victim)),
            Some(Step::Wait { .. }) => None,
            step => step,
        }
    }
}

fn only_held<'a>(needs: &[Need<'a>]) -> Vec<Need<'a>> {
    needs.iter().map(|need| Need { cached: need.held, ..*need }).collect()
}

/// Each way to do without some of the cached replicas, beginning with none.
fn choices<'a>(needs: &[Need<'a>]) -> impl Iterator<Item = Vec<Need<'a>>> {
    subsets(needs.iter().filter(|need| need.cached.is_some()).count(), 0).map(|kept| {
        let mut kept = kept.into_iter();
        needs
            .iter()
            .map(|need| Need { cached: need.cached.filter(|_| kept.next() == Some(true)), ..*need })
            .collect()
    })
}

fn growth(needs: &[Need]) -> Space {
    needs.iter().filter_map(|need| need.cached).map(|(_, growth)| growth).sum()
}

fn is_needed(needs: &[Need], id: ReplicaId) -> bool {
    needs.iter().any(|need| need.cached.is_some_and(|(cached, _)| cached == id))
}

/// The shortest run of candidates that frees enough, less any that turn out not to be needed.
fn fewest(candidates: &[Candidate], enough: impl Fn(Space) -> bool) -> Option<Vec<ReplicaId>> {
    let mut freed = Space::default();
    let last = candidates.iter().position(|candidate| {
        freed = freed + candidate.space;
        enough(freed)
    })?;
    let mut chosen = candidates[..=last].to_vec();
    for at in (0..last).rev() {
        if enough(freed - chosen[at].space) {
            freed = freed - chosen.remove(at).space;
        }
    }
    Some(chosen.iter().map(|candidate| candidate.id).collect())
}
