//! What a node has yet to do, so that it ends as if it had heard every order in its turn. No I/O, and no clock.
//!
//! The orders that are not over are replayed oldest first, against the pins that the node had. An order is over once the
//! node has obeyed it, answered for it, or would have refused it. Until then the node obeys as soon as it can.
//!
//! A local `pin`, `unpin` or load comes after every order that the node had heard of. It is *unsettled* until the node
//! has next read the registry. Whatever it finds then may have come before or after, so what keeps a pin or a copy wins.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use chainload_client::{
    ModelRef,
    command::{Action, Outcome},
    status::{Member, Rollout, Targets},
};
use chainload_model::Digest;
use serde::{Deserialize, Deserializer, Serialize};

use super::{Order, Verb, Wanted, orders::MOST_LOCAL};

/// The fleet of an agent with no registry.
pub const ALONE: u64 = 0;
const ANY_FLEET: u64 = u64::MAX;

pub struct Node {
    pub member: Member,
    /// Tells it from a namesake, and stays the same if it loses its state.
    pub id: String,
    /// Without a secret anybody could have written the record. Only an order that a peer asks about then counts.
    pub trusts_the_record: bool,
}

/// A version that the node has, or has pinned.
pub struct Held {
    pub model: ModelRef,
    /// By more than a declaration.
    pub is_pinned: bool,
    /// Nothing is known to hold up its eviction.
    pub can_go: bool,
}

/// To be done in this order.
#[derive(Default)]
pub struct Duties {
    pub pins: Vec<Duty>,
    /// Newest first, each with whether an eviction has ended it here.
    pub rollouts: Vec<(Rollout, bool)>,
    /// Newest first.
    pub evictions: Vec<Duty>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Duty {
    pub action: Action,
    pub model: ModelRef,
    pub number: u64,
    /// It still stood then.
    pub date: u64,
    /// The node had confirmed it, and has since lost its state.
    pub is_local: bool,
}

/// Which orders are over for a node. It lasts as the pins do, and no state of the record sets it back.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Obeyed {
    #[serde(deserialize_with = "versions")]
    versions: BTreeMap<Digest, Done>,
    /// The fleet, and the latest of its orders that has been reviewed.
    #[serde(default)]
    reviewed: Option<(u64, u64)>,
    /// While a disk is away: the latest that had been reviewed when it went, and the copies that the node has without it.
    #[serde(default)]
    without_disk: Option<(u64, BTreeSet<Digest>)>,
    /// As it was when the node left its last fleet. An agent with no registry is a fleet of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    former: Option<Box<Self>>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct Done {
    /// Pins and unpins up to this are over.
    pin: u64,
    /// Evictions up to this are over.
    copy: u64,
    /// The last eviction that was refused, and the last that was not. That one ends the rollouts before it.
    refused: u64,
    evicted: u64,
    /// A local `evict` has ended the rollouts below this.
    evicted_here: u64,
    /// Up to this number there may be an unpin or an eviction that is due, and that the record no longer has.
    missed: u64,
    /// An unpin that is due, which the record may drop before the node can obey it.
    unpin: u64,
    is_pinned_by_order: bool,
    /// The ticket of the last local act, while that is unsettled.
    unsettled: Option<u64>,
    /// And the last `pin` or `unpin`.
    command: Option<(u64, Verb, ModelRef)>,
    /// A local act and an order did not see each other, and nothing has been asked for since.
    is_disputed: bool,
    /// It has been loaded or pinned in this fleet.
    is_kept: bool,
}

impl Node {
    pub fn is_meant_by(&self, order: &Order) -> bool {
        order.local_to.as_ref().map_or(order.targets.include(&self.member), |it| *it == self.id)
    }

