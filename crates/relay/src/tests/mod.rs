//! A real relay, and peers that the tests play by hand.

mod background;
mod coding;
mod floods;
mod forwarding;
mod late_calls;
mod lenders;
mod lookups;
mod runs;
mod scribbles;
mod stalls;
mod streams;
mod trunks;

use std::{ops::Deref, path::Path, sync::Arc};

use chainload_cache::{Cache, Config, TierConfig};
use chainload_origin::Storage;
use chainload_store::Store;
use chainload_traffic::{Background, Counters};
use chainload_transport::{Caller, Tcp};
use chainload_wire::{Dialer, Listener, Security};
use tokio::sync::watch;

use crate::{Relay, RelayConfig, control::switchboard::Switchboard, session::table::Table};

/// Of one relay. It calls as that does.
pub struct Parts {
    whole: Relay,
    cache: Cache,
    tcp: Arc<Tcp>,
    storage: Arc<Storage>,
    counters: Arc<Counters>,
    background: Arc<Background>,
    sessions: Arc<Table>,
    switchboard: Arc<Switchboard>,
}

impl Deref for Parts {
    type Target = Caller;

    fn deref(&self) -> &Caller {
        &self.switchboard.caller
    }
}

fn listener() -> Listener {
    Listener::bind(([127, 0, 0, 1], 0).into(), Security::new(None, None).unwrap()).unwrap()
}

/// It has no view, so it answers and makes no plans.
fn relay(dir: &Path) -> Arc<Parts> {
    relay_with_store(dir, dir)
}

fn relay_with_store(dir: &Path, store: &Path) -> Arc<Parts> {
    let config = RelayConfig {
        max_send_rate: None,
        max_storage_rate: None,
        storage_readers: 1,
        stealing: true,
        coding: true,
        cross_domain: true,
        rdma: Vec::new(),
        card: None,
    };
    let ram = Some(TierConfig { dir: dir.into(), cap_bytes: 16 << 20 });
    let cache = Cache::open(Config { ram, ..Config::with_state_in(dir) }).unwrap();
    let (listener, dialer) = (listener(), Dialer::new(Security::new(None, None).unwrap(), None));
    let store = Store::open(store.to_str().unwrap()).unwrap();
    let relay = Relay::start(
        listener.local_addr(),
        config,
        async { listener },
        dialer,
        cache,
        store,
        watch::channel(None).1,
    );
    let context = relay.sessions.0.clone();
    Arc::new(Parts {
        whole: relay,
        cache: context.cache.clone(),
        tcp: context.tcp.clone(),
        storage: context.storage.clone(),
        counters: context.traffic.counters.clone(),
        background: context.traffic.background.clone(),
        sessions: context.sessions.clone(),
        switchboard: context.switchboard.clone(),
    })
}
