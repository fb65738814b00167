//! A version whose manifest we have: what we hold of it, and the fetching of the rest.

use std::{cell::Cell, sync::Arc};

use chainload_model::{ChunkId, ChunkSet, Manifest};

use super::{backstop::Backstop, deadline::Deadline, head::Head};
use crate::{
    Addr, Budget, Failure, Note, Outcome, Proof, Source, Time, Traffic,
    health::{Crawl, SLOW, StallDetector, TRICKLE},
    lot, ms,
    talk::{Lines, LinkStats, Message, Plan},
    timing::{BEAT, DEAD, IDLE_BEAT, PROOF, STALL, STUCK},
    transfer::{Downloader, Needs, QUICKER, Upstream, Window},
};

/// A head reads storage only while its chain has less than this waiting for it. So a slow node
/// stops being a head by itself, and few chunks ever exist on one node alone. Early loads read on regardless,
/// since every engine in the fleet would stop at a chunk that was granted and left unread.
const READ_AHEAD: Time = ms(400);
/// Or this many chunks: the second if they have [far to go](crate::talk::Permit::has_far_to_go). A sound ring keeps a dozen
/// waiting at some links, and a head that gave way to those would read the last of its grant too late for it to get round.
const READ_AHEAD_CHUNKS: (f64, f64) = (4.0, 16.0);
/// A head that is short of CPU also waits if its chain has one part in this many of the load for it.
const READ_AHEAD_SHARE: u32 = 128;
/// Under a cap on sending, nobody is judged in less time than so many chunks take.
const CHUNKS_AT_CAP: f64 = 4.0;
/// Of the cap on storage, for all who borrow with no grant together.
const UNBIDDEN_SHARE: f64 = 0.2;
/// It is divided among no more. Most agents borrow nothing, and one that does would otherwise take hours in a large fleet.
const MAX_SHARERS: usize = 8;
/// Each of them still gets its chunk a minute.
const LONGEST_UNBIDDEN: Time = ms(40_000);

pub struct Load {
    pub needs: Needs,
    /// See [`Inventory::parts`](crate::Inventory::parts).
    pub parts: Vec<ChunkSet>,
    pub downloader: Downloader,
    pub head: Head,
    pub is_running: bool,
    /// The planner has found that our link has fallen, and no other.
    is_condemned: bool,
    pub stall_detector: StallDetector,
    pub backstop: Backstop,
    pub deadline: Deadline,
    /// Bytes a second that we received while two sources both had more for us. That is our own link's limit.
    ceiling: Option<f64>,
    budget: Option<Budget>,
    /// When our share of its cap next covers a read that no planner has granted, and so none has paid for.
    paid_until: Time,
    /// The bytes of such reads, which the planners have yet to hear.
    pub unpaid: u32,
}

impl Load {
    pub fn new(manifest: Arc<Manifest>, now: Time) -> Self {
        let (needs, stall_detector) = (Needs::new(manifest), StallDetector::new(now));
        Self {
            needs,
            parts: Vec::new(),
            downloader: Downloader::default(),
            head: Head::default(),
            is_running: false,
            is_condemned: false,
            stall_detector,
            backstop: Backstop::new(now),
            deadline: Deadline::new(now),
            ceiling: None,
            budget: None,
            paid_until: Time::ZERO,
            unpaid: 0,
        }
    }

    pub fn restock(&mut self, have: ChunkSet, should_run: bool, lines: &mut Lines) {
        let in_flight = self.windows().flat_map(Window::chunks).map(|(chunk, _)| chunk).collect();
        let needs = &mut self.needs;
        needs.have = have;
        needs.wanted = needs.part.select(ChunkSet::all(needs.manifest.chunk_count())).without(&needs.have);
        needs.wanted.remove_all(&in_flight);
        [&mut needs.have, &mut needs.wanted].into_iter().for_each(ChunkSet::prepare_for_churn);
        self.stall_detector = StallDetector::new(lines.now);
        if !self.is_running {
            // One that is only late is healthy. To put off its first files would cost it more than its lateness costs others.
            if !self.needs.have.is_empty() {
                self.downloader.handle_setback(lines.now);
            }
            (self.backstop, self.deadline) = (Backstop::new(lines.now), Deadline::new(lines.now));
        }
        self.stop(lines);
        self.downloader.review(&self.needs);
        self.is_running = should_run && !self.needs.is_complete();
    }

