//! A model of etcd and of the `registry` crate: leases, seniority, seats, the council, and what each agent knows.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use chainload_chain::council::{self, Move};
use chainload_chain::{Addr, Directory};

use crate::{HostId, Sites, Time, ms, world::addr_of};

const LEASE: Time = ms(10_000);
/// Peers known before registering anew are remembered this long.
const LINGER: Time = ms(30_000);

pub struct Registry {
    /// By rack, most senior first.
    members: Vec<Vec<HostId>>,
    sites: Sites,
    /// Each site's, and last the fleet's.
    scopes: Vec<Scope>,
    entries: BTreeMap<HostId, Entry>,
    /// Counts changes.
    pub revision: u64,
}

#[derive(Clone, Default)]
struct Scope {
    seats: Vec<HostId>,
    council: Vec<HostId>,
}

struct Entry {
    renewed: Time,
    lingering: Option<(Arc<Directory>, Time)>,
}

impl Registry {
    pub fn new(racks: usize, sites: Sites) -> Self {
        let scopes = vec![Scope::default(); sites.count() + 1];
        Self { members: vec![Vec::new(); racks], sites, scopes, entries: BTreeMap::new(), revision: 0 }
    }

    pub fn site_names(&self, rack: usize) -> Vec<String> {
        self.sites.around(rack).iter().map(usize::to_string).collect()
    }

    /// Widest first.
    fn scopes_of(&self, rack: usize) -> Vec<usize> {
        [&[self.sites.count()], self.sites.around(rack)].concat()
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
        let offices = self.scopes.iter_mut().flat_map(|scope| [&mut scope.seats, &mut scope.council]);
        let lists = self.members.iter_mut().chain(offices);
        lists.for_each(|list| list.retain(|&other| other != host));
        self.revision += 1;
    }

    /// Ends leases that have run out, and fills empty seats and chairs.
    pub fn settle(&mut self, now: Time) {
        let expired = self.entries.iter().filter(|(_, entry)| entry.renewed + LEASE < now);
        for host in expired.map(|(&host, _)| host).collect::<Vec<_>>() {
            self.forget(host);
        }
        for (rack, members) in self.members.iter().enumerate() {
            let Some(senior) = members.first() else { continue };
            for scope in self.scopes_of(rack) {
                if !self.scopes[scope].seats.contains(senior) {
                    self.scopes[scope].seats.push(*senior);
                    self.revision += 1;
                }
            }
        }
        self.settle_councils(now);
    }

    /// Claims and moves take no time here, and claims go to the oldest seats, which is the worst case.
    fn settle_councils(&mut self, now: Time) {
        for Scope { seats, council } in &mut self.scopes {
            for &seat in &*seats {
                if council.len() < council::SIZE && !council.contains(&seat) {
                    council.push(seat);
                    self.revision += 1;
                }
            }
            while council.first().is_some_and(|first| self.entries[first].renewed == now)
                && let Some(Move { place, seat }) = council::next_move(council, seats)
            {
                council[place] = seats[seat];
                self.revision += 1;
            }
        }
    }

    pub fn view(&self, host: HostId, rack_of: impl Fn(Addr) -> usize) -> Directory {
        let rack = rack_of(addr_of(host));
        let scopes: Vec<_> = self.scopes_of(rack).into_iter().map(|scope| &self.scopes[scope]).collect();
        let followed = scopes.iter().find(|scope| scope.council.contains(&host)).map(|scope| &scope.seats);
        let known = scopes.iter().map(|scope| &scope.council).chain(followed).flatten();
        let mut seen = BTreeSet::new();
        let mut view = Directory {
            members: self.members[rack].iter().copied().map(addr_of).collect(),
            seats: known.copied().filter(|&seat| seen.insert(seat)).map(addr_of).collect(),
            site: self.site_names(rack),
            ..Directory::default()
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
