//! Agents starting, registering, and hearing of each other, always a little late.

use std::sync::Arc;

use chainload_chain::{Directory, Event};

use super::{Due, INDEX, Task, World, addr_of, host_of};
use crate::{Fault, HostId, Time, ms};

const POLL: Time = ms(100);
/// With no word from etcd, an agent goes on with the peers that it remembers, or alone.
const WAIT_WITH_MEMORY: Time = ms(1000);
const WAIT_WITHOUT: Time = ms(30_000);

impl World<'_> {
    pub(super) fn start_long_ago(&mut self) {
        let mut hosts: Vec<_> = (0..self.hosts.len()).collect();
        self.rng.shuffle(&mut hosts);
        for &host in &hosts {
            self.hosts[host].is_running = true;
            self.registry.renew(host, self.network.rack_of[host], None, Time::ZERO);
        }
        self.registry.settle(Time::ZERO);
        hosts.into_iter().for_each(|host| self.adopt_view(host));
    }

    pub(super) fn start_if_cold(&mut self, host: HostId) {
        if !self.hosts[host].is_running && !self.is_down(host) {
            self.start(host);
        }
    }

    pub(super) fn start(&mut self, id: HostId) {
        let host = &mut self.hosts[id];
        (host.well_since, host.mates) = (self.agenda.now, Default::default());
        (host.is_running, host.started, host.has_view, host.view_revision) =
            (true, self.agenda.now, false, 0);
        (0..self.manifests.len()).for_each(|model| self.perform(id, Task::Restock(model)));
    }

    pub(super) fn poll_registry(&mut self) {
        let now = self.agenda.now;
        let mut hosts: Vec<_> = (0..self.hosts.len()).filter(|&id| self.hosts[id].is_running).collect();
        hosts.retain(|&id| self.hosts[id].pauses == 0);
        self.rng.shuffle(&mut hosts);
        let (connected, cut_off): (Vec<_>, Vec<_>) = hosts.into_iter().partition(|&id| self.reaches_etcd(id));
        for &id in &connected {
            let (host, rack) = (&self.hosts[id], self.network.rack_of[id]);
            // An agent that has restarted is as junior as any.
            if !host.has_view && host.life > 0 && host.view_revision == 0 {
                self.registry.forget(id);
            }
            self.registry.renew(id, rack, host.view.as_ref(), now);
        }
        if !connected.is_empty() {
            self.registry.settle(now);
        }
        for id in connected {
            let revision = self.registry.revision;
            if std::mem::replace(&mut self.hosts[id].view_revision, revision) != revision {
                let delay = self.up_to(POLL);
                self.agenda.after(delay, Due::Agent(id, Task::View));
            }
        }
        for id in cut_off {
            let host = &self.hosts[id];
            let wait = if host.view.is_some() { WAIT_WITH_MEMORY } else { WAIT_WITHOUT };
            if !host.has_view && host.started + wait < now {
                let alone = || Directory {
                    members: vec![addr_of(id)],
                    seats: vec![addr_of(id)],
                    site: self.registry.site_names(self.network.rack_of[id]),
                    is_guess: true,
                    ..Directory::default()
                };
                self.publish(id, host.view.clone().unwrap_or_else(|| Arc::new(alone())));
            }
        }
        self.agenda.after(POLL, Due::Registry);
    }

    pub(super) fn adopt_view(&mut self, id: HostId) {
        let view = self.registry.view(id, |addr| self.network.rack_of[host_of(addr)]);
        let host = &self.hosts[id];
        let is_news = !host.has_view || host.view.as_deref() != Some(&view);
        if host.is_running && is_news && view.members.contains(&addr_of(id)) {
            self.publish(id, Arc::new(view));
        }
    }

    fn publish(&mut self, host: HostId, view: Arc<Directory>) {
        (self.hosts[host].view, self.hosts[host].has_view) = (Some(view.clone()), true);
        self.hosts[host].mates.handle_members(view.members.iter().copied());
        if self.hosts[host].indexer.is_some() {
            self.tell(host, INDEX, Event::Directory(view.clone()));
        }
        for model in 0..self.manifests.len() {
            if self.hosts[host].copies[model].transfer.is_some() {
                self.tell(host, model, Event::Directory(view.clone()));
                self.tell(host, model, Event::FormerMates(self.hosts[host].mates.former()));
            }
        }
    }

    fn reaches_etcd(&self, host: HostId) -> bool {
        !self.has_fault(host, |fault| fault == Fault::NoEtcd)
    }
}
