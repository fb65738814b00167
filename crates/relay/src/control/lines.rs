//! The control connections of one state machine: a version's node, or the agent's index.

use std::{
    collections::HashMap,
    io,
    net::{IpAddr, SocketAddr},
    sync::{Arc, Once},
};

use chainload_chain::{ConnId, Event, Message};
use chainload_model::Digest;
use chainload_transport::{
    Sign,
    allowance::{Share, Use},
    debts::Stopwatch,
    protocol::Hello,
};

use crate::{
    control::{
        carrier::Carrier,
        conversation::Control,
        hearing::{Heard, Hearing},
        switchboard::Switchboard,
    },
    input::{Inbox, Input},
};

pub struct Lines {
    board: Arc<Switchboard>,
    inbox: Inbox,
    /// `None` for the index.
    version: Option<Digest>,
    controls: HashMap<ConnId, Control>,
    /// Calls, with their sponsors, that wait for their first message. That shows what they are for.
    unspoken: HashMap<ConnId, (SocketAddr, Option<IpAddr>)>,
    pub hearing: Hearing,
}

impl Lines {
    pub fn new(board: Arc<Switchboard>, inbox: Inbox, version: Option<Digest>) -> Self {
        let (controls, unspoken, hearing) = Default::default();
        Self { board, inbox, version, controls, unspoken, hearing }
    }

    pub fn accept(&mut self, conn: ConnId, peer: IpAddr, carrier: Carrier, share: Share) {
        self.start(conn, peer, async { Ok(carrier) }, share);
    }

    /// A `sponsor` is a peer on whose word alone we call.
    pub fn open(&mut self, conn: ConnId, peer: SocketAddr, sponsor: Option<IpAddr>) {
        self.unspoken.insert(conn, (peer, sponsor));
    }

    fn call(&mut self, conn: ConnId, peer: SocketAddr, sponsor: Option<IpAddr>, first: &Message) {
        let (board, inbox) = (self.board.clone(), self.inbox.clone());
        let (payer, what) =
            sponsor.map_or((board.caller.me.ip(), Use::OwnCalls), |it| (it, Use::Connections));
        let allowance = board.caller.allowances.at(payer, what);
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
        // A test of a link is timed, and its ballast would hold others up. One version has too few lines to gain.
        // And trunks outlast their lines, so they must leave room for calls.
        let is_test = matches!(first, Message::Test(_) | Message::Ballast(_) | Message::WantBallast(_));
        let on_trunk = self.version.filter(|_| {
            !is_test && board.sessions.lock().len() > 1 && !board.caller.allowances.is_half_used(payer, what)
        });
        let connect = async move {
            let reached = Once::new();
            let tell =
                |sign| if sign == Sign::Reached { reached.call_once(|| tell(sign)) } else { tell(sign) };
            if let Some(version) = on_trunk {
                return board.trunks.call(peer, version, allowance, tell).await.map(Carrier::Shared);
            }
            board.caller.call_and_watch(peer, &hello, tell).await.map(Carrier::Own)
        };
        // Boxed, or the line would keep room for a handshake for as long as it is open.
        self.start(conn, peer.ip(), Box::pin(connect), share);
    }

    /// Returns false if the connection has had to be closed.
    pub fn send(&mut self, conn: ConnId, message: &Message) -> bool {
        if let Some((peer, sponsor)) = self.unspoken.remove(&conn) {
            self.call(conn, peer, sponsor, message);
        }
        let is_full = self.controls.get(&conn).is_some_and(|control| control.send(message).is_err());
        if is_full {
            self.close(conn);
        }
        !is_full
    }

    pub fn len(&self) -> usize {
        self.controls.len()
    }

    pub fn close(&mut self, conn: ConnId) {
        self.unspoken.remove(&conn);
        self.controls.remove(&conn);
    }

    /// See [`Hearing::take_turn`].
    pub fn hear(&mut self, watch: &mut Option<Stopwatch>, mut handle: impl FnMut(Event)) -> Vec<IpAddr> {
        self.hearing.take_turn(&self.board.debts, watch, |Heard { conn, message, .. }| {
            handle(message.map_or(Event::Closed(conn), |(message, ..)| Event::Message(conn, message)));
        })
    }

    fn start(
        &mut self,
        conn: ConnId,
        peer: IpAddr,
        connect: impl Future<Output = io::Result<Carrier>> + Send + 'static,
        share: Share,
    ) {
        let (inbox, board) = (self.inbox.clone(), self.board.clone());
        self.controls.insert(conn, Control::start((self.version, conn), peer, connect, share, inbox, board));
    }
}
