//! Makes this node carry out its [duties](crate::wanted::duties): by itself, and at once when a peer asks how one went.
//!
//! An order is only ever taken from this agent's own registry, so an agent of a copy of that registry commands nobody.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};

use chainload_cache::{Cache, ManageError, VersionStatus};
use chainload_client::{
    ModelRef, Refusal, RefusalKind, Tier,
    command::{Action, Outcome},
};
use chainload_model::Digest;
use chainload_registry::{FleetId, Registry, Wishes};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use super::marks::Marks;
use crate::{
    manage::{DECLARED, Manager, OVERTAKEN},
    order::{Order, Subject, Turn, Wish},
    rollout::Rollouts,
    wanted::{
        Verb, Wanted,
        duties::{ALONE, Duties, Duty, Held, Node},
    },
};

/// Readers and operators change the cache without a word to us.
const BETWEEN_LOOKS: Duration = Duration::from_secs(1);
/// Between two nodes' writes of their earlier pins, on average.
const BETWEEN_COPIES: Duration = Duration::from_millis(200);
const AFTER_A_FAILURE: Duration = Duration::from_secs(15);
/// For news to arrive by itself, or a whole fleet would read the registry. A withdrawn rollout lets go in this time too.
const MOMENT: Duration = Duration::from_millis(300);
/// A local command needs no registry.
const LOCAL_TIMEOUT: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(5);
/// A fleet command waits longer than this for a node that is paused.
const LEAST_ABSENCE: Duration = Duration::from_secs(4);

pub struct Orders {
    me: Arc<Node>,
    registry: Registry,
    cache: Cache,
    manager: Manager,
    rollouts: Arc<Rollouts>,
    pub marks: Marks,
    /// As it was last seen. A record that is merged with one begun apart may take that one's id, and is still the same fleet's.
    fleet: Mutex<Option<FleetId>>,
    /// The record as it was last parsed.
    wanted: Mutex<Parsed>,
    /// Held for a version's pin or copy, from before an act until it has been marked.
    turns: Order,
    /// The last try at each version's duty of each kind.
    tries: Mutex<HashMap<(Digest, Action), Try>>,
    /// When the agent last ran with the pins in place that were given while it was stopped or paused, or had given up on them.
    present: watch::Sender<Option<Instant>>,
}

type Parsed = (watch::Receiver<Option<Wishes>>, Option<Arc<Wanted>>);

#[derive(Clone)]
struct Try {
    number: u64,
    ended: Instant,
    outcome: Outcome,
    is_over: bool,
}

/// The duties at one moment, and what the cache had.
struct Look {
    wanted: Arc<Wanted>,
    duties: Duties,
    copies: HashMap<Digest, VersionStatus>,
    /// If so there are only rollouts, and no duty is over.
    trouble: Option<ManageError>,
}

impl Orders {
    pub fn new(
        me: Node,
        registry: Registry,
        cache: Cache,
        manager: Manager,
        rollouts: Arc<Rollouts>,
    ) -> Self {
        let (me, mut wishes) = (Arc::new(me), registry.watch_wishes());
        wishes.mark_changed();
        let marks = Marks::new(me.clone(), registry.clone(), cache.manage());
        let (wanted, (turns, tries, present)) = ((wishes, None).into(), Default::default());
        let fleet = registry.remembered_number().map(|it| it.0).into();
        Self { me, registry, cache, manager, rollouts, marks, fleet, wanted, turns, tries, present }
    }

    pub fn obeys_by_itself(&self) -> bool {
        self.me.trusts_the_record
    }

    /// Never returns. An eviction may wait long for a disk, and holds up no pin or rollout meanwhile.
    pub async fn follow(&self) {
        let pins = self.repeat(async || self.catch_up().await);
        let evictions = self.repeat(async || {
            let (look, changes) = (self.look()?, self.registry.watch_wishes());
            for duty in look.duties.evictions.iter().filter(|it| self.is_due(it, &look)) {
                if !changes.has_changed().unwrap_or(false) {
                    self.carry_out(duty, false).await;
                }
            }
            Some(look)
        });
        tokio::join!(
            pins,
            evictions,
            self.return_from_absences(),
            self.marks.keep(),
            self.copy_earlier_pins()
        );
    }

