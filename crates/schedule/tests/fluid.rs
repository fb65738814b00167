//! Storage as a fluid: all readers share it alike, and a version goes no faster than its servers' links.
//! `cargo test -p chainload-schedule --test fluid -- --nocapture` compares the schedule with simpler orders.

use std::time::Duration;

use chainload_schedule::{Budget, Demand, Schedule};

const WHOLE: Budget = Budget { readers: 32, bytes_per_second: None };
const STEP: Duration = Duration::from_millis(50);
/// In GB/s.
const STORAGE: f64 = 40.0;
const READER: f64 = 2.0;

#[derive(Clone, Copy, Debug)]
struct Model {
    gb: f64,
    servers: u32,
    at: f64,
}

#[derive(Clone, Copy, Debug)]
enum Order {
    Schedule,
    /// As in 0.3.0.
    SquareOfServers,
    ServersForEachByte,
    BytesLeft,
}

/// Each model's wait. With `lend`, servers that have their model read for the others.
fn play(order: Order, models: &[Model], link: f64, lend: bool) -> Vec<f64> {
    let (mut schedule, mut readers) = (Schedule::default(), vec![0; models.len()]);
    let (mut left, mut waits) = (Vec::from_iter(models.iter().map(|it| it.gb)), vec![0.0; models.len()]);
    for now in (0..).map(|step| STEP * step) {
        let seconds = now.as_secs_f64();
        let idle: u32 =
            models.iter().zip(&left).filter(|it| lend && *it.1 == 0.0).map(|it| it.0.servers).sum();
        let demands = Vec::from_iter(models.iter().zip(&left).zip(&readers).map(|((model, &left), &has)| {
            (model.at <= seconds && left > 0.0).then_some(Demand {
                servers: model.servers,
                left_bytes: (left * 1e9) as u64 + 1,
                read_bytes: ((model.gb - left) * 1e9) as u64,
                readers: model.servers + idle,
                reading: u32::min(has, model.servers + idle),
                ..Demand::default()
            })
        }));
        if let Order::Schedule = order {
            demands.iter().enumerate().for_each(|(at, &demand)| schedule.set_demand(at, demand, now));
            if schedule.is_due(now) {
                schedule.review(WHOLE.readers, now).into_iter().for_each(|(at, it)| readers[at] = it.share);
            }
        } else {
            readers = by_claims(order, &demands);
        }
        let busy = |at: usize| demands[at].map_or(0.0, |it| f64::from(it.readers.min(readers[at])));
        let rate = |at: usize, each: f64| (busy(at) * each).min(link);
        let fits = |&each: &f64| (0..models.len()).map(|at| rate(at, each)).sum::<f64>() <= STORAGE;
        let each = (0..400).rev().map(|it| READER * f64::from(it + 1) / 400.0).find(fits).unwrap();
        for at in (0..models.len()).filter(|&at| demands[at].is_some()) {
            left[at] = (left[at] - rate(at, each) * STEP.as_secs_f64()).max(0.0);
            waits[at] = seconds + STEP.as_secs_f64() - models[at].at;
        }
        if left.iter().all(|&it| it == 0.0) {
            break;
        }
    }
    waits
}

/// Each has one reader, and the next goes to the highest claim.
fn by_claims(order: Order, demands: &[Option<Demand>]) -> Vec<u32> {
    let mut readers = Vec::from_iter(demands.iter().map(|it| u32::from(it.is_some())));
    while readers.iter().sum::<u32>() < WHOLE.readers {
        let claim = |at: usize| {
            let (demand, has) = (demands[at].filter(|it| it.readers > readers[at])?, f64::from(readers[at]));
            let (servers, left) = (f64::from(demand.servers), demand.left_bytes as f64);
            Some(match order {
                Order::SquareOfServers => {
                    servers.powi(2) / (has + 1.0) / if has >= 11.0 { 16.0 } else { 1.0 }
                }
                Order::ServersForEachByte => servers / left,
                _ => left / has,
            })
        };
        let claims = (0..demands.len()).filter_map(|at| Some((claim(at)?, at)));
        let Some((_, at)) = claims.max_by(|a, b| a.0.total_cmp(&b.0)) else { break };
        readers[at] += 1;
    }
    readers
}

