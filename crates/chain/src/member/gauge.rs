//! Finding out that our own link is not the limit, when an agent's first load crawls.
//!
//! With no peak rate of our own, a holder that has fallen looks just like a link of ours that was always slow. So we
//! [probe](Probe) the way from some third node. Ballast that outruns the holder's chunks clears our end.

use crate::{
    Addr, Time,
    health::Probe,
    talk::{ConnId, Lines},
    timing::{PENALTY, PROOF},
};

/// So many nodes are tried in a row. They may all have been busy, so more follow after a rest, which doubles.
const TRIES: usize = 3;

#[derive(Default)]
pub struct Gauge {
    probe: Option<Probe>,
    tries: usize,
    rests_until: Time,
    /// Bytes a second of ballast, and until when they count.
    shown: (f64, Time),
}

impl Gauge {
    pub fn handle_ballast(&mut self, conn: ConnId, now: Time) {
        self.probe.iter_mut().for_each(|probe| probe.handle_ballast(conn, now));
    }

    /// Bytes a second that our link has lately had room for.
    pub fn rate(&self, now: Time) -> f64 {
        if now < self.shown.1 { self.shown.0 } else { 0.0 }
    }

    /// `others` is empty unless so many bytes a second are `coming` from a mate that has carried far more than we have.
    pub fn tick(&mut self, others: impl Iterator<Item = Addr> + Clone, coming: f64, lines: &mut Lines) {
        if let Some(probe) = self.probe.take_if(|probe| probe.outruns(coming) || probe.has_had_time(lines)) {
            self.shown = (probe.rate(), lines.now + if probe.outruns(coming) { PENALTY } else { Time::ZERO });
            probe.hang_up(lines);
        }
        if self.probe.is_none()
            && self.shown.1.max(self.rests_until) <= lines.now
            && let Some(other) = others.cycle().nth(self.tries % 64)
        {
            self.probe = Some(Probe::call(other, lines));
            self.tries += 1;
            if self.tries >= TRIES {
                self.rests_until = lines.now + PROOF * (1 << (self.tries - TRIES).min(6));
            }
        }
        self.probe.iter_mut().for_each(|probe| probe.tick(coming, lines));
    }
}
