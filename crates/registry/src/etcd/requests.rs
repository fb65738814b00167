//! What people ask of etcd. A request may be repeated on another member, and the first copy may still be
//! applied long afterwards. So each write either names what can never come back, or is conditional.

use std::{
    collections::{HashMap, HashSet},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use serde_json::Value;
use tokio::time::sleep;
use tonic::{Code, Status};

use super::{
    Etcd, PATIENCE,
    client::{Client, DELETE, GRANT, RANGE, REVOKE, TXN, describe, is_full, is_silence},
    dating::date_starts,
    keys,
    messages::*,
    mirror::{List, too_long},
    once::Once,
    recollection::date,
    wishes::Wishes,
};
use crate::{
    RegistryError,
    rollouts::{Choice, NewRollout},
};

/// About as long as etcd takes to replace its leader.
const ELECTION: Duration = Duration::from_secs(1);
/// A member with an old log can spoil election after election.
const MOST_ELECTIONS: usize = 30;
/// etcd's limit.
pub const MAX_LEASE_SECONDS: u64 = 9_000_000_000;
/// Each lost race is another's start or cancellation that went through.
const MOST_RACES: u32 = 200;
/// Of a second each, for lost rollouts to be put back.
const MOST_WAITS: u32 = 20;
/// etcd takes values of up to 1.5 MB, so a page fits in an answer.
const PAGE_ENTRIES: usize = 128;

/// etcd's rollouts at one moment.
pub(super) struct Look {
    pub entries: List,
    pub found: Wishes,
    /// With what this agent remembers.
    pub joined: Wishes,
    /// Holds until somebody takes another turn.
    pub is_our_turn: Compare,
}

impl Etcd {
    /// In one transaction, which holds only if no rollout has been started or cancelled since we looked.
    /// It is planned again only if it surely did not land, or it might undo a later change.
    pub async fn start_rollout(&self, new: &NewRollout<'_>) -> Result<Option<Value>, RegistryError> {
        let ttl_seconds = new.lifetime.as_secs().clamp(1, MAX_LEASE_SECONDS) as i64;
        let lease: Lease = self.send(GRANT, Grant { ttl_seconds }).await?;
        let mut once = Once::default();
        for race in 1..=MOST_RACES {
            let look = async |client: Client| {
                Ok(Some(self.look(&client).await?).filter(|it| it.joined.rollouts == it.found.rollouts))
            };
            let Look { entries, mut joined, is_our_turn, .. } = self.once_repaired(look).await?;
            if let Some(entry) = entries.iter().find(|entry| entry.lease == lease.id) {
                // A copy whose answer we did not get.
                self.remember_wishes(&joined).await;
                return Ok(keys::live_rollout(entry).map(|(_, value)| value));
            }
            if !once.may_plan_again() {
                return Err(RegistryError::Overtaken);
            }
            if entries.is_cut() {
                return Err(RegistryError::Invalid(too_long(keys::ROLLOUTS)));
            }
            let Some((value, replaced)) = new.beside(&joined.rollouts)? else { return Ok(None) };
            joined.start(new.key, value.clone(), date());
            let put = Put { key: keys::of_rollout(new.key), value: value.to_string(), lease: lease.id };
            let deletes = replaced.iter().map(|key| Step::from(Delete { key: keys::of_rollout(key) }));
            joined.rollouts.retain(|key, _| !replaced.contains(key));
            let steps =
                deletes.chain([put, keys::put_log(&joined.log), keys::put_turn()].map(Step::from)).collect();
            let (change, copies) = (Txn::only_if(is_our_turn, steps), AtomicUsize::new(0));
            let write = async |client: Client| {
                copies.fetch_add(1, Relaxed);
                client.call::<_, TxnDone>(TXN, change.clone()).await
            };
            if self.ask(write).await?.succeeded {
                self.remember_wishes(&joined).await;
                return Ok(Some(value));
            }
            once.handle_refusal(copies.into_inner());
            after_losing(race).await;
        }
        Err(too_many_at_once())
    }

    /// Deletes a key that is never there. That takes the right to write, and changes nothing.
    pub async fn check_may_write(&self) -> Result<(), RegistryError> {
        self.send(DELETE, Delete { key: keys::NOTHING.into() }).await
    }

    async fn remember_wishes(&self, written: &Wishes) {
        self.recollection.send_modify(|it| _ = it.wishes.join(written, date()));
        self.remember().await;
    }

    pub(super) async fn look(&self, client: &Client) -> Result<Look, Status> {
        // Before the listing, so that news is not taken for something that etcd has lost.
        let mut joined = self.recollection.borrow().wishes.clone();
        let lists = list(client, keys::WISHES).await?;
        let (mut found, [entries, _, turns]) = (keys::wishes(lists.iter().flat_map(List::iter)), lists);
        match entries.is_cut() {
            true => joined.clone_from(&found),
            false => {
                let undated = found.undated();
                date_starts(client, &mut found, |key| entries.get(key), undated).await?;
                joined.join(&found, date());
            }
        }
        Ok(Look { entries, found, joined, is_our_turn: is_still(&turns) })
    }

    /// Looks until there is an answer. A change must see the rollouts that it replaces or cancels.
    async fn once_repaired<A, F>(&self, look: impl Fn(Client) -> F) -> Result<A, RegistryError>
    where
        F: Future<Output = Result<Option<A>, Status>>,
    {
        for _ in 0..MOST_WAITS {
            if let Some(answer) = self.ask(&look).await? {
                return Ok(answer);
            }
            sleep(Duration::from_secs(1)).await;
        }
        Err(RegistryError::Etcd("it has lost rollouts, which have yet to be put back".into()))
    }

    /// Returns the revision at which it did. A full etcd gives nobody a turn, which is as good.
    async fn take_turn(&self, cancelled: &HashSet<Value>) -> Result<i64, RegistryError> {
        for race in 1..=MOST_RACES {
            // The rollouts may be too many to list. Beside the log alone, only those that are lost are left.
            let look = async |client: Client| {
                let mut known = self.recollection.borrow().wishes.clone();
                let ([turns], [log]) =
                    (list(&client, [keys::TURN]).await?, list(&client, [keys::LOG]).await?);
                let found = keys::wishes(turns.iter().chain(log.iter()));
                known.join(&found, date());
                Ok(known.rollouts.is_empty().then(|| (is_still(&turns), found.log)))
            };
            let (is_our_turn, mut log) = self.once_repaired(look).await?;
            cancelled.iter().for_each(|version| log.cancel(version, date()));
            let puts = [Some(keys::put_turn()), (!cancelled.is_empty()).then(|| keys::put_log(&log))];
            let take = Txn::only_if(is_our_turn, puts.into_iter().flatten().map(Step::from).collect());
            let take = async |client: Client| match client.call::<_, TxnDone>(TXN, take.clone()).await {
                Err(status) if is_full(&status) => client.probe().await.map(Some),
                done => done.map(|it| it.succeeded.then(|| it.header.unwrap_or_default().revision)),
            };
            if let Some(revision) = self.ask(take).await? {
                return Ok(revision);
            }
            after_losing(race).await;
        }
        Err(too_many_at_once())
    }

    /// Ends those that were there at its turn. Page by page, so that it works however long the list is.
    pub async fn cancel_rollouts(
        &self,
        chosen: Choice<'_>,
        version: Option<&Value>,
    ) -> Result<usize, RegistryError> {
        // First, so that no start which is still on its way can follow.
        let revision = self.take_turn(&HashSet::new()).await?;
        // Outside the walk, since that may begin again on another member.
        let ended = Mutex::new(HashMap::new());
        let walk = async |client: Client| {
            let mut last = None;
            loop {
                let range = Range::page(keys::ROLLOUTS, last.as_deref(), PAGE_ENTRIES);
                let page: Ranged = client.call(RANGE, range).await?;
                for entry in &page.kvs {
                    let is_meant = |it: &(String, Value)| entry.mod_revision <= revision && chosen(&it.1);
                    if let Some((key, value)) = keys::live_rollout(entry).filter(is_meant) {
                        ended.lock().insert(key.clone(), value["model"].clone());
                        end(&client, &key, &value, entry.lease).await?;
                        // etcd may be lost before our watch has brought this.
                        self.recollection.send_modify(|it| it.wishes.end(&key, &value, date()));
                    }
                    tokio::task::yield_now().await;
                }
                last = page.kvs.get(PAGE_ENTRIES - 1).map(|entry| entry.key.clone());
                if last.is_none() {
                    return Ok(ended.lock().len());
                }
            }
        };
        let count = self.ask(walk).await?;
        let versions = HashSet::from_iter(ended.into_inner().into_values().chain(version.cloned()));
        if !versions.is_empty() {
            self.take_turn(&versions).await?;
        }
        self.remember().await;
        Ok(count)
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

fn is_still(turn: &List) -> Compare {
    Compare::modified(keys::TURN, turn.iter().next().map_or(0, |it| it.mod_revision))
}

async fn after_losing(race: u32) {
    sleep(Duration::from_millis(fastrand::u64(..10 * u64::from(race.min(50))))).await;
}

fn too_many_at_once() -> RegistryError {
    RegistryError::Invalid("too many are being started at once; try again".into())
}

/// What lies under each prefix, at one moment.
pub(super) async fn list<const N: usize>(client: &Client, prefixes: [&str; N]) -> Result<[List; N], Status> {
    let mut lists = client.list(&prefixes).await?.1.into_iter();
    Ok(prefixes.map(|prefix| List::of(prefix, lists.next().expect("a list for each prefix"))))
}

/// A later start may use the key again, but never the lease. So a late copy of a revocation ends nothing else.
/// A key of 0.2.0 is the rollout's id, which is never used again, while its lease may be changed.
async fn end(client: &Client, key: &str, value: &Value, lease: i64) -> Result<(), Status> {
    if lease == 0 || value["id"] == key {
        return client.call(DELETE, Delete { key: keys::of_rollout(key) }).await;
    }
    match client.call(REVOKE, LeaseId { id: lease }).await {
        Err(status) if status.code() == Code::NotFound => Ok(()),
        outcome => outcome,
    }
}
