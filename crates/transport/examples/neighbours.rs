//! Neighbours that cost almost nothing, for timing the agent between them. `testing/machines/middle.py` runs this.
//!
//! It stands at the address that a holder advertises, and passes on every call but those for bulk streams. These it answers
//! with parcels that it has recorded from the holder. As each is acknowledged, it asks the middle for that chunk, and has the
//! kernel drop the answer unread. The version must be incompressible, so that an answer's length is known.
//!
//! It prints a line when it is ready. Once its input has ended and the middle has answered, it prints how many bytes that was.

use std::{
    collections::VecDeque,
    fs::File,
    io,
    net::SocketAddr,
    os::unix::fs::FileExt,
    path::Path,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    thread,
    time::Duration,
};

use chainload_hop::{Effort, congestion, socket_option::set_low_water};
use chainload_model::{ChunkId, Digest, Manifest};
use chainload_transport::{
    Tcp,
    protocol::{Hello, MAX_MESSAGE_BYTES, RECEIPT, Request},
};
use chainload_wire::{Connection, Dialer, Listener, OffTheWire, Room, Sealed, Secret, Security, frame};
use futures::FutureExt;
use rustix::net::{RecvFlags, recv, sockopt::set_tcp_cork};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, Interest},
    sync::mpsc,
};

const RECORDERS: usize = 8;
/// One chunk in so many is opened and hashed, and not dropped.
const CHECKED: ChunkId = 64;
/// The record with a parcel's secret.
const ANNOUNCEMENT_BYTES: usize = 52;
const WAKE_BYTES: usize = 1 << 20;

static ASKED_BYTES: AtomicU64 = AtomicU64::new(0);
static ANSWERED_BYTES: AtomicU64 = AtomicU64::new(0);

struct Scene {
    dialer: Dialer,
    me: SocketAddr,
    holder: SocketAddr,
    middle: SocketAddr,
    manifest: Manifest,
}

/// One chunk's parcel, and where it lies.
struct Recording {
    sealed: Sealed,
    file: &'static File,
    offset: u64,
}

struct Records(Vec<u8>);

impl Room for Records {
    fn put(&mut self, _: usize, record: OffTheWire) -> bool {
        self.0.extend_from_slice(record.bytes());
        true
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, me, holder, middle, version, secret, folder] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: neighbours ADVERTISED HOLDER MIDDLE DIGEST SECRET_FILE FOLDER".into());
    };
    let security = Security::new(Some(Secret::read(Path::new(secret))?), None)?;
    let (me, holder, middle): (SocketAddr, _, _) = (me.parse()?, holder.parse()?, middle.parse()?);
    let dialer = Dialer::new(security.clone(), Some(me.ip()));
    let manifest = fetch_manifest(&dialer, holder, version.parse()?).await?;
    let scene = &*Box::leak(Box::new(Scene { dialer, me, holder, middle, manifest }));
    let recordings = &*scene.record_all(Path::new(folder)).leak();
    let mut listener = Listener::bind(me, security)?;
    Tcp::tune(&listener);
    let (to_check, unchecked) = mpsc::unbounded_channel();
    spawn(move || scene.check(unchecked));
    println!("ready");
    thread::spawn(|| {
        _ = io::read_to_string(io::stdin());
        while ANSWERED_BYTES.load(SeqCst) < ASKED_BYTES.load(SeqCst) {
            thread::sleep(Duration::from_millis(1));
        }
        println!("{}", ANSWERED_BYTES.load(SeqCst));
        std::process::exit(0)
    });
    loop {
        tokio::spawn(scene.answer(listener.accept().await, recordings, to_check.clone()));
    }
}

impl Scene {
    fn record_all(&'static self, folder: &Path) -> Vec<Recording> {
        let chunks = Vec::from_iter(0..self.manifest.chunk_count());
        let shares =
            chunks.chunks(chunks.len().div_ceil(RECORDERS)).enumerate().map(|(number, share)| {
                let (path, share) = (folder.join(number.to_string()), share.to_vec());
                spawn(move || async move {
                    self.record(&share, Box::leak(Box::new(File::create_new(path)?))).await
                })
            });
        Vec::from_iter(shares).into_iter().flat_map(|it| it.join().expect("it exits if it fails")).collect()
    }

