//! The registry's copy of when each version was last used, which counts for nodes that have vanished or lost their record.
//!
//! It has one time for each version, whoever used it, and one for when it began to be kept. An emptied registry has lost
//! that too, so `gc` waits a grace.

use std::{collections::HashMap, sync::Arc, time::Duration};

use chainload_cache::Cache;
use chainload_client::history::unix_seconds;
use chainload_model::Digest;
use chainload_registry::{Registry, RegistryError};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

/// No use before this time is known.
const SINCE: &str = "since";
/// A lease or a pin counts as a use this often, and an agent sends a version no more often. A time that is no older stays,
/// so a fleet makes one write, not thousands.
const STEP: Duration = Duration::from_secs(600);
/// So a copied time may be this much too early.
const MOST_ERROR_SECONDS: f64 = 3.0 * STEP.as_secs_f64();
/// Spreads the reads of a fleet that restarts at once.
const MOST_DELAY: Duration = Duration::from_secs(3);
const AFTER_A_FAILURE: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct CopiedUses {
    unsent: Mutex<HashMap<Digest, f64>>,
    /// With the times of those uses.
    lately_sent: Mutex<HashMap<Digest, f64>>,
    /// With the least time that the registry then had.
    last_sent: Mutex<Option<(Digest, f64)>>,
    news: Notify,
}

impl CopiedUses {
    pub fn note(&self, version: Digest) {
        let now = unix_seconds();
        if !self.lately_sent.lock().get(&version).is_some_and(|&it| is_recent(it, now)) {
            self.unsent.lock().insert(version, now);
            self.news.notify_one();
        }
    }

    pub async fn keep_sent(self: Arc<Self>, registry: Registry, cache: Cache) {
        let send = async {
            loop {
                self.news.notified().await;
                sleep(MOST_DELAY.mul_f64(fastrand::f64())).await;
                while let Err(error) = self.send(&registry).await {
                    tracing::debug!(%error, "cannot copy the record of uses to the registry");
                    sleep(AFTER_A_FAILURE.mul_f64(1.0 + fastrand::f64())).await;
                }
            }
        };
        let renew = async {
            sleep(STEP.mul_f64(0.5 + fastrand::f64() / 2.0)).await;
            loop {
                self.lately_sent.lock().retain(|_, it| is_recent(*it, unix_seconds()));
                self.note_held(&cache);
                _ = self.notice_loss(&registry).await;
                sleep(STEP).await;
            }
        };
        tokio::join!(send, renew);
    }

    /// Readers outlive their agent, so what they hold is in use now.
    pub async fn send_before_exit(&self, registry: &Registry, cache: &Cache) {
        self.note_held(cache);
        if registry.is_connected() {
            _ = timeout(MOST_DELAY, self.send(registry)).await;
        }
    }

    fn note_held(&self, cache: &Cache) {
        let held = cache.manage().versions().into_iter().filter(|it| it.leased || it.pinned);
        held.for_each(|it| self.note(it.model.digest));
    }

    async fn send(&self, registry: &Registry) -> Result<(), RegistryError> {
        let unsent = self.unsent.lock().clone();
        if !unsent.is_empty() {
            self.notice_loss(registry).await?;
        }
        for (version, time) in unsent {
            let enough = time - STEP.as_secs_f64();
            registry.raise_time_of_use(&version.to_string(), time, enough).await?;
            *self.last_sent.lock() = Some((version, enough));
            self.lately_sent.lock().insert(version, time);
            self.unsent.lock().retain(|other, latest| *other != version || !is_recent(time, *latest));
        }
        Ok(())
    }

    /// A registry that lacks what we last sent has gone back to a backup, and may lack any other use.
    async fn notice_loss(&self, registry: &Registry) -> Result<(), RegistryError> {
        let Some((version, least)) = *self.last_sent.lock() else { return Ok(()) };
        if registry.times_of_use(&[version.to_string()]).await?[0].is_none_or(|it| it < least) {
            let now = unix_seconds();
            registry.raise_time_of_use(SINCE, now, now).await?;
            *self.last_sent.lock() = None;
        }
        Ok(())
    }

    /// Takes versions, each with how many seconds to look back. Gives those that were used, and for how many seconds the
    /// registry has kept uses.
    pub async fn among(
        registry: &Registry,
        versions: &[(Digest, f64)],
    ) -> Result<(Vec<Digest>, f64), String> {
        let now = unix_seconds();
        let names = Vec::from_iter(versions.iter().map(|it| it.0.to_string()).chain([SINCE.into()]));
        let read = async {
            registry.raise_time_of_use(SINCE, now, 0.0).await?;
            registry.times_of_use(&names).await
        };
        let read = timeout(PATIENCE, read).await.map_err(|_| "the registry does not answer")?;
        let mut times = read.map_err(|it| it.to_string())?;
        let since = times.pop().flatten().unwrap_or(now);
        let used = versions
            .iter()
            .zip(times)
            .filter(|(it, time)| time.is_some_and(|time| is_within(now - time, it.1)));
        Ok((used.map(|(it, _)| it.0).collect(), (now - since).max(0.0)))
    }
}

fn is_recent(time: f64, now: f64) -> bool {
    (0.0..STEP.as_secs_f64()).contains(&(now - time))
}

/// A span that is shorter than the error is taken as it is, or nothing could be freed at once.
fn is_within(age: f64, span: f64) -> bool {
    age < span + if span >= MOST_ERROR_SECONDS { MOST_ERROR_SECONDS } else { 0.0 }
}
