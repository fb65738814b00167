//! Keeps readers of cached versions from starving a queued load with leases that always overlap.
//!
//! They cannot simply queue behind it: a server's restarting worker would wait for a load that waits
//! for the server. So we note the leases in the load's way, and hold nobody back until enough of those
//! have ended of their own accord. If newer ones keep it out even then, a drain holds readers back for
//! about as long as the noted ones took. If that does not let the load in, it all begins again.

use std::{collections::BTreeSet, time::Duration};

use crate::ledger::{backend::LeaseId, contents::PartOfCopy};

/// Readers pass freely for this long at first, and for at least this long after each drain. It covers
/// the workers of one server starting together.
const OPEN: Duration = Duration::from_secs(30);
/// A review looks at every lease on the node.
const BETWEEN_REVIEWS: Duration = Duration::from_secs(1);
/// A server that is replaced after hours must not make its successor wait for hours. So a drain is at most
/// this many times the last, or this many seconds.
const MOST_GROWTH: u32 = 16;

/// Those made for one queued load.
#[derive(Clone)]
pub(crate) struct Drains {
    length: Duration,
    end: Duration,
    next_review: Duration,
    /// Of the leases that there were after the last drain, those that are left.
    noted: Option<Vec<(LeaseId, PartOfCopy)>>,
    /// How long it took until the load would have fitted beside `noted`.
    turnover: Option<Duration>,
    /// Their leases last, so their readers are not held back.
    lasting: Vec<PartOfCopy>,
}

impl Drains {
    pub fn new(now: Duration) -> Self {
        let (length, lasting) = (Duration::ZERO, Vec::new());
        Self { length, end: now, next_review: now, noted: None, turnover: None, lasting }
    }

    pub fn is_review_due(&self, now: Duration) -> bool {
        self.next_review <= now
    }

    /// `fits_beside` says whether the load would get in if a drain freed all that it can, but for those parts.
    pub fn review(
        &mut self,
        now: Duration,
        leases: Vec<(LeaseId, PartOfCopy)>,
        fits_beside: impl Fn(&[PartOfCopy]) -> bool,
    ) {
        self.next_review = now + BETWEEN_REVIEWS;
        if !fits_beside(&[]) {
            // No drain would help yet, and which leases will last cannot be told before one would.
            *self = Self { next_review: self.next_review, ..Self::new(now) };
            return;
        }
        let noted = self.noted.get_or_insert_with(|| leases.clone());
        let alive = BTreeSet::from_iter(leases.iter().map(|(lease, (replica, _))| (lease, replica)));
        noted.retain(|(lease, (replica, _))| alive.contains(&(lease, replica)));
        self.lasting = noted.iter().map(|(_, leased)| leased.clone()).collect();
        self.lasting.dedup();
        self.turnover = fits_beside(&self.lasting).then(|| self.turnover.unwrap_or(now - self.end));
    }

    /// A reader of these parts wants to pass. Only that starts a drain, so they do not grow while nobody
    /// comes. Returns the length of the one that holds it back.
    pub fn handle_reader(&mut self, parts: &[PartOfCopy], now: Duration) -> Option<Duration> {
        let stays = |(id, part): &PartOfCopy| {
            self.lasting.iter().any(|it| it.0 == *id && part.chunks().is_subset(it.1.chunks()))
        };
        if parts.iter().all(stays) {
            return None;
        }
        let is_due = self.end + self.length.max(OPEN) <= now;
        if let Some(turnover) = self.turnover.take_if(|_| is_due) {
            let last = self.length.max(Duration::from_secs(1));
            self.length = turnover.clamp(2 * last, MOST_GROWTH * last);
            self.end = now + self.length;
            (self.next_review, self.noted) = (self.end, None);
        }
        (now < self.end).then_some(self.length)
    }
}
