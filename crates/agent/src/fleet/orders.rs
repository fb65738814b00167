//! Makes this node carry out its [duties](crate::wanted::duties): by itself, and at once when a peer asks how one went.
//!
//! An order is only ever taken from this agent's own registry, so an agent of a copy of that registry commands nobody.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use chainload_cache::{Cache, ManageError, VersionStatus};
use chainload_client::{
    ModelRef,
    command::{Action, Outcome},
    status::Member,
};
use chainload_model::Digest;
use chainload_registry::{Registry, Wishes, memory};
use chainload_wire::Security;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

use crate::{
    manage::{Manager, OVERTAKEN},
    wanted::{
        Wanted,
        duties::{Duty, Local, Obeyed},
    },
};

const NOTE: &str = "obeyed";
/// Readers and operators change the cache without a word to us.
const BETWEEN_LOOKS: Duration = Duration::from_secs(1);
const AFTER_A_FAILURE: Duration = Duration::from_secs(15);
/// For news to arrive by itself, or a whole fleet would read the registry. A withdrawn rollout lets go in this time too.
const MOMENT: Duration = Duration::from_millis(300);
/// A local command needs no registry.
const LOCAL_TIMEOUT: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(5);

pub struct Orders {
    me: Member,
    security: Security,
    registry: Registry,
    cache: Cache,
    manager: Manager,
    obeyed: Mutex<Obeyed>,
    /// A local act has changed what is obeyed.
    news: Notify,
    /// The last try at each version's duty of each kind. It is locked during a try.
    tries: tokio::sync::Mutex<HashMap<(Digest, Action), Try>>,
    /// What the folder has, once it has been read. It is locked during a read or a write.
    saved: Arc<tokio::sync::Mutex<Option<Obeyed>>>,
}

struct Try {
    number: u64,
    ended: Instant,
    outcome: Outcome,
    is_over: bool,
}

impl Orders {
    pub fn new(me: Member, security: Security, registry: Registry, cache: Cache, manager: Manager) -> Self {
        let (obeyed, news, tries, saved) = Default::default();
        Self { me, security, registry, cache, manager, obeyed, news, tries, saved }
    }

    /// Without a secret anybody could have written an order, so only those count that a peer asks about.
    pub fn obeys_by_itself(&self) -> bool {
        self.security.secret_count() > 0
    }

    /// Never returns.
    pub async fn follow(&self) {
        while !self.sync().await && !self.saved.try_lock().is_ok_and(|it| it.is_some()) {
            sleep(BETWEEN_LOOKS).await;
        }
        let (mut changes, mut wanted) = (self.registry.watch_wishes(), None);
        changes.mark_changed();
        loop {
            self.registry.number_above(self.obeyed.lock().latest());
            if changes.has_changed().unwrap_or(false) {
                wanted =
                    changes.borrow_and_update().as_ref().filter(|_| self.obeys_by_itself()).map(Wanted::of);
            }
            let duties =
                wanted.as_ref().map(|it| self.obeyed.lock().review(it, &self.me)).unwrap_or_default();
            let is_ordered =
                |digest| wanted.iter().flat_map(|it| &it.orders).any(|it| it.model.digest == digest);
            self.tries
                .lock()
                .await
                .retain(|key, it| is_ordered(key.0) || it.ended.elapsed() < AFTER_A_FAILURE);
            let copies = if duties.is_empty() { Vec::new() } else { self.cache.manage().versions() };
            for duty in &duties {
                let copy = copies.iter().find(|it| it.model.digest == duty.model.digest);
                let mut tries = self.tries.lock().await;
                if changes.has_changed().unwrap_or(false) {
                    break;
                }
                let last = tries.get(&(duty.model.digest, duty.action)).filter(|it| it.number == duty.number);
                // The listing shows when a lease or a pin has ended. It does not show when anything else has.
                let last = last.filter(|it| !matches!(it.outcome, Outcome::Leased | Outcome::Pinned));
                let rests = last.is_some_and(|it| it.ended.elapsed() < AFTER_A_FAILURE);
                if is_possible(duty, copy) && !rests && !self.obeyed.lock().has(duty) {
                    self.carry_out(duty, false, &mut tries).await;
                }
            }
            self.sync().await;
            tokio::select! {
                _ = changes.changed() => changes.mark_changed(),
                () = sleep(BETWEEN_LOOKS), if !duties.is_empty() => {}
                // Hundreds of adapters share a few writes.
                () = async { self.news.notified().await; sleep(MOMENT).await } => {}
            }
        }
    }

