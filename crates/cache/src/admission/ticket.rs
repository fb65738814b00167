//! Lets loads in. A load of one version or of several gets its whole reservation at once, or none of it, so
//! loads cannot deadlock. No I/O.
//!
//! A load that needs no new space does not wait for its turn: a restarting server must not wait behind
//! a load that is waiting for it. Only a [drain](crate::queue) holds it back, and not for good.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use chainload_model::{DifferenceName, Part};
use tokio::sync::watch;

use crate::{
    AdmitError, Obstacle, Placement, Priority, Request, Tier, WaitingFor,
    admission::{
        item::Item,
        room::{Cut, Room},
    },
    ledger::{
        Demotion, Ledger,
        backend::{PendingRemoval, StoredReplica, TierBackend},
        contents::ReplicaId,
        credit::Credit,
        entry::{Claim, Purpose},
        need::Asker,
        packing::{pack, rules_out},
        plan::{Hold, Need, RoomPlan, Spot, Step},
        ranking::LOWEST,
        rise::Rise,
    },
    queue::{Ahead, COPYING, Delay, MAKING_ROOM, Place, WaitKind},
    space::Space,
};

/// The kernel announces no end of an `flock`, so waiting loads look again this often.
pub const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How long a load waits for its victims to reach the disk. Past this, a slow disk keeps only part of them.
const DISK_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a reader waits for `chainload gate` to clear a flag. A restart is quicker, and one that is masked never comes.
const GATE_TIMEOUT: Duration = Duration::from_secs(30);
/// Time for the relay to notice that a load has ended. Its reads in flight may take longer.
const CANCEL_GRACE: Duration = Duration::from_millis(200);
/// The most that is demoted for a reader that would take either memory tier: well under a second. Copying 640 GB first
/// would take longer than fetching it.
pub(crate) const READER_COPY_BUDGET_BYTES: u64 = 1 << 30;

