//! Chunks and manifests on their way. Fetches from one source are served in the order asked, unless it is a bucket.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

use chainload_chain::{Event, Failure, Node, Outcome, Source};
use chainload_model::ChunkId;

use super::{Due, Task, World, addr_of, agent::key_of, host_of};
use crate::{
    Fault, HostId, ModelId, Time, ms,
    network::{Passage, Payload},
};

/// Chunks that one stream keeps queued on its links, unless they already wait longer than a buffer holds.
const QUEUED: usize = 4;
const BUFFER: Time = ms(200);
/// Bytes a second that are hashed and stored after they arrive and before they can be sent on.
const HASHING: f64 = 20e9;
/// How long a web server may be silent.
const HUNG: Time = ms(30_000);
const RETRY: Time = ms(20);
/// What is far off is looked at this often, since its links may recover or those ahead of it leave.
const RECHECK: Time = ms(50);

pub struct Stream {
    to: HostId,
    model: ModelId,
    /// Who sends: a peer, a lender, or nobody but storage.
    from: Option<HostId>,
    from_life: u32,
    reads_storage: bool,
    source: Source,
    /// Reads that a bucket has yet to begin answering, and when they were asked for.
    unanswered: BTreeMap<ChunkId, Time>,
    /// Reads that a lender of another rack may not make yet, and those that it may not make at all.
    ungranted: BTreeSet<ChunkId>,
    refused: BTreeSet<ChunkId>,
    waiting: VecDeque<Cargo>,
    flying: VecDeque<Flight>,
    stalled_since: Option<Time>,
    /// When the first of those came first.
    front_since: Time,
    is_scheduled: bool,
    /// A chunk is only read, and not passed on.
    is_inquiry: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Cargo {
    Manifest,
    Chunk(ChunkId),
}

struct Flight {
    cargo: Cargo,
    outcome: Outcome,
    /// From storage to whoever reads it.
    read: Option<Passage>,
    /// From a peer or a lender.
    hop: Option<Passage>,
    bytes: usize,
    /// Those that its host has been told of.
    arrived: usize,
    earliest: Time,
    /// To the peer or lender.
    round_trip: Time,
}

impl Flight {
    fn failed(cargo: Cargo, at: Time) -> Self {
        Self {
            cargo,
            outcome: Outcome::Failed,
            read: None,
            hop: None,
            bytes: 0,
            arrived: 0,
            earliest: at,
            round_trip: Time::ZERO,
        }
    }
}

impl<'a> World<'a> {
    /// With one request.
    pub(super) fn fetch(&mut self, host: HostId, model: ModelId, source: Source, run: Range<ChunkId>) {
        let known = self.transfer(host, model).streams.get(&key_of(source)).copied();
        let number = known.unwrap_or_else(|| self.add_stream(host, model, source));
        self.transfer(host, model).streams.insert(key_of(source), number);
        let is_read = !matches!(source, Source::Peer(_));
        self.report.requests += u64::from(is_read);
        let wait = self.scenario.fleet.bucket.filter(|_| is_read).map(|it| it.draw_wait(&mut self.rng));
        for chunk in run {
            self.check_fetch(host, model, chunk);
            let (len, way) = (self.manifests[model].chunk(chunk).len, self.way(host, source));
            self.note_card(host, true);
            self.hosts[host].meter.begin_fetch(len, way, self.agenda.now);
            let now = self.agenda.now;
            self.stream(number).unanswered.insert(chunk, now);
            self.hosts[host].copies[model].read_since.extend(is_read.then_some((chunk, now)));
            if let Some(lender) = self.streams[&number].from.filter(|_| self.needs_grant(number)) {
                self.stream(number).ungranted.insert(chunk);
                self.agenda.after(
                    self.network.latency(host, lender),
                    Due::Agent(lender, Task::Errand(number, chunk)),
                );
            }
            match wait {
                Some(wait) => {
                    self.answered_by = self.answered_by.max(now + wait);
                    self.agenda.after(wait, Due::Agent(host, Task::FirstByte(number, chunk)));
                }
                None => self.answer_read(number, chunk),
            }
        }
    }

