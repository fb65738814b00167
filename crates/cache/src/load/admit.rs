//! Waits in the queue for space, and makes the folders of what is let in.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, LazyLock},
    time::Instant,
};

use crate::{
    AdmitError, Cache, Fill, Request, WaitingFor,
    admission::{
        group::Group,
        ticket::{POLL_INTERVAL, Ticket, Verdict},
    },
    queue::Place,
};

/// What admission counts its time from.
static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Leaves the queue on drop.
struct Queued<'a>(&'a Cache, Place);

impl Cache {
    /// Reserves a whole version, or joins the load or the cached copy that already has. `on_wait` hears
    /// each new reason for waiting. Drop the future to leave the queue.
    pub async fn admit(
        &self,
        request: Request,
        on_wait: impl FnMut(&WaitingFor),
    ) -> Result<Arc<Fill>, AdmitError> {
        let mut ticket = Ticket::take(&mut self.ledger(), request)?;
        let queued = Queued(self, ticket.place);
        let fill = self.enter(&mut ticket, &mut once_each(on_wait)).await?;
        drop(queued);
        self.create(fill).await
    }

    /// Reserves all of these versions in memory, or none. The fills are in the order of the requests.
    pub async fn admit_together(
        &self,
        mut requests: Vec<Request>,
        on_wait: impl FnMut(&WaitingFor),
    ) -> Result<Vec<Arc<Fill>>, AdmitError> {
        if requests.len() == 1 {
            return Ok(vec![self.admit(requests.remove(0), on_wait).await?]);
        }
        let mut group = Group::take(&mut self.ledger(), requests)?;
        let (_queued, mut on_wait) = (Queued(self, group.tickets[0].place), once_each(on_wait));
        loop {
            let verdict = group.poll(&mut self.ledger(), EPOCH.elapsed())?;
            let reason = match verdict {
                Err(reason) => reason,
                Ok(order) => match self.enter_all(&mut group, order, &mut on_wait).await {
                    Err(AdmitError::WouldWait(reason)) => group.hold_back(reason)?,
                    outcome => return outcome,
                },
            };
            on_wait(reason);
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn enter_all(
        &self,
        group: &mut Group,
        order: Vec<usize>,
        on_wait: &mut impl FnMut(WaitingFor),
    ) -> Result<Vec<Arc<Fill>>, AdmitError> {
        let mut fills = BTreeMap::new();
        for at in order {
            fills.insert(at, self.create(self.enter(&mut group.tickets[at], on_wait).await?).await?);
        }
        Ok(fills.into_values().collect())
    }

    async fn enter(
        &self,
        ticket: &mut Ticket,
        on_wait: &mut impl FnMut(WaitingFor),
    ) -> Result<Fill, AdmitError> {
        loop {
            let is_unsaved = |ledger: &mut _, id| self.is_on_its_way_to_disk(ledger, id);
            let verdict = ticket.poll(&mut self.ledger(), EPOCH.elapsed(), is_unsaved);
            on_wait(match verdict {
                Verdict::Enter(claim, preempted) => {
                    return Ok(Fill { cache: self.clone(), claim, preempted });
                }
                Verdict::Refuse(error) => return Err(error),
                Verdict::Wait(reason) => reason,
                Verdict::Demote(demotion) => {
                    self.demote(demotion);
                    WaitingFor::Eviction
                }
            });
            tokio::time::sleep(POLL_INTERVAL).await;
        }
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
        self.0.ledger().queue.leave(self.1);
    }
}

/// Passes a reason on unless it is the last one again.
fn once_each(mut on_wait: impl FnMut(&WaitingFor)) -> impl FnMut(WaitingFor) {
    let mut told = None;
    move |reason| {
        if told.as_ref() != Some(&reason) {
            on_wait(told.insert(reason));
        }
    }
}
