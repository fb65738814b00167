//! The queue for space. A load gets its whole reservation or none of it, so loads cannot deadlock.
//!
//! Space goes to readers before prefetches, and otherwise in order of arrival. A load that needs no new
//! space never queues: a restarting server must not wait behind a load that is waiting for it.

use std::{
    collections::BTreeMap,
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use chainload_model::{Digest, ModelRef};

use crate::{
    AdmitError, Cache, Fill, Obstacle, Placement, Priority, Request, Tier, WaitingFor,
    layout::Shape,
    ledger::{Claim, Entry, Ledger, Purpose},
    plan::{Hold, Plan, Step},
    replica::ReplicaId,
};

/// The kernel announces no end of an `flock`, so waiting loads look again this often.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How long a load waits for its victims to reach the disk. Past this, a slow disk keeps only part of them.
const DISK_PATIENCE: Duration = Duration::from_secs(5);
/// The most that is copied between memory tiers for a reader that would take either: well under a
/// second. Moving 640 GB first would take longer than fetching it.
const READER_COPY_BUDGET_BYTES: u64 = 1 << 30;

#[derive(Default)]
pub(crate) struct Queue {
    next_number: u64,
    waiters: BTreeMap<(Priority, u64), Waiter>,
}

struct Waiter {
    version: Digest,
    for_disk: bool,
    standing: Standing,
}

/// What a waiting load means for those behind it.
#[derive(Clone, Copy, PartialEq)]
enum Standing {
    /// It will be in shortly.
    Moving,
    /// It needs a lease or a load to end.
    Blocked,
    /// It needs something else, such as an `unpin`, and others may pass.
    Aside,
}

/// A place in the queue, given up on drop.
struct Ticket<'a> {
    cache: &'a Cache,
    request: &'a Request,
    place: (Priority, u64),
    has_demoted: bool,
    waits_for_disk_since: Option<Instant>,
}

type Attempt = Result<Arc<Claim>, (WaitingFor, Standing)>;

const MAKING_ROOM: Attempt = Err((WaitingFor::Eviction, Standing::Moving));

impl Queue {
    pub fn wants(&self, version: Digest) -> bool {
        self.waiters.values().any(|waiter| waiter.version == version)
    }
}

impl Cache {
    /// Reserves a whole version, or joins the load or the cached copy that already has. `on_wait` hears
    /// each new reason for waiting. Drop the future to leave the queue.
    pub async fn admit(
        &self,
        request: Request,
        mut on_wait: impl FnMut(&WaitingFor),
    ) -> Result<Arc<Fill>, AdmitError> {
        let (caps, granules) = {
            let tiers = &self.ledger().tiers;
            (tiers.caps, tiers.granules)
        };
        let shape = Shape::new(&request.manifest, granules);
        let mut ticket = Ticket::take(self, &request);
        if ticket.holding(&self.ledger()).is_none() && shape.place(request.placement, caps).is_none() {
            let tiers = request.placement.tiers();
            return Err(AdmitError::NeverFits {
                needed_bytes: shape.whole(tiers[0])[tiers[0]],
                largest_file_bytes: request.manifest.files().iter().map(|file| file.size).max().unwrap_or(0),
                caps: tiers.into_iter().map(|tier| (tier, caps[tier])).collect(),
            });
        }
        let mut told = None;
        let fill = loop {
            match ticket.try_enter(&shape) {
                Ok(fill) => break Arc::new(fill),
                Err((reason, standing)) if request.no_wait && standing != Standing::Moving => {
                    return Err(AdmitError::WouldWait(reason));
                }
                Err((reason, _)) if told.as_ref() != Some(&reason) => on_wait(told.insert(reason)),
                Err(_) => {}
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        };
        drop(ticket);
        let replica = fill.replica().clone();
        if replica.is_on_disk() {
            tokio::task::spawn_blocking(move || replica.create()).await.map_err(io::Error::other)??;
        } else {
            replica.create()?;
        }
        Ok(fill)
    }
}

impl<'a> Ticket<'a> {
    fn take(cache: &'a Cache, request: &'a Request) -> Self {
        let queue = &mut cache.ledger().queue;
        queue.next_number += 1;
        let place = (request.priority, queue.next_number);
        let (version, for_disk) = (request.manifest.digest(), request.placement.is_disk());
        queue.waiters.insert(place, Waiter { version, for_disk, standing: Standing::Moving });
        Self { cache, request, place, has_demoted: false, waits_for_disk_since: None }
    }

