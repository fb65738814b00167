//! Reading and changing the roster. As in `requests`, a write may be applied twice, and late.

use std::collections::{BTreeSet, HashMap, HashSet};

use tokio::time::timeout;
use tonic::Status;

use super::{
    Etcd,
    client::{ALARMS, Client, GRANT, RANGE, REVOKE, TXN, describe, is_silence},
    dating::date_starts,
    keys,
    messages::*,
    mirror::{List, too_long},
    recollection::date,
    requests::list,
};
use crate::{
    LEAVE_TIMEOUT, Peer, RegistryError, Roster, Trace,
    publisher::Reporter,
    roster::LATELY,
    witness::{FORGOTTEN_FOR, Life, Record},
};

/// Well under etcd's limit on the steps of a transaction.
pub const MAX_STEPS: usize = 100;

/// [The keys](keys::of_agent) of some agents, at one moment.
pub struct Entries(HashMap<Vec<u8>, KeyValue>);

impl FromIterator<KeyValue> for Entries {
    fn from_iter<I: IntoIterator<Item = KeyValue>>(entries: I) -> Self {
        Self(entries.into_iter().map(|it| (it.key.clone(), it)).collect())
    }
}

impl From<TxnDone> for Entries {
    fn from(done: TxnDone) -> Self {
        done.steps.into_iter().filter_map(|it| it.ranged).flat_map(|it| it.kvs).collect()
    }
}

impl Entries {
    fn of(&self, peer: &Peer) -> [Option<&KeyValue>; keys::PER_AGENT] {
        keys::of_agent(peer).map(|key| self.0.get(key.as_bytes()))
    }

    pub(super) fn record_of(&self, peer: &Peer) -> Option<Record> {
        let [listed, mark, known, life] = self.of(peer);
        let trace = match mark {
            Some(mark) if mark.value == keys::STOPPED.as_bytes() => Trace::Stopped,
            Some(_) => Trace::Lapsed,
            None if known.is_some() => Trace::Away,
            None => listed.or(life).map(|_| Trace::Forgotten)?,
        };
        Some(Record { life: life.map(|it| life_in(it, trace)).unwrap_or_default(), trace })
    }

    /// The life of a peer that was seen at this key and under this lease, if it is still there and says when it began.
    pub(super) fn life_beside(&self, peer: &Peer, key: &str, lease: i64) -> Option<Life> {
        self.0.get(key.as_bytes()).filter(|it| it.lease == lease)?;
        let [.., life] = self.of(peer);
        Some(life_in(life?, Trace::Lapsed)).filter(|it| it.home.is_some())
    }

    /// Gives a peer of 55530738's a life, if it has none. With one, that build's `forget` leaves a trace.
    pub(super) fn first_life(&self, peer: &Peer) -> Option<Step> {
        let life = keys::put_life(peer, &Life::default(), 0);
        matches!(self.of(peer), [_, _, Some(_), None])
            .then(|| Txn::only_if(Compare::modified(&life.key, 0), vec![life.into()]).into())
    }
}

