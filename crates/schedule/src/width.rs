//! How many readers one version can keep busy, which its servers' links limit. Nobody is told their speed.
//!
//! If the version with the most readers keeps getting much less from each than the others do, it has more than it can use.

/// Usage looks back over about this many seconds.
const MEMORY: f64 = 1.5;
/// Seconds from a change of share until its effect has been reported.
const LAG: f64 = 0.8;
/// Less than this share of the others' rate, for this many seconds, is more than a change of plan explains.
const IDLE: (f64, f64) = (0.6, 1.0);
/// Beyond what it is seen to use, and so also how quickly the width grows back, each second.
const MARGIN: f64 = 1.25;

/// All of it fades.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub bytes: f64,
    reader_seconds: f64,
    /// As reports would show them by now.
    readers: f64,
}

#[derive(Default)]
pub struct Width {
    /// Once it has been found.
    readers: Option<f64>,
    idle_seconds: f64,
}

impl Width {
    /// Each comes with the readers that it has had for the last `seconds`.
    pub fn review<'a>(
        &mut self,
        all: impl Iterator<Item = (&'a mut Usage, u32)>,
        budget: u32,
        seconds: f64,
    ) -> u32 {
        let (mut leader, mut total, fade) = (Usage::default(), Usage::default(), (-seconds / MEMORY).exp());
        let mut is_steady = false;
        for (usage, readers) in all {
            usage.reader_seconds += usage.readers * seconds;
            usage.readers += (f64::from(readers) - usage.readers) * (seconds / LAG).min(1.0);
            total.bytes += usage.bytes;
            total.reader_seconds += usage.reader_seconds;
            if usage.reader_seconds > leader.reader_seconds {
                (leader, is_steady) = (*usage, usage.readers < f64::from(readers) * MARGIN);
            }
            (usage.bytes, usage.reader_seconds) = (usage.bytes * fade, usage.reader_seconds * fade);
        }
        let usual = (total.bytes - leader.bytes) / (total.reader_seconds - leader.reader_seconds);
        // That is no number unless others have had readers.
        let busy = leader.bytes / leader.reader_seconds / usual;
        self.idle_seconds = if busy < IDLE.0 && is_steady { self.idle_seconds + seconds } else { 0.0 };
        let found = match self.readers {
            _ if self.idle_seconds > IDLE.1 => Some(leader.readers * busy * MARGIN),
            Some(width) if busy < 1.0 / MARGIN => Some(width),
            other => other.map(|width| width * MARGIN.powf(seconds)).filter(|&it| it < budget.into()),
        };
        // A third of the readers fill the slowest links that we know of. Less is a version's own trouble.
        self.readers = found.map(|width| width.max(budget.div_ceil(3).into()));
        self.readers.map_or(budget, |width| (width.ceil() as u32).min(budget))
    }
}
