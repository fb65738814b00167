//! What an agent knows of its own link. Its nodes all share it, so versions see each other's traffic.

use std::collections::BTreeMap;

use chainload_model::Digest;

use super::{
    FALLEN, PeakRates, Rate, SLOW, Speed, TRICKLE, Traffic, card::Card, first_byte::FirstByte, inflow::Inflow,
};
use crate::{
    Addr, Sample, Source, Time, WINDOW_SLACK as SLACK,
    timing::{BEAT, IDLE_BEAT, PENALTY, PROOF, STALL},
};

/// Chunks count as sent when they are asked for, which can be in bursts.
/// A peak rate spans this many times longer than a rate.
const PEAK_SPANS: u32 = 16;
/// Peers ask for another chunk as each lands, so a slow link is seldom asked for many more than this at once,
/// or for more than a few seconds' work.
const UNSENT_CHUNKS: f64 = 3.0;
/// An agent that queues for a core for this share of its time is short of CPU.
const SHORT_OF_CPU: f64 = 0.25;
/// It has CPU to spare once it has wanted one for less than that, in so many samples in a row. A pause makes one.
const CALM_SAMPLES: u32 = 3;

/// Where a fetch comes from.
#[derive(Clone, Copy, PartialEq)]
pub enum Way {
    /// A peer in our domain.
    Near,
    /// A lender, or a peer in another domain.
    Far,
    Storage,
}

impl Way {
    pub fn of(source: Source, is_mate: impl FnOnce(Addr) -> bool) -> Self {
        match source {
            Source::Storage => Self::Storage,
            Source::Peer(peer) if is_mate(peer) => Self::Near,
            _ => Self::Far,
        }
    }
}

#[derive(Default)]
pub struct Meter {
    /// In bytes on the wire, so that it holds whether or not the next version can be coded.
    pub peaks: PeakRates,
    gain: Gain,
    /// Without one, as on loopback, every fetch is taken to cross the link.
    card: Option<Card>,
    /// An operator's limit on sending, in bytes a second.
    send_cap: Option<f64>,
    inward: Speed,
    /// The part that crosses the domain's uplink.
    from_afar: Speed,
    received: Rate,
    /// On the wire, whether or not their chunks are whole yet.
    arrived_bytes: u64,
    inflow: Inflow,
    first_byte: FirstByte,
    /// When nothing was last on its way, if that is so now.
    idle_since: Option<Time>,
    /// A chunk is taken to be on its way until the next is asked for.
    outward: Speed,
    last_served: Option<(u32, Time)>,
    sent: Rate,
    /// We cannot see a chunk leave. But a link that does more than trickle has sent all that it was asked for by then.
    sent_by: Time,
    last_taker: Option<Addr>,
    /// Until then, another may still be receiving too.
    shared_until: Time,
    served: BTreeMap<(Digest, Addr), (Rate, Time)>,
    /// How long the agent had wanted a core, how much of that it had queued, and when.
    cpu: ([Time; 2], Time),
    short_of_cpu_until: Time,
    calm_samples: u32,
    /// It has paused since the last sample, and the next decides whether CPU was why.
    has_paused: bool,
    unwell_until: Time,
    crowd: super::crowd::Crowd,
    /// Until then, something other than the link may be setting its pace.
    excused_until: Time,
    /// The bytes of the reads that we are making for others, and since when nothing else has begun or ended.
    lending: (u64, Time),
    /// We cannot see those arrive. But a link that has not fallen has taken them in by then.
    lent_by: Time,
    /// When it was last jammed, and whether it has fallen.
    jammed: Option<(Time, bool)>,
    /// When it last received more than a sliver of its peak rate, or had nothing to receive.
    flowed: Time,
    /// When each peer was last heard, and about which version.
    heard: BTreeMap<Addr, (Time, Digest)>,
    /// What the index's lines showed, and when.
    pub(crate) samples: (Vec<Sample>, Time),
    /// By the last reading, which counts for a beat.
    pub(crate) choked_until: Time,
    /// The agent has paused, and stands aside as planner until then.
    pub(crate) aside_until: Time,
}

/// How many bytes of chunks each byte on the wire carries.
#[derive(Default)]
struct Gain {
    value: Option<f64>,
    /// The totals that the next sample counts from. `None` if nobody reports any, and chunks travel as they are.
    totals: Option<(u64, u64)>,
}

impl Meter {
    pub fn new(send_cap: Option<u64>) -> Self {
        Self { send_cap: send_cap.map(|cap| cap as f64), ..Self::default() }
    }

