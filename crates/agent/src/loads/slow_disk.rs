//! Tells the operator when a node restores from its disk alone, and its link would have been quicker.
//!
//! Such a restore touches no network, so the link's rate is remembered from earlier loads, across reboots.

use std::{
    fs,
    io::Write,
    net::SocketAddr,
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use chainload_cache::Fill;
use chainload_registry::View;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

/// Over less time than this, a rate says more about buffers than about a disk or a link.
const SAMPLE: Duration = Duration::from_secs(1);
const PRIVATE: u32 = 0o600;

pub struct SlowDisk {
    file: PathBuf,
    /// The most bytes a second that a whole fetch has brought.
    link_rate: Arc<AtomicU64>,
    advice: OnceLock<String>,
    me: SocketAddr,
    view: watch::Receiver<Option<View>>,
}

impl SlowDisk {
    pub fn new(state_dir: &Path, me: SocketAddr, view: watch::Receiver<Option<View>>) -> Self {
        let (file, link_rate) = (state_dir.join("link-rate"), Arc::<AtomicU64>::default());
        let (path, rate) = (file.clone(), link_rate.clone());
        detached(move || {
            _ = fs::set_permissions(&path, fs::Permissions::from_mode(PRIVATE));
            let remembered = fs::read_to_string(path).ok().and_then(|text| text.parse().ok());
            rate.fetch_max(remembered.unwrap_or(0), Relaxed);
        });
        Self { file, link_rate, advice: OnceLock::new(), me, view }
    }

    pub fn handle_fetch(&self, bytes: u64, took: Duration) {
        let (file, rate) = (self.file.clone(), rate_of(bytes, took));
        if self.link_rate.fetch_max(rate, Relaxed) < rate {
            let private = fs::File::options().write(true).create(true).truncate(true).mode(PRIVATE).clone();
            detached(move || _ = private.open(file).and_then(|mut file| write!(file, "{rate}")));
        }
    }

    /// For `status`. It stays until the agent restarts, which following it takes.
    pub fn advice(&self) -> Option<String> {
        self.advice.get().cloned()
    }

    /// Runs beside a restore, and never ends.
    pub async fn watch(&self, fill: &Fill) -> std::convert::Infallible {
        let (began, bytes_before) = (Instant::now(), fill.held_bytes());
        loop {
            sleep(SAMPLE).await;
            let disk_rate = rate_of(fill.held_bytes().saturating_sub(bytes_before), began.elapsed());
            let link_rate = self.link_rate.load(Relaxed);
            if disk_rate < link_rate && !fill.on_disk().is_empty() && self.has_peers() {
                let advice = "its disk restores more slowly than its link; give it --restore-from-peers";
                let [disk_mb_s, link_mb_s] =
                    [disk_rate, link_rate].map(|rate| (rate / 100_000) as f64 / 10.0);
                tracing::warn!(disk_mb_s, link_mb_s, "this node would load sooner: {advice}");
                self.advice.get_or_init(|| advice.into());
                return std::future::pending().await;
            }
        }
    }

    fn has_peers(&self) -> bool {
        let view = self.view.borrow().clone().unwrap_or_default();
        view.members.iter().chain(&view.seats).any(|peer| peer.addr != self.me)
    }
}

fn rate_of(bytes: u64, took: Duration) -> u64 {
    (bytes as f64 / took.max(SAMPLE).as_secs_f64()) as u64
}

/// The state is kept on the disk, which may hang.
fn detached(work: impl FnOnce() + Send + 'static) {
    _ = thread::Builder::new().name("link-rate".into()).spawn(work);
}

#[cfg(test)]
mod tests {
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
        let start = || SlowDisk::new(dir.path(), ([127, 0, 0, 1], 1).into(), watch::channel(None).1);
        start().handle_fetch(1, SAMPLE);
        await_private(&file);

        fs::set_permissions(&file, fs::Permissions::from_mode(0o644)).unwrap();
        start();
        await_private(&file);
    }
}
