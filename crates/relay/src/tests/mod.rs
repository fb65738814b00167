//! A real relay, and peers that the tests play by hand.

mod background;
mod coding;
mod floods;
mod forwarding;
mod late_calls;
mod lenders;
mod lookups;
mod scribbles;
mod stalls;
mod streams;
mod trunks;

use std::{path::Path, sync::Arc};

use chainload_cache::{Cache, Config, TierConfig};
use chainload_store::Store;
use chainload_wire::{Dialer, Listener, Security};
use tokio::sync::watch;

use crate::{Relay, RelayConfig, Shared};

fn listener() -> Listener {
    Listener::bind(([127, 0, 0, 1], 0).into(), Security::new(None, None).unwrap()).unwrap()
}

/// It has no view, so it answers and makes no plans.
fn relay(dir: &Path) -> Arc<Shared> {
    relay_with_store(dir, dir)
}

fn relay_with_store(dir: &Path, store: &Path) -> Arc<Shared> {
    let config = RelayConfig {
        max_send_rate: None,
        max_storage_rate: None,
        storage_readers: 1,
        stealing: true,
        coding: true,
        cross_domain: true,
    };
    let ram = Some(TierConfig { dir: dir.into(), cap_bytes: 16 << 20 });
    let cache = Cache::open(Config { ram, ..Config::with_state_in(dir) }).unwrap();
    let (listener, dialer) = (listener(), Dialer::new(Security::new(None, None).unwrap(), None));
    let store = Store::open(store.to_str().unwrap()).unwrap();
    Relay::start(
        listener.local_addr(),
        config,
        async { listener },
        dialer,
        cache,
        store,
        watch::channel(None).1,
    )
    .0
}