/// A load's place in the queue. Poll it until it is in, refused or no longer wanted, and then leave.
pub struct Ticket {
    /// Each version once, the largest first, since that gains most from the accelerator.
    items: Vec<Item>,
    /// For each request, its place in `items`.
    order: Vec<usize>,
    placement: Placement,
    priority: Priority,
    no_wait: bool,
    has_lease: bool,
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

enum Move {
    /// A replica for each item.
    Claim(Vec<ReplicaId>),
    Refuse(AdmitError),
    Demote(ReplicaId),
    Rise(ReplicaId, Arc<Part>),
    Return([ReplicaId; 2], Arc<Part>),
    Evict(Vec<ReplicaId>),
    Trim(ReplicaId, Vec<usize>),
}

impl Ticket {
    /// # Panics
    /// If there is no request. The first one's terms hold for all, and those of one version must name one part.
    pub fn take<M: TierBackend>(ledger: &mut Ledger<M>, requests: Vec<Request>) -> Self {
        let Request { placement, priority, no_wait, has_lease, .. } = requests[0];
        let key = |request: &Request| (Reverse(request.manifest.total_bytes()), request.manifest.digest());
        let mut distinct = Vec::from_iter(&requests);
        distinct.sort_by_key(|request| key(request));
        distinct.dedup_by_key(|request| key(request));
        Self {
            order: requests
                .iter()
                .map(|request| distinct.partition_point(|it| key(it) < key(request)))
                .collect(),
            items: distinct
                .iter()
                .map(|request| Item::new(request, placement, ledger.tiers.granules()))
                .collect(),
            placement,
            priority,
            no_wait,
            has_lease,
            place: ledger.queue.join(&requests),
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
        ledger.refresh();
        self.has_demoted &= is_copying(ledger);
        self.lacks_gate_since = (!ledger.tiers.gate_answers()).then(|| self.lacks_gate_since.unwrap_or(now));
        let (mut started, asker) = (None, self.asker(ledger));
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
        self.vain_trims = (delay.1 == WaitKind::Copying && !self.placement.is_disk()).then_some(vain_trims);
        match delay {
            (reason, kind)
                if self.no_wait && !kind.ends_by_itself() && !self.may_clear_soon(&reason, now) =>
            {
                Decision::Refuse(AdmitError::WouldWait(reason))
            }
            // A trim that fails is begun again at once, so this wait would not end by itself.
            _ if self.no_wait && has_waited_in_vain && started.is_none() => {
                let needed_bytes = self.whole_bytes(self.items.iter());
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
        !self.no_wait
            && (stands_aside || matches!(reason, WaitingFor::Turn { .. } | WaitingFor::Drain { .. }))
    }

    pub(crate) fn cue<M: TierBackend>(&self, ledger: &Ledger<M>) -> Cue {
        let own = |it: &Item| (it.reserved(ledger).map(|entry| entry.replica.id), it.is_loading(ledger));
        Cue {
            ahead: ledger.queue.look_ahead(self.place),
            pins: (ledger.pins.len(), ledger.pins_unknown),
            own: self.items.iter().map(own).collect(),
        }
    }

    /// Each version is whole, so it hardly matters who has leases.
    pub(crate) fn needs_no_room<M: TierBackend>(&self, ledger: &Ledger<M>) -> bool {
        self.priority == Priority::Reader && self.items.iter().all(|item| item.whole(ledger).is_some())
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
        let is_prefetch = self.priority == Priority::Prefetch;
        let purpose = if is_prefetch { Purpose::Prefetch } else { Purpose::Reader };
        let admit = |&item: &usize| {
            let Item { model, sizes, .. } = &self.items[item];
            let claim =
                ledger.entry_mut(ids[item]).expect("found under the same lock").claim(purpose, &sizes.part);
            ledger.policy.handle_use(model);
            ledger.note_name(model);
            Admitted {
                claim,
                preempted: is_prefetch.then(|| ledger.versions[&model.digest].preempt.subscribe()),
            }
        };
        Decision::Enter(self.order.iter().map(admit).collect())
    }

    fn attempt<M: TierBackend>(&self, ledger: &mut Ledger<M>, now: Duration) -> Result<Move, Delay> {
        if self.placement.is_disk() && self.priority == Priority::Prefetch {
            self.items.iter().try_for_each(|item| ledger.queue.check_readers_of(item.model.digest))?;
        }
        let turn = ledger.queue.check_turn(self.place);
        let reserved = self.items.iter().map(|it| it.reserved(ledger).map(|entry| entry.replica.id));
        if let Some(ids) = reserved.collect::<Option<Vec<_>>>() {
            if self.items.iter().any(|it| it.is_rising(ledger)) {
                return Err(COPYING);
            }
            self.check_drain(ledger, now)?;
            // Or a preempted prefetch would come straight back.
            if self.priority == Priority::Prefetch
                && self.items.iter().any(|it| it.is_only_prefetched(ledger))
            {
                turn?;
            }
            return Ok(Move::Claim(ids));
        }
        let mut plan = self.plan(ledger, self.asker(ledger));
        let needs = Vec::from_iter(self.items.iter().map(|it| it.need(ledger, &plan)));
        if !plan.could_ever_fit(&needs, self.placement) {
            return Ok(Move::Refuse(self.never_fits(&ledger.tiers)));
        }
        // No reader could be given a spread copy just now, so a tier is waited for if one would do.
        if plan.may_spread && !ledger.tiers.gate_answers() {
            plan.may_spread = false;
            plan.may_spread = !plan.could_ever_fit(&needs, self.placement);
        }
        if let Some(error) = self.check_own_room(ledger, &plan, &needs) {
            return Ok(Move::Refuse(error));
        }
        if let Some(error) = self.check_lost_room(ledger, &plan, &needs, now) {
            return Ok(Move::Refuse(error));
        }
        if self.items.iter().any(|it| it.is_shrinking(ledger)) {
            return Err(COPYING);
        }
        let is_behind_a_stuck_one = turn.as_ref().is_err_and(|(_, kind)| kind.is_stuck());
        let passing = is_behind_a_stuck_one.then(|| self.pass(ledger, &plan, &needs)).flatten();
        if passing.is_some() {
            ledger.queue.check_passing(self.place)?;
            // Another of its versions may be what they wait for.
            self.check_drain(ledger, now)?;
        }
        // A load to disk takes nothing from one that cannot enter anyway, and goes on until it could.
        let may_enter =
            || passing.is_some() || turn.is_ok() && plan.wait_for(&needs, self.placement).is_none();
        let is_apart =
            |it: &Item, own| self.priority == Priority::Reader && it.is_apart_from_other_loads(ledger, own);
        let has_room = || plan.wait_for(&needs, self.placement).is_none();
        let mut rivalled = self
            .items
            .iter()
            .filter(|it| it.is_loading(ledger) && it.widened(ledger).is_none())
            .filter(|it| !(is_apart(it, None) && has_room()))
            .filter(|it| self.placement.is_disk() || !it.is_loading_to_disk(ledger) || may_enter());
        rivalled.try_for_each(|item| item.check_other_load(ledger, self.priority, None))?;
        turn.or_else(|delay| passing.as_ref().map(drop).ok_or(delay))?;
        let step = passing.unwrap_or_else(|| self.next_step(ledger, &plan, &needs));
        // A part that gets no room beside another load's waits for what they share, and then copies that.
        if let Step::Place(spots) = &step {
            for (item, spot) in self.items.iter().zip(spots) {
                let own = if let Spot::Cached(id) = *spot { Some(id) } else { None };
                if !is_apart(item, own) {
                    item.check_other_load(ledger, self.priority, own)?;
                }
            }
        }
        // A demotion or a rise is about to free room. A plain reader waits for that only if it must.
        let wants_that_room =
            self.has_demoted || !self.is_plain_reader() || matches!(step, Step::Wait { .. });
        if wants_that_room && !self.placement.is_disk() && is_copying(ledger) {
            return Err(COPYING);
        }
        if self.placement.is_disk() && ledger.is_trimming_the_disk() {
            return Err(COPYING);
        }
        self.review_drains(ledger, now);
        self.take_step(ledger, &plan, &needs, step)
    }

    /// A plain reader takes the accelerator from a rollout only if it has no other room.
    fn next_step<M: TierBackend>(&self, ledger: &Ledger<M>, plan: &RoomPlan, needs: &[Need]) -> Step {
        let is_staged = |id| ledger.find(id).is_some_and(|it| ledger.is_staged_in_accel(it));
        if self.is_plain_reader() && ledger.entries().any(|it| ledger.is_staged_in_accel(it)) {
            let sparing = RoomPlan { may_spread: false, ..plan.among(|it| !is_staged(it.id)) };
            let step = sparing.admit(needs, self.placement);
            if !matches!(step, Step::Wait { .. }) {
                return step;
            }
        }
        plan.admit(needs, self.placement)
    }

    /// Refuses a load that has no room now, and would have none beside just its own pins and its own reader's leases.
    fn check_own_room<M: TierBackend>(
        &self,
        ledger: &Ledger<M>,
        plan: &RoomPlan,
        needs: &[Need],
    ) -> Option<AdmitError> {
        let is_pinned = self.items.iter().any(|it| it.is_pinned(ledger));
        let own = if is_pinned { Obstacle::Pinned } else { Obstacle::Leased };
        (is_pinned || self.has_lease).then(|| plan.wait_for(needs, self.placement))??;
        let (kept, rest): (Vec<_>, Vec<_>) = self
            .items
            .iter()
            .map(|it| {
                it.beside_its_own(ledger, |entry, part| self.has_lease && it.must_be_own(ledger, entry, part))
            })
            .unzip();
        let kept: Space = kept.into_iter().sum();
        let alone = RoomPlan { caps: plan.caps - kept, ..plan.among(|_| false) };
        let more = rest.iter().map(|it| it.held.map_or(it.sizes.whole(Tier::Ram), |(_, growth)| growth));
        let needed = kept + more.sum();
        (!alone.could_ever_fit(&rest, self.placement))
            .then(|| self.too_large(needed.0.iter().sum(), plan.caps, Some(own)))
    }

    /// Refuses a load that cannot fit beside the copies that this agent will never be able to remove.
    fn check_lost_room<M: TierBackend>(
        &self,
        ledger: &Ledger<M>,
        plan: &RoomPlan,
        needs: &[Need],
        now: Duration,
    ) -> Option<AdmitError> {
        let is_overdue = self.priority == Priority::Reader
            && self.lacks_gate_since.is_some_and(|it| it + GATE_TIMEOUT <= now);
        let lost = Vec::from_iter(ledger.entries().filter(|(_, it)| {
            it.replica.is_immutable_for_good() || is_overdue && it.replica.is_immutable() && !it.is_leased()
        }));
        let evicted = || {
            ledger.removals.iter().filter(|it| it.is_immutable_for_good() || is_overdue && it.is_immutable())
        };
        let model = lost.first().map(|(version, _)| version.model.short().to_string());
        let model = model.or_else(|| evicted().next().map(|_| "an evicted version".into()))?;
        let space = lost.iter().map(|(_, it)| it.charge).chain(evicted().map(PendingRemoval::space)).sum();
        // The load may use one of them, whose space must not count twice.
        let rest = RoomPlan {
            caps: plan.caps - space,
            ..plan.after(lost.iter().map(|(_, it)| (it.replica.id, it.charge)))
        };
        let cause = format!(
            "{model} has the room, and is immutable, which this agent cannot undo; start `chainload gate` and give \
             the agent its --gate-socket, or run `chattr -Rf -i` on the tier"
        );
        (!rest.could_ever_fit(needs, self.placement)).then(|| AdmitError::Io(std::io::Error::other(cause)))
    }

    fn is_plain_reader(&self) -> bool {
        (self.placement, self.priority) == (Placement::Memory, Priority::Reader)
    }

    /// A reader that fits in one memory tier need not wait behind loads that can use only the other.
    fn pass<M: TierBackend>(&self, ledger: &Ledger<M>, plan: &RoomPlan, needs: &[Need]) -> Option<Step> {
        let tier = ledger.queue.tier_left_alone(self.place)?;
        (self.priority == Priority::Reader && self.placement.tiers().contains(&tier)).then_some(())?;
        let other = if tier == Tier::Ram { Tier::Accel } else { Tier::Ram };
        let keeps_off = |&(_, growth): &(ReplicaId, Space)| growth[other] == 0;
        let confined = needs.iter().map(|it| Need {
            cached: it.cached.filter(keeps_off),
            held: it.held.filter(keeps_off),
            ..*it
        });
        Some(plan.admit(&Vec::from_iter(confined), Placement::Only(tier)))
            .filter(|step| !matches!(step, Step::Wait { .. }))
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
            let (placement, asker) = (self.placement, Asker::AfterDrain(lasting));
            let plan = &self.plan(ledger, asker);
            let needs = &Vec::from_iter(self.items.iter().map(|it| it.need(ledger, plan)));
            plan.wait_for(needs, placement).is_none()
                || Room { ledger, plan, needs, placement, asker }.cut_into_kept().is_some()
        });
        *ledger.queue.drains(self.place).expect("just seen") = drains;
    }

    fn check_drain<M: TierBackend>(&self, ledger: &mut Ledger<M>, now: Duration) -> Result<(), Delay> {
        let may_wait =
            |it: &&Item| self.priority == Priority::Reader && !self.has_lease && !it.is_pinned(ledger);
        let cached = self.items.iter().filter(may_wait).filter_map(|item| {
            item.whole(ledger).map(|it| ((it.replica.id, item.sizes.part.clone()), it.charge))
        });
        let cached = Vec::from_iter(cached);
        ledger.queue.check_drain(self.place, &cached, now)
    }

    fn plan<M: TierBackend>(&self, ledger: &Ledger<M>, asker: Asker) -> RoomPlan {
        let mut plan = ledger.plan(self.placement, asker);
        if !matches!(asker, Asker::Difference) {
            let wanted = Vec::from_iter(self.items.iter().map(|it| it.model.digest));
            plan.used = plan.used - ledger.spare_unread(&wanted);
        }
        if self.is_plain_reader() {
            plan.copy_budget_bytes = if is_copying(ledger) { 0 } else { READER_COPY_BUDGET_BYTES };
        }
        plan
    }

    pub(crate) fn asker<M: TierBackend>(&self, ledger: &Ledger<M>) -> Asker<'static> {
        let Item { model, sizes, .. } = &self.items[0];
        match self.priority {
            _ if DifferenceName::parse(&model.name).is_some() => Asker::Difference,
            Priority::Reader => Asker::Reader,
            Priority::Prefetch => {
                Asker::Prefetch(ledger.ranking.of_load(model.digest, self.placement, &sizes.part))
            }
        }
    }

