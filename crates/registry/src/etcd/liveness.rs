//! Showing etcd that we are alive, and making sure that the member we talk to is.

use std::{
    convert::Infallible,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    StreamExt,
    channel::mpsc::{UnboundedReceiver, unbounded},
    future::ready,
    stream::FuturesUnordered,
};
use tokio::time::{Instant, sleep, timeout};
use tonic::{Code, Status, Streaming};

use super::{
    Etcd, Members, PATIENCE,
    client::{Client, GRANT, RENEW, ask, is_silence, within},
    messages::{Grant, Lease, LeaseId},
};
use crate::publisher::Reporter;

/// Nothing urgent waits for this: agents bypass a dead peer long before etcd forgets it.
const MEMBER_SECONDS: i64 = 10;
const RECENT_SECONDS: i64 = crate::driver::LATELY.as_secs() as i64;
const RENEW_EVERY: Duration = Duration::from_secs(3);
const GRACE: Duration = Duration::from_millis(500);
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
    /// We choose their numbers, so that renewals need not wait for the answer to the grant.
    pub fn draw() -> Self {
        Self { short: fastrand::i64(1..), long: fastrand::i64(1..) }
    }

    pub async fn grant(self, client: &Client) -> Result<(), Status> {
        let grant = |id, ttl_seconds| client.call::<_, Lease>(GRANT, Grant { ttl_seconds, id });
        tokio::try_join!(grant(self.short, MEMBER_SECONDS), grant(self.long, RECENT_SECONDS)).map(drop)
    }

    pub async fn renew(self, client: &Client) -> Result<Infallible, Status> {
        outlast_backlog(|| self.renew_on_one_stream(client)).await
    }

    /// Renewals go out by the clock, however late their answers are. Those show a connection that has gone silent.
    async fn renew_on_one_stream(self, client: &Client) -> Result<Infallible, Status> {
        let (renewals, requests) = unbounded();
        // Not as part of the stream, which would outlive the session.
        let send = async {
            for round in 0usize.. {
                let long = round.is_multiple_of(LONG_EVERY).then_some(self.long);
                [self.short].into_iter().chain(long).for_each(|id| ask(&renewals, LeaseId { id }));
                sleep(RENEW_EVERY).await;
            }
        };
        tokio::select! {
            () = send => unreachable!("the rounds have no end"),
            failure = self.await_answers(client.clone(), requests) => failure,
        }
    }

    /// A renewal may come before the grant. If that never came, or an earlier lease has run out, to register fails.
    async fn await_answers(
        self,
        mut client: Client,
        requests: UnboundedReceiver<LeaseId>,
    ) -> Result<Infallible, Status> {
        let mut answers: Streaming<Lease> = client.stream(RENEW, requests).await?;
        client.patience = RENEW_EVERY + PATIENCE;
        let mut has_lived = [false; 2];
        loop {
            let answer = client.in_time(answers.message()).await?;
            let Lease { id, ttl_seconds } = answer.ok_or_else(|| Status::unavailable("renewals ended"))?;
            if ttl_seconds > 0 {
                has_lived[usize::from(id == self.long)] = true;
            } else if has_lived[usize::from(id == self.long)] {
                return Err(Status::not_found("our lease ran out"));
            }
        }
    }

    /// Whether it says that one of them is no more.
    pub fn are_lost(status: &Status) -> bool {
        status.code() == Code::NotFound && status.message().contains("lease")
    }
}

/// The members that a session could move to, its own among them.
///
/// To move costs etcd a registration. So a fleet stays with an etcd that is slow for everybody, and leaves a connection
/// only when a new one is quicker.
pub struct Rivals {
    pub(super) members: Arc<Members>,
    pub reporter: Reporter,
    pub has_warned: AtomicBool,
}

impl Rivals {
    pub async fn race<T>(
        &self,
        patience: Duration,
        step: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Status> {
        let mut step = pin!(step);
        if let Ok(outcome) = timeout(patience, &mut step).await {
            return outcome;
        }
        self.reporter.set_stalled(true);
        if !self.has_warned.swap(true, Relaxed) {
            tracing::warn!(cause = "it is late", "etcd is unavailable; keeping the peers last known");
        }
        let find_another = async {
            while find_member(&self.members, None).await.is_none() {
                sleep(PATIENCE.mul_f64(fastrand::f64() / 2.0)).await;
            }
            // etcd may have just caught up, for all.
            sleep(GRACE).await;
        };
        tokio::select! {
            outcome = step => {
                self.reporter.set_stalled(false);
                outcome
            }
            () = find_another => Err(Status::deadline_exceeded(format!("no answer in {patience:?}"))),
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
            let asked = Instant::now();
            let is_stalled = !is_answer(self.take_pulse(&client, reporter).await);
            if !is_stalled {
                self.patience.handle_wait(asked.elapsed());
            }
            if reporter.set_stalled(is_stalled) != is_stalled && is_stalled {
                tracing::warn!("our etcd member answers no reads; keeping the peers and rollouts last known");
            }
            if is_stalled && let Some(other) = find_member(&self.members, Some(at)).await {
                return other;
            }
            sleep(PROBE_EVERY).await;
        }
    }
}

/// The first that answers promptly on a new connection.
async fn find_member(members: &Members, besides: Option<usize>) -> Option<usize> {
    let endpoints = members.endpoints().await;
    let tries =
        endpoints.chunks(1).enumerate().filter(|&(at, _)| Some(at) != besides).map(async |(at, one)| {
            let (client, _) = within(PATIENCE, Client::connect(one, 0, PATIENCE)).await.ok()?;
            is_answer(client.probe().await).then_some(at)
        });
    FuturesUnordered::from_iter(tries).filter_map(ready).next().await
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
