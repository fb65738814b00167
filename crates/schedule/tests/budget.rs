//! Whatever is asked, the budget holds, and every version gets its turn.

use std::time::Duration;

use chainload_schedule::{Demand, Readers, Schedule};
use fastrand::Rng;

const STEP: Duration = Duration::from_millis(500);

fn draw(rng: &mut Rng) -> Demand {
    let (servers, left_bytes, readers) = (rng.u32(0..50), rng.u64(1..1 << 40), rng.u32(0..40));
    Demand { servers, left_bytes, readers, is_brief: rng.u8(..3) == 0, ..Demand::default() }
}

fn review(schedule: &mut Schedule<usize>, whole: u32, shares: &mut [u32], now: Duration) {
    schedule.review(whole, now).into_iter().for_each(|(at, it)| shares[at] = it.share);
}

fn readers_of(budget: u32, demands: &[Demand]) -> Vec<u32> {
    let mut schedule = Schedule::default();
    demands.iter().enumerate().for_each(|(at, &it)| schedule.set_demand(at, Some(it), Duration::ZERO));
    let shares = schedule.review(budget, Duration::ZERO);
    shares.iter().map(|(_, it)| it.share).collect()
}

#[test]
fn shares_keep_to_the_budget_and_use_all_of_it() {
    let mut rng = Rng::with_seed(1);
    for _ in 0..300 {
        let (budget, count) = (rng.u32(1..40), rng.usize(1..60));
        let whole = budget;
        let mut demands = Vec::from_iter((0..count).map(|_| draw(&mut rng)));
        let (mut schedule, mut shares) = (Schedule::default(), vec![whole; count]);
        for step in 0..(count as u32 * 12).max(16) {
            // One that has waited 8 s has a turn beyond the budget.
            let may_exceed = step >= 16 && count > budget as usize;
            demands.iter().enumerate().for_each(|(at, &it)| schedule.set_demand(at, Some(it), STEP * step));
            review(&mut schedule, whole, &mut shares, STEP * step);
            let of = |is_brief| shares.iter().zip(&demands).filter(move |it| it.1.is_brief == is_brief);
            let sum = |is_brief| of(is_brief).map(|it| it.0).sum::<u32>();
            assert!(count > 1 || shares == [whole]);
            assert!(may_exceed || (sum(false) <= budget && sum(false) + sum(true) < budget * 2));
            if shares.iter().zip(&demands).any(|(&share, demand)| share < demand.readers) {
                let usable = shares.iter().zip(&demands).map(|(&it, of)| it.min(of.readers.max(1)));
                let is_reading = demands.iter().any(|it| it.reading > 0);
                assert!(is_reading || usable.sum::<u32>() >= budget, "readers are left unused");
            }
            for (demand, &share) in demands.iter_mut().zip(&shares) {
                demand.reading = share.max(demand.reading * rng.u32(..2));
            }
            assert!(may_exceed || demands.iter().filter(|it| it.reading > 0).count() as u32 <= budget * 2);
        }
    }
}

#[test]
fn readers_at_work_keep_to_twice_the_budget_however_permits_move() {
    let mut rng = Rng::with_seed(1);
    for _ in 0..300 {
        let (budget, count) = (rng.u32(1..40), rng.usize(1..60));
        let mut demands = Vec::from_iter((0..count).map(|_| draw(&mut rng)));
        let (mut schedule, mut given) = (Schedule::default(), vec![Readers::default(); count]);
        let mut had_turn = vec![0; count];
        for step in 0..80 {
            demands.iter().enumerate().for_each(|(at, &it)| schedule.set_demand(at, Some(it), STEP * step));
            schedule.review(budget, STEP * step).into_iter().for_each(|(at, it)| given[at] = it);
            // A turn that is owed goes beyond the budget.
            if had_turn.iter().any(|last| step - last >= 16) {
                assert!(count > budget as usize, "one of {count} has had no turn at {budget}");
                break;
            }
            assert!(given.iter().map(|it| it.slots).sum::<u32>() <= budget * 2);
            for ((demand, given), had_turn) in demands.iter_mut().zip(&given).zip(&mut had_turn) {
                assert!(given.slots >= demand.reading.max(given.share.min(1)));
                let kept = rng.u32(..=(demand.reading - demand.leaving).min(given.share));
                demand.leaving = rng.u32(..=demand.reading - kept);
                demand.reading = (demand.leaving + given.share).min(given.slots);
                demand.read_bytes += u64::from(demand.reading);
                *had_turn = if given.share > 0 { step + 1 } else { *had_turn };
            }
        }
    }
}