    /// What has come of the order with this number, or of a later one like it.
    pub async fn outcome_of(&self, action: Action, model: &ModelRef, number: u64) -> Outcome {
        if action == Action::EvictDryRun {
            return self.act(action, model, Instant::now()).await;
        }
        let has_it = |wishes: &Option<Wishes>| {
            let orders = wishes.as_ref().map(Wanted::of).unwrap_or_default().orders;
            orders.iter().any(|it| {
                it.model.digest == model.digest && it.number >= number && it.targets.include(&self.me)
            })
        };
        let mut changes = self.registry.watch_wishes();
        if timeout(MOMENT, changes.wait_for(has_it)).await.is_err() {
            _ = timeout(TIMEOUT, self.registry.read_wishes()).await;
        }
        if !has_it(&changes.borrow()) {
            return Outcome::Unsure("its registry is out of reach, or has no such order for it".into());
        }
        tokio::join!(self.registry.remember(), self.sync());
        let mut tries = self.tries.lock().await;
        let wanted = changes.borrow().as_ref().map(Wanted::of).unwrap_or_default();
        self.obeyed.lock().review(&wanted, &self.me);
        let duties = wanted.duties(&self.me);
        let duty = duties
            .iter()
            .find(|it| (it.model.digest, it.action) == (model.digest, action) && it.number >= number);
        if let Some(duty) = duty.filter(|it| !self.obeyed.lock().has(it)) {
            self.carry_out(duty, true, &mut tries).await;
        }
        let last = tries.get(&(model.digest, action));
        match last
            .filter(|it| it.is_over && duty.is_some_and(|duty| duty.number == it.number))
            .map(|it| &it.outcome)
        {
            None => Outcome::Failed(OVERTAKEN.into()),
            Some(outcome) if outcome.is_obeyed(action) || self.sync().await => outcome.clone(),
            Some(Outcome::Failed(cause) | Outcome::Unsure(cause)) => Outcome::Unsure(cause.clone()),
            Some(_) => Outcome::Unsure("it refuses, but cannot remember that through a restart".into()),
        }
    }

    /// Before a local `pin` or `unpin`, which overrides the orders so far.
    pub async fn make_way_for(&self, act: Local, digest: Digest) {
        if act == Local::Pin && self.cache.manifest(digest).is_none() {
            return;
        }
        let date = if self.registry.is_shared() { date() } else { 0 };
        self.registry.number_above(date);
        if self.registry.is_shared() && self.registry.is_connected() {
            _ = timeout(LOCAL_TIMEOUT, self.registry.edit(|_| ())).await;
        }
        let wanted = self.registry.watch_wishes().borrow().as_ref().map(Wanted::of);
        wanted.inspect(|it| self.obeyed.lock().hear(it));
        self.obeyed.lock().handle_local(act, digest, date);
        self.news.notify_one();
        if self.registry.is_shared() {
            self.sync().await;
        }
    }

    /// A reader's load overrides the evictions so far, unless one is waiting here. It does not wait for the disk.
    pub fn note_load(&self, digest: Digest) {
        // A date costs a write to the record, and a node that hears every order needs none.
        let is_in_touch = self.registry.is_connected() && self.registry.watch_wishes().borrow().is_some();
        self.obeyed.lock().handle_local(Local::Load, digest, if is_in_touch { 0 } else { date() });
        self.news.notify_one();
    }

    async fn carry_out(&self, duty: &Duty, is_told: bool, tries: &mut HashMap<(Digest, Action), Try>) {
        let given = Instant::now();
        let mut outcome = self.act(duty.action, &duty.model, given).await;
        if outcome == Outcome::Loading {
            sleep(MOMENT).await;
            if !self.obeyed.lock().has(duty) {
                outcome = self.act(duty.action, &duty.model, given).await;
            }
        }
        let is_over = self.obeyed.lock().handle_outcome(duty, &outcome, is_told);
        let last = Try { number: duty.number, ended: Instant::now(), outcome, is_over };
        tries.insert((duty.model.digest, duty.action), last);
        self.sync().await;
    }

    /// It yields to whatever has been wished on this node since it was `given`.
    async fn act(&self, action: Action, model: &ModelRef, given: Instant) -> Outcome {
        match self.manager.act(action, model, given).await {
            Ok(outcome) => outcome,
            Err(ManageError::NotCached) => Outcome::NotCached,
            Err(ManageError::Leased(_)) => Outcome::Leased,
            Err(ManageError::Pinned | ManageError::Declared) => Outcome::Pinned,
            Err(ManageError::Loading) => Outcome::Loading,
            Err(error @ ManageError::OutcomeUnknown(..)) => Outcome::Unsure(error.to_string()),
            Err(error) => Outcome::Failed(error.to_string()),
        }
    }

    /// Reads what was obeyed before a restart, and writes what has been since. Returns whether the folder has it all.
    /// If not, those orders are carried out again after a restart.
    async fn sync(&self) -> bool {
        let sync = async {
            let mut saved = self.saved.clone().lock_owned().await;
            // The folder may be away, or another agent's.
            if self.cache.manage().pins_trouble().is_some() {
                return false;
            }
            let manager = self.cache.manage();
            let found = manager.note(NOTE).and_then(|it| memory::decode(&it)).unwrap_or_default();
            if saved.as_ref() != Some(&found) {
                self.obeyed.lock().take_in(saved.insert(found));
            }
            let obeyed = self.obeyed.lock().clone();
            if saved.as_ref() != Some(&obeyed) {
                // It keeps the lock, so that a write that we stop waiting for is not overtaken.
                let write =
                    move || manager.set_note(NOTE, memory::encode(&obeyed)).map(|()| *saved = Some(obeyed));
                if let Err(error) = chainload_cache::apart(write).await.unwrap_or_else(|it| Err(it.into())) {
                    tracing::warn!(%error, "cannot remember which fleet commands were carried out");
                    return false;
                }
            }
            true
        };
        timeout(TIMEOUT, sync).await.unwrap_or(false)
    }
}

/// On the scale of the record's numbers.
fn date() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

fn is_possible(duty: &Duty, copy: Option<&VersionStatus>) -> bool {
    match duty.action {
        Action::Pin => copy.is_some(),
        Action::Unpin => true,
        Action::Evict | Action::EvictDryRun => copy.is_none_or(|it| !it.leased && !it.pinned && !it.loading),
    }
}
