//! One stream's fetching end: asks for keys, READs into slots, and verifies.

use std::{
    collections::VecDeque,
    io,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use chainload_chain::Node;
use chainload_model::Digest;
use chainload_traffic::Count;
use chainload_transport::{
    Job,
    protocol::{Hello, step},
};
use chainload_wire::{Connection, frame};
use futures::{TryStreamExt, stream};
use tokio::{sync::mpsc, time::sleep};

use crate::{
    Rdma,
    failures::Path,
    pins::{DEPTH, Pins},
    pipe::Fallback,
    protocol::{Answer, Ask, Endpoint, Key, MAX_FRAME_BYTES},
    verbs::{Pair, Region},
};

pub struct Fetcher {
    pub rdma: Arc<Rdma>,
    pub path: Path,
    pub version: Digest,
    pub jobs: mpsc::UnboundedReceiver<Job>,
    /// Those whose keys have yet to come.
    pub asked: VecDeque<Job>,
    pub queued: Arc<AtomicUsize>,
    pub tcp: Arc<Fallback>,
}

enum End {
    /// Its fetches go on by TCP, and the load notices nothing.
    Card(io::Error),
    /// Its fetches fail, as they would have over TCP.
    Peer(io::Error),
}

type Reads = Pins<Pair, Region, Job>;

impl Fetcher {
    pub async fn run(mut self) {
        let (end, unfinished) = match self.rdma.new_pair(self.path.1).map(Pins::new) {
            Ok(mut reads) => (self.fetch_until_idle(&mut reads).await, reads.abandon()),
            Err(error) => (Err(End::Card(error)), VecDeque::new()),
        };
        match end {
            Err(End::Peer(error)) => return tracing::debug!(peer = %self.path.0, "stream ended: {error}"),
            Err(End::Card(error)) => self.rdma.note_failure(self.path, &error),
            Ok(()) => {}
        }
        self.jobs.close();
        let waiting = std::iter::from_fn(|| self.jobs.try_recv().ok());
        unfinished.into_iter().chain(self.asked).chain(waiting).for_each(|job| self.tcp.fetch(job, false));
    }

    async fn connect(&self, pair: &Pair) -> Result<Connection, End> {
        let (caller, (peer, card)) = (&self.rdma.caller, self.path);
        let hello = Hello::Rdma { version: self.version, by: caller.me, card: card as u8 };
        let mut connection = caller.call(peer, &hello).await.map_err(End::Peer)?;
        let theirs: Result<Endpoint, String> =
            step(frame::read(&mut connection, MAX_FRAME_BYTES)).await.map_err(End::Peer)?;
        pair.connect(&theirs.map_err(refusal)?, false).map_err(End::Card)?;
        frame::write(&mut connection, &pair.endpoint).await.map_err(End::Peer)?;
        Ok(connection)
    }

    async fn fetch_until_idle(&mut self, reads: &mut Reads) -> Result<(), End> {
        let mut connection = self.connect(reads.pair()).await?;
        let (reader, mut writer) = connection.split();
        let mut answers = pin!(stream::try_unfold(reader, async |mut reader| {
            frame::read::<Answer>(&mut reader, MAX_FRAME_BYTES).await.map(|it| Some((it, reader)))
        }));
        loop {
            let reading = reads.owners().len();
            tokio::select! {
                biased;
                job = self.jobs.recv(), if self.asked.len() + reading < DEPTH => {
                    let Some(mut job) = job else { return Ok(()) };
                    // A full tier is no failure of the card's.
                    if room_of(&mut job).is_err() {
                        self.pass_on(job);
                        continue;
                    }
                    let ask = Ask::Key { chunk: job.id, urgency: self.rdma.traffic.background.urgency(self.version) };
                    self.asked.push_back(job);
                    step(frame::write(&mut writer, &ask)).await.map_err(End::Peer)?;
                }
                answer = answers.try_next() => match (answer.map_err(End::Peer)?, self.asked.pop_front()) {
                    (Some(Answer::Key(key)), Some(job)) => self.begin(reads, job, key)?,
                    (Some(Answer::UseTcp), Some(job)) => self.pass_on(job),
                    (Some(Answer::Failed(cause)), Some(job)) => {
                        self.pass_on(job);
                        return Err(refusal(cause));
                    }
                    _ => return Err(End::Peer(io::Error::other("an answer to nothing"))),
                },
                done = reads.pair().completion(), if reading > 0 => {
                    done.map_err(End::Card)?;
                    let job = reads.release().expect("it was being read");
                    let told = step(frame::write(&mut writer, &Ask::Done)).await;
                    self.verify(job).await?;
                    told.map_err(End::Peer)?;
                }
                () = sleep(Node::STALL) => return match (reading, self.asked.len()) {
                    (0, 0) => Ok(()),
                    (0, _) => Err(End::Peer(io::ErrorKind::TimedOut.into())),
                    _ => Err(End::Card(io::Error::other("a READ has stalled"))),
                },
            }
        }
    }

    #[allow(unsafe_code, reason = "the card writes to the slot")]
    fn begin(&self, reads: &mut Reads, job: Job, key: Key) -> Result<(), End> {
        let read = |pair: &Pair, job: &mut Job| {
            let room = room_of(job)?;
            // SAFETY: `Pins` keeps the job, whose room does not move, until it has dropped the region.
            unsafe { pair.read(key, room) }
        };
        reads.add(job, read).map(drop).map_err(|(job, error)| {
            self.pass_on(job);
            End::Card(error)
        })
    }

    /// Wrong bytes may be the cards' doing, or root's. So they are fetched again by TCP, which finds whom to blame.
    async fn verify(&self, mut job: Job) -> Result<(), End> {
        let (mut slot, len) = (job.slot.take().expect("a job comes with its slot"), job.chunk.len.into());
        let counters = &self.rdma.traffic.counters;
        job.arrived.fetch_add(len, Relaxed);
        counters.add(Count::WireReceivedBytes, len);
        if slot.advance(len as usize).is_err() || !slot.is_right() {
            slot.rewind();
            job.slot = Some(slot);
            self.pass_on(job);
            counters.add(Count::CorruptChunks, 1);
            return Err(End::Card(io::Error::other("a chunk failed its checksum")));
        }
        counters.add(Count::RdmaReceivedBytes, len);
        job.commit(slot).await;
        self.queued.fetch_sub(1, Relaxed);
        Ok(())
    }

    fn pass_on(&self, job: Job) {
        self.queued.fetch_sub(1, Relaxed);
        self.tcp.fetch(job, false);
    }
}

fn room_of(job: &mut Job) -> io::Result<&mut [u8]> {
    job.slot.as_mut().expect("a job comes with its slot").spare_whole()
}

fn refusal(cause: String) -> End {
    End::Card(io::Error::other(format!("the peer says: {}", cause.replace(char::is_control, " "))))
}
