//! Membership: register, and follow our domain, the seats, the pulse and the record in one watch.
//!
//! A list is what costs the server most, since every member of a domain lists all the others. So there is one at the
//! start, from the server's cache, and another only when the watch has failed.

use std::{collections::HashMap, convert::Infallible, pin::pin, time::Duration};

use futures::StreamExt;
use k8s_openapi::api::core::v1::ConfigMap;
use kube::{
    ResourceExt,
    api::{ListParams, ObjectList, VersionMatch, WatchEvent, WatchParams},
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
    /// Whether we have reported a view since the last list.
    has_view: bool,
    /// The revision of the entry that we have tried to seat since then. The watch will say how that went.
    seated: Option<u128>,
}

pub async fn run(api: &Kubernetes, me: &Peer, reporter: &Reporter, pulse: &watch::Sender<Pulse>) {
    let (entries, term, revision, has_view, seated) = Default::default();
    let mut session = Session { api, me, reporter, pulse, entries, term, revision, has_view, seated };
    let mut backoff = None;
    loop {
        let began = Instant::now();
        let Err(error) = async {
            session.list().await?;
            tokio::select! {
                failure = session.follow() => failure,
                failure = sweep::run(api, pulse.subscribe()) => failure,
            }
        }
        .await;
        let last = backoff.filter(|_| !reporter.is_current() || began.elapsed() < MAX_BACKOFF);
        if last.is_none() {
            tracing::warn!(%error, "the registry failed; keeping the last view");
        }
        let pause = *backoff.insert(last.map_or(FIRST_BACKOFF, |it| MAX_BACKOFF.min(it * 2)));
        reporter.failed();
        sleep(pause.mul_f64(0.5 + fastrand::f64() / 2.0)).await;
    }
}

impl Session<'_> {
    /// Returns our entry. One from before a quick restart stays, and so keeps its place.
    async fn register(&self) -> Result<ConfigMap> {
        let (audience, text) = (hash(&self.me.domain), serde_json::json!(self.me).to_string());
        // A quota is charged even for an object that turns out to exist.
        let own = match ask(self.api.maps.get_opt(&self.api.own)).await? {
            None => self.api.put(&self.api.map(&self.api.own, &audience, "", text)).await?,
            found => found,
        };
        own.ok_or_else(|| unavailable("another has written this agent's ConfigMap"))
    }

    fn selector(&self) -> String {
        format!("{FLEET}={},{AUDIENCE} in ({EVERYONE},{})", self.api.fleet, hash(&self.me.domain))
    }

    /// The cache is asked for all that we have seen. If it lacks that, only the server's storage can say whether it is lost.
    async fn fetch_list(&self, own: &ConfigMap) -> Result<ObjectList<ConfigMap>> {
        let params = ListParams::default().labels(&self.selector());
        let seen = self.revision.max(stored_in(own).revision.parse().ok()).unwrap_or(0).to_string();
        let cached = params.clone().at(&seen).matching(VersionMatch::NotOlderThan);
        ask(async {
            match self.api.maps.list(&cached).await {
                Err(kube::Error::Api(_)) => self.api.maps.list(&params).await,
                outcome => outcome,
            }
        })
        .await
    }

    async fn list(&mut self) -> Result<()> {
        let (api, list) = (self.api, self.fetch_list(&self.register().await?).await?);
        let find = |name: &str| list.items.iter().find(|it| it.name_any() == name);
        let Some(own) = find(&api.own).filter(|it| Entry::of(it).is_some()) else {
            return Err(unavailable(&format!("it has lost or corrupted this agent's ConfigMap {}", api.own)));
        };
        self.notice_loss(own, list.metadata.resource_version.as_deref().unwrap_or_default());
        self.entries = list.items.iter().filter_map(Entry::of).map(|it| (it.name.clone(), it)).collect();
        self.reporter.stored(&find(&api.name(RECORD)).map(stored_in).unwrap_or_default().text);
        self.pulse.send_modify(|it| it.hear(find(&api.name(PULSE))));
        (self.has_view, self.seated) = (false, None);
        self.report();
        Ok(())
    }

    /// A first view waits for our domain's seat, and so has every older one. Two domains then never both lack the other.
    fn report(&mut self) {
        let view = entry::view(self.entries.values(), &self.me.domain);
        self.pulse.send_modify(|it| it.members = it.members.max(self.entries.len() as u64));
        self.has_view |= view.seats.iter().any(|it| it.domain == self.me.domain);
        if self.has_view {
            self.reporter.listed(view, self.term);
        }
    }

    /// A watch that the server has ended goes on from where it was.
    async fn follow(&mut self) -> Result<Infallible> {
        loop {
            let params = WatchParams::default().labels(&self.selector()).timeout(fastrand::u32(200..290));
            self.watch(&params).await?;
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
    async fn watch(&mut self, params: &WatchParams) -> Result<()> {
        let (api, revision) = (self.api, self.revision.unwrap_or(0).to_string());
        let (events, ()) = tokio::try_join!(ask(api.maps.watch(params, &revision)), self.seat_senior())?;
        let (mut events, mut due) = (pin!(events), Some(Instant::now() + GATHER));
        loop {
            if due.take_if(|it| *it <= Instant::now()).is_some() {
                self.report();
                self.seat_senior().await?;
            }
            let event = match due {
                Some(due) => timeout_at(due, events.next()).await,
                None => Ok(events.next().await),
            };
            let Ok(event) = event else { continue };
            let (map, is_there) = match event.transpose().map_err(describe)? {
                Some(WatchEvent::Added(map) | WatchEvent::Modified(map)) => (map, true),
                Some(WatchEvent::Deleted(map)) => (map, false),
                Some(WatchEvent::Bookmark(mark)) => {
                    self.revision = self.revision.max(mark.metadata.resource_version.parse().ok());
                    continue;
                }
                Some(WatchEvent::Error(status)) => return Err(unavailable(&status.message)),
                None => return Ok(()),
            };
            self.revision = self.revision.max(map.resource_version().and_then(|it| it.parse().ok()));
            let (name, map) = (map.name_any(), Some(&map).filter(|_| is_there));
            if name == self.api.name(RECORD) {
                self.reporter.stored(&map.map(stored_in).unwrap_or_default().text);
            } else if name == self.api.name(PULSE) {
                self.pulse.send_modify(|it| it.hear(map));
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

    /// Whoever it is, if our first view waits for that. Nobody can become senior to a member, so only the entry need be unchanged.
    async fn seat_senior(&mut self) -> Result<()> {
        let senior = self.entries.values().filter(|it| it.peer.domain == self.me.domain).min();
        let is_due = |it: &&Entry| it.is_junior && (!self.has_view || it.peer == *self.me);
        let Some(Entry { name, revision, peer, .. }) = senior.filter(is_due) else { return Ok(()) };
        if self.seated.replace(*revision) == Some(*revision) {
            return Ok(());
        }
        let seated = self.api.map(name, EVERYONE, &revision.to_string(), serde_json::json!(peer).to_string());
        self.api.put(&seated).await.map(drop)
    }
}
