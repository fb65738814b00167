//! Reading storage, as the head of a chain. Only granted chunks are read, and a chunk is claimed the
//! moment its read begins: this is the one place that orders claims against steals.

mod channel;
mod depth;
mod pump;
mod recall;
mod runs;

use std::{collections::BTreeMap, ops::Range};

use chainload_model::{ChunkId, ChunkSet};

pub use self::recall::Recall;
use self::{channel::Channel, pump::GRANT};
use super::{Lone, OwnBlame};
use crate::{
    Addr, Failure, Outcome, Part, Source, Time, Traffic, ms,
    talk::{Lines, MAX_ADDRS, Permit},
    timing::{BEAT, PROOF, RETRY},
    transfer::{Needs, Window},
};

/// For this long after storage last gave us a chunk, its errors are taken for passing ones, and loads that it refuses wait for us.
/// With the inquiry that follows, they still fail within a minute.
const OUTAGE: Time = ms(35_000);
/// A new grant may take half a minute to cross a jammed link. So a head there keeps its own through errors that come at
/// once, for about two seconds.
const RETRIES_IN_A_JAM: u32 = 4;

pub struct Head {
    permit: Permit,
    /// Ours to read, and not yet begun.
    pub granted: ChunkSet,
    /// Given up, which the planner has yet to hear.
    pub returned: ChunkSet,
    /// Claimed, which the downloader has yet to hear.
    pub begun: Vec<ChunkId>,
    /// Reads that we have stopped, for upstreams to supply. They count as read.
    abandoned: ChunkSet,
    /// Each is cancelled for being outpaced only once, so that however wrong that was, it is read in the end.
    cancelled: ChunkSet,
    /// Reads in flight that the planner is to know are late, and those of them that it has yet to hear of.
    late: ChunkSet,
    pub newly_late: ChunkSet,
    /// Late reads that we have taken back from lenders, and when. They stay ours until an upstream has supplied them, or
    /// the lender has had time to tell the planner that they count as read.
    recalled: BTreeMap<ChunkId, Time>,
    channels: BTreeMap<Source, Channel>,
    /// Chunks that our own storage has failed to give us once. It is blamed the second time, or if another's has failed too.
    doubted: ChunkSet,
    /// Read before any other, because other loads wait to hear whether it can be.
    checked: Option<ChunkId>,
    /// When our own storage last gave us a chunk.
    read_at: Option<Time>,
    /// The bytes that have ever come from any storage to this node, and since when.
    read_bytes: (u64, Time),
    /// Our own storage is blamed, so we read only through lenders.
    pub only_borrows: bool,
    /// It is blamed, but not for these, and we have no lender. So we read these, and no others.
    pub confined: Option<Part>,
    /// Our link has fallen, so we borrow nothing that we can read ourselves.
    has_fallen: bool,
    has_let_go: bool,
    /// Our reads are left to land, so that the next one shows whose delay it is.
    is_resting: bool,
    /// Since when we have always had more to read than room to.
    backlogged: Option<Time>,
    pub lone: Lone,
}

impl Default for Head {
    fn default() -> Self {
        let (permit, granted, returned, abandoned, doubted) = Default::default();
        let channels = [(Source::Storage, Channel::default())].into();
        Self {
            permit,
            granted,
            returned,
            abandoned,
            cancelled: ChunkSet::default(),
            begun: Vec::new(),
            late: ChunkSet::default(),
            newly_late: ChunkSet::default(),
            recalled: BTreeMap::new(),
            channels,
            doubted,
            only_borrows: false,
            confined: None,
            has_fallen: false,
            has_let_go: false,
            is_resting: false,
            checked: None,
            read_at: None,
            read_bytes: Default::default(),
            backlogged: None,
            lone: Lone::default(),
        }
    }
}

impl Head {
    pub fn set_permit(&mut self, permit: Permit) {
        // Earlier lenders may come back, but a planner can name new ones without end.
        if self.channels.len() > MAX_ADDRS {
            self.channels.retain(|source, channel| match source {
                Source::Lender(lender) => !channel.window.is_empty() || permit.lenders.contains(lender),
                _ => true,
            });
        }
        for source in permit.lenders.iter().map(|&lender| Source::Lender(lender)) {
            self.channels.entry(source).or_default();
        }
        if permit.heads == 0 && self.permit.heads > 0 {
            self.give_back();
        }
        self.permit = permit;
    }

    pub fn set_lender_peaks(&mut self, peaks: &[(Addr, Option<u64>)]) {
        for &(lender, peak) in peaks {
            if let Some(channel) = self.channels.get_mut(&Source::Lender(lender)) {
                (channel.peak, channel.is_loading) = (peak.unwrap_or(0), peak.is_none());
            }
        }
    }

    pub fn set_outpaced(&mut self, outpaced: &[Addr], me: Addr) {
        for (source, channel) in &mut self.channels {
            channel.is_outpaced =
                outpaced.contains(if let Source::Lender(lender) = source { lender } else { &me });
        }
    }

