//! Rings within rings. A site is a set of domains, or of smaller sites, behind one narrower link.
//!
//! The branches of a site form a ring, and the site takes one place in the ring around it. Chunks enter
//! it only at its *gateway*, the domain that has been loading longest, and leave from the domain before
//! that. A gateway fetches each chunk once, so one copy enters, however late the others come.
//!
//! What a site reads from storage has crossed its link already. The gateway takes that straight from the
//! readers, who offer it before it can have been round the other sites.

use std::{collections::BTreeMap, mem};

use super::ring::{Ring, Upstreams};
use crate::{Addr, Part, health::Health, plan::roster::entry::Entry};

/// The upstreams of each domain that loads the slice.
pub fn upstreams<'a>(
    domains: impl Iterator<Item = &'a Entry>,
    slice: &'a Part,
    is_reader: impl Fn(Addr) -> bool,
) -> BTreeMap<Addr, Upstreams> {
    let mut rings = Rings { upstreams: BTreeMap::new(), is_reader };
    rings.lay(domains.collect(), slice, true);
    rings.upstreams
}

/// How many levels of sites two domains share.
pub fn closeness(one: &Entry, other: &Entry) -> usize {
    one.state.site.iter().zip(&other.state.site).take_while(|(one, other)| one == other).count()
}

/// How many sites a chunk enters between two domains.
pub fn crossings(from: &Entry, to: &Entry) -> u8 {
    (to.state.site.len() - closeness(from, to)).try_into().unwrap_or(u8::MAX)
}

struct Rings<F> {
    upstreams: BTreeMap<Addr, Upstreams>,
    is_reader: F,
}

/// A domain or a site, as the ring around it sees it.
struct Branch<'a> {
    /// Stands for it in that ring. If the site has a seed, this is the seed, and so the site imports nothing.
    gateway: &'a Entry,
    /// The domains to fetch from, best first. Never empty.
    exits: Vec<Addr>,
    domains: Vec<Addr>,
}

impl<F: Fn(Addr) -> bool> Rings<F> {
    /// Joins the domains of one site in rings, and returns what is seen of them from outside.
    fn lay<'a>(&mut self, domains: Vec<&'a Entry>, slice: &'a Part, is_outermost: bool) -> Vec<Branch<'a>> {
        let depth = domains.iter().map(|domain| closeness(domains[0], domain)).min().unwrap_or(0);
        let (mut branches, mut sites) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for domain in domains {
            match domain.state.site.get(depth) {
                Some(name) => sites.entry(name).or_default().push(domain),
                None => branches.push(Branch {
                    gateway: domain,
                    exits: vec![domain.addr],
                    domains: vec![domain.addr],
                }),
            }
        }
        sites.into_values().for_each(|site| branches.extend(self.lay(site, slice, false)));
        let branches: BTreeMap<_, _> =
            branches.into_iter().map(|branch| (branch.gateway.addr, branch)).collect();

        let ring = Ring::new(branches.values().map(|branch| branch.gateway), slice);
        // A site's exit already feeds the next site, which would come last if it fed a shortcut too.
        let shortcuts = if is_outermost { ring.shortcuts() } else { BTreeMap::new() };
        for (addr, Upstreams { mut primaries, standbys }) in ring.upstreams() {
            primaries.extend(shortcuts.get(&addr));
            let branches = &branches;
            let exit = |rank: usize| move |addr: &Addr| branches[addr].exits.get(rank).copied();
            let standbys =
                primaries.iter().take(1).filter_map(exit(1)).chain(standbys.iter().filter_map(exit(0)));
            let primaries = primaries.iter().filter_map(exit(0)).collect();
            self.feed(&branches[&addr], Upstreams { primaries, standbys: standbys.collect() });
        }
        match Branch::around(&ring, &branches) {
            Some(site) => vec![site],
            // Partial holders must each be reached, so they join the ring outside one by one.
            None => branches.into_values().collect(),
        }
    }

