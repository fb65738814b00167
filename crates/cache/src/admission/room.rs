//! The room that lies inside copies, which the planner takes or leaves whole. No I/O.
//!
//! A load takes the weakest first: files that nobody needs, then what prefetches have, and only then files that it
//! would itself have copied from.

use std::sync::Arc;

use chainload_model::{ChunkSet, Part};

use crate::{
    Placement, Tier,
    ledger::{
        Found, Ledger,
        backend::TierBackend,
        contents::{Contents, ReplicaId},
        need::Asker,
        plan::{Hold, Need, RoomPlan, Spot, Step},
        trim::Spare,
    },
    space::Space,
};

/// One load's view of the ledger.
pub(crate) struct Room<'a, M: TierBackend> {
    pub ledger: &'a Ledger<M>,
    pub plan: &'a RoomPlan,
    pub needs: &'a [Need<'a>],
    pub placement: Placement,
    pub asker: Asker<'a>,
}

/// A [`Step`], once it is known file by file.
pub(crate) enum Cut {
    /// It fits as things are.
    None(Vec<Spot>),
    Demote(ReplicaId),
    Evict(Vec<ReplicaId>),
    Trim(ReplicaId, Vec<usize>),
    Preempt(Vec<ReplicaId>),
    Rise(ReplicaId, Arc<Part>),
}

impl<'a, M: TierBackend> Room<'a, M> {
    /// For a load that whole copies cannot make room for. `None` unless it fits in the end.
    pub fn cut_into_kept(&self) -> Option<Cut> {
        let tries = [(false, false), (true, false), (true, true)];
        tries.into_iter().find_map(|(may_preempt, takes_own)| {
            let kept = self.ledger.entries().filter(|(_, it)| !self.plan.may_evict(it.replica.id));
            let spares = kept.filter_map(|it| self.ledger.find_spare(it, self.asker, may_preempt));
            let mut spares = Vec::from_iter(spares.filter_map(|it| self.of_use(it, takes_own)));
            spares.sort_by_key(|it| (self.is_source(&it.replica), it.preempts));
            let (first, rest) = spares.split_first()?;
            let fits = |count| {
                let (plan, needs) =
                    self.after(rest.iter().map(|it| (it, it.files.len())).chain([(first, count)]));
                plan.wait_for(&needs, self.placement).is_none()
            };
            fits(first.files.len()).then(|| match first.preempts {
                true => Cut::Preempt(vec![first.replica.id]),
                false if takes_own => fewest_files(first, fits),
                false => Cut::Trim(first.replica.id, first.files.clone()),
            })
        })
    }

    /// For a load that fits once these have gone. A copy that it draws on goes last, and only as far as it must.
    /// `None` if they were only free to move.
    pub fn cut_victims(&self, victims: &[ReplicaId]) -> Option<Cut> {
        let found = victims.iter().filter_map(|&id| self.ledger.find(id));
        let may_go = found.clone().filter(|&it| self.ledger.hold(it, self.asker) == Hold::Free);
        let (sources, others): (Vec<_>, Vec<_>) = may_go.partition(|(_, it)| self.is_source(&it.replica));
        if !others.is_empty() {
            return Some(Cut::Evict(others.iter().map(|(_, it)| it.replica.id).collect()));
        }
        // A copy loses nothing if all of it rises, so for that it need only be free to move.
        let rise = found.into_iter().find_map(|(_, entry)| {
            let (id, part) = (entry.replica.id, self.wanted_in_accel(&entry.replica)?);
            let is_free = part.is_whole() || sources.iter().any(|(_, it)| it.replica.id == id);
            (is_free && self.ledger.can_rise(entry, part)).then(|| Cut::Rise(id, part.clone()))
        });
        if rise.is_some() {
            return rise;
        }
        (sources.len() == victims.len()).then_some(())?;
        let spares = sources.iter().filter_map(|&it| self.ledger.find_spare(it, self.asker, false));
        let spares = Vec::from_iter(spares.filter_map(|it| self.of_use(it, true)));
        if let Some(cut) = spares.iter().find_map(|it| self.cut_for_a_rise(it)) {
            return Some(cut);
        }
        let unspread = RoomPlan { may_spread: false, ..self.plan.clone() };
        let may_spread = self.plan.may_spread && unspread.wait_for(self.needs, self.placement).is_some();
        let trim = spares.split_first().and_then(|(first, rest)| {
            let fits = |count| {
                let (plan, needs) =
                    self.after(rest.iter().map(|it| (it, it.files.len())).chain([(first, count)]));
                let needs = Vec::from_iter(needs.iter().map(|it| Need { held: it.cached, ..*it }));
                let plan = RoomPlan { may_spread, ..plan.among(|_| false) };
                matches!(plan.admit(&needs, self.placement), Step::Place(_))
            };
            fits(first.files.len()).then(|| fewest_files(first, fits))
        });
        let leaves_some =
            |cut: &Cut| matches!(cut, Cut::Trim(_, files) if has_others(&spares[0].replica, files));
        trim.filter(leaves_some).or_else(|| Some(Cut::Evict(vec![sources.first()?.1.replica.id])))
    }

