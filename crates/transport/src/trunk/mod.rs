//! A trunk is one connection that carries the lines of many versions, from the agent that made it to one peer.
//!
//! A planner of 500 versions then has a handshake for each rack, and not for each version in each rack. What its
//! sessions say to one rack at one time also shares a packet. A trunk knows nothing of what its lines say.

mod calls;
mod strand;

use std::{
    collections::HashMap,
    future::poll_fn,
    io,
    net::IpAddr,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use chainload_model::Digest;
use chainload_wire::{Connection, ReadHalf, WriteHalf, frame};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncWriteExt, BufReader},
    sync::{mpsc, watch},
    time::{sleep, sleep_until},
};

pub use self::{
    calls::Trunks,
    strand::{Strand, StrandWriter},
};
use crate::{
    allowance::{Share, Use},
    backlog::{Backlog, MAX_BACKLOG, OVERHEAD_BYTES, PAUSE},
    debts::Stopwatch,
};

/// A line has one piece in the queue at a time, so a long message holds up the other lines by no more than this.
pub const PIECE_BYTES: usize = 8 << 10;
const MAX_FRAME_BYTES: usize = 128;
/// Reading pauses after every [`MAX_BACKLOG`] frames, and a new line counts as this many. That allows 6,400 a second.
const FRAMES_PER_OPEN: usize = 32;

/// Only the agent that made the trunk opens lines, and it uses no number twice.
#[derive(Debug, Serialize, Deserialize)]
pub enum Frame {
    /// Does this trunk still get through?
    Check(u64),
    /// Answers that check, and all before it.
    Checked(u64),
    Open(u64, Digest),
    /// So many of the line's bytes follow.
    Piece(u64, u16),
    /// Ends both directions. What was sent before still arrives.
    Close(u64),
}

/// A frame, and a piece's bytes with its line's turn.
type Unsent = (Frame, Option<(Vec<u8>, Share)>, Backlog);
type Unread = (Vec<u8>, Share);

struct Trunk {
    /// It closes when the trunk has ended.
    outbox: mpsc::UnboundedSender<Unsent>,
    backlog: Backlog,
    lines: Mutex<HashMap<u64, mpsc::UnboundedSender<Unread>>>,
    /// Counts lines and our checks, and so gives them their numbers.
    uses: AtomicU64,
    checked: watch::Sender<u64>,
}

impl Trunks {
    /// Carries a trunk that a peer has made, until it ends. Its lines go to `accept`.
    pub async fn serve(&self, connection: Connection, accept: &Accept<'_>) -> io::Result<()> {
        let (trunk, queued) = Trunk::new();
        trunk.carry(connection, queued, End::Listener(accept), self).await
    }
}

/// Takes a new line, with its version, its peer, and its share of that peer's connections.
pub type Accept<'a> = dyn Fn(Digest, IpAddr, Strand, Share) + Sync + 'a;

#[derive(Clone, Copy)]
enum End<'a> {
    Caller,
    Listener(&'a Accept<'a>),
}

impl Trunk {
    fn new() -> (Arc<Self>, mpsc::UnboundedReceiver<Unsent>) {
        let (outbox, queued) = mpsc::unbounded_channel();
        let (backlog, lines, uses, checked) = Default::default();
        (Arc::new(Self { outbox, backlog, lines, uses, checked }), queued)
    }

    fn next_number(&self) -> u64 {
        self.uses.fetch_add(1, Relaxed) + 1
    }

    fn say(&self, frame: Frame) {
        _ = self.outbox.send((frame, None, self.backlog.clone()));
    }

    async fn carry(
        self: Arc<Self>,
        mut connection: Connection,
        queued: mpsc::UnboundedReceiver<Unsent>,
        end: End<'_>,
        trunks: &Trunks,
    ) -> io::Result<()> {
        let peer = connection.tcp().peer_addr().map(|it| it.ip());
        let payer = peer.as_ref().ok().copied();
        let (reader, writer) = connection.split();
        // Their last words count even if ours no longer get through.
        let mut work = pin!(async {
            tokio::select! {
                    ended = async { self.listen(reader, peer?, end, trunks).await } => ended,
                    never = async { _ = speak(writer, queued).await; std::future::pending().await } => never,
                    () = self.until_idle(end) => Ok(()),
            }
        });
        let outcome = poll_fn(|context| {
            let mut watch = Stopwatch::start();
            let polled = work.as_mut().poll(context);
            trunks.debts.charge(payer.into_iter(), watch.lap());
            polled
        })
        .await;
        self.lines.lock().clear();
        outcome
    }

