//! Accepts peers, and keeps strangers from crowding them out.
//!
//! A new connection is a *stranger* until it knocks with the secret, and a *caller* from then until its
//! handshake ends. Both kinds are capped. Too many callers make the rest wait in the kernel's backlog, so a
//! crowd of members is never turned away. Too many strangers cost the address that has the most of them its
//! oldest one, so a flood displaces itself.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, Id, JoinSet};
use tokio::time::{Instant, sleep_until, timeout};

use crate::dialer::socket_for;
use crate::handshake::Caller;
use crate::{Connection, Security, WireError};

/// A whole fleet may dial one planner at once. The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: u32 = 16_384;
/// For strangers, and again for callers. Each costs a descriptor and a few kilobytes.
const MAX_HANDSHAKES: u64 = 512;
/// The caps protect us, so this can be long enough for a member on a starved machine.
const STEP_TIMEOUT: Duration = Duration::from_secs(30);
/// Out of descriptors, the socket stays readable and retrying at once would spin.
const ACCEPT_RETRY: Duration = Duration::from_millis(50);
/// A flood must not fill the log either.
const WARNING_GAP: Duration = Duration::from_secs(10);

/// A listening socket that yields only authenticated peers.
pub struct Listener {
    socket: TcpListener,
    local_addr: SocketAddr,
    security: Security,
    capacity: usize,
    strangers: JoinSet<Step<Progress>>,
    /// The running tasks of `strangers`, oldest first.
    arrivals: VecDeque<(IpAddr, AbortHandle)>,
    callers: JoinSet<Step<Connection>>,
    accepted: usize,
    paused_until: Option<Instant>,
    quiet_until: Instant,
}

type Step<T> = (SocketAddr, Result<T, WireError>);

enum Progress {
    Knocked(Caller),
    Admitted(Connection),
}

impl Listener {
    /// Must be called inside a runtime.
    pub fn bind(addr: SocketAddr, security: Security) -> io::Result<Self> {
        let socket = socket_for(addr)?;
        socket.set_reuseaddr(true)?;
        socket.bind(addr)?;
        let socket = socket.listen(BACKLOG)?;
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Ok(Self {
            local_addr: socket.local_addr()?,
            socket,
            security,
            capacity: (descriptors / 4).clamp(1, MAX_HANDSHAKES) as usize,
            strangers: JoinSet::new(),
            arrivals: VecDeque::new(),
            callers: JoinSet::new(),
            accepted: 0,
            paused_until: None,
            quiet_until: Instant::now(),
        })
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.local_addr
    }

    /// For socket options, which accepted connections inherit.
    pub fn tcp(&self) -> &TcpListener {
        &self.socket
    }

    /// Cancel-safe. Dialers get through only while this is being awaited.
    pub async fn accept(&mut self) -> Connection {
        loop {
            let open = self.paused_until.is_none() && self.callers.len() < self.capacity;
            let resume_at = self.paused_until.unwrap_or_else(Instant::now);
            tokio::select! {
                biased;
                Some(joined) = self.callers.join_next() => match joined {
                    Ok((_, Ok(connection))) => return connection,
                    Ok((peer, Err(error))) => self.report(peer, &error),
                    Err(error) => tracing::debug!(%error, "a handshake was cut short"),
                },
                Some(joined) = self.strangers.join_next_with_id() => {
                    // An error is a stranger that we displaced.
                    if let Ok((task, step)) = joined && let Some(connection) = self.advance(task, step) {
                        return connection;
                    }
                }
                () = sleep_until(resume_at), if self.paused_until.is_some() => self.paused_until = None,
                incoming = self.socket.accept(), if open => self.receive(incoming).await,
            }
        }
    }

    async fn receive(&mut self, incoming: io::Result<(TcpStream, SocketAddr)>) {
        match incoming {
            Ok((tcp, peer)) => self.greet(tcp, peer),
            Err(error) => {
                if self.may_warn() {
                    tracing::warn!(%error, "cannot accept peers for now");
                }
                self.paused_until = Some(Instant::now() + ACCEPT_RETRY);
            }
        }
        // Knocks that have already arrived must be read before their senders can be displaced.
        self.accepted += 1;
        if self.accepted.is_multiple_of(self.capacity.div_ceil(16)) {
            tokio::task::yield_now().await;
        }
    }

    fn greet(&mut self, tcp: TcpStream, peer: SocketAddr) {
        if self.arrivals.len() >= self.capacity {
            self.displace_stranger();
        }
        let security = self.security.clone();
        let task = self.strangers.spawn(step(peer, async move {
            let caller = Caller::answer(tcp, &security).await?;
            match security.secret {
                Some(_) => Ok(Progress::Knocked(caller)),
                // Anyone can knock, so a knock earns nothing.
                None => Box::pin(caller.admit(&security)).await.map(Progress::Admitted),
            }
        }));
        self.arrivals.push_back((peer.ip(), task));
    }

    fn displace_stranger(&mut self) {
        self.arrivals.retain(|(_, task)| !task.is_finished());
        if self.arrivals.len() < self.capacity {
            return;
        }
        let mut counts = HashMap::<IpAddr, usize>::new();
        for (ip, _) in &self.arrivals {
            *counts.entry(*ip).or_default() += 1;
        }
        let most = counts.values().max();
        let oldest = self.arrivals.iter().position(|(ip, _)| counts.get(ip) == most);
        if let Some((ip, task)) = oldest.and_then(|index| self.arrivals.remove(index)) {
            task.abort();
            if self.may_warn() {
                tracing::warn!(from = %ip, "too many unauthenticated connections; dropping the oldest");
            }
        }
    }

    fn advance(&mut self, task: Id, (peer, outcome): Step<Progress>) -> Option<Connection> {
        self.arrivals.retain(|(_, other)| other.id() != task);
        match outcome {
            Ok(Progress::Admitted(connection)) => return Some(connection),
            Ok(Progress::Knocked(caller)) => {
                let security = self.security.clone();
                self.callers.spawn(step(peer, async move { caller.admit(&security).await }));
            }
            Err(error) => self.report(peer, &error),
        }
        None
    }

    fn report(&mut self, peer: SocketAddr, error: &WireError) {
        if error.is_misconfiguration() && self.may_warn() {
            tracing::warn!(%peer, %error, "refused a connection");
        } else {
            tracing::debug!(%peer, %error, "a handshake failed");
        }
    }

    fn may_warn(&mut self) -> bool {
        let now = Instant::now();
        let due = now >= self.quiet_until;
        if due {
            self.quiet_until = now + WARNING_GAP;
        }
        due
    }
}

async fn step<T>(peer: SocketAddr, work: impl Future<Output = Result<T, WireError>>) -> Step<T> {
    let outcome = timeout(STEP_TIMEOUT, work).await;
    (peer, outcome.unwrap_or_else(|elapsed| Err(WireError::Io(elapsed.into()))))
}
