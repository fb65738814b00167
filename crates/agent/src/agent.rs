//! An agent's parts, and how they are joined. Each is given only what it needs, and none knows the whole.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, bail};
use chainload_cache::Cache;
use chainload_client::status::Member;
use chainload_model::Digest;
use chainload_registry::{Backend, Peer, Registry, RegistryConfig, RegistryError};
use chainload_relay::{Relay, RelayConfig};
use chainload_store::Store;
use chainload_wire::Dialer;
use tracing::warn;

use crate::{
    Config,
    access::{Access, readers},
    doctor::{Doctor, open_cache_that_fits},
    fleet::{Commander, Orders, Surveyor},
    history::Recorder,
    loads::{LinkRates, Loader, SlowDisk, early::EarlyLoads},
    manage::Manager,
    order::Order,
    ports,
    report::Reporter,
    resolve::Resolver,
    rollout::Rollouts,
    state_dir::{Notes, make_own_dir},
    wanted::duties::Node,
};

/// The state is kept on a disk, which may hang.
const STATE_TIMEOUT: Duration = Duration::from_secs(5);

/// For the socket and the metrics, which hand each request to one of these.
pub struct Agent {
    pub me: Member,
    pub cache: Cache,
    pub relay: Relay,
    pub registry: Registry,
    pub access: Access,
    pub loader: Arc<Loader>,
    pub early_loads: EarlyLoads,
    pub rollouts: Arc<Rollouts>,
    pub resolver: Resolver,
    pub manager: Manager,
    pub reporter: Reporter,
    pub surveyor: Surveyor,
    pub commander: Commander,
    pub doctor: Doctor,
}

impl Agent {
    pub fn assemble(config: &Config, has_dead_holder: bool) -> anyhow::Result<Self> {
        let access = Access::new(config.admin_group.as_deref())?;
        let store = Store::open(&config.store)?.with_only_sources(config.sources.as_deref());
        store.take_first_look();
        let cache = open_cache_that_fits(config)?;
        cache.admit_readers(readers(config)?).context("cannot open the tiers to the --socket-group")?;
        let (addr, cards, listener) = ports::listen(config, has_dead_holder)?;
        let source = Some(config.listen.ip()).filter(|ip| !ip.is_unspecified());
        let dialer = Dialer::new(config.security.clone(), source).with_cards(cards.clone());
        let (node, domain) = (config.node.clone(), config.domain.clone());

        let (state_dir, pins) = (config.state_dir.clone(), config.tiers.pins.clone());
        let state_dir = chainload_watchdog::within(STATE_TIMEOUT, move || {
            make_own_dir(&state_dir).map(|dir| (dir.clone(), Recorder::read(&dir, &pins)))
        });
        let state_dir = state_dir.context("it hangs").and_then(|made| made).inspect_err(|error| {
            warn!(%error, dir = %config.state_dir.display(), "peers will not be remembered across restarts");
        });
        let state_trouble = state_dir.as_ref().err().map(ToString::to_string);
        let registry = Registry::start_with(
            RegistryConfig {
                me: Peer { node: node.clone(), domain: domain.clone(), addr },
                labels: config.labels.clone(),
                security: config.security.clone(),
                backend: config.registry.clone(),
                state_dir: state_dir.as_ref().ok().map(|(dir, _)| dir.clone()),
            },
            Some(Arc::new(Notes(cache.manage()))),
        );
        let registry = match registry {
            Err(RegistryError::File { path, cause }) if matches!(config.registry, Backend::Directory(_)) => {
                bail!("cannot use {} (--registry-dir): {cause}", path.display())
            }
            other => other?,
        };
        let (me, security) = (Member { node, domain, addr, labels: config.labels.clone() }, &config.security);
        let relay = Relay::start(
            addr,
            RelayConfig { card: crate::interfaces::card_with(addr.ip()), ..config.relay.clone() },
            listener,
            dialer.clone(),
            cache.clone(),
            store.clone(),
            registry.view(),
        );

        let metered = relay.clone();
        let link = LinkRates::recall(&config.state_dir, move |peak| metered.recall_peak_rate(peak));
        let slow_disk = SlowDisk::new(link, addr, registry.view());
        let loader = Arc::new(Loader::new(
            me.clone(),
            cache.clone(),
            relay.clone(),
            store.clone(),
            slow_disk,
            Recorder::start(cache.clone(), state_dir.ok()),
            config.restore_from_peers,
        ));
        let (order, trusts_the_record) =
            (Order::default(), security.secret_count() > 0 || !registry.is_shared());
        let rollouts = Arc::new(Rollouts::new(
            me.clone(),
            registry.clone(),
            store.clone(),
            cache.clone(),
            loader.clone(),
            order.clone(),
            trusts_the_record,
        ));
        let uses = loader.recorder.uses.clone();
        let manager =
            Manager::new(me.clone(), cache.clone(), loader.table.clone(), order, rollouts.clone(), uses);
        let resolver = Resolver {
            recorder: loader.recorder.clone(),
            node: me.node.clone(),
            store: store.clone(),
            cache: cache.clone(),
            loads: loader.table.clone(),
            relay: relay.clone(),
        };
        let reporter = Reporter {
            servers: Default::default(),
            cards: (config.interfaces.as_slice().into(), cards),
            me: me.clone(),
            security: security.clone(),
            cache: cache.clone(),
            relay: relay.clone(),
            loader: loader.clone(),
            rollouts: rollouts.clone(),
        };
        let surveyor = Surveyor {
            me: me.clone(),
            registry: registry.clone(),
            relay: relay.clone(),
            reporter: reporter.clone(),
            ration: Default::default(),
            spare_calls: Default::default(),
        };
        let id =
            Digest::of(format!("{} in {} on {}", config.tiers.pins.owner, me.domain, addr.ip()).as_bytes())
                .short();
        let node = Node { member: me.clone(), id, trusts_the_record };
        let orders = Orders::new(node, registry.clone(), cache.clone(), manager.clone(), rollouts.clone());
        let commander = Commander {
            me: me.clone(),
            security: security.clone(),
            registry: registry.clone(),
            relay: relay.clone(),
            orders: Arc::new(orders),
            surveyor: surveyor.clone(),
        };
        let doctor = Doctor {
            state_trouble,
            me: me.clone(),
            config: config.clone(),
            store,
            dialer,
            cache: cache.clone(),
            registry: registry.clone(),
            manager: manager.clone(),
        };
        let early_loads = EarlyLoads::default();
        Ok(Self {
            me,
            cache,
            relay,
            registry,
            access,
            loader,
            early_loads,
            rollouts,
            resolver,
            manager,
            reporter,
            surveyor,
            commander,
            doctor,
        })
    }
}