    pub fn begin_fetch(&mut self, bytes: u32, way: Way, now: Time) {
        // The next fetch follows the last after a moment.
        if self.idle_since.take().is_some_and(|since| since + SLACK < now) {
            self.inflow.clear();
        }
        if self.inward.in_flight() == 0 {
            self.first_byte.handle_asked(now < self.sent_by, now);
        }
        self.inward.begin(bytes, now);
        if way != Way::Near {
            self.from_afar.begin(bytes, now);
        }
        if let Some(card) = self.card.as_mut().filter(|_| way != Way::Storage) {
            card.begin_from_peer(bytes, now);
        }
    }

    pub fn end_fetch(&mut self, bytes: u32, way: Way, has_landed: bool, now: Time) {
        self.inward.end(bytes, has_landed, now);
        self.first_byte.handle_ended(has_landed, now);
        self.idle_since = (self.inward.in_flight() == 0).then_some(now);
        if way != Way::Near {
            self.from_afar.end(bytes, has_landed, now);
        }
        let memory = self.memory(now);
        let card = self.card.as_mut().filter(|_| way != Way::Storage);
        let from_peers = card.map_or(0.0, |card| card.end_from_peer(bytes, has_landed, memory, now));
        if has_landed {
            self.received.add(bytes, memory, now);
            // A shaper passes a lone chunk in a flash, and a bunch flatters a rate. The lesser is safe from both.
            let sustained = self.inward.get(now).min(self.received.get(memory, now));
            let rates = self.on_the_wire([sustained, self.from_afar.get(now).min(sustained)]);
            let [from_peers] = self.on_the_wire([from_peers]);
            self.card.iter_mut().for_each(|card| card.claim(rates));
            self.raise_peaks(rates.map(|rate| if self.card.is_some() { rate.min(from_peers) } else { rate }));
        }
    }

    /// `total` gives all the bytes that the card which peers use has received. If that card is known, this is due before
    /// each fetch begins, and before each reading.
    pub fn note_card(&mut self, total: impl FnOnce() -> Option<u64>, is_beginning: bool, now: Time) {
        let card = self.card.get_or_insert_default();
        if is_beginning || self.inward.in_flight() > 0 || card.has_claim() {
            let rates = card.confirm(total, now);
            self.raise_peaks(rates);
        }
    }

    /// A peer has asked for a chunk that we hold, or have read for it.
    pub fn serve(&mut self, version: Digest, to: Addr, bytes: u32, now: Time) {
        match self.last_served.replace((bytes, now)) {
            Some((last, at)) if now < at + STALL => self.outward.end(last, true, now),
            _ => self.outward = Speed::presumed(self.coded_peaks().link as f64, bytes),
        }
        self.outward.begin(bytes, now);
        let memory = self.memory(now);
        // With no session nobody reads the meter, and a peer may call itself anything.
        if self.served.len() >= 1024
            && self.served.len().is_power_of_two()
            && !self.served.contains_key(&(version, to))
        {
            self.forget_takers(now);
        }
        let (rate, at) = self.served.entry((version, to)).or_default();
        rate.add(bytes, memory, now);
        *at = now;
        if self.last_taker.replace(to) != Some(to) {
            self.shared_until = self.sent_by;
        }
        let takes = |bytes: f64| {
            Time::try_from_secs_f64(bytes / (self.coded_peaks().link as f64 * TRICKLE))
                .unwrap_or(PENALTY)
                .min(PENALTY)
        };
        let most = takes(self.chunk_bytes().max(bytes.into()) * UNSENT_CHUNKS).max(STALL);
        self.sent_by = (self.sent_by.max(now) + takes(bytes.into())).min(now + most);
        self.sent.add(bytes, memory * PEAK_SPANS, now);
        let sustained = self.sent.get(memory * PEAK_SPANS, now).min(self.outward.get(now));
        self.raise_peaks(self.on_the_wire([sustained, 0.0]));
    }

    /// All the bytes of chunks that have come and gone, and what they took on the wire.
    pub fn note_totals(&mut self, raw: u64, wire: u64) {
        let (raw_before, wire_before) = *self.gain.totals.get_or_insert((raw, wire));
        if (raw - raw_before) as f64 > self.chunk_bytes() * f64::from(PEAK_SPANS) {
            let value = (raw - raw_before) as f64 / (wire - wire_before).max(1) as f64;
            self.gain = Gain { value: Some(value.max(1.0)), totals: Some((raw, wire)) };
        }
    }

    /// All the bytes that fetches have ever brought in on the wire, even of chunks that are not whole. Due before each reading.
    pub fn note_arrived(&mut self, total: u64, now: Time) {
        self.arrived_bytes = total;
        self.first_byte.note_arrived(total, now);
        if self.inward.in_flight() > 0 {
            self.inflow.note(total, now);
        }
    }

