//! One conversation between state machines, on a connection of its own so that it never waits
//! behind chunks.

use std::{future::Future, io, sync::Arc, time::Duration};

use chainload_chain::{ConnId, Event, Message};
use chainload_wire::{Connection, frame};
use tokio::{
    io::{AsyncWriteExt, BufReader},
    sync::{mpsc, oneshot},
};
use tokio_util::io::InspectReader;

use crate::{
    Shared,
    protocol::MAX_MESSAGE_BYTES,
    session::{Inbox, Input},
};

/// How long last words have to get through.
const FAREWELL: Duration = Duration::from_secs(1);

/// Dropping it closes the connection. Its queue is bounded by time: the node hangs up on a peer
/// that has been silent for a few seconds.
pub struct Control {
    outbox: mpsc::UnboundedSender<Message>,
    _open: oneshot::Sender<()>,
}

impl Control {
    pub fn start(
        id: ConnId,
        connect: impl Future<Output = io::Result<Connection>> + Send + 'static,
        inbox: Inbox,
        shared: Arc<Shared>,
    ) -> Self {
        let (outbox, queued) = mpsc::unbounded_channel();
        let (_open, closed) = oneshot::channel();
        tokio::spawn(async move {
            let farewell = async {
                _ = closed.await;
                tokio::time::sleep(FAREWELL).await;
            };
            tokio::select! {
                _ = async { converse(id, connect.await?, queued, &inbox, &shared).await } => {}
                () = farewell => {}
            }
            _ = inbox.send(Input::Event(Event::Closed(id)));
        });
        Self { outbox, _open }
    }

    pub fn send(&self, message: Message) {
        _ = self.outbox.send(message);
    }
}

async fn converse(
    id: ConnId,
    connection: Connection,
    mut queued: mpsc::UnboundedReceiver<Message>,
    inbox: &Inbox,
    shared: &Shared,
) -> io::Result<()> {
    let (reader, mut writer) = tokio::io::split(connection);
    let speak = async {
        let (mut messages, mut bytes) = (Vec::new(), Vec::new());
        while queued.recv_many(&mut messages, 64).await > 0 {
            shared.counters.add("control_messages", "", messages.len() as u64);
            messages.drain(..).for_each(|message| frame::encode(&message, &mut bytes));
            shared.counters.add("control_bytes", "", bytes.len() as u64);
            writer.write_all(&bytes).await?;
            writer.flush().await?;
            bytes.clear();
        }
        writer.shutdown().await
    };
    let listen = async {
        let count = |bytes: &[u8]| _ = shared.counters.add("control_bytes_received", "", bytes.len() as u64);
        let mut reader = BufReader::with_capacity(2048, InspectReader::new(reader, count));
        while let Ok(message) = frame::read(&mut reader, MAX_MESSAGE_BYTES).await {
            shared.counters.add("control_messages_received", "", 1);
            _ = inbox.send(Input::Event(Event::Message(id, message)));
        }
    };
    // Their last words count even if ours no longer get through.
    tokio::select! {
        () = listen => Ok(()),
        never = async { _ = speak.await; std::future::pending().await } => never,
    }
}
