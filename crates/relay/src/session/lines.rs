//! The control connections of one state machine: a version's node, or the agent's index.

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use chainload_chain::{ConnId, Event, Message};
use chainload_model::Digest;
use chainload_wire::Connection;

use crate::{
    Shared,
    peers::{
        allowance::{Share, Use},
        call::Sign,
        protocol::Hello,
    },
    session::{
        control::Control,
        hearing::{Heard, Hearing, Stopwatch},
        input::{Inbox, Input},
    },
};

pub struct Lines {
    shared: Arc<Shared>,
    inbox: Inbox,
    /// `None` for the index.
    version: Option<Digest>,
    controls: HashMap<ConnId, Control>,
    pub hearing: Hearing,
}

impl Lines {
    pub fn new(shared: Arc<Shared>, inbox: Inbox, version: Option<Digest>) -> Self {
        Self { shared, inbox, version, controls: HashMap::new(), hearing: Hearing::default() }
    }

    pub fn accept(&mut self, conn: ConnId, peer: IpAddr, connection: Connection, share: Share) {
        self.start(conn, peer, async { Ok(connection) }, share);
    }

    /// A `sponsor` is a peer on whose word alone we call.
    pub fn open(&mut self, conn: ConnId, peer: SocketAddr, sponsor: Option<IpAddr>) {
        let (shared, inbox) = (self.shared.clone(), self.inbox.clone());
        let allowance = match sponsor {
            Some(caller) => shared.allowances.at(caller, Use::Connections),
            None => shared.allowances.at(shared.me.ip(), Use::OwnCalls),
        };
        let Ok(share) = allowance.try_one() else {
            return self.hearing.push(Heard { conn, from: peer.ip(), message: None });
        };
        let tell = move |sign| {
            _ = inbox.send(Input::Event(match sign {
                Sign::Reached => Event::Reached(conn),
                Sign::Stopped => Event::Stopped(peer),
            }));
        };
        let hello = self.version.map_or(Hello::Index, Hello::Control);
        self.start(conn, peer.ip(), async move { shared.call_and_watch(peer, &hello, tell).await }, share);
    }

    /// Returns false if the connection has had to be closed.
    pub fn send(&mut self, conn: ConnId, message: &Message) -> bool {
        let is_full = self.controls.get(&conn).is_some_and(|control| control.send(message).is_err());
        if is_full {
            self.close(conn);
        }
        !is_full
    }

    pub fn close(&mut self, conn: ConnId) {
        self.controls.remove(&conn);
    }

    /// See [`Hearing::take_turn`].
    pub fn hear(&mut self, watch: &mut Option<Stopwatch>, mut handle: impl FnMut(Event)) -> Vec<IpAddr> {
        self.hearing.take_turn(&self.shared.debts, watch, |Heard { conn, message, .. }| {
            handle(message.map_or(Event::Closed(conn), |(message, ..)| Event::Message(conn, message)));
        })
    }

    fn start(
        &mut self,
        conn: ConnId,
        peer: IpAddr,
        connect: impl Future<Output = std::io::Result<Connection>> + Send + 'static,
        share: Share,
    ) {
        let (inbox, shared) = (self.inbox.clone(), self.shared.clone());
        self.controls.insert(conn, Control::start((self.version, conn), peer, connect, share, inbox, shared));
    }
}
