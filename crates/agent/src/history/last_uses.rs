//! When each version was last asked for. `gc` deletes by this, so where it does not know, it errs towards lately.

use std::{
    collections::{BTreeSet, HashMap},
    fs::{self, File},
    io,
    os::unix::fs::OpenOptionsExt,
    path::Path,
    time::{Duration, Instant, SystemTime},
};

use chainload_client::history::{LoadRecord, unix_seconds};
use chainload_model::Digest;
use serde::{Deserialize, Serialize};

use super::{choice, file};

const NAME: &str = "uses.json";
/// A new one every 20 s for a week, at 36 bytes each.
const MOST_KEPT: usize = 1 << 15;
/// Less may be only the time between the readings of two clocks.
const LEAST_STEP_SECONDS: f64 = 2.0;
/// These three are as for a registry's [gaps](super::account).
const GAP_SECONDS: f64 = 240.0;
const BRIEF_GAP_SECONDS: f64 = 12.0;
const SHORT_GRACE_SECONDS: f64 = 960.0;
/// Thousands of machines may share a folder, and an agent has 5 s to read two.
const FOR_STRANGERS: Duration = Duration::from_millis(500);

/// Its times are Unix seconds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LastUses {
    /// By the start of a digest.
    known: HashMap<u64, f64>,
    /// Any use that is not known came before this.
    others: f64,
    /// When an agent last started and found no record, or an old one, which may be a snapshot that lacks later uses.
    #[serde(default)]
    since: f64,
    /// The same, by the measure of a short grace.
    #[serde(default)]
    since_brief_gap: f64,
    /// An agent also writes it as it exits.
    #[serde(default)]
    pub written: f64,
    /// The [sessions](super::account) of which it has every use.
    #[serde(default)]
    pub sessions: BTreeSet<String>,
    #[serde(default)]
    boot: Option<Boot>,
}

/// When the machine started, by its clock. That changes only if the clock is set.
#[derive(Clone, Serialize, Deserialize)]
pub struct Boot {
    id: String,
    began: f64,
}

