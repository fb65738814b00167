//! Since when the registry is known to have every use. `gc` frees nothing until a whole grace has passed since then.
//!
//! Two things set that time to the present, each once:
//! - A *session* that nobody answers for. An agent opens one in the registry, and closes it after its last report. One that
//!   restarts with its record whole takes its old ones over.
//! - A gap in the *beat*, a time that a few agents keep renewing. The registry was then down, full, restored or unused, and a
//!   node may have come and gone with no session.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use chainload_client::{
    history::unix_seconds,
    status::{FleetStatus, Member},
};
use chainload_model::Digest;
use chainload_registry::{Registry, RegistryError};
use tokio::time::{Instant, sleep};

use super::Uses;

/// No use before this time is known.
const SINCE: &str = "since";
const BEAT: &str = "beat";
/// The seconds between beats. The last `gc` has set it from its grace, and there are none before the first.
const PERIOD: &str = "period";
const SESSIONS: &str = "node";
const BEATS_IN_A_GRACE: f64 = 16.0;
/// To choose from. A gap that is too brief for the longest counts only for the graces that go with a shorter one.
const PERIODS: [f64; 4] = [3.0, 6.0, 15.0, 60.0];
const LEAST_PERIOD: Duration = Duration::from_secs(PERIODS[0] as u64);
const BEATS_IN_A_GAP: f64 = 4.0;
/// So that one or two may be frozen.
const BEATERS: usize = 3;
/// A fleet that starts at once opens about 30 sessions a second.
const FOR_EACH_SESSION: Duration = Duration::from_millis(30);
const BETWEEN_LOOKS: Duration = Duration::from_millis(250);

pub struct Session {
    name: String,
    me: Member,
    uses: Arc<Uses>,
    registry: Registry,
}

impl Session {
    pub fn new(me: Member, uses: Arc<Uses>, registry: Registry) -> Self {
        let name = format!("{}{:08x}", stem(&me), fastrand::u32(..));
        if registry.is_shared() {
            uses.change_sessions(|all| {
                // Agents may share a state folder.
                all.retain(|it| it.starts_with(&stem(&me)));
                all.insert(name.clone());
            });
        }
        Self { name, me, uses, registry }
    }

    /// Opens it again after each break, in which `gc` may have given it up.
    pub async fn keep_open(&self) {
        while self.registry.is_shared() {
            let (lot, mut connected) = (fastrand::f64(), Instant::now());
            while connected.elapsed() <= (FOR_EACH_SESSION * self.fleet_size()).mul_f64(lot) {
                sleep(BETWEEN_LOOKS).await;
                if !self.registry.is_connected() {
                    connected = Instant::now();
                }
            }
            if self.open().await.is_err() {
                sleep(LEAST_PERIOD).await;
                continue;
            }
            while self.registry.is_connected() {
                sleep(BETWEEN_LOOKS).await;
            }
        }
    }

    pub async fn open(&self) -> Result<(), RegistryError> {
        self.registry.raise_time_of_use(&self.name, unix_seconds(), 0.0).await?;
        let earlier = Vec::from_iter(self.uses.sessions().into_iter().filter(|it| *it != self.name));
        for name in earlier {
            self.registry.forget_time_of_use(&name).await?;
            self.uses.change_sessions(|all| _ = all.remove(&name));
        }
        Ok(())
    }

    /// Due after the last report.
    pub async fn close(&self) -> Result<(), RegistryError> {
        for name in self.uses.sessions() {
            self.registry.forget_time_of_use(&name).await?;
        }
        Ok(())
    }

    pub async fn keep_beating(&self) {
        while self.registry.is_shared() {
            let is_beater = self.registry.view().borrow().as_ref().is_some_and(|view| {
                let mates = view.members.iter().skip(1).filter(|_| view.seats.len() < BEATERS);
                view.seats.iter().chain(mates).take(BEATERS).any(|it| it.addr == self.me.addr)
            });
            if is_beater {
                _ = beat(&self.registry).await;
            }
            sleep(LEAST_PERIOD).await;
        }
    }