    pub fn follow(&mut self, plan: &Plan, lines: &mut Lines) {
        if self.is_running {
            self.downloader.set_feeds(&plan.feeds, &plan.imports, &self.needs, lines);
            self.head.set_permit(plan.permit.clone());
            self.head.set_lender_peaks(&plan.lender_peaks);
            self.head.set_outpaced(&plan.outpaced, lines.me);
            // If our own link has fallen too, nothing would come any sooner.
            let fallen = if plan.fallen.contains(&lines.me) { &[] } else { &plan.fallen[..] };
            self.is_condemned = plan.fallen == [lines.me];
            self.downloader.set_fallen(fallen);
            // A slow lender is better than none.
            if !self.head.only_borrows {
                self.head.abort_borrowing(|lender| fallen.contains(&lender), lines);
            }
        }
    }

    /// Learns which chunks of our lane are in the domain already.
    pub fn cover(&mut self, chunks: ChunkSet, replace: bool) {
        if replace {
            self.needs.covered = chunks;
            self.downloader.review(&self.needs);
        } else {
            self.needs.covered.add_all(&chunks);
            self.downloader.cover(&chunks);
        }
    }

    /// Fetches in flight still land, so that a cancelled load wastes no storage read.
    pub fn stop(&mut self, lines: &mut Lines) {
        (self.is_running, self.ceiling) = (false, None);
        self.downloader.set_feeds(&[], &[], &self.needs, lines);
        self.head.stop();
    }

    pub fn check_own(&mut self, chunk: ChunkId, lines: &mut Lines) {
        if self.head.check_own(chunk, &mut self.needs, lines) {
            self.downloader.withdraw(chunk);
        }
    }

    /// A lender beside which every upstream has always been slow. No verdict finds a link that was never any better.
    pub fn better_lender(&self) -> Option<Addr> {
        let peers =
            self.downloader.windows().filter_map(Window::fastest).min().filter(|&it| it > BEAT * 2)?;
        self.head.lender_quicker_than(peers / QUICKER)
    }

    /// With no grant. Chunks are drawn by lot, as the backstop's are.
    pub fn borrow_unbidden(&mut self, helper: Addr, only: Option<ChunkId>, agents: usize, lines: &mut Lines) {
        while self.is_running && self.paid_until <= lines.now && self.head.can_borrow(helper, lines.now) {
            let free = self.needs.wanted.without(&self.needs.restoring);
            let drawn = free.select((lot(lines.me, free.len()) % free.len().max(1)) as u32);
            let Some(chunk) = only.or(drawn).filter(|&it| free.contains(it)) else { return };
            self.read_unbidden(chunk, Source::Lender(helper), agents, lines);
        }
    }

    /// So many `agents` may be reading as we do, and grants yield only afterwards. We never take more than one reader's share of a cap.
    fn read_unbidden(&mut self, chunk: ChunkId, source: Source, agents: usize, lines: &mut Lines) {
        if let Some(Budget { readers, bytes_per_second: Some(cap) }) = self.budget {
            let len = self.needs.manifest.chunk(chunk).len;
            let among = |shares: f64| Time::from_secs_f64(f64::from(len) * shares / cap.max(1) as f64);
            let cost = among(agents.min(MAX_SHARERS) as f64 / UNBIDDEN_SHARE).min(LONGEST_UNBIDDEN);
            self.paid_until = lines.now + cost.max(among(readers.into()));
            self.unpaid = self.unpaid.saturating_add(len);
        }
        self.head.read(chunk, source, &mut self.needs, lines);
        self.head.begun.drain(..).for_each(|chunk| self.downloader.withdraw(chunk));
    }

