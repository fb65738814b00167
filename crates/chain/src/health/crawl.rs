//! Finding a link that has all but stopped, before a single chunk has crossed it.
//!
//! A fetch that takes seconds proves nothing by itself, since storage or a disk may be that slow. But a standing queue
//! shows that a link is full. If it is full while carrying next to nothing, and the fetch has had several round trips to
//! get going, then the link has no more room than that.

use serde::{Deserialize, Serialize};

use super::FALLEN;
use crate::{
    Addr, Time, Traffic,
    timing::{DEAD, IDLE_BEAT, PROOF, QUEUE, STALL},
};

/// A loader's oldest fetch, once that has taken seconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Crawl {
    /// Whose link it must cross: a peer's, a lender's, or the loader's own if it is a read of storage.
    pub through: Addr,
    /// `through` is a lender, which is reading for us.
    pub is_lent: bool,
    pub seconds: u8,
    /// The most bytes a second that can have crossed that link for the loader.
    pub rate: Option<u64>,
    /// The same for the loader's own link.
    pub inflow: Option<u64>,
    /// The most that the loader's link has ever carried.
    pub peak: u64,
}

/// What holds up the messages on a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Queue {
    pub delay: Time,
    /// How long it has stood.
    pub age: Time,
}

impl Crawl {
    /// Of our reads for others, if they are all that we wait for.
    pub fn of_lending(traffic: &Traffic, me: Addr) -> Option<Self> {
        let (bytes, waited) =
            traffic.lending.filter(|&(_, waited)| waited >= DEAD && traffic.in_flight == 0)?;
        // Less than all of it has come, so this is too much already, and needs no margin.
        let inflow = Some((bytes as f64 / waited.as_secs_f64() / 2.0) as u64);
        let seconds = waited.as_secs().min(u8::MAX.into()) as u8;
        Some(Self { through: me, is_lent: false, seconds, rate: None, inflow, peak: traffic.peaks.link })
    }

    /// For a link that is carrying `rate`, has carried `peak` bytes a second, and has this standing queue.
    pub fn shows_fall(self, rate: Option<u64>, peak: u64, queue: Queue) -> bool {
        let waited = IDLE_BEAT * self.seconds.into();
        // A fetch that began behind a queue needs longer to get going than one that has made it.
        let longest = if queue.age > waited + IDLE_BEAT { PROOF } else { STALL };
        // Half, since the link may be shared by fetches that we do not hear of.
        rate.is_some_and(|rate| (rate as f64) < peak as f64 * FALLEN / 2.0)
            && queue.delay > QUEUE
            && waited >= (IDLE_BEAT + queue.delay * 3).min(longest)
            // A burst that has only just come is not why the fetch is late.
            && queue.age >= (waited / 2).min(PROOF)
    }
}

/// What nodes in different domains tell each other of such fetches.
#[derive(Default)]
pub struct Complaints {
    heard: Option<(Crawl, Time)>,
    told: Option<(Addr, u8)>,
}

impl Complaints {
    pub fn hear(&mut self, crawl: Crawl, now: Time) {
        self.heard = Some((crawl, now));
    }

    pub fn heard(&self, now: Time) -> Option<Crawl> {
        self.heard.filter(|&(_, at)| now < at + DEAD).map(|(crawl, _)| crawl)
    }

    /// Returns our own, once for each second.
    pub fn poll(&mut self, own: Option<Crawl>) -> Option<Crawl> {
        let news = own.map(|crawl| (crawl.through, crawl.seconds));
        own.filter(|_| news != self.told).inspect(|_| self.told = news)
    }
}