/// The schedule's median and slowest wait, among servers.
fn compare(name: &str, models: &[Model], link: f64, lend: bool) -> (f64, f64) {
    let orders = [Order::SquareOfServers, Order::ServersForEachByte, Order::BytesLeft, Order::Schedule];
    orders.map(|order| {
        let waits = play(order, models, link, lend).into_iter().zip(models);
        let mut all = Vec::from_iter(waits.flat_map(|(wait, model)| vec![wait; model.servers as usize]));
        all.sort_by(f64::total_cmp);
        let (median, slowest) = (all[all.len() / 2], all[all.len() - 1]);
        println!("{name}, {order:?}: median {median:.1} s, slowest {slowest:.1} s");
        (median, slowest)
    })[3]
}

fn together(models: impl IntoIterator<Item = (f64, u32)>) -> Vec<Model> {
    models.into_iter().map(|(gb, servers)| Model { gb, servers, at: 0.0 }).collect()
}

/// The k-th is wanted by a share of 1/k.
fn by_popularity(sizes: &[f64], first: f64) -> Vec<Model> {
    together(sizes.iter().zip(1..).map(|(&gb, rank)| (gb, (first / f64::from(rank)).ceil() as u32)))
}

#[test]
fn a_model_that_four_servers_want_ends_by_the_floor() {
    let models = together([(640.0, 1450), (200.0, 4), (80.0, 546)]);
    assert!(compare("target", &models, 50.0, true).1 < 23.0 * 1.02);
    // Four readers need 25 s, and 35 while storage is crowded.
    assert!(compare("target, no lenders", &models, 50.0, false).1 < 36.0);
    assert!(compare("target, 24 GB/s a server", &models, 24.0, true).1 < 26.7 * 1.15);
}

#[test]
fn a_model_that_came_first_is_not_left_for_last() {
    let late = Model { gb: 600.0, servers: 900, at: 10.0 };
    assert!(
        compare("latecomer", &[Model { gb: 640.0, servers: 100, at: 0.0 }, late], 50.0, true).1 < 21.0 * 1.05
    );
}

#[test]
fn a_rare_model_that_comes_a_moment_earlier_does_not_go_first() {
    let models = [Model { gb: 640.0, servers: 1450, at: 1.5 }, Model { gb: 200.0, servers: 40, at: 0.0 }];
    assert!(play(Order::Schedule, &models, 50.0, true)[0] < 16.0 * 1.1);
}

#[test]
fn half_of_a_region_starts_within_twenty_seconds() {
    let sizes =
        [[1300.0, 235.0, 140.0, 70.0, 70.0, 70.0].as_slice(), &[27.5; 4], &[16.0; 5], &[9.0; 5]].concat();
    let (median, slowest) = compare("region", &by_popularity(&sizes, 667.0), 50.0, true);
    assert!(median < 20.0 && slowest < 53.0 * 1.02);
}

#[test]
fn slow_links_leave_no_storage_idle() {
    let models = together([(200.0, 500), (200.0, 400), (200.0, 300)]);
    assert!(compare("100 Gb/s", &models, 12.5, true).1 < 16.0 * 1.15);
}

#[test]
fn any_models_end_near_the_floor() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..200 {
        let mut draw =
            |_| Model { gb: 50.0 + rng.f64() * 600.0, servers: rng.u32(20..999), at: rng.f64() * 20.0 };
        let mut models = Vec::from_iter((0..6).map(&mut draw));
        models.sort_by(|a, b| a.at.total_cmp(&b.at));
        let ends = models.iter().scan(0.0, |end: &mut f64, it| {
            *end = end.max(it.at) + it.gb / STORAGE;
            Some(*end - it.at)
        });
        let slowest = play(Order::Schedule, &models, 50.0, true).into_iter().fold(0.0, f64::max);
        let floor = ends.fold(0.0, f64::max);
        // Those that come within 2 s count as having waited alike.
        let slack = if models.windows(2).any(|it| it[1].at - it[0].at < 2.0) { 1.0 } else { 0.5 };
        assert!(slowest < floor * 1.1 + slack, "{slowest} s for {floor}: {models:?}");
    }
}
