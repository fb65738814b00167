//! The part of a node that holds, fetches and relays chunks, under its domain planner's advice.

mod backstop;
mod blame;
mod canvass;
mod commands;
mod deadline;
mod gauge;
mod head;
mod lending;
mod link;
mod load;
mod lone;
mod manifest_fetcher;
mod read_meter;
mod refusal;
mod self_test;
mod state;

use std::mem;

use chainload_model::{ChunkId, ChunkSet};

pub use self::head::Recall;
pub use self::lone::Lone;
use self::{
    blame::OwnBlame,
    canvass::Canvass,
    gauge::Gauge,
    load::Load,
    manifest_fetcher::ManifestFetcher,
    read_meter::{ReadMeter, Reads},
    self_test::SelfTest,
};
use crate::{
    Addr, Budget, Directory, Inventory, Level, Outcome, Proof, Source, Time, Traffic, Want,
    health::{Complaints, Crawl, FALLEN},
    talk::{Command, ConnId, Follower, FollowerState, Lines, LinkStats, Message, Plan, ReadRate, Report},
    timing::{BEAT, IDLE_BEAT, PENALTY},
    transfer::Uploader,
};

#[derive(Default)]
pub struct Member {
    pub follower: Follower,
    /// Summoned, and not yet dismissed.
    pub is_enlisted: bool,
    /// Since then it has wanted the version, been summoned for the fleet, or lost a planner who may have been.
    pub is_sought: bool,
    /// A fleet planner may know it as its domain's planner.
    pub has_planned: bool,
    /// Chunks that we have asked our planner to let us read for another domain.
    errands: ChunkSet,
    /// Some plan has had us fetch from another domain.
    was_fed: bool,
    want: Want,
    since: Option<u64>,
    traffic: Traffic,
    /// What this agent has ever read from storage, for itself or for others.
    spent: ChunkSet,
    /// Those of them that storage refused.
    unread: ChunkSet,
    /// Reads that are about to fail, after some of their bytes have come.
    pub broken_off: ChunkSet,
    load: Option<Load>,
    uploader: Uploader,
    plan: Plan,
    manifest_fetcher: ManifestFetcher,
    /// Until the backstop has counted it, or a chunk has landed.
    manifest_took: Time,
    /// Why we do not read our own storage, for ourselves or for others. Each new load tries it again.
    blame: Option<OwnBlame>,
    /// Until then, a new load's try of our storage gives others no hope, since storage has lately refused one.
    doubted_until: Time,
    /// The last chunk that we were asked to check. A lender takes turns until it has failed on that one.
    checked: Option<ChunkId>,
    checked_at: Time,
    /// Another node is in the middle of a slow read, so no clock fails our load until then. Our storage is still tried.
    waits_until: Time,
    /// A node that has just got the manifest wants nothing until its load is admitted, but is about to need its own link.
    lends_from: Time,
    /// When a chunk last landed.
    gained_at: Option<Time>,
    /// We stay off duty as an importer for a while, after failing as one.
    cut_off_until: Option<(Time, Proof)>,
    complaints: Complaints,
    read_meter: ReadMeter,
    self_test: SelfTest,
    gauge: Gauge,
    pub canvass: Canvass,
    pub former_mates: Vec<Addr>,
}

impl Member {
    pub fn new(spent: ChunkSet) -> Self {
        Self { follower: Follower::new(Level::Domain), spent, ..Self::default() }
    }

    pub fn is_active(&self) -> bool {
        self.is_enlisted || self.want != Want::Nothing || self.load.as_ref().is_some_and(Load::is_fetching)
    }

    pub fn traffic(&self) -> &Traffic {
        &self.traffic
    }

    pub fn handle_traffic(&mut self, traffic: Traffic, now: Time) {
        let running = self.load.as_ref().filter(|load| load.is_running);
        self.uploader.watch(running.map(|load| load.needs.patience(&traffic)), &traffic, now);
        self.traffic = traffic;
    }

