//! Who is in the fleet, in what order of seniority, and what the fleet should hold: in Kubernetes, etcd or a directory.
//!
//! Seniority is the election. The longest-standing member of a domain holds that domain's seat, and
//! a few seats, the council, are ranked in turn. A [`View`] is advice: it may be stale, and when the
//! registry is down the last one stands for ever, across restarts too.

mod alone;
mod departures;
mod directory;
mod driver;
mod error;
mod etcd;
mod keeper;
mod kubernetes;
pub mod memory;
mod patience;
mod peer;
mod publisher;
mod record;
mod uses;

use std::{
    collections::HashSet,
    path::PathBuf,
    sync::{Arc, Weak},
    time::Duration,
};

use chainload_wire::Security;
use tokio::{sync::watch, task::AbortHandle, time::timeout};

use crate::{
    alone::Alone,
    directory::Directory,
    driver::Driver,
    etcd::Etcd,
    keeper::Keeper,
    kubernetes::Kubernetes,
    memory::Shelf,
    peer::{MAX_PEERS, check_label, escape, unescape},
    publisher::{Reporter, Term},
    record::Record,
};
pub use crate::{
    driver::{Labels, Roster},
    error::RegistryError,
    etcd::{EtcdConfig, EtcdLogin},
    kubernetes::KubernetesConfig,
    peer::{Peer, View},
    record::{Edit, FleetId, Wishes},
};

/// A directory on a sound disk is read well within this.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);
const LEAVE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct RegistryConfig {
    pub me: Peer,
    pub labels: Labels,
    /// Its secret seals the record.
    pub security: Security,
    pub backend: Backend,
    /// Where the last view and, with no other shelf, the record are remembered across restarts.
    pub state_dir: Option<PathBuf>,
}

#[derive(Clone, Debug)]
pub enum Backend {
    Etcd(EtcdConfig),
    Kubernetes(KubernetesConfig),
    Directory(PathBuf),
    Alone,
}

/// One agent's membership. Dropping the last clone ends it as a crash would.
#[derive(Clone)]
pub struct Registry(Arc<Inner>);

/// Brings the view up to date on demand. It does not keep the membership alive.
#[derive(Clone)]
pub struct Refresher(Weak<dyn Driver>);

struct Inner {
    me: Peer,
    driver: Arc<dyn Driver>,
    keeper: Arc<Keeper>,
    reporter: Reporter,
    view: watch::Receiver<Option<View>>,
    membership: AbortHandle,
}

impl Registry {
    /// Joins in the background, on the current runtime. Fails only for a bad configuration.
    pub fn start(config: RegistryConfig) -> Result<Self, RegistryError> {
        let shelf = config.state_dir.clone().map(|it| Arc::new(it) as _);
        Self::start_with(config, shelf)
    }

    /// The same, but the record is kept on this shelf. One that the state folder has is moved there.
    pub fn start_with(
        config: RegistryConfig,
        mut shelf: Option<Arc<dyn Shelf>>,
    ) -> Result<Self, RegistryError> {
        let RegistryConfig { me, labels, mut security, backend, state_dir } = config;
        check_label("a node's name", &me.node)?;
        check_label("a domain's name", &me.domain)?;
        let state_dir = state_dir.filter(|_| !matches!(backend, Backend::Alone));
        let (reporter, view) = publisher::start(me.clone(), labels, state_dir.clone());
        let driver: Arc<dyn Driver> = match backend {
            Backend::Etcd(config) => Arc::new(Etcd::new(config)?),
            Backend::Kubernetes(config) => Arc::new(Kubernetes::new(config, &me)?),
            Backend::Directory(path) => Arc::new(Directory::open(path)?),
            Backend::Alone => {
                reporter.listed(View::alone(&me), Term::default());
                // Nobody else writes its record, which must outlast a change of secret.
                security = Security::default();
                Arc::new(Alone::new(me.clone(), shelf.take()))
            }
        };
        let keeper = Arc::new(Keeper::new(driver.clone(), security, shelf, state_dir.as_ref()));
        let membership = tokio::spawn({
            let (me, driver, keeper, reporter) =
                (me.clone(), driver.clone(), keeper.clone(), reporter.clone());
            async move { tokio::join!(driver.take_part(&me, &reporter), keeper.run(&reporter)) }
        });
        Ok(Self(Arc::new(Inner {
            me,
            driver,
            keeper,
            reporter,
            view,
            membership: membership.abort_handle(),
        })))
    }

    /// `None` only at the start: for 30 s at most, or 50 s if the registry is answering.
    pub fn view(&self) -> watch::Receiver<Option<View>> {
        self.0.view.clone()
    }

    pub fn refresher(&self) -> Refresher {
        Refresher(Arc::downgrade(&self.0.driver))
    }

    /// Whether the view is being kept up to date.
    pub fn is_connected(&self) -> bool {
        self.0.reporter.is_current() && !self.0.reporter.is_stalled()
    }

    /// `None` until this agent has seen a record.
    pub fn fleet_id(&self) -> Option<FleetId> {
        self.0.keeper.fleet()
    }