    /// Whether a fetch is as late as a deep queue would make it. Storage may be that slow by itself.
    pub fn is_held_up(&self, now: Time) -> bool {
        let is_late = |window: &Window, by| window.oldest().is_some_and(|(_, asked)| asked + by < now);
        let for_storage = if self.downloader.windows().next().is_some() { PROOF } else { DEAD };
        self.downloader.windows().any(|window| is_late(window, IDLE_BEAT))
            || self.head.windows().any(|window| is_late(window, for_storage))
    }

    /// Whether we wait for a source that could give more than a sliver, so that little coming says something of our link.
    pub fn awaits_able_source(&self, lines: &Lines) -> bool {
        let mut sources = self.downloader.sources().chain(self.head.sources());
        sources.any(|(source, window)| match source {
            // One that has only just been asked has had no part in the last second's bytes.
            _ if window.oldest().is_none_or(|(_, asked)| lines.now < asked + IDLE_BEAT) => false,
            Source::Peer(peer) => lines.could_fill(peer) || window.fastest().is_some_and(|took| took < BEAT),
            Source::Storage | Source::Lender(_) => true,
        })
    }

    pub fn is_reading_slowly(&self, now: Time) -> bool {
        self.head.windows().filter_map(Window::oldest).any(|(_, asked)| asked + DEAD < now)
    }

    pub fn is_fetching(&self) -> bool {
        self.windows().any(|window| !window.is_empty())
    }

    pub fn handle_fetched(
        &mut self,
        (source, chunk, outcome): (Source, ChunkId, &Outcome),
        traffic: &Traffic,
        lines: &mut Lines,
    ) -> Option<Failure> {
        let mut failure = None;
        match source {
            Source::Peer(peer) => self.downloader.handle_fetched(peer, chunk, outcome, traffic, lines.now),
            _ => failure = self.head.handle_fetched((source, chunk, outcome), traffic, lines.now),
        }
        self.backstop.handle_fetched(chunk, *outcome == Outcome::Landed, lines.now);
        if *outcome == Outcome::Landed {
            self.deadline.handle_landed(Some(source), lines);
            self.land(chunk, lines);
        } else if self.needs.lacks(chunk) {
            self.needs.wanted.insert(chunk);
            self.downloader.retry(chunk, &self.needs);
        }
        if !self.is_running {
            self.stop(lines);
        }
        failure
    }

    /// From any source.
    pub fn land(&mut self, chunk: ChunkId, lines: &mut Lines) {
        self.needs.have.insert(chunk);
        self.needs.wanted.remove(chunk);
        self.downloader.withdraw(chunk);
        self.stall_detector = StallDetector::new(lines.now);
        if self.needs.is_complete() {
            self.stop(lines);
        }
    }

    /// Starts every fetch that there is room for, and returns how many chunks to ask the planner for.
    pub fn pump(&mut self, traffic: &Traffic, lines: &mut Lines) -> u32 {
        if !self.is_running {
            return 0;
        }
        self.read_if_starved(lines);
        let backlog = self.downloader.backlog(&self.needs, lines) as f64;
        let mut ask = 0;
        let least = if self.head.has_far_to_go() { READ_AHEAD_CHUNKS.1 } else { READ_AHEAD_CHUNKS.0 };
        let read_ahead = self.needs.chunks_in(READ_AHEAD, self.rate(traffic, lines.now)).max(least);
        // Each hop is then slow, and much of a small version would be on one node alone.
        let is_only_busy = traffic.is_short_of_cpu && !traffic.is_choked && !self.is_held_up(lines.now);
        let most = if is_only_busy { self.needs.size() / READ_AHEAD_SHARE } else { u32::MAX };
        let read_ahead = read_ahead.min(most.into());
        // Storage goes first: if a peer has a chunk that we were granted, it is one that cannot deliver.
        if backlog <= read_ahead || self.needs.first.is_some() || self.head.must_check() {
            ask = self.head.pump(backlog <= 1.0 && !self.outruns_lenders(), &mut self.needs, traffic, lines);
        }
        self.head.begun.drain(..).for_each(|chunk| self.downloader.withdraw(chunk));
        self.downloader.pump(&mut self.needs, traffic, lines);
        self.downloader.cannot_read = self.head.only_borrows;
        self.downloader.poll_hurry(&self.needs, lines);
        ask
    }

