//! What people ask of etcd. A request may be repeated on another member, and the first copy may still be
//! applied long afterwards. So each write either names what can never come back, or is conditional.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use tokio::time::sleep;
use tonic::{Code, Status};

use super::{
    Etcd, PATIENCE,
    client::{Client, DELETE, GRANT, PUT, RANGE, TIME_TO_LIVE, TXN, describe, is_silence},
    keys,
    messages::*,
    mirror::{List, too_long},
};
use crate::{
    RegistryError, Rollouts,
    rollouts::{Choice, NewRollout, make_room},
};

/// About as long as etcd takes to replace its leader.
const ELECTION: Duration = Duration::from_secs(1);
/// A member with an old log can spoil election after election.
const MOST_ELECTIONS: usize = 30;
/// etcd's limit.
const MAX_LEASE_SECONDS: u64 = 9_000_000_000;
/// Each lost race is another's start or cancellation that went through.
const MOST_RACES: u32 = 200;
/// etcd takes values of up to 1.5 MB, so a page fits in an answer.
const PAGE_ENTRIES: usize = 128;

impl Etcd {
    pub async fn rollouts(&self) -> Result<Rollouts, RegistryError> {
        let [entries] = self.ask(async |client| list(&client, [keys::ROLLOUTS]).await).await?;
        all_live(&entries)
    }

    /// Page by page, so only the chosen need room. They are as at one moment, unless etcd compacts that away.
    pub async fn search_rollouts(&self, chosen: Choice<'_>) -> Result<Rollouts, RegistryError> {
        let search = async |client: Client| {
            let (mut found, mut last, mut revision) = (List::of(keys::ROLLOUTS, Vec::new()), None, 0);
            loop {
                let range = Range::page(keys::ROLLOUTS, last.as_deref(), PAGE_ENTRIES).at(revision);
                let Ranged { header, kvs } = match client.call(RANGE, range).await {
                    // To begin again might never end.
                    Err(status) if status.code() == Code::OutOfRange && revision != 0 => {
                        revision = 0;
                        continue;
                    }
                    page => page?,
                };
                if revision == 0 {
                    revision = header.unwrap_or_default().revision;
                }
                last = kvs.get(PAGE_ENTRIES - 1).map(|entry| entry.key.clone());
                for entry in kvs {
                    if keys::live_rollout(&entry).is_some_and(|(_, value)| chosen(&value)) {
                        found.insert(entry, false);
                    }
                    tokio::task::yield_now().await;
                }
                if last.is_none() || found.is_cut() {
                    return Ok(found);
                }
            }
        };
        all_live(&self.ask(search).await?)
    }

    /// At most how long a rollout's lease has left. `None` if it has none.
    pub async fn time_left(&self, id: &str) -> Result<Option<Duration>, RegistryError> {
        let key = &keys::of_rollout(id);
        let ask = async |client: Client| {
            let [entries] = list(&client, [key]).await?;
            let Some(entry) = entries.iter().find(|it| it.key == key.as_bytes() && it.lease != 0) else {
                return Ok(None);
            };
            let lease: Lease = client.call(TIME_TO_LIVE, LeaseId { id: entry.lease }).await?;
            match u64::try_from(lease.ttl_seconds) {
                // A member that has just ceased to lead says that every lease lasts for ever.
                Ok(seconds) if seconds > MAX_LEASE_SECONDS => Err(Status::unavailable("no leader")),
                // etcd rounds down.
                seconds => Ok(seconds.ok().map(|seconds| Duration::from_secs(seconds + 1))),
            }
        };
        self.ask(ask).await
    }

    /// Moves a rollout to a lease of at most `left`, if a restart of etcd would give it more than `slack` beyond that.
    pub async fn shorten(&self, id: &str, left: Duration, slack: Duration) -> Result<(), RegistryError> {
        let key = keys::of_rollout(id);
        let [entries] = self.ask(async |client| list(&client, [&key]).await).await?;
        let entry = entries.iter().find(|it| it.key == key.as_bytes() && it.lease != 0).cloned();
        let Some(KeyValue { value, lease, mod_revision, .. }) = entry else { return Ok(()) };
        let LeaseTerm { ttl_seconds, granted_seconds } =
            self.send(TIME_TO_LIVE, LeaseId { id: lease }).await?;
        // Our count is behind if we were paused, or began it after a restart of etcd.
        let left = left.min(Duration::from_secs(ttl_seconds.max(0) as u64 + 1));
        let is_due = granted_seconds > (left + slack).as_secs() as i64;
        let Some(value) = String::from_utf8(value).ok().filter(|_| is_due) else { return Ok(()) };
        let lease: Lease = self.send(GRANT, Grant { ttl_seconds: left.as_secs() as i64 + 1 }).await?;
        let is_unchanged = Compare::modified(&key, mod_revision);
        self.send(TXN, Txn::only_if(is_unchanged, vec![Put { key, value, lease: lease.id }.into()])).await
    }