    /// The bytes of the reads that we are making for others. Due before each reading.
    pub fn note_lending(&mut self, bytes: u64, now: Time) {
        if bytes > self.lending.0 {
            let takes = Time::try_from_secs_f64(bytes as f64 / (self.peaks.link as f64 * FALLEN));
            self.lent_by = now + takes.unwrap_or(PROOF).min(PROOF);
        }
        if bytes != self.lending.0 || self.inward.in_flight() > 0 {
            self.lending = (bytes, now);
        }
    }

    /// `total` gives all the time that the agent has wanted a core, and how much of that it has queued. Due before each reading.
    pub fn note_cpu(&mut self, total: impl FnOnce() -> [Time; 2], now: Time) {
        let (before, since) = self.cpu;
        if since + BEAT * 2 <= now {
            self.cpu = (total(), now);
            let [awake, queued] = [0, 1].map(|at| self.cpu.0[at].saturating_sub(before[at]));
            let much = (now - since).mul_f64(SHORT_OF_CPU);
            if queued > much {
                self.short_of_cpu_until = now + STALL;
            }
            self.calm_samples = if awake > much { 0 } else { CALM_SAMPLES.min(self.calm_samples + 1) };
            if std::mem::take(&mut self.has_paused) {
                self.note_lateness(now);
            }
        }
    }

    /// Another version is about to flow.
    pub fn forget_gain(&mut self) {
        self.gain.value = None;
    }

    /// A disk may be far slower than the link, with nothing wrong.
    pub fn note_disk_read(&mut self, now: Time) {
        self.excused_until = now + STALL;
    }

    /// What we read for others takes up the link too, unseen.
    pub(crate) fn note_lent(&mut self, now: Time) {
        self.excused_until = self.excused_until.max(now + IDLE_BEAT);
        self.lending.1 = now;
    }

    /// On waking, this may come before or after the sample of CPU that spans the pause.
    pub(crate) fn note_pause(&mut self, now: Time) {
        self.has_paused = self.cpu.1 + BEAT * 2 <= now;
        self.note_lateness(now);
    }

    /// The agent has paused, or is jammed.
    fn note_lateness(&mut self, now: Time) {
        if self.calm_samples == CALM_SAMPLES {
            self.unwell_until = now + PENALTY;
        }
    }

    pub(crate) fn note_jam(&mut self, has_fallen: bool, now: Time) {
        self.note_lateness(now);
        self.jammed = Some((now, has_fallen || self.jammed.is_some_and(|(_, had)| had)));
    }

    /// When any node last heard it.
    pub(crate) fn heard(&self, peer: Addr) -> Option<Time> {
        self.heard.get(&peer).map(|&(at, _)| at)
    }

    /// Takes how long ago a node has heard its peers, and returns what others know better.
    pub(crate) fn pool_heard(
        &mut self,
        version: Digest,
        silences: impl Iterator<Item = (Addr, Option<Time>)>,
        now: Time,
    ) -> Vec<(Addr, Time)> {
        self.heard.retain(|_, (at, _)| now < *at + PENALTY * 2);
        let mut news = Vec::new();
        for (peer, ago) in silences {
            match (self.heard.get(&peer), ago.map(|ago| now.saturating_sub(ago))) {
                (Some(&(known, of)), at) if at.is_none_or(|at| at < known + BEAT) => {
                    let is_news = of != version && at.is_none_or(|at| at + BEAT < known);
                    news.extend(is_news.then_some((peer, now.saturating_sub(known))));
                }
                (_, at) => self.heard.extend(at.map(|at| (peer, (at, version)))),
            }
        }
        news
    }

