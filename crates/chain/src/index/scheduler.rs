//! Sharing the storage budget among the versions that this agent plans for the fleet.
//!
//! Each has one reader, so that none starves. The rest go where they start the most servers, as far as they can be used.
//!
//! Versions with only a few chunks left count for at most a quarter of the readers. They mostly wait for their plans, and
//! hundreds of adapters would leave every model one reader.

use std::collections::{BTreeMap, BinaryHeap};

use chainload_model::Digest;

use crate::{Budget, Demand};

#[derive(Default)]
pub struct Scheduler {
    /// Each with the share that it was last told.
    demands: BTreeMap<Digest, (Demand, Option<Budget>)>,
    is_dirty: bool,
}

impl Scheduler {
    pub fn set_demand(&mut self, version: Digest, demand: Option<Demand>) {
        let told = self.demands.remove(&version).and_then(|(_, told)| told);
        self.demands.extend(demand.map(|demand| (version, (demand, told))));
        self.is_dirty = true;
    }

    pub fn is_idle(&self) -> bool {
        self.demands.is_empty()
    }

    /// Returns the shares that have changed, and adds what that took to `work`.
    pub fn poll(&mut self, whole: Budget, work: &mut usize) -> Vec<(Digest, Budget)> {
        if !std::mem::take(&mut self.is_dirty) {
            return Vec::new();
        }
        *work += self.demands.len();
        let shares = share(whole, &Vec::from_iter(self.demands.values().map(|&(demand, _)| demand)));
        let all = self.demands.iter_mut().zip(shares);
        all.filter_map(|((&version, (_, told)), new)| {
            (told.replace(new) != Some(new)).then_some((version, new))
        })
        .collect()
    }
}

fn share(whole: Budget, demands: &[Demand]) -> Vec<Budget> {
    let (count, mut readers) = (demands.len() as u32, vec![1; demands.len()]);
    // The square lets the most wanted end first, which costs the others nothing once they have. In plain proportion all end late.
    let claim = |at: usize, has: u32| {
        let Demand { loaders, readers, .. } = demands[at];
        // A third of the readers fill most links. More gain its own servers less than they cost the rest.
        let discount = if has >= whole.readers.div_ceil(3) { 16 } else { 1 };
        (has < readers).then(|| ((u128::from(loaders).pow(2) << 32) / discount / u128::from(has + 1), at))
    };
    let mut claims: BinaryHeap<_> = (0..demands.len()).filter_map(|at| claim(at, 1)).collect();
    let mut used = count;
    let brief = demands.iter().filter(|it| it.is_brief).count() as u32;
    let uncounted = brief.saturating_sub(whole.readers.div_ceil(4));
    while used < whole.readers + uncounted
        && let Some((_, at)) = claims.pop()
    {
        if used >= whole.readers && demands[at].is_brief {
            continue;
        }
        (readers[at], used) = (readers[at] + 1, used + 1);
        claims.extend(claim(at, readers[at]));
    }
    // Half of a cap is shared equally, so that a lone load beside a mass restart still gets on.
    let rate = |total: u64, readers: u32| {
        let [total, readers, count, used] =
            [total, readers.into(), count.into(), used.into()].map(u128::from);
        ((total / count + total * readers / used) / 2) as u64
    };
    // What nobody can use yet is there for whoever comes.
    let spare = whole.readers.saturating_sub(used) / count.max(1);
    let budget = |readers| Budget {
        readers: readers + spare,
        bytes_per_second: whole.bytes_per_second.map(|it| rate(it, readers)),
    };
    readers.into_iter().map(budget).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn readers(loaders: &[u32], adapters: usize) -> Vec<u32> {
        let models = loaders.iter().map(|&loaders| Demand { loaders, readers: 32, is_brief: false });
        let all = models.chain(vec![Demand { loaders: 5, readers: 1, is_brief: true }; adapters]);
        let shares = share(Budget { readers: 32, bytes_per_second: None }, &Vec::from_iter(all));
        shares.iter().take(loaders.len()).map(|it| it.readers).collect()
    }

    #[test]
    fn adapters_take_at_most_a_quarter_of_the_readers_from_a_model() {
        assert_eq!([0, 5, 8, 30, 500].map(|adapters| readers(&[600], adapters)[0]), [32, 27, 24, 24, 24]);
    }

    #[test]
    fn the_most_wanted_leaves_room_for_other_popular_models_but_not_for_lone_loads() {
        assert_eq!(readers(&[600, 300, 200], 0), [11, 11, 10]);
        assert_eq!(readers(&[400, 1, 1], 0), [30, 1, 1]);
    }

    #[test]
    fn shares_keep_to_the_budget_leave_nobody_out_and_favour_the_most_wanted() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let (rate, count) = (rng.u64(1000..), rng.u32(1..40));
            let whole = Budget { readers: rng.u32(1..100), bytes_per_second: Some(rate) };
            let demands = Vec::from_iter((0..count).map(|_| Demand {
                loaders: rng.u32(0..50),
                readers: rng.u32(0..20),
                is_brief: count <= whole.readers / 4 && rng.bool(),
            }));
            let shares = share(whole, &demands);
            assert!(count > 1 || shares == [whole]);
            assert!(shares.iter().map(|it| it.readers).sum::<u32>() <= whole.readers.max(count));
            assert!(shares.iter().filter_map(|it| it.bytes_per_second).sum::<u64>() <= rate);
            let all = || demands.iter().zip(&shares);
            let usable: u32 = all().map(|(demand, share)| share.readers.min(demand.readers.max(1))).sum();
            for (demand, share) in all() {
                assert!(share.readers > 0 && share.bytes_per_second >= Some(rate / u64::from(count) / 2));
                if share.readers < demand.readers {
                    assert!(usable >= whole.readers, "readers are left unused");
                    assert!(
                        all()
                            .all(|(other, its)| other.loaders >= demand.loaders
                                || its.readers <= share.readers)
                    );
                }
            }
        }
    }
}
