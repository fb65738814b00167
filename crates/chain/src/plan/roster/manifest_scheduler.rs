//! Spreading the manifest. Each holder serves one fetcher at a time, so holders double each round.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::{Addr, Source, Time, timing::ANSWER};

#[derive(Default)]
pub struct ManifestScheduler {
    assignments: BTreeMap<Addr, Assignment>,
    /// Fetchers take turns at lenders, since one may have named the version wrongly.
    borrowed: usize,
}

struct Assignment {
    source: Source,
    /// Then the fetcher is sent elsewhere. Each further try may take longer.
    deadline: Time,
    tries: u32,
}

impl ManifestScheduler {
    /// Pairs fetchers with free holders, and up to `from_outside` of them with `outside`.
    /// Each fetcher comes with whether it blames its storage, and those that do come last.
    pub fn poll(
        &mut self,
        fetchers: &[(Addr, bool)],
        holders: &[Addr],
        (outside, from_outside): (Source, usize),
        now: Time,
    ) -> Vec<(Addr, Source)> {
        // One peer can be thousands of each, so nothing here may search a list.
        let (holding, blames) = (BTreeSet::from_iter(holders), BTreeMap::from_iter(fetchers.iter().copied()));
        let is_of_use = |source, is_blamed: bool| match source {
            Source::Peer(holder) => source == outside || holding.contains(&holder),
            Source::Storage => !is_blamed,
            Source::Lender(_) => source == outside,
        };
        self.assignments.retain(|addr, assignment| {
            blames.get(addr).is_some_and(|&is_blamed| is_of_use(assignment.source, is_blamed))
        });
        let busy =
            Vec::from_iter(self.assignments.values().filter(|it| it.deadline > now).map(|it| it.source));
        let mut outside_users = busy.iter().filter(|&&source| source == outside).count();
        let mut taken = BTreeSet::from_iter(busy);
        let mut free: VecDeque<_> = holders
            .iter()
            .map(|&holder| Source::Peer(holder))
            .filter(|&source| taken.insert(source))
            .collect();
        let mut sent = Vec::new();
        let first = if let Source::Lender(_) = outside { self.borrowed % fetchers.len().max(1) } else { 0 };
        for &(fetcher, is_blamed) in fetchers[first..].iter().chain(&fetchers[..first]) {
            let last = self.assignments.get(&fetcher);
            if last.is_some_and(|assignment| assignment.deadline > now) {
                continue;
            }
            let has_failed = |source| last.is_some_and(|assignment| assignment.source == source);
            let holder = free.iter().copied().take(2).min_by_key(|&source| has_failed(source));
            // Once anyone has it, chunks are flowing, and the way outside is the more crowded.
            let places = if last.is_some() {
                from_outside.max(1)
            } else {
                from_outside * usize::from(holders.is_empty())
            };
            let way_out =
                Some(outside).filter(|&source| is_of_use(source, is_blamed) && outside_users < places);
            let Some(source) = holder.into_iter().chain(way_out).min_by_key(|&source| has_failed(source))
            else {
                break;
            };
            outside_users += usize::from(source == outside);
            self.borrowed += usize::from(matches!(source, Source::Lender(_)));
            if Some(source) == holder {
                free.remove(usize::from(free[0] != source));
            }
            let tries = last.map_or(1, |assignment| assignment.tries + 1);
            self.assignments
                .insert(fetcher, Assignment { source, deadline: now + ANSWER * 2 * tries, tries });
            sent.push((fetcher, source));
        }
        sent
    }
}
