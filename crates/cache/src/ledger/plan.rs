//! Decides the next step towards room for a load. No I/O, no clock.
//!
//! Promise 3 is kept here, beneath every policy: a policy only orders the candidates, and nothing but a
//! [`Hold::Free`] one is ever evicted or demoted. Nothing is evicted unless that makes the load fit.

use crate::{
    Obstacle, Placement,
    Tier::{Accel, Ram},
    ledger::{
        contents::ReplicaId,
        layout::{Layout, Sizes},
    },
    space::Space,
};

#[derive(Clone, Debug)]
pub(crate) struct Plan {
    pub caps: Space,
    /// Without what is about to be freed anyway. Above the caps only if they were lowered.
    pub used: Space,
    /// The first is the best one to lose.
    pub candidates: Vec<Candidate>,
    pub may_preempt: bool,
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

#[derive(Debug, PartialEq)]
pub(crate) enum Step {
    Place(Layout),
    /// Grow the partial replica back to its whole reservation.
    Resume(ReplicaId),
    Demote(ReplicaId),
    Evict(Vec<ReplicaId>),
    Preempt(Vec<ReplicaId>),
    /// With `on_pins`, no end of a lease or a load would help.
    Wait {
        on_pins: bool,
    },
}

impl Plan {
    /// `partial` is an unfinished replica of the same version, with the space it still lacks.
    pub fn admit(&self, sizes: &Sizes, placement: Placement, partial: Option<(ReplicaId, Space)>) -> Step {
        if let Some((id, growth)) = partial {
            let others = self.among(|candidate| candidate.id != id);
            match others.make_room(|room| growth.fits_in(room)) {
                None => return Step::Resume(id),
                Some(Step::Wait { .. }) => {}
                Some(step) => return step,
            }
        }
        if matches!(placement, Placement::Memory | Placement::Only(Accel))
            && let Some(step) = self.promote(sizes)
        {
            return step;
        }
        match self.make_room(|room| sizes.place(placement, room).is_some()) {
            None => Step::Place(sizes.place(placement, self.caps - self.used).expect("it fits")),
            Some(Step::Evict(victims)) if placement == Placement::Only(Accel) => {
                self.save(victims[0]).unwrap_or(Step::Evict(victims))
            }
            Some(step) => step,
        }
    }

    /// The way to put a whole version in the accelerator while nothing leaves memory, if there is one.
    pub fn promote(&self, sizes: &Sizes) -> Option<Step> {
        let fits = |freed: Space| sizes.whole(Accel).fits_in(self.caps - (self.used - freed));
        if fits(Space::default()) {
            return Some(Step::Place(sizes.all_in(Accel)));
        }
        let mut ram_left = (self.caps - self.used)[Ram].min(self.copy_budget_bytes);
        let mut demoted = Vec::new();
        for candidate in self.candidates.iter().filter(|candidate| candidate.hold == Hold::Free) {
            if let Some(left) = candidate.demoted_bytes.and_then(|bytes| ram_left.checked_sub(bytes)) {
                ram_left = left;
                demoted.push(*candidate);
            }
        }
        fewest(&demoted, fits).map(|ids| Step::Demote(ids[0]))
    }

    /// `None` if it fits as things are.
    pub fn make_room(&self, fits: impl Fn(Space) -> bool) -> Option<Step> {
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
        let pinned: Space = held(Hold::Kept(Obstacle::Pinned)).map(|candidate| candidate.space).sum();
        Some(Step::Wait { on_pins: !fits(self.used - pinned) })
    }

    pub fn among(&self, keep: impl FnMut(&Candidate) -> bool) -> Self {
        Self { candidates: self.candidates.iter().copied().filter(keep).collect(), ..*self }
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
