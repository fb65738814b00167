//! Faults that strike and heal by the clock.

use std::{str::FromStr, time::Duration};

use anyhow::{Context, bail, ensure};
use serde::Serialize;

use crate::{Cluster, Fault, Model, NodeId, Strike};

/// Written `KIND[=SHARE][,nodes=WHO][,at=SECONDS][,for=SECONDS]`.
#[derive(Clone, Debug, PartialEq)]
pub struct Planned {
    pub fault: Fault,
    pub victims: Victims,
    pub at: Duration,
    /// `None` lasts until the nodes that it spares have finished.
    pub lasts: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Victims {
    /// Written `3` or `3+5+9`.
    Nodes(Vec<NodeId>),
    /// `rack:2`
    Rack(usize),
    /// `head`: the node that read storage last. The fault waits until there is one.
    Head,
    /// `all`
    All,
}

/// A fault as it happened, in seconds from the start.
#[derive(Clone, Debug, Serialize)]
pub struct Blow {
    pub fault: Fault,
    pub nodes: Vec<NodeId>,
    pub at: f64,
    pub healed_at: Option<f64>,
}

pub(crate) struct Schedule<'c> {
    pub blows: Vec<Blow>,
    cluster: &'c Cluster,
    pending: Vec<Planned>,
    in_force: Vec<InForce<'c>>,
}

struct InForce<'c> {
    strike: Strike<'c>,
    until: Option<Duration>,
    blow: usize,
}

impl<'c> Schedule<'c> {
    pub fn new(cluster: &'c Cluster, pending: Vec<Planned>) -> Self {
        Self { blows: Vec::new(), cluster, pending, in_force: Vec::new() }
    }

    /// Strikes and heals whatever is due.
    pub fn advance(&mut self, now: Duration, model: &Model) -> anyhow::Result<()> {
        self.heal(now, |until| until.is_some_and(|until| until <= now))?;
        for planned in std::mem::take(&mut self.pending) {
            let nodes = if planned.at <= now { planned.victims.pick(self.cluster, model)? } else { None };
            let Some(mut nodes) = nodes else {
                self.pending.push(planned);
                continue;
            };
            let Planned { fault, lasts, .. } = planned;
            match fault {
                Fault::SlowUplink(_) => {
                    let racks: Vec<_> = nodes.iter().map(|&node| self.cluster.nodes[node].rack).collect();
                    nodes =
                        self.cluster.all().filter(|&n| racks.contains(&self.cluster.nodes[n].rack)).collect();
                }
                fault if fault.is_shared() => nodes.clear(),
                _ => {}
            }
            let (strike, until) = (self.cluster.strike(fault, &nodes)?, lasts.map(|lasts| now + lasts));
            self.in_force.push(InForce { strike, until, blow: self.blows.len() });
            self.blows.push(Blow { fault, nodes, at: now.as_secs_f64(), healed_at: None });
        }
        Ok(())
    }

    /// Heals the faults that have no end of their own, and calls off those still to come.
    pub fn relent(&mut self, now: Duration) -> anyhow::Result<()> {
        self.pending.clear();
        self.heal(now, |until| until.is_none())
    }

    /// Whether only faults with no end of their own are left.
    pub fn has_run_out(&self) -> bool {
        self.pending.is_empty() && self.in_force.iter().all(|fault| fault.until.is_none())
    }

    pub fn has_struck(&self, node: NodeId) -> bool {
        self.blows.iter().any(|blow| blow.nodes.contains(&node))
    }

    /// The faults that a node is under now.
    pub fn faults_on(&self, node: NodeId) -> impl Iterator<Item = Fault> {
        let blows =
            self.blows.iter().filter(move |blow| blow.healed_at.is_none() && blow.nodes.contains(&node));
        blows.map(|blow| blow.fault)
    }

    fn heal(&mut self, now: Duration, is_over: impl Fn(Option<Duration>) -> bool) -> anyhow::Result<()> {
        for fault in self.in_force.extract_if(.., |fault| is_over(fault.until)) {
            fault.strike.heal()?;
            self.blows[fault.blow].healed_at = Some(now.as_secs_f64());
        }
        Ok(())
    }
}

impl Victims {
    fn pick(&self, cluster: &Cluster, model: &Model) -> anyhow::Result<Option<Vec<NodeId>>> {
        let nodes = match self {
            Self::Nodes(nodes) => nodes.clone(),
            Self::Rack(rack) => cluster.rack(*rack),
            Self::All => cluster.all().collect(),
            Self::Head => return Ok(cluster.reads(model).readers().first().map(|&head| vec![head])),
        };
        let exist = !nodes.is_empty() && nodes.iter().all(|node| cluster.all().contains(node));
        ensure!(exist, "a fault names {self:?}, which this cluster lacks; nodes and racks count from 0");
        Ok(Some(nodes))
    }
}

impl FromStr for Victims {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        match (text, text.strip_prefix("rack:")) {
            ("head", _) => Ok(Self::Head),
            ("all", _) => Ok(Self::All),
            (_, Some(rack)) => rack.parse().map(Self::Rack),
            _ => text.split('+').map(str::parse).collect::<Result<_, _>>().map(Self::Nodes),
        }
        .context("nodes look like 3, 3+5+9, rack:2, head or all")
    }
}

impl FromStr for Planned {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let seconds = |text: &str| {
            let seconds = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
            seconds.with_context(|| format!("`{text}` is not a number of seconds"))
        };
        let mut parts = text.split(',');
        let fault = parts.next().unwrap_or_default().parse()?;
        let mut planned = Self { fault, victims: Victims::Head, at: Duration::ZERO, lasts: None };
        for part in parts {
            match part.split_once('=') {
                Some(("nodes", nodes)) => planned.victims = nodes.parse()?,
                Some(("at", at)) => planned.at = seconds(at)?,
                Some(("for", lasts)) => planned.lasts = Some(seconds(lasts)?),
                _ => bail!("`{part}` is not nodes=WHO, at=SECONDS or for=SECONDS"),
            }
        }
        if fault.is_shared() {
            planned.victims = Victims::All;
        }
        Ok(planned)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fault_is_written_as_its_kind_and_then_who_and_when() {
        let expected = Planned {
            fault: Fault::Slow(0.5),
            victims: Victims::Nodes(vec![3, 5]),
            at: Duration::from_millis(1500),
            lasts: Some(Duration::from_secs(20)),
        };
        assert_eq!("slow=0.5,nodes=3+5,at=1.5,for=20".parse::<Planned>().unwrap(), expected);
        for bad in ["", "melt", "freeze=2", "slow=0", "freeze,nodes=x", "freeze,at=-1", "freeze,when=3"] {
            assert!(bad.parse::<Planned>().is_err(), "{bad}");
        }
    }
}
