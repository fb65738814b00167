//! Who has anything to do with which version. An agent asks that once, for all the versions that it plans.
//!
//! It keeps one line to each member of its domain, and one to each seat if it plans for the fleet. A member lists the
//! versions that it holds, is at work on, or has read from storage. A seat lists those of its whole domain. Each
//! version's planner is then given a [`Roll`](crate::Roll), and summons only those who are on it.
//! It also shares the storage budget among those versions.
//!
//! One who is late is called once, however many versions wait for it. So a busy agent gets no more work for being busy.

mod contact;
mod contacts;
#[cfg(test)]
mod tests;
mod watchers;

use std::{collections::BTreeSet, mem, sync::Arc};

use chainload_model::Digest;
use chainload_schedule::Schedule;

use self::{contacts::Contacts, watchers::Watchers};
use crate::{
    Action, Addr, Budget, ConnId, Directory, Event, Level, Message, Meter, Request, Time,
    talk::{Coverage, Key, Lines, Role},
    timing::{IDLE_BEAT, PENALTY},
};

/// A pass costs as much as there are contacts. Passes follow each event until they have cost this much, and then wait for a tick.
const WORK_PER_TICK: usize = 4096;

pub struct Index {
    lines: Lines,
    /// Until the registry has spoken, we cannot answer for our domain.
    directory: Option<Arc<Directory>>,
    own: BTreeSet<Key>,
    /// By level: our domain's members, and the seats.
    contacts: [Contacts; 2],
    /// By level: those who watch this agent, and those who watch its domain.
    watchers: [Watchers; 2],
    /// Those that a listing may have gained or lost since the last pass.
    changed: BTreeSet<Key>,
    /// For all versions together.
    budget: Budget,
    /// It goes by the clock of our lines, which stands still while the agent is idle or paused.
    schedule: Schedule<Digest>,
    /// The part of the cap that is ours, by the domains in reach, and how many domains divide that.
    reach: f64,
    domains: u16,
    answers: Vec<(Digest, Event)>,
    is_due: bool,
    work: usize,
    /// After a pause of the agent, by its own clock.
    aside_until: Time,
}

impl Index {
    pub fn new(me: Addr, budget: Budget, now: Time) -> Self {
        let (directory, own, watchers, changed, schedule, answers, is_due, work, aside_until) =
            Default::default();
        let contacts = [Level::Domain, Level::Fleet].map(Contacts::new);
        Self {
            lines: Lines::new(me, now),
            directory,
            own,
            contacts,
            watchers,
            changed,
            budget,
            schedule,
            reach: 1.0,
            domains: 1,
            answers,
            is_due,
            work,
            aside_until,
        }
    }

    /// Names a connection that a peer has opened.
    pub fn accept(&mut self, now: Time) -> ConnId {
        self.advance(now);
        self.lines.add(Role::New)
    }

    /// Every version that this agent holds any of, is [involved](crate::Node::is_involved) in, or has read from storage.
    /// While it is [watched](Self::is_watched), that must be said before such a node acts, and soon after any other change.
    pub fn set_versions(&mut self, versions: impl Iterator<Item = Digest>) {
        let old = mem::replace(&mut self.own, versions.map(Key::of).collect());
        self.changed.extend(old.symmetric_difference(&self.own));
        self.is_due |= !self.changed.is_empty();
    }

    /// The version's node is answered from now on, until it is forgotten.
    pub fn handle_request(&mut self, now: Time, version: Digest, request: Request) {
        self.advance(now);
        match request {
            Request::Roll(ticket) => self.contacts[ticket.level as usize].subscribe(version, ticket),
            Request::Budget(demand) => self.schedule.set_demand(version, demand, self.lines.now),
            Request::Pay(bytes) => self.schedule.order(version, bytes, self.lines.now),
        }
        self.is_due = true;
    }

    /// The version's node has been dropped.
    pub fn forget(&mut self, version: Digest) {
        self.contacts.iter_mut().for_each(|contacts| contacts.unsubscribe(version));
        self.schedule.set_demand(version, None, self.lines.now);
    }

    /// Takes ticks, directories and the events of its connections.
    pub fn handle(&mut self, now: Time, event: Event) {
        self.advance(now);
        match event {
            Event::Tick => {
                self.lines.tick();
                self.work = 0;
                mem::take(&mut self.lines.inbox).into_iter().for_each(|closed| self.handle(now, closed));
            }
            Event::Directory(directory) => {
                self.directory = Some(directory);
                self.contacts.iter_mut().for_each(Contacts::handle_new_directory);
            }
            Event::Reached(conn) => self.lines.handle_reached(conn),
            Event::Stopped(addr) => {
                self.contacts.iter_mut().for_each(|it| it.handle_stopped(addr, self.lines.now))
            }
            Event::Message(conn, message) => return self.handle_message(conn, message),
            Event::Closed(conn) => self.lines.close(conn),
            other => unreachable!("{other:?} is for a node"),
        }
        self.is_due = true;
    }

