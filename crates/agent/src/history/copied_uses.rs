//! The registry's copy of when each version was last used, which counts for nodes that have vanished or lost their record.
//!
//! It has one time for each version, whoever used it, and one for when it began to be kept. An emptied registry has lost
//! that too, so `gc` waits a grace.
//!
//! Nothing is queued. An agent raises the registry to its own lasting record, so a restart only costs it a read.

use std::{collections::HashMap, sync::Arc, time::Duration};

use chainload_client::history::unix_seconds;
use chainload_model::Digest;
use chainload_registry::{Registry, RegistryError};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::{Uses, last_uses::key};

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

pub struct CopiedUses {
    uses: Arc<Uses>,
    registry: Registry,
    /// The use of each version that the registry was last raised to, within a [`STEP`]. It only saves requests.
    copied: Mutex<HashMap<u64, f64>>,
}

impl CopiedUses {
    pub fn start(uses: Arc<Uses>, registry: Registry) -> Arc<Self> {
        let copy = Arc::new(Self { uses, registry, copied: Mutex::default() });
        tokio::spawn(copy.clone().keep_sent());
        copy
    }

    async fn keep_sent(self: Arc<Self>) {
        let send = async {
            let mut seen = None;
            loop {
                seen = Some(self.uses.until_changed(seen).await);
                sleep(MOST_DELAY.mul_f64(fastrand::f64())).await;
                self.send_until_taken().await;
            }
        };
        let renew = async {
            sleep(STEP.mul_f64(0.5 + fastrand::f64() / 2.0)).await;
            loop {
                self.uses.note_held();
                if self.notice_loss().await.is_ok_and(|is_lost| is_lost) {
                    self.send_until_taken().await;
                }
                sleep(STEP).await;
            }
        };
        tokio::join!(send, renew);
    }

    async fn send_until_taken(&self) {
        while let Err(error) = self.send().await {
            tracing::debug!(%error, "cannot copy the record of uses to the registry");
            sleep(AFTER_A_FAILURE.mul_f64(1.0 + fastrand::f64())).await;
        }
    }

    pub async fn send_before_exit(&self) {
        if self.registry.is_connected() {
            _ = timeout(MOST_DELAY, self.send()).await;
        }
    }

    async fn send(&self) -> Result<(), RegistryError> {
        if !self.registry.is_shared() || self.due().is_empty() {
            return Ok(());
        }
        self.notice_loss().await?;
        let due = self.due();
        let found = self.registry.times_of_use(&Vec::from_iter(due.iter().map(|it| name(it.0)))).await?;
        for ((key, time), found) in due.into_iter().zip(found) {
            if !suffices(found, time) {
                self.registry.raise_time_of_use(&name(key), time, time - STEP.as_secs_f64()).await?;
            }
            self.copied.lock().insert(key, time);
        }
        Ok(())
    }

    /// The latest first.
    fn due(&self) -> Vec<(u64, f64)> {
        let (last, copied, now) = (self.uses.last(), self.copied.lock(), unix_seconds());
        // No use lies ahead, whatever our clock once said.
        let known = last.known().map(|(key, time)| (key, time.min(now)));
        let mut due = Vec::from_iter(known.filter(|(key, time)| !suffices(copied.get(key).copied(), *time)));
        due.sort_by(|a, b| b.1.total_cmp(&a.1));
        due
    }

    /// A registry that lacks our latest copy has gone back to a backup, and may lack any other use.
    async fn notice_loss(&self) -> Result<bool, RegistryError> {
        let latest = self.copied.lock().iter().map(|it| (*it.0, *it.1)).max_by(|a, b| a.1.total_cmp(&b.1));
        let Some((key, time)) = latest else { return Ok(false) };
        let is_lost = !suffices(self.registry.times_of_use(&[name(key)]).await?[0], time);
        if is_lost {
            let now = unix_seconds();
            self.registry.raise_time_of_use(SINCE, now, now).await?;
            self.copied.lock().clear();
        }
        Ok(is_lost)
    }

    /// Takes versions, each with how many seconds to look back. Gives those that were used, and for how many seconds the
    /// registry has kept uses.
    pub async fn among(
        registry: &Registry,
        versions: &[(Digest, f64)],
    ) -> Result<(Vec<Digest>, f64), String> {
        let now = unix_seconds();
        let names = Vec::from_iter(versions.iter().map(|it| name(key(it.0))).chain([SINCE.into()]));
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

/// The start of the digest, which is all that a node's record has.
fn name(key: u64) -> String {
    format!("{:016x}", key.swap_bytes())
}

fn suffices(copy: Option<f64>, time: f64) -> bool {
    copy.is_some_and(|it| it >= time - STEP.as_secs_f64())
}

/// A span that is shorter than the error is taken as it is, or nothing could be freed at once.
fn is_within(age: f64, span: f64) -> bool {
    age < span + if span >= MOST_ERROR_SECONDS { MOST_ERROR_SECONDS } else { 0.0 }
}
