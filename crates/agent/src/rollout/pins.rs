//! Pins what is declared with `pin = true` once it has arrived, and unpins it when it no longer is, or must give way.
//!
//! The list of pins says which of them only a declaration has asked for, so a restart forgets nothing, and no operator's
//! pin is ever released. Until the fleet's record is known, nothing is.

use std::{
    sync::{
        Arc,
        atomic::Ordering::{Relaxed, SeqCst},
    },
    time::{Duration, Instant},
};

use chainload_cache::{Capacity, ManageError, Manager};
use chainload_client::{RefusalKind, Tier, status::Rollout};
use chainload_model::Digest;
use tokio::time::sleep;
use tracing::{info, warn};

use super::{
    Ours, Rollouts,
    plan::{self, Attempt, Want},
    standing::Standing,
};
use crate::{
    order::{Subject, Wish},
    wanted::Wanted,
};

const AFTER_A_FAILURE: Duration = Duration::from_secs(15);

impl Rollouts {
    /// Whether a declaration would pin it again.
    pub fn keeps_pinned(&self, digest: Digest) -> bool {
        let has_it = |ours: &Vec<Arc<Ours>>| ours.iter().any(|it| it.rollout.model.digest == digest);
        self.to_pin.borrow().as_ref().is_none_or(has_it) && self.forbids_evicting(digest)
    }

    /// Whether it is declared with a pin, be that in place yet or not. Until the registry answers, as it last was.
    pub fn forbids_evicting(&self, digest: Digest) -> bool {
        let pins =
            |it: &Rollout| it.model.digest == digest && self.wants_a_pin(it) && it.targets.include(&self.me);
        match self.is_known.load(Relaxed) {
            true => self.ours.lock().iter().any(|it| pins(&it.rollout)),
            false => Wanted::of(&self.registry.known_wishes()).rollouts.iter().any(pins),
        }
    }

    /// Only `apply` ends such a rollout. So a node refuses to evict its version, and no eviction withdraws it.
    pub(super) fn wants_a_pin(&self, rollout: &Rollout) -> bool {
        rollout.pin && self.may_pin
    }

    /// Says which rollouts are to have their pins.
    pub(super) fn plan_pins(&self, ours: &[Arc<Ours>]) {
        let mut declared = Vec::from_iter(ours.iter().filter(|it| it.rollout.declared.is_some()).cloned());
        if declared.iter().any(|it| it.rollout.pin) {
            let (standings, mut caps) = (self.standings(&declared), self.caps());
            // These never give way, be they declared too or not.
            let pins = self.cache.manage().operators_pins();
            // Only the pins go by the disk's real room. It changes, so no rollout is refused for it.
            let short_disk = self.cache.manage().short_disk();
            caps.disk_bytes = short_disk.as_ref().map_or(caps.disk_bytes, |it| it.cap_bytes);
            let copies = self.cache.manage().versions().into_iter();
            for copy in copies.filter(|it| pins.contains(&it.model.digest)) {
                for (tier, bytes) in copy.tiers {
                    let (cap, saved) = match tier {
                        Tier::Accel => (&mut caps.accel_bytes, 0),
                        Tier::Ram => (&mut caps.ram_bytes, 0),
                        Tier::Disk => {
                            (&mut caps.disk_bytes, self.cache.bytes_saved_on_disk(copy.model.digest, None))
                        }
                    };
                    *cap = cap.saturating_sub(bytes.saturating_sub(saved));
                }
            }
            let capacity @ Capacity { granules, .. } = self.cache.manage().capacity();
            // One that is to be pinned would be staged again, and so would one that the disk had no room for.
            let comes_again = |it: &Standing| {
                it.rollout.pin && it.is_displaced()
                    || it.is_to_be_retried() && !it.has_room(short_disk.as_slice(), granules)
            };
            let (mut owners, mut wants) = (Vec::new(), Vec::new());
            for (place, it) in standings.iter().enumerate() {
                let attempt = if comes_again(it) { Attempt::Unfinished } else { it.want().attempt };
                let own = match pins.contains(&it.rollout.model.digest) {
                    true => Vec::from_iter(it.want_beyond_its_copy().map(|it| Want { attempt, ..it })),
                    false => [Want { attempt, ..it.want() }].into_iter().chain(it.pinned_wants()).collect(),
                };
                for want in own {
                    owners.push(place);
                    wants.push((want, [it.slack(granules), it.overhead(&capacity, want.tier)]));
                }
            }
            let mut keeps_out = vec![None; declared.len()];
            for (&place, higher) in owners.iter().zip(plan::in_the_way(&wants, caps)) {
                keeps_out[place] = keeps_out[place].or(higher.map(|it| owners[it]).filter(|&it| it < place));
            }
            for (it, higher) in declared.iter().zip(keeps_out) {
                it.state.lock().keeps_out = higher.map(|place| declared[place].rollout.model.clone());
            }
        }
        declared.retain(|it| it.rollout.pin && it.state.lock().keeps_out.is_none());
        self.to_pin.send_replace(Some(declared));
    }

