//! A few bytes can name millions of chunks, and a planner works on each. So what a peer says of chunks
//! counts against its allowances, unless we have the manifest and they are in it. The memory that it may take counts in any case.

use std::{io, net::IpAddr, time::Duration};

use chainload_chain::Message;
use chainload_model::{ChunkSet, Digest};
use chainload_transport::allowance::{Allowance, MAX_CLAIMED_CHUNKS, Share, Use, give_back_after};

use crate::control::switchboard::Switchboard;

/// So few cost little more than the message that names them.
const FEW_CHUNKS: u64 = 4096;
/// Far more than an address takes, since a planner also goes through its followers' lists in each tick.
const LISTED_BYTES: usize = 1024;
/// A planner remembers a follower who has hung up, until it has proof of a failure.
const REMEMBERED: Duration = Duration::from_secs(10);

/// Those of one control connection.
pub struct Claims<'a> {
    board: &'a Switchboard,
    /// `None` on a line between indexes.
    version: Option<Digest>,
    claimed: Allowance,
    named: Allowance,
    /// As many chunks as it has ever taken the version to have.
    held: Share,
    kept: Kept,
}

/// The most that a session can have kept of what one connection has said.
struct Kept {
    room: Allowance,
    share: Share,
    /// As many chunks as it has ever taken the version to have.
    size: u32,
    /// For a message's first set, its second and so on. Later ones may be added to it.
    set_bytes: Vec<usize>,
    /// Later lists replace earlier ones.
    most_listed: usize,
}

impl<'a> Claims<'a> {
    pub fn new(peer: IpAddr, version: Option<Digest>, board: &'a Switchboard) -> io::Result<Self> {
        let claimed = board.caller.allowances.at(peer, Use::ClaimedChunks);
        let named = board.caller.allowances.at(peer, Use::NamedChunks);
        let room = board.caller.allowances.at(peer, Use::KeptBytes);
        let kept = Kept { share: room.try_take(0)?, room, size: 0, set_bytes: Vec::new(), most_listed: 0 };
        Ok(Self { board, version, held: claimed.try_take(0)?, claimed, named, kept })
    }

    /// Returns once the message may be heard. After an error the connection must be closed.
    pub async fn admit(&mut self, message: &Message) -> io::Result<()> {
        let (sets, count) = message.claims();
        let count = count.unwrap_or(0);
        let size = sets.iter().filter_map(|set| set.max()).fold(count, |size, last| size.max(last + 1));
        self.kept.add(&sets, size, message.listed())?;
        if size == 0 || self.true_size().is_some_and(|true_size| size <= true_size) {
            return Ok(());
        }
        self.held.merge(self.claimed.try_take(size.saturating_sub(self.held.num_permits() as u32))?);
        let named = sets.iter().map(|set| set.len()).sum::<u64>() + u64::from(count);
        if named > FEW_CHUNKS {
            let share = self.named.take(named.min(MAX_CLAIMED_CHUNKS.into()) as u32).await;
            give_back_after(Duration::from_secs(1), share);
        }
        Ok(())
    }

    fn true_size(&self) -> Option<u32> {
        Some(self.board.sessions.lock().get(&self.version?)?.manifest.as_ref()?.chunk_count())
    }
}

impl Drop for Claims<'_> {
    fn drop(&mut self) {
        if let Some(version) = self.version
            && let Some(session) = self.board.sessions.lock().get_mut(&version)
            && session.claim.as_ref().map_or(0, Share::num_permits) < self.held.num_permits()
        {
            session.claim = self.held.split(self.held.num_permits());
        }
    }
}

impl Kept {
    fn add(&mut self, sets: &[&ChunkSet], size: u32, listed: usize) -> io::Result<()> {
        self.set_bytes.resize(self.set_bytes.len().max(sets.len()), 0);
        for (bytes, set) in self.set_bytes.iter_mut().zip(sets).filter(|(_, set)| !set.is_empty()) {
            self.size = self.size.max(size);
            *bytes = ChunkSet::most_bytes(self.size).min(*bytes + set.serialized_size());
        }
        self.most_listed = self.most_listed.max(listed);
        let bytes = self.set_bytes.iter().sum::<usize>() + self.most_listed * LISTED_BYTES;
        if let more @ 1.. = bytes - self.share.num_permits() {
            self.share.merge(self.room.try_take(more as u32)?);
        }
        Ok(())
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        if let Some(share) = self.share.split(self.share.num_permits()).filter(|it| it.num_permits() > 0) {
            give_back_after(REMEMBERED, share);
        }
    }
}