    pub fn tick(&mut self, traffic: &Traffic, budget: Budget, is_told_to_wait: bool, lines: &mut Lines) {
        if self.downloader.is_crawling(lines.now) {
            self.stall_detector = StallDetector::new(lines.now);
        }
        if self.is_running && self.stall_detector.should_ask_again(lines.now) {
            self.downloader.ask_again(&self.needs, lines);
        }
        self.backstop.tick(self.has_hope(is_told_to_wait, lines), lines.now);
        self.budget = Some(budget);
        // Whoever we are fetching the last chunks from might never finish.
        let has_only_fetches = self.is_running && self.needs.wanted.is_subset(&self.needs.restoring);
        if has_only_fetches
            && self.backstop.is_due(lines)
            && self.head.own_reads().0.is_empty()
            && self.may_read_unbidden(lines.now)
            && self.has_outwaited(self.head.own_failures(), lines.now)
        {
            self.downloader.abort_all(lines);
            self.head.abort_borrowing(|_| true, lines);
        }
        self.head.contest(traffic, lines);
        self.head.cancel_outpaced(lines);
        self.head.recall_overdue(self.is_running, lines);
        let ((reads, granted), none) = (self.head.own_reads(), ChunkSet::default());
        self.downloader.tick(
            (reads, if self.has_outwaited(self.head.failures(), lines.now) { granted } else { &none }),
            self.is_trickling(traffic, lines.now),
            &self.needs,
            traffic,
            lines,
        );
        let is_own_link =
            traffic.is_trickling && traffic.inflow.is_some() && !self.head.own_reads().0.is_empty();
        if is_own_link || self.head.only_borrows || self.head.own_failures() > 0 {
            self.downloader.stop_shunning(lines);
            self.backstop.stand_down();
        } else if !traffic.has_seen_jam
            && let Some(proof) = self.downloader.shun_collapsed(lines)
        {
            self.backstop.handle_proof(proof, lines);
        }
        let has_peers = self.downloader.windows().next().is_some();
        self.head.set_fallen(traffic.has_fallen || self.is_condemned, has_peers, lines);
        // The backstop would only begin them again, so it first stands aside.
        let (is_due, is_replaced) = (self.backstop.is_due(lines), Cell::new(false));
        let may_replace = !is_due || self.backstop.may_stand_aside();
        self.head.watch_late(&self.needs, lines, |read, window, lines| {
            let can_replace = may_replace && self.downloader.can_replace(read, window, &self.needs, lines);
            is_replaced.update(|it| it || can_replace);
            can_replace
        });
        if is_due && is_replaced.get() {
            self.backstop.stand_aside(lines.now);
        }

        // Peers in other domains count as one, since they may all be behind one narrow uplink.
        let peers = || self.downloader.backlogged(lines).filter(|upstream| !upstream.allowance.is_on_disk);
        let near = peers().filter(|upstream| upstream.feed.distance == 0).count();
        let sources = peers().count().min(near + 1)
            + usize::from(self.head.is_backlogged(lines) && !self.head.own_reads().0.is_empty());
        self.ceiling = self.ceiling.filter(|ceiling| traffic.speed * SLOW < *ceiling);
        if sources > 1 {
            self.ceiling = Some(traffic.speed);
        }
    }

