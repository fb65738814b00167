//! What this node's link has carried, remembered across restarts and reboots.
//!
//! A restore from disk touches no network, so nothing else could show that the link would have been quicker.
//! And an agent's first load needs the peak rate, to tell a peer that is slow from a link that always was.

use std::{
    fs,
    io::Write,
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
};

const PRIVATE: u32 = 0o600;

/// All are bytes a second.
pub struct LinkRates {
    file: PathBuf,
    best_fetch: Arc<AtomicU64>,
    /// As this agent last saved it.
    peak: AtomicU64,
}

impl LinkRates {
    pub fn recall(state_dir: &Path, handle_peak: impl FnOnce(u64) + Send + 'static) -> Self {
        let (file, best_fetch) = (state_dir.join("link-rate"), Arc::<AtomicU64>::default());
        let (path, best) = (file.clone(), best_fetch.clone());
        detached(move || {
            _ = fs::set_permissions(&path, fs::Permissions::from_mode(PRIVATE));
            let [fetch, peak] = parse(&fs::read_to_string(path).unwrap_or_default());
            best.fetch_max(fetch, Relaxed);
            if peak > 0 {
                // The node may have a slower link by now, so a peak that it no longer reaches fades.
                handle_peak(peak / 8 * 7);
                tracing::info!(bytes_per_second = peak, "recalled this link's peak rate");
            }
        });
        Self { file, best_fetch, peak: AtomicU64::default() }
    }

    /// The most that a whole fetch has brought.
    pub fn best_fetch(&self) -> u64 {
        self.best_fetch.load(Relaxed)
    }

    pub fn handle_fetch(&self, rate: u64, peak: u64) {
        let file = self.file.clone();
        if (self.best_fetch.fetch_max(rate, Relaxed) < rate) | (self.peak.fetch_max(peak, Relaxed) < peak) {
            let text = format!("{} 0 {peak}", self.best_fetch());
            let private = fs::File::options().write(true).create(true).truncate(true).mode(PRIVATE).clone();
            detached(move || _ = private.open(file).and_then(|mut file| file.write_all(text.as_bytes())));
        }
    }
}

/// The second number is the peak of 0.4.0, which storage may have set without crossing the link.
fn parse(text: &str) -> [u64; 2] {
    [0, 2].map(|place| text.split(' ').nth(place).and_then(|rate| rate.parse().ok()).unwrap_or(0))
}

/// The state folder may be on a disk that hangs.
fn detached(work: impl FnOnce() + Send + 'static) {
    _ = thread::Builder::new().name("link-rate".into()).spawn(work);
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;

    fn await_private(file: &Path) {
        let began = Instant::now();
        while !fs::metadata(file).is_ok_and(|found| found.permissions().mode() & 0o777 == 0o600) {
            assert!(began.elapsed() < Duration::from_secs(20), "{:?}", fs::metadata(file));
            thread::yield_now();
        }
    }

    #[test]
    fn the_remembered_rate_is_private_whether_it_is_new_or_found() {
        let dir = tempfile::tempdir().unwrap();
        let file = dir.path().join("link-rate");
        let start = || LinkRates::recall(dir.path(), drop);
        start().handle_fetch(1, 1);
        await_private(&file);

        fs::set_permissions(&file, fs::Permissions::from_mode(0o644)).unwrap();
        start();
        await_private(&file);
    }

    #[test]
    fn a_file_with_no_peak_rate_still_gives_the_best_fetch() {
        assert_eq!(["7", "7 9", "7 0 9", ""].map(parse), [[7, 0], [7, 0], [7, 9], [0, 0]]);
    }
}