    pub fn chunk_count(&self) -> Option<u32> {
        self.load.as_ref().map(|load| load.needs.manifest.chunk_count())
    }

    pub fn handle_inventory(&mut self, inventory: Inventory, lines: &mut Lines) {
        let Inventory { is_on_disk, manifest, have, restoring, want, part, parts, first, wall_ms } =
            inventory;
        if want > self.want {
            (self.blame, self.canvass) = (None, Canvass::new(lines.now));
        }
        match (self.want == Want::Manifest, want == Want::Manifest) {
            (false, true) => self.manifest_fetcher.begin_again(lines.now),
            (true, false) => {
                self.manifest_took = self.manifest_fetcher.end(lines.now);
                self.lends_from = lines.now + BEAT;
            }
            _ => {}
        }
        if want == Want::Chunks && self.want != Want::Chunks {
            self.since = Some(wall_ms);
        }
        self.is_enlisted |= want != Want::Nothing;
        self.is_sought |= want != Want::Nothing;
        (self.want, self.uploader.is_on_disk) = (want, is_on_disk);
        if self.load.is_none() && manifest.is_some() {
            self.doubted_until = Time::ZERO;
        }
        if self.load.is_none() {
            self.load = manifest.map(|manifest| Load::new(manifest, lines.now));
        }
        let Some(load) = &mut self.load else { return };
        let (gained, lost) = (have.without(&load.needs.have), load.needs.have.without(&have));
        if !lost.is_empty() {
            self.uploader.hang_up(lines);
        }
        gained.iter().for_each(|chunk| self.uploader.offer(chunk));
        let news = &mut self.follower.news;
        news.lost.remove_all(&gained);
        news.gained.add_all(&gained);
        news.lost.add_all(&lost);
        (load.needs.restoring, load.needs.first, load.parts) = (restoring, first, parts);
        if want == Want::Chunks && load.needs.part != part {
            (load.needs.part, self.blame) = (part, None);
            self.canvass.handle_new_part(lines.now);
        }
        let was_running = load.is_running;
        load.restock(have, want == Want::Chunks, lines);
        if load.is_running && !was_running && self.gained_at.is_none() {
            load.deadline.handle_lost_time(self.manifest_took);
        }
        load.follow(&self.plan, lines);
        self.want = if load.is_running { Want::Chunks } else { Want::Nothing };
    }

    pub fn handle_fetched(&mut self, source: Source, chunk: ChunkId, outcome: Outcome, lines: &mut Lines) {
        let Some(load) = &mut self.load else { return };
        let is_spent = source == Source::Storage
            && (outcome == Outcome::Landed || load.head.has_abandoned(chunk, lines.now));
        let was_read_to_go_far = !matches!(source, Source::Peer(_)) && load.head.has_far_to_go();
        if outcome == Outcome::Landed && (load.downloader.take_outbound(chunk) || was_read_to_go_far) {
            self.uploader.hurry_out(chunk);
        }
        // Storage may have sent much of it. It goes back as read, so that the next try is paid for.
        let is_broken_off = self.broken_off.remove(chunk)
            && (source, &outcome) == (Source::Storage, &Outcome::Failed)
            && load.has_cap()
            && !is_spent;
        let was_checking = load.head.is_checking();
        // What we read for a sound part is no hope for the one that storage refuses.
        let is_aside =
            source == Source::Storage && load.head.confined.as_ref().is_some_and(|it| it.contains(chunk));
        if !is_aside {
            self.canvass.handle_fetched(source, chunk, &outcome, lines.now);
        }
        if let Some(failure) = load.handle_fetched((source, chunk, &outcome), &self.traffic, lines) {
            // Unless a planner says that nobody can help, others are waited for as long as any load waits for them.
            let lapsed = self.blame.take_if(|blame| blame.has_lapsed(lines.now));
            let has_run_out = load.backstop.has_run_out(lines) && self.waits_until < lines.now;
            let is_over = lapsed.is_some_and(|blame| blame.is_hopeless() || has_run_out);
            self.blame_storage(failure, lines);
            if is_over {
                return self.obey(Command::GiveUp, lines);
            }
        } else if was_checking && !load.head.is_checking() && outcome == Outcome::Landed {
            // Our storage has what another's lacks, and probably more of it.
            self.blame = None;
        }
        if outcome == Outcome::Landed {
            self.blame.iter_mut().filter(|_| !is_aside).for_each(|blame| blame.handle_landed(lines.now));
            self.gained_at = Some(lines.now);
            self.announce(chunk);
        }
        if let Some(load) = self.load.as_mut().filter(|_| is_broken_off) {
            load.head.withdraw(&[chunk].into_iter().collect());
            self.spend(chunk, lines);
        }
        if is_spent {
            self.doubted_until = Time::ZERO;
            self.spend(chunk, lines);
        }
    }