    /// What to ask the planner for, once the load has waited too long. Due every tick.
    ///
    /// That is one chunk, and more only while our own storage proves much quicker than waiting. So a narrow uplink, which
    /// storage is behind too, costs one read. Unless it starves, a load asks only while it is one of the fleet's readers.
    pub fn poll_deadline(&mut self, traffic: &Traffic, lines: &Lines) -> Option<Message> {
        let (holder, now) = (self.downloader.slow_import(&self.needs, traffic, lines), lines.now);
        self.deadline.tick(holder.is_some(), now);
        let (reads, granted) = self.head.own_reads();
        // Under a cap, only the fleet planner's grants are paid for.
        let is_capped = self.budget.is_some_and(|it| it.bytes_per_second.is_some());
        (self.is_running && !is_capped && granted.is_disjoint(&self.needs.wanted) && self.head.can_read(now))
            .then_some(())?;
        let (speed, has_read) = (reads.speed(now), reads.fastest().is_some());
        let chunks = match holder.filter(|_| self.deadline.is_held_up(lines) && self.head.has_permit()) {
            Some(holder) => {
                let peers: f64 = self.downloader.windows().map(|window| window.speed(now)).sum();
                let is_quicker = speed > peers * f64::from(QUICKER)
                    && reads.lateness(now) * QUICKER < holder.window.lateness(now);
                (is_quicker || (!has_read && reads.is_empty())).then_some(())?;
                holder.ready.iter().chain(holder.window.chunks().map(|it| it.0)).collect()
            }
            None if self.deadline.is_starved(lines) && !self.is_fetching() => self.needs.wanted.clone(),
            None => return None,
        };
        let chunks = chunks.without(granted).without(&self.needs.restoring);
        let count = self.needs.chunks_in(BEAT * 2, speed).max(1.0) as u32;
        (!chunks.is_empty() && self.deadline.poll_ask(has_read, now))
            .then_some(Message::Overdue(chunks, count))
    }

    /// Adds what a loader knows to the agent's own link stats.
    pub fn stats(&self, own: LinkStats, traffic: &Traffic, lines: &Lines) -> LinkStats {
        let shown = self.downloader.best_speed(lines.now);
        // A new agent has seen only its mate. Until two sources have shown otherwise, its link is taken to be like that one's.
        let holders = self
            .downloader
            .backlogged(lines)
            .filter(|up| up.feed.distance == 0 && !up.has_loaded && !up.allowance.is_on_disk);
        let hoped = holders.map(|up| up.allowance.peak).fold(traffic.peaks.link, u64::max);
        let potential = self.ceiling.unwrap_or(shown.max(hoped as f64)).max(traffic.speed);
        let fallen = || self.downloader.backlogged(lines).filter(|upstream| upstream.has_fallen());
        let potential = fallen().fold(potential, |most, up| most.max(up.allowance.capacity as f64));
        // A domain that is taken for slow has all that it holds read again elsewhere, which is no cure for distance.
        let is_judged = |up: &&Upstream| up.feed.distance == 0 || !up.is_only_far(lines);
        // No disk need fill our link by itself.
        let is_short = |up: &&Upstream| !up.allowance.is_on_disk || traffic.speed < potential * SLOW;
        let awaited = fallen().last().or(self.downloader.backlogged(lines).filter(is_short).find(is_judged));
        // Far below our ceiling, the limit is no longer known to be ours.
        let is_at_ceiling = self.ceiling.is_some_and(|ceiling| traffic.speed >= ceiling * SLOW);
        // Our requests queue behind what we send.
        let is_sending_flat_out =
            traffic.sending >= potential * SLOW && traffic.sending * SLOW > traffic.receiving;
        // Peers may keep to the same cap, and then no speed shows sooner.
        let at_cap = traffic.send_cap.map(|cap| self.needs.mean_chunk_bytes() * CHUNKS_AT_CAP / cap.max(1.0));
        let at_cap = Time::from_secs_f64(at_cap.unwrap_or(0.0));
        LinkStats {
            potential: potential as u64,
            patience_ms: self.needs.patience(traffic).max(at_cap).as_millis().try_into().unwrap_or(u16::MAX),
            has_backlog: self.downloader.is_outpaced(traffic, lines)
                || lines.is_swamped()
                || (is_at_ceiling && self.downloader.backlogged(lines).count() > 1),
            has_any_backlog: awaited.is_some(),
            waiting_on: awaited
                .filter(|_| !is_at_ceiling && !is_sending_flat_out)
                // A mate that is only far away must not be taken for slow, or all that it holds is imported again.
                .filter(|upstream| {
                    upstream.feed.distance > 0
                        || upstream.has_fallen()
                        || upstream.conn.is_none_or(|conn| !lines.is_far(conn))
                })
                .map(|upstream| upstream.feed.from),
            is_trickling: self.is_trickling(traffic, lines.now),
            has_fallen: own.has_fallen
                || (traffic.has_seen_jam
                    && !traffic.may_be_sending
                    && fallen().any(|up| up.feed.distance == 0 && lines.could_fill(up.feed.from))),
            is_stalled: fallen().any(|upstream| upstream.feed.distance == 0),
            is_import_stalled: fallen().any(|upstream| upstream.feed.distance > 0),
            ..own
        }
    }

