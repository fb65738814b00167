//! Who is in the fleet, and in what order of seniority: in etcd or, on one machine, in a directory.
//!
//! Seniority is the election. The longest-standing member of a domain holds that domain's seat, and
//! a few seats, the council, are ranked in turn. A [`View`] is advice: it may be stale, and when the
//! registry is down the last one stands for ever, across restarts too.

mod directory;
mod etcd;
mod fleet_id;
mod memory;
mod publisher;
mod roll_call;
mod rollouts;
mod roster;
mod uses;
mod witness;

use std::{collections::HashSet, io, net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

pub use etcd::{EtcdConfig, EtcdLogin};
pub use fleet_id::FleetId;
pub use roll_call::Echo;
pub use rollouts::{Choice, NewRollout, Rollouts};
pub use roster::{Labels, Roster, Trace};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{mpsc, oneshot, watch},
    task::AbortHandle,
};

use crate::{
    directory::Directory,
    etcd::Etcd,
    publisher::{Reporter, Term},
};

/// The most members of its domain that an agent follows, and the most seats. A fleet of 10,000 may be all in one domain.
const MAX_PEERS: usize = 16_384;
/// A directory on a sound disk is read well within this.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);
const LEAVE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Peer {
    pub node: String,
    pub domain: String,
    pub addr: SocketAddr,
}

/// Most senior first. No address appears twice in a list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// This agent's domain, always including the agent itself.
    pub members: Vec<Peer>,
    /// Each domain's senior member, in the order in which they stand for fleet planner. Most agents know
    /// only the councils: the fleet's, and then those of their own sites.
    pub seats: Vec<Peer>,
}

#[derive(Clone, Debug)]
pub struct RegistryConfig {
    pub me: Peer,
    pub labels: Labels,
    /// Tells this agent from another of its name, and outlasts a restart at another address.
    pub home: String,
    pub backend: Backend,
    /// Where the last view is remembered across restarts.
    pub state_dir: Option<PathBuf>,
}

#[derive(Clone, Debug)]
pub enum Backend {
    Etcd(EtcdConfig),
    /// Shared by the agents of one machine.
    Directory(PathBuf),
    Alone,
}

#[derive(Debug, thiserror::Error)]
pub enum RegistryError {
    #[error("{0}")]
    Invalid(String),
    #[error("cannot use {}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },
    #[error("etcd is unavailable: {0}")]
    Etcd(String),
    #[error("its answer was lost, and the rollouts have been changed since; see `chainload status`")]
    Overtaken,
}

/// One agent's membership. Dropping the last clone ends it as a crash would.
#[derive(Clone)]
pub struct Registry(Arc<Inner>);

/// Brings the view up to date on demand. It does not keep the membership alive.
#[derive(Clone)]
pub struct Refresher(mpsc::UnboundedSender<oneshot::Sender<()>>);

struct Inner {
    me: Peer,
    service: Service,
    reporter: Reporter,
    view: watch::Receiver<Option<View>>,
    refresher: Refresher,
    membership: Option<AbortHandle>,
}

enum Service {
    Etcd(Arc<Etcd>),
    Directory(Arc<Directory>),
    Alone,
}

impl Registry {
    /// Joins in the background, on the current runtime. Fails only for a bad configuration.
    pub fn start(config: RegistryConfig) -> Result<Self, RegistryError> {
        let RegistryConfig { me, labels, home, backend, state_dir } = config;
        check_label("a node's name", &me.node)?;
        check_label("a domain's name", &me.domain)?;
        let state_dir = state_dir.filter(|_| matches!(backend, Backend::Etcd(_)));
        let (reporter, view) = publisher::start(me.clone(), labels, home, state_dir.clone());
        let (refresher, requests) = mpsc::unbounded_channel();
        let (service, task) = match backend {
            Backend::Etcd(config) => {
                if let Some(dir) = state_dir.clone() {
                    tokio::spawn(reporter.allegiance.clone().remember_in(dir, config.endpoints.clone()));
                }
                let etcd = Arc::new(Etcd::new(config, state_dir)?);
                let task = tokio::spawn(etcd.clone().take_part(me.clone(), reporter.clone()));
                (Service::Etcd(etcd), Some(task))
            }
            Backend::Directory(path) => {
                let directory = Arc::new(Directory::open(path)?);
                let task =
                    tokio::spawn(directory.clone().stay_registered(me.clone(), reporter.clone(), requests));
                (Service::Directory(directory), Some(task))
            }
            Backend::Alone => {
                reporter.allegiance.tell(FleetId::random());
                reporter.listed(View::alone(&me), Term::default());
                reporter.set_rollouts(Rollouts::new());
                (Service::Alone, None)
            }
        };
        let membership = task.map(|task| task.abort_handle());
        Ok(Self(Arc::new(Inner { me, service, reporter, view, refresher: Refresher(refresher), membership })))
    }

