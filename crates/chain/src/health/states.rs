//! The states of a node or a link, and the rates that divide them.

/// Under this share of the yardstick a link is slow, and under half of that it cannot pull its weight.
pub const SLOW: f64 = 0.7;
/// Under this share of its peak rate a link is gone around and relieved of its duties. That proves nothing.
pub const TRICKLE: f64 = 1.0 / 14.0;
/// Promise 5 calls a twentieth a failure, and 6% none. This leaves room for a peak rate that is measured an eighth too high.
pub const FALLEN: f64 = 1.0 / 19.0;

/// From best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    #[default]
    Good,
    /// A loader at about half speed. It gets no lane, if a faster one can take it.
    Halved,
    /// It relays what it can, and has no other duty. Domains that never read its chunks may read them from storage.
    Slow,
    /// The same, but any domain may.
    Failed,
    /// Others cannot fetch from it. It is fed, and feeds nobody.
    Quarantined,
    Silent,
    /// Known to have stopped, or silent for so long that it counts as such. Its chunks and its grant are given up.
    Dead,
}

impl Health {
    pub fn name(self) -> &'static str {
        match self {
            Self::Good => "healthy",
            Self::Halved => "at half speed",
            Self::Slow => "slow",
            Self::Failed => "all but stopped",
            Self::Quarantined => "unreachable or corrupt",
            Self::Silent => "silent",
            Self::Dead => "written off",
        }
    }
}

/// Why an upstream is not giving us all that we need.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trouble {
    Slow,
    Silent,
    Unreachable,
    Stalled,
    Corrupt,
}

impl Trouble {
    pub fn name(self) -> &'static str {
        match self {
            Self::Slow => "slow",
            Self::Silent => "silent",
            Self::Unreachable => "unreachable",
            Self::Stalled => "stalled",
            Self::Corrupt => "corrupt",
        }
    }
}
