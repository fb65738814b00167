//! Spreading the manifest. Each holder serves one seeker at a time, so holders double each round.

use std::collections::BTreeMap;

use crate::{Addr, Source, Time, timing::ANSWER};

#[derive(Default)]
pub struct Herald {
    errands: BTreeMap<Addr, Errand>,
}

struct Errand {
    source: Source,
    /// Then the seeker is sent elsewhere. Each further try may take longer.
    deadline: Time,
    tries: u32,
}

impl Herald {
    /// Pairs seekers with free holders, and up to `from_outside` of them with `outside`.
    /// Each seeker comes with whether it blames its storage, and those that do come last.
    pub fn poll(
        &mut self,
        seekers: &[(Addr, bool)],
        holders: &[Addr],
        (outside, from_outside): (Source, usize),
        now: Time,
    ) -> Vec<(Addr, Source)> {
        let is_of_use = |source, is_blamed: bool| match source {
            Source::Peer(_) => true,
            Source::Storage => !is_blamed,
            Source::Lender(_) => source == outside,
        };
        self.errands.retain(|addr, errand| {
            seekers.iter().any(|(seeker, is_blamed)| seeker == addr && is_of_use(errand.source, *is_blamed))
        });
        let mut sent = Vec::new();
        for &(seeker, is_blamed) in seekers {
            let last = self.errands.get(&seeker);
            if last.is_some_and(|errand| errand.deadline > now) {
                continue;
            }
            let users =
                |source| self.errands.values().filter(|e| e.source == source && e.deadline > now).count();
            let free =
                holders.iter().map(|&holder| Source::Peer(holder)).filter(|&source| users(source) == 0);
            let has_failed = |source| last.is_some_and(|errand| errand.source == source);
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
            let tries = last.map_or(1, |errand| errand.tries + 1);
            self.errands.insert(seeker, Errand { source, deadline: now + ANSWER * 2 * tries, tries });
            sent.push((seeker, source));
        }
        sent
    }
}