    /// Whether a declaration pinned the version here when the order was given. 0.4.0's orders do not say.
    pub fn had_declared(&self, order: &Order, wanted: &Wanted) -> bool {
        let is_earlier =
            |it: &&Rollout| it.pin && it.model.digest == order.model.digest && it.number < order.number;
        let mut places =
            order.declared_on.iter().chain(wanted.rollouts.iter().filter(is_earlier).map(|it| &it.targets));
        self.trusts_the_record && order.local_to.is_none() && places.any(|it| it.include(&self.member))
    }
}

impl Obeyed {
    /// Takes in the record of this `fleet` as it is now, and returns what is left to do.
    /// Unless `held` `is_all` that the node has, the other copies miss what the record forgets meanwhile.
    pub fn review(
        &mut self,
        fleet: u64,
        wanted: &Wanted,
        me: &Node,
        held: &BTreeMap<Digest, Held>,
        is_all: bool,
    ) -> Duties {
        let latest = wanted.orders.first().map_or(0, |it| it.number).max(wanted.forgotten.latest());
        if self.reviewed.is_some_and(|it| it.0 != fleet) {
            self.change_fleet(fleet, latest, wanted, me, held);
        } else if self.reviewed.is_none() {
            // Earlier releases kept no marks while they ran alone.
            for (digest, held) in held.iter().filter(|it| it.1.is_pinned) {
                self.versions.entry(*digest).or_insert_with(|| {
                    let mut done = Done::default();
                    done.keep(held, latest, wanted, me);
                    done
                });
            }
        }
        let reviewed = self.reviewed.map(|it| it.1);
        self.reviewed = Some((fleet, latest.max(reviewed.unwrap_or(0))));
        let away = self.without_disk.take().filter(|_| reviewed.is_some());
        let since = away.as_ref().map(|it| it.0).or(reviewed);
        self.without_disk = since.filter(|_| !is_all).map(|it| (it, held.keys().copied().collect()));
        let mut orders = BTreeMap::<_, Vec<_>>::from_iter(held.keys().map(|&it| (it, Vec::new())));
        for order in wanted.orders.iter().rev().filter(|it| it.verb != Verb::Cancel && me.is_meant_by(it)) {
            orders.entry(order.model.digest).or_default().push(order);
        }
        let rollouts = Vec::from_iter(wanted.rollouts.iter().filter(|it| it.targets.include(&me.member)));

        let (mut duties, mut ended_below) = (Duties::default(), BTreeMap::new());
        for (digest, orders) in orders {
            let (done, held) = (self.versions.entry(digest).or_default(), held.get(&digest));
            let forgotten = wanted.forgotten.up_to(digest);
            let is_back = is_all && away.as_ref().is_some_and(|it| !it.1.contains(&digest));
            if (if is_back { since } else { reviewed }).is_some_and(|it| it < forgotten) {
                done.missed = done.missed.max(forgotten);
            }
            let its_rollouts =
                Vec::from_iter(rollouts.iter().copied().filter(|it| it.model.digest == digest));
            // An eviction that this record lacks may have been a drill's.
            let last = orders.iter().rfind(|it| it.verb == Verb::Evict).map_or(0, |it| it.number);
            let (pin, eviction) = done.replay(orders, held, &its_rollouts, me, wanted);
            ended_below
                .insert(digest, eviction.as_ref().map_or(0, |it| it.number).max(done.evicted).min(last));
            duties.pins.extend(pin);
            duties.evictions.extend(eviction.filter(|_| done.unsettled.is_none()));
        }
        duties.evictions.sort_by_key(|it| std::cmp::Reverse(it.number));
        let waits = |it: &Rollout| {
            duties.evictions.iter().any(|due| due.model.digest == it.model.digest && due.number < it.number)
        };
        for rollout in Vec::from_iter(rollouts.into_iter().filter(|it| !waits(it))) {
            let is_ended = ended_below.get(&rollout.model.digest).is_some_and(|it| rollout.number < *it);
            let is_ended = is_ended
                || self
                    .versions
                    .get(&rollout.model.digest)
                    .is_some_and(|it| rollout.number < it.evicted_here);
            duties.rollouts.push((rollout.clone(), is_ended && !(rollout.pin && me.trusts_the_record)));
        }

        let named =
            wanted.orders.iter().map(|it| &it.model).chain(wanted.rollouts.iter().map(|it| &it.model));
        let named = HashSet::<_>::from_iter(named.map(|it| it.digest).chain(held.keys().copied()));
        // An earlier record does not show which marks are still needed.
        if reviewed.is_none_or(|it| it <= latest) {
            self.versions.retain(|digest, it| named.contains(digest) || it.unsettled.is_some());
        }
        duties
    }

