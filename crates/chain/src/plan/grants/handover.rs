//! Permits move between domains with every arrival, and the reads begun under the old ones go on.
//!
//! So a permit is withdrawn at once, and a new one waits until the version has a slot for it. The schedule deals those.

use std::collections::BTreeMap;

use chainload_model::ChunkSet;

use crate::{Addr, plan::roster::Roster, talk::Permit};

#[derive(Default)]
pub struct Handover {
    /// In force.
    permits: BTreeMap<Addr, Permit>,
    leaving: Vec<Leaving>,
    /// Some that were dealt are not in force.
    is_short: bool,
    /// The slots that were not at work when permits were last settled.
    free: u32,
}

/// Readers that a domain has lost, and that may be at work until it is done with the grant that it had then.
struct Leaving {
    domain: Addr,
    readers: u32,
    grant: ChunkSet,
}

impl Handover {
    /// Returns those of the `dealt` permits that are in force.
    pub fn settle(
        &mut self,
        mut dealt: BTreeMap<Addr, Permit>,
        slots: u32,
        roster: &Roster,
    ) -> BTreeMap<Addr, Permit> {
        // Readers that are at work have their slots already.
        self.permits.retain(|&domain, _| roster.grants.is_reading(domain));
        let none = Permit::default();
        for (&domain, kept) in &mut self.permits {
            let (new, before) = (dealt.get(&domain).unwrap_or(&none), count(kept));
            kept.heads = kept.heads.min(new.heads);
            kept.lenders.retain(|lender| new.lenders.contains(lender));
            let lost = Some(before - count(kept)).filter(|&it| it > 0);
            let grant = || roster.grants.granted_to(domain);
            self.leaving.extend(lost.map(|readers| Leaving { domain, readers, grant: grant() }));
        }
        self.leaving.retain(|it| it.is_reading(roster));
        // A domain that storage fails may need new readers to finish its grant.
        let is_failing = roster.present().any(|it| it.state.blame.by_any || it.state.storage_failures > 0);
        let mut free = if is_failing { u32::MAX } else { slots.saturating_sub(self.reading(roster)) };
        let mut take = |wanted: u32| {
            let taken = wanted.min(free);
            free -= taken;
            taken
        };
        let whole: u32 = dealt.values().map(count).sum();
        for (domain, new) in &mut dealt {
            let kept = self.permits.get(domain).unwrap_or(&none);
            new.heads = kept.heads + take(new.heads - kept.heads);
            new.lenders.retain(|lender| kept.lenders.contains(lender) || take(1) > 0);
        }
        dealt.retain(|_, it| it.heads > 0);
        self.is_short = dealt.values().map(count).sum::<u32>() < whole;
        self.permits.clone_from(&dealt);
        self.free = slots.saturating_sub(self.reading(roster));
        dealt
    }

    /// Whether permits must be settled again, since there are slots for more of them, or for fewer.
    pub fn poll(&mut self, slots: u32, roster: &Roster) -> bool {
        self.leaving.retain(|it| it.is_reading(roster));
        let is_over = self.permits.values().map(count).sum::<u32>() + self.leaving() > slots;
        (self.is_short || is_over) && self.free != slots.saturating_sub(self.reading(roster))
    }

    /// The most nodes that may be at work on grants, with or without a permit.
    pub fn reading(&self, roster: &Roster) -> u32 {
        let at_work = self.permits.iter().filter(|(domain, _)| roster.grants.is_reading(**domain));
        at_work.map(|(_, permit)| count(permit)).sum::<u32>() + self.leaving()
    }

    pub fn leaving(&self) -> u32 {
        self.leaving.iter().map(|it| it.readers).sum()
    }
}

impl Leaving {
    /// A domain that is slow or silent is not waited for.
    fn is_reading(&self, roster: &Roster) -> bool {
        roster.entries.get(&self.domain).is_some_and(|entry| entry.is_able())
            && !roster.grants.granted_to(self.domain).is_disjoint(&self.grant)
    }
}

fn count(permit: &Permit) -> u32 {
    permit.heads + permit.lenders.len() as u32
}
