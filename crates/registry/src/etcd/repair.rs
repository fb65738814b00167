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
    requests::{Look, MAX_LEASE_SECONDS},
    roster::{Entries, MAX_STEPS},
    wishes::Wishes,
};
use crate::{Peer, RegistryError, publisher::Reporter, roster::LATELY};

/// After a change. A script that removes a node has forgotten it by then.
const FIRST_LOOK: Duration = Duration::from_secs(2);
/// While a peer has lately left. One that is forgotten in this time before a loss must be forgotten again.
const BETWEEN_LOOKS: Duration = Duration::from_secs(15);
/// For which one agent may keep the others from putting rollouts back. The next goes on where it stopped.
const REPAIR_SECONDS: i64 = 15;

impl Etcd {
    pub(super) fn hear_peers(&self, present: HashSet<Peer>) {
        if *self.present.borrow() != present {
            self.met.lock().extend(present.difference(&self.present.borrow()).cloned());
            self.present.send_replace(present);
        }
    }

    /// Takes in one listing. Returns the rollouts to follow. One that `is_cut` does not show what has ended.
    pub(super) fn hear_wishes(&self, found: &Wishes, is_cut: bool) -> crate::Rollouts {
        if is_cut {
            self.is_behind.send_replace(false);
            return self.recollection.borrow().wishes.without_ended(found);
        }
        self.recollection.send_if_modified(|it| {
            let before = it.wishes.clone();
            self.is_behind.send_replace(it.wishes.join(found, date()));
            it.wishes != before
        });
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
            // No loss of data leaves a session whole.
            let has_just_left = |peer: &Peer| self.met.lock().remove(peer) && reporter.is_current();
            has_failed = !reporter.is_current() || self.look_after(&absent, has_just_left).await.is_err();
        }
    }

    async fn look_after(
        &self,
        absent: &[Peer],
        has_just_left: impl Fn(&Peer) -> bool,
    ) -> Result<(), RegistryError> {
        for peers in absent.chunks(MAX_STEPS / keys::PER_AGENT) {
            let entries = self.entries_of(peers).await?;
            for peer in peers.iter().filter(|it| has_just_left(it) && entries.record_of(it).is_none()) {
                self.recollection.send_modify(|it| it.witness.handle_erasure(peer));
            }
            self.put_back(&entries, &self.compare(peers, &entries)).await?;
            self.send_steps(peers.iter().filter_map(|it| entries.first_life(it)).collect()).await?;
        }
        Ok(())
    }

    pub(super) async fn entries_of(&self, peers: &[Peer]) -> Result<Entries, RegistryError> {
        let looks = peers.iter().flat_map(keys::of_agent).map(|key| Range::only(&key).into()).collect();
        self.send::<_, TxnDone>(TXN, Txn::always(looks)).await.map(Entries::from)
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

    async fn put_rollouts_back(&self, client: &Client) -> Result<(), Status> {
        let grant =
            async |ttl_seconds| client.call(GRANT, Grant { ttl_seconds }).await.map(|it: Lease| it.id);
        let lease = grant(REPAIR_SECONDS).await?;
        let lock = Put { key: keys::REPAIR.into(), lease, ..Put::default() };
        let lock = Txn::only_if(Compare::modified(keys::REPAIR, 0), vec![lock.into()]);
        if !client.call::<_, TxnDone>(TXN, lock).await?.succeeded {
            return Ok(());
        }
        let Look { found, mut joined, is_our_turn, entries } = self.look(client).await?;
        let write = async |steps: Vec<Step>| {
            let step = Txn::only_if(is_our_turn.clone(), steps).into();
            client.call::<_, ()>(TXN, Txn::only_if(Compare::leased(keys::REPAIR, lease), vec![step])).await
        };
        joined.complete_the_log(date());
        if (&joined.rollouts, &joined.log) != (&found.rollouts, &found.log) && !entries.is_cut() {
            let ended = found.rollouts.keys().filter(|key| !joined.rollouts.contains_key(*key));
            let mut steps =
                Vec::from_iter(ended.map(|key| Step::from(Delete { key: keys::of_rollout(key) })));
            if joined.rollouts != found.rollouts {
                tracing::warn!("etcd has lost changes to the rollouts; putting them back");
            }
            while steps.len() >= MAX_STEPS {
                write(steps.drain(..MAX_STEPS).collect()).await?;
            }
            let mut so_far = found.clone();
            for (key, value) in &joined.rollouts {
                if so_far.rollouts.insert(key.clone(), value.clone()).as_ref() != Some(value) {
                    let lease =
                        grant(joined.seconds_left(key, value, date()).min(MAX_LEASE_SECONDS - 1) as i64 + 1)
                            .await?;
                    steps.push(Put { key: keys::of_rollout(key), value: value.to_string(), lease }.into());
                }
                if steps.len() == MAX_STEPS {
                    steps.push(keys::put_log(&joined.log_beside(&so_far)).into());
                    write(std::mem::take(&mut steps)).await?;
                }
            }
            steps.extend([keys::put_log(&joined.log), keys::put_turn()].map(Step::from));
            write(steps).await?;
        }
        client.call(REVOKE, LeaseId { id: lease }).await
    }
}