    /// Roughly. A large fleet's agents know only some of its domains.
    fn fleet_size(&self) -> u32 {
        self.registry.view().borrow().as_ref().map_or(1, |it| (it.members.len() * it.seats.len()) as u32)
    }
}

/// `gc`'s side. It begins before the fleet is asked, so that each of its sessions was open by then.
pub struct Audit {
    sessions: Vec<String>,
    period: f64,
}

impl Audit {
    pub async fn begin(registry: &Registry, grace_seconds: f64) -> Result<Self, RegistryError> {
        let wanted =
            PERIODS.into_iter().rfind(|it| it * BEATS_IN_A_GRACE <= grace_seconds).unwrap_or(PERIODS[0]);
        let period = beat(registry).await?;
        if period.is_none() {
            begin_again(registry).await?;
        }
        if period != Some(wanted) {
            registry.raise_time_of_use(BEAT, unix_seconds(), f64::INFINITY).await?;
            registry.raise_time_of_use(PERIOD, wanted, f64::INFINITY).await?;
        }
        Ok(Self { sessions: registry.names_of_uses(SESSIONS).await?, period: wanted })
    }

    /// Gives the seconds for which every use is known.
    pub async fn end(self, registry: &Registry, fleet: &FleetStatus) -> Result<f64, RegistryError> {
        let (brief, unanswered) = (since_a_gap_for(self.period), self.unanswered(fleet));
        // Some may have been closed meanwhile.
        let times = registry.times_of_use(&unanswered).await?;
        if times.iter().any(Option::is_some) {
            tracing::warn!("a node has vanished with no last report, so gc frees nothing for one more grace");
            begin_again(registry).await?;
            for name in &unanswered {
                registry.forget_time_of_use(name).await?;
            }
        }
        let now = unix_seconds();
        registry.raise_time_of_use(SINCE, now, 0.0).await?;
        let since = registry.times_of_use(&[SINCE.into(), brief]).await?;
        Ok((now - since[0].unwrap_or(now).max(since[1].unwrap_or_default())).max(0.0))
    }

    /// A node that is still registered may yet answer, and any may be there if the list is in doubt.
    fn unanswered(mut self, fleet: &FleetStatus) -> Vec<String> {
        let answers = fleet.nodes.iter().flat_map(|it| &it.history);
        let answered = BTreeSet::from_iter(answers.flat_map(|it| &it.sessions));
        let silent = Vec::from_iter(fleet.silent.iter().map(stem));
        self.sessions.retain(|name| {
            fleet.registry_error.is_none()
                && !answered.contains(name)
                && !silent.iter().any(|it| name.starts_with(it))
        });
        self.sessions
    }
}

pub async fn begin_again(registry: &Registry) -> Result<(), RegistryError> {
    let now = unix_seconds();
    registry.raise_time_of_use(SINCE, now, now).await
}

/// Gives the period.
async fn beat(registry: &Registry) -> Result<Option<f64>, RegistryError> {
    let found = registry.times_of_use(&[BEAT.into(), PERIOD.into()]).await?;
    let Some(period) = found[1].map(|it| it.min(PERIODS[3])) else { return Ok(None) };
    let now = unix_seconds();
    let age = (now - found[0].unwrap_or_default()).abs();
    for missed in PERIODS.into_iter().filter(|it| age > it.max(period) * BEATS_IN_A_GAP) {
        registry.raise_time_of_use(&since_a_gap_for(missed), now, now).await?;
    }
    if age > PERIODS[3] * BEATS_IN_A_GAP {
        tracing::warn!(
            seconds = age,
            "the registry's record of uses has a gap, so gc frees nothing for one more grace"
        );
    }
    if age > period {
        registry.raise_time_of_use(BEAT, unix_seconds(), f64::INFINITY).await?;
    }
    Ok(Some(period))
}

fn since_a_gap_for(period: f64) -> String {
    if period < PERIODS[3] { format!("{SINCE}{period}") } else { SINCE.into() }
}

/// What the names of a node's sessions begin with.
fn stem(node: &Member) -> String {
    let hash = Digest::of(format!("{}/{}", node.domain, node.node).as_bytes()).to_string();
    format!("{SESSIONS}{}", &hash[..12])
}
