//! Lets loads in. A load of one version or of several gets its whole reservation at once, or none of it, so
//! loads cannot deadlock. No I/O.
//!
//! A load that needs no new space does not wait for its turn: a restarting server must not wait behind
//! a load that is waiting for it. Only a [drain](crate::queue) holds it back, and not for good.

use std::{sync::Arc, time::Duration};

use tokio::sync::watch;

use crate::{
    AdmitError, Obstacle, Priority, Request, WaitingFor,
    admission::{
        demand::{Demand, is_copying},
        item::Item,
        passing::pass,
        real_room::real_caps,
        refusal::{check_lost_room, check_own_room, never_fits},
        room::Room,
        step::{Move, next_step, take_step},
    },
    ledger::{
        Demotion, Ledger,
        backend::{StoredReplica, TierBackend},
        contents::ReplicaId,
        entry::{Claim, Purpose},
        need::Asker,
        plan::{RoomPlan, Spot, Step},
        rise::Rise,
    },
    queue::{Ahead, COPYING, Delay, MAKING_ROOM, Place, WaitKind},
    space::Space,
};

/// The kernel announces no end of an `flock`, so waiting loads look again this often.
pub const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How long a load waits for its victims to reach the disk. Past this, a slow disk keeps only part of them.
const DISK_TIMEOUT: Duration = Duration::from_secs(5);
/// Time for the relay to notice that a load has ended. Its reads in flight may take longer.
const CANCEL_GRACE: Duration = Duration::from_millis(200);

/// A load's place in the queue. Poll it until it is in, refused or no longer wanted, and then leave.
pub struct Ticket {
    pub(crate) demand: Arc<Demand>,
    place: Place,
    /// While this is false, it waits where it would have evicted.
    pub(crate) may_evict: bool,
    /// While this is false, it also waits where it would have taken an immutable copy's files, and says so below.
    pub(crate) has_called_gate: bool,
    pub(crate) must_call_gate: bool,
    has_demoted: bool,
    /// Each is tried once.
    rises: Vec<ReplicaId>,
    waits_for_disk_since: Option<Duration>,
    waits_for_load_since: Option<Duration>,
    lacks_gate_since: Option<Duration>,
    /// The ledger's count at the last poll, if that left it waiting for a copy or a trim in memory.
    vain_trims: Option<u64>,
}

pub enum Decision<R: StoredReplica> {
    /// One for each request.
    Enter(Vec<Admitted<R>>),
    Wait(WaitingFor),
    /// Start this copy, and wait.
    Demote(Demotion<R>),
    /// The same.
    Rise(Rise<R>),
    Refuse(AdmitError),
}

pub struct Admitted<R: StoredReplica> {
    pub claim: Arc<Claim<R>>,
    /// A prefetch hears here when a reader needs its space.
    pub preempted: Option<watch::Receiver<()>>,
}

/// What a waiting load can see without looking at every cached version. When this changes, it is due a poll.
#[derive(PartialEq)]
pub(crate) struct Cue {
    ahead: Ahead,
    pins: (usize, [bool; 3]),
    /// For each item, the replica that it could join, and whether any is loading.
    own: Vec<(Option<ReplicaId>, bool)>,
}

impl Ticket {
    /// # Panics
    /// If there is no request. The first one's terms hold for all, and those of one version must name one part.
    pub fn take<M: TierBackend>(ledger: &mut Ledger<M>, requests: Vec<Request>) -> Self {
        let demand = Arc::new(Demand::of(&requests, ledger.tiers.granules()));
        Self {
            place: ledger.queue.join(demand.clone()),
            demand,
            may_evict: true,
            has_called_gate: true,
            must_call_gate: false,
            has_demoted: false,
            rises: Vec::new(),
            waits_for_disk_since: None,
            waits_for_load_since: None,
            lacks_gate_since: None,
            vain_trims: None,
        }
    }