    fn take_step<M: TierBackend>(
        &self,
        ledger: &mut Ledger<M>,
        plan: &RoomPlan,
        needs: &[Need],
        step: Step,
    ) -> Result<Move, Delay> {
        let room = Room { ledger, plan, needs, placement: self.placement, asker: self.asker(ledger) };
        let wait = |on_pins| {
            // A prefetch starts no drain, so its wait may be as long as a pin.
            let is_open_ended = on_pins || self.priority == Priority::Prefetch;
            (self.explain(ledger, plan), if is_open_ended { WaitKind::Aside } else { WaitKind::Blocked })
        };
        let cut = match step {
            Step::Place(spots) => Cut::None(spots),
            Step::Demote(id) => Cut::Demote(id),
            Step::Preempt(victims) => Cut::Preempt(victims),
            Step::Evict(victims)
                if let Some((ids, part)) = room.find_return(&victims)
                    && !self.rises.contains(&ids[0]) =>
            {
                return Ok(Move::Return(ids, part));
            }
            Step::Evict(victims) => self
                .trim_around_rollouts(ledger, &victims)
                .or_else(|| room.cut_victims(&victims))
                .ok_or_else(|| wait(true))?,
            Step::Wait { on_pins } => room.cut_into_kept().ok_or_else(|| wait(on_pins))?,
        };
        if ledger.make_way(self.items.iter().map(|it| &it.sizes), self.placement) {
            return Err(MAKING_ROOM);
        }
        match cut {
            Cut::None(spots) => self.reserve(ledger, spots).map(Move::Claim).ok_or(MAKING_ROOM),
            Cut::Demote(id) => Ok(Move::Demote(id)),
            Cut::Rise(id, part) => Ok(Move::Rise(id, part)),
            Cut::Evict(victims) => Ok(Move::Evict(victims)),
            Cut::Trim(id, files) => Ok(Move::Trim(id, files)),
            Cut::Preempt(victims) => {
                for (version, _) in victims.into_iter().filter_map(|id| ledger.find(id)) {
                    version.preempt.send_replace(());
                }
                Err(MAKING_ROOM)
            }
        }
    }

