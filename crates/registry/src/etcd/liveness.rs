//! Showing etcd that we are alive, and making sure that the member we talk to is.

use std::{convert::Infallible, time::Duration};

use futures::channel::mpsc::unbounded;
use tokio::time::{Instant, sleep};
use tonic::{Status, Streaming};

use super::{
    PATIENCE,
    client::{Client, GRANT, RENEW, ask, is_silence, within},
    messages::{Grant, Lease, LeaseId},
};

/// Nothing urgent waits for this: agents bypass a dead peer long before etcd forgets it.
const MEMBER_SECONDS: i64 = 10;
/// For this long, an agent that falls silent fails the commands that should reach it. It outlasts a reboot or
/// a switch's, and a machine that has died for good should not fail them for ever.
const RECENT_SECONDS: i64 = 600;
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

    /// Each renewal is answered, so this is also what notices a connection that has gone silent.
    pub async fn renew(self, client: &Client) -> Result<Infallible, Status> {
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

/// A member whose disk hangs still passes renewals on to the leader, but its watches stand still. So do its
/// reads. A refusal is an answer too, so a token that has expired costs no login.
pub async fn await_stall(client: &Client) -> Result<Infallible, Status> {
    let client = client.with_patience(PATIENCE * 2);
    loop {
        sleep(PROBE_EVERY).await;
        if client.probe().await.is_err_and(|status| is_silence(&status)) {
            return Err(Status::deadline_exceeded("its member renews leases but answers no reads"));
        }
    }
}
