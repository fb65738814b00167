use std::collections::{BTreeMap, VecDeque};

use super::*;
use crate::{Demand, Node, Ticket, talk::Answer};

/// Agent 0 is a domain by itself. Agent 1 holds the seat of the other, in which 2 is its mate.
struct Fleet {
    indexes: Vec<Index>,
    ends: BTreeMap<(usize, ConnId), (usize, ConnId)>,
    underway: VecDeque<(usize, Event)>,
    /// What is sent to it waits.
    frozen: Option<usize>,
    now: Time,
    /// The last roll: who is on it, whether it must be summoned, and its answer.
    roll: Vec<(u16, bool, Answer)>,
    calls: usize,
}

fn addr(agent: usize) -> Addr {
    ([10, 0, 0, 1], agent as u16).into()
}

fn version(number: u32) -> Digest {
    Digest::of(&number.to_le_bytes())
}

impl Fleet {
    fn new() -> Self {
        let start = |agent| {
            let mut index =
                Index::new(addr(agent), Budget { readers: 1, bytes_per_second: None }, Time::ZERO);
            let members = if agent == 0 { vec![addr(0)] } else { vec![addr(1), addr(2)] };
            let directory = Directory { members, seats: vec![addr(0), addr(1)], ..Directory::default() };
            index.handle(Time::ZERO, Event::Directory(directory.into()));
            index
        };
        let (ends, underway, frozen, now, roll, calls) = Default::default();
        Self { indexes: (0..3).map(start).collect(), ends, underway, frozen, now, roll, calls }
    }

    fn ask(&mut self, agent: usize, level: Level, number: u32) -> &[(u16, bool, Answer)] {
        let request = Request::Roll(Ticket { level, number: 0 });
        self.indexes[agent].handle_request(self.now, version(number), request);
        self.run(2)
    }

    fn run(&mut self, ticks: u32) -> &[(u16, bool, Answer)] {
        for _ in 0..ticks {
            self.now += Node::TICK;
            self.underway.extend((0..3).map(|agent| (agent, Event::Tick)));
            while let Some(next) = self.underway.iter().position(|&(to, _)| Some(to) != self.frozen) {
                let (agent, event) = self.underway.remove(next).unwrap();
                self.deliver(agent, event);
            }
        }
        &self.roll
    }

    fn deliver(&mut self, agent: usize, event: Event) {
        self.indexes[agent].handle(self.now, event);
        while let Some(action) = self.indexes[agent].poll_action() {
            let other = |conn| self.ends[&(agent, conn)];
            match action {
                Action::Open(conn, to) => {
                    let far = (to.port().into(), self.indexes[usize::from(to.port())].accept(self.now));
                    self.ends.extend([((agent, conn), far), (far, (agent, conn))]);
                    self.calls += 1;
                }
                Action::Send(conn, it) => {
                    self.underway.push_back((other(conn).0, Event::Message(other(conn).1, it)))
                }
                Action::Close(conn) => self.underway.push_back((other(conn).0, Event::Closed(other(conn).1))),
                other => panic!("{other:?}"),
            }
        }
        for (_, answer) in self.indexes[agent].take_answers() {
            let Event::Roll(roll) = answer else { panic!("{answer:?}") };
            self.roll =
                roll.replies.iter().map(|(addr, it)| (addr.port(), it.is_involved, it.answer)).collect();
        }
    }
}

#[test]
fn a_seat_is_on_the_roll_for_as_long_as_a_mate_has_the_version() {
    let mut fleet = Fleet::new();
    assert_eq!(fleet.ask(0, Level::Fleet, 7), []);
    fleet.indexes[2].set_versions((0..5000).map(version));
    assert_eq!(fleet.run(2), [(1, true, Answer::Prompt)]);
    fleet.indexes[2].set_versions((8..10).map(version));
    assert_eq!(fleet.run(2), []);
}

#[test]
fn what_a_member_said_before_a_roll_call_began_does_not_excuse_it() {
    let mut fleet = Fleet::new();
    assert_eq!(fleet.ask(1, Level::Domain, 0), []);
    fleet.frozen = Some(2);
    assert_eq!(fleet.ask(1, Level::Domain, 1), [(2, false, Answer::Asked)]);
    fleet.frozen = None;
    assert_eq!(fleet.run(1), []);
}

#[test]
fn a_late_seat_is_called_once_however_many_versions_wait_for_it() {
    let mut fleet = Fleet { frozen: Some(1), ..Fleet::new() };
    (0..30).for_each(|number| assert_eq!(fleet.ask(0, Level::Fleet, number), [(1, false, Answer::Silent)]));
    assert_eq!(fleet.calls, 1);
}

#[test]
fn a_seat_speaks_for_a_silent_mate_only_once_that_is_a_failure() {
    let mut fleet = Fleet { frozen: Some(2), ..Fleet::new() };
    assert_eq!(fleet.ask(0, Level::Fleet, 0), [(1, false, Answer::Gathering)]);
    assert_eq!(fleet.run(90), [(1, false, Answer::Partial)]);
    assert_eq!(fleet.run(20), []);
}

#[test]
fn one_with_too_many_versions_to_list_is_summoned_for_all() {
    let mut fleet = Fleet::new();
    fleet.indexes[2].set_versions((1..300_000).map(version));
    assert_eq!(fleet.ask(0, Level::Fleet, 0), [(1, true, Answer::Prompt)]);
}

#[test]
fn every_line_is_closed_some_time_after_the_last_version() {
    let mut fleet = Fleet::new();
    fleet.ask(0, Level::Fleet, 0);
    fleet.indexes[0].forget(version(0));
    fleet.run(620);
    assert!(fleet.indexes.iter().all(Index::is_idle));
}

/// How long the last of four versions waits for its turn at the only reader, which the others keep busy.
fn wait_for_a_turn(idle_for: Time) -> Time {
    let mut index = Index::new(addr(0), Budget { readers: 1, bytes_per_second: None }, Time::ZERO);
    let demand = Demand { servers: 1, left_bytes: 1 << 40, readers: 1, reading: 1, ..Demand::default() };
    let mut ticks = (0..2000).map(|tick| Node::TICK * tick);
    let has_turn = |waited: &Time| {
        let now = idle_for + *waited;
        for number in 0..4 {
            let demand = Demand { reading: u32::from(number < 3), ..demand };
            index.handle_request(now, version(number), Request::Budget(Some(demand)));
        }
        index.handle(now, Event::Tick);
        while index.poll_action().is_some() {}
        let is_given = |answer: &Event| matches!(answer, Event::Readers(it) if it.share > 0);
        index.take_answers().iter().any(|(to, answer)| *to == version(3) && is_given(answer))
    };
    ticks.find(has_turn).expect("it never has a turn")
}

#[test]
fn a_version_waits_no_longer_for_a_coordinator_that_was_once_idle() {
    let fresh = wait_for_a_turn(Time::ZERO);
    assert!(Time::ZERO < fresh && fresh <= Time::from_secs(9), "{fresh:?}");
    assert_eq!(wait_for_a_turn(Time::from_secs(80)), fresh);
}