impl LastUses {
    /// Blocks. The `loads` may be the work of a build that kept only those.
    pub fn read(folder: &Path, loads: &[LoadRecord]) -> Self {
        let path = folder.join(NAME);
        let mut uses = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let times = loads.iter().map(|it| it.asked_unix_seconds);
                Self::unknown_until(times.filter(|_| loads.len() >= choice::MOST_KEPT).fold(0.0, f64::max))
            }
            // If we cannot write it, perhaps the last agent could not either.
            Ok(bytes) if File::options().append(true).open(&path).is_ok() => Self::parse(&bytes, &path),
            _ => Self::unknown_until(unix_seconds()),
        };
        loads.iter().for_each(|it| uses.handle_use(it.model.digest, it.asked_unix_seconds));
        uses
    }

    /// A file that makes no sense may have had any use until it was written. Blocks.
    fn parse(bytes: &[u8], file: &Path) -> Self {
        serde_json::from_slice(bytes).unwrap_or_else(|_| {
            let written = file.metadata().and_then(|it| it.modified()).ok();
            let written = written.and_then(|it| it.duration_since(SystemTime::UNIX_EPOCH).ok());
            Self::unknown_until(written.map_or_else(unix_seconds, |it| it.as_secs_f64()))
        })
    }

    /// Adds every agent's record in the folder of our `own`, since any may be ours under an earlier name. Blocks.
    pub fn add_all_beside(&mut self, own: &Path) {
        let list = |it: fs::ReadDir| it.map(|it| Ok(it?.file_name())).collect::<io::Result<Vec<_>>>();
        let Ok(names) = fs::read_dir(own.with_file_name(".")).and_then(list) else {
            return self.handle_gap(unix_seconds());
        };
        let ours = own.file_name().unwrap_or_default().to_string_lossy();
        let other_parts = |name: &str| name.rsplit('-').zip(ours.rsplit('-')).filter(|(a, b)| a != b).count();
        let is_record =
            |it: &&str| it.trim_start_matches("spare-").starts_with("uses-") && it.ends_with(".json");
        let mut names = Vec::from_iter(names.iter().filter_map(|it| it.to_str()).filter(is_record));
        names.sort_by_cached_key(|it| other_parts(it));
        let began = Instant::now();
        for name in names.into_iter().take_while(|it| other_parts(it) <= 1 || began.elapsed() < FOR_STRANGERS)
        {
            self.add(&own.with_file_name(name), name == ours);
        }
    }

    fn add(&mut self, file: &Path, is_ours: bool) {
        let mut other = match fs::read(file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return,
            bytes => Self::parse(&bytes.unwrap_or_default(), file),
        };
        self.handle_clock(Boot::now());
        other.handle_clock(Boot::now());
        // No use lies ahead, whatever another's clock said. Our own dates stay, since we write over their file.
        let latest = if is_ours { f64::INFINITY } else { unix_seconds() };
        self.others = self.others.max(other.others.min(latest));
        self.since = self.since.max(other.since.min(latest));
        self.since_brief_gap = self.since_brief_gap.max(other.since_brief_gap.min(latest));
        self.written = self.written.max(other.written.min(latest));
        self.sessions.append(&mut other.sessions);
        for (key, time) in other.known {
            let last = self.known.entry(key).or_default();
            *last = last.max(time.min(latest));
        }
    }

    pub fn unknown_until(others: f64) -> Self {
        Self { others, ..Self::default() }
    }

    /// If that fails, as on a full disk, the file is emptied, so that the next agent does not trust it.
    pub fn write(&self, folder: &Path) -> io::Result<()> {
        let path = folder.join(NAME);
        file::replace(&path, self).inspect_err(|_| {
            let emptied = File::options().write(true).create(true).truncate(true).mode(0o600).open(&path);
            _ = emptied.and_then(|it| it.set_modified(SystemTime::now()));
        })
    }

    pub fn handle_use(&mut self, version: Digest, time: f64) {
        let last = self.known.entry(key(version)).or_default();
        *last = last.max(time);
        if self.known.len() > MOST_KEPT {
            let mut times = Vec::from_iter(self.known.values().copied());
            let horizon = *times.select_nth_unstable_by(MOST_KEPT / 16, f64::total_cmp).1;
            self.known.retain(|_, used| *used > horizon);
            self.others = self.others.max(horizon);
        }
    }

    /// Undoes the use at `time`, unless another has followed.
    pub fn handle_retraction(&mut self, version: Digest, time: f64, before: Option<f64>) {
        if self.known_of(version) == Some(time) {
            self.known.remove(&key(version));
            self.known.extend(before.map(|it| (key(version), it)));
        }
    }

    pub fn known_of(&self, version: Digest) -> Option<f64> {
        self.known.get(&key(version)).copied()
    }

    /// A copy came by some use, which may have been lost. Gives whether that is news.
    pub fn handle_copy(&mut self, version: Digest, held_since: f64) -> bool {
        let is_news = !self.known.contains_key(&key(version));
        if is_news {
            self.handle_use(version, held_since);
        }
        is_news
    }

    /// What a slow clock has dated moves on with that clock.
    pub fn handle_clock(&mut self, now: Option<Boot>) {
        let Some(now) = now else { return };
        let step = self.boot.as_ref().filter(|it| it.id == now.id).map_or(0.0, |it| now.began - it.began);
        if step >= LEAST_STEP_SECONDS {
            let latest = unix_seconds();
            self.known
                .values_mut()
                .chain([&mut self.others, &mut self.since, &mut self.since_brief_gap])
                .filter(|it| **it > 0.0)
                .for_each(|it| *it = latest.min(*it + step).max(*it));
        }
        self.boot = Some(now);
    }

    /// Whether any of it has come from a file. Due before the first [`Self::handle_clock`].
    pub fn was_stored(&self) -> bool {
        self.boot.is_some()
    }

    pub fn handle_start(&mut self, now: f64) {
        let age = (now - self.written).abs();
        if age > BRIEF_GAP_SECONDS {
            self.since_brief_gap = now;
        }
        if age > GAP_SECONDS {
            self.since = now;
        }
    }

    /// From then on it has every use. Only a registry can know of earlier ones.
    pub fn whole_since(&self, grace_seconds: f64) -> f64 {
        if grace_seconds < SHORT_GRACE_SECONDS { self.since.max(self.since_brief_gap) } else { self.since }
    }

    /// Anything may have been used until then.
    pub fn handle_gap(&mut self, until: f64) {
        self.others = self.others.max(until);
        self.sessions.clear();
    }

    pub fn is_empty(&self) -> bool {
        self.known.is_empty()
    }

    /// Each known use, by its version's [`key`].
    pub fn known(&self) -> impl Iterator<Item = (u64, f64)> {
        self.known.iter().map(|(&key, &time)| (key, time))
    }

    /// It was not used after this.
    pub fn of(&self, version: Digest) -> f64 {
        self.known.get(&key(version)).map_or(self.others, |it| it.max(self.others))
    }
}

