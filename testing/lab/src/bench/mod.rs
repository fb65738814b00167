//! A mass restart, timed: nodes ask for one model together, and the slowest healthy one is the result.
//! Every node's bytes are compared with the source, once all the clocks have stopped.

mod direct;

use std::time::{Duration, Instant};

use anyhow::ensure;
use serde::Serialize;

use crate::{Blow, Cluster, Load, Model, Node, NodeId, Planned, Rates, schedule::Schedule};

/// How often faults and progress are looked at. Waits are timed exactly, elsewhere.
const TICK: Duration = Duration::from_millis(10);

pub struct Restart<'c> {
    pub cluster: &'c Cluster,
    pub model: &'c Model,
    pub nodes: Vec<NodeId>,
    pub timeout: Duration,
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub racks: Vec<usize>,
    pub loading_nodes: usize,
    pub model_bytes: u64,
    pub rates: Rates,
    /// For bytes that are sent as they are. Coded weights can beat it.
    pub floor_seconds: Option<f64>,
    /// Of the nodes that no fault named, or of all if there are none.
    pub slowest_seconds: f64,
    pub median_seconds: f64,
    pub slowest_struck_seconds: Option<f64>,
    /// Bytes that storage served, in models.
    pub storage_copies: f64,
    /// Those of them that the same rack had read before.
    pub rack_rereads: f64,
    /// Bytes that the nodes' links took in, over the bytes asked for. Only throttled links are counted.
    pub received_ratio: Option<f64>,
    pub agent_cpu_seconds: f64,
    pub faults: Vec<Blow>,
}

/// The cluster's counters before a restart.
struct Before {
    at: Instant,
    received_bytes: u64,
    cpu_seconds: Vec<f64>,
}

impl Restart<'_> {
    /// Loads through the agents. `progress` hears, often, which nodes have their model.
    pub fn with_agents(
        &self,
        faults: Vec<Planned>,
        mut progress: impl FnMut(&[NodeId]),
    ) -> anyhow::Result<Report> {
        let (cluster, before) = (self.cluster, self.before());
        let mut schedule = Schedule::new(cluster, faults);
        schedule.advance(Duration::ZERO, self.model)?;
        let mut loads = cluster.load_on(self.nodes.iter().copied(), self.model)?;
        let first_asked: Vec<_> = loads.iter().map(|load| load.asked).collect();
        loop {
            let now = before.at.elapsed();
            schedule.advance(now, self.model)?;
            cluster.check_agents()?;
            let mut ready = Vec::new();
            for (&node, load) in self.nodes.iter().zip(&mut loads) {
                if !load.was_killed() {
                    ready.extend(load.outcome().map(|_| node));
                } else if load.node.pid().is_some() {
                    *load = cluster.load(node, self.model)?;
                }
            }
            progress(&ready);
            if ready.len() == loads.len() {
                break;
            }
            let mut healthy = self.nodes.iter().filter(|&&node| !schedule.has_struck(node)).peekable();
            if healthy.peek().is_some() && healthy.all(|node| ready.contains(node)) {
                schedule.relent(now)?;
            }
            ensure!(
                now < self.timeout,
                "only {} of {} nodes had the model in time",
                ready.len(),
                loads.len()
            );
            std::thread::sleep(TICK);
        }
        let wait = |(load, first): (&Load<'_>, Instant)| Ok(load.served()? + (load.asked - first));
        let waits = loads.iter().zip(first_asked).map(wait).collect::<anyhow::Result<Vec<_>>>()?;
        Ok(self.report(&before, &waits, schedule.blows))
    }

    /// Every node reads storage for itself.
    pub fn direct(&self) -> anyhow::Result<Report> {
        let (cluster, before) = (self.cluster, self.before());
        let downloads = self.nodes.iter().map(|&node| direct::start(cluster, node, self.model));
        let all =
            async { tokio::time::timeout(self.timeout, futures::future::try_join_all(downloads)).await };
        let waits = cluster.runtime.block_on(all)??.into_iter().collect::<anyhow::Result<Vec<_>>>()?;
        for &node in &self.nodes {
            self.model.check(&cluster.nodes[node].ram_dir)?;
        }
        Ok(self.report(&before, &waits, Vec::new()))
    }

    fn before(&self) -> Before {
        let cpu_seconds = self.cluster.nodes.iter().map(|node| node.cpu_seconds().unwrap_or(0.0)).collect();
        Before { received_bytes: self.received_bytes(), cpu_seconds, at: Instant::now() }
    }

    fn received_bytes(&self) -> u64 {
        self.cluster.all().map(|node| self.cluster.received_bytes(node)).sum()
    }

    fn report(&self, before: &Before, waits: &[Duration], faults: Vec<Blow>) -> Report {
        let sorted_waits = |struck: bool| {
            let waits = self.nodes.iter().zip(waits);
            let chosen =
                waits.filter(|(node, _)| faults.iter().any(|blow| blow.nodes.contains(node)) == struck);
            let mut seconds: Vec<_> = chosen.map(|(_, wait)| wait.as_secs_f64()).collect();
            seconds.sort_by(f64::total_cmp);
            seconds
        };
        let (healthy, struck) = (sorted_waits(false), sorted_waits(true));
        let judged = if healthy.is_empty() { &struck } else { &healthy };
        let (spec, model_bytes) = (&self.cluster.spec, self.model.bytes);
        let in_models = |bytes: u64| bytes as f64 / model_bytes as f64;
        let reads = self.cluster.reads(self.model).only(|read| read.began >= before.at);
        let received = in_models(self.received_bytes() - before.received_bytes);
        // A restarted agent's clock starts again, and what it used before is lost.
        let cpu = |(node, before): (&Node, &f64)| Some((node.cpu_seconds()? - before).max(0.0));
        Report {
            racks: spec.racks.clone(),
            loading_nodes: self.nodes.len(),
            model_bytes,
            rates: spec.rates,
            floor_seconds: spec.floor_seconds(model_bytes),
            slowest_seconds: judged[judged.len() - 1],
            median_seconds: judged[judged.len() / 2],
            slowest_struck_seconds: struck.last().copied(),
            storage_copies: in_models(reads.bytes()),
            rack_rereads: in_models(reads.rack_repeated_bytes()),
            received_ratio: spec.rates.need_proxies().then(|| received / self.nodes.len() as f64),
            agent_cpu_seconds: self
                .cluster
                .nodes
                .iter()
                .zip(&before.cpu_seconds)
                .filter_map(cpu)
                .fold(0.0, |a, b| a + b),
            faults,
        }
    }
}