    /// A borrower says whether its own storage is failing it.
    fn needs_grant(&self, number: u64) -> bool {
        let Stream { to, model, source: Source::Lender(lender), .. } = self.streams[&number] else {
            return false;
        };
        let is_failing =
            |it| matches!(it, Fault::NoStorage | Fault::StorageErrors(_) | Fault::ChunkErrors(_));
        let is_mate =
            self.hosts[host_of(lender)].view.as_ref().is_some_and(|it| it.members.contains(&addr_of(to)));
        !is_mate && self.hosts[to].copies[model].failures_seen.is_empty() && !self.has_fault(to, is_failing)
    }

    pub(super) fn hear_errand(&mut self, lender: HostId, number: u64, chunk: ChunkId) {
        let Some(stream) = self.streams.get(&number).filter(|it| it.ungranted.contains(&chunk)) else {
            return;
        };
        let model = stream.model;
        if !self.hosts[lender].is_running || !self.network.connects(stream.to, lender) {
            return self.settle_errand(number, chunk, false);
        }
        if let Some(earlier) =
            self.wake(lender, model).errands.insert(chunk, number).filter(|&it| it != number)
        {
            self.settle_errand(earlier, chunk, false);
        }
        self.tell(lender, model, Event::Errand(chunk));
    }

    pub(super) fn answer_errand(&mut self, lender: HostId, model: ModelId, chunk: ChunkId, may_read: bool) {
        if let Some(number) = self.transfer(lender, model).errands.remove(&chunk) {
            self.settle_errand(number, chunk, may_read);
        }
    }

    fn settle_errand(&mut self, number: u64, chunk: ChunkId, may_read: bool) {
        if let Some(stream) = self.streams.get_mut(&number)
            && stream.ungranted.remove(&chunk)
        {
            stream.refused.extend((!may_read).then_some(chunk));
            self.launch(number);
        }
    }

    pub(super) fn answer_read(&mut self, number: u64, chunk: ChunkId) {
        self.check_unanswered(number);
        if let Some(stream) = self.streams.get_mut(&number)
            && stream.unanswered.remove(&chunk).is_some()
        {
            stream.waiting.push_back(Cargo::Chunk(chunk));
            self.launch(number);
        }
    }

    /// One that has yet to be answered counts in full, since the store may have answered it just then.
    pub(super) fn abort_read(&mut self, host: HostId, model: ModelId, source: Source, chunk: ChunkId) {
        let Some(&number) = self.transfer(host, model).streams.get(&key_of(source)) else { return };
        let (cargo, now, stream) = (Cargo::Chunk(chunk), self.agenda.now, self.stream(number));
        let waiting =
            stream.waiting.iter().position(|it| *it == cargo).and_then(|at| stream.waiting.remove(at));
        let reader = stream.from.unwrap_or(host);
        if stream.unanswered.remove(&chunk).is_some() || waiting.is_some() {
            if self.is_path_open(&self.streams[&number]) {
                let flight = self.serve(number, cargo);
                self.hosts[reader].read_bytes -= flight.read.map_or(0, |_| flight.bytes as u64);
            }
            self.check_cancelled((host, reader), (model, chunk), 0);
        } else if let Some(at) = stream.flying.iter().position(|it| it.cargo == cargo) {
            // Alone on a stream that is dropped, it gives back what it had yet to send.
            let flight = stream.flying.remove(at);
            let alone = self.add_stream(host, model, source);
            self.stream(alone).flying.extend(flight);
            self.drop_stream(alone);
        } else {
            return;
        }
        self.stream(number).flying.push_front(Flight::failed(cargo, now));
        self.launch(number);
    }

    pub(super) fn fetch_manifest(&mut self, host: HostId, model: ModelId, source: Source) {
        self.report.manifest_reads += u64::from(source == Source::Storage);
        let number = self.add_stream(host, model, source);
        let streams =
            &mut self.transfer(host, model).manifest_streams[usize::from(source == Source::Storage)];
        streams.push(number);
        let surplus = streams.len().saturating_sub(source.manifest_fetches());
        for old in Vec::from_iter(streams.drain(..surplus)) {
            self.drop_stream(old);
        }
        self.stream(number).waiting.push_back(Cargo::Manifest);
        self.launch(number);
    }

    pub(super) fn inquire(&mut self, host: HostId, model: ModelId, lender: Source, chunk: Option<ChunkId>) {
        let number = self.add_stream(host, model, lender);
        self.transfer(host, model).manifest_streams[2].push(number);
        self.stream(number).is_inquiry = true;
        self.stream(number).waiting.push_back(chunk.map_or(Cargo::Manifest, Cargo::Chunk));
        self.launch(number);
    }