    /// Once for each set of pins, and the later the larger the fleet, since all its nodes may have been upgraded together.
    async fn copy_earlier_pins(&self) {
        let mut copied = BTreeSet::new();
        while self.obeys_by_itself() && self.registry.is_shared() {
            sleep(BETWEEN_LOOKS).await;
            let pins = self.cache.manage().operators_pins();
            if pins.is_subset(&copied) {
                continue;
            }
            let nodes = self.registry.view().borrow().as_ref().map(|it| it.members.len() * it.seats.len());
            sleep(BETWEEN_COPIES * fastrand::u32(..=nodes.unwrap_or(0) as u32)).await;
            let is_reviewed = || self.look().is_some_and(|it| it.trouble.is_none());
            if self.registry.is_connected() && is_reviewed() && self.marks.copy_earlier_pins().await {
                copied = pins;
            }
        }
    }

    /// Never returns.
    async fn return_from_absences(&self) {
        _ = timeout(LOCAL_TIMEOUT, self.registry.watch_wishes().wait_for(Option::is_some)).await;
        loop {
            _ = timeout(AFTER_A_FAILURE, self.catch_up()).await;
            loop {
                self.present.send_replace(Some(Instant::now()));
                // This notices a state that has been mounted late.
                self.marks.read(|_| ());
                sleep(BETWEEN_LOOKS).await;
                if !is_present(&self.present.borrow()) {
                    break;
                }
            }
            _ = timeout(LOCAL_TIMEOUT, self.registry.read_wishes()).await;
        }
    }

    /// Returns once a load of these versions can evict nothing that the node has yet to pin.
    pub async fn await_missed_pins(&self, versions: &[Digest]) {
        let may_evict = || {
            let held = self.cache.manage().versions();
            let (ours, others): (Vec<_>, Vec<_>) =
                held.iter().partition(|it| versions.contains(&it.model.digest));
            let all_are =
                |so: fn(&VersionStatus) -> bool| ours.iter().filter(|it| so(it)).count() >= versions.len();
            let is_in_memory =
                |it: &&VersionStatus| it.tiers.iter().any(|(tier, bytes)| *tier != Tier::Disk && *bytes > 0);
            let is_whole = |it: &VersionStatus| it.tiers.iter().any(|(_, bytes)| *bytes >= it.total_bytes);
            !all_are(|it| it.ready) && others.iter().any(|it| is_in_memory(it) || !all_are(is_whole))
        };
        let is_away = !is_present(&self.present.borrow());
        if is_away && self.obeys_by_itself() && self.registry.is_shared() && may_evict() {
            _ = self.present.subscribe().wait_for(is_present).await;
        }
    }

    async fn repeat(&self, step: impl AsyncFn() -> Option<Look>) {
        let (mut changes, mut news) = (self.registry.watch_wishes(), self.marks.watch());
        loop {
            let is_left =
                |it: Look| it.trouble.is_some() || it.duties.pins.len() + it.duties.evictions.len() > 0;
            let has_more = step().await.is_some_and(is_left);
            tokio::select! {
                _ = changes.changed() => {}
                // Hundreds of adapters share a few looks.
                () = async { _ = news.changed().await; sleep(MOMENT).await } => {}
                () = sleep(BETWEEN_LOOKS), if has_more => {}
            }
        }
    }

