//! Waits in the queue for space, and makes the folders of what is let in.

use std::{
    io,
    sync::{Arc, LazyLock},
    time::Instant,
};

use crate::{
    AdmitError, Cache, Fill, Request, WaitingFor,
    admission::ticket::{Admitted, Decision, POLL_INTERVAL, Ticket},
};

/// What admission counts its time from.
static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Leaves the queue on drop.
struct Queued<'a>(&'a Cache, Ticket);

impl Cache {
    /// Reserves a whole version, or joins the load or the cached copy that already has. `on_wait` hears
    /// each new reason for waiting. Drop the future to leave the queue.
    pub async fn admit(
        &self,
        request: Request,
        on_wait: impl FnMut(&WaitingFor),
    ) -> Result<Arc<Fill>, AdmitError> {
        Ok(self.admit_together(vec![request], on_wait).await?.remove(0))
    }

    /// Reserves all of these versions, or none, on the terms of the first. The fills are in the same order.
    pub async fn admit_together(
        &self,
        requests: Vec<Request>,
        mut on_wait: impl FnMut(&WaitingFor),
    ) -> Result<Vec<Arc<Fill>>, AdmitError> {
        let ticket = Ticket::take(&mut self.ledger(), requests);
        let (mut queued, mut told) = (Queued(self, ticket), None);
        let admitted = loop {
            let is_unsaved = |ledger: &mut _, id| self.is_on_its_way_to_disk(ledger, id);
            let decision = queued.1.poll(&mut self.ledger(), EPOCH.elapsed(), is_unsaved);
            let reason = match decision {
                Decision::Enter(admitted) => break admitted,
                Decision::Refuse(error) => return Err(error),
                Decision::Wait(reason) => reason,
                Decision::Demote(demotion) => {
                    self.demote(demotion);
                    WaitingFor::Eviction
                }
            };
            if told.as_ref() != Some(&reason) {
                on_wait(told.insert(reason));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        };
        drop(queued);
        let mut fills = Vec::new();
        for Admitted { claim, preempted } in admitted {
            fills.push(self.create(Fill { cache: self.clone(), claim, preempted }).await?);
        }
        Ok(fills)
    }

    async fn create(&self, fill: Fill) -> Result<Arc<Fill>, AdmitError> {
        let replica = fill.replica().clone();
        if replica.is_on_disk() {
            let cache = self.clone();
            tokio::task::spawn_blocking(move || cache.create_on_disk(replica))
                .await
                .map_err(io::Error::other)??;
        } else {
            self.back_up(&mut self.ledger(), replica.manifest.digest());
            replica.create()?;
        }
        Ok(Arc::new(fill))
    }
}

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        self.1.leave(&mut self.0.ledger());
    }
}
