//! What each session is told of the whole agent's traffic, to tell an idle link from a shared one.

use std::{
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use chainload_chain::{Lumps, Node, Record, Traffic};
use parking_lot::Mutex;

use crate::Shared;

static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);

#[derive(Default)]
pub struct Peaks {
    record: Mutex<Record>,
    sent_from_disk: AtomicU64,
    lumps: Mutex<Lumps>,
    choked_at: Mutex<Option<Instant>>,
}

impl Peaks {
    pub fn begin_chunk(&self, len: u32) {
        self.lumps.lock().begin(len, EPOCH.elapsed());
    }

    pub fn begin_disk_chunk(&self, len: u32) {
        self.begin_chunk(len);
        self.sent_from_disk.fetch_add(len.into(), Relaxed);
    }

    pub fn fall_idle(&self) {
        *self.lumps.lock() = Lumps::default();
    }
}

impl Shared {
    /// Includes what the asking node has learnt.
    pub(crate) fn traffic(&self, node: &mut Node) -> Traffic {
        let (mut best, mut choked_at) = (self.peaks.record.lock(), self.peaks.choked_at.lock());
        *best = best.best(node.record());
        *choked_at = node.take_choked().then(Instant::now).or(*choked_at);
        Traffic {
            sent: self.counters.total("sent_bytes"),
            received: self.counters.total("received_bytes"),
            sent_from_disk: self.peaks.sent_from_disk.load(Relaxed),
            record: *best,
            choked_ago: choked_at.map(|at| at.elapsed()),
            send_cap: self.config.max_send_rate,
            largest_chunk: self.peaks.lumps.lock().largest(*best, EPOCH.elapsed()),
        }
    }
}