impl Etcd {
    /// With what this agent knows and etcd has lost.
    pub async fn roster(&self, reporter: &Reporter) -> Result<Roster, RegistryError> {
        let prefixes =
            [keys::MEMBERS, keys::RECENT, keys::ROSTER, keys::LIVES, keys::ROLLOUTS, keys::LOG, keys::TURN];
        // Before the listing, so that news is not taken for something that etcd has lost.
        let mut peers = BTreeSet::from_iter(self.recollection.borrow().witness.peers().cloned());
        let mut wishes = self.recollection.borrow().wishes.clone();
        let look = async |client: Client| {
            let pulse = self.take_pulse(&client, reporter);
            // A member's status names alarms too, but some releases give that only to root.
            let (lists, alarms, pulse) =
                tokio::join!(list(&client, prefixes), client.call(ALARMS, ()), pulse);
            match alarms {
                Err(status) if is_silence(&status) => Err(status),
                alarms => Ok((pulse.and(lists)?, doubt_from(alarms))),
            }
        };
        let (lists, alarm) = self.ask(look).await?;
        let cut = lists.iter().zip(prefixes).find(|(list, _)| list.is_cut()).map(|(_, it)| too_long(it));
        let [members, recent, all, lives, listed @ ..] = lists;
        let registered: Vec<_> = members.iter().filter_map(keys::member).collect();
        peers.extend(all.iter().filter_map(keys::on_roster).chain(recent.iter().filter_map(keys::known)));
        let entries = Entries::from_iter([recent, all, lives].iter().flat_map(|it| it.iter().cloned()));
        let lost = if cut.is_none() { self.compare(&peers, &entries) } else { HashMap::new() };
        // If this fails, as in a full etcd, a later look does it.
        _ = self.put_back(&entries, &lost).await;
        let present: HashSet<_> = registered.iter().collect();
        let mut roster = Roster::default();
        for peer in peers {
            let Some(record) = lost.get(&peer).cloned().or_else(|| entries.record_of(&peer)) else {
                continue;
            };
            let [listed, mark, known, _] = entries.of(&peer);
            roster
                .namesakes
                .extend(mark.filter(|it| it.value == keys::NAMESAKE.as_bytes()).map(|_| peer.clone()));
            roster
                .labels
                .extend(known.and_then(|it| Some((peer.clone(), serde_json::from_slice(&it.value).ok()?))));
            let is_absent = !present.contains(&peer) && (listed.is_some() || !record.is_forgotten());
            roster.homes.extend(record.life.home.map(|home| (peer.clone(), home)));
            roster.absent.extend(is_absent.then_some((peer, record.trace)));
        }
        let mut found = keys::wishes(listed.iter().flat_map(List::iter));
        let rivals = wishes.undated_rivals(&found);
        if !rivals.is_empty() {
            let dated = async |client: Client| {
                let mut found = found.clone();
                date_starts(&client, &mut found, |key| listed[0].get(key), rivals.clone())
                    .await
                    .map(|()| found)
            };
            found = self.ask(dated).await?;
        }
        wishes.join(&found, date());
        let rollouts = wishes.rollouts;
        Ok(Roster { registered, rollouts, alarm, cut, ..roster })
    }

    pub async fn knows(&self, peer: &Peer, as_registered: bool) -> Result<bool, RegistryError> {
        if as_registered {
            let named: Ranged = self.send(RANGE, Range::under(&keys::put_member(peer, 0).key)).await?;
            return Ok(named.kvs.iter().filter_map(keys::member).any(|it| it == *peer));
        }
        Ok(self.entries_of(std::slice::from_ref(peer)).await?.of(peer).iter().take(3).any(Option::is_some))
    }

    /// Writes only if it is not there. It has been heard alive, so this begins a life.
    pub async fn enrol(&self, peer: &Peer) -> Result<(), RegistryError> {
        let entries = self.entries_of(std::slice::from_ref(peer)).await?;
        let [None, ..] = entries.of(peer) else { return Ok(()) };
        let last = self.compare([peer], &entries).remove(peer).or_else(|| entries.record_of(peer));
        let mut life = last.map(|it| it.life).unwrap_or_default();
        life.began = life.began.saturating_add(1);
        self.put_back(&entries, &[(peer.clone(), Record { life, trace: Trace::Lapsed })].into()).await
    }

