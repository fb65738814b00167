//! Membership: register, send heartbeats, and follow our domain, the seats, the pulse and the record in one watch.
//! After any failure it all begins again, with a new list.

use std::{collections::HashMap, convert::Infallible, pin::pin, time::Duration};

use futures::StreamExt;
use k8s_openapi::api::core::v1::ConfigMap;
use kube::{
    ResourceExt,
    api::{ListParams, Patch, PatchParams, WatchEvent, WatchParams},
};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout_at},
};

use super::{
    AUDIENCE, EVERYONE, FLEET, Kubernetes, RECORD, Result, ask, describe,
    entry::{self, Entry},
    hash, stored_in,
    sweep::{self, PULSE, Pulse},
    unavailable,
};
use crate::{
    Peer,
    publisher::{Reporter, Term},
};

/// Changes come in bursts, and each new view costs time in proportion to its size.
const GATHER: Duration = Duration::from_millis(50);
const FIRST_BACKOFF: Duration = Duration::from_millis(200);
/// Well within a heartbeat's slack, so that nobody expires when the server returns.
const MAX_BACKOFF: Duration = Duration::from_secs(4);

struct Session<'a> {
    api: &'a Kubernetes,
    me: &'a Peer,
    reporter: &'a Reporter,
    pulse: &'a watch::Sender<Pulse>,
    entries: HashMap<String, Entry>,
    term: Term,
    /// Of the last list or event, once we have been a member.
    revision: Option<u128>,
}

pub async fn run(api: &Kubernetes, me: &Peer, reporter: &Reporter) {
    let (pulse, (entries, term, revision)) = (&watch::Sender::default(), Default::default());
    let (mut session, mut backoff) = (Session { api, me, reporter, pulse, entries, term, revision }, None);
    loop {
        let Err(error) = async {
            session.register().await?;
            tokio::select! {
                failure = session.follow() => failure,
                failure = beat_on(api, me, reporter, pulse) => failure,
                failure = sweep::run(api, pulse.subscribe()) => failure,
            }
        }
        .await;
        if reporter.is_current() || backoff.is_none() {
            tracing::warn!(%error, "the registry failed; keeping the last view");
        }
        let last = backoff.filter(|_| !reporter.is_current());
        let pause = *backoff.insert(last.map_or(FIRST_BACKOFF, |it| MAX_BACKOFF.min(it * 2)));
        reporter.failed();
        sleep(pause.mul_f64(0.5 + fastrand::f64() / 2.0)).await;
    }
}