    /// A rollout takes an earlier one's part only if the idle files beside that are not enough.
    fn trim_around_rollouts<M: TierBackend>(&self, ledger: &Ledger<M>, victims: &[ReplicaId]) -> Option<Cut> {
        let (placement, asker) = (self.placement, Asker::Prefetch(LOWEST));
        let is_staged =
            |&id: &ReplicaId| ledger.find(id).is_some_and(|it| ledger.hold(it, asker) != Hold::Free);
        (matches!(self.asker(ledger), Asker::Prefetch(_)) && victims.iter().any(is_staged)).then_some(())?;
        let plan = &RoomPlan { may_spread: false, ..self.plan(ledger, asker) };
        let needs = &Vec::from_iter(self.items.iter().map(|it| it.need(ledger, plan)));
        Room { ledger, plan, needs, placement, asker }.cut_into_kept()
    }

    /// A plan counts on space that is still being freed. So this waits until it is free, but for the part of
    /// the largest need that can be had on credit.
    fn reserve<M: TierBackend>(&self, ledger: &mut Ledger<M>, spots: Vec<Spot>) -> Option<Vec<ReplicaId>> {
        // Each one's layout, what it will be charged, and how much of that is new.
        let growth_of = |(spot, item): (&Spot, &Item)| match spot {
            Spot::New(layout) => Some((layout.clone(), [layout.space; 2])),
            Spot::Cached(id) => ledger.find(*id).map(|(_, entry)| {
                let growth = entry.growth(&item.sizes.part);
                (entry.replica.layout.clone(), [entry.charge + growth, growth])
            }),
        };
        let growths = spots.iter().zip(&self.items).map(growth_of).collect::<Option<Vec<_>>>()?;
        let (debtor, (layout, spaces @ [_, growth])) =
            growths.iter().enumerate().max_by_key(|(_, (_, [_, growth]))| growth.0.iter().sum::<u64>())?;
        let others = growths.iter().map(|&(_, [_, growth])| growth).sum::<Space>() - *growth;
        others.fits_in(ledger.free()).then_some(())?;
        let free = ledger.free() - others;
        let credit = match growth.fits_in(free) {
            true => None,
            false => Some(Credit::offer(&self.items[debtor].sizes, layout, *spaces, free, ledger.freeing())?),
        };
        let mut spots = Vec::from_iter(spots.into_iter().enumerate());
        let (_, last) = spots.remove(debtor);
        let mut take = |item: usize, spot, credit| {
            let (Item { model, sizes, .. }, (_, [_, growth])) = (&self.items[item], &growths[item]);
            match spot {
                Spot::Cached(id) => ledger.regrow(id, &sizes.part, *growth, credit),
                Spot::New(layout) => ledger.reserve(&model.name, sizes, layout, credit).replica.id,
            }
        };
        let mut ids: Vec<_> = spots.into_iter().map(|(item, spot)| take(item, spot, None)).collect();
        ids.insert(debtor, take(debtor, last, credit));
        Some(ids)
    }

