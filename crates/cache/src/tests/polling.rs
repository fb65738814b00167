//! What loads that wait for room cost the thread that they share with everything else.

use std::{
    future::poll_fn,
    task::Poll,
    time::{Duration, Instant},
};

use super::rig::*;
use crate::{
    admission::ticket::Ticket,
    ledger::{backend::TierBackend, entry::Purpose, layout::Sizes},
    *,
};

/// Not the wall's, which would count the turns of a busy machine's other processes.
fn thread_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap()
}

/// A hundred loads wait beside a hundred cached versions.
async fn leaves_the_thread_free(priority: Priority, is_pinned: bool) -> bool {
    const WINDOW: Duration = Duration::from_secs(3);
    let node = Node::new([10 << 20, 0, 0]);
    let (cache, [held, waiting]) = (node.open(), ["held", "waiting"].map(|it| Model::sized(it, &[6 << 20])));
    let _reader = held.load(&cache).await;
    is_pinned.then(|| cache.manage().pin(held.digest()).unwrap());
    for number in 0..100 {
        Model::sized(&format!("small-{number}"), &[10]).load(&cache).await;
    }
    let request = || Request { priority, ..waiting.request(Placement::Memory) };
    let mut loads = Vec::from_iter((0..100).map(|_| Box::pin(cache.admit(request(), |_| {}))));
    // In the first window they all take their first look.
    for window in 0..4 {
        let (mut busy, mut polling, opened) = (Duration::ZERO, Duration::ZERO, Instant::now());
        let wait = poll_fn(|context| {
            let (began, entered) = (thread_time(), Instant::now());
            assert!(loads.iter_mut().all(|load| load.as_mut().poll(context).is_pending()));
            busy += thread_time() - began;
            polling += entered.elapsed();
            Poll::<()>::Pending
        });
        _ = tokio::time::timeout(WINDOW, wait).await;
        // Only the time between polls is free, so a starved machine cannot hide loads that never rest.
        if window > 0 && busy < opened.elapsed() - polling {
            return true;
        }
    }
    false
}

#[tokio::test]
async fn prefetches_that_wait_for_room_leave_the_thread_free() {
    assert!(leaves_the_thread_free(Priority::Prefetch, false).await, "they take the thread");
}

#[tokio::test]
async fn readers_that_wait_for_room_leave_the_thread_free() {
    assert!(leaves_the_thread_free(Priority::Reader, false).await, "they take the thread");
}

#[tokio::test]
async fn and_so_do_those_that_wait_for_an_unpin() {
    assert!(leaves_the_thread_free(Priority::Reader, true).await, "they take the thread");
}

/// How many times longer `work` takes beside 1,600 versions than beside 50. The least of many tries leaves out a busy machine.
fn growth_of(work: impl Fn(&Cache)) -> f64 {
    let node = Node::new([100 << 20, 0, 0]);
    let (cache, mut claims, mut times) = (node.open(), Vec::new(), Vec::new());
    for numbers in [0..50, 50..1600] {
        for number in numbers {
            let (model, mut ledger) = (Model::sized(&format!("small-{number}"), &[10]), cache.ledger());
            let sizes = Sizes::new(&model.manifest, ledger.tiers.granules());
            claims.push(
                ledger
                    .reserve(&model.name, &sizes, sizes.all_in(Tier::Accel), None)
                    .claim(Purpose::Reader, &sizes.part),
            );
        }
        let time = |_| {
            let began = thread_time();
            work(&cache);
            thread_time() - began
        };
        times.extend((0..100).map(time).min());
    }
    times[1].div_duration_f64(times[0])
}

#[tokio::test]
async fn refreshing_the_ledger_is_not_quadratic_in_the_versions() {
    let growth = growth_of(|cache| cache.ledger().refresh());
    assert!(growth < 200.0, "32 times the versions take {growth:.0} times as long");
}

#[tokio::test]
async fn a_load_costs_the_thread_no_more_beside_many_versions() {
    let new = Model::sized("new", &[10]);
    let growth = growth_of(|cache| {
        let mut ledger = cache.ledger();
        let mut ticket = Ticket::take(&mut ledger, vec![new.request(Placement::Memory)]);
        ticket.poll(&mut ledger, Duration::ZERO, |_, _| false);
        ticket.leave(&mut ledger);
    });
    chainload_abilities::known_bug("R16a", "times as long", || {
        assert!(growth < 3.0, "{growth:.0} times as long")
    });
}
