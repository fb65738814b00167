//! A read that has begun cannot be stolen, and its domain may not begin it again. But another domain may.
//!
//! So a domain's grant is no longer waited for once another has stood idle for twice as long as it would have needed
//! to read it. Storage that is slow for everyone is thus still read once, and no chunk is passed on a second time.

use std::collections::BTreeMap;

use chainload_model::ChunkSet;

use super::table::GrantTable;
use crate::{Addr, Time, timing::DEAD};

#[derive(Default)]
pub struct Stragglers {
    paces: BTreeMap<Addr, Pace>,
    polled: Time,
}

#[derive(Default)]
struct Pace {
    /// How many chunks it had read at the last poll, and how long it has spent holding a grant.
    read: u64,
    busy: Time,
    /// For how long it has read nothing of its grant, and the longest that a chunk has kept it waiting like that.
    quiet: Time,
    latency: Time,
    /// For how long it has been asking in vain, and has been the cause of that.
    idle: Time,
    awaited: Time,
}

impl Pace {
    fn time_for(&self, chunks: u64) -> Option<Time> {
        (self.read > 0).then(|| self.latency.max(self.busy.mul_f64(chunks as f64 / self.read as f64)))
    }
}

impl Stragglers {
    /// Forgoes what is overdue, and returns it. `barred` gives what a domain must not be granted, if it may read.
    pub fn poll(
        &mut self,
        grants: &mut GrantTable,
        barred: impl Fn(Addr) -> Option<ChunkSet>,
        now: Time,
    ) -> ChunkSet {
        let elapsed = now - std::mem::replace(&mut self.polled, now);
        let mut old = std::mem::take(&mut self.paces);
        for (addr, read, is_asking) in grants.progress() {
            let mut pace = old.remove(&addr).filter(|it| it.read <= read).unwrap_or_default();
            let is_reading = grants.is_reading(addr);
            if is_reading || read > pace.read {
                (pace.busy, pace.quiet) = (pace.busy + elapsed, pace.quiet + elapsed);
            }
            if read > pace.read {
                (pace.read, pace.latency) = (read, pace.latency.max(std::mem::take(&mut pace.quiet)));
            }
            pace.idle = if is_asking && !is_reading { pace.idle + elapsed } else { Time::ZERO };
            pace.awaited = if is_reading { pace.awaited + elapsed } else { Time::ZERO };
            self.paces.insert(addr, pace);
        }
        let mut overdue = ChunkSet::default();
        let idle = self.paces.iter().filter(|(_, pace)| pace.idle > DEAD);
        let thieves: Vec<_> = idle.filter_map(|(&addr, pace)| Some((pace, barred(addr)?))).collect();
        for (&victim, pace) in self.paces.iter().filter(|(_, it)| it.awaited > DEAD && !thieves.is_empty()) {
            let left = grants.granted_to(victim).without(&grants.forgone());
            // One that has read nothing yet is taken to be as quick as the quickest.
            let best = self.paces.values().filter_map(|it| it.time_for(left.len())).min();
            let is_late = |thief: &Pace| {
                let needs = thief.time_for(left.len()).or(best);
                needs.is_some_and(|needs| thief.idle.min(pace.awaited) > DEAD + needs * 2)
            };
            if let Some((_, barred)) =
                thieves.iter().find(|(it, barred)| is_late(it) && !left.is_subset(barred))
            {
                let mut chunks = left.without(barred);
                overdue.add_all(&chunks);
                chunks.add_all(&grants.forgone_by_each().remove(&victim).unwrap_or_default());
                grants.forgo(victim, &chunks);
            }
        }
        overdue
    }
}
