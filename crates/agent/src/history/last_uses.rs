//! When a reader last asked for each version. `gc` deletes by this, so where it does not know, it errs towards lately.

use std::{collections::HashMap, fs, io, path::Path, time::SystemTime};

use chainload_model::Digest;
use serde::{Deserialize, Serialize};

use super::file;

const NAME: &str = "uses.json";
/// A new one every 20 s for a week, at 36 bytes each.
const MOST_KEPT: usize = 1 << 15;

/// Its times are Unix seconds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LastUses {
    /// By the start of a digest.
    known: HashMap<u64, f64>,
    /// No other version was used after this.
    others: f64,
}

impl LastUses {
    /// Blocks.
    pub fn read(folder: &Path) -> Self {
        let path = folder.join(NAME);
        fs::read(&path).ok().and_then(|it| serde_json::from_slice(&it).ok()).unwrap_or_else(|| {
            let written = path.metadata().and_then(|it| it.modified()).unwrap_or(SystemTime::UNIX_EPOCH);
            let others = written.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs_f64();
            Self { others, ..Self::default() }
        })
    }

    pub fn write(&self, folder: &Path) -> io::Result<()> {
        file::replace(&folder.join(NAME), self)
    }

    pub fn handle_use(&mut self, version: Digest, now: f64) {
        self.known.insert(key(version), now);
        if self.known.len() > MOST_KEPT {
            let mut times = Vec::from_iter(self.known.values().copied());
            let horizon = *times.select_nth_unstable_by(MOST_KEPT / 16, f64::total_cmp).1;
            self.known.retain(|_, used| *used > horizon);
            self.others = self.others.max(horizon);
        }
    }

    /// It was not used after this.
    pub fn of(&self, version: Digest) -> f64 {
        self.known.get(&key(version)).copied().unwrap_or(self.others)
    }
}

fn key(version: Digest) -> u64 {
    u64::from_le_bytes(*version.0.first_chunk().expect("a digest is longer"))
}

#[test]
fn no_use_is_lost_to_a_crowd_a_restart_or_a_damaged_file() {
    let (mut uses, folder) = (LastUses::default(), tempfile::tempdir().unwrap());
    let (version, count) = (|at: u32| Digest::of(&at.to_le_bytes()), MOST_KEPT as u32 + 9);
    assert_eq!(LastUses::read(folder.path()).of(version(1)), 0.0);
    (1..count).for_each(|at| uses.handle_use(version(at), at.into()));
    uses.write(folder.path()).unwrap();
    let uses = LastUses::read(folder.path());
    assert!((1..count).all(|at| uses.of(version(at)) >= at.into()));
    assert!(uses.known.len() <= MOST_KEPT && uses.of(version(0)) < (count / 10).into());
    fs::write(folder.path().join(NAME), "").unwrap();
    assert!(LastUses::read(folder.path()).of(version(1)) > count.into());
}
