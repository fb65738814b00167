//! What each session is told of the whole agent's traffic, to tell an idle link from a shared one.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use chainload_chain::{Record, Traffic};
use parking_lot::Mutex;

use crate::Shared;

#[derive(Default)]
pub struct Peaks {
    record: Mutex<Record>,
    sent_from_disk: AtomicU64,
    largest_chunk: AtomicU32,
}

impl Peaks {
    pub fn begin_chunk(&self, len: u32) {
        self.largest_chunk.fetch_max(len, Relaxed);
    }

    pub fn begin_disk_chunk(&self, len: u32) {
        self.begin_chunk(len);
        self.sent_from_disk.fetch_add(len.into(), Relaxed);
    }

    pub fn fall_idle(&self) {
        self.largest_chunk.store(0, Relaxed);
    }
}

impl Shared {
    /// `record` is the asking session's.
    pub(crate) fn traffic(&self, record: Record) -> Traffic {
        let mut best = self.peaks.record.lock();
        *best = best.best(record);
        Traffic {
            sent: self.counters.total("sent_bytes"),
            received: self.counters.total("received_bytes"),
            sent_from_disk: self.peaks.sent_from_disk.load(Relaxed),
            record: *best,
            send_cap: self.config.max_send_rate,
            largest_chunk: self.peaks.largest_chunk.load(Relaxed),
        }
    }
}
