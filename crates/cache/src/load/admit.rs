//! Waits in the queue for space, and makes the folders of what is let in.

use std::{
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};

use crate::{
    AdmitError, Fill, Priority, Request, WaitingFor,
    admission::ticket::{Admitted, Decision, POLL_INTERVAL, Ticket},
    disk::{STALL_TIMEOUT, apart},
    leases::untie,
    load::{backup::Backups, restore::Copier},
    shared::SharedLedger,
    tiers::names,
};

/// What admission counts its time from.
static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Of a prefetch that waits for room, however slow its last poll was.
const MAX_PAUSE: Duration = Duration::from_secs(20);

/// Leaves the queue on drop.
struct Queued<'a>(&'a SharedLedger, Ticket);

#[derive(Clone)]
pub(crate) struct Admitter {
    pub ledger: SharedLedger,
    pub copier: Copier,
    pub backups: Backups,
}

impl Admitter {
    pub async fn admit(
        &self,
        requests: Vec<Request>,
        mut on_wait: impl FnMut(&WaitingFor),
    ) -> Result<Vec<Arc<Fill>>, AdmitError> {
        let manifests = Vec::from_iter(requests.iter().map(|it| it.manifest.clone()));
        let (placement, mut probed) = (requests[0].placement, Instant::now());
        let is_prefetch = requests[0].priority == Priority::Prefetch;
        let ticket = Ticket::take(&mut self.ledger.lock(), requests);
        let (mut queued, mut told) = (Queued(&self.ledger, ticket), None);
        queued.while_it_needs_room(untie::settle_apart(|| untie::look(&self.ledger))).await;
        queued.1.may_evict = !placement.is_disk();
        let admitted = loop {
            let polled = Instant::now();
            self.ledger.lock().make_way(&manifests, placement);
            let is_unsaved = |ledger: &mut _, id| self.backups.is_on_its_way_to_disk(ledger, id);
            let decision = queued.1.poll(&mut self.ledger.lock(), EPOCH.elapsed(), is_unsaved);
            let reason = match decision {
                Decision::Enter(admitted) => break admitted,
                Decision::Refuse(error) => return Err(error),
                Decision::Wait(reason) => reason,
                Decision::Demote(demotion) => {
                    self.backups.demote(demotion);
                    WaitingFor::Eviction
                }
                Decision::Rise(rise) => {
                    self.copier.start_rise(rise);
                    WaitingFor::Eviction
                }
            };
            // Nobody waits behind such a prefetch, so its pause holds up no other load.
            let stands_aside = is_prefetch && matches!(reason, WaitingFor::Space { .. });
            let pause = if stands_aside { self.pause_after(polled.elapsed()) } else { POLL_INTERVAL };
            let is_making_room = reason == WaitingFor::Eviction;
            if told.as_ref() != Some(&reason) {
                on_wait(told.insert(reason));
            }
            // Other space that it waits for may be held by a backup that hangs.
            let probes = placement.is_disk() && (is_making_room || probed.elapsed() > STALL_TIMEOUT);
            queued.1.may_evict = probes || !placement.is_disk();
            if probes {
                let disk = self.copier.disk.clone();
                apart(move || disk.probe()).await??;
                probed = Instant::now();
            }
            tokio::time::sleep(pause).await;
            queued.while_it_needs_room(untie::search_apart()).await;
        };
        drop(queued);
        let mut fills = Vec::new();
        for Admitted { claim, preempted } in admitted {
            fills.push(self.create(Fill { copier: self.copier.clone(), claim, preempted }).await?);
        }
        Ok(fills)
    }

    /// A poll looks at every cached version. If all who wait pause so long, they take a fifth of the thread.
    fn pause_after(&self, poll: Duration) -> Duration {
        let waiting = self.ledger.lock().queue.length() as u32;
        (poll * waiting * 4).clamp(POLL_INTERVAL, MAX_PAUSE)
    }

    async fn create(&self, fill: Fill) -> Result<Arc<Fill>, AdmitError> {
        let replica = fill.replica().clone();
        if replica.is_on_disk() {
            let disk = self.copier.disk.clone();
            apart(move || disk.create(replica)).await??;
        } else {
            self.backups.back_up(&mut self.ledger.lock(), replica.manifest.digest());
            replica.create()?;
        }
        names::keep(&self.ledger.lock(), &self.copier.disk);
        Ok(Arc::new(fill))
    }
}

impl Queued<'_> {
    /// Another load may make its versions whole meanwhile. If it stayed, `evict` would find them loading.
    async fn while_it_needs_room(&self, search: impl Future) {
        let needs_none = async {
            while !self.1.needs_no_room(&self.0.lock()) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = needs_none => {}
            _ = search => {}
        }
    }
}

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        self.1.leave(&mut self.0.lock());
    }
}