    /// In one transaction, which holds only if no rollout has been started or cancelled since we looked.
    pub async fn start_together(&self, new: &[NewRollout<'_>]) -> Result<(), RegistryError> {
        let mut puts = Vec::new();
        // The first is the shortest, so its time begins last.
        for new in new.iter().rev() {
            let ttl_seconds = new.lifetime.as_secs().clamp(1, MAX_LEASE_SECONDS) as i64;
            let lease: Lease = self.send(GRANT, Grant { ttl_seconds }).await?;
            puts.insert(
                0,
                Put { key: keys::of_rollout(new.id), value: new.value.to_string(), lease: lease.id },
            );
        }
        for race in 1..=MOST_RACES {
            let [entries, turns] =
                self.ask(async |client| list(&client, [keys::ROLLOUTS, keys::TURN]).await).await?;
            if entries.iter().any(|entry| puts.iter().any(|put| entry.lease == put.lease)) {
                // A copy whose answer we did not get.
                return Ok(());
            }
            let replaced = make_room(new, &all_live(&entries)?)?;
            let deletes = replaced.iter().map(|id| Step::from(Delete { key: keys::of_rollout(id) }));
            let steps =
                deletes.chain(puts.iter().cloned().chain([keys::next_turn()]).map(Step::from)).collect();
            let is_our_turn =
                Compare::modified(keys::TURN, turns.iter().next().map_or(0, |it| it.mod_revision));
            if self.send::<_, TxnDone>(TXN, Txn::only_if(is_our_turn, steps)).await?.succeeded {
                return Ok(());
            }
            sleep(Duration::from_millis(fastrand::u64(..10 * u64::from(race.min(50))))).await;
        }
        Err(RegistryError::Invalid("too many are being started at once; try again".into()))
    }

    /// Deletes what `listing` gives, which is begun only once no earlier start can still land.
    pub async fn cancel(
        &self,
        listing: impl Future<Output = Result<Rollouts, RegistryError>>,
        chosen: Choice<'_>,
    ) -> Result<usize, RegistryError> {
        // First, so that no start which is still on its way can follow. A full etcd would refuse that too.
        let take_turn = async |client: Client| match client.call(PUT, keys::next_turn()).await {
            Err(status) if status.code() == Code::ResourceExhausted => Ok(()),
            outcome => outcome,
        };
        self.ask(take_turn).await?;
        let mut rollouts = listing.await?;
        rollouts.retain(|_, value| chosen(value));
        for id in rollouts.keys() {
            self.send::<_, ()>(DELETE, Delete { key: keys::of_rollout(id) }).await?;
        }
        Ok(rollouts.len())
    }

    pub(super) async fn send<Q, A>(&self, method: &'static str, question: Q) -> Result<A, RegistryError>
    where
        Q: prost::Message + Clone + 'static,
        A: prost::Message + Default + 'static,
    {
        self.ask(|client| {
            let question = question.clone();
            async move { client.call(method, question).await }
        })
        .await
    }

    /// These requests are rare, and on a connection of their own cannot hold up renewals.
    /// A member that takes the call and fails is passed over, by later requests too.
    pub(super) async fn ask<A, F>(&self, request: impl Fn(Client) -> F) -> Result<A, RegistryError>
    where
        F: Future<Output = Result<A, Status>>,
    {
        let failed = |status: Status| RegistryError::Etcd(describe(&status));
        let (mut tries_left, mut elections_left) = (self.endpoints.len(), MOST_ELECTIONS);
        let mut may_log_in_again = self.login.is_some();
        loop {
            let (mut client, at) = self.connect(PATIENCE).await.map_err(failed)?;
            let ask = async {
                self.admit(&mut client).await?;
                request(client).await
            };
            let status = match ask.await {
                Ok(answer) => return Ok(answer),
                Err(status) => status,
            };
            // The token has expired since it was tried.
            if status.code() == Code::Unauthenticated && std::mem::take(&mut may_log_in_again) {
                continue;
            }
            if !is_silence(&status) {
                return Err(failed(status));
            }
            self.favourite.store(at + 1, Relaxed);
            let is_election = elections_left > 0 && status.message().ends_with("no leader");
            *(if is_election { &mut elections_left } else { &mut tries_left }) -= 1;
            if tries_left == 0 {
                return Err(failed(status));
            }
            if status.code() != Code::DeadlineExceeded {
                sleep(ELECTION).await;
            }
        }
    }
}

/// What lies under each prefix, at one moment.
pub(super) async fn list<const N: usize>(client: &Client, prefixes: [&str; N]) -> Result<[List; N], Status> {
    let mut lists = client.list(&prefixes).await?.1.into_iter();
    Ok(prefixes.map(|prefix| List::of(prefix, lists.next().expect("a list for each prefix"))))
}

fn all_live(entries: &List) -> Result<Rollouts, RegistryError> {
    if entries.is_cut() { Err(RegistryError::Invalid(too_long(keys::ROLLOUTS))) } else { Ok(live(entries)) }
}

pub(super) fn live(entries: &List) -> Rollouts {
    entries.iter().filter_map(keys::live_rollout).collect()
}
