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
    sync::Arc,
    time::{Duration, Instant},
};

use chainload_wire::Connection;

use crate::{allowance::Use, call::Caller, debts::Debts};

/// Any more was a pause of the agent's, which no peer pays for.
const LONGEST_TURN: Duration = Duration::from_millis(100);

/// Apart from the account of control messages, so that a peer which is sent much is not taken for silent.
pub struct Serving {
    debts: Debts,
    caller: Arc<Caller>,
}

/// Who pays for one connection.
#[derive(Clone, Copy)]
pub struct Payer<'a> {
    addr: IpAddr,
    serving: &'a Serving,
}

impl Serving {
    pub fn new(caller: Arc<Caller>) -> Self {
        Self { debts: Debts::default(), caller }
    }

    pub fn payer(&self, connection: &Connection) -> io::Result<Payer<'_>> {
        Ok(Payer { addr: connection.tcp().peer_addr()?.ip(), serving: self })
    }
}

impl Payer<'_> {
    pub async fn pay_for<T>(self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        poll_fn(|context| {
            let began = Instant::now();
            let polled = work.as_mut().poll(context);
            self.serving.debts.charge([self.addr].into_iter(), began.elapsed().min(LONGEST_TURN));
            polled
        })
        .await
    }

    pub fn must_rest(self) -> bool {
        self.serving.debts.rests_until(self.addr).is_some()
    }

    /// Due before each request.
    pub async fn rest(self) {
        if self.must_rest() {
            let _turn = self.serving.caller.allowances.at(self.addr, Use::Rests).take(1).await;
            if let Some(until) = self.serving.debts.rests_until(self.addr) {
                tokio::time::sleep_until(until.into()).await;
            }
        }
    }
}
