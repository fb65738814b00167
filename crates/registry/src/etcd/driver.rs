//! etcd as a [`Driver`].

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use async_trait::async_trait;
use tonic::Status;

use super::{
    Etcd,
    client::{ALARMS, Client, DELETE, RANGE, REVOKE, TIME_TO_LIVE, TXN, describe, is_silence},
    keys,
    messages::*,
    mirror::too_long,
    requests::list,
};
use crate::{
    Peer, RegistryError, Roster,
    driver::{Driver, Stored},
    keeper::date,
    publisher::Reporter,
    record::{Record, time_left},
};

/// Earlier releases had room for this many bytes of rollouts.
const MOST_EARLIER_BYTES: usize = 1 << 20;
/// Well under etcd's limit on the steps of a transaction.
const READ_AT_ONCE: usize = 100;

#[async_trait]
impl Driver for Etcd {
    fn addresses(&self) -> Vec<String> {
        self.members.config.endpoints.clone()
    }

    async fn take_part(&self, me: &Peer, reporter: &Reporter) {
        self.stay_registered(me, reporter).await
    }

    /// If this fails, we look as if we had crashed.
    async fn leave(&self) {
        let Some(leases) = self.leases.lock().take() else { return };
        _ = self.send::<_, ()>(REVOKE, LeaseId { id: leases.short }).await;
    }

    async fn roster(&self, reporter: &Reporter) -> Result<Roster, RegistryError> {
        let prefixes = [keys::MEMBERS, keys::RECENT];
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
        let [members, recent] = lists;
        let mut roster = Roster {
            registered: members.iter().filter_map(keys::member).collect(),
            alarm,
            cut,
            ..Roster::default()
        };
        for (peer, mark) in recent.iter().filter_map(|it| Some((keys::marked(it)?, it))) {
            roster.labels.extend(serde_json::from_slice(&mark.value).map(|it| (peer.clone(), it)));
            roster.absent.push(peer);
        }
        // Of one name's marks, the latest has its address.
        roster.absent.reverse();
        Ok(roster)
    }

    async fn read(&self) -> Result<Stored, RegistryError> {
        let found: Ranged = self.send(RANGE, Range::only(keys::RECORD)).await?;
        let stored = |it: &KeyValue| Stored {
            text: String::from_utf8_lossy(&it.value).into(),
            revision: it.mod_revision.to_string(),
        };
        Ok(found.kvs.first().map(stored).unwrap_or_default())
    }

    async fn swap(&self, revision: &str, value: String) -> Result<bool, RegistryError> {
        let is_unchanged = Compare::modified(keys::RECORD, revision.parse().unwrap_or(0));
        let swap = Txn::only_if(is_unchanged, vec![Put { key: keys::RECORD.into(), value, lease: 0 }.into()]);
        let copies = AtomicUsize::new(0);
        let send = async |client: Client| {
            copies.fetch_add(1, Relaxed);
            client.call::<_, TxnDone>(TXN, swap.clone()).await
        };
        match self.ask(send).await?.succeeded {
            // The refusal may be owed to the first copy.
            false if copies.into_inner() > 1 => Err(RegistryError::Etcd("its answer was lost".into())),
            is_swapped => Ok(is_swapped),
        }
    }

    async fn times_of_use(&self, names: &[String]) -> Result<Vec<Option<f64>>, RegistryError> {
        let mut times = Vec::new();
        for names in names.chunks(READ_AT_ONCE) {
            let reads = names.iter().map(|it| Range::only(&keys::time_of_use(it)).into());
            let done: TxnDone = self.send(TXN, Txn::always(reads.collect())).await?;
            let found =
                Vec::from_iter(done.steps.into_iter().filter_map(|it| it.ranged).flat_map(|it| it.kvs));
            let find = |key: String| found.iter().find(|it| it.key == key.as_bytes()).and_then(keys::time_in);
            times.extend(names.iter().map(|it| find(keys::time_of_use(it))));
        }
        Ok(times)
    }

    /// The write has a condition, so a late copy of it lowers nothing.
    async fn raise_time_of_use(&self, name: &str, time: f64, enough: f64) -> Result<(), RegistryError> {
        let key = keys::time_of_use(name);
        loop {
            let Ranged { kvs, .. } = self.send(RANGE, Range::only(&key)).await?;
            if kvs.first().and_then(keys::time_in).is_some_and(|it| it >= enough) {
                return Ok(());
            }
            let is_unchanged = Compare::modified(&key, kvs.first().map_or(0, |it| it.mod_revision));
            let put = Put { key: key.clone(), value: time.to_string(), lease: 0 };
            let done: TxnDone = self.send(TXN, Txn::only_if(is_unchanged, vec![put.into()])).await?;
            if done.succeeded {
                return Ok(());
            }
        }
    }

    async fn names_of_uses(&self, start: &str) -> Result<Vec<String>, RegistryError> {
        let Ranged { kvs, .. } = self.send(RANGE, Range::under(&keys::time_of_use(start))).await?;
        Ok(kvs
            .iter()
            .filter_map(|it| Some(str::from_utf8(&it.key).ok()?.rsplit('/').next()?.into()))
            .collect())
    }

    async fn forget_time_of_use(&self, name: &str) -> Result<(), RegistryError> {
        self.send(DELETE, Delete { key: keys::time_of_use(name) }).await
    }

    /// Deletes a key that is never there. That takes the right to write, and changes nothing.
    async fn check_may_write(&self) -> Result<(), RegistryError> {
        self.send(DELETE, Delete { key: keys::NOTHING.into() }).await
    }

    async fn earlier_rollouts(&self) -> Result<Record, RegistryError> {
        let look = async |client: Client| {
            let (_, lists) = client.list(&[keys::EARLIER_ROLLOUTS, keys::EARLIER_LOG]).await?;
            let log = lists[1].first().and_then(|it| serde_json::from_slice(&it.value).ok());
            let (mut rollouts, mut bytes) = (Vec::new(), 0);
            for entry in &lists[0] {
                let Some((key, value)) = keys::earlier_rollout(entry) else { continue };
                let left = match entry.lease {
                    0 => time_left(&value, date()),
                    id => {
                        let lease: Lease = client.call(TIME_TO_LIVE, LeaseId { id }).await?;
                        Duration::from_secs((lease.ttl_seconds + 1).max(0) as u64)
                    }
                };
                bytes += if left.is_zero() { 0 } else { entry.value.len() };
                rollouts.extend((bytes <= MOST_EARLIER_BYTES).then_some((key, value, left)));
            }
            Ok(Record::of_earlier(log.unwrap_or_default(), rollouts))
        };
        self.ask(look).await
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