    /// One fleet's numbers say nothing of another's. What the node has come to keep in the one did not see the other's orders.
    fn change_fleet(
        &mut self,
        fleet: u64,
        latest: u64,
        wanted: &Wanted,
        me: &Node,
        held: &BTreeMap<Digest, Held>,
    ) {
        let mut left = std::mem::take(self);
        let earlier =
            left.former.take().filter(|it| it.reviewed.is_some_and(|it| [fleet, ANY_FLEET].contains(&it.0)));
        let is_new = earlier.is_none();
        *self = earlier.map_or_else(Self::default, |it| *it);
        self.reviewed.take_if(|it| it.0 == ANY_FLEET);
        for (&digest, held) in held {
            let (done, there) = (self.versions.entry(digest).or_default(), left.versions.get_mut(&digest));
            if is_new || there.as_ref().is_some_and(|it| it.is_kept) {
                done.keep(held, latest, wanted, me);
            }
            if let Some(there) = there {
                (done.unsettled, done.command) = (there.unsettled.take(), there.command.take());
            }
        }
        left.versions.values_mut().for_each(|it| it.is_kept = false);
        self.former = Some(left.into());
    }

    pub fn rename_fleet(&mut self, from: u64, to: u64) {
        self.reviewed.iter_mut().filter(|it| it.0 == from).for_each(|it| it.0 = to);
    }

    /// 0.4.0 did not note how far it had reviewed, so the record that it had heard stands for that.
    /// An agent that `is_alone` has not heard it, and keeps those marks for whichever fleet it joins.
    pub fn begin_at(&mut self, heard: Option<(u64, u64)>, is_alone: bool) {
        self.reviewed = self.reviewed.or(heard).or((is_alone && self.latest() > 0).then_some((ANY_FLEET, 0)));
    }

    /// Whether a duty has ceased to be one since it was found.
    pub fn has(&self, duty: &Duty) -> bool {
        self.versions.get(&duty.model.digest).is_some_and(|it| match duty.action {
            Action::Evict => duty.number <= it.copy || it.unsettled.is_some(),
            _ => it.overrides(duty.number, duty.is_local),
        })
    }

    pub fn has_refused(&self, digest: Digest, eviction: u64) -> bool {
        self.versions.get(&digest).is_some_and(|it| it.evicted < eviction && eviction <= it.refused)
    }

    /// Returns whether the order is over. `is_told` if the command that gave it gets this outcome.
    pub fn handle_outcome(&mut self, duty: &Duty, outcome: &Outcome, is_told: bool) -> bool {
        let (done, is_obeyed) =
            (self.versions.entry(duty.model.digest).or_default(), outcome.is_obeyed(duty.action));
        if !is_told && !is_obeyed {
            return false;
        }
        if duty.action == Action::Evict {
            done.conclude(
                duty.number,
                matches!(outcome, Outcome::Leased | Outcome::Pinned | Outcome::Loading),
            );
        } else {
            done.pin = done.pin.max(duty.number);
        }
        if is_obeyed && duty.action != Action::Evict {
            (done.is_pinned_by_order, done.command) = (duty.action == Action::Pin && !duty.is_local, None);
        }
        (done.is_disputed, done.is_kept) = (false, done.is_kept || is_obeyed && duty.action == Action::Pin);
        true
    }

