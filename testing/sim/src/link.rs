//! One direction of one link: a first-come queue whose rate can change, and which bytes can leave.
//!
//! A place in the queue is a position on an odometer that counts the nanoseconds of work which the
//! link could have done at its full rate. So a change of rate moves nobody's place, only its time.

use std::ops::Range;

use crate::Time;

/// Headers and acknowledgements, for each byte of a chunk, with 9,000-byte packets.
const OVERHEAD: f64 = 1.012;
/// What a link's buffer usually holds at least, however short its time.
pub const BUFFER_BYTES: usize = 512 << 10;
/// Flows among which a jammed link is taken to be shared.
const SHARERS: u64 = 64;

type Position = u64;

#[derive(Clone)]
pub struct Link {
    rate: f64,
    buffer: Time,
    pub buffer_bytes: usize,
    share: f64,
    /// When the share last changed, and the position then.
    changed: (Time, Position),
    tail: Position,
    /// Stretches cut out of the queue, each in the positions that the earlier ones left.
    refunds: Vec<Range<Position>>,
}

/// A place in one link's queue.
#[derive(Clone, Copy)]
pub struct Turn {
    bytes: usize,
    end: Position,
    /// It is through by here, however long the queue.
    latest: Position,
    /// The refunds made before it was queued.
    refunds: usize,
}

impl Link {
    pub fn new(rate: f64, buffer: Time) -> Self {
        Self {
            rate,
            buffer,
            buffer_bytes: BUFFER_BYTES,
            share: 1.0,
            changed: (Time::ZERO, 0),
            tail: 0,
            refunds: Vec::new(),
        }
    }

    pub fn set_share(&mut self, share: f64, now: Time) {
        if share != self.share {
            (self.changed, self.share) = ((now, self.position(now)), share);
        }
    }

    pub fn queue(&mut self, bytes: usize, now: Time) -> Turn {
        self.tail = self.tail.max(self.position(now)) + self.work(bytes);
        Turn { bytes, end: self.tail, latest: Position::MAX, refunds: self.refunds.len() }
    }

    /// Waits only for what the buffer holds, not for all that others have yet to send.
    pub fn cut_in(&mut self, bytes: usize, headers: usize, now: Time) -> Turn {
        let latest = self.position(now) + self.buffer_work() + self.work(bytes) * SHARERS;
        Turn { latest, ..self.queue(bytes + headers, now) }
    }

    /// How long a packet that came now would wait.
    pub fn wait(&self, now: Time) -> Time {
        let work = self.tail.saturating_sub(self.position(now)).min(self.buffer_work());
        Time::from_nanos((work as f64 / self.share) as u64)
    }

    /// When its last byte is through, unless the link changes again.
    pub fn due(&self, turn: &Turn) -> Time {
        let (since, position) = self.changed;
        let work = self.end(turn).min(turn.latest).saturating_sub(position);
        since + Time::from_nanos((work as f64 / self.share) as u64)
    }

    pub fn unsent_bytes(&self, turn: &Turn, now: Time) -> usize {
        let left = self.end(turn).min(turn.latest).saturating_sub(self.position(now));
        let share = left as f64 / self.work(turn.bytes).max(1) as f64;
        (turn.bytes as f64 * share.min(1.0)) as usize
    }

    /// Takes back the turn's last bytes, as far as they are still queued. Those behind move up.
    pub fn refund(&mut self, turn: &Turn, bytes: usize, now: Time) {
        let end = self.end(turn);
        let work = self.work(bytes).min(end.saturating_sub(self.position(now)));
        if work > 0 {
            self.refunds.push(end - work..end);
            self.tail -= work;
        }
    }

    fn end(&self, turn: &Turn) -> Position {
        let ahead = |end: Position, cut: &Range<Position>| end.clamp(cut.start, cut.end) - cut.start;
        self.refunds[turn.refunds..].iter().fold(turn.end, |end, cut| end - ahead(end, cut))
    }

    fn position(&self, now: Time) -> Position {
        let (since, position) = self.changed;
        position + ((now - since).as_nanos() as u64 as f64 * self.share) as u64
    }

    fn buffer_work(&self) -> u64 {
        self.work(self.buffer_bytes).max((self.buffer.as_nanos() as f64 * self.share) as u64)
    }

    fn work(&self, bytes: usize) -> u64 {
        (bytes as f64 * OVERHEAD * 1e9 / self.rate) as u64
    }
}
