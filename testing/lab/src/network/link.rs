//! Throttling. A link hands out its time in order of asking, and a flow asks for one small piece at a
//! time, so flows share a link evenly and one that is slow elsewhere takes only what it can use.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// One packet. So small a message is charged but not queued, as under fair queueing...
const SMALL_BYTES: usize = 1500;
/// ...unless the queue is this long, so that a stream of small messages is throttled too.
const SMALL_QUEUE: Duration = Duration::from_millis(250);
/// An idle link's whole burst: one tick of the timer.
const BURST: Duration = Duration::from_millis(1);
/// A flow that this machine woke late may catch up by this much.
const MAX_CATCH_UP: Duration = Duration::from_millis(20);
/// A slow link trickles: no piece holds it for longer than 1/100 s.
const MIN_PIECES_PER_SECOND: f64 = 100.0;

/// One direction of a cable.
pub struct Link(Mutex<State>);

struct State {
    full_rate: f64,
    rate: f64,
    free_at: Instant,
    carried_bytes: u64,
}

impl Link {
    pub fn new(rate: Option<u64>) -> Arc<Self> {
        let rate = rate.map_or(f64::INFINITY, |rate| rate as f64);
        Arc::new(Self(Mutex::new(State { full_rate: rate, rate, free_at: Instant::now(), carried_bytes: 0 })))
    }

    /// Sets the rate to a share of the full one.
    pub fn slow_to(&self, share: f64) -> anyhow::Result<()> {
        let mut state = self.0.lock();
        anyhow::ensure!(state.full_rate.is_finite(), "only a throttled link can be slowed; give it a rate");
        state.rate = state.full_rate * share;
        Ok(())
    }

    pub fn carried_bytes(&self) -> u64 {
        self.0.lock().carried_bytes
    }

    /// When `bytes` that could have left at `earliest` will have crossed.
    fn book(&self, bytes: usize, earliest: Instant) -> Instant {
        let mut state = self.0.lock();
        state.carried_bytes += bytes as u64;
        state.free_at = state.free_at.max(earliest) + Duration::from_secs_f64(bytes as f64 / state.rate);
        state.free_at
    }
}

/// One direction of a connection, over several links.
pub struct Flow {
    links: Vec<Arc<Link>>,
    max_piece_bytes: usize,
    late_by: Duration,
}

impl Flow {
    pub fn new(links: Vec<Arc<Link>>, max_piece_bytes: usize) -> Self {
        Self { links, max_piece_bytes, late_by: Duration::ZERO }
    }

    /// The most to give to [`Self::carry`] next.
    pub fn piece_bytes(&self) -> usize {
        let narrowest = self.links.iter().map(|link| link.0.lock().rate).fold(f64::INFINITY, f64::min);
        ((narrowest / MIN_PIECES_PER_SECOND) as usize).clamp(2 * SMALL_BYTES, self.max_piece_bytes)
    }

    /// Waits as long as `bytes` take to cross.
    pub async fn carry(&mut self, bytes: usize) {
        let now = Instant::now();
        let earliest = now - BURST - self.late_by;
        let arrival = self.links.iter().map(|link| link.book(bytes, earliest)).max().unwrap_or(now);
        if arrival > if bytes <= SMALL_BYTES { now + SMALL_QUEUE } else { now } {
            tokio::time::sleep_until(arrival).await;
        }
        self.late_by = arrival.elapsed().saturating_sub(BURST).min(MAX_CATCH_UP);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn seconds_to_send(links: &[&Arc<Link>], bytes: usize) -> f64 {
        let mut flow = Flow::new(links.iter().copied().cloned().collect(), 4000);
        let (start, mut left) = (Instant::now(), bytes);
        while left > 0 {
            let piece = flow.piece_bytes().min(left);
            flow.carry(piece).await;
            left -= piece;
        }
        start.elapsed().as_secs_f64()
    }

    #[tokio::test(start_paused = true)]
    async fn flows_share_a_link_evenly_and_leave_what_they_cannot_use() {
        let (shared, narrow) = (Link::new(Some(1_000_000)), Link::new(Some(100_000)));
        let (wide_path, narrow_path) = ([&shared], [&shared, &narrow]);
        let times = tokio::join!(
            seconds_to_send(&wide_path, 4_500_000),
            seconds_to_send(&wide_path, 4_500_000),
            seconds_to_send(&narrow_path, 1_000_000)
        );
        for seconds in <[f64; 3]>::from(times) {
            assert!((9.9..10.1).contains(&seconds), "{times:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_message_passes_a_queue_but_a_stream_of_them_is_throttled() {
        let link = Link::new(Some(100_000));
        link.book(10_000, Instant::now());
        assert_eq!(seconds_to_send(&[&link], 100).await, 0.0);
        let (mut flow, start) = (Flow::new(vec![link], 4000), Instant::now());
        for _ in 0..1000 {
            flow.carry(1000).await;
        }
        assert!(start.elapsed() > Duration::from_millis(9_800));
    }
}
