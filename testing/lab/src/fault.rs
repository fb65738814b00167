//! What can go wrong, and how it is put right again.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::Path,
    process::Command,
    str::FromStr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use anyhow::{Context, bail, ensure};
use rustix::{
    process::{Pid, Signal},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};
use serde::Serialize;

use crate::{
    Cluster, NodeId,
    network::{Barrier, End, Link},
};

/// Busy loops that share the one processor left to starved agents.
const CPU_HOGS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// The nodes' links drop to this share of their rate, both ways.
    Slow(f64),
    /// The same for their racks' uplinks.
    SlowUplink(f64),
    /// The same for what storage gives each of them.
    SlowStorage(f64),
    /// The agents are stopped, with their connections open.
    Freeze,
    /// The agents share one processor with busy loops.
    Starve,
    /// The agents are killed. Memory, disk and readers stay.
    Crash,
    /// Agents and readers are killed, and memory is emptied.
    Reboot,
    /// A reboot that empties the disk too.
    Wipe,
    /// The nodes reach each other and storage, and nothing else.
    Cut,
    /// The nodes hear the other nodes, but are not heard by them.
    Mute,
    /// The nodes are heard by the other nodes, but do not hear them.
    Deaf,
    /// The nodes reach nothing.
    Unplug,
    /// The chunks that the nodes send arrive damaged.
    Corrupt,
    /// The chunks that the nodes send are lost, and their short messages arrive, as with a wrong MTU.
    LoseBulk,
    /// Storage answers nobody.
    NoStorage,
    /// Storage answers everybody with an error.
    StorageErrors,
    /// Storage serves one wrong byte in every file of every model.
    BadSource,
    NoEtcd,
    /// etcd is down, and comes back with no data.
    EtcdEmptied,
}

/// A fault in force. It lasts until healed or dropped.
#[must_use = "dropping it heals the fault"]
pub struct Strike<'c> {
    cures: Vec<Box<dyn FnOnce() -> anyhow::Result<()> + Send + 'c>>,
}

impl Fault {
    /// The kinds that `bench --fault` takes and `chaos` draws, by name. Links are slowed to 5% unless told otherwise.
    pub const KINDS: [(&str, Self); 18] = [
        ("slow", Self::Slow(0.05)),
        ("slow-uplink", Self::SlowUplink(0.05)),
        ("slow-storage", Self::SlowStorage(0.05)),
        ("freeze", Self::Freeze),
        ("starve", Self::Starve),
        ("crash", Self::Crash),
        ("reboot", Self::Reboot),
        ("wipe", Self::Wipe),
        ("cut", Self::Cut),
        ("mute", Self::Mute),
        ("deaf", Self::Deaf),
        ("unplug", Self::Unplug),
        ("corrupt", Self::Corrupt),
        ("no-storage", Self::NoStorage),
        ("storage-errors", Self::StorageErrors),
        ("bad-source", Self::BadSource),
        ("no-etcd", Self::NoEtcd),
        ("etcd-emptied", Self::EtcdEmptied),
    ];

    /// Whether it strikes what all nodes share, and so ignores the nodes named.
    pub fn is_shared(self) -> bool {
        use Fault::*;
        matches!(self, NoStorage | StorageErrors | BadSource | NoEtcd | EtcdEmptied)
    }
}

impl FromStr for Fault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (name, share) = text.split_once('=').map_or((text, None), |(name, share)| (name, Some(share)));
        let Some(&(_, mut fault)) = Self::KINDS.iter().find(|(known, _)| *known == name) else {
            bail!("a fault is one of {}", Self::KINDS.map(|(name, _)| name).join(", "));
        };
        match (&mut fault, share.map(str::parse)) {
            (_, None) => {}
            (Self::Slow(to) | Self::SlowUplink(to) | Self::SlowStorage(to), Some(Ok(share)))
                if (0.001..=1.0).contains(&share) =>
            {
                *to = share;
            }
            _ => bail!("only the slow faults take a share, which is between 0.001 and 1"),
        }
        Ok(fault)
    }
}

