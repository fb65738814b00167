//! The Kubernetes API as a [`Driver`].

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use async_trait::async_trait;
use futures::future::try_join_all;
use k8s_openapi::{
    api::{coordination::v1::Lease, core::v1::ConfigMap},
    apimachinery::pkg::apis::meta::v1::MicroTime,
    jiff::Timestamp,
};
use kube::api::{DeleteParams, Patch, PatchParams, PostParams};
use serde_json::json;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::{EVERYONE, Kubernetes, RECORD, Result, ask, entry, hash, heartbeat, session, stored_in};
use crate::{
    Peer, Roster,
    driver::{Driver, Stored},
    publisher::Reporter,
};

const MOST_REST: Duration = Duration::from_secs(2);

#[async_trait]
impl Driver for Kubernetes {
    fn addresses(&self) -> Vec<String> {
        vec![self.address.clone()]
    }

    async fn take_part(&self, me: &Peer, reporter: &Reporter) {
        let (pulse, mut answers) = (&watch::Sender::default(), self.connection.answered.subscribe());
        let pass_on = async {
            while answers.changed().await.is_ok() {
                reporter.answered();
            }
        };
        tokio::join!(
            heartbeat::run(self, me, reporter, pulse),
            session::run(self, me, reporter, pulse),
            pass_on
        );
    }

    async fn leave(&self) {
        _ = ask(self.maps.delete_opt(&self.own, &DeleteParams::default())).await;
    }

    async fn roster(&self, _: &Reporter) -> Result<Roster> {
        // In this order, since a member's heartbeat is the older.
        let list = async { Result::Ok((self.list_members().await?, self.list_heartbeats().await?)) };
        let (listed, may_write) = tokio::join!(list, self.check_may_write());
        let alarm = may_write.err().map(|it| format!("agents may be unable to register, since {it}"));
        let (maps, leases) = listed?;
        let mut entries = Vec::from_iter(maps.iter().filter_map(entry::Entry::of));
        entries.sort();
        let labels: std::collections::HashMap<_, _> = leases.iter().filter_map(entry::card_in).collect();
        let (registered, absent) = (entries.into_iter().map(|it| it.peer).collect(), labels.keys().cloned());
        Ok(Roster { registered, absent: absent.collect(), labels, alarm, cut: None })
    }

    async fn read(&self) -> Result<Stored> {
        Ok(ask(self.maps.get_opt(&self.name(RECORD))).await?.as_ref().map(stored_in).unwrap_or_default())
    }

    async fn swap(&self, revision: &str, text: String) -> Result<bool> {
        self.put(&self.map(&self.name(RECORD), EVERYONE, revision, text)).await.map(|it| it.is_some())
    }

    async fn times_of_use(&self, names: &[String]) -> Result<Vec<Option<f64>>> {
        let shards = BTreeSet::from_iter(names.iter().map(|it| self.shard(it)));
        let found = try_join_all(shards.iter().map(|it| ask(self.maps.get_opt(it)))).await?;
        let times = BTreeMap::from_iter(found.into_iter().filter_map(|it| it?.data).flatten());
        Ok(names.iter().map(|it| times.get(it)?.parse().ok()).collect())
    }

    async fn raise_time_of_use(&self, name: &str, time: f64, enough: f64) -> Result<()> {
        let (shard, began) = (self.shard(name), Instant::now());
        loop {
            let empty = ConfigMap { metadata: self.metadata(&shard, None), ..Default::default() };
            let mut map = ask(self.maps.get_opt(&shard)).await?.unwrap_or(empty);
            let before = map.data.get_or_insert_default().insert(name.into(), time.to_string());
            if before.is_some_and(|it| it.parse().is_ok_and(|it: f64| it >= enough))
                || self.put(&map).await?.is_some()
            {
                return Ok(());
            }
            // A whole fleet may be after the same object.
            sleep(began.elapsed().min(MOST_REST).mul_f64(2.0 * fastrand::f64())).await;
        }
    }

    async fn names_of_uses(&self, start: &str) -> Result<Vec<String>> {
        let shards = Vec::from_iter((0..16).map(|it| self.name(&format!("uses-{it:x}"))));
        let found = try_join_all(shards.iter().map(|it| ask(self.maps.get_opt(it)))).await?;
        let names = found.into_iter().filter_map(|it| it?.data).flat_map(BTreeMap::into_keys);
        Ok(names.filter(|it| it.starts_with(start)).collect())
    }

    async fn forget_time_of_use(&self, name: &str) -> Result<()> {
        while let Some(mut map) = ask(self.maps.get_opt(&self.shard(name))).await?
            && map.data.get_or_insert_default().remove(name).is_some()
            && self.put(&map).await?.is_none()
        {}
        Ok(())
    }

    /// As a new agent would. A dry run meets roles, quotas and webhooks, but only a real write reaches the server's storage.
    async fn check_may_write(&self) -> Result<()> {
        let (dry, name) = (PostParams { dry_run: true, ..Default::default() }, self.name("probe"));
        let entry = self.map(&name, EVERYONE, "", String::new());
        let heartbeat = Lease { metadata: self.metadata(&name, None), spec: None };
        let renewal = Patch::Merge(json!({"spec": {"renewTime": MicroTime(Timestamp::now())}}));
        let real = PatchParams::default();
        let (entry, heartbeat, renewal) = tokio::join!(
            ask(self.maps.create(&dry, &entry)),
            ask(self.leases.create(&dry, &heartbeat)),
            ask(self.leases.patch(&self.own, &real, &renewal)),
        );
        entry.and(heartbeat).and(renewal).map(drop)
    }
}

impl Kubernetes {
    fn shard(&self, name: &str) -> String {
        self.name(&format!("uses-{}", &hash(name)[..1]))
    }
}
