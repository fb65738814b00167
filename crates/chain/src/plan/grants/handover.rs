//! Permits move between domains with every arrival, and the reads begun under the old ones go on.
//!
//! So a new permit waits until the version has a slot for it. The schedule deals those.

use std::collections::BTreeMap;

use chainload_model::ChunkSet;

use crate::{Addr, plan::roster::Roster, talk::Permit};

type Permits = BTreeMap<Addr, Permit>;

#[derive(Default)]
pub struct Handover {
    /// In force.
    permits: Permits,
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
    /// Returns the permits that are in force: `dealt`, unless some or all of that has to wait.
    pub fn settle(&mut self, dealt: Permits, slots: u32, roster: &Roster) -> Permits {
        self.leaving.retain(|it| it.is_reading(roster));
        let (before, earlier, whole) = (self.permits.clone(), self.leaving.len(), total(&dealt));
        let can_stay = total(&before) <= whole && total(&before) + self.leaving() <= slots;
        self.permits = self.fit(dealt, slots, roster);
        self.is_short = total(&self.permits) < whole;
        // Slots are about to come free, so no reader need stop before its successor can begin.
        if self.is_short && can_stay && earlier > 0 && self.leaving.len() > earlier {
            self.leaving.truncate(earlier);
            self.permits = before;
        }
        self.free = slots.saturating_sub(self.reading(roster));
        self.permits.clone()
    }

    /// Withdraws the permits that were not `dealt` again, and returns as many of those that were as have slots.
    fn fit(&mut self, mut dealt: Permits, slots: u32, roster: &Roster) -> Permits {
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
        // A domain that storage fails may need new readers to finish its grant, and those that have failed read no more.
        let is_failing = roster.present().any(|it| it.state.blame.by_any || it.state.storage_failures > 0);
        self.leaving.retain(|it| !is_failing && it.is_reading(roster));
        let mut free = if is_failing { u32::MAX } else { slots.saturating_sub(self.reading(roster)) };
        let mut take = |wanted: u32| {
            let taken = wanted.min(free);
            free -= taken;
            taken
        };
        for (domain, new) in &mut dealt {
            let kept = self.permits.get(domain).unwrap_or(&none);
            new.heads = kept.heads + take(new.heads - kept.heads);
            new.lenders.retain(|lender| kept.lenders.contains(lender) || take(1) > 0);
        }
        dealt.retain(|_, it| it.heads > 0);
        dealt
    }

    /// Whether permits must be settled again, since there are slots for more of them, or for fewer.
    pub fn poll(&mut self, slots: u32, roster: &Roster) -> bool {
        self.leaving.retain(|it| it.is_reading(roster));
        let is_over = total(&self.permits) + self.leaving() > slots;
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

fn total(permits: &Permits) -> u32 {
    permits.values().map(count).sum()
}
