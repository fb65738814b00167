//! Lets loads in. A load gets its whole reservation or none of it, so loads cannot deadlock. No I/O.
//!
//! A load that needs no new space does not wait for its turn: a restarting server must not wait behind
//! a load that is waiting for it. Only a [drain](crate::queue) holds it back, and not for good.

use std::{sync::Arc, time::Duration};

use tokio::sync::watch;

use crate::{
    AdmitError, Obstacle, Placement, Priority, Request, Tier, WaitingFor,
    ledger::{
        Demotion, Ledger,
        backend::{StoredReplica, TierBackend},
        contents::ReplicaId,
        layout::{Layout, Sizes},
        plan::{Hold, Plan, Step},
        version::{Claim, Entry, Purpose},
    },
    queue::{Delay, Place, Standing},
    space::Space,
};

/// The kernel announces no end of an `flock`, so waiting loads look again this often.
pub const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How long a load waits for its victims to reach the disk. Past this, a slow disk keeps only part of them.
const DISK_PATIENCE: Duration = Duration::from_secs(5);
/// Time for the relay to notice that a load has ended. Its reads in flight may take longer.
const LETTING_GO: Duration = Duration::from_millis(200);
/// The most that is copied between memory tiers for a reader that would take either: well under a
/// second. Moving 640 GB first would take longer than fetching it.
const READER_COPY_BUDGET_BYTES: u64 = 1 << 30;

const MAKING_ROOM: Delay = (WaitingFor::Eviction, Standing::Moving);

/// A load's place in the queue. Poll it until it is in, refused or no longer wanted, and then leave.
pub struct Ticket {
    pub(super) request: Request,
    pub(super) sizes: Sizes,
    pub(crate) place: Place,
    has_demoted: bool,
    waits_for_disk_since: Option<Duration>,
    doubted_since: Option<Duration>,
}

pub enum Verdict<R: StoredReplica> {
    /// A prefetch hears on the channel when a reader needs its space.
    Enter(Arc<Claim<R>>, Option<watch::Receiver<()>>),
    Wait(WaitingFor),
    /// Start this copy, and wait.
    Demote(Demotion<R>),
    Refuse(AdmitError),
}

enum Move {
    Claim(ReplicaId),
    Demote(ReplicaId),
    Evict(Vec<ReplicaId>),
}

impl Ticket {
    pub fn take<M: TierBackend>(ledger: &mut Ledger<M>, request: Request) -> Result<Self, AdmitError> {
        let (sizes, caps) = (Sizes::new(&request.manifest, ledger.tiers.granules()), ledger.tiers.caps());
        if holding(ledger, &request).is_none() && sizes.place(request.placement, caps).is_none() {
            let tiers = request.placement.tiers();
            return Err(AdmitError::NeverFits {
                needed_bytes: sizes.whole(tiers[0])[tiers[0]],
                largest_file_bytes: request.manifest.files().iter().map(|file| file.size).max().unwrap_or(0),
                caps: tiers.into_iter().map(|tier| (tier, caps[tier])).collect(),
            });
        }
        let place = ledger.queue.join(&request);
        Ok(Self {
            request,
            sizes,
            place,
            has_demoted: false,
            waits_for_disk_since: None,
            doubted_since: None,
        })
    }

    /// Due every [`POLL_INTERVAL`]. All of a ledger's tickets count `now` from the same moment.
    pub fn poll<M: TierBackend>(
        &mut self,
        ledger: &mut Ledger<M>,
        now: Duration,
        is_on_its_way_to_disk: impl Fn(&mut Ledger<M>, ReplicaId) -> bool,
    ) -> Verdict<M::Replica> {
        ledger.refresh();
        let mut demotion = None;
        let delay = match self.check_drain(ledger, now).and_then(|()| self.attempt(ledger)) {
            Ok(Move::Claim(id)) => return self.enter(ledger, id),
            Ok(Move::Demote(id)) => {
                self.has_demoted = true;
                demotion = ledger.reserve_demotion(id);
                MAKING_ROOM
            }
            Ok(Move::Evict(victims)) => {
                let unsaved = victims.iter().filter(|&&id| is_on_its_way_to_disk(ledger, id)).count();
                if unsaved == 0 || *self.waits_for_disk_since.get_or_insert(now) + DISK_PATIENCE <= now {
                    victims.into_iter().for_each(|id| _ = ledger.evict(id));
                }
                MAKING_ROOM
            }
            Err(delay) => delay,
        };
        ledger.queue.handle_delay(self.place, &delay, now);
        match delay {
            (reason, standing)
                if self.request.no_wait && standing != Standing::Moving && !self.doubts(&reason, now) =>
            {
                Verdict::Refuse(AdmitError::WouldWait(reason))
            }
            (reason, _) => demotion.map_or(Verdict::Wait(reason), Verdict::Demote),
        }
    }