    /// Sees to the pins, and only then lets the rollouts have the room. `None` until the record is known.
    async fn catch_up(&self) -> Option<Look> {
        loop {
            let look = self.look()?;
            let due = Vec::from_iter(look.duties.pins.iter().filter(|it| self.is_due(it, &look)));
            if due.is_empty() {
                let disputed = self.marks.read(|it| Vec::from_iter(it.disputed()));
                let kept = disputed.iter().filter_map(|it| Some(look.copies.get(it)?.model.clone()));
                self.rollouts.take_up(&look.duties.rollouts, kept.collect());
                return Some(look);
            }
            for duty in due {
                self.carry_out(duty, false).await;
            }
        }
    }

    fn look(&self) -> Option<Look> {
        let wanted = {
            let (changes, wanted) = &mut *self.wanted.lock();
            if changes.has_changed().unwrap_or(false) {
                *wanted = changes.borrow_and_update().as_ref().map(|it| Wanted::of(it).into());
            }
            wanted.clone()?
        };
        // An agent with no registry may draw another id at each start.
        let id_of = |fleet: FleetId| if self.registry.is_shared() { fleet.0 } else { ALONE };
        let (mut last, id) = (self.fleet.lock(), self.registry.fleet_id()?);
        let (cache, fleet) = (self.cache.manage(), id_of(id));
        if let Some(last) = last.replace(id).filter(|it| *it != id) {
            self.marks.change(|it| it.rename_fleet(id_of(last), fleet));
        }
        let trouble = cache.pins_trouble().filter(|it| !matches!(it, ManageError::StateFails(..)));
        let is_all = cache.sees_every_copy();
        let (copies, pins) = (cache.versions().into_iter(), cache.operators_pins());
        let copies = HashMap::<_, _>::from_iter(copies.map(|it| (it.model.digest, it)));
        let held = BTreeMap::from_iter(copies.iter().map(|(digest, it)| {
            let has_failed = self.last_try(Action::Evict, &it.model).is_some_and(|it| !it.is_over);
            let can_go = !it.leased && !it.pinned && !it.loading && !has_failed;
            (*digest, Held { model: it.model.clone(), is_pinned: pins.contains(digest), can_go })
        }));
        let duties = match trouble {
            None => self.marks.change(|it| {
                let heard = self.registry.remembered_number().map(|(fleet, number)| (id_of(fleet), number));
                it.begin_at(heard, !self.registry.is_shared());
                it.review(fleet, &wanted, &self.me, &held, is_all)
            }),
            Some(_) => {
                let rollouts =
                    self.marks.read(Clone::clone).review(fleet, &wanted, &self.me, &held, is_all).rollouts;
                Duties { rollouts, ..Duties::default() }
            }
        };
        let is_ordered = |digest| wanted.orders.iter().any(|it| it.model.digest == digest);
        self.tries.lock().retain(|key, it| it.ended.elapsed() < AFTER_A_FAILURE || is_ordered(key.0));
        Some(Look { wanted, duties, copies, trouble })
    }

    fn is_due(&self, duty: &Duty, look: &Look) -> bool {
        let copy = look.copies.get(&duty.model.digest);
        let is_possible = match duty.action {
            Action::Pin => copy.is_some() || duty.is_local,
            Action::Unpin => true,
            _ => copy.is_none_or(|it| !it.leased && !it.pinned && !it.loading),
        };
        // The listing shows when a lease or a pin has ended. It does not show when anything else has.
        let rests = self.last_try(duty.action, &duty.model).is_some_and(|it| {
            (it.number, it.is_over) == (duty.number, false)
                && it.ended.elapsed() < AFTER_A_FAILURE
                && !matches!(it.outcome, Outcome::Leased | Outcome::Pinned)
        });
        self.obeys_by_itself() && is_possible && !rests
    }

