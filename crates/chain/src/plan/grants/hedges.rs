//! A read of storage that is late is granted to a second domain too, within a budget.
//!
//! Promise 5 allows each domain one read of a chunk, and a hedge is an ordinary grant, which a domain that has read the
//! chunk declines. A read must have waited several times what whole chunks have lately taken some domain,
//! so a store that is slow for everyone is read once. A hedge adds only what the late read has brought, so the budget
//! pays for many where that is known to be little.

use std::collections::BTreeMap;

use chainload_model::{ChunkId, ChunkSet};

use super::{purse::Purse, table::GrantTable};
use crate::{
    Addr, Time, lot,
    timing::{BEAT, IDLE_BEAT, LATE_READ},
};

/// How many times quicker that domain must be.
const QUICKER: u32 = 4;
/// A node's first reads include its login and its handshakes, which on a busy machine take most of this.
const LEAST_WAIT: Time = crate::ms(1000);
/// The budget is one chunk in so many, and at least what one slow node begins, as head and lender, before its pace is known.
const BUDGET: (u32, u32) = (50, 4);
/// Several times what 32 heads of a bucket have late at once. A follower can name any number.
const MAX_LATE: usize = 1024;

#[derive(Default)]
pub struct Hedges {
    late: BTreeMap<ChunkId, Late>,
    /// By the late reader: how many of its reads have been hedged, and for how long those ran between them.
    spent: BTreeMap<Addr, (u32, Time)>,
    /// The most chunks a second that some domains' late readers get. The others' may get any number.
    pub slow: BTreeMap<Addr, f64>,
    /// Granted twice on purpose.
    pub granted: ChunkSet,
}

struct Late {
    reader: Addr,
    heard: Time,
    /// Who was last granted it besides, and when.
    hedged: Option<(Addr, Time)>,
}

/// A domain that may read storage.
pub struct Taker<'a> {
    pub addr: Addr,
    /// What a whole chunk takes it.
    pub pace: Time,
    pub declined: &'a ChunkSet,
}

impl Hedges {
    pub fn handle_late(&mut self, reader: Addr, chunks: &ChunkSet, now: Time) {
        for chunk in chunks.iter().take(MAX_LATE.saturating_sub(self.late.len())) {
            self.late.insert(chunk, Late { reader, heard: now, hedged: None });
        }
    }

    pub fn is_idle(&self) -> bool {
        self.late.is_empty()
    }

    /// Grants what is due, of a version of `count` chunks, and returns that.
    pub fn poll(
        &mut self,
        takers: &[Taker],
        (count, held): (u32, &ChunkSet),
        grants: &mut GrantTable,
        purse: &mut Purse,
        now: Time,
    ) -> BTreeMap<Addr, ChunkSet> {
        self.late.retain(|&chunk, late| !held.contains(chunk) && grants.is_granted(late.reader, chunk));
        let whole = (count / BUDGET.0).max(BUDGET.1);
        // A late read costs most when there is nothing else left to read, so half is kept for then.
        let budget = if grants.pool.is_empty() { whole } else { whole / 2 };
        let quickest = takers.iter().map(|it| it.pace).min().unwrap_or(Time::MAX);
        let mut hedges = BTreeMap::<Addr, ChunkSet>::new();
        for (&chunk, late) in &mut self.late {
            let waited = now - late.heard + LATE_READ;
            // The late read is stopped once the chunk has come round, which takes about a second.
            let (reads, ran) = self.spent.get(&late.reader).copied().unwrap_or_default();
            let then = (reads + 1, ran + waited + IDLE_BEAT);
            let cost = |reader, (reads, ran): (u32, Time)| {
                self.slow.get(&reader).map_or(f64::MAX, |rate| rate * ran.as_secs_f64()).min(reads.into())
            };
            let others = self.spent.iter().filter(|(reader, _)| **reader != late.reader);
            let fits = || {
                let price = cost(late.reader, then);
                price == 0.0
                    || price + others.map(|(&reader, &it)| cost(reader, it)).sum::<f64>() <= budget.into()
            };
            // One that was declined or stolen has cost nothing, and is offered again.
            let is_open = match late.hedged {
                Some((taker, at)) => !grants.is_granted(taker, chunk) && at + BEAT < now,
                None => waited >= LEAST_WAIT && fits(),
            };
            let is_fit = |it: &&Taker| {
                it.pace < waited && !it.declined.contains(chunk) && grants.would_read(it.addr, chunk)
            };
            let fit = takers.iter().take_while(|_| is_open && quickest < waited / QUICKER).filter(is_fit);
            if let Some(taker) = fit.min_by_key(|it| lot(it.addr, chunk.into()))
                && !purse.buy([chunk].into_iter().collect(), &grants.first).is_empty()
            {
                if late.hedged.replace((taker.addr, now)).is_none() {
                    self.spent.insert(late.reader, then);
                }
                grants.grant_too(taker.addr, chunk);
                self.granted.insert(chunk);
                hedges.entry(taker.addr).or_default().insert(chunk);
            }
        }
        hedges
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ms;

    #[test]
    fn hedges_keep_to_the_budget_and_go_only_to_quicker_domains_that_have_not_read_the_chunk() {
        let (mut rng, none) = (fastrand::Rng::with_seed(1), ChunkSet::default());
        let addr = |host: u8| Addr::from(([10, 0, 0, host], 1));
        for _ in 0..500 {
            let count = rng.u32(1..3000);
            let mut some = |share: f64| ChunkSet::from_iter((0..count).filter(|_| rng.f64() < share));
            let (late, declined) = (some(0.04), some(0.5));
            let takers = Vec::from_iter((0..rng.u8(1..5)).map(|host| Taker {
                addr: addr(host),
                pace: ms(rng.u64(1..4000)),
                declined: &declined,
            }));
            let (mut hedges, mut grants, mut hedged) =
                (Hedges::default(), GrantTable::default(), none.clone());
            grants.adopt(addr(0), late.clone());
            grants.pool.insert(count);
            takers[1..].iter().for_each(|it| grants.adopt(it.addr, none.clone()));
            hedges.handle_late(addr(0), &late, Time::ZERO);
            let budget = u64::from(count / 50).max(4);
            let quickest = takers.iter().map(|it| it.pace).min().unwrap();
            for beat in 0..=30 {
                if beat == 20 {
                    assert!(hedged.len() <= budget / 2);
                    grants.pool.clear();
                }
                for (to, chunks) in
                    hedges.poll(&takers, (count, &none), &mut grants, &mut Purse::default(), BEAT * beat)
                {
                    assert!(takers[1..].iter().any(|it| it.addr == to && it.pace < BEAT * beat + LATE_READ));
                    assert!(chunks.is_subset(&late.without(&declined).without(&hedged)));
                    assert!(quickest * 4 < BEAT * beat + LATE_READ);
                    hedged.add_all(&chunks);
                }
            }
            let is_anyone_quick = takers.len() > 1 && quickest < ms(2000);
            assert_eq!(
                hedged.len(),
                if is_anyone_quick { late.without(&declined).len().min(budget) } else { 0 }
            );
        }
    }
}
