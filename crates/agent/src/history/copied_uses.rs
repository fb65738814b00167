//! The registry's copy of when each version was last used, which counts for nodes that have vanished or lost their record.
//!
//! It has one time for each version, whoever used it. [`super::account`] says since when it is whole.
//!
//! Nothing is queued. An agent raises the registry to its own lasting record, so a restart only costs it a read.

use std::{collections::HashMap, sync::Arc, time::Duration};

use chainload_client::{
    history::unix_seconds,
    status::{FleetStatus, Member},
};
use chainload_model::Digest;
use chainload_registry::{Registry, RegistryError};
use futures::TryFutureExt;
use parking_lot::Mutex;
use tokio::{
    task::AbortHandle,
    time::{sleep, timeout},
};

use super::{
    Uses,
    account::{Audit, Session, begin_again},
    last_uses::key,
};

/// A lease or a pin counts as a use this often.
const STEP: Duration = Duration::from_secs(600);
/// A time that is no older stays, so a fleet makes one write, not thousands.
const GRAIN_SECONDS: f64 = 1.0;
/// Releases up to 0.4.0 copied a time that may be this much too early.
const MOST_ERROR_SECONDS: f64 = 3.0 * STEP.as_secs_f64();
/// Spreads the reads of a fleet that restarts at once.
const MOST_DELAY: Duration = Duration::from_secs(3);
const AFTER_A_FAILURE: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(5);

pub struct CopiedUses {
    uses: Arc<Uses>,
    registry: Registry,
    session: Session,
    running: Mutex<Option<AbortHandle>>,
    /// It only saves requests.
    copied: Mutex<HashMap<u64, Copied>>,
}

/// A version that is used again and again is dated ahead, by an eighth of the time for which that has gone on and at most
/// by a [`STEP`]. So it is sent ever more rarely, and yet no use is later than its copy.
#[derive(Clone, Copy)]
struct Copied {
    busy_since: f64,
    until: f64,
}

impl Copied {
    fn after(last: Option<Self>, time: f64) -> Self {
        let step = STEP.as_secs_f64();
        let busy_since = last.filter(|it| time - it.until < 2.0 * step).map_or(time, |it| it.busy_since);
        Self { busy_since, until: time + ((time - busy_since) / 8.0).clamp(0.0, step) }
    }
}

impl CopiedUses {
    pub fn start(me: Member, uses: Arc<Uses>, registry: Registry) -> Arc<Self> {
        let session = Session::new(me, uses.clone(), registry.clone());
        let copy =
            Arc::new(Self { uses, registry, session, running: Mutex::default(), copied: Mutex::default() });
        *copy.running.lock() = Some(tokio::spawn(copy.clone().keep_sent()).abort_handle());
        copy
    }