    pub(crate) fn read(&mut self, version: Digest, now: Time) -> Traffic {
        let memory = self.memory(now);
        self.forget_takers(now);
        let rates = self.served.iter().map(|(&key, (rate, _))| (key, rate.get(memory, now)));
        let sending = rates.clone().map(|(_, rate)| rate).sum::<f64>();
        let (receiving, peak) = (self.received.get(memory, now), self.coded_peaks().link as f64);

        // Links are as fast one way as the other, and while we receive, that is the fresher evidence.
        let is_receiving = self.inward.in_flight() > 0 || receiving > self.inward.get(now) * TRICKLE;
        let gain = self.gain.value.unwrap_or(1.0);
        let inflow = self.inflow.get().filter(|_| self.inward.in_flight() > 0).map(|wire| wire * gain);
        let (sliver, by_chunk) = (peak * TRICKLE, if is_receiving { self.inward.get(now) } else { 0.0 });
        // Where bytes and chunks disagree on whether the link trickles, the bytes are right.
        let inward = inflow.filter(|&by_byte| (by_byte < sliver) != (by_chunk < sliver)).unwrap_or(by_chunk);
        let capacity = if by_chunk > 0.0 { by_chunk } else { peak.max(sending) };
        let may_be_sending = now < self.sent_by;
        let is_neglected = !may_be_sending && self.last_served.is_some_and(|(_, at)| at + IDLE_BEAT < now);
        let speed = inward.max(self.outward.get(now).min(if is_neglected { sending } else { f64::MAX }));

        let is_excused = now < self.excused_until
            || (self.lending.0 > 0 && now < self.lent_by)
            || self.send_cap.is_some_and(|cap| sending > cap * TRICKLE);
        let is_trickling = speed < sliver && !is_excused;
        // A lone chunk can look quick, and each return to planning costs an election. It takes a full rate.
        self.jammed.take_if(|(at, _)| {
            receiving > peak * SLOW || (!is_receiving && sending > peak * SLOW) || *at + PENALTY < now
        });
        if inflow.is_some_and(|rate| rate > sliver) {
            self.jammed.iter_mut().for_each(|(_, has_fallen)| *has_fallen = false);
        }
        if self.inward.in_flight() == 0 || receiving > peak * TRICKLE * 2.0 {
            self.flowed = now;
        }
        self.first_byte.note_share(receiving.min(by_chunk) / peak.max(1.0), now);
        let is_starved = self.flowed + BEAT.max(memory) * 2 < now;
        let is_choked = is_starved || (is_trickling && (self.inward.in_flight() > 0 || sending > 0.0));
        self.choked_until = if is_choked { now + BEAT } else { now };
        Traffic {
            speed,
            capacity: self.send_cap.map_or(capacity, |cap| cap.min(capacity)),
            send_cap: self.send_cap,
            receiving,
            sending,
            may_be_sending,
            sole_taker: self.last_taker.filter(|_| self.shared_until <= now),
            served: rates.filter(|((of, _), _)| *of == version).map(|((_, to), rate)| (to, rate)).collect(),
            in_flight: self.inward.in_flight(),
            lending: (self.lending.0 > 0).then(|| (self.lending.0, now.saturating_sub(self.lending.1))),
            arrived: (self.arrived_bytes as f64 * gain) as u64,
            read_bytes: 0,
            is_prefetch: false,
            inflow,
            steady_inflow: inflow.filter(|_| self.inflow.is_steady()),
            has_paused: self.inflow.has_paused(now),
            foreign_delay: self.first_byte.delay(),
            should_rest: is_trickling && !may_be_sending && self.first_byte.is_due(now),
            memory,
            peaks: self.coded_peaks(),
            has_many_versions: self.crowd.note(version, now),
            is_unwell: now < self.unwell_until,
            is_short_of_cpu: now < self.short_of_cpu_until,
            is_trickling,
            is_choked,
            is_jammed: self.jammed.is_some(),
            has_seen_jam: false,
            has_fallen: self.jammed.is_some_and(|(_, has_fallen)| has_fallen),
            heard: Vec::new(),
            aside_for: self.aside_until.saturating_sub(now),
            samples: if now < self.samples.1 + BEAT { self.samples.0.clone() } else { Vec::new() },
        }
    }

    fn forget_takers(&mut self, now: Time) {
        let memory = self.memory(now);
        self.served.retain(|_, (_, at)| now < *at + memory * PEAK_SPANS);
    }

    fn memory(&self, now: Time) -> Time {
        Rate::memory(self.chunk_bytes(), self.inward.get(now).max(self.peaks.link as f64))
    }

    fn chunk_bytes(&self) -> f64 {
        self.inward.chunk_bytes().max(self.outward.chunk_bytes())
    }

    /// Zero until we know how well the chunks are coded.
    fn on_the_wire<const N: usize>(&self, rates: [f64; N]) -> [f64; N] {
        let gain = self.gain.value.or(self.gain.totals.is_none().then_some(1.0));
        rates.map(|rate| gain.map_or(0.0, |gain| rate / gain))
    }

    fn raise_peaks(&mut self, [link, uplink]: [f64; 2]) {
        self.peaks.link = self.peaks.link.max(link as u64);
        self.peaks.uplink = self.peaks.uplink.max(uplink as u64);
    }

