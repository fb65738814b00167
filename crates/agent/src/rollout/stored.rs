//! Rollouts as the registry holds them: one key for each model name, tier and set of targets.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, HashSet},
};

use chainload_client::status::{Rollout, Targets};
use chainload_model::Digest;
use chainload_registry::Rollouts;
use serde::Deserialize;
use serde_json::{Value, json};

const NEEDS: [&str; 2] = ["select", "only"];

/// Rollouts with one key replace each other. Stored rollouts rest on it, so it must never change.
pub fn key_of(rollout: &Rollout) -> String {
    let Targets { domains, nodes, select } = &rollout.targets;
    // One that an earlier build stored with the slash is replaced under its own key, as those of 0.2.0 are.
    let domains = domains.iter().map(|it| it.strip_suffix('/').unwrap_or(it));
    let mut place =
        json!([rollout.model.name, rollout.tier, BTreeSet::from_iter(domains), BTreeSet::from_iter(nodes)]);
    if !select.is_empty() {
        place = json!([place, BTreeSet::from_iter(select)]);
    }
    Digest::of(place.to_string().as_bytes()).to_string()
}

pub fn encode(rollout: &Rollout) -> Value {
    let mut value = json!(rollout);
    let used =
        NEEDS.into_iter().zip([rollout.targets.select.len(), rollout.only.len()]).filter(|it| it.1 > 0);
    let needs = Vec::from_iter(used.map(|(field, _)| field));
    if !needs.is_empty() {
        value["needs"] = json!(needs);
    }
    value
}

/// Newest first.
///
/// A field that this build does not know is ignored. If to ignore one would be wrong, as for one that narrows the
/// targets, its writer also names it under `needs`, and this build then passes the rollout over.
pub fn decode(entries: &Rollouts) -> Vec<Rollout> {
    // 0.2.0 kept a replaced rollout for a while, beside a longer-lived entry that `ends` it.
    let ended = entries.values().filter_map(|value| value["ends"].as_array()).flatten();
    let mut taken: HashSet<_> = ended.filter_map(Value::as_str).map(str::to_owned).collect();
    let is_known = |value: &&Value| {
        value["needs"].as_array().into_iter().flatten().all(|it| NEEDS.iter().any(|known| it == known))
    };
    let known = entries.values().filter(is_known);
    let mut rollouts = Vec::from_iter(known.filter_map(|value| Rollout::deserialize(value).ok()));
    rollouts.sort_by_key(|it| Reverse(it.number));
    rollouts.retain(|it| taken.insert(it.id.clone()));
    rollouts
}

#[test]
fn unknown_fields_are_ignored_unless_they_are_needed_and_keys_never_change() {
    let entry = |id: &str, nodes: &[&str], needs: &[&str]| {
        let rollout = json!({
            "id": id, "model": format!("m@{}", Digest::of(id.as_bytes())), "tier": "ram", "targets": {"nodes": nodes},
            "expires_unix_seconds": 1, "number": id.len(), "serve": true, "needs": needs,
        });
        (id.to_owned(), rollout)
    };
    let entries = [entry("a", &["x", "y"], &[]), entry("bb", &["y", "x"], &[]), entry("c", &[], &["share"])];
    let rollouts = decode(&entries.into());
    assert_eq!(Vec::from_iter(rollouts.iter().map(|it| &it.id)), ["bb", "a"]);
    let key = Digest::of(br#"["m","ram",[],["x","y"]]"#).to_string();
    assert!(rollouts.iter().all(|it| key_of(it) == key));
}

#[test]
fn a_stored_rollout_to_a_site_with_a_slash_has_the_key_of_one_without() {
    let to = |site| json!({"id": "a", "model": format!("m@{}", Digest::of(b"")), "targets": {"domains": [site]}, "expires_unix_seconds": 1});
    let [with, without] = ["z/", "z"].map(|it| key_of(&Rollout::deserialize(to(it)).unwrap()));
    assert_eq!(with, without);
}