    pub(super) fn abort(&mut self, host: HostId, model: ModelId, source: Source) {
        if let Some(&number) = self.transfer(host, model).streams.get(&key_of(source)) {
            self.check_unanswered(number);
            self.break_stream(number);
        }
    }

    /// A bucket's late first byte makes a lent read overdue too.
    fn check_unanswered(&mut self, number: u64) {
        let Some(Stream { to, from: Some(lender), model, unanswered, .. }) = self.streams.get(&number) else {
            return;
        };
        if let Some((&chunk, &asked)) = unanswered.iter().min_by_key(|(_, asked)| **asked) {
            let bytes = self.manifests[*model].chunk(chunk).len as usize;
            self.check_overdue((*to, *lender), bytes, self.agenda.now - asked);
        }
    }

    pub(super) fn poll_stream(&mut self, number: u64) {
        let Some(stream) = self.streams.get(&number) else { return };
        let (now, is_open) = (self.agenda.now, self.is_path_open(stream));
        let is_early = stream.flying.front().is_some_and(|flight| self.due(flight) > now);
        let is_hung = stream.from.is_none() && self.has_fault(stream.to, |fault| fault == Fault::HungStorage);
        let stall = if is_hung { HUNG } else { Node::STALL };
        let stream = self.stream(number);
        stream.is_scheduled = false;
        if is_early {
            let (hosts, front) = ((stream.to, stream.from.unwrap_or(stream.to)), &stream.flying[0]);
            if let (Some(_), bytes, began) = (&front.read, front.bytes, stream.front_since) {
                self.check_overdue(hosts, bytes, now - began);
            }
            return self.schedule_poll(number);
        }
        let arrived = stream.flying.pop_front_if(|flight| is_open || flight.outcome == Outcome::Failed);
        let Stream { to, from, model, source, is_inquiry, .. } = *stream;
        if arrived.is_some() || stream.flying.len() + stream.waiting.len() == 0 {
            stream.stalled_since = None;
        } else if *stream.stalled_since.get_or_insert(now) + stall < now {
            return self.break_stream(number);
        }
        self.launch(number);
        if let Some(Flight { read: Some(read), bytes, earliest, .. }) = &arrived {
            let ended = self.network.due(read).min(now);
            self.hosts[from.unwrap_or(to)].read_rates.handle_read(*bytes, (*earliest, ended));
        }
        let rest = arrived.as_ref().map_or(0, |it| it.bytes - it.arrived) as u64;
        self.hosts[to].arrived_bytes += rest;
        self.hosts[to].arrived_from_storage += if source == Source::Storage { rest } else { 0 };
        if let Some(stream) = self.streams.get_mut(&number).filter(|_| arrived.is_some()) {
            stream.front_since = now;
        }
        if let Some(Outcome::BadSource(failure)) = arrived.as_ref().map(|flight| &flight.outcome) {
            self.hosts[to].copies[model].failures_seen.push((failure.clone(), now));
        }
        if let (Some(flight), Source::Lender(by), true) = (&arrived, source, is_inquiry) {
            let chunk = if let Cargo::Chunk(chunk) = flight.cargo { Some(chunk) } else { None };
            let can_read = flight.outcome == Outcome::Landed;
            if chunk.is_some() || !can_read {
                return self.tell(to, model, Event::Inquired(by, chunk, can_read));
            }
        }
        match arrived.map(|flight| (flight.cargo, flight.outcome)) {
            Some((Cargo::Chunk(chunk), outcome)) => {
                self.hosts[to].copies[model].coming.remove(chunk);
                let (len, way) = (self.manifests[model].chunk(chunk).len, self.way(to, source));
                self.hosts[to].meter.end_fetch(len, way, outcome == Outcome::Landed, now);
                if let Some(cache) = &mut self.hosts[to].cache {
                    cache.close_slot(model, chunk, outcome == Outcome::Landed);
                }
                if outcome == Outcome::Landed {
                    self.land(to, model, chunk);
                }
                self.tell(to, model, Event::Fetched(source, chunk, outcome));
            }
            Some((Cargo::Manifest, Outcome::Landed)) => {
                let both = std::mem::take(&mut self.transfer(to, model).manifest_streams);
                both.into_iter().flatten().for_each(|number| drop(self.drop_stream(number)));
                self.hosts[to].copies[model].has_manifest = true;
                self.restock(to, model);
            }
            Some((Cargo::Manifest, Outcome::BadSource(failure))) => {
                self.tell(to, model, Event::ManifestFailed(source, Some(failure)))
            }
            Some((Cargo::Manifest, _)) => self.tell(to, model, Event::ManifestFailed(source, None)),
            None => {}
        }
    }