    pub fn abandon(&mut self, lines: &mut Lines) {
        if let Some(load) = self.load.as_mut().filter(|load| !load.is_running) {
            load.downloader.abort_all(lines);
            load.head.abandon_all(lines);
        }
    }

    pub fn handle_restored(&mut self, chunk: ChunkId, lines: &mut Lines) {
        if let Some(load) = self.load.as_mut().filter(|load| load.is_running) {
            load.backstop.handle_fetched(chunk, true, lines.now);
            load.deadline.handle_landed(None, lines);
            load.land(chunk, lines);
            self.announce(chunk);
        }
    }

    pub fn handle_stop(&mut self, length: Time, now: Time) {
        self.blame.iter_mut().for_each(|blame| blame.handle_pause(length));
        if length >= IDLE_BEAT {
            self.manifest_fetcher.handle_stop(length);
        }
        if let Some(load) = &mut self.load {
            // A shorter one is no failure, so it must not be a reason to go alone and read again.
            if length >= IDLE_BEAT {
                load.stall_detector.handle_stop();
            }
            load.backstop.handle_stop(length);
            load.deadline.handle_lost_time(length);
            load.downloader.handle_setback(now);
        }
    }

    /// Whether others have supplied us recently enough to be worth asking again.
    pub fn has_lately_gained(&self, now: Time) -> bool {
        self.gained_at.is_some_and(|at| now < at + PENALTY * 3 / 2)
    }

    pub fn flapping(&self, lines: &Lines) -> Option<Proof> {
        let load = self.load.as_ref().filter(|load| load.is_running && self.traffic.in_flight == 0)?;
        load.stall_detector.flapping(lines.me, lines.now)
    }

    /// After a pause our grant may be someone else's.
    pub fn handle_pause(&mut self) {
        if let Some(load) = &mut self.load {
            load.head.give_back();
        }
    }

    pub fn handle_upstream(&mut self, conn: ConnId, message: Option<Message>, lines: &mut Lines) {
        if let Some(load) = &mut self.load {
            load.downloader.handle_message(conn, message, &load.needs, lines);
        }
    }

    pub fn handle_probe_answer(&mut self, conn: ConnId, lines: &mut Lines) {
        self.self_test.handle_answer(conn, lines);
    }

    pub fn handle_ballast(&mut self, conn: ConnId, now: Time) {
        self.gauge.handle_ballast(conn, now);
        self.load.iter_mut().for_each(|load| load.downloader.handle_ballast(conn, now));
    }

    pub fn handle_downstream(&mut self, conn: ConnId, message: Option<Message>, lines: &mut Lines) {
        match message {
            None => self.uploader.handle_closed(conn),
            Some(Message::Subscribe { by, feed, have }) => {
                let useful = self.load.as_ref().map(|load| load.needs.have.without(&have));
                self.uploader.subscribe(conn, by, feed, &useful.unwrap_or_default());
            }
            Some(Message::Hurry(lacks)) => {
                if let Some(load) = &mut self.load {
                    load.downloader.handle_hurry(conn, lacks, &load.needs, lines.now);
                }
            }
            Some(Message::Crawl(crawl)) => {
                self.complaints.hear(Crawl { through: lines.me, inflow: None, ..crawl }, lines.now)
            }
            Some(_) => {}
        }
    }

