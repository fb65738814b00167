//! `/chainload/uses/NAME` holds a time in Unix seconds.

use super::{
    Etcd,
    client::{RANGE, TXN},
    messages::{Compare, KeyValue, Put, Range, Ranged, Txn, TxnDone},
};
use crate::RegistryError;

/// Well under etcd's limit on the steps of a transaction.
const READ_AT_ONCE: usize = 100;

impl Etcd {
    pub(super) async fn read_times(&self, names: &[String]) -> Result<Vec<Option<f64>>, RegistryError> {
        let mut times = Vec::new();
        for names in names.chunks(READ_AT_ONCE) {
            let reads = names.iter().map(|it| Range::only(&key(it)).into());
            let done: TxnDone = self.send(TXN, Txn::always(reads.collect())).await?;
            let found =
                Vec::from_iter(done.steps.into_iter().filter_map(|it| it.ranged).flat_map(|it| it.kvs));
            let find = |key: String| found.iter().find(|it| it.key == key.as_bytes()).and_then(time_in);
            times.extend(names.iter().map(|it| find(key(it))));
        }
        Ok(times)
    }

    /// The write has a condition, so a late copy of it lowers nothing.
    pub(super) async fn raise_time(&self, name: &str, time: f64, enough: f64) -> Result<(), RegistryError> {
        let key = key(name);
        loop {
            let Ranged { kvs, .. } = self.send(RANGE, Range::only(&key)).await?;
            if kvs.first().and_then(time_in).is_some_and(|it| it >= enough) {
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
}

fn key(name: &str) -> String {
    format!("/chainload/uses/{name}")
}

fn time_in(entry: &KeyValue) -> Option<f64> {
    str::from_utf8(&entry.value).ok()?.parse().ok()
}
