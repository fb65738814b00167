//! What the fleet is doing. Agents pass these to each other too, as JSON. A new field needs
//! `#[serde(default)]`, since an older agent will not send it.

use std::{
    hash::{Hash, Hasher},
    net::SocketAddr,
    ops::AddAssign,
};

use chainload_model::{Digest, ModelRef};
use serde::{Deserialize, Serialize};

use crate::{
    CachedVersion, Progress, Refusal, Tier,
    history::History,
    labels::{Condition, Labels},
};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FleetStatus {
    /// The node that gathered this.
    #[serde(default)]
    pub asked: String,
    pub nodes: Vec<NodeStatus>,
    /// Members that did not answer in time.
    pub silent: Vec<Member>,
    /// Agents that have left or vanished within the last ten minutes. Their nodes may still have copies.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stopped: Vec<Member>,
    /// Those of the `nodes` that are not registered. They hear of no change to the record.
    #[serde(default)]
    pub lapsed: Vec<Member>,
    /// Members that turned a caller away, as for having another secret, and why. Some are among the silent.
    pub refusals: Vec<(SocketAddr, String)>,
    pub rollouts: Vec<Rollout>,
    /// Why this may be only part of the fleet.
    pub registry_error: Option<String>,
    /// That is only that some node's labels are unknown, which no wait ends.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_only_labels: bool,
    /// Only in answer to a question about uses, and only with a registry: for how long that has kept them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uses_kept_seconds: Option<f64>,
    /// The same for the asked agent's own record, which is all that there is without a registry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub own_uses_kept_seconds: Option<f64>,
}

#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
pub struct Member {
    pub node: String,
    pub domain: String,
    pub addr: SocketAddr,
    /// No part of who it is, since they may change at a restart.
    #[serde(default, skip_serializing_if = "Labels::is_empty")]
    pub labels: Labels,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub member: Member,
    #[serde(default)]
    pub build: Build,
    pub tiers: Vec<TierUsage>,
    #[serde(default)]
    pub placing: Option<Placing>,
    pub loads: Vec<LoadStatus>,
    /// Only if they were asked for, in place of `loads`, and without their `holders`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub versions: Vec<CachedVersion>,
    /// Only if it was asked for, in place of `loads` and `staging`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history: Option<History>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub servers: Vec<Server>,
    /// One for each of its `--interfaces`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub links: Vec<LinkStatus>,
    /// The versions that it has lately heard to be retired.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub retired: Vec<Digest>,
    /// Agents that it has lately known, and that the registry may have forgotten. A survey moves them to `stopped`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub missing: Vec<Member>,
    /// Since the agent started.
    pub received: Sources,
    /// What those from peers and storage took on the wire. It is less where they travelled coded.
    pub wire_bytes: u64,
    /// By rollout id.
    pub staging: Vec<(String, Staging)>,
    pub storage_trouble: Option<StorageTrouble>,
    /// The peers that have lately turned this node away, and why.
    pub refusals: Vec<(SocketAddr, String)>,
    /// A setting that costs this node time, and what to do about it.
    #[serde(default)]
    pub advice: Option<String>,
    /// Why it may have pins, leases or copies that `versions` lacks.
    #[serde(default = "too_old_to_vouch")]
    pub cannot_vouch: Option<String>,
    /// The only such reason is a memory tier that is off.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_only_memory: bool,
}

fn too_old_to_vouch() -> Option<String> {
    Some("its agent is too old to say whether it knows all its pins; upgrade it".into())
}

/// A network card, and the chunks that have crossed it since the agent started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LinkStatus {
    pub name: String,
    /// `None` if the agent could not use it when it started.
    pub addr: Option<SocketAddr>,
    pub numa_node: Option<u16>,
    pub is_up: bool,
    pub received_bytes: u64,
    pub sent_bytes: u64,
    /// How often chunks had to be asked for on another card, whichever end was at fault.
    pub losses: u64,
}

/// A server that follows a tag, or has given up its lease, in its own words.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Server {
    pub tag: String,
    /// What it answers from.
    pub model: ModelRef,
    /// What it answered from until its last swap.
    pub before: Option<ModelRef>,
    /// Why it may not be where its tag is.
    pub note: Option<String>,
}

/// A node's latest failure to read storage. Its loads may be going well, from peers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StorageTrouble {
    /// The same few words for every node with this kind of trouble.
    pub fault: String,
    pub cause: String,
}

/// What must match, or nearly, for two agents to talk.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Build {
    pub version: String,
    pub protocol: u16,
    /// Two while the secret is being changed.
    pub secrets: u8,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TierUsage {
    pub tier: Tier,
    pub used_bytes: u64,
    pub cap_bytes: u64,
}

/// What decides, besides the caps, whether a version fits a node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Placing {
    /// What each tier rounds a file's size up to, best tier first.
    pub granule_bytes: [u64; 3],
    pub can_spread: bool,
}

/// One version that one node is loading.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoadStatus {
    pub model: ModelRef,
    /// Zero for a prefetch that nobody waits for.
    pub readers: u32,
    pub progress: Progress,
    /// From peers and storage, for this version.
    pub received: Sources,
    /// This node's links in the chains, but for standbys that send nothing.
    pub upstreams: Vec<Upstream>,
    /// The peers that this node finds slow, and why.
    pub slow: Vec<(SocketAddr, String)>,
    pub domain_planner: Option<SocketAddr>,
    pub fleet_planner: Option<SocketAddr>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Upstream {
    pub addr: SocketAddr,
    pub standby: bool,
    pub bytes_per_second: u64,
    /// Why, if it has been bypassed.
    pub bypassed: Option<String>,
}

