//! Whatever is asked, the budget holds, and every version gets its turn.

use std::time::Duration;

use chainload_abilities::known_bug;
use chainload_schedule::{Budget, Demand, Schedule};
use fastrand::Rng;

const STEP: Duration = Duration::from_millis(500);

fn draw(rng: &mut Rng) -> Demand {
    let (servers, left_bytes, readers) = (rng.u32(0..50), rng.u64(1..1 << 40), rng.u32(0..40));
    Demand { servers, left_bytes, readers, is_brief: rng.u8(..3) == 0, ..Demand::default() }
}

fn review(schedule: &mut Schedule<usize>, whole: Budget, shares: &mut [Budget], now: Duration) {
    schedule.review(whole, now).into_iter().for_each(|(at, share)| shares[at] = share);
}

fn readers_of(budget: u32, demands: &[Demand]) -> Vec<u32> {
    let mut schedule = Schedule::default();
    demands.iter().enumerate().for_each(|(at, &it)| schedule.set_demand(at, Some(it), Duration::ZERO));
    let shares = schedule.review(Budget { readers: budget, bytes_per_second: None }, Duration::ZERO);
    shares.iter().map(|(_, share)| share.readers).collect()
}

#[test]
fn shares_keep_to_the_budget_and_use_all_of_it() {
    let mut rng = Rng::with_seed(1);
    for _ in 0..300 {
        let (budget, rate, count) = (rng.u32(1..40), rng.u64(1000..), rng.usize(1..60));
        let whole = Budget { readers: budget, bytes_per_second: Some(rate) };
        let mut demands = Vec::from_iter((0..count).map(|_| draw(&mut rng)));
        let (mut schedule, mut shares) = (Schedule::default(), vec![whole; count]);
        for step in 0..(count as u32 * 12).max(16) {
            // One that has waited 8 s has a turn beyond the budget.
            let may_exceed = step >= 16 && count > budget as usize;
            demands.iter().enumerate().for_each(|(at, &it)| schedule.set_demand(at, Some(it), STEP * step));
            review(&mut schedule, whole, &mut shares, STEP * step);
            let of = |is_brief| shares.iter().zip(&demands).filter(move |it| it.1.is_brief == is_brief);
            let sum = |is_brief| of(is_brief).map(|it| it.0.readers).sum::<u32>();
            assert!(count > 1 || shares == [whole]);
            assert!(may_exceed || (sum(false) <= budget && sum(false) + sum(true) < budget * 2));
            assert!(shares.iter().filter_map(|it| it.bytes_per_second).sum::<u64>() <= rate);
            if shares.iter().zip(&demands).any(|(share, demand)| share.readers < demand.readers) {
                let usable = shares.iter().zip(&demands).map(|(it, of)| it.readers.min(of.readers.max(1)));
                let is_reading = demands.iter().any(|it| it.reading > 0);
                assert!(is_reading || usable.sum::<u32>() >= budget, "readers are left unused");
            }
            for (demand, share) in demands.iter_mut().zip(&shares) {
                demand.reading = share.readers.max(demand.reading * rng.u32(..2));
            }
            assert!(may_exceed || demands.iter().filter(|it| it.reading > 0).count() as u32 <= budget * 2);
        }
    }
}

#[test]
fn no_version_waits_over_eight_seconds_though_every_read_hangs() {
    let mut rng = Rng::with_seed(1);
    for _ in 0..100 {
        let (whole, count) = (Budget { readers: rng.u32(1..40), bytes_per_second: None }, rng.usize(1..100));
        let mut demands = Vec::from_iter((0..count).map(|_| draw(&mut rng)));
        let (mut schedule, mut shares, mut last_read) =
            (Schedule::default(), vec![whole; count], vec![0; count]);
        for step in 0..80 {
            demands.iter().enumerate().for_each(|(at, &it)| schedule.set_demand(at, Some(it), STEP * step));
            review(&mut schedule, whole, &mut shares, STEP * step);
            for at in (0..count).filter(|&at| shares[at].readers > 0) {
                (demands[at].reading, last_read[at]) = (1, step);
            }
            assert!(last_read.iter().all(|&last| step - last <= 16), "one has had no turn");
        }
    }
}

/// The share of a version that comes 10 s after six others, which are smaller and have read nothing.
fn share_beside_hung_versions(bytes_per_second: Option<u64>) -> Budget {
    let whole = Budget { readers: 32, bytes_per_second };
    let hung = Demand { servers: 3, left_bytes: 1 << 30, readers: 6, reading: 6, ..Demand::default() };
    let sound = Demand { servers: 1, left_bytes: 1 << 31, reading: 0, ..hung };
    let (mut schedule, mut shares) = (Schedule::default(), [whole; 7]);
    (0..6).for_each(|at| schedule.set_demand(at, Some(hung), Duration::ZERO));
    (0..20).for_each(|step| review(&mut schedule, whole, &mut shares, STEP * step));
    schedule.set_demand(6, Some(sound), STEP * 20);
    review(&mut schedule, whole, &mut shares, STEP * 20);
    assert!(shares.iter().all(|it| it.readers > 0));
    shares[6]
}

#[test]
fn versions_that_read_nothing_leave_the_readers_to_one_that_can() {
    assert_eq!(share_beside_hung_versions(None).readers, 6);
}

#[test]
fn versions_that_read_nothing_leave_the_cap_to_one_that_can() {
    let rate = share_beside_hung_versions(Some(1000)).bytes_per_second;
    known_bug("P25", "held back", || assert!(rate >= Some(500), "held back to {rate:?}"));
}

#[test]
fn adapters_take_at_most_a_quarter_of_the_readers_from_a_model() {
    let model = Demand { servers: 600, left_bytes: 1 << 39, readers: 600, ..Demand::default() };
    let adapter = Demand { servers: 5, left_bytes: 1 << 27, readers: 1, is_brief: true, ..model };
    let beside = |count| readers_of(32, &[vec![model], vec![adapter; count]].concat())[0];
    assert_eq!([0, 1, 8, 30, 500].map(beside), [32, 31, 24, 24, 24]);
}

#[test]
fn what_was_read_beyond_the_cap_is_paid_for_before_another_version_begins() {
    let whole = Budget { readers: 32, bytes_per_second: Some(1000) };
    let demand = Demand { servers: 1, left_bytes: 20_000, readers: 1, ..Demand::default() };
    let (mut schedule, mut shares) = (Schedule::default(), [whole; 2]);
    schedule.set_demand(0, Some(demand), Duration::ZERO);
    review(&mut schedule, whole, &mut shares, Duration::ZERO);
    schedule.set_demand(0, Some(Demand { left_bytes: 0, read_bytes: 20_000, ..demand }), Duration::ZERO);
    schedule.set_demand(0, None, Duration::ZERO);
    assert!(!schedule.is_idle());
    schedule.set_demand(1, Some(demand), Duration::ZERO);
    let begins = (0..100).map(|step| STEP * step).find(|&now| {
        review(&mut schedule, whole, &mut shares, now);
        shares[1].readers > 0
    });
    assert_eq!(begins, Some(Duration::from_secs(19)));
}
