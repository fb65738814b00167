//! Spreading the manifest. Each holder serves one fetcher at a time, so holders double each round.

use std::collections::BTreeMap;

use crate::{Addr, Source, Time, timing::ANSWER};

#[derive(Default)]
pub struct ManifestScheduler {
    assignments: BTreeMap<Addr, Assignment>,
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
        let is_of_use = |source, is_blamed: bool| match source {
            Source::Peer(holder) => source == outside || holders.contains(&holder),
            Source::Storage => !is_blamed,
            Source::Lender(_) => source == outside,
        };
        self.assignments.retain(|addr, assignment| {
            fetchers
                .iter()
                .any(|(fetcher, is_blamed)| fetcher == addr && is_of_use(assignment.source, *is_blamed))
        });
        let mut sent = Vec::new();
        for &(fetcher, is_blamed) in fetchers {
            let last = self.assignments.get(&fetcher);
            if last.is_some_and(|assignment| assignment.deadline > now) {
                continue;
            }
            let users =
                |source| self.assignments.values().filter(|e| e.source == source && e.deadline > now).count();
            let free =
                holders.iter().map(|&holder| Source::Peer(holder)).filter(|&source| users(source) == 0);
            let has_failed = |source| last.is_some_and(|assignment| assignment.source == source);
            let holder = free.min_by_key(|&source| has_failed(source));
            // Once anyone has it, chunks are flowing, and the way outside is the more crowded.
            let places = if last.is_some() {
                from_outside.max(1)
            } else {
                from_outside * usize::from(holders.is_empty())
            };
            let outside =
                Some(outside).filter(|&source| is_of_use(source, is_blamed) && users(source) < places);
            let Some(source) = holder.into_iter().chain(outside).min_by_key(|&source| has_failed(source))
            else {
                break;
            };
            let tries = last.map_or(1, |assignment| assignment.tries + 1);
            self.assignments
                .insert(fetcher, Assignment { source, deadline: now + ANSWER * 2 * tries, tries });
            sent.push((fetcher, source));
        }
        sent
    }
}