    fn try_enter(&mut self, shape: &Shape) -> Result<Fill, (WaitingFor, Standing)> {
        let ledger = &mut *self.cache.ledger();
        ledger.refresh();
        let claim = self.attempt(ledger, shape).inspect_err(|(_, standing)| {
            ledger.queue.waiters.get_mut(&self.place).expect("a ticket has its place").standing = *standing;
        })?;
        let digest = self.request.manifest.digest();
        ledger.policy.handle_use(&ModelRef { name: self.request.name.clone(), digest });
        if !self.request.placement.is_disk() {
            self.cache.back_up(ledger, digest);
        }
        let preempt = &ledger.versions[&digest].preempt;
        let preempted = (self.request.priority == Priority::Prefetch).then(|| preempt.subscribe());
        Ok(Fill::new(self.cache.clone(), claim, preempted))
    }

    fn attempt(&mut self, ledger: &mut Ledger, shape: &Shape) -> Attempt {
        let Request { placement, priority, .. } = *self.request;
        let turn = self.check_turn(ledger);
        let loading = self.own(ledger).find(|entry| entry.is_loading());
        let joinable = loading.filter(|entry| entry.replica.layout.satisfies(placement));
        let joinable = joinable.map(|entry| entry.replica.id);
        if let Some(entry) = self.holding(ledger) {
            let (id, may_rise) = (
                entry.replica.id,
                placement == Placement::Memory && entry.replica.layout.home != Tier::Accel,
            );
            if may_rise && loading.is_none() && turn.is_ok() && !entry.is_claimed() && !entry.is_leased() {
                return self.promote(ledger, shape, id);
            }
            return self.claim(ledger, joinable.filter(|_| may_rise).unwrap_or(id));
        }
        if let Some(id) = joinable {
            // Or a preempted prefetch would come straight back.
            if priority == Priority::Prefetch
                && !loading.is_some_and(|entry| entry.is_claimed_for(Purpose::Reader))
            {
                turn?;
            }
            return self.claim(ledger, id);
        }
        if let Some(other) = loading {
            if priority == Priority::Reader && !other.is_claimed_for(Purpose::Reader) {
                ledger.versions[&self.request.manifest.digest()].preempt.send_replace(());
                return MAKING_ROOM;
            }
            return Err((WaitingFor::OtherLoad, Standing::Aside));
        }
        turn?;
        if !placement.is_disk() && is_demoting(ledger) {
            return MAKING_ROOM;
        }
        let partial = self.own(ledger).find(|entry| entry.replica.layout.satisfies(placement));
        let partial = partial.map(|entry| (entry.replica.id, entry.growth()));
        let plan = self.plan(ledger);
        self.take_step(ledger, shape, &plan, plan.admit(shape, placement, partial))
    }

    /// Moves a cached version up to the accelerator if no other has to leave memory for it.
    fn promote(&mut self, ledger: &mut Ledger, shape: &Shape, id: ReplicaId) -> Attempt {
        if is_demoting(ledger) {
            return if self.has_demoted { MAKING_ROOM } else { self.claim(ledger, id) };
        }
        let mut plan = self.plan(ledger).among(|resident| resident.id != id);
        let left = plan.copy_budget_bytes.checked_sub(self.request.manifest.total_bytes());
        plan.copy_budget_bytes = left.unwrap_or(0);
        match left.and_then(|_| plan.promote(shape)) {
            Some(step) => self.take_step(ledger, shape, &plan, step),
            None => self.claim(ledger, id),
        }
    }

    fn plan(&self, ledger: &Ledger) -> Plan {
        let Request { placement, priority, .. } = *self.request;
        let mut plan = ledger.plan(placement.is_disk(), priority == Priority::Reader);
        if (placement, priority) == (Placement::Memory, Priority::Reader) {
            plan.copy_budget_bytes = READER_COPY_BUDGET_BYTES;
        }
        plan
    }