    /// A local `pin` or `unpin`, or with no `command` a load, has succeeded. The record's numbers had reached `heard`.
    /// It has a `ticket`, higher than those before it, unless the registry has been read since it began.
    pub fn handle_local(
        &mut self,
        digest: Digest,
        command: Option<(Verb, &ModelRef)>,
        heard: u64,
        ticket: Option<u64>,
    ) {
        let done = self.versions.entry(digest).or_default();
        (done.copy, done.unsettled, done.is_disputed) =
            (done.copy.max(heard), done.unsettled.max(ticket), false);
        done.is_kept = true;
        if let Some((verb, model)) = command {
            (done.pin, done.is_pinned_by_order) = (done.pin.max(heard), false);
            done.command = ticket.map(|it| (it, verb, model.clone()));
        }
    }

    /// A local `evict` has succeeded, which began when the record's numbers had reached `heard`.
    pub fn handle_local_eviction(&mut self, digest: Digest, heard: u64) {
        self.versions.entry(digest).or_default().evicted_here = heard.saturating_add(1);
    }

    fn is_alone(&self) -> bool {
        self.reviewed.is_some_and(|it| it.0 == ALONE)
    }

    pub fn is_empty(&self) -> bool {
        self.versions.is_empty() && self.former.is_none()
    }

    pub fn last_ticket(&self) -> Option<u64> {
        self.versions.values().filter_map(|it| it.unsettled).max()
    }

    /// The unsettled `pin`s and `unpin`s up to this ticket, but for the `unpin`s that lose to a pin in the record.
    pub fn commands(&self, ticket: u64, wanted: &Wanted, me: &Node) -> Vec<(Verb, ModelRef)> {
        let commands = self.versions.values().filter_map(|done| Some((done.command.clone()?, done.pin)));
        let stands = |((its, verb, model), pin): &((u64, Verb, ModelRef), u64)| {
            *its <= ticket && (*verb == Verb::Pin || !has_later(wanted, me, Verb::Pin, model.digest, *pin))
        };
        commands.filter(stands).map(|((_, verb, model), _)| (verb, model)).collect()
    }