    /// Where these victims have chunks that the load wants: two copies to join instead, from and to, and the part.
    pub fn find_return(&self, victims: &[ReplicaId]) -> Option<([ReplicaId; 2], Arc<Part>)> {
        (self.placement == Placement::Memory && self.plan.may_spread).then_some(())?;
        victims.iter().find_map(|&id| {
            let (version, victim) = self.ledger.find(id)?;
            let part = self.wanted(&victim.replica)?;
            let mut sources = version.in_memory().filter(|&it| {
                self.ledger.hold((version, it), self.asker) == Hold::Free
                    && (victims.contains(&it.replica.id) || !self.ledger.is_staged_in_accel((version, it)))
            });
            sources.find_map(|source| {
                let mut targets = version.in_memory().filter(|it| it.replica.serves(part, self.placement));
                let target =
                    targets.find(|it| self.ledger.plan_return(&source.replica, it, part).is_some())?;
                Some(([source.replica.id, target.replica.id], part.clone()))
            })
        })
    }

    /// Takes none of the files that the load wants: the copy's others, and other versions if those are not enough.
    fn cut_for_a_rise(&self, spare: &Spare<M::Replica>) -> Option<Cut> {
        let (replica, part) = (&spare.replica, self.wanted_in_accel(&spare.replica)?);
        let unwanted = spare.files.iter().take_while(|&&file| !part.uses(&replica.manifest, file)).count();
        let fits = |count: usize, more| {
            self.ledger.has_room_to_rise(
                replica,
                part,
                more + spare.gain(count.min(unwanted), part.chunks())[0],
            )
        };
        if fits(unwanted, Space::default()) {
            return (unwanted > 0).then(|| fewest_files(spare, |count| fits(count, Space::default())));
        }
        let may_go = |found @ (_, entry): Found<M::Replica>| {
            entry.charge[Tier::Accel] > 0
                && self.wanted(&entry.replica).is_none()
                && self.ledger.hold(found, self.asker) == Hold::Free
        };
        let others = Vec::from_iter(
            self.plan.candidates.iter().filter(|it| self.ledger.find(it.id).is_some_and(may_go)),
        );
        let first = others.first()?.id;
        fits(unwanted, others.iter().map(|it| it.space).sum()).then(|| Cut::Evict(vec![first]))
    }

    fn wanted_in_accel(&self, replica: &Contents) -> Option<&Arc<Part>> {
        self.wanted(replica).filter(|_| self.placement == Placement::Only(Tier::Accel))
    }

    fn wanted(&self, replica: &Contents) -> Option<&Arc<Part>> {
        let own = self.needs.iter().find(|it| it.sizes.manifest.digest() == replica.manifest.digest());
        own.map(|it| &it.sizes.part)
    }

    fn wanted_chunks(&self, replica: &Contents) -> ChunkSet {
        self.wanted(replica).map(|it| it.chunks().clone()).unwrap_or_default()
    }

    fn is_source(&self, replica: &Contents) -> bool {
        self.wanted(replica).is_some_and(|part| replica.holds_any_of(part))
    }

    /// Leaves only the files in tiers that the load can use, and puts those that it wants itself last, or out.
    fn of_use(&self, mut spare: Spare<M::Replica>, takes_own: bool) -> Option<Spare<M::Replica>> {
        let (replica, wanted) = (spare.replica.clone(), self.wanted_chunks(&spare.replica));
        // A load for RAM is content to widen its copy in the accelerator.
        let is_content = self.placement == Placement::Only(Tier::Ram) && !wanted.is_empty();
        let tiers = if is_content { Placement::Memory } else { self.placement }.tiers();
        let own = wanted.common(&replica.held());
        let is_own = |&file: &usize| own.range_cardinality(replica.manifest.chunks_of_file(file)) > 0;
        spare.files.retain(|it| tiers.contains(&replica.layout.tier_of(*it)) && (takes_own || !is_own(it)));
        spare.files.sort_by_key(is_own);
        let [freed, _] = spare.gain(spare.files.len(), &wanted);
        tiers.iter().any(|&tier| freed[tier] > 0).then_some(spare)
    }

    /// Once each of these has lost so many files.
    fn after<'s>(
        &self,
        cuts: impl Iterator<Item = (&'s Spare<M::Replica>, usize)>,
    ) -> (RoomPlan, Vec<Need<'a>>)
    where
        M::Replica: 's,
    {
        let gains = Vec::from_iter(
            cuts.map(|(it, count)| (it.replica.id, it.gain(count, &self.wanted_chunks(&it.replica)))),
        );
        let regrown = |(id, growth): (ReplicaId, Space)| {
            (id, growth + gains.iter().filter(|it| it.0 == id).map(|&(_, [_, again])| again).sum())
        };
        let needs = self.needs.iter().map(|it| Need {
            cached: it.cached.map(regrown),
            held: it.held.map(regrown),
            ..*it
        });
        (self.plan.after(gains.iter().map(|&(id, [freed, _])| (id, freed))), needs.collect())
    }
}

/// At least one. All of them are enough.
fn fewest_files<R: std::ops::Deref<Target = Contents>>(
    spare: &Spare<R>,
    is_enough: impl Fn(usize) -> bool,
) -> Cut {
    let count = 1 + Vec::from_iter(1..spare.files.len()).partition_point(|&count| !is_enough(count));
    Cut::Trim(spare.replica.id, spare.files[..count].to_vec())
}

fn has_others(replica: &Contents, files: &[usize]) -> bool {
    let mut left = replica.held();
    files.iter().for_each(|&file| _ = left.remove_range(replica.manifest.chunks_of_file(file)));
    !left.is_empty()
}