/// Bytes by where they came from.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Sources {
    /// The node's own tiers, other versions in them included.
    pub tier: u64,
    pub domain: u64,
    /// Other domains.
    pub fleet: u64,
    pub storage: u64,
}

/// A wish that some nodes hold a version before any reader asks for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rollout {
    /// New with each start, even of the same version.
    pub id: String,
    pub model: ModelRef,
    /// Patterns for the files to stage, or none for the whole version.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub only: Vec<String>,
    /// `None` is the best memory tier with room.
    pub tier: Option<Tier>,
    #[serde(deserialize_with = "stored_targets")]
    pub targets: Targets,
    /// By the clock of the agent that started it. It lasts longer if for a while no agent runs.
    pub expires_unix_seconds: u64,
    /// The version that it replaced.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub previous: Option<ModelRef>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub previous_only: Vec<String>,
    /// Higher than that of any rollout that was there when it started.
    #[serde(default)]
    pub number: u64,
    /// What `apply` called it by. It then lasts until the next `apply`, and follows its tag.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub declared: Option<String>,
    /// It is pinned for as long as it is declared.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub pin: bool,
}

/// One of the models that a fleet is to keep warm.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Declaration {
    /// An exact version, or a tag or URL to follow.
    pub name: String,
    /// What that stands for now.
    pub model: ModelRef,
    #[serde(default)]
    pub only: Vec<String>,
    pub tier: Option<Tier>,
    #[serde(default)]
    pub targets: Targets,
    #[serde(default)]
    pub pin: bool,
}

/// The nodes that are named, and those of the named domains and sites. If both are empty, the whole fleet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Targets {
    pub domains: Vec<String>,
    pub nodes: Vec<String>,
    /// Of those, only the nodes whose labels meet all of these.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub select: Vec<Condition>,
}

/// In a request an unknown key is a mistake that would mean the whole fleet. In a rollout it is a later release's.
fn stored_targets<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Targets, D::Error> {
    #[derive(Default, Deserialize)]
    #[serde(default)]
    struct Stored {
        domains: Vec<String>,
        nodes: Vec<String>,
        select: Vec<Condition>,
    }
    Stored::deserialize(from).map(|Stored { domains, nodes, select }| Targets { domains, nodes, select })
}

/// How far one node has come with one rollout.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Staging {
    Running,
    Staged,
    Failed(Refusal),
}

impl Targets {
    pub fn include(&self, member: &Member) -> bool {
        self.have_the_place_of(member) && self.select.iter().all(|it| it.is_met_by(&member.labels))
    }

    /// Whatever its labels.
    pub fn have_the_place_of(&self, member: &Member) -> bool {
        self.are_everywhere()
            || self.domains.iter().any(|domain| member.is_within(domain))
            || self.nodes.contains(&member.node)
    }

    /// Those that match none of `members`, in words.
    pub fn unmatched<'a>(&self, members: impl Iterator<Item = &'a Member> + Clone) -> Option<String> {
        let domains = self.domains.iter().filter(|&name| members.clone().all(|it| !it.is_within(name)));
        let nodes = self.nodes.iter().filter(|&name| members.clone().all(|it| it.node != *name));
        let (domains, nodes) =
            (domains.map(|it| format!("domain `{it}`")), nodes.map(|it| format!("node `{it}`")));
        let names = domains.chain(nodes).reduce(|all, next| format!("{all}, {next}"));
        let Some(selector) = self.selector() else { return names };
        let names = names.or_else(|| members.clone().next().is_none().then(|| "node".into()))?;
        Some(format!("{names} with `{selector}`"))
    }

    /// As `--select` takes it.
    pub fn selector(&self) -> Option<String> {
        self.select.iter().map(Condition::to_string).reduce(|all, next| format!("{all},{next}"))
    }

    pub fn are_everywhere(&self) -> bool {
        self.domains.is_empty() && self.nodes.is_empty()
    }
}

impl Member {
    /// Whether `path` names its domain, or a site that its domain lies in.
    pub fn is_within(&self, path: &str) -> bool {
        let rest = self.domain.strip_prefix(path);
        rest.is_some_and(|rest| rest.is_empty() || rest.starts_with('/') || path.ends_with('/'))
    }
}

impl PartialEq for Member {
    fn eq(&self, other: &Self) -> bool {
        (&self.node, &self.domain, self.addr) == (&other.node, &other.domain, other.addr)
    }
}

impl Hash for Member {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.node, &self.domain, self.addr).hash(state);
    }
}

impl NodeStatus {
    /// `None` if it has not heard of the rollout.
    pub fn staging(&self, rollout: &Rollout) -> Option<&Staging> {
        self.staging.iter().find(|(id, _)| *id == rollout.id).map(|(_, staging)| staging)
    }
}

impl AddAssign for Sources {
    fn add_assign(&mut self, other: Self) {
        self.tier += other.tier;
        self.domain += other.domain;
        self.fleet += other.fleet;
        self.storage += other.storage;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_target_names_whole_levels_of_a_path() {
        let member = Member {
            node: "n".into(),
            domain: "zone-a/rack-17".into(),
            addr: ([10, 0, 0, 1], 1).into(),
            labels: Labels::new(),
        };
        let paths = ["zone-a", "zone-a/", "zone-a/rack-17", "zone", "zone-a/rack-1", "rack-17"];
        assert_eq!(paths.map(|path| member.is_within(path)), [true, true, true, false, false, false]);
    }
}