    /// Learns from these entries, and returns the records that should replace them.
    pub(super) fn compare<'a>(
        &self,
        peers: impl IntoIterator<Item = &'a Peer>,
        entries: &Entries,
    ) -> HashMap<Peer, Record> {
        let mut lost = HashMap::new();
        self.recollection.send_modify(|it| {
            for peer in peers {
                lost.extend(
                    it.witness.compare(peer, entries.record_of(peer), date()).map(|it| (peer.clone(), it)),
                );
            }
        });
        lost
    }

    /// Writes each record, unless its agent's keys have changed since `entries` were read.
    pub(super) async fn put_back(
        &self,
        entries: &Entries,
        records: &HashMap<Peer, Record>,
    ) -> Result<(), RegistryError> {
        if records.is_empty() {
            return Ok(());
        }
        let lately = self.grant(LATELY).await?;
        let month =
            if records.values().any(Record::is_forgotten) { self.grant(FORGOTTEN_FOR).await? } else { 0 };
        let put_back = |(peer, Record { life, trace }): (&Peer, &Record)| {
            let [_, _, known, last] = entries.of(peer);
            let steps = if *trace == Trace::Forgotten {
                vec![unless_registered(peer, erase(peer, keys::put_life(peer, life, month).into()))]
            } else {
                let mark = if *trace == Trace::Stopped { keys::STOPPED } else { keys::RUNNING };
                let mut puts = vec![keys::put_on_roster(peer), keys::put_life(peer, life, 0)];
                puts.extend(known.is_none().then(|| keys::put_known(peer)));
                puts.extend((*trace != Trace::Away).then(|| keys::put_mark(peer, mark, lately)));
                puts.into_iter().map(Step::from).collect()
            };
            let if_unchanged = |key: &str, entry: Option<&KeyValue>, steps| {
                Step::from(Txn::only_if(Compare::modified(key, entry.map_or(0, |it| it.mod_revision)), steps))
            };
            let [_, _, known_key, life_key] = keys::of_agent(peer);
            if_unchanged(&known_key, known, vec![if_unchanged(&life_key, last, steps)])
        };
        self.send_steps(records.iter().map(put_back).collect()).await
    }

    async fn grant(&self, time: std::time::Duration) -> Result<i64, RegistryError> {
        self.send(GRANT, Grant { ttl_seconds: time.as_secs() as i64 }).await.map(|it: Lease| it.id)
    }

    pub(super) async fn send_steps(&self, steps: Vec<Step>) -> Result<(), RegistryError> {
        for batch in steps.chunks(MAX_STEPS) {
            self.send::<_, ()>(TXN, Txn::always(batch.to_vec())).await?;
        }
        Ok(())
    }

    /// Takes these off the roster, unless they have been registered lately.
    pub async fn strike(&self, gone: &[Peer]) -> Result<(), RegistryError> {
        let unless_recent = |peer: &Peer, steps| {
            Step::from(Txn::only_if(Compare::leased(&keys::on(keys::RECENT, peer), 0), steps))
        };
        self.end_lives(gone, unless_recent).await
    }

    /// Takes these off the roster, unless they are registered now.
    pub async fn forget(&self, gone: &[Peer]) -> Result<(), RegistryError> {
        self.end_lives(gone, unless_registered).await?;
        self.remember().await;
        Ok(())
    }

    /// A late copy ends no later life.
    async fn end_lives(
        &self,
        gone: &[Peer],
        guard: fn(&Peer, Vec<Step>) -> Step,
    ) -> Result<(), RegistryError> {
        let month = if gone.is_empty() { 0 } else { self.grant(FORGOTTEN_FOR).await? };
        for peers in gone.chunks(MAX_STEPS / keys::PER_AGENT) {
            let entries = self.entries_of(peers).await?;
            let end = |peer| {
                let life = keys::put_life(
                    peer,
                    &entries.record_of(peer).map(|it| it.life).unwrap_or_default(),
                    month,
                );
                let is_the_same = match entries.of(peer) {
                    [.., Some(last)] => Compare::holds(&life.key, &String::from_utf8_lossy(&last.value)),
                    [.., None] => Compare::modified(&life.key, 0),
                };
                Step::from(Txn::only_if(is_the_same, vec![guard(peer, erase(peer, life.into()))]))
            };
            self.send_steps(peers.iter().map(end).collect()).await?;
            self.compare(peers, &self.entries_of(peers).await?);
        }
        Ok(())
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

/// Why an agent may be running that could not register.
fn doubt_from(alarms: Result<Alarms, Status>) -> Option<String> {
    let name = match alarms {
        Ok(alarms) => match alarms.raised.first()?.kind {
            1 => "NOSPACE".into(),
            2 => "CORRUPT".into(),
            other => other.to_string(),
        },
        Err(status) => {
            let cause = describe(&status);
            return Some(format!(
                "etcd does not list its alarms ({cause}), so agents may be unable to register"
            ));
        }
    };
    Some(format!("etcd has raised the alarm {name}, so agents cannot register"))
}

fn life_in(entry: &KeyValue, trace: Trace) -> Life {
    // Only the life of a forgotten peer has a lease. 55530738 returns without beginning another.
    let has_returned = trace != Trace::Forgotten && entry.lease != 0;
    let life: Life = serde_json::from_slice(&entry.value).unwrap_or_default();
    Life { began: life.began.saturating_add(has_returned.into()), ..life }
}

fn unless_registered(peer: &Peer, steps: Vec<Step>) -> Step {
    let Put { key, value, .. } = keys::put_member(peer, 0);
    Txn { otherwise: steps, ..Txn::only_if(Compare::holds(&key, &value), Vec::new()) }.into()
}

/// Its `life` stays, to show that the rest was not lost.
fn erase(peer: &Peer, life: Step) -> Vec<Step> {
    let [rest @ .., _] = keys::of_agent(peer);
    rest.map(|key| Delete { key }.into()).into_iter().chain([life]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_empty_list_of_alarms_leaves_no_doubt() {
        assert_eq!(doubt_from(Ok(Alarms::default())), None);
        for (kind, name) in [(1, "NOSPACE"), (2, "CORRUPT"), (7, "alarm 7")] {
            assert!(doubt_from(Ok(Alarms { raised: vec![Alarm { kind }] })).unwrap().contains(name));
        }
        let refusal = Status::permission_denied("etcdserver: permission denied");
        assert!(doubt_from(Err(refusal)).unwrap().contains("permission denied"));
    }
}