    /// If faulty upstreams have stopped us, whether any of them is in our own domain, and what it has done.
    pub fn poll_stuck(&mut self, lines: &Lines) -> Option<(bool, Proof)> {
        let waited = lines.waited_for_answer(self.stall_detector.progressed());
        // One that is still heard, and has spoilt nothing, may only be behind a queue.
        let is_plain = |up: &Upstream| up.is_spoiling() || lines.silence(up.feed.from).is_some();
        let culprits = self.downloader.culprits(lines);
        let culprits = culprits.filter(|up| waited > if is_plain(up) { STUCK } else { STUCK * 2 });
        let proven = culprits.filter_map(|up| Some((up.feed.distance == 0, up.failure(lines)?)));
        let worst = proven.max_by_key(|&(in_domain, _)| in_domain)?;
        self.stall_detector = StallDetector::new(lines.now);
        Some(worst)
    }

    pub fn rate(&self, traffic: &Traffic, now: Time) -> f64 {
        self.windows().map(|window| window.rate(traffic.memory, now)).sum()
    }

    pub fn crawl(&self, traffic: &Traffic, lines: &Lines) -> Option<Crawl> {
        let inflow = traffic.inflow.filter(|_| !lines.is_lagging())?;
        let sources = self.downloader.sources().chain(self.head.sources());
        let fetches =
            sources.filter_map(|(source, window)| Some((window.oldest()?.1, source, window.bytes())));
        let (asked, source, bytes) = fetches.min_by_key(|&(asked, ..)| asked)?;
        let waited = Some(lines.waited(asked)).filter(|&waited| waited >= DEAD)?;
        // If all that is coming is from one lender, it has read what it is sending, and is as any peer.
        let is_sending = traffic.steady_inflow.is_some() && bytes >= traffic.in_flight as f64;
        let source = match source {
            Source::Lender(lender) if is_sending => Source::Peer(lender),
            other => other,
        };
        // A link that has moved away has the same round trips as a full one, and TCP may get as little through it.
        let unbroken =
            traffic.steady_inflow.filter(|_| !traffic.has_paused && !self.downloader.is_any_cleared(traffic));
        let (through, rate) = match source {
            Source::Peer(peer) => (peer, unbroken),
            Source::Storage => (lines.me, None),
            // We cannot see a chunk reach its lender, so this is too much already, and needs no margin.
            Source::Lender(lender) => (lender, Some((inflow + bytes / waited.as_secs_f64()) / 2.0)),
        };
        // Each end may be why little comes, and then that says nothing of the other.
        let rate = rate.filter(|_| !lines.is_swamped());
        // So may what we read for others, which we cannot see arrive. Our link is then not said to trickle.
        let own = unbroken.filter(|_| traffic.is_trickling && self.awaits_able_source(lines));
        let [rate, inflow] = [rate, own].map(|rate| rate.map(|rate| rate as u64));
        Some(Crawl {
            through,
            is_lent: matches!(source, Source::Lender(_)),
            seconds: waited.as_secs().min(u8::MAX.into()) as u8,
            rate,
            inflow,
            peak: traffic.peaks.link,
        })
    }

