//! Measuring the way from a peer with ballast: bytes that need no disk, file, checksum or cap.
//!
//! Chunks can be slow for many reasons. But if the link is the reason, then it is full, and ballast that shares it with
//! them comes no quicker than they do. So ballast that outruns the chunks clears the link, whatever else holds them up.

use crate::{
    Addr, Time, ms,
    talk::{Ballast, ConnId, Lines, Message, Role},
};

/// A piece is what the chunks bring in this time. Half of that is still well above a late wake-up.
const PIECE: Time = ms(200);
/// Less would take a few packets, which show no rate.
const LEAST_BYTES: f64 = (8 << 10) as f64;
/// A full link gives ballast at most what it gave the chunks. This leaves a margin for bursts.
pub const OUTRUN: f64 = 2.0;
/// Enough for a few to be spoilt by a busy core, and too few to keep a slow link from its work.
const MAX_PIECES: u32 = 10;

pub struct Probe {
    /// A line of its own, so that ballast holds up no message.
    conn: ConnId,
    /// No piece is asked for until then, since a link that holds up a call has no room for one.
    has_answered: bool,
    /// When we first wanted a piece since the last quick one.
    began: Option<Time>,
    /// When we asked for the one that is on its way, and its bytes.
    piece: Option<(Time, f64)>,
    pieces: u32,
    slow_pieces: u32,
    bytes: f64,
    /// Bytes a second: of the last piece, and the most that two in a row have kept up. A shaper may pass one in a flash.
    latest: f64,
    best: f64,
}

impl Probe {
    pub fn call(peer: Addr, lines: &mut Lines) -> Self {
        let conn = lines.open(Role::Probe, peer, Message::WantBallast(0));
        Self {
            conn,
            has_answered: false,
            began: None,
            piece: None,
            pieces: 0,
            slow_pieces: 0,
            bytes: 0.0,
            latest: 0.0,
            best: 0.0,
        }
    }

    /// Asks for another piece, unless it has outrun the bytes a second that are `coming`.
    pub fn tick(&mut self, coming: f64, lines: &mut Lines) {
        if self.piece.is_some() || self.pieces == MAX_PIECES || self.outruns(coming) {
            return;
        }
        self.began.get_or_insert(lines.now);
        if self.has_answered {
            let bytes = (coming * PIECE.as_secs_f64()).clamp(LEAST_BYTES, Ballast::MAX_BYTES.into());
            lines.send(self.conn, Message::WantBallast(bytes as u32));
            (self.piece, self.pieces, self.bytes) =
                (Some((lines.now, bytes)), self.pieces + 1, self.bytes + bytes);
        }
    }

    pub fn handle_ballast(&mut self, conn: ConnId, now: Time) {
        self.has_answered |= conn == self.conn;
        if let Some((asked, bytes)) = self.piece.take_if(|_| conn == self.conn) {
            let rate = bytes / (now - asked).max(ms(1) / 10).as_secs_f64();
            let is_quick = now - asked < PIECE.div_f64(OUTRUN) && self.pieces < MAX_PIECES;
            self.began.take_if(|_| is_quick);
            self.slow_pieces = if is_quick { 0 } else { self.slow_pieces + 1 };
            self.best = self.best.max(rate.min(std::mem::replace(&mut self.latest, rate)));
        }
    }

    /// Bytes a second that the link has had room for, beside the chunks.
    pub fn rate(&self) -> f64 {
        self.best
    }

    pub fn outruns(&self, coming: f64) -> bool {
        self.best > coming * OUTRUN
    }

    /// Whether a link with room would have shown that by now.
    pub fn has_had_time(&self, lines: &Lines) -> bool {
        self.began.is_some_and(|at| lines.waited(at) >= PIECE * 5 / 2)
    }

    /// Whether three slow pieces have come in a row. Anything may hold up one.
    pub fn has_kept_coming(&self) -> bool {
        self.slow_pieces > 2
    }

    /// The most ballast that can have come. The meter does not count it.
    pub fn bytes(&self) -> f64 {
        self.bytes
    }

    pub fn hang_up(self, lines: &mut Lines) {
        lines.close(self.conn);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether ballast outruns chunks that come at 1 MB/s, if its pieces take so many milliseconds in turn.
    fn outruns(took: &[u64]) -> bool {
        let mut lines = Lines::new(([10, 0, 0, 1], 1).into(), Time::ZERO);
        let mut probe = Probe::call(([10, 0, 0, 2], 1).into(), &mut lines);
        probe.handle_ballast(probe.conn, lines.now);
        for &took in took {
            probe.tick(1e6, &mut lines);
            lines.advance(lines.now + ms(took));
            probe.handle_ballast(probe.conn, lines.now);
        }
        probe.outruns(1e6)
    }

    #[test]
    fn it_takes_two_quick_pieces_in_a_row_to_clear_a_link() {
        assert!(outruns(&[5, 5]) && outruns(&[5, 240, 90, 90]));
        assert!(!outruns(&[200, 200, 200]), "the link is full");
        assert!(!outruns(&[1, 200, 1, 200]), "a shaper had saved up");
    }
}