    /// `None` only at the start, for at most 15 s.
    pub fn view(&self) -> watch::Receiver<Option<View>> {
        self.0.view.clone()
    }

    pub fn refresher(&self) -> Refresher {
        self.0.refresher.clone()
    }

    /// Whether the view is being kept up to date.
    pub fn is_connected(&self) -> bool {
        self.0.reporter.is_current() && !self.0.reporter.is_stalled()
    }

    /// `None` until this agent has reached the registry that it now has, in this life or an earlier one.
    pub fn fleet_id(&self) -> Option<FleetId> {
        self.0.reporter.allegiance.get()
    }

    /// Whether the registry has lost this agent, or gone back to a backup, so lately that others may have yet to register.
    pub fn was_lately_forgotten(&self) -> bool {
        self.0.reporter.was_lately_forgotten()
    }

    /// The whole fleet. This is for people; it grows with the fleet.
    pub async fn roster(&self) -> Result<Roster, RegistryError> {
        let only = |registered, rollouts| Roster { registered, rollouts, ..Roster::default() };
        let mut roster = match &self.0.service {
            Service::Etcd(etcd) => etcd.roster(&self.0.reporter).await?,
            // The kernel keeps these entries, so none lapses while its agent lives.
            Service::Directory(directory) => {
                let roster = only(directory.all_members().await?, directory.rollouts().await?);
                let present = HashSet::<_>::from_iter(&roster.registered);
                let mut marked = directory.recent().await?;
                marked.absent.retain(|(peer, _)| !present.contains(peer));
                Roster { absent: marked.absent, labels: marked.labels, homes: marked.homes, ..roster }
            }
            Service::Alone => {
                only(vec![self.0.me.clone()], self.watch_rollouts().borrow().clone().unwrap_or_default())
            }
        };
        roster.labels.insert(self.0.me.clone(), self.0.reporter.labels.clone());
        roster.registered.sort_by(|a, b| a.domain.cmp(&b.domain));
        Ok(roster)
    }

    /// Those who are registered: by domain, then by seniority.
    pub async fn all_members(&self) -> Result<Vec<Peer>, RegistryError> {
        Ok(self.roster().await?.registered)
    }

    /// The peers that this agent knows without asking, which a registry that was emptied may have forgotten.
    pub fn known_peers(&self) -> Vec<Peer> {
        let view = self.0.view.borrow();
        let views = view.iter().chain(self.0.reporter.lately_remembered());
        views.flat_map(|view| view.members.iter().chain(&view.seats)).cloned().collect()
    }

    /// Whether this peer is registered, or else on the roster. Only etcd can have a copy with the same [`FleetId`].
    pub async fn knows(&self, peer: &Peer, as_registered: bool) -> Result<bool, RegistryError> {
        match &self.0.service {
            Service::Etcd(etcd) if !self.known_peers().contains(peer) => {
                etcd.knows(peer, as_registered).await
            }
            _ => Ok(true),
        }
    }

    /// An agent whose login loses that right stays registered, since to renew a lease takes none.
    pub async fn check_may_write(&self) -> Result<(), RegistryError> {
        match &self.0.service {
            Service::Etcd(etcd) => etcd.check_may_write().await,
            Service::Directory(_) | Service::Alone => Ok(()),
        }
    }