    /// Due every [`POLL_INTERVAL`], or less often if polls are slow. All of a ledger's tickets count `now` from the same moment.
    pub fn poll<M: TierBackend>(
        &mut self,
        ledger: &mut Ledger<M>,
        now: Duration,
        is_on_its_way_to_disk: impl Fn(&mut Ledger<M>, ReplicaId) -> bool,
    ) -> Decision<M::Replica> {
        ledger.refresh_for(|digest| self.demand.wants(digest));
        if !self.needs_no_room(ledger) {
            ledger.refresh();
        }
        self.has_demoted &= is_copying(ledger);
        self.lacks_gate_since = (!ledger.tiers.gate_answers()).then(|| self.lacks_gate_since.unwrap_or(now));
        let (mut started, asker) = (None, self.demand.asker(ledger));
        let delay = match self.attempt(ledger, now) {
            Ok(Move::Claim(ids)) => return self.enter(ledger, &ids),
            Ok(Move::Refuse(error)) => return Decision::Refuse(error),
            Ok(Move::Demote(id)) => {
                self.has_demoted = true;
                started = ledger.reserve_demotion(id).map(Decision::Demote);
                if started.is_some() { COPYING } else { MAKING_ROOM }
            }
            Ok(Move::Rise(id, _)) if self.rises.contains(&id) => {
                let cause = "the accelerator has failed to take the rest of it; see the agent's log";
                return Decision::Refuse(AdmitError::Io(std::io::Error::other(cause)));
            }
            Ok(Move::Rise(id, part)) => {
                started = ledger.reserve_rise(id, &part).map(Decision::Rise);
                self.rises.extend(started.is_some().then_some(id));
                MAKING_ROOM
            }
            Ok(Move::Return(ids, part)) => {
                started = ledger.reserve_return(ids, &part).map(Decision::Rise);
                self.rises.push(ids[0]);
                MAKING_ROOM
            }
            Ok(Move::Evict(_) | Move::Trim(..)) if !self.may_evict => MAKING_ROOM,
            Ok(Move::Evict(victims)) => {
                let unsaved = victims.iter().filter(|&&id| is_on_its_way_to_disk(ledger, id)).count();
                if (unsaved == 0 || self.has_waited_for_disk(now)) && self.can_free(ledger, &victims) {
                    victims.into_iter().for_each(|id| _ = ledger.evict(id, asker));
                }
                MAKING_ROOM
            }
            Ok(Move::Trim(id, files)) => {
                if (!is_on_its_way_to_disk(ledger, id) || self.has_waited_for_disk(now))
                    && self.can_free(ledger, &[id])
                {
                    ledger.trim(id, files, asker);
                }
                MAKING_ROOM
            }
            Err(delay) => delay,
        };
        ledger.queue.handle_delay(self.place, &delay, now);
        let vain_trims = ledger.entries().map(|(_, it)| it.vain_trims).sum();
        let has_waited_in_vain = self.vain_trims.is_some_and(|before| before < vain_trims);
        self.vain_trims =
            (delay.1 == WaitKind::Copying && !self.demand.placement.is_disk()).then_some(vain_trims);
        match delay {
            (reason, kind)
                if self.demand.no_wait && !kind.ends_by_itself() && !self.may_clear_soon(&reason, now) =>
            {
                Decision::Refuse(AdmitError::WouldWait(reason))
            }
            // A trim that fails is begun again at once, so this wait would not end by itself.
            _ if self.demand.no_wait && has_waited_in_vain && started.is_none() => {
                let needed_bytes = self.demand.whole_bytes(self.demand.items.iter());
                Decision::Refuse(AdmitError::WouldWait(WaitingFor::Space {
                    needed_bytes,
                    held_by: Vec::new(),
                }))
            }
            (reason, _) => started.unwrap_or(Decision::Wait(reason)),
        }
    }

    /// Whether the next poll may wait for a change of [`Self::cue`], for a while. The first in line never may.
    pub(crate) fn may_rest<M: TierBackend>(&self, ledger: &Ledger<M>, reason: &WaitingFor) -> bool {
        let stands_aside = matches!(reason, WaitingFor::Space { .. }) && ledger.queue.is_aside(self.place);
        !self.demand.no_wait
            && (stands_aside || matches!(reason, WaitingFor::Turn { .. } | WaitingFor::Drain { .. }))
    }

    pub(crate) fn cue<M: TierBackend>(&self, ledger: &Ledger<M>) -> Cue {
        let own = |it: &Item| (it.reserved(ledger).map(|entry| entry.replica.id), it.is_loading(ledger));
        Cue {
            ahead: ledger.queue.look_ahead(self.place),
            pins: (ledger.pins.len(), ledger.pins_unknown),
            own: self.demand.items.iter().map(own).collect(),
        }
    }

    /// Each version is whole, or has free room, so it hardly matters who has leases.
    pub(crate) fn needs_no_room<M: TierBackend>(&self, ledger: &Ledger<M>) -> bool {
        self.demand.priority == Priority::Reader
            && self.demand.items.iter().all(|item| item.whole(ledger).is_some())
            || self.has_free_room(ledger)
    }

    /// Whether a copy that it could use would have to grow by more than is free.
    pub(crate) fn outgrows_its_room<M: TierBackend>(&self, ledger: &Ledger<M>) -> bool {
        self.demand.items.iter().any(|it| it.reserved(ledger).is_none() && it.outgrows(ledger))
    }