/// Versions come and go, with any demands, and order chunks of any size.
#[test]
fn any_number_of_versions_keep_to_the_cap_between_any_two_moments() {
    let mut rng = Rng::with_seed(1);
    for _ in 0..300 {
        let (budget, cap, count) = (rng.u32(1..40), rng.u64(1000..1 << 40), rng.usize(1..60));
        let mut demands = Vec::from_iter((0..count).map(|_| draw(&mut rng)));
        let (mut schedule, mut has_ordered) = (Schedule::default(), vec![false; count]);
        // What has been paid beyond the cap, since the moment that makes that most.
        let (mut ahead, mut all, largest) = (0, 0, cap * rng.u64(1..30) / 10);
        let steps = (count as u32 * 12).max(16);
        for now in (0..steps).map(|step| STEP * step) {
            let leaver = rng.usize(..count * 8);
            if let Some(has_ordered) = has_ordered.get_mut(leaver) {
                schedule.set_demand(leaver, None, now);
                *has_ordered = false;
            }
            demands.iter().enumerate().for_each(|(at, &it)| schedule.set_demand(at, Some(it), now));
            schedule.review(budget, now).into_iter().for_each(|(at, it)| demands[at].reading = it.share);
            for at in (0..count).filter(|&at| !std::mem::replace(&mut has_ordered[at], true)) {
                schedule.order(at, rng.u64(1..=largest), now);
            }
            for (at, bytes) in schedule.pay(cap as f64, now) {
                (has_ordered[at], ahead, all) = (false, ahead + bytes, all + bytes);
                demands[at].read_bytes += bytes * rng.u64(..2);
            }
            assert!(all as f64 <= cap as f64 * (now + STEP).as_secs_f64() + 1.0, "beyond the cap");
            assert!(ahead <= cap + largest, "{ahead} at once, under a cap of {cap}");
            ahead = ahead.saturating_sub(cap.div_ceil(2));
        }
    }
}

#[test]
fn what_is_drawn_at_once_after_an_outage_slows_the_bucket_but_never_stops_it() {
    let paid_after = |drawn_bytes| {
        let mut schedule = schedule_of(&[SOUND], STEP);
        schedule.set_demand(0, Some(Demand { drawn_bytes, ..SOUND }), STEP);
        paid(&mut schedule, &[100], STEP, 5)[0]
    };
    assert!(paid_after(600) >= 5400);
    assert!((5000..6500).contains(&(3500 + paid_after(3500)).saturating_sub(500)), "{}", paid_after(3500));
    assert!((1000..=1500).contains(&paid_after(u64::MAX)));
}

#[test]
fn no_version_waits_over_eight_seconds_though_every_read_hangs() {
    let mut rng = Rng::with_seed(1);
    for _ in 0..100 {
        let (whole, count) = (rng.u32(1..40), rng.usize(1..100));
        let mut demands = Vec::from_iter((0..count).map(|_| draw(&mut rng)));
        let (mut schedule, mut shares, mut last_read) =
            (Schedule::default(), vec![whole; count], vec![0; count]);
        for step in 0..80 {
            demands.iter().enumerate().for_each(|(at, &it)| schedule.set_demand(at, Some(it), STEP * step));
            review(&mut schedule, whole, &mut shares, STEP * step);
            for at in (0..count).filter(|&at| shares[at] > 0) {
                (demands[at].reading, last_read[at]) = (1, step);
            }
            assert!(last_read.iter().all(|&last| step - last <= 16), "one has had no turn");
        }
    }
}

const SOUND: Demand = Demand {
    servers: 1,
    is_prefetch: false,
    left_bytes: 1 << 31,
    read_bytes: 0,
    drawn_bytes: 0,
    readers: 6,
    is_brief: false,
    reading: 6,
    leaving: 0,
};

/// The last version comes 10 s after six others, which are smaller and have read nothing.
fn beside_hung_versions() -> (Schedule<usize>, [u32; 7]) {
    let hung = Demand { servers: 3, left_bytes: 1 << 30, ..SOUND };
    let (mut schedule, mut shares) = (Schedule::default(), [32; 7]);
    (0..6).for_each(|at| schedule.set_demand(at, Some(hung), Duration::ZERO));
    (0..20).for_each(|step| review(&mut schedule, 32, &mut shares, STEP * step));
    schedule.set_demand(6, Some(Demand { reading: 0, ..SOUND }), STEP * 20);
    review(&mut schedule, 32, &mut shares, STEP * 20);
    assert!(shares.iter().all(|&it| it > 0));
    (schedule, shares)
}

/// What each version is paid under a cap of 1,000 bytes a second, if it always has an order of its size open.
fn paid(schedule: &mut Schedule<usize>, sizes: &[u64], from: Duration, seconds: u32) -> Vec<u64> {
    let mut paid = vec![0; sizes.len()];
    sizes.iter().enumerate().for_each(|(at, &size)| schedule.order(at, size, from));
    for tick in 0..=seconds * 20 {
        let now = from + Duration::from_millis(50) * tick;
        while let orders @ [_, ..] = &schedule.pay(1000.0, now)[..] {
            for &(at, bytes) in orders {
                paid[at] += bytes;
                schedule.order(at, bytes, now);
            }
        }
        assert!(paid.iter().sum::<u64>() <= u64::from(tick) * 50 + 500, "beyond the cap");
    }
    paid
}