    fn never_fits(&self, tiers: &impl TierBackend) -> AdmitError {
        let (caps, sizes) = (tiers.caps(), Vec::from_iter(self.items.iter().map(|it| &it.sizes)));
        let needed_bytes = self.whole_bytes(self.items.iter());
        if !tiers.can_spread() && pack(&sizes, self.placement, caps, true).is_some() {
            return AdmitError::NeedsGate {
                needed_bytes,
                accel_bytes: caps[Tier::Accel],
                ram_bytes: caps[Tier::Ram],
            };
        }
        if tiers.can_spread() && !rules_out(&sizes, self.placement, caps) {
            return AdmitError::TooTight { needed_bytes, largest_file_bytes: self.largest_file_bytes() };
        }
        self.too_large(needed_bytes, caps, None)
    }

    fn too_large(&self, needed_bytes: u64, caps: Space, own: Option<Obstacle>) -> AdmitError {
        AdmitError::NeverFits {
            own,
            needed_bytes,
            largest_file_bytes: self.largest_file_bytes(),
            caps: self.placement.tiers().into_iter().map(|tier| (tier, caps[tier])).collect(),
        }
    }

    fn largest_file_bytes(&self) -> u64 {
        let sizes = self.items.iter().map(|it| &it.sizes);
        sizes
            .flat_map(|it| it.part.files().iter().map(|&file| it.manifest.files()[file].size))
            .max()
            .unwrap_or(0)
    }