    /// Counts what has come of the first chunk on each of the host's streams.
    pub(super) fn count_arrivals(&mut self, host: HostId) {
        let transfers = self.hosts[host].copies.iter().filter_map(|copy| copy.transfer.as_ref());
        let (mut bytes, mut from_storage) = (0, 0);
        for number in transfers.flat_map(|transfer| transfer.streams.values()) {
            let stream = &self.streams[number];
            let Some(flight) = stream.flying.front().filter(|_| self.is_path_open(stream)) else { continue };
            let unsent =
                |it: &Option<Passage>| it.as_ref().map_or(0, |it| self.network.unsent(it, self.agenda.now));
            // A lender sends nothing until it has read it all.
            let is_reading = stream.from.is_some() && unsent(&flight.read) > 0;
            let through =
                if is_reading { 0 } else { flight.bytes - unsent(&flight.read).max(unsent(&flight.hop)) };
            if let Some(flight) = self.streams.get_mut(number).and_then(|stream| stream.flying.front_mut()) {
                bytes += through.saturating_sub(flight.arrived);
                from_storage += if flight.hop.is_none() { through.saturating_sub(flight.arrived) } else { 0 };
                flight.arrived = flight.arrived.max(through);
            }
        }
        self.hosts[host].arrived_bytes += bytes as u64;
        self.hosts[host].arrived_from_storage += from_storage as u64;
    }

    /// The bytes of the reads that the host is making for others.
    pub(super) fn count_lending(&mut self, host: HostId) -> u64 {
        self.hosts[host].lent_streams.retain(|number| self.streams.contains_key(number));
        let flights = self.hosts[host].lent_streams.iter().flat_map(|number| &self.streams[number].flying);
        let is_unread = |it: &Passage| self.network.unsent(it, self.agenda.now) > 0;
        flights.filter(|it| it.read.as_ref().is_some_and(is_unread)).map(|it| it.bytes as u64).sum()
    }

    /// The bytes of chunks that have ever come to the host from storage.
    pub(super) fn count_read(&self, host: HostId) -> u64 {
        let transfers = self.hosts[host].copies.iter().filter_map(|copy| copy.transfer.as_ref());
        let own = transfers.filter_map(|it| it.streams.get(&key_of(Source::Storage)));
        let flights = own.chain(&self.hosts[host].lent_streams).flat_map(|it| &self.streams[it].flying);
        let reads = flights.filter(|it| it.cargo != Cargo::Manifest).filter_map(|it| it.read.as_ref());
        let unread: usize = reads.map(|it| self.network.unsent(it, self.agenda.now)).sum();
        self.hosts[host].read_bytes.saturating_sub(unread as u64)
    }

    /// How many streams it is making reads on, for others.
    pub fn borrowers(&self, lender: HostId) -> usize {
        let streams = self.hosts[lender].lent_streams.iter().filter_map(|number| self.streams.get(number));
        streams.filter(|stream| !stream.flying.is_empty()).count()
    }

    fn add_stream(&mut self, to: HostId, model: ModelId, source: Source) -> u64 {
        let ((reads_storage, from), number) = (key_of(source), self.next_number());
        let stream = Stream {
            to,
            model,
            from,
            from_life: from.map_or(0, |from| self.hosts[from].life),
            reads_storage,
            source,
            unanswered: BTreeMap::new(),
            ungranted: BTreeSet::new(),
            refused: BTreeSet::new(),
            waiting: VecDeque::new(),
            flying: VecDeque::new(),
            stalled_since: None,
            front_since: Time::ZERO,
            is_scheduled: false,
            is_inquiry: false,
        };
        self.streams.insert(number, stream);
        number
    }

