//! Reading storage, as the head of a chain. Only granted chunks are read, and a chunk is claimed the
//! moment its read begins: this is the one place that orders claims against steals.

use std::collections::BTreeMap;

use chainload_model::{ChunkId, ChunkSet};

use super::{
    jam::Jam,
    needs::Needs,
    probe::Probe,
    window::{Scale, Window},
};
use crate::{
    Action, Failure, Note, Outcome, Source, Time, ms,
    talk::{ConnId, Lines, Permit},
};

/// We ask for this much work at a time: few messages, and little to recover if we die.
const GRANT: Time = ms(1000);
/// A lender that is this late is asked whether it is well.
const LENDER_PATIENCE: Time = ms(4000);
const MIN_GRANT_CHUNKS: f64 = 6.0;
/// 64 reads of 4 MiB keep an object store's 80 MB/s streams at 5 GB/s.
const MAX_READS: usize = 64;

const MAX_READ_BYTES: f64 = (256 << 20) as f64;

#[derive(Default)]
pub struct Head {
    permit: Permit,
    /// Ours to read, and not yet begun.
    pub granted: ChunkSet,
    /// Given up, which the planner has yet to hear.
    pub returned: ChunkSet,
    channels: BTreeMap<Source, Channel>,
    /// Chunks that our own storage has failed to give us once. The second time, it is blamed.
    doubted: ChunkSet,
    /// Read before any other, because other loads wait to hear whether it can be.
    checked: Option<ChunkId>,
    /// Our own storage is blamed, so we read only through lenders.
    pub only_borrows: bool,
    /// How long the last read took.
    pub latency: Time,
}

/// Our own link to storage, or a lender's.
#[derive(Default)]
struct Channel {
    window: Window,
    failures: u32,
    /// How often we have given up waiting for it. Each time doubles our patience.
    aborts: u32,
    probe: Probe,
    rest_until: Time,
    /// When the rate cap next allows a read.
    paid_until: Time,
}

impl Head {
    pub fn set_permit(&mut self, permit: Permit) {
        for source in permit.lenders.iter().map(|&lender| Source::Lender(lender)).chain([Source::Storage]) {
            self.channels.entry(source).or_default();
        }
        if permit.heads == 0 && self.permit.heads > 0 {
            self.give_back(usize::MAX);
        }
        self.permit = permit;
    }

    pub fn grant(&mut self, chunks: &ChunkSet) {
        self.granted.add_all(chunks);
    }

    pub fn check(&mut self, chunk: ChunkId) {
        self.granted.insert(chunk);
        self.checked = Some(chunk);
    }

    /// Returns the tail of what we have not claimed.
    pub fn give_back(&mut self, count: usize) {
        self.returned.add_all(&self.granted.take_last(count));
    }

    /// The load is over. The source may be mended before the next, which must see a fault for itself.
    pub fn stop(&mut self) {
        self.give_back(usize::MAX);
        self.doubted.clear();
    }

    /// All that a planner must not grant to another.
    pub fn outstanding(&self) -> ChunkSet {
        self.granted.iter().chain(self.in_flight().map(|(chunk, _)| chunk)).collect()
    }

    pub fn in_flight(&self) -> impl Iterator<Item = (ChunkId, Time)> {
        self.channels.values().flat_map(|channel| channel.window.chunks())
    }

    pub fn rate(&self, now: Time, scale: Scale) -> f64 {
        self.channels.values().map(|channel| channel.window.rate(now, scale)).sum()
    }

    /// Since the last good read on our own link. Permits follow this, so it must not follow them.
    pub fn own_failures(&self) -> u32 {
        self.channels.get(&Source::Storage).map_or(0, |channel| channel.failures)
    }

    /// Since the last good read, on our best channel.
    pub fn failures(&self) -> u32 {
        let in_use = self.channels.iter().filter(|(source, _)| self.may_use(**source, true));
        in_use.map(|(_, channel)| channel.failures).min().unwrap_or(0)
    }

