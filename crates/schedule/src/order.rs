//! How many readers each version gets.
//!
//! Storage ends soonest if it is never idle, and the most servers start early if it reads whatever starts the most for each
//! byte left. That order alone makes two kinds of version end late: one that cannot fill storage when its turn comes, and
//! one that has waited longer than those ahead of it. So each first gets the readers that it needs to end by the *floor*,
//! the least that the longest wait can be. Times here are counted in the bytes that storage reads meanwhile.

use crate::{Demand, LEEWAY};

/// A reader is about this much quicker once others have ended, since the budget is more than it takes to fill storage.
const UNCROWDED: u32 = 2;
/// It takes about so many of the slowest links to fill storage. Fewer leave it idle in any order.
const MANY_LONE: f64 = 4.0;
/// Of the mean.
const FAR_SMALLER: f64 = 0.25;

#[derive(Clone, Copy)]
pub struct Job {
    pub demand: Demand,
    /// What storage reads between now and its floor. It is negative once that has passed.
    pub deadline: f64,
}

/// Each gets one of the `room`, and no more than it can use. Only readers that are left over go beyond the `width`.
pub fn deal(jobs: &[Job], room: u32, width: u32) -> Vec<u32> {
    let order = order(jobs, 1.0 / f64::from(room.max(1)));
    let needs = needs(jobs, &order, room, width);
    let (mut readers, mut free) = (vec![1; jobs.len()], room.saturating_sub(jobs.len() as u32));
    let wanted: u32 = needs.iter().map(|need| need.saturating_sub(1)).sum();
    // If the floor is out of reach, all miss it alike.
    let met = |need: &u32| 1 + need.saturating_sub(1) * free.min(wanted) / wanted.max(1);
    let first = Vec::from_iter(needs.iter().map(met));
    let abreast = abreast(jobs, room);
    let limits: [&dyn Fn(usize) -> u32; 5] =
        [&|at| first[at], &|at| needs[at], &|at| abreast[at].min(width), &|_| width, &|_| room];
    for limit in limits {
        for &at in &order {
            let more = limit(at).min(jobs[at].demand.readers).saturating_sub(readers[at]).min(free);
            (readers[at], free) = (readers[at] + more, free - more);
        }
    }
    readers
}

/// One server's link may be far narrower than storage, and its version's turn is over before the width has shown that.
/// So versions that one server each wants first get what lets them end together, but for those that are far smaller.
fn abreast(jobs: &[Job], room: u32) -> Vec<u32> {
    let lone =
        |job: &Job| (job.demand.servers == 1 && !job.demand.is_brief).then_some(job.demand.left_bytes as f64);
    let (count, all) =
        (jobs.iter().filter_map(lone).count() as f64, jobs.iter().filter_map(lone).sum::<f64>());
    let share = |job| {
        lone(job)
            .map(|left| left / all)
            .filter(|share| count >= MANY_LONE && share * count > FAR_SMALLER)
            .unwrap_or(1.0)
    };
    jobs.iter().map(|job| (share(job) * f64::from(room)).ceil() as u32).collect()
}

/// Servers started for each byte read. Of two that are nearly level, the one with more servers goes first: the median
/// server is likelier to be among them, and its links may need longer than storage does.
pub fn worth(demand: &Demand) -> f64 {
    f64::from(demand.servers) * f64::from(demand.servers).sqrt() / demand.left_bytes as f64
}

/// Smith's rule: last comes the least worthy of those that would still end in time there. Each has the `least` share meanwhile.
fn order(jobs: &[Job], least: f64) -> Vec<usize> {
    let left = |&at: &usize| jobs[at].demand.left_bytes as f64;
    let (mut rest, mut order) = (Vec::from_iter(0..jobs.len()), Vec::new());
    rest.sort_by(|&a, &b| worth(&jobs[a].demand).total_cmp(&worth(&jobs[b].demand)));
    while let Some(latest) = rest.iter().map(|&at| jobs[at].deadline).reduce(f64::max) {
        let own: f64 = rest.iter().map(left).sum();
        let end = own + order.iter().map(|later| left(later).min(own * least)).sum::<f64>();
        // If none would, those that came at about the same time are still alike.
        let in_time = end.min(latest - own * (LEEWAY - 1.0));
        order.push(rest.remove(rest.iter().position(|&at| jobs[at].deadline >= in_time).unwrap_or(0)));
    }
    order.reverse();
    order
}

/// What a version cannot read between its turn and the floor, it must read before its turn.
fn needs(jobs: &[Job], order: &[usize], room: u32, width: u32) -> Vec<u32> {
    let (mut turn, mut needs) = (0.0, vec![0; jobs.len()]);
    // Servers read for others once they have their own. Those of the version just ahead will not have it yet.
    let (mut idle, mut draining) = (0u32, 0);
    for &at in order {
        let Job { demand: Demand { servers, left_bytes, readers, .. }, deadline } = jobs[at];
        let by_then = readers.saturating_add(idle).saturating_mul(UNCROWDED).min(width).min(room);
        let short = left_bytes as f64
            - f64::from(by_then) / f64::from(room) * (deadline - turn).max(left_bytes as f64);
        let need = short / turn.max(1.0) * f64::from(room);
        needs[at] = (need.ceil() as u32).min(readers).min(width);
        (turn, idle, draining) = (turn + left_bytes as f64, idle.saturating_add(draining), servers);
    }
    needs
}

#[test]
fn lone_servers_end_together_unless_a_crowd_or_a_small_version_waits() {
    let job = |(servers, left_bytes)| {
        let demand = Demand { servers, left_bytes, readers: 32, ..Demand::default() };
        Job { demand, deadline: 5000.0 }
    };
    let beside_lone = |other| deal(&[other, (1, 500), (1, 500), (1, 500)].map(job), 32, 32);
    assert_eq!(beside_lone((1, 500)), [8; 4]);
    assert_eq!([(9, 1000), (1, 50)].map(beside_lone), [[29, 1, 1, 1]; 2]);
}
