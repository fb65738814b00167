//! The rules that a run must keep, checked from outside the nodes.
//!
//! Bytes are not simulated. So promises 1 and 2 appear here as what the state machines owe the cache:
//! to offer only chunks that were verified, and to fetch only chunks of the version that are neither
//! held nor already on their way. Promise 3 is in [`crate::room`].

use std::collections::VecDeque;

use chainload_chain::{Cause, Failure, Health, Message, Node, Note};
use chainload_model::{ChunkId, ChunkSet};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    Fault, HostId, ModelId, Step, Time, Violation, ms,
    world::{INDEX, World, addr_of},
};

/// A load fails only on what its own storage has done this lately.
const FRESH: Time = ms(15_000);
/// Long enough for everyone to have heard of a chunk, or of a host's recovery.
const SETTLED: Time = ms(3000);

/// A link has failed if it falls to this share of what it carried.
const FAILED_SHARE: f64 = 0.05;

/// Messages from one host in 100 ms, besides those that more racks and more chunks account for.
const BURST: usize = 1000;

/// What one host has sent lately.
#[derive(Default)]
pub struct Burst {
    since: Time,
    excused: usize,
    excess: usize,
}

impl Burst {
    /// Returns how many messages no chunks account for. The host has one allowance, and a message may use as much
    /// of that as its own model's chunks explain.
    fn count(&mut self, allowance: usize, now: Time) -> usize {
        if self.since + ms(100) < now {
            *self = Self { since: now, ..Self::default() };
        }
        *if self.excused < allowance { &mut self.excused } else { &mut self.excess } += 1;
        self.excess
    }
}

/// What one host has lately got from storage.
#[derive(Default)]
pub struct ReadRates {
    /// When each read ended, and the bytes a second since it began or the one before it ended.
    recent: VecDeque<(Time, f64)>,
}

impl ReadRates {
    pub fn handle_read(&mut self, bytes: usize, (began, ended): (Time, Time)) {
        let began = self.recent.back().map_or(began, |&(last, _)| last.max(began));
        while self.recent.pop_front_if(|(at, _)| *at + FRESH < ended).is_some() {}
        if began < ended {
            self.recent.push_back((ended, bytes as f64 / (ended - began).as_secs_f64()));
        }
    }
}

/// What has moved where, for one model.
#[derive(Clone, Default)]
pub struct Account {
    /// By rack: read from storage, and held by someone ever since.
    pub read_by: Vec<ChunkSet>,
    /// By rack and chunk: who last read it, for whom, and when. That only helps to explain a breach.
    pub last_read: FxHashMap<(usize, ChunkId), (HostId, HostId, Time)>,
    /// By rack: for how many more chunks it has logged a proof than it has read again.
    pub proven: FxHashMap<usize, u64>,
    /// By rack and chunk: its last read was cancelled for being outpaced.
    pub outpaced: FxHashSet<(usize, ChunkId)>,
    pub read_bytes: u64,
    pub needless_bytes: u64,
    /// By rack: held there since it came in.
    pub in_rack: Vec<ChunkSet>,
    /// When each chunk was first held by anyone.
    pub first_held: Vec<Option<Time>>,
}

