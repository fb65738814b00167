//! What each session is told of the whole agent's traffic, to tell an idle link from a shared one.

use std::{
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use chainload_chain::{Logbook, Node, Traffic};
use parking_lot::Mutex;

use crate::{Count, Shared};

static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);

#[derive(Default)]
pub struct Peaks {
    logbook: Mutex<Logbook>,
    sent_from_disk: AtomicU64,
}

impl Peaks {
    pub fn begin_chunk(&self, len: u32) {
        self.logbook.lock().begin_chunk(len, EPOCH.elapsed());
    }

    pub fn begin_disk_chunk(&self, len: u32) {
        self.begin_chunk(len);
        self.sent_from_disk.fetch_add(len.into(), Relaxed);
    }

    pub fn fall_idle(&self) {
        self.logbook.lock().fall_idle();
    }
}

impl Shared {
    pub(crate) fn traffic(&self, node: &mut Node) -> Traffic {
        let mut logbook = self.peaks.logbook.lock();
        let bytes = (self.counters.get(Count::SentBytes), self.counters.received_bytes());
        Traffic {
            sent_from_disk: self.peaks.sent_from_disk.load(Relaxed),
            send_cap: self.config.max_send_rate,
            ..logbook.consult(node, bytes, EPOCH.elapsed())
        }
    }
}
