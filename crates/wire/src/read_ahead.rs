//! rustls asks for 4 KiB at a time, which would be four system calls for each record.

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

use crate::connection::{Socket, forward_writes};

const BUFFER_BYTES: usize = 64 * 1024;

thread_local! {
    /// The buffer that was last emptied, so that each short message does not allocate a large one.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Unlike a `BufReader`, it has a buffer only while there are bytes in it. A planner has thousands of idle connections.
#[derive(Debug)]
pub(crate) struct ReadAhead {
    pub socket: Socket,
    /// All that has been read from it.
    pub read_bytes: Arc<AtomicU64>,
    buffer: Vec<u8>,
    taken: usize,
}

impl ReadAhead {
    pub fn new(socket: Socket) -> Self {
        Self { socket, read_bytes: Arc::default(), buffer: Vec::new(), taken: 0 }
    }

    fn stream(&mut self) -> Pin<&mut Socket> {
        Pin::new(&mut self.socket)
    }
}

impl AsyncRead for ReadAhead {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.buffer.is_empty() {
            ready!(self.socket.tcp().poll_read_ready(cx))?;
            let mut buffer = SPARE.take();
            buffer.reserve_exact(BUFFER_BYTES);
            ready!(pin!(self.socket.read_buf(&mut buffer)).poll(cx))?;
            self.read_bytes.fetch_add(buffer.len() as u64, Relaxed);
            self.buffer = buffer;
        }
        let end = self.buffer.len().min(self.taken + out.remaining());
        out.put_slice(&self.buffer[self.taken..end]);
        self.taken = end;
        if end == self.buffer.len() {
            self.taken = 0;
            self.buffer.clear();
            SPARE.set(std::mem::take(&mut self.buffer));
        }
        Poll::Ready(Ok(()))
    }
}

forward_writes!(ReadAhead);