    /// What has come of the order with this number, or of a later one like it. With 0, what would.
    /// A command that `insists` was still running after the local act that did not see it, and so comes after that.
    pub async fn outcome_of(&self, action: Action, model: &ModelRef, number: u64, insists: bool) -> Outcome {
        if action == Action::EvictDryRun {
            return self.act(action, model, None).await;
        } else if number == 0 {
            return if self.manager.has(model).await { Outcome::Done } else { Outcome::NotCached };
        }
        let find = |wanted: &Wanted| {
            let mut later = wanted.orders.iter().take_while(|it| it.number >= number);
            later
                .find(|it| {
                    it.model.digest == model.digest && it.local_to.is_none() && self.me.is_meant_by(it)
                })
                .cloned()
        };
        let has_it =
            |wishes: &Option<Wishes>| wishes.as_ref().is_some_and(|it| find(&Wanted::of(it)).is_some());
        if timeout(MOMENT, self.registry.watch_wishes().wait_for(has_it)).await.is_err() {
            _ = timeout(TIMEOUT, self.registry.read_wishes()).await;
        }
        _ = tokio::join!(self.registry.remember(), timeout(TIMEOUT, self.marks.settle()));
        if insists && find(&Wanted::of(&self.registry.known_wishes())).is_some_and(|it| it.number == number) {
            self.marks.change(|it| it.reopen(model.digest, action, number));
        }
        let Some((order, look)) = self.catch_up().await.and_then(|look| Some((find(&look.wanted)?, look)))
        else {
            return Outcome::Unsure("its registry is out of reach, or has no such order for it".into());
        };
        if let Some(trouble) = look.trouble {
            return Outcome::Unsure(trouble.to_string());
        }
        let mut duties = look.duties.pins.iter().chain(&look.duties.evictions);
        if let Some(duty) =
            duties.find(|it| (it.model.digest, it.action) == (model.digest, action) && it.number >= number)
        {
            self.carry_out(duty, true).await;
        }
        // This waits for a try that the node has begun by itself.
        drop(self.turn(action, model).await);
        let outcome = match self.last_try(action, model).filter(|it| it.is_over && it.number >= number) {
            Some(last) => last.outcome,
            None if action == Action::Unpin && self.me.had_declared(&order, &look.wanted) => {
                Outcome::Failed(DECLARED.into())
            }
            None if action == Action::Evict && self.marks.read(|it| it.has_refused(model.digest, number)) => {
                Some(self.act(Action::EvictDryRun, model, None).await)
                    .filter(|it| *it != Outcome::Done)
                    .unwrap_or(Outcome::Pinned)
            }
            None if action == Action::Evict && look.copies.get(&model.digest).is_some_and(|it| it.leased) => {
                Outcome::Leased
            }
            None => match self.if_already_so(action, model).await {
                Some(outcome) => outcome,
                None => return Outcome::Failed(OVERTAKEN.into()),
            },
        };
        match outcome {
            _ if self.marks.save().await || outcome.is_obeyed(action) => outcome,
            Outcome::Failed(cause) | Outcome::Unsure(cause) => Outcome::Unsure(cause),
            _ => Outcome::Unsure("it refuses, but cannot remember that through a restart".into()),
        }
    }

    /// A local command, or the agent's last life, may have left an order nothing to do.
    async fn if_already_so(&self, action: Action, model: &ModelRef) -> Option<Outcome> {
        let (_turn, cache) = (self.turn(action, model).await, self.cache.manage());
        let is_pinned = cache.operators_pins().contains(&model.digest);
        match action {
            Action::Pin if cache.pins_are_volatile() => is_pinned.then_some(Outcome::DoneUntilReboot),
            Action::Pin => is_pinned.then_some(Outcome::Done),
            Action::Unpin => (!is_pinned).then_some(Outcome::Done),
            _ => {
                Some(self.act(Action::EvictDryRun, model, None).await).filter(|it| *it == Outcome::NotCached)
            }
        }
    }

