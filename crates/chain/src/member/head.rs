//! Reading storage, as the head of a chain. Only granted chunks are read, and a chunk is claimed the
//! moment its read begins: this is the one place that orders claims against steals.

use std::{collections::BTreeMap, ops::Range};

use chainload_model::{ChunkId, ChunkSet};

use super::{Lone, depth::Depth, read_meter, runs};
use crate::{
    Action, Addr, Cause, Failure, Note, Outcome, Proof, Source, Time, Traffic,
    health::Backoff,
    ms,
    proof::is_long_overdue,
    talk::{Lines, MAX_ADDRS, Permit},
    timing::{BEAT, DEAD, LATE_READ, PROOF, RETRY, STALL},
    transfer::{Contest, Needs, Window},
};

/// We ask for this much work at a time: few messages, and little to recover if we die.
const GRANT: Time = ms(1000);
const MIN_GRANT_CHUNKS: f64 = 6.0;
/// As many as one head may have in flight, even from a prompt store.
const SMALL_LOAD_CHUNKS: u32 = 64;
/// A silent one takes seconds to fail, so once this many have, the rest are tried together.
const LENDERS_IN_TURN: usize = 4;
/// For this long after storage last gave us a chunk, its errors are taken for passing ones, and loads that it refuses wait for us.
/// With the inquiry that follows, they still fail within a minute.
const OUTAGE: Time = ms(35_000);
/// 512 reads of 4 MiB carry 10 GB/s if each takes 200 ms. Larger chunks count as several.
const MAX_READS: usize = 512;
const READ_BYTES: f64 = (4 << 20) as f64;
/// Only our own reads go beyond this, and only to make up for the store's delay. A lender holds each in its own memory.
const USUAL_MAX_READS: usize = 64;

/// The witness to how long a lender has kept us waiting.
pub struct Recall(());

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
    /// Our link has fallen, so we borrow nothing that we can read ourselves.
    has_fallen: bool,
    has_let_go: bool,
    /// Our reads are left to land, so that the next one shows whose delay it is.
    is_resting: bool,
    /// Since when we have always had more to read than room to.
    backlogged: Option<Time>,
    pub lone: Lone,
}

/// Our own link to storage, or a lender's.
#[derive(Default)]
struct Channel {
    window: Window,
    /// Adds to the window, which suits only a source that answers promptly and evenly.
    depth: Depth,
    /// In flight behind the first of their runs. Only that one shows the store's delay, so the depth knows no other.
    following: ChunkSet,
    backoff: Backoff,
    /// A lender whose read we took back is not asked again in this load, unless our own storage fails us.
    was_overdue: bool,
    /// See [`Plan::lender_peaks`](crate::talk::Plan::lender_peaks). We are told only of lenders in our domain.
    peak: u64,
    is_loading: bool,
    /// See [`Plan::outpaced`](crate::talk::Plan::outpaced).
    is_outpaced: bool,
}

impl Channel {
    fn fetch_run(&mut self, run: Range<ChunkId>, source: Source, needs: &mut Needs, lines: &mut Lines) {
        let len = needs.begin(run.start, &mut self.window, lines.now);
        self.depth.start(run.start, len, lines.now);
        for chunk in run.clone().skip(1) {
            needs.begin(chunk, &mut self.window, lines.now);
            self.following.insert(chunk);
        }
        lines.act(if run.len() > 1 { Action::Read(run) } else { Action::Fetch(source, run.start) });
    }

    /// What a lender usually takes over a chunk, as far as anyone knows. One that is not known to be quick may just be slow.
    fn usual(&self) -> Option<Time> {
        // A lent chunk crosses its link twice.
        let by_peak = self.window.bytes() / self.window.len() as f64 * 2.0 / self.peak as f64;
        self.window.fastest().or(Time::try_from_secs_f64(by_peak).ok()).filter(|_| !self.is_loading)
    }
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