    /// Whether it would wait less, or evict less, if idle parts had no folders.
    pub(crate) fn needs_room_of_folders<M: TierBackend>(&self, ledger: &Ledger<M>) -> bool {
        let (demand, placement) = (&self.demand, self.demand.placement);
        if placement.is_disk() || self.needs_no_room(ledger) {
            return false;
        }
        let mut folders = Vec::from_iter(ledger.entries().map(|(_, it)| (it.replica.id, it.idle_folders())));
        folders.retain(|it| it.1 != Space::default());
        !folders.is_empty() && {
            let plan = demand.plan(ledger, demand.asker(ledger));
            let needs = demand.needs(ledger, &plan);
            let step = plan.admit(&needs, placement);
            !matches!(step, Step::Place(_))
                && step != plan.after(folders.into_iter()).admit(&needs, placement)
        }
    }

    /// It is its turn, and whatever else is cached could not change where it goes.
    fn has_free_room<M: TierBackend>(&self, ledger: &Ledger<M>) -> bool {
        self.demand.has_free_room(ledger) && ledger.queue.check_turn(self.place).is_ok()
    }

    pub fn leave<M: TierBackend>(&self, ledger: &mut Ledger<M>) {
        ledger.queue.leave(self.place);
    }

    /// The ledger's verdict on `chainload gate` may be a second old. Without the service a copy is lost for nothing.
    fn can_free<M: TierBackend>(&mut self, ledger: &Ledger<M>, victims: &[ReplicaId]) -> bool {
        let is_immutable = |&id| ledger.find(id).is_some_and(|(_, it)| it.replica.is_immutable());
        self.must_call_gate = !self.has_called_gate && victims.iter().any(is_immutable);
        !self.must_call_gate
    }

    fn has_waited_for_disk(&mut self, now: Duration) -> bool {
        *self.waits_for_disk_since.get_or_insert(now) + DISK_TIMEOUT <= now
    }

    /// A load that is in the way may have been cancelled just before we came.
    fn may_clear_soon(&mut self, reason: &WaitingFor, now: Duration) -> bool {
        let WaitingFor::Space { held_by, .. } = reason else { return false };
        held_by.iter().any(|(_, obstacle)| *obstacle == Obstacle::Loading)
            && now < *self.waits_for_load_since.get_or_insert(now) + CANCEL_GRACE
    }

    fn enter<M: TierBackend>(&self, ledger: &mut Ledger<M>, ids: &[ReplicaId]) -> Decision<M::Replica> {
        let is_prefetch = self.demand.priority == Priority::Prefetch;
        let purpose = if is_prefetch { Purpose::Prefetch } else { Purpose::Reader };
        let admit = |&item: &usize| {
            let Item { model, sizes, .. } = &self.demand.items[item];
            let claim =
                ledger.entry_mut(ids[item]).expect("found under the same lock").claim(purpose, &sizes.part);
            ledger.policy.handle_use(model);
            ledger.note_name(model);
            Admitted {
                claim,
                preempted: is_prefetch.then(|| ledger.versions[&model.digest].preempt.subscribe()),
            }
        };
        Decision::Enter(self.demand.order.iter().map(admit).collect())
    }

