//! `chainload doctor`. The agent does the looking, because what counts is its own limits, mounts,
//! credentials and secret, and not those of whoever asks.

mod checks;
mod cpu;
mod estimate;
mod fleet;
mod links;
mod machine;
mod memory;
mod probe;
mod rdma;
mod setup;
mod storage;

use chainload_cache::{Cache, Placement, Priority, Request};
use chainload_client::{
    ModelRef,
    doctor::{Diagnosis, Finding, Verdict},
    status::Member,
};
use chainload_registry::Registry;
use chainload_store::Store;
use chainload_wire::Dialer;

use self::{
    checks::{CHECK_TIMEOUT, apart, size},
    cpu::Capacity,
    estimate::Speeds,
    probe::Machine,
};
pub use self::{
    memory::{default_ram_bytes, open_cache_that_fits},
    setup::warn_of_setup,
};
use crate::{Config, manage::Manager};

pub struct Doctor {
    pub me: Member,
    pub config: Config,
    pub store: Store,
    pub dialer: Dialer,
    pub cache: Cache,
    pub registry: Registry,
    pub manager: Manager,
    /// Why the agent started without its state folder.
    pub state_trouble: Option<String>,
}

impl Doctor {
    /// `link_speed` is in bytes a second, for a link that does not tell its own.
    pub async fn diagnose(&self, model: Option<&ModelRef>, link_speed: Option<u64>) -> Diagnosis {
        let (tiers, addr) = (self.config.tiers.clone(), self.config.listen.ip());
        let addr = if addr.is_unspecified() { self.me.addr.ip() } else { addr };
        let reserved_bytes = self.config.reserved_bytes;
        let disk_dir = tiers.disk.as_ref().filter(|tier| tier.cap_bytes > 0).map(|tier| tier.dir.clone());
        let (machine, disk, storage, fleet, setup) = tokio::join!(
            apart(move || Machine::probe(&tiers, reserved_bytes, addr)),
            apart(move || disk_dir.map(|dir| probe::disk(&dir))),
            storage::examine(self, model),
            fleet::examine(self),
            setup::examine(&self.config),
        );
        // On its own, or the other checks would count against the cores.
        let (cpu_limit, is_encrypted) =
            (machine.as_ref().and_then(|it| it.cpu_limit), self.dialer.encrypts());
        let cpu = apart(move || Capacity::measure(cpu_limit, is_encrypted)).await;

        let mut findings = Vec::new();
        let link = link_speed
            .or(links::speed(self.dialer.cards()))
            .or(machine.as_ref().and_then(|machine| machine.link_speed));
        let used = self.cache.manage().usage();
        match &machine {
            Some(machine) => findings.extend(machine::judge(machine, &used)),
            None => findings.push(Finding::fail("tiers", "a memory tier hangs", "put it on tmpfs")),
        }
        findings.extend(cpu.map(|cpu| cpu.judge(link)));
        findings.push(machine::judge_link(link, self.config.relay.max_send_rate));
        findings.extend(links::examine(&self.config.interfaces, self.dialer.cards(), addr));
        let disk = disk.unwrap_or_else(|| Some(Err(std::io::Error::other("it hangs"))));
        let disk = match (disk, self.cache.manage().disk_trouble()) {
            (Some(Ok(_)), Some(cause)) => {
                findings.push(Finding::fail(
                    "disk tier",
                    format!("it answers now, but is off ({cause})"),
                    "restart the agent",
                ));
                None
            }
            (disk, _) => disk,
        };
        findings.extend(self.cache.manage().pins_trouble().map(|trouble| {
            Finding::warn("pins", "`pin`, `unpin` and `evict` fail here", trouble.to_string())
        }));
        let races_peers = self.config.restore_from_peers;
        findings.extend(disk.as_ref().map(|disk| machine::judge_disk(disk, &used, link, races_peers)));
        findings.push(storage.finding);
        findings.extend(fleet.findings);
        findings.extend(setup);
        findings.extend(self.state_trouble.as_ref().map(|cause| {
            Finding::warn(
                "state",
                format!(
                    "{} is not used ({cause}), so peers and loads are not remembered",
                    self.config.state_dir.display()
                ),
                "give a --state-dir that only the agent's user can write to, and restart the agent",
            )
        }));
        let devices = self.config.relay.rdma.clone();
        let hangs = || vec![Finding::fail("RDMA", "a device hangs", "see the kernel's log")];
        findings.extend(apart(move || rdma::examine(&devices)).await.unwrap_or_else(hangs));
        let gate = self.config.tiers.gate.clone();
        let check_gate = move || {
            let found = "`run --early` and Python wait for all the weights, and are refused a spread version";
            match gate.trouble() {
                Some(cause) => Some(Finding::warn(
                    "gate",
                    "there is none, so `run --early` waits for all the weights",
                    cause,
                )),
                None => gate.trouble_for_holders().map(|cause| Finding::warn("gate", found, cause)),
            }
        };
        findings.extend(apart(check_gate).await.flatten());

        let mut estimate = None;
        if let Some((model, manifest)) = model.zip(storage.manifest) {
            let readers = fleet.nodes.min(self.config.relay.storage_readers.into());
            let speeds = Speeds {
                link,
                cpu,
                coded_size: if self.config.relay.coding { storage.coded_size } else { 1.0 },
                disk: disk.and_then(Result::ok).and_then(|disk| disk.read_speed),
                storage: storage.speed.map(|speed| speed * readers),
                storage_cap: self.config.relay.max_storage_rate,
                readers,
                races_peers,
            };
            let held =
                self.manager.list().await.into_iter().find(|version| version.model.digest == model.digest);
            let finding;
            (finding, estimate) = estimate::judge(model, manifest.total_bytes(), held, &used, &speeds);
            let (name, placement, priority) = (model.name.clone(), Placement::Memory, Priority::Reader);
            let request =
                Request { name, manifest, placement, priority, no_wait: true, has_lease: false, part: None };
            let no_room = estimate::judge_room(model, self.cache.manage().outlook(&request));
            let no_room = no_room.filter(|_| finding.verdict != Verdict::Fail);
            estimate = estimate.filter(|_| no_room.is_none());
            findings.push(no_room.unwrap_or(finding));
        }
        Diagnosis { node: self.me.node.clone(), findings, estimate }
    }
}
