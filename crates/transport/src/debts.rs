//! What peers have cost the agent's own thread. Each address may have half of it, and must then rest.

use std::{
    collections::HashMap,
    net::IpAddr,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

/// How far an address may run ahead of its half. A mass start comes in bursts.
const CREDIT: Duration = Duration::from_millis(400);

/// When each address will have rested for as long as it has kept us working, in all sessions together.
#[derive(Default)]
pub struct Debts(Mutex<HashMap<IpAddr, Instant>>);

impl Debts {
    /// Shares `work` evenly among these. One that is named twice pays twice.
    pub fn charge(&self, payers: impl ExactSizeIterator<Item = IpAddr>, work: Duration) {
        let (now, mut debts) = (Instant::now(), self.0.lock());
        let each = work * 2 / payers.len().max(1) as u32;
        if debts.len() == debts.capacity() {
            debts.retain(|_, paid_at| *paid_at > now);
        }
        for payer in payers {
            let paid_at = debts.entry(payer).or_insert(now);
            *paid_at = now.max(*paid_at) + each;
        }
    }

    /// `None` if it need not wait.
    pub fn rests_until(&self, from: IpAddr) -> Option<Instant> {
        self.0.lock().get(&from)?.checked_sub(CREDIT).filter(|&until| until > Instant::now())
    }

    pub fn has_charged(&self, from: IpAddr) -> bool {
        self.0.lock().contains_key(&from)
    }

    pub fn must_wait(&self, from: IpAddr, now: Instant) -> bool {
        self.0.lock().get(&from).is_some_and(|&paid_at| paid_at > now + CREDIT)
    }
}

/// Counts only this thread's own work, so that no peer pays for our being paused or starved. Each reading is
/// a system call, so it is started only when there is somebody to charge.
pub struct Stopwatch(Duration);

impl Stopwatch {
    pub fn start() -> Self {
        Self(clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default())
    }

    pub fn lap(&mut self) -> Duration {
        let began = std::mem::replace(self, Self::start()).0;
        self.0.saturating_sub(began)
    }
}