    fn take_step(&mut self, ledger: &mut Ledger, shape: &Shape, plan: &Plan, step: Step) -> Attempt {
        // A plan counts on space that is still being freed; a reservation waits until it is.
        let free = ledger.free();
        match step {
            Step::Place(layout) if layout.space.fits_in(free) => {
                let id = ledger.reserve(&self.request.name, &self.request.manifest, layout).replica.id;
                return self.claim(ledger, id);
            }
            Step::Resume(id) if ledger.find(id).is_some_and(|(_, entry)| entry.growth().fits_in(free)) => {
                return self.claim(ledger, id);
            }
            Step::Place(_) | Step::Resume(_) => {}
            Step::Demote(id) => {
                self.has_demoted = true;
                self.cache.demote(ledger, id);
            }
            Step::Evict(victims) => self.evict(ledger, &victims),
            Step::Preempt(victims) => {
                for (version, _) in victims.into_iter().filter_map(|id| ledger.find(id)) {
                    version.preempt.send_replace(());
                }
            }
            Step::Wait { on_pins } => {
                let standing = if on_pins { Standing::Aside } else { Standing::Blocked };
                return Err((self.explain(ledger, shape, plan), standing));
            }
        }
        MAKING_ROOM
    }

    fn evict(&mut self, ledger: &mut Ledger, victims: &[ReplicaId]) {
        let unsaved = victims.iter().filter(|&&id| self.cache.is_on_its_way_to_disk(ledger, id)).count();
        if unsaved > 0 && self.waits_for_disk_since.get_or_insert_with(Instant::now).elapsed() < DISK_PATIENCE
        {
            return;
        }
        for &id in victims {
            ledger.evict(id);
        }
    }

    fn claim(&self, ledger: &mut Ledger, id: ReplicaId) -> Attempt {
        let purpose =
            if self.request.priority == Priority::Reader { Purpose::Reader } else { Purpose::Prefetch };
        Ok(ledger.entry_mut(id).expect("found under the same lock").claim(purpose))
    }

    fn own<'l>(&self, ledger: &'l Ledger) -> impl Iterator<Item = &'l Entry> + use<'l> {
        ledger.versions.get(&self.request.manifest.digest()).into_iter().flat_map(|version| &version.entries)
    }

    /// The best complete replica that would do.
    fn holding<'l>(&self, ledger: &'l Ledger) -> Option<&'l Entry> {
        let will_do = |entry: &&Entry| {
            entry.replica.is_complete() && entry.replica.layout.satisfies(self.request.placement)
        };
        self.own(ledger).filter(will_do).min_by_key(|entry| entry.replica.layout.home)
    }

    fn check_turn(&self, ledger: &Ledger) -> Result<(), (WaitingFor, Standing)> {
        let earlier = ledger.queue.waiters.range(..self.place).map(|(_, waiter)| waiter);
        let rivals = earlier.filter(|waiter| waiter.for_disk == self.request.placement.is_disk());
        let ahead: Vec<_> =
            rivals.map(|waiter| waiter.standing).filter(|&standing| standing != Standing::Aside).collect();
        let Some(&first) = ahead.first() else { return Ok(()) };
        Err((WaitingFor::Turn { ahead: ahead.len() }, first))
    }

    fn explain(&self, ledger: &Ledger, shape: &Shape, plan: &Plan) -> WaitingFor {
        let tiers = self.request.placement.tiers();
        let in_the_way =
            plan.residents.iter().filter(|resident| tiers.iter().any(|&tier| resident.space[tier] > 0));
        let held_by = in_the_way.filter_map(|resident| {
            let obstacle = match resident.hold {
                Hold::Free => return None,
                Hold::Prefetch => Obstacle::Loading,
                Hold::Kept(obstacle) => obstacle,
            };
            Some((ledger.find(resident.id)?.0.model.clone(), obstacle))
        });
        WaitingFor::Space { needed_bytes: shape.whole(tiers[0])[tiers[0]], held_by: held_by.collect() }
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        self.cache.ledger().queue.waiters.remove(&self.place);
    }
}

fn is_demoting(ledger: &Ledger) -> bool {
    ledger.entries().any(|(_, entry)| entry.is_claimed_for(Purpose::Demotion))
}
