//! Handing a read's bytes over as they arrive, on the thread whose cache holds them.

use std::{
    pin::pin,
    sync::{Arc, OnceLock, Weak},
};

use chainload_model::Digest;
use futures::future::{join, maybe_done};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{
    Packed, Sample, Store, StoreError, Unpacker,
    backend::{Backend, parse_path},
    is_source,
};

/// Where one chunk lies in its file.
#[derive(Clone)]
pub struct Stretch {
    pub path: String,
    offset: u64,
    len: u32,
    /// If most of it is to be read from a pack, with the chunk's hash.
    pub packed: Option<(Packed, Digest)>,
    /// Once that has been read. Copies share it, so that it is not read again if the pack fails.
    sample: Arc<OnceLock<Sample>>,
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
struct Loan<S>(Arc<Mutex<Option<S>>>);

/// Says when bytes have begun to come.
struct Watched<S>(S, Arc<Notify>);

impl Store {
    /// One attempt, like [`Self::read`]. After an error, the sink may have taken some of the bytes.
    pub async fn read_into<S: Sink>(&self, stretch: &Stretch, sink: S) -> (S, Result<(), StoreError>) {
        let &Stretch { ref path, offset, len, .. } = stretch;
        if let Some((packed, hash)) = &stretch.packed {
            return Box::pin(self.read_packed(stretch, packed, *hash, sink)).await;
        }
        let Some(Sample { start, bytes, .. }) = stretch.sample.get() else {
            return self.read_as_stored((path, offset, len), sink).await;
        };
        let (mut sink, outcome) = self.read_as_stored((path, offset, *start), sink).await;
        if outcome.is_err() {
            return (sink, outcome);
        }
        sink.take(bytes);
        let done = start + bytes.len() as u32;
        self.read_as_stored((path, offset + u64::from(done), len - done), sink).await
    }

    /// The same, into a buffer.
    pub async fn read_stretch(&self, stretch: &Stretch) -> Result<Vec<u8>, StoreError> {
        if stretch.packed.is_none() && stretch.sample.get().is_none() {
            return self.read(&stretch.path, stretch.offset, stretch.len).await;
        }
        let (bytes, outcome) = self.read_into(stretch, Vec::with_capacity(stretch.len as usize)).await;
        outcome.map(|()| bytes)
    }

    /// Both requests wait for the store together. If the pack answers first, its bytes wait in the socket.
    async fn read_packed<S: Sink>(
        &self,
        raw: &Stretch,
        packed: &Packed,
        hash: Digest,
        sink: S,
    ) -> (S, Result<(), StoreError>) {
        let Packed { path, offset, len, sample: range } = packed;
        let mut sample = pin!(maybe_done(async {
            let bytes =
                self.read(&raw.path, raw.offset + u64::from(range.start), range.end - range.start).await;
            bytes.map(|bytes| _ = raw.sample.set(Sample::new(hash, range.start, bytes)))
        }));
        let has_begun = Arc::new(Notify::new());
        let unpacker = Watched(Unpacker::new(raw.len, raw.sample.clone(), sink), has_begun.clone());
        let mut rest = pin!(maybe_done(self.read_as_stored((path, *offset, *len), unpacker)));
        tokio::select! {
            biased;
            () = &mut sample => {}
            () = has_begun.notified() => sample.as_mut().await,
            () = &mut rest => {}
        }
        join(&mut sample, &mut rest).await;
        let (sampled, (unpacker, read)) =
            sample.take_output().zip(rest.take_output()).expect("both have ended");
        let (sink, unpacked) = unpacker.0.finish();
        (sink, sampled.and(read).and(unpacked.map_err(|cause| StoreError::damaged(path, cause))))
    }

    async fn read_as_stored<S: Sink>(
        &self,
        (path, offset, len): (&str, u64, u32),
        mut sink: S,
    ) -> (S, Result<(), StoreError>) {
        let take = |piece: &[u8]| sink.take(piece);
        let outcome = match (parse_path(path), &*self.backend) {
            _ if len == 0 => Ok(()),
            _ if is_source(path) => self.sources.read(path, offset, len, take).await,
            (Err(error), _) => Err(error),
            (Ok(path), Backend::Remote(remote)) => remote.read(&path, offset, len, take).await,
            (Ok(path), Backend::Directory(directory)) => {
                let loan = Loan(Arc::new(Mutex::new(Some(sink))));
                let outcome = directory.read_pieces(&path, offset, len, loan.borrower()).await;
                return (loan.0.lock().take().expect("only its owner takes it"), outcome);
            }
        };
        (sink, outcome)
    }
}

impl Stretch {
    pub fn raw(path: String, offset: u64, len: u32) -> Self {
        Self { path, offset, len, packed: None, sample: Arc::default() }
    }

    /// The same chunk, by way of its pack.
    pub fn through(&self, packed: &Packed, hash: Digest) -> Self {
        Self { packed: Some((packed.clone(), hash)), ..self.clone() }
    }
}

impl<S: Sink> Sink for Watched<S> {
    fn take(&mut self, piece: &[u8]) {
        self.1.notify_one();
        self.0.take(piece);
    }
}

impl Sink for Vec<u8> {
    fn take(&mut self, piece: &[u8]) {
        self.extend_from_slice(piece);
    }
}

impl<S: Sink> Loan<S> {
    /// It returns false once the loan has ended.
    fn borrower(&self) -> impl FnMut(&[u8]) -> bool + Send + use<S> {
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
