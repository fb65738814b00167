use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

/// Where a node keeps versions, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Tier {
    Accel,
    Ram,
    Disk,
}

impl Tier {
    pub const MEMORY: [Self; 2] = [Self::Accel, Self::Ram];
    pub const ALL: [Self; 3] = [Self::Accel, Self::Ram, Self::Disk];

    pub fn name(self) -> &'static str {
        ["accel", "ram", "disk"][self as usize]
    }
}

impl fmt::Display for Tier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

impl FromStr for Tier {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::ALL.into_iter().find(|tier| tier.name() == text).ok_or("a tier is accel, ram or disk")
    }
}
