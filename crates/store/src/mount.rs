//! Reading from a mount that may hang. A call stuck in the kernel cannot be called back, so it runs on a thread
//! that nothing else needs, and we stop waiting. Other nodes then read the chunk, and this one loads from them.

use std::{
    io,
    sync::{Arc, LazyLock},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, Runtime},
    sync::{Semaphore, watch},
    time::Instant,
};

use crate::patience::Patience;

/// Stuck ones included.
const MAX_CALLS: usize = 24;
/// Stuck calls end when a mount comes back. In case these never do, another is made this often.
const TRIAL: Duration = Duration::from_secs(30);

/// Only for its pool of blocking threads.
static POOL: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().thread_name("mount").build().expect("it opens nothing"));

pub struct Mount {
    threads: Arc<Semaphore>,
    patience: Patience,
    pulse: Arc<Pulse>,
}

/// Signs of life, from any call. A call that queues behind others is waited for as long as they make headway.
#[derive(Default)]
pub struct Pulse {
    beats: watch::Sender<()>,
    /// While the mount hangs, when it was last tried.
    tried: Mutex<Option<Instant>>,
}

impl Pulse {
    pub fn beat(&self) {
        *self.tried.lock() = None;
        self.beats.send_replace(());
    }
}

impl Mount {
    pub fn new() -> Self {
        Self { threads: Semaphore::new(MAX_CALLS).into(), patience: Patience::new(), pulse: Arc::default() }
    }

    /// While the mount hangs, fails at once.
    pub async fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Pulse) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let hangs = || io::Error::new(io::ErrorKind::TimedOut, "the store's directory hangs");
        let is_trial_due = self.pulse.tried.lock().map(|tried| tried.elapsed() >= TRIAL);
        if let Some(is_due) = is_trial_due {
            if is_due && self.threads.available_permits() > 0 {
                *self.pulse.tried.lock() = Some(Instant::now());
                tokio::spawn(self.start(work));
            }
            return Err(hangs());
        }
        let (mut beats, mut watch) = (self.pulse.beats.subscribe(), self.patience.start());
        let silence = async {
            // A probe would hang too.
            while watch.wait(beats.changed(), async || false).await.is_ok() {}
        };
        tokio::select! {
            biased;
            outcome = self.start(work) => {
                watch.finish();
                outcome
            }
            () = silence => {
                *self.pulse.tried.lock() = Some(Instant::now());
                Err(hangs())
            }
        }
    }

    fn start<T: Send + 'static, W: FnOnce(&Pulse) -> io::Result<T> + Send + 'static>(
        &self,
        work: W,
    ) -> impl Future<Output = io::Result<T>> + use<T, W> {
        let (threads, pulse) = (self.threads.clone(), self.pulse.clone());
        async move {
            let permit = threads.acquire_owned().await;
            let call = POOL.spawn_blocking(move || {
                let outcome = work(&pulse);
                drop(permit);
                pulse.beat();
                outcome
            });
            call.await.map_err(io::Error::other)?
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    /// Leaves a call stuck until the sender is dropped.
    async fn hang(mount: &Mount) -> mpsc::Sender<()> {
        let (release, stuck) = mpsc::channel();
        let error = mount.call(move |_| Ok(stuck.recv())).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
        release
    }

    /// The clock is paused, and would leap while a thread works.
    async fn wait_until_alive(mount: &Mount) {
        while mount.pulse.tried.lock().is_some() {
            tokio::task::yield_now().await;
        }
        tokio::time::resume();
        mount.call(|_| Ok(())).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn calls_fail_at_once_until_a_stuck_one_ends() {
        let mount = Mount::new();
        let (release, began) = (hang(&mount).await, Instant::now());
        assert!(mount.call(|_| Ok(())).await.is_err());
        assert_eq!(began.elapsed(), Duration::ZERO);
        drop(release);
        wait_until_alive(&mount).await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_never_ends_does_not_close_the_store_for_good() {
        let mount = Mount::new();
        let _stuck = hang(&mount).await;
        tokio::time::sleep(TRIAL).await;
        assert!(mount.call(|_| Ok(())).await.is_err());
        wait_until_alive(&mount).await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_call_is_waited_for_while_the_mount_makes_headway() {
        let (mount, (_release, stuck)) = (Mount::new(), mpsc::channel::<()>());
        let headway = async {
            for _ in 0..100 {
                tokio::time::sleep(Duration::from_secs(5)).await;
                mount.pulse.beat();
            }
        };
        tokio::select! {
            _ = mount.call(move |_| Ok(stuck.recv())) => panic!("it was given up"),
            () = headway => {}
        }
    }
}
