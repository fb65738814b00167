//! One conversation between state machines, which never shares a connection with chunks.

use std::{future::Future, io, net::IpAddr, sync::Arc, time::Duration};

use chainload_chain::{ConnId, Message};
use chainload_model::Digest;
use chainload_traffic::Count;
use chainload_transport::{
    allowance::{Allowance, Share, Use},
    backlog::{Backlog, MAX_BACKLOG, OVERHEAD_BYTES, PAUSE},
    trunk::StrandWriter,
};
use chainload_wire::{WriteHalf, frame};
use tokio::{
    io::{AsyncWriteExt, BufReader},
    sync::{mpsc, oneshot},
};
use tokio_util::{either::Either, io::InspectReader};

use crate::{
    control::{carrier::Carrier, claims::Claims, hearing::Heard, switchboard::Switchboard},
    input::{Inbox, Input},
};

/// How long last words have to get through.
const FAREWELL: Duration = Duration::from_secs(1);

type Unsent = (Vec<u8>, Backlog, Share);

/// Dropping it closes the connection. A peer that does not read is not heard either, so it earns no more
/// answers, and the node hangs up on it as on any that is silent. That bounds the queue.
pub struct Control {
    outbox: mpsc::UnboundedSender<Unsent>,
    room: Allowance,
    backlog: Backlog,
    _open: oneshot::Sender<()>,
}

enum Writer<'a> {
    Own(WriteHalf<'a>),
    Shared(StrandWriter),
}

impl Control {
    pub fn start(
        (version, id): (Option<Digest>, ConnId),
        peer: IpAddr,
        connect: impl Future<Output = io::Result<Carrier>> + Send + 'static,
        share: Share,
        inbox: Inbox,
        board: Arc<Switchboard>,
    ) -> Self {
        let (outbox, queued) = mpsc::unbounded_channel();
        let (_open, closed) = oneshot::channel();
        let backlog = Backlog::default();
        let control = Self {
            outbox,
            room: board.caller.allowances.at(peer, Use::UnsentBytes),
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
                _ = async { converse((version, id, peer), connect.await?, queued, &backlog, &inbox, &board).await } => {}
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

impl Writer<'_> {
    async fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        match self {
            Self::Own(writer) => {
                writer.write_all(bytes).await?;
                writer.flush().await
            }
            Self::Shared(writer) => writer.write(bytes).await,
        }
    }

    async fn close(self) -> io::Result<()> {
        if let Self::Own(mut writer) = self { writer.shutdown().await } else { Ok(()) }
    }
}

async fn converse(
    (version, id, from): (Option<Digest>, ConnId, IpAddr),
    carrier: Carrier,
    mut queued: mpsc::UnboundedReceiver<Unsent>,
    backlog: &Backlog,
    inbox: &Inbox,
    board: &Switchboard,
) -> io::Result<()> {
    let heard = board.caller.allowances.messages_from(from);
    let mut claims = Claims::new(from, version, board)?;
    let mut own = None;
    let (reader, mut writer) = match carrier {
        Carrier::Own(connection) => {
            let (reader, writer) = own.insert(connection).split();
            (Either::Left(BufReader::with_capacity(2048, reader)), Writer::Own(writer))
        }
        Carrier::Shared(strand) => {
            let (reader, writer) = strand.split();
            (Either::Right(reader), Writer::Shared(writer))
        }
    };
    // It owns the queue, so that a failed write clears the backlog.
    let speak = async move {
        let mut messages = Vec::new();
        while queued.recv_many(&mut messages, 64).await > 0 {
            board.counters.add(Count::ControlMessages, messages.len() as u64);
            let (mut bytes, mut rooms) = (Vec::new(), Vec::new());
            for (message, _, room) in messages.drain(..) {
                bytes.extend_from_slice(&message);
                rooms.push(room);
            }
            board.counters.add(Count::ControlBytes, bytes.len() as u64);
            writer.write(&bytes).await?;
        }
        writer.close().await
    };
    let listen = async {
        let count = |bytes: &[u8]| _ = board.counters.add(Count::ControlBytesReceived, bytes.len() as u64);
        let mut reader = InspectReader::new(reader, count);
        while let Ok((message, room)) = heard.read(&mut reader).await
            && claims.admit(&message).await.is_ok()
        {
            board.counters.add(Count::ControlMessagesReceived, 1);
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
