//! What the fleet holds: a row for each version, whatever the number of nodes.

use std::{collections::BTreeMap, fmt};

use chainload_client::{CachedVersion, ModelRef, Tier, status::FleetStatus};
use serde::Serialize;

use crate::{output::table, units::size};

#[derive(Serialize)]
pub struct Listing<'a> {
    versions: Vec<Holding<'a>>,
    /// If one version was asked about, the nodes that answered and do not have all of it.
    #[serde(skip_serializing_if = "Option::is_none")]
    lacking: Option<Vec<&'a str>>,
    answered: usize,
    silent: Vec<&'a str>,
    registry_error: Option<&'a str>,
}

/// The nodes that have one version, by name.
#[derive(Serialize)]
struct Holding<'a> {
    model: &'a ModelRef,
    total_bytes: u64,
    whole: Vec<&'a str>,
    partial: Vec<&'a str>,
    /// Those that have any of it in each tier.
    tiers: BTreeMap<Tier, Vec<&'a str>>,
    leased: Vec<&'a str>,
    pinned: Vec<&'a str>,
}

impl<'a> Listing<'a> {
    pub fn of(fleet: &'a FleetStatus, only: Option<&ModelRef>) -> Self {
        let is_wanted = |copy: &&CachedVersion| only.is_none_or(|only| only.digest == copy.model.digest);
        let (mut versions, mut lacking) = (BTreeMap::new(), Vec::new());
        for node in &fleet.nodes {
            let (name, mut copies) = (&*node.member.node, node.versions.iter().filter(is_wanted));
            for copy in copies.clone() {
                versions.entry(copy.model.digest).or_insert_with(|| Holding::new(copy)).add(name, copy);
            }
            if !copies.any(CachedVersion::is_whole) {
                lacking.push(name);
            }
        }
        let mut versions: Vec<_> = versions.into_values().collect();
        versions.sort_by_key(|holding| holding.model);
        Self {
            versions,
            lacking: only.map(|_| lacking),
            answered: fleet.nodes.len(),
            silent: fleet.silent.iter().map(|member| &*member.node).collect(),
            registry_error: fleet.registry_error.as_deref(),
        }
    }
}

impl fmt::Display for Listing<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let header = "VERSION\tSIZE\tWHOLE ON\tPARTIAL\tACCEL\tRAM\tDISK\tLEASED\tPINNED";
        let nodes = self.answered + self.silent.len();
        f.write_str(&table(header, self.versions.iter().map(|holding| holding.row(nodes))))?;
        let lacking = self.lacking.as_deref().unwrap_or_default();
        for (what, names) in [("Lacking it", lacking), ("Not answering", &self.silent)] {
            if !names.is_empty() {
                write!(f, "\n{what}: {}", names.join(","))?;
            }
        }
        self.registry_error
            .iter()
            .try_for_each(|why| write!(f, "\nThis may be only part of the fleet: {why}"))
    }
}

impl<'a> Holding<'a> {
    fn new(CachedVersion { model, total_bytes, .. }: &'a CachedVersion) -> Self {
        let (whole, partial, tiers, leased, pinned) = Default::default();
        Self { model, total_bytes: *total_bytes, whole, partial, tiers, leased, pinned }
    }

    fn add(&mut self, node: &'a str, copy: &CachedVersion) {
        // A pin may outlast every copy, and then knows no size.
        self.total_bytes = self.total_bytes.max(copy.total_bytes);
        if copy.is_whole() || !copy.tiers.is_empty() {
            if copy.is_whole() { &mut self.whole } else { &mut self.partial }.push(node);
        }
        for (&tier, _) in copy.tiers.iter().filter(|&(_, &bytes)| bytes > 0) {
            self.tiers.entry(tier).or_default().push(node);
        }
        self.leased.extend(copy.leased.then_some(node));
        self.pinned.extend(copy.pinned.then_some(node));
    }

    fn row(&self, nodes: usize) -> String {
        let [accel, ram, disk] = Tier::ALL.map(|tier| self.tiers.get(&tier).map_or(0, Vec::len));
        let counts = [self.partial.len(), accel, ram, disk, self.leased.len(), self.pinned.len()];
        let counts = counts.map(|count| if count == 0 { "-".into() } else { count.to_string() }).join("\t");
        format!("{}\t{}\t{} of {nodes}\t{counts}", self.model, size(self.total_bytes), self.whole.len())
    }
}