    pub fn leave<M: TierBackend>(&self, ledger: &mut Ledger<M>) {
        ledger.queue.leave(self.place);
    }

    /// A load that is in the way may have been cancelled just before we came.
    fn doubts(&mut self, reason: &WaitingFor, now: Duration) -> bool {
        let WaitingFor::Space { held_by, .. } = reason else { return false };
        held_by.iter().any(|(_, obstacle)| *obstacle == Obstacle::Loading)
            && now < *self.doubted_since.get_or_insert(now) + LETTING_GO
    }

    fn enter<M: TierBackend>(&self, ledger: &mut Ledger<M>, id: ReplicaId) -> Verdict<M::Replica> {
        let (digest, is_prefetch) =
            (self.request.manifest.digest(), self.request.priority == Priority::Prefetch);
        let purpose = if is_prefetch { Purpose::Prefetch } else { Purpose::Reader };
        let claim = ledger.entry_mut(id).expect("found under the same lock").claim(purpose);
        ledger.policy.handle_use(&self.request.model());
        Verdict::Enter(claim, is_prefetch.then(|| ledger.versions[&digest].preempt.subscribe()))
    }

    fn check_drain<M: TierBackend>(&self, ledger: &mut Ledger<M>, now: Duration) -> Result<(), Delay> {
        let Some(space) = holding(ledger, &self.request).map(|entry| entry.charge) else { return Ok(()) };
        if self.request.priority == Priority::Prefetch
            || ledger.versions[&self.request.manifest.digest()].pinned
        {
            return Ok(());
        }
        ledger.queue.check_drain(self.place, space, now)
    }

    fn attempt<M: TierBackend>(&self, ledger: &mut Ledger<M>) -> Result<Move, Delay> {
        let Request { placement, priority, .. } = self.request;
        let turn = ledger.queue.check_turn(self.place);
        let loading = own(ledger, &self.request).find(|entry| entry.is_loading());
        let joinable = loading.filter(|entry| entry.replica.layout.satisfies(placement));
        let joinable = joinable.map(|entry| entry.replica.id);
        if let Some(entry) = holding(ledger, &self.request) {
            let (id, may_rise) = (
                entry.replica.id,
                placement == Placement::Memory && entry.replica.layout.home != Tier::Accel,
            );
            if may_rise && loading.is_none() && turn.is_ok() && !entry.is_claimed() && !entry.is_leased() {
                return self.promote(ledger, id);
            }
            return Ok(Move::Claim(joinable.filter(|_| may_rise).unwrap_or(id)));
        }
        if let Some(id) = joinable {
            // Or a preempted prefetch would come straight back.
            if priority == Priority::Prefetch
                && !loading.is_some_and(|entry| entry.is_claimed_for(Purpose::Reader))
            {
                turn?;
            }
            return Ok(Move::Claim(id));
        }
        if let Some(other) = loading {
            if priority == Priority::Reader && !other.is_claimed_for(Purpose::Reader) {
                ledger.versions[&self.request.manifest.digest()].preempt.send_replace(());
                return Err(MAKING_ROOM);
            }
            return Err((WaitingFor::OtherLoad, Standing::Aside));
        }
        // Those ahead may be waiting for an early reader, whose load must therefore not wait for them.
        let awaited =
            own(ledger, &self.request).find(|it| it.is_awaited() && it.replica.layout.satisfies(placement));
        if let Some(awaited) = awaited {
            return Ok(Move::Claim(awaited.replica.id));
        }
        turn?;
        if !placement.is_disk() && is_demoting(ledger) {
            return Err(MAKING_ROOM);
        }
        let partial = own(ledger, &self.request).find(|entry| entry.replica.layout.satisfies(placement));
        let partial = partial.map(|entry| (entry.replica.id, entry.growth()));
        let plan = self.plan(ledger);
        self.take_step(ledger, &plan, plan.admit(&self.sizes, placement, partial))
    }

