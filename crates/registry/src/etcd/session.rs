//! Membership over one connection: register, mirror our part of etcd, and keep the lease alive.
//! Any failure ends the session, and the next one lists everything again.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::atomic::{AtomicI64, Ordering::Relaxed},
    time::Duration,
};

use futures::channel::mpsc::{UnboundedSender, unbounded};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tonic::{Code, Status, Streaming};

use super::{
    PATIENCE,
    client::{Client, GRANT, RANGE, RENEW, TXN, WATCH, within},
    keys::{self, ROLLOUTS, SEATS},
    messages::*,
};
use crate::{
    Peer, SEAT_WATCHERS, SEATS_FOR_JUNIORS, View,
    publisher::{Reporter, Term},
};

/// Nothing urgent waits for this: agents bypass a dead peer long before etcd forgets it.
const LEASE_SECONDS: i64 = 10;
const RENEW_EVERY: Duration = Duration::from_secs(3);
/// Changes come in bursts, and each new view costs time in proportion to its size.
const GATHER: Duration = Duration::from_millis(50);
/// Juniors look at the seats again once a mass start has settled, and then rarely.
const FIRST_SEAT_POLL: Duration = Duration::from_secs(3);
const LAST_SEAT_POLL: Duration = Duration::from_secs(60);

pub struct Session<'a> {
    client: &'a Client,
    me: &'a Peer,
    lease: i64,
    /// Our domain's members, the seats that we know and the rollouts, by key.
    mirror: BTreeMap<Vec<u8>, KeyValue>,
    /// The revision at which the mirror had every seat, if the last listing was complete.
    all_seats_at: Option<i64>,
}

impl<'a> Session<'a> {
    pub async fn run(
        client: &'a Client,
        me: &'a Peer,
        lease: &AtomicI64,
        reporter: &Reporter,
    ) -> Result<Infallible, Status> {
        let mut session =
            Self { client, me, lease: lease.load(Relaxed), mirror: BTreeMap::new(), all_seats_at: None };
        let mut fresh_lease = false;
        let revision = loop {
            if session.lease == 0 {
                let granted: Lease = client.call(GRANT, Grant { ttl_seconds: LEASE_SECONDS }).await?;
                lease.store(granted.id, Relaxed);
                (session.lease, fresh_lease) = (granted.id, true);
            }
            match session.register().await {
                Err(status) if status.code() == Code::NotFound && !fresh_lease => session.lease = 0,
                outcome => break outcome?,
            }
        };
        tracing::info!(rank = session.rank(), "registered in etcd");
        tokio::select! {
            failure = renew(client, session.lease) => failure,
            failure = session.follow(revision, reporter) => failure,
        }
    }

    /// Joins and lists in one transaction, in which the first member of a domain also takes its seat.
    /// Writing over our own key keeps its creation revision, so a quick restart costs no seniority.
    async fn register(&mut self) -> Result<i64, Status> {
        let domain = keys::domain_prefix(&self.me.domain);
        let join = || Step::from(keys::put_member(self.me, self.lease));
        let list = |prefix: &str, limit| Step::from(Range::under(prefix, limit));
        let seat = keys::put_seat(self.me, self.lease).into();
        let txn = Txn {
            condition: Some(Compare::nothing_under(&domain)),
            then: vec![join(), seat, list(&domain, None), list(SEATS, None), list(ROLLOUTS, None)],
            otherwise: vec![
                join(),
                list(&domain, None),
                list(SEATS, Some(SEATS_FOR_JUNIORS)),
                list(ROLLOUTS, None),
            ],
        };
        let done: TxnDone = self.client.call(TXN, txn).await?;
        let revision = done.header.unwrap_or_default().revision;
        let lists: Vec<_> = done.steps.into_iter().filter_map(|step| step.ranged).collect();
        self.all_seats_at = lists.iter().all(|list| !list.more).then_some(revision);
        self.mirror
            .extend(lists.into_iter().flat_map(|list| list.kvs).map(|entry| (entry.key.clone(), entry)));
        Ok(revision)
    }

    async fn follow(&mut self, revision: i64, reporter: &Reporter) -> Result<Infallible, Status> {
        if self.seat_is_due() {
            self.take_seat().await?;
            self.list_seats(None).await?;
        }
        self.report(reporter);

        let (watches, requests) = unbounded();
        ask(&watches, Watch::under(&keys::domain_prefix(&self.me.domain), revision));
        ask(&watches, Watch::under(ROLLOUTS, revision));
        let mut changes: Streaming<Watched> = self.client.stream(WATCH, requests).await?;
        let mut watching_seats = false;
        let (mut poll_gap, mut poll_at) = (FIRST_SEAT_POLL, Instant::now() + FIRST_SEAT_POLL);
        loop {
            if self.own_entry().is_none() {
                return Err(Status::not_found("our entry is gone"));
            }
            if !watching_seats && self.rank() < SEAT_WATCHERS {
                if self.all_seats_at.is_none() {
                    self.list_seats(None).await?;
                }
                ask(&watches, Watch::under(SEATS, self.all_seats_at.unwrap_or(revision)));
                watching_seats = true;
            }
            if self.seat_is_due() {
                self.take_seat().await?;
            }
            self.report(reporter);
            tokio::select! {
                change = changes.message() => {
                    self.apply(change?)?;
                    let until = Instant::now() + GATHER;
                    while let Ok(change) = timeout_at(until, changes.message()).await {
                        self.apply(change?)?;
                    }
                }
                () = sleep_until(poll_at), if !watching_seats => {
                    self.list_seats(Some(SEATS_FOR_JUNIORS)).await?;
                    poll_gap = (poll_gap * 5).min(LAST_SEAT_POLL);
                    poll_at = Instant::now() + poll_gap.mul_f64(0.75 + 0.5 * fastrand::f64());
                }
            }
            // An old listing is no place to start a watch: its revision may have been compacted.
            self.all_seats_at = None;
        }
    }

