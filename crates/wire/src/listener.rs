//! Accepts peers, and keeps strangers from crowding them out.
//!
//! A new connection is a *stranger* until its client hello proves the secret, and a *caller* from then until
//! its handshake ends. Both kinds are capped, and a stranger too many displaces another. Too many callers make
//! the rest wait in the kernel's backlog, so a crowd of members is never turned away. But client hellos can be
//! recorded and replayed, so once a full house of callers has got nowhere, they displace each other as
//! strangers do.
//!
//! With no secret, a [pass](crate::pass) makes a caller. One who has none stays a stranger to the end of its handshake.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use rustix::net::sockopt::{set_socket_reuseport, set_tcp_congestion, tcp_congestion};
use rustix::process::{Resource, getrlimit};
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

use crate::dialer::socket_for;
use crate::handshake::Caller;
use crate::reserve::check_room;
use crate::route::Machine;
use crate::{Advertised, Card, Cards, Connection, Crowd, Security, WireError};

/// A whole fleet may dial one planner at once. The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: u32 = 16_384;
/// For strangers, and again for callers. Each costs a descriptor and a few kilobytes.
const MAX_HANDSHAKES: u64 = 512;
/// The caps protect us, so this can be long enough for a member on a starved machine.
const STEP_TIMEOUT: Duration = Duration::from_secs(30);
/// If a full house of callers is not half admitted in this long, they are recordings.
const STALLED: Duration = Duration::from_secs(3);
/// Long enough that letting it lapse gains an attacker nothing.
const DISTRUST: Duration = Duration::from_secs(600);
/// Out of descriptors, the socket stays readable and retrying at once would spin.
const ACCEPT_RETRY: Duration = Duration::from_millis(50);
/// A flood must not fill the log either.
const WARNING_GAP: Duration = Duration::from_secs(10);
/// How soon a card that has been made again is listened on again.
const CARD_CHECK: Duration = Duration::from_secs(1);

/// A listening socket that yields only authenticated peers.
pub struct Listener {
    /// The first is the node's own, and the rest are its cards'.
    sockets: Vec<TcpListener>,
    /// The name and the address of each of the rest.
    bound_to: Vec<(String, SocketAddr)>,
    next_card_check: Instant,
    cards: Arc<Cards>,
    local_addr: SocketAddr,
    security: Security,
    machine: Machine,
    advertised: Option<Advertised>,
    has_met_proxy: bool,
    capacity: usize,
    strangers: JoinSet<Step<Progress>>,
    stranger_crowd: Crowd,
    callers: JoinSet<Step<Connection>>,
    caller_crowd: Crowd,
    /// When room for callers ran out, and how many have been admitted since.
    stall: Option<(Instant, usize)>,
    distrusts_until: Instant,
    /// The greetings of the latest callers. One that comes again shows a replay before it has cost anything.
    heard: VecDeque<Vec<u8>>,
    accepted: usize,
    paused_until: Option<Instant>,
    quiet_until: Instant,
}

type Step<T> = (SocketAddr, Result<T, WireError>);

