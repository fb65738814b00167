//! How much of its link the whole agent is using, and how much it has ever used.

use super::load::Load;
use crate::{
    Record, Time, Traffic, ms,
    talk::{Gauge, Lines, TRICKLE},
};

const SAMPLE: Time = ms(600);
/// An agent that wakes this late is short of CPU, and an idle link says nothing about its peers.
const STARVED: Time = ms(40);
/// A few chunks that each take this long can outlast a sample.
const LUMP: Time = ms(40);

#[derive(Default)]
pub struct Meter {
    /// When the current sample began.
    began: Option<(Time, Traffic)>,
    /// Bytes a second over the last sample.
    sending: u64,
    receiving: u64,
    /// By an operator, or by its disk.
    is_capped: bool,
    largest_chunk: u32,
    pub record: Record,
}

impl Meter {
    pub fn handle_traffic(&mut self, traffic: Traffic, now: Time) {
        self.record = self.record.best(traffic.record);
        self.largest_chunk = traffic.largest_chunk;
        let (at, before) = *self.began.get_or_insert((now, traffic));
        if now >= at + SAMPLE {
            let rate = |bytes: u64| (bytes as f64 / (now - at).as_secs_f64()) as u64;
            let sending = rate(traffic.sent.saturating_sub(before.sent));
            // A sample is flattered by the sockets' buffers if it is the first, and by large chunks.
            if sending > 16 * u64::from(self.largest_chunk) {
                self.record.link = self.record.link.max(sending.min(self.sending));
            }
            (self.sending, self.receiving) =
                (sending, rate(traffic.received.saturating_sub(before.received)));
            // A sample in which nothing was sent leaves the last opinion standing.
            if sending > 0 {
                self.is_capped = traffic.sent_from_disk > before.sent_from_disk
                    || traffic.send_cap.is_some_and(|cap| sending > cap / 2);
            }
            self.began = Some((now, traffic));
        }
    }

    /// Whether the link is in use, at a sliver of what it has carried.
    pub fn is_trickling(&self, lines: &Lines) -> bool {
        let rate = self.sending.max(self.receiving);
        rate > 0
            && (rate as f64) < self.record.link as f64 * TRICKLE
            && !self.is_capped
            && lines.lag() <= STARVED
    }

    /// Another version's chunks can fill the link unseen, if they are large.
    fn is_blind(&self, load: Option<&Load>) -> bool {
        let ours = load.map_or(0, |load| load.needs.manifest.chunk_bytes());
        self.largest_chunk > ours
            && f64::from(self.largest_chunk) > self.record.link as f64 * LUMP.as_secs_f64()
    }

    pub fn read(&self, load: Option<&Load>, lines: &Lines) -> Gauge {
        let unseen =
            if self.is_blind(load) || self.is_capped || lines.lag() > STARVED { u64::MAX } else { 0 };
        let mut gauge = Gauge {
            sending: self.sending,
            receiving: self.receiving,
            unseen,
            record: self.record.link,
            uplink_record: self.record.uplink,
            ..Gauge::default()
        };
        let Some(load @ Load { intake, needs, .. }) = load.filter(|load| load.is_running) else {
            return gauge;
        };
        gauge.mean = intake.pace.mean(lines.now);
        gauge.transit = intake.links.iter().map(|link| link.window.transit as u64).max().unwrap_or(0);
        // Large chunks can be on their way for a whole sample, and at most this much is arriving unseen.
        let ages = load.in_flight().map(|(_, asked)| lines.now - asked);
        let unseen = ages.filter(|&age| age > SAMPLE).map(|age| intake.pace.scale.chunk / age.as_secs_f64());
        gauge.unseen = gauge.unseen.max(unseen.sum::<f64>() as u64);
        let waits = intake.links.iter().filter(|link| link.is_primary() && !link.window.is_empty());
        if let Some(link) = waits.filter(|link| link.ready.len() > 2).max_by_key(|link| link.ready.len()) {
            let is_long = f64::from(needs.left()) * intake.pace.scale.chunk > 3.0 * gauge.receiving as f64;
            gauge.waiting_on = is_long.then_some(link.feed.from);
        }
        gauge
    }
}
