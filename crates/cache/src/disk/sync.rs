//! Makes a replica on disk survive a power cut: its data, then its record and its folders, and last its marks.

use std::{io, sync::Arc, time::Duration};

use super::{Disk, DiskThread, await_turn, hangs};
use crate::tiers::{disk_copy::DiskCopy, replica::Replica};

/// For one step: 32 MiB / 20 s = 1.7 MB/s. A busy disk may take seconds to sync even a small file.
pub(crate) const SYNC_TIMEOUT: Duration = Duration::from_secs(20);
/// For one step of a sync that nobody waits for.
const BACKGROUND_TIMEOUT: Duration = Duration::from_secs(600);
const PIECE_BYTES: u64 = 32 << 20;

impl Disk {
    /// Blocks. It covers the chunks that are held as it begins, and forgets those that turn out not to be there.
    pub fn sync(&self, replica: &Arc<Replica>) -> io::Result<()> {
        self.announcing_losses(replica, || self.sync_in_steps(replica, SYNC_TIMEOUT))
    }

    pub fn sync_in_background(&self, replica: &Arc<Replica>) -> io::Result<()> {
        self.announcing_losses(replica, || self.sync_in_steps(replica, BACKGROUND_TIMEOUT))
    }

    /// A sound disk may need minutes for the whole, so each step has its own time limit.
    fn sync_in_steps(&self, replica: &Arc<Replica>, timeout: Duration) -> io::Result<()> {
        let copy = replica.on_disk.as_ref().expect("only a replica on disk is synced");
        let _turn = await_turn(&copy.syncing, timeout, || copy.steps())?;
        let helper = &mut DiskThread::with_timeout(timeout);
        self.step(copy, helper, DiskCopy::check)?;
        let (range, in_doubt) = copy.begin_sync();
        if !range.is_empty() {
            let mut pieces_left = 0;
            for start in range.step_by(PIECE_BYTES as usize) {
                let is_out = self.step(copy, helper, move |copy| copy.write_out(start, PIECE_BYTES))?;
                pieces_left += u32::from(!is_out);
            }
            self.step(copy, &mut DiskThread::with_timeout(timeout * (1 + pieces_left)), DiskCopy::sync_data)?;
        }
        for id in in_doubt.iter() {
            self.uncache(replica, id, helper);
            match self.verify(replica, id, helper) {
                Some(_) => copy.handle_proof(id),
                None if replica.holds(id) => return Err(hangs()),
                None => {}
            }
        }
        self.step(copy, helper, DiskCopy::end_sync)
    }

    fn step<T: Send + 'static>(
        &self,
        copy: &Arc<DiskCopy>,
        helper: &mut DiskThread,
        step: impl FnOnce(&DiskCopy) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let copy = copy.clone();
        self.ask_through(helper, move || step(&copy)).ok_or_else(hangs)?
    }
}