enum Progress {
    Greeted(Caller),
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
        let capacity = (descriptors / 4).clamp(1, MAX_HANDSHAKES) as usize;
        Ok(Self {
            local_addr: socket.local_addr()?,
            sockets: vec![socket],
            bound_to: Vec::new(),
            next_card_check: Instant::now(),
            cards: Arc::default(),
            security,
            machine: Machine::here(),
            advertised: None,
            has_met_proxy: false,
            capacity,
            strangers: JoinSet::new(),
            stranger_crowd: Crowd::new(capacity),
            callers: JoinSet::new(),
            // Strangers that were let in before the door closed may all send client hellos.
            caller_crowd: Crowd::new(2 * capacity),
            stall: None,
            distrusts_until: Instant::now(),
            heard: VecDeque::new(),
            accepted: 0,
            paused_until: None,
            quiet_until: Instant::now(),
        })
    }

    /// Calls to any other address but the socket's own are refused.
    pub fn advertise(&mut self, advertised: Advertised) {
        self.advertised = Some(advertised);
    }

    /// Takes the calls that come by that card, at its address. Those to the node's `own` address are left as they are.
    pub fn listen_on(&mut self, card: &Card, own: SocketAddr) -> io::Result<()> {
        let (addr, is_everywhere) = (card.endpoint.addr, self.local_addr.ip().is_unspecified());
        if addr == self.local_addr || is_everywhere && addr == own {
            return Ok(());
        }
        // Ours got its port before it allowed this, so a second agent is still refused.
        set_socket_reuseport(self.tcp(), is_everywhere)?;
        self.sockets.push(self.socket_on(&card.name, addr)?);
        self.bound_to.push((card.name.clone(), addr));
        Ok(())
    }

    fn socket_on(&self, device: &str, addr: SocketAddr) -> io::Result<TcpListener> {
        let socket = socket_for(addr)?;
        socket.set_reuseaddr(true)?;
        socket.set_reuseport(self.local_addr.ip().is_unspecified())?;
        socket.bind_device(Some(device.as_bytes()))?;
        socket.bind(addr)?;
        socket.listen(BACKLOG)
    }

    /// A socket is bound to a device's number, which changes when its driver is reloaded. Only root may bind one twice.
    fn replace_sockets_of_lost_cards(&mut self) {
        self.next_card_check = Instant::now() + CARD_CHECK;
        for (at, (name, addr)) in (1..).zip(&self.bound_to) {
            let device = SockRef::from(&self.sockets[at]).device().ok().flatten();
            if device.as_deref() != Some(name.as_bytes())
                && let Ok(socket) = self.socket_on(name, *addr)
            {
                tracing::info!(%name, "one of the --interfaces has been made again; listening on it");
                self.sockets[at] = socket;
                self.share_congestion_control();
            }
        }
    }

    /// It must be [listening on](Self::listen_on) each.
    pub fn offer(&mut self, cards: Arc<Cards>) {
        self.cards = cards;
    }

    /// Gives the cards' sockets that of [the node's own](Self::tcp).
    pub fn share_congestion_control(&self) {
        let name = tcp_congestion(self.tcp()).unwrap_or_default();
        self.sockets[1..].iter().for_each(|socket| _ = set_tcp_congestion(socket, &name));
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.local_addr
    }

    /// For socket options, which accepted connections inherit.
    pub fn tcp(&self) -> &TcpListener {
        &self.sockets[0]
    }

    /// Cancel-safe. Dialers get through only while this is being awaited.
    pub async fn accept(&mut self) -> Connection {
        loop {
            let closed_until = self.closed_until();
            tokio::select! {
                biased;
                Some(joined) = self.callers.join_next() => match joined {
                    Ok((_, Ok(connection))) => {
                        self.stall = self.stall.map(|(since, admitted)| (since, admitted + 1));
                        return connection;
                    }
                    Ok((peer, Err(error))) => self.report(peer, &error),
                    Err(error) => tracing::debug!(%error, "a handshake was cut short"),
                },
                Some(joined) = self.strangers.join_next() => {
                    // An error is a stranger that we displaced.
                    if let Ok(step) = joined && let Some(connection) = self.advance(step) {
                        return connection;
                    }
                }
                () = sleep_until(self.next_card_check), if !self.bound_to.is_empty() => self.replace_sockets_of_lost_cards(),
                () = sleep_until(closed_until.unwrap_or_else(Instant::now)), if closed_until.is_some() => {}
                incoming = next_call(&self.sockets, self.accepted), if closed_until.is_none() => self.receive(incoming).await,
            }
        }
    }

    fn closed_until(&mut self) -> Option<Instant> {
        let now = Instant::now();
        let paused_until = self.paused_until.filter(|&until| now < until);
        if self.callers.len() < self.capacity || now < self.distrusts_until {
            return paused_until;
        }
        self.stall.take_if(|(since, admitted)| *admitted * 2 >= self.capacity || *since + STALLED * 2 < now);
        let limit = self.stall.get_or_insert((now, 0)).0 + STALLED;
        if now < limit {
            return Some(limit);
        }
        tracing::warn!(
            "many callers greet us and never finish; somebody may be replaying an agent's greeting"
        );
        self.distrusts_until = now + DISTRUST;
        paused_until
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
        // Client hellos that have already arrived must be read before their senders can be displaced.
        self.accepted += 1;
        if self.accepted.is_multiple_of(self.capacity.div_ceil(16)) {
            tokio::task::yield_now().await;
        }
    }

    fn greet(&mut self, tcp: TcpStream, peer: SocketAddr) {
        let (security, machine, cards) = (self.security.clone(), self.machine, self.cards.clone());
        // A card's address is advertised too.
        let card =
            cards.own().first().and_then(|_| cards.at(tcp.local_addr().ok()?)).map(|it| it.endpoint.addr);
        let own =
            self.advertised.filter(|it| card.is_none_or(|card| card == it.addr || self.local_addr == card));
        let advertised = own.or(card.map(|addr| Advertised { addr, trusts_proxy: false }));
        let task = self.strangers.spawn(step(peer, async move {
            let caller = Caller::answer(tcp, &security, machine, advertised, !cards.own().is_empty()).await?;
            match caller.is_vouched_for {
                false => Box::pin(admit(caller, cards)).await.map(Progress::Admitted),
                true => Ok(Progress::Greeted(caller)),
            }
        }));
        let displaced = self.stranger_crowd.add(peer.ip(), task);
        self.report_displaced(displaced);
    }

    fn report_displaced(&mut self, from: Option<IpAddr>) {
        if let Some(from) = from.filter(|_| self.may_warn()) {
            tracing::warn!(%from, "too many unauthenticated connections; dropping the oldest");
        }
    }

    fn advance(&mut self, (peer, outcome): Step<Progress>) -> Option<Connection> {
        match outcome {
            Ok(Progress::Admitted(connection)) => return Some(connection),
            Ok(Progress::Greeted(caller)) => {
                if caller.is_indirect() && !std::mem::replace(&mut self.has_met_proxy, true) {
                    tracing::warn!(%peer, "a peer's call came through a proxy or NAT; such connections are encrypted, which costs CPU");
                }
                if self.heard.iter().any(|greeting| greeting == caller.greeting()) {
                    self.distrusts_until = Instant::now() + DISTRUST;
                }
                self.heard.truncate(self.capacity);
                self.heard.push_front(caller.greeting().to_vec());
                let task = self.callers.spawn(step(peer, admit(caller, self.cards.clone())));
                let displaced = self.caller_crowd.add(peer.ip(), task);
                self.report_displaced(displaced);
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

/// Calls for which there is no room wait in the kernel's backlog. The sockets take turns at being asked first.
async fn next_call(sockets: &[TcpListener], turn: usize) -> io::Result<(TcpStream, SocketAddr)> {
    poll_fn(|context| {
        check_room(&sockets[0])?;
        let in_turn = sockets.iter().cycle().skip(turn % sockets.len()).take(sockets.len());
        in_turn.map(|socket| socket.poll_accept(context)).find(Poll::is_ready).unwrap_or(Poll::Pending)
    })
    .await
}

async fn admit(caller: Caller, cards: Arc<Cards>) -> Result<Connection, WireError> {
    let mut connection = caller.admit().await?;
    cards.answer(&mut connection).await?;
    Ok(connection)
}

async fn step<T>(peer: SocketAddr, work: impl Future<Output = Result<T, WireError>>) -> Step<T> {
    let outcome = timeout(STEP_TIMEOUT, work).await;
    (peer, outcome.unwrap_or_else(|elapsed| Err(WireError::Io(elapsed.into()))))
}