    /// Due before each [`Self::pump`].
    pub fn set_blame(&mut self, blame: Option<&OwnBlame>, parts: &[ChunkSet], needs: &Needs) {
        let sound = blame.filter(|_| self.permit.lenders.is_empty()).and_then(|it| it.sound_parts(parts));
        let sound = sound.filter(|it| !it.is_subset(&needs.have));
        self.confined = sound.map(|it| Part::new(&it, needs.manifest.chunk_count()));
        self.only_borrows = blame.is_some() && self.confined.is_none();
    }

    /// What our grants must lie in.
    pub fn readable<'a>(&'a self, needs: &'a Needs) -> &'a Part {
        self.confined.as_ref().unwrap_or(&needs.part)
    }

    pub fn has_far_to_go(&self) -> bool {
        self.permit.has_far_to_go
    }

    pub fn grant(&mut self, chunks: &ChunkSet) {
        self.granted.add_all(chunks);
    }

    pub fn check(&mut self, chunk: ChunkId) {
        self.granted.insert(chunk);
        self.checked = Some(chunk);
    }

    /// Reads one chunk from our own storage although it is blamed, unless it has failed on that one too.
    pub fn check_own(&mut self, chunk: ChunkId, needs: &mut Needs, lines: &mut Lines) -> bool {
        let own = self.channels.entry(Source::Storage).or_default();
        let may_read = !self.doubted.contains(chunk)
            && !needs.restoring.contains(chunk)
            && !own.backoff.is_resting(lines.now);
        if may_read {
            self.granted.remove(chunk);
            own.fetch_run(chunk..chunk + 1, Source::Storage, needs, lines);
        }
        may_read
    }

    /// Whether other loads wait for us to begin a read.
    pub fn must_check(&self) -> bool {
        self.checked.is_some_and(|chunk| self.granted.contains(chunk))
    }

    /// Whether our own storage has yet to answer for the checked chunk.
    pub fn is_checking(&self) -> bool {
        self.own_reads().0.chunks().any(|(chunk, _)| Some(chunk) == self.checked)
    }

    /// Whether other loads hang on a chunk that we may well read yet, since our storage was working a moment ago.
    /// Said for one second in four: that keeps putting the inquiry off, and lenders' turns move on in between.
    pub fn may_pass_check(&self, needs: &Needs, now: Time) -> bool {
        self.checked.is_some_and(|chunk| !needs.have.contains(chunk))
            && self.read_at.is_some_and(|at| now < at + OUTAGE && (now - at).as_secs() % 4 == 2)
    }

    /// Returns all that we have not claimed.
    pub fn give_back(&mut self) {
        self.give_up(usize::MAX, &ChunkSet::default());
    }

    /// For a thief. What goes first may have the highest numbers, and would be passed from hand to hand.
    pub fn give_up(&mut self, count: usize, first: &ChunkSet) {
        self.returned.add_all(&self.granted.take_last_sparing(count, first));
    }

    /// The same for these.
    pub fn withdraw(&mut self, chunks: &ChunkSet) {
        self.returned.add_all(&self.granted.common(chunks));
        self.granted.remove_all(chunks);
    }

    /// The load is over. The source may be mended before the next, which must see a fault for itself.
    pub fn stop(&mut self) {
        self.give_back();
        self.doubted.clear();
        self.cancelled.clear();
        self.has_let_go = false;
        self.channels.values_mut().for_each(|channel| channel.was_overdue = false);
    }

    /// All that a planner must not grant to another.
    pub fn outstanding(&self) -> ChunkSet {
        let begun = self.windows().flat_map(Window::chunks).map(|(chunk, _)| chunk);
        self.granted.iter().chain(begun).chain(self.recalled.keys().copied()).collect()
    }

    pub fn handle_new_planner(&mut self) {
        self.returned.clear();
        self.newly_late.clone_from(&self.late);
    }

    /// Bytes a second that our own reads deliver, once one has.
    pub fn landed_rate(&self, now: Time) -> f64 {
        self.read_at.map_or(0.0, |_| self.own_reads().0.speed(now))
    }

    /// What a whole chunk has lately taken on our own link to storage.
    pub fn pace(&self, needs: &Needs) -> Option<Time> {
        self.channels[&Source::Storage].depth.usual(needs.manifest.chunk_bytes())
    }

    pub fn sources(&self) -> impl Iterator<Item = (Source, &Window)> {
        self.channels.iter().map(|(&source, channel)| (source, &channel.window))
    }

    pub fn windows(&self) -> impl Iterator<Item = &Window> {
        self.channels.values().map(|channel| &channel.window)
    }

    /// The window of our own link to storage, and the chunks that we may read.
    pub fn own_reads(&self) -> (&Window, &ChunkSet) {
        (&self.channels[&Source::Storage].window, &self.granted)
    }

    pub fn is_backlogged(&self, lines: &Lines) -> bool {
        self.backlogged.is_some_and(|since| lines.waited(since) >= BEAT * 2)
    }

