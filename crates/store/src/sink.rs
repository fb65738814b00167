//! Handing a read's bytes over as they arrive, on the thread whose cache holds them.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;

use crate::{Run, Store, StoreError, Unpacker, backend::Backend, is_source, layout::parse_path};

/// Where one chunk lies.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stretch {
    pub path: String,
    pub offset: u64,
    /// As it is stored.
    pub len: u32,
    /// The chunk's own length, if it is stored coded.
    pub unpacks_to: Option<u32>,
}

/// Takes a chunk's bytes in order. It must not block.
pub trait Sink: Send + 'static {
    fn take(&mut self, piece: &[u8]);

    /// The same for one block of a pack, with the coding that it came in.
    fn take_decoded(&mut self, block: &[u8], _coded: &[u8]) {
        self.take(block);
    }
}

/// A sink that is lent to a thread which may hang in the kernel. That thread holds it only between reads, so it
/// can always be had back.
pub(crate) struct Loan<S>(Arc<Mutex<Option<S>>>);

struct Counted<S>(S, Arc<AtomicU64>);

impl Store {
    /// All that sinks have taken, as it is stored, through this handle and those made from it.
    pub fn chunk_bytes_read(&self) -> u64 {
        self.bytes_read.load(Relaxed)
    }

    /// One attempt, like [`Self::read`]. After an error, the sink may have taken some of the bytes.
    pub async fn read_into<S: Sink>(&self, stretch: &Stretch, sink: S) -> (S, Result<(), StoreError>) {
        self.read_along(None, stretch, sink).await
    }

    /// The same, as one of a `run`.
    pub async fn read_along<S: Sink>(
        &self,
        run: Option<Run>,
        stretch: &Stretch,
        sink: S,
    ) -> (S, Result<(), StoreError>) {
        let Some(raw_len) = stretch.unpacks_to else { return self.read_as_stored(run, stretch, sink).await };
        let (unpacker, outcome) = self.read_as_stored(run, stretch, Unpacker::new(raw_len, sink)).await;
        let (sink, unpacked) = unpacker.finish();
        (sink, outcome.and(unpacked.map_err(|cause| StoreError::damaged(&stretch.path, cause))))
    }

    async fn read_as_stored<S: Sink>(
        &self,
        run: Option<Run>,
        stretch: &Stretch,
        sink: S,
    ) -> (S, Result<(), StoreError>) {
        let sink = Counted(sink, self.bytes_read.clone());
        let begun = match run {
            Some(run) => run.read(stretch, sink).await,
            None => (sink, None),
        };
        let (Counted(sink, _), outcome) = match begun {
            (sink, Some(outcome)) => (sink, outcome),
            (sink, None) => self.read_alone(stretch, sink).await,
        };
        (sink, outcome)
    }

    pub(crate) async fn read_alone<S: Sink>(
        &self,
        stretch: &Stretch,
        mut sink: S,
    ) -> (S, Result<(), StoreError>) {
        let &Stretch { ref path, offset, len, .. } = stretch;
        let take = |piece: &[u8]| sink.take(piece);
        let outcome = match (parse_path(path), &*self.backend) {
            _ if is_source(path) => self.sources.read(path, offset, len, take).await,
            (Err(error), _) => Err(error),
            (Ok(path), Backend::Remote(remote)) => remote.read(&path, offset, len, take).await,
            (Ok(path), Backend::Directory(directory)) => {
                let loan = Loan::new(sink);
                let outcome = directory.read_pieces(&path, offset, len, loan.borrower()).await;
                return (loan.end(), outcome);
            }
        };
        (sink, outcome)
    }
}

impl Stretch {
    pub fn raw(path: String, offset: u64, len: u32) -> Self {
        Self { path, offset, len, unpacks_to: None }
    }
}

impl<S: Sink> Sink for Counted<S> {
    fn take(&mut self, piece: &[u8]) {
        self.1.fetch_add(piece.len() as u64, Relaxed);
        self.0.take(piece);
    }
}

impl Sink for Vec<u8> {
    fn take(&mut self, piece: &[u8]) {
        self.extend_from_slice(piece);
    }
}

impl<S: Sink> Loan<S> {
    pub fn new(sink: S) -> Self {
        Self(Arc::new(Mutex::new(Some(sink))))
    }

    pub fn end(self) -> S {
        self.0.lock().take().expect("only its owner takes it")
    }

    /// It returns false once the loan has ended.
    pub fn borrower(&self) -> impl FnMut(&[u8]) -> bool + Send + use<S> {
        let sink: Weak<_> = Arc::downgrade(&self.0);
        move |piece| sink.upgrade().and_then(|it| it.lock().as_mut().map(|sink| sink.take(piece))).is_some()
    }
}

/// A read that is dropped lets go of its sink at once.
impl<S> Drop for Loan<S> {
    fn drop(&mut self) {
        self.0.lock().take();
    }
}
