//! Whether our own link has fallen, when fetches crawl and it shows no queue.
//!
//! Storage may be that slow by itself. So we send a mate ballast, which depends on nothing but our two links. The mate
//! refuses unless it is idle, and has carried about as much as we have. If it is near, keeps speaking, and the ballast
//! still takes too long, then one of those links has fallen. We take it for ours, since it is our fetches that crawl.

use crate::{
    Addr, Time, Traffic,
    health::FALLEN,
    lot, ms,
    talk::{Ballast, ConnId, Lines, Message, Role},
    timing::{BEAT, PROOF},
};

/// Less would show nothing. The most bounds a message.
const BALLAST_BYTES: (f64, f64) = ((16 << 10) as f64, (4 << 20) as f64);
/// Promise 5 judges a link by a second, and a new connection needs a moment to get going.
const DEADLINE: Time = ms(1500);
/// One is sent at a time, so that a fallen link is not clogged for long.
const PIECES: u32 = 6;
/// The round trips of the pieces then take a fifth of the deadline at most.
const NEAR: Time = ms(50);

#[derive(Default)]
pub struct SelfTest {
    /// The line to the mate, and when we called or began to send.
    line: Option<(ConnId, Time)>,
    piece_bytes: usize,
    pieces_sent: u32,
    /// Tests since the link began to trickle. Each goes to the next mate, after a longer rest.
    count: u32,
    rests_until: Time,
    /// For one tick.
    pub has_failed: bool,
}

impl SelfTest {
    /// The mate refuses, or has had a piece.
    pub fn handle_answer(&mut self, conn: ConnId, lines: &mut Lines) {
        match self.line.filter(|&(line, _)| line == conn) {
            Some(_) if (1..PIECES).contains(&self.pieces_sent) => self.send_piece(conn, lines),
            Some(_) => self.end(lines),
            None => {}
        }
    }

    /// `is_due` while a fetch crawls through our link, which has nothing else to send.
    pub fn tick(&mut self, is_due: bool, mates: &[Addr], traffic: &Traffic, lines: &mut Lines) {
        self.has_failed = false;
        // Half, which leaves room for those round trips.
        let bytes = traffic.peaks.link as f64 * FALLEN / 2.0 * DEADLINE.as_secs_f64();
        if !is_due || bytes < BALLAST_BYTES.0 || lines.is_lagging() {
            self.count *= u32::from(traffic.is_trickling);
            return self.end(lines);
        }
        let Some((conn, since)) = self.line else {
            let turn = (lot(lines.me, 0) % 16) as usize + self.count as usize % 1024;
            let mut mates = mates.iter().filter(|&&mate| mate != lines.me).cycle();
            if let Some(&mate) = (self.rests_until <= lines.now).then(|| mates.nth(turn)).flatten() {
                let conn = lines.open(Role::Probe, mate, Message::Test(traffic.peaks.link));
                lines.send(conn, Message::Ping);
                self.line = Some((conn, lines.now));
                self.piece_bytes = bytes.min(BALLAST_BYTES.1) as usize / PIECES as usize;
            }
            return;
        };
        if lines.waited(since) > DEADLINE {
            self.has_failed = self.pieces_sent > 0 && lines.overdue(conn).is_zero();
            self.end(lines);
        } else if self.pieces_sent == 0 && lines.ping(conn).is_some_and(|(_, took)| took < NEAR) {
            self.line = Some((conn, lines.now));
            self.send_piece(conn, lines);
        }
    }

    fn send_piece(&mut self, conn: ConnId, lines: &mut Lines) {
        self.pieces_sent += 1;
        lines.send(conn, Message::Ballast(Ballast(self.piece_bytes as u32)));
    }

    fn end(&mut self, lines: &mut Lines) {
        if let Some((conn, _)) = self.line.take() {
            lines.close(conn);
            (self.pieces_sent, self.count) = (0, self.count + 1);
            self.rests_until = lines.now + (BEAT * self.count).min(PROOF);
        }
    }
}
