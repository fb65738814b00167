//! Labels this node with the versions that it holds whole, so that pods can prefer it.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use chainload_client::{CachedVersion, Client};
use reqwest::Method;
use serde_json::{Map, Value, json};

use super::api::Api;

/// The agent is asked this often, and the API server only after a change.
const BETWEEN_LOOKS: Duration = Duration::from_secs(2);
/// For a node that was registered anew. With 2,400 nodes, that is four reads a second.
const BETWEEN_REPAIRS: Duration = Duration::from_secs(600);
/// Keeps the Node small, since every scheduler watches it. The largest versions matter most.
const MOST_VERSIONS: usize = 32;
const MOST_NAME_BYTES: usize = 63;

type Labels = BTreeMap<String, &'static str>;

pub struct Labeller {
    pub api: Api,
    pub agent: Client,
    pub node: String,
    pub driver: String,
}

impl Labeller {
    pub async fn run(self) {
        let (mut told, mut pause) = (None::<(Labels, Instant)>, BETWEEN_LOOKS);
        loop {
            let agent = self.agent.clone();
            // An agent that is away has lost nothing.
            if let Ok(Ok(versions)) = tokio::task::spawn_blocking(move || agent.list()).await {
                let wanted = labels(versions, &self.driver);
                if told.as_ref().is_none_or(|(told, at)| *told != wanted || at.elapsed() > BETWEEN_REPAIRS) {
                    (told, pause) = match self.tell(&wanted).await {
                        Ok(()) => (Some((wanted, Instant::now())), BETWEEN_LOOKS),
                        Err(cause) => {
                            tracing::warn!(
                                "cannot label this node, which needs Kubernetes 1.30 or later: {cause:#}"
                            );
                            (None, (pause * 2).min(BETWEEN_REPAIRS / 10))
                        }
                    };
                }
            }
            tokio::time::sleep(pause).await;
        }
    }

    async fn tell(&self, wanted: &Labels) -> anyhow::Result<()> {
        let path = format!("/api/v1/nodes/{}", self.node);
        let node = self.api.call(Method::GET, &path, None).await?;
        let changes = changes(&node["metadata"]["labels"], wanted, &self.driver);
        if !changes.is_empty() {
            self.api.call(Method::PATCH, &path, Some(&json!({"metadata": {"labels": changes}}))).await?;
        }
        Ok(())
    }
}

fn prefixes(driver: &str) -> [String; 2] {
    ["model", "version"].map(|kind| format!("{kind}.{driver}/"))
}

fn labels(mut versions: Vec<CachedVersion>, driver: &str) -> Labels {
    versions.retain(CachedVersion::is_whole);
    versions.sort_by_key(|it| (it.total_bytes, it.model.digest));
    let mut labels = Labels::new();
    let largest = versions.iter().rev().take(MOST_VERSIONS);
    for (version, model) in
        largest.flat_map(|it| it.also.iter().chain([&it.model]).map(move |model| (it, model)))
    {
        let (short, place) = (model.short().replace('/', "_"), if version.ready { "memory" } else { "disk" });
        for (prefix, name) in prefixes(driver).into_iter().zip(short.split('@')) {
            if name.len() <= MOST_NAME_BYTES && name.ends_with(|last: char| last.is_ascii_alphanumeric()) {
                // Of a model's versions, one in memory counts.
                labels.entry(prefix + name).and_modify(|it| *it = place.max(it)).or_insert(place);
            }
        }
    }
    labels
}

/// As a merge patch, in which null removes a label.
fn changes(present: &Value, wanted: &Labels, driver: &str) -> Map<String, Value> {
    let is_stale =
        |key: &&String| prefixes(driver).iter().any(|it| key.starts_with(it)) && !wanted.contains_key(*key);
    let stale = present.as_object().into_iter().flat_map(Map::keys).filter(is_stale);
    let new = wanted.iter().filter(|&(key, place)| present[key] != *place);
    stale
        .map(|key| (key.clone(), Value::Null))
        .chain(new.map(|(key, &place)| (key.clone(), place.into())))
        .collect()
}

#[cfg(test)]
mod tests {
    use chainload_model::Tier;

    use super::*;

    fn version(name: &str, digit: u8, ready: bool, on_disk: u64) -> CachedVersion {
        CachedVersion {
            model: format!("{name}@{}", format!("{digit:02x}").repeat(32)).parse().unwrap(),
            also: Vec::new(),
            total_bytes: 10 + u64::from(digit),
            tiers: [(Tier::Disk, on_disk)].into(),
            ready,
            part_bytes: 0,
            pinned: false,
            leased: false,
            holders: Vec::new(),
        }
    }

    #[test]
    fn only_whole_versions_are_labelled_and_only_our_own_labels_change() {
        let versions = vec![
            version("org/m", 1, true, 0),
            version("org/m", 2, false, 99),
            version("partial", 3, false, 5),
            version("no-label-ends-so-", 4, true, 0),
        ];
        let present = json!({
            "rack": "1", "model.other/m": "disk", "model.d/gone": "disk", "version.d/010101010101": "memory",
        });
        let expected = json!({
            "model.d/gone": null,
            "model.d/org_m": "memory",
            "version.d/020202020202": "disk",
            "version.d/040404040404": "memory",
        });
        assert_eq!(Value::from(changes(&present, &labels(versions, "d"), "d")), expected);
    }

    #[test]
    fn each_name_of_a_version_has_a_label() {
        let both =
            CachedVersion { also: vec![version("second", 1, true, 0).model], ..version("first", 1, true, 0) };
        let keys = Vec::from_iter(labels(vec![both], "d").into_keys());
        assert_eq!(keys, ["model.d/first", "model.d/second", "version.d/010101010101"]);
    }

    #[test]
    fn hundreds_of_adapters_do_not_crowd_out_the_largest_version() {
        let labels = labels((0..=255).map(|at| version(&format!("m{at}"), at, true, 0)).collect(), "d");
        assert!(labels.len() == 2 * MOST_VERSIONS && labels.contains_key("model.d/m255"));
    }
}