impl Session<'_> {
    /// An entry from before a quick restart stays, and so keeps its place.
    async fn register(&self) -> Result<()> {
        beat(self.api, self.me, self.reporter, self.pulse).await?;
        // A quota is charged even for an object that turns out to exist.
        if ask(self.api.maps.get_opt(&self.api.own)).await?.is_some() {
            return Ok(());
        }
        let (audience, text) = (hash(&self.me.domain), serde_json::json!(self.me).to_string());
        self.api.put(&self.api.map(&self.api.own, &audience, "", text)).await.map(drop)
    }

    async fn follow(&mut self) -> Result<Infallible> {
        let api = self.api;
        let selector = format!("{FLEET}={},{AUDIENCE} in ({EVERYONE},{})", api.fleet, hash(&self.me.domain));
        loop {
            let list = ask(api.maps.list(&ListParams::default().labels(&selector))).await?;
            let revision = list.metadata.resource_version.unwrap_or_default();
            let find = |name: &str| list.items.iter().find(|it| it.name_any() == name);
            let Some(own) = find(&api.own).filter(|it| Entry::of(it).is_some()) else {
                return Err(unavailable(&format!(
                    "it has lost or corrupted this agent's ConfigMap {}",
                    api.own
                )));
            };
            self.notice_loss(own, &revision);
            self.entries = list.items.iter().filter_map(Entry::of).map(|it| (it.name.clone(), it)).collect();
            // Whoever it is, so that no first view lacks a seat.
            if self.seat_senior(|_| true).await? {
                continue;
            }
            self.reporter.stored(&find(&api.name(RECORD)).map(stored_in).unwrap_or_default().text);
            self.pulse.send_replace(find(&api.name(PULSE)).map(Pulse::of).unwrap_or_default());
            // Spread out, since each end costs a list.
            let params = WatchParams::default().labels(&selector).timeout(fastrand::u32(200..290));
            self.watch(&params, &revision).await?;
            // A proxy may end each at once.
            sleep(FIRST_BACKOFF).await;
        }
    }

    /// Our entry is another, or the server has gone back to a backup.
    fn notice_loss(&mut self, own: &ConfigMap, revision: &str) {
        let lease = i64::from_str_radix(&hash(&own.uid().unwrap_or_default())[..15], 16).unwrap_or_default();
        let before = std::mem::replace(&mut self.revision, revision.parse().ok());
        if before.is_some() && (lease != self.term.lease || self.revision < before) {
            self.reporter.forgotten();
            self.term.entry += 1;
        }
        self.term.lease = lease;
    }

    /// Returns when the server ends it.
    async fn watch(&mut self, params: &WatchParams, revision: &str) -> Result<()> {
        let mut events = pin!(ask(self.api.maps.watch(params, revision)).await?);
        let mut due = Some(Instant::now());
        loop {
            if due.take_if(|it| *it <= Instant::now()).is_some() {
                self.seat_senior(|it| it == self.me).await?;
                self.reporter.listed(entry::view(self.entries.values(), &self.me.domain), self.term);
            }
            let event = match due {
                Some(due) => timeout_at(due, events.next()).await,
                None => Ok(events.next().await),
            };
            let Ok(event) = event else { continue };
            let (map, is_there) = match event.transpose().map_err(describe)? {
                Some(WatchEvent::Added(map) | WatchEvent::Modified(map)) => (map, true),
                Some(WatchEvent::Deleted(map)) => (map, false),
                Some(WatchEvent::Bookmark(_)) => continue,
                Some(WatchEvent::Error(status)) => return Err(unavailable(&status.message)),
                None => return Ok(()),
            };
            self.revision = self.revision.max(map.resource_version().and_then(|it| it.parse().ok()));
            let (name, map) = (map.name_any(), Some(&map).filter(|_| is_there));
            if name == self.api.name(RECORD) {
                self.reporter.stored(&map.map(stored_in).unwrap_or_default().text);
            } else if name == self.api.name(PULSE) {
                self.pulse.send_replace(map.map(Pulse::of).unwrap_or_default());
            } else {
                match map.and_then(Entry::of) {
                    Some(entry) => self.entries.insert(name, entry),
                    None if name == self.api.own => return Err(unavailable("it has dropped this agent")),
                    None => self.entries.remove(&name),
                };
                due.get_or_insert(Instant::now() + GATHER);
            }
        }
    }

    /// Returns whether it tried. Nobody can become senior to a member, so only the entry need be unchanged.
    async fn seat_senior(&self, may: impl Fn(&Peer) -> bool) -> Result<bool> {
        let senior = self.entries.values().filter(|it| it.peer.domain == self.me.domain).min();
        let Some(Entry { name, revision, peer, .. }) = senior.filter(|it| it.is_junior && may(&it.peer))
        else {
            return Ok(false);
        };
        let seated = self.api.map(name, EVERYONE, &revision.to_string(), serde_json::json!(peer).to_string());
        self.api.put(&seated).await.map(|_| true)
    }
}

async fn beat_on(
    api: &Kubernetes,
    me: &Peer,
    reporter: &Reporter,
    pulse: &watch::Sender<Pulse>,
) -> Result<Infallible> {
    // The first is soon, since we registered before we knew the fleet's size.
    let mut pause = Pulse::default().period().mul_f64(fastrand::f64());
    loop {
        sleep(pause).await;
        pause = beat(api, me, reporter, pulse).await?.mul_f64(0.9 + fastrand::f64() / 10.0);
    }
}

/// Returns how soon the next is promised.
async fn beat(
    api: &Kubernetes,
    me: &Peer,
    reporter: &Reporter,
    pulse: &watch::Sender<Pulse>,
) -> Result<Duration> {
    let period = pulse.borrow().period();
    let lease = entry::heartbeat(api.metadata(&api.own, None), me, &reporter.labels, period + sweep::SLACK);
    ask(api.leases.patch(&api.own, &PatchParams::apply("chainload").force(), &Patch::Apply(lease))).await?;
    Ok(period)
}