    /// Whether a read of our own has been under way for so long, and none has failed.
    pub fn is_unanswered_for(&self, time: Time, now: Time) -> bool {
        self.own_failures() == 0 && self.own_reads().0.oldest().is_some_and(|(_, asked)| now > asked + time)
    }

    pub fn has_permit(&self) -> bool {
        self.permit.heads > 0
    }

    /// Whether our own reads have brought no byte for long.
    pub fn is_hung(&self, lines: &Lines) -> bool {
        !self.own_reads().0.is_empty() && lines.waited(self.read_bytes.1) > PROOF
    }

    /// Whether a lender that has not failed us is taking its time over a read.
    pub fn is_borrowing(&self, now: Time) -> bool {
        self.sound_lenders().filter_map(|it| it.window.oldest()).any(|(_, asked)| asked + GRANT < now)
    }

    fn sound_lenders(&self) -> impl Iterator<Item = &Channel> {
        let lenders = self.permit.lenders.iter().filter_map(|&it| self.channels.get(&Source::Lender(it)));
        lenders.filter(|it| it.backoff.failures() == 0)
    }

    /// Since the last good read on our own link. Permits follow this, so it must not follow them.
    pub fn own_failures(&self) -> u32 {
        self.channels[&Source::Storage].backoff.failures()
    }

    /// Since the last good read, on our best channel.
    pub fn failures(&self) -> u32 {
        let in_use = self.channels.iter().filter(|(source, _)| self.may_use(**source, true));
        in_use.map(|(_, channel)| channel.backoff.failures()).min().unwrap_or(0)
    }

    /// By its last read.
    pub fn lender_quicker_than(&self, time: Time) -> Option<Addr> {
        self.channels.iter().find_map(|(source, it)| match *source {
            Source::Lender(lender) if it.backoff.failures() == 0 && it.window.latest()? < time => {
                Some(lender)
            }
            _ => None,
        })
    }

    pub fn read(&mut self, chunk: ChunkId, source: Source, needs: &mut Needs, lines: &mut Lines) {
        self.read_run(chunk..chunk + 1, source, needs, lines)
    }

    fn read_run(&mut self, run: Range<ChunkId>, source: Source, needs: &mut Needs, lines: &mut Lines) {
        self.granted.remove_range(run.clone());
        self.begun.extend(run.clone());
        run.clone().for_each(|chunk| self.lone.handle_read(chunk));
        self.channels.entry(source).or_default().fetch_run(run, source, needs, lines);
    }

    pub fn handle_fetched(
        &mut self,
        (source, chunk, outcome): (Source, ChunkId, &Outcome),
        traffic: &Traffic,
        now: Time,
    ) -> Option<Failure> {
        let channel = self.channels.get_mut(&source)?;
        channel.window.end(chunk, *outcome == Outcome::Landed, traffic.memory, now).then_some(())?;
        let is_straggler = !channel.following.remove(chunk) && channel.depth.is_straggler(chunk);
        channel.depth.end(chunk, *outcome == Outcome::Landed, now);
        self.late.remove(chunk);
        self.lone.handle_fetched(chunk, channel.window.latest().filter(|_| *outcome == Outcome::Landed), now);
        let is_abandoned = self.abandoned.remove(chunk);
        if *outcome == Outcome::Landed {
            channel.backoff.succeed();
            if source == Source::Storage {
                self.read_at = Some(now);
            }
            return None;
        }
        if self.recalled.contains_key(&chunk) && is_abandoned {
            return None;
        }
        if is_abandoned { &mut self.returned } else { &mut self.granted }.insert(chunk);
        if let Outcome::BadSource(failure) = outcome {
            return (!self.doubted.insert(chunk) || self.checked == Some(chunk)).then(|| failure.clone());
        }
        // We gave it up ourselves. Planners take a failure for one of storage, and then use any domain's lenders.
        if is_abandoned {
            // While other reads go on, it was only this one that hung.
            if channel.window.chunks().all(|(other, _)| self.abandoned.contains(other)) {
                self.give_back();
            }
            return None;
        }
        // Many reads have landed since it began, so it is only tried again.
        if is_straggler && self.permit.heads > 0 {
            return None;
        }
        // The chunk number is jitter enough to keep heads out of step.
        channel.backoff.fail(RETRY / 2 + RETRY * (chunk % 8) / 16, now);
        let is_prompt = channel.window.latest() < Some(BEAT);
        let spared = if traffic.is_jammed && is_prompt { RETRIES_IN_A_JAM } else { 0 };
        if self.failures() > spared || self.permit.heads == 0 {
            self.give_back();
        }
        None
    }

    fn needs_lenders(&self) -> bool {
        self.only_borrows || self.own_failures() > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lenders_that_are_named_without_end_are_forgotten() {
        let mut head = Head::default();
        for port in 0..10 {
            let lenders = (0..1000).map(|host| (std::net::Ipv4Addr::from_bits(host), port).into()).collect();
            head.set_permit(Permit { lenders, ..Permit::default() });
            assert!((1001..=2001).contains(&head.sources().count()));
        }
        assert_eq!(head.own_failures(), 0);
    }
}