    pub fn tick(&mut self, directory: Option<&Directory>, budget: Budget, lines: &mut Lines) {
        let sliver = (self.traffic.peaks.link as f64 * FALLEN / 2.0) as u64;
        let is_due = !self.traffic.may_be_sending
            && !self.traffic.has_fallen
            && self
                .crawl(lines)
                .filter(|it| it.through == lines.me)
                .and_then(|it| it.inflow.or(it.rate))
                .is_some_and(|rate| rate < sliver);
        self.self_test.tick(is_due, directory.map_or(&[], |it| &it.members), &self.traffic, lines);
        let holder =
            self.load.as_ref().and_then(|load| load.downloader.crawling_mate(&self.traffic, lines.now));
        let (known, me) = (directory.filter(|_| holder.is_some()), lines.me);
        let others = known.into_iter().flat_map(|it| it.members.iter().chain(&it.seats)).copied();
        self.gauge.tick(
            others.filter(|&addr| addr != me && Some(addr) != holder),
            self.traffic.inflow.unwrap_or(0.0),
            lines,
        );
        if self.want == Want::Manifest {
            self.manifest_fetcher.tick(directory.is_some(), lines);
        }

        if self.blame.as_ref().is_some_and(|blame| blame.has_lapsed(lines.now)) {
            self.handle_lapse(lines);
        }

        let rate = self.read_meter.tick(self.traffic.read_bytes, self.reads(lines), lines.now);
        let landed = self.load.as_ref().map_or(0, |load| load.head.landed_rate(lines.now) as u64);
        self.follower.set_read_rate(rate.map(|it| ReadRate { rate: landed.min(it.rate), ..it }));
        self.cut_off_until.take_if(|(until, _)| *until < lines.now);
        let Traffic { speed, receiving, peaks, is_trickling, may_be_sending, has_fallen, .. } = self.traffic;
        let stats = LinkStats {
            speed: speed as u64,
            receiving: receiving as u64,
            peaks,
            is_trickling,
            may_be_sending,
            has_fallen,
            crawl: self.crawl(lines),
            is_far: lines.has_far_peer(),
            is_short_of_cpu: self.traffic.is_short_of_cpu,
            send_cap: self.traffic.send_cap.map(|cap| cap as u64),
            ..LinkStats::default()
        };
        let Some(load) = &mut self.load else { return self.follower.set_stats(stats) };
        if self.traffic.is_jammed && load.is_running && self.gained_at.is_none() {
            load.backstop.handle_late_manifest(mem::take(&mut self.manifest_took));
        }
        load.downloader.gauged = self.gauge.rate(lines.now);
        load.tick(&self.traffic, budget, lines.now < self.waits_until, lines);
        if let Some(ask) = load.poll_deadline(&self.traffic, lines).filter(|_| self.waits_until <= lines.now)
        {
            self.follower.send(ask, lines);
        }
        if let Some(crawl) = self.complaints.poll(load.crawl(&self.traffic, lines)) {
            load.downloader.complain(crawl, lines);
        }
        let stats = if load.is_running { load.stats(stats, &self.traffic, lines) } else { stats };
        // A link that waits for our CPU shows nothing of itself.
        self.follower
            .set_stats(LinkStats { is_trickling: stats.is_trickling && !lines.is_lagging(), ..stats });
        // The planner hears whom we accuse before we leave it, or the next node would have to find that out afresh.
        if self.follower.state().accused.is_empty() {
            return;
        }
        match load.poll_stuck(lines) {
            Some((true, proof)) => self.follower.secede(proof, lines),
            Some((false, proof)) => self.cut_off_until = Some((lines.now + PENALTY, proof)),
            None => {}
        }
    }

