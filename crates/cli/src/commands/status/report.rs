//! The fleet on one screen, whatever its size: each list starts with the worst, and is cut short.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    net::SocketAddr,
};

use chainload_client::{
    Stage,
    status::{FleetStatus, LoadStatus, Member, NodeStatus, Sources, Staging, Targets},
};

use super::Tally;
use crate::{
    output::table,
    units::{size, time_left},
};

const MAX_ROWS: usize = 12;
/// Nodes are listed one by one in a fleet this small, or when asked for by name or domain.
const MAX_NODES_LISTED: usize = 32;

pub fn render(fleet: &FleetStatus, targets: &Targets) -> String {
    let members = fleet.nodes.iter().map(|node| &node.member).chain(&fleet.silent);
    let report = Report { fleet, names: members.map(|member| (member.addr, &*member.node)).collect() };
    let mut sections = vec![report.headline(), report.versions(), report.domains()];
    if fleet.nodes.len() <= MAX_NODES_LISTED || *targets != Targets::default() {
        sections.extend([report.nodes(), report.cards()]);
    }
    sections.extend([report.servers(), report.builds(), report.rollouts(), report.trouble()]);
    sections.retain(|section| !section.is_empty());
    sections.join("\n\n")
}

struct Report<'a> {
    fleet: &'a FleetStatus,
    names: HashMap<SocketAddr, &'a str>,
}

/// The sum of some loads.
#[derive(Default)]
struct Pace {
    loads: usize,
    held_bytes: u64,
    total_bytes: u64,
    bytes_per_second: u64,
}

#[derive(Default)]
struct Domain {
    nodes: usize,
    pace: Pace,
    received: Sources,
    wire_bytes: u64,
}