    /// Whether each lender has taken seconds over one chunk, and longer than our own reads need for all that is left.
    fn outruns_lenders(&self) -> bool {
        let is_able = !self.head.only_borrows && self.head.own_failures() == 0;
        let Some(own) = self.head.own_reads().0.fastest().filter(|_| is_able) else { return false };
        let rest = own.saturating_mul(self.needs.left()).max(STALL);
        self.head.sources().all(|(source, window)| source == Source::Storage || window.fastest() > Some(rest))
    }

    /// Whether a chunk is on its way, or all who are to feed us answer and have done nothing wrong. After a failure
    /// that shows little, since they may be waiting in vain too.
    fn has_hope(&self, is_told_to_wait: bool, lines: &Lines) -> bool {
        // Nobody else wants what we do, and storage is at work on others.
        let awaits_turn = is_told_to_wait && self.downloader.windows().next().is_none();
        let now = lines.now;
        self.head.windows().any(|window| !window.is_empty())
            || (is_told_to_wait && self.has_cap())
            || self.downloader.is_crawling(now)
            || ((awaits_turn || self.downloader.is_sound(lines)) && lines.any_failure().is_none())
    }

    /// Whether a fetch is late enough to be given up for reads that have failed so often in a row.
    /// Each failure buys it more time, or one that is merely slow would never get to finish.
    fn has_outwaited(&self, failures: u32, now: Time) -> bool {
        let patience = STALL * ((1 << failures.min(6)) - 1);
        let others = self.downloader.sources().chain(self.head.sources());
        let oldest =
            others.filter(|(source, _)| *source != Source::Storage).filter_map(|(_, it)| it.oldest());
        oldest.map(|(_, asked)| asked + patience).min().is_none_or(|due| due <= now)
    }

    fn may_read_unbidden(&self, now: Time) -> bool {
        self.paid_until <= now && self.head.can_read(now)
    }

    pub fn has_cap(&self) -> bool {
        self.budget.is_some_and(|it| it.bytes_per_second.is_some())
    }

    /// Chunks are drawn by lot, so that nodes which starve together read different ones.
    fn read_if_starved(&mut self, lines: &mut Lines) {
        while self.backstop.is_due(lines) && self.may_read_unbidden(lines.now) {
            let free = self.needs.wanted.without(&self.needs.restoring);
            let Some(chunk) = free.select((lot(lines.me, free.len()) % free.len().max(1)) as u32) else {
                return;
            };
            if self.backstop.handle_read(chunk, lines.now) {
                lines.note(Note::Starved);
            }
            self.read_unbidden(chunk, Source::Storage, 0, lines);
        }
    }

    /// A node with no peak rate may still have seen one upstream do far better than all of them together.
    fn is_trickling(&self, traffic: &Traffic, now: Time) -> bool {
        let is_alone = self.windows().map(Window::bytes).sum::<f64>() >= traffic.in_flight as f64;
        traffic.is_trickling || (is_alone && traffic.speed < self.downloader.best_speed(now) * TRICKLE)
    }

    fn windows(&self) -> impl Iterator<Item = &Window> {
        self.downloader.windows().chain(self.head.windows())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Addr,
        talk::{Feed, Lack, Message, Offer},
        transfer::Allowance,
    };

    /// Whether a chunk that a lender has taken seconds over may still be on its way to that lender.
    fn may_be_unread(inflow: f64, in_flight: u64) -> bool {
        let addr = |host| Addr::from(([10, 0, 0, host], 1));
        let (needs, mut lines) = (Needs::of_chunks(2), Lines::new(addr(0), Time::ZERO));
        let mut load = Load::new(needs.manifest, Time::ZERO);
        load.restock(ChunkSet::default(), true, &mut lines);
        load.head.read(0, Source::Lender(addr(1)), &mut load.needs, &mut lines);
        (1..=60).for_each(|tick| _ = lines.advance(crate::Node::TICK * tick));
        let (inflow, steady_inflow) = (Some(inflow), Some(inflow).filter(|&rate| rate > 0.0));
        load.crawl(&Traffic { inflow, steady_inflow, in_flight, ..Traffic::default() }, &lines)
            .unwrap()
            .is_lent
    }