    /// Starts what reads it can, and returns how many more chunks to ask for.
    pub fn pump(&mut self, use_lenders: bool, scale: Scale, needs: &mut Needs, lines: &mut Lines) -> u32 {
        let now = lines.now;
        let rate = self.rate(now, scale);
        // A chunk on its way from a peer stays ours until it lands: returned, it would be granted again at once.
        self.returned.add_all(&self.granted.common(&needs.have));
        self.granted.remove_all(&needs.have);
        if self.only_borrows && self.permit.lenders.is_empty() {
            self.give_back(usize::MAX);
        }
        while needs.jam.has_room()
            && let Some(chunk) = self
                .checked
                .filter(|&chunk| self.granted.contains(chunk))
                .into_iter()
                .chain(self.granted.iter())
                .find(|&chunk| needs.wanted.contains(chunk) && !needs.restoring.contains(chunk))
        {
            let Some(source) = self.free_channel(use_lenders, rate, scale, now) else { break };
            let channel = self.channels.entry(source).or_default();
            self.granted.remove(chunk);
            needs.jam.begin();
            let len = needs.fetch(chunk, source, &mut channel.window, lines);
            if let Some(cap) = self.permit.bytes_per_second {
                let cost = Time::from_secs_f64(f64::from(len) / cap.max(1) as f64);
                channel.paid_until = channel.paid_until.max(now.saturating_sub(ms(100))) + cost;
            }
        }
        let enough = (rate * GRANT.as_secs_f64() / scale.chunk).max(MIN_GRANT_CHUNKS);
        let is_rested = self.channels.iter().any(|(&s, c)| self.may_use(s, true) && c.rest_until <= now);
        let is_low = (self.granted.intersection_len(&needs.wanted) as f64) < enough / 3.0;
        if self.permit.heads > 0 && is_rested && is_low { enough as u32 } else { 0 }
    }

    /// Takes reads back from lenders that are far behind our own link, and do not answer.
    pub fn abort_stragglers(&mut self, is_running: bool, lines: &mut Lines) {
        let own = self.channels.get(&Source::Storage).filter(|own| is_running && own.window.is_empty());
        let patience = own.and_then(|own| own.window.fastest).map(|fastest| LENDER_PATIENCE.max(fastest * 5));
        for (&source, channel) in &mut self.channels {
            let Source::Lender(lender) = source else { continue };
            let is_late = patience.is_some_and(|patience| {
                channel
                    .window
                    .chunks()
                    .any(|(_, asked)| lines.waited(asked) > patience * (1 << channel.aborts.min(10)))
            });
            if channel.probe.has_failed(lender, is_late, lines) {
                channel.aborts += 1;
                lines.act(Action::Abort(source));
            }
        }
    }

    pub fn handle_answer(&mut self, conn: ConnId, lines: &mut Lines) {
        self.channels.values_mut().for_each(|channel| channel.probe.handle_answer(conn, lines));
    }

    pub fn handle_fetched(
        &mut self,
        (source, chunk, outcome): (Source, ChunkId, &Outcome),
        scale: Scale,
        jam: &mut Jam,
        lines: &mut Lines,
    ) -> Option<Failure> {
        let channel = self.channels.get_mut(&source)?;
        let fastest = channel.window.fastest;
        let took = channel.window.end(chunk, *outcome == Outcome::Landed, lines.now, scale)?;
        if *outcome == Outcome::Landed {
            (channel.failures, self.latency) = (0, took);
            jam.handle_landed(took, fastest);
            return None;
        }
        self.granted.insert(chunk);
        if let Outcome::BadSource(failure) = outcome {
            lines.note(Note::Reread { chunks: 1, reason: "source looked wrong" });
            return (!self.doubted.insert(chunk)).then(|| failure.clone());
        }
        lines.note(Note::Reread { chunks: 1, reason: "read failed" });
        if channel.rest_until <= lines.now {
            // The chunk number is jitter enough to keep heads out of step.
            channel.rest_until =
                lines.now + ms((100 << channel.failures.min(3)) + u64::from(chunk * 37 % 100));
            channel.failures += 1;
        }
        if self.failures() > 0 || self.permit.heads == 0 {
            self.give_back(usize::MAX);
        }
        None
    }

    fn may_use(&self, source: Source, use_lenders: bool) -> bool {
        match source {
            Source::Lender(addr) => use_lenders && self.permit.lenders.contains(&addr),
            _ => !self.only_borrows,
        }
    }

    /// Our own link if it has room, else the least busy lender while our link can take more.
    fn free_channel(&self, use_lenders: bool, rate: f64, scale: Scale, now: Time) -> Option<Source> {
        let windows = || self.channels.values().map(|channel| &channel.window);
        let (reads, bytes) =
            (windows().map(Window::len).sum::<usize>(), windows().map(Window::bytes).sum::<f64>());
        if reads >= MAX_READS || bytes >= MAX_READ_BYTES {
            return None;
        }
        let sustaining = windows().map(|window| window.bytes_for(rate)).fold(0.0, f64::max);
        let use_lenders = use_lenders && bytes < 6.0 * scale.chunk + sustaining.min(rate) * 1.25;
        let is_free = |channel: &Channel| {
            let spare_chunks = if channel.failures == 0 { 1.5 } else { 1.0 };
            let has_room = channel.window.has_room_abreast(spare_chunks, now, scale);
            has_room && channel.rest_until <= now && channel.paid_until <= now
        };
        let free =
            self.channels.iter().filter(|(source, c)| self.may_use(**source, use_lenders) && is_free(c));
        free.min_by_key(|(source, c)| (c.failures, **source != Source::Storage, c.window.len()))
            .map(|(&source, _)| source)
    }
}
