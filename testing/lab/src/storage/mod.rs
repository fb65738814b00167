//! Shared storage: a folder behind plain HTTP `GET` and `Range`, throttled and counted.

mod ledger;

use std::{
    convert::Infallible,
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Instant,
};

use bytes::Bytes;
use futures::{StreamExt, stream::BoxStream};
use http_body_util::StreamBody;
use hyper::{
    Request, Response, StatusCode,
    body::{Frame, Incoming},
    header,
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
pub use ledger::{Read, Reads};
use parking_lot::Mutex;
use tokio::net::TcpListener;

use crate::{
    NodeId,
    network::{End, Flow, Network, proxy},
};

type Body = StreamBody<BoxStream<'static, io::Result<Frame<Bytes>>>>;

pub struct Storage {
    pub root: PathBuf,
    /// The middle byte of every model file is served flipped.
    pub rotten: AtomicBool,
    /// Every request is answered with 503.
    pub refusing: AtomicBool,
    /// So are those for paths that start with one of these.
    pub refused: Mutex<Vec<String>>,
    network: Arc<Network>,
    ledger: Mutex<Vec<Read>>,
}

/// The rest of one answer.
struct Sending {
    storage: Arc<Storage>,
    node: NodeId,
    flow: Flow,
    file: File,
    left: Range<u64>,
    rotten_at: Option<u64>,
    ledger_line: usize,
}

impl Storage {
    pub fn new(root: PathBuf, network: Arc<Network>) -> Self {
        Self {
            root,
            rotten: false.into(),
            refusing: false.into(),
            refused: Mutex::default(),
            network,
            ledger: Mutex::default(),
        }
    }

    /// The reads so far of files whose paths start with `prefix`.
    pub fn reads(&self, prefix: &str) -> Reads {
        Reads(self.ledger.lock().iter().filter(|read| read.path.starts_with(prefix)).cloned().collect())
    }

    /// Serves one node.
    pub async fn serve(self: Arc<Self>, listener: TcpListener, node: NodeId) {
        loop {
            let (stream, storage) = (proxy::accept(&listener).await.0, self.clone());
            let answer = service_fn(move |request| storage.clone().answer(node, request));
            tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), answer));
        }
    }

    async fn answer(
        self: Arc<Self>,
        node: NodeId,
        request: Request<Incoming>,
    ) -> Result<Response<Body>, Infallible> {
        self.network.passable(End::Node(node), End::Storage).await;
        self.network.passable(End::Storage, End::Node(node)).await;
        Ok(self.open(node, &request).unwrap_or_else(|status| {
            let mut refusal = Response::new(StreamBody::new(futures::stream::empty().boxed()));
            *refusal.status_mut() = status;
            refusal
        }))
    }

    fn open(
        self: Arc<Self>,
        node: NodeId,
        request: &Request<Incoming>,
    ) -> Result<Response<Body>, StatusCode> {
        if self.refusing.load(Ordering::Relaxed) {
            return Err(StatusCode::SERVICE_UNAVAILABLE);
        }
        if request.method() != hyper::Method::GET {
            return Err(StatusCode::METHOD_NOT_ALLOWED);
        }
        let path = percent_encoding::percent_decode_str(request.uri().path().trim_start_matches('/'));
        let path = path.decode_utf8_lossy().into_owned();
        if path.split('/').any(|part| matches!(part, "" | "..")) {
            return Err(StatusCode::FORBIDDEN);
        }
        if self.refused.lock().iter().any(|prefix| path.starts_with(prefix)) {
            return Err(StatusCode::SERVICE_UNAVAILABLE);
        }
        let file = File::open(self.root.join(&path)).map_err(|_| StatusCode::NOT_FOUND)?;
        let size = file.metadata().map_err(|_| StatusCode::NOT_FOUND)?.len();
        let (mut response, mut left) = (Response::builder(), 0..size);
        if let Some(range) = request.headers().get(header::RANGE) {
            let range = range.to_str().ok().and_then(|range| parse_range(range, size));
            left = range.ok_or(StatusCode::RANGE_NOT_SATISFIABLE)?;
            let span = format!("bytes {}-{}/{size}", left.start, left.end - 1);
            response = response.status(StatusCode::PARTIAL_CONTENT).header(header::CONTENT_RANGE, span);
        }
        let response = response.header(header::CONTENT_LENGTH, left.end - left.start);
        let is_rotten = self.rotten.load(Ordering::Relaxed) && !path.starts_with(".chainload/");
        let rack = self.network.ports[node].rack;
        let ledger_line = {
            let mut ledger = self.ledger.lock();
            ledger.push(Read { node, rack, path, offset: left.start, len: 0, began: Instant::now() });
            ledger.len() - 1
        };
        let (flow, rotten_at) =
            (self.network.flow(End::Storage, End::Node(node)), is_rotten.then_some(size / 2));
        let sending = Sending { storage: self, node, flow, file, left, rotten_at, ledger_line };
        let pieces = futures::stream::try_unfold(sending, Sending::next_piece);
        response.body(StreamBody::new(pieces.boxed())).map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)
    }
}

impl Sending {
    async fn next_piece(mut self) -> io::Result<Option<(Frame<Bytes>, Self)>> {
        let (offset, len) =
            (self.left.start, (self.left.end - self.left.start).min(self.flow.piece_bytes() as u64));
        if len == 0 {
            return Ok(None);
        }
        let mut piece = vec![0; len as usize];
        self.file.read_exact_at(&mut piece, offset)?;
        if let Some(at) = self.rotten_at.filter(|at| (offset..offset + len).contains(at)) {
            piece[(at - offset) as usize] ^= 0xFF;
        }
        self.storage.network.passable(End::Storage, End::Node(self.node)).await;
        self.flow.carry(piece.len()).await;
        self.storage.ledger.lock()[self.ledger_line].len += len;
        self.left.start += len;
        Ok(Some((Frame::data(piece.into()), self)))
    }
}

/// `bytes=FIRST-LAST` or `bytes=FIRST-`, cut to the file's size.
fn parse_range(header: &str, size: u64) -> Option<Range<u64>> {
    let (first, last) = header.strip_prefix("bytes=")?.split_once('-')?;
    let end = if last.is_empty() { size } else { last.parse::<u64>().ok()?.saturating_add(1).min(size) };
    Some(first.parse().ok()?..end).filter(|range| !range.is_empty())
}