    fn whole_bytes<'a>(&self, items: impl Iterator<Item = &'a Item>) -> u64 {
        let tier = self.placement.tiers()[0];
        items.map(|item| item.sizes.whole(tier)[tier]).sum()
    }

    fn explain<M: TierBackend>(&self, ledger: &Ledger<M>, plan: &RoomPlan) -> WaitingFor {
        let tiers = self.placement.tiers();
        let in_the_way =
            plan.candidates.iter().filter(|candidate| tiers.iter().any(|&tier| candidate.space[tier] > 0));
        let held_by = in_the_way.filter_map(|candidate| {
            let obstacle = match candidate.hold {
                Hold::Free => return None,
                Hold::Prefetch => Obstacle::Loading,
                Hold::Kept(obstacle) => obstacle,
            };
            let (version, _) = ledger.find(candidate.id)?;
            let is_guessed =
                obstacle == Obstacle::Pinned && !version.pinned && ledger.pins_unknown.contains(&true);
            Some((version.model.clone(), if is_guessed { Obstacle::PinsUnknown } else { obstacle }))
        });
        let needed_bytes = self.whole_bytes(self.items.iter().filter(|it| it.reserved(ledger).is_none()));
        WaitingFor::Space { needed_bytes, held_by: held_by.collect() }
    }
}

/// Between the memory tiers, or trimming, to make room.
fn is_copying<M: TierBackend>(ledger: &Ledger<M>) -> bool {
    let mut in_memory = ledger.entries().filter(|(_, it)| !it.replica.is_on_disk());
    in_memory.any(|(_, it)| it.is_claimed_for(Purpose::Demotion) || it.is_shrinking())
}
