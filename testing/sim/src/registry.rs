//! A model of etcd and of the `registry` crate: leases, seniority, seats, the council, and what each agent knows.

use std::{collections::BTreeMap, sync::Arc};

use chainload_chain::{Addr, Directory};
use chainload_registry::council::{self, Move};

use crate::{HostId, Time, ms, world::addr_of};

const LEASE: Time = ms(10_000);
/// Peers known before registering anew are remembered this long.
const LINGER: Time = ms(30_000);

pub struct Registry {
    /// By rack, most senior first.
    members: Vec<Vec<HostId>>,
    seats: Vec<HostId>,
    council: Vec<HostId>,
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
        let (seats, council, entries) = Default::default();
        Self { members: vec![Vec::new(); racks], seats, council, entries, revision: 0 }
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
        let lists = self.members.iter_mut().chain([&mut self.seats, &mut self.council]);
        lists.for_each(|list| list.retain(|&other| other != host));
        self.revision += 1;
    }

    /// Ends leases that have run out, and fills empty seats and chairs.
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
        self.settle_council(now);
    }

    /// Claims and moves take no time here, and claims go to the oldest seats, which is the worst case.
    fn settle_council(&mut self, now: Time) {
        for &seat in &self.seats {
            if self.council.len() < council::SIZE && !self.council.contains(&seat) {
                self.council.push(seat);
                self.revision += 1;
            }
        }
        while self.council.first().is_some_and(|first| self.entries[first].renewed == now)
            && let Some(Move { place, seat }) = council::next_move(&self.council, &self.seats)
        {
            self.council[place] = self.seats[seat];
            self.revision += 1;
        }
    }

    pub fn view(&self, host: HostId, rack_of: impl Fn(Addr) -> usize) -> Directory {
        let rack = rack_of(addr_of(host));
        let mut seats = self.council.clone();
        if self.council.contains(&host) {
            seats.extend(self.seats.iter().filter(|seat| !self.council.contains(seat)));
        }
        let mut view = Directory {
            members: self.members[rack].iter().copied().map(addr_of).collect(),
            seats: seats.into_iter().map(addr_of).collect(),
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