    /// Gives back what it had yet to send, to the links and to the accounts. All that it carried has failed.
    pub(super) fn drop_stream(&mut self, number: u64) -> Option<Stream> {
        let (now, mut stream) = (self.agenda.now, self.streams.remove(&number)?);
        let rack = self.network.rack_of[stream.to];
        let is_remote = stream.from.is_some_and(|from| self.network.rack_of[from] != rack);
        let sites: Vec<_> = self.sites_entered(&stream).collect();
        for flight in &mut stream.flying {
            let Flight { cargo, read, hop, bytes, .. } =
                std::mem::replace(flight, Flight::failed(flight.cargo, now));
            let (reader, was_read) = (stream.from.unwrap_or(stream.to), read.is_some());
            let got = read.as_ref().map_or(0, |it| bytes.saturating_sub(self.network.unsent(it, now))) as u64;
            let [unread, unsent] =
                [read, hop].map(|it| it.map_or(0, |it| self.network.refund(it, now) as u64));
            // The accounts are in raw bytes.
            let unsent = ((unsent as f64 / self.scenario.coded_size) as u64).min(bytes as u64);
            // A lender cannot have passed on what it had not read.
            let unreceived = unread.max(unsent);
            self.received_bytes -= unreceived;
            if let Cargo::Chunk(chunk) = cargo {
                if was_read {
                    self.hosts[reader].read_bytes =
                        self.hosts[reader].read_bytes.saturating_sub(bytes as u64 - got);
                    self.check_cancelled((stream.to, reader), (stream.model, chunk), got);
                }
                self.accounts[stream.model].read_bytes -= unread;
                self.uplink_bytes[rack] -= if is_remote { unreceived } else { unread };
                sites.iter().for_each(|&site| self.site_bytes[site] -= unreceived);
            }
        }
        stream.waiting.extend(std::mem::take(&mut stream.unanswered).into_keys().map(Cargo::Chunk));
        stream.flying.extend(stream.waiting.drain(..).map(|cargo| Flight::failed(cargo, now)));
        Some(stream)
    }

    /// Fails all that it carries, at once. The next fetch gets a new stream.
    fn break_stream(&mut self, number: u64) {
        let Some(old) = self.drop_stream(number) else { return };
        let new = self.add_stream(old.to, old.model, old.source);
        (self.stream(new).flying, self.stream(new).is_inquiry) = (old.flying, old.is_inquiry);
        let transfer = self.transfer(old.to, old.model);
        let names = transfer.streams.values_mut().chain(transfer.manifest_streams.iter_mut().flatten());
        names.filter(|name| **name == number).for_each(|name| *name = new);
        self.launch(new);
    }

    /// Sends what there is room for, and makes sure that the stream is looked at again.
    fn launch(&mut self, number: u64) {
        loop {
            let stream = &self.streams[&number];
            let fleet = &self.scenario.fleet;
            let is_far_off = |flight| self.due(flight) > self.agenda.now + BUFFER.max(fleet.queue * 2);
            let fills_window =
                || stream.flying.iter().map(|it| it.bytes).sum::<usize>() >= fleet.window_bytes;
            let is_full = || {
                (stream.flying.len() >= QUEUED && fills_window())
                    || stream.flying.back().is_some_and(is_far_off)
            };
            let is_awake = stream.from.is_none_or(|from| self.hosts[from].pauses == 0);
            let is_granted = |it: &Cargo| !matches!(it, Cargo::Chunk(it) if stream.ungranted.contains(it));
            if !stream.waiting.front().is_some_and(is_granted)
                || is_full()
                || !is_awake
                || !self.is_path_open(stream)
            {
                break;
            }
            let life = stream.from.map_or(0, |from| self.hosts[from].life);
            let stream = self.stream(number);
            let was_reset =
                std::mem::replace(&mut stream.from_life, life) != life && !stream.flying.is_empty();
            if was_reset {
                return self.break_stream(number);
            }
            let Some(cargo) = stream.waiting.pop_front() else { break };
            let flight = self.serve(number, cargo);
            let since = self.agenda.now;
            let stream = self.stream(number);
            stream.front_since = if stream.flying.is_empty() { since } else { stream.front_since };
            stream.flying.push_back(flight);
        }
        self.schedule_poll(number);
    }