impl Cluster {
    pub fn strike(&self, fault: Fault, nodes: &[NodeId]) -> anyhow::Result<Strike<'_>> {
        let (mut strike, network) = (Strike { cures: Vec::new() }, &*self.network);
        let ports = nodes.iter().map(|&node| &network.ports[node]);
        if matches!(
            fault,
            Fault::Cut | Fault::Mute | Fault::Deaf | Fault::Unplug | Fault::Corrupt | Fault::LoseBulk
        ) {
            ensure!(self.spec.rates.need_proxies(), "{fault:?} needs throttled links; give the nodes a rate");
        }
        let struck = nodes.to_vec();
        let inside = move |end| matches!(end, End::Node(node) if struck.contains(&node));
        let is_node = |end| matches!(end, End::Node(_));
        match fault {
            Fault::Slow(share) => {
                strike.slow(ports.flat_map(|port| [&port.link.inward, &port.link.outward]), share)?;
            }
            Fault::SlowUplink(share) => {
                let uplinks = ports.map(|port| &network.uplinks[port.rack]);
                strike.slow(uplinks.flat_map(|uplink| [&uplink.inward, &uplink.outward]), share)?;
            }
            Fault::SlowStorage(share) => strike.slow(ports.map(|port| &port.from_storage), share)?,
            Fault::Freeze => {
                for node in nodes.iter().map(|&node| &self.nodes[node]) {
                    node.signal(Signal::STOP)?;
                    strike.cure(|| node.signal(Signal::CONT));
                }
            }
            Fault::Starve => self.starve(nodes, &mut strike)?,
            Fault::Crash | Fault::Reboot | Fault::Wipe => {
                nodes.iter().try_for_each(|&node| self.power_off(node, fault))?;
                let nodes = nodes.to_vec();
                strike.cure(|| self.start_agents(nodes));
            }
            Fault::Cut => strike.block(self, move |from, to| {
                inside(from) != inside(to) && from != End::Storage && to != End::Storage
            }),
            Fault::Mute => strike.block(self, move |from, to| inside(from) && is_node(to) && !inside(to)),
            Fault::Deaf => strike.block(self, move |from, to| inside(to) && is_node(from) && !inside(from)),
            Fault::Unplug => strike.block(self, move |from, to| inside(from) || inside(to)),
            Fault::Corrupt => ports.for_each(|port| strike.set(&port.corrupts)),
            Fault::LoseBulk => ports.for_each(|port| strike.set(&port.loses_bulk)),
            Fault::NoStorage => strike.block(self, |from, to| from == End::Storage || to == End::Storage),
            Fault::StorageErrors => strike.set(&self.storage.refusing),
            Fault::BadSource => strike.set(&self.storage.rotten),
            Fault::NoEtcd | Fault::EtcdEmptied => {
                let etcd = self.etcd.as_ref().context("this cluster has no etcd to strike")?;
                etcd.kill();
                if fault == Fault::EtcdEmptied {
                    etcd.erase()?;
                }
                strike.cure(|| etcd.start(&self.janitor));
            }
        }
        Ok(strike)
    }

    fn power_off(&self, node: NodeId, fault: Fault) -> anyhow::Result<()> {
        let node = &self.nodes[node];
        node.kill_agent();
        if fault != Fault::Crash {
            node.kill_readers();
            erase(&node.accel_dir)?;
            erase(&node.ram_dir)?;
        }
        if fault == Fault::Wipe {
            erase(&node.disk_dir)?;
            erase(&node.state_dir)?;
        }
        Ok(())
    }

    fn starve<'c>(&'c self, nodes: &[NodeId], strike: &mut Strike<'c>) -> anyhow::Result<()> {
        let (every_cpu, mut one_cpu) = (sched_getaffinity(None)?, CpuSet::new());
        one_cpu.set((0..CpuSet::MAX_CPU).rfind(|&cpu| every_cpu.is_set(cpu)).context("no processor")?);
        for _ in 0..CPU_HOGS {
            let hog = self.janitor.spawn(Command::new("sh").args(["-c", "while :; do :; done"]))?;
            sched_setaffinity(Some(Pid::from_child(&hog.0)), &one_cpu)?;
            strike.cure(move || {
                drop(hog);
                Ok(())
            });
        }
        for pid in nodes.iter().filter_map(|&node| self.nodes[node].pid()) {
            sched_setaffinity(Some(pid), &one_cpu)?;
            strike.cure(move || Ok(sched_setaffinity(Some(pid), &every_cpu)?));
        }
        Ok(())
    }
}

impl<'c> Strike<'c> {
    /// Ends the fault. Killed agents, and etcd, are answering again when it returns.
    pub fn heal(mut self) -> anyhow::Result<()> {
        self.cures.drain(..).try_for_each(|cure| cure())
    }

    fn cure(&mut self, cure: impl FnOnce() -> anyhow::Result<()> + Send + 'c) {
        self.cures.push(Box::new(cure));
    }

    fn slow(&mut self, links: impl Iterator<Item = &'c Arc<Link>>, share: f64) -> anyhow::Result<()> {
        for link in links {
            link.slow_to(share)?;
            self.cure(|| link.slow_to(1.0));
        }
        Ok(())
    }

    fn block(&mut self, cluster: &'c Cluster, blocks: impl Fn(End, End) -> bool + Send + Sync + 'static) {
        let barrier: Barrier = Arc::new(blocks);
        cluster.network.raise(barrier.clone());
        self.cure(move || {
            cluster.network.lower(&barrier);
            Ok(())
        });
    }

    fn set(&mut self, switch: &'c AtomicBool) {
        switch.store(true, Ordering::Relaxed);
        self.cure(|| {
            switch.store(false, Ordering::Relaxed);
            Ok(())
        });
    }
}

impl Drop for Strike<'_> {
    fn drop(&mut self) {
        for cure in self.cures.drain(..) {
            let _ = cure();
        }
    }
}

/// Agents mount gates, and make a finished model's folders read-only or immutable.
fn erase(dir: &Path) -> anyhow::Result<()> {
    let mounts = fs::read_to_string("/proc/self/mounts")?;
    let points = mounts.lines().filter_map(|line| line.split(' ').nth(1));
    for point in points.filter(|it| Path::new(it).starts_with(dir)) {
        _ = rustix::mount::unmount(point, rustix::mount::UnmountFlags::DETACH);
    }
    _ = std::process::Command::new("chattr").args(["-Rf", "-i"]).arg(dir).status();
    for entry in walkdir::WalkDir::new(dir).into_iter().filter_entry(|entry| entry.file_type().is_dir()) {
        fs::set_permissions(entry?.path(), fs::Permissions::from_mode(0o700))?;
    }
    Ok(fs::remove_dir_all(dir)?)
}
