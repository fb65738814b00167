//! Puts back what etcd has lost: peers, and rollouts. Every agent does this for what it knows, in any order.

use std::{collections::HashSet, time::Duration};

use tokio::time::{Instant, sleep, timeout};
use tonic::Status;

use super::{
    Etcd,
    client::{Client, GRANT, REVOKE, TXN},
    keys,
    messages::*,
    recollection::date,
    requests::{MAX_LEASE_SECONDS, list, live},
    roster::{Entries, MAX_STEPS},
    turn::Wishes,
};
use crate::{Peer, RegistryError, publisher::Reporter, roster::LATELY};

/// After a change. A script that removes a node has forgotten it by then.
const FIRST_LOOK: Duration = Duration::from_secs(2);
/// While a peer has lately left. One that is forgotten in this time before a loss must be forgotten again.
const BETWEEN_LOOKS: Duration = Duration::from_secs(15);
/// For which one agent may keep the others from putting rollouts back. The next goes on where it stopped.
const REPAIR_SECONDS: i64 = 15;

impl Etcd {
    /// Takes in one listing. Returns the rollouts to follow.
    pub(super) fn hear(&self, present: HashSet<Peer>, found: Wishes) -> crate::Rollouts {
        let mut is_behind = false;
        self.recollection.send_if_modified(|it| {
            is_behind = found.turn.is_before(it.wishes.turn);
            let is_news = !is_behind && it.wishes != found;
            if is_news {
                it.wishes = found;
            }
            present.iter().fold(is_news, |is_news, peer| it.witness.meet(peer, date()) | is_news)
        });
        self.is_behind.send_replace(is_behind);
        if *self.present.borrow() != present {
            self.present.send_replace(present);
        }
        self.recollection.borrow().wishes.rollouts.clone()
    }

    /// Looks after each registration, whenever a peer comes or goes, and now and then.
    pub(super) async fn repair_the_roster(&self, reporter: &Reporter) {
        let (mut present, mut changed, mut has_failed) = (self.present.subscribe(), Instant::now(), true);
        loop {
            let pause = if changed.elapsed() < LATELY { BETWEEN_LOOKS } else { LATELY };
            if !has_failed && timeout(pause - FIRST_LOOK, present.changed()).await.is_ok() {
                changed = Instant::now();
            }
            sleep(FIRST_LOOK.mul_f64(0.5 + fastrand::f64() / 2.0)).await;
            let here = present.borrow_and_update().clone();
            let absent = Vec::from_iter(
                self.recollection.borrow().witness.peers().filter(|it| !here.contains(it)).cloned(),
            );
            has_failed = !reporter.is_current() || self.look_after(&absent).await.is_err();
        }
    }

    async fn look_after(&self, absent: &[Peer]) -> Result<(), RegistryError> {
        for peers in absent.chunks(MAX_STEPS / keys::PER_AGENT) {
            let entries = self.entries_of(peers).await?;
            self.put_back(&entries, &self.compare(peers, &entries)).await?;
        }
        Ok(())
    }

    pub(super) async fn entries_of(&self, peers: &[Peer]) -> Result<Entries, RegistryError> {
        let looks = peers.iter().flat_map(keys::of_agent).map(|key| Range::only(&key).into()).collect();
        let done: TxnDone = self.send(TXN, Txn::always(looks)).await?;
        Ok(done.steps.into_iter().filter_map(|it| it.ranged).flat_map(|it| it.kvs).collect())
    }

    pub(super) async fn repair_the_rollouts(&self) {
        let mut is_behind = self.is_behind.subscribe();
        while is_behind.wait_for(|&it| it).await.is_ok() {
            // The first of a large fleet spares the rest.
            sleep(FIRST_LOOK.mul_f64(fastrand::f64())).await;
            if *is_behind.borrow() {
                _ = self.ask(async |client| self.put_rollouts_back(&client).await).await;
            }
        }
    }

    /// The turn goes last, so that work which is cut short is taken up again.
    async fn put_rollouts_back(&self, client: &Client) -> Result<(), Status> {
        let grant =
            async |ttl_seconds| client.call(GRANT, Grant { ttl_seconds }).await.map(|it: Lease| it.id);
        let lease = grant(REPAIR_SECONDS).await?;
        let lock = Put { key: keys::REPAIR.into(), lease, ..Put::default() };
        let lock = Txn::only_if(Compare::modified(keys::REPAIR, 0), vec![lock.into()]);
        if !client.call::<_, TxnDone>(TXN, lock).await?.succeeded {
            return Ok(());
        }
        let Wishes { turn, rollouts } = self.recollection.borrow().wishes.clone();
        let [entries, turns] = list(client, [keys::ROLLOUTS, keys::TURN]).await?;
        let (found, (found_turn, is_unchanged)) = (live(&entries), keys::turn(turns.iter().next()));
        let write = async |step: Step| {
            let step = Txn::only_if(is_unchanged.clone(), vec![step]).into();
            client.call::<_, ()>(TXN, Txn::only_if(Compare::leased(keys::REPAIR, lease), vec![step])).await
        };
        if found_turn.is_before(turn) {
            tracing::warn!("etcd has lost changes to the rollouts; putting them back");
            for key in found.keys() {
                if !rollouts.contains_key(key) {
                    write(Delete { key: keys::of_rollout(key) }.into()).await?;
                }
            }
            for (key, value) in &rollouts {
                let left =
                    value["expires_unix_seconds"].as_u64().unwrap_or(0).saturating_sub(date().as_secs());
                if found.get(key) == Some(value) {
                    continue;
                }
                let (key, value) = (keys::of_rollout(key), value.to_string());
                let step = match left.min(MAX_LEASE_SECONDS - 1) as i64 {
                    0 => Delete { key }.into(),
                    left => Put { key, value, lease: grant(left + 1).await? }.into(),
                };
                write(step).await?;
            }
            write(keys::put_turn(turn).into()).await?;
        }
        client.call(REVOKE, LeaseId { id: lease }).await
    }
}
