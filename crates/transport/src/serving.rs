//! Requests for chunks that are served on the agent's own thread, from the cache or from storage.
//!
//! A request is four bytes, and a peer may have thousands waiting on each of thousands of connections. So the work is
//! timed. Once an address has had half of the thread, its connections go on one at a time, as it has rested.
//! That goes by the wall clock: an agent that gets under half of a core would never have worked for half of the time.

use std::{
    future::poll_fn,
    io,
    net::IpAddr,
    pin::pin,
    time::{Duration, Instant},
};

use chainload_wire::Connection;

use crate::{Shared, peers::allowance::Use, session::hearing::Debts};

/// Any more was a pause of the agent's, which no peer pays for.
const LONGEST_TURN: Duration = Duration::from_millis(100);

/// Apart from the account of control messages, so that a peer which is sent much is not taken for silent.
#[derive(Default)]
pub struct Serving(Debts);

/// Who pays for one connection.
#[derive(Clone, Copy)]
pub struct Payer<'a> {
    addr: IpAddr,
    shared: &'a Shared,
}

impl<'a> Payer<'a> {
    pub fn of(connection: &Connection, shared: &'a Shared) -> io::Result<Self> {
        Ok(Self { addr: connection.tcp().peer_addr()?.ip(), shared })
    }

    pub async fn pay_for<T>(self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        poll_fn(|context| {
            let began = Instant::now();
            let polled = work.as_mut().poll(context);
            self.shared.serving.0.charge([self.addr].into_iter(), began.elapsed().min(LONGEST_TURN));
            polled
        })
        .await
    }

    pub fn must_rest(self) -> bool {
        self.shared.serving.0.rests_until(self.addr).is_some()
    }

    /// Due before each request.
    pub async fn rest(self) {
        if self.must_rest() {
            let _turn = self.shared.allowances.at(self.addr, Use::Rests).take(1).await;
            if let Some(until) = self.shared.serving.0.rests_until(self.addr) {
                tokio::time::sleep_until(until.into()).await;
            }
        }
    }
}