    fn schedule_poll(&mut self, number: u64) {
        let (now, stream) = (self.agenda.now, &self.streams[&number]);
        if !stream.is_scheduled && stream.flying.len() + stream.waiting.len() > 0 {
            let due = stream.flying.front().map(|flight| self.due(flight));
            let due = due.filter(|&due| due > now || stream.stalled_since.is_none()).unwrap_or(now + RETRY);
            self.agenda.at(due.min(now + RECHECK), Due::Agent(stream.to, Task::Stream(number)));
            self.stream(number).is_scheduled = true;
        }
    }

    /// When it will have landed, as its links stand.
    fn due(&self, flight: &Flight) -> Time {
        let (fleet, mut due) = (&self.scenario.fleet, flight.earliest);
        if let Some(read) = &flight.read {
            due = self.network.due(read) + fleet.storage_latency;
        }
        if let Some(hop) = &flight.hop {
            let relay = f64::from(flight.read.is_some()) * flight.bytes as f64 / fleet.link;
            due = self.network.due(hop).max(due + Time::from_secs_f64(relay)) + flight.round_trip;
        }
        due + Time::from_secs_f64(flight.bytes as f64 / HASHING)
    }

    fn serve(&mut self, number: u64, cargo: Cargo) -> Flight {
        let stream = self.stream(number);
        let is_barred =
            matches!(cargo, Cargo::Chunk(it) if stream.ungranted.remove(&it) | stream.refused.remove(&it));
        let Stream { to, model, from, reads_storage, is_inquiry, .. } = *stream;
        let (fleet, now, manifest) = (&self.scenario.fleet, self.agenda.now, &self.manifests[model]);
        let (bytes, chunk) = match cargo {
            Cargo::Manifest => (manifest.chunk_count() as usize * 32 + manifest.files().len() * 24, None),
            Cargo::Chunk(chunk) => (manifest.chunk(chunk).len as usize, Some(chunk)),
        };
        let reader = from.unwrap_or(to);
        let copy = &self.hosts[reader].copies[model];
        let is_patient = !self.hosts[to].copies[model].failures_seen.is_empty();
        let refuses = from.is_some()
            && chunk.is_some()
            && copy.asked.is_some()
            && (copy.is_admitted || !copy.has_manifest)
            && !is_patient;
        let is_wanted = is_inquiry
            && copy.asked.is_some()
            && chunk.is_none_or(|it| copy.parts.iter().any(|part| part.contains(it)));
        let memory = if is_wanted { Node::INQUIRY * 2 } else { Node::PROOF };
        let has_failed =
            [None, chunk].iter().filter_map(|it| copy.refused.get(it)).any(|&at| now < at + memory);
        let is_coming = is_wanted && chunk.is_none_or(|it| copy.coming.contains(it));
        let refuses = refuses || is_barred || (is_inquiry && (has_failed || is_coming));
        let holds_it =
            chunk.map_or(is_inquiry && copy.has_manifest, |it| is_patient && copy.have.contains(it));
        let reads_storage = reads_storage && !(from.is_some() && holds_it);
        let is_there = if reads_storage {
            !refuses
        } else {
            chunk.map_or(copy.has_manifest, |chunk| copy.have.contains(chunk))
        };
        let errors = self.share_of(reader, |f| if let Fault::StorageErrors(share) = f { share } else { 0.0 });
        let is_able = is_there && self.hosts[reader].is_running;
        let is_stuck =
            reads_storage && chunk.is_some_and(|it| self.has_fault(reader, |f| f == Fault::ChunkErrors(it)));
        if !is_able || (reads_storage && self.rng.f64() < errors) || is_stuck {
            if let Some((lender, chunk)) = from.zip(chunk).filter(|_| is_able) {
                self.agenda
                    .after(Time::ZERO, Due::Agent(lender, Task::Lent { model, chunk, is_refused: true }));
            }
            return Flight::failed(
                cargo,
                now + if is_stuck { fleet.storage_latency } else { fleet.latency * 2 },
            );
        }

        let failure = self.storage_failure(reader, chunk).filter(|_| reads_storage);
        if let Some(failure) = &failure {
            let what = chunk.filter(|_| matches!(failure, Failure::BadSource(..)));
            self.hosts[reader].copies[model].refused.insert(what, now);
        }
        let mut outcome = match (&failure, from) {
            (None, _) => Outcome::Landed,
            (Some(failure), None) => Outcome::BadSource(failure.clone()),
            (Some(failure), Some(lender)) => {
                let task =
                    Task::LendingFailed(model, chunk.filter(|_| matches!(failure, Failure::BadSource(..))));
                self.agenda.after(fleet.storage_latency, Due::Agent(lender, task));
                Outcome::Failed
            }
        };
        if let Some(Failure::UnknownVersion(_)) = failure {
            return Flight { outcome, ..Flight::failed(cargo, now + fleet.storage_latency) };
        }

        let payload = if chunk.is_some() { Payload::Chunk(bytes) } else { Payload::Message(bytes) };
        let (mut read, mut hop) = (None, None);
        let is_sent = failure.is_none() && !(is_inquiry && chunk.is_some());
        if let Some(from) = from.filter(|_| chunk.is_some() && is_sent) {
            self.hosts[from].meter.serve(manifest.digest(), addr_of(to), bytes as u32, now);
        }
        if let Some((lender, chunk)) = from.zip(chunk).filter(|_| reads_storage) {
            self.hosts[lender].lent_streams.insert(number);
            self.agenda.after(Time::ZERO, Due::Agent(lender, Task::Lent { model, chunk, is_refused: false }));
        }
        if reads_storage {
            read = Some(self.network.carry_from_storage(reader, payload, now));
            if let Some(chunk) = chunk {
                self.check_read(to, reader, model, chunk);
                self.count_readers(number, reader);
                self.report.reads.entry(model).or_default().push((now, bytes));
                self.hosts[reader].read_bytes += bytes as u64;
                self.hosts[reader].read_storage_at = Some(now);
                let rack = self.network.rack_of[to];
                self.uplink_bytes[rack] += bytes as u64 * u64::from(self.network.rack_of[reader] == rack);
            }
        }
        if let Some(from) = from.filter(|_| is_sent) {
            let coded =
                chunk.map(|_| Payload::Chunk((bytes as f64 * self.scenario.coded_size).ceil() as usize));
            hop = Some(self.network.carry(from, to, coded.unwrap_or(payload), now));
            self.hosts[from].sent_bytes += bytes as u64;
            if self.network.rack_of[from] != self.network.rack_of[to] && chunk.is_some() {
                self.uplink_bytes[self.network.rack_of[to]] += bytes as u64;
            } else if chunk.is_some() {
                *self.hosts[to].bytes_from_mates.entry(from).or_default() += bytes as u64;
            }
            if self.rng.f64()
                < self.share_of(from, |f| if let Fault::Corrupt(share) = f { share } else { 0.0 })
            {
                outcome = Outcome::Corrupt;
            }
        }
        self.received_bytes += bytes as u64;
        for site in self.sites_entered(&self.streams[&number]).filter(|_| chunk.is_some()) {
            self.site_bytes[site] += bytes as u64;
        }
        let round_trip = self.network.latency(reader, to) * 2;
        Flight { cargo, outcome, read, hop, bytes, arrived: 0, earliest: now, round_trip }
    }

