//! Showing etcd that we are alive, and making sure that the member we talk to is.

use std::{convert::Infallible, sync::atomic::Ordering::Relaxed, time::Duration};

use futures::{StreamExt, channel::mpsc::unbounded, future::ready, stream::FuturesUnordered};
use tokio::time::{Instant, sleep};
use tonic::{Status, Streaming};

use super::{
    Etcd, PATIENCE,
    client::{Client, GRANT, RENEW, ask, is_silence, within},
    messages::{Grant, Lease, LeaseId},
};
use crate::publisher::Reporter;

/// Nothing urgent waits for this: agents bypass a dead peer long before etcd forgets it.
const MEMBER_SECONDS: i64 = 10;
const RECENT_SECONDS: i64 = crate::driver::LATELY.as_secs() as i64;
const RENEW_EVERY: Duration = Duration::from_secs(3);
/// The long lease is renewed with one in this many renewals of the short.
const LONG_EVERY: usize = 20;
/// 2,400 agents then make 270 empty reads a second, beside 800 renewals.
pub const PROBE_EVERY: Duration = Duration::from_secs(9);

/// Granted together, and given up together.
#[derive(Clone, Copy)]
pub struct Leases {
    /// For our membership, seat and chairs.
    pub short: i64,
    /// For the mark that we were here lately.
    pub long: i64,
}

impl Leases {
    pub async fn grant(client: &Client) -> Result<Self, Status> {
        let grant = |ttl_seconds| client.call::<_, Lease>(GRANT, Grant { ttl_seconds });
        let (short, long) = tokio::try_join!(grant(MEMBER_SECONDS), grant(RECENT_SECONDS))?;
        Ok(Self { short: short.id, long: long.id })
    }

    pub async fn renew(self, client: &Client) -> Result<Infallible, Status> {
        outlast_backlog(|| self.renew_on_one_stream(client)).await
    }

    /// Each renewal is answered, so this is also what notices a connection that has gone silent.
    async fn renew_on_one_stream(self, client: &Client) -> Result<Infallible, Status> {
        let (renewals, requests) = unbounded();
        ask(&renewals, LeaseId { id: self.short });
        let mut answers: Streaming<Lease> = client.stream(RENEW, requests).await?;
        let (mut patience, mut answered) = (client.patience, 0);
        loop {
            let asked = Instant::now();
            let answer = within(patience, answers.message()).await?;
            // Patience that was earned while etcd was overloaded must not outlast that.
            if asked.elapsed() < PATIENCE / 4 {
                patience = PATIENCE;
            }
            if answer.ok_or_else(|| Status::unavailable("renewals ended"))?.ttl_seconds <= 0 {
                return Err(Status::not_found("our lease ran out"));
            }
            answered += 1;
            if answered % (LONG_EVERY + 1) == 1 {
                ask(&renewals, LeaseId { id: self.long });
            } else {
                sleep(RENEW_EVERY).await;
                ask(&renewals, LeaseId { id: self.short });
            }
        }
    }
}

/// A leader that is a second behind with its writes ends the stream of renewals. If that ended the session too, a whole fleet
/// would register again, and keep it behind: see journal/two-thousand.md.
async fn outlast_backlog<F>(renew: impl Fn() -> F) -> Result<Infallible, Status>
where
    F: Future<Output = Result<Infallible, Status>>,
{
    loop {
        let Err(status) = renew().await;
        if !status.message().ends_with("waiting for the applied index took too long") {
            return Err(status);
        }
        sleep(RENEW_EVERY.mul_f64(fastrand::f64() / 3.0)).await;
    }
}

impl Etcd {
    /// A revision that has fallen shows an etcd that was restored from a backup, and lacks those who joined since.
    pub(super) async fn take_pulse(&self, client: &Client, reporter: &Reporter) -> Result<(), Status> {
        let before = self.revision.load(Relaxed);
        let now = client.probe().await?;
        if now < before {
            reporter.forgotten();
        }
        self.revision.store(now, Relaxed);
        Ok(())
    }

    /// Returns a member that works, once the one that `client` is connected to, at `at`, does not.
    ///
    /// A member whose disk hangs still passes renewals on to the leader, but its watches stand still. So do its
    /// reads. If no other does better, we stay and keep our lease: registering again would only add to their load.
    pub(super) async fn await_better_member(&self, client: &Client, at: usize, reporter: &Reporter) -> usize {
        let client = client.with_patience(PATIENCE * 2);
        // A fleet that has connected together does not probe together.
        sleep(PROBE_EVERY.mul_f64(fastrand::f64())).await;
        loop {
            let is_stalled = !is_answer(self.take_pulse(&client, reporter).await);
            if reporter.set_stalled(is_stalled) != is_stalled && is_stalled {
                tracing::warn!("our etcd member answers no reads; keeping the peers and rollouts last known");
            }
            if is_stalled && let Some(other) = self.find_member_besides(at).await {
                return other;
            }
            sleep(PROBE_EVERY).await;
        }
    }

    async fn find_member_besides(&self, at: usize) -> Option<usize> {
        let endpoints = self.endpoints().await;
        let tries =
            endpoints.chunks(1).enumerate().filter(|&(other, _)| other != at).map(async |(other, one)| {
                let (client, _) = Client::connect(one, 0, PATIENCE).await.ok()?;
                is_answer(client.probe().await).then_some(other)
            });
        FuturesUnordered::from_iter(tries).filter_map(ready).next().await
    }
}

/// A refusal is an answer too, so a token that has expired costs no login.
fn is_answer<T>(outcome: Result<T, Status>) -> bool {
    !outcome.is_err_and(|status| is_silence(&status))
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[tokio::test]
    async fn a_leader_that_is_behind_ends_no_session_but_any_other_failure_does() {
        let behind = "etcdserver: request timed out, waiting for the applied index took too long";
        let causes = RefCell::new([behind, behind, "etcdserver: no leader", behind].into_iter());
        let renew = || ready(Err(Status::unavailable(causes.borrow_mut().next().unwrap())));
        let Err(status) = outlast_backlog(renew).await;
        assert_eq!(status.message(), "etcdserver: no leader");
    }
}
