//! A few bytes can name millions of chunks, and a planner works on each. So what a peer says of chunks
//! counts against its allowances, unless we have the manifest and they are in it.

use std::{io, time::Duration};

use chainload_chain::Message;
use chainload_model::Digest;
use chainload_wire::Connection;

use crate::{
    Shared,
    peers::allowance::{Allowance, MAX_CLAIMED_CHUNKS, Share, Use},
};

/// So few cost little more than the message that names them.
const FEW_CHUNKS: u64 = 4096;

/// Those of one control connection.
pub struct Claims<'a> {
    shared: &'a Shared,
    version: Digest,
    claimed: Allowance,
    named: Allowance,
    /// As many chunks as it has ever taken the version to have.
    held: Share,
}

impl<'a> Claims<'a> {
    pub fn new(connection: &Connection, version: Digest, shared: &'a Shared) -> io::Result<Self> {
        let claimed = shared.allowances.of(connection, Use::ClaimedChunks)?;
        let named = shared.allowances.of(connection, Use::NamedChunks)?;
        Ok(Self { shared, version, held: claimed.try_take(0)?, claimed, named })
    }

    /// Returns once the message may be heard. After an error the connection must be closed.
    pub async fn admit(&mut self, message: &Message) -> io::Result<()> {
        let (sets, count) = message.claims();
        let count = count.unwrap_or(0);
        let size = sets.iter().filter_map(|set| set.max()).fold(count, |size, last| size.max(last + 1));
        if size == 0 || self.true_size().is_some_and(|true_size| size <= true_size) {
            return Ok(());
        }
        self.held.merge(self.claimed.try_take(size.saturating_sub(self.held.num_permits() as u32))?);
        let named = sets.iter().map(|set| set.len()).sum::<u64>() + u64::from(count);
        if named > FEW_CHUNKS {
            let share = self.named.take(named.min(MAX_CLAIMED_CHUNKS.into()) as u32).await;
            // In a task, so that hanging up does not give it back.
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_secs(1)).await;
                drop(share);
            });
        }
        Ok(())
    }

    fn true_size(&self) -> Option<u32> {
        Some(self.shared.sessions.lock().get(&self.version)?.manifest.as_ref()?.chunk_count())
    }
}
