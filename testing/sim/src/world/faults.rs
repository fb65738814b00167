//! Striking hosts and mending them. Faults may overlap.

use std::cmp::Reverse;

use chainload_chain::{Failure, Status};
use chainload_model::ChunkId;

use super::{Due, World, host_of};
use crate::{Fault, HostId, Time, Who};

impl World<'_> {
    pub(super) fn find(&self, who: &Who) -> Vec<HostId> {
        let mut all: Vec<_> = (0..self.hosts.len()).collect();
        let status = |host: HostId| -> Vec<Status> {
            let transfers = self.hosts[host].copies.iter().filter_map(|copy| copy.transfer.as_ref());
            transfers.map(|transfer| transfer.node.status()).collect()
        };
        match *who {
            Who::All => {}
            Who::Host(host) => all = vec![host],
            Who::Hosts(ref hosts) => all.clone_from(hosts),
            Who::Rack(rack) => all.retain(|&host| self.network.rack_of[host] == rack),
            Who::Site(site) => {
                all.retain(|&host| {
                    self.scenario.fleet.sites.around(self.network.rack_of[host]).contains(&site)
                });
            }
            Who::DomainPlanner(rack) => {
                let mut statuses = self.find(&Who::Rack(rack)).into_iter().flat_map(status);
                all = statuses.find_map(|status| status.domain_planner).map(host_of).into_iter().collect();
            }
            Who::FleetPlanner => {
                let planner = all.into_iter().flat_map(status).find_map(|status| status.fleet_planner);
                all = planner.map(host_of).into_iter().collect();
            }
            Who::Heads(count) => {
                all.sort_by_key(|&host| Reverse(self.hosts[host].read_storage_at));
                all.truncate(count);
            }
            Who::Busiest(count) => {
                all.sort_by_key(|&host| Reverse(self.hosts[host].sent_bytes));
                all.truncate(count);
            }
        }
        all
    }

    pub(super) fn strike(&mut self, step: usize, hosts: Vec<HostId>, fault: Fault, duration: Option<Time>) {
        if let Some(duration) = duration {
            self.steps_left += 1;
            self.agenda.after(duration, Due::Recovery(step));
        }
        self.strikes.push((step, hosts.clone()));
        if let Fault::Cut(cut) = fault {
            let inside = (0..self.hosts.len()).map(|host| hosts.contains(&host)).collect();
            self.network.cuts.push((step, cut, inside));
        }
        let is_local = hosts.len() < self.hosts.len();
        for id in hosts {
            self.has_failures |= self.is_failure(id, fault);
            self.hosts[id].faults.push((step, fault));
            self.hosts[id].was_struck |= is_local;
            match fault {
                Fault::Slow(_)
                | Fault::SlowUplink(_)
                | Fault::SlowStorage(_)
                | Fault::SlowWork(_)
                | Fault::Far(_) => self.reshape(id),
                Fault::Freeze | Fault::Flap(_) | Fault::Stutter(..) | Fault::Starve(_) => {
                    self.take_turn(step, id)
                }
                Fault::Crash | Fault::Reboot | Fault::Wipe => self.kill(id, fault),
                Fault::EtcdEmptied => self.registry.forget(id),
                _ => {}
            }
        }
    }

    pub(super) fn recover(&mut self, step: usize) {
        self.trace(|| format!("RECOVERY from {:?}", self.scenario.script[step].1));
        self.network.cuts.retain(|(other, ..)| *other != step);
        let Some((_, hosts)) = self.strikes.extract_if(.., |(other, _)| *other == step).next() else {
            return;
        };
        for id in hosts {
            let was_down = self.is_down(id);
            self.hosts[id].faults.retain(|(other, _)| *other != step);
            self.hosts[id].well_since = self.agenda.now;
            self.reshape(id);
            self.end_pause(step, id);
            if was_down && !self.is_down(id) {
                self.start(id);
            }
        }
    }

    /// Pauses the host if it is awake under this step, and wakes it if not.
    pub(super) fn take_turn(&mut self, step: usize, id: HostId) {
        let Some(&(_, fault)) = self.hosts[id].faults.iter().find(|(other, _)| *other == step) else {
            return;
        };
        if !self.end_pause(step, id) && self.hosts[id].is_running {
            self.hosts[id].off_turns.push(step);
            if self.hosts[id].pauses == 0 {
                self.hosts[id].paused_at = self.agenda.now;
            }
            self.hosts[id].pauses += 1;
        }
        if let Fault::Flap(longest) | Fault::Starve(longest) = fault {
            let turn = self.up_to(longest);
            self.agenda.after(turn, Due::Turn(step, id));
        } else if let Fault::Stutter(frozen, awake) = fault {
            let turn = if self.hosts[id].off_turns.contains(&step) { frozen } else { awake };
            self.agenda.after(turn, Due::Turn(step, id));
        }
    }

    /// Whether promise 4 covers the host just now.
    pub fn is_owed(&self, host: HostId) -> bool {
        !self.is_down(host)
            && !self.has_fault(host, |fault| fault == Fault::Freeze)
            && self.reaches_storage(host)
    }

    pub(super) fn is_down(&self, host: HostId) -> bool {
        self.has_fault(host, |fault| fault == Fault::Crash) || self.is_powerless(host)
    }

    pub(super) fn is_powerless(&self, host: HostId) -> bool {
        self.has_fault(host, |fault| matches!(fault, Fault::Reboot | Fault::Wipe))
    }

    pub(super) fn reaches_storage(&self, host: HostId) -> bool {
        !self.has_fault(host, |fault| matches!(fault, Fault::NoStorage | Fault::HungStorage))
    }

    /// What the host's own storage gives it in place of this chunk, or of the manifest.
    pub(super) fn storage_failure(&self, host: HostId, chunk: Option<ChunkId>) -> Option<Failure> {
        if self.has_fault(host, |fault| fault == Fault::Denied) {
            return Some(Failure::UnknownVersion("denied".into()));
        }
        let chunk = chunk?;
        let quarter = chunk * 4 / self.manifests[0].chunk_count();
        self.has_fault(host, |fault| {
            fault == Fault::Lacks(quarter) || matches!(fault, Fault::BadSource(n) if chunk % n == n / 2)
        })
        .then(|| Failure::BadSource(chunk, "wrong checksum".into()))
    }

    pub(super) fn has_fault(&self, host: HostId, is_it: impl Fn(Fault) -> bool) -> bool {
        self.hosts[host].faults.iter().any(|&(_, fault)| is_it(fault))
    }

    /// The greatest that `share` makes of any of the host's faults.
    pub(super) fn share_of(&self, host: HostId, share: impl Fn(Fault) -> f64) -> f64 {
        self.hosts[host].faults.iter().map(|&(_, fault)| share(fault)).fold(0.0, f64::max)
    }

    fn end_pause(&mut self, step: usize, id: HostId) -> bool {
        let host = &mut self.hosts[id];
        let was_paused = host.off_turns.extract_if(.., |other| *other == step).count() > 0;
        host.pauses -= u32::from(was_paused);
        self.resume(id);
        was_paused
    }

    fn reshape(&mut self, host: HostId) {
        let (now, rack) = (self.agenda.now, self.network.rack_of[host]);
        let node = self.share_of(host, |fault| if let Fault::Slow(to) = fault { 1.0 - to } else { 0.0 });
        let lost = |host| self.share_of(host, |f| if let Fault::SlowUplink(to) = f { 1.0 - to } else { 0.0 });
        let uplink = self.find(&Who::Rack(rack)).into_iter().map(lost).fold(0.0, f64::max);
        let storage = self.share_of(host, |f| if let Fault::SlowStorage(to) = f { 1.0 - to } else { 0.0 });
        self.network.set_shares(host, [node, uplink, storage].map(|lost| 1.0 - lost), now);
        let work = self.share_of(host, |f| if let Fault::SlowWork(to) = f { 1.0 - to } else { 0.0 });
        self.network.set_work_share(host, 1.0 - work, now);
        let moved = self.share_of(host, |f| if let Fault::Far(by) = f { by.as_secs_f64() } else { 0.0 });
        let usual = self.scenario.fleet.far_hosts.get(host).copied().unwrap_or_default();
        self.network.set_distance(host, usual + Time::from_secs_f64(moved));
    }

    fn kill(&mut self, id: HostId, how: Fault) {
        let host = &mut self.hosts[id];
        (host.is_running, host.life, host.pauses) = (false, host.life + 1, 0);
        host.off_turns.clear();
        host.meter = chainload_chain::Meter::new(self.scenario.fleet.send_caps.get(id).copied());
        self.resume(id);
        self.drop_index(id, how == Fault::Crash);
        if self.scenario.memory.is_some() {
            self.kill_cache(id, how);
        }
        for model in 0..self.manifests.len() {
            self.drop_transfer(id, model, how == Fault::Crash);
            let copy = &mut self.hosts[id].copies[model];
            copy.spent.clear();
            let kept = match how {
                Fault::Crash => continue,
                Fault::Reboot if self.scenario.memory.is_none() => self.rng.f64(),
                _ => 0.0,
            };
            copy.have = copy.have.iter().filter(|_| self.rng.f64() < kept).collect();
            copy.has_manifest = !copy.have.is_empty();
            self.note_loss(model);
        }
    }
}