impl World<'_> {
    pub fn violate(&mut self, rule: &'static str, detail: String) {
        self.violation.get_or_insert(Violation { at: self.agenda.now, rule, detail });
    }

    pub fn check_message(&mut self, host: HostId, model: ModelId, message: &Message) {
        let (now, racks) = (self.agenda.now, self.uplink_bytes.len());
        let allowance = if model == INDEX { 0 } else { self.manifests[model].chunk_count() as usize / 10 };
        if self.hosts[host].burst.count(allowance, now) > BURST + 20 * racks {
            self.violate("keeping quiet", format!("host {host} is flooding its peers with {message:?}"));
        }
        if let Message::Offer(offer) = message
            && !offer.chunks.iter().all(|chunk| self.hosts[host].copies[model].have.contains(chunk))
        {
            self.violate("promise 1", format!("host {host} offered chunks that it does not hold"));
        }
    }

    pub fn check_fetch(&mut self, host: HostId, model: ModelId, chunk: ChunkId) {
        let copy = &mut self.hosts[host].copies[model];
        if chunk >= self.manifests[model].chunk_count()
            || copy.have.contains(chunk)
            || !copy.coming.insert(chunk)
        {
            self.violate("promise 2", format!("host {host} fetched chunk {chunk}, which it has no room for"));
        }
        if self.hosts[host].copies[model].transfer.as_ref().is_some_and(|it| !it.part.contains(chunk)) {
            self.violate(
                "only wanted chunks",
                format!("host {host} fetched chunk {chunk}, outside its part"),
            );
        }
        if self.hosts[host].cache.as_mut().is_some_and(|cache| !cache.open_slot(model, chunk)) {
            self.violate("promise 3", format!("host {host} fetched chunk {chunk} without a reservation"));
        }
    }

    /// One node's trouble is its own, so a load may fail only on what its own host has seen.
    pub fn check_failure(&mut self, host: HostId, model: ModelId, failure: &Failure) {
        let is_fresh = |(seen, at): &(Failure, Time)| seen == failure && self.agenda.now <= *at + FRESH;
        if !self.hosts[host].copies[model].failures_seen.iter().any(is_fresh) {
            self.violate(
                "promise 4",
                format!("host {host} failed with {failure:?}, though its storage has not done that lately"),
            );
        }
        // Nor may it fail while a sound host could have helped, unless other faults keep them apart.
        let is_view = |fault| matches!(fault, Fault::Denied | Fault::BadSource(_) | Fault::Lacks(_));
        let can_help = |other: &HostId| {
            let agent = &self.hosts[*other];
            let is_settled = !self.scenario.fleet.cold_agents || agent.started + ms(500) < self.agenda.now;
            let was_always_sound =
                agent.well_since.is_zero() && !agent.faults.iter().any(|&(_, fault)| is_view(fault));
            agent.is_running && is_settled && was_always_sound
        };
        if !self.scenario.has_fault(|fault| !is_view(fault) && !matches!(fault, Fault::ClockAhead(_)))
            && let Some(helper) = (0..self.hosts.len()).find(can_help)
        {
            self.violate(
                "loading from peers",
                format!("host {host} failed, though {helper} can read storage"),
            );
        }
    }

    /// Whether this fault, about to strike this host, is a failure in the words of promise 5.
    pub fn is_failure(&self, host: HostId, fault: Fault) -> bool {
        let has_carried = |host: HostId| {
            self.hosts[host].copies.iter().any(|copy| copy.has_manifest)
                || self.hosts[host].sent_bytes + self.hosts[host].landed_bytes > 0
                || self.hosts[host].read_storage_at.is_some()
        };
        let rack_of = &self.network.rack_of;
        let mut rack = (0..self.hosts.len()).filter(|&other| rack_of[other] == rack_of[host]);
        match fault {
            Fault::Starve(_) | Fault::ClockAhead(_) | Fault::Far(_) | Fault::SlowWork(_) => false,
            Fault::Slow(share) => share <= FAILED_SHARE && has_carried(host),
            Fault::SlowStorage(share) => share <= FAILED_SHARE && self.hosts[host].read_storage_at.is_some(),
            Fault::SlowUplink(share) => share <= FAILED_SHARE && rack.any(has_carried),
            _ => true,
        }
    }

    /// A lent read has failed once it has taken 5 s and twenty times what its slowest link needs for it, unless the
    /// lender's other work is in its way. It has `waited` only since the read before it ended. That excuses a second read
    /// only of what this lender had begun for this host by then.
    pub fn check_overdue(&mut self, (host, reader): (HostId, HostId), bytes: usize, waited: Time) {
        let fleet = &self.scenario.fleet;
        let path = [fleet.link_of(reader), fleet.link_of(host), fleet.uplink_of(fleet.rack_of(reader))];
        let usual =
            Time::from_secs_f64(bytes as f64 / path.into_iter().fold(fleet.storage_per_node, f64::min))
                + fleet.storage_latency
                + self.network.latency(host, reader) * 2;
        let is_idle = || {
            self.hosts[reader].copies.iter().all(|copy| copy.coming.is_empty()) && self.borrowers(reader) <= 1
        };
        if host != reader && waited >= Node::PROOF.max(usual * 20) && is_idle() {
            self.overdue.insert((reader, host), self.agenda.now);
        }
    }

    /// A read may be cancelled once it has run for 2 s at under a twentieth of what another host of its rack is getting.
    /// That excuses one more read of that chunk.
    pub fn check_cancelled(
        &mut self,
        (host, reader): (HostId, HostId),
        (model, chunk): (ModelId, ChunkId),
        got: u64,
    ) {
        let Some(&began) = self.hosts[host].copies[model].read_since.get(&chunk) else { return };
        let (now, rack) = (self.agenda.now, self.network.rack_of[reader]);
        let mates = (0..self.hosts.len()).filter(|&it| it != reader && self.network.rack_of[it] == rack);
        let mut rates =
            mates.flat_map(|it| &self.hosts[it].read_rates.recent).filter(|it| now < it.0 + FRESH);
        // A chunk that only queues on a quick reader is not slow.
        let lately = self.hosts[reader].read_rates.recent.iter().filter(|it| now < it.0 + ms(1000));
        let own = lately.map(|it| it.1).fold(got as f64 / (now - began).as_secs_f64(), f64::max);
        if began + ms(2000) <= now && rates.any(|(_, rate)| own < rate * FAILED_SHARE) {
            self.accounts[model].outpaced.insert((rack, chunk));
        }
    }

    /// These decisions let a domain read again. With nothing failed each is false, whether or not a second read follows.
    pub fn check_proof(&mut self, host: HostId, model: ModelId, note: &Note, kind: String) {
        if let Note::Proven { chunks: Some(chunks), .. } = note {
            *self.accounts[model].proven.entry(self.network.rack_of[host]).or_default() += chunks;
        }
        let is_proof = matches!(
            note,
            Note::Seceded { .. }
                | Note::Starved
                | Note::Judged { verdict: Health::Failed | Health::Quarantined | Health::Dead, .. }
        ) || matches!(note, Note::Proven { proof, .. } if !matches!(proof.cause(), Cause::Dropped | Cause::Outpaced(_) | Cause::Overdue(_)));
        if is_proof && !self.has_failures && !self.report.false_proofs.contains(&kind) {
            self.report.false_proofs.push(kind);
        }
    }

    /// `reader` is `host`, or a lender who reads for it.
    pub fn check_read(&mut self, host: HostId, reader: HostId, model: ModelId, chunk: ChunkId) {
        let (now, rack) = (self.agenda.now, self.network.rack_of[reader]);
        let bytes = u64::from(self.manifests[model].chunk(chunk).len);
        let is_old = self.accounts[model].first_held[chunk as usize].is_some_and(|at| at + SETTLED < now);
        let could_supply = |other: HostId| {
            self.hosts[other].copies[model].have.contains(chunk) && self.is_well(other) && self.is_well(host)
        };
        let is_needless = is_old && (0..self.hosts.len()).any(could_supply);
        let account = &mut self.accounts[model];
        account.read_bytes += bytes;
        account.needless_bytes += bytes * u64::from(is_needless);
        let is_reread = !account.read_by[rack].insert(chunk);
        let last = account.last_read.insert((rack, chunk), (reader, host, now));
        let proven = account.proven.entry(rack).or_default();
        let is_unproven = last.is_some() && *proven == 0;
        *proven = proven.saturating_sub(last.is_some().into());
        self.report.rereads += u64::from(is_reread);
        let was_outpaced = account.outpaced.remove(&(rack, chunk));
        let is_excused = was_outpaced
            || self.has_failures
            || last.is_some_and(|(first, borrower, at)| self.overdue.get(&(first, borrower)) >= Some(&at));
        if let Some((first, borrower, at)) = last.filter(|_| is_reread && !is_excused) {
            let has_it = |id: &HostId| self.hosts[*id].copies[model].have.contains(chunk);
            let holders: Vec<_> = (0..self.hosts.len()).filter(has_it).collect();
            let (silence, proofs) = (self.longest_silence, &self.report.false_proofs);
            let detail = format!(
                "rack {rack} read chunk {chunk} of model {model} again, on host {reader} for host {host}; \
                 first on host {first} for host {borrower} at {at:.3?}; held by {holders:?}; \
                 longest silence {silence:.1?}; false proofs {proofs:?}"
            );
            self.violate("promise 5", detail);
        }
        if is_unproven && !self.has_failures {
            let detail =
                format!("host {reader} read chunk {chunk} of model {model} again, and no proof was logged");
            self.violate("logging proofs", detail);
        }
    }

    /// A chunk that every agent has dropped may be read again.
    pub fn note_loss(&mut self, model: ModelId) {
        for rack in 0..self.dropped_bytes.len() {
            let mut dropped = self.accounts[model].in_rack[rack].clone();
            let hosts = (0..self.hosts.len()).filter(|&host| self.network.rack_of[host] == rack);
            hosts.for_each(|host| dropped.remove_all(&self.hosts[host].copies[model].have));
            self.accounts[model].in_rack[rack].remove_all(&dropped);
            self.dropped_bytes[rack] +=
                dropped.iter().map(|chunk| u64::from(self.manifests[model].chunk(chunk).len)).sum::<u64>();
        }
        let mut gone = ChunkSet::all(self.manifests[model].chunk_count());
        let known = self.hosts.iter().filter(|host| host.view.is_some());
        known.for_each(|host| gone.remove_all(&host.copies[model].have));
        let account = &mut self.accounts[model];
        // One that is still on its way from storage has not been dropped.
        let gone: ChunkSet =
            gone.iter().filter(|&chunk| account.first_held[chunk as usize].is_some()).collect();
        account.read_by.iter_mut().for_each(|read| read.remove_all(&gone));
        gone.iter().for_each(|chunk| account.first_held[chunk as usize] = None);
    }

    /// Returns whether any host that is owed its model still waits for it.
    pub fn check_progress(&mut self) -> bool {
        let (now, mut is_anyone_waiting) = (self.agenda.now, false);
        for id in 0..self.hosts.len() {
            let is_owed = self.is_owed(id);
            let mut processes = self.hosts[id].cache.iter().flat_map(|cache| cache.processes.values());
            is_anyone_waiting |= is_owed
                && processes.any(|process| process.is_waiting() || process.reader.successors > Some(0));
            for model in 0..self.manifests.len() {
                let copy = &mut self.hosts[id].copies[model];
                if !is_owed || copy.asked.is_none() {
                    copy.progressed = now;
                    continue;
                }
                is_anyone_waiting = true;
                if copy.progressed + self.scenario.starved < now {
                    self.violate("promise 4", self.explain_stall(id, model));
                }
            }
        }
        is_anyone_waiting
    }

    pub fn busy_nodes(&self) -> Vec<String> {
        let busy =
            (0..self.hosts.len()).filter(|&id| self.hosts[id].copies.iter().any(|c| c.transfer.is_some()));
        busy.map(|id| addr_of(id).to_string()).collect()
    }

    /// Sums up, and checks the totals.
    pub fn check_totals(&mut self) {
        let bytes = self.manifests.iter().map(|manifest| manifest.total_bytes()).sum::<u64>() as f64;
        let total = |of: fn(&Account) -> u64| self.accounts.iter().map(of).sum::<u64>() as f64 / bytes;
        self.report.storage_copies = total(|account| account.read_bytes);
        self.report.needless_copies = total(|account| account.needless_bytes);
        self.report.uplink_copies = self.uplink_bytes.iter().copied().max().unwrap_or(0) as f64 / bytes;
        self.report.site_copies = self.site_bytes.iter().copied().max().unwrap_or(0) as f64 / bytes;
        self.report.received = self.received_bytes as f64 / self.kept_bytes.max(1) as f64;
        let from_mates = || self.hosts.iter().map(|host| host.bytes_from_mates.values());
        let from_one = from_mates().filter_map(Iterator::max).sum::<u64>();
        self.report.chained = from_one as f64 / from_mates().flatten().sum::<u64>().max(1) as f64;

        let in_flight = self.manifests.iter().map(|m| 16.0 * f64::from(m.chunk_bytes())).sum::<f64>() / bytes;
        let needless_copies = self.report.needless_copies;
        // Behind a cut or a liar, even a well host may be out of reach.
        let hides_hosts = self.scenario.has_fault(|fault| matches!(fault, Fault::Cut(_) | Fault::Corrupt(_)));
        if needless_copies > 1.0 + in_flight && !hides_hosts {
            self.violate("no stampede", format!("{needless_copies:.2} copies were read that peers held"));
        }
        let evicts = self.scenario.script.iter().any(|(_, step)| matches!(step, Step::Evict(..)));
        // What a whole rack has dropped must come in again.
        let kept = self
            .uplink_bytes
            .iter()
            .zip(&self.dropped_bytes)
            .map(|(all, dropped)| all.saturating_sub(*dropped));
        let uplink_copies = kept.max().unwrap_or(0) as f64 / bytes;
        for (link, copies) in [("an uplink", uplink_copies), ("a site", self.report.site_copies)] {
            if copies > 1.5 + in_flight && !evicts && !self.scenario.has_fault(|_| true) {
                self.violate("crossing once", format!("{link} took in {copies:.2} copies"));
            }
        }
    }

    fn explain_stall(&self, host: HostId, model: ModelId) -> String {
        let copy = |host: HostId| &self.hosts[host].copies[model];
        let missing = ChunkSet::all(self.manifests[model].chunk_count()).without(&copy(host).have);
        let chunk = missing.min().unwrap_or_default();
        let holders: Vec<_> = (0..self.hosts.len()).filter(|&id| copy(id).have.contains(chunk)).collect();
        let status = copy(host).transfer.as_ref().map(|transfer| transfer.node.status());
        let count = missing.len();
        format!(
            "host {host} lacks {count} chunks of model {model}; {holders:?} hold chunk {chunk}; {status:?}"
        )
    }

    fn is_well(&self, host: HostId) -> bool {
        let host = &self.hosts[host];
        host.is_running && host.faults.is_empty() && host.well_since + SETTLED < self.agenda.now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_allowances_of_several_models_do_not_add_up() {
        let mut burst = Burst::default();
        let mut send = |count, allowance| (0..count).map(|_| burst.count(allowance, ms(1))).max();
        assert_eq!(send(500, 600), Some(0));
        assert_eq!(send(12, 2), Some(12));
        assert_eq!(send(105, 600), Some(17));
        assert_eq!(burst.count(2, ms(101)), 0);
    }
}