    /// A command on this node. It comes after the orders so far, which it overrides only if it succeeds.
    pub async fn command(&self, action: Action, model: &ModelRef) -> Result<Outcome, Refusal> {
        // An `unpin` loses to a pin that it has not heard of.
        let is_in_touch = self.registry.is_connected()
            && (action != Action::Unpin || timeout(LOCAL_TIMEOUT, self.registry.read_wishes()).await.is_ok());
        _ = timeout(TIMEOUT, self.catch_up()).await;
        let (turn, heard) = (self.turn(action, model).await, self.registry.highest_number());
        let outcome = self.manager.manage(action, model).await?;
        match action {
            Action::Pin => self.marks.note_command(Verb::Pin, model),
            Action::Unpin => {
                self.marks.note_command(Verb::Unpin, model);
                let (cache, digest) = (self.cache.manage(), model.digest);
                _ = chainload_cache::apart(move || cache.note_unpinned_here(digest)).await;
            }
            Action::Evict => self.marks.change(|it| it.handle_local_eviction(model.digest, heard)),
            _ => return Ok(outcome),
        }
        drop(turn);
        if is_in_touch {
            _ = timeout(LOCAL_TIMEOUT, self.marks.settle()).await;
        }
        // The others may be the only way to free a full disk, and without their marks the node only keeps too much.
        if !self.marks.save().await && action == Action::Pin {
            let cause = "it is done, but after a restart an earlier fleet command may undo it; repeat it";
            return Err(crate::refusal(&self.me.member, RefusalKind::OutcomeUnknown, model, cause));
        }
        _ = timeout(TIMEOUT, self.catch_up()).await;
        Ok(outcome)
    }

    async fn carry_out(&self, duty: &Duty, is_told: bool) {
        let _turn = self.turn(duty.action, &duty.model).await;
        let is_over = || self.marks.read(|it| it.has(duty));
        // An eviction that the pin has refused must stay so.
        if is_over() || duty.action == Action::Unpin && (self.marks.save().await, is_over()).1 {
            return;
        }
        let mut outcome = match duty {
            Duty { action: Action::Pin, is_local: true, model, .. } => {
                outcome_of(self.manager.pin_again(model, duty.date).await)
            }
            _ => self.act(duty.action, &duty.model, Some(duty.date)).await,
        };
        if outcome == Outcome::Loading {
            sleep(MOMENT).await;
            if !is_over() {
                outcome = self.act(duty.action, &duty.model, Some(duty.date)).await;
            }
        }
        let is_over = self.marks.change(|it| it.handle_outcome(duty, &outcome, is_told));
        let last = Try { number: duty.number, ended: Instant::now(), outcome, is_over };
        self.tries.lock().insert((duty.model.digest, duty.action), last);
    }

    fn last_try(&self, action: Action, model: &ModelRef) -> Option<Try> {
        self.tries.lock().get(&(model.digest, action)).cloned()
    }

    async fn turn(&self, action: Action, model: &ModelRef) -> Turn {
        let subject =
            if matches!(action, Action::Evict | Action::EvictDryRun) { Subject::Copy } else { Subject::Pin };
        self.turns.next_turn(subject(model.digest), Wish::Keep).await
    }

    /// An order's name was checked before it was recorded, so a pin goes by its digest.
    async fn act(&self, action: Action, model: &ModelRef, number: Option<u64>) -> Outcome {
        let given = Instant::now();
        if action == Action::Pin {
            self.manager.has(model).await;
        }
        outcome_of(self.manager.act(action, model, number, given).await)
    }
}

fn is_present(since: &Option<Instant>) -> bool {
    since.is_some_and(|it| it.elapsed() < LEAST_ABSENCE)
}

fn outcome_of(result: Result<Outcome, ManageError>) -> Outcome {
    match result {
        Ok(outcome) => outcome,
        Err(ManageError::NotCached) => Outcome::NotCached,
        Err(ManageError::Leased(_)) => Outcome::Leased,
        Err(ManageError::Pinned | ManageError::Declared) => Outcome::Pinned,
        Err(ManageError::Loading) => Outcome::Loading,
        Err(error @ ManageError::OutcomeUnknown(..)) => Outcome::Unsure(error.to_string()),
        Err(error) => Outcome::Failed(error.to_string()),
    }
}
