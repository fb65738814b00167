//! What loads that wait for room cost the thread that they share with everything else.

use std::{
    future::poll_fn,
    task::Poll,
    time::{Duration, Instant},
};

use super::rig::*;
use crate::*;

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
        let (mut busy, opened) = (Duration::ZERO, Instant::now());
        let wait = poll_fn(|context| {
            let began = Instant::now();
            assert!(loads.iter_mut().all(|load| load.as_mut().poll(context).is_pending()));
            busy += began.elapsed();
            Poll::<()>::Pending
        });
        _ = tokio::time::timeout(WINDOW, wait).await;
        if window > 0 && busy < opened.elapsed() / 2 {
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