    /// Does whatever the last events have made possible.
    pub fn poll(&mut self, directory: Option<&Directory>, lines: &mut Lines) {
        if self.poll_canvass(directory.unwrap_or(&Directory::default()), lines) {
            self.obey(Command::GiveUp, lines);
        }
        if let Some(directory) = directory.filter(|_| self.is_active()) {
            self.is_sought |= mem::take(&mut self.follower.has_lost_planner);
            if self.follower.poll_election(directory, lines) {
                self.answer_errands(&self.errands.clone(), false, lines);
                let (have, permit) = self.load.as_mut().map_or_else(Default::default, |load| {
                    load.head.handle_new_planner();
                    (load.needs.have.clone(), load.head.outstanding())
                });
                // To leave unbidden would look like a death, and our chunks would be written off.
                self.is_enlisted = true;
                let state = FollowerState { was_fed: self.was_fed, ..self.state(lines) };
                self.follower.join(state, [have, permit, self.spent.clone()], lines);
                self.follower.news.unread = self.unread.clone();
                // A recruit is given a read at once, and a later report might wait behind that. Its borrower goes by its peak rate.
                if self.want == Want::Nothing && self.traffic.peaks.link > 0 {
                    let stats = Some(LinkStats { peaks: self.traffic.peaks, ..LinkStats::default() });
                    self.follower.send(Message::Report(Report { stats, ..Report::default() }.into()), lines);
                }
            }
        } else {
            self.follower.leave(lines);
        }
        if let Some(load) = &mut self.load {
            load.head.set_blame(self.blame.as_ref(), &load.parts, &load.needs);
            directory.inspect(|it| load.head.lone.handle_directory(it, lines.now));
            let has_lapsed = self.blame.as_ref().is_some_and(|blame| blame.has_lapsed(lines.now));
            if has_lapsed {
                load.head.stop();
            }
            let wanted = load.pump(&self.traffic, lines);
            if self.blame.is_some()
                && let Some(helper) = self.canvass.helper(lines.now).or_else(|| load.better_lender())
            {
                let agents = directory
                    .map_or(1, |it| it.members.len() * it.seats.len().max(it.unsought_seats.len()).max(1));
                load.borrow_unbidden(helper, self.canvass.question(), agents, lines);
            }
            if load.unpaid > 0 {
                self.follower.send(Message::Unpaid(mem::take(&mut load.unpaid)), lines);
            }
            self.follower.ask(if has_lapsed { 0 } else { wanted }, load.head.readable(&load.needs));
            self.follower.news.returned.add_all(&mem::take(&mut load.head.returned));
            self.follower.news.late.add_all(&mem::take(&mut load.head.newly_late));
            self.follower.pace = load.head.pace(&load.needs);
            self.uploader.flush(load.is_running.then(|| load.needs.left()), load.needs.first.as_ref(), lines);
        }
        self.follower.set_state(self.state(lines));
        self.follower.poll_report(lines);
    }

    /// Our own reads of storage, or else those that we make for others.
    fn reads(&self, lines: &Lines) -> Option<Reads> {
        let own = self.load.as_ref().map(|load| load.head.own_reads().0);
        let own = own.and_then(|it| Some((it.bytes() as u64, it.oldest()?.1)));
        let lent = self.traffic.lending.map(|(bytes, age)| (bytes, lines.now.saturating_sub(age)));
        let (bytes, since) = own.or(lent)?;
        let is_crowded = self.traffic.in_flight > bytes || self.traffic.is_jammed;
        Some(Reads { bytes, age: lines.waited(since), is_crowded })
    }

    /// Tells subscribers and the planner of a chunk that has landed.
    fn announce(&mut self, chunk: ChunkId) {
        self.uploader.offer(chunk);
        self.follower.news.gained.insert(chunk);
        self.follower.news.lost.remove(chunk);
        if self.load.as_ref().is_some_and(|load| !load.is_running) {
            self.want = Want::Nothing;
        }
    }
}