    /// Moves a cached version up to the accelerator if no other has to leave memory for it.
    fn promote<M: TierBackend>(&self, ledger: &mut Ledger<M>, id: ReplicaId) -> Result<Move, Delay> {
        if is_demoting(ledger) {
            return if self.has_demoted { Err(MAKING_ROOM) } else { Ok(Move::Claim(id)) };
        }
        let mut plan = self.plan(ledger).among(|candidate| candidate.id != id);
        let left = plan.copy_budget_bytes.checked_sub(self.request.manifest.total_bytes());
        plan.copy_budget_bytes = left.unwrap_or(0);
        match left.and_then(|_| plan.promote(&self.sizes)) {
            Some(step) => self.take_step(ledger, &plan, step),
            None => Ok(Move::Claim(id)),
        }
    }

    fn plan<M: TierBackend>(&self, ledger: &Ledger<M>) -> Plan {
        let Request { placement, priority, .. } = self.request;
        let mut plan = ledger.plan(placement.is_disk(), priority == Priority::Reader);
        if (placement, priority) == (Placement::Memory, Priority::Reader) {
            plan.copy_budget_bytes = READER_COPY_BUDGET_BYTES;
        }
        plan
    }

    fn take_step<M: TierBackend>(
        &self,
        ledger: &mut Ledger<M>,
        plan: &Plan,
        step: Step,
    ) -> Result<Move, Delay> {
        let Request { name, manifest, .. } = &self.request;
        // A plan counts on space that is still being freed. A reservation waits until it is, or takes it on credit.
        let afford = |ledger: &Ledger<M>, layout: &Layout, growth: Space| match growth.fits_in(ledger.free())
        {
            true => Ok(None),
            false => ledger.offer_credit(manifest, layout, growth).map(Some).ok_or(MAKING_ROOM),
        };
        match step {
            Step::Place(layout) => {
                let credit = afford(ledger, &layout, layout.space)?;
                Ok(Move::Claim(ledger.reserve(name, manifest, layout, credit).replica.id))
            }
            Step::Resume(id) => {
                let (_, entry) = ledger.find(id).ok_or(MAKING_ROOM)?;
                if let Some(credit) = afford(ledger, &entry.replica.layout, entry.growth())? {
                    ledger.entry_mut(id).expect("just found").credit = Some(credit);
                }
                Ok(Move::Claim(id))
            }
            Step::Demote(id) => Ok(Move::Demote(id)),
            Step::Evict(victims) => Ok(Move::Evict(victims)),
            Step::Preempt(victims) => {
                for (version, _) in victims.into_iter().filter_map(|id| ledger.find(id)) {
                    version.preempt.send_replace(());
                }
                Err(MAKING_ROOM)
            }
            Step::Wait { on_pins } => {
                // A prefetch starts no drain, so its wait may be as long as a pin.
                let is_open_ended = on_pins || self.request.priority == Priority::Prefetch;
                let standing = if is_open_ended { Standing::Aside } else { Standing::Blocked };
                Err((self.explain(ledger, plan), standing))
            }
        }
    }

    pub(super) fn explain<M: TierBackend>(&self, ledger: &Ledger<M>, plan: &Plan) -> WaitingFor {
        let tiers = self.request.placement.tiers();
        let in_the_way =
            plan.candidates.iter().filter(|candidate| tiers.iter().any(|&tier| candidate.space[tier] > 0));
        let held_by = in_the_way.filter_map(|candidate| {
            let obstacle = match candidate.hold {
                Hold::Free => return None,
                Hold::Prefetch => Obstacle::Loading,
                Hold::Kept(obstacle) => obstacle,
            };
            Some((ledger.find(candidate.id)?.0.model.clone(), obstacle))
        });
        WaitingFor::Space { needed_bytes: self.sizes.whole(tiers[0])[tiers[0]], held_by: held_by.collect() }
    }
}

pub(super) fn own<'l, M: TierBackend>(
    ledger: &'l Ledger<M>,
    request: &Request,
) -> impl Iterator<Item = &'l Entry<M::Replica>> + use<'l, M> {
    ledger.versions.get(&request.manifest.digest()).into_iter().flat_map(|version| &version.entries)
}

/// The best complete replica that would do.
fn holding<'l, M: TierBackend>(ledger: &'l Ledger<M>, request: &Request) -> Option<&'l Entry<M::Replica>> {
    own(ledger, request)
        .filter(|entry| entry.replica.is_complete() && entry.replica.layout.satisfies(request.placement))
        .min_by_key(|entry| entry.replica.layout.home)
}

fn is_demoting<M: TierBackend>(ledger: &Ledger<M>) -> bool {
    ledger.entries().any(|(_, entry)| entry.is_claimed_for(Purpose::Demotion))
}
