//! The record of a load that is still going.

use std::time::Instant;

use chainload_client::{
    ModelRef, Selection,
    history::{LoadRecord, unix_seconds},
    status::Sources,
};
use chainload_relay::TransferStatus;

use super::course::Tracker;

const PAUSED: &str = "its agent was frozen or starved";
const DOWN: &str = "its agent was down";

pub struct Open {
    pub model: ModelRef,
    pub part: Option<Selection>,
    pub asked_unix_seconds: f64,
    /// An instant, and how long the load had lasted by then.
    origin: (Instant, f64),
    pub tracker: Tracker,
    /// How many loads share it.
    pub loads: usize,
    /// What the version's transfer had received at the last look.
    pub received_before: Option<[u64; 3]>,
    pub refusal: Option<String>,
}

impl Open {
    pub fn new(model: ModelRef, part: Option<Selection>, now: Instant) -> Self {
        let (tracker, received_before, refusal) = Default::default();
        Self {
            model,
            part,
            asked_unix_seconds: unix_seconds(),
            origin: (now, 0.0),
            tracker,
            loads: 1,
            received_before,
            refusal,
        }
    }

    /// Takes up what the last agent left open.
    pub fn continue_from(&mut self, LoadRecord { asked_unix_seconds, course, .. }: LoadRecord) {
        let (left_at, age) = (course.last_seen_at, self.asked_unix_seconds - asked_unix_seconds);
        (self.asked_unix_seconds, self.origin.1) = (asked_unix_seconds, age.max(left_at));
        self.tracker = Tracker::resume(course);
        self.tracker.handle_absence(left_at, age, DOWN);
    }

    /// In whole milliseconds, and negative before it began.
    pub fn age(&self, at: Instant) -> f64 {
        let (origin, then) = self.origin;
        then + ((at - origin).as_millis() as f64 - (origin - at).as_millis() as f64) / 1000.0
    }

    pub fn note_pause(&mut self, (from, until): (Instant, Instant)) {
        self.tracker.handle_absence(self.age(from), self.age(until), PAUSED);
    }

    pub fn note_transfers(&mut self, transfers: &[TransferStatus]) {
        let transfer = transfers.iter().find(|it| it.version == self.model.digest);
        let totals =
            transfer.map_or([0; 3], |it| [it.bytes_from_domain, it.bytes_from_fleet, it.bytes_from_storage]);
        let before = self.received_before.replace(totals).unwrap_or(totals);
        let Some(TransferStatus { chain, .. }) = transfer else { return };
        // What came beyond a part's own size is left for another part to count.
        let most = if self.part.is_some() { self.tracker.course.total_bytes } else { u64::MAX };
        let Sources { domain, fleet, storage, .. } = &mut self.tracker.course.received;
        let mut room = most.saturating_sub(*domain + *fleet + *storage);
        let mut counted = totals;
        for (at, bytes) in [domain, fleet, storage].into_iter().enumerate() {
            let more = totals[at].saturating_sub(before[at]).min(room);
            (*bytes, room) = (*bytes + more, room - more);
            counted[at] = totals[at].min(before[at] + more);
        }
        self.received_before = Some(counted);
        let bypassed = chain.upstreams.iter().filter_map(|it| Some((it.addr, it.bypassed.as_ref()?)));
        let suspects = chain.slow.iter().map(|(peer, verdict)| (*peer, verdict)).chain(bypassed);
        suspects.for_each(|(peer, verdict)| self.tracker.handle_suspect(peer, verdict));
    }

    pub fn record(&self) -> LoadRecord {
        LoadRecord {
            model: self.model.clone(),
            asked_unix_seconds: self.asked_unix_seconds,
            course: self.tracker.course.clone(),
        }
    }
}
