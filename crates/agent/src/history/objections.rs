//! Objects to the freeing of each retired version that this node uses, for a `gc` that asks another fleet.

use std::{
    collections::BTreeMap,
    fs::File,
    sync::Arc,
    time::{Duration, Instant},
};

use chainload_cache::Cache;
use chainload_client::history::unix_seconds;
use chainload_model::ModelRef;
use chainload_store::{Store, StoreError};
use tokio::time::sleep;

use super::Uses;
use crate::servers::Servers;

/// A record is read again after a quarter of the time for which the version has been watched, within these bounds.
const LEAST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

struct Watched {
    since: Instant,
    next_look: Instant,
    /// In Unix seconds. The record was not retired after any use before this.
    settled: f64,
    /// It keeps the store's mount busy, until a `gc` has restored the version.
    objection: Option<File>,
    /// The date of the retirement, if a use has followed it.
    opposed: Option<u64>,
}

pub async fn keep_objecting(uses: Arc<Uses>, cache: Cache, servers: Servers, store: Store) {
    let mut all = BTreeMap::<ModelRef, Watched>::new();
    while store.takes_objections() {
        sleep(LEAST_PAUSE).await;
        let (now, mut cached) = (Instant::now(), cache.models());
        // A released server's version may have been evicted.
        cached.extend(servers.list().into_iter().map(|it| it.model));
        for model in &cached {
            all.entry(model.clone()).or_insert(Watched {
                since: now,
                next_look: now,
                settled: 0.0,
                objection: None,
                opposed: None,
            });
        }
        if all.values().all(|it| it.next_look > now) {
            continue;
        }
        let (held, mut idle) = (uses.held(), Vec::new());
        for (model, watched) in all.iter_mut().filter(|it| it.1.next_look <= now) {
            watched.next_look = now + (watched.since.elapsed() / 4).min(LONGEST_PAUSE);
            let used = match held.contains(&model.digest) {
                true => unix_seconds(),
                false => uses.last().known_of(model.digest).unwrap_or_default(),
            };
            if used > watched.settled || watched.objection.is_some() {
                _ = watched.look(&store, model, used).await;
            } else if !cached.contains(model) {
                idle.push(model.clone());
            }
        }
        idle.iter().for_each(|it| _ = all.remove(it));
    }
}

impl Watched {
    async fn look(&mut self, store: &Store, model: &ModelRef, used: f64) -> Result<(), StoreError> {
        let retired = match store.record(model).await {
            Err(StoreError::UnknownVersion(_)) => None,
            record => record?.retired_locally(),
        };
        let is_new_use = used > self.settled;
        self.settled = self.settled.max(used);
        // A record has only the second in which it was retired. If that is yet to come, its writer's clock is ahead of
        // ours, and the use may have been later.
        let is_followed = |it: f64| self.settled >= it + 1.0 || is_new_use && it > unix_seconds();
        self.opposed = retired.filter(|&it| self.opposed == Some(it) || is_followed(it as f64));
        let objection = match self.opposed {
            Some(_) => store.object_to_freeing(model).await?,
            None => None,
        };
        let old = std::mem::replace(&mut self.objection, objection);
        crate::blocking(move || drop(old)).await;
        Ok(())
    }
}

#[tokio::test]
async fn a_use_that_ended_within_the_lead_of_the_stores_clock_counts() {
    let root = tempfile::tempdir().unwrap();
    std::fs::write(root.path().join("w"), "w").unwrap();
    let store = Store::open(root.path().to_str().unwrap()).unwrap();
    let model = store.publish("w", "m", &Default::default(), 1024, |_, _| {}).await.unwrap();
    let (mut record, now) = (store.record(&model).await.unwrap(), unix_seconds() as u64);
    (record.retired_locally_unix_seconds, record.retired_unix_seconds) = (Some(now - 500), Some(now - 100));
    let path = root.path().join(format!(".chainload/versions/{model}"));
    std::fs::write(path, serde_json::to_vec(&record).unwrap()).unwrap();
    for (ago, objects) in [(600, false), (300, true)] {
        let (since, next_look) = (Instant::now(), Instant::now());
        let mut watched = Watched { since, next_look, settled: 0.0, objection: None, opposed: None };
        watched.look(&store, &model, (now - ago) as f64).await.unwrap();
        assert_eq!(watched.objection.is_some(), objects);
    }
}