impl Report<'_> {
    fn headline(&self) -> String {
        let (nodes, domains) = (
            count(self.fleet.nodes.len() + self.fleet.silent.len(), "node"),
            count(self.by_domain().len(), "domain"),
        );
        let loading = self.fleet.nodes.iter().filter(|node| !node.loads.is_empty()).count();
        let silent = self.unexplained_silences().count();
        let mut line = format!("{nodes} in {domains}: {loading} loading, {silent} not answering");
        if silent < self.fleet.silent.len() {
            line += &format!(", {} refusing to talk", self.fleet.silent.len() - silent);
        }
        match &self.fleet.registry_error {
            Some(error) => format!("{line}\nThis may be only part of the fleet: {error}"),
            None => line,
        }
    }

    fn versions(&self) -> String {
        let mut versions = BTreeMap::<_, Vec<_>>::new();
        for (node, load) in self.loads() {
            versions.entry(&load.model).or_default().push((node, load));
        }
        let mut versions: Vec<_> = versions.into_iter().collect();
        versions.sort_by_key(|(_, loads)| Reverse(loads.len()));
        let rows = versions.into_iter().map(|(model, loads)| {
            let pace = Pace::of(loads.iter().map(|&(_, load)| load));
            let readers: u32 = loads.iter().map(|(_, load)| load.readers).sum();
            let (last, load) =
                loads.iter().min_by_key(|(_, load)| load.progress.held_bytes).expect("not empty");
            let left =
                load.progress.seconds_left().map(|left| format!(", {}", time_left(left))).unwrap_or_default();
            let slowest = format!("{} at {}%{left}", last.member.node, Pace::of([*load]).percent());
            let planner = loads.iter().find_map(|(_, load)| load.fleet_planner);
            let planner = planner.map_or("-".into(), |addr| self.name(addr));
            format!("{}\t{readers}\t{}\t{slowest}\t{planner}", model.short(), pace.cells())
        });
        section("VERSION\tREADERS\tLOADS\tDONE\tRATE EACH\tSLOWEST\tCOORDINATOR", rows, MAX_ROWS)
    }

    /// Those that follow a tag. The ones that may be behind it come first.
    fn servers(&self) -> String {
        let mut alike = BTreeMap::<_, Vec<_>>::new();
        for node in &self.fleet.nodes {
            for server in &node.servers {
                alike.entry((server.note.is_none(), server)).or_default().push(node.member.node.clone());
            }
        }
        let rows = alike.into_iter().map(|((_, server), nodes)| {
            let (model, before) = (server.model.short(), server.before.as_ref().map(|it| it.short()));
            let (before, state) =
                (before.as_deref().unwrap_or("-"), server.note.as_deref().unwrap_or("current"));
            format!("{}\t{model}\t{before}\t{}\t{}\t{state}", server.tag, nodes.len(), some_of(&nodes))
        });
        section("FOLLOWING\tSERVING\tBEFORE\tSERVERS\tON\tSTATE", rows, MAX_ROWS)
    }

    fn domains(&self) -> String {
        let mut domains: Vec<_> = self.by_domain().into_iter().collect();
        domains.sort_by_key(|(_, domain)| (domain.pace.loads == 0, domain.pace.percent()));
        let rows = domains.into_iter().map(|(name, Domain { nodes, pace, received, wire_bytes })| {
            let sources = [received.tier, received.domain, received.fleet, received.storage, wire_bytes]
                .map(size_or_dash);
            format!("{name}\t{nodes}\t{}\t{}", pace.cells(), sources.join("\t"))
        });
        let header =
            "DOMAIN\tNODES\tLOADS\tDONE\tRATE EACH\tFROM TIERS\tDOMAIN\tOTHER DOMAINS\tSTORAGE\tON WIRE";
        section(header, rows, MAX_ROWS)
    }

    /// Following FED BY from row to row gives the chains.
    fn nodes(&self) -> String {
        let rows = self.fleet.nodes.iter().flat_map(|node| {
            let tiers =
                node.tiers.iter().map(|it| format!("{} {}%", it.tier, percent(it.used_bytes, it.cap_bytes)));
            let start = format!("{}\t{}", node.member.node, tiers.collect::<Vec<_>>().join(", "));
            let idle = node.loads.is_empty().then(|| format!("{start}\t-\t-\t-\t-"));
            idle.into_iter().chain(node.loads.iter().map(move |load| format!("{start}\t{}", self.link(load))))
        });
        section("NODE\tTIERS USED\tLOADING\tDONE\tRATE\tFED BY", rows, usize::MAX)
    }

    fn cards(&self) -> String {
        let cards =
            self.fleet.nodes.iter().flat_map(|node| node.links.iter().map(|it| (&node.member.node, it)));
        let rows = cards.map(|(node, card)| {
            let addr = card.addr.map_or("-".into(), |addr| addr.ip().to_string());
            let numa = card.numa_node.map_or("-".into(), |it| it.to_string());
            let [received, sent] = [card.received_bytes, card.sent_bytes].map(size_or_dash);
            let state = if card.is_up { "up" } else { "down" };
            format!("{node}\t{}\t{addr}\t{numa}\t{state}\t{received}\t{sent}\t{}", card.name, card.losses)
        });
        section("NODE\tLINK\tADDRESS\tNUMA\tSTATE\tRECEIVED\tSENT\tGIVEN UP", rows, usize::MAX)
    }

    fn link(&self, load: &LoadStatus) -> String {
        let feeding = load
            .upstreams
            .iter()
            .filter(|it| it.bypassed.is_none() && (!it.standby || it.bytes_per_second > 0));
        let mut feeders: Vec<_> = feeding.map(|upstream| self.name(upstream.addr)).collect();
        if load.received.storage > 0 {
            feeders.push("storage".into());
        }
        let feeders =
            if feeders.is_empty() { format!("({})", load.progress.stage) } else { feeders.join(", ") };
        let (done, rate) = (Pace::of([load]).percent(), size(load.progress.bytes_per_second));
        format!("{}\t{done}%\t{rate}/s\t{feeders}", load.model.short())
    }

    /// One row, except during an upgrade or a change of secret.
    fn builds(&self) -> String {
        let mut builds = BTreeMap::<_, Vec<_>>::new();
        for node in &self.fleet.nodes {
            builds.entry(&node.build).or_default().push(node.member.node.clone());
        }
        let rows = builds.into_iter().map(|(build, nodes)| {
            format!("{}\t{}\t{}\t{}", build.version, build.protocol, build.secrets, some_of(&nodes))
        });
        section("AGENT\tPROTOCOL\tSECRETS\tNODES", rows, MAX_ROWS)
    }

    fn rollouts(&self) -> String {
        let rows = self.fleet.rollouts.iter().map(|rollout| {
            let names = [&rollout.targets.domains[..], &rollout.targets.nodes].concat();
            let mut to = if names.is_empty() { "the fleet".into() } else { some_of(&names) };
            to.extend(rollout.targets.selector().map(|it| format!(", where {it}")));
            let tier = rollout.tier.map_or("memory".into(), |tier| tier.to_string());
            let part = if rollout.only.is_empty() { "" } else { ", in part" };
            let name = rollout
                .declared
                .as_ref()
                .map(|it| if it.contains('@') { ", declared".into() } else { format!(", declared as {it}") });
            let part = name.unwrap_or_default() + part;
            format!("{}{part}\t{to}\t{tier}\t{}", rollout.model.short(), Tally::of(rollout, self.fleet))
        });
        section("ROLLOUT\tTO\tTIER\tSTATE", rows, MAX_ROWS)
    }

    /// Nodes with the same complaint share a row.
    fn trouble(&self) -> String {
        let mut complaints = BTreeMap::<(u8, String), Vec<String>>::new();
        let mut add = |rank, what, node| complaints.entry((rank, what)).or_default().push(node);
        for member in self.unexplained_silences() {
            add(0, "not answering".into(), member.node.clone());
        }
        for member in &self.fleet.lapsed {
            add(0, "alive, but not registered; see its log".into(), member.node.clone());
        }
        for (addr, why) in &self.fleet.refusals {
            add(0, format!("refuses to talk: {why}"), self.name(*addr));
        }
        // Each node's cause names another file, so one stands for all.
        let mut examples = HashMap::new();
        for node in &self.fleet.nodes {
            if let Some(trouble) = &node.storage_trouble {
                let cause = examples.entry(&trouble.fault).or_insert(&trouble.cause);
                add(0, format!("storage: {} ({cause})", trouble.fault), node.member.node.clone());
            }
        }
        for (node, load) in self.loads() {
            for upstream in &load.upstreams {
                if let Some(why) = &upstream.bypassed {
                    add(1, format!("bypassed: {why}"), self.name(upstream.addr));
                }
            }
            for (addr, why) in &load.slow {
                add(2, format!("judged: {why}"), self.name(*addr));
            }
            if let Some(what) = load
                .progress
                .waiting_for
                .as_ref()
                .filter(|_| node.storage_trouble.is_none() || load.progress.stage == Stage::Queued)
            {
                add(3, format!("waiting for {what}"), node.member.node.clone());
            }
        }
        for node in &self.fleet.nodes {
            for card in node.links.iter().filter(|card| !card.is_up) {
                add(2, format!("link {} is down", card.name), node.member.node.clone());
            }
            node.advice.iter().for_each(|advice| add(5, advice.clone(), node.member.node.clone()));
            for rollout in &self.fleet.rollouts {
                if let Some(Staging::Failed(refusal)) = node.staging(rollout) {
                    let cause = refusal.message.replacen(&format!(" on {}:", node.member.node), ":", 1);
                    add(4, format!("cannot stage {cause}"), node.member.node.clone());
                }
            }
        }
        let rows = complaints.into_iter().map(|((_, what), mut nodes)| {
            nodes.sort();
            nodes.dedup();
            format!("{}\t{what}", some_of(&nodes))
        });
        section("TROUBLE\tWHY", rows, MAX_ROWS)
    }

    fn unexplained_silences(&self) -> impl Iterator<Item = &Member> {
        let has_refused = |member: &Member| self.fleet.refusals.iter().any(|(addr, _)| *addr == member.addr);
        self.fleet.silent.iter().filter(move |member| !has_refused(member))
    }

    fn by_domain(&self) -> BTreeMap<&str, Domain> {
        let mut domains = BTreeMap::<&str, Domain>::new();
        for member in &self.fleet.silent {
            domains.entry(&member.domain).or_default().nodes += 1;
        }
        for node in &self.fleet.nodes {
            let domain = domains.entry(&node.member.domain).or_default();
            domain.nodes += 1;
            domain.received += node.received;
            domain.wire_bytes += node.wire_bytes;
            node.loads.iter().for_each(|load| domain.pace.add(load));
        }
        domains
    }

    fn loads(&self) -> impl Iterator<Item = (&NodeStatus, &LoadStatus)> {
        self.fleet.nodes.iter().flat_map(|node| node.loads.iter().map(move |load| (node, load)))
    }

    fn name(&self, addr: SocketAddr) -> String {
        self.names.get(&addr).map_or_else(|| addr.to_string(), ToString::to_string)
    }
}

