//! An agent with limited memory: the shipped ledger and queue decide, and this takes each load through
//! the steps that the agent does. There is no disk tier.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
};

use chainload_cache::{
    AdmitError, Priority, Request,
    decisions::{Admitted, Claim, Decision, Demotion, Ledger, POLL_INTERVAL, Rise, Ticket},
};
use chainload_model::{ChunkId, ChunkSet};

use super::{
    Due, Task, World,
    readers::{Fill, Process, Queued, Stage},
};
use crate::{
    Fault, HostId, Memory, ModelId, Reader, Time, Wait, ms,
    tmpfs::{Replica, Tmpfs},
};

/// The longest that a copy between tiers takes.
const COPYING: Time = ms(200);

pub struct Cache {
    pub tmpfs: Tmpfs,
    pub processes: BTreeMap<u64, Process>,
    /// An operator's commands, each repeated until an agent has answered it.
    orders: VecDeque<(ModelId, Order)>,
    is_poll_due: bool,
    pub polled_at: Time,
    /// This and all below die with the agent.
    pub ledger: Option<Ledger<Tmpfs>>,
    /// What each model's node was last told to fill.
    pub fills: BTreeMap<ModelId, Vec<Arc<Claim<Replica>>>>,
    /// Chunks on their way.
    pub slots: BTreeMap<(ModelId, ChunkId), Arc<Claim<Replica>>>,
    /// Each with the time when it ends.
    pub demotions: Vec<(Time, Demotion<Replica>)>,
}

#[derive(Clone, Copy)]
pub enum Order {
    Evict,
    Pin(bool),
}

impl Cache {
    pub fn new(memory: Memory) -> Self {
        Self {
            tmpfs: Tmpfs::new(memory),
            processes: BTreeMap::new(),
            orders: VecDeque::new(),
            is_poll_due: false,
            polled_at: Time::ZERO,
            ledger: None,
            fills: BTreeMap::new(),
            slots: BTreeMap::new(),
            demotions: Vec::new(),
        }
    }

    /// Returns false if no load of the chunk is admitted.
    pub fn open_slot(&mut self, model: ModelId, chunk: ChunkId) -> bool {
        let claim =
            self.fills.get(&model).into_iter().flatten().find(|it| it.part().chunks().contains(chunk));
        claim.map(|claim| self.slots.insert((model, chunk), claim.clone())).is_some()
    }

    pub fn close_slot(&mut self, model: ModelId, chunk: ChunkId, has_landed: bool) {
        if let Some(claim) = self.slots.remove(&(model, chunk)).filter(|_| has_landed) {
            claim.0.write(chunk);
        }
    }
}