    async fn keep_sent(self: Arc<Self>) {
        let send = async {
            let mut seen = None;
            // A busy registry is left to answer those who are joining.
            _ = self.registry.view().wait_for(Option::is_some).await;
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
                _ = self.session.open().await;
                if self.notice_loss().await.is_ok_and(|is_lost| is_lost) {
                    self.send_until_taken().await;
                }
                sleep(STEP).await;
            }
        };
        tokio::join!(send, renew, self.session.keep_open(), self.session.keep_beating());
    }

    async fn send_until_taken(&self) {
        while let Err(error) = self.send().await {
            tracing::debug!(%error, "cannot copy the record of uses to the registry");
            sleep(AFTER_A_FAILURE.mul_f64(1.0 + fastrand::f64())).await;
        }
    }

    pub async fn send_before_exit(&self) {
        self.running.lock().iter().for_each(AbortHandle::abort);
        if self.registry.is_connected() {
            _ = timeout(MOST_DELAY, self.send().and_then(|()| self.session.close())).await;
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
            let mut copied = Copied::after(self.copied.lock().get(&key).copied(), time);
            if suffices(found, time) {
                // Another's clock may be ahead.
                copied.until = found.unwrap_or(time).clamp(time, copied.until);
            } else {
                self.registry
                    .raise_time_of_use(&name(key), copied.until, copied.until - GRAIN_SECONDS)
                    .await?;
            }
            self.copied.lock().insert(key, copied);
        }
        Ok(())
    }

    /// The latest first.
    fn due(&self) -> Vec<(u64, f64)> {
        let (last, copied, now) = (self.uses.last(), self.copied.lock(), unix_seconds());
        // No use lies ahead, whatever our clock once said.
        let known = last.known().map(|(key, time)| (key, time.min(now)));
        let mut due =
            Vec::from_iter(known.filter(|(key, time)| copied.get(key).is_none_or(|it| it.until < *time)));
        due.sort_by(|a, b| b.1.total_cmp(&a.1));
        due
    }

    /// A registry that lacks our latest copy has gone back to a backup, and may lack any other use.
    async fn notice_loss(&self) -> Result<bool, RegistryError> {
        let latest =
            self.copied.lock().iter().map(|it| (*it.0, it.1.until)).max_by(|a, b| a.1.total_cmp(&b.1));
        let Some((key, time)) = latest else { return Ok(false) };
        let is_lost = !suffices(self.registry.times_of_use(&[name(key)]).await?[0], time);
        if is_lost {
            begin_again(&self.registry).await?;
            self.copied.lock().clear();
        }
        Ok(is_lost)
    }

    /// Takes versions, each with how many seconds to look back, and a survey of the fleet about them. Gives its answers, the
    /// versions that the registry knows to have been used, and for how many seconds it has had every use.
    pub async fn beside(
        survey: impl Future<Output = FleetStatus>,
        registry: &Registry,
        versions: &[(Digest, f64)],
    ) -> (FleetStatus, Result<(Vec<Digest>, f64), String>) {
        let grace = versions.iter().map(|it| it.1).fold(f64::INFINITY, f64::min);
        let (audit, fleet) = (patiently(Audit::begin(registry, grace)).await, survey.await);
        let read = async |audit: Audit| {
            // Last, since a node that has left meanwhile has sent its uses before it closed its session.
            let (seconds, now) = (audit.end(registry, &fleet).await?, unix_seconds());
            let times =
                registry.times_of_use(&Vec::from_iter(versions.iter().map(|it| name(key(it.0))))).await?;
            let used = versions
                .iter()
                .zip(times)
                .filter(|(it, time)| time.is_some_and(|time| is_within(now - time, it.1)));
            Ok((used.map(|(it, _)| it.0).collect(), seconds))
        };
        let copied = async { patiently(read(audit?)).await }.await;
        (fleet, copied)
    }
}

async fn patiently<T>(work: impl Future<Output = Result<T, RegistryError>>) -> Result<T, String> {
    timeout(PATIENCE, work).await.map_err(|_| "the registry does not answer")?.map_err(|it| it.to_string())
}

/// The start of the digest, which is all that a node's record has.
fn name(key: u64) -> String {
    format!("{:016x}", key.swap_bytes())
}

fn suffices(copy: Option<f64>, time: f64) -> bool {
    copy.is_some_and(|it| it >= time - GRAIN_SECONDS)
}

/// A span that is shorter than the error is taken as it is, or nothing could be freed at once.
fn is_within(age: f64, span: f64) -> bool {
    age < span + if span >= MOST_ERROR_SECONDS { MOST_ERROR_SECONDS } else { 0.0 }
}

#[test]
fn no_use_is_later_than_its_copy_and_a_busy_version_is_sent_ever_more_rarely() {
    let (mut copied, mut sent) = (None::<Copied>, Vec::new());
    for time in (0..86_400).map(f64::from) {
        if copied.is_none_or(|it| it.until < time) {
            copied = Some(Copied::after(copied, time));
            sent.push(time);
        }
        assert!(copied.is_some_and(|it| (time..=time + (time / 8.0).min(600.0)).contains(&it.until)));
    }
    assert!(sent.len() < 210, "{}", sent.len());
    assert_eq!(Copied::after(copied, 1e6).until, 1e6);
}