impl Pace {
    fn of<'a>(loads: impl IntoIterator<Item = &'a LoadStatus>) -> Self {
        let mut pace = Self::default();
        loads.into_iter().for_each(|load| pace.add(load));
        pace
    }

    fn add(&mut self, load: &LoadStatus) {
        self.loads += 1;
        self.held_bytes += load.progress.held_bytes;
        self.total_bytes += load.progress.total_bytes;
        self.bytes_per_second += load.progress.bytes_per_second;
    }

    fn percent(&self) -> u128 {
        percent(self.held_bytes, self.total_bytes)
    }

    fn cells(&self) -> String {
        match self.bytes_per_second.checked_div(self.loads as u64) {
            Some(rate) => format!("{}\t{}%\t{}/s", self.loads, self.percent(), size(rate)),
            None => "-\t-\t-".into(),
        }
    }
}

fn section(header: &str, rows: impl Iterator<Item = String>, max_rows: usize) -> String {
    let rows: Vec<_> = rows.collect();
    match rows.len() {
        0 => String::new(),
        shown if shown <= max_rows => table(header, rows),
        all => {
            let shown = table(header, rows.into_iter().take(max_rows));
            format!("{shown}\nand {} more; see --domains, --nodes or --json", all - max_rows)
        }
    }
}

pub fn some_of(names: &[String]) -> String {
    match names {
        [first, second, _, _, ..] => format!("{first}, {second} and {} more", names.len() - 2),
        few => few.join(", "),
    }
}

fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

fn percent(part: u64, whole: u64) -> u128 {
    u128::from(part) * 100 / u128::from(whole.max(1))
}

fn size_or_dash(bytes: u64) -> String {
    if bytes == 0 { "-".into() } else { size(bytes) }
}

#[cfg(test)]
mod tests;