    pub(super) fn has_pins_to_release(&self) -> bool {
        self.cache.manage().declared_pins().into_iter().any(|it| !self.keeps_pinned(it))
            || self.is_releasing.load(SeqCst)
    }

    /// Never returns.
    pub(super) async fn follow_pins(&self) {
        let (mut plans, mut failed) = (self.to_pin.subscribe(), None::<Instant>);
        loop {
            let to_pin = plans.borrow_and_update().clone();
            if let Some(mut to_pin) = to_pin {
                let may_retry = failed.is_none_or(|it| it.elapsed() >= AFTER_A_FAILURE);
                failed = failed.filter(|_| !may_retry);
                for digest in self.cache.manage().declared_pins() {
                    if may_retry && !self.keeps_pinned(digest) {
                        // This plan may be older than that answer.
                        to_pin.retain(|it| it.rollout.model.digest != digest);
                        if !self.release(digest).await {
                            failed = Some(Instant::now());
                        }
                    }
                }
                let copies = if to_pin.is_empty() { Vec::new() } else { self.cache.manage().versions() };
                for ours in to_pin {
                    let digest = ours.rollout.model.digest;
                    let state = ours.state.lock().clone();
                    let is_due = match state.pin {
                        None => true,
                        Some(Ok(())) => !copies.iter().any(|it| it.model.digest == digest && it.pinned),
                        Some(Err(_)) => may_retry,
                    };
                    if is_due && matches!(state.outcome, Some(Ok(()))) && !self.pin(&ours).await {
                        failed = Some(Instant::now());
                    }
                }
            }
            // A list of pins that comes back may bring some to release.
            tokio::select! {
                _ = plans.changed() => {}
                () = sleep(AFTER_A_FAILURE) => {}
            }
        }
    }

    async fn pin(&self, ours: &Ours) -> bool {
        let (model, digest) = (&ours.rollout.model, ours.rollout.model.digest);
        let outcome = match self.may_pin {
            true => match self.change_pin(digest, Wish::Keep, move |it| it.pin_as_declared(digest)).await {
                // A reader was quicker, so it is staged again.
                Err(ManageError::NotCached) => return true,
                outcome => outcome.map_err(|it| it.to_string()),
            },
            false => Err("anybody could have declared it; give the agents a --secret-file".into()),
        };
        let refuse = |cause| {
            crate::refusal(&self.me, RefusalKind::Failed, model, format_args!("it cannot be pinned: {cause}"))
        };
        let outcome = outcome.map_err(refuse);
        match &outcome {
            Ok(()) => {
                self.loader.recorder.uses.note(digest);
                self.cache.tend_gates().await;
                info!(model = %model.short(), "pinned as declared");
            }
            Err(_) if matches!(ours.state.lock().pin, Some(Err(_))) => {}
            Err(cause) => warn!(rollout = %ours.rollout.id, %cause, "cannot stage"),
        }
        ours.state.lock().pin.insert(outcome).is_ok()
    }

    async fn release(&self, digest: Digest) -> bool {
        // An operator may have pinned it while this awaited its turn.
        let unpin =
            move |it: Manager| if it.declared_pins().contains(&digest) { it.unpin(digest) } else { Ok(()) };
        self.is_releasing.store(true, SeqCst);
        let outcome = self.change_pin(digest, Wish::Remove, unpin).await;
        self.is_releasing.store(false, SeqCst);
        outcome.iter().for_each(|()| self.news.notify_one());
        outcome.inspect_err(|error| warn!(%digest, %error, "cannot release a declared pin")).is_ok()
    }

    async fn change_pin(
        &self,
        digest: Digest,
        wish: Wish,
        change: impl FnOnce(Manager) -> Result<(), ManageError> + Send + 'static,
    ) -> Result<(), ManageError> {
        let turn = self.order.next_turn(Subject::Pin(digest), wish).await;
        let manager = self.cache.manage().clone();
        chainload_cache::apart(move || (change(manager), turn).0).await?
    }
}
