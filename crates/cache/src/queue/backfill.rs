//! How much room later loads may take without making a queued one wait any longer. No I/O.
//!
//! A lease ends whole, and usually frees more than the load lacks. What is over is of no use to it, whichever end.

/// In one tier. `available` is free or evictable, `obstacles` are the copies that are neither, and `queued` is what
/// each waiting load needs, in their order.
pub(crate) fn spare_bytes(available: u64, mut obstacles: Vec<u64>, queued: impl Iterator<Item = u64>) -> u64 {
    let (mut needed, mut spare) = (0, u64::MAX);
    for need in queued {
        needed += need;
        obstacles.sort_unstable();
        // The copies that are smaller than this one are not enough, even together. So at least this much will come free.
        let mut freed = 0;
        let least_freed = obstacles.iter().find(|&&it| {
            freed += it;
            available + freed >= needed
        });
        let least_freed = least_freed.filter(|_| available < needed).unwrap_or(&0);
        spare = spare.min((available + least_freed).saturating_sub(needed));
        obstacles.push(need);
    }
    spare
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    #[test]
    fn what_a_lease_frees_beyond_the_need_is_spare() {
        assert_eq!(spare_bytes(40, vec![60], [60].into_iter()), 40);
        assert_eq!(spare_bytes(38, vec![60, 2], [60].into_iter()), 38);
        assert_eq!(spare_bytes(30, vec![30, 40], [65].into_iter()), 5);
        assert_eq!(spare_bytes(50, vec![50], [100].into_iter()), 0);
    }

    proptest! {
        #[test]
        fn whichever_leases_end_a_load_that_would_have_got_in_still_does(
            available in 0..50u64,
            obstacles in vec(1..50u64, 0..6),
            queued in vec(1..100u64, 1..4),
        ) {
            let spare = spare_bytes(available, obstacles.clone(), queued.iter().copied());
            for turn in 0..queued.len() {
                // Those ahead of it have got in, and may have ended too.
                let (leases, needed) = ([&obstacles[..], &queued[..turn]].concat(), queued[..=turn].iter().sum::<u64>());
                for ended in 0..1 << leases.len() {
                    let freed: u64 = leases.iter().enumerate().filter(|it| ended >> it.0 & 1 == 1).map(|it| it.1).sum();
                    prop_assert!(available + freed < needed || available + freed >= needed + spare);
                }
            }
        }
    }
}