    /// Whether an agent can be missing from it while it lives.
    pub fn has_roster(&self) -> bool {
        matches!(self.0.service, Service::Etcd(_))
    }

    /// Puts an agent that cannot register on the roster.
    pub async fn enrol(&self, peer: &Peer) -> Result<(), RegistryError> {
        check_label("a node's name", &peer.node)?;
        check_label("a domain's name", &peer.domain)?;
        match &self.0.service {
            Service::Etcd(etcd) => etcd.enrol(peer).await,
            Service::Directory(_) | Service::Alone => {
                Err(RegistryError::Invalid("there is no roster".into()))
            }
        }
    }

    /// Takes members that no longer count off the roster, unless they have been registered lately.
    pub async fn strike(&self, gone: &[Peer]) -> Result<(), RegistryError> {
        match &self.0.service {
            Service::Etcd(etcd) => etcd.strike(gone).await,
            Service::Directory(_) | Service::Alone => self.forget(gone).await,
        }
    }

    /// These count no longer, until they register again.
    pub async fn forget(&self, gone: &[Peer]) -> Result<(), RegistryError> {
        match &self.0.service {
            Service::Etcd(etcd) => etcd.forget(gone).await,
            Service::Directory(directory) => directory.forget(gone.into()).await,
            Service::Alone => Ok(()),
        }
    }

    /// Gives up membership and seat now, instead of when the lease runs out. Takes at most 3 s.
    pub async fn leave(&self) {
        if let Some(task) = &self.0.membership {
            task.abort();
        }
        self.0.reporter.failed();
        match &self.0.service {
            Service::Etcd(etcd) => etcd.leave(&self.0.me).await,
            Service::Directory(directory) => {
                // Our places go with the task, or with the poll that it had begun.
                while self.0.membership.as_ref().is_some_and(|task| !task.is_finished()) {
                    tokio::task::yield_now().await;
                }
                directory.finish_poll().await;
            }
            Service::Alone => {}
        }
    }
}

impl Refresher {
    /// A directory is read again now, and not at its next poll. etcd sends each change as it happens,
    /// so with that this ends at once.
    pub async fn refresh(&self) {
        let (done, refreshed) = oneshot::channel();
        _ = self.0.send(done);
        _ = tokio::time::timeout(REFRESH_TIMEOUT, refreshed).await;
    }
}

impl Drop for Inner {
    fn drop(&mut self) {
        if let Some(task) = &self.membership {
            task.abort();
        }
    }
}

impl Peer {
    /// A domain's name is a path, as in `zone-a/rack-17`. These are its parts but the last.
    pub fn site(&self) -> Vec<String> {
        self.domain.rsplit_once('/').iter().flat_map(|(site, _)| site.split('/')).map(str::to_owned).collect()
    }

    /// What the names of all domains begin with, in the fleet and then in each site that this peer lies in.
    fn scopes(&self) -> impl Iterator<Item = &str> {
        [""].into_iter().chain(self.domain.match_indices('/').map(|(at, _)| &self.domain[..=at]))
    }
}

impl View {
    fn alone(me: &Peer) -> Self {
        Self { members: vec![me.clone()], seats: vec![me.clone()] }
    }
}

fn check_label(what: &str, label: &str) -> Result<(), RegistryError> {
    if label.is_empty() || escape(label).len() > 253 || label.contains(char::is_control) {
        return Err(RegistryError::Invalid(format!(
            "{what} must be 1 to 253 printable bytes, not {label:?}"
        )));
    }
    Ok(())
}

/// Makes a label fit for one part of a key or a path.
fn escape(label: &str) -> String {
    let escaped = label.replace('%', "%25").replace('/', "%2F");
    escaped.strip_prefix('.').map_or(escaped.clone(), |rest| format!("%2E{rest}"))
}

fn unescape(part: &str) -> String {
    part.replace("%2E", ".").replace("%2F", "/").replace("%25", "%")
}
