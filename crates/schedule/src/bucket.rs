//! The one bucket from which all reads of storage are paid for, in bytes, before they are granted.
//!
//! A version has one order open at a time. Orders are served as in self-clocked fair queueing: each is stamped with when it
//! would end if every version drew at its weight. So a small one passes a large one, and no share is left unused.
//!
//! What was paid for during an outage is read all at once, and a starved load reads without paying. So the bucket also hears
//! what has been drawn from storage, and fills slowly while that is ahead of the cap.

use std::{collections::BTreeMap, time::Duration};

/// What the bucket holds when it is full, in seconds of the cap. It makes up for a late turn of its owner's thread.
const BURST: f64 = 0.5;
/// How long a stalled version's order waits. One slow reader may be all that has stalled it, and the others need a chunk to show it.
const STALLED_WAIT: Duration = Duration::from_secs(5);
/// Reports come in batches, so what is drawn may be ahead by so many seconds of the cap, and two orders. More than the second is forgiven.
const AHEAD: (f64, f64) = (0.5, 10.0);
/// The share of the cap at which the bucket then fills. Those who pay must get on, whatever others draw.
const OVERDRAWN: f64 = 0.2;

pub struct Bucket<K> {
    /// What it lacks of being full. Only while an order waits can this be negative, which saves up for a large one.
    lack: f64,
    /// What has been drawn beyond the cap.
    ahead: f64,
    /// Of the orders since it was idle.
    largest: f64,
    filled: Duration,
    /// The stamp of the last order that was served.
    clock: f64,
    orders: BTreeMap<K, Order>,
    /// The stamp of each version's last order. Its next follows on from that, unless it has been away.
    stamps: BTreeMap<K, f64>,
}

#[derive(Clone, Copy)]
struct Order {
    bytes: u64,
    /// Its bytes over its weight.
    length: f64,
    stamp: f64,
    since: Duration,
}

impl<K> Default for Bucket<K> {
    fn default() -> Self {
        Self {
            lack: 0.0,
            ahead: 0.0,
            largest: 0.0,
            filled: Duration::ZERO,
            clock: 0.0,
            orders: BTreeMap::new(),
            stamps: BTreeMap::new(),
        }
    }
}

impl<K: Ord + Copy> Bucket<K> {
    pub fn order(&mut self, key: K, bytes: u64, weight: f64, now: Duration) {
        self.wake(now);
        self.largest = self.largest.max(bytes as f64);
        let length = bytes as f64 / weight;
        let stamp = (self.stamps.get(&key).unwrap_or(&self.clock) + length).max(self.clock);
        self.stamps.insert(key, stamp);
        self.orders.insert(key, Order { bytes, length, stamp, since: now });
    }

    pub fn handle_drawn(&mut self, bytes: u64, now: Duration) {
        if bytes > 0 {
            self.wake(now);
            self.ahead += bytes as f64;
        }
    }

    fn wake(&mut self, now: Duration) {
        if self.is_idle() {
            *self = Self { filled: now, ..Self::default() };
        }
    }

    pub fn withdraw(&mut self, key: K) {
        self.orders.remove(&key);
        self.stamps.remove(&key);
    }

    pub fn is_waiting(&self, key: K) -> bool {
        self.orders.contains_key(&key)
    }

    pub fn is_idle(&self) -> bool {
        self.orders.is_empty() && self.lack == 0.0 && self.ahead == 0.0
    }

    /// Returns the orders that are now paid. What a version that `is_stalled` gets only piles up, so it gets little.
    pub fn pay(
        &mut self,
        bytes_per_second: f64,
        is_stalled: impl Fn(K) -> bool,
        now: Duration,
    ) -> Vec<(K, u64)> {
        let due = bytes_per_second * (now - std::mem::replace(&mut self.filled, now)).as_secs_f64();
        let (usual, most) = (bytes_per_second * AHEAD.0, bytes_per_second * AHEAD.1);
        self.ahead = (self.ahead - due).clamp(0.0, most + self.largest * 2.0);
        self.lack -= if self.ahead > usual + self.largest * 2.0 { due * OVERDRAWN } else { due };
        self.lack = self.lack.max(-self.largest);
        let mut queue = Vec::from_iter(self.orders.iter().map(|(&key, &order)| (order, key)));
        queue.retain(|&(order, key)| order.since + STALLED_WAIT <= now || !is_stalled(key));
        queue.sort_by(|a, b| a.0.stamp.total_cmp(&b.0.stamp));
        // One that has just been paid is about to order again. Those that it would pass wait for the next call.
        let (mut paid, mut next) = (Vec::new(), f64::INFINITY);
        for (Order { bytes, length, stamp, .. }, key) in queue {
            if self.lack + bytes as f64 > bytes_per_second * BURST || stamp > next {
                return paid;
            }
            (self.lack, self.clock) = (self.lack + bytes as f64, self.clock.max(stamp));
            next = next.min((stamp + length).max(self.clock));
            self.orders.remove(&key);
            paid.push((key, bytes));
        }
        self.lack = self.lack.max(0.0);
        paid
    }
}
