//! What a domain's members have listed, or the fleet's seats, and each version's roll of them.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use chainload_model::Digest;

use super::contact::{Contact, Round};
use crate::{
    Addr, Level, Roll, Ticket, Time, ms,
    talk::{Answer, Coverage, Key, Lines, Listing, Reply},
};

/// Lines stay open this long after the last version, so that loads which come one by one do not each call everyone.
const LINGER: Time = ms(15_000);
/// In all lists together: 400 versions on each of 2,400 agents.
const MAX_LISTED: usize = 1 << 20;
/// A second call to a far agent takes seconds more. So while no more are planned, they summon it before its list has come.
const FEW_VERSIONS: usize = 4;

#[derive(Default)]
pub struct Contacts {
    level: Level,
    all: BTreeMap<Addr, (Contact, BTreeSet<Key>)>,
    /// The same lists, by version. No set is empty.
    listers: BTreeMap<Key, BTreeSet<Addr>>,
    listed: usize,
    /// Their lists are too long to keep, so they are taken to have every version.
    unbounded: BTreeSet<Addr>,
    /// Those whose listers have changed.
    pub changed: BTreeSet<Key>,
    round: Round,
    subscribers: BTreeMap<Digest, Subscriber>,
    rolls: Vec<(Digest, Roll)>,
    needed_until: Time,
    /// `all` has just those whom the directory names.
    is_current: bool,
}

struct Subscriber {
    ticket: Ticket,
    round: Round,
    told: Option<BTreeMap<Addr, Reply>>,
}

impl Contacts {
    pub fn new(level: Level) -> Self {
        Self { level, ..Self::default() }
    }

    pub fn subscribe(&mut self, version: Digest, ticket: Ticket) {
        self.round += 1;
        self.subscribers.insert(version, Subscriber { ticket, round: self.round, told: None });
    }

    pub fn unsubscribe(&mut self, version: Digest) {
        self.subscribers.remove(&version);
    }

    pub fn is_idle(&self) -> bool {
        self.all.is_empty() && self.subscribers.is_empty()
    }

    pub fn addrs(&self) -> impl Iterator<Item = Addr> {
        self.all.keys().copied()
    }

    pub fn lists(&self, key: Key) -> bool {
        self.listers.contains_key(&key)
    }

    pub fn take_rolls(&mut self) -> Vec<(Digest, Roll)> {
        mem::take(&mut self.rolls)
    }

    pub fn handle_new_directory(&mut self) {
        self.is_current = false;
    }

    pub fn handle_stopped(&mut self, addr: Addr, now: Time) {
        self.all.entry(addr).and_modify(|(contact, _)| contact.handle_stopped(now));
    }

    pub fn handle_listing(&mut self, addr: Addr, listing: Listing) {
        let (contact, _) = self.all.get_mut(&addr).expect("we hang up on those whom we forget");
        contact.handle_listing(listing.coverage, listing.is_answer);
        if self.listed + listing.added.len() > MAX_LISTED || listing.coverage == Coverage::Unbounded {
            self.unbounded.insert(addr);
            return;
        }
        listing.added.into_iter().for_each(|key| self.list(addr, key, true));
        listing.removed.into_iter().for_each(|key| self.list(addr, key, false));
    }

    /// How much of the domain its members' lists cover.
    pub fn coverage(&self, lines: &Lines) -> Coverage {
        let each = self.all.iter().map(|(&addr, (contact, _))| contact.coverage(addr, lines));
        if self.unbounded.is_empty() { each.min().unwrap_or(Coverage::Whole) } else { Coverage::Unbounded }
    }

    /// Of those whom the directory names, and ourselves.
    pub fn share_in_reach(&self, lines: &Lines) -> f64 {
        let lost = self.all.values().filter(|(contact, _)| contact.is_out_of_reach(lines)).count();
        1.0 - lost as f64 / (self.all.len() + 1) as f64
    }

    /// Keeps in touch with those who are `known` while anyone needs that, and makes new rolls. Returns the work that it took.
    pub fn poll(&mut self, known: &[Addr], is_watched: bool, lines: &mut Lines) -> usize {
        if is_watched || !self.subscribers.is_empty() {
            self.needed_until = lines.now + LINGER;
        }
        let is_needed = lines.now < self.needed_until;
        if !(mem::replace(&mut self.is_current, is_needed) && is_needed) {
            self.keep_only(
                known.iter().copied().filter(|&addr| is_needed && addr != lines.me).collect(),
                lines,
            );
        }
        let ended = self
            .all
            .iter_mut()
            .filter_map(|(&addr, (it, _))| it.poll(addr, self.level, self.round, lines).then_some(addr));
        Vec::from_iter(ended).into_iter().for_each(|addr| self.forget_list(addr));
        self.all.len() + self.make_rolls(lines)
    }

    fn make_rolls(&mut self, lines: &Lines) -> usize {
        let doubt = |addr: &Addr, round| self.all[addr].0.doubt(self.level, round, lines);
        let doubted: Vec<_> = self.all.keys().filter(|addr| doubt(addr, self.round).is_some()).collect();
        let (may_guess, mut work) = (self.subscribers.len() <= FEW_VERSIONS, 0);
        for (&version, subscriber) in &mut self.subscribers {
            let listers = self.listers.get(&Key::of(version)).into_iter().flatten().chain(&self.unbounded);
            let named = doubted
                .iter()
                .map(|&addr| (addr, may_guess && self.all[addr].0.is_far_and_unheard()))
                .chain(listers.map(|addr| (addr, true)));
            let mut replies = BTreeMap::new();
            for (addr, is_involved) in named {
                let answer = doubt(addr, subscriber.round).or(is_involved.then_some(Answer::Prompt));
                let round_trip = self.all[addr].0.round_trip;
                replies.extend(answer.map(|answer| (*addr, Reply { is_involved, answer, round_trip })));
            }
            work += 1 + replies.len();
            if subscriber.told.as_ref() != Some(&replies) {
                subscriber.told = Some(replies.clone());
                self.rolls.push((version, Roll { ticket: subscriber.ticket, replies }));
            }
        }
        work
    }

    fn keep_only(&mut self, wanted: BTreeSet<Addr>, lines: &mut Lines) {
        for addr in Vec::from_iter(self.addrs().filter(|addr| !wanted.contains(addr))) {
            self.forget_list(addr);
            self.all.remove(&addr).inspect(|(contact, _)| contact.hang_up(lines));
        }
        for addr in wanted {
            self.all.entry(addr).or_insert_with(|| (Contact::new(lines.now), BTreeSet::new()));
        }
        assert!(
            !self.all.is_empty() || (self.listed == 0 && self.listers.is_empty()),
            "a list ends with its line"
        );
    }

    fn forget_list(&mut self, addr: Addr) {
        self.all[&addr].1.clone().into_iter().for_each(|key| self.list(addr, key, false));
        self.unbounded.remove(&addr);
    }

    fn list(&mut self, addr: Addr, key: Key, is_listed: bool) {
        let (_, keys) = self.all.get_mut(&addr).expect("it is a contact");
        let listers = self.listers.entry(key).or_default();
        if is_listed {
            self.listed += usize::from(keys.insert(key));
            listers.insert(addr);
        } else {
            self.listed -= usize::from(keys.remove(&key));
            listers.remove(&addr);
        }
        if listers.is_empty() {
            self.listers.remove(&key);
        }
        self.changed.insert(key);
    }
}