    /// Stops the reads that an outpaced node has had for long, to be granted afresh.
    pub fn cancel_outpaced(&mut self, lines: &mut Lines) {
        for (&source, channel) in self.channels.iter().filter(|(_, it)| it.is_outpaced) {
            // A slow lender is better than none.
            let may_cancel = source == Source::Storage || !self.needs_lenders();
            for (chunk, asked) in channel.window.chunks().filter(|_| may_cancel) {
                if lines.waited(asked) >= read_meter::SPAN
                    && self.cancelled.insert(chunk)
                    && self.abandoned.insert(chunk)
                {
                    lines.act(Action::AbortRead(source, chunk));
                }
            }
        }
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

    /// Notes the reads that are late, so that another domain may make them too, and stops those that `can_replace` names.
    pub fn watch_late(
        &mut self,
        needs: &Needs,
        lines: &mut Lines,
        can_replace: impl Fn((ChunkId, Time), &Window, &Lines) -> bool,
    ) {
        self.recalled.retain(|&chunk, _| !needs.have.contains(chunk));
        for (chunk, _) in self.recalled.extract_if(.., |_, at| *at + PROOF < lines.now) {
            self.returned.insert(chunk);
        }
        for (&source, Channel { window, depth, following, .. }) in &self.channels {
            // Only the planner can tell whether what is usual here is slow.
            let patience = depth.usual(0).map_or(DEAD, |usual| (usual * 2).clamp(LATE_READ, DEAD));
            for (chunk, asked) in window.chunks() {
                let patience =
                    if following.contains(chunk) { patience * runs::MAX_CHUNKS / 2 } else { patience };
                let is_late = self.late.contains(chunk) || lines.waited(depth.due_since(asked)) > patience;
                if !is_late || self.abandoned.contains(chunk) {
                    continue;
                }
                if self.late.insert(chunk) {
                    self.newly_late.insert(chunk);
                }
                if self.lone.is_forfeit(chunk, lines.now) || can_replace((chunk, asked), window, lines) {
                    self.abandoned.insert(chunk);
                    self.recalled.extend((source != Source::Storage).then_some((chunk, lines.now)));
                    lines.act(Action::AbortRead(source, chunk));
                }
            }
        }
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

    /// Starts what reads it can, and returns how many more chunks to ask for.
    pub fn pump(
        &mut self,
        use_lenders: bool,
        needs: &mut Needs,
        traffic: &Traffic,
        lines: &mut Lines,
    ) -> u32 {
        let (now, must_borrow) = (lines.now, !self.may_use(Source::Storage, false));
        // Reads that bring nothing are left to fail, but take up none of our link meanwhile.
        let is_hung = self.is_hung(lines);
        let use_lenders = use_lenders && (must_borrow || !self.has_fallen);
        let rate = self.windows().map(|window| window.rate(traffic.memory, now)).sum();
        self.is_resting &= !self.must_check() && self.windows().any(|window| !window.is_empty());
        // A chunk on its way from a peer stays ours until it lands: returned, it would be granted again at once.
        let useful = needs.part.select(self.granted.without(&needs.have));
        self.returned.add_all(&self.granted.without(&useful));
        self.granted = useful;
        if must_borrow && self.permit.lenders.is_empty() {
            self.give_back();
        }
        while let Some(chunk) = self
            .checked
            .filter(|&chunk| self.granted.contains(chunk))
            .into_iter()
            .chain(
                needs.first.as_ref().unwrap_or(&needs.small).common(&self.granted).iter().collect::<Vec<_>>(),
            )
            .chain(self.granted.iter())
            .find(|&chunk| needs.wanted.contains(chunk) && !needs.restoring.contains(chunk))
            .filter(|_| !self.is_resting && (needs.has_room(lines) || self.must_check()))
        {
            // A read cannot be taken back, and on a slow link it holds up every word to and from the planner.
            // Nothing is hoped for from reads of storage that we blame, so they are not waited for.
            let spoilt = if must_borrow || is_hung { self.own_reads().0.bytes() } else { 0.0 };
            let seconds_asked = (self.windows().map(Window::bytes).sum::<f64>() - spoilt) / traffic.capacity;
            let has_time = traffic.capacity == 0.0 || seconds_asked < GRANT.as_secs_f64();
            // A window that opened while storage was crowded keeps its own queue, so only a lender can show that more is to be had.
            let own_reads = self.own_reads().0.len();
            let borrows_little = self.windows().map(Window::len).sum::<usize>() - own_reads < own_reads / 4;
            let use_lenders = use_lenders && (has_time || borrows_little);
            // So would it hold up the check that other loads are waiting for, or the second try of a doubted chunk.
            let is_checked = |(chunk, _)| {
                Some(chunk) == self.checked || (!self.only_borrows && self.doubted.contains(chunk))
            };
            let use_lenders = use_lenders && !self.windows().flat_map(Window::chunks).any(is_checked);
            // A small load gains little by borrowing before its first chunk. If that is late for a narrow uplink or a bad source, it loses much.
            let is_untried = needs.size() <= SMALL_LOAD_CHUNKS
                && self.windows().all(|it| it.fastest().is_none())
                && self.channels.values().filter(|it| it.backoff.failures() > 0).count() < LENDERS_IN_TURN;
            let own = self.own_reads().0;
            let may_be_narrow =
                self.own_failures() == 0 && !is_hung && (!own.is_empty() || !self.doubted.is_empty());
            let use_lenders =
                use_lenders && (!(is_untried && may_be_narrow) || self.windows().all(Window::is_empty));
            let Some(source) = self.free_channel(use_lenders, rate, needs.mean_chunk_bytes(), now) else {
                if self.may_pass_hung_reads(chunk, needs, now) {
                    self.read(chunk, Source::Storage, needs, lines);
                }
                break;
            };
            // A store that shares a low rate among our reads looks slow to answer. More of them would keep lenders out for good.
            let is_deepening = !self.channels[&source].window.has_room(1.5, now);
            if is_deepening && !has_time && !self.permit.lenders.is_empty() {
                break;
            }
            // While the load hangs on one chunk, a lender that has failed would only be in its way with another.
            let is_aside = self.checked.is_some_and(|it| it != chunk && needs.wanted.contains(it));
            if is_aside && source != Source::Storage && self.channels[&source].backoff.failures() > 0 {
                break;
            }
            let channel = &self.channels[&source];
            let is_smooth =
                source == Source::Storage && channel.backoff.failures() == 0 && self.checked.is_none();
            let pace = if is_smooth { channel.window.rate(traffic.memory, now) } else { 0.0 };
            self.read_run(runs::choose(chunk, pace, &self.granted, needs), source, needs, lines);
        }
        // Grants come through the same queue as chunks, and we ask when a third is left.
        let contested = self.own_reads().0.contested_bytes(now) * 3.0;
        // A depth that is opening runs ahead of the rate.
        let opening = self.channels[&Source::Storage].depth.target_bytes() * 1.5;
        let least = (contested.max(opening) / needs.mean_chunk_bytes()).max(MIN_GRANT_CHUNKS);
        let enough = needs.chunks_in(GRANT, rate).max(least);
        let is_rested =
            self.channels.iter().any(|(&s, c)| self.may_use(s, true) && !c.backoff.is_resting(now));
        let is_busy = self.windows().any(|window| !window.is_empty());
        self.backlogged = is_busy.then(|| self.backlogged.unwrap_or(now));
        let is_low = (self.granted.intersection_len(&needs.wanted) as f64) < enough / 3.0;
        if self.permit.heads > 0 && is_rested && is_low { enough as u32 } else { 0 }
    }

    /// Whether our own link to storage could begin a read. Lenders might keep theirs for ever, so those do not count.
    pub fn can_read(&self, now: Time) -> bool {
        let own = &self.channels[&Source::Storage];
        !self.only_borrows && !is_full([&own.window], MAX_READS) && self.is_free(own, now)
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

    pub fn can_borrow(&self, lender: Addr, now: Time) -> bool {
        !is_full(self.windows(), USUAL_MAX_READS)
            && self.channels.get(&Source::Lender(lender)).is_none_or(|channel| self.is_free(channel, now))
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

    pub fn abort_borrowing(&self, from: impl Fn(Addr) -> bool, lines: &mut Lines) {
        for (source, window) in self.sources() {
            if matches!(source, Source::Lender(lender) if from(lender)) && !window.is_empty() {
                lines.act(Action::Abort(source));
            }
        }
    }

    /// Makes up for a delay that is none of our making, or finds out whether there is one.
    pub fn contest(&mut self, traffic: &Traffic, lines: &Lines) {
        if self.read_bytes.0 != traffic.read_bytes || self.own_reads().0.is_empty() {
            self.read_bytes = (traffic.read_bytes, lines.now);
        }
        let is_alone = self.windows().map(Window::bytes).sum::<f64>() >= traffic.in_flight as f64;
        let own = &mut self.channels.entry(Source::Storage).or_default().window;
        own.set_contest(Contest::for_storage(traffic).filter(|_| !lines.is_lagging()));
        self.is_resting = traffic.should_rest && is_alone && own.is_sluggish();
    }

    /// Takes reads back from a lender that has failed, or is long overdue both by what reads take it and by what they take us,
    /// once we have none left to make.
    pub fn recall_overdue(&mut self, is_running: bool, lines: &mut Lines) {
        let own = Some(self.own_reads().0).filter(|own| is_running && own.is_empty() && !lines.is_full());
        // The last read may have queued behind a few of ours, or shown that storage has slowed down.
        let Some(ours) = own.and_then(|own| Some(own.fastest()?.max(own.latest()? / 4))) else { return };
        for (&source, channel) in &mut self.channels {
            let (Source::Lender(lender), Some((_, asked))) = (source, channel.window.oldest()) else {
                continue;
            };
            let waited = lines.waited(channel.depth.due_since(asked));
            let is_overdue = self.permit.heads > 0
                && channel.usual().is_some_and(|it| is_long_overdue(waited, it.max(ours)));
            let overdue = is_overdue.then(|| Proof::new(Recall(()), Cause::Overdue(lender)));
            if let Some(proof) = lines.known_failure(lender, asked).filter(|_| waited > STALL).or(overdue) {
                lines.note(Note::Proven { proof, chunks: Some(channel.window.len() as u64) });
                channel.was_overdue = true;
                lines.act(Action::Abort(source));
            }
        }
    }

    /// What we are reading when our link falls is better read by others, and its queue keeps us from saying so.
    pub fn set_fallen(&mut self, has_fallen: bool, has_peers: bool, lines: &mut Lines) {
        self.has_fallen = has_fallen;
        // Only once, or no read might ever end. With nobody else to fetch from, we would only begin them again.
        if has_fallen && has_peers && !self.only_borrows && !std::mem::replace(&mut self.has_let_go, true) {
            self.abandon_reads(lines);
            self.abandoned = self.windows().flat_map(Window::chunks).map(|(chunk, _)| chunk).collect();
            self.abort_borrowing(|_| true, lines);
        }
    }

    fn abandon_reads(&mut self, lines: &mut Lines) {
        self.abandoned = self.own_reads().0.chunks().map(|(chunk, _)| chunk).collect();
        lines.act(Action::Abort(Source::Storage));
    }

    /// The same, with what lenders read for us.
    pub fn abandon_all(&mut self, lines: &mut Lines) {
        self.abandoned = self.windows().flat_map(Window::chunks).map(|(chunk, _)| chunk).collect();
        lines.act(Action::Abort(Source::Storage));
        self.abort_borrowing(|_| true, lines);
    }

    /// And it counts as read.
    pub fn has_abandoned(&self, chunk: ChunkId, now: Time) -> bool {
        self.abandoned.contains(chunk) && !self.lone.is_forfeit(chunk, now)
    }

    pub fn handle_fetched(
        &mut self,
        (source, chunk, outcome): (Source, ChunkId, &Outcome),
        memory: Time,
        now: Time,
    ) -> Option<Failure> {
        let channel = self.channels.get_mut(&source)?;
        channel.window.end(chunk, *outcome == Outcome::Landed, memory, now).then_some(())?;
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
        if self.failures() > 0 || self.permit.heads == 0 {
            self.give_back();
        }
        None
    }

    fn needs_lenders(&self) -> bool {
        self.only_borrows || self.own_failures() > 0
    }

    fn may_use(&self, source: Source, use_lenders: bool) -> bool {
        let Channel { was_overdue, is_outpaced, .. } = self.channels[&source];
        match source {
            Source::Lender(addr) => {
                use_lenders
                    && self.permit.lenders.contains(&addr)
                    && (!(was_overdue || is_outpaced) || self.needs_lenders())
            }
            _ => !self.only_borrows && !is_outpaced && !self.is_relieved(),
        }
    }

    /// Whether our own storage takes long to fail, and a lender delivers. Each further try would keep a chunk from that one.
    fn is_relieved(&self) -> bool {
        let own = &self.channels[&Source::Storage];
        own.backoff.failures() > 0
            && own.window.latest() > Some(PROOF)
            && self.sound_lenders().any(|it| it.window.fastest().is_some())
    }

    /// Our own link if it has room, else the least busy lender while our link can take more.
    fn free_channel(&self, use_lenders: bool, rate: f64, chunk_bytes: f64, now: Time) -> Option<Source> {
        let bytes = self.windows().map(Window::bytes).sum::<f64>();
        if is_full(self.windows(), USUAL_MAX_READS) {
            let own = &self.channels[&Source::Storage];
            return (own.depth.has_room() && self.can_read(now)).then_some(Source::Storage);
        }
        // Lenders share our link, so together they get one window, with room for it to grow by a quarter.
        let sustaining = self
            .channels
            .values()
            .map(|it| it.window.bytes_for(rate).max(it.depth.bytes_for(rate)))
            .fold(0.0, f64::max);
        let use_lenders = use_lenders && bytes < MIN_GRANT_CHUNKS * chunk_bytes + sustaining.min(rate) * 1.25;
        let free = self
            .channels
            .iter()
            .filter(|(source, c)| self.may_use(**source, use_lenders) && self.is_free(c, now));
        // While lenders take turns, the planner names first those who have had the fewest.
        let turn = |source| {
            self.permit.lenders.iter().position(|&it| self.only_borrows && Source::Lender(it) == source)
        };
        free.min_by_key(|(source, c)| {
            (
                c.backoff.failures(),
                !c.window.has_room(1.5, now),
                **source != Source::Storage,
                c.window.len(),
                turn(**source),
            )
        })
        .map(|(&source, _)| source)
    }

    /// Reads that hang may fill the window for a minute, while this chunk lies in a sound file. So it is begun beside
    /// late reads if we no longer want those, or if it goes first and storage has been failing.
    fn may_pass_hung_reads(&self, chunk: ChunkId, needs: &Needs, now: Time) -> bool {
        let own = &self.channels[&Source::Storage];
        let is_on_trial =
            own.backoff.failures() > 0 && needs.first.as_ref().is_some_and(|it| it.contains(chunk));
        self.may_use(Source::Storage, false)
            && (is_on_trial || own.window.chunks().all(|(other, _)| !needs.part.contains(other)))
            && own.window.chunks().map(|(_, asked)| asked).max().is_some_and(|asked| asked + LATE_READ < now)
            && !is_full([&own.window], USUAL_MAX_READS)
    }

    fn is_free(&self, channel: &Channel, now: Time) -> bool {
        let is_sound = channel.backoff.failures() == 0;
        (channel.window.has_room(if is_sound { 1.5 } else { 1.0 }, now)
            || (is_sound && channel.depth.has_room()))
            && !channel.backoff.is_resting(now)
            && self.lone.has_room(&channel.window, now)
    }
}

fn is_full<'a>(windows: impl IntoIterator<Item = &'a Window>, most_reads: usize) -> bool {
    let (reads, bytes) = windows.into_iter().fold((0, 0.0), |sum, it| (sum.0 + it.len(), sum.1 + it.bytes()));
    reads >= most_reads || bytes >= most_reads as f64 * READ_BYTES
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
