//! Lenders of whose last chunk no byte came. Their path may drop large packets, and each read
//! that they are given costs its load seconds. So for a while they get none, for any version, unless our own storage fails us.

use std::{collections::HashMap, net::SocketAddr, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// Its path may have healed, and promise 11 gives an idle node this long to take over slow reads.
const REST: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct StalledLenders(Mutex<HashMap<SocketAddr, Instant>>);

impl StalledLenders {
    pub fn handle_stalled(&self, lender: SocketAddr) {
        let mut all = self.0.lock();
        all.retain(|_, since| since.elapsed() < REST);
        all.insert(lender, Instant::now());
    }

    pub fn handle_received(&self, lender: SocketAddr) {
        self.0.lock().remove(&lender);
    }

    pub fn contains(&self, lender: SocketAddr) -> bool {
        self.0.lock().get(&lender).is_some_and(|since| since.elapsed() < REST)
    }
}

#[tokio::test(start_paused = true)]
async fn a_lender_is_tried_again_once_a_chunk_has_come_or_after_a_rest() {
    let (stalled, [first, second]) =
        (StalledLenders::default(), [1, 2].map(|port| ([10, 0, 0, 1], port).into()));
    [first, second].into_iter().for_each(|it| stalled.handle_stalled(it));
    stalled.handle_received(first);
    assert!(!stalled.contains(first) && stalled.contains(second));
    tokio::time::advance(REST).await;
    assert!(!stalled.contains(second));
}