    fn feed(&mut self, branch: &Branch, outer: Upstreams) {
        let gateway = branch.gateway.addr;
        // Whoever goes around the gateway finds nothing new inside the site.
        for addr in &branch.domains {
            let Some(Upstreams { primaries, standbys }) = self.upstreams.get_mut(addr) else { continue };
            if let Some(place) = primaries.iter().take(1).chain(&*standbys).position(|&from| from == gateway)
            {
                standbys.splice(place..place, outer.primaries.iter().take(1).chain(&outer.standbys).copied());
            }
        }
        let readers =
            branch.domains.iter().copied().filter(|&addr| addr != gateway && (self.is_reader)(addr));
        let readers = readers.filter(|_| !outer.primaries.is_empty());
        let own = self.upstreams.entry(gateway).or_default();
        let inner = mem::take(own);
        for from in outer.primaries.iter().copied().chain(inner.primaries).chain(readers) {
            if !own.primaries.contains(&from) {
                own.primaries.push(from);
            }
        }
        own.standbys = outer.standbys.into_iter().chain(inner.standbys).collect();
        own.standbys.retain(|from| !own.primaries.contains(from));
    }
}

impl<'a> Branch<'a> {
    /// The site whose branches are in this ring, if any of them can relay a whole copy.
    fn around(ring: &Ring<'a>, branches: &BTreeMap<Addr, Self>) -> Option<Self> {
        let best = ring
            .places
            .iter()
            .map(|entry| entry.health)
            .filter(|&health| health != Health::Quarantined)
            .min();
        let mut relays: Vec<_> = ring.places.iter().copied().filter(|e| Some(e.health) == best).collect();
        let eldest =
            (0..relays.len()).min_by_key(|&place| (!relays[place].is_complete(), relays[place].state.since));
        relays.rotate_left(eldest.filter(|_| ring.seeds.is_empty()).unwrap_or(0));
        let gateway = *ring.seeds.first().or(relays.first())?;
        // Spare seeds and the ends of chains have upload to spare.
        let (busy, spare) = ring.seeds.split_at(ring.seeds.len().min(ring.loaders().len()));
        let exits = spare.iter().chain(relays.iter().rev()).chain(busy);
        Some(Self {
            gateway,
            exits: exits.flat_map(|entry| &branches[&entry.addr].exits).copied().collect(),
            domains: branches.values().flat_map(|branch| &branch.domains).copied().collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use chainload_model::ChunkSet;

    use super::*;
    use crate::{
        Level, Message, Time, Want,
        plan::{roster::Roster, topology::ring::LONG},
        talk::{FollowerState, Lines, Role},
    };

    fn addr(number: usize) -> Addr {
        ([10, 0, 0, 1], number as u16).into()
    }

    /// Each letter of a domain is a site. One that ends in `+` holds the version, one that ends in `-` holds
    /// a part, and the others load, a minute apart. Those that end in `*` read storage.
    fn lay(domains: &[&str]) -> Vec<(usize, Vec<usize>, Vec<usize>)> {
        let (mut roster, mut lines) = (Roster::new(Level::Fleet), Lines::new(addr(0), Time::ZERO));
        for (number, domain) in domains.iter().enumerate() {
            let held = if domain.ends_with('+') { 2 } else { domain.ends_with('-').into() };
            let state = FollowerState {
                want: if held == 0 { Want::Chunks } else { Want::Nothing },
                site: domain.matches(char::is_alphabetic).map(str::to_owned).collect(),
                since: (held == 0).then_some(number as u64 * 60_000),
                chunk_count: Some(2),
                ..FollowerState::default()
            };
            let join = Message::Join {
                level: Level::Fleet,
                follower: addr(number),
                state: state.into(),
                have: ChunkSet::all(held),
                permit: ChunkSet::default(),
                spent: ChunkSet::default(),
            };
            roster.handle_message(lines.add(Role::New), join, &mut lines);
        }
        let number = |addr: &Addr| usize::from(addr.port());
        let numbers = |addrs: &[Addr]| addrs.iter().map(number).collect();
        let all =
            upstreams(roster.entries.values(), &Part::WHOLE, |addr| domains[number(&addr)].ends_with('*'));
        all.iter().map(|(to, from)| (number(to), numbers(&from.primaries), numbers(&from.standbys))).collect()
    }

    fn primaries(domains: &[&str]) -> Vec<Vec<usize>> {
        lay(domains).into_iter().map(|(_, primaries, _)| primaries).collect()
    }

    #[test]
    fn a_site_that_holds_the_whole_fleet_changes_nothing() {
        assert_eq!(lay(&["ab", "ab*", "ab", "ab-"]), lay(&["", "*", "", "-"]));
    }

    #[test]
    fn a_gateway_fetches_from_the_site_before_its_own_ring_and_its_readers() {
        let expected = [&[3, 5, 2][..], &[5, 3], &[0], &[1], &[2], &[4]];
        assert_eq!(primaries(&["a", "b", "a*", "b", "a", "a"]), expected);
    }

    #[test]
    fn every_site_at_every_level_is_entered_once() {
        let rng = &mut fastrand::Rng::with_seed(1);
        for _ in 0..500 {
            let mut path = || String::from_iter((0..rng.usize(..5)).map(|_| rng.char('a'..='b')));
            let paths: Vec<_> = (0..20).map(|_| path()).collect();
            let primaries = primaries(&Vec::from_iter(paths.iter().map(String::as_str)));
            for site in paths.iter().flat_map(|path| (1..=path.len()).map(|depth| &path[..depth])) {
                let is_inside = |domain: &usize| paths[*domain].starts_with(site);
                let entries = (0..20).filter(|to| is_inside(to) && !primaries[*to].iter().all(is_inside));
                assert_eq!(entries.count(), 1, "{site} in {paths:?}");
            }
        }
    }

    #[test]
    fn a_long_ring_is_crossed_in_a_few_hops_and_nobody_feeds_more_than_two() {
        for count in [LONG, 300, 1000] {
            let primaries = primaries(&vec![""; count]);
            for first in (0..count).step_by(count / 12) {
                let mut has_it = Vec::from_iter((0..count).map(|domain| domain == first));
                for _ in 0..2 * count.ilog2() {
                    let gets_it = |to: usize| has_it[to] || primaries[to].iter().any(|&from| has_it[from]);
                    has_it = (0..count).map(gets_it).collect();
                }
                assert!(has_it.iter().all(|&it| it), "from {first} of {count}");
                assert!(primaries.iter().filter(|from| from.contains(&first)).count() <= 2);
            }
        }
        assert!(primaries(&[""; LONG - 1]).iter().all(|from| from.len() == 1));
    }

    #[test]
    fn only_the_outermost_ring_has_shortcuts() {
        let with_two = |domains: &[&str]| primaries(domains).iter().filter(|from| from.len() > 1).count();
        assert!(with_two(&["a"; 300]) > 290, "one site holds the whole fleet");
        assert_eq!(with_two(&[&["a"; 300][..], &["b"; 4]].concat()), 2, "the gateways");
    }

    #[test]
    fn an_arrival_in_a_long_ring_changes_only_its_two_successors() {
        let (before, after) = (primaries(&[""; 300]), primaries(&[""; 301]));
        assert!(before.iter().zip(&after).filter(|(before, after)| before != after).count() <= 2);
    }

    #[test]
    fn a_site_with_a_seed_imports_nothing_and_exports_from_the_end_of_its_chain() {
        assert_eq!(primaries(&["a", "b", "a", "a+"]), [[3], [2], [0]]);
    }

    #[test]
    fn a_site_of_seeds_sends_one_copy() {
        assert_eq!(primaries(&["b", "c", "a+", "a+"]), [[2], [0]]);
    }

    #[test]
    fn every_partial_holder_of_an_idle_site_is_reached() {
        assert_eq!(primaries(&["b", "a-", "a-"]), [[1, 2]]);
    }

    #[test]
    fn the_way_around_a_gateway_leads_out_of_the_site() {
        let (_, primaries, standbys) = &lay(&["a", "a", "a", "b"])[1];
        assert_eq!((primaries[0], standbys[0]), (0, 3));
    }
}
