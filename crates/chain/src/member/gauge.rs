//! Finding out what our own link can do, when an agent's first load crawls.
//!
//! With no peak rate of our own, a holder that has fallen looks just like a link of ours that was always slow. So we send
//! some third node ballast, twice as much each time, for as long as it goes quickly. A slow link stops that at once.

use crate::{
    Addr, Time, ms,
    talk::{ConnId, Lines, Message, Role},
    timing::{PROOF, QUEUE},
};

const FIRST_BYTES: usize = 16 << 10;
/// With those before it, more than a slow link's shaper lets through in a burst.
const LAST_BYTES: usize = 1 << 20;
/// So many nodes are tried in a row. They may all have been busy, so more follow after a rest, which doubles.
const TRIES: usize = 3;
/// For the call, and then for each piece.
const PATIENCE: [Time; 2] = [ms(500), QUEUE.saturating_mul(2)];

#[derive(Default)]
pub struct Gauge {
    /// The line, and when we last sent how many bytes on it.
    line: Option<(ConnId, Time, usize)>,
    tries: usize,
    rests_until: Time,
    /// Bytes a second that our link has carried.
    pub rate: u64,
}

impl Gauge {
    pub fn handle_answer(&mut self, conn: ConnId, lines: &mut Lines) {
        let Some((_, sent, bytes)) = self.line.take_if(|(line, ..)| *line == conn) else { return };
        if bytes == LAST_BYTES {
            // Half, so that a shaper cannot flatter it much.
            self.rate = (bytes as f64 / (lines.now - sent).max(ms(1)).as_secs_f64() / 2.0) as u64;
            return lines.close(conn);
        }
        let bytes = (bytes * 2).max(FIRST_BYTES);
        lines.send(conn, Message::Ballast(vec![0; bytes]));
        self.line = Some((conn, lines.now, bytes));
    }

    /// `others` is empty unless a fetch crawls from a mate that has carried far more than we have.
    pub fn tick(&mut self, others: impl Iterator<Item = Addr> + Clone, lines: &mut Lines) {
        let is_late = |&mut (_, sent, bytes): &mut _| lines.waited(sent) > PATIENCE[usize::from(bytes > 0)];
        if let Some((conn, ..)) = self.line.take_if(is_late) {
            lines.close(conn);
        }
        if self.line.is_none()
            && self.rate == 0
            && self.rests_until <= lines.now
            && let Some(other) = others.cycle().nth(self.tries % 64)
        {
            self.line = Some((lines.open(Role::Probe, other, Message::Ballast(Vec::new())), lines.now, 0));
            self.tries += 1;
            if self.tries >= TRIES {
                self.rests_until = lines.now + PROOF * (1 << (self.tries - TRIES).min(6));
            }
        }
    }
}