    /// Those of these `pins` that only the node itself has, as after an upgrade or a move, while the record has room for them.
    pub fn uncopied<'a>(&self, pins: &'a [ModelRef], wanted: &Wanted, me: &Node) -> Vec<&'a ModelRef> {
        let is_uncopied = |model: &&ModelRef| {
            let done = self.versions.get(&model.digest).cloned().unwrap_or_default();
            let mut orders =
                wanted.orders.iter().filter(|it| it.model.digest == model.digest && me.is_meant_by(it));
            let last = orders
                .find(|it| it.verb == Verb::Pin || it.verb == Verb::Unpin && !me.had_declared(it, wanted));
            (!done.is_pinned_by_order && done.command.is_none() && done.unpin == 0)
                && last.is_none_or(|it| {
                    it.number <= done.pin && (it.verb == Verb::Unpin || it.local_to.is_none())
                })
        };
        let copies = wanted.orders.iter().filter(|it| it.local_to.is_some() && it.verb == Verb::Pin);
        pins.iter().filter(is_uncopied).take(MOST_LOCAL.saturating_sub(copies.count())).collect()
    }

    /// After every order that is over for the pin, and before any other. The copy itself is over too.
    pub fn number_for_copy(&mut self, digest: Digest) -> u64 {
        let done = self.versions.entry(digest).or_default();
        done.pin = done.pin.saturating_add(1);
        done.pin
    }

    /// The registry has been read since the acts up to this ticket began, and its numbers have reached `heard`.
    pub fn settle(&mut self, ticket: u64, heard: u64, wanted: &Wanted, me: &Node) {
        for (&digest, done) in &mut self.versions {
            let has = |verb, mark| has_later(wanted, me, verb, digest, mark);
            if let Some((_, verb, _)) = done.command.take_if(|it| it.0 <= ticket) {
                let loses = verb == Verb::Unpin && has(Verb::Pin, done.pin);
                done.is_disputed |= verb == Verb::Pin && has(Verb::Unpin, done.pin);
                done.pin = if loses { done.pin } else { done.pin.max(heard) };
            }
            if done.unsettled.take_if(|it| *it <= ticket).is_some() {
                done.is_disputed |= has(Verb::Evict, done.copy);
                done.copy = done.copy.max(heard);
            }
        }
    }

    /// Makes the version's last order due again, if it lost only because a local act did not see it.
    pub fn reopen(&mut self, digest: Digest, action: Action, number: u64) {
        let Some(done) = self.versions.get_mut(&digest).filter(|it| it.is_disputed) else { return };
        let mark = if action == Action::Evict { &mut done.copy } else { &mut done.pin };
        *mark = number.saturating_sub(1).min(*mark);
        done.evicted = if done.evicted == number { 0 } else { done.evicted };
    }

    pub fn disputed(&self) -> impl Iterator<Item = Digest> {
        self.versions.iter().filter(|it| it.1.is_disputed).map(|it| *it.0)
    }

    /// New orders must be numbered above this, in whatever fleet.
    pub fn latest(&self) -> u64 {
        self.versions.values().map(|it| it.pin.max(it.copy)).max().unwrap_or(0)
    }

    /// For a state that has come back while the agent ran. It takes the local acts from meanwhile, and replays the orders.
    pub fn with_acts_of(mut self, meanwhile: &Self) -> Self {
        for (digest, it) in meanwhile.versions.iter().filter(|it| it.1.is_kept || it.1.unsettled.is_some()) {
            let done = self.versions.entry(*digest).or_default();
            (done.copy, done.unsettled) = (done.copy.max(it.copy), done.unsettled.max(it.unsettled));
            (done.command, done.is_kept) = (it.command.clone().or(done.command.take()), true);
        }
        // The next review leaves the fleet for those marks, which show what was done outside it.
        if meanwhile.is_alone() && !self.is_alone() {
            self.former = Some(Self { former: None, ..meanwhile.clone() }.into());
        }
        self
    }
}

impl Done {
    /// Takes one version's orders, oldest first, and its rollouts. Gives what is due for its pin and its copy.
    fn replay(
        &mut self,
        orders: Vec<&Order>,
        held: Option<&Held>,
        rollouts: &[&Rollout],
        me: &Node,
        wanted: &Wanted,
    ) -> (Option<Duty>, Option<Duty>) {
        // The record keeps every pin that stands, and every eviction that holds a rollout back.
        let lacks_pin = self.is_pinned_by_order && orders.iter().all(|it| it.verb != Verb::Pin);
        let lacks = |number| orders.iter().all(|it| it.number != number);
        let missed = [
            (Verb::Unpin, self.missed, lacks_pin),
            (Verb::Unpin, self.unpin, lacks(self.unpin)),
            (Verb::Evict, self.missed, lacks(self.missed) && rollouts.is_empty()),
        ];
        let missed = Vec::from_iter(missed.into_iter().filter(|it| it.2).filter_map(|(verb, number, _)| {
            Some(Order::new(verb, &held?.model, &Targets::default(), number))
        }));
        let mut orders = Vec::from_iter(missed.iter().chain(orders));
        orders.sort_by_key(|it| it.number);

        let (mut is_pinned, mut pin, mut eviction) =
            (held.is_some_and(|it| it.is_pinned), None, None::<Duty>);
        for order in orders {
            let (number, is_local) = (order.number, order.local_to.is_some());
            let date = number.max(order.copied);
            let duty = |action| Some(Duty { action, model: order.model.clone(), number, date, is_local });
            match order.verb {
                Verb::Evict if number <= self.refused.max(self.evicted) => {}
                Verb::Evict if number <= self.copy => self.conclude(number, me.had_declared(order, wanted)),
                Verb::Evict if is_pinned || me.had_declared(order, wanted) => {
                    // One that came before it would have been obeyed, and there would have been nothing to refuse.
                    if eviction.is_none() {
                        self.conclude(number, true);
                    }
                }
                Verb::Evict => eviction = duty(Action::Evict),
                _ if self.overrides(number, is_local) => {}
                Verb::Unpin if me.had_declared(order, wanted) => {}
                verb => {
                    pin = duty(if verb == Verb::Pin { Action::Pin } else { Action::Unpin });
                    is_pinned = if me.trusts_the_record { verb == Verb::Pin } else { is_pinned };
                }
            }
        }
        // A part's rollout wants less than the eviction takes, and so comes after it if it can.
        let can_go = me.trusts_the_record && held.is_some_and(|it| it.can_go);
        let overtaking = rollouts.iter().filter(|it| it.only.is_empty() || !can_go);
        let rollout = overtaking.map(|it| it.number).max().unwrap_or(0);
        // One that was overtaken must not come back when the later pin or rollout ends.
        eviction.take_if(|it| is_pinned || it.number < rollout).inspect(|it| self.conclude(it.number, false));
        self.missed = eviction.as_ref().map_or(0, |it| it.number);
        self.unpin =
            pin.as_ref().filter(|it| it.action == Action::Unpin && !it.is_local).map_or(0, |it| it.number);
        (pin, eviction)
    }

