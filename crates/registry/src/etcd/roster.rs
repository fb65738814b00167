//! Reading and changing the roster. As in `requests`, a write may be applied twice, and late.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{
    Etcd,
    client::{Client, GRANT, REVOKE, STATUS, TXN, is_silence},
    keys,
    messages::*,
    mirror::too_long,
    requests::{list, live},
};
use crate::{LEAVE_TIMEOUT, Peer, RegistryError, Roster, Trace, View, publisher::Reporter, roster::LATELY};

/// Well under etcd's limit on the steps of a transaction.
const MAX_STEPS: usize = 100;
/// Well inside the 30 s for which the roster is in doubt after a loss.
const RESTORE_EVERY: Duration = Duration::from_secs(5);
/// While an agent knows of one that has lately left. One that is forgotten in this time before a loss must be forgotten again.
const CHECK_LEAVERS_EVERY: Duration = Duration::from_secs(15);
/// A script that removes a node forgets it at once.
const FIRST_CHECK: Duration = Duration::from_secs(2);

impl Etcd {
    pub async fn roster(&self, reporter: &Reporter) -> Result<Roster, RegistryError> {
        let prefixes = [keys::MEMBERS, keys::RECENT, keys::ROSTER, keys::ROLLOUTS];
        let look = async |client: Client| {
            let pulse = self.take_pulse(&client, reporter);
            let (lists, health, pulse) =
                tokio::join!(list(&client, prefixes), client.call(STATUS, ()), pulse);
            match (pulse.and(lists), health) {
                (lists, Ok(Health { errors })) => Ok((lists?, errors)),
                // Some releases tell their health only to root.
                (lists, Err(status)) if !is_silence(&status) => Ok((lists?, Vec::new())),
                (_, Err(status)) => Err(status),
            }
        };
        let (lists, errors) = self.ask(look).await?;
        let cut = lists.iter().zip(prefixes).find(|(list, _)| list.is_cut()).map(|(_, it)| too_long(it));
        let [members, recent, all, rollouts] = lists;
        let registered: Vec<_> = members.iter().filter_map(keys::member).collect();
        let marks: HashMap<_, _> = recent.iter().map(|entry| (&*entry.key, &*entry.value)).collect();
        let present: HashSet<_> = registered.iter().collect();
        let (mut absent, mut namesakes, mut labels) = (Vec::new(), HashSet::new(), HashMap::new());
        for peer in all.iter().filter_map(keys::on_roster) {
            let mark = marks.get(keys::on(keys::RECENT, &peer).as_bytes()).map(|mark| str::from_utf8(mark));
            namesakes.extend((mark == Some(Ok(keys::NAMESAKE))).then(|| peer.clone()));
            let known = marks.get(keys::put_known(&peer).key.as_bytes());
            labels.extend(known.and_then(|it| Some((peer.clone(), serde_json::from_slice(it).ok()?))));
            let trace = match mark {
                None if known.is_some() => Trace::Away,
                None => Trace::Forgotten,
                Some(Ok(keys::STOPPED)) => Trace::Stopped,
                Some(_) => Trace::Lapsed,
            };
            absent.extend((!present.contains(&peer)).then_some((peer, trace)));
        }
        let alarm = errors.iter().find_map(|error| error.split_once("alarm:")).map(|(_, alarm)| {
            format!("etcd has raised the alarm {}, so agents cannot register", alarm.trim())
        });
        Ok(Roster { registered, absent, namesakes, labels, rollouts: live(&rollouts), alarm, cut })
    }

    /// Writes only if it is not there. A late copy brings back a name that the next command strikes off.
    pub async fn enrol(&self, peer: &Peer) -> Result<(), RegistryError> {
        let entry = keys::put_on_roster(peer);
        self.send(TXN, Txn::only_if(Compare::modified(&entry.key, 0), vec![entry.into()])).await
    }

    /// An etcd that has lost its data has no trace of an agent that is away just then. So whenever it has lost ours,
    /// the first of each domain to be back vouches for the mates and seats that it knew.
    pub async fn restore_after_losses(
        &self,
        me: &Peer,
        reporter: &Reporter,
        view: watch::Receiver<Option<View>>,
    ) {
        let (mut losses, view) = (reporter.losses(), || view.borrow().clone().unwrap_or_default());
        while losses.changed().await.is_ok() {
            let View { members, seats } = view();
            let known = Vec::from_iter(HashSet::<_>::from_iter(members.into_iter().chain(seats)));
            loop {
                sleep(RESTORE_EVERY).await;
                let is_first = || view().members.first() == Some(me);
                if reporter.is_current()
                    && (!is_first() || self.vouch_for(&known, keys::RUNNING, LATELY).await.is_ok())
                {
                    break;
                }
            }
        }
    }