    fn attempt<M: TierBackend>(&self, ledger: &mut Ledger<M>, now: Duration) -> Result<Move, Delay> {
        let demand = &self.demand;
        if demand.placement.is_disk() && demand.priority == Priority::Prefetch {
            demand.items.iter().try_for_each(|item| ledger.queue.check_readers_of(item.model.digest))?;
        }
        let turn = ledger.queue.check_turn(self.place);
        let reserved = demand.items.iter().map(|it| it.reserved(ledger).map(|entry| entry.replica.id));
        if let Some(ids) = reserved.collect::<Option<Vec<_>>>() {
            if demand.items.iter().any(|it| it.is_rising(ledger)) {
                return Err(COPYING);
            }
            self.check_drain(ledger, now)?;
            // Or a preempted prefetch would come straight back.
            if demand.priority == Priority::Prefetch
                && demand.items.iter().any(|it| it.is_only_prefetched(ledger))
            {
                turn?;
            }
            return Ok(Move::Claim(ids));
        }
        let mut plan = match self.has_free_room(ledger) {
            true => ledger.plan_with_no_victims(),
            false => demand.plan(ledger, demand.asker(ledger)),
        };
        let needs = demand.needs(ledger, &plan);
        if !plan.could_ever_fit(&needs, demand.placement) {
            return Ok(Move::Refuse(never_fits(demand, &ledger.tiers)));
        }
        // No reader could be given a spread copy just now, so a tier is waited for if one would do.
        if plan.may_spread && !ledger.tiers.gate_answers() {
            plan.may_spread = false;
            plan.may_spread = !plan.could_ever_fit(&needs, demand.placement);
        }
        if let Some(error) = check_own_room(demand, ledger, &plan, &needs) {
            return Ok(Move::Refuse(error));
        }
        let lacks_gate_for = self.lacks_gate_since.map_or(Duration::ZERO, |it| now.saturating_sub(it));
        if let Some(error) = check_lost_room(demand, ledger, &plan, &needs, lacks_gate_for) {
            return Ok(Move::Refuse(error));
        }
        if demand.items.iter().any(|it| it.is_shrinking(ledger)) {
            return Err(COPYING);
        }
        let is_behind_a_stuck_one = turn.as_ref().is_err_and(|(_, kind)| kind.is_stuck());
        let passing =
            is_behind_a_stuck_one.then(|| pass(demand, self.place, ledger, &plan, &needs)).flatten();
        if passing.is_some() {
            ledger.queue.check_passing(self.place)?;
            // Another of its versions may be what they wait for.
            self.check_drain(ledger, now)?;
        }
        // A load to disk takes nothing from one that cannot enter anyway, and goes on until it could.
        let may_enter =
            || passing.is_some() || turn.is_ok() && plan.wait_for(&needs, demand.placement).is_none();
        let is_apart =
            |it: &Item, own| demand.priority == Priority::Reader && it.is_apart_from_other_loads(ledger, own);
        let has_room = || plan.wait_for(&needs, demand.placement).is_none();
        let mut rivalled = demand
            .items
            .iter()
            .filter(|it| it.is_loading(ledger) && it.widened(ledger).is_none())
            .filter(|it| !(is_apart(it, None) && has_room()))
            .filter(|it| demand.placement.is_disk() || !it.is_loading_to_disk(ledger) || may_enter());
        rivalled.try_for_each(|item| item.check_other_load(ledger, demand.priority, None))?;
        turn.or_else(|delay| passing.as_ref().map(drop).ok_or(delay))?;
        let step = passing.unwrap_or_else(|| next_step(demand, ledger, &plan, &needs));
        // A part that gets no room beside another load's waits for what they share, and then copies that.
        if let Step::Place(spots) = &step {
            for (item, spot) in demand.items.iter().zip(spots) {
                let own = if let Spot::Cached(id) = *spot { Some(id) } else { None };
                if !is_apart(item, own) {
                    item.check_other_load(ledger, demand.priority, own)?;
                }
            }
        }
        // A demotion or a rise is about to free room. A plain reader waits for that only if it must.
        let wants_that_room =
            self.has_demoted || !demand.is_plain_reader() || matches!(step, Step::Wait { .. });
        if wants_that_room && !demand.placement.is_disk() && is_copying(ledger) {
            return Err(COPYING);
        }
        if demand.placement.is_disk() && ledger.is_trimming_the_disk() {
            return Err(COPYING);
        }
        self.review_drains(ledger, now);
        take_step(demand, ledger, &plan, &needs, step, &self.rises)
    }

    fn review_drains<M: TierBackend>(&self, ledger: &mut Ledger<M>, now: Duration) {
        let Some(mut drains) = ledger.queue.drains(self.place).filter(|it| it.is_review_due(now)).cloned()
        else {
            return;
        };
        let mut leases = Vec::new();
        for (_, entry) in ledger.entries() {
            for part in entry.leased_parts() {
                let ids = entry.replica.lease_ids_for(part);
                leases.extend(ids.into_iter().map(|lease| (lease, (entry.replica.id, part.clone()))));
            }
        }
        drains.review(now, leases, |lasting| {
            let (placement, asker) = (self.demand.placement, Asker::AfterDrain(lasting));
            let plan = &RoomPlan { caps: real_caps(&ledger.tiers), ..self.demand.plan(ledger, asker) };
            let needs = &self.demand.needs(ledger, plan);
            plan.wait_for(needs, placement).is_none()
                || Room { ledger, plan, needs, placement, asker }.cut_into_kept().is_some()
        });
        *ledger.queue.drains(self.place).expect("just seen") = drains;
    }

    fn check_drain<M: TierBackend>(&self, ledger: &mut Ledger<M>, now: Duration) -> Result<(), Delay> {
        let may_wait = |it: &&Item| {
            self.demand.priority == Priority::Reader && !self.demand.has_lease && !it.is_pinned(ledger)
        };
        let cached = self.demand.items.iter().filter(may_wait).filter_map(|item| {
            item.whole(ledger).map(|it| ((it.replica.id, item.sizes.part.clone()), it.charge))
        });
        let cached = Vec::from_iter(cached);
        ledger.queue.check_drain(self.place, &cached, now)
    }
}