impl World<'_> {
    pub fn cache(&mut self, host: HostId) -> &mut Cache {
        self.hosts[host].cache.as_mut().expect("this step needs a scenario with memory")
    }

    pub(super) fn order(&mut self, host: HostId, model: ModelId, order: Order) {
        self.cache(host).orders.push_back((model, order));
        self.perform(host, Task::Restock(model));
    }

    /// A crash leaves memory and leases as they are. Either way, those who were waiting ask again.
    pub(super) fn kill_cache(&mut self, host: HostId, how: Fault) {
        if how != Fault::Crash {
            self.end_readers(host, |_, process| matches!(process.stage, Stage::Told(..) | Stage::Leasing(_)));
            self.cache(host).tmpfs.kernel().folders.clear();
        }
        let cache = self.cache(host);
        (cache.ledger, cache.fills, cache.slots, cache.demotions) = Default::default();
        cache.tmpfs.kernel().stop_unlinking();
        for process in cache.processes.values_mut() {
            match &mut process.stage {
                Stage::Told(_, claim) => *claim = None,
                Stage::Leasing(_) => {}
                stage => *stage = Stage::Asking,
            }
        }
        if !cache.processes.values().all(Process::is_waiting) {
            self.note("cache: a lease outlived its agent");
        }
    }

    /// Does all that the agent can do just now. `model`'s node is restocked even if nothing has changed.
    pub(super) fn poll_cache(&mut self, host: HostId, model: Option<ModelId>) {
        self.cache(host).is_poll_due &= model.is_some();
        if !self.hosts[host].is_running {
            return;
        }
        let now = self.agenda.now;
        self.cache(host).tmpfs.kernel().advance(now);
        self.do_chores(host);
        let mut numbers: Vec<_> = self.cache(host).processes.keys().copied().collect();
        self.rng.shuffle(&mut numbers);
        for number in numbers {
            while self.advance(host, number) {}
        }
        self.check_memory(host);
        for other in 0..self.manifests.len() {
            if self.take_stock(host, other) || model == Some(other) {
                self.tell_inventory(host, other);
            }
        }

        let cache = self.cache(host);
        cache.polled_at = now;
        let is_timed = |process: &Process| matches!(process.stage, Stage::Queued(_) | Stage::Restoring(..));
        let is_busy =
            cache.processes.values().any(is_timed) || cache.orders.len() + cache.demotions.len() > 0;
        if is_busy && !mem::replace(&mut cache.is_poll_due, true) {
            self.agenda.after(POLL_INTERVAL, Due::Agent(host, Task::Cache));
        }
    }

    /// Opens the ledger if the agent has just started, ends demotions, and obeys the operator.
    fn do_chores(&mut self, host: HostId) {
        let (now, cache) = (self.agenda.now, self.hosts[host].cache.as_mut().expect("it is polled"));
        let ledger = cache.ledger.get_or_insert_with(|| cache.tmpfs.open());
        for (_, demotion) in cache.demotions.extract_if(.., |(end, _)| *end <= now) {
            demotion.claim.0.restore(demotion.claim.part());
            drop(demotion);
            ledger.refresh();
        }
        while let Some(&(model, order)) = cache.orders.front() {
            let digest = self.manifests[model].digest();
            match order {
                Order::Evict if ledger.evict_version(digest) == Ok(false) => break,
                Order::Evict => {}
                Order::Pin(pinned) => {
                    let (model, pins) = (ledger.set_pinned(digest, pinned), &mut cache.tmpfs.kernel().pins);
                    pins.remove(&digest);
                    pins.extend(model.filter(|_| pinned).map(|model| (digest, model)));
                }
            }
            cache.orders.pop_front();
        }
    }

    /// Takes a load one stage on, if it can go. Returns whether it is worth another try.
    fn advance(&mut self, host: HostId, number: u64) -> bool {
        let (now, host_state) = (self.agenda.now, &mut self.hosts[host]);
        let cache = host_state.cache.as_mut().expect("it is polled");
        let (Some(process), Some(ledger)) = (cache.processes.get_mut(&number), &mut cache.ledger) else {
            return false;
        };
        let (model, Reader { placement, priority, no_wait, .. }) = (process.model, process.reader);
        let is_preempted =
            |fill: &Fill| fill.preempted.as_ref().is_some_and(|news| news.has_changed().unwrap_or(true));
        match &mut process.stage {
            Stage::Asking
                if host_state.copies[model].has_manifest
                    || ledger.held(self.manifests[model].digest()).is_some() =>
            {
                // Every other model is a new version of the one before, which the policy takes into account.
                let (name, manifest) = (format!("model-{}", model / 2), self.manifests[model].clone());
                let ticket = Ticket::take(
                    ledger,
                    vec![Request {
                        name,
                        manifest,
                        placement,
                        priority,
                        no_wait,
                        has_lease: false,
                        part: Some(process.reader.part(&self.manifests[model]).into()),
                    }],
                );
                self.last_number += 1;
                process.stage = Stage::Queued(Box::new(Queued {
                    ticket,
                    number: self.last_number,
                    reason: None,
                    overdue: Time::ZERO,
                    lacked_room: false,
                }));
            }
            Stage::Queued(queued) => match queued.ticket.poll(ledger, now, |_, _| false) {
                Decision::Enter(mut admitted) => {
                    let Admitted { claim, preempted } = admitted.remove(0);
                    queued.ticket.leave(ledger);
                    let has_source =
                        !claim.is_complete() && cache.tmpfs.kernel().siblings(&claim.0).count() > 1;
                    let end = now + COPYING.mul_f64(self.rng.f64() * f64::from(has_source));
                    let id = claim.0.id;
                    if !claim.part().is_whole() && !claim.0.folder().parts.contains(claim.part()) {
                        claim.0.folder().parts.push(claim.part().clone());
                    }
                    process.stage = Stage::Restoring(Fill { claim, preempted }, end);
                    self.trace(|| format!("h{host} m{model} reader {number}: admitted to folder {id}"));
                }
                Decision::Wait(reason) => {
                    if queued.reason.replace(reason.clone()).as_ref() != Some(&reason) {
                        self.trace(|| format!("h{host} m{model} reader {number}: waits for {reason}"));
                        self.note("cache: a load had to wait");
                    }
                    self.note_wait(host, number, &reason);
                    return false;
                }
                Decision::Demote(demotion) => {
                    cache.demotions.push((now + COPYING.mul_f64(self.rng.f64()), demotion));
                    self.note("cache: demotion");
                    return false;
                }
                Decision::Rise(Rise { source, target, files }) => {
                    files.into_iter().for_each(|file| target.0.take_file(&source.0, file));
                    let rest = Demotion { source: source.0.clone(), claim: target };
                    cache.demotions.push((now + COPYING.mul_f64(self.rng.f64()), rest));
                    self.note("cache: a spread version rose");
                    return false;
                }
                Decision::Refuse(refusal) => self.refuse(host, number, &refusal),
            },
            Stage::Restoring(fill, _) | Stage::Fetching(fill) if is_preempted(fill) => {
                process.stage = Stage::Asking;
                self.note("cache: a prefetch gave way");
            }
            Stage::Restoring(fill, end) if *end <= now => {
                fill.claim.0.restore(fill.claim.part());
                process.stage = Stage::Fetching(fill.clone());
            }
            Stage::Fetching(fill) if fill.claim.is_complete() => {
                ledger.refresh();
                process.stage = Stage::Told(fill.claim.0.id, Some(fill.claim.clone()));
                let (took, was_struck) = (now - process.began, host_state.was_struck);
                self.report.waits.push(Wait { host, model, took, ingested: took, was_struck });
                match priority {
                    Priority::Reader => self.await_lock(host, number),
                    Priority::Prefetch => self.end_readers(host, |other, _| other == number),
                }
            }
            _ => return false,
        }
        true
    }

    /// Brings what peers and the node see of a model up to date. Returns whether it has changed.
    fn take_stock(&mut self, host: HostId, model: ModelId) -> bool {
        let (now, host_state) = (self.agenda.now, &mut self.hosts[host]);
        let (cache, copy) = (host_state.cache.as_mut().expect("it is polled"), &mut host_state.copies[model]);
        let stages = || {
            cache.processes.values().filter(|process| process.model == model).map(|process| &process.stage)
        };
        let fills = stages().filter_map(|stage| {
            if let Stage::Fetching(fill) = stage { Some(fill.claim.clone()) } else { None }
        });
        let fills = Vec::from_iter(fills);
        let is_asking = stages().any(|stage| matches!(stage, Stage::Asking));
        let held = cache.ledger.as_ref().and_then(|ledger| ledger.held(self.manifests[model].digest()));

        let before = (copy.has_manifest, copy.asked.is_some(), copy.is_admitted);
        copy.has_manifest = held.is_some() || copy.has_manifest && copy.transfer.is_some();
        copy.is_admitted = !fills.is_empty();
        let wanted = copy.wanted();
        copy.parts = fills.iter().map(|claim| claim.part().chunks().clone()).collect();
        copy.asked = (copy.is_admitted || is_asking && !copy.has_manifest).then(|| copy.asked.unwrap_or(now));
        cache.fills.insert(model, fills);
        let had: ChunkSet = mem::replace(&mut copy.have, held.unwrap_or_default());
        let has_changed = had != copy.have
            || wanted != copy.wanted()
            || before != (copy.has_manifest, copy.asked.is_some(), copy.is_admitted);
        if !had.is_subset(&copy.have) {
            self.note("cache: eviction");
            self.note_loss(model);
        }
        has_changed
    }

    fn refuse(&mut self, host: HostId, number: u64, refusal: &AdmitError) {
        self.trace(|| format!("h{host} reader {number}: refused, since {refusal}"));
        self.note("cache: refusal");
        self.check_refusal(host, number, refusal);
        self.end_readers(host, |other, _| other == number);
    }
}
