//! Spreading the manifest. Each holder serves one seeker at a time, so holders double each round.

use std::collections::BTreeMap;

use crate::{Addr, Source, Time, ms};

/// Then the seeker is sent elsewhere, and each further try may take this much longer.
const DEADLINE: Time = ms(1500);

#[derive(Default)]
pub struct Herald {
    errands: BTreeMap<Addr, Errand>,
}

struct Errand {
    source: Source,
    deadline: Time,
    tries: u32,
}

impl Herald {
    /// Pairs seekers with free holders, and up to `from_outside` of them with `outside`.
    pub fn poll(
        &mut self,
        seekers: &[Addr],
        holders: &[Addr],
        (outside, from_outside): (Source, usize),
        now: Time,
    ) -> Vec<(Addr, Source)> {
        self.errands.retain(|seeker, _| seekers.contains(seeker));
        let mut sent = Vec::new();
        for &seeker in seekers {
            let last = self.errands.get(&seeker);
            if last.is_some_and(|errand| errand.deadline > now) {
                continue;
            }
            let users =
                |source| self.errands.values().filter(|e| e.source == source && e.deadline > now).count();
            let free =
                holders.iter().map(|&holder| Source::Peer(holder)).filter(|&source| users(source) == 0);
            let untried = free.min_by_key(|&source| last.is_some_and(|errand| errand.source == source));
            // Once anyone has it, chunks are flowing, and the way outside is the more crowded.
            let may_go_outside = (holders.is_empty() || last.is_some()) && users(outside) < from_outside;
            let Some(source) = untried.or(may_go_outside.then_some(outside)) else { break };
            let tries = last.map_or(1, |errand| errand.tries + 1);
            self.errands.insert(seeker, Errand { source, deadline: now + DEADLINE * tries, tries });
            sent.push((seeker, source));
        }
        sent
    }
}
