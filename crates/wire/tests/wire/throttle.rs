//! These run on tokio's virtual clock.

use std::time::Duration;

use chainload_wire::Throttle;
use tokio::time::{Instant, sleep};

#[tokio::test(start_paused = true)]
async fn clones_share_one_rate_and_idleness_earns_almost_nothing() {
    let throttle = Throttle::new(Some(1_000_000));
    sleep(Duration::from_secs(60)).await;
    let start = Instant::now();
    // Each piece is due in less than one tick of the timer.
    let send_a_megabyte = async |throttle: Throttle| {
        for _ in 0..10_000 {
            throttle.take(100).await;
        }
    };
    tokio::join!(send_a_megabyte(throttle.clone()), send_a_megabyte(throttle));
    assert!((1970..=2010).contains(&start.elapsed().as_millis()), "{:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn no_limit_never_waits() {
    let start = Instant::now();
    Throttle::new(None).take(usize::MAX).await;
    Throttle::new(Some(0)).take(usize::MAX).await;
    assert_eq!(start.elapsed(), Duration::ZERO);
}