    /// The copy, and any pin, did not see the orders up to `latest`.
    fn keep(&mut self, held: &Held, latest: u64, wanted: &Wanted, me: &Node) {
        let has = |verb, mark| has_later(wanted, me, verb, held.model.digest, mark);
        self.is_disputed = has(Verb::Evict, self.copy) || held.is_pinned && has(Verb::Unpin, self.pin);
        self.copy = self.copy.max(latest);
        if held.is_pinned {
            (self.pin, self.is_pinned_by_order) = (self.pin.max(latest), false);
        }
    }

    /// Whether a pin or unpin with this number is over, or may have come before a local command.
    fn overrides(&self, number: u64, is_local: bool) -> bool {
        number <= self.pin || self.command.as_ref().is_some_and(|it| is_local || it.1 == Verb::Pin)
    }

    fn conclude(&mut self, eviction: u64, is_refused: bool) {
        let mark = if is_refused { &mut self.refused } else { &mut self.evicted };
        (*mark, self.copy) = (eviction.max(*mark), eviction.max(self.copy));
    }
}

fn has_later(wanted: &Wanted, me: &Node, verb: Verb, digest: Digest, number: u64) -> bool {
    let mut later =
        wanted.orders.iter().take_while(|it| it.number > number).filter(|it| it.local_to.is_none());
    later.any(|it| (it.verb, it.model.digest) == (verb, digest) && me.is_meant_by(it))
}

/// 0.4.0 kept each mark with the date of the last local act, below which orders were over.
fn versions<'de, D: Deserializer<'de>>(from: D) -> Result<BTreeMap<Digest, Done>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Stored {
        Dated { pin: Mark, copy: Mark },
        Numbered(Done),
    }
    #[derive(Deserialize)]
    struct Mark {
        number: u64,
        date: u64,
    }
    let over = |it: &Mark| it.number.max(it.date.saturating_sub(1));
    let done = |stored| match stored {
        Stored::Numbered(done) => done,
        Stored::Dated { pin, copy } => Done {
            pin: over(&pin),
            copy: over(&copy),
            is_pinned_by_order: pin.number > pin.date,
            ..Done::default()
        },
    };
    Ok(BTreeMap::<Digest, _>::deserialize(from)?.into_iter().map(|(key, it)| (key, done(it))).collect())
}
