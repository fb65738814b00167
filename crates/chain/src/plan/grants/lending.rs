//! Idle nodes that read storage for another domain. Such a read counts against their own, whose planner hears of it
//! only afterwards. So a domain must know that it is lending before it does, and is not granted what may be borrowed.

use std::collections::{BTreeMap, BTreeSet};

use chainload_model::ChunkSet;

use crate::{
    Addr,
    plan::roster::{Roster, entry::Entry},
    talk::{Command, Lines, Permit, Route},
};

#[derive(Default)]
pub struct Lending {
    /// Domains that we have told to lend. Any other that is lending does so under an earlier planner.
    told: BTreeSet<Addr>,
    /// Chunks that have yet to land, and that a domain may be reading through another's lenders.
    borrowed: ChunkSet,
}

impl Lending {
    pub fn handle_joined(&mut self, domain: Addr, roster: &Roster) {
        self.told.remove(&domain);
        self.borrowed.add_all(&roster.grants.granted_to(domain));
    }

    pub fn borrowed(&self) -> &ChunkSet {
        &self.borrowed
    }

    /// Whether its lenders may be reading for a domain that we know nothing of.
    pub fn is_inherited(&self, domain: &Entry) -> bool {
        domain.state.is_lending && !self.told.contains(&domain.addr)
    }

    /// Takes out lenders of other domains, unless storage has failed so that we `must` borrow, and their domain knows.
    /// So while nothing fails, a domain reads only what its own planner has granted.
    pub fn withhold(
        &mut self,
        permits: &mut BTreeMap<Addr, Permit>,
        must: bool,
        roster: &Roster,
        lines: &mut Lines,
    ) {
        for (&addr, permit) in permits.iter_mut().filter(|(_, permit)| !permit.lenders.is_empty()) {
            permit.lenders.retain(|lender| {
                let home = roster.present().find(|home| home.state.lenders.contains(lender));
                let Some(home) = home.filter(|home| home.addr != addr) else { return true };
                if must && !home.state.is_lending && self.told.insert(home.addr) {
                    roster.command(home.addr, Command::Lend(true), lines);
                }
                must && home.state.is_lending
            });
        }
    }

    /// Call after granting. Lending is over once nobody borrows from another domain, and all that was borrowed has landed.
    pub fn poll(
        &mut self,
        routes: &BTreeMap<Addr, Route>,
        is_complete: bool,
        roster: &Roster,
        lines: &mut Lines,
    ) {
        // A plan that has been put off may be about to use a domain that has only just heard that it lends.
        let mut is_over = is_complete && !roster.is_dirty;
        for (addr, route) in routes {
            let own = roster.entries.get(addr).map_or(&[][..], |entry| &entry.state.lenders);
            if route.permit.lenders.iter().any(|lender| !own.contains(lender)) {
                self.borrowed.add_all(&roster.grants.granted_to(*addr));
                is_over = false;
            }
        }
        self.borrowed.remove_all(&roster.held);
        if is_over && self.borrowed.is_empty() {
            let knows = |addr: &Addr| roster.entries.get(addr).is_none_or(|entry| entry.state.is_lending);
            self.told
                .extract_if(.., knows)
                .for_each(|addr| roster.command(addr, Command::Lend(false), lines));
        }
    }
}
