//! What one peer may hold of this agent at once. Peers share a secret, so only their addresses tell them apart.
//!
//! Each allowance is large enough for a test fleet of thousands at one address.

use std::{
    collections::HashMap,
    io,
    net::IpAddr,
    sync::{Arc, Weak},
    time::Duration,
};

use chainload_model::{MAX_CHUNKS, Manifest};
use chainload_wire::{Connection, frame};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use serde::de::DeserializeOwned;
use tokio::{
    io::AsyncRead,
    sync::{OwnedSemaphorePermit, Semaphore},
    time::Instant,
};

use crate::protocol::{MAX_MESSAGE_BYTES, step};

/// The least that a message counts for. So at most 1,024 from one address are ahead of another's.
const MIN_MESSAGE_BYTES: usize = 32 << 10;
/// Longer ones are rare, and may hold chunk sets that are slow to decode.
const QUICK_MESSAGE_BYTES: usize = 4 << 10;
/// A hundred versions of 640 GB, or four of the largest.
pub const MAX_CLAIMED_CHUNKS: u32 = 4 * MAX_CHUNKS;
/// A dozen of a version of 640 GB. A larger manifest takes it all.
pub const MAX_MANIFEST_BYTES: u32 = 64 << 20;
/// Enough for forty streams of the default chunk, or for the largest chunk.
pub const MAX_DISK_BYTES: u32 = Manifest::MAX_CHUNK_BYTES;
/// What lending may hold for one borrower, but for a single larger chunk: eight of the default size. All together
/// may have twice that, so one that does not read stops no other.
pub const MAX_LENT_BYTES: u32 = 32 << 20;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Use {
    /// Those that it has opened, and those that we have for versions that it has brought up. One more is closed.
    Connections,
    /// Ours, for all the versions that are loading here, since their planners say whom to call. One more fails.
    OwnCalls,
    /// Our others: for chunks, to tell of rot, and to see whether an agent has stopped. One with a thread counts for four.
    OwnStreams,
    /// Our reads of storage, for all versions, each of which may need a connection. One more waits.
    OwnReads,
    /// Control messages to it that the socket has yet to take. A connection that is sent one more is closed.
    UnsentBytes,
    /// What its trunks have brought, and their lines have yet to read. A line that gets more is closed.
    UnreadBytes,
    /// Those that it has started, for versions that we do not have. A call that would start one more is closed.
    Sessions,
    /// The sizes that its connections have claimed for versions, where no manifest of ours agrees. One that claims more is closed.
    ClaimedChunks,
    /// The sets and lists that its connections have sent, which sessions may have kept. One that sends more is closed.
    KeptBytes,
    /// For its bulk streams. One more is served on the agent's own thread.
    Threads,
    /// Those being answered. One more waits, as with all the uses below.
    Questions,
    /// Those being looked up in storage.
    Names,
    /// Those being sent.
    Manifests,
    /// Those being read from storage, or sent from there.
    LentManifests,
    /// Those being fetched, so as to lend to it.
    BorrowersManifests,
    /// Being sent, or sent in the last second. That bounds the time for encoding them too.
    ManifestBytes,
    /// Announced, and not yet dealt with.
    MessageBytes,
    /// Of long messages. Each is followed by a rest as long as it took, which leaves half of the thread to others.
    Decodings,
    /// Of its connections that wait for it to have rested. They go on one at a time.
    Rests,
    /// The same for its trunks, whose frames are paid for as its messages are.
    TrunkRests,
    /// Ours, for all the domains that say that they are reading storage by themselves. One more is closed.
    ReadingDomains,
    /// Read from storage, and not yet sent.
    LentBytes,
    /// Read from the disk tier, and not yet sent.
    DiskBytes,
    /// Those that it has named in the last second, where no manifest of ours agrees.
    NamedChunks,
}

/// An entry lives for as long as some of it is held or awaited.
#[derive(Default)]
pub struct Allowances(Mutex<HashMap<(IpAddr, Use), Weak<Semaphore>>>);

/// One address's, for one use.
pub struct Allowance(Arc<Semaphore>);

/// What one address needs to be heard.
pub struct Messages {
    bytes: Allowance,
    decoding: Allowance,
}

/// Dropping it gives it back.
pub type Share = OwnedSemaphorePermit;

impl Use {
    fn limit(self) -> usize {
        self.limit_with(getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX))
    }

    /// Connections may take half of the descriptors, threads (four each) an eighth, and questions (64 each) a quarter.
    fn limit_with(self, descriptors: u64) -> usize {
        let one_in = |so_many: u64, most| (descriptors / so_many).clamp(1, most) as usize;
        match self {
            Self::Connections => one_in(2, 8192),
            Self::OwnCalls => one_in(8, 8192) * 3,
            Self::OwnStreams => one_in(4, 8192),
            Self::OwnReads => one_in(128, 8192),
            // Twice what a user of that peer may start at once.
            Self::Sessions => 256,
            Self::Threads => one_in(32, 256),
            Self::Questions => one_in(256, 64),
            Self::Manifests => 64,
            Self::ReadingDomains => u16::MAX.into(),
            Self::Names | Self::LentManifests | Self::BorrowersManifests => 8,
            Self::ManifestBytes => MAX_MANIFEST_BYTES as usize,
            Self::MessageBytes | Self::UnsentBytes | Self::UnreadBytes => 2 * MAX_MESSAGE_BYTES,
            // Thousands of honest followers of a version of 640 GB, at 25 to 75 kB each.
            Self::KeptBytes => 256 << 20,
            Self::Decodings | Self::Rests | Self::TrunkRests => 1,
            Self::LentBytes => MAX_LENT_BYTES as usize,
            Self::DiskBytes => MAX_DISK_BYTES as usize,
            Self::ClaimedChunks | Self::NamedChunks => MAX_CLAIMED_CHUNKS as usize,
        }
    }
}