impl Boot {
    pub fn now() -> Option<Self> {
        let id = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        let uptime: f64 = fs::read_to_string("/proc/uptime").ok()?.split(' ').next()?.parse().ok()?;
        Some(Self { id, began: unix_seconds() - uptime })
    }
}

pub fn key(version: Digest) -> u64 {
    u64::from_le_bytes(*version.0.first_chunk().expect("a digest is longer"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn version(at: u32) -> Digest {
        Digest::of(&at.to_le_bytes())
    }

    #[test]
    fn no_use_is_lost_to_a_crowd_a_restart_or_a_damaged_file() {
        let (mut uses, folder, count) =
            (LastUses::default(), tempfile::tempdir().unwrap(), MOST_KEPT as u32 + 9);
        let read = || LastUses::read(folder.path(), &[]);
        assert_eq!(read().of(version(1)), 0.0);
        (1..count).for_each(|at| uses.handle_use(version(at), at.into()));
        uses.write(folder.path()).unwrap();
        let uses = read();
        assert!((1..count).all(|at| uses.of(version(at)) >= at.into()));
        assert!(uses.known.len() <= MOST_KEPT && uses.of(version(0)) < (count / 10).into());
        fs::write(folder.path().join(NAME), "").unwrap();
        assert!(read().of(version(1)) > count.into());
    }

    #[test]
    fn a_use_that_could_not_be_written_still_counts_after_a_restart() {
        let (mut uses, folder, now) =
            (LastUses::default(), tempfile::tempdir().unwrap(), unix_seconds() - 1.0);
        uses.handle_use(version(1), 1.0);
        uses.write(folder.path()).unwrap();
        fs::create_dir(folder.path().join("uses.draft")).unwrap();
        uses.handle_use(version(1), now);
        assert!(uses.write(folder.path()).is_err());
        assert!(LastUses::read(folder.path(), &[]).of(version(1)) >= now);
    }

    #[test]
    fn a_record_is_whole_only_since_a_start_that_found_it_old() {
        for (age, since) in [(5.0, [0.0, 0.0]), (60.0, [1e9, 0.0]), (300.0, [1e9; 2]), (-300.0, [1e9; 2])] {
            let mut uses = LastUses { written: 1e9 - age, ..LastUses::default() };
            uses.handle_start(1e9);
            assert_eq!([70.0, 1e6].map(|grace| uses.whole_since(grace)), since);
        }
    }

    #[test]
    fn a_use_is_no_older_for_a_clock_that_was_slow() {
        let (mut uses, boot) = (LastUses::default(), |id: &str, began| Some(Boot { id: id.into(), began }));
        uses.handle_clock(boot("a", 1000.0));
        uses.handle_use(version(1), 1005.0);
        uses.handle_clock(boot("a", 100.0));
        (1..=2).for_each(|at| uses.handle_use(version(at), 110.0));
        assert_eq!(uses.of(version(1)), 1005.0);
        uses.handle_clock(boot("a", 1000.0));
        uses.handle_clock(boot("b", 5000.0));
        assert_eq!([2, 3].map(|at| uses.of(version(at))), [1010.0, 0.0]);
    }
}
