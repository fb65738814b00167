//! Waits in the queue for space, and makes the folders of what is let in.

use std::{
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};

use crate::{
    AdmitError, Fill, LateRoom, Priority, Request, View, WaitingFor,
    admission::ticket::{Admitted, Cue, Decision, POLL_INTERVAL, Ticket},
    disk::{STALL_TIMEOUT, apart},
    leases::closing,
    ledger::{backend::StoredReplica, entry::Purpose, need::Asker},
    load::{backup::Backups, idle_parts, real_room::make_real_room, restore::Copier},
    recovery::gates::call_the_service,
    shared::SharedLedger,
    tiers::names,
};

/// What admission counts its time from.
static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Of a load that rests, however slow its last poll was.
const MAX_PAUSE: Duration = Duration::from_secs(20);

/// Of the load that all the others wait behind.
const MAX_FIRST_PAUSE: Duration = Duration::from_millis(200);

/// A service that is down says so at once. A frozen one must not hold loads up for long.
const FOR_THE_GATE: Duration = Duration::from_secs(1);

/// Their links go on a thread, which may have to wait for a hash or for `chainload gate`.
const FOR_IDLE_PARTS: Duration = Duration::from_secs(5);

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
        let (placement, mut probed) = (requests[0].placement, Instant::now());
        let is_prefetch = requests[0].priority == Priority::Prefetch;
        let ticket = Ticket::take(&mut self.ledger.lock(), requests);
        let (mut queued, mut told) = (Queued(&self.ledger, ticket), None);
        queued
            .while_it_needs_room(closing::settle_apart(|| crate::shared::look_at_leases(&self.ledger)))
            .await;
        if self.ledger.lock().entries().any(|(_, it)| it.replica.is_immutable()) {
            queued
                .while_it_needs_room(tokio::time::timeout(FOR_THE_GATE, call_the_service(&self.ledger)))
                .await;
        }
        let mut patience = FOR_IDLE_PARTS;
        queued.1.may_evict = !placement.is_disk();
        let (mut last_poll, has_a_service) = (Duration::ZERO, self.ledger.lock().tiers.gate.is_a_service());
        let admitted = loop {
            queued.1.has_called_gate = std::mem::take(&mut queued.1.must_call_gate);
            if queued.1.has_called_gate {
                _ = tokio::time::timeout(FOR_THE_GATE, call_the_service(&self.ledger)).await;
            }
            queued.1.has_called_gate |= !has_a_service;
            let polled = Instant::now();
            queued.drop_idle_parts(&mut patience).await;
            let is_unsaved = |ledger: &mut _, id| self.backups.is_on_its_way_to_disk(ledger, id);
            let (decision, cue) = {
                let mut ledger = self.ledger.lock();
                let decision = queued.1.poll(&mut ledger, EPOCH.elapsed(), is_unsaved);
                let may_rest =
                    matches!(&decision, Decision::Wait(reason) if queued.1.may_rest(&ledger, reason));
                (decision, may_rest.then(|| queued.1.cue(&ledger)))
            };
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
            // The quicker of two, since the agent may have been stopped during one.
            let took = std::mem::replace(&mut last_poll, polled.elapsed()).min(last_poll);
            let lacks_space = matches!(reason, WaitingFor::Space { .. });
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
            match cue {
                // It has no turn to miss, and there may be very many.
                Some(_) if is_prefetch && lacks_space => tokio::time::sleep(self.pause_after(took)).await,
                Some(cue) => {
                    _ = tokio::time::timeout(self.pause_after(2 * took), queued.until_change_of(cue)).await
                }
                // The first in line, which so takes a ninth of the thread.
                None if lacks_space => {
                    tokio::time::sleep((8 * took).clamp(POLL_INTERVAL, MAX_FIRST_PAUSE)).await
                }
                None => tokio::time::sleep(POLL_INTERVAL).await,
            }
            queued.while_it_needs_room(closing::await_keepers()).await;
        };
        let asker = queued.1.demand.asker(&self.ledger.lock());
        drop(queued);
        let mut fills = Vec::new();
        for Admitted { claim, preempted } in admitted {
            fills.push(self.create(Fill::new(self.copier.clone(), claim, preempted), asker).await?);
        }
        Ok(fills)
    }

    /// A server with no lease may use a pinned version by its path. So if that has gone with a damaged copy, it is
    /// given to a whole one, which is first verified as for a reader.
    pub fn restore_pinned_paths(&self) {
        for version in self.ledger.lock().versions.values_mut().filter(|it| it.pinned) {
            let is_lost = !version.in_memory().any(|it| it.is_claimed() || it.replica.has_the_path());
            let whole = version
                .entries
                .iter_mut()
                .filter(|it| is_lost && !it.replica.is_on_disk() && it.replica.is_complete());
            if let Some(entry) = whole.min_by_key(|it| it.replica.layout.home) {
                // Nobody has asked for a load, so `evict` waits for this as for a backup, and does not refuse.
                let fill = Fill::new(
                    self.copier.clone(),
                    entry.claim(Purpose::Backup, &entry.replica.whole.clone()),
                    None,
                );
                tokio::spawn(async move { fill.seal().await.map(|_| fill.show(View::Whole)) });
            }
        }
    }

    /// A poll looks at every cached version. If all who wait pause so long, they take a fifth of the thread.
    fn pause_after(&self, poll: Duration) -> Duration {
        let waiting = self.ledger.lock().queue.length() as u32;
        (poll * waiting * 4).clamp(POLL_INTERVAL, MAX_PAUSE)
    }

    async fn create(&self, fill: Fill, asker: Asker<'_>) -> Result<Arc<Fill>, AdmitError> {
        let replica = fill.replica().clone();
        if replica.is_on_disk() {
            let (disk, part) = (self.copier.disk.clone(), fill.asked().clone());
            apart(move || disk.create(replica, part)).await??;
        } else {
            make_real_room(&fill, asker).await;
            let mut late_room = LateRoom::of(&fill);
            late_room.check_size()?;
            self.backups.back_up(&mut self.ledger.lock(), replica.manifest.digest());
            while let Err(error) = replica.create_with(&fill.folder) {
                if error.kind() == std::io::ErrorKind::StorageFull {
                    replica.handle_write_error(&error);
                }
                if !late_room.has_come().await {
                    return Err(error.into());
                }
            }
        }
        names::keep(&self.ledger.lock(), &self.copier.disk);
        Ok(Arc::new(fill))
    }
}

impl Queued<'_> {
    /// If it needs the room of their folders. Otherwise it would take files instead, or wait, or be refused.
    async fn drop_idle_parts(&self, patience: &mut Duration) {
        let (demand, ticket) = (&self.1.demand, &self.1);
        let is_due_again = || {
            let ledger = &mut *self.0.lock();
            let needs_all = ticket.needs_room_of_folders(ledger);
            let may_go = |digest, part: &_| match demand.items.iter().find(|it| it.model.digest == digest) {
                Some(own) => *own.sizes.part != *part,
                None => needs_all,
            };
            (needs_all || ticket.outgrows_its_room(ledger)) && {
                let is_due_again = idle_parts::sweep(ledger, 0, may_go);
                ledger.refresh_for(|_| false);
                is_due_again && ledger.tiers.gate_answers
            }
        };
        while is_due_again() && !patience.is_zero() {
            tokio::time::sleep(POLL_INTERVAL).await;
            *patience = patience.saturating_sub(POLL_INTERVAL);
        }
    }

    async fn until_change_of(&self, cue: Cue) {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            if self.1.cue(&self.0.lock()) != cue {
                return;
            }
        }
    }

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