    /// The peak rates, in bytes of the chunks that are flowing now.
    fn coded_peaks(&self) -> PeakRates {
        let coded = |wire: u64| (wire as f64 * self.gain.value.unwrap_or(1.0)) as u64;
        PeakRates { link: coded(self.peaks.link), uplink: coded(self.peaks.uplink), burst: self.peaks.burst }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ms;

    fn version() -> Digest {
        Digest::of(b"")
    }

    /// Receives 1,000 bytes `every` so many milliseconds for 10 s, and says whether the link ever trickled.
    fn receive(meter: &mut Meter, from: u64, every: u64) -> bool {
        let starts = (from..from + 10_000).step_by(every as usize);
        starts.fold(false, |has_trickled, start| {
            meter.begin_fetch(1000, Way::Near, ms(start));
            let is_trickling = meter.read(version(), ms(start + every)).is_trickling;
            meter.end_fetch(1000, Way::Near, true, ms(start + every));
            has_trickled || is_trickling
        })
    }

    /// The peak rate after a second of 1 MB/s, of which the card sees so many bytes in a thousand.
    fn peak_after(way: Way, seen: u64) -> u64 {
        let mut meter = Meter::default();
        for at in 0..1000 {
            meter.note_card(|| Some(at * seen), true, ms(at));
            meter.begin_fetch(1000, way, ms(at));
            meter.end_fetch(1000, way, true, ms(at + 1));
        }
        meter.note_card(|| Some(1000 * seen), false, ms(1100));
        meter.peaks.link
    }

    #[test]
    fn storage_sets_a_peak_only_if_it_crosses_the_card_and_peers_always_do() {
        assert_eq!(peak_after(Way::Storage, 10), 0);
        for (way, seen) in [(Way::Storage, 1050), (Way::Near, 1050), (Way::Near, 0), (Way::Far, 0)] {
            assert!((990_000..1_010_000).contains(&peak_after(way, seen)), "{seen}");
        }
    }

    #[test]
    fn a_meter_that_nobody_reads_forgets_old_takers() {
        let mut meter = Meter::default();
        for port in 0..50_000 {
            meter.serve(version(), ([10, 0, 0, 1], port).into(), 1000, ms(u64::from(port) * 1000));
        }
        assert!(meter.served.len() <= 1024, "{}", meter.served.len());
    }

    #[test]
    fn a_link_trickles_at_a_twentieth_of_its_peak_and_not_at_a_tenth() {
        let mut meter = Meter::default();
        assert!(!receive(&mut meter, 0, 10));
        assert!(!receive(&mut meter, 10_000, 100));
        assert!(receive(&mut meter, 20_000, 200));
    }

    #[test]
    fn a_link_that_was_always_slow_does_not_trickle() {
        assert!(!receive(&mut Meter::default(), 0, 1000));
    }

    #[test]
    fn a_jam_is_remembered_until_more_than_a_trickle_has_passed() {
        let mut meter = Meter::default();
        receive(&mut meter, 0, 10);
        receive(&mut meter, 10_000, 200);
        meter.note_jam(false, ms(20_000));
        receive(&mut meter, 20_000, 200);
        assert!(meter.read(version(), ms(30_000)).is_jammed);
        receive(&mut meter, 30_000, 10);
        assert!(!meter.read(version(), ms(39_990)).is_jammed);
    }

    #[test]
    fn reads_for_others_explain_a_trickle_for_as_long_as_a_link_that_has_not_fallen_needs() {
        let mut meter =
            Meter { peaks: PeakRates { link: 19_000, ..PeakRates::default() }, ..Meter::default() };
        meter.note_lending(3000, ms(0));
        assert_eq!([2900, 3100].map(|at| meter.read(version(), ms(at)).is_trickling), [false, true]);
    }

    #[test]
    fn a_disk_explains_a_trickle() {
        for is_from_disk in [false, true] {
            let mut meter =
                Meter { peaks: PeakRates { link: 1_000_000, ..PeakRates::default() }, ..Meter::default() };
            for at in (0..100).map(|n| ms(n * 100)) {
                meter.serve(version(), ([10, 0, 0, 1], 1).into(), 1000, at);
                if is_from_disk {
                    meter.note_disk_read(at);
                }
            }
            assert_eq!(meter.read(version(), ms(10_000)).is_trickling, !is_from_disk);
        }
    }

    #[test]
    fn a_burst_of_requests_sets_no_peak() {
        let mut meter =
            Meter { peaks: PeakRates { link: 100_000, ..PeakRates::default() }, ..Meter::default() };
        (0..32).for_each(|peer| meter.serve(version(), ([10, 0, 0, peer], 1).into(), 1000, ms(0)));
        assert_eq!(meter.peaks.link, 100_000);
    }
}
