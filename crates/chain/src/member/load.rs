//! A version whose manifest we have: what we hold of it, and the fetching of the rest.

use std::sync::Arc;

use chainload_model::{ChunkId, ChunkSet, Manifest};

use super::{head::Head, intake::Intake, needs::Needs, pace::Pace};
use crate::{
    Failure, Outcome, Source, Time, ms,
    talk::{Lines, Plan, Progress, Speed},
};

/// A head reads storage only while its chain has less than this waiting for it. So a slow node
/// stops being a head by itself, and few chunks ever exist on one node alone.
const READ_AHEAD: Time = ms(400);
/// No chunk for this long, from upstreams that are at fault, and the plan is no use to us.
const STUCK: Time = ms(6000);
const FLAPS: u32 = 3;

pub struct Load {
    pub needs: Needs,
    pub intake: Intake,
    pub head: Head,
    pub is_running: bool,
    progressed: Time,
    /// How often we have been stopped since then.
    pub stops: u32,
}

impl Load {
    pub fn new(manifest: Arc<Manifest>, now: Time) -> Self {
        let mean_chunk = (manifest.total_bytes() / u64::from(manifest.chunk_count().max(1))).max(1);
        let intake = Intake::new(Pace::new(mean_chunk as f64, now));
        Self {
            needs: Needs::new(manifest),
            intake,
            head: Head::default(),
            is_running: false,
            progressed: now,
            stops: 0,
        }
    }

    pub fn restock(&mut self, have: ChunkSet, should_run: bool, lines: &mut Lines) {
        let in_flight = self.in_flight().map(|(chunk, _)| chunk).collect();
        let needs = &mut self.needs;
        needs.have = have;
        needs.wanted = ChunkSet::all(needs.manifest.chunk_count()).without(&needs.have);
        needs.wanted.remove_all(&in_flight);
        self.progressed = lines.now;
        if !self.is_running {
            self.intake.pace.begin_load(lines.now);
            self.intake.hunger.begin_load(lines.now);
        }
        self.stop(lines);
        self.is_running = should_run && !self.needs.is_complete();
    }

    pub fn follow(&mut self, plan: &Plan, lines: &mut Lines) {
        if self.is_running {
            self.intake.set_feeds(&plan.feeds, &self.needs, lines);
            self.head.set_permit(plan.permit.clone());
        }
    }

    /// Learns which chunks of our lane are in the domain already.
    pub fn cover(&mut self, chunks: ChunkSet, replace: bool) {
        if replace {
            self.needs.covered = chunks;
            self.intake.review(&self.needs);
        } else {
            self.needs.covered.add_all(&chunks);
            self.intake.cover(&chunks);
        }
    }

    pub fn progress(&self, now: Time) -> Option<Progress> {
        let best = Some(self.intake.pace.best).filter(|&best| best > 0.0).unwrap_or(f64::INFINITY);
        self.is_running.then(|| Progress {
            left: self.needs.left(),
            rate: self.rate(now).min(best * 1.2) as u64,
            claims_upload: self.intake.hunger.is_claiming(now),
        })
    }

    /// Fetches in flight still land, so that a cancelled load wastes no storage read.
    pub fn stop(&mut self, lines: &mut Lines) {
        self.is_running = false;
        self.intake.set_feeds(&[], &self.needs, lines);
        self.head.stop();
    }

    /// Each chunk on its way, and when we asked for it.
    pub fn in_flight(&self) -> impl Iterator<Item = (ChunkId, Time)> {
        self.intake.in_flight().chain(self.head.in_flight())
    }

    pub fn is_fetching(&self) -> bool {
        self.in_flight().next().is_some()
    }

    pub fn handle_fetched(
        &mut self,
        source: Source,
        chunk: ChunkId,
        outcome: &Outcome,
        lines: &mut Lines,
    ) -> Option<Failure> {
        let mut failure = None;
        match source {
            Source::Peer(peer) => {
                self.intake.handle_fetched(peer, chunk, outcome, &mut self.needs.jam, lines.now)
            }
            _ => {
                failure = self.head.handle_fetched(
                    (source, chunk, outcome),
                    self.intake.pace.scale,
                    &mut self.needs.jam,
                    lines,
                )
            }
        }
        if *outcome == Outcome::Landed {
            self.needs.have.insert(chunk);
            self.intake.record(self.needs.manifest.chunk(chunk).len);
            (self.progressed, self.stops) = (lines.now, 0);
        } else if !self.needs.have.contains(chunk) {
            self.needs.wanted.insert(chunk);
            self.intake.retry(chunk, &self.needs);
        }
        if !self.is_running || self.needs.is_complete() {
            self.stop(lines);
        }
        failure
    }

    /// Starts every fetch that there is room for, and returns how many chunks to ask the planner for.
    pub fn pump(&mut self, lines: &mut Lines) -> u32 {
        if !self.is_running {
            return 0;
        }
        let scale = self.intake.pace.scale;
        self.intake.storage_rate = self.head.rate(lines.now, scale);
        let imports =
            self.intake.links.iter().filter(|link| !link.feed.in_domain).map(|link| link.window.len());
        self.needs.jam.set_in_flight(imports.sum::<usize>() + self.head.in_flight().count());
        let backlog = self.intake.backlog(lines) as f64;
        let read_ahead = self.rate(lines.now) * READ_AHEAD.as_secs_f64() / scale.chunk;
        let mut ask = 0;
        // Storage goes first: if a peer has a chunk that we were granted, it is one that cannot deliver.
        if backlog <= read_ahead.max(4.0) {
            ask = self.head.pump(backlog <= 1.0, scale, &mut self.needs, lines);
            self.head.in_flight().for_each(|(chunk, _)| self.intake.withdraw(chunk));
        }
        self.intake.pump(&mut self.needs, lines);
        ask
    }

    pub fn tick(&mut self, lines: &mut Lines) -> Option<Speed> {
        if self.intake.is_crawling(lines.now) {
            self.progressed = lines.now;
        }
        self.head.abort_stragglers(self.is_running, lines);
        self.intake.tick(&self.head, &self.needs, lines).filter(|_| self.is_running)
    }

    /// If faulty upstreams have stopped us, whether any of them is in our own domain.
    pub fn poll_stuck(&mut self, lines: &Lines) -> Option<bool> {
        let culprits = self.intake.culprits(lines.now).map(|link| link.feed.in_domain);
        let in_domain = culprits.max().filter(|_| lines.waited(self.progressed) > STUCK)?;
        self.progressed = lines.now;
        Some(in_domain)
    }

    /// Each time we stop, planners drop us and their own clocks start again, so they may never get anywhere.
    pub fn is_flapping(&self, lines: &Lines) -> bool {
        self.is_running
            && !self.is_fetching()
            && self.stops >= FLAPS
            && lines.now - self.progressed > STUCK * 2
    }

    pub fn rate(&self, now: Time) -> f64 {
        self.intake.rate(now) + self.head.rate(now, self.intake.pace.scale)
    }
}