impl Allowances {
    pub fn of(&self, connection: &Connection, what: Use) -> io::Result<Allowance> {
        Ok(self.at(connection.tcp().peer_addr()?.ip(), what))
    }

    pub fn at(&self, peer: IpAddr, what: Use) -> Allowance {
        let mut all = self.0.lock();
        if all.len() == all.capacity() {
            all.retain(|_, allowance| allowance.strong_count() > 0);
        }
        let entry = all.entry((peer, what)).or_default();
        let allowance = entry.upgrade().unwrap_or_else(|| Semaphore::new(what.limit()).into());
        *entry = Arc::downgrade(&allowance);
        Allowance(allowance)
    }

    /// For as long as a caller waits for a manifest. One that has given up must not keep its place before the next.
    pub async fn wait_for(&self, connection: &Connection, what: Use, amount: u32) -> io::Result<Share> {
        let allowance = self.of(connection, what)?;
        step(async { Ok(allowance.take(amount).await) }).await
    }

    pub fn used(&self, peer: IpAddr, what: Use) -> usize {
        what.limit().saturating_sub(self.at(peer, what).0.available_permits())
    }

    pub fn is_half_used(&self, peer: IpAddr, what: Use) -> bool {
        self.at(peer, what).0.available_permits() < what.limit() / 2
    }

    pub fn messages(&self, connection: &Connection) -> io::Result<Messages> {
        Ok(self.messages_from(connection.tcp().peer_addr()?.ip()))
    }

    pub fn messages_from(&self, peer: IpAddr) -> Messages {
        Messages { bytes: self.at(peer, Use::MessageBytes), decoding: self.at(peer, Use::Decodings) }
    }
}

impl Allowance {
    /// As much of what `amount` returns as is left. It is not called if nothing is.
    pub fn try_take_up_to(&self, amount: impl FnOnce() -> usize) -> io::Result<Share> {
        let mut share = self.try_one()?;
        share.merge(self.try_take(amount().min(self.0.available_permits()) as u32)?);
        Ok(share)
    }

    pub fn try_one(&self) -> io::Result<Share> {
        self.try_take(1)
    }

    pub fn try_take(&self, amount: u32) -> io::Result<Share> {
        self.0.clone().try_acquire_many_owned(amount).map_err(|_| io::ErrorKind::QuotaExceeded.into())
    }

    /// First come, first served.
    pub async fn take(&self, amount: u32) -> Share {
        self.0.clone().acquire_many_owned(amount).await.expect("it is never closed")
    }
}

impl Messages {
    /// Reads one, once there is room for it.
    pub async fn read<T: DeserializeOwned>(
        &self,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<(T, Share)> {
        let len = frame::read_len(stream, MAX_MESSAGE_BYTES).await?;
        let room = self.bytes.take(len.max(MIN_MESSAGE_BYTES) as u32).await;
        let body = frame::read_body(stream, len).await?;
        if len <= QUICK_MESSAGE_BYTES {
            return Ok((frame::decode(&body)?, room));
        }
        let turn = self.decoding.take(1).await;
        let began = Instant::now();
        let message = frame::decode(&body);
        give_back_after(began.elapsed(), turn);
        Ok((message?, room))
    }
}

/// In a task, so that hanging up does not give it back.
pub fn give_back_after(time: Duration, share: Share) {
    // There is none while the agent exits.
    if let Ok(runtime) = tokio::runtime::Handle::try_current() {
        runtime.spawn(async move {
            tokio::time::sleep(time).await;
            drop(share);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_of_one_peers_allowances_fit_in_the_descriptors_that_the_unit_gives() {
        assert_other_peers_have_room(65_536);
    }

    #[test]
    fn all_of_one_peers_allowances_fit_in_few_descriptors() {
        chainload_abilities::known_bug("S10g", "one peer can take", || assert_other_peers_have_room(2048));
    }

    /// The last eighth is the wire's reserve, for readers.
    fn assert_other_peers_have_room(descriptors: u64) {
        // A stream has a second descriptor, for its alarm.
        let costs = [
            (Use::Connections, 1),
            (Use::OwnCalls, 1),
            (Use::OwnStreams, 2),
            (Use::Threads, 4),
            (Use::Questions, 64),
        ];
        let taken: usize = costs.into_iter().map(|(what, each)| what.limit_with(descriptors) * each).sum();
        assert!(taken < descriptors as usize / 8 * 7, "one peer can take {taken}");
    }
}
