//! Permits move between domains with every arrival, and the reads begun under the old ones go on.
//!
//! So permits stay where they are if a move would leave more than a whole budget of such readers behind.
//! Those and the permitted then make at most twice the budget, unless storage is failing someone.

use std::collections::BTreeMap;

use chainload_model::ChunkSet;

use crate::{Addr, plan::roster::Roster, talk::Permit};

#[derive(Default)]
pub struct Handover {
    permits: BTreeMap<Addr, Permit>,
    leaving: Vec<Leaving>,
    is_put_off: bool,
}

/// Readers that a domain has lost, and that may be at work until it is done with the grant that it had then.
struct Leaving {
    domain: Addr,
    readers: u32,
    grant: ChunkSet,
}

impl Handover {
    /// Returns the permits that are in force: `dealt`, unless that has to wait.
    pub fn settle(
        &mut self,
        dealt: BTreeMap<Addr, Permit>,
        budget: u32,
        roster: &Roster,
    ) -> BTreeMap<Addr, Permit> {
        self.poll(roster);
        let (none, earlier) = (Permit::default(), self.leaving.len());
        for (&domain, old) in &self.permits {
            let new = dealt.get(&domain).unwrap_or(&none);
            let lenders = old.lenders.iter().filter(|lender| !new.lenders.contains(lender)).count();
            let readers = old.heads.saturating_sub(new.heads) + lenders as u32;
            let lost =
                (readers > 0).then(|| Leaving { domain, readers, grant: roster.grants.granted_to(domain) });
            self.leaving.extend(lost.filter(|it| it.is_reading(roster)));
        }
        let readers: u32 = self.leaving.iter().map(|it| it.readers).sum();
        // A domain that storage fails may need the move to finish its grant.
        let is_failing = roster.present().any(|it| it.state.blame.by_any || it.state.storage_failures > 0);
        let count = |all: &BTreeMap<Addr, Permit>| {
            all.values().map(|it| it.heads as usize + it.lenders.len()).sum::<usize>()
        };
        // Another version is waiting for those that we give up.
        let is_shrinking = count(&self.permits) > budget as usize;
        self.is_put_off =
            !is_failing && !is_shrinking && earlier > 0 && self.leaving.len() > earlier && readers > budget;
        if self.is_put_off {
            self.leaving.truncate(earlier);
        } else {
            self.permits = dealt;
        }
        self.permits.clone()
    }

    /// Whether a move that was put off should be tried again.
    pub fn poll(&mut self, roster: &Roster) -> bool {
        self.leaving.retain(|it| it.is_reading(roster));
        self.is_put_off
    }
}

impl Leaving {
    /// A domain that is slow or silent is not waited for.
    fn is_reading(&self, roster: &Roster) -> bool {
        roster.entries.get(&self.domain).is_some_and(|entry| entry.is_able())
            && !roster.grants.granted_to(self.domain).is_disjoint(&self.grant)
    }
}