    fn apply(&mut self, change: Option<Watched>) -> Result<(), Status> {
        let change = change.ok_or_else(|| Status::unavailable("the watch ended"))?;
        if change.canceled {
            return Err(Status::aborted(format!("the watch was cancelled: {}", change.cancel_reason)));
        }
        for Event { deleted, kv } in change.events {
            let entry = kv.unwrap_or_default();
            if deleted {
                self.mirror.remove(&entry.key);
                continue;
            }
            let is_namesake = |peer: &Peer| peer.node == self.me.node && entry.lease != self.lease;
            if let Some(Peer { node, addr, .. }) = keys::member(&entry).filter(is_namesake) {
                tracing::error!(node, %addr, "another agent has taken this node's name; give each its own");
            }
            self.mirror.insert(entry.key.clone(), entry);
        }
        Ok(())
    }

    fn seat_is_due(&self) -> bool {
        let seat = self.mirror.get(keys::put_seat(self.me, self.lease).key.as_bytes());
        let is_ours = |entry: &KeyValue| entry.lease == self.lease;
        self.rank() == 0 && self.own_entry().is_some_and(is_ours) && !seat.is_some_and(is_ours)
    }

    /// A seat shares its holder's lease, so it goes when the holder's membership does.
    async fn take_seat(&mut self) -> Result<(), Status> {
        let seat = keys::put_seat(self.me, self.lease);
        let txn = Txn {
            condition: Some(Compare::leased(&keys::put_member(self.me, self.lease).key, self.lease)),
            then: vec![seat.clone().into()],
            otherwise: vec![],
        };
        let done: TxnDone = self.client.call(TXN, txn).await?;
        if !done.steps.is_empty() {
            // Until the watch brings the entry itself.
            let key = seat.key.into_bytes();
            let revision = done.header.unwrap_or_default().revision;
            let earlier = self.mirror.get(&key).filter(|old| old.value == seat.value.as_bytes());
            let create_revision = earlier.map_or(revision, |old| old.create_revision);
            self.mirror.insert(
                key.clone(),
                KeyValue { key, create_revision, value: seat.value.into(), lease: seat.lease },
            );
        }
        Ok(())
    }

    async fn list_seats(&mut self, limit: Option<usize>) -> Result<(), Status> {
        let seats: Ranged = self.client.call(RANGE, Range::under(SEATS, limit)).await?;
        self.all_seats_at = (!seats.more).then_some(seats.header.unwrap_or_default().revision);
        self.mirror.retain(|key, _| !key.starts_with(SEATS.as_bytes()));
        self.mirror.extend(seats.kvs.into_iter().map(|entry| (entry.key.clone(), entry)));
        Ok(())
    }

    fn own_entry(&self) -> Option<&KeyValue> {
        self.mirror.get(keys::put_member(self.me, self.lease).key.as_bytes())
    }

    /// How many members are senior to us.
    fn rank(&self) -> usize {
        self.by_seniority(keys::member).iter().take_while(|peer| peer.node != self.me.node).count()
    }

    fn by_seniority(&self, parse: fn(&KeyValue) -> Option<Peer>) -> Vec<Peer> {
        let mut peers: Vec<_> =
            self.mirror.values().filter_map(|entry| Some((entry.create_revision, parse(entry)?))).collect();
        peers.sort();
        peers.into_iter().map(|(_, peer)| peer).collect()
    }

    fn report(&self, reporter: &Reporter) {
        let view = View { members: self.by_seniority(keys::member), seats: self.by_seniority(keys::seat) };
        let entry = self.own_entry().map_or(0, |entry| entry.create_revision);
        reporter.listed(view, Term { lease: self.lease, entry });
        reporter.set_rollouts(self.mirror.values().filter_map(keys::rollout).collect());
    }
}

/// Each renewal is answered, so this is also what notices a connection that has gone silent.
async fn renew(client: &Client, id: i64) -> Result<Infallible, Status> {
    let (renewals, requests) = unbounded();
    ask(&renewals, LeaseId { id });
    let mut answers: Streaming<Lease> = client.stream(RENEW, requests).await?;
    let mut patience = client.patience;
    loop {
        let asked = Instant::now();
        let answer = within(patience, answers.message()).await?;
        // Patience that was earned while etcd was overloaded must not outlast that.
        if asked.elapsed() < PATIENCE / 4 {
            patience = PATIENCE;
        }
        match answer {
            Some(lease) if lease.ttl_seconds > 0 => sleep(RENEW_EVERY).await,
            Some(_) => return Err(Status::not_found("our lease ran out")),
            None => return Err(Status::unavailable("renewals ended")),
        }
        ask(&renewals, LeaseId { id });
    }
}

/// If the stream has ended, its answers say so.
fn ask<T>(stream: &UnboundedSender<T>, question: T) {
    _ = stream.unbounded_send(question);
}