    /// Tells the agent's nodes what our lines show of its link, and learns whom they have heard. Due before every tick.
    pub fn consult(&mut self, meter: &mut Meter, now: Time) {
        self.advance(now);
        if meter.aside_until < self.aside_until {
            meter.aside_until = self.aside_until;
            meter.note_pause(now);
        }
        meter.samples = (self.lines.share_samples(), now);
        self.lines.is_choked = now < meter.choked_until;
        for addr in self.contacts.iter().flat_map(Contacts::addrs) {
            meter.heard(addr).inspect(|&at| self.lines.handle_word(addr, now.saturating_sub(at)));
        }
    }

    /// Call until it returns `None` after each event, or after each batch of them. It only opens, sends and closes.
    pub fn poll_action(&mut self) -> Option<Action> {
        if self.work < WORK_PER_TICK && mem::take(&mut self.is_due) {
            self.pass();
        }
        self.lines.actions.pop_front()
    }

    /// Call after the actions. Each is for that version's node.
    pub fn take_answers(&mut self) -> Vec<(Digest, Event)> {
        let rolls =
            self.contacts.iter_mut().flat_map(Contacts::take_rolls).map(|(to, it)| (to, Event::Roll(it)));
        self.answers.drain(..).chain(rolls).collect()
    }

    /// So many domains are reading storage, each under a planner of its own. They divide the cap.
    pub fn set_reading_domains(&mut self, count: u16) {
        self.domains = count.max(1);
    }

    /// Whether any version has something to read.
    pub fn is_reading(&self) -> bool {
        !self.schedule.is_empty()
    }

    /// Whether anyone may be about to hear of our versions.
    pub fn is_watched(&self) -> bool {
        !self.lines.is_empty()
    }

    /// It needs no ticks until its next event.
    pub fn is_idle(&self) -> bool {
        self.lines.is_empty() && self.contacts.iter().all(Contacts::is_idle) && self.schedule.is_idle()
    }

    fn advance(&mut self, now: Time) {
        if self.is_idle() {
            self.lines.skip_to(now);
            self.work = 0;
        }
        if self.lines.advance(now) > IDLE_BEAT {
            self.aside_until = now + PENALTY;
        }
    }

    fn handle_message(&mut self, conn: ConnId, message: Message) {
        let lines = &mut self.lines;
        let Some(role) = lines.role(conn) else { return };
        lines.handle_message(conn, &message);
        match (role, message) {
            (Role::Probe, _) => lines.close(conn),
            (_, Message::Ping) => return lines.send(conn, Message::Pong),
            (_, Message::Pong | Message::Heartbeat { .. }) => return,
            (Role::New, Message::Watch(level)) => {
                lines.set_role(conn, Role::Follower(level));
                // A summons may follow, and a node that does not know how far it is would elect itself.
                lines.ping(conn);
                self.watchers[level as usize].handle_watch(conn);
            }
            (Role::Follower(level), Message::Watch(_)) => self.watchers[level as usize].handle_watch(conn),
            (Role::Planner(level), Message::Versions(listing)) => {
                let peer = lines.peer(conn).expect("we have called it");
                self.contacts[level as usize].handle_listing(peer, listing);
            }
            _ => lines.close(conn),
        }
        self.is_due = true;
    }

    fn pass(&mut self) {
        if self.schedule.is_due(self.lines.now) {
            self.work += self.schedule.len();
            // Domains that do not answer may have a planner of their own, which takes their share of the cap.
            self.reach = self.contacts[Level::Fleet as usize].share_in_reach(&self.lines);
            let shares = self.schedule.review(self.budget.readers, self.lines.now);
            self.answers.extend(shares.into_iter().map(|(to, readers)| (to, Event::Readers(readers))));
        }
        if let Some(cap) = self.budget.bytes_per_second {
            let paid = self.schedule.pay(cap as f64 * self.reach / f64::from(self.domains), self.lines.now);
            self.answers.extend(paid.into_iter().map(|(to, bytes)| (to, Event::Paid(bytes))));
        }
        let (lines, [members, seats]) = (&mut self.lines, &mut self.contacts);
        for watchers in &mut self.watchers {
            watchers.forget_closed(lines);
            self.work += watchers.len();
        }
        let [of_agent, of_domain] = &mut self.watchers;
        let mut coverage = Coverage::Partial;
        if let Some(all) = &self.directory {
            self.work += members.poll(&all.members, of_domain.len() > 0, lines);
            self.work +=
                seats.poll(if all.seats.is_empty() { &all.unsought_seats } else { &all.seats }, false, lines);
            coverage = members.coverage(lines);
        }
        seats.changed.clear();
        let mut changed = mem::take(&mut self.changed);
        changed.append(&mut members.changed);
        of_agent.tell(&changed, |key| self.own.contains(&key), Coverage::Whole, lines);
        of_domain.tell(&changed, |key| self.own.contains(&key) || members.lists(key), coverage, lines);
    }
}