    #[test]
    fn little_coming_in_counts_only_while_the_link_trickles() {
        let (needs, mut lines) = (Needs::of_chunks(2), Lines::new(([10, 0, 0, 1], 1).into(), Time::ZERO));
        let mut load = Load::new(needs.manifest, Time::ZERO);
        load.restock(ChunkSet::default(), true, &mut lines);
        load.head.read(0, Source::Storage, &mut load.needs, &mut lines);
        (1..=60).for_each(|tick| _ = lines.advance(crate::Node::TICK * tick));
        let traffic = Traffic { inflow: Some(100.0), steady_inflow: Some(100.0), ..Traffic::default() };
        let inflow = |is_trickling| load.crawl(&Traffic { is_trickling, ..traffic.clone() }, &lines)?.inflow;
        assert_eq!([true, false].map(inflow), [Some(100), None]);
    }

    #[test]
    fn a_lender_whose_bytes_are_coming_is_judged_as_any_peer() {
        assert!(!may_be_unread(100.0, 1024));
        assert!(may_be_unread(0.0, 1024), "nothing comes");
        assert!(may_be_unread(100.0, 2048), "what comes may be another's");
    }

    #[test]
    fn an_early_load_that_is_a_little_behind_gives_way_if_it_has_resumed_and_not_if_it_is_only_late() {
        let keeps_its_order = |held: u32| {
            let addr = |host| Addr::from(([10, 0, 0, host], 1));
            let (mut load, mut lines) =
                (Load::new(Needs::of_chunks(100).manifest, Time::ZERO), Lines::new(addr(0), Time::ZERO));
            load.needs.first = Some(ChunkSet::default());
            load.restock(ChunkSet::all(held), true, &mut lines);
            load.follow(&Plan { feeds: vec![Feed::in_ring(addr(1), 0)], ..Plan::default() }, &mut lines);
            let conn = load.downloader.first_conn();
            let all = Offer { chunks: ChunkSet::all(100), left: None, allowance: Allowance::ALL };
            load.downloader.handle_message(conn, Some(Message::Offer(all)), &load.needs, &mut lines);
            let lack = Lack { left: 85, chunks: (15..100).collect() };
            load.downloader.handle_hurry(conn, vec![lack], &load.needs, lines.now);
            load.pump(&Traffic::default(), &mut lines);
            !load.needs.wanted.contains(held)
        };
        assert_eq!([0, 1].map(keeps_its_order), [true, false]);
    }

    #[test]
    fn what_a_restock_brings_is_not_fetched_from_an_upstream_that_is_late() {
        let addr = |host| Addr::from(([10, 0, 0, host], 1));
        let (needs, mut lines) = (Needs::of_chunks(100), Lines::new(addr(0), Time::ZERO));
        let (mut load, traffic) = (Load::new(needs.manifest, Time::ZERO), Traffic::default());
        let plan = Plan { feeds: vec![Feed::in_ring(addr(1), 0)], ..Plan::default() };
        load.restock(ChunkSet::default(), true, &mut lines);
        load.follow(&plan, &mut lines);
        let conn = load.downloader.first_conn();
        let all = Offer { chunks: ChunkSet::all(100), left: None, allowance: Allowance::ALL };
        load.downloader.handle_message(conn, Some(Message::Offer(all)), &load.needs, &mut lines);
        load.pump(&traffic, &mut lines);
        let asked = ChunkSet::all(100).without(&load.needs.wanted);
        (1..=6).for_each(|step| _ = lines.advance(ms(100) * step));
        load.restock(load.needs.wanted.iter().take(50).collect(), true, &mut lines);
        load.follow(&plan, &mut lines);
        for chunk in asked.iter() {
            load.handle_fetched((Source::Peer(addr(1)), chunk, &Outcome::Landed), &traffic, &mut lines);
        }
        load.pump(&traffic, &mut lines);
        assert!(load.is_fetching());
    }
}
