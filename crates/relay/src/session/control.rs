//! One conversation between state machines, on a connection of its own so that it never waits
//! behind chunks.

use std::{future::Future, io, sync::Arc, time::Duration};

use chainload_chain::{ConnId, Event, Message};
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
        allowance::Share,
        claims::{Claims, has_few_sets},
    },
    session::input::{Backlog, Inbox, Input},
};

/// How long last words have to get through.
const FAREWELL: Duration = Duration::from_secs(1);
/// Messages that the session has yet to hear, or the socket to take. With this many we stop reading, and
/// look again after a pause. That allows a peer 200,000 a second, where a whole load takes thousands.
pub const MAX_BACKLOG: usize = 1024;
const PAUSE: Duration = Duration::from_millis(5);

/// Dropping it closes the connection. A peer that does not read is not heard either, so it earns no more
/// answers, and the node hangs up on it as on any that is silent. That bounds the queue.
pub struct Control {
    outbox: mpsc::UnboundedSender<(Message, Backlog)>,
    backlog: Backlog,
    _open: oneshot::Sender<()>,
}

impl Control {
    pub fn start(
        (version, id): (Digest, ConnId),
        connect: impl Future<Output = io::Result<Connection>> + Send + 'static,
        share: Option<Share>,
        inbox: Inbox,
        shared: Arc<Shared>,
    ) -> Self {
        let (outbox, queued) = mpsc::unbounded_channel();
        let (_open, closed) = oneshot::channel();
        let backlog = Backlog::default();
        let control = Self { outbox, backlog: backlog.clone(), _open };
        tokio::spawn(async move {
            let _share = share;
            let farewell = async {
                _ = closed.await;
                tokio::time::sleep(FAREWELL).await;
            };
            tokio::select! {
                _ = async { converse((version, id), connect.await?, queued, &backlog, &inbox, &shared).await } => {}
                () = farewell => {}
            }
            _ = inbox.send(Input::Event(Event::Closed(id)));
        });
        control
    }

    pub fn send(&self, message: Message) {
        _ = self.outbox.send((message, self.backlog.clone()));
    }
}

async fn converse(
    (version, id): (Digest, ConnId),
    connection: Connection,
    mut queued: mpsc::UnboundedReceiver<(Message, Backlog)>,
    backlog: &Backlog,
    inbox: &Inbox,
    shared: &Shared,
) -> io::Result<()> {
    let heard = shared.allowances.messages(&connection)?;
    let mut claims = Claims::new(&connection, version, shared)?;
    let (reader, mut writer) = tokio::io::split(connection);
    // It owns the queue, so that a failed write clears the backlog.
    let speak = async move {
        let (mut messages, mut bytes) = (Vec::new(), Vec::new());
        while queued.recv_many(&mut messages, 64).await > 0 {
            shared.counters.add(Count::ControlMessages, messages.len() as u64);
            messages.drain(..).for_each(|(message, _)| frame::encode(&message, &mut bytes));
            shared.counters.add(Count::ControlBytes, bytes.len() as u64);
            writer.write_all(&bytes).await?;
            writer.flush().await?;
            bytes.clear();
        }
        writer.shutdown().await
    };
    let listen = async {
        let count = |bytes: &[u8]| _ = shared.counters.add(Count::ControlBytesReceived, bytes.len() as u64);
        let mut reader = BufReader::with_capacity(2048, InspectReader::new(reader, count));
        while let Ok((message, _room)) = heard.read(&mut reader, has_few_sets).await
            && claims.admit(&message).await.is_ok()
        {
            shared.counters.add(Count::ControlMessagesReceived, 1);
            _ = inbox.send(Input::Heard { conn: id, message, _backlog: backlog.clone(), _room });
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