    /// `newest` is beginning a read on that stream.
    fn count_readers(&mut self, number: u64, newest: HostId) {
        let is_reading = |flight: &Flight| match (flight.cargo, &flight.read) {
            (Cargo::Chunk(_), Some(read)) => self.network.unsent(read, self.agenda.now) > 0,
            _ => false,
        };
        if self.streams[&number].flying.iter().any(is_reading) {
            return;
        }
        let busy = self.streams.values().filter(|it| it.reads_storage && it.flying.iter().any(is_reading));
        let readers: BTreeSet<_> = busy.map(|it| it.from.unwrap_or(it.to)).chain([newest]).collect();
        self.report.peak_readers = self.report.peak_readers.max(readers.len());
    }

    /// What a lender reads for another site is not counted against its own.
    fn sites_entered(&self, stream: &Stream) -> impl Iterator<Item = usize> + use<'a> {
        let from = stream.from.filter(|_| !stream.reads_storage).map(|from| self.network.rack_of[from]);
        self.scenario.fleet.sites.entered(from, self.network.rack_of[stream.to])
    }

    fn is_path_open(&self, stream: &Stream) -> bool {
        stream.from.is_none_or(|from| self.network.connects(stream.to, from) && !self.is_powerless(from))
            && (!stream.reads_storage || self.reaches_storage(stream.from.unwrap_or(stream.to)))
    }

    fn stream(&mut self, number: u64) -> &mut Stream {
        self.streams.get_mut(&number).expect("a transfer's streams last as long as it does")
    }
}
