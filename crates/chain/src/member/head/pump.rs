//! Which read begins next, and by which way.

use chainload_model::ChunkId;

use super::{Channel, Head, runs};
use crate::{
    Addr, Source, Time, Traffic, ms,
    talk::Lines,
    timing::{LATE_READ, PROOF},
    transfer::{Contest, Needs, Window},
};

/// We ask for this much work at a time: few messages, and little to recover if we die.
pub const GRANT: Time = ms(1000);
const MIN_GRANT_CHUNKS: f64 = 6.0;
/// As many as one head may have in flight, even from a prompt store.
const SMALL_LOAD_CHUNKS: u32 = 64;
/// A silent one takes seconds to fail, so once this many have, the rest are tried together.
const LENDERS_IN_TURN: usize = 4;
/// 512 reads of 4 MiB carry 10 GB/s if each takes 200 ms. Larger chunks count as several.
const MAX_READS: usize = 512;
const READ_BYTES: f64 = (4 << 20) as f64;
/// Only our own reads go beyond this, and only to make up for the store's delay. A lender holds each in its own memory.
const USUAL_MAX_READS: usize = 64;

impl Head {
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
        let useful = self.readable(needs).select(self.granted.without(&needs.have));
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

    pub fn can_borrow(&self, lender: Addr, now: Time) -> bool {
        !is_full(self.windows(), USUAL_MAX_READS)
            && self.channels.get(&Source::Lender(lender)).is_none_or(|channel| self.is_free(channel, now))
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

    pub(super) fn may_use(&self, source: Source, use_lenders: bool) -> bool {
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