fn schedule_of(demands: &[Demand], now: Duration) -> Schedule<usize> {
    let mut schedule = Schedule::default();
    demands.iter().enumerate().for_each(|(at, &it)| schedule.set_demand(at, Some(it), now));
    schedule.review(32, now);
    schedule
}

#[test]
fn versions_that_read_nothing_leave_the_readers_to_one_that_can() {
    assert_eq!(beside_hung_versions().1[6], 6);
}

#[test]
fn versions_that_read_nothing_leave_the_cap_to_one_that_can() {
    let paid = paid(&mut beside_hung_versions().0, &[100; 7], STEP * 20, 4);
    assert!(paid[6] >= 4000, "held back to {paid:?}");
}

#[test]
fn little_piles_up_for_a_version_that_reads_nothing_though_nobody_else_wants_the_cap() {
    let paid = paid(&mut schedule_of(&[SOUND], STEP), &[100], STEP, 30);
    assert!((5500..=6100).contains(&paid[0]), "{paid:?}");
}

#[test]
fn a_stalled_version_is_not_shut_out_by_one_that_fills_the_cap() {
    let (mut schedule, mut waited) = (beside_hung_versions().0, None);
    schedule.order(0, 100, STEP * 20);
    for step in 21..40 {
        let read_bytes = u64::from(step);
        schedule.set_demand(6, Some(Demand { read_bytes, ..SOUND }), STEP * step);
        schedule.order(6, 500, STEP * step);
        let is_paid = schedule.pay(1000.0, STEP * step).iter().any(|it| it.0 == 0);
        waited = waited.or(is_paid.then_some(STEP * (step - 20)));
    }
    assert!(waited.is_some_and(|it| it <= Duration::from_secs(6)), "{waited:?}");
}

#[test]
fn the_cap_is_kept_from_the_first_byte_and_used_up_and_shared_whatever_the_sizes_of_chunks() {
    let mut rng = Rng::with_seed(1);
    for _ in 0..100 {
        // The schedule may have been idle for any time.
        let from = STEP * rng.u32(..10_000);
        let sizes = Vec::from_iter((0..rng.usize(1..6)).map(|_| 1 << rng.u32(4..12)));
        let paid = paid(&mut schedule_of(&vec![SOUND; sizes.len()], from), &sizes, from, 5);
        let (largest, most) = (sizes.iter().max().unwrap(), paid.iter().max().unwrap());
        assert!(paid.iter().sum::<u64>() + largest >= 5000, "{paid:?} in {sizes:?}");
        assert!(paid.iter().all(|it| it + largest * 2 >= *most), "{paid:?} in {sizes:?}");
    }
}

#[test]
fn a_rollout_keeps_a_tenth_while_servers_wait_and_no_more() {
    let rollout = Demand { servers: 400, readers: 32, is_prefetch: true, ..SOUND };
    assert_eq!(readers_of(32, &[rollout]), [32]);
    assert_eq!(readers_of(32, &[rollout, SOUND])[0], 3);
    assert_eq!(readers_of(32, &[rollout, Demand { readers: 32, ..SOUND }]), [3, 29]);
    assert_eq!(readers_of(32, &[rollout, Demand { readers: 1, is_brief: true, ..SOUND }]), [31, 1]);
    let paid = paid(&mut schedule_of(&[rollout, SOUND], STEP), &[10, 10], STEP, 5);
    assert!((500..=600).contains(&paid[0]), "{paid:?}");
}

#[test]
fn several_rollouts_take_turns_at_that_tenth() {
    let rollout = Demand { servers: 12, readers: 12, is_prefetch: true, ..SOUND };
    let (mut schedule, mut shares, mut turns) = (Schedule::default(), [0; 3], [0; 2]);
    for step in 0..40 {
        for (at, demand) in [rollout, rollout, SOUND].into_iter().enumerate() {
            schedule.set_demand(at, Some(Demand { read_bytes: step.into(), ..demand }), STEP * step);
        }
        review(&mut schedule, 4, &mut shares, STEP * step);
        assert_eq!([shares[0] + shares[1], shares[2]], [1, 3], "at step {step}");
        turns = [0, 1].map(|at| turns[at] + shares[at]);
    }
    assert!(turns.iter().all(|&it| it >= 15), "{turns:?}");
}

#[test]
fn adapters_take_at_most_a_quarter_of_the_readers_from_a_model() {
    let model = Demand { servers: 600, left_bytes: 1 << 39, readers: 600, ..Demand::default() };
    let adapter = Demand { servers: 5, left_bytes: 1 << 27, readers: 1, is_brief: true, ..model };
    let beside = |count| readers_of(32, &[vec![model], vec![adapter; count]].concat())[0];
    assert_eq!([0, 1, 8, 30, 500].map(beside), [32, 31, 24, 24, 24]);
}
