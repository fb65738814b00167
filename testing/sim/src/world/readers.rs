//! Processes that ask for a model, lease it and exit. They go on while their agent is frozen or dead.

use std::sync::Arc;

use chainload_cache::{
    WaitingFor,
    decisions::{Claim, ReplicaId, Ticket},
};
use tokio::sync::watch;

use super::{Due, Task, World};
use crate::{HostId, ModelId, Reader, Time, ms, tmpfs::Replica};

pub struct Process {
    pub model: ModelId,
    pub reader: Reader,
    pub began: Time,
    pub stage: Stage,
}

pub enum Stage {
    /// Waits for the agent, or for the manifest.
    Asking,
    Queued(Box<Queued>),
    /// Copies what the host already has, until this time.
    Restoring(Fill, Time),
    Fetching(Fill),
    /// Has been told of a folder, and not locked it yet. The agent's claim ends with the agent.
    Told(ReplicaId, Option<Arc<Claim<Replica>>>),
    Leasing(ReplicaId),
}

pub struct Queued {
    pub ticket: Ticket,
    /// Later arrivals have higher numbers.
    pub number: u64,
    pub reason: Option<WaitingFor>,
    /// For how long a running agent has owed it an answer.
    pub overdue: Time,
    /// It had no room when last polled. A kill since then may not have reached the ledger.
    pub lacked_room: bool,
}

#[derive(Clone)]
pub struct Fill {
    pub claim: Arc<Claim<Replica>>,
    pub preempted: Option<watch::Receiver<()>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Act {
    Lock,
    CallSuccessor,
    Exit,
}

impl Process {
    pub fn is_waiting(&self) -> bool {
        !matches!(self.stage, Stage::Leasing(_))
    }
}

impl World<'_> {
    pub(super) fn run_reader(&mut self, host: HostId, model: ModelId, reader: Reader) {
        self.start_if_cold(host);
        let (number, began) = (self.next_number(), self.agenda.now);
        self.cache(host).processes.insert(number, Process { model, reader, began, stage: Stage::Asking });
        self.perform(host, Task::Restock(model));
    }

    /// Most take their lock at once, and a few dawdle long enough for the agent to restart.
    pub(super) fn await_lock(&mut self, host: HostId, number: u64) {
        let longest = if self.rng.u8(..6) == 0 { ms(3000) } else { ms(5) };
        let delay = self.up_to(longest);
        self.agenda.after(delay, Due::Reader(host, number, Act::Lock));
    }

    pub(super) fn act(&mut self, host: HostId, number: u64, act: Act) {
        let Some(&Process { model, reader, .. }) = self.cache(host).processes.get(&number) else { return };
        self.trace(|| format!("h{host} m{model} reader {number}: {act:?}"));
        match act {
            Act::Lock => self.lock(host, number),
            Act::CallSuccessor => {
                let is_in_need = |other: &Process| other.is_waiting() && other.reader.is_lone();
                if reader.successors > Some(0) || self.cache(host).processes.values().any(is_in_need) {
                    let successors = reader.successors.map(|count| count.saturating_sub(1));
                    self.run_reader(host, model, Reader { successors, ..reader });
                }
            }
            Act::Exit => self.end_readers(host, |other, _| other == number),
        }
    }

    pub(super) fn end_readers(&mut self, host: HostId, is_it: impl Fn(u64, &Process) -> bool) {
        let cache = self.cache(host);
        for (number, process) in cache.processes.extract_if(.., |&number, process| is_it(number, process)) {
            match (process.stage, &mut cache.ledger) {
                (Stage::Queued(queued), Some(ledger)) => queued.ticket.leave(ledger),
                (Stage::Leasing(id), _) => {
                    _ = cache
                        .tmpfs
                        .kernel()
                        .folders
                        .entry(id)
                        .and_modify(|folder| folder.leases.retain(|(it, _)| *it != number))
                }
                _ => {}
            }
        }
    }

    fn lock(&mut self, host: HostId, number: u64) {
        let cache = self.hosts[host].cache.as_mut().expect("it has readers");
        let process = cache.processes.get_mut(&number).expect("it acts");
        let (model, reader) = (process.model, process.reader);
        let Stage::Told(id, claim) = std::mem::replace(&mut process.stage, Stage::Asking) else {
            unreachable!("only a reader that was told takes a lock");
        };
        let mut kernel = cache.tmpfs.kernel();
        let part = reader.part(&self.manifests[model]);
        let folder = kernel.folders.get_mut(&id).filter(|folder| folder.has_lease_file);
        let folder = folder.filter(|folder| part.is_whole() || folder.parts.iter().any(|it| **it == part));
        // A client drops an offer that its agent has not lived to confirm. That matters only after a trim.
        let folder =
            folder.filter(|folder| claim.is_some() || part.is_whole() || folder.contents.holds_part(&part));
        let is_locked = folder.map(|folder| folder.leases.push((number, part))).is_some();
        drop(kernel);
        if is_locked {
            process.stage = Stage::Leasing(id);
            self.check_lease(host, id, reader);
            self.agenda.after(reader.lease, Due::Reader(host, number, Act::Exit));
            if reader.successors.is_some() {
                self.agenda.after(reader.lease / 2, Due::Reader(host, number, Act::CallSuccessor));
            }
        } else if claim.is_some() {
            self.violate(
                "promise 3",
                format!("host {host} evicted model {model} while handing it to a reader"),
            );
        } else {
            self.note("cache: a reader had to ask again");
            self.perform(host, Task::Restock(model));
        }
    }
}