    async fn record(&self, chunks: &[ChunkId], file: &'static File) -> io::Result<Vec<Recording>> {
        // Its whole size first, so that it gets huge pages.
        file.set_len(2 * chunks.len() as u64 * u64::from(self.manifest.chunk_bytes()))?;
        let (mut stream, mut recordings, mut offset) = (self.open_stream(self.holder).await?, Vec::new(), 0);
        for &chunk in chunks {
            let (records, sealed) = self.fetch(&mut stream, chunk).await?;
            file.write_all_at(&records, offset)?;
            recordings.push(Recording { sealed, file, offset });
            offset += records.len().next_multiple_of(4096) as u64;
        }
        Ok(recordings)
    }

    async fn answer(
        &'static self,
        mut caller: Connection,
        recordings: &'static [Recording],
        to_check: mpsc::UnboundedSender<ChunkId>,
    ) -> io::Result<()> {
        let hello = frame::read(&mut caller, MAX_MESSAGE_BYTES).await?;
        if !matches!(hello, Hello::Chunks { is_bulk: true, .. }) {
            let mut holder = self.dialer.dial(self.holder).await?;
            frame::write(&mut holder, &hello).await?;
            return tokio::io::copy_bidirectional(&mut caller, &mut holder).await.map(drop);
        }
        congestion::recover_quickly(&caller);
        let (caller, (to_drop, undropped)) = (caller.detach()?, mpsc::unbounded_channel());
        spawn(move || self.discard(undropped, recordings));
        let follow = move |chunk: ChunkId| {
            ASKED_BYTES.fetch_add(self.manifest.chunk(chunk).len.into(), SeqCst);
            _ = if chunk.is_multiple_of(CHECKED) { &to_check } else { &to_drop }.send(chunk);
        };
        // The middle hangs up when it likes.
        spawn(move || async move { Ok(_ = replay(caller.attach()?, recordings, follow).await) });
        Ok(())
    }

    async fn check(&self, mut chunks: mpsc::UnboundedReceiver<ChunkId>) -> io::Result<()> {
        let mut stream = None;
        while let Some(chunk) = chunks.recv().await {
            let stream = match &mut stream {
                Some(stream) => stream,
                unopened => unopened.insert(self.open_stream(self.middle).await?),
            };
            self.fetch(stream, chunk).await?;
            ANSWERED_BYTES.fetch_add(self.manifest.chunk(chunk).len.into(), SeqCst);
        }
        Ok(())
    }

    async fn discard(
        &self,
        mut chunks: mpsc::UnboundedReceiver<ChunkId>,
        recordings: &[Recording],
    ) -> io::Result<()> {
        let mut stream = self.open_stream(self.middle).await?;
        let (reader, writer) = stream.split();
        let (writer, (asked, mut awaited)) = (tokio::sync::Mutex::new(writer), mpsc::unbounded_channel());
        let ask = async {
            while let Some(chunk) = chunks.recv().await {
                say(&mut *writer.lock().await, request(chunk)).await?;
                _ = asked.send(chunk);
            }
            drop(asked);
            Ok(())
        };
        let drop_answers = async {
            let (tcp, mut untouched) = (reader.tcp(), vec![0; 2 * self.manifest.chunk_bytes() as usize]);
            while let Some(chunk) = awaited.recv().await {
                let mut left = ANNOUNCEMENT_BYTES + recordings[chunk as usize].sealed.len;
                while left > 0 {
                    set_low_water(tcp, left.min(WAKE_BYTES) as i32)?;
                    let take = || Ok(recv(tcp, &mut untouched[..left], RecvFlags::TRUNC)?.1);
                    match tcp.async_io(Interest::READABLE, take).await? {
                        0 => return Err(io::Error::from(io::ErrorKind::UnexpectedEof)),
                        count => left -= count,
                    }
                }
                say(&mut *writer.lock().await, RECEIPT).await?;
                ANSWERED_BYTES.fetch_add(self.manifest.chunk(chunk).len.into(), SeqCst);
            }
            Ok(())
        };
        tokio::try_join!(ask, drop_answers).map(drop)
    }

