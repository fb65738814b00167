//! One line's bytes on a trunk.

use std::{io, sync::Arc};

use futures::{StreamExt, stream};
use tokio::{
    io::AsyncRead,
    sync::{Semaphore, mpsc},
};
use tokio_util::io::StreamReader;

use super::{Frame, PIECE_BYTES, Trunk, Unread};

pub struct Strand {
    unread: mpsc::UnboundedReceiver<Unread>,
    writer: StrandWriter,
}

/// Dropping it closes the line.
pub struct StrandWriter {
    trunk: Arc<Trunk>,
    number: u64,
    /// Held by its piece in the trunk's queue.
    turn: Arc<Semaphore>,
}

impl Strand {
    pub(super) fn new(trunk: Arc<Trunk>, number: u64) -> Self {
        let (line, unread) = mpsc::unbounded_channel();
        trunk.lines.lock().extend((!trunk.outbox.is_closed()).then_some((number, line)));
        Self { unread, writer: StrandWriter { trunk, number, turn: Semaphore::new(1).into() } }
    }

    pub fn split(mut self) -> (impl AsyncRead + Unpin, StrandWriter) {
        let pieces = stream::poll_fn(move |context| self.unread.poll_recv(context));
        (StreamReader::new(pieces.map(|(bytes, _)| io::Result::Ok(io::Cursor::new(bytes)))), self.writer)
    }
}

impl StrandWriter {
    pub async fn write(&self, bytes: &[u8]) -> io::Result<()> {
        for piece in bytes.chunks(PIECE_BYTES) {
            let turn = self.turn.clone().acquire_owned().await.expect("it is never closed");
            let frame = Frame::Piece(self.number, piece.len() as u16);
            let unsent = (frame, Some((piece.to_vec(), turn)), self.trunk.backlog.clone());
            self.trunk.outbox.send(unsent).map_err(|_| io::ErrorKind::BrokenPipe)?;
        }
        Ok(())
    }
}

impl Drop for StrandWriter {
    fn drop(&mut self) {
        self.trunk.lines.lock().remove(&self.number);
        self.trunk.say(Frame::Close(self.number));
    }
}
