//! Two live agents, behind many older members who are dead or made up.

use std::{collections::BTreeMap, net::Ipv4Addr, sync::Arc};

use chainload_abilities::known_bug;
use chainload_chain::{
    Action, Addr, Budget, Config, Directory, Event, Inventory, Node, Request, Roll, Source, Time, Want,
};
use chainload_model::{ChunkSet, Digest, FileEntry, Manifest};

#[derive(Clone, Copy, PartialEq)]
enum Gone {
    Refusing,
    Silent,
}

fn addr(number: usize) -> Addr {
    (Ipv4Addr::from_bits(0x0a00_0001 + number as u32), 1).into()
}

/// Where the younger agent first asks for a chunk, and when. The older is idle, and holds `held`.
fn first_fetch(count: usize, gone: Gone, held: ChunkSet) -> (Source, Time) {
    let (live, budget) = ([addr(count), addr(count + 1)], Budget { readers: 1, bytes_per_second: None });
    let start = |me| Node::new(Config { me, stealing: true, budget, spent: Default::default() }, Time::ZERO);
    let files = vec![FileEntry { path: "weights".into(), size: 10 }];
    let manifest = Some(Arc::new(Manifest::new(1, files, vec![Digest::of(b""); 10]).unwrap()));
    let directory =
        Arc::new(Directory { members: (0..count + 2).map(addr).collect(), ..Directory::default() });
    let (mut nodes, mut other_end, mut events) = (live.map(start), BTreeMap::new(), Vec::new());
    for (at, have, want) in [(0, held, Want::Nothing), (1, ChunkSet::default(), Want::Chunks)] {
        let inventory = Inventory { manifest: manifest.clone(), have, want, ..Inventory::default() };
        events.extend([(at, Event::Directory(directory.clone())), (at, Event::Inventory(inventory))]);
    }
    for now in (1..1000).map(|tick| Node::TICK * tick) {
        events.extend([(0, Event::Tick), (1, Event::Tick)]);
        while !events.is_empty() {
            events.drain(..).for_each(|(at, event)| nodes[at].handle(now, event));
            for (at, other) in [(0, 1), (1, 0)] {
                while let Some(action) = nodes[at].poll_action() {
                    match action {
                        Action::Open(conn, to) if to == live[other] => {
                            let accepted = nodes[other].accept(now);
                            other_end.extend([((at, conn), accepted), ((other, accepted), conn)]);
                            events.push((at, Event::Reached(conn)));
                        }
                        Action::Open(conn, to) if gone == Gone::Refusing => {
                            events.extend([(at, Event::Stopped(to)), (at, Event::Closed(conn))])
                        }
                        Action::Send(conn, message) => events.extend(
                            other_end.get(&(at, conn)).map(|&it| (other, Event::Message(it, message))),
                        ),
                        Action::Close(conn) => {
                            events.extend(other_end.remove(&(at, conn)).map(|it| (other, Event::Closed(it))))
                        }
                        Action::Request(Request::Roll(it)) => {
                            events.push((at, Event::Roll(Roll::of_all(it, &directory))))
                        }
                        Action::Fetch(source, _) => return (source, now),
                        _ => {}
                    }
                }
            }
        }
    }
    panic!("nothing is fetched");
}

#[test]
fn mates_find_each_other_behind_over_a_thousand_who_are_gone() {
    for (count, gone) in [1000, 1100].into_iter().flat_map(|it| [(it, Gone::Refusing), (it, Gone::Silent)]) {
        let (source, took) = first_fetch(count, gone, ChunkSet::all(10));
        assert_eq!(source, Source::Peer(addr(count)), "they plan apart behind {count}");
        assert!(took < Node::PROOF, "it took {took:?} behind {count}");
    }
}

#[test]
fn silent_seniors_do_not_delay_a_cold_load() {
    let is_prompt = |gone| first_fetch(100, gone, ChunkSet::default()).1 < Node::STALL;
    assert!(is_prompt(Gone::Refusing));
    known_bug("S19g", "it is held up", || assert!(is_prompt(Gone::Silent), "it is held up"));
}
