//! One machine of the cluster: its folders, its agent and its readers.

use std::{
    fs::{self, File},
    net::SocketAddr,
    os::unix::net::UnixStream,
    path::{Path, PathBuf},
    process::{Command, ExitStatus, Stdio},
    sync::{Arc, Weak},
};

use anyhow::{Context, bail};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    Spec,
    address::{Addresses, Door},
    janitor::{Janitor, Process},
    load::Reader,
    wait_until,
};

pub struct Node {
    pub name: String,
    pub rack: usize,
    /// Its number within the rack.
    pub place: usize,
    pub socket: PathBuf,
    /// Where its agent listens for peers.
    pub addr: SocketAddr,
    pub metrics_addr: SocketAddr,
    pub store_url: String,
    pub accel_dir: PathBuf,
    pub ram_dir: PathBuf,
    pub disk_dir: PathBuf,
    pub(crate) state_dir: PathBuf,
    log: PathBuf,
    agent: Mutex<Option<Process>>,
    readers: Mutex<Vec<Weak<Reader>>>,
}

impl Node {
    pub(crate) fn new(
        rack: usize,
        place: usize,
        addresses: &Addresses,
        janitor: &Janitor,
        logs: &Path,
    ) -> Self {
        let name = format!("node-{rack}-{place}");
        let (memory, disk) = (janitor.memory_dir.join(&name), janitor.disk_dir.join(&name));
        Self {
            rack,
            place,
            socket: janitor.memory_dir.join(format!("{name}.sock")),
            addr: addresses.of(rack, place, Door::Agent),
            metrics_addr: addresses.of(rack, place, Door::Metrics),
            store_url: format!("http://{}", addresses.of(rack, place, Door::Storage)),
            accel_dir: memory.join("accel"),
            ram_dir: memory.join("ram"),
            disk_dir: disk.join("disk"),
            state_dir: disk.join("state"),
            log: logs.join(format!("{name}.log")),
            name,
            agent: Mutex::default(),
            readers: Mutex::default(),
        }
    }

    /// All that its agents have logged.
    pub fn log(&self) -> String {
        fs::read_to_string(&self.log).unwrap_or_default()
    }

    pub fn pid(&self) -> Option<Pid> {
        self.agent.lock().as_ref().map(|agent| Pid::from_child(&agent.0))
    }

    pub fn signal(&self, signal: Signal) -> anyhow::Result<()> {
        Ok(kill_process(self.pid().with_context(|| format!("{} has no agent", self.name))?, signal)?)
    }

    /// How its agent ended, if it did so without [`Self::kill_agent`].
    pub fn exit_status(&self) -> Option<ExitStatus> {
        self.agent.lock().as_mut()?.0.try_wait().ok()?
    }

    /// The processor time that its present agent has used.
    pub fn cpu_seconds(&self) -> Option<f64> {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.pid()?.as_raw_nonzero())).ok()?;
        let user_and_system = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
        let ticks: f64 = user_and_system.filter_map(|ticks| ticks.parse::<f64>().ok()).sum();
        Some(ticks / rustix::param::clock_ticks_per_second() as f64)
    }

    pub fn kill_agent(&self) {
        self.agent.lock().take();
    }

    /// The flags that differ from node to node, and the tiers.
    pub(crate) fn flags(&self, spec: &Spec) -> Vec<(&'static str, String)> {
        let text = |path: &Path| path.display().to_string();
        vec![
            ("--node", self.name.clone()),
            ("--domain", format!("rack-{}", self.rack)),
            ("--listen", self.addr.to_string()),
            ("--metrics-listen", self.metrics_addr.to_string()),
            ("--socket", text(&self.socket)),
            ("--store", self.store_url.clone()),
            ("--state-dir", text(&self.state_dir)),
            ("--accel-dir", text(&self.accel_dir)),
            ("--accel-size", spec.tiers.accel.to_string()),
            ("--ram-dir", text(&self.ram_dir)),
            ("--ram-size", spec.tiers.ram.to_string()),
            ("--disk-dir", text(&self.disk_dir)),
            ("--disk-size", spec.tiers.disk.to_string()),
        ]
    }

    pub(crate) fn spawn_agent(&self, janitor: &Janitor, command: &mut Command) -> anyhow::Result<()> {
        self.kill_agent();
        for dir in [&self.accel_dir, &self.ram_dir, &self.disk_dir, &self.state_dir] {
            fs::create_dir_all(dir)?;
        }
        let log = File::options().create(true).append(true).open(&self.log)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        *self.agent.lock() = Some(janitor.spawn(command)?);
        Ok(())
    }

    pub(crate) fn wait_for_agent(&self) -> anyhow::Result<()> {
        let has_settled = || UnixStream::connect(&self.socket).is_ok() || self.exit_status().is_some();
        wait_until(&format!("{} answers on its socket", self.name), has_settled)?;
        self.check_alive()
    }

    pub(crate) fn check_alive(&self) -> anyhow::Result<()> {
        match self.exit_status() {
            Some(status) => bail!("the agent of {} ended ({status}):\n{}", self.name, self.log_tail()),
            None => Ok(()),
        }
    }

    pub(crate) fn log_tail(&self) -> String {
        let log = self.log();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(30)..].join("\n")
    }

    pub(crate) fn adopt(&self, reader: &Arc<Reader>) {
        let mut readers = self.readers.lock();
        readers.retain(|reader| reader.strong_count() > 0);
        readers.push(Arc::downgrade(reader));
    }

    pub(crate) fn kill_readers(&self) {
        self.readers.lock().drain(..).filter_map(|reader| reader.upgrade()).for_each(|reader| reader.kill());
    }
}
