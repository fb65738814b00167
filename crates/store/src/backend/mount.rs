//! Reading from a mount that may hang. Once it does, reads fail at once: other nodes then read the
//! chunks, and this one loads from them.

use std::{
    cell::RefCell,
    io,
    sync::{Arc, LazyLock},
    time::Duration,
};

use chainload_watchdog::{Helper, Watchdog};
use tokio::{
    runtime::{Builder, Runtime},
    sync::Semaphore,
};

/// A call that has been given up on no longer counts.
const MAX_CALLS: usize = 24;
/// As long as a remote store gets when it answers nothing at all.
const STALL_TIMEOUT: Duration = if cfg!(test) { Duration::from_millis(100) } else { Duration::from_secs(12) };

/// Only for its pool of blocking threads, so that waiting for a mount takes none that the cache needs.
static POOL: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().thread_name("mount").build().expect("it opens nothing"));

thread_local! {
    /// Starting a thread for each read would cost more than a small read does. It ends with the pool's idle thread.
    static HELPER: RefCell<Helper> = RefCell::new(Helper::with_patience(STALL_TIMEOUT));
}

pub struct Mount {
    calls: Arc<Semaphore>,
    watchdog: Arc<Watchdog>,
}

impl Mount {
    pub fn new() -> Self {
        Self { calls: Semaphore::new(MAX_CALLS).into(), watchdog: Watchdog::irreplaceable().into() }
    }

    /// Long work should tell the watchdog of its headway.
    pub async fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Watchdog) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let permit = self.calls.clone().acquire_owned().await;
        let (watchdog, inner) = (self.watchdog.clone(), self.watchdog.clone());
        let call = POOL.spawn_blocking(move || {
            let _permit = permit;
            HELPER.with_borrow_mut(|helper| watchdog.attempt(helper, move || work(&inner)))
        });
        let hangs = |_| io::Error::new(io::ErrorKind::TimedOut, "the store's directory hangs");
        call.await.map_err(io::Error::other)?.map_err(hangs)?
    }
}

#[tokio::test]
async fn calls_that_never_end_time_out_and_give_up_their_places() {
    let (mount, mut releases) = (Mount::new(), Vec::new());
    let hang = |_| {
        let (release, stuck) = std::sync::mpsc::channel::<()>();
        releases.push(release);
        mount.call(move |_| Ok(stuck.recv()))
    };
    for outcome in futures::future::join_all((0..MAX_CALLS).map(hang)).await {
        assert_eq!(outcome.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }
    let recovery = async {
        while mount.call(|_| Ok(())).await.is_err() {
            tokio::time::sleep(STALL_TIMEOUT / 10).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), recovery).await.unwrap();
}