    /// Whether the registry has lost this agent, been emptied or gone back to a backup, so lately that others may have yet to register.
    pub fn was_lately_forgotten(&self) -> bool {
        self.0.reporter.was_lately_forgotten() || self.0.keeper.was_lately_emptied()
    }

    /// If the registry has lost data within ten minutes, those whom this agent has known in that time, and no longer sees.
    pub fn missing_since_a_loss(&self) -> Vec<Peer> {
        self.0.reporter.missing_since_a_loss()
    }

    /// The whole fleet. This is for people; it grows with the fleet.
    pub async fn roster(&self) -> Result<Roster, RegistryError> {
        // A registry that was emptied has forgotten these.
        let known = {
            let view = self.0.view.borrow();
            let views = view.iter().chain(self.0.reporter.lately_remembered());
            Vec::from_iter(views.flat_map(|view| view.members.iter().chain(&view.seats)).cloned())
        };
        let mut roster = self.0.driver.roster(&self.0.reporter).await?;
        roster.labels.insert(self.0.me.clone(), self.0.reporter.labels.clone());
        roster.registered.sort_by(|a, b| a.domain.cmp(&b.domain));
        // An agent may come back at another address, or in another domain.
        let listed = || roster.registered.iter().chain([&self.0.me]);
        let name = |it: &Peer| (it.domain.clone(), it.node.clone());
        let mut named = HashSet::<_>::from_iter(listed().map(name));
        let moved = HashSet::<_>::from_iter(listed().map(|it| (&it.node, it.addr)));
        roster.absent.extend(known.into_iter().chain(self.missing_since_a_loss()));
        roster.absent.retain(|it| !moved.contains(&(&it.node, it.addr)) && named.insert(name(it)));
        Ok(roster)
    }

    /// `None` until the registry has answered. The last value stands while it is down.
    pub fn watch_wishes(&self) -> watch::Receiver<Option<Wishes>> {
        self.0.keeper.wishes.subscribe()
    }

    /// As far as this agent knows, even before the registry has answered.
    pub fn known_wishes(&self) -> Wishes {
        self.0.keeper.with_record(Record::wishes)
    }

    /// Of all the edits that this agent has heard of.
    pub fn highest_number(&self) -> u64 {
        self.0.keeper.with_record(Record::highest)
    }

    /// The same as this agent's last life left it, and of which fleet.
    pub fn remembered_number(&self) -> Option<(FleetId, u64)> {
        self.0.keeper.remembered
    }

    /// With every edit that was confirmed before this call, and that the registry or this agent still has.
    pub async fn read_wishes(&self) -> Result<Wishes, RegistryError> {
        self.0.keeper.read().await
    }

    /// Hears the record as it is now, if there is one. It looks for no earlier release's rollouts.
    pub async fn refresh_wishes(&self) -> Result<(), RegistryError> {
        self.0.keeper.refresh().await
    }

    /// Changes the record. `plan` may be called many times, and the last counts: it has seen every edit before it.
    pub async fn edit<T>(&self, plan: impl Fn(&mut Edit) -> T) -> Result<T, RegistryError> {
        self.0.keeper.edit(plan).await
    }

    /// Edits get higher numbers than this, once the registry has it: with this agent's next edit, or within seconds.
    pub fn number_above(&self, number: u64) {
        self.0.keeper.number_above(number)
    }

    /// Returns once the state folder has all that has been heard of the record, or has failed to take it.
    pub async fn remember(&self) {
        self.0.keeper.remember().await
    }

    /// If not, no time of use is kept.
    pub fn is_shared(&self) -> bool {
        !self.0.driver.addresses().is_empty()
    }

    /// Times that are kept for `gc`, so that they outlast the node that knew them. In Unix seconds.
    pub async fn times_of_use(&self, names: &[String]) -> Result<Vec<Option<f64>>, RegistryError> {
        self.0.driver.times_of_use(names).await
    }

    /// Sets it to `time`, unless it is `enough` already. `name` is made of letters and digits.
    pub async fn raise_time_of_use(&self, name: &str, time: f64, enough: f64) -> Result<(), RegistryError> {
        self.0.driver.raise_time_of_use(name, time, enough).await
    }

    /// An agent whose login loses that right stays registered, since to renew a lease takes none.
    pub async fn check_may_write(&self) -> Result<(), RegistryError> {
        self.0.driver.check_may_write().await
    }

    /// Gives up membership and seat now, instead of when the lease runs out. Takes at most 3 s.
    pub async fn leave(&self) {
        let leave = async {
            _ = timeout(LEAVE_TIMEOUT / 3, self.remember()).await;
            self.0.membership.abort();
            while !self.0.membership.is_finished() {
                tokio::task::yield_now().await;
            }
            self.0.reporter.failed();
            self.0.driver.leave().await
        };
        _ = timeout(LEAVE_TIMEOUT, leave).await;
    }
}

impl Refresher {
    /// A directory is read again now, and not at its next poll. etcd sends each change as it happens,
    /// so with that this ends at once.
    pub async fn refresh(&self) {
        if let Some(driver) = self.0.upgrade() {
            _ = timeout(REFRESH_TIMEOUT, driver.refresh()).await;
        }
    }
}

impl Drop for Inner {
    fn drop(&mut self) {
        self.membership.abort();
    }
}
