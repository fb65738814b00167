//! Real indexes, into whose conversations messages are forged. None may panic, and once the forger has gone and the lines
//! have been opened anew, every roll must be right again.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
};

use chainload_chain::{
    Action, Addr, Budget, ConnId, Directory, Event, Index, Level, Message, Node, Request, Ticket, Time,
};
use chainload_model::Digest;

use crate::{Target, fleet::Forgery, sorts::blanks};

pub const INDEXES: Target = Target { name: "indexes", seeds, run };

/// Two domains of two. Each agent has a version of its own.
const AGENTS: usize = 4;
/// Long enough for the timers that a forgery sets off, and for a line to be opened again.
const TICKS: u8 = 120;

#[derive(Default)]
struct Fleet {
    now: Time,
    indexes: Vec<Index>,
    /// Each open connection's other end. A forger's has none.
    ends: BTreeMap<(usize, ConnId), Option<(usize, ConnId)>>,
    underway: VecDeque<(usize, Event)>,
    /// Whom agent 0 was last told to summon for each version.
    summoned: BTreeMap<Digest, Vec<Addr>>,
    /// Every message that has been delivered, as the forgery that would repeat it.
    heard: Vec<Forgery>,
}

fn addr(agent: usize) -> Addr {
    ([0, 0, 0, 1], agent as u16).into()
}

fn version(agent: usize) -> Digest {
    Digest::of(&[agent as u8])
}

impl Fleet {
    fn play(forgeries: &[Forgery]) -> Self {
        let mut fleet = Self::default();
        for agent in 0..AGENTS {
            let mut index =
                Index::new(addr(agent), Budget { readers: 4, bytes_per_second: None }, Time::ZERO);
            let (members, seats) = (vec![addr(agent & 2), addr(agent | 1)], vec![addr(0), addr(2)]);
            index.handle(
                Time::ZERO,
                Event::Directory(Directory { members, seats, ..Directory::default() }.into()),
            );
            index.set_versions([version(agent)].into_iter());
            fleet.indexes.push(index);
        }
        for (holder, level) in [(1, Level::Domain), (3, Level::Fleet)] {
            fleet.indexes[0].handle_request(
                Time::ZERO,
                version(holder),
                Request::Roll(Ticket { level, number: 0 }),
            );
        }
        for tick in 0..TICKS * 2 {
            fleet.now += Node::TICK;
            fleet.underway.extend((0..AGENTS).map(|agent| (agent, Event::Tick)));
            for (agent, event) in mem::take(&mut fleet.underway) {
                if let Event::Message(conn, message @ (Message::Watch(_) | Message::Versions(_))) = &event {
                    let line = fleet.lines(agent).iter().position(|it| it == conn).map(|it| it as u8);
                    fleet.heard.push(Forgery {
                        tick,
                        node: agent as u8,
                        line,
                        message: Some(message.clone()),
                    });
                }
                fleet.deliver(agent, event);
            }
            forgeries.iter().filter(|it| it.tick % TICKS == tick).for_each(|it| fleet.forge(it));
            if tick == TICKS {
                fleet.underway.extend(fleet.ends.keys().map(|&(agent, conn)| (agent, Event::Closed(conn))));
            }
        }
        assert_eq!([1, 3].map(|holder| &fleet.summoned[&version(holder)][..]), [[addr(1)], [addr(2)]]);
        fleet
    }

    fn lines(&self, agent: usize) -> Vec<ConnId> {
        self.ends.keys().filter(|(at, _)| *at == agent).map(|&(_, conn)| conn).collect()
    }

    fn forge(&mut self, forgery: &Forgery) {
        let agent = usize::from(forgery.node) % AGENTS;
        let conn = forgery.pick(&self.lines(agent)).unwrap_or_else(|| self.indexes[agent].accept(self.now));
        self.ends.entry((agent, conn)).or_insert(None);
        self.deliver(agent, forgery.event(conn));
    }

    fn deliver(&mut self, agent: usize, event: Event) {
        self.indexes[agent].handle(self.now, event);
        while let Some(action) = self.indexes[agent].poll_action() {
            match action {
                Action::Open(conn, to) => {
                    let far = (to.port().into(), self.indexes[usize::from(to.port())].accept(self.now));
                    self.ends.extend([((agent, conn), Some(far)), (far, Some((agent, conn)))]);
                }
                Action::Send(conn, message) => {
                    let far = self.ends[&(agent, conn)];
                    self.underway.extend(far.map(|(to, conn)| (to, Event::Message(conn, message))));
                }
                Action::Close(conn) => {
                    let far = self.ends.remove(&(agent, conn)).flatten();
                    self.underway.extend(far.map(|(to, conn)| (to, Event::Closed(conn))));
                }
                other => panic!("an index would {other:?}"),
            }
        }
        for (version, answer) in self.indexes[agent].take_answers() {
            let Event::Roll(roll) = answer else { panic!("nobody has asked for {answer:?}") };
            self.summoned.insert(version, roll.involved().collect());
        }
    }
}

fn run(bytes: &[u8]) -> bool {
    let forgeries = Forgery::read_all(bytes);
    Fleet::play(&forgeries);
    !forgeries.is_empty()
}

/// The honest messages, and every sort of message to a planner, to a seat, and as a connection's first.
fn seeds() -> Vec<Vec<u8>> {
    let blank = blanks::<Message>().into_iter().flat_map(|message| {
        let forge = |(node, line)| Forgery { tick: 9, node, line, message: Some(message.clone()) };
        [(0, Some(0)), (2, Some(0)), (2, None)].map(forge)
    });
    let all = Fleet::play(&[]).heard.into_iter().chain(blank);
    all.map(|it| postcard::to_stdvec(&it).expect("a Vec takes any length")).collect()
}