    async fn open_stream(&self, peer: SocketAddr) -> io::Result<Connection> {
        let mut stream = self.dialer.dial(peer).await?;
        let hello = Hello::Chunks { version: self.manifest.digest(), by: self.me, is_bulk: true };
        frame::write(&mut stream, &hello).await?;
        congestion::recover_quickly(&stream);
        stream.lengthen_stride();
        Ok(stream)
    }

    /// Gives the parcel of a chunk that has matched its digest.
    async fn fetch(&self, stream: &mut Connection, id: ChunkId) -> io::Result<(Vec<u8>, Sealed)> {
        let (chunk, (mut reader, mut writer)) = (self.manifest.chunk(id), stream.split());
        say(&mut writer, request(id)).await?;
        reader.expect_parcel(Some(Records(Vec::new())))?;
        assert_eq!(reader.read_u32().await?, 0, "chunk {id} came coded");
        let mut bytes = vec![0; chunk.len as usize];
        reader.read_exact(&mut bytes).await?;
        assert!(Digest::of(&bytes) == chunk.hash, "chunk {id} is wrong");
        let (Records(records), sealed) = reader.end_parcel()?.expect("there is room for any");
        say(&mut writer, RECEIPT).await.map(|()| (records, sealed))
    }
}

/// `follow` is told of each chunk that the middle has taken in.
async fn replay(
    mut middle: Connection,
    recordings: &[Recording],
    follow: impl Fn(ChunkId),
) -> io::Result<()> {
    let (mut waiting, mut sent, mut words) = (VecDeque::new(), VecDeque::new(), [0; 4096]);
    loop {
        let read = middle.read(&mut words);
        let count = if waiting.is_empty() { Some(read.await) } else { read.now_or_never() }.transpose()?;
        if count == Some(0) {
            return Ok(());
        }
        for &word in words[..count.unwrap_or(0)].as_chunks().0 {
            match word {
                RECEIPT => follow(sent.pop_front().expect("a receipt is for a parcel")),
                _ => waiting.push_back(Request::from_bits(u32::from_le_bytes(word)).chunk),
            }
        }
        if let Some(chunk) = waiting.pop_front() {
            let Recording { sealed, file, offset } = &recordings[chunk as usize];
            set_tcp_cork(middle.tcp(), true)?;
            middle.announce(sealed).await?.send_file(file, *offset, sealed.len).await?;
            set_tcp_cork(middle.tcp(), false)?;
            sent.push_back(chunk);
        }
    }
}

async fn fetch_manifest(dialer: &Dialer, holder: SocketAddr, version: Digest) -> io::Result<Manifest> {
    let mut connection = dialer.dial(holder).await?;
    frame::write(&mut connection, &Hello::Manifest(version)).await?;
    let len = connection.read_u32_le().await?;
    Manifest::decode(&frame::read_body(&mut connection, len as usize).await?, version)
        .map_err(io::Error::other)
}

fn request(chunk: ChunkId) -> [u8; 4] {
    Request { chunk, coding: Some(Effort::Full), urgency: None }.to_bytes()
}

async fn say(to: &mut (impl AsyncWriteExt + Unpin), word: [u8; 4]) -> io::Result<()> {
    to.write_all(&word).await?;
    to.flush().await
}

/// On a thread and runtime of its own. If it fails, so does the whole measurement.
fn spawn<T: Send + 'static, F: Future<Output = io::Result<T>>>(
    work: impl FnOnce() -> F + Send + 'static,
) -> thread::JoinHandle<T> {
    thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        runtime.and_then(|runtime| runtime.block_on(work())).unwrap_or_else(|error| {
            eprintln!("neighbours: {error}");
            std::process::exit(1)
        })
    })
}
