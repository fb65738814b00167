//! One conversation between state machines, on a connection of its own so that it never waits
//! behind chunks.

use std::{future::Future, io, net::IpAddr, sync::Arc, time::Duration};

use chainload_chain::{ConnId, Message};
use chainload_model::Digest;
use chainload_wire::{Connection, frame};
use tokio::{
    io::{AsyncWriteExt, BufReader},
    sync::{mpsc, oneshot},
};
use tokio_util::io::InspectReader;

use crate::{
    Count, Shared,
    peers::{
        allowance::{Allowance, Share, Use},
        claims::Claims,
    },
    session::{
        hearing::Heard,
        input::{Backlog, Inbox, Input},
    },
};

/// How long last words have to get through.
const FAREWELL: Duration = Duration::from_secs(1);
/// Messages that the session has yet to hear, or the socket to take. With this many we stop reading, and
/// look again after a pause. That allows a peer 200,000 a second, where a whole load takes thousands.
pub const MAX_BACKLOG: usize = 1024;
const PAUSE: Duration = Duration::from_millis(5);
/// What a queued message takes besides its own bytes.
const OVERHEAD_BYTES: usize = 128;

type Unsent = (Vec<u8>, Backlog, Share);

/// Dropping it closes the connection. A peer that does not read is not heard either, so it earns no more
/// answers, and the node hangs up on it as on any that is silent. That bounds the queue.
pub struct Control {
    outbox: mpsc::UnboundedSender<Unsent>,
    room: Allowance,
    backlog: Backlog,
    _open: oneshot::Sender<()>,
}

impl Control {
    pub fn start(
        (version, id): (Option<Digest>, ConnId),
        peer: IpAddr,
        connect: impl Future<Output = io::Result<Connection>> + Send + 'static,
        share: Share,
        inbox: Inbox,
        shared: Arc<Shared>,
    ) -> Self {
        let (outbox, queued) = mpsc::unbounded_channel();
        let (_open, closed) = oneshot::channel();
        let backlog = Backlog::default();
        let control = Self {
            outbox,
            room: shared.allowances.at(peer, Use::UnsentBytes),
            backlog: backlog.clone(),
            _open,
        };
        tokio::spawn(async move {
            let _share = share;
            let farewell = async {
                _ = closed.await;
                tokio::time::sleep(FAREWELL).await;
            };
            tokio::select! {
                _ = async { converse((version, id, peer), connect.await?, queued, &backlog, &inbox, &shared).await } => {}
                () = farewell => {}
            }
            _ = inbox.send(Input::Heard(Heard { conn: id, from: peer, message: None }));
        });
        control
    }

    /// Fails if too much is unsent to the peer's address. The connection must then be closed.
    pub fn send(&self, message: &Message) -> io::Result<()> {
        let mut bytes = Vec::new();
        let room = self.room.try_take_up_to(|| {
            frame::encode(message, &mut bytes);
            bytes.len() + OVERHEAD_BYTES
        })?;
        _ = self.outbox.send((bytes, self.backlog.clone(), room));
        Ok(())
    }
}

async fn converse(
    (version, id, from): (Option<Digest>, ConnId, IpAddr),
    mut connection: Connection,
    mut queued: mpsc::UnboundedReceiver<Unsent>,
    backlog: &Backlog,
    inbox: &Inbox,
    shared: &Shared,
) -> io::Result<()> {
    let heard = shared.allowances.messages(&connection)?;
    let mut claims = Claims::new(&connection, version, shared)?;
    let (reader, mut writer) = connection.split();
    // It owns the queue, so that a failed write clears the backlog.
    let speak = async move {
        let mut messages = Vec::new();
        while queued.recv_many(&mut messages, 64).await > 0 {
            shared.counters.add(Count::ControlMessages, messages.len() as u64);
            let (mut bytes, mut rooms) = (Vec::new(), Vec::new());
            for (message, _, room) in messages.drain(..) {
                bytes.extend_from_slice(&message);
                rooms.push(room);
            }
            shared.counters.add(Count::ControlBytes, bytes.len() as u64);
            writer.write_all(&bytes).await?;
            writer.flush().await?;
        }
        writer.shutdown().await
    };
    let listen = async {
        let count = |bytes: &[u8]| _ = shared.counters.add(Count::ControlBytesReceived, bytes.len() as u64);
        let mut reader = BufReader::with_capacity(2048, InspectReader::new(reader, count));
        while let Ok((message, room)) = heard.read(&mut reader).await
            && claims.admit(&message).await.is_ok()
        {
            shared.counters.add(Count::ControlMessagesReceived, 1);
            _ = inbox.send(Input::Heard(Heard {
                conn: id,
                from,
                message: Some((message, backlog.clone(), room)),
            }));
            while Arc::strong_count(backlog) >= MAX_BACKLOG {
                tokio::time::sleep(PAUSE).await;
            }
        }
    };
    // Their last words count even if ours no longer get through.
    tokio::select! {
        () = listen => Ok(()),
        never = async { _ = speak.await; std::future::pending().await } => never,
    }
}
