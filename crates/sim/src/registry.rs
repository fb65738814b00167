//! A model of etcd and of the `registry` crate: leases, seniority, seats, and what each agent knows.

use std::{collections::BTreeMap, sync::Arc};

use chainload_chain::{Addr, Directory};

use crate::{HostId, Time, ms, world::addr_of};

const LEASE: Time = ms(10_000);
/// Peers known before registering anew are remembered this long.
const LINGER: Time = ms(30_000);
const SEAT_WATCHERS: usize = 3;
const SEATS_FOR_JUNIORS: usize = 8;

pub struct Registry {
    /// By rack, most senior first.
    members: Vec<Vec<HostId>>,
    seats: Vec<HostId>,
    entries: BTreeMap<HostId, Entry>,
    /// Counts changes.
    pub revision: u64,
}

struct Entry {
    renewed: Time,
    lingering: Option<(Arc<Directory>, Time)>,
}

impl Registry {
    pub fn new(racks: usize) -> Self {
        Self { members: vec![Vec::new(); racks], seats: Vec::new(), entries: BTreeMap::new(), revision: 0 }
    }

    /// Registers the host if need be. `known` is the view that it has had until now.
    pub fn renew(&mut self, host: HostId, rack: usize, known: Option<&Arc<Directory>>, now: Time) {
        let entry = self.entries.entry(host).or_insert_with(|| {
            self.members[rack].push(host);
            self.revision += 1;
            Entry { renewed: now, lingering: known.map(|known| (known.clone(), now + LINGER)) }
        });
        entry.renewed = now;
        self.revision += u64::from(entry.lingering.take_if(|(_, until)| *until < now).is_some());
    }

    pub fn forget(&mut self, host: HostId) {
        self.entries.remove(&host);
        self.members.iter_mut().chain([&mut self.seats]).for_each(|list| list.retain(|&other| other != host));
        self.revision += 1;
    }

    /// Ends leases that have run out, and fills empty seats.
    pub fn settle(&mut self, now: Time) {
        let expired = self.entries.iter().filter(|(_, entry)| entry.renewed + LEASE < now);
        for host in expired.map(|(&host, _)| host).collect::<Vec<_>>() {
            self.forget(host);
        }
        for &senior in self.members.iter().filter_map(|members| members.first()) {
            if !self.seats.contains(&senior) {
                self.seats.push(senior);
                self.revision += 1;
            }
        }
    }

    pub fn view(&self, host: HostId, rack_of: impl Fn(Addr) -> usize) -> Directory {
        let rack = rack_of(addr_of(host));
        let is_watcher = self.members[rack].iter().take(SEAT_WATCHERS).any(|&senior| senior == host);
        let seats = self.seats.iter().take(if is_watcher { usize::MAX } else { SEATS_FOR_JUNIORS });
        let mut view = Directory {
            members: self.members[rack].iter().copied().map(addr_of).collect(),
            seats: seats.copied().map(addr_of).collect(),
        };
        if let Some((old, _)) = self.entries.get(&host).and_then(|entry| entry.lingering.as_ref()) {
            for member in &old.members {
                if !view.members.contains(member) {
                    view.members.push(*member);
                }
            }
            for &seat in old.seats.iter().filter(|&&seat| rack_of(seat) != rack) {
                if view.seats.iter().all(|&other| rack_of(other) != rack_of(seat)) {
                    view.seats.push(seat);
                }
            }
        }
        view
    }
}
