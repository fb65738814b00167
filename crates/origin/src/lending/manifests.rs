//! The manifests of the versions that this agent lends. They, and not the borrower, say which bytes a chunk is.
//!
//! One comes from the borrower, since its digest proves it. So lending costs storage no more reads, and does not
//! depend on the lender's own copy. Each borrower has a fetch of its own, so a slow one holds up no other.

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    sync::{Arc, Weak},
    time::Duration,
};

use chainload_cache::Cache;
use chainload_chain::Source;
use chainload_model::{Digest, Manifest, ModelRef};
use chainload_transport::allowance::Use;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{loose::LooseManifests, manifests::fetch_manifest, storage::Storage};

/// After that, only the connections that use it keep it. A borrower that was refused meanwhile is back sooner.
const KEPT: Duration = Duration::from_secs(30);

pub struct LentManifests {
    known: Mutex<HashMap<Digest, Weak<Manifest>>>,
    /// By version, and by the address that the errand came from and the one that it named. Each closes as it ends.
    fetches: Mutex<HashMap<(Digest, IpAddr, SocketAddr), watch::Receiver<()>>>,
    /// Apart from that of our own loads, which no borrower may use up.
    room: LooseManifests,
    cache: Cache,
    storage: Arc<Storage>,
}

impl LentManifests {
    pub fn new(cache: Cache, storage: Arc<Storage>) -> Self {
        let (known, fetches, room) = Default::default();
        Self { known, fetches, room, cache, storage }
    }

    fn find(&self, version: Digest) -> Option<Arc<Manifest>> {
        let lent = self.known.lock().get(&version).and_then(Weak::upgrade);
        lent.or_else(|| self.cache.manifest(version))
    }

    /// Anyone can make up a manifest and name it by its true digest. So `model` must have been found in storage first.
    /// If this is dropped, the fetch goes on for the next errand.
    pub async fn get(
        self: &Arc<Self>,
        model: &ModelRef,
        (from, by): (IpAddr, SocketAddr),
    ) -> Option<Arc<Manifest>> {
        if let found @ Some(_) = self.find(model.digest) {
            return found;
        }
        let mut ended = {
            let mut fetches = self.fetches.lock();
            fetches.retain(|_, ended| ended.has_changed().is_ok());
            match fetches.get(&(model.digest, from, by)) {
                Some(ended) => ended.clone(),
                None => {
                    let ended = start_fetch(model.clone(), (from, by), self.clone())?;
                    fetches.entry((model.digest, from, by)).or_insert(ended).clone()
                }
            }
        };
        _ = ended.changed().await;
        self.find(model.digest)
    }

    fn keep(&self, manifest: Manifest) -> Option<Arc<Manifest>> {
        let mut known = self.known.lock();
        known.retain(|_, manifest| manifest.strong_count() > 0);
        let same = known.get(&manifest.digest()).and_then(Weak::upgrade);
        let manifest = same.or_else(|| self.room.admit(manifest, &self.cache).ok())?;
        known.insert(manifest.digest(), Arc::downgrade(&manifest));
        Some(manifest)
    }
}

fn start_fetch(
    model: ModelRef,
    (from, by): (IpAddr, SocketAddr),
    lent: Arc<LentManifests>,
) -> Option<watch::Receiver<()>> {
    let connection = lent.storage.caller.allowances.at(from, Use::Connections).try_one().ok()?;
    let (running, ended) = watch::channel(());
    tokio::spawn(async move {
        let turn = lent.storage.caller.allowances.at(from, Use::BorrowersManifests).take(1).await;
        let _kept = match lent.find(model.digest) {
            Some(manifest) => manifest,
            None => match fetch_manifest(Source::Peer(by), &model, &lent.storage).await {
                Ok(manifest) => lent.keep(manifest)?,
                // A borrower may be able to make calls, and not to take them.
                Err(_) => lent.keep(lent.storage.store.manifest(&model).await.ok()?)?,
            },
        };
        drop((running, turn, connection));
        tokio::time::sleep(KEPT).await;
        Some(())
    });
    Some(ended)
}