    /// One that left shortly before the loss is in no view by then. Whoever saw it go vouches for it, unless an operator
    /// had forgotten it.
    pub async fn restore_leavers(
        &self,
        me: &Peer,
        reporter: &Reporter,
        mut view: watch::Receiver<Option<View>>,
    ) {
        let (mut losses, mut known) = (reporter.losses(), HashMap::new());
        let (mut leavers, mut due, mut is_lost) = (HashMap::<_, (Peer, Instant)>::new(), None, false);
        loop {
            let (View { members, seats }, now) =
                (view.borrow_and_update().clone().unwrap_or_default(), Instant::now());
            let by_name =
                members.into_iter().chain(seats).map(|it| ((it.domain.clone(), it.node.clone()), it));
            let before = std::mem::replace(&mut known, by_name.collect());
            leavers.extend(before.into_iter().map(|(name, peer)| (name, (peer, now + LATELY))));
            leavers.retain(|name, _| !known.contains_key(name));
            if !is_lost && leavers.values().any(|(_, until)| *until == now + LATELY) {
                due = due.into_iter().chain([now + FIRST_CHECK]).min();
            }
            if due.take_if(|at| *at <= now).is_some() && reporter.is_current() {
                let peers = Vec::from_iter(leavers.values().map(|(peer, _)| peer.clone()));
                let until = leavers.values().map(|(_, until)| *until).max().unwrap_or(now);
                if is_lost {
                    is_lost = !peers.is_empty()
                        && self.vouch_for(&peers, keys::STOPPED, until - now).await.is_err();
                } else if let Ok(dismissed) = self.without_marks(me, &peers).await
                    && losses.has_changed().is_ok_and(|has| !has)
                {
                    leavers.retain(|_, (peer, _)| !dismissed.contains(peer));
                }
            }
            let pause = match leavers.values().any(|(_, until)| now < *until) {
                _ if is_lost => RESTORE_EVERY,
                true => CHECK_LEAVERS_EVERY,
                false => LATELY,
            };
            due = due.or((is_lost || !leavers.is_empty()).then(|| Instant::now() + pause));
            tokio::select! {
                Ok(()) = view.changed() => {}
                Ok(()) = losses.changed() => (due, is_lost) = (None, true),
                () = sleep_until(due.unwrap_or(now)), if due.is_some() => {}
                else => return,
            }
        }
    }

    /// None, if the roster has lost `me` too.
    async fn without_marks(&self, me: &Peer, peers: &[Peer]) -> Result<HashSet<Peer>, RegistryError> {
        let mut unmarked = HashSet::new();
        for batch in peers.chunks(MAX_STEPS) {
            let look = Txn {
                condition: Some(Compare::modified(&keys::on(keys::ROSTER, me), 0)),
                then: Vec::new(),
                otherwise: batch.iter().map(|it| Range::under(&keys::on(keys::RECENT, it)).into()).collect(),
            };
            let found = self.send::<_, TxnDone>(TXN, look).await?.steps.into_iter().zip(batch);
            let is_unmarked =
                found.filter(|(step, _)| step.ranged.as_ref().is_some_and(|it| it.kvs.is_empty()));
            unmarked.extend(is_unmarked.map(|(_, peer)| peer.clone()));
        }
        Ok(unmarked)
    }

    /// Puts those that the roster lacks on it, with this mark.
    async fn vouch_for(&self, peers: &[Peer], mark: &str, lasting: Duration) -> Result<(), RegistryError> {
        let lease: Lease = self.send(GRANT, Grant { ttl_seconds: lasting.as_secs().max(1) as i64 }).await?;
        let vouch = |peer| {
            let (entry, mark) = (keys::put_on_roster(peer), keys::put_mark(peer, mark, lease.id));
            let is_lacking = Compare::modified(&entry.key, 0);
            Step::from(Txn::only_if(is_lacking, [entry, mark, keys::put_known(peer)].map(Step::from).into()))
        };
        self.send_steps(peers.iter().map(vouch).collect()).await
    }

    async fn send_steps(&self, steps: Vec<Step>) -> Result<(), RegistryError> {
        for batch in steps.chunks(MAX_STEPS) {
            self.send::<_, ()>(TXN, Txn::always(batch.to_vec())).await?;
        }
        Ok(())
    }

    /// Takes these off the roster, unless they have been registered lately.
    pub async fn strike(&self, gone: &[Peer]) -> Result<(), RegistryError> {
        let strike = |peer| {
            let is_not_recent = Compare::leased(&keys::on(keys::RECENT, peer), 0);
            Step::from(Txn::only_if(is_not_recent, erase(peer)))
        };
        self.send_steps(gone.iter().map(strike).collect()).await
    }

    /// Takes these off the roster, unless they are registered now.
    pub async fn forget(&self, gone: &[Peer]) -> Result<(), RegistryError> {
        let forget = |peer| {
            let Put { key, value, .. } = keys::put_member(peer, 0);
            Step::from(Txn {
                otherwise: erase(peer),
                ..Txn::only_if(Compare::holds(&key, &value), Vec::new())
            })
        };
        self.send_steps(gone.iter().map(forget).collect()).await
    }

    /// Our mark stays, and tells our successor at another address from a namesake. If this fails, we look as if we had crashed.
    pub async fn leave(&self, me: &Peer) {
        let Some(leases) = self.leases.lock().take() else { return };
        let mark = keys::put_mark(me, keys::STOPPED, leases.long);
        let [is_ours, is_plain] =
            [Compare::leased(&mark.key, leases.long), Compare::holds(&mark.key, keys::RUNNING)];
        let mark = Txn::only_if(is_ours, vec![Txn::only_if(is_plain, vec![mark.into()]).into()]);
        let revoke = self.send::<_, ()>(REVOKE, LeaseId { id: leases.short });
        _ = timeout(LEAVE_TIMEOUT, futures::future::join(self.send::<_, ()>(TXN, mark), revoke)).await;
    }
}

fn erase(peer: &Peer) -> Vec<Step> {
    let its = [keys::on(keys::ROSTER, peer), keys::on(keys::RECENT, peer), keys::put_known(peer).key];
    its.map(|key| Delete { key }.into()).into()
}