    /// It never waits for one line. One that is too far behind in reading is closed.
    async fn listen(
        self: &Arc<Self>,
        reader: ReadHalf<'_>,
        peer: IpAddr,
        end: End<'_>,
        trunks: &Trunks,
    ) -> io::Result<()> {
        let unread = trunks.caller.allowances.at(peer, Use::UnreadBytes);
        let (mut reader, mut frames) = (BufReader::with_capacity(2048, reader), 0);
        loop {
            match frame::read(&mut reader, MAX_FRAME_BYTES).await? {
                Frame::Check(number) => self.say(Frame::Checked(number)),
                Frame::Checked(number) => _ = self.checked.send_replace(number),
                Frame::Open(number, version) => {
                    let accept = match end {
                        End::Listener(accept) if !self.lines.lock().contains_key(&number) => accept,
                        _ => return Err(io::ErrorKind::InvalidData.into()),
                    };
                    frames += FRAMES_PER_OPEN;
                    let strand = Strand::new(self.clone(), number);
                    self.next_number();
                    if let Ok(open) = trunks.caller.allowances.at(peer, Use::Connections).try_one() {
                        accept(version, peer, strand, open);
                    }
                }
                Frame::Piece(number, len) => {
                    let bytes = frame::read_body(&mut reader, len.into()).await?;
                    let (mut lines, room) =
                        (self.lines.lock(), unread.try_take((bytes.capacity() + OVERHEAD_BYTES) as u32));
                    match lines.get(&number).zip(room.ok()) {
                        Some((line, room)) => _ = line.send((bytes, room)),
                        None => _ = lines.remove(&number),
                    }
                }
                Frame::Close(number) => _ = self.lines.lock().remove(&number),
            }
            frames += 1;
            // A peer that does not read earns no more answers.
            while frames >= MAX_BACKLOG
                || Arc::strong_count(&self.backlog) >= MAX_BACKLOG + self.lines.lock().len()
            {
                frames = 0;
                sleep(PAUSE).await;
                rest(peer, trunks).await;
            }
        }
    }

    /// The caller hangs up first, so that no line is opened on a trunk that the listener is closing.
    async fn until_idle(&self, end: End<'_>) {
        let mut unused_since = None;
        loop {
            sleep(Duration::from_secs(if matches!(end, End::Caller) { 5 } else { 30 })).await;
            let uses = self.lines.lock().is_empty().then(|| self.uses.load(Relaxed));
            if uses.is_some() && uses == unused_since {
                return;
            }
            unused_since = uses;
        }
    }
}

/// Once an address has had its half of the thread, its trunks go on one at a time, each for a whole batch of frames.
/// None waits for debts that come later, so a quiet trunk's heartbeats are seldom held up, and only briefly.
async fn rest(peer: IpAddr, trunks: &Trunks) {
    if trunks.debts.rests_until(peer).is_some() {
        let _turn = trunks.caller.allowances.at(peer, Use::TrunkRests).take(1).await;
        if let Some(until) = trunks.debts.rests_until(peer) {
            sleep_until(until.into()).await;
        }
    }
}

async fn speak(mut writer: WriteHalf<'_>, mut queued: mpsc::UnboundedReceiver<Unsent>) -> io::Result<()> {
    let mut batch = Vec::new();
    while queued.recv_many(&mut batch, 256).await > 0 {
        let mut bytes = Vec::new();
        for (frame, piece, _) in &batch {
            frame::encode(frame, &mut bytes);
            piece.iter().for_each(|(piece, _)| bytes.extend_from_slice(piece));
        }
        writer.write_all(&bytes).await?;
        writer.flush().await?;
        batch.clear();
    }
    Ok(())
}
