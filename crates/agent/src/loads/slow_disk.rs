//! Tells the operator when a node restores from its disk alone, and its link would have been quicker.

use std::{net::SocketAddr, sync::OnceLock, time::Duration};

use chainload_cache::Fill;
use chainload_registry::View;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::LinkRates;

/// Over less time than this, a rate says more about buffers than about a disk or a link.
const SAMPLE: Duration = Duration::from_secs(1);

pub struct SlowDisk {
    link: LinkRates,
    advice: OnceLock<String>,
    me: SocketAddr,
    view: watch::Receiver<Option<View>>,
}

impl SlowDisk {
    pub fn new(link: LinkRates, me: SocketAddr, view: watch::Receiver<Option<View>>) -> Self {
        Self { link, advice: OnceLock::new(), me, view }
    }

    pub fn handle_fetch(&self, bytes: u64, took: Duration, peak: u64) {
        self.link.handle_fetch(rate_of(bytes, took), peak);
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
            let link_rate = self.link.best_fetch();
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
