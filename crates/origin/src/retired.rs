//! The versions that `gc` has retired, so that readers can be warned.
//!
//! Whoever reads a version from storage sees that in its record. The word then goes along the chains, ahead of each
//! stream's next chunk. So storage is asked nothing more, and a version that is not retired costs no message.

use std::{collections::HashMap, net::SocketAddr, sync::Arc, time::Duration};

use chainload_model::{Digest, ModelRef};
use chainload_store::VersionRecord;
use chainload_transport::{Caller, protocol::Hello};
use parking_lot::{Mutex, MutexGuard};
use tokio::time::{Instant, timeout};

/// From the read of the record. Nobody is told when a retirement is undone.
const MEMORY: Duration = Duration::from_secs(600);
const MAX_VERSIONS: usize = 64;
/// The most that a stream is held up, so that the word comes before a small version is whole.
const HEAD_START: Duration = Duration::from_millis(50);

/// With the time at which each is forgotten.
#[derive(Default)]
pub struct Retired(Mutex<HashMap<Digest, Instant>>);

impl Retired {
    pub fn handle_record(&self, model: &ModelRef, record: &VersionRecord) {
        let mut known = self.known();
        if record.retired_unix_seconds.is_none() {
            known.remove(&model.digest);
        } else if known.len() < MAX_VERSIONS && known.insert(model.digest, Instant::now() + MEMORY).is_none()
        {
            tracing::warn!("{} is retired, and `chainload gc` will delete it", model.short());
        }
    }

    pub fn handle_word(&self, version: Digest, left: Duration) {
        let mut known = self.known();
        if known.len() < MAX_VERSIONS {
            known.entry(version).or_insert(Instant::now() + left.min(MEMORY));
        }
    }

    pub fn versions(&self) -> Vec<Digest> {
        self.known().keys().copied().collect()
    }

    /// Gives whether there was anything to tell.
    pub async fn pass_on(&self, version: Digest, peer: SocketAddr, caller: &Arc<Caller>) -> bool {
        let Some(until) = self.known().get(&version).copied() else { return false };
        let (caller, Ok(room)) = (caller.clone(), caller.room_for_stream(1)) else { return true };
        let hello = Hello::Retired { version, for_seconds: (until - Instant::now()).as_secs() as u16 };
        let call = tokio::spawn(async move {
            let _room = room;
            _ = caller.call(peer, &hello).await;
        });
        _ = timeout(HEAD_START, call).await;
        true
    }

    fn known(&self) -> MutexGuard<'_, HashMap<Digest, Instant>> {
        let mut known = self.0.lock();
        known.retain(|_, until| Instant::now() < *until);
        known
    }
}

#[tokio::test(start_paused = true)]
async fn a_retirement_is_forgotten_once_storage_says_otherwise_or_after_a_while_whatever_peers_say() {
    let (retired, model) = (Retired::default(), ModelRef { name: "m".into(), digest: Digest::of(b"") });
    retired.handle_word(model.digest, MEMORY);
    retired.handle_record(&model, &VersionRecord::default());
    assert_eq!(retired.versions(), []);
    retired.handle_word(model.digest, MEMORY * 9);
    assert_eq!(retired.versions(), [model.digest]);
    tokio::time::sleep(MEMORY).await;
    assert_eq!(retired.versions(), []);
}
